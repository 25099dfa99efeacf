//! A mirror's newest version as one ordinary folder, from which another device can take over.
//!
//! ```text
//! ROOT/...        what was fetched for that version; each content once, under its first name
//! twins/          a copy for each further time or mode that the same bytes have
//! newest/         the tree: hard links to those files, or copies where the disk allows none
//! newest/.countdown  the tree's base, by which `share` tells a copy's edits from what was mirrored
//! shows-ROOT      an empty file that names the tree's version
//! updating-ROOT   the same file while the tree may mix that with an earlier one
//! ```
//!
//! Nothing is served from the tree. It is changed only when a whole version is there, and after its
//! twins are made, as those need room. Any state that a kill leaves it in is put right by any update.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::Builder;

use countdown_client::{has_attributes, set_attributes, timestamps, write_sparsely};
use countdown_content::{
    Catalog, Entry, FileEntry, Kind, LibraryError, Manifest, Modified, RECORD_FOLDER, Record,
};
use countdown_host::durable;
use countdown_model::{GroupId, Hash, Name, Refusal, Scope, SharePath};
use rustix::fs::{AtFlags, CWD, utimensat};

use crate::allowance::{Allowance, name_bytes, on_disk};
use crate::deep::{self, at, look};
use crate::label::Label;
use crate::local;
use crate::own_names::{DRAFT, OwnNames, TREE, TWINS};

const COPY_BYTES: u64 = 1 << 20;
/// Copies are synced one by one, and a disk joins the syncs of this many threads.
const COPIES_AT_ONCE: usize = 32;
/// A catalog keeps all that it has loaded, so a new one is taken after this many entries.
const ENTRIES_PER_CATALOG: usize = 16_384;

/// A file that the tree should have, and the fetched file that has its bytes.
pub(crate) struct Wanted {
    pub source: PathBuf,
    pub place: PathBuf,
    pub entry: FileEntry,
}

/// Makes the tree in `folder` what `scope` shows of `manifest`, whose files a `catalog` finds. There
/// is no tree if some of them lie elsewhere, such as in an adopted folder, which is never touched. The
/// folders that `manifest` leaves out must be in the tree already, if there is one. `progress` is
/// given the bytes that were copied, and 1 for each name.
///
/// Returns whether a fetched file was changed so that the library must look at it again.
pub(crate) fn update(
    folder: &Path,
    manifest: &Manifest,
    scope: &Scope,
    (allowance, record): (&Allowance, &Record),
    catalog: &dyn Fn(Hash) -> Result<Catalog, LibraryError>,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<bool, Refusal> {
    let folder = folder.canonicalize().map_err(local)?;
    let top = folder.join(TREE);
    if !top.exists() && manifest.left_out(scope).next().is_some() {
        return Ok(false);
    }
    let mut current = Lookups::new(catalog, manifest.root());
    let source_of = |path: &SharePath| current.catalog()?.place_of(path);
    let shown = match Label::of(&folder) {
        Some(Label::Shows(root)) if top.exists() => Some(Lookups::new(catalog, root)),
        _ => None,
    };
    let (changed, to_copy, has_touched) = Default::default();
    let gone = manifest.left_out(scope).next().map(|_| Vec::new());
    let tree =
        Tree { folder, allowance, record, gone, changed, to_copy, has_touched, shown, progress };
    tree.update(manifest, scope, source_of).map_err(|error| error.downcast().unwrap_or_else(local))
}

/// Has the next update read each copy that it would keep in the tree.
pub(crate) fn distrust_copies(folder: &Path) -> io::Result<()> {
    match Label::of(folder) {
        Some(Label::Shows(root)) => Label::Updating(root).put(folder),
        _ => Ok(()),
    }
}

pub(crate) fn exists(folder: &Path) -> bool {
    folder.join(TREE).exists()
}

/// The base record of the tree in `folder`.
pub(crate) fn record(folder: &Path, share: &Name, group: GroupId) -> Record {
    Record::in_folder(&folder.join(TREE), share, group)
}

/// Whether the tree in `folder` has a base record. Only then may an update leave folders out.
pub(crate) fn has_record(folder: &Path) -> bool {
    folder.join(TREE).join(RECORD_FOLDER).is_dir()
}

/// The version that an update of the tree in `folder` has left half done.
pub(crate) fn unfinished(folder: &Path) -> Option<Hash> {
    if let Label::Updating(root) = Label::of(folder)? { Some(root) } else { None }
}

/// Deletes the tree of `store`. False if there was none.
pub(crate) fn delete(store: &OwnNames) -> Result<bool, Refusal> {
    let (mut own, folder) = (store.list().map_err(local)?, &store.store);
    if !own.is_empty() {
        Label::remove(folder).map_err(local)?;
    }
    own.retain(|it| [TREE, TWINS].iter().any(|name| it.ends_with(name)));
    own.iter().try_for_each(|it| remove(it)).map_err(local)?;
    Ok(own.contains(&folder.join(TREE)))
}

/// Questions about one version.
struct Lookups<'a> {
    catalog: &'a dyn Fn(Hash) -> Result<Catalog, LibraryError>,
    root: Hash,
    open: Option<Catalog>,
    asked: usize,
}

