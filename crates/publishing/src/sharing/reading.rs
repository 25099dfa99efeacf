//! What a run has read from a folder, and how that is laid over a stored version.
//!
//! Folders that were read whole are stored once. The others stay open: those on the way to the
//! run's paths, and those above a path that is kept. The version that the reading is laid over gives
//! them the rest of their rows.

use std::collections::{BTreeSet, HashMap};

use countdown_content::store::{
    Address, Below, Fault, Folder, FolderRef, FolderWriter, Held, Item, Row, Scan, ShareDir,
    StoredFolder, StoredVersion, Target,
};
use countdown_content::{LibraryError, Modified};
use countdown_model::{Hash, Scope, SharePath};
use rustix::fs::FileType;

/// Stores the folders of one run.
pub(super) struct Builder<'a> {
    share_dir: &'a ShareDir,
    secret: [u8; 32],
    pub writer: FolderWriter,
    pub damage: Damage,
}

/// A damaged record does not tell whether the folders below it have a name index.
#[derive(Default)]
pub(super) struct Damage {
    /// They are taken for those of release 0.7 or an earlier one, which have none.
    pub presumes_old: bool,
    /// Some folder lies below such a record.
    pub hides_a_folder: bool,
    /// A damaged folder of such a release has come to its hash again.
    pub has_mended_old: bool,
}

pub(super) struct Reading<'a> {
    only: &'a Scope,
    /// These stay as they were, and the scan lacks them. So does all in them that is not dropped.
    kept: &'a BTreeSet<SharePath>,
    open: HashMap<SharePath, OpenFolder>,
}

/// The top folder of a tree that is stored.
#[derive(Clone, Copy)]
pub(super) struct Top {
    pub root: Hash,
    pub address: Address,
}

#[derive(Default)]
pub(super) struct OpenFolder {
    pub modified: Option<Modified>,
    /// All that was read in it, but for `below`.
    pub rows: Vec<(Row, Held)>,
    /// The open folders in it, and how each is spelled.
    pub below: Vec<(SharePath, String)>,
}

/// The folders that are stored, until the folder above takes them.
type Done = HashMap<SharePath, (FolderRef, Address)>;

impl<'a> Builder<'a> {
    pub fn new(share_dir: &'a ShareDir, key: &[u8; 32]) -> Result<Self, LibraryError> {
        let secret = share_dir.secret(key);
        Ok(Self {
            share_dir,
            secret,
            writer: FolderWriter::new(share_dir)?,
            damage: Damage::default(),
        })
    }

    /// Stores a tree, of whose folders each precedes those in it.
    pub fn store(
        &mut self,
        planned: Vec<(SharePath, OpenFolder)>,
        earlier: Option<&StoredVersion>,
    ) -> Result<Top, LibraryError> {
        let mut done = Done::new();
        for (path, OpenFolder { modified, mut rows, below }) in planned.into_iter().rev() {
            for (child, spelled) in below {
                rows.extend(folder_row(&child, &spelled, &mut done));
            }
            let stored = self.add(&path, modified, rows, earlier)?;
            done.insert(path, stored);
        }
        let (top, address) = done[&SharePath::root()];
        Ok(Top { root: Hash(top.value()), address })
    }

    /// Stores only what `earlier` lacks.
    fn add(
        &mut self,
        path: &SharePath,
        modified: Option<Modified>,
        mut rows: Vec<(Row, Held)>,
        earlier: Option<&StoredVersion>,
    ) -> Result<(FolderRef, Address), LibraryError> {
        rows.sort_by(|(one, _), (other, _)| one.name.cmp(&other.name));
        let (rows, held): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let folder = Folder::keyed(&self.secret, path, modified, rows)
            .unindexed_if(|old| earlier.is_some_and(|it| self.damage.takes_for_old(it, path, old)));
        let earlier = earlier.and_then(|earlier| earlier.folder(path).ok()?);
        Ok((folder.reference(), self.writer.add(&folder, &held, earlier)?))
    }
}

impl Damage {
    /// Whether `earlier` has `old`, a folder with no name index, at `path`.
    fn takes_for_old(
        &mut self,
        earlier: &StoredVersion,
        path: &SharePath,
        old: &FolderRef,
    ) -> bool {
        let Ok(is_old) = earlier.has_folder(path, old) else {
            self.hides_a_folder = true;
            return self.presumes_old;
        };
        self.has_mended_old |= is_old && self.presumes_old && earlier.folder(path).is_err();
        is_old
    }
}

