//! Finds the files that a run leaves out, though its owner may have meant them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_content::store::{FileCopy, Item, Run, Scan, Status, StoredVersion};
use countdown_model::{Scope, SharePath};

use super::{Comparison, Hold};
use crate::base::{Merge, Sides, Standing, State};

impl Comparison<'_> {
    /// Has the held paths count as unchanged, and returns them. The lost ones are spared instead.
    pub fn set_held_files_aside(&mut self) -> BTreeSet<SharePath> {
        let present = self.held.iter().filter(|it| *it.1 != Hold::Lost);
        let present = BTreeSet::from_iter(present.map(|it| it.0.clone()));
        for path in &present {
            self.paths.entry(path.clone()).or_default().is_unread = true;
        }
        present
    }

    pub fn has_in_newest(&self, paths: &BTreeSet<SharePath>) -> bool {
        paths.iter().any(|it| self.paths[it].newest.is_some())
    }

    /// A job that fetches an earlier version over its own work may mean to go back, or just to begin its next task.
    pub fn hold_a_jobs_earlier_takes(&mut self) {
        if !self.is_a_jobs() || self.publishing.allowed.revert {
            return;
        }
        for (path, Sides { recorded, folder, newest, .. }) in &self.paths {
            let is_as_fetched = recorded.standing == Standing::Fetched && *folder == recorded.had;
            if is_as_fetched && folder != newest && recorded.noted == Some(*newest) {
                self.held.insert(path.clone(), Hold::Outdated);
            }
        }
    }

    /// A write moves a file's date, unless a tool puts that back. Then only its time of change tells an edit
    /// from rot, and a new name, mode or owner moves that too.
    pub fn hold_rotten_files(&mut self, (run, scan): (&Run, &Scan), only: &Scope) {
        let Some(last) = self.head.last.and_then(|it| run.version(it)) else { return };
        let changed = self.paths.iter().filter(|it| it.1.base().is_some() && it.1.is_changed());
        let changed =
            changed.filter_map(|(path, _)| Some((path.clone(), last.copy_of(path).ok()??)));
        let mut earlier = HashMap::<_, Vec<_>>::new();
        for (path, FileCopy { entry, spot }) in
            changed.chain(self.former_names(&last, (run, scan), only))
        {
            let Some(inode) = spot.inode else { continue };
            let file = (inode.file(), entry.size, entry.attributes.modified);
            earlier.entry(file).or_default().push((path, inode, entry.hash));
        }
        for item in scan.files().filter(|it| !earlier.is_empty() && !it.status.has_one_time()) {
            let Status { inode, size, modified, .. } = item.status;
            let names = earlier.get(&(inode.file(), size, Some(modified)));
            let Some((names, copy)) = names.zip(item.copy.as_ref()) else { continue };
            let is_edit = names.iter().any(|it| it.0 == item.path && it.1 == inode);
            if is_edit || names.iter().any(|it| it.2 == copy.entry.hash) {
                continue;
            }
            let gone = names
                .iter()
                .filter(|it| self.paths.get(&it.0).is_some_and(|it| it.folder.is_none()));
            self.held.extend(gone.map(|it| (it.0.clone(), Hold::NameOfRotten)));
            if self.paths[&item.path].folder != self.paths[&item.path].newest {
                self.held.insert(item.path.clone(), Hold::Rotten);
            }
        }
        // The folders that an old name was in stay with it.
        let old_names = self.held.iter().filter(|it| *it.1 == Hold::NameOfRotten);
        let above = old_names.flat_map(|it| successors(it.0.parent(), SharePath::parent));
        let above = above.filter(|it| self.paths.get(it).is_some_and(Sides::is_lost));
        let above = Vec::from_iter(above.map(|it| (it, Hold::NameOfRotten)));
        self.held.extend(above);
    }

    /// The files outside `only` that `last` has with the dates of new ones, which may be their old names.
    ///
    /// A folder that names an inode was stored after that inode's birth, and so were the folders above it. So a
    /// new frame costs a look at what was published since it was begun, and not at the whole version. The new
    /// files' own folders are read in any case, as the home's disk may have another clock.
    fn former_names(
        &self,
        last: &StoredVersion,
        (run, scan): (&Run, &Scan),
        only: &Scope,
    ) -> Vec<(SharePath, FileCopy)> {
        if only.covers(&SharePath::root()) {
            return Vec::new();
        }
        let is_new = |item: &&Item| {
            let had = || last.copy_of(&item.path).ok()??.spot.inode;
            self.paths.get(&item.path).is_some_and(Sides::is_changed)
                && !item.status.has_one_time()
                && had().is_none_or(|it| it.file() != item.status.inode.file())
        };
        let new = Vec::from_iter(scan.files().filter(is_new));
        let birth = |item: &&Item| {
            let found = run.folder.join(item.on_disk()).symlink_metadata().ok()?;
            found.created().or(found.modified()).ok()
        };
        let Some(first_birth) = new.iter().filter_map(birth).min() else { return Vec::new() };
        let dates = HashSet::<_>::from_iter(new.iter().map(|it| Some(it.status.modified)));
        let ways = HashSet::<_>::from_iter(new.iter().flat_map(|it| it.path.lineage()));
        let mut is_recent = last.is_stored_since(first_birth);
        let files = last.files(0, |folder, address| {
            !only.covers(folder) && (ways.contains(folder.as_str()) || is_recent(address))
        });
        let alike = files
            .flatten()
            .filter(|it| dates.contains(&it.1.attributes.modified) && !only.covers(&it.0));
        alike.filter_map(|(path, _, copy)| Some((path, copy?))).collect()
    }

    /// To be behind is ordinary. But an item of `only` that has just earlier takes, or just what was fetched
    /// from an earlier version, can only have been shared to put those back.
    pub fn hold_outdated_items(&mut self, only: &Scope, merge: &Merge) {
        let is_a_file = |it: &Sides| State::content(it.folder).is_some();
        let behind = Vec::from_iter(merge.behind.iter().filter(|it| is_a_file(&self.paths[*it])));
        for item in only.apart() {
            let outdated = Vec::from_iter(behind.iter().copied().filter(|it| item.covers(it)));
            if outdated.is_empty() {
                continue;
            }
            let files = self.paths.iter().filter(|it| item.covers(it.0));
            let mut files = files.filter(|it| is_a_file(it.1) || it.1.is_unread);
            let has_no_other =
                !item.covers(&SharePath::root()) && files.clone().count() == outdated.len();
            let is_an_earlier_version =
                outdated.iter().any(|it| self.paths[*it].recorded.seen_in == 0)
                    && files.all(|(_, it)| {
                        it.recorded.standing == Standing::Fetched && it.folder == it.recorded.had
                    });
            if has_no_other || is_an_earlier_version {
                self.held.extend(outdated.into_iter().map(|it| (it.clone(), Hold::Outdated)));
            }
        }
    }
}
