//! What this device's folders held when they were last published.
//!
//! A base is a tree like a version's, but has only what was read from a folder. Nothing is served
//! from it, and no `prune` takes it. The device has one, and so has each folder that it has lately
//! published from. One more stands for any other folder, which may be a copy of any age: it has
//! the device's own changes, and none of the work that the device took over from other owners.
//! Two more kinds of tree tell a job's work from the rest.
//!
//! A run stores its bases as pending, since a kill may come before it learns whether
//! its version was published.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::iter::successors;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use countdown_model::{Hash, Name, Scope, SharePath};

use super::own_changes::carry_over;
use super::pruned::{self, Trace};
use super::reading::{Builder, Purpose, Reading, Top};
use super::source::{Source, files_of_others, sources};
use crate::codec::{Format, Reader, Truncated, write_text};
use crate::library::layout::{self, ShareDir};
use crate::library::stored_folder::{Address, Place};
use crate::library::stored_version::StoredVersion;
use crate::library::{Catalog, Library, LibraryError};
use crate::tree::{At, Node};
use crate::{FileEntry, Kind, Modified, Wait};

const FORMAT: Format = Format { magic: *b"CNTDNBAS", version: 2 };
/// Of those that were ever read whole, and as many of the others.
const MAX_FOLDERS: usize = 16;
const MAX_PENDING: usize = 4;

/// The bases of one share on this device.
pub struct Bases {
    share_dir: ShareDir,
    /// `None` if this device is not known to have published the share.
    last: Option<Publication>,
    /// The latest comes last.
    pending: Vec<Publication>,
    is_damaged: bool,
    pruned: OnceCell<HashSet<Trace>>,
}

/// One of [`Bases`].
pub struct Base(StoredVersion);

/// The bases that go with one version.
#[derive(Clone)]
struct Publication {
    root: Hash,
    /// The number of the version that it was to replace.
    follows: u64,
    /// Whether this device is known to have published every version up to it.
    is_all_own: bool,
    device: Stored,
    /// For a folder that is not among `folders`.
    stranger: Stored,
    /// The device's, without what only jobs' folders have published.
    main: Stored,
    /// The latest comes last.
    folders: Vec<KnownFolder>,
}

#[derive(Clone)]
struct KnownFolder {
    path: PathBuf,
    identity: Option<Identity>,
    /// When it was first published from.
    since: Modified,
    /// It began as the strangers'.
    base: Stored,
    /// Only what was read from it.
    read: Stored,
    /// Whether the device's base has somebody else's work, or a job's, that this one may lack.
    is_overtaken: bool,
    /// Whether it was ever read whole.
    is_whole: bool,
    /// Stands for the paths that were last read from it. It is 0 if they are not known.
    last_read: u64,
}

/// A folder's inode number and time of birth, which a rename keeps and no copy has.
type Identity = (u64, Modified);

/// Where a base is.
#[derive(Clone, Copy)]
struct Stored {
    root: Hash,
    /// `None` if the library never had the tree.
    address: Option<Address>,
}

impl Library {
    /// A record that is damaged has no base.
    pub fn bases(&self, name: &Name) -> Bases {
        Bases::load(&self.layout.share_dir(name))
    }