impl<'a> Lookups<'a> {
    fn new(catalog: &'a dyn Fn(Hash) -> Result<Catalog, LibraryError>, root: Hash) -> Self {
        Self { catalog, root, open: None, asked: 0 }
    }

    fn catalog(&mut self) -> Result<&Catalog, LibraryError> {
        self.asked += 1;
        let open = self.open.take().filter(|_| !self.asked.is_multiple_of(ENTRIES_PER_CATALOG));
        Ok(self.open.insert(open.map_or_else(|| (self.catalog)(self.root), Ok)?))
    }
}

struct Tree<'a> {
    folder: PathBuf,
    allowance: &'a Allowance,
    record: &'a Record,
    /// The paths that were removed, if the update leaves folders out, and so keeps the rest of the record.
    gone: Option<Vec<SharePath>>,
    /// The folders whose names have changed.
    changed: HashSet<PathBuf>,
    /// The files that cannot be links to their sources.
    to_copy: Vec<Wanted>,
    /// Whether the library will find a fetched file touched.
    has_touched: bool,
    /// The version that the tree's copies were made for, if that is known.
    shown: Option<Lookups<'a>>,
    progress: &'a (dyn Fn(u64) + Sync),
}

impl Tree<'_> {
    /// Goes a folder at a time, and remembers only the files whose sources have another time or mode.
    fn update(
        mut self,
        manifest: &Manifest,
        scope: &Scope,
        mut source_of: impl FnMut(&SharePath) -> Result<Option<PathBuf>, LibraryError>,
    ) -> io::Result<bool> {
        let (top, root) = (self.folder.join(TREE), manifest.root());
        match self.make_twins(manifest, scope, &mut source_of) {
            Ok(true) => {}
            Ok(false) => return Label::remove(&self.folder).and(remove(&top)).map(|()| false),
            Err(error) => return self.drop_unused_twins().and(Err(error)),
        }
        if self.shown.as_ref().is_none_or(|shown| shown.root != root) {
            Label::Updating(root).put(&self.folder)?;
        }
        let mut folders = HashMap::from([(SharePath::root(), (top.clone(), manifest.modified()))]);
        let mut unlike = Vec::new();
        for (path, mut entries) in manifest.listings(scope).filter(|(path, _)| !is_of_record(path))
        {
            let folder = folders[&path].0.clone();
            entries.retain(|(path, _)| !is_of_record(path));
            self.make_folder(&folder, &entries)?;
            for (path, entry) in entries {
                let place = folder.join(entry.spelled());
                match entry.kind {
                    Kind::Folder(modified) => drop(folders.insert(path, (place, modified))),
                    Kind::Link(ref link) => {
                        if !at(&place, Path::read_link)
                            .is_ok_and(|it| it.as_os_str() == link.target())
                        {
                            self.put(&place, |draft| symlink(link.target(), draft))?;
                        }
                        entry.kind.modified().map_or(Ok(()), |time| set_time(&place, time))?;
                    }
                    Kind::File(entry) => {
                        let source = source_of(&path).map_err(io::Error::other)?;
                        let source = source.ok_or(ErrorKind::NotFound)?;
                        let (found, file) = (look(&source)?, Wanted { source, place, entry });
                        if has_attributes(&found, entry.attributes) {
                            self.link(file, &found)?;
                        } else {
                            unlike.push(file);
                        }
                    }
                }
            }
        }
        self.place_unlike(unlike)?;
        for (place, modified) in folders.values() {
            modified.map_or(Ok(()), |modified| set_time(place, modified))?;
        }
        self.drop_unused_twins()?;
        for folder in &self.changed {
            durable::sync_folder(&deep::open(folder)?)?;
            (self.progress)(1);
        }
        self.note_in_record(manifest, scope)?;
        Label::Shows(root).put(&self.folder)?;
        Ok(self.has_touched)
    }

    /// Call it once the names are on the disk. A tree with no record is safe, so a full disk fails nothing.
    fn note_in_record(&mut self, manifest: &Manifest, scope: &Scope) -> io::Result<()> {
        let was_shown = self.shown.as_ref().is_some_and(|it| it.root == manifest.root());
        if was_shown && self.changed.is_empty() && has_record(&self.folder) {
            return Ok(());
        }
        let entries = manifest.entries(scope).filter(|(path, _)| !is_of_record(path));
        let entries = entries.map(|(path, entry)| (path, entry.kind));
        let noted = match self.gone.take() {
            None => self.record.note_copy(entries),
            Some(gone) => {
                let gone = gone.into_iter().map(|path| (path, None));
                self.record.note_fetched(gone.chain(entries.map(|(path, it)| (path, Some(it)))))
            }
        };
        let (Err(why), top) = (noted, self.folder.join(TREE)) else { return Ok(()) };
        tracing::warn!("cannot write the base record in `{}`: {why}", top.display());
        if has_record(&self.folder) {
            remove(&top.join(RECORD_FOLDER))?;
        }
        manifest.modified().map_or(Ok(()), |modified| set_time(&top, modified))
    }

    /// Makes every twin that [`Self::place_unlike`] may want, if the owner's limit has room for
    /// those and for the new names. False if a file lies outside the store.
    fn make_twins(
        &mut self,
        manifest: &Manifest,
        scope: &Scope,
        source_of: &mut impl FnMut(&SharePath) -> Result<Option<PathBuf>, LibraryError>,
    ) -> io::Result<bool> {
        let files =
            || manifest.entries(scope).filter_map(|(path, it)| Some((path, it.kind.file()?)));
        let mut unlike = BTreeMap::<PathBuf, Vec<(SharePath, FileEntry)>>::new();
        for (path, entry) in files() {
            let source = source_of(&path).map_err(io::Error::other)?;
            let Some(source) = source.filter(|it| it.starts_with(&self.folder)) else {
                return Ok(false);
            };
            (self.progress)(1);
            if !has_attributes(&look(&source)?, entry.attributes) {
                unlike.entry(source).or_default().push((path, entry));
            }
        }
        let mut names = HashMap::<PathBuf, usize>::new();
        for (path, _) in files().take_while(|_| !unlike.is_empty()) {
            let source = source_of(&path).map_err(io::Error::other)?;
            if let Some(source) = source.filter(|it| unlike.contains_key(it)) {
                *names.entry(source).or_default() += 1;
            }
        }
        let (top, mut twins) = (self.folder.join(TREE), HashMap::new());
        for (source, files) in unlike {
            let (found, first) = (look(&source)?, files[0].1);
            let is_it = |(path, _): &&(SharePath, FileEntry)| {
                look(&top.join(path.as_str())).is_ok_and(|it| it.ino() == found.ino())
            };
            let will_be_redated = names.get(&source) == Some(&files.len())
                && found.nlink() <= 1 + files.iter().filter(is_it).count() as u64;
            for &(_, entry) in files.iter().filter(|it| !(will_be_redated && it.1 == first)) {
                let place = self.twin(entry);
                if !look(&place).is_ok_and(|found| looks_like(&found, entry)) {
                    twins.insert(place.clone(), Wanted { source: source.clone(), place, entry });
                }
            }
        }
        let twins = Vec::from_iter(twins.into_values());
        self.allowance
            .require(|| {
                let new = manifest
                    .entries(scope)
                    .filter(|(path, _)| look(&top.join(path.as_str())).is_err());
                let names = new.map(|(_, it)| name_bytes(it.spelled(), it.kind.file().is_some()));
                names.fold(bytes_of(&twins), u64::saturating_add)
            })
            .map_err(io::Error::other)?;
        if !twins.is_empty() {
            fs::create_dir_all(self.folder.join(TWINS))?;
            self.copy_all(twins)?;
        }
        Ok(true)
    }

    fn drop_unused_twins(&self) -> io::Result<()> {
        for twin in fs::read_dir(self.folder.join(TWINS)).into_iter().flatten() {
            let twin = twin?;
            if twin.metadata()?.nlink() == 1 {
                fs::remove_file(twin.path())?;
            }
        }
        Ok(())
    }

    /// Also removes all that is not among `entries`. A folder is made real before anything goes into
    /// it, so nothing is written through a link.
    fn make_folder(&mut self, folder: &Path, entries: &[(SharePath, Entry)]) -> io::Result<()> {
        if !look(folder).is_ok_and(|found| found.is_dir()) {
            remove(folder)?;
            at(folder, |folder| fs::create_dir(folder))?;
            self.changed.extend(folder.parent().map(Path::to_owned));
        }
        let wanted: HashSet<_> =
            entries.iter().map(|(_, it)| (OsStr::new(it.spelled()), it.kind.is_folder())).collect();
        for entry in deep::list(folder)? {
            let (path, entry) = entry?;
            let (name, is_dir) = (path_in(&self.folder, &path), entry.file_type()?.is_dir());
            if wanted.contains(&(&entry.file_name(), is_dir))
                || (is_dir && name.as_ref().is_some_and(is_of_record))
            {
                continue;
            }
            if let Some(gone) = &mut self.gone {
                gone.extend(name);
                if is_dir {
                    deep::walk(&path, |below, _| {
                        gone.extend(path_in(&self.folder, below));
                        Ok(true)
                    })?;
                }
            }
            remove(&path)?;
            self.changed.insert(folder.to_owned());
        }
        Ok(())
    }

    /// A source that no other name needs as it is takes the time and mode of one of these files. The
    /// others are linked to twins.
    fn place_unlike(&mut self, mut files: Vec<Wanted>) -> io::Result<()> {
        files.sort_by(|one, other| one.source.as_os_str().cmp(other.source.as_os_str()));
        let mut twins = HashMap::new();
        for names in files.chunk_by_mut(|one, other| one.source == other.source) {
            let (found, first) = (look(&names[0].source)?, names[0].entry);
            let is_it = |file: &&Wanted| look(&file.place).is_ok_and(|it| it.ino() == found.ino());
            let is_redated = found.nlink() <= 1 + names.iter().filter(is_it).count() as u64;
            if is_redated {
                let source = deep::open(&names[0].source)?;
                set_attributes(&source, first.attributes)?;
                source.sync_all()?;
                self.has_touched = true;
            }
            let found = look(&names[0].source)?;
            // The file system may have rounded the time.
            let is_own = |entry: FileEntry| {
                has_attributes(&found, entry.attributes) || (is_redated && entry == first)
            };
            for Wanted { source, entry, .. } in names.iter_mut().filter(|it| !is_own(it.entry)) {
                let twin = self.twin(*entry);
                let source = std::mem::replace(source, twin.clone());
                if !look(&twin).is_ok_and(|found| looks_like(&found, *entry)) {
                    twins.insert(twin.clone(), Wanted { source, place: twin, entry: *entry });
                }
            }
        }
        if !twins.is_empty() {
            fs::create_dir_all(self.folder.join(TWINS))?;
            self.copy_all(twins.into_values().collect())?;
        }
        for file in files {
            let found = look(&file.source)?;
            self.link(file, &found)?;
        }
        let to_copy = std::mem::take(&mut self.to_copy);
        self.copy_all(to_copy)
    }

    /// `found` describes the file's source.
    fn link(&mut self, file: Wanted, found: &Metadata) -> io::Result<()> {
        (self.progress)(1);
        let there = look(&file.place).ok();
        if there.as_ref().is_some_and(|there| there.ino() == found.ino()) {
            return Ok(());
        }
        // Files that were fetched before release 0.3 count as touched by a new link.
        self.has_touched |= file.entry.attributes.modified.is_none();
        // A file system may allow a file no further name, or no hard link at all.
        if self.put(&file.place, |draft| deep::link(&file.source, draft)).is_err()
            && !(there.is_some_and(|it| looks_like(&it, file.entry)) && self.has_bytes(&file))
        {
            self.to_copy.push(file);
        }
        Ok(())
    }

    /// Whether the copy in the file's place is of its bytes. Others may have its size and time.
    fn has_bytes(&mut self, Wanted { place, entry, .. }: &Wanted) -> bool {
        let path = path_in(&self.folder, place);
        let shown = self.shown.as_mut().zip(path).and_then(|(shown, path)| {
            shown.catalog().and_then(|it| it.kind_of(&path)).ok()??.file()
        });
        let after_read = |bytes| {
            (self.progress)(bytes);
            ControlFlow::Continue(())
        };
        shown.map(|it| it.hash).or_else(|| hash_of(place, after_read).ok()) == Some(entry.hash)
    }

    /// Where the copy belongs that has the bytes, the time and the mode of `entry`.
    fn twin(&self, entry: FileEntry) -> PathBuf {
        let modified = entry.attributes.modified.map_or(0, |modified| modified.0);
        let name = format!("{}-{modified}-{}", entry.hash, entry.attributes.executable);
        self.folder.join(TWINS).join(name)
    }

    fn copy_all(&mut self, files: Vec<Wanted>) -> io::Result<()> {
        self.allowance.require(|| bytes_of(&files)).map_err(io::Error::other)?;
        self.changed.extend(files.iter().filter_map(|it| it.place.parent().map(Path::to_owned)));
        copy_all(&self.folder, &files, self.progress)
    }

    fn put(&mut self, place: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        self.changed.extend(place.parent().map(Path::to_owned));
        put(&self.folder.join(DRAFT), place, make)
    }
}

