//! A user's copy, which is brought from version to version and never costs them their own work.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use countdown_content::{FileEntry, Kind, RECORD_FOLDER};
use countdown_model::{Origin, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::Record as BaseRecord;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::destination::{Destination, Done};
use super::disk::{blocking, disk_refusal};
use super::download::{MAX_CACHED_BYTES, download_to, open_destination, stopped};
use super::drift::drifted;
use super::folding::ignores_case;
use super::guard::{Guard, Rules};
use super::index::State;
use super::known::{Changed, Known};
use super::later::LaterCheck;
use super::marks::{Claim, Identity, Mark};
use super::options::{Changes, FindSpared, Kept};
use super::record::{Place, Record};
use super::reuse::{LocalCopy, copy_all};
use super::shortfall::{Scopes, Shortfall, all_folders};
use super::sweep::Sweep;
use super::tidy::Tidy;
use super::visit::Visit;
use super::{Existing, Progress, base, sending};
use crate::{Inventory, Remote};

/// A folder that holds what a capability shows. It deletes only what it wrote itself, and only
/// while that is still as it wrote it. The record of that is in the client's cache. A file that it
/// only found equal to the share's gives way to a new version, and is kept under another name.
///
/// The first update hashes every file. Later ones list only the folders that changed, and hash only
/// the files that did, in the share or on disk. Bytes that the copy has under another name are not
/// fetched again.
pub struct KeptCopy {
    destination: PathBuf,
    extras: Extras,
    edits: Existing,
    adopts: bool,
    is_for_editing: bool,
    spared: Option<FindSpared>,
    base: Option<BaseRecord>,
    has_published: bool,
    known: Known,
    record: Option<Arc<Mutex<Record>>>,
    /// Those that have not been handed out.
    changes: Arc<Mutex<Changes>>,
    /// The working names of files that failed, and which a later version may not want.
    abandoned: HashSet<String>,
    has_succeeded: bool,
    /// Of the download that is under way.
    writing: Option<Destination>,
    share: OnceCell<(ShareId, Origin)>,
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
    /// What gave way to the version, and may be the user's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kept: Vec<Kept>,
    /// What the version no longer has, and which stays because the copy only found it there.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub left: Vec<String>,
    /// Files that have the share's bytes and keep another time or mode, as they may be the user's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub untouched: Vec<String>,
    /// Files whose executable bit it has set as the share has it, though the user may have changed that.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub reset: Vec<String>,
    /// Files that stay as they were, as they are [spared](KeptCopy::sparing).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub spared: Vec<String>,
    /// Why a [download](KeptCopy::download) could not record what it wrote. An update fails then.
    #[serde(skip)]
    pub unrecorded: Option<String>,
    /// Why the [base record](KeptCopy::recording) could not be saved.
    #[serde(skip)]
    pub base_failure: Option<String>,
    /// The copy is complete only if this passes its [check](Shortfall::check).
    #[serde(skip)]
    pub shortfall: Shortfall,
}

/// What a visit to the copy is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Look,
    Download,
    Update,
}

impl KeptCopy {
    /// A copy of `scope`, or of all that a capability covers.
    pub fn new(destination: PathBuf, scope: Option<Scope>, extras: Extras) -> Self {
        Self {
            destination,
            extras,
            edits: Existing::Refuse,
            adopts: false,
            is_for_editing: false,
            spared: None,
            base: None,
            has_published: false,
            changes: Arc::default(),
            known: Known::new(scope.unwrap_or_else(Scope::everything)),
            record: None,
            share: OnceCell::new(),
            abandoned: HashSet::new(),
            has_succeeded: false,
            writing: None,
        }
    }

    /// With [`Existing::Replace`], it also overwrites the user's files and links where the share
    /// has the same names. It still deletes no folder that holds anything of theirs.
    pub fn with_edits(self, edits: Existing) -> Self {
        Self { edits, ..self }
    }

    /// For a copy that was moved, has lost its record, or is from an earlier release. Until an update
    /// succeeds, it takes for its own whatever is equal to the share's or is known to have been.
    /// Any other file or link at a name that the version needs is kept under another name.
    pub fn adopting(self, adopts: bool) -> Self {
        Self { adopts, ..self }
    }

    /// An update then passes over each file that the share has not changed since the copy had it. It does
    /// not read the file, and an edit of it is in nobody's way.
    pub fn for_editing(self, is_for_editing: bool) -> Self {
        Self { is_for_editing, ..self }
    }