    /// The version `root`, which [`Self::share_with`] made, was published.
    pub fn confirm_bases(&self, name: &Name, root: Hash) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
        share_dir.clear_displaced(root)?;
        let mut bases = Bases::load(&share_dir);
        let Some(at) = bases.pending.iter().rposition(|it| it.root == root) else { return Ok(()) };
        bases.last = Some(std::mem::take(&mut bases.pending).swap_remove(at));
        bases.save()
    }

    /// Makes bases of `parts`: versions that this device published with an earlier release, oldest
    /// first, each with what was read for it. Only the folders that they were read from get one.
    pub fn import_bases(&self, name: &Name, parts: &[(Scope, Hash)]) -> Result<(), LibraryError> {
        let Some(&(_, root)) = parts.last() else { return Ok(()) };
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
        let mut bases = Bases::load(&share_dir);
        if !bases.is_empty() && !bases.is_imported() {
            return Ok(());
        }
        let (mut device, mut folders) = (Stored::NONE, Vec::<KnownFolder>::new());
        let mut still_there = HashSet::new();
        for (scope, root) in parts {
            let mut builder = Builder::new(&share_dir, &self.key)?;
            let version = StoredVersion::open(share_dir.clone(), *root).ok();
            let mut all = version.as_ref().map(|it| sources(it, scope)).unwrap_or_default();
            still_there.extend(all.iter().filter(|it| it.is_there).map(|it| it.folder.clone()));
            let version = version.filter(|version| !version.is_in_format_1());
            if scope.covers(&SharePath::root()) {
                device =
                    Stored { root: *root, address: version.as_ref().map(|it| it.top_address()) };
                // It counted as whole also after a `--path` on the device's own version.
                for own in &all[all.len().saturating_sub(MAX_FOLDERS)..] {
                    let others = version.as_ref().map(|it| files_of_others(it, &all, &own.folder));
                    let base = bases.without(device, &others.unwrap_or_default(), &mut builder)?;
                    // Of several, any may be a job's.
                    let folder = KnownFolder::imported(own.folder.clone(), base, all.len() == 1);
                    remember(&mut folders, folder);
                }
            } else if let Some(Ok(reading)) = version.map(|it| Reading::of_version(&it, scope)) {
                device = bases.extend(Some(device), &reading, &mut builder)?;
                // A part with no file of a folder, such as a deletion, goes with the one before.
                let folder = all.pop().map(|it| it.folder);
                if let Some(folder) = folder.or_else(|| Some(folders.last()?.path.clone())) {
                    let known = position(&folders, &folder).map(|at| folders.remove(at));
                    let base =
                        bases.extend(known.as_ref().map(|it| it.base), &reading, &mut builder)?;
                    let is_whole = known.is_some_and(|it| it.is_whole);
                    remember(&mut folders, KnownFolder::imported(folder, base, is_whole));
                }
            }
            builder.writer.commit()?;
        }
        let main = if folders.len() > 1 { Stored::NONE } else { device };
        folders.retain(|it| still_there.contains(&it.path));
        folders.iter_mut().for_each(|it| it.is_overtaken = it.base.root != device.root);
        bases.last = Some(Publication {
            root,
            follows: 0,
            is_all_own: false,
            device,
            stranger: Stored::NONE,
            main,
            folders,
        });
        bases.save()
    }

    /// Gives strangers the device's base, if that [was imported](Self::import_bases). It is for a
    /// share that has no other owner.
    pub fn give_base_to_strangers(&self, name: &Name) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        let _alone = share_dir.lock()?;
        let mut bases = Bases::load(&share_dir);
        let Some(last) = bases.last.as_mut().filter(|it| it.is_imported()) else { return Ok(()) };
        last.stranger = last.device;
        bases.save()
    }

    /// For a share that has ended. The next [`Self::forget`] frees their disk.
    pub fn clear_bases(&self, name: &Name) -> Result<(), LibraryError> {
        let share_dir = self.layout.share_dir(name);
        [file(&share_dir), pruned::file(&share_dir)].iter().try_for_each(|it| layout::remove(it))
    }
}

