//! What a folder may do at the paths that were never read from it, beside the device's jobs.
//!
//! Its base has the device's own work there, on the guess that it is a copy of the project. But no
//! copy is known to have had what only a job's folder published, so only a new take may replace that.

use std::collections::BTreeMap;
use std::iter::successors;
use std::path::Path;

use countdown_model::{Scope, SharePath};

use super::{Base, Bases};
use crate::{Kind, Modified};

/// A run in a folder that was never read whole, and the trees that it is judged by.
pub struct Unread {
    read: Option<Base>,
    main: Option<Base>,
    device: Option<Base>,
    stranger: Option<Base>,
    is_part: bool,
    /// Whether a job's folder was last read for the very same paths.
    has_its_like: bool,
}

impl Unread {
    /// For a run that reads `only` of `folder`. `None` if all of that folder was read before.
    pub fn of(bases: &Bases, folder: &Path, only: &Scope) -> Option<Self> {
        let (read, top) = (bases.read_from(folder), SharePath::root());
        if is_whole(&read) {
            return None;
        }
        let (device, [main, stranger]) = (bases.of(None), bases.of_main_and_stranger());
        let (is_part, has_its_like) = (!only.covers(&top), bases.has_job_for(only));
        Some(Self { read, main, device, stranger, is_part, has_its_like })
    }

    /// Whether [`Self::undone`] can find anything, given whether any job has work of its own.
    pub fn may_undo(&self, has_jobs_work: bool) -> bool {
        self.device.is_some() && (has_jobs_work || !is_whole(&self.main))
    }

    /// Those of the `changed` paths at which `mine` drops a job's work, or puts back what that replaced.
    pub fn undone(
        &self,
        changed: &[&SharePath],
        mine: &BTreeMap<SharePath, Kind>,
    ) -> Vec<SharePath> {
        let is_as_in_main = |path: &_, kind: Option<&_>| has(&self.main, path, kind);
        let is_jobs_work = |path: &_| !is_as_in_main(path, kind_in(&self.device, path).as_ref());
        // A mere copy of the main folder has no such file, however old the copy is.
        let is_its_own = |path: &_, kind: &Kind| {
            !is_as_in_main(path, Some(kind))
                && (has(&self.device, path, Some(kind)) || kind.modified() >= self.date_of(path))
        };
        let takes_a_turn = self.has_its_like
            && mine.iter().any(|(path, kind)| !kind.is_folder() && is_its_own(path, kind));
        let is_a_take = |path: &_| {
            self.is_part && mine.get(path).map_or(takes_a_turn, |it| is_its_own(path, it))
        };
        // Until some folder is read whole, the first may be a job's too. Only an edit goes on from it.
        let is_in_doubt = |path: &_| {
            !is_whole(&self.main)
                && kind_in(&self.device, path).is_some()
                && !mine.get(path).is_some_and(|it| is_its_own(path, it))
        };
        let undoes = |path: &&SharePath| {
            !self.has_read(path) && (is_jobs_work(path) || is_in_doubt(path)) && !is_a_take(path)
        };
        changed.iter().copied().filter(undoes).cloned().collect()
    }

    /// Whether `own` is a later take of `theirs`, which is the device's own work. What the folder's
    /// `base` has is none, as the folder may have come with that.
    pub fn is_a_retake(
        &self,
        path: &SharePath,
        [own, theirs]: [Option<&Kind>; 2],
        base: &Option<Base>,
    ) -> bool {
        self.is_part
            && own.and_then(Kind::modified) > theirs.and_then(Kind::modified)
            && !self.has_read(path)
            && theirs.is_some()
            && has(&self.stranger, path, theirs)
            && !has(base, path, own)
    }

    /// When the device's `path` was made. Deleting a file dates the nearest folder that is left.
    fn date_of(&self, path: &SharePath) -> Option<Modified> {
        let mut upwards = successors(Some(path.clone()), SharePath::parent);
        upwards.find_map(|it| kind_in(&self.device, &it))?.modified()
    }

    /// Whether the folder was ever published with or without `path`.
    fn has_read(&self, path: &SharePath) -> bool {
        self.read.as_ref().is_some_and(|it| it.seen_at(path).is_some())
    }
}

/// Whether all of a folder was ever read for it.
fn is_whole(tree: &Option<Base>) -> bool {
    kind_in(tree, &SharePath::root()).is_some_and(|it| it.modified().is_some())
}

fn kind_in(tree: &Option<Base>, path: &SharePath) -> Option<Kind> {
    tree.as_ref()?.seen_at(path)?
}

fn has(tree: &Option<Base>, path: &SharePath, kind: Option<&Kind>) -> bool {
    Kind::are_same(kind_in(tree, path).as_ref(), kind)
}
