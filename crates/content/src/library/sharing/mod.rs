//! Makes a version of an owner's folder.

mod private;

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_model::command::Version;
use countdown_model::{Hash, Name, Scope, SharePath};
use rustix::fs::FileType;

use super::copy::is_gone;
use super::disk::blames_the_path;
use super::finished::{Watched, Writers};
use super::hashing::{Cause, Job};
use super::run::Run;
use super::scan::{Item, Scan, ScannedFolder};
use super::stored_folder::{Address, Below, FolderWriter, Held, StoredFolder};
use super::stored_version::StoredVersion;
use super::{Excludes, Library, LibraryError, Origin, Progress, Shared, Unshareable, shrink};
use crate::fault::Fault;
use crate::folder::{Folder, Totals};
use crate::folder_ref::FolderRef;
use crate::row::{Row, Target};
use crate::tree::Node;
use crate::{Wait, survey};

/// How [`Library::share_with`] treats a folder.
#[derive(Clone, Debug, Default)]
pub struct ShareOptions {
    /// The share's newest version, if it has one.
    pub newest: Option<Version>,
    /// Looks only at this. All else stays as it is in `newest`.
    pub only: Option<Scope>,
    /// Default: the patterns in the folder's [`Excludes::FILE`].
    pub excludes: Option<Arc<Excludes>>,
    /// Leaves out what cannot be shared, rather than fail.
    pub skip_unshareable: bool,
    /// Goes on even if the folder has lost so much of `newest` that a disk may be missing.
    pub allow_shrink: bool,
    /// For a caller that will come back for the files that are being written. They then stay as
    /// they were. Without this they cannot be shared.
    pub watched: Option<Watched>,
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
        let only = options.only.clone().unwrap_or_else(Scope::everything);
        let earlier = match options.newest {
            _ if only.covers(&SharePath::root()) => run.latest(),
            Some(newest) => {
                let held = run.version(newest.root).filter(|it| !it.is_in_format_1());
                Some(held.ok_or(LibraryError::NoBase)?)
            }
            None => None,
        };
        let mut rest = Rest { earlier: earlier.as_ref(), only: &only, unfinished: BTreeSet::new() };
        let mut scan = match &options.excludes {
            Some(excludes) => run.scan(&only, excludes)?,
            None => run.scan(&only, &Excludes::of(&run.folder, &[])?)?,
        };
        let private = [options.private.clone(), vec![run.share_dir.dir.clone()]].concat();
        private::require_no_folder(&run, &scan, &private)?;
        let unusable = |fault| LibraryError::unusable(&run.share_dir.dir, fault);
        let unmatched = rest.unmatched(&scan).map_err(unusable)?;
        if let Some(newest) = options.newest.filter(|_| !options.allow_shrink) {
            let kept = rest.totals(&scan).map_err(unusable)?;
            if let Some(loss) = shrink::loss(&run.share_dir, newest, &scan, &only, kept)? {
                require_shareable(&mut scan, options)?;
                return Err(LibraryError::Shrunk(loss));
            }
        }
        shrink::note_mounts(&run.share_dir, &scan, &only)?;
        if let Some(earlier) = earlier.as_ref().filter(|_| options.watched.is_some())
            && let Err(error) = super::recent::keep(&run, &scan, earlier)
        {
            tracing::warn!("cannot keep copies of the files that keep changing: {error}");
        }
        let hashed_bytes = hash(&run, &mut scan, &mut rest, options, &progress)?;
        private::take_out_keys(&run, &mut scan, &private);