impl Bases {
    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Whether they are as [`Library::import_bases`] left them.
    pub fn is_imported(&self) -> bool {
        self.last.as_ref().is_some_and(Publication::is_imported)
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// The versions that this device made and may have published, the latest first. Each has the
    /// number of the version that it was to replace.
    pub fn pending(&self) -> impl Iterator<Item = (Hash, u64)> {
        self.pending.iter().rev().map(|it| (it.root, it.follows))
    }

    /// The version that this device last published, and the number of the one that it replaced.
    pub fn last(&self) -> Option<(Hash, u64)> {
        self.last.as_ref().map(|last| (last.root, last.follows))
    }

    /// Whether all of that version came from `folder`. Without one, any of the device's will do.
    pub fn is_in_step(&self, folder: Option<&Path>) -> bool {
        self.last.as_ref().is_some_and(|last| {
            last.base(folder).root == if last.is_all_own { last.device.root } else { last.root }
        })
    }

    /// Whether no other device had published the share when this one last did.
    pub fn is_all_own(&self) -> bool {
        self.last.as_ref().is_some_and(|last| last.is_all_own)
    }

    /// Whether the device has taken over somebody else's work in other folders than `folder`, or has
    /// added to `folder`'s from one that has only parts.
    pub fn is_overtaken(&self, folder: &Path) -> bool {
        self.last.as_ref().is_some_and(|last| match last.known(folder) {
            Some(known) => known.is_overtaken,
            None => last.base(Some(folder)).root != last.device.root,
        })
    }

    /// Whether jobs' folders may have published something that no other folder has taken over.
    pub fn has_jobs_work(&self) -> bool {
        self.last.as_ref().is_some_and(|last| last.main.root != last.device.root)
    }

    /// When `folder` was first published from, if it ever was.
    pub fn known_since(&self, folder: &Path) -> Option<Modified> {
        Some(self.last.as_ref()?.known(folder)?.since)
    }

    /// The folder that `item` was last published from, if that is not `folder` and still has it, or
    /// if `folder` was never published from.
    pub fn other_source(&self, folder: &Path, item: &Scope) -> Option<PathBuf> {
        let Source { folder: source, is_there } = sources(&self.device_tree()?, item).pop()?;
        let is_another = folder.canonicalize().is_ok_and(|it| it != source);
        let is_new = self.last.as_ref()?.very(folder).is_none();
        let has_taken_a_name = is_new && self.known_since(folder).is_some();
        ((is_another && (is_there || is_new)) || has_taken_a_name).then_some(source)
    }

    /// Whether a version that this device mirrored and has deleted had `file` at `path`.
    pub fn was_pruned(&self, path: &SharePath, file: &FileEntry) -> bool {
        let all = self.pruned.get_or_init(|| HashSet::from_iter(pruned::load(&self.share_dir)));
        all.contains(&pruned::trace(path, file))
    }

    /// If `root` is the version that this device last published, the number of the one that it replaced.
    pub fn replaced_by(&self, root: Hash) -> Option<u64> {
        self.last().filter(|(last, _)| *last == root).map(|(_, follows)| follows)
    }

    /// The base of `folder`, or without one the device's.
    pub fn of(&self, folder: Option<&Path>) -> Option<Base> {
        self.open(self.last.as_ref()?.base(folder)).map(Base)
    }

    pub(in crate::library) fn load(share_dir: &ShareDir) -> Self {
        let read = layout::read(&file(share_dir), &FORMAT, decode);
        let is_damaged = read.is_err();
        let (last, pending) = read.ok().flatten().unwrap_or_default();
        Self { share_dir: share_dir.clone(), last, pending, is_damaged, pruned: OnceCell::new() }
    }

    /// Where their folders are stored, as far as they can be read.
    pub(in crate::library) fn places(&self) -> Vec<Place> {
        let (mut places, mut seen) = (Vec::new(), Default::default());
        let all = self.last.iter().chain(&self.pending).flat_map(Publication::bases);
        for tree in all.filter_map(|base| self.open(base)) {
            let folders = tree.folders(0, |_, address| address.is_new(&mut seen));
            places.extend(folders.flatten().flat_map(|folder| folder.places));
        }
        places
    }

    /// For a share that is new, or has ended.
    pub(super) fn start_afresh(&mut self) {
        (self.last, self.pending) = (None, Vec::new());
    }

    /// Only what was read from `folder`.
    pub(super) fn read_from(&self, folder: &Path) -> Option<Base> {
        self.open(self.last.as_ref()?.very(folder)?.read).map(Base)
    }

    /// The device's base without the jobs' work, and the strangers'.
    pub(super) fn of_main_and_stranger(&self) -> [Option<Base>; 2] {
        let trees = self.last.as_ref().map_or([Stored::NONE; 2], |it| [it.main, it.stranger]);
        trees.map(|it| self.open(it).map(Base))
    }

    /// Whether a job's folder was last read for just these paths.
    pub(super) fn has_job_for(&self, paths: &Scope) -> bool {
        self.last.iter().flat_map(|last| &last.folders).any(|it| it.is_job_for(digest(paths)))
    }

    /// Whether the canonical `folder` was somewhere else when it was last published from.
    pub(super) fn is_renamed(&self, folder: &Path) -> bool {
        let known = self.last.as_ref().and_then(|last| last.known(folder));
        known.is_some_and(|it| it.path.canonicalize().ok().as_deref() != Some(folder))
    }

    /// The version that this device last published.
    pub(super) fn last_root(&self) -> Option<Hash> {
        self.last.as_ref().map(|last| last.root)
    }

    pub(super) fn device_tree(&self) -> Option<StoredVersion> {
        self.open(self.last.as_ref()?.device)
    }

    /// Adds the bases that go with `version`. That is `reading` of `folder` laid over `earlier`, if
    /// that is given. It is to replace `newest`, which has the number `follows`. [`Self::save`] them
    /// once `builder` is committed.
    pub(super) fn propose(
        &mut self,
        (version, earlier): (Top, Option<Hash>),
        (newest, follows, is_by_another): (Option<Hash>, u64, bool),
        (folder, reading): (&Path, &Reading),
        builder: &mut Builder,
    ) -> Result<(), LibraryError> {
        // What each tree becomes, by its root.
        let mut made =
            HashMap::<_, Stored>::from_iter(earlier.map(|it| (Some(it), version.into())));
        let mut next = |base: Option<Stored>| -> Result<Stored, LibraryError> {
            Ok(match made.entry(base.map(|base| base.root)) {
                _ if reading.is_whole() => version.into(),
                Entry::Occupied(made) => *made.get(),
                Entry::Vacant(free) => *free.insert(self.extend(base, reading, builder)?),
            })
        };
        let last = self.last.as_ref();
        let [old_device, old_own] = [None, Some(folder)].map(|it| last.map(|last| last.base(it)));
        let (device, own) = (next(old_device)?, next(old_own)?);
        let read = next(last.and_then(|last| Some(last.very(folder)?.read)))?;

        // After a restore, the newest version may be one that this device had gone on from.
        let is_ahead = |last: &Publication| {
            !is_by_another && Some(last.root) != newest && last.follows >= follows
        };
        let is_all_own = newest.is_none()
            || last.is_some_and(|it| it.is_all_own && (Some(it.root) == newest || is_ahead(it)));

        // The device's own `--path` version may hold work that it has yet to take over.
        let is_overtaking = !is_all_own && newest != old_device.map(|it| it.root);
        let is_overtaken = own.root != device.root && (is_overtaking || self.is_overtaken(folder));

        let mut folders = last.map_or(Vec::new(), |last| last.folders.clone());
        folders.iter_mut().for_each(|it| it.is_overtaken |= is_overtaking);
        let known = position(&folders, folder).map(|at| folders.remove(at));
        let is_whole =
            reading.only.covers(&SharePath::root()) || known.as_ref().is_some_and(|it| it.is_whole);
        // A job's folder is no copy of the project. Only one for the same paths may take turns with it.
        let last_read = digest(reading.only);
        folders.iter_mut().for_each(|it| it.is_overtaken |= !is_whole && !it.is_job_for(last_read));
        // While the device has only ever had one folder, that is the main one.
        let is_alone = known.is_some() && folders.is_empty() && !self.has_jobs_work();
        let main = match last.map(|last| last.main) {
            Some(main) if !is_whole && !is_alone => main,
            main => next(main)?,
        };
        let latest = KnownFolder {
            path: folder.into(),
            identity: identity(folder),
            since: known.map_or(time_of(SystemTime::now()), |it| it.since),
            base: own,
            read,
            is_overtaken,
            is_whole,
            last_read,
        };
        remember(&mut folders, latest);

        let has_it_all = |last: &Publication| {
            Some(last.stranger.root) == newest
                || (is_ahead(last) && last.stranger.root == last.root)
        };
        let stranger = match last {
            _ if is_all_own => device,
            Some(last) if has_it_all(last) => device,
            last => last.map_or(Stored::NONE, |last| last.stranger),
        };
        self.pending.retain(|it| it.root != version.root);
        self.pending.push(Publication {
            root: version.root,
            follows,
            is_all_own,
            device,
            stranger,
            main,
            folders,
        });
        self.pending.drain(..self.pending.len().saturating_sub(MAX_PENDING));
        Ok(())
    }

    /// Completes [`Self::propose`] once `version` is stored, if this device has `newest`.
    pub(super) fn propose_own_changes(
        &mut self,
        newest: &StoredVersion,
        version: Top,
        key: &[u8; 32],
    ) -> Result<(), LibraryError> {
        let Some(&Publication { device, stranger, .. }) = self.pending.last() else {
            return Ok(());
        };
        if stranger.root == device.root || newest.root == version.root {
            return Ok(());
        }
        let Some(version) = self.open(version.into()) else { return Ok(()) };
        let mut builder = Builder::new(&self.share_dir, key)?;
        // One that cannot be read stays as it is, which only refuses more.
        if let Ok(top) = carry_over(self.open(stranger).as_ref(), [newest, &version], &mut builder)
            && let Some(proposed) = self.pending.last_mut()
        {
            builder.writer.commit()?;
            proposed.stranger = top.into();
        }
        Ok(())
    }

    pub(super) fn save(&self) -> Result<(), LibraryError> {
        let mut body = vec![u8::from(self.last.is_some())];
        self.last.iter().chain(&self.pending).for_each(|it| it.write(&mut body));
        body.extend(*blake3::hash(&body).as_bytes());
        layout::write(&file(&self.share_dir), &FORMAT, &body)
    }

    /// A base that cannot be read is given up, so that it knows only of `reading`.
    fn extend(
        &self,
        base: Option<Stored>,
        reading: &Reading,
        builder: &mut Builder,
    ) -> Result<Stored, LibraryError> {
        let tree = base.and_then(|base| self.open(base));
        let top = reading.lay_over(tree.as_ref(), Purpose::Base, builder);
        top.or_else(|_| reading.lay_over(None, Purpose::Base, builder)).map(Stored::from)
    }

    /// One that cannot be read is given up.
    fn without(
        &self,
        base: Stored,
        excluded: &BTreeSet<SharePath>,
        builder: &mut Builder,
    ) -> Result<Stored, LibraryError> {
        let Some(first) = excluded.first() else { return Ok(base) };
        let (only, tree) = (Scope::new(vec![first.clone()], Vec::new())?, self.open(base));
        let top = Reading::of_nothing(&only).lay_over(
            tree.as_ref(),
            Purpose::Version { excluded },
            builder,
        );
        Ok(top.map_or(Stored::NONE, Stored::from))
    }

    fn open(&self, Stored { root, address }: Stored) -> Option<StoredVersion> {
        StoredVersion::unnamed(self.share_dir.clone(), root, address?).ok()
    }
}

impl Base {
    /// That of a version, if the folder held all of it.
    pub fn root(&self) -> Hash {
        self.0.root
    }

