//! Finds every file and folder of a scope.

use std::collections::{BTreeMap, BTreeSet};

use countdown_content::{Entry, Kind};
use countdown_copies::{Inventory, LISTINGS_AT_ONCE};
use countdown_model::{Frames, Refusal, Scope, SharePath};
use countdown_scheduler::PeerId;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;

use crate::listing::Spelled;
use crate::{Capability, Listed};

/// So few paths are each looked up alone, as they may well be folders.
const FEW_PATHS: usize = 4;

/// The peers that one walk has asked for a folder in vain. It does not wait for them at each further one.
/// The set is empty if it has waited in vain for a folder to have any peer.
#[derive(Default)]
pub struct FailedPeers(Mutex<Option<BTreeSet<PeerId>>>);

impl FailedPeers {
    /// Runs the `listing` of `path`, unless only these peers could answer it.
    pub async fn spare<T>(
        &self,
        version: &Capability,
        path: &SharePath,
        listing: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let failed = self.0.lock().clone();
        if let Some(failed) = failed
            && version.route(path).await?.peers().all(|peer| failed.contains(&peer))
        {
            return Err(Refusal::NoPeer);
        }
        let listed = listing.await;
        if let Err(Refusal::NoPeer | Refusal::NotHere) = listed {
            let route = version.route(path).await?;
            self.0.lock().get_or_insert_default().extend(route.peers());
        }
        listed
    }
}

impl Capability {
    /// Lists what `scope` covers, or else all that the capability does, with files in path order.
    ///
    /// Each path of `scope` must exist, and each sequence must match something. No link is
    /// followed. Of many paths, those that share a folder are found in its listing.
    pub async fn walk(&self, scope: Option<&Scope>) -> Result<Inventory, Refusal> {
        self.in_one_version(|fixed| async move { fixed.walk_version(scope, false).await }).await
    }

    /// Like [`Self::walk`], but it leaves out a folder that no running peer lists. See
    /// [`Inventory::unlisted`].
    pub async fn walk_available(&self, scope: Option<&Scope>) -> Result<Inventory, Refusal> {
        self.fixed().await?.walk_version(scope, true).await?.unless_all_skipped()
    }

    async fn walk_version(
        &self,
        scope: Option<&Scope>,
        may_skip: bool,
    ) -> Result<Inventory, Refusal> {
        let mut inventory = Inventory { scope: scope.cloned(), ..Inventory::default() };
        let scope = scope.cloned().unwrap_or_else(Scope::everything);
        let ranges = scope.frames().iter().map(|range| &range.folder);
        let mut queue: BTreeSet<SharePath> = scope.paths().iter().chain(ranges).cloned().collect();
        let (mut seen, sequences) = (queue.clone(), scope.sequences().collect::<Vec<_>>());
        let (failed, shared) = (FailedPeers::default(), &shared_folders(scope.paths()));
        let (mut files, mut links) = (BTreeMap::new(), BTreeMap::new());
        let (mut listing, failed) = (FuturesOrdered::new(), &failed);
        loop {
            while listing.len() < LISTINGS_AT_ONCE
                && let Some(path) = queue.pop_first()
            {
                listing.push_back(async move {
                    (failed.spare(self, &path, self.list_in_walk(&path, shared)).await, path)
                });
            }
            let Some((listed, path)) = listing.next().await else { break };
            let listed = if may_skip { inventory.unless_skipped(listed)? } else { Some(listed?) };
            let Some((listed, spelled)) = listed else { continue };
            inventory.note_spellings(&path, &spelled)?;
            check_frames(&sequences, &path, &listed)?;
            let (entries, pages) = match listed {
                Listed::Folder { entries, pages, modified, .. } => {
                    inventory.dates.extend(modified.map(|modified| (path.clone(), modified)));
                    (entries, pages)
                }
                Listed::Link(link) => {
                    inventory.listing_reads += 1;
                    links.insert(path, link);
                    continue;
                }
                Listed::File(entry) => {
                    inventory.listing_reads += 1;
                    files.insert(path, entry);
                    continue;
                }
            };
            inventory.listing_reads += pages;
            for Entry { name, spelling, kind, .. } in entries.iter() {
                let child = path.join(name)?;
                if !scope.covers(&child) || !scope.shows(&child, matches!(kind, Kind::Folder(_))) {
                    continue;
                }
                inventory.spellings.extend(spelling.clone().map(|it| (child.clone(), it)));
                match kind {
                    Kind::File(entry) => _ = files.insert(child, *entry),
                    Kind::Link(link) => _ = links.insert(child, link.clone()),
                    Kind::Folder(_) => queue.extend(seen.insert(child.clone()).then_some(child)),
                }
            }
            inventory.folders.push(path);
        }
        inventory.files = files.into_iter().collect();
        inventory.links = links.into_iter().collect();
        Ok(inventory)
    }

    async fn list_in_walk(
        &self,
        path: &SharePath,
        shared: &BTreeSet<SharePath>,
    ) -> Result<Spelled, Refusal> {
        match path.parent().is_some_and(|folder| shared.contains(&folder)) {
            true => self.list_among_others(path).await,
            false => self.list_spelled(path).await,
        }
    }
}

/// The folders that hold several of many `paths`.
fn shared_folders(paths: &[SharePath]) -> BTreeSet<SharePath> {
    let (mut seen, folders) = (BTreeSet::new(), paths.iter().filter_map(SharePath::parent));
    folders.filter(|folder| paths.len() > FEW_PATHS && !seen.insert(folder.clone())).collect()
}

/// Fails if a sequence in the folder `path` matches nothing.
fn check_frames(
    sequences: &[Vec<&Frames>],
    path: &SharePath,
    listed: &Listed,
) -> Result<(), Refusal> {
    for ranges in sequences.iter().filter(|ranges| ranges[0].folder == *path) {
        let is_frame = |name: &str| ranges.iter().any(|range| range.number_of(name).is_some());
        let matched = matches!(listed, Listed::Folder { entries, .. }
            if entries.iter().any(|entry| is_frame(&entry.name)));
        if !matched {
            return Err(Refusal::NoSuchPath(ranges[0].path(ranges[0].first)?));
        }
    }
    Ok(())
}
