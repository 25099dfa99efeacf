//! A user's copy, which is brought from version to version and never costs them their own work.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use countdown_content::FileEntry;
use countdown_model::{Refusal, Scope, SharePath};
use parking_lot::Mutex;

use super::destination::Destination;
use super::disk::{blocking, disk_refusal};
use super::drift::drifted;
use super::guard::Guard;
use super::known::{Changed, Known};
use super::record::{Mark, Record};
use super::reuse::{LocalCopy, copy_all};
use super::shortfall::{Scopes, Shortfall, folders_of};
use super::sweep::Sweep;
use super::{Existing, MAX_CACHED_BYTES, Progress, check_names, stopped};
use crate::disk_cache::DiskCache;
use crate::{Capability, Inventory};

/// A folder that holds what a capability shows. It changes or deletes only what it wrote itself,
/// and only while that is still as it wrote it. The record of that is in the client's cache.
///
/// The first update hashes every file. Later ones list only the folders that changed, and hash only
/// the files that did, in the share or on disk. Bytes that the copy has under another name are not
/// fetched again.
pub struct KeptCopy {
    destination: PathBuf,
    extras: Extras,
    edits: Existing,
    known: Known,
    record: Option<Arc<Mutex<Record>>>,
    /// The working names of files that failed, and which a later version may not want.
    abandoned: HashSet<String>,
    has_succeeded: bool,
}

/// What to do about names that the copy wrote, and the version does not have.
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
    /// The copy is complete only if this passes its [check](Shortfall::check).
    #[serde(skip)]
    pub shortfall: Shortfall,
}

/// One download into the copy.
struct Visit {
    to: Destination,
    guard: Arc<Guard>,
    scopes: Scopes,
    /// What each wanted path is to hold.
    marks: Vec<(SharePath, Mark)>,
    dead_links: Vec<(SharePath, String)>,
}

impl KeptCopy {
    /// A copy of `scope`, or of all that a capability covers.
    pub fn new(destination: PathBuf, scope: Option<Scope>, extras: Extras) -> Self {
        Self {
            destination,
            extras,
            edits: Existing::Refuse,
            known: Known::new(scope.unwrap_or_else(Scope::everything)),
            record: None,
            abandoned: HashSet::new(),
            has_succeeded: false,
        }
    }

    /// With [`Existing::Replace`], it also overwrites the user's files and links where the share
    /// has the same names. It still deletes no folder that holds anything of theirs.
    pub fn with_edits(self, edits: Existing) -> Self {
        Self { edits, ..self }
    }

    /// If the folder has no record yet, takes its files for the copy's own where they match a
    /// listing that this device has cached. Listing a newer version overwrites those, so call this
    /// before anything else lists. [`Self::update`] calls it too.
    pub async fn recognise(&mut self, version: &Capability) -> Result<(), Refusal> {
        let top = SharePath::root();
        if !self.destination.exists() {
            return Ok(());
        }
        let record = self.record(version).await?;
        self.record = Some(record.clone());
        if record.lock().has(&top, Mark::SEARCHED) {
            return Ok(());
        }
        let marks = version.earlier_marks(&self.destination, &self.known.scope).await?;
        blocking(move || {
            let mut record = record.lock();
            marks.iter().for_each(|(path, mark)| record.add(path, *mark));
            record.add(&top, Mark::SEARCHED);
            record.save();
            Ok(())
        })
        .await
    }

    /// Fails if `inventory` lacks a path of the scope, or has none that the capability covers.
    pub async fn require_paths(
        &self,
        version: &Capability,
        inventory: &Inventory,
    ) -> Result<(), Refusal> {
        self.scopes(version).await?.absent(inventory.paths())?.1.check()
    }