    /// Whether `version` has the very folder that this has at `path`. Each device salts the folders
    /// that it publishes, so no other has then published anything in it since.
    pub fn has_folder_of(&self, version: &Catalog, path: &SharePath) -> bool {
        let value = |it: &StoredVersion| Some(it.folder(path).ok()??.folder.reference().value());
        value(&self.0).is_some_and(|own| Some(own) == value(&version.0))
    }

    /// What the folder had at `path`. `None` if that was never read, or cannot be recalled.
    pub fn seen_at(&self, path: &SharePath) -> Option<Option<Kind>> {
        let top = self.0.top(Wait::Yes).ok()?;
        let mut upwards = successors(Some(path.clone()), SharePath::parent).enumerate();
        let (climbed, found) =
            upwards.find_map(|(at, it)| Some((at, top.get(&it).transpose()?)))?;
        let kind = match found.ok()?.at {
            At::Folder(folder) => Kind::Folder(folder.folder().modified),
            At::Leaf(target) => target.kind(),
        };
        if climbed == 0 { Some(Some(kind)) } else { kind.modified().map(|_| None) }
    }
}

impl Publication {
    fn base(&self, folder: Option<&Path>) -> Stored {
        let Some(folder) = folder else { return self.device };
        self.known(folder).map_or(self.stranger, |it| it.base)
    }

