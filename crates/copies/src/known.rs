//! What a copy is known to have on disk, so that a version costs only what changed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::iter::successors;
use std::sync::Arc;

use countdown_content::{Entry, FileEntry, Kind, find_entry as find};
use countdown_model::{Refusal, Scope, SharePath};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::destination::Done;
use super::drift::Checked;
use crate::{Folder, Inventory, LISTINGS_AT_ONCE, Remote};

/// The folders that differ from what is on disk, each before those in it, with their new entries.
pub(super) type Changed = Vec<(SharePath, Arc<[Entry]>)>;

pub(super) struct Known {
    pub scope: Scope,
    /// Of each folder, the entries that are known to be on disk as they are here. An entry for a
    /// folder has a digest only if that holds for all below it.
    pub folders: HashMap<SharePath, Arc<[Entry]>>,
    pub checked: Arc<Mutex<Checked>>,
    /// Folders that have left the share, and whose listings may still be cached.
    pub gone: Vec<SharePath>,
}

impl Known {
    pub fn new(scope: Scope) -> Self {
        Self { scope, folders: HashMap::new(), checked: Arc::default(), gone: Vec::new() }
    }

    /// Makes the next update look at `paths`, whether or not the share has changed them.
    pub fn doubt(&mut self, paths: impl IntoIterator<Item = SharePath>) {
        let mut names = HashMap::<SharePath, HashSet<String>>::new();
        for path in paths.into_iter().flat_map(|path| successors(Some(path), SharePath::parent)) {
            if let Some(folder) = path.parent() {
                names.entry(folder).or_default().insert(path.name().into());
            }
        }
        for (folder, names) in names {
            let keep = |entry: &Entry| match names.contains(&entry.name) {
                true => entry.kind.is_folder().then(|| Entry { digest: None, ..entry.clone() }),
                false => Some(entry.clone()),
            };
            self.folders.entry(folder).and_modify(|it| *it = it.iter().filter_map(keep).collect());
        }
    }

    /// The paths in the `parents`, in the version in which those folders have `changed`.
    pub fn paths_in(
        &self,
        parents: impl IntoIterator<Item = SharePath>,
        changed: &Changed,
    ) -> Vec<SharePath> {
        let changed: HashMap<&str, _> = changed.iter().map(|it| (it.0.as_str(), &it.1)).collect();
        let entries = |path: &str| changed.get(path).copied().or(self.folders.get(path));
        let mut paths = Vec::new();
        for parent in parents {
            let leads_on = |(above, name): (&str, &str)| {
                entries(above).and_then(|all| find(all, name)).is_some_and(|it| it.kind.is_folder())
            };
            if parent.lineage().zip(parent.parts()).all(leads_on) {
                let inside = entries(parent.as_str()).into_iter().flat_map(|all| all.iter());
                paths.extend(inside.filter_map(|entry| parent.join(&entry.name).ok()));
            }
        }
        paths
    }

    /// Whether the folders that it knows show that the version has no folder at `path`, or else no file or link.
    pub fn lacks(&self, path: &SharePath, is_a_folder: bool) -> bool {
        let last = path.parts().count();
        path.lineage().zip(path.parts()).zip(1..).any(|((above, name), depth)| {
            let differs = |it: &Entry| it.kind.is_folder() != (is_a_folder || depth < last);
            self.folders.get(above).is_some_and(|it| find(it, name).is_none_or(differs))
        })
    }

    /// All that the scope shows in the `changed` folders.
    pub fn names_in(&self, changed: &Changed) -> Vec<SharePath> {
        let shown = |path: &SharePath, entry: &Entry| {
            let is_shown = if entry.kind.is_folder() { Scope::reveals } else { Scope::covers };
            path.join(&entry.name).ok().filter(|child| is_shown(&self.scope, child))
        };
        changed.iter().flat_map(|(path, all)| all.iter().filter_map(|it| shown(path, it))).collect()
    }

