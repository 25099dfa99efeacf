//! Gives a base to a folder that has no record, but was shared before: by release 0.5 or earlier.
//!
//! Release 0.5 kept in the library a tree of what it had read from each folder. Every release
//! records which folder each file of a version is served from.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_model::Hash;

use crate::Modified;
use crate::base::{Edits, Head, Origin, Recorded, State};
use crate::codec::{Format, Reader, Truncated};
use crate::library::LibraryError;
use crate::library::layout::ShareDir;
use crate::library::run::Run;
use crate::library::small_files;
use crate::library::stored_folder::{Address, Place};
use crate::library::stored_version::StoredVersion;

const FORMAT: Format = Format { magic: *b"CNTDNBAS", version: 2 };

/// The last version that release 0.5 published, or one that it was about to.
struct Publication {
    root: Hash,
    number: u64,
    folders: Vec<KnownFolder>,
}

struct KnownFolder {
    path: PathBuf,
    inode: u64,
    born: SystemTime,
    read: (Hash, Option<Address>),
}

/// The base of the run's folder, if one is known. `head` gets what else is known of the folder.
pub(super) fn import(
    run: &Run,
    (newest, is_by_another): (Hash, bool),
    numbered: &[(u64, Hash)],
    head: &mut Head,
) -> Option<Edits> {
    let all = load(&run.share_dir);
    let rows = match all.iter().rfind(|it| it.root == newest).or(all.first()) {
        Some(last) => last.find(&run.folder).and_then(|known| {
            head.last = Some(last.root);
            head.place = known.path.as_os_str().as_bytes().into();
            head.equals = (known.read.0 == last.root && head.group.is_none())
                .then_some((last.root, last.number));
            let rows = rows_of(&known.tree(&run.share_dir)?, None)?;
            head.origin = last.origin(known, numbered);
            Some(rows)
        }),
        None if is_by_another || run.share_dir.records().exists() => None,
        None => {
            let newest = run.version(newest).filter(|it| !is_an_older_copy(&run.folder, it));
            let rows = newest.as_ref().and_then(|it| rows_of(it, Some(&run.folder)));
            if rows.is_some() && rows == newest.and_then(|it| rows_of(&it, None)) {
                head.origin = Origin::Recorded;
            }
            head.is_main |= rows.as_ref().is_some_and(|it| !it.is_empty());
            rows
        }
    };
    head.equals.take_if(|_| rows.is_none());
    head.is_main |= head.equals.is_some();
    rows
}

/// By number, the stored versions after the one that release 0.5 last published from the folder.
///
/// That release's `get` wrote no record, and its versions left no traces with the group. So only
/// these versions can show that the folder fetched a change which was then taken back.
pub(super) fn later_versions(
    run: &Run,
    origin: Origin,
    numbered: &[(u64, Hash)],
) -> BTreeMap<u64, StoredVersion> {
    let later = numbered.iter().filter(|it| origin.fetched_after().is_some_and(|own| it.0 > own));
    later.filter_map(|&(number, root)| Some((number, run.version(root)?))).collect()
}

/// Whether `folder` has none of the very files that `version` serves from there, and one that differs
/// with no later date, as an edit would have.
fn is_an_older_copy(folder: &Path, version: &StoredVersion) -> bool {
    let mut has_older = false;
    for (path, _, copy) in version.files(0, |_, _| true).flatten() {
        let Some(copy) = copy.filter(|it| &*it.spot.site.folder == folder) else { continue };
        let Ok(status) = copy.status(&path) else { continue };
        if status.is_stamped(copy.spot.stamp) {
            return false;
        }
        let (now, then) = (Some(status.modified), copy.entry.attributes.modified);
        has_older |= now < then || (now == then && status.size != copy.entry.size);
    }
    has_older
}

/// With a `folder`, only the files that are served from it, unless all are.
pub(super) fn rows_of(tree: &StoredVersion, folder: Option<&Path>) -> Option<Edits> {
    let (mut all, mut own, mut has_others) = (Edits::new(), Edits::new(), false);
    for stored in tree.folders(0, |_, _| true) {
        let stored = stored.ok()?;
        for (position, row) in stored.folder.rows.iter().enumerate() {
            let (path, kind) = (stored.path.join(&row.name).ok()?, row.target.kind());
            let is_own =
                |it| stored.copy(position).is_some_and(|copy| &*copy.spot.site.folder == it);
            let rows = match kind.file() {
                None => &mut all,
                Some(_) if folder.is_none_or(is_own) => &mut own,
                Some(_) => {
                    has_others = true;
                    continue;
                }
            };
            rows.insert(path, Recorded::settled(Some(State::of(&kind))));
        }
    }
    own.extend(all.into_iter().filter(|_| !has_others));
    Some(own)
}

