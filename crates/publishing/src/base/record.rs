//! Where a folder's base is kept: in the folder, or in the home if the folder cannot be written.

mod fetched;
mod groups;
mod notes;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use countdown_content::{Kind, Places, RECORD_FOLDER};
use countdown_host::{Turn, durable};
use countdown_model::{GroupId, Hash, Name, Scope, SharePath};
use parking_lot::Mutex;

use self::groups::RecordsByGroup;
use super::dir::RecordDir;
use super::disks::{Disk, View};
use super::store::{Edits, Head, InMemory, Rows, Store};
use super::{Recorded, Standing, State};

/// Waits until nothing else publishes `share` from `folder`, or displaces a file there, whatever its device
/// or user. `None` if the folder holds no record of the share, or its disk has no locks.
pub fn take_folders_turn(folder: &Path, share: &Name) -> io::Result<Option<Turn>> {
    Store::take_turn(&folder.join(RECORD_FOLDER).join(share.as_str()))
}

/// One folder's base for one share. All methods wait for the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    folder: PathBuf,
    share: Name,
    group: GroupId,
    /// The number of the version that is being fetched, or 0 if that is unknown.
    number: u64,
    /// The number of that version if it is known not to be the newest, or 0 if the group has forgotten it.
    earlier: Option<u64>,
    /// Whether the folder held nothing before the fetch.
    was_empty: bool,
    /// It has a record only if the last change could not be written in the folder.
    spare: Option<PathBuf>,
    /// See [`Self::restored_from`].
    ancestors: Vec<(GroupId, u64)>,
}

/// What a change does with the record's other paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Others {
    Dropped,
    Kept,
    /// It fails if they have gone, since the changed paths alone would pass for the whole record.
    Required,
}

/// The record that a watch's folder had last. It stands in if the folder has lost its record or part of it, as
/// to a tool that deletes its output first. Clones are the same.
#[derive(Clone, Debug, Default)]
pub struct LastRecord(Arc<Mutex<InMemory>>);

impl LastRecord {
    /// Takes in the `edits` that were published as the version `root`, even if the folder has gone.
    pub(crate) fn update(&self, record: &Record, root: Hash, edits: impl FnOnce() -> Edits) {
        let store = Store::to_read(&record.dir()).ok().flatten();
        let (store, mut copy) = (store.filter(|it| it.head.last == Some(root)), self.0.lock());
        if store.is_none_or(|it| it.copy_to(&mut copy).is_err()) {
            copy.change(edits());
        }
    }

    pub(crate) fn read(&self) -> Option<(Head, Edits)> {
        self.0.lock().read()
    }
}

impl Record {
    /// The record in `folder` for the share of this name. It need not exist yet.
    pub fn in_folder(folder: &Path, share: &Name, group: GroupId) -> Self {
        let (folder, share) = (folder.into(), share.clone());
        let (earlier, ancestors) = (None, Vec::new());
        Self { folder, share, group, number: 0, earlier, was_empty: false, spare: None, ancestors }
    }

    /// The same, for a share that has been in these groups, up to these versions. Rows of those stay sure.
    pub(crate) fn restored_from(self, ancestors: Vec<(GroupId, u64)>) -> Self {
        Self { ancestors, ..self }
    }

    /// The same, before anything is fetched. If the folder is empty now, whatever else it comes to
    /// hold is its user's work, and not left from an old copy.
    pub fn before_fetching(self) -> Self {
        let was_empty = fs::read_dir(&self.folder).map_or_else(
            |error| error.kind() == io::ErrorKind::NotFound,
            |mut entries| entries.next().is_none(),
        );
        Self { was_empty, ..self }
    }

    /// The same, for paths that are fetched from the version with this `number`, if that is known.
    /// Without one, deleting a file that was ever put back is taken for undoing that.
    pub fn of_version(self, number: Option<u64>) -> Self {
        Self { number: number.unwrap_or(self.number), ..self }
    }

    /// The same, for a version that is known not to be the newest. Its `number` may be forgotten.
    pub fn of_earlier_version(self, number: Option<u64>) -> Self {
        Self { earlier: Some(number.unwrap_or(0)), ..self }
    }

    /// The same, which is kept in `spare` while the folder cannot be written.
    pub(crate) fn or(self, spare: PathBuf) -> Self {
        Self { spare: Some(spare), ..self }
    }

