//! A mirror's newest version as one ordinary folder, from which another device can take over.
//!
//! ```text
//! ROOT/...   what was fetched for that version; each content is fetched once, under its first name
//! twins/     a copy for each further time or mode that the same bytes have
//! newest/    the tree: hard links to those files
//! ```
//!
//! Nothing is served from the tree. It is changed only when a whole version is there, and any state
//! that a kill leaves it in is put right by the next update.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use countdown_client::{has_attributes, set_attributes, timestamps, write_sparsely};
use countdown_content::{Catalog, FileEntry, Kind, Manifest, Modified};
use countdown_host::durable;
use countdown_model::{Refusal, Scope, SharePath};
use rustix::fs::{AtFlags, CWD, utimensat};

use crate::local;

const TREE: &str = "newest";
const TWINS: &str = "twins";
/// The name under which a file or link is made, before it is renamed into the tree.
const DRAFT: &str = "draft";
const COPY_BYTES: u64 = 1 << 20;

/// What each path below the tree should be.
type Wanted = Vec<(PathBuf, Kind)>;

/// Makes the tree in `folder` what `scope` shows of `manifest`, whose files `catalog` finds. There is
/// no tree if some of them lie elsewhere, such as in an adopted folder, which is never touched. The
/// folders that `manifest` leaves out must be in the tree already, if there is one.
///
/// Returns whether a fetched file was changed so that the library must look at it again.
pub(crate) fn update(
    folder: &Path,
    manifest: &Manifest,
    scope: &Scope,
    catalog: &Catalog,
) -> Result<bool, Refusal> {
    let folder = folder.canonicalize().map_err(local)?;
    let top = folder.join(TREE);
    let left_out: HashSet<_> = manifest.left_out(scope).collect();
    if !left_out.is_empty() && !top.exists() {
        return Ok(false);
    }
    let mut places = HashMap::from([(SharePath::root(), top.clone())]);
    let mut wanted = vec![(top.clone(), Kind::Folder(manifest.modified()))];
    let mut files = HashMap::<PathBuf, Vec<(PathBuf, FileEntry)>>::new();
    for (path, entry) in manifest.entries(scope) {
        let place = places[&path.parent().unwrap_or_default()].join(entry.spelled());
        match entry.kind {
            Kind::Folder(_) => drop(places.insert(path, place.clone())),
            Kind::File(file) => match catalog.place_of(&path)?.filter(|it| it.starts_with(&folder))
            {
                Some(source) => files.entry(source).or_default().push((place.clone(), file)),
                None => return remove(&top).map(|()| false).map_err(local),
            },
            Kind::Link(_) => {}
        }
        wanted.push((place, entry.kind));
    }
    let unchanged = left_out.iter().map(|path| places[path].clone()).collect();
    match (Tree { folder, unchanged, changed: HashSet::new() }).update(&wanted, files) {
        // A share's longest paths do not fit below the home. They are served all the same.
        Err(error) if error.kind() == ErrorKind::InvalidFilename => {
            tracing::warn!("the tree in {} is not complete: {error}", top.display());
            Ok(true)
        }
        updated => updated.map_err(local),
    }
}

/// Deletes the tree in `folder`. False if there was none.
pub(crate) fn delete(folder: &Path) -> Result<bool, Refusal> {
    let was_there = folder.join(TREE).exists();
    [TREE, TWINS].iter().try_for_each(|name| remove(&folder.join(name))).map_err(local)?;
    Ok(was_there)
}

struct Tree {
    folder: PathBuf,
    /// The folders that are right already, with all below them.
    unchanged: HashSet<PathBuf>,
    /// The folders whose names have changed.
    changed: HashSet<PathBuf>,
}

impl Tree {
    /// `files` has, for each fetched file, the names that hold its bytes.
    fn update(
        mut self,
        wanted: &Wanted,
        files: HashMap<PathBuf, Vec<(PathBuf, FileEntry)>>,
    ) -> io::Result<bool> {
        self.make_folders(wanted)?;
        let mut touched = false;
        for (source, names) in files {
            touched |= self.place_files(&source, &names)?;
        }
        for (place, kind) in wanted {
            if let Kind::Link(link) = kind
                && !fs::read_link(place).is_ok_and(|target| target.as_os_str() == link.target())
            {
                self.put(place, |draft| symlink(link.target(), draft))?;
            }
        }
        for (place, kind) in wanted.iter().filter(|(_, kind)| kind.file().is_none()) {
            kind.modified().map_or(Ok(()), |modified| set_time(place, modified))?;
        }
        for twin in fs::read_dir(self.folder.join(TWINS)).into_iter().flatten() {
            let twin = twin?;
            if twin.metadata()?.nlink() == 1 {
                fs::remove_file(twin.path())?;
            }
        }
        self.changed.iter().try_for_each(|folder| durable::sync_folder(&File::open(folder)?))?;
        Ok(touched)
    }