    /// Downloads an `inventory` of its scope, and deletes nothing. It needs no listing of the
    /// folders above that scope. Unless it may overwrite edits, it refuses any file that differs.
    pub async fn download(
        &mut self,
        version: &Capability,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let (_, absent) = self.scopes(version).await?.absent(inventory.paths())?;
        let visit = self.begin(version, self.edits, &mut inventory).await?;
        let progress = version.download_to(visit.to.clone(), inventory, report, stop).await?;
        Ok(Updated { progress, deleted: Vec::new(), shortfall: visit.end(absent).await? })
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
        self.recognise(version).await?;
        let (top, scope) = (self.destination.clone(), self.known.scope.clone());
        let folders = self.known.folders.clone();
        self.known.doubt(blocking(move || Ok(drifted(&top, &scope, &folders))).await?);
        let (changed, inventory) = self.known.compare(version).await?;
        let (absent, shortfall) = self.absent(&self.scopes(version).await?, &changed)?;
        let mut dates = inventory.dates.clone();
        let (visit, progress) = self.fetch(version, &changed, inventory, report, stop).await?;

        let (sweep, folders) = (self.sweep(&visit, absent), changed.clone());
        let deleted = blocking(move || {
            let deleted = sweep.run(&folders, true)?;
            let taken = sweep.guard.in_the_way.lock().clone();
            dates.retain(|it| sweep.has_work() && !it.0.lineage().any(|up| taken.contains(up)));
            dates.iter().try_for_each(|(path, time)| sweep.destination.date_folder(path, *time))?;
            Ok(deleted)
        });
        let (deleted, shortfall) = (deleted.await?, visit.end(shortfall).await?);
        self.abandoned.clear();
        self.known.folders.extend(changed);
        let dead_links = shortfall.dead_links.iter().map(|(link, _)| link);
        self.known.doubt(shortfall.in_the_way.iter().chain(dead_links).cloned());
        self.drop_old_listings(version).await?;
        Ok(Updated { progress, deleted, shortfall })
    }

    /// What an update to `version` would delete. It changes nothing.
    pub async fn doomed(&self, version: &Capability) -> Result<Vec<String>, Refusal> {
        if !self.destination.exists() {
            return Ok(Vec::new());
        }
        let (changed, inventory) = self.known.compare(version).await?;
        let visit = self.visit(version, Existing::Refuse, &inventory).await?;
        let sweep = self.sweep(&visit, self.absent(&visit.scopes, &changed)?.0);
        blocking(move || sweep.run(&changed, false)).await
    }

