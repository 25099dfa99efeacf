//! Keeps the first publication after a restore from passing over later work than the backup's.

use countdown_client::Client;
use countdown_content::Library;
use countdown_mirror::{find_later_work, has_names_of_later_work};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Name, Refusal};
use countdown_publishing::Proposal;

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

impl Share {
    /// For a version that no owner could hand in, because its publisher is lost, is no owner in the backup, or
    /// ran an earlier release. Only the user can say that the version `root` may follow it.
    pub(super) fn require_latest_work(
        &self,
        library: &Library,
        start: &Start,
        (root, proposal): (Hash, &Proposal),
    ) -> Result<(), Refusal> {
        let Some(share) = start.live().filter(|it| it.unconfirmed.is_some() && !self.allow_revert)
        else {
            return Ok(());
        };
        // The folder's record may name such a version. A mirror that is only behind it holds one that this
        // home has too. The home has `root` itself if an earlier attempt failed.
        let later = proposal.continues.filter(|it| *it != share.newest.root);
        let is_passed_over = |(device, held): &&(Name, Hash)| {
            let is_earlier = later.is_some()
                && *device != start.myself.name
                && library.unbound_catalog(&share.name, *held).is_ok();
            !(is_earlier || later == Some(*held) || root == *held)
        };
        let holders = Vec::from_iter(start.heard.unexplained.iter().filter(is_passed_over));
        if let Some((device, _)) = holders.first() {
            let options = Vec::from_iter(holders.iter().map(|it| format!("--without {}", it.0)));
            return Err(Refusal::BadInput(format!(
                "nothing was published, as `{device}` holds a version of `{}` that no owner could hand in, \
                 and this folder may lack its work; make its publisher an owner, or share the folder that has \
                 that work, with --allow-revert if it is this one. Add {} to go on without it",
                share.name,
                options.join(" ")
            )));
        }
        let is_settled = |it| start.heard.complete.contains(it) || self.without.contains(it);
        if self.paths.is_empty() || proposal.continues.is_some() || is_settled(&share.publisher) {
            return Ok(());
        }
        require_shared_again(start)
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
                 the later work; share what `countdown mirror export` writes on a mirror with \
                 --allow-revert, or replace the share with all of this folder by adding --delete-unseen"
            )));
        }
        Ok(())
    }
}
