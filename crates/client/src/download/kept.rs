//! A copy that is brought from version to version, at the cost of what changed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::iter::successors;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use countdown_content::{Entry, FileEntry, Kind};
use countdown_model::{Refusal, Scope, SharePath};
use futures::{StreamExt, TryStreamExt, stream};

use super::destination::Destination;
use super::reuse::{LocalCopy, copy_all};
use super::sweep::Sweep;
use super::{Existing, MAX_CACHED_BYTES, Progress, blocking, check_names, stopped};
use crate::listing::find;
use crate::walk::LISTINGS_AT_ONCE;
use crate::{Capability, Inventory, Listed};

/// A folder that holds what a capability shows, and replaces whatever differs from that.
///
/// The first update looks at every file. Later ones list only the folders that changed, and look
/// only at the files that did. Bytes that the copy has under another name are not fetched again.
pub struct KeptCopy {
    destination: PathBuf,
    scope: Scope,
    extras: Extras,
    /// Of each folder, the entries that are known to be on disk as they are here. An entry for a
    /// folder has a digest only if that holds for all below it.
    folders: HashMap<SharePath, Arc<[Entry]>>,
    /// The working names of files that failed, and which a later version may not want.
    abandoned: HashSet<String>,
}

/// What to do about names in the destination that the version does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extras {
    Keep,
    /// Delete those that the capability and the scope both cover, once all files have arrived.
    Delete,
}

/// The result of [`KeptCopy::update`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Updated {
    /// Counts only the files that were looked at.
    #[serde(flatten)]
    pub progress: Progress,
    /// Paths below the destination. A folder stands for all that was in it.
    pub deleted: Vec<String>,
}

/// The folders that differ from what is on disk, each before those in it, with their new entries.
type Changed = Vec<(SharePath, Arc<[Entry]>)>;

impl KeptCopy {
    /// A copy of `scope`, or of all that a capability covers. A version need not have those paths.
    pub fn new(destination: PathBuf, scope: Option<Scope>, extras: Extras) -> Self {
        let scope = scope.unwrap_or_else(Scope::everything);
        Self { destination, scope, extras, folders: HashMap::new(), abandoned: HashSet::new() }
    }

    /// Downloads `version`, which is a [fixed](Capability::fixed) handle of the same capability each
    /// time. It stops as [`Capability::download_until`] does. After a failure, call it again with
    /// that version or a later one.
    pub async fn update(
        &mut self,
        version: &Capability,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let (changed, mut inventory) = self.compare(version).await?;
        let (wanted, mut spellings) = (inventory.files.clone(), inventory.spellings.clone());
        let sources = self.holding(&wanted, FileEntry::content, &mut spellings);
        self.keep_only(&changed, &HashSet::new());
        // A further name of a hard-linked file is linked to the one that comes first.
        let linked: Vec<_> =
            wanted.iter().filter(|it| it.1.attributes.hard_linked).cloned().collect();
        let first_names = self.holding(&linked, |file| *file, &mut inventory.spellings);
        let copies = copies(&wanted, &sources, &first_names);
        inventory.files.splice(..0, first_names.into_iter().map(|(file, path)| (path, file)));
        let (dates, to) = (inventory.dates.clone(), &self.destination);
        let mut to = version.destination(to, Existing::Replace, MAX_CACHED_BYTES).await?;
        to.adapt_to(&inventory, version.version().is_some());
        let (done, mut stop) = (to.note_done(), pin!(stop));
        // First, or a copy could make a twin of a folder that is spelled anew.
        let inventory = check_names(to.clone(), inventory).await?;
        let mut from = to.clone();
        from.spellings = Arc::new(spellings);
        tokio::select! {
            biased;
            () = &mut stop => return Err(stopped()),
            copied = copy_all(from, to.clone(), copies) => copied?,
        }
        let progress = version.download_to(to.clone(), inventory, report, stop).await;
        let progress = progress.inspect_err(|_| {
            let done = done.lock();
            self.keep_only(&changed, &done);
            let failed = wanted.iter().filter(|(path, _)| !done.contains(path));
            self.abandoned.extend(failed.map(|(path, entry)| to.partial_name(path, *entry)));
        })?;

        let (sweep, folders) = (self.sweep(version, to.clone()).await?, changed.clone());
        let deleted = blocking(move || {
            let deleted = sweep.run(&folders, true)?;
            if sweep.has_work() {
                dates.iter().try_for_each(|(path, modified)| to.date_folder(path, *modified))?;
            }
            Ok(deleted)
        });
        let deleted = deleted.await?;
        self.abandoned.clear();
        self.folders.extend(changed);
        Ok(Updated { progress, deleted })
    }

