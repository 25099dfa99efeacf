//! Makes a version of writers' files before they have their names, and brings the library up to date afterwards.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use countdown_content::store::{
    Below, Choice, Chooser, Fault, FileCopy, FolderWriter, Held, Item, Node, Run, Scan,
    ScannedFolder, Spot, Status, StoredFolder, StoredVersion, is_gone,
};
use countdown_content::{LibraryError, Modified, Wait};
use countdown_model::delivery::{Action, Content, Spelled};
use countdown_model::{GroupId, Hash, Name, Scope, SharePath};
use rustix::fs::{Dir, FileType};

use super::Proposal;
use super::proposal::state_in;
use crate::base::{Edits, Others, Recorded, State};
use crate::disks::record_of;
use crate::{Excludes, Sharing};

/// What a run is to see at one path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Overlaid {
    /// The file that has this path in the folder now. It is served from there until it gets its name.
    File {
        staged: String,
    },
    /// The folder's own file.
    AsItIs,
    /// An empty one.
    Folder,
    Deleted,
}

/// The folder as it will be at some paths. A run that has one looks at nothing else.
#[derive(Debug)]
pub struct Overlay {
    /// Each as the disk spells it, or will.
    paths: BTreeMap<Spelled, Overlaid>,
    only: Scope,
    /// For the folders whose names change. They get it on disk too, so that the next run finds no change.
    date: SystemTime,
    /// See [`Self::behind_at`].
    pub(super) behind: Vec<(SharePath, Option<State>)>,
    /// See [`Self::replacing`].
    pub(super) replaced: Vec<(Spelled, Option<Hash>)>,
}

impl Overlay {
    /// No path may be within another. `None` without any.
    pub fn new(paths: impl IntoIterator<Item = (Spelled, Overlaid)>) -> Option<Self> {
        let paths = BTreeMap::from_iter(paths);
        let only = Scope::of_any_size(paths.keys().map(|it| it.path().clone()).collect())?;
        Some(Self {
            paths,
            only,
            date: SystemTime::now(),
            behind: Vec::new(),
            replaced: Vec::new(),
        })
    }

    /// The changes at these paths are of the newest version's files, and the folder has these contents there.
    /// They are published only if none of those is its owner's unshared work.
    pub fn behind_at(self, paths: impl Iterator<Item = (SharePath, Option<Content>)>) -> Self {
        let state = |it: Content| State::of_file(it.hash, it.executable);
        Self { behind: paths.map(|(path, it)| (path, it.map(state))).collect(), ..self }
    }

    /// These files of the folder go, each with its hash if that is known. The changes are published only if
    /// none of them is its owner's unshared work.
    pub fn replacing(self, files: impl Iterator<Item = (Spelled, Option<Hash>)>) -> Self {
        Self { replaced: files.collect(), ..self }
    }

    pub fn scope(&self) -> &Scope {
        &self.only
    }

    /// Its files have the paths that they have now, until [`Self::name_files`].
    pub(super) fn scan(
        &self,
        run: &Run,
        excludes: &Excludes,
        newest: Option<&StoredVersion>,
    ) -> Result<Scan, LibraryError> {
        let mut scanner = Scanner {
            run,
            excludes,
            newest,
            date: self.date(),
            folders: BTreeMap::new(),
            listed: HashMap::new(),
        };
        scanner.add_folder(&Spelled::default()).map_err(LibraryError::unreadable(&run.folder))?;
        let mut refused = Vec::new();
        for (path, overlaid) in &self.paths {
            let added = scanner.add(path, overlaid);
            if !added.map_err(LibraryError::unreadable(&run.folder.join(path.text())))? {
                refused.push(path.path().clone());
            }
        }
        if !refused.is_empty() {
            return Err(LibraryError::Conflicts(refused));
        }
        let mut folders = Vec::from_iter(scanner.folders.into_values().map(|it| it.folder));
        folders.iter_mut().for_each(|it| it.items.sort_by(|one, other| one.path.cmp(&other.path)));
        Ok(Scan { folders, ..Scan::default() })
    }

    /// For a `scan` that is hashed. The copies stay where they are.
    pub(super) fn name_files(&self, scan: &mut Scan) {
        let names = HashMap::<_, _>::from_iter(self.paths.keys().map(|it| (it.path(), it)));
        for item in scan.folders.iter_mut().flat_map(|it| &mut it.items).filter(|it| it.is_file()) {
            item.spelling = spelling(names[&item.path]);
        }
    }

