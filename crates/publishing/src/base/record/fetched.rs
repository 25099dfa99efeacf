//! Notes in a folder's record what has been fetched into the folder.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::iter::successors;

use countdown_content::Kind;
use countdown_model::delivery::Action;
use countdown_model::{Hash, Scope, SharePath};

use super::{Others, Record};
use crate::base::store::{Edits, Store};
use crate::base::{LaterWork, Origin, Recorded, Standing, State};

impl Record {
    /// Whether the folder has published to the share.
    pub fn has_been_shared(&self) -> bool {
        self.head().is_ok_and(|head| head.last.is_some())
    }

    /// Whether the folder has been shared, and lacks something of the version `root` that is being fetched.
    /// False unless that version is known to be the newest.
    pub fn is_behind(&self, root: Hash) -> bool {
        self.head().is_ok_and(|head| {
            let has_all = head.equals.is_some_and(|it| it.0 == root);
            self.number_in(&head).is_some() && head.last.is_some() && !has_all
        })
    }

    /// The files and links in `scope` that the folder has shared or fetched, and has not lost or excluded since.
    pub fn shared_files(&self, scope: &Scope) -> io::Result<Vec<SharePath>> {
        let rows = self.read_as_it_is(scope)?.1.into_iter();
        let rows = rows.filter(|(_, it)| !it.is_former() && it.standing != Standing::Lapsed);
        Ok(rows.filter(|(_, it)| State::content(it.had).is_some()).map(|it| it.0).collect())
    }

    /// The paths that a main folder has deleted since the version that is being fetched, unless that is known to
    /// be the newest. `share` would publish them again. A mere holder is not told which version it has, so all
    /// deletions count for it.
    pub fn deleted_since(&self) -> io::Result<HashSet<SharePath>> {
        let mut deleted = HashSet::new();
        let is_main = || self.head().is_ok_and(|head| head.last.is_some() && head.is_main);
        let earlier = self.earlier.or((self.number == 0).then_some(0));
        if let Some(number) = earlier.filter(|_| is_main()) {
            self.any(|path, row| {
                if row.noted.unwrap_or(row.had).is_none() && row.seen_in > number {
                    deleted.insert(path.clone());
                }
                false
            })?;
        }
        Ok(deleted)
    }

    /// Call it before a fetch changes the folder. If the fetch is killed, no other group can then take its
    /// changes for the folder's own work.
    pub fn leave_other_groups(&self) -> io::Result<()> {
        if self.head().is_ok_and(|head| head.group.is_some_and(|it| it != self.group)) {
            let _turn = self.take_turn()?;
            self.change(Others::Kept, &Default::default(), |_| ())?;
        }
        self.by_group().forget_other_groups()
    }

    /// Notes that the folder now holds these paths as some version has them. `None` stands for one
    /// that was deleted. Call it once the files are in place. Other paths stay as they were, and so do
    /// those that the folder has from a later version.
    pub fn note_fetched(
        &self,
        paths: impl IntoIterator<Item = (SharePath, Option<Kind>)>,
    ) -> io::Result<()> {
        let mut edits = self.settled(paths);
        if edits.is_empty() {
            return Ok(());
        }
        for row in edits.values_mut().filter(|it| State::content(it.had).is_some()) {
            row.standing = Standing::Fetched;
        }
        let _turn = self.take_turn()?;
        if let Ok(Some(store)) = Store::to_read(&self.dir()) {
            let mut later = LaterWork::in_folder_of(self.clone());
            edits.retain(|path, _| !later.has_in(&store, path));
        }
        if self.number == 0 && !self.was_empty && !edits.is_empty() {
            self.keep_later_knowledge(&mut edits);
        }
        if edits.is_empty() {
            Ok(())
        } else {
            let disks = self.with_present_disks(self.head()?.disks.unwrap_or_default())?;
            self.change(Others::Kept, &edits, |head| {
                if !disks.is_empty() {
                    head.disks = Some(disks.clone());
                }
                head.equals = None;
                head.ignore_text.take_if(|_| edits.contains_key(crate::Excludes::FILE));
                head.origin = if self.was_empty { Origin::Recorded } else { head.origin };
            })?;
            self.by_group().forget_other_groups()
        }
    }

