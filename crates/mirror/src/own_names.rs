//! What a mirror has made in a share's store. The store may lie on a disk that its user also uses, in a
//! folder that was there before. Nothing else in it is deleted, changed, linked to or counted.
//!
//! ```text
//! countdown-objects/ab/HASH                the files that it has fetched, each once
//! .countdown-store/manifests/, number      see `names.rs`
//! .countdown-store/ROOT                    an empty file for each version that the store has had files for
//! .countdown-store/of-DEVICE-SHARE-INODE   whose store it is
//! .countdown-store/home                    see `groups.rs`
//! .countdown-store/no-tree                 a `newest` in the store is the user's. See `old_tree.rs`
//! ROOT/                                    from release 0.5: what was fetched for that version
//! ```

use std::cell::OnceCell;
use std::collections::HashSet;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::{Library, LibraryError, OBJECTS, STORES, STORES_MARK};
use countdown_host::{deep, durable};
use countdown_model::{GroupId, Hash, Name};
use countdown_wire::Home;

use crate::copying::{DRAFT, link_all};
use crate::disks::{is_mount_point, names_in};
use crate::tree_names::{self, NOTE, TREE, is_of_tree, label};

/// A draft's name in releases before 0.5.
const OLD_DRAFT: &str = "draft";
const MARKS: &str = ".countdown-store";
const KEEPER: &str = "of-";
const NO_TREE: &str = "no-tree";
/// How the names of the folders begin that say which group a store was compared with.
pub(crate) const KNOWN_TO: &str = "known to ";

/// One device's part of the folder that it has as a share's store. The folder need not exist.
pub(crate) struct OwnNames {
    home: Home,
    share: Name,
    /// As the home names it.
    pub place: PathBuf,
    /// Without links, if it exists.
    pub store: PathBuf,
    /// The versions' folders that were its own with no mark, when that was first asked. A full disk
    /// takes no mark, and a deletion takes the records that showed it.
    unmarked: OnceCell<HashSet<Hash>>,
}

impl OwnNames {
    pub fn new(home: &Home, share: &Name, place: PathBuf) -> Self {
        let store = place.canonicalize().unwrap_or_else(|_| place.clone());
        Self { home: home.clone(), share: share.clone(), place, store, unmarked: OnceCell::new() }
    }

    /// The entries of the store that this device has made, but for its marks and its note.
    pub fn list(&self) -> io::Result<Vec<PathBuf>> {
        if self.is_kept_by_another()? { Ok(Vec::new()) } else { self.entries() }
    }

    /// The same, whoever keeps the store.
    fn entries(&self) -> io::Result<Vec<PathBuf>> {
        let (marked, unmarked) = (self.marked()?, self.unmarked()?);
        let has_tree = self.has_own_tree()?;
        let is_own = |name: &String| match name.parse::<Hash>() {
            Ok(root) => marked.contains(&root) || unmarked.contains(&root),
            Err(_) if is_of_tree(name) => has_tree,
            Err(_) => name == OBJECTS || is_known_to(name) || is_draft(name, DRAFT),
        };
        Ok(names_in(&self.store)?
            .into_iter()
            .filter(is_own)
            .map(|it| self.store.join(it))
            .collect())
    }

    /// [`deep::walk`] through [`Self::list`], but for an old tree's label, which is no content.
    pub fn walk(
        &self,
        mut visit: impl FnMut(&Path, &Metadata) -> io::Result<bool>,
    ) -> io::Result<()> {
        let is_label = |it: &PathBuf| it.file_name().and_then(|it| label(it.to_str()?)).is_some();
        let own =
            HashSet::<PathBuf>::from_iter(self.list()?.into_iter().filter(|it| !is_label(it)));
        deep::walk(&self.store, |path, found| {
            Ok((path.parent() != Some(&self.store) || own.contains(path)) && visit(path, found)?)
        })
    }

    pub fn marks(&self) -> PathBuf {
        self.store.join(MARKS)
    }

