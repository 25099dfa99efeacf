//! The owner's side: prompting mirrors, and waiting until they report their copies.

mod copies;
mod files;
mod nudging;
mod originals;
mod reports;
mod version;

use countdown_client::Client;
use countdown_model::mirror::{Appointment, CopyState};
use countdown_model::{Name, Refusal};
use futures::future::join_all;

pub use self::files::{Awaited, find_unmirrored, wait_for_files};
pub use self::nudging::{nudge, unreached};
pub use self::originals::require_second_copies;
use self::reports::Reports;
pub(crate) use self::reports::SILENCE_LIMIT;
pub use self::version::wait_for_version;
use crate::upkeep::has_pruned;

/// The copies to wait for.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    /// The newest version or a later one, on these mirrors.
    Peers(&'a [Name]),
    /// The same after `prune` or `unshare`, where a mirror that is dismissed has no more to do.
    Pruned(&'a [Name]),
}

/// Returns once each mirror has checked its disk since it was last appointed and since the share
/// was last published, and has found its copy complete. Otherwise it waits for those that can
/// finish, and names the rest. `progress` is given the mirrors that are still at work.
pub async fn wait_for_copies(
    client: &Client,
    share: &Name,
    wanted: Wanted<'_>,
    progress: impl Fn(&[Appointment]),
) -> Result<(), Refusal> {
    let (Wanted::Peers(peers) | Wanted::Pruned(peers)) = wanted;
    let (reports, is_for_prune) =
        (Reports::read(client, share).await?, matches!(wanted, Wanted::Pruned(_)));
    let wait = async |peer: &Name| {
        let mut watch = reports.watch(peer);
        while let Some(mirror) = watch.next().await?.filter(|it| !it.is_publisher) {
            match watch.answer(&mirror).map(|it| &it.state) {
                Some(CopyState::Complete) => return Ok(()),
                Some(CopyState::Unpruned(_)) if !is_for_prune => return Ok(()),
                Some(CopyState::Failed(_)) if is_for_prune && has_pruned(client, &mirror).await => {
                    return Ok(());
                }
                _ => watch.require_hope(&mirror).await?,
            }
        }
        if is_for_prune { Ok(()) } else { Err(String::from("is no longer a mirror")) }
    };
    let ends = reports.follow(&progress, join_all(peers.iter().map(&wait))).await?;
    let faults =
        peers.iter().zip(ends).filter_map(|(peer, end)| Some(format!("{peer} {}", end.err()?)));
    summarize(share, faults.collect())
}

/// Publishing an ended share dismisses its mirrors, and a dismissed mirror deletes nothing. So this
/// refuses until each, other than `myself`, has deleted its copy or has said why it keeps that.
pub async fn require_unshare_heard(
    client: &Client,
    share: &Name,
    myself: &Name,
) -> Result<(), Refusal> {
    let is_due = |it: &Appointment| {
        let state = it.current_report().map(|report| &report.state);
        it.ended && it.peer != *myself && matches!(state, None | Some(CopyState::Copying { .. }))
    };
    let due = async || -> Result<Vec<Name>, Refusal> {
        let mirrors = client.mirrors(share.clone()).await?.into_iter();
        Ok(mirrors.filter(is_due).map(|it| it.peer).collect())
    };
    // Those that fail are among the ones that are still due, or have given their reason.
    wait_for_copies(client, share, Wanted::Pruned(&due().await?), |_| ()).await.ok();
    let Some(peer) = due().await?.into_iter().next() else { return Ok(()) };
    Err(Refusal::Unavailable(format!(
        "`{peer}` has yet to delete its copy of the unshared `{share}`, and would keep it for good; \
         nothing was published. Start that mirror, or add --allow-unmirrored to leave its copy"
    )))
}

fn summarize(share: &Name, mut faults: Vec<String>) -> Result<(), Refusal> {
    const NAMED: usize = 5;
    if faults.is_empty() {
        return Ok(());
    }
    if faults.len() > NAMED {
        let more = faults.split_off(NAMED).len();
        faults.push(format!("and {more} more"));
    }
    Err(Refusal::Unavailable(format!(
        "not every copy is confirmed: {}; `countdown mirror list {share}` shows how they stand",
        faults.join("; ")
    )))
}
