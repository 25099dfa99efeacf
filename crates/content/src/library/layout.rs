//! Where the library keeps what.
//!
//! ```text
//! key                          the secret behind the salts of what this device shares
//! shares/NAME/lock             held while NAME is shared or adopted
//! shares/NAME/ROOT.version     where the version's top folder is
//! shares/NAME/ROOT.mirrored    from release 0.5: the same as a mirror had it, before it shared that root
//! shares/NAME/ROOT.displaced   the same as it was before a run that has not published it
//! shares/NAME/N.folders        the folders that one run changed, and where their files are
//! shares/NAME/N.trees          the trees of the files that one run hashed
//! shares/NAME/latest           the root whose hashes the next run reuses
//! shares/NAME/inventory        where this device has the files that it mirrors, by hash
//! shares/NAME/completed        the last version that it completed as a mirror
//! shares/NAME/records/ID/      the record of a shared folder that cannot be written
//! shares/NAME/bases            what release 0.5 had read from each folder
//! shares/NAME/mounts           the disks that were mounted on its folder or inside it
//! shares/NAME/peaks            its largest versions of the last week
//! shares/NAME/recent/HASH      the plain bytes of a file that keeps changing
//! shares/NAME/withdrawn/...    one note for each withdrawn file
//! bound/ID-ROOT                the NAME that serves this version of this share
//! bound/ID-newest              the newest of those roots
//! ../mirrors/NAME/             the store: what this device has fetched of NAME as a mirror
//! ../stores/NAME               names a folder in that one, if that is the store instead
//! ```

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use countdown_model::{Hash, Name, ShareId};
use parking_lot::{Mutex, RwLock};

use super::LibraryError;
use super::copy::FileCopy;
use super::inventory::Inventory;
use super::small_files::{is_draft, names_in, read, remove, write};
use crate::codec::Format;

const KEY: Format = Format { magic: *b"CNTDNKEY", version: 1 };
const POINTER: Format = Format { magic: *b"CNTDNPTR", version: 1 };
/// As many as the kernel follows.
const MOST_LINKS: usize = 40;
/// The folder beside a library in which a mirror keeps what it fetches, by the share's name.
pub const STORES: &str = "mirrors";
/// An empty file in that folder. It tells other devices what the folder is, wherever they find it.
pub const STORES_MARK: &str = ".countdown-mirror";

/// The trees of files' hashes.
pub(super) const TREES: Packs =
    Packs { suffix: ".trees", format: Format { magic: *b"CNTDNTRE", version: 1 } };
/// The heads and chunks of folders.
pub(super) const FOLDERS: Packs =
    Packs { suffix: ".folders", format: Format { magic: *b"CNTDNDIR", version: 1 } };

/// A kind of numbered file, of which a run writes at most one.
pub struct Packs {
    suffix: &'static str,
    pub format: Format,
}

pub struct Layout {
    dir: PathBuf,
    /// The folder above the library's name.
    home: Arc<Path>,
    shares: Mutex<HashMap<Name, ShareDir>>,
}

/// The folder of one share.
#[derive(Clone)]
pub struct ShareDir {
    pub name: Name,
    pub dir: PathBuf,
    pub inventory: Arc<Inventory>,
    home: Arc<Path>,
    listed: Arc<Listed>,
}

/// What a library has learned by listing a share's folder. That has files of every version, so it is done once.
#[derive(Default)]
struct Listed {
    has_removed_drafts: AtomicBool,
    /// By suffix, the number that the last new pack got.
    last_packs: Mutex<HashMap<&'static str, u32>>,
}

/// Tells which packs of trees a share has. It looks for each once.
pub struct TreePacks {
    share_dir: ShareDir,
    known: RwLock<HashMap<u32, bool>>,
}

impl TreePacks {
    /// Whether the tree of `copy` is there, if it needs one.
    pub fn have_tree_of(&self, copy: &FileCopy) -> bool {
        copy.tree_bytes() == 0 || self.has(copy.spot.pack)
    }

    fn has(&self, number: u32) -> bool {
        let known = self.known.read().get(&number).copied();
        let look = || self.share_dir.pack(&TREES, number).exists();
        known.unwrap_or_else(|| *self.known.write().entry(number).or_insert_with(look))
    }
}

