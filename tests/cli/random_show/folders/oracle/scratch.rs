//! The manual's rules for deleting files, in a share whose mirrors hold every file.

use std::collections::{BTreeMap, BTreeSet};

use super::{Folder, History, State, covers};

/// What becomes of a folder's lost files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    StayInDoubt,
    AreDeleted,
}

impl History {
    /// The files in `part` that the folder has lost, and that the share still has as the folder saw them.
    pub fn lost(&self, folder: &Folder, part: Option<&str>) -> BTreeSet<String> {
        let is_lost = |path: &String| {
            let is_current = folder.seen(path) == [self.states[path].len() - 1].into();
            covers(part, path) && is_current && folder.state(path).is_none()
        };
        self.newest().into_keys().filter(is_lost).collect()
    }

    /// `None` if no file is lost, or if the oracle is not sure of a fact that decides.
    pub fn fate(&self, folder: &Folder, part: Option<&str>) -> Option<Fate> {
        let is_a_jobs = part.is_some() && !folder.may_be_main;
        if folder.may_be_rebuilt
            || !(is_a_jobs || folder.is_main)
            || self.lost(folder, part).is_empty()
        {
            return None;
        }
        let base = self.sure_base(folder)?;
        if is_a_jobs && part.is_some_and(|it| !base.contains_key(it)) {
            return Some(Fate::StayInDoubt);
        }
        let (mut lost, mut kept) = (0, 0);
        let (mut has_untouched, mut may_have_untouched) = (false, false);
        for (path, had) in base {
            let own = folder.state(&path);
            if own.is_some() && own == had {
                may_have_untouched = true;
                has_untouched |=
                    !folder.rewritten.contains(&path) && !folder.refetched.contains(&path);
            }
            kept += usize::from(had.is_some() && own.is_some());
            lost += usize::from(had.is_some() && own.is_none() && covers(part, &path));
        }
        if lost > kept || !may_have_untouched {
            Some(Fate::StayInDoubt)
        } else {
            (has_untouched && !folder.may_be_reset).then_some(Fate::AreDeleted)
        }
    }

    /// What the folder's record has for each path. `None` if that is not sure, or if a file was renamed.
    fn sure_base(&self, folder: &Folder) -> Option<BTreeMap<String, State>> {
        let mut base = BTreeMap::new();
        for path in self.paths(folder, &folder.files) {
            let mut had = self.may_have_had(folder, &path);
            base.insert(path, had.pop_first().filter(|_| had.is_empty())?);
        }
        let is_renamed = |(path, take): (&String, &usize)| {
            base.iter().any(|(old, had)| old != path && *had == Some(*take))
        };
        (!folder.files.iter().any(is_renamed)).then_some(base)
    }

    pub(super) fn may_have_had(&self, folder: &Folder, path: &str) -> BTreeSet<State> {
        let state = |at: usize| self.states.get(path).and_then(|all| all[at]);
        self.places(folder, path).into_iter().map(state).collect()
    }

    /// Whether a `share` of `part` may exit with 2 for a file that stays.
    pub fn may_ask(&self, folder: &Folder, part: Option<&str>) -> bool {
        folder.doubts.iter().any(|doubt| self.is_open(folder, part, doubt))
    }

    /// Notes that a `share` of `part` has exited with 0.
    pub fn on_not_asked(&self, folder: &mut Folder, part: Option<&str>) {
        let mut doubts = std::mem::take(&mut folder.doubts);
        doubts.retain(|doubt| part.is_some() && !self.is_open(folder, part, doubt));
        folder.doubts = doubts;
    }

    fn is_open(&self, folder: &Folder, part: Option<&str>, (path, take): &(String, usize)) -> bool {
        covers(part, path) && folder.state(path).is_none() && self.last(path) == Some(*take)
    }
}