    /// Whether its next update [adopts](Self::adopting).
    pub fn is_adopting(&self) -> bool {
        self.adopts
    }

    /// Neither deletes nor replaces the files that `find` gives, whoever wrote them. Their paths are
    /// below the destination. Each update calls it once, if any file is about to go.
    pub fn sparing(
        self,
        find: impl Fn() -> io::Result<Vec<SharePath>> + Send + Sync + 'static,
    ) -> Self {
        Self { spared: Some(Arc::new(find)), ..self }
    }

    /// Keeps the record that [`Remote::base_record`] gave, so that the copy can be edited and shared.
    pub fn recording(self, base: Option<BaseRecord>) -> Self {
        Self { base, ..self }
    }

    /// Says whether this device serves any share. If the destination has been shared too, a file
    /// that was found there is in the way of its new version, and is not renamed.
    pub fn of_a_publisher(self, has_published: bool) -> Self {
        Self { has_published, ..self }
    }

    /// What has been deleted or renamed since the last success, for a caller that gives up.
    pub fn take_changes(&mut self) -> Changes {
        let mut changes = std::mem::take(&mut *self.changes.lock());
        let Changes { deleted, left, untouched, reset, spared, .. } = &mut changes;
        for paths in [deleted, left, untouched, reset, spared] {
            paths.sort();
            paths.dedup();
        }
        changes
    }

    /// If the folder has no record yet, notes which of its files match a listing that this device
    /// has cached, in case they are [adopted](Self::adopting). Listing a newer version overwrites
    /// those, so call this before anything else lists. [`Self::update`] calls it too.
    pub async fn recognise(&mut self, version: &impl Remote) -> Result<(), Refusal> {
        let top = Place::of(&SharePath::root(), false);
        if !self.destination.exists() {
            return Ok(());
        }
        sending::settle_in(&self.destination, version).await?;
        let record = self.record(version).await?;
        if self.record.replace(record.clone()).is_some_and(|last| !Arc::ptr_eq(&last, &record)) {
            // Another folder has taken the path.
            self.known = Known::new(self.known.scope.clone());
        }
        self.recall_modes_into(&record, version).await?;
        if record.lock().has(top, Mark::SEARCHED) {
            return Ok(());
        }
        let share = self.share(version).await?;
        let mut marks = version.earlier_marks(&self.destination, &self.known.scope, share).await?;
        blocking(move || {
            let mut record = record.lock();
            let others = LazyCell::new(|| record.of_other_shares());
            let is_another_shares = |(path, mark): &(SharePath, Mark)| {
                *mark == mark.unlabelled()
                    && others.claim(Place::of(path, false), *mark, Identity::default())
                        >= Claim::Found
            };
            marks.retain(|it| !is_another_shares(it));
            marks.iter().for_each(|(path, mark)| record.add(Place::of(path, false), *mark));
            record.add(top, Mark::SEARCHED);
            // Whatever needs the record tries again.
            record.save().ok();
            Ok(())
        })
        .await
    }

    /// The part of [`Self::recognise`] that a [download](Self::download) needs too. For most folders it
    /// asks the group nothing.
    pub async fn recall_modes(&self, version: &impl Remote) -> Result<(), Refusal> {
        sending::settle_in(&self.destination, version).await?;
        let places = version.cache_dir().zip(self.destination.canonicalize().ok());
        if places.is_some_and(|(cache_dir, top)| Record::any_lacks_modes(cache_dir, &top)) {
            self.recall_modes_into(&self.record(version).await?, version).await?;
        }
        Ok(())
    }

    async fn recall_modes_into(
        &self,
        record: &Arc<Mutex<Record>>,
        version: &impl Remote,
    ) -> Result<(), Refusal> {
        if !record.lock().lacks_modes() {
            return Ok(());
        }
        let modes = version.earlier_modes(&self.destination, &self.known.scope).await?;
        let record = record.clone();
        blocking(move || {
            let mut record = record.lock();
            record.recall_modes(modes);
            // Whatever needs the record tries again.
            record.save().ok();
            Ok(())
        })
        .await
    }

    /// Fails if `inventory` lacks a path of the scope, or has none that the capability covers. Fails
    /// also if the scope has a frame that the capability lacks.
    pub async fn require_paths(
        &self,
        version: &impl Remote,
        inventory: &Inventory,
    ) -> Result<(), Refusal> {
        let scopes = self.scopes(version).await?;
        if inventory.unlisted.is_none() {
            scopes.absent(inventory.paths())?.1.check()?;
        }
        scopes.require_frames()
    }