    pub fn objects(&self) -> PathBuf {
        self.store.join(OBJECTS)
    }

    /// The versions' folders that an earlier release of this device has made.
    pub fn old_folders(&self) -> io::Result<Vec<(Hash, PathBuf)>> {
        let with_root = |it: PathBuf| Some((it.file_name()?.to_str()?.parse().ok()?, it));
        Ok(self.list()?.into_iter().filter_map(with_root).collect())
    }

    /// The versions that the store may have files for, whatever the library knows.
    pub fn versions(&self) -> io::Result<HashSet<Hash>> {
        Ok(&self.marked()? | &roots_in(&self.store)?)
    }

    pub fn has_version(&self, root: Hash) -> bool {
        [self.store.join(MARKS), self.store.clone()]
            .iter()
            .any(|it| it.join(root.to_string()).exists())
    }

    /// No file may be fetched for the version `root` until this has succeeded.
    pub fn mark_version(&self, root: Hash) -> io::Result<()> {
        fs::create_dir_all(self.store.join(MARKS))?;
        File::create(self.store.join(MARKS).join(root.to_string())).map(drop)
    }

    /// Removes the marks of the versions that `is_gone`, unless an old folder still needs its mark.
    pub fn unmark(&self, is_gone: impl Fn(Hash) -> bool) -> io::Result<()> {
        for name in self.marked()?.into_iter().filter(|it| is_gone(*it)).map(|it| it.to_string()) {
            if !self.store.join(&name).exists() {
                fs::remove_file(self.store.join(MARKS).join(name)).ok();
            }
        }
        Ok(())
    }

    pub fn is_anothers(&self) -> bool {
        self.is_kept_by_another().unwrap_or(true)
    }

    fn is_kept_by_another(&self) -> io::Result<bool> {
        Ok(self.is_another_groups() || self.other_keeper()?.is_some())
    }

    pub fn is_another_devices(&self) -> bool {
        !matches!(self.other_keeper(), Ok(None))
    }

    pub fn is_another_groups(&self) -> bool {
        group_of_store(self).is_some_and(|it| Some(it) != group_of_home(&self.home))
    }

    /// Whether it is a later group's store, inside the first one.
    pub fn is_nested(&self) -> bool {
        self.place != self.top().join(self.share.as_str())
    }

    /// What its user would delete to free the store, as the home names it. Nothing if it has no files.
    pub fn to_delete(&self) -> Vec<PathBuf> {
        let has_files = |it: &PathBuf| it.read_dir().is_ok_and(|mut it| it.next().is_some());
        let mut folders = self.entries().unwrap_or_default();
        folders.retain(has_files);
        folders.sort();
        if folders.is_empty() {
            return folders;
        } else if self.is_nested() {
            return vec![self.place.clone()];
        }
        // The folder may also have its user's files, and the stores of later groups.
        let names = folders.iter().filter_map(|it| it.file_name()).chain([MARKS.as_ref()]);
        names.map(|it| self.place.join(it)).collect()
    }

    /// Durably gives the store `next` this one's files and marks, but for the mark `left_out`. An old tree stays.
    pub fn link_into(&self, next: &Self, left_out: &str) -> io::Result<()> {
        let mut entries = self.entries()?;
        entries.retain(|it| {
            let name = it.file_name().unwrap_or_default().to_string_lossy();
            it.is_dir() && !is_of_tree(&name)
        });
        link_all(&entries, &next.store, true)?;
        let marks = names_in(&self.marks())?.into_iter();
        let marks = marks.filter(|it| it != left_out && !it.starts_with(KEEPER));
        // They show the store to be made, so they come last and at once. Manifests are changed in place.
        let draft = next.store.join(DRAFT);
        crate::copying::remove(&draft)?;
        link_all(&Vec::from_iter(marks.map(|it| self.marks().join(it))), &draft, false)?;
        for root in self.unmarked()? {
            File::create(draft.join(root.to_string()))?;
        }
        if next.marks().exists() {
            // The home has come back to this group, with versions that the store has not had.
            for root in roots_in(&draft)? {
                next.mark_version(root)?;
            }
            fs::remove_dir_all(draft)?;
        } else {
            fs::rename(draft, next.marks())?;
            next.mark_as_treeless();
        }
        durable::sync_path(&next.marks())
    }

