//! A mirror's newest version as one ordinary folder, from which another device can take over.
//!
//! ```text
//! twins/          a copy for each further time or mode that the same bytes have
//! newest/         the tree: hard links to objects and twins, or copies where the disk allows none
//! newest/.countdown  the tree's base, by which `share` tells a copy's edits from what was mirrored
//! shows-ROOT      an empty file that names the tree's version
//! updating-ROOT   the same file while the tree may mix that with an earlier one
//! ```
//!
//! Nothing is served from the tree. It is changed only after its twins are made, as those need room. A
//! version that lacks some files only adds and replaces the others, so that the tree keeps an earlier take
//! of what is lost. Any state that a kill leaves it in is put right by any update.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use countdown_client::{has_attributes, set_attributes, timestamps};
use countdown_content::{
    Catalog, Entry, FileEntry, Files, Kind, Manifest, Modified, RECORD_FOLDER, Record,
};
use countdown_host::deep::{self, at, look};
use countdown_host::durable;
use countdown_model::{GroupId, Hash, Name, Refusal, Scope, SharePath};
use rustix::fs::{AtFlags, CWD, utimensat};

use crate::allowance::{Allowance, name_bytes, on_disk};
use crate::copying::{Wanted, copy_all, hash_of, looks_like, put, remove};
use crate::holding::{Holding, LocalShare};
use crate::label::Label;
use crate::local;
use crate::own_names::{DRAFT, OwnNames, TREE, TWINS};
use crate::store::Store;

/// A catalog keeps all that it has loaded, so a new one is taken after this many entries.
const ENTRIES_PER_CATALOG: usize = 16_384;

/// What an update has made of the tree.
pub(crate) struct Shown {
    root: Hash,
    /// The files of that version that the mirror lacked.
    lacking: Vec<SharePath>,
    /// The last whole version that it showed, and the folders that incomplete ones have changed since.
    whole: Option<(Hash, Vec<SharePath>)>,
}

/// Makes the tree show `scope` of the version `root`, but for the sorted files that are `lacking`. If it
/// is known what it showed `before`, only the folders that differ are looked at. There is no tree if some
/// file lies outside the store, such as in an adopted folder, which is never touched.
pub(crate) fn update(
    holding: &Holding,
    before: Option<Shown>,
    (root, scope, lacking): (Hash, &Scope, &[SharePath]),
    (allowance, record): (&Allowance, &Record),
) -> Result<Shown, Refusal> {
    let LocalShare { home, library, name, id } = holding.share;
    holding.claim(root)?;
    let folder = holding.own.store.canonicalize().map_err(local)?;
    let exists = folder.join(TREE).exists();
    // Its user may have moved it away. With an adopted folder there is none to miss.
    let is_as_left =
        if exists { has_record(&folder) } else { Store(home).adopted(name)?.is_some() };
    let before = before.filter(|_| is_as_left);
    let since = before.as_ref().and_then(|it| match lacking {
        [] => it.whole.as_ref().map(|(root, changed)| (*root, &changed[..])),
        _ => Some((it.root, &it.lacking[..])),
    });
    let manifest = &library.manifest_for(*id, root, scope, since)?;
    let leaves_out = manifest.left_out(scope).next().is_some();
    if (exists || !leaves_out) && since != Some((root, lacking)) {
        let shown = Label::of(&folder).and_then(Label::shown).filter(|_| exists);
        let gone = (leaves_out || (!lacking.is_empty() && has_record(&folder))).then(Vec::new);
        let (changed, to_copy, redated, catalog) = Default::default();
        let mut tree = Tree {
            holding,
            folder,
            allowance,
            record,
            lacking,
            gone,
            changed,
            to_copy,
            redated,
            shown,
            catalog,
        };
        let updated = tree.update(manifest, scope);
        holding.gather(&mut tree.redated)?;
        updated.map_err(|error| error.downcast().unwrap_or_else(local))?;
        tree.redated.pop().map_or(Ok(()), |(path, _)| Err(Refusal::Corrupt(path)))?;
    }
    let mut whole = before.and_then(|it| it.whole);
    if lacking.is_empty() {
        whole = Some((root, Vec::new()));
    } else if let Some((_, changed)) = &mut whole {
        changed.extend(manifest.listings(scope).map(|(folder, _)| folder));
        changed.sort();
        changed.dedup();
    }
    Ok(Shown { root, lacking: lacking.to_vec(), whole })
}

/// Has the next update read each copy that it would keep in the tree.
pub(crate) fn distrust_copies(folder: &Path) -> io::Result<()> {
    match Label::of(folder) {
        Some(Label::Shows(root)) => Label::Updating(root).put(folder),
        _ => Ok(()),
    }
}

/// The base record of the tree in `folder`.
pub(crate) fn record(folder: &Path, share: &Name, group: GroupId) -> Record {
    Record::in_folder(&folder.join(TREE), share, group)
}

/// Whether the tree in `folder` has a base record. Only then may an update leave folders out.
fn has_record(folder: &Path) -> bool {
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

struct Tree<'a> {
    holding: &'a Holding<'a>,
    folder: PathBuf,
    allowance: &'a Allowance,
    record: &'a Record,
    lacking: &'a [SharePath],
    /// The paths that were removed, if the update leaves something out, and so keeps the rest of the record.
    gone: Option<Vec<SharePath>>,
    /// The folders whose names have changed.
    changed: HashSet<PathBuf>,
    /// The files that cannot be links to their sources.
    to_copy: Vec<Wanted>,
    /// The files whose objects were given another time or mode, and so must be hashed again.
    redated: Files,
    /// The version that the tree's copies were made for, if that is known.
    shown: Option<Hash>,
    /// That version's catalog, and how often it was asked.
    catalog: (Option<Catalog>, usize),
}