    /// The paths below `place` that the folder had when it was last shared or fetched.
    pub(crate) fn paths_below(&self, place: &SharePath) -> io::Result<Vec<SharePath>> {
        let scope = Scope::new(vec![place.clone()], Vec::new()).map_err(io::Error::other)?;
        let rows = self.read(&scope)?.1.into_iter();
        let rows = rows.filter(|(_, row)| row.had.is_some() && !row.is_former());
        Ok(rows.map(|it| it.0).filter(|path| path != place && path.is_within(place)).collect())
    }

    /// The `known` disks, with those that are mounted in the folder now or have got its files since.
    pub(crate) fn with_present_disks(&self, mut known: Vec<Disk>) -> io::Result<Vec<Disk>> {
        let top = self.folder().canonicalize()?;
        let (view, places) = (View::of(&top), Places::of(&top));
        for mount in countdown_host::mounts::within(&top) {
            let Some(Ok(place)) = mount.place.to_str().map(str::parse::<SharePath>) else {
                continue;
            };
            let at =
                known.iter().position(|it| it.place == place && view.has_mounts_of(&it.seen_from));
            if place.is_root()
                || at.is_some_and(|it| known[it].has_the_files)
                || !top.join(mount.place).is_dir()
            {
                continue;
            }
            let has_the_files =
                self.paths_below(&place)?.iter().all(|it| places.status(it).is_ok());
            match at {
                Some(at) => known[at].has_the_files = has_the_files,
                None => known.push(Disk { place, has_the_files, seen_from: view.clone() }),
            }
        }
        Ok(known)
    }

    /// The head, and the sorted paths that `scope` covers or leads through.
    pub(crate) fn read(&self, scope: &Scope) -> io::Result<(Head, Rows)> {
        self.catch_up()?;
        self.read_as_it_is(scope)
    }

    fn read_as_it_is(&self, scope: &Scope) -> io::Result<(Head, Rows)> {
        Store::to_read(&self.dir())?.map_or(Ok(Default::default()), |it| self.rows_in(&it, scope))
    }

    pub(crate) fn head(&self) -> io::Result<Head> {
        Store::peek(&self.dir())
    }

    pub(crate) fn written_at(&self) -> Option<SystemTime> {
        Store::written_at(&self.dir())
    }

    /// When the record was copied to where it is, if that was by a tool that keeps dates.
    pub(crate) fn copied_at(&self) -> Option<SystemTime> {
        Store::copied_at(&self.dir())
    }