    /// The entries that are named as a version's folder, and are not known to be this device's.
    pub fn doubtful(&self) -> io::Result<Vec<PathBuf>> {
        let roots = &(&roots_in(&self.store)? - &self.marked()?) - self.unmarked()?;
        Ok(roots.iter().map(|it| self.store.join(it.to_string())).collect())
    }

    pub fn has_files(&self) -> io::Result<bool> {
        let mut has_files = false;
        self.walk(|_, found| {
            has_files |= !found.is_dir();
            Ok(!has_files)
        })?;
        Ok(has_files)
    }

    /// Call it before making or changing anything in the store for the version `root`.
    /// Refuses if that is another device's.
    pub fn claim(&self, root: Hash) -> io::Result<()> {
        let (folder, marks) = (self.store.join(root.to_string()), self.store.join(MARKS));
        self.require_no_other_keeper()?;
        if !marks.exists() {
            fs::create_dir_all(&self.store)?;
            // Only a mirror of this share names a folder so.
            let has_tree =
                self.store.join(TREE).exists() && (folder.is_dir() || self.has_own_tree()?);
            if !has_tree {
                tree_names::set_aside_if_alone(&self.store, is_known_to)?;
            }
            // A full disk gets the marks later.
            if self.write_marks().is_ok() && !has_tree {
                self.mark_as_treeless();
            }
        }
        tree_names::leave_note(&self.store);
        File::create_new(marks.join(root.to_string())).ok();
        File::create_new(self.top().join(STORES_MARK)).ok();
        if self.own_keeper().and_then(File::create).is_ok() {
            // Those would let their devices in again after the next mount.
            self.keepers()?.1.iter().for_each(|mark| drop(fs::remove_file(mark)));
        }
        self.record_group();
        // Two may have begun at once.
        self.require_no_other_keeper()
    }

    /// Keeps copies of this home from changing the store once they are in another group.
    pub fn record_group(&self) {
        if let Some(group) = group_of_home(&self.home) {
            give(self, group);
        }
    }

    /// Call it before deleting the records or folders that show what is this device's.
    pub fn mark(&self) -> io::Result<()> {
        let has_tree = || self.store.join(TREE).exists() && self.lies_in_a_home();
        if !self.is_kept_by_another()? && (!self.unmarked()?.is_empty() || has_tree()) {
            // A full disk must still be freed.
            self.write_marks().ok();
        }
        Ok(())
    }

    /// Call it after a deletion. Without `staying` versions, and if nothing is left, no mark stays.
    pub fn tidy(&self, staying: Option<&HashSet<Hash>>) -> io::Result<()> {
        if self.is_kept_by_another()? {
            return Ok(());
        }
        let (marks, own) = (self.store.join(MARKS), self.list()?);
        for folder in self.doubtful()? {
            tracing::warn!("leaves `{}`, which it is not known to have made", folder.display());
        }
        if staying.is_none() && own.is_empty() {
            fs::remove_file(self.store.join(NOTE)).ok();
            fs::remove_dir_all(marks).ok();
            // A link's target is its user's.
            fs::remove_dir(&self.place).ok();
            fs::remove_dir(self.top().join(self.share.as_str())).ok();
            return Ok(());
        }
        // There may be room by now.
        self.mark()?;
        self.unmark(|root| staying.is_some_and(|it| !it.contains(&root)))
    }

    pub fn write_marks(&self) -> io::Result<()> {
        let (marks, unmarked) = (self.store.join(MARKS), self.unmarked()?);
        if !marks.exists() && self.lies_in_a_home() {
            for draft in names_in(&self.store)?.iter().filter(|it| is_draft(it, OLD_DRAFT)) {
                fs::remove_file(self.store.join(draft)).ok();
            }
        }
        fs::create_dir_all(&marks)?;
        for root in unmarked {
            File::create(marks.join(root.to_string()))?;
        }
        if unmarked.is_empty() { Ok(()) } else { durable::sync_path(&marks) }
    }