impl Tree<'_> {
    /// Goes a folder at a time, and remembers only the files whose sources have another time or mode.
    fn update(&mut self, manifest: &Manifest, scope: &Scope) -> io::Result<()> {
        let (top, root) = (self.folder.join(TREE), manifest.root());
        match self.make_twins(manifest, scope) {
            Ok(true) => {}
            Ok(false) if !self.lacking.is_empty() => return Ok(()),
            Ok(false) => return Label::remove(&self.folder).and(remove(&top)),
            Err(error) => return self.drop_unused_twins().and(Err(error)),
        }
        if self.shown != Some(root) || !self.lacking.is_empty() {
            Label::Updating(root).put(&self.folder)?;
        }
        let mut folders = HashMap::from([(SharePath::root(), (top.clone(), manifest.modified()))]);
        let mut unlike = Vec::new();
        for (path, mut entries) in manifest.listings(scope).filter(|(path, _)| !is_of_record(path))
        {
            let folder = folders[&path].0.clone();
            entries.retain(|(path, _)| is_shown(path, self.lacking));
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
                        let source = self.source_of(entry)?;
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
            _ = (self.holding.gain)(1);
        }
        self.note_in_record(manifest, scope)?;
        if self.lacking.is_empty() { Label::Shows(root).put(&self.folder) } else { Ok(()) }
    }

    /// Call it once the names are on the disk. A tree with no record is safe, so a full disk fails nothing.
    fn note_in_record(&mut self, manifest: &Manifest, scope: &Scope) -> io::Result<()> {
        let was_shown = self.shown == Some(manifest.root());
        if was_shown && self.changed.is_empty() && has_record(&self.folder) {
            return Ok(());
        }
        let entries = manifest.entries(scope).filter(|(path, _)| is_shown(path, self.lacking));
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
    fn make_twins(&mut self, manifest: &Manifest, scope: &Scope) -> io::Result<bool> {
        let entries = || manifest.entries(scope).filter(|(path, _)| is_shown(path, self.lacking));
        let files = || entries().filter_map(|(path, it)| Some((path, it.kind.file()?)));
        let mut unlike = BTreeMap::<PathBuf, Vec<(SharePath, FileEntry)>>::new();
        for (path, entry) in files() {
            let source = self.source_of(entry)?;
            if !source.starts_with(&self.folder) {
                return Ok(false);
            }
            if !has_attributes(&look(&source)?, entry.attributes) {
                unlike.entry(source).or_default().push((path, entry));
            }
        }
        let mut names = HashMap::<PathBuf, usize>::new();
        for (_, entry) in files().take_while(|_| !unlike.is_empty()) {
            let source = self.source_of(entry)?;
            if unlike.contains_key(&source) {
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
                let new = entries().filter(|(path, _)| look(&top.join(path.as_str())).is_err());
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
                || (!self.lacking.is_empty() && !wanted.contains(&(&entry.file_name(), !is_dir)))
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
                self.redated
                    .push((path_in(&self.folder, &names[0].place).unwrap_or_default(), first));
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
        let there = look(&file.place).ok();
        if there.as_ref().is_some_and(|there| there.ino() == found.ino()) {
            return Ok(());
        }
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
        let (LocalShare { library, id, .. }, (catalog, asked)) =
            (self.holding.share, &mut self.catalog);
        if asked.is_multiple_of(ENTRIES_PER_CATALOG) {
            *catalog = self.shown.and_then(|root| library.catalog(*id, root).ok());
        }
        *asked += 1;
        let shown = catalog.as_ref().zip(path_in(&self.folder, place));
        let shown = shown.and_then(|(catalog, path)| catalog.kind_of(&path).ok()??.file());
        shown.map(|it| it.hash).or_else(|| hash_of(place, self.holding.gain).ok())
            == Some(entry.hash)
    }

    fn source_of(&self, entry: FileEntry) -> io::Result<PathBuf> {
        _ = (self.holding.gain)(1);
        Ok(self.holding.mirrored.place_of(entry).ok_or(ErrorKind::NotFound)?.0)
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
        copy_all(&self.folder, &files, &|bytes| _ = (self.holding.gain)(bytes))
    }

    fn put(&mut self, place: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        self.changed.extend(place.parent().map(Path::to_owned));
        put(&self.folder.join(DRAFT), place, make)
    }
}

fn bytes_of(copies: &[Wanted]) -> u64 {
    copies.iter().map(|file| on_disk(file.entry.size)).fold(0, u64::saturating_add)
}

/// What the share calls `place`, which is in the tree of the store `folder`.
pub(crate) fn path_in(folder: &Path, place: &Path) -> Option<SharePath> {
    place.strip_prefix(folder.join(TREE)).ok()?.to_str()?.parse().ok()
}

fn is_shown(path: &SharePath, lacking: &[SharePath]) -> bool {
    !is_of_record(path) && lacking.binary_search(path).is_err()
}

/// A version from release 0.5 or earlier can have such a path. The tree leaves it out.
fn is_of_record(path: &SharePath) -> bool {
    path.as_str().split('/').next() == Some(RECORD_FOLDER)
}

fn set_time(place: &Path, modified: Modified) -> io::Result<()> {
    let found = look(place)?;
    if Modified::new(found.mtime(), found.mtime_nsec() as u32) != modified {
        let times = timestamps(modified);
        at(place, |place| Ok(utimensat(CWD, place, &times, AtFlags::SYMLINK_NOFOLLOW)?))?;
    }
    Ok(())
}
