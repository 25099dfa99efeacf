//! Words what a publication has held back, with the ways to settle each case.

use std::collections::BTreeMap;

use countdown_model::{Refusal, SharePath};
use countdown_publishing::Hold;

use super::wording::{deepest, named};

/// `None` if nothing is `held`.
pub(super) fn about(held: &BTreeMap<SharePath, Hold>) -> Option<String> {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for (path, cause) in held {
        by_cause.entry(*cause).or_default().push(path.clone());
    }
    let questions = by_cause.into_iter().map(|(cause, paths)| {
        let paths = named(&deepest(paths));
        match cause {
            Hold::Lost => format!(
                "keeps {paths} in the share, in case this folder was emptied or put back; check that \
                 its disks are mounted, and share it with --delete to delete that, or --keep-deleted \
                 to keep it"
            ),
            Hold::InPlaceOfLost => format!(
                "did not publish {paths}, which would replace a folder of those files; --delete \
                 publishes it"
            ),
            Hold::Rotten => format!(
                "did not publish {paths}, which may be damaged: it has other bytes under its old size \
                 and date; put the sound file back, or `touch` it to publish it as it is"
            ),
            Hold::NameOfRotten => format!("keeps the old name {paths} until then"),
            Hold::CopyOfDeleted => format!(
                "did not publish {paths}, which is equal to a file that the share has deleted; \
                 remove it, or publish it with --allow-revert and a --path for each"
            ),
            Hold::AnotherUsers => format!(
                "keeps {paths} in the share, which another user published from this folder and which \
                 is gone here; delete that with --delete-unseen and a --path for each, or fetch it \
                 with `get`"
            ),
            Hold::Outdated => format!(
                "did not publish {paths}, which a later version has replaced or deleted; move it \
                 away and run `get --delete`, or put this one back with --allow-revert and a --path \
                 for each"
            ),
        }
    });
    questions.reduce(|all, next| format!("{all}. It also {next}"))
}

/// Call it last. Exit code 0 would tell an owner that the share is as the folder has it.
pub(super) fn require_none(held: &BTreeMap<SharePath, Hold>) -> Result<(), Refusal> {
    about(held).map_or(Ok(()), |questions| {
        Err(Refusal::BadInput(format!("`share` {questions}. Any other change was published")))
    })
}