    pub fn has_old_tree(&self) -> io::Result<bool> {
        Ok(self.list()?.iter().filter_map(|it| it.file_name()?.to_str()).any(is_of_tree))
    }

    pub fn mark_as_treeless(&self) {
        File::create(self.marks().join(NO_TREE)).ok();
    }

    /// Whether an earlier release of a mirror has made whatever has the names of a tree.
    fn has_own_tree(&self) -> io::Result<bool> {
        if self.marks().join(NO_TREE).exists() {
            // That release may have run since.
            return Ok(names_in(&self.store)?.iter().any(|it| label(it).is_some()));
        }
        Ok([MARKS, OBJECTS].iter().any(|it| self.store.join(it).exists())
            || !self.unmarked()?.is_empty()
            || self.lies_in_a_home())
    }

    fn top(&self) -> PathBuf {
        self.home.path().join(STORES)
    }

    fn marked(&self) -> io::Result<HashSet<Hash>> {
        roots_in(&self.store.join(MARKS))
    }

    /// Releases before 0.5 made no marks.
    fn unmarked(&self) -> io::Result<&HashSet<Hash>> {
        if let Some(known) = self.unmarked.get() {
            return Ok(known);
        }
        let mut roots = &roots_in(&self.store)? - &self.marked()?;
        roots.retain(|root| !self.store.join(root.to_string()).is_file());
        if !roots.is_empty() && !self.lies_in_a_home() {
            roots = self.recorded(roots).map_err(io::Error::other)?;
        }
        Ok(self.unmarked.get_or_init(|| roots))
    }

    /// Those of `roots` of which the library has the version, or serves a file from the folder.
    fn recorded(&self, roots: HashSet<Hash>) -> Result<HashSet<Hash>, LibraryError> {
        let library = Library::open(self.home.library_dir())?;
        let is_stored = |root: &&Hash| library.unbound_catalog(&self.share, **root).is_ok();
        let mut known = HashSet::from_iter(roots.iter().filter(is_stored).copied());
        if known == roots {
            return Ok(known);
        }
        let root_of = |file: &PathBuf| -> Option<Hash> {
            file.strip_prefix(&self.store).ok()?.iter().next()?.to_str()?.parse().ok()
        };
        for id in library.shares_bound_to(&self.share)? {
            known.extend(library.versions(id)?);
            let old = library.mirrored(&self.share, id, Vec::new())?.old_files()?;
            known.extend(old.places().filter_map(root_of));
        }
        Ok(&known & &roots)
    }

    /// Each would delete what only the other needs, and both would count as a copy.
    fn require_no_other_keeper(&self) -> io::Result<()> {
        if self.is_another_groups() && !self.is_another_devices() {
            return Err(io::Error::other(
                "its store is another group's, and it has yet to make its own",
            ));
        }
        let Some(mark) = self.other_keeper()? else { return Ok(()) };
        Err(io::Error::other(format!(
            "its store is another device's or another share's; give each a folder of its own, or if this \
             is a copy or the other is gone, delete `{}`",
            mark.display()
        )))
    }

    /// The mark that says whose store this is, unless that is this device's for this share.
    ///
    /// Inode numbers may change at each mount, so a mark holds whatever number it names. Only in the
    /// device's own home does another number show a copy. Among several marks, one that names the
    /// present number was made last.
    fn other_keeper(&self) -> io::Result<Option<PathBuf>> {
        if !self.store.join(MARKS).exists() {
            return Ok(None);
        }
        let (own, (present, past)) = (self.own_keeper()?, self.keepers()?);
        if let Some(first) = present.into_iter().min() {
            return Ok(Some(first).filter(|it| *it != own));
        }
        let is_own = |mark: &PathBuf| without_inode(mark) == without_inode(&own);
        let is_copy = || self.lies_in_a_home() && self.lies_in_own_home();
        Ok(if past.iter().any(is_own) || is_copy() { None } else { past.into_iter().min() })
    }

