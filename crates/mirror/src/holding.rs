//! What a device has of one share on its own disks. Nothing here asks another device.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use countdown_content::{
    FEWEST_PIECES, FileEntry, Files, Library, Manifest, Mirrored, Places, Progress, Survey, Whence,
    object_path,
};
use countdown_host::deep;
use countdown_model::delivery::is_a_deleted_files_name;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;
use parking_lot::Mutex;

use crate::copying::{self, Wanted};
use crate::own_names::OwnNames;
use crate::store::Store;
use crate::{local, while_awaited};

/// A busy mirror skips versions, so the last take of a file that it has may be some way back.
const VERSIONS_SEARCHED: usize = 16;

/// Is given the bytes of each step of long work. It may sleep, or break some work off.
pub(crate) type Gain<'a> = &'a (dyn Fn(u64) -> ControlFlow<()> + Sync);

/// A share on this device, as a task may take it along.
#[derive(Clone)]
pub(crate) struct LocalShare {
    pub home: Home,
    pub library: Arc<Library>,
    pub name: Name,
    pub id: ShareId,
}

/// The same, opened. All methods wait for the disk.
pub(crate) struct Holding<'a> {
    pub share: &'a LocalShare,
    pub mirrored: Mirrored<'a>,
    pub own: OwnNames,
    pub gain: Gain<'a>,
}

impl LocalShare {
    pub fn open<'a>(&'a self, gain: Gain<'a>) -> Result<Holding<'a>, Refusal> {
        let (store, name) = (Store(&self.home), &self.name);
        let mirrored = self.library.mirrored(name, self.id, store.all_adopted(Some(name))?)?;
        Ok(Holding { share: self, mirrored, own: store.own_names(name), gain })
    }

    /// Does `work` on a thread that may wait. `progress` is given the bytes of each step.
    pub async fn work<T: Send + 'static>(
        &self,
        progress: impl Fn(u64) + Send + Sync + 'static,
        work: impl FnOnce(&Holding) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let share = self.clone();
        while_awaited(move |awaited| {
            work(&share.open(&|bytes| {
                progress(bytes);
                awaited()
            })?)
        })
        .await
    }
}