    fn date(&self) -> Modified {
        let since = self.date.duration_since(SystemTime::UNIX_EPOCH).unwrap_or(Duration::ZERO);
        Modified::new(since.as_secs().cast_signed(), since.subsec_nanos())
    }
}

struct Scanner<'a> {
    run: &'a Run,
    excludes: &'a Excludes,
    newest: Option<&'a StoredVersion>,
    date: Modified,
    /// Each precedes those in it.
    folders: BTreeMap<SharePath, FolderToBe>,
    /// The names in some of them.
    listed: HashMap<SharePath, HashSet<Vec<u8>>>,
}

struct FolderToBe {
    folder: ScannedFolder,
    /// As the disk spells it. `None` if it is yet to be made.
    on_disk: Option<String>,
    /// Its own, or that of the last folder above it that exists.
    status: Status,
}

impl Scanner<'_> {
    /// False if no version may have `path`.
    fn add(&mut self, path: &Spelled, overlaid: &Overlaid) -> io::Result<bool> {
        // The folders of a file that the share never had are not for a deletion to publish.
        if *overlaid == Overlaid::Deleted && !self.is_shared(path.path()) {
            return Ok(true);
        }
        let above =
            path.text().rmatch_indices('/').map(|(end, _)| path.text()[..end].parse::<Spelled>());
        let new = above.flatten().take_while(|it| !self.folders.contains_key(it.path()));
        let mut new = Vec::from_iter(new);
        new.reverse();
        new.extend((*overlaid == Overlaid::Folder).then(|| path.clone()));
        for folder in &new {
            if !self.admits(folder, true)? {
                return Ok(false);
            }
            self.add_folder(folder)?;
        }
        let on_disk = match overlaid {
            Overlaid::Folder => return Ok(true),
            Overlaid::Deleted => None,
            Overlaid::AsItIs => Some(path.text()),
            Overlaid::File { staged } => Some(&**staged),
        };
        if !self.admits(path, false)? {
            return Ok(false);
        }
        let status = on_disk.map(|it| Status::uncached(&self.run.tree.entry(it)?)).transpose()?;
        let (path, date) = (path.path().clone(), self.date);
        if let Overlaid::File { staged } = overlaid
            && let Ok(staged) = staged.parse()
        {
            // It may wait further up, and its rename changes that folder too.
            self.above(&staged).folder.modified = date;
        }
        let folder = &mut self.above(&path).folder;
        if *overlaid != Overlaid::AsItIs {
            folder.modified = date;
        }
        let spelling = on_disk.filter(|it| *it != path.as_str()).map(Box::from);
        folder.items.extend(status.map(|status| Item {
            path,
            spelling,
            status,
            link: None,
            copy: None,
        }));
        Ok(status.is_none_or(|it| it.kind == FileType::RegularFile))
    }

    /// The folder above it must be there already.
    fn add_folder(&mut self, spelled: &Spelled) -> io::Result<()> {
        let (path, date) = (spelled.path().clone(), self.date);
        let found = match self.run.tree.entry(spelled.text()) {
            Err(error) if is_gone(&error) && !path.is_root() => None,
            dir => Some(dir?),
        };
        // The delivery deletes a file that has its name.
        let found = found.filter(|it| it.metadata().map_or(true, |it| it.is_dir()));
        let (status, device_and_inode) = match &found {
            Some(dir) => (Status::of(dir)?, dir.metadata().map(|it| (it.dev(), it.ino()))?),
            None => {
                let above = self.above(&path);
                above.folder.modified = date;
                (above.status, above.folder.device_and_inode)
            }
        };
        if !path.is_root() {
            let mut status = status;
            status.is_mount &= found.is_some();
            let item = Item {
                path: path.clone(),
                spelling: spelling(spelled),
                status,
                link: None,
                copy: None,
            };
            self.above(&path).folder.items.push(item);
        }
        let (modified, is_mount) =
            found.as_ref().map_or((date, false), |_| (status.modified, status.is_mount));
        let folder = ScannedFolder {
            path: path.clone(),
            modified,
            device_and_inode,
            is_mount,
            items: Vec::new(),
        };
        self.folders.insert(
            path,
            FolderToBe { folder, on_disk: found.map(|_| spelled.text().into()), status },
        );
        Ok(())
    }

    /// A disk that does not tell cases apart finds a name that it lacks, and the share would get both.
    fn admits(&mut self, spelled: &Spelled, is_folder: bool) -> io::Result<bool> {
        let (path, name) = (spelled.path(), spelled.text().rsplit('/').next().unwrap_or_default());
        if self.excludes.choose(Path::new(path.as_str()), is_folder) != Choice::Shared {
            return Ok(false);
        }
        let Some(above) = self.above(path).on_disk.clone().filter(|_| !self.is_shared(path)) else {
            return Ok(true);
        };
        let dir = self.run.tree.entry(&above)?;
        if Status::within(&dir, name).is_err_and(|it| is_gone(&it)) {
            return Ok(true);
        }
        let names = match self.listed.entry(path.parent().unwrap_or_default()) {
            Entry::Occupied(names) => names.into_mut(),
            Entry::Vacant(slot) => slot.insert(names_in(&dir)?),
        };
        Ok(names.contains(name.as_bytes()))
    }

    fn is_shared(&self, path: &SharePath) -> bool {
        let top = self.newest.and_then(|it| it.top(Wait::Yes).ok());
        top.is_some_and(|top| top.get(path).is_ok_and(|it| it.is_some()))
    }

    fn above(&mut self, path: &SharePath) -> &mut FolderToBe {
        self.folders
            .get_mut(&path.parent().unwrap_or_default())
            .expect("folders are added from the top")
    }
}