    /// Brings the files of `inventory`, from other names in the copy if it can.
    async fn fetch(
        &mut self,
        version: &Capability,
        changed: &Changed,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<(Visit, Progress), Refusal> {
        let (mut wanted, mut spellings) = (inventory.files.clone(), inventory.spellings.clone());
        let sources = self.known.holding(&wanted, FileEntry::content, &mut spellings);
        self.known.keep_only(changed, &HashSet::new());
        // A further name of a hard-linked file is linked to the one that comes first.
        let linked: Vec<_> =
            wanted.iter().filter(|it| it.1.attributes.hard_linked).cloned().collect();
        let first_names = self.known.holding(&linked, |file| *file, &mut inventory.spellings);
        inventory.files.splice(..0, first_names.iter().map(|(file, path)| (path.clone(), *file)));
        let mut visit = self.begin(version, Existing::Replace, &mut inventory).await?;
        let taken = visit.guard.in_the_way.lock().clone();
        wanted.retain(|(path, _)| !path.lineage().any(|above| taken.contains(above)));
        let (done, mut stop) = (visit.to.note_done(), pin!(stop));
        let (mut from, to) = (visit.to.clone(), visit.to.clone());
        // First, or a copy could make a twin of a folder that is spelled anew.
        let inventory = check_names(to.clone(), inventory).await?;
        from.spellings = Arc::new(spellings);
        tokio::select! {
            biased;
            () = &mut stop => return Err(stopped()),
            copied = copy_all(from, to.clone(), copies(&wanted, &sources, &first_names)) => copied?,
        }
        let progress = version.download_to(to.clone(), inventory, report, stop).await;
        let progress = progress.inspect_err(|_| {
            let done = done.lock();
            self.known.keep_only(changed, &done);
            let failed = wanted.iter().filter(|(path, _)| !done.contains(path));
            self.abandoned.extend(failed.map(|(path, entry)| to.partial_name(path, *entry)));
        })?;
        Ok((visit, progress))
    }

    /// Records what is about to be written, and takes out of `inventory` what cannot be.
    async fn begin(
        &mut self,
        version: &Capability,
        existing: Existing,
        inventory: &mut Inventory,
    ) -> Result<Visit, Refusal> {
        let is_new = !self.destination.exists();
        let mut visit = self.visit(version, existing, inventory).await?;
        if is_new {
            visit.guard.record.lock().add(&SharePath::root(), Mark::SEARCHED);
        }
        self.record = Some(visit.guard.record.clone());
        let mut rest = std::mem::take(inventory);
        let begun = blocking(move || {
            let files = rest.files.iter().map(|(path, it)| (path.clone(), Mark::file(it.hash)));
            let links =
                rest.links.iter().map(|it| (it.0.clone(), Mark::link(it.1.target().as_bytes())));
            visit.marks = files.chain(links).collect();
            let mut folders = folders_of(&rest);
            folders.extend(rest.folders.iter().cloned());
            visit.marks.extend(
                folders.into_iter().filter(|it| !it.is_root()).map(|it| (it, Mark::FOLDER)),
            );
            let mut record = visit.guard.record.lock();
            visit.marks.iter().for_each(|(path, mark)| record.add(path, *mark));
            record.save();
            drop(record);
            visit.dead_links = visit.to.withhold_dead_links(&mut rest, &visit.scopes);
            if existing == Existing::Replace {
                visit.to.skip_taken_names(&mut rest)?;
            }
            Ok((visit, rest))
        });
        (visit, *inventory) = begun.await?;
        Ok(visit)
    }

    async fn visit(
        &self,
        version: &Capability,
        existing: Existing,
        inventory: &Inventory,
    ) -> Result<Visit, Refusal> {
        let mut to = version.destination(&self.destination, existing, MAX_CACHED_BYTES).await?;
        to.adapt_to(inventory, version.version().is_some());
        let guard = Arc::new(Guard::new(self.record(version).await?, self.edits));
        to.guard = Some(guard.clone());
        let scopes = self.scopes(version).await?;
        Ok(Visit { to, guard, scopes, marks: Vec::new(), dead_links: Vec::new() })
    }

    /// The destination must exist.
    async fn record(&self, version: &Capability) -> Result<Arc<Mutex<Record>>, Refusal> {
        if let Some(record) = &self.record {
            return Ok(record.clone());
        }
        let (top, share) = (self.destination.clone(), version.terms().await?.share);
        let cache_dir = version.cache_dir().map(PathBuf::from);
        blocking(move || {
            let top = top.canonicalize().map_err(|error| disk_refusal(&top, &error))?;
            Ok(Arc::new(Mutex::new(Record::open(cache_dir.as_deref(), &top, share))))
        })
        .await
    }

    async fn scopes(&self, version: &Capability) -> Result<Scopes, Refusal> {
        Ok(Scopes { asked: self.known.scope.clone(), held: version.terms().await?.scope })
    }

    fn absent(
        &self,
        scopes: &Scopes,
        changed: &Changed,
    ) -> Result<(Vec<Scope>, Shortfall), Refusal> {
        scopes.absent(self.known.paths_in(scopes.parents(), changed).iter())
    }

    fn sweep(&self, visit: &Visit, absent: Vec<Scope>) -> Sweep {
        let (destination, guard) = (visit.to.clone(), visit.guard.clone());
        let scopes = (self.extras == Extras::Delete).then(|| visit.scopes.clone());
        Sweep { destination, guard, scopes, absent, abandoned: self.abandoned.clone() }
    }

    /// Deletes the cached listings of folders that are gone. A copy of everything knows all the
    /// folders that there are, so at first it also deletes those that went while it was not running.
    async fn drop_old_listings(&mut self, version: &Capability) -> Result<(), Refusal> {
        let is_first = !std::mem::replace(&mut self.has_succeeded, true);
        let keep = is_first && self.known.scope == Scope::everything();
        let gone = std::mem::take(&mut self.known.gone);
        let paths = if keep { self.known.folders.keys().cloned().collect() } else { gone };
        let Some(cache_dir) = version.cache_dir().filter(|_| !paths.is_empty()) else {
            return Ok(());
        };
        let cache = DiskCache::new(cache_dir, version.id());
        blocking(move || {
            cache.thin(paths.iter(), keep);
            Ok(())
        })
        .await
    }
}

impl Visit {
    /// Records that what was replaced is gone, and adds to `shortfall` what was not written.
    async fn end(self, shortfall: Shortfall) -> Result<Shortfall, Refusal> {
        blocking(move || {
            let taken = std::mem::take(&mut *self.guard.in_the_way.lock());
            let dead: HashSet<_> = self.dead_links.iter().map(|(link, _)| link).collect();
            let mut record = self.guard.record.lock();
            for (path, mark) in self.marks.iter().filter(|(path, _)| !dead.contains(path)) {
                if !path.lineage().any(|above| taken.contains(above)) {
                    record.settle(path, *mark);
                }
            }
            record.save();
            let in_the_way = taken.into_iter().collect();
            Ok(Shortfall { in_the_way, dead_links: self.dead_links, ..shortfall })
        })
        .await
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