    /// Lists the folders that changed, and gives what is new in them.
    pub async fn compare<V: Remote>(&self, version: &V) -> Result<(Changed, Inventory), Refusal> {
        let (mut changed, mut inventory) = (Changed::new(), Inventory::default());
        let (mut level, walk) = (vec![SharePath::root()], &V::Walk::default());
        while !level.is_empty() {
            let list =
                |path: SharePath| async move { (version.folder_in(walk, &path).await, path) };
            let mut listings =
                stream::iter(std::mem::take(&mut level)).map(list).buffered(LISTINGS_AT_ONCE);
            while let Some((listed, path)) = listings.next().await {
                let Some(listed) = inventory.unless_skipped(listed)? else {
                    continue;
                };
                let Some(Folder { entries, modified }) = listed else {
                    return Err(Refusal::Corrupt(path));
                };
                let before = self.folders.get(&path).map_or(&[][..], |entries| entries);
                for entry in entries.iter().filter(|it| find(before, &it.name) != Some(it)) {
                    let child = path.join(&entry.name)?;
                    inventory
                        .spellings
                        .extend(entry.spelling.clone().map(|it| (child.clone(), it)));
                    match &entry.kind {
                        Kind::Folder(_) if self.scope.reveals(&child) => level.push(child),
                        _ if !self.scope.covers(&child) => _ = inventory.spellings.remove(&child),
                        Kind::File(file) => inventory.files.push((child, *file)),
                        Kind::Link(link) => inventory.links.push((child, link.clone())),
                        Kind::Folder(_) => unreachable!("what is covered is revealed"),
                    }
                }
                inventory.dates.extend(modified.map(|modified| (path.clone(), modified)));
                inventory.folders.push(path.clone());
                changed.push((path, entries));
            }
        }
        Ok((changed, inventory.unless_all_skipped()?))
    }

    /// Of the `changed` folders, remembers only the entries that stay as they were, and the files
    /// that are `done`. So an update that fails leaves nothing remembered that it may have touched.
    pub fn keep_only(&mut self, changed: &Changed, done: &Done) {
        for (path, entries) in changed {
            if let Some(times) = self.checked.lock().get_mut(path) {
                times.get_mut().retain(|name, _| find(entries, name).is_some());
            }
            let before = self.folders.remove(path).unwrap_or_default();
            let child = |entry: &Entry| path.join(&entry.name).ok();
            let is_a_folder =
                |old: &Entry| find(entries, &old.name).is_some_and(|it| it.kind.is_folder());
            let gone = before.iter().filter(|old| old.kind.is_folder() && !is_a_folder(old));
            gone.filter_map(child).for_each(|folder| self.forget(folder));
            let keep = |entry: &Entry| match &entry.kind {
                _ if find(&before, &entry.name) == Some(entry) => Some(entry.clone()),
                Kind::Folder(_) => Some(Entry { digest: None, ..entry.clone() }),
                Kind::File(_) => done.contains_key(&child(entry)?).then(|| entry.clone()),
                Kind::Link(_) => None,
            };
            self.folders.insert(path.clone(), entries.iter().filter_map(keep).collect());
        }
    }

    /// Remembers as of when the files that are `done` had their bytes.
    pub fn on_checked(&mut self, done: &Done) {
        let mut checked = self.checked.lock();
        for (path, time) in done {
            let times = checked.entry(path.parent().unwrap_or_default()).or_default();
            times.get_mut().insert(path.name().into(), *time);
        }
    }

    fn forget(&mut self, folder: SharePath) {
        let mut waiting = vec![folder];
        while let Some(path) = waiting.pop() {
            let entries = self.folders.remove(&path).unwrap_or_default();
            let below = entries.iter().filter(|entry| entry.kind.is_folder());
            waiting.extend(below.filter_map(|entry| path.join(&entry.name).ok()));
            self.checked.lock().remove(&path);
            self.gone.push(path);
        }
    }

    /// For each `key` among `files`, a path at which the copy has a file with that key. Adds to
    /// `spellings` what it takes to find those.
    pub fn holding<K: Hash + Eq>(
        &self,
        files: &[(SharePath, FileEntry)],
        key: impl Fn(&FileEntry) -> K,
        spellings: &mut BTreeMap<SharePath, Box<str>>,
    ) -> HashMap<K, SharePath> {
        let (sought, mut found) = (files.iter().map(|(_, file)| key(file)), HashMap::new());
        let sought: HashSet<K> = sought.collect();
        for (folder, entries) in self.folders.iter().filter(|_| !sought.is_empty()) {
            let files = entries.iter().filter_map(|entry| Some((entry, key(&entry.kind.file()?))));
            for (entry, key) in files.filter(|(_, key)| sought.contains(key)) {
                let path = folder.join(&entry.name).ok().filter(|path| self.scope.covers(path));
                found.extend(path.map(|path| (key, path)));
            }
        }
        for path in
            found.values().flat_map(|path| successors(Some(path.clone()), SharePath::parent))
        {
            let beside = path.parent().and_then(|folder| self.folders.get(&folder));
            let spelling = beside.and_then(|entries| find(entries, path.name())?.spelling.clone());
            spellings.extend(spelling.map(|spelling| (path, spelling)));
        }
        found
    }
}