fn names_in(dir: &File) -> io::Result<HashSet<Vec<u8>>> {
    Dir::read_from(dir)?.map(|it| Ok(it?.file_name().to_bytes().into())).collect()
}

fn spelling(path: &Spelled) -> Option<Box<str>> {
    (path.text() != path.path().as_str()).then(|| path.text().into())
}

impl Sharing<'_> {
    /// In place of [`Self::note`] and [`Self::confirm`], once the `folder` is as the `overlay` said. Until then its
    /// record must not name the changes, or the next run would take them for undone.
    pub fn confirm_overlay(
        &self,
        (name, folder): (&Name, &Path),
        (overlay, proposal): (&Overlay, &Proposal),
        (root, number): (Hash, u64),
    ) -> Result<(), LibraryError> {
        let run = Run::start(self.library, name, folder)?;
        let paths = BTreeSet::from_iter(overlay.paths.keys().map(Spelled::path));
        let (version, folders) = serve_from_names(&run, root, &paths)?.unzip();
        for folder in
            folders.iter().flatten().filter(|it| it.folder.modified == Some(overlay.date()))
        {
            let spelled = version.as_ref().and_then(|it| it.spelled(&folder.path).ok()?);
            // Another user's folder keeps the time of the renames.
            spelled.and_then(|it| run.tree.entry(&it).ok()?.set_modified(overlay.date).ok());
        }
        drop(run);
        self.note(name, proposal)?;
        self.confirm(name, proposal, (root, number))
    }

    /// The same after a kill: the `folder` has these paths as they were published, in the newest version or before.
    pub fn note_placed(
        &self,
        (name, folder, group): (&Name, &Path, GroupId),
        placed: &[(SharePath, Action)],
        (root, number): (Hash, u64),
    ) -> Result<(), LibraryError> {
        let run = Run::start(self.library, name, folder)?;
        serve_from_names(&run, root, &placed.iter().map(|it| &it.0).collect())?;
        let (record, mut edits) = (record_of(&run.share_dir, &run.folder, group), Edits::new());
        let version = run.version(root);
        let scope = Scope::of_any_size(placed.iter().map(|it| it.0.clone()).collect());
        let before = scope.and_then(|it| record.read(&it).ok()).unwrap_or_default().1;
        let before = HashMap::<_, _>::from_iter(before);
        // The folder has not seen a later version that has changed the path again.
        let row = |path: &SharePath, state| {
            let is_newest = version.as_ref().and_then(|it| state_in(it, path)) == Some(state);
            let seen_in =
                if is_newest { number } else { before.get(path).map_or(0, |it| it.seen_in) };
            (path.clone(), Recorded { seen_in, ..Recorded::settled(state) })
        };
        for (path, action) in placed {
            let state = match action {
                Action::Write(content) => {
                    // A disk may set the executable bit as it likes.
                    let shared = version.as_ref().and_then(|it| it.entry_of(path).ok()?);
                    let shared = shared.filter(|it| it.hash == content.hash);
                    Some(State::of_file(
                        content.hash,
                        shared.map_or(content.executable, |it| it.attributes.executable),
                    ))
                }
                Action::MakeFolder => Some(State::Folder),
                Action::Delete => None,
            };
            edits.extend([row(path, state)]);
            let above = std::iter::successors(path.parent(), SharePath::parent);
            // A deletion makes the folders that the share keeps above it.
            let is_made = |it: &SharePath| {
                version.as_ref().and_then(|version| state_in(version, it))
                    == Some(Some(State::Folder))
                    && run.places.status(it).is_ok_and(|it| it.is_dir())
            };
            edits.extend(
                above
                    .filter(|it| !it.is_root() && (state.is_some() || is_made(it)))
                    .map(|it| row(&it, Some(State::Folder))),
            );
        }
        // A record from before a restore is left for the next `share` to judge.
        if !record.head().is_ok_and(|it| it.group == Some(group)) {
            return Ok(());
        }
        record
            .change(Others::Kept, &edits, |head| head.equals = None)
            .map_err(LibraryError::store(&record.dir()))
    }
}

