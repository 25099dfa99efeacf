//! Keeps the first publication after a restore from passing over later work than the backup's.

use countdown_client::Client;
use countdown_content::Proposal;
use countdown_mirror::find_later_work;
use countdown_model::query::ShareView;
use countdown_model::{Name, Refusal};

use super::Share;
use super::start::Start;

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
    /// A job or a watch starts with nobody to choose the latest folder. So it may be the first to publish after
    /// a restore only if nothing speaks for later work than its own.
    pub(super) async fn require_latest_work(
        &self,
        client: &Client,
        start: &Start,
        proposal: &Proposal,
    ) -> Result<(), Refusal> {
        let is_unattended = (self.watch || !self.paths.is_empty()) && !self.allow_revert;
        let Some(share) = start.live().filter(|_| is_unattended) else { return Ok(()) };
        match proposal.continues {
            None if !self.paths.is_empty() => return require_shared_again(start),
            Some(root) if root != share.newest.root => return Ok(()),
            _ => {}
        }
        let Some(peer) = holders_of_later_work(client, share).await?.pop() else { return Ok(()) };
        Err(Refusal::BadInput(format!(
            "nothing was published, as `{peer}` holds a version of `{}` that the restored group does \
             not know, and this folder may lack its work; first share the folder that has the latest \
             files, or add --allow-revert",
            share.name
        )))
    }
}
