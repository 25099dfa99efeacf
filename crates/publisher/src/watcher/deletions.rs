//! When a watch of some paths publishes a deletion. It does no I/O.
//!
//! `rm -r *` takes a while, and until its last file has gone it looks like deletions that are meant.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use countdown_model::SharePath;

/// How long no further file must go before deletions count as meant. A longer time delays
/// withdrawals. With a shorter one, an `rm` that stalls has its first files deleted from the share.
const REST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct PendingDeletions {
    paths: BTreeSet<SharePath>,
    /// Those that new files have followed, with no emptying. A folder that drops its oldest file for
    /// each new one never rests.
    overtaken: BTreeSet<SharePath>,
    rested_at: Option<Instant>,
}

impl PendingDeletions {
    pub fn due(&self, now: Instant) -> BTreeSet<SharePath> {
        let has_rested = self.rested_at.is_some_and(|at| at <= now);
        if has_rested { &self.paths } else { &self.overtaken }.clone()
    }

    /// Takes in the `paths` that a publication has put off. Returns when to look at them again.
    pub fn update(
        &mut self,
        paths: BTreeSet<SharePath>,
        has_added_files: bool,
        now: Instant,
    ) -> Option<Instant> {
        if !paths.is_subset(&self.paths) {
            self.rested_at = Some(now + REST);
        }
        self.overtaken = if has_added_files { &paths & &self.paths } else { BTreeSet::new() };
        self.paths = paths;
        self.rested_at.filter(|_| !self.paths.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn paths(names: &str) -> BTreeSet<SharePath> {
        names.split_whitespace().map(|it| it.parse().unwrap()).collect()
    }

    #[test]
    fn deletions_wait_while_more_follow_unless_new_files_follow_too() {
        let (mut pending, start) = (PendingDeletions::default(), Instant::now());
        assert_eq!(pending.update(paths("1"), true, start), Some(start + REST));
        assert_eq!(pending.due(start), paths(""));
        pending.update(paths("1 2"), false, start + REST / 2);
        assert_eq!(pending.due(start + REST), paths(""));
        assert_eq!(pending.due(start + 2 * REST), paths("1 2"));
        pending.update(paths("1 2 3"), true, start + REST);
        assert_eq!(pending.due(start + REST), paths("1 2"));
        assert_eq!(pending.update(paths(""), false, start + REST), None);
    }
}