        let secret = blake3::keyed_hash(&self.key, name.as_str().as_bytes());
        let (mut writer, mut done) = (FolderWriter::new(&run.share_dir)?, Done::new());
        while let Some(scanned) = scan.folders.pop() {
            let (path, modified) = (scanned.path.clone(), Some(scanned.modified));
            let (rows, held) = rest.merge(scanned, &mut done).map_err(unusable)?;
            let folder = Folder::keyed(secret.as_bytes(), &path, modified, rows);
            let address = writer.add(&folder, &held, rest.folder(&path).ok().flatten())?;
            done.insert(path, (folder.reference(), address));
        }
        let (top, address) = done[&SharePath::root()];
        let (root, Totals { files, bytes, .. }) = (Hash(top.value()), address.stored().1);
        run.finish(writer, root, address)?;
        let unfinished = rest.unfinished;
        // Freeing a million rows takes a while.
        rayon::spawn(|| drop(earlier));
        require_shareable(&mut scan, options)?;
        let Scan { left_out, unshareable: skipped, withheld, .. } = scan;
        Ok(Shared {
            version: Version { root, files, bytes },
            left_out,
            skipped,
            withheld,
            unmatched,
            unfinished,
            hashed_bytes,
        })
    }
}

/// The folders that are stored, until the folder above takes them.
type Done = HashMap<SharePath, (FolderRef, Address)>;

/// The part of an earlier version that a run does not look at.
struct Rest<'a> {
    earlier: Option<&'a StoredVersion>,
    only: &'a Scope,
    unfinished: BTreeSet<SharePath>,
}

impl<'a> Rest<'a> {
    fn folder(&self, path: &SharePath) -> Result<Option<&'a StoredFolder>, Fault> {
        self.earlier.map_or(Ok(None), |earlier| earlier.folder(path))
    }

    /// The rows of the folder `path` that stay as they were.
    fn rows(&self, path: &SharePath) -> Result<Vec<(&'a Row, &'a Held)>, Fault> {
        let folder = if self.only.covers(path) { None } else { self.folder(path)? };
        let rows = folder.into_iter().flat_map(|it| it.folder.rows.iter().zip(&it.held));
        Ok(rows
            .filter(|(row, _)| path.join(&row.name).is_ok_and(|it| !self.only.reveals(&it)))
            .collect())
    }

    fn totals(&self, scan: &Scan) -> Result<Totals, Fault> {
        let mut totals = Totals::default();
        for folder in &scan.folders {
            for (row, held) in self.rows(&folder.path)? {
                match (&row.target, held) {
                    (Target::File(file), _) => totals.add(Totals::of_file(*file)),
                    (_, Held::Folder(below)) => totals.add(below.address.stored().1),
                    _ => {}
                }
            }
        }
        Ok(totals)
    }

    /// The first item that was asked for and is neither on disk nor in the earlier version.
    fn unmatched(&self, scan: &Scan) -> Result<Option<String>, Fault> {
        if self.only.covers(&SharePath::root()) {
            return Ok(None);
        }
        let scanned: HashMap<_, _> = scan.folders.iter().map(|it| (&it.path, &it.items)).collect();
        let items = |folder: &SharePath| scanned.get(folder).map_or(&[][..], |items| items);
        let top = self.earlier.map(|earlier| earlier.top(Wait::Yes)).transpose()?;
        for path in self.only.paths() {
            let beside = items(&path.parent().unwrap_or_default());
            if beside.binary_search_by(|item| item.path.cmp(path)).is_err()
                && top.map_or(Ok(None), |top| top.get(path))?.is_none()
            {
                return Ok(Some(path.to_string()));
            }
        }
        for ranges in self.only.sequences() {
            let is_frame = |name| ranges.iter().any(|range| range.number_of(name).is_some());
            if !items(&ranges[0].folder).iter().any(|item| is_frame(item.path.name()))
                && !top.map_or(Ok(false), |top| survey::has_any(top, &ranges))?
            {
                return Ok(Some(ranges[0].to_string()));
            }
        }
        Ok(None)
    }

    /// The rows of a folder: those that were found, and those that stay.
    fn merge(
        &self,
        scanned: ScannedFolder,
        done: &mut Done,
    ) -> Result<(Vec<Row>, Vec<Held>), Fault> {
        let kept =
            self.rows(&scanned.path)?.into_iter().map(|(row, held)| (row.clone(), held.clone()));
        // Whatever is wrong with the earlier version, such a file can wait for its turn.
        let earlier = self.folder(&scanned.path).ok().flatten();
        let waiting =
            scanned.items.iter().filter(|it| it.is_file() && self.unfinished.contains(&it.path));
        let waiting = waiting.filter_map(|item| {
            let (earlier, at) = (earlier?, earlier?.folder.position(item.path.name())?);
            earlier.copy(at).map(|copy| (earlier.folder.rows[at].clone(), Held::File(copy.spot)))
        });
        let waiting: Vec<_> = waiting.collect();
        let found = scanned.items.into_iter().filter_map(|item| row_of(item, done));
        let mut rows: Vec<_> = kept.chain(waiting).chain(found).collect();
        rows.sort_by(|(one, _), (other, _)| one.name.cmp(&other.name));
        Ok(rows.into_iter().unzip())
    }
}

