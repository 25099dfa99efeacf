//! Finds every file and folder of a scope.

use std::collections::{BTreeMap, BTreeSet};

use countdown_content::{FileEntry, Kind, Measure};
use countdown_model::{Refusal, Scope, SharePath};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use crate::{Capability, Listed};

const LISTINGS_AT_ONCE: usize = 8;

/// Files and folders of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    pub files: Vec<(SharePath, FileEntry)>,
    /// Those above the files may be left out.
    pub folders: Vec<SharePath>,
    /// The units that finding all this costs when nothing is cached.
    pub listing_reads: u64,
}

impl Inventory {
    /// The size of all the files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, entry)| sum.saturating_add(entry.size))
    }

    /// The units that reading every file once costs.
    pub fn blocks(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, entry)| sum.saturating_add(entry.reads()))
    }

    /// The units that finding and reading every file once costs.
    pub fn reads(&self) -> u64 {
        self.blocks().saturating_add(self.listing_reads)
    }

    /// All of those figures.
    pub fn measure(&self) -> Measure {
        let (files, folders) = (self.files.len() as u64, self.folders.len() as u64);
        Measure { files, folders, bytes: self.bytes(), blocks: self.blocks(), reads: self.reads() }
    }
}

impl Capability {
    /// Lists what `scope` covers, or else all that the capability does, with files in path order.
    ///
    /// Each path of `scope` must exist, and each frame range must match something. The folders
    /// above them are not listed.
    pub async fn walk(&self, scope: Option<&Scope>) -> Result<Inventory, Refusal> {
        let scope = scope.cloned().unwrap_or_else(Scope::everything);
        let ranges = scope.frames().iter().map(|range| &range.folder);
        let mut queue: BTreeSet<SharePath> = scope.paths().iter().chain(ranges).cloned().collect();
        let mut seen = queue.clone();
        let (mut files, mut inventory) = (BTreeMap::new(), Inventory::default());
        let mut listing = FuturesOrdered::new();
        loop {
            while listing.len() < LISTINGS_AT_ONCE
                && let Some(path) = queue.pop_first()
            {
                listing.push_back(async move { (self.list(&path).await, path) });
            }
            let Some((listed, path)) = listing.next().await else { break };
            let listed = listed?;
            check_frames(&scope, &path, &listed)?;
            let (entries, pages) = match listed {
                Listed::Folder { entries, pages } => (entries, pages),
                Listed::File(entry) => {
                    inventory.listing_reads += 1;
                    files.insert(path, entry);
                    continue;
                }
            };
            inventory.listing_reads += pages;
            for entry in entries.iter() {
                let child = path.join(&entry.name)?;
                match entry.kind {
                    _ if !scope.covers(&child) => {}
                    Kind::File(entry) => _ = files.insert(child, entry),
                    Kind::Folder => queue.extend(seen.insert(child.clone()).then_some(child)),
                }
            }
            inventory.folders.push(path);
        }
        inventory.files = files.into_iter().collect();
        Ok(inventory)
    }
}

/// Fails if a frame range in the folder `path` matches nothing.
fn check_frames(scope: &Scope, path: &SharePath, listed: &Listed) -> Result<(), Refusal> {
    for range in scope.frames().iter().filter(|range| range.folder == *path) {
        let matched = matches!(listed, Listed::Folder { entries, .. }
            if entries.iter().any(|entry| range.number_of(&entry.name).is_some()));
        if !matched {
            return Err(Refusal::NoSuchPath(range.path(range.first)?));
        }
    }
    Ok(())
}