    /// Downloads an `inventory` of its scope, and deletes nothing. It needs no listing of the
    /// folders above that scope. Unless it may overwrite edits or adopts, it refuses any file that
    /// differs.
    pub async fn download(
        &mut self,
        version: &impl Remote,
        inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let result = self.try_to_download(version, inventory, report, stop).await;
        self.after(result).await
    }

    /// The record must say what a failed download has put in place, as the user may edit or delete that.
    async fn after(&mut self, result: Result<Updated, Refusal>) -> Result<Updated, Refusal> {
        if let Some(to) = self.writing.take().filter(|_| result.is_err()) {
            let settle = move || {
                to.guard.iter().try_for_each(|it| it.settle_arrived(|at| to.sync_folder(at)))
            };
            // Those files are otherwise in doubt, as after a kill.
            blocking(settle).await.ok();
        }
        result
    }

    async fn try_to_download(
        &mut self,
        version: &impl Remote,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let (_, absent) = self.scopes(version).await?.absent(inventory.paths())?;
        let live = all_folders(&inventory);
        let (folders, live) = (live.iter().cloned().collect(), live.into_iter().collect());
        let names = all_folders(&inventory).into_iter().chain(inventory.paths().cloned()).collect();
        let tidy = Tidy { folders, live, within: None, abandoned: HashSet::new() };
        let visit = self.visit(version, Purpose::Download, &inventory).await?;
        let mut visit = visit.begin(&mut inventory, names, tidy).await?;
        let done = self.base.as_ref().map(|_| visit.to.note_done()).unwrap_or_default();
        let progress =
            self.download_to(version, (&visit.to, &done), inventory, report, stop).await?;
        let shortfall = visit.end(absent).await?;
        Ok(self.updated(progress, shortfall))
    }

    /// Downloads `version`, which is a fixed handle of the same capability each
    /// time. It fails once `stop` has completed and the blocks in flight are stored.
    /// After a failure, call it again with
    /// that version or a later one.
    pub async fn update(
        &mut self,
        version: &impl Remote,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let result = self.try_to_update(version, report, stop).await;
        self.after(result).await
    }

    async fn try_to_update(
        &mut self,
        version: &impl Remote,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        self.recognise(version).await?;
        let (top, scope) = (self.destination.clone(), self.known.scope.clone());
        let (folders, checked) = (self.known.folders.clone(), self.known.checked.clone());
        let drift = blocking(move || Ok(drifted(&top, &scope, &folders, &checked.lock())));
        self.known.doubt(drift.await?);
        let (changed, inventory) = self.known.compare(version).await?;
        let (absent, shortfall) = self.absent(&self.scopes(version).await?, &changed)?;
        let (visit, progress) = self.fetch(version, &changed, inventory, report, stop).await?;

        // What has not arrived may be at a name that would be deleted.
        let must_wait = self.extras == Extras::Delete && visit.is_held_up();
        let sweep = self.sweep(&visit, absent).filter(|_| !must_wait);
        let folders = changed.clone();
        let swept = blocking(move || sweep.map_or(Ok(()), |it| it.run(&folders, true))).await;
        self.note_base(&visit.to, (Vec::new(), None), Arc::default(), swept.is_ok()).await?;
        let (scopes, is_swept) = (visit.scopes.clone(), self.extras == Extras::Delete);
        let visit = blocking(move || swept.and_then(|()| visit.tidy_up()).map(|()| visit));
        let shortfall = visit.await?.end(shortfall).await?;
        self.abandoned.clear();
        self.adopts &= must_wait;
        let unswept = Vec::from_iter(changed.iter().filter(|_| must_wait).map(|it| it.0.clone()));
        self.known.folders.extend(changed);
        if is_swept && !self.has_succeeded {
            self.forget_what_both_lack(version, scopes).await?;
        }
        self.known.doubt(unswept);
        let dead_links = shortfall.dead_links.iter().map(|(link, _)| link);
        let unwritten = shortfall.in_the_way.iter().chain(shortfall.clashes.iter().flatten());
        self.known.doubt(unwritten.chain(dead_links).chain(&shortfall.still_open).cloned());
        self.drop_old_listings(version).await?;
        Ok(self.updated(progress, shortfall))
    }