/// `None` for what has gone, or could not be read.
fn row_of(mut item: Item, done: &mut Done) -> Option<(Row, Held)> {
    let (target, held) = match item.status.kind {
        FileType::Directory => {
            let (folder, address) = done.remove(&item.path)?;
            (Target::Folder(folder.into()), Held::Folder(Below::new(address)))
        }
        FileType::Symlink => (Target::Link(item.link.take()?), Held::Nothing),
        _ => item.copy.take().map(|copy| (Target::File(copy.entry), Held::File(copy.spot)))?,
    };
    Some((Row::new(item.path.name(), item.spelled(), target), held))
}

/// Gives each file of `scan` its copy, or notes why it has none. Returns the bytes that took.
fn hash(
    run: &Run,
    scan: &mut Scan,
    rest: &mut Rest,
    options: &ShareOptions,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<u64, LibraryError> {
    let items = scan.folders.iter_mut().flat_map(|folder| &mut folder.items);
    let mut files: Vec<_> = items.filter(|it| it.is_file()).collect();
    if let Some(earlier) = rest.earlier {
        run.recognise(&mut files, earlier);
    }
    let unknown = files.into_iter().filter(|item| item.copy.is_none());
    let jobs: Vec<_> =
        unknown.map(|item| Job { site: &run.site, tree: Some(&run.tree), item }).collect();
    let count = jobs.len();
    let writers = Writers::new(options.watched.as_ref());
    let hasher = run.hasher(Origin::Owner, progress)?.heeding(writers);
    let (bytes, failures) = hasher.run(jobs, blames_the_path)?;
    let has_hashed_any = failures.len() < count;
    for failure in failures {
        if options.watched.is_some() && !matches!(failure.cause, Cause::Unreadable(_)) {
            rest.unfinished.insert(failure.path);
            continue;
        }
        let has_gone = failure.place.symlink_metadata().is_err_and(|error| is_gone(&error));
        scan.unshareable.extend(match failure.cause {
            _ if has_gone => None,
            Cause::BeingWritten => {
                Some(Unshareable::new(failure.place, "it is still being written"))
            }
            Cause::Unreadable(error) => Some(Unshareable::unreadable(failure.place, &error)),
            Cause::Changed => {
                Some(Unshareable::new(failure.place, "it changed while it was being hashed"))
            }
        });
    }
    // A run that is refused is stored only to spare the next its hashing.
    if !has_hashed_any {
        require_shareable(scan, options)?;
    }
    Ok(bytes)
}

fn require_shareable(scan: &mut Scan, options: &ShareOptions) -> Result<(), LibraryError> {
    scan.unshareable.sort();
    if scan.unshareable.is_empty() || options.skip_unshareable {
        return Ok(());
    }
    Err(LibraryError::Unshareable(std::mem::take(&mut scan.unshareable)))
}
