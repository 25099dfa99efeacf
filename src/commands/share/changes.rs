//! Tells an owner what a publication has done with the folder's changes, or why it was refused.

use countdown_client::Client;
use countdown_content::{Change, Proposal};
use countdown_model::{Name, Refusal, SharePath};

use super::publish::Start;
use super::wording::{deepest, named};
use crate::output::Output;

/// The traces of the files that the proposal replaces. Fails if it puts back what a version that the
/// folder has not seen has replaced, unless it `may_revert`.
pub(super) async fn replaced(
    client: &Client,
    share: &Name,
    proposal: &Proposal,
    may_revert: bool,
) -> Result<Vec<u64>, Refusal> {
    if proposal.is_fresh {
        return Ok(Vec::new());
    }
    let found = client.replacements(share, &proposal.merge.traces()).await?;
    let undone = proposal.merge.undoing(&found);
    if undone.is_empty() || may_revert {
        return Ok(proposal.merge.replaced(&found));
    }
    Err(undoing(undone, share))
}

pub(super) fn undoing(paths: Vec<SharePath>, share: &Name) -> Refusal {
    Refusal::BadInput(format!(
        "nothing was published, as this folder would undo changes to {} in the newest version of \
         `{share}`; make those as they are there and share again, or add --allow-revert",
        named(&deepest(paths))
    ))
}

/// Names what an option has let through, and at the `first` publication where the folder is behind.
pub(super) fn tell(proposal: &Proposal, start: &Start, first: bool, out: Output) {
    let note = |paths: Vec<SharePath>, text: &dyn Fn(String) -> String| {
        if !paths.is_empty() {
            out.note(text(named(&deepest(paths))));
        }
    };
    let forced = |is_a_deletion| {
        let all = proposal.merge.changes.iter().filter(|it| it.is_forced);
        all.filter(|it| Change::is_a_deletion(it) == is_a_deletion)
            .map(|it| it.path.clone())
            .collect()
    };
    note(forced(false), &|paths| {
        format!("replaced {paths}, whose last change this folder had not seen")
    });
    note(forced(true), &|paths| {
        format!("deleted {paths}, which this folder never had as the share did")
    });
    if !first {
        return;
    }
    let behind = proposal.merge.behind.iter().cloned().collect();
    note(behind, &|paths| format!("this folder is behind at {paths}; the share keeps its own"));
    if start.live().is_some_and(|it| it.appointments.iter().all(|it| it.0 == start.myself.name)) {
        note(proposal.lost.clone(), &|paths| {
            format!(
                "this folder has lost {paths}, which the share serves from here; put that back, or \
                 give it up with --allow-revert --delete-unseen"
            )
        });
    }
}