    /// A file that the user has moved away, and that has left the share too, is no longer the copy's. One that is
    /// made there later is new.
    async fn forget_what_both_lack(
        &self,
        version: &impl Remote,
        scopes: Scopes,
    ) -> Result<(), Refusal> {
        let (record, top) = (self.record(version).await?, self.destination.clone());
        let known = Known { folders: self.known.folders.clone(), ..Known::new(scopes.asked) };
        blocking(move || {
            let mut record = record.lock();
            for (path, row) in record.index().map(|it| it.read()).unwrap_or_default() {
                let place = Place::of(&path, false);
                let was_a_folder = matches!(row.state, State::Folder | State::Leaving)
                    && record.claim(place, Mark::FOLDER, Identity::default()) >= Claim::Found;
                let is_there = || {
                    top.join(path.as_str())
                        .symlink_metadata()
                        .is_ok_and(|it| it.is_dir() == was_a_folder)
                };
                if known.scope.covers(&path)
                    && scopes.held.covers(&path)
                    && known.lacks(&path, was_a_folder)
                    && !is_there()
                {
                    record.forget(place, was_a_folder, row.is_settled());
                }
            }
            record.save()
        })
        .await
    }

    /// What an update to `version` would delete. It changes nothing.
    pub async fn doomed(&self, version: &impl Remote) -> Result<Vec<String>, Refusal> {
        if !self.destination.exists() {
            return Ok(Vec::new());
        }
        let (changed, inventory) = self.known.compare(version).await?;
        let visit = self.look(version, Purpose::Look, &inventory, Arc::default()).await?;
        let sweep = self.sweep(&visit, self.absent(&visit.scopes, &changed)?.0);
        blocking(move || sweep.map_or(Ok(()), |sweep| sweep.run(&changed, false))).await?;
        let mut doomed = std::mem::take(&mut visit.guard.changes.lock().deleted);
        doomed.sort();
        Ok(doomed)
    }

    fn updated(&mut self, progress: Progress, shortfall: Shortfall) -> Updated {
        let Changes { deleted, kept, left, untouched, reset, spared, unrecorded, base_failure } =
            self.take_changes();
        Updated {
            progress,
            deleted,
            kept,
            left,
            untouched,
            reset,
            spared,
            unrecorded,
            base_failure,
            shortfall,
        }
    }