    /// What an update to `version` would delete. It changes nothing.
    pub async fn doomed(&self, version: &Capability) -> Result<Vec<String>, Refusal> {
        if !self.destination.exists() {
            return Ok(Vec::new());
        }
        let (changed, inventory) = self.compare(version).await?;
        let mut to = version.destination(&self.destination, Existing::Refuse, 0).await?;
        to.adapt_to(&inventory, false);
        let sweep = self.sweep(version, to).await?;
        blocking(move || sweep.run(&changed, false)).await
    }

    async fn sweep(
        &self,
        version: &Capability,
        destination: Destination,
    ) -> Result<Sweep, Refusal> {
        let scopes = [self.scope.clone(), version.terms().await?.scope];
        let scopes = (self.extras == Extras::Delete).then_some(scopes);
        Ok(Sweep { destination, scopes, abandoned: self.abandoned.clone() })
    }

    /// Lists the folders that changed, and gives what is new in them.
    async fn compare(&self, version: &Capability) -> Result<(Changed, Inventory), Refusal> {
        let (mut changed, mut inventory) = (Changed::new(), Inventory::default());
        let mut level = vec![SharePath::root()];
        while !level.is_empty() {
            let list = async |path: SharePath| Ok::<_, Refusal>((version.list(&path).await?, path));
            let mut listings =
                stream::iter(std::mem::take(&mut level)).map(list).buffered(LISTINGS_AT_ONCE);
            while let Some((listed, path)) = listings.try_next().await? {
                let Listed::Folder { entries, modified, .. } = listed else {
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
        Ok((changed, inventory))
    }

    /// Of the `changed` folders, remembers only the entries that stay as they were, and the files
    /// that are `done`. So an update that fails leaves nothing remembered that it may have touched.
    fn keep_only(&mut self, changed: &Changed, done: &HashSet<SharePath>) {
        for (path, entries) in changed {
            let before = self.folders.remove(path).unwrap_or_default();
            let child = |entry: &Entry| path.join(&entry.name).ok();
            let is_a_folder =
                |old: &Entry| find(entries, &old.name).is_some_and(|it| it.kind.is_folder());
            let gone = before.iter().filter(|old| old.kind.is_folder() && !is_a_folder(old));
            gone.filter_map(child).for_each(|folder| self.forget(folder));
            let keep = |entry: &Entry| match &entry.kind {
                _ if find(&before, &entry.name) == Some(entry) => Some(entry.clone()),
                Kind::Folder(_) => Some(Entry { digest: None, ..entry.clone() }),
                // A further name may have the right bytes, and not be linked yet.
                Kind::File(file) if !file.attributes.hard_linked => {
                    done.contains(&child(entry)?).then(|| entry.clone())
                }
                Kind::File(_) | Kind::Link(_) => None,
            };
            self.folders.insert(path.clone(), entries.iter().filter_map(keep).collect());
        }
    }

    fn forget(&mut self, folder: SharePath) {
        let mut waiting = vec![folder];
        while let Some(path) = waiting.pop() {
            let entries = self.folders.remove(&path).unwrap_or_default();
            let below = entries.iter().filter(|entry| entry.kind.is_folder());
            waiting.extend(below.filter_map(|entry| path.join(&entry.name).ok()));
        }
    }

    /// For each `key` among `files`, a path at which the copy has a file with that key. Adds to
    /// `spellings` what it takes to find those.
    fn holding<K: Hash + Eq>(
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

/// The `wanted` files that can be copied from another name, and will not be linked to one.
fn copies(
    wanted: &[(SharePath, FileEntry)],
    sources: &HashMap<(u64, countdown_model::Hash), SharePath>,
    first_names: &HashMap<FileEntry, SharePath>,
) -> Vec<LocalCopy> {
    let mut linked: HashSet<FileEntry> = first_names.keys().copied().collect();
    let unlinked = wanted.iter().filter(|(_, it)| !it.attributes.hard_linked || linked.insert(*it));
    let copy = |(to, entry): &(SharePath, FileEntry)| {
        let from = sources.get(&entry.content()).filter(|from| *from != to)?;
        Some(LocalCopy { from: from.clone(), to: to.clone(), entry: *entry })
    };
    unlinked.filter_map(copy).collect()
}