/// Each copy is synced under a draft's name in `folder` before it gets its own.
pub(crate) fn copy_all(
    folder: &Path,
    files: &[Wanted],
    progress: &(dyn Fn(u64) + Sync),
) -> io::Result<()> {
    let copy_part = |number: usize, part: &[Wanted]| {
        let draft = folder.join(format!("{DRAFT}-{number}"));
        part.iter().try_for_each(|file| put(&draft, &file.place, |to| copy(file, to, progress)))
    };
    std::thread::scope(|threads| {
        let parts = files.chunks(files.len().div_ceil(COPIES_AT_ONCE).max(1)).enumerate();
        let start =
            |(number, part)| Builder::new().spawn_scoped(threads, move || copy_part(number, part));
        let started: Vec<_> = parts.map(start).collect::<io::Result<_>>()?;
        started
            .into_iter()
            .try_for_each(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

fn put(draft: &Path, place: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
    remove(draft)?;
    // Half a copy would keep a disk full.
    make(draft).and_then(|()| deep::rename(draft, place)).inspect_err(|_| drop(remove(draft)))
}

fn bytes_of(copies: &[Wanted]) -> u64 {
    copies.iter().map(|file| on_disk(file.entry.size)).fold(0, u64::saturating_add)
}

/// What the share calls `place`, which is in the tree of the store `folder`.
pub(crate) fn path_in(folder: &Path, place: &Path) -> Option<SharePath> {
    place.strip_prefix(folder.join(TREE)).ok()?.to_str()?.parse().ok()
}

/// A version from release 0.5 or earlier can have such a path. The tree leaves it out.
fn is_of_record(path: &SharePath) -> bool {
    path.as_str().split('/').next() == Some(RECORD_FOLDER)
}

pub(crate) fn looks_like(found: &Metadata, entry: FileEntry) -> bool {
    found.is_file() && found.len() == entry.size && has_attributes(found, entry.attributes)
}

/// Where the file system can, the copy shares its blocks with the source.
fn copy(
    Wanted { source, entry, .. }: &Wanted,
    to: &Path,
    progress: impl Fn(u64),
) -> io::Result<()> {
    let (source, mut to) = (deep::open(source)?, File::create_new(to)?);
    for offset in (0..entry.size).step_by(COPY_BYTES as usize) {
        let length = (entry.size - offset).min(COPY_BYTES);
        if entry.attributes.holes == 0 {
            io::copy(&mut (&source).take(length), &mut to)?;
        } else {
            let mut bytes = vec![0; length as usize];
            source.read_exact_at(&mut bytes, offset)?;
            to.set_len(offset + length)?;
            write_sparsely(&to, &bytes, offset)?;
        }
        progress(length);
    }
    progress(1);
    set_attributes(&to, entry.attributes)?;
    to.sync_all()
}

fn set_time(place: &Path, modified: Modified) -> io::Result<()> {
    let found = look(place)?;
    if Modified::new(found.mtime(), found.mtime_nsec() as u32) != modified {
        let times = timestamps(modified);
        at(place, |place| Ok(utimensat(CWD, place, &times, AtFlags::SYMLINK_NOFOLLOW)?))?;
    }
    Ok(())
}

fn remove(place: &Path) -> io::Result<()> {
    match deep::remove_file(place) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) if error.kind() == ErrorKind::IsADirectory => {
            at(place, |it| fs::remove_dir_all(it))
        }
        removed => removed,
    }
}

/// From the disk, and not the page cache.
pub(crate) fn hash_of(
    file: &Path,
    after_read: impl Fn(u64) -> ControlFlow<()>,
) -> io::Result<Hash> {
    let (file, mut hasher) = (deep::open(file)?, blake3::Hasher::new());
    durable::settle(&file)?;
    loop {
        let before = hasher.count();
        let read = hasher.update_reader((&file).take(COPY_BYTES))?.count() - before;
        if after_read(read).is_break() {
            return Err(ErrorKind::Interrupted.into());
        }
        if read < COPY_BYTES {
            return Ok(Hash(*hasher.finalize().as_bytes()));
        }
    }
}