    /// A share's first version follows none either, but any folder may go on from that.
    fn is_imported(&self) -> bool {
        self.follows == 0 && self.stranger.root == Stored::NONE.root
    }

    fn known(&self, folder: &Path) -> Option<&KnownFolder> {
        let known = &self.folders[position(&self.folders, folder)?];
        // What has only taken a folder's name may lack the work that was taken over from others.
        (self.stranger.root == self.device.root || known.may_be(folder)).then_some(known)
    }

    /// [`Self::known`], unless `folder` has only taken that one's name.
    fn very(&self, folder: &Path) -> Option<&KnownFolder> {
        self.known(folder).filter(|it| it.may_be(folder))
    }

    fn bases(&self) -> impl Iterator<Item = Stored> {
        let folders = self.folders.iter().flat_map(|it| [it.base, it.read]);
        folders.chain([self.device, self.stranger, self.main])
    }

    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.root.0);
        out.extend(self.follows.to_le_bytes());
        out.push(self.is_all_own.into());
        self.device.write(out);
        self.stranger.write(out);
        self.main.write(out);
        out.push(self.folders.len() as u8);
        for folder in &self.folders {
            write_text(folder.path.as_os_str().as_bytes(), out);
            let (inode, born) = folder.identity.unwrap_or((0, Modified(0)));
            out.extend([inode.to_le_bytes(), born.0.to_le_bytes()].concat());
            out.extend(folder.since.0.to_le_bytes());
            out.extend(folder.last_read.to_le_bytes());
            folder.base.write(out);
            folder.read.write(out);
            out.push(u8::from(folder.is_overtaken) | u8::from(folder.is_whole) << 1);
        }
    }

    fn read(body: &mut Reader) -> Result<Self, Truncated> {
        let (root, follows, is_all_own) = (Hash(body.array()?), body.u64()?, body.u8()? != 0);
        let (device, stranger, main) =
            (Stored::read(body)?, Stored::read(body)?, Stored::read(body)?);
        let folders = (0..body.u8()?)
            .map(|_| {
                let path = OsStr::from_bytes(body.text()?).into();
                let identity = Some((body.u64()?, Modified(body.i64()?))).filter(|it| it.0 != 0);
                let (since, last_read) = (Modified(body.i64()?), body.u64()?);
                let (base, read, flags) = (Stored::read(body)?, Stored::read(body)?, body.u8()?);
                let (is_overtaken, is_whole) = (flags & 1 != 0, flags & 2 != 0);
                Ok(KnownFolder {
                    path,
                    identity,
                    since,
                    base,
                    read,
                    is_overtaken,
                    is_whole,
                    last_read,
                })
            })
            .collect::<Result<_, Truncated>>()?;
        Ok(Self { root, follows, is_all_own, device, stranger, main, folders })
    }
}

