//! The trees of what release 0.5 had read from each folder, which it kept in the library.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_model::Hash;

use super::layout::ShareDir;
use super::stored_folder::{Address, Place};
use super::stored_version::StoredVersion;
use super::{LibraryError, small_files};
use crate::Modified;
use crate::codec::{Format, Reader, Truncated};

const FORMAT: Format = Format { magic: *b"CNTDNBAS", version: 2 };

/// The last version that release 0.5 published, or one that it was about to.
pub struct Publication {
    pub root: Hash,
    pub number: u64,
    pub folders: Vec<KnownFolder>,
}

pub struct KnownFolder {
    pub path: PathBuf,
    inode: u64,
    born: SystemTime,
    pub read: (Hash, Option<Address>),
}

/// Where the trees are stored, which a `prune` must keep.
pub(crate) fn places(share_dir: &ShareDir) -> Vec<Place> {
    let (mut places, mut seen) = (Vec::new(), Default::default());
    let known = load(share_dir).into_iter().flat_map(|it| it.folders);
    for tree in known.filter_map(|it| it.tree(share_dir)) {
        let folders = tree.folders(0, |_, address| address.is_new(&mut seen));
        places.extend(folders.flatten().flat_map(|folder| folder.places));
    }
    places
}

/// Drops what release 0.5 kept, if that knows no other folder than this one, which has a record now.
pub fn retire(share_dir: &ShareDir, folder: &Path) -> Result<(), LibraryError> {
    match load(share_dir).first() {
        Some(it) if it.folders.len() == 1 && it.find(folder).is_some() => clear(share_dir),
        _ => Ok(()),
    }
}

pub fn exist(share_dir: &ShareDir) -> bool {
    share_dir.dir.join("bases").exists()
}

pub fn clear(share_dir: &ShareDir) -> Result<(), LibraryError> {
    ["bases", "pruned"].iter().try_for_each(|name| small_files::remove(&share_dir.dir.join(name)))
}

/// The last publication comes first. A file that is damaged has none.
pub fn load(share_dir: &ShareDir) -> Vec<Publication> {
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
    pub fn find(&self, folder: &Path) -> Option<&KnownFolder> {
        let found = folder.metadata().ok()?;
        self.folders.iter().rfind(|it| {
            let is_here = it.path.canonicalize().is_ok_and(|it| it == folder);
            let born = found.created();
            born.map_or(is_here, |born| born == it.born && (is_here || it.inode == found.ino()))
        })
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
    pub fn tree(&self, share_dir: &ShareDir) -> Option<StoredVersion> {
        StoredVersion::unnamed(share_dir.clone(), self.read.0, self.read.1?).ok()
    }
}

fn read_tree(body: &mut Reader) -> Result<(Hash, Option<Address>), Truncated> {
    let (root, has_address) = (Hash(body.array()?), body.u8()? != 0);
    Ok((root, has_address.then(|| Address::read(body)).transpose()?))
}