    /// Downloads `inventory`, and records in the base what has arrived, even if not all has.
    async fn download_to(
        &self,
        version: &impl Remote,
        (to, done): (&Destination, &Arc<Mutex<Done>>),
        inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Progress, Refusal> {
        let wanted = self.base.as_ref().map(|_| base::entries(&inventory)).unwrap_or_default();
        let progress = download_to(version, to.clone(), inventory, report, stop).await;
        self.note_base(to, (wanted, version.version()), done.clone(), progress.is_ok()).await?;
        progress
    }

    /// A failure costs no file, so it is only reported.
    async fn note_base(
        &self,
        to: &Destination,
        (wanted, number): (Vec<(SharePath, Kind)>, Option<u64>),
        done: Arc<Mutex<Done>>,
        is_synced: bool,
    ) -> Result<(), Refusal> {
        let (Some(record), Some(guard)) = (self.base.clone(), to.guard.clone()) else {
            return Ok(());
        };
        let (to, record) = (to.clone(), record.of_version(number));
        blocking(move || {
            let gone = std::mem::take(&mut *guard.deleted.lock());
            if let Err(error) = base::note(&record, &to, (wanted, &done.lock()), gone, is_synced) {
                guard.changes.lock().base_failure = Some(error.to_string());
            }
            Ok(())
        })
        .await
    }

    /// Brings the files of `inventory`, from other names in the copy if it can.
    async fn fetch(
        &mut self,
        version: &impl Remote,
        changed: &Changed,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<(Visit, Progress), Refusal> {
        if self.is_for_editing && self.destination.exists() {
            let (record, top) = (self.record(version).await?, self.destination.clone());
            let held = version.terms().await?.scope;
            let narrow = move || {
                let mut record = record.lock();
                record.refresh();
                let is_there =
                    |path: &SharePath| top.join(path.as_str()).symlink_metadata().is_ok();
                if record.is_new() && inventory.files.iter().any(|it| is_there(&it.0)) {
                    record.doubt_all_in(&top, &held);
                }
                Ok(without_unchanged(inventory, &record, &top))
            };
            inventory = blocking(narrow).await?;
        }
        let (mut wanted, mut spellings) = (inventory.files.clone(), inventory.spellings.clone());
        let mut sources = self.known.holding(&wanted, FileEntry::content, &mut spellings);
        self.known.keep_only(changed, &Done::new());
        // The download copies a further name of a hard-linked file from the one that comes first.
        let mut linked = wanted.clone();
        linked.retain(|(_, file)| file.attributes.hard_linked);
        let first_names = self.known.holding(&linked, |file| *file, &mut inventory.spellings);
        inventory.files.splice(..0, first_names.iter().map(|(file, path)| (path.clone(), *file)));
        let visit = self.visit(version, Purpose::Update, &inventory).await?;
        let tidy = Tidy {
            folders: changed.iter().map(|(path, _)| path.clone()).collect(),
            live: self.known.folders.keys().cloned().collect(),
            within: (self.extras == Extras::Delete && inventory.unlisted.is_none())
                .then(|| visit.scopes.clone()),
            abandoned: self.abandoned.clone(),
        };
        let names = self.known.names_in(changed);
        let mut visit = visit.begin(&mut inventory, names, tidy).await?;
        let allowed: HashSet<_> = inventory.files.iter().map(|(path, _)| path).collect();
        wanted.retain(|(path, _)| allowed.contains(path));
        if !self.has_succeeded {
            // Only the record knows what earlier processes have written.
            let (to, guard, files) = (visit.to.clone(), visit.guard.clone(), wanted.clone());
            let search =
                move || Ok((to.recorded_sources(&guard, &files, &mut spellings), spellings));
            let recorded;
            (recorded, spellings) = blocking(search).await?;
            sources.extend(recorded);
        }
        let (done, mut stop) = (visit.to.note_done(), pin!(stop));
        let (mut from, to) = (visit.to.clone(), visit.to.clone());
        from.spellings = Arc::new(spellings);
        tokio::select! {
            biased;
            () = &mut stop => return Err(stopped()),
            copied = copy_all(from, to.clone(), copies(&wanted, &sources, &first_names)) => copied?,
        }
        let progress = self.download_to(version, (&to, &done), inventory, report, stop).await;
        let done = done.lock();
        self.known.on_checked(&done);
        let progress = progress.inspect_err(|_| {
            self.known.keep_only(changed, &done);
            let failed = wanted.iter().filter(|(path, _)| !done.contains_key(path));
            self.abandoned.extend(failed.map(|(path, entry)| to.partial_name(path, *entry)));
        })?;
        Ok((visit, progress))
    }

    /// Opens the destination to write to it, and makes it if need be.
    async fn visit(
        &mut self,
        version: &impl Remote,
        purpose: Purpose,
        inventory: &Inventory,
    ) -> Result<Visit, Refusal> {
        if !self.destination.exists() {
            let top = self.destination.clone();
            blocking(move || fs::create_dir_all(&top).map_err(|it| disk_refusal(&top, &it)))
                .await?;
            let record = self.record(version).await?;
            record.lock().add(Place::of(&SharePath::root(), false), Mark::SEARCHED);
            self.record = Some(record);
        }
        self.record = Some(self.record(version).await?);
        let visit = self.look(version, purpose, inventory, self.changes.clone()).await?;
        self.writing = Some(visit.to.clone());
        Ok(visit)
    }

    async fn look(
        &self,
        version: &impl Remote,
        purpose: Purpose,
        inventory: &Inventory,
        changes: Arc<Mutex<Changes>>,
    ) -> Result<Visit, Refusal> {
        let (overwrites, adopts) = (self.edits == Existing::Replace, self.adopts);
        let replaces = purpose == Purpose::Update || overwrites || adopts;
        let existing = if replaces { Existing::Replace } else { Existing::Refuse };
        let mut to =
            open_destination(version, &self.destination, existing, MAX_CACHED_BYTES).await?;
        to.adapt_to(inventory, version.version().is_some());
        let (record, scopes) = (self.record(version).await?, self.scopes(version).await?);
        let spared = self.spared.clone();
        if version.cache_dir().is_some() {
            let (version, (share, origin)) = (version.clone(), self.share(version).await?);
            let held = scopes.held.clone();
            blocking(move || {
                version.label_listings(share, origin.group, held);
                Ok(())
            })
            .await?;
        }
        let base = match self.base.clone() {
            // The folder may have begun to publish since a watch began.
            None if self.destination.join(RECORD_FOLDER).is_dir() => {
                version.base_record(&self.destination).await?
            }
            base => base,
        };
        if let Some(record) = base.clone().filter(|_| purpose != Purpose::Look) {
            // A record that cannot be written is reported after the download.
            blocking(move || Ok(record.leave_other_groups().ok())).await?;
        }
        let is_shared = self.has_published && base.as_ref().is_some_and(|it| it.has_been_shared());
        let later = match base {
            Some(record) => Some(version.later_work(record, overwrites).await?),
            None => None,
        };
        blocking(move || {
            let ignores_case = ignores_case(&to.top, purpose != Purpose::Look).unwrap_or(false);
            if adopts {
                record.lock().recall_other_copies();
            }
            if purpose != Purpose::Look {
                record.lock().note_covered([&scopes.asked, &scopes.held]);
            }
            let needs_record = purpose == Purpose::Update || adopts;
            let rules = Rules { overwrites, adopts, needs_record, is_shared, ignores_case };
            let mut guard = Guard::new(record, rules, changes).sparing(spared);
            guard.later = LaterCheck(later.map(Mutex::new));
            Ok(Visit::new(to, guard, scopes))
        })
        .await
    }

    /// The share that this is a copy of. Only the first call asks the group, so one that is made beside
    /// the listing saves a round trip.
    pub async fn share(&self, version: &impl Remote) -> Result<(ShareId, Origin), Refusal> {
        self.share.get_or_try_init(|| version.share()).await.copied()
    }

    /// The destination must exist.
    async fn record(&self, version: &impl Remote) -> Result<Arc<Mutex<Record>>, Refusal> {
        let (top, last) = (self.destination.clone(), self.record.clone());
        let Some(cache_dir) = version.cache_dir().map(PathBuf::from) else {
            return Ok(last.unwrap_or_default());
        };
        let share = self.share(version).await?;
        blocking(move || {
            let failed = |error| disk_refusal(&top, &error);
            let identity =
                File::open(&top).and_then(|it| Identity::of_copy(&it)).map_err(failed)?;
            if let Some(last) = last.filter(|it| it.lock().is_of(identity)) {
                return Ok(last);
            }
            let top = top.canonicalize().map_err(failed)?;
            let mut record = Record::open(&cache_dir, &top, identity, share);
            record.begin();
            Ok(Arc::new(Mutex::new(record)))
        })
        .await
    }

    async fn scopes(&self, version: &impl Remote) -> Result<Scopes, Refusal> {
        Ok(Scopes { asked: self.known.scope.clone(), held: version.terms().await?.scope })
    }

    fn absent(
        &self,
        scopes: &Scopes,
        changed: &Changed,
    ) -> Result<(Vec<Scope>, Shortfall), Refusal> {
        scopes.absent(self.known.paths_in(scopes.parents(), changed).iter())
    }

    fn sweep(&self, visit: &Visit, absent: Vec<Scope>) -> Option<Sweep> {
        let (destination, guard) = (visit.to.clone(), visit.guard.clone());
        let scopes = visit.scopes.clone();
        (self.extras == Extras::Delete).then_some(Sweep { destination, guard, scopes, absent })
    }

    /// Deletes the cached listings of folders that are gone. A copy of everything knows all the
    /// folders that there are, so at first it also deletes those that went while it was not running.
    async fn drop_old_listings(&mut self, version: &impl Remote) -> Result<(), Refusal> {
        let is_first = !std::mem::replace(&mut self.has_succeeded, true);
        let keep = is_first && self.known.scope == Scope::everything();
        let gone = std::mem::take(&mut self.known.gone);
        let paths = if keep { self.known.folders.keys().cloned().collect() } else { gone };
        if version.cache_dir().is_none() || paths.is_empty() {
            return Ok(());
        }
        let version = version.clone();
        blocking(move || {
            version.thin_listings(&paths, keep);
            Ok(())
        })
        .await
    }
}

/// Leaves out the files that are there, and of which the copy last had the same bytes and mode.
fn without_unchanged(mut inventory: Inventory, record: &Record, top: &Path) -> Inventory {
    let index = record.index().map(|it| it.read()).unwrap_or_default();
    inventory.files.retain(|(path, file)| {
        let (place, content) = (Place::of(path, false), Mark::file(file.hash).content());
        let is_unchanged =
            index.get(path).is_some_and(|it| it.is_settled() && it.content == content)
                && record.knows(place)
                && record.doubts_at(place).next().is_none()
                && !record.is_arriving(place)
                && record.marks_at(place).all(|(_, mark, _)| mark.content() == content)
                && record.has(place.of_mode(), Mark::EXECUTABLE) == file.attributes.executable;
        !(is_unchanged && top.join(path.as_str()).symlink_metadata().is_ok_and(|it| it.is_file()))
    });
    inventory
}

/// The `wanted` files that can be copied from another name, but for hard-linked files' further names.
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