    /// The keepers' marks that name the present inode, and the others.
    fn keepers(&self) -> io::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
        let marks = self.store.join(MARKS);
        let (names, inode) = (names_in(&marks)?, format!("-{}", marks.metadata()?.ino()));
        let keepers = names.iter().filter(|it| it.starts_with(KEEPER)).map(|it| marks.join(it));
        Ok(keepers.partition(|it| it.as_os_str().as_encoded_bytes().ends_with(inode.as_bytes())))
    }

    pub fn lies_in_own_home(&self) -> bool {
        let own = |home: PathBuf| home.join(STORES).join(self.share.as_str());
        // The store may have been made since `self` was.
        let store = self.store.canonicalize().unwrap_or_else(|_| self.store.clone());
        self.home.path().canonicalize().is_ok_and(|home| own(home) == store)
    }

    fn own_keeper(&self) -> io::Result<PathBuf> {
        let (marks, device) = (self.store.join(MARKS), self.home.identity()?.device());
        Ok(marks.join(format!("{KEEPER}{device}-{}-{}", self.share, marks.metadata()?.ino())))
    }

    /// Whether no link or mount leads from a home to the store, so that nobody else had it before.
    fn lies_in_a_home(&self) -> bool {
        let Ok(store) = self.store.canonicalize() else { return false };
        let Some(top) = store.parent().filter(|it| it.ends_with(STORES)) else { return false };
        let home = top.with_file_name("");
        home.join("library/bound").exists() && !is_mount_point(top) && !is_mount_point(&store)
    }
}

fn without_inode(mark: &Path) -> Option<&str> {
    Some(mark.file_name()?.to_str()?.rsplit_once('-')?.0)
}

fn roots_in(folder: &Path) -> io::Result<HashSet<Hash>> {
    Ok(names_in(folder)?.iter().filter_map(|name| name.parse().ok()).collect())
}

fn is_known_to(name: &str) -> bool {
    name.strip_prefix(KNOWN_TO).is_some_and(|group| group.parse::<GroupId>().is_ok())
}

fn is_draft(name: &str, stem: &str) -> bool {
    let number = name.strip_prefix(stem).and_then(|rest| rest.strip_prefix('-'));
    name == stem || number.is_some_and(|it| it.parse::<u8>().is_ok())
}

pub(crate) const NESTED: &str = "group-";
/// Release 0.7 also wrote a home's inode and path there.
pub(crate) const GROUP_MARK: &str = "home";

/// The group whose store `own` is. `None` if any may use it.
pub(crate) fn group_of_store(own: &OwnNames) -> Option<GroupId> {
    if own.is_nested() {
        return own.place.file_name()?.to_str()?.strip_prefix(NESTED)?.parse().ok();
    }
    let text = fs::read(own.marks().join(GROUP_MARK)).ok().filter(|_| !own.lies_in_own_home())?;
    str::from_utf8(text.split(|byte| *byte == b' ').next()?).ok()?.parse().ok()
}

/// Gives a store that no group has yet to `group`. A full disk gets that later.
pub(crate) fn give(own: &OwnNames, group: GroupId) {
    if group_of_store(own).is_none() && !own.lies_in_own_home() && !own.is_anothers() {
        let mark = own.marks().join(GROUP_MARK);
        // A full disk or a kill may have left it empty.
        let file = File::options().write(true).create(true).truncate(false).open(&mark);
        let written = file.and_then(|mut it| write!(it, "{group} ").and_then(|()| it.sync_all()));
        written.and_then(|()| durable::sync_path(&mark)).ok();
    }
}

pub(crate) fn group_of_home(home: &Home) -> Option<GroupId> {
    Some(home.roster().ok()??.group)
}