    /// Also removes all that is not wanted. Each folder is made real before anything goes into it,
    /// so nothing is written through a link.
    fn make_folders(&mut self, wanted: &Wanted) -> io::Result<()> {
        let kinds: HashMap<_, _> = wanted.iter().map(|(place, kind)| (&**place, kind)).collect();
        for (folder, _) in wanted.iter().filter(|(_, kind)| kind.is_folder()) {
            if self.unchanged.contains(folder) {
                continue;
            }
            if !folder.symlink_metadata().is_ok_and(|found| found.is_dir()) {
                remove(folder)?;
                fs::create_dir(folder)?;
                self.changed.extend(folder.parent().map(Path::to_owned));
            }
            for entry in fs::read_dir(folder)? {
                let (entry, place) = entry.map(|entry| (entry.file_type(), entry.path()))?;
                let is_folder = entry?.is_dir();
                if kinds.get(&*place).is_none_or(|kind| kind.is_folder() != is_folder) {
                    remove(&place)?;
                    self.changed.insert(folder.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns whether the library will find `source` touched.
    fn place_files(&mut self, source: &Path, names: &[(PathBuf, FileEntry)]) -> io::Result<bool> {
        let mut found = source.symlink_metadata()?;
        let redated = !names.iter().any(|(_, entry)| has_attributes(&found, entry.attributes))
            && !self.may_have_other_names(&found, names);
        let mut touched = redated;
        if redated {
            set_attributes(&File::open(source)?, names[0].1.attributes)?;
            found = source.symlink_metadata()?;
        }
        for (place, entry) in names {
            // The file system may have rounded the time.
            let is_own =
                has_attributes(&found, entry.attributes) || (redated && *entry == names[0].1);
            let source = if is_own { source.into() } else { self.twin(source, *entry)? };
            let wanted = if is_own { found.ino() } else { source.symlink_metadata()?.ino() };
            let there = place.symlink_metadata().ok();
            if there.as_ref().is_some_and(|there| there.ino() == wanted) {
                continue;
            }
            // Files that were fetched before release 0.3 count as touched by a new link.
            touched |= entry.attributes.modified.is_none();
            // A file system may allow a file no further name, or no hard link at all.
            if self.put(place, |draft| fs::hard_link(&source, draft)).is_err()
                && !there.is_some_and(|there| looks_like(&there, *entry))
            {
                self.put(place, |draft| copy(&source, draft, *entry))?;
            }
        }
        Ok(touched)
    }

    /// Whether an unchanged folder may hold the file that `found` describes, and need its time.
    fn may_have_other_names(&self, found: &Metadata, names: &[(PathBuf, FileEntry)]) -> bool {
        let is_it = |place: &Path| place.symlink_metadata().is_ok_and(|it| it.ino() == found.ino());
        !self.unchanged.is_empty()
            && found.nlink() > 1 + names.iter().filter(|(place, _)| is_it(place)).count() as u64
    }

    /// A file with the bytes of `source`, and the time and mode of `entry`.
    fn twin(&mut self, source: &Path, entry: FileEntry) -> io::Result<PathBuf> {
        let modified = entry.attributes.modified.map_or(0, |modified| modified.0);
        let name = format!("{}-{modified}-{}", entry.hash, entry.attributes.executable);
        let twin = self.folder.join(TWINS).join(name);
        if !twin.symlink_metadata().is_ok_and(|found| looks_like(&found, entry)) {
            fs::create_dir_all(self.folder.join(TWINS))?;
            self.put(&twin, |draft| copy(source, draft, entry))?;
        }
        Ok(twin)
    }

    fn put(&mut self, place: &Path, make: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let draft = self.folder.join(DRAFT);
        remove(&draft)?;
        make(&draft)?;
        self.changed.extend(place.parent().map(Path::to_owned));
        fs::rename(draft, place)
    }
}

fn looks_like(found: &Metadata, entry: FileEntry) -> bool {
    found.is_file() && found.len() == entry.size && has_attributes(found, entry.attributes)
}

/// Where the file system can, the copy shares its blocks with `source`.
fn copy(source: &Path, to: &Path, entry: FileEntry) -> io::Result<()> {
    let (mut source, mut to) = (File::open(source)?, File::create_new(to)?);
    if entry.attributes.holes == 0 {
        io::copy(&mut source, &mut to)?;
    } else {
        to.set_len(entry.size)?;
        for offset in (0..entry.size).step_by(COPY_BYTES as usize) {
            let mut bytes = vec![0; (entry.size - offset).min(COPY_BYTES) as usize];
            source.read_exact_at(&mut bytes, offset)?;
            write_sparsely(&to, &bytes, offset)?;
        }
    }
    set_attributes(&to, entry.attributes)?;
    to.sync_all()
}

fn set_time(place: &Path, modified: Modified) -> io::Result<()> {
    let found = place.symlink_metadata()?;
    if Modified::new(found.mtime(), found.mtime_nsec() as u32) != modified {
        utimensat(CWD, place, &timestamps(modified), AtFlags::SYMLINK_NOFOLLOW)?;
    }
    Ok(())
}

fn remove(place: &Path) -> io::Result<()> {
    match fs::remove_file(place) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) if error.kind() == ErrorKind::IsADirectory => fs::remove_dir_all(place),
        removed => removed,
    }
}