/// Has the version `root` served from the real names of `paths`, with the stamps that their renames gave them.
/// Returns it with the folders above them, if this device has it.
fn serve_from_names(
    run: &Run,
    root: Hash,
    paths: &BTreeSet<&SharePath>,
) -> Result<Option<(StoredVersion, Vec<StoredFolder>)>, LibraryError> {
    let Some(version) = run.version(root).filter(|it| !it.is_in_format_1()) else {
        return Ok(None);
    };
    let unusable = |fault: Fault| LibraryError::unusable(&run.share_dir.dir, fault);
    let on_the_way = HashSet::<_>::from_iter(paths.iter().flat_map(|it| it.lineage()));
    let folders = version.folders(0, |path, _| on_the_way.contains(path.as_str()));
    let folders = folders.collect::<Result<Vec<_>, _>>().map_err(unusable)?;
    let (mut changed, mut top) = (HashMap::<_, Vec<_>>::new(), version.top_address());
    let by_path = HashMap::<_, _>::from_iter(folders.iter().map(|it| (&it.path, it)));
    for path in paths {
        let folder = path.parent().and_then(|it| by_path.get(&it));
        let moved = folder.and_then(|it| under_its_name(run, &version, it, path));
        changed
            .entry(path.parent().unwrap_or_default())
            .or_default()
            .extend(moved.map(|it| (path.name(), it)));
    }
    if changed.values().any(|it| !it.is_empty()) {
        let mut writer = FolderWriter::new(&run.share_dir)?;
        for folder in folders.iter().rev() {
            let mut held = folder.held.clone();
            for (name, now) in changed.remove(&folder.path).unwrap_or_default() {
                held[folder.folder.position(name).expect("it was found there")] = now;
            }
            top = writer.add(&folder.folder, &held, Some(folder))?;
            let below = (folder.path.name(), Held::Folder(Below::new(top)));
            changed.entry(folder.path.parent().unwrap_or_default()).or_default().push(below);
        }
        writer.commit()?;
        StoredVersion::rewrite(&run.share_dir, root, top)?;
    }
    Ok(Some((version, folders)))
}

/// `None` unless the file at `path` is served from a hidden name.
fn under_its_name(
    run: &Run,
    version: &StoredVersion,
    folder: &StoredFolder,
    path: &SharePath,
) -> Option<Held> {
    let copy = folder.copy(folder.folder.position(path.name())?).filter(FileCopy::is_staged)?;
    let spelled = version.spelled(path).ok()??;
    let status = Status::of(&run.tree.entry(&spelled).ok()?).ok()?;
    // Otherwise the next run hashes it.
    let is_as_hashed =
        (status.size, Some(status.modified)) == (copy.entry.size, copy.entry.attributes.modified);
    let spot = match is_as_hashed {
        true => Spot { stamp: status.stamp, inode: Some(status.inode), ..copy.spot },
        false => copy.spot,
    };
    let site = run.site.spelled(Some(&*spelled).filter(|it| *it != path.as_str()));
    Some(Held::File(Spot { site, ..spot }))
}