impl Holding<'_> {
    /// Serves a version, with whichever of its files this device has.
    pub fn record(&self, manifest: &Manifest) -> Result<(), Refusal> {
        self.claim(manifest.root())?;
        let newest = self.share.library.newest(self.share.id).ok().flatten();
        if newest.is_some_and(|it| self.mirrored.names_copies(it.root)) {
            self.mirrored.take_in_records()?;
        }
        Ok(self.mirrored.record(manifest)?)
    }

    /// Makes the recorded version `root` the newest. False if [`Mirrored::reread_reused`] finds damage.
    pub fn take_as_newest(&self, root: Hash, scope: &Scope) -> Result<bool, Refusal> {
        let LocalShare { library, id, .. } = self.share;
        self.mirrored.set_newest(root)?;
        let since = |completed| library.manifest_for(*id, root, scope, Some((completed, &[]))).ok();
        let changes = self.mirrored.completed().filter(|it| *it != root).and_then(since);
        let entries = changes.iter().flat_map(|it| it.entries(scope));
        let files = entries.filter_map(|(path, it)| Some((path, it.kind.file()?)));
        self.mirrored.reread_reused(files, self.gain)
    }

    /// Call it before making or changing anything in the store for the version `root`.
    pub fn claim(&self, root: Hash) -> Result<(), Refusal> {
        Store(&self.share.home).require_in_reach(&self.share.name)?;
        self.own.claim(root).map_err(local)
    }

    /// See [`Mirrored::lacking`].
    pub fn lacking(
        &self,
        root: Hash,
        scope: &Scope,
        survey: &mut Survey,
    ) -> Result<Option<Files>, Refusal> {
        self.mirrored.lacking(root, scope, survey, self.gain)
    }

    /// Takes out of `lacking` the files that turn up with no need for more disk: in the store, and in
    /// adopted folders.
    pub fn gather(&self, lacking: &mut Files) -> Result<(), Refusal> {
        let (store, name) = (Store(&self.share.home), &self.share.name);
        if lacking.is_empty() || store.require_in_reach(name).is_err() || self.own.is_anothers() {
            return Ok(());
        }
        self.take_in(lacking, Whence::Store)?;
        self.take_in(lacking, Whence::LastPlace)?;
        if let Some(folder) = store.adopted(name)? {
            // Opened again, as the folder may now lead to a place that did not count before.
            let anew =
                store.follow_adopted(name, &folder).and_then(|()| self.share.open(self.gain));
            if let Err(why) = anew.and_then(|it| it.take_in(lacking, Whence::Folder(&folder))) {
                tracing::warn!(share = %name, "cannot use the adopted copy: {why}");
            }
        }
        Ok(self.mirrored.give_up_on(lacking)?)
    }

    /// Copies into the store those of `lacking` that lie in folders which may be the user's, and so may
    /// be edited in place. What it fails to copy is fetched, which tells of a full disk too.
    pub fn copy_in(&self, lacking: &mut Files) -> Result<(), Refusal> {
        let (doubtful, mut listed) = (self.own.doubtful().unwrap_or_default(), HashSet::new());
        let doubtful = Vec::from_iter(doubtful.iter().map(|it| Places::of(it)));
        let mut copies = HashMap::<Hash, Vec<Wanted>>::new();
        for &(ref path, entry) in &*lacking {
            let object = object_path(entry.hash);
            let served =
                self.mirrored.place_of(entry).filter(|it| !it.0.ends_with(object.as_str()));
            let others = doubtful.iter().map(|folder| folder.find(path));
            let sources = served.map(|(place, _)| place).into_iter().chain(others);
            let fits = |it: &PathBuf| {
                deep::look(it).is_ok_and(|it| it.is_file() && it.len() == entry.size)
            };
            let wanted =
                |source| Some(Wanted { source, place: self.make_way(entry.hash).ok()?, entry });
            let untried = sources.filter(|it| fits(it) && listed.insert((entry.hash, it.clone())));
            untried
                .filter_map(wanted)
                .for_each(|it| copies.entry(entry.hash).or_default().push(it));
        }
        if copies.is_empty() {
            return Ok(());
        }
        // An attempt that was cut off may have made some.
        self.take_in(lacking, Whence::Store)?;
        let copies = Vec::from_iter(lacking.iter().filter_map(|it| copies.remove(&it.1.hash)));
        let made = copying::copy_all(&self.own.store, &copies, self.gain);
        let made = HashSet::<_>::from_iter(made.iter().map(|it| it.hash));
        let mut new = lacking.extract_if(.., |it| made.contains(&it.1.hash)).collect();
        let taken = self.take_in(&mut new, Whence::Downloaded);
        lacking.append(&mut new);
        lacking.sort_by(|one, other| one.0.cmp(&other.0));
        taken
    }

    /// For each of the large `files` of the version `root`, this device's copy of that path in another.
    pub fn earlier_takes(&self, root: Hash, files: &Files) -> HashMap<Hash, PathBuf> {
        let (LocalShare { library, id, .. }, mut takes) = (self.share, HashMap::new());
        let mut sought =
            Vec::from_iter(files.iter().filter(|it| it.1.reads() >= FEWEST_PIECES as u64));
        if sought.is_empty() {
            return takes;
        }
        let latest = library.versions(*id).unwrap_or_default().into_iter().take(VERSIONS_SEARCHED);
        let others = latest.chain(self.mirrored.completed()).filter(|it| *it != root);
        for version in others.flat_map(|it| library.catalog(*id, it)) {
            let place =
                |path| Some(self.mirrored.place_of(version.kind_of(path).ok()??.file()?)?.0);
            sought.retain(|(path, it)| {
                place(path).map(|place| takes.insert(it.hash, place)).is_none()
            });
        }
        takes
    }

    /// See [`Mirrored::take_in`].
    pub fn take_in(&self, lacking: &mut Files, whence: Whence) -> Result<(), Refusal> {
        let told = Mutex::new(0);
        let progress = |so_far: Progress| {
            let mut told = told.lock();
            _ = (self.gain)(so_far.bytes.saturating_sub(*told));
            *told = so_far.bytes.max(*told);
        };
        Ok(self.mirrored.take_in(lacking, whence, &progress)?)
    }

    pub fn has_bytes(&self, file: &Path, entry: FileEntry) -> bool {
        copying::has_bytes(file, entry, self.gain)
    }

    pub fn object(&self, hash: Hash) -> PathBuf {
        self.own.objects().join(object_path(hash).as_str())
    }

    /// The place of an object, with its folder made.
    pub fn make_way(&self, hash: Hash) -> io::Result<PathBuf> {
        let place = self.object(hash);
        fs::create_dir_all(place.with_file_name("")).map(|()| place)
    }

    pub fn move_old_folders_in(&self) -> Result<(), Refusal> {
        let LocalShare { home, library, name, .. } = self.share;
        let folders = self.own.old_folders().map_err(local)?;
        if folders.is_empty() {
            return Ok(());
        }
        let (old, adopted) = (self.mirrored.old_files()?, Store(home).all_adopted(None)?);
        // From now on only the marks show which versions the store has had.
        self.own.write_marks().map_err(local)?;
        for (root, top) in folders {
            let (mut files, mut folders) = deep::all_below(&top).map_err(local)?;
            // Releases before 0.5 let another share adopt a folder in here.
            let is_own = |it: &PathBuf| !adopted.iter().any(|folder| it.starts_with(folder));
            files.retain(|it| is_own(it) && !it.file_name().is_some_and(is_a_deleted_files_name));
            folders.retain(is_own);
            let (known, mut unknown): (Vec<_>, Vec<_>) =
                files.into_iter().partition(|it| old.recorded(it).is_some());
            unknown.retain(|it| !is_partial(it) || deep::remove_file(it).is_err());
            self.mirrored
                .move_in(&[&known[..], &unknown].concat(), &old, &|it| _ = (self.gain)(it))?;
            deep::remove_if_empty(&folders);
            // A pruned version's folder stayed for the files that others used.
            if !known.is_empty()
                && unknown.is_empty()
                && library.unbound_catalog(name, root).is_err()
            {
                self.own.unmark(|it| it == root).map_err(local)?;
            }
        }
        Ok(())
    }
}

/// Whether a download of release 0.5 was assembling a file under this name.
fn is_partial(file: &Path) -> bool {
    let stem = file.file_stem().unwrap_or_default().as_encoded_bytes();
    stem.strip_prefix(b".countdown-").is_some_and(|it| it.len() == 32)
        && file.extension().is_some_and(|it| it == "part" || it == "blocks")
}