impl Layout {
    pub fn create(dir: &Path) -> Result<Self, LibraryError> {
        create_dir(&dir.join("shares"))?;
        create_dir(&dir.join("bound"))?;
        // Beside the library's name, as either may be a link to another disk.
        let home = std::path::absolute(dir).map_err(LibraryError::store(dir))?;
        let home = home.with_file_name("").into();
        let dir = dir.canonicalize().map_err(LibraryError::store(dir))?;
        Ok(Self { dir, home, shares: Mutex::default() })
    }

    pub fn lies_within(&self, folder: &Path) -> bool {
        self.dir.starts_with(folder)
    }

    /// Drawn by whichever process first needs it.
    pub fn key(&self) -> Result<[u8; 32], LibraryError> {
        let path = self.dir.join("key");
        let _alone = lock(&self.dir)?;
        if let Some(key) = read(&path, &KEY, |key| key.try_into().ok())? {
            return Ok(key);
        }
        let mut key = [0; 32];
        getrandom::fill(&mut key).map_err(LibraryError::store(&path))?;
        write(&path, &KEY, &key).map(|()| key)
    }

    pub fn share_dir(&self, name: &Name) -> ShareDir {
        let new = || {
            let dir = self.dir.join("shares").join(name.as_str());
            let (inventory, home) =
                (Inventory::new(dir.join("inventory")).into(), self.home.clone());
            ShareDir { name: name.clone(), dir, inventory, home, listed: Arc::default() }
        };
        self.shares.lock().entry(name.clone()).or_insert_with(new).clone()
    }

    /// The folder of all shares' stores, as it is now reached without links.
    pub fn stores(&self) -> PathBuf {
        resolved(&self.home.join(STORES))
    }

    pub fn share_dirs(&self) -> Result<Vec<ShareDir>, LibraryError> {
        let names = names_in(&self.dir.join("shares"))?;
        Ok(names.iter().filter_map(|name| Some(self.share_dir(&name.parse().ok()?))).collect())
    }

    pub fn bind(&self, share: ShareId, root: Hash, name: &Name) -> Result<(), LibraryError> {
        self.bind_earlier(share, root, name)?;
        write(&self.binding(share, "newest"), &POINTER, &root.0)
    }

    pub fn set_newest(&self, share: ShareId, root: Hash) -> Result<(), LibraryError> {
        match self.newest(share) {
            Ok(Some(newest)) if newest == root => Ok(()),
            _ => write(&self.binding(share, "newest"), &POINTER, &root.0),
        }
    }

    /// Leaves the newest version as it is.
    pub fn bind_earlier(
        &self,
        share: ShareId,
        root: Hash,
        name: &Name,
    ) -> Result<(), LibraryError> {
        write(&self.binding(share, root), &POINTER, name.as_str().as_bytes())
    }

    pub fn bound(&self, share: ShareId, root: Hash) -> Result<Option<ShareDir>, LibraryError> {
        let share_dir =
            |name: &[u8]| Some(self.share_dir(&str::from_utf8(name).ok()?.parse().ok()?));
        read(&self.binding(share, root), &POINTER, share_dir)
    }

    pub fn newest(&self, share: ShareId) -> Result<Option<Hash>, LibraryError> {
        read_root(&self.binding(share, "newest"))
    }

    /// The versions that are bound to `share`. Looks at every binding.
    pub fn roots(&self, share: ShareId) -> Result<Vec<Hash>, LibraryError> {
        let (names, prefix) = (names_in(&self.dir.join("bound"))?, format!("{share}-"));
        Ok(names.iter().filter_map(|name| name.strip_prefix(&prefix)?.parse().ok()).collect())
    }

    /// The versions that are bound to any share.
    pub fn bound_roots(&self) -> Result<HashSet<Hash>, LibraryError> {
        Ok(self.bindings()?.into_iter().map(|(_, root)| root).collect())
    }

    pub fn bindings(&self) -> Result<Vec<(ShareId, Hash)>, LibraryError> {
        let parse = |name: &String| {
            let (share, root) = name.split_once('-')?;
            share.parse().ok().zip(root.parse().ok())
        };
        Ok(names_in(&self.dir.join("bound"))?.iter().filter_map(parse).collect())
    }

