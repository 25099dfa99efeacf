//! The paths that may have changed, each until it has been quiet for long enough.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use countdown_content::Watched;
use countdown_model::SharePath;

/// A path that never falls quiet is still looked at this often.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// The paths that may have changed.
#[derive(Default)]
pub(crate) struct Hints(BTreeMap<SharePath, Hint>);

struct Hint {
    pub(crate) first: Instant,
    /// When the path will have been quiet for long enough.
    pub(crate) due: Instant,
    /// Whether it has been deleted or moved out of the folder, and has not come back.
    is_lost: bool,
    /// What it was renamed from or to.
    other_names: Vec<SharePath>,
}

impl Hints {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn paths(&self) -> Vec<SharePath> {
        self.0.keys().cloned().collect()
    }

    pub(crate) fn add(&mut self, path: SharePath) {
        self.add_at(path, Instant::now());
    }

    /// Notes whether a path that has a hint has just been lost, or has just come.
    pub(crate) fn set_lost(&mut self, path: &SharePath, is_lost: bool) {
        if let Some(hint) = self.0.get_mut(path) {
            hint.is_lost = is_lost;
        }
    }

    /// Both names go into one version. Apart, they would pass for a loss and a new file.
    pub(crate) fn add_rename(&mut self, old: SharePath, new: SharePath) {
        let now = Instant::now();
        self.set_lost(&old, false);
        self.add_at(old.clone(), now).other_names.push(new.clone());
        self.add_at(new, now).other_names.push(old);
    }

    fn add_at(&mut self, path: SharePath, now: Instant) -> &mut Hint {
        let new = Hint { first: now, due: now, is_lost: false, other_names: Vec::new() };
        let hint = self.0.entry(path).or_insert(new);
        hint.due = (now + Watched::QUIET).min(hint.first + LONGEST_WAIT);
        hint
    }

    /// Also says when the next of the others is due.
    pub(crate) fn take_quiet(&mut self, now: Instant) -> (Vec<SharePath>, Option<Instant>) {
        self.wait_for_other_losses();
        self.wait_for_other_names(now);
        let quiet =
            self.0.extract_if(.., |_, hint| hint.due <= now).map(|(path, _)| path).collect();
        (quiet, self.0.values().map(|hint| hint.due).min())
    }

    /// The losses of one `rm -r` are judged together. Apart, its first half would pass for a deletion that is meant.
    fn wait_for_other_losses(&mut self) {
        let Some(last) = self.0.values().filter(|it| it.is_lost).map(|it| it.due).max() else {
            return;
        };
        for hint in self.0.values_mut().filter(|it| it.is_lost) {
            hint.due = last.min(hint.first + LONGEST_WAIT);
        }
    }

    /// Has each quiet path wait for its other names, until it has waited for the longest time.
    fn wait_for_other_names(&mut self, now: Instant) {
        let others =
            |it: &Hint| Vec::from_iter(it.other_names.iter().map(|name| (name.clone(), it.due)));
        let is_quiet = |path: &SharePath| self.0.get(path).is_some_and(|it| it.due <= now);
        let busy = self.0.values().filter(|it| it.due > now && it.other_names.iter().any(is_quiet));
        let mut waiting = Vec::from_iter(busy.flat_map(others));
        while let Some((path, until)) = waiting.pop() {
            let may_wait = |it: &&mut Hint| it.due <= now && now < it.first + LONGEST_WAIT;
            if let Some(hint) = self.0.get_mut(&path).filter(may_wait) {
                hint.due = until.min(hint.first + LONGEST_WAIT);
                waiting.extend(others(hint));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path(name: &str) -> SharePath {
        name.parse().unwrap()
    }

    #[test]
    fn losses_are_taken_together_and_hold_up_nothing_else() {
        let (mut hints, start) = (Hints::default(), Instant::now());
        let (later, at_last) = (start + Watched::QUIET, start + LONGEST_WAIT);
        let lose = |hints: &mut Hints, name, at| {
            hints.add_at(path(name), at);
            hints.set_lost(&path(name), true);
        };
        hints.add_at(path("saved"), start);
        lose(&mut hints, "first", start);
        lose(&mut hints, "second", later);
        assert_eq!(hints.take_quiet(later).0, [path("saved")]);
        assert_eq!(hints.take_quiet(later + Watched::QUIET).0, ["first", "second"].map(path));

        lose(&mut hints, "first", start);
        lose(&mut hints, "endless", at_last);
        assert_eq!(hints.take_quiet(at_last).0, [path("first")]);
    }

    #[test]
    fn the_names_of_renames_are_taken_together_unless_one_never_falls_quiet() {
        let mut hints = Hints::default();
        hints.add(path("other"));
        hints.add_rename(path("old"), path("older"));
        hints.add_rename(path("take"), path("old"));
        let later = Instant::now() + Watched::QUIET;
        hints.add_at(path("take"), later);
        assert_eq!(hints.take_quiet(later), (vec![path("other")], Some(later + Watched::QUIET)));
        assert_eq!(hints.take_quiet(later + Watched::QUIET).0, ["old", "older", "take"].map(path));

        hints.add_rename(path("draft"), path("log"));
        let at_last = Instant::now() + LONGEST_WAIT;
        hints.add_at(path("log"), at_last);
        assert_eq!(hints.take_quiet(at_last).0, ["draft", "log"].map(path));
    }
}