    /// Notes that `submit` has published these changes of the folder, as if they had then been fetched. It starts
    /// no record.
    pub fn note_submitted(&self, changes: &[(SharePath, Action)]) -> io::Result<()> {
        if changes.is_empty() || !Store::exists(&self.dir()) {
            return Ok(());
        }
        let mut states = BTreeMap::new();
        for (path, action) in changes {
            let state = match action {
                Action::Write(it) => Some(State::of_file(it.hash, it.executable)),
                Action::MakeFolder => Some(State::Folder),
                Action::Delete => None,
            };
            states.entry(path.clone()).or_insert(state);
            let above = successors(path.parent(), SharePath::parent);
            let above = above.filter(|it| state.is_some() && !it.is_root());
            states.extend(above.map(|it| (it, Some(State::Folder))));
        }
        let _turn = self.take_turn()?;
        let paths = Scope::new(changes.iter().map(|it| it.0.clone()).collect(), Vec::new());
        let known = Edits::from_iter(self.read(&paths.unwrap_or_else(|_| Scope::everything()))?.1);
        let mut edits = Edits::new();
        for (path, had) in states {
            let before = known.get(&path).copied().unwrap_or_default();
            // A receiver's own folder has the row already, with its version's number.
            if before.had != had || !before.is_settled() {
                let is_a_file = State::content(had).is_some();
                let standing = if is_a_file { Standing::Fetched } else { Standing::Sure };
                let seen_in = if before.is_settled() { before.seen_in } else { 0 };
                edits.insert(path, Recorded { had, noted: None, standing, seen_in });
            }
        }
        if edits.is_empty() {
            return Ok(());
        }
        self.change(Others::Kept, &edits, |head| head.equals = None)?;
        self.by_group().forget_other_groups()
    }

    /// For a fetch of a version that may not be the newest. A file that it takes back in time is the user's
    /// change, as if it came from a backup. Recorded as the folder's base, it would never be published.
    fn keep_later_knowledge(&self, edits: &mut Edits) {
        let paths = Scope::new(edits.keys().cloned().collect(), Vec::new());
        let (head, known) =
            self.read(&paths.unwrap_or_else(|_| Scope::everything())).unwrap_or_default();
        let (known, is_shared) = (Edits::from_iter(known), head.last.is_some());
        // A job may begin each task by fetching the version that the task was given.
        let is_a_jobs = is_shared && !head.is_main;
        let has_seen_later = self.earlier.filter(|_| !is_a_jobs).is_some_and(|number| {
            let last_shared = head.shared.as_ref().and_then(|it| it.history.last());
            last_shared.is_some_and(|it| it.0 == self.group && it.1 > number)
                || self.any(|_, row| row.is_settled() && row.seen_in > number).unwrap_or(false)
        });
        for (path, fetched) in edits {
            let before = known.get(path).filter(|it| !it.is_former()).copied().unwrap_or_default();
            let is_known = before != Recorded::default();
            let is_put_back_again = before.standing == Standing::Fetched && before.noted.is_some();
            if before.had == fetched.had && (before.is_settled() || is_put_back_again) {
                *fetched = before;
                continue;
            }
            if fetched.had.is_none() || before.standing == Standing::Unsure {
                continue;
            }
            // A job notes only its own work, for `share` to ask whether that is to be undone.
            let is_own_work = is_known && before.standing == Standing::Sure;
            if is_a_jobs && !(is_own_work && fetched.standing == Standing::Fetched) {
                continue;
            }
            match self.earlier.filter(|_| !is_a_jobs) {
                Some(number) if has_seen_later || before.seen_in > number => {
                    *fetched = Recorded { noted: Some(fetched.had), ..before };
                }
                // A mere holder is not told. It has gone back if the share still has what the folder had.
                None if is_shared => {
                    fetched.noted = Some(before.noted.unwrap_or(before.had));
                    if before.standing == Standing::Sure {
                        fetched.seen_in = before.seen_in;
                    }
                }
                _ => {}
            }
        }
    }

    /// Like [`Self::note_fetched`], for all that the folder holds. It replaces a damaged record too.
    pub fn note_copy(&self, all: impl IntoIterator<Item = (SharePath, Kind)>) -> io::Result<()> {
        let edits = self.settled(all.into_iter().map(|(path, kind)| (path, Some(kind))));
        self.change(Others::Dropped, &edits, |head| {
            (head.is_main, head.origin) = (true, Origin::Recorded)
        })?;
        self.by_group().forget_other_groups()
    }
}
