//! Keeps the first publication after a restore from passing over later work than the backup's.

use countdown_client::Client;
use countdown_content::{Library, Proposal};
use countdown_mirror::{
    ask_for_later_work, find_later_work, has_names_of_later_work, roots_of_later_work,
};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Name, Refusal};

use super::Share;
use super::start::Start;
use super::wording::named;

/// The serving peers that hold a lost version of `share`. None once it has been shared again.
pub(super) async fn holders_of_later_work(
    client: &Client,
    share: &ShareView,
) -> Result<Vec<Name>, Refusal> {
    if share.unconfirmed.is_none() {
        return Ok(Vec::new());
    }
    let found = find_later_work(client, &share.name).await?.into_iter();
    Ok(found.filter(|(_, of)| *of == share.name).map(|(peer, _)| peer).collect())
}

/// For a publication that would leave all other paths as the backup has them.
pub(super) fn require_shared_again(start: &Start) -> Result<(), Refusal> {
    let Some(share) = start.live().filter(|it| it.unconfirmed.is_some()) else { return Ok(()) };
    Err(Refusal::BadInput(format!(
        "`{}` may have had later versions than the backup that this group was restored from, and \
         --path would put the rest back as the backup has it; first repeat the usual `share` of the \
         folder that has all the latest files, or add --allow-revert if there is none",
        share.name
    )))
}

/// Why another device may have later work than the backup's version.
async fn later_work_elsewhere(
    client: &Client,
    share: &ShareView,
    myself: &Name,
) -> Result<Option<String>, Refusal> {
    let answers = ask_for_later_work(client, &share.name).await?;
    if let Some((peer, _)) = answers.iter().find(|it| it.1.contains(&share.name)) {
        return Ok(Some(format!("`{peer}` holds")));
    }
    let mut mirrors = share.appointments.iter().map(|it| &it.0).filter(|it| *it != myself);
    if let Some(peer) = mirrors.find(|peer| answers.iter().all(|it| it.0 != **peer)) {
        return Ok(Some(format!("`{peer}`, which does not answer, may hold")));
    }
    // A peer answers only for what it has mirrored.
    let owner = share.owners.iter().find(|it| *it != myself);
    Ok(owner.map(|owner| format!("`{owner}` may have published")))
}

impl Share {
    /// A job or a watch starts with nobody to choose the latest folder. So it may be the first to publish after
    /// a restore only if nothing speaks for later work than its own.
    pub(super) async fn require_latest_work(
        &self,
        client: &Client,
        library: &Library,
        start: &Start,
        (root, proposal): (Hash, &Proposal),
    ) -> Result<(), Refusal> {
        let is_unattended = (self.watch || !self.paths.is_empty()) && !self.allow_revert;
        let Some(share) = start.live().filter(|it| is_unattended && it.unconfirmed.is_some())
        else {
            return Ok(());
        };
        let elsewhere = match proposal.continues {
            None if !self.paths.is_empty() => return require_shared_again(start),
            Some(base) if base != share.newest.root => {
                // A mirror that is only behind the folder holds a version that this home has too.
                let mut held = roots_of_later_work(client, &share.name).await?.into_iter();
                let unknown = held
                    .find(|it| library.unbound_catalog(&share.name, it.1).is_err() && it.1 != base);
                unknown.map(|(peer, _)| format!("`{peer}` holds"))
            }
            _ => later_work_elsewhere(client, share, &start.myself.name).await?,
        };
        // The home has `root` itself if an earlier attempt failed.
        let known = [Some(share.newest.root), proposal.continues, Some(root)];
        let here = library.newest(share.id).ok().flatten();
        let here = here.filter(|it| !start.is_by_another() && !known.contains(&Some(it.root)));
        let Some(cause) = elsewhere.or(here.map(|_| "this device has".into())) else {
            return Ok(());
        };
        Err(Refusal::BadInput(format!(
            "nothing was published, as {cause} a version of `{}` that the restored group does not \
             know, and this folder may lack its work; first share the folder that has the latest \
             files, or add --allow-revert if this is that folder",
            share.name
        )))
    }

    /// Only `--delete-unseen` lets the version `root` drop files that the folder says nothing about.
    pub(super) async fn require_no_unseen_loss(
        &self,
        client: &Client,
        library: &Library,
        start: &Start,
        (root, proposal): (Hash, &Proposal),
    ) -> Result<(), Refusal> {
        let name = &self.name;
        if self.delete_unseen || start.live().is_none_or(|it| it.unconfirmed.is_none()) {
            return Ok(());
        }
        // Nothing records that a withdrawn file came back.
        if !proposal.withdrawn_outside.is_empty() {
            return Err(Refusal::BadInput(format!(
                "nothing was published, as a version after the backup withdrew {}, and a later one \
                 may have put that back; first share the folder that has the latest files. If there \
                 is none, --delete-unseen deletes that, and all that this folder lacks under its --path",
                named(&proposal.withdrawn_outside)
            )));
        }
        if proposal.is_fresh
            && !has_names_of_later_work(client, name, &library.unbound_catalog(name, root)?).await?
        {
            return Err(Refusal::Unavailable(format!(
                "cannot list the backup's version of `{name}`, and this folder has other names than \
                 the later work; share a copy of `mirrors/{name}/newest` from a mirror's home with \
                 --allow-revert, or replace the share with all of this folder by adding --delete-unseen"
            )));
        }
        Ok(())
    }
}
