//! Makes a version of an owner's folder.

mod bases;
mod hash_step;
mod jobs;
mod own_changes;
mod private;
pub(super) mod pruned;
mod reading;
mod renamed;
mod source;
mod unstamped;

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::command::Version;
use countdown_model::{Name, Scope, SharePath};

pub use self::bases::{Base, Bases};
use self::hash_step::hash;
pub use self::jobs::Unread;
use self::reading::{Builder, Purpose, Reading};
use super::finished::Watched;
use super::run::Run;
use super::scan::Scan;
use super::shrink::{self, Disks};
use super::stored_folder::Held;
use super::stored_version::StoredVersion;
use super::{Excludes, Library, LibraryError, Progress, Shared, peaks};
use crate::fault::Fault;
use crate::folder::Totals;
use crate::tree::Node;
use crate::{Wait, survey};

/// How [`Library::share_with`] treats a folder.
#[derive(Clone, Debug, Default)]
pub struct ShareOptions {
    /// The share's newest version, if it has one.
    pub newest: Option<Version>,
    /// The number of `newest`, or 0 without one. With this the run also proposes [`Bases`].
    pub number: Option<u64>,
    /// Whether another device published `newest`.
    pub is_by_another: bool,
    /// Versions before `newest` that other devices may have published, oldest first. Each has the
    /// time at which it was replaced, in milliseconds since 1970.
    pub replaced: Vec<(u64, Version)>,
    /// Looks only at this. All else stays as it is in `newest`.
    pub only: Option<Scope>,
    /// Default: the patterns in the folder's [`Excludes::FILE`].
    pub excludes: Option<Arc<Excludes>>,
    /// Whether `newest` was made with other excludes. These then apply outside `only` too.
    pub has_new_excludes: bool,
    /// Leaves out what cannot be shared, rather than fail.
    pub skip_unshareable: bool,
    /// Goes on even if the folder has lost so much of `newest` that a disk may be missing.
    pub allow_shrink: bool,
    /// For a caller that will come back for the files that are being written. They then stay as
    /// they were. Without this they cannot be shared.
    pub watched: Option<Watched>,
    /// How long a file must stay the same where the kernel cannot say that it is finished. A run
    /// without a watch waits for that. Default: [`crate::DEFAULT_SETTLE`].
    pub settle: Option<Duration>,
    /// Folders and files of this device that no version may hold, under any name.
    pub private: Vec<PathBuf>,
}