impl KnownFolder {
    fn imported(path: PathBuf, base: Stored, is_whole: bool) -> Self {
        let (identity, since) = (identity(&path), time_of(SystemTime::now()));
        Self {
            path,
            identity,
            since,
            base,
            read: base,
            is_overtaken: false,
            is_whole,
            last_read: 0,
        }
    }

    /// False if `folder` has another time of birth.
    fn may_be(&self, folder: &Path) -> bool {
        self.identity.zip(identity(folder)).is_none_or(|(own, other)| own.1 == other.1)
    }

    fn is_job_for(&self, paths: u64) -> bool {
        !self.is_whole && self.last_read == paths
    }
}

impl Stored {
    const NONE: Self = Self { root: Hash([0; 32]), address: None };

    fn write(&self, out: &mut Vec<u8>) {
        out.extend(self.root.0);
        out.push(self.address.is_some().into());
        if let Some((place, totals)) = self.address.map(Address::stored) {
            place.write(out);
            totals.write(out);
        }
    }

    fn read(body: &mut Reader) -> Result<Self, Truncated> {
        let (root, has_address) = (Hash(body.array()?), body.u8()? != 0);
        Ok(Self { root, address: has_address.then(|| Address::read(body)).transpose()? })
    }
}

impl From<Top> for Stored {
    fn from(Top { root, address }: Top) -> Self {
        Self { root, address: Some(address) }
    }
}