    /// Durably ends the bindings of `roots` to `share`, if there are any.
    pub fn unbind(&self, share: ShareId, roots: &[Hash]) -> Result<(), LibraryError> {
        if self.newest(share).ok().flatten().is_some_and(|newest| roots.contains(&newest)) {
            remove(&self.binding(share, "newest"))?;
        }
        roots.iter().try_for_each(|root| remove(&self.binding(share, root)))?;
        let bound = self.dir.join("bound");
        File::open(&bound).and_then(|dir| dir.sync_all()).map_err(LibraryError::store(&bound))
    }

    /// A share that `root` is bound to. Looks at every binding.
    pub fn share_of(&self, root: Hash) -> Result<Option<ShareId>, LibraryError> {
        let (names, suffix) = (names_in(&self.dir.join("bound"))?, format!("-{root}"));
        Ok(names.iter().find_map(|name| name.strip_suffix(&suffix)?.parse().ok()))
    }

    fn binding(&self, share: ShareId, version: impl std::fmt::Display) -> PathBuf {
        self.dir.join(format!("bound/{share}-{version}"))
    }
}

impl ShareDir {
    /// What salts the folders that this device makes for the share, given the library's `key`.
    pub fn secret(&self, key: &[u8; 32]) -> [u8; 32] {
        blake3::keyed_hash(key, self.name.as_str().as_bytes()).into()
    }

    /// The share's store, as it is now reached without links.
    pub fn store(&self) -> PathBuf {
        resolved(&store_in(&self.home, &self.name))
    }

    /// Has the inventory show what other processes have done.
    pub fn refresh(&self) -> Result<(), LibraryError> {
        self.inventory.refresh(&self.store())
    }

    /// Waits for other writers, and the first time removes what a killed one left. Held until the file is dropped.
    /// Every draft in the share's folder must be written under it, or it is taken for such a leftover.
    pub fn lock(&self) -> Result<File, LibraryError> {
        create_dir(&self.withdrawn())?;
        let held = lock(&self.dir)?;
        if !self.listed.has_removed_drafts.swap(true, Relaxed) {
            self.remove_drafts()?;
        }
        Ok(held)
    }

    /// Call it under the lock.
    pub(super) fn remove_drafts(&self) -> Result<(), LibraryError> {
        for draft in names_in(&self.dir)?.iter().filter(|name| is_draft(name)) {
            fs::remove_file(self.dir.join(draft)).map_err(LibraryError::store(&self.dir))?;
        }
        Ok(())
    }

    pub fn version(&self, root: Hash) -> PathBuf {
        self.dir.join(format!("{root}.version"))
    }

    pub fn mirrored(&self, root: Hash) -> PathBuf {
        self.dir.join(format!("{root}.mirrored"))
    }

    pub fn displaced(&self, root: Hash) -> PathBuf {
        self.dir.join(format!("{root}.displaced"))
    }

    /// Call it before a run points the version's record at another folder. That run may be refused,
    /// and its folder be an old copy that is soon unplugged. The first record that is kept stays.
    pub fn keep_displaced(&self, root: Hash) -> Result<(), LibraryError> {
        let kept = &self.displaced(root);
        // A record that cannot be read leads to no file.
        let (false, Ok(record)) = (kept.exists(), fs::read(self.version(root))) else {
            return Ok(());
        };
        countdown_host::files::replace(kept, &record).map_err(LibraryError::store(kept))
    }

    pub fn clear_displaced(&self, root: Hash) -> Result<(), LibraryError> {
        remove(&self.displaced(root))
    }

    pub fn clear_mirrored(&self, root: Hash) -> Result<(), LibraryError> {
        remove(&self.mirrored(root))
    }

    /// The versions that are stored, bound or not.
    pub fn versions(&self) -> Result<Vec<Hash>, LibraryError> {
        let root = |name: &String| name.strip_suffix(".version")?.parse().ok();
        Ok(names_in(&self.dir)?.iter().filter_map(root).collect())
    }

    pub fn pack(&self, kind: &Packs, number: u32) -> PathBuf {
        self.dir.join(format!("{number}{}", kind.suffix))
    }

    /// The numbers of its packs, sorted.
    pub fn packs(&self, kind: &Packs) -> Result<Vec<u32>, LibraryError> {
        let number = |name: &String| name.strip_suffix(kind.suffix)?.parse().ok();
        let mut packs: Vec<u32> = names_in(&self.dir)?.iter().filter_map(number).collect();
        packs.sort_unstable();
        Ok(packs)
    }