impl Library {
    /// [`Self::share_with`] the default options.
    pub fn share(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Shared, LibraryError> {
        self.share_with(name, folder, &ShareOptions::default(), progress)
    }

    /// Makes a version of what `folder` now holds, hashing only what is new, changed or withdrawn.
    /// An unchanged folder gives the same root again. Publish the version, then [`Self::bind`] it.
    ///
    /// `progress` is called often, from many threads. Nothing in `folder` is written. After
    /// [`LibraryError::Unshareable`], the next run need not hash the other files again.
    pub fn share_with(
        &self,
        name: &Name,
        folder: impl AsRef<Path>,
        options: &ShareOptions,
        progress: impl Fn(Progress) + Sync,
    ) -> Result<Shared, LibraryError> {
        let run = Run::start(self, name, folder.as_ref())?;
        if self.layout.lies_within(&run.folder) {
            return Err(LibraryError::HoldsLibrary(run.folder.to_path_buf()));
        }
        let unusable = |fault| LibraryError::unusable(&run.share_dir.dir, fault);
        let only = options.only.clone().unwrap_or_else(Scope::everything);
        let is_whole = only.covers(&SharePath::root());
        let newest = options.newest.and_then(|it| run.version(it.root));
        let newest = newest.filter(|newest| !newest.is_in_format_1());
        if options.newest.is_some() && newest.is_none() && !is_whole {
            return Err(LibraryError::NoBase);
        }
        let mut bases = Bases::load(&run.share_dir);
        if options.newest.is_none() {
            bases.start_afresh();
        }
        // Without the newest version, this device's last is the best that it knows.
        let has_newest = newest.is_some();
        let newest = match newest {
            Some(it) if !is_whole && bases.is_renamed(&run.folder) => {
                Some(renamed::follow(&run, &it)?)
            }
            newest => newest,
        };
        let known = newest.or_else(|| bases.device_tree());
        let latest = is_whole.then(|| run.latest()).flatten();
        let hashed_before = if is_whole { latest.as_ref() } else { known.as_ref() };

        let excludes = match &options.excludes {
            Some(excludes) => excludes.clone(),
            None => Arc::new(Excludes::of(&run.folder, &[])?),
        };
        let mut scan = run.scan(&only, &excludes)?;
        let private = [options.private.clone(), vec![run.share_dir.dir.clone()]].concat();
        private::require_no_folder(&run, &scan, &private)?;
        let unmatched = unmatched(&scan, &only, known.as_ref()).map_err(unusable)?;
        let (excluded, excluded_bytes) = match known.as_ref().filter(|_| options.has_new_excludes) {
            // A run that reads all can do without the record, which may be damaged.
            Some(newest) if is_whole => excluded(newest, &excludes).unwrap_or_default(),
            Some(newest) => excluded(newest, &excludes).map_err(unusable)?,
            None => Default::default(),
        };
        let larger = versions_to_keep_up_with(&run, options, excluded_bytes)?;
        require_no_early_loss(&run, &mut scan, &only, known.as_ref(), &larger, options)?;
        // The latest run may be that of this device's mirror, whose copies are not the folder's.
        let own =
            bases.last_root().filter(|it| hashed_before.is_none_or(|other| other.root != *it));
        let own = own.and_then(|root| run.version(root));
        let earlier = Vec::from_iter(hashed_before.into_iter().chain(&own));
        let (hashed_bytes, mut unfinished) = hash(&run, &mut scan, &earlier, options, &progress)?;
        private::take_out_keys(&run, &mut scan, &private);
        if let Some(earlier) = hashed_before.filter(|_| options.watched.is_some())
            && let Err(error) = super::recent::keep(&run, &mut scan, earlier, &mut unfinished)
        {
            tracing::warn!("cannot keep copies of the files that keep changing: {error}");
        }

        let mut builder = Builder::new(&run.share_dir, &self.key)?;
        let reading = Reading::of_scan(&scan, &only, &unfinished, hashed_before, &mut builder)?;
        let under = if reading.is_whole() { hashed_before } else { known.as_ref() };
        let top =
            reading.lay_over(under, Purpose::Version { excluded: &excluded }, &mut builder)?;
        if let Some(number) = options.number {
            let given =
                std::path::absolute(&folder).map_err(LibraryError::unreadable(&run.folder))?;
            bases.propose(
                (top, under.map(|it| it.root)),
                (options.newest.map(|it| it.root), number, options.is_by_another),
                (&given, &reading),
                &mut builder,
            )?;
        }
        run.finish(builder.writer, top.root, top.address)?;

        require_shareable(&mut scan, options)?;
        let totals = top.address.stored().1;
        require_no_loss(&run, &scan, totals, &larger)?;
        if options.number.is_some() {
            if let Some(newest) = known.as_ref().filter(|_| has_newest) {
                bases.propose_own_changes(newest, top, &self.key)?;
            }
            bases.save()?;
        }
        // Freeing a million rows takes a while.
        rayon::spawn(|| drop((latest, known)));
        let Scan { left_out, unshareable: skipped, withheld, links_on_the_way, .. } = scan;
        Ok(Shared {
            version: Version { root: top.root, files: totals.files, bytes: totals.bytes },
            left_out,
            skipped,
            withheld,
            links_on_the_way,
            unmatched,
            unfinished,
            hashed_bytes,
        })
    }
}

/// The versions of which the next may not lose half. A few large files that are left out on purpose
/// are no sign of a missing disk, so their bytes do not count.
fn versions_to_keep_up_with(
    run: &Run,
    options: &ShareOptions,
    excluded_bytes: u64,
) -> Result<Vec<Version>, LibraryError> {
    let Some(newest) = options.newest else { return Ok(Vec::new()) };
    let peaks = peaks::note(&run.share_dir, &options.replaced, newest)?;
    let all = [newest].into_iter().chain(peaks).filter(|_| !options.allow_shrink);
    Ok(all.map(|it| Version { bytes: it.bytes.saturating_sub(excluded_bytes), ..it }).collect())
}

/// Before hashing: fails if a disk has gone, or too much is lost even if every file can be shared.
fn require_no_early_loss(
    run: &Run,
    scan: &mut Scan,
    only: &Scope,
    newest: Option<&StoredVersion>,
    larger: &[Version],
    options: &ShareOptions,
) -> Result<(), LibraryError> {
    let may_shrink = larger.is_empty();
    let disks = match Disks::load(&run.share_dir) {
        Err(_) if may_shrink => Disks::none(&run.share_dir),
        disks => disks?,
    };
    let mut kept = Totals::default();
    if let Some(newest) = newest.filter(|_| !only.covers(&SharePath::root())) {
        let rest = newest.totals().and_then(|all| {
            let read = shrink::totals_in(newest, only, &SharePath::root())?;
            Ok(without(all, read.files, read.bytes))
        });
        kept = rest.map_err(|fault| LibraryError::unusable(&run.share_dir.dir, fault))?;
    }
    let loss = disks.review((&run.folder, scan, only), newest, may_shrink)?;
    let Some(loss) = loss.or_else(|| shrink::loss(&run.share_dir, larger, scan.files(), kept))
    else {
        return Ok(());
    };
    require_shareable(scan, options)?;
    Err(LibraryError::Shrunk(loss))
}

/// Judges the finished version, which has `totals`.
fn require_no_loss(
    run: &Run,
    scan: &Scan,
    totals: Totals,
    larger: &[Version],
) -> Result<(), LibraryError> {
    let read = scan.files().filter(|item| item.copy.is_some());
    let bytes = read.clone().map(shrink::size_of_file).sum();
    let kept = without(totals, read.clone().count() as u64, bytes);
    let disk = shrink::disk_that_left(&run.tree, scan).filter(|_| !larger.is_empty());
    let loss = disk.or_else(|| shrink::loss(&run.share_dir, larger, read, kept));
    loss.map_or(Ok(()), |loss| Err(LibraryError::Shrunk(loss)))
}

fn without(all: Totals, files: u64, bytes: u64) -> Totals {
    Totals { files: all.files.saturating_sub(files), bytes: all.bytes.saturating_sub(bytes), ..all }
}

/// The paths of `version` that `excludes` leave out, but for those below another, and their bytes.
fn excluded(
    version: &StoredVersion,
    excludes: &Excludes,
) -> Result<(BTreeSet<SharePath>, u64), Fault> {
    let (mut excluded, mut bytes) = (BTreeSet::new(), 0);
    for folder in version.folders(0, |path, _| !excludes.hide(path, true)) {
        let folder = folder?;
        for (row, held) in folder.folder.rows.iter().zip(&folder.held) {
            let path = folder.path.join(&row.name)?;
            if excludes.exclude(path.as_str(), row.target.is_folder()) {
                excluded.insert(path);
                bytes += match held {
                    Held::Folder(below) => below.address.stored().1.bytes,
                    _ => row.target.kind().file().map_or(0, |file| file.size),
                };
            }
        }
    }
    Ok((excluded, bytes))
}

/// The first item of `only` that is neither on disk nor in `newest`.
fn unmatched(
    scan: &Scan,
    only: &Scope,
    newest: Option<&StoredVersion>,
) -> Result<Option<String>, Fault> {
    if only.covers(&SharePath::root()) {
        return Ok(None);
    }
    let scanned: HashMap<_, _> = scan.folders.iter().map(|it| (&it.path, &it.items)).collect();
    let items = |folder: &SharePath| scanned.get(folder).map_or(&[][..], |items| items);
    let top = newest.map(|newest| newest.top(Wait::Yes)).transpose()?;
    for path in only.paths() {
        let beside = items(&path.parent().unwrap_or_default());
        if beside.binary_search_by(|item| item.path.cmp(path)).is_err()
            && top.map_or(Ok(None), |top| top.get(path))?.is_none()
        {
            return Ok(Some(path.to_string()));
        }
    }
    for ranges in only.sequences() {
        let is_frame = |name| ranges.iter().any(|range| range.number_of(name).is_some());
        if !items(&ranges[0].folder).iter().any(|item| is_frame(item.path.name()))
            && !top.map_or(Ok(false), |top| survey::has_any(top, &ranges))?
        {
            return Ok(Some(ranges[0].to_string()));
        }
    }
    Ok(None)
}

fn require_shareable(scan: &mut Scan, options: &ShareOptions) -> Result<(), LibraryError> {
    scan.unshareable.sort();
    if scan.unshareable.is_empty() || options.skip_unshareable {
        return Ok(());
    }
    Err(LibraryError::Unshareable(std::mem::take(&mut scan.unshareable)))
}