impl<'a> Reading<'a> {
    /// Of a `scan` whose files are hashed.
    pub fn of_scan(
        scan: &Scan,
        only: &'a Scope,
        kept: &'a BTreeSet<SharePath>,
        earlier: Option<&StoredVersion>,
        builder: &mut Builder,
    ) -> Result<Self, LibraryError> {
        let above_kept = folders_above(kept);
        let (mut open, mut done) = (HashMap::new(), Done::new());
        for scanned in scan.folders.iter().rev() {
            let (path, modified) = (&scanned.path, Some(scanned.modified));
            let (is_whole, mut folder) = (only.covers(path), OpenFolder::default());
            for item in &scanned.items {
                if item.status.kind == FileType::Directory && open.contains_key(&item.path) {
                    folder.below.push((item.path.clone(), item.spelled().into()));
                } else {
                    folder.rows.extend(row_of(item, &mut done));
                }
            }
            if path.is_root() || !is_whole || above_kept.contains(path.as_str()) {
                open.insert(path.clone(), OpenFolder { modified, ..folder });
            } else {
                done.insert(path.clone(), builder.add(path, modified, folder.rows, earlier)?);
            }
        }
        Ok(Self { only, kept, open })
    }

    /// Whether it leaves nothing of what it is laid over.
    pub fn is_whole(&self) -> bool {
        self.only.covers(&SharePath::root()) && self.kept.is_empty()
    }

    /// Stores the tree that has what was read, and all else but `dropped` as `earlier` has it.
    pub fn lay_over(
        &self,
        earlier: Option<&StoredVersion>,
        dropped: &BTreeSet<SharePath>,
        builder: &mut Builder,
    ) -> Result<Top, LibraryError> {
        let planned = self.plan(earlier, dropped);
        let planned = planned.map_err(|it| LibraryError::unusable(&builder.share_dir.dir, it))?;
        builder.store(planned, earlier)
    }

    /// The folders that have to be made anew. Each precedes those in it.
    fn plan(
        &self,
        earlier: Option<&StoredVersion>,
        dropped: &BTreeSet<SharePath>,
    ) -> Result<Vec<(SharePath, OpenFolder)>, Fault> {
        let (above_dropped, not_read) = (folders_above(dropped), OpenFolder::default());
        let (mut planned, mut waiting) = (Vec::new(), vec![SharePath::root()]);
        while let Some(path) = waiting.pop() {
            let read = self.open.get(&path).unwrap_or(&not_read);
            let old = match earlier.filter(|_| !self.is_whole()) {
                Some(earlier) => earlier.folder(&path)?,
                None => None,
            };
            let modified = read.modified.or(old.and_then(|old| old.folder.modified));
            let (mut rows, mut below) = (read.rows.clone(), read.below.clone());
            for (row, held) in rows_of(old) {
                let child = path.join(&row.name)?;
                let was_read = self.open.contains_key(&child)
                    || (self.only.covers(&child) && !self.kept.contains(&child));
                if was_read || dropped.contains(&child) {
                    continue;
                }
                let leads_to_a_change = above_dropped.contains(child.as_str())
                    || (self.only.reveals(&child) && !self.only.covers(&child));
                if row.target.is_folder() && leads_to_a_change {
                    below.push((child, row.spelled().into()));
                } else {
                    rows.push((row.clone(), held.clone()));
                }
            }
            waiting.extend(below.iter().map(|(child, _)| child.clone()));
            planned.push((path, OpenFolder { modified, rows, below }));
        }
        Ok(planned)
    }
}

fn rows_of(folder: Option<&StoredFolder>) -> impl Iterator<Item = (&Row, &Held)> {
    folder.into_iter().flat_map(|it| it.folder.rows.iter().zip(&it.held))
}

fn folders_above(paths: &BTreeSet<SharePath>) -> BTreeSet<&str> {
    paths.iter().flat_map(|path| path.lineage().filter(|it| *it != path.as_str())).collect()
}

/// `None` for what has gone, or could not be read.
fn row_of(item: &Item, done: &mut Done) -> Option<(Row, Held)> {
    let (target, held) = match item.status.kind {
        FileType::Directory => return folder_row(&item.path, item.spelled(), done),
        FileType::Symlink => (Target::Link(item.link.clone()?), Held::Nothing),
        _ => item.copy.as_ref().map(|it| (Target::File(it.entry), Held::File(it.spot.clone())))?,
    };
    Some((Row::new(item.path.name(), item.spelled(), target), held))
}

fn folder_row(path: &SharePath, spelled: &str, done: &mut Done) -> Option<(Row, Held)> {
    let (folder, address) = done.remove(path)?;
    let row = Row::new(path.name(), spelled, Target::Folder(folder.into()));
    Some((row, Held::Folder(Below::new(address))))
}