    /// A number that no pack has. Call it under the lock.
    pub(super) fn next_pack(&self, kind: &Packs) -> Result<u32, LibraryError> {
        let mut last_packs = self.listed.last_packs.lock();
        let mut number = match last_packs.get(kind.suffix) {
            Some(last) => *last,
            None => self.packs(kind)?.last().copied().unwrap_or(0),
        };
        let is_taken = |number| self.pack(kind, number).try_exists();
        while number < u32::MAX && is_taken(number).map_err(LibraryError::store(&self.dir))? {
            number += 1;
        }
        last_packs.insert(kind.suffix, number);
        Ok(number)
    }

    pub fn tree_packs(&self) -> TreePacks {
        TreePacks { share_dir: self.clone(), known: RwLock::default() }
    }

    pub fn withdrawn(&self) -> PathBuf {
        self.dir.join("withdrawn")
    }

    /// It exists once a release with such records has published the share from this library.
    pub fn records(&self) -> PathBuf {
        self.dir.join("records")
    }

    pub fn peaks(&self) -> PathBuf {
        self.dir.join("peaks")
    }

    pub fn mounts(&self) -> PathBuf {
        self.dir.join("mounts")
    }

    pub fn latest(&self) -> Result<Option<Hash>, LibraryError> {
        read_root(&self.dir.join("latest"))
    }

    /// The last version that this device completed as a mirror, and whether with all its paths.
    pub fn completed(&self) -> Option<(Hash, bool)> {
        let parse = |body: &[u8]| Some((Hash(*body.first_chunk()?), body[32..] == [1]));
        read(&self.dir.join("completed"), &POINTER, parse).ok()?
    }

    pub fn set_completed(&self, root: Hash, has_all: bool) -> Result<(), LibraryError> {
        if self.completed() == Some((root, has_all)) {
            return Ok(());
        }
        let _alone = self.lock()?;
        write(&self.dir.join("completed"), &POINTER, &[&root.0[..], &[has_all.into()]].concat())
    }

    pub fn clear_completed(&self) -> Result<(), LibraryError> {
        remove(&self.dir.join("completed"))
    }

    pub fn clear_latest(&self) -> Result<(), LibraryError> {
        remove(&self.dir.join("latest"))
    }

    pub fn set_latest(&self, root: Hash) -> Result<(), LibraryError> {
        write(&self.dir.join("latest"), &POINTER, &root.0)
    }
}

/// The store that `home` uses for the share `name`. It need not exist.
pub(super) fn store_in(home: &Path, name: &Name) -> PathBuf {
    let place = home.join(STORES).join(name.as_str());
    let choice = fs::read_to_string(store_choice(home, name)).unwrap_or_default();
    if choice.is_empty() { place } else { place.join(choice) }
}

/// The file that names that store, if it is a folder inside `mirrors/NAME`.
pub(super) fn store_choice(home: &Path, name: &Name) -> PathBuf {
    home.join("stores").join(name.as_str())
}

/// Whether `folder` has the stores of some device. Those of releases before 0.5 have no mark.
pub fn has_stores(folder: &Path) -> bool {
    folder.join(STORES_MARK).exists()
        || (folder.ends_with(STORES) && folder.with_file_name("library/bound").exists())
}

/// `path` without links, as far as it exists. So a store's is the same while its disk is away.
fn resolved(path: &Path) -> PathBuf {
    let (mut path, mut rest) = (path.to_owned(), Vec::new());
    let mut links = 0..MOST_LINKS;
    loop {
        if let Ok(found) = path.canonicalize() {
            path = found;
            break;
        }
        match (path.read_link(), path.file_name()) {
            (Ok(target), _) if links.next().is_some() => path = path.with_file_name(target),
            (_, Some(name)) => {
                rest.push(name.to_owned());
                path.pop();
            }
            _ => break,
        }
    }
    path.extend(rest.iter().rev());
    path
}

fn read_root(path: &Path) -> Result<Option<Hash>, LibraryError> {
    read(path, &POINTER, |root| root.try_into().ok().map(Hash))
}

fn lock(dir: &Path) -> Result<File, LibraryError> {
    let path = dir.join("lock");
    File::create(&path)
        .and_then(|file| file.lock().map(|()| file))
        .map_err(LibraryError::store(&path))
}

fn create_dir(dir: &Path) -> Result<(), LibraryError> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(LibraryError::store(dir))
}
