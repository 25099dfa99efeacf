//! Finds the versions that a deletion must leave, and the files that they have.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Catalog, Kind, Library, Next};
use countdown_model::history::{Asker, Previous, Search};
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::query::ShareView;
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{DeviceId, Hash, Name, Refusal, Scope, ShareId, SharePath};

use crate::blocking;
use crate::manifests::ask_any_peer;

/// The versions in which a file is sought.
pub enum Reach {
    /// All that stay.
    Staying,
    /// The newest, those that a tag or a capability names, and the last few that changed these folders. That is enough
    /// for a file that was staged there.
    Recent(Vec<SharePath>),
}

/// The files of some sizes that some versions have.
#[derive(Default)]
pub(super) struct Named {
    sizes: HashSet<u64>,
    /// Each with whether the newest version has it.
    files: HashMap<Hash, HashMap<AwaitedFile, bool>>,
    /// False if a version could not be listed, and may have any file.
    pub is_whole: bool,
}

/// The roots of up to `limit` versions that changed `paths` and that no prune has taken, newest first. The group's list
/// of kept versions lacks those that no mirror has reported whole, beyond the last few.
pub(super) async fn unpruned(
    client: &Client,
    (share, owner): (&Name, DeviceId),
    paths: &[SharePath],
    limit: u32,
) -> Result<Vec<Hash>, Refusal> {
    let (asker, mut roots) = (Asker { device: owner, cap: None }, Vec::new());
    let mut next = Some(u64::MAX);
    while let Some(end) = next.filter(|_| roots.len() < limit as usize) {
        let (share, paths) = (share.clone(), paths.to_vec());
        let search = Search { share, asker, paths, numbers: 0..end, limit };
        let page = client.search_history(search).await?;
        for found in page.rows {
            // That is also said of the oldest version that stays, which the next has named.
            if found.is_pruned {
                return Ok(roots);
            }
            roots.push(found.root);
            if let Previous::Root(previous) = found.previous {
                roots.push(previous);
            }
            roots.dedup();
        }
        next = page.next;
    }
    Ok(roots)
}

impl Named {
    /// Those with one of the `sizes`. A kept version that `library` lacks is listed by another peer.
    pub async fn find(
        client: &Client,
        library: &Arc<Library>,
        share: &ShareView,
        reach: Reach,
        sizes: HashSet<u64>,
    ) -> Result<Self, Refusal> {
        let mut named = Self { is_whole: true, ..Self::default() };
        if sizes.is_empty() || share.ended {
            return Ok(named);
        }
        let mut kept = client.kept_versions(share.name.clone()).await?;
        // The history ends at a prune, which these outlast.
        let pinned = Vec::from_iter(kept.iter().filter(|it| it.has_holders).map(|it| it.root));
        let (mut kept, paths, limit) = match reach {
            Reach::Staying => {
                kept.sort_by_key(|it| Reverse(it.view.map(|view| view.number)));
                (Vec::from_iter(kept.iter().map(|it| it.root)), vec![SharePath::root()], u32::MAX)
            }
            Reach::Recent(folders) => (vec![share.newest.root], folders, MISSED_VERSIONS as u32),
        };
        let (newest, myself) = (kept.first().copied(), client.group().network().device());
        let others = unpruned(client, (&share.name, myself), &paths, limit).await?;
        let (own, id, scope) = (library.clone(), share.id, Scope::new(paths, Vec::new())?);
        let (sought, within) = (sizes.clone(), scope.clone());
        (named, kept) = blocking(move || {
            let roots = kept.iter().chain(&others).chain(&pinned).copied();
            let unlisted = named.add_recorded((&own, id), roots, newest, (&within, &sought));
            kept.retain(|it| unlisted.contains(it));
            (named, kept)
        })
        .await;
        for root in kept {
            let Some(manifest) = ask_any_peer(client, library, share, root, &scope).await? else {
                named.is_whole = false;
                break;
            };
            for (path, entry) in manifest.entries(&scope) {
                named.add_if_sought((path, Some(entry.kind)), &sizes, Some(root) == newest);
            }
        }
        Ok(named)
    }

    /// Those with one of the `sizes`, in any version of which `library` still has a record. It waits for the disk.
    pub fn in_any_record(library: &Library, share: ShareId, sizes: HashSet<u64>) -> Self {
        let mut named = Self::default();
        if !sizes.is_empty() {
            let roots = library.versions(share).unwrap_or_default().into_iter();
            named.add_recorded((library, share), roots, None, (&Scope::everything(), &sizes));
        }
        named
    }

    /// Each version costs what it differs by from the last. Returns those that cannot be listed.
    fn add_recorded(
        &mut self,
        (library, share): (&Library, ShareId),
        roots: impl Iterator<Item = Hash>,
        newest: Option<Hash>,
        (scope, sizes): (&Scope, &HashSet<u64>),
    ) -> HashSet<Hash> {
        let (mut seen, mut unlisted, mut last) = (HashSet::new(), HashSet::new(), None::<Catalog>);
        for root in roots.filter(|it| seen.insert(*it)) {
            let listed = library.catalog(share, root).and_then(|version| {
                version.differences_from(last.as_ref(), |it| {
                    let next = if scope.reveals(&it.path) { Next::Enter } else { Next::Skip };
                    self.add_if_sought((it.path, it.to), sizes, Some(root) == newest);
                    next
                })?;
                Ok(version)
            });
            match listed {
                Ok(version) => last = Some(version),
                Err(_) => _ = unlisted.insert(root),
            }
        }
        unlisted
    }

    fn add_if_sought(
        &mut self,
        (path, kind): (SharePath, Option<Kind>),
        sizes: &HashSet<u64>,
        is_newest: bool,
    ) {
        if let Some(file) = kind.and_then(|it| it.file()).filter(|it| sizes.contains(&it.size)) {
            self.add(AwaitedFile::new(path, file.size, file.hash), is_newest);
        }
    }

    pub fn add(&mut self, file: AwaitedFile, is_newest: bool) {
        self.sizes.insert(file.size);
        *self.files.entry(file.hash).or_default().entry(file).or_default() |= is_newest;
    }

    pub fn has_size(&self, size: u64) -> bool {
        self.sizes.contains(&size)
    }

    pub fn has(&self, hash: Hash) -> bool {
        self.files.contains_key(&hash)
    }

    pub fn files_with(&self, hash: Hash) -> impl Iterator<Item = &AwaitedFile> {
        self.files.get(&hash).into_iter().flat_map(HashMap::keys)
    }

    pub fn newest_files_with(&self, hash: Hash) -> impl Iterator<Item = &AwaitedFile> {
        self.files.get(&hash).into_iter().flatten().filter(|it| *it.1).map(|it| it.0)
    }

    /// Forgets those with this `hash` that are `chosen`. True if none is left.
    pub fn forget(&mut self, hash: Hash, chosen: impl Fn(&AwaitedFile) -> bool) -> bool {
        let files = self.files.entry(hash).or_default();
        files.retain(|file, _| !chosen(file));
        files.is_empty()
    }
}