    /// Whether the folder has a record of some other share.
    pub(crate) fn has_other_shares(&self) -> bool {
        let records = fs::read_dir(self.folder.join(RECORD_FOLDER)).into_iter().flatten().flatten();
        records.filter(|it| Store::exists(&it.path())).any(|it| {
            let name = it.file_name().to_str().and_then(|it| it.parse::<Name>().ok());
            name.is_some_and(|it| it != self.share)
        })
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    pub(super) fn take_turn(&self) -> io::Result<Option<Turn>> {
        take_folders_turn(&self.folder, &self.share)
    }

    /// The number of the version that is being fetched, if it can be compared with those under `head`.
    pub(super) fn number_in(&self, head: &Head) -> Option<u64> {
        Some(self.number).filter(|number| *number > 0 && head.group == Some(self.group))
    }

    /// Brings a record in the home up to date with what another user has since written in the folder's own.
    /// Each path takes the later of its two rows.
    fn catch_up(&self) -> io::Result<()> {
        // If this fails, the other group's rows count as unsure, which loses nothing.
        self.by_group().return_to_group().ok();
        let Some(spare) = self.spare.as_ref().filter(|it| Store::exists(it)) else { return Ok(()) };
        let Ok(Some(theirs)) = Store::to_read(&self.dir_in_folder()) else { return Ok(()) };
        let follows = Some(theirs.head.checksum());
        if theirs.head.group != Some(self.group) || Store::peek(spare)?.follows == follows {
            return Ok(());
        }
        let Ok(their_rows) = theirs.rows(&Scope::everything()) else { return Ok(()) };
        let mut own = Store::to_write(RecordDir::make(spare, &[])?, true)?;
        let mut rows = Edits::from_iter(self.rows_in(&own, &Scope::everything())?.1);
        let age = |row: &Recorded| {
            let is_sure = Recorded { noted: None, ..*row }.is_settled() || row.is_former();
            (is_sure, row.seen_in, row.noted.is_none())
        };
        for (path, row) in their_rows {
            if rows.get(&path).is_none_or(|own| age(own) < age(&row)) {
                rows.insert(path, row);
            }
        }
        for disk in theirs.head.disks.iter().flatten() {
            let known = own.head.disks.get_or_insert_default();
            if known.iter().all(|it| it.place != disk.place) {
                known.push(disk.clone());
            }
        }
        own.head.is_main |= theirs.head.is_main;
        (own.head.group, own.head.equals, own.head.follows) = (Some(self.group), None, follows);
        own.commit(&rows)
    }

    /// See [`RecordsByGroup::return_to_ancestor`]. If that fails, the rows count as unsure, which loses nothing.
    pub(crate) fn return_to_ancestor(&self, ancestor: GroupId, fits: impl Fn(&Head) -> bool) {
        self.by_group().return_to_ancestor(ancestor, fits).ok();
    }

    /// Whether some row `matches`. It reads no further than the first.
    pub(crate) fn any(
        &self,
        matches: impl FnMut(&SharePath, &Recorded) -> bool,
    ) -> io::Result<bool> {
        Store::to_read(&self.dir())?.map_or(Ok(false), |it| it.any(matches))
    }

    /// Stores `edits`, and the head as `set` leaves it.
    pub(crate) fn change(
        &self,
        others: Others,
        edits: &Edits,
        set: impl Fn(&mut Head),
    ) -> io::Result<()> {
        let require = |is_there: bool| match is_there || others != Others::Required {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::NotFound, "it was deleted meanwhile")),
        };
        require(Store::exists(&self.dir()))?;
        let keeps = others != Others::Dropped;
        if keeps {
            self.catch_up()?;
        }
        self.by_group().keep_other_groups().ok();
        let is_in_spare = self.spare == Some(self.dir());
        let write_to = |dir, is_source: bool, follows: Option<u128>| {
            let mut store = Store::to_write(dir, keeps && is_source)?;
            let mut all = None;
            if keeps && (!is_source || store.head.group != Some(self.group)) {
                let (head, rows) = match is_source {
                    true => self.rows_in(&store, &Scope::everything())?,
                    false => self.read_as_it_is(&Scope::everything())?,
                };
                store.head.take_over(head);
                all = Some(Edits::from_iter(rows.into_iter().chain(edits.clone())));
            }
            require(store.head.last.is_some())?;
            if store.head.group.replace(self.group) != Some(self.group) {
                store.head.equals = None;
            }
            set(&mut store.head);
            store.head.follows = follows;
            store.commit(all.as_ref().unwrap_or(edits))
        };
        let dir = RecordDir::make(&self.folder, &[RECORD_FOLDER, self.share.as_str()]);
        match (dir.and_then(|dir| write_to(dir, !is_in_spare, None)), &self.spare) {
            (Ok(()), Some(spare)) if is_in_spare => fs::remove_dir_all(spare),
            (Err(_), Some(spare)) => {
                countdown_host::files::private_folder(spare)?;
                durable::sync_path(spare)?;
                let follows = match is_in_spare && keeps {
                    true => Store::peek(spare)?.follows,
                    false => Store::peek(&self.dir_in_folder()).ok().map(|it| it.checksum()),
                };
                write_to(RecordDir::make(spare, &[])?, is_in_spare, follows)
            }
            (written, _) => written,
        }
    }

    /// Where the record is now.
    pub(crate) fn dir(&self) -> PathBuf {
        let spare = self.spare.clone().filter(|it| Store::exists(it));
        spare.unwrap_or_else(|| self.dir_in_folder())
    }

    fn by_group(&self) -> RecordsByGroup<'_> {
        let (folder, share) = (&self.folder, self.share.as_str());
        RecordsByGroup { folder, within: RECORD_FOLDER, share, group: self.group }
    }

    fn dir_in_folder(&self) -> PathBuf {
        self.folder.join(RECORD_FOLDER).join(self.share.as_str())
    }

    fn rows_in(&self, store: &Store, scope: &Scope) -> io::Result<(Head, Rows)> {
        let mut rows = store.rows(scope)?;
        if store.head.group != Some(self.group) {
            let ancestor = self.ancestors.iter().find(|it| Some(it.0) == store.head.group);
            let known = 1..=ancestor.map_or(0, |it| it.1);
            for (_, row) in &mut rows {
                if matches!(row.standing, Standing::Sure | Standing::Fetched)
                    && !known.contains(&row.seen_in)
                {
                    row.standing = Standing::Unsure;
                }
            }
        }
        Ok((store.head.clone(), rows))
    }

    fn settled(&self, paths: impl IntoIterator<Item = (SharePath, Option<Kind>)>) -> Edits {
        let row =
            |kind| Recorded { seen_in: self.number, ..Recorded::settled(Some(State::of(&kind))) };
        let paths = paths.into_iter().filter(|(path, _)| !path.is_root());
        paths.map(|(path, kind)| (path, kind.map(row).unwrap_or_default())).collect()
    }
}