/// Tells one set of paths from another.
fn digest(paths: &Scope) -> u64 {
    let hash = blake3::hash(Vec::from_iter(paths.items()).join("\0").as_bytes());
    u64::from_le_bytes(std::array::from_fn(|byte| hash.as_bytes()[byte]))
}

/// The folders of many jobs must not push out the main one.
fn remember(folders: &mut Vec<KnownFolder>, latest: KnownFolder) {
    let is_whole = latest.is_whole;
    folders.push(latest);
    if folders.iter().filter(|it| it.is_whole == is_whole).count() > MAX_FOLDERS {
        folders.extract_if(.., |it| it.is_whole == is_whole).next();
    }
}

/// A folder is known by its name, as a link to it may be changed, or else by where that leads, or
/// else as one that was renamed.
fn position(known: &[KnownFolder], folder: &Path) -> Option<usize> {
    let by_place = || {
        let place = folder.canonicalize().ok()?;
        known.iter().rposition(|it| it.path.canonicalize().is_ok_and(|it| it == place))
    };
    let by_identity = || {
        let identity = identity(folder)?;
        // A snapshot has the same, but leaves the folder where it was.
        let has_left = |it: &KnownFolder| self::identity(&it.path) != Some(identity);
        known.iter().rposition(|it| it.identity == Some(identity) && has_left(it))
    };
    known.iter().rposition(|it| it.path == folder).or_else(by_place).or_else(by_identity)
}

fn identity(folder: &Path) -> Option<Identity> {
    let metadata = folder.metadata().ok()?;
    Some((metadata.ino(), time_of(metadata.created().ok()?)))
}

fn time_of(time: SystemTime) -> Modified {
    Modified(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as i64)
}

fn decode(bytes: &[u8]) -> Option<(Option<Publication>, Vec<Publication>)> {
    let (body, sum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
    let mut body = Reader(Some(body).filter(|body| blake3::hash(body) == *sum)?);
    let has_last = body.u8().ok()? != 0;
    let last = has_last.then(|| Publication::read(&mut body)).transpose().ok()?;
    let mut pending = Vec::new();
    while !body.0.is_empty() {
        pending.push(Publication::read(&mut body).ok()?);
    }
    Some((last, pending))
}

fn file(share_dir: &ShareDir) -> PathBuf {
    share_dir.dir.join("bases")
}