/// Where the trees are stored, which a `prune` must keep.
pub(in crate::library) fn places(share_dir: &ShareDir) -> Vec<Place> {
    let (mut places, mut seen) = (Vec::new(), Default::default());
    let known = load(share_dir).into_iter().flat_map(|it| it.folders);
    for tree in known.filter_map(|it| it.tree(share_dir)) {
        let folders = tree.folders(0, |_, address| address.is_new(&mut seen));
        places.extend(folders.flatten().flat_map(|folder| folder.places));
    }
    places
}

/// Drops what release 0.5 kept, if that knows no other folder than this one, which has a record now.
pub(super) fn retire(share_dir: &ShareDir, folder: &Path) -> Result<(), LibraryError> {
    match load(share_dir).first() {
        Some(it) if it.folders.len() == 1 && it.find(folder).is_some() => clear(share_dir),
        _ => Ok(()),
    }
}

pub(super) fn exist(share_dir: &ShareDir) -> bool {
    share_dir.dir.join("bases").exists()
}

pub(super) fn clear(share_dir: &ShareDir) -> Result<(), LibraryError> {
    ["bases", "pruned"].iter().try_for_each(|name| small_files::remove(&share_dir.dir.join(name)))
}

/// The last publication comes first. A file that is damaged has none.
fn load(share_dir: &ShareDir) -> Vec<Publication> {
    let decode = |bytes: &[u8]| {
        let (body, sum) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let (mut body, mut all) =
            (Reader(body.get(1..).filter(|_| blake3::hash(body) == *sum)?), vec![]);
        while !body.0.is_empty() {
            all.push(Publication::read(&mut body).ok()?);
        }
        Some(all)
    };
    small_files::read(&share_dir.dir.join("bases"), &FORMAT, decode)
        .ok()
        .flatten()
        .unwrap_or_default()
}

impl Publication {
    /// A folder is known by its time of birth, with its inode or its path. Not every disk keeps that time.
    fn find(&self, folder: &Path) -> Option<&KnownFolder> {
        let found = folder.metadata().ok()?;
        self.folders.iter().rfind(|it| {
            let is_here = it.path.canonicalize().is_ok_and(|it| it == folder);
            let born = found.created();
            born.map_or(is_here, |born| born == it.born && (is_here || it.inode == found.ino()))
        })
    }

    fn origin(&self, folder: &KnownFolder, numbered: &[(u64, Hash)]) -> Origin {
        let number_of = |root| numbered.iter().filter(|it| it.1 == root).map(|it| it.0).min();
        // A publication that release 0.5 took over from release 0.4 has the number 1.
        let devices_last = self.number.max(number_of(self.root).unwrap_or(0));
        let is_latest = self.folders.last().is_some_and(|it| std::ptr::eq(it, folder));
        let folders_last = number_of(folder.read.0).or(is_latest.then_some(devices_last));
        Origin::Release05 {
            folders_last: folders_last.map(|it| it.min(devices_last)),
            devices_last,
        }
    }

    fn read(body: &mut Reader) -> Result<Self, Truncated> {
        let (root, follows, _) = (Hash(body.array()?), body.u64()?, body.u8()?);
        (0..3).try_for_each(|_| read_tree(body).map(drop))?;
        let count = body.u8()?;
        let folder = |_| {
            let path = OsStr::from_bytes(body.text()?).into();
            let (inode, born, _) = (body.u64()?, Modified(body.i64()?), body.take(16)?);
            let (_, read, _) = (read_tree(body)?, read_tree(body)?, body.u8()?);
            let born = born.into();
            Ok(KnownFolder { path, inode, born, read })
        };
        let folders = (0..count).map(folder).collect::<Result<_, Truncated>>()?;
        Ok(Self { root, number: follows + 1, folders })
    }
}

impl KnownFolder {
    fn tree(&self, share_dir: &ShareDir) -> Option<StoredVersion> {
        StoredVersion::unnamed(share_dir.clone(), self.read.0, self.read.1?).ok()
    }
}

fn read_tree(body: &mut Reader) -> Result<(Hash, Option<Address>), Truncated> {
    let (root, has_address) = (Hash(body.array()?), body.u8()? != 0);
    Ok((root, has_address.then(|| Address::read(body)).transpose()?))
}
