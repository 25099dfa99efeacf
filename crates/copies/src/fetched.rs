//! Tells a `put` what its folder has fetched, so that it sends only the user's own changes.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use countdown_content::store::Tree;
use countdown_content::{Kind, Places};
use countdown_model::delivery::{Base, Content, Replace};
use countdown_model::words::shown;
use countdown_model::{Origin, Refusal, Scope, ShareId, SharePath};
use parking_lot::Mutex;

use super::folding::ignores_case;
use super::guard::{Guard, Rules};
use super::index::{Row, State};
use super::item::{Item, ItemKind};
use super::marks::{Claim, Identity, Key, Mark, keeps_modes};
use super::record::neighbours::Neighbours;
use super::record::{Record, recorded_folder, recorded_shares};

/// A folder into which this device has downloaded some share.
pub struct Candidate {
    cache_dir: PathBuf,
    top: PathBuf,
    /// Where it was then.
    folder: PathBuf,
    identity: Identity,
    ignores_case: bool,
    keeps_modes: bool,
}

/// What a copy has last fetched or put at each path.
pub struct Fetched {
    pub(crate) places: Places,
    pub(crate) record: Arc<Mutex<Record>>,
    pub(crate) guard: Guard,
    /// As it was when it was first needed.
    index: OnceLock<HashMap<SharePath, Row>>,
    pub keeps_modes: bool,
    pub(crate) ignores_case: bool,
    pub(crate) neighbours: Neighbours,
}

/// What a copy's record says of one of its files.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// It is new, or differs from what the copy last had.
    Edited,
    /// It has the bytes that the copy last had, and a put has sent this path since the last download.
    Put,
    /// The share has had these bytes there, but the user may have made this file.
    Equal,
    /// It is the very file that a download wrote, and is unchanged.
    Fetched,
}

impl Candidate {
    /// The canonical folder in which `local` has the path `to`.
    pub fn top_around(local: &Path, to: &SharePath) -> Option<PathBuf> {
        let local = local.canonicalize().ok()?;
        let top = local.ancestors().nth(to.parts().count())?;
        let inside = local.strip_prefix(top).ok()?.to_str()?.parse::<SharePath>().ok()?;
        (inside == *to).then(|| top.into())
    }

    /// The copy whose top is the canonical `top`.
    pub fn at(cache_dir: &Path, top: &Path) -> Option<Self> {
        let opened = File::open(top.join(".")).ok()?;
        let identity = Identity::of_copy(&opened).ok()?;
        Some(Self {
            folder: recorded_folder(cache_dir, top, identity)?,
            cache_dir: cache_dir.into(),
            top: top.into(),
            identity,
            keeps_modes: keeps_modes(&opened).ok()?,
            ignores_case: ignores_case(&opened.into(), false).ok()?,
        })
    }

    pub fn shares(&self) -> BTreeSet<ShareId> {
        recorded_shares(&self.cache_dir, &self.folder)
    }

    /// `None` if it is a copy of another share.
    pub fn of(self, share: (ShareId, Origin)) -> Option<Fetched> {
        let Self { cache_dir, top, folder, identity, ignores_case, keeps_modes } = self;
        let record = Record::open(&cache_dir, &folder, identity, share);
        record.all().next()?;
        Some(Fetched::new(&top, record, ignores_case, keeps_modes))
    }
}

impl Fetched {
    fn new(top: &Path, record: Record, ignores_case: bool, keeps_modes: bool) -> Self {
        let record = Arc::new(Mutex::new(record));
        let rules = Rules {
            overwrites: false,
            adopts: false,
            needs_record: false,
            is_shared: false,
            ignores_case,
        };
        let guard = Guard::new(record.clone(), rules, Arc::default()).of_own_work();
        let (places, index, neighbours) = (Places::of(top), OnceLock::new(), Neighbours::default());
        Self { places, record, guard, index, keeps_modes, ignores_case, neighbours }
    }

    /// Of this device's copies of `share`, the one that has had the most of these `files`, if any has had one.
    /// Its folder may be gone, so ask it only what was [earlier](Self::earlier).
    pub fn most_like(
        cache_dir: &Path,
        share: (ShareId, Origin),
        files: &[(&SharePath, Content)],
    ) -> Option<Self> {
        let with_likeness = |(top, record): (PathBuf, Record)| {
            let copy = Self::new(&top, record, false, true);
            let has_had = |(path, it): &&(&SharePath, Content)| {
                it.size > 0 && copy.has(path, Mark::file(it.hash))
            };
            (files.iter().filter(has_had).count(), copy)
        };
        let all = Record::all_of(cache_dir, share).map(with_likeness);
        all.filter(|it| it.0 > 0).max_by_key(|it| it.0).map(|it| it.1)
    }

    pub fn top(&self) -> &Path {
        self.places.top()
    }

    pub fn knows(&self, path: &SharePath) -> bool {
        !self.contents(path).is_empty()
    }

    pub fn has_folder(&self, path: &SharePath) -> bool {
        self.has(path, Mark::FOLDER)
    }

    pub fn has_link(&self, path: &SharePath, target: &Path) -> bool {
        self.has(path, Mark::link(target.as_os_str().as_bytes()))
    }

    /// `local` is the file at `path`, and has `content`.
    pub fn standing(&self, path: &SharePath, content: Content, local: &Path) -> Standing {
        let (place, mark) = (self.guard.place(path), Mark::file(content.hash));
        let was_executable = self.guard.was_executable(place);
        let has_new_mode = self.keeps_modes && was_executable == Some(!content.executable);
        if has_new_mode || !self.has(path, mark) {
            return Standing::Edited;
        }
        let identity = File::open(local).and_then(|file| Identity::of(&file));
        let record = self.record.lock();
        if record.has(place, mark.put()) {
            Standing::Put
        } else if identity.is_ok_and(|it| record.claim(place, mark, it) == Claim::Written) {
            Standing::Fetched
        } else {
            Standing::Equal
        }
    }

    /// Whether an update that was cut off has left it open which file the copy last had at `path`.
    pub fn is_in_doubt(&self, path: &SharePath) -> bool {
        match self.contents(path).len() {
            1 => {
                let is_arriving = self.record.lock().is_arriving(self.guard.place(path));
                is_arriving || self.indexed().get(path).is_some_and(|it| !it.is_settled())
            }
            count => count > 1,
        }
    }

    /// What a change of the file `local` at `path` may replace: just what the copy last had there. `None` if
    /// that is in doubt, and `local` is not the very file that a download wrote.
    pub fn expected_at(&self, path: &SharePath, local: &Path) -> Option<Replace> {
        let (place, mut contents) = (self.guard.place(path), self.contents(path));
        if self.is_in_doubt(path) {
            let identity = File::open(local).and_then(|it| Identity::of(&it)).ok();
            // A disk that keeps no modes does not tell its files apart either.
            let (identity, record) = (identity.filter(|_| self.keeps_modes)?, self.record.lock());
            contents.retain(|it| record.has(place, Mark::of_content(*it).written(identity)));
            if contents.len() != 1 {
                return None;
            }
        }
        Some(match contents[..] {
            [only] if only == Mark::FOLDER.content() => Replace::WasFolder,
            [only] => Replace::Was(self.base(path, only)),
            _ => Replace::Nothing,
        })
    }

    fn base(&self, path: &SharePath, hash_start: [u8; 10]) -> Base {
        let executable = match self.indexed().get(path) {
            Some(&Row { content, state: State::Arriving { executable }, .. })
                if content == hash_start =>
            {
                Some(executable)
            }
            _ => self.guard.was_executable(self.guard.place(path)),
        };
        Base { hash_start, executable }
    }

    /// Whether `content` is one of the files that the copy may last have had at `path`.
    pub fn may_have_had(&self, path: &SharePath, content: Content) -> bool {
        self.contents(path).into_iter().any(|it| self.base(path, it).is(content))
    }

    /// `content`, which is at `path`, with the executable bit that it has for the share. A disk that keeps no
    /// modes cannot change that. One that also ignores case is from Windows, and makes up the bit of a new file.
    pub fn as_meant(&self, path: &SharePath, content: Content) -> Content {
        if self.keeps_modes {
            return content;
        }
        let was = self.guard.was_executable(self.guard.place(path));
        let was = if self.had_a_file_at(path) { was } else { self.ignores_case.then_some(false) };
        Content { executable: was.unwrap_or(content.executable), ..content }
    }

    /// Whether `content` at `path` would undo nothing but this copy's own changes.
    pub fn undoes_only_itself(&self, path: &SharePath, content: Content) -> bool {
        let had = self.contents(path);
        self.record.lock().is_own_past((self.guard.place(path), &had), content.hash)
    }

    /// Whether `content` at `path` may be a new name of a file that someone else has since deleted or renamed.
    pub fn may_be_renamed(&self, path: &SharePath, content: Content) -> bool {
        content.size > 0
            && !self.has(path, Mark::file(content.hash))
            && self.record.lock().may_be_renamed(content.hash)
    }

    /// Notes that no file [may be renamed](Self::may_be_renamed) any more. The next save stores that.
    pub fn on_all_submitted(&self) {
        self.record.lock().end_renames();
    }

    /// Notes that the share may have had later changes of this copy's at `paths` than the record says.
    pub(crate) fn doubt(&self, paths: &[SharePath]) -> Result<(), Refusal> {
        let mut record = self.record.lock();
        paths.iter().for_each(|path| record.add_doubt(self.guard.place(path), Mark::UNCONFIRMED));
        record.save()
    }

    /// Call it before the record has the change.
    fn on_own_change(&self, path: &SharePath, content: Option<Content>) {
        let had = self.contents(path);
        self.record.lock().on_own_change((self.guard.place(path), &had), content.map(|it| it.hash));
    }

    /// Whether it has fetched or submitted some file in `scope`. True also if it has no names to go by. The index
    /// may have lost rows, so the marks of the paths that are `present` count too.
    pub fn has_any_of<'a>(
        &self,
        scope: &Scope,
        mut present: impl Iterator<Item = &'a SharePath>,
    ) -> bool {
        let was_fetched = |path: &SharePath| {
            let record = self.record.lock();
            let mut marks = record.marks_at(self.guard.place(path)).map(|it| it.1);
            marks.any(|it| it.has_content() && was_there(&it) && it != it.put())
        };
        let mut rows = self.indexed().iter().filter(|it| it.1.state != State::Put);
        !self.has_index()
            || rows.any(|(path, _)| scope.covers(path) && self.had_a_file_at(path))
            || present.any(|path| scope.covers(path) && was_fetched(path))
    }

    /// Whether the record cannot say what this very folder last had at `path`: it is another folder's, or
    /// was begun after a move.
    pub fn is_unconfirmed(&self, path: &SharePath) -> bool {
        self.record.lock().doubts_at(self.guard.place(path)).next().is_some()
    }

    /// Whether only an earlier folder at this one's path has had `path`.
    pub(crate) fn has_only_inherited(&self, path: &SharePath) -> bool {
        self.record.lock().doubts_at(self.guard.place(path)).eq([Mark::INHERITED])
    }

    /// Whether `path` is new, and named as a download names a file that has given way.
    pub fn may_have_kept(&self, path: &SharePath) -> bool {
        let Some((first, number)) = path.as_str().rsplit_once(".kept-") else { return false };
        number.parse::<u64>().is_ok()
            && !self.knows(path)
            && first.parse().is_ok_and(|first| self.knows(&first))
    }

    /// Lets `edited`, or with `None` a deletion, replace just what the copy had at `path`, and nobody's file if
    /// that is in doubt.
    /// `None` if no download has looked there.
    pub fn earlier(&self, path: &SharePath, edited: Option<Content>) -> Option<Replace> {
        match self.contents(path)[..] {
            [] => self.record.lock().may_have_covered(path).then_some(Replace::NewToCopy),
            [only] => Some(Replace::Was(self.base(path, only))),
            _ => Some(edited.map_or(Replace::NewToCopy, |it| Replace::If(it.hash))),
        }
    }

    /// Makes what the folder has at `paths`, or their absence, durable. That must come before the record has them.
    pub fn sync<'a>(&self, paths: impl Iterator<Item = &'a SharePath>) -> Result<(), Refusal> {
        let spelled = Vec::from_iter(paths.map(|it| self.places.spelling(it)));
        let files = Vec::from_iter(spelled.iter().map(String::as_str));
        let above = files.iter().flat_map(|it| Path::new(*it).ancestors().skip(1));
        let folders = Vec::from_iter(BTreeSet::from_iter(above.filter_map(Path::to_str)));
        let failed = |(place, error): (&str, io::Error)| {
            Refusal::LocalFault(format!(
                "cannot sync `{}`: {error}",
                shown(&self.places.top().join(place))
            ))
        };
        let tree = Tree::open(self.places.top()).map_err(|error| failed(("", error)))?;
        tree.sync(files, folders).map_err(failed)
    }

    /// Notes that these files are about to be sent. Their sender may never learn whether they were
    /// published, so a return to their earlier bytes is the user's work too.
    pub fn on_sending<'a>(&self, paths: impl Iterator<Item = &'a SharePath>) {
        for path in paths {
            let (place, mut record) = (self.guard.place(path), self.record.lock());
            let marks = record.marks_at(place).map(|(_, mark, _)| mark).filter(was_there);
            for mark in Vec::from_iter(marks) {
                record.add(place, mark.put());
            }
        }
        self.guard.save().ok();
    }

    /// Notes that the share now has the `edits`, and lacks the `deleted` files. The edits count as found
    /// in the copy, so no download deletes them. If that cannot be saved, a later edit is refused.
    pub fn on_delivered(&self, edits: &[(SharePath, Content)], deleted: &[SharePath]) {
        deleted.iter().for_each(|path| self.forget(path));
        let mut rows = Vec::new();
        for (path, content) in edits {
            self.on_own_change(path, Some(*content));
            let (place, mark) = (self.guard.place(path), Mark::file(content.hash));
            let is_same = |other: Mark| other.content() == mark.content();
            self.record.lock().settle(place, mark.put(), u64::MAX, is_same);
            self.guard.note_executable(place, Some(content.executable));
            // Only a row shows that the file has gone again.
            let state = self.indexed().get(path).map(|it| it.state);
            if matches!(state, None | Some(State::Put | State::Leaving | State::Folder)) {
                let row = Row { content: mark.content(), state: State::Put, since: None };
                rows.push((path.clone(), row));
            }
        }
        if self.has_index() {
            self.guard.add_to_index(&rows, true);
        }
        self.guard.save().ok();
    }

    /// For a path that the copy has deleted from the share.
    fn forget(&self, path: &SharePath) {
        self.on_own_change(path, None);
        self.guard.note_executable(self.guard.place(path), None);
        let (place, mut record) = (self.guard.place(path), self.record.lock());
        for (_, mark, _) in Vec::from_iter(record.marks_at(place)) {
            record.remove(place, mark);
        }
    }

    /// Notes that the share has the `items` with these contents, and lacks the `deleted` files. They count as
    /// downloaded from now on, so a later version replaces them without a word. Others may have made the changes
    /// at the `overtaken` paths first, so undoing those undoes theirs.
    pub(crate) fn on_submitted(
        &self,
        items: &[(Item, Option<Content>)],
        deleted: &[SharePath],
        overtaken: &[SharePath],
    ) -> Result<(), Refusal> {
        // First, as a folder may have taken a deleted file's name.
        deleted.iter().for_each(|path| self.forget(path));
        for (Item { path, local, kind }, content) in items {
            let was = |it| Base {
                hash_start: it,
                executable: self.guard.was_executable(self.guard.place(path.path())),
            };
            if content.is_some_and(|now| {
                !self.contents(path.path()).into_iter().any(|it| was(it).is(now))
            }) {
                self.on_own_change(path.path(), *content);
            }
            let (path, mut record) = (path.path(), self.record.lock());
            let mark = content.map_or(Mark::FOLDER, |it| Mark::file(it.hash));
            record.settle(self.guard.place(path), as_written(mark, local), u64::MAX, |_| false);
            drop(record);
            let state =
                if let ItemKind::File(stamp) = *kind { State::File(stamp) } else { State::Folder };
            self.guard.note_executable(self.guard.place(path), content.map(|it| it.executable));
            self.guard.on_placed(path, as_written(mark, local));
            self.guard.on_stamped(path, state);
            let above = std::iter::successors(path.parent(), SharePath::parent);
            for (folder, local) in above.zip(local.ancestors().skip(1)) {
                if !folder.is_root() && !self.guard.knows(&folder) {
                    self.guard.on_placed(&folder, as_written(Mark::FOLDER, local));
                    self.guard.on_stamped(&folder, State::Folder);
                }
            }
        }
        overtaken.iter().for_each(|path| self.record.lock().end_own_past(self.guard.place(path)));
        self.guard.update_index();
        self.record.lock().note_disks(&self.places);
        self.record.lock().save().map_err(|why| {
            Refusal::LocalFault(format!(
                "it is published, but {why}; submit again once that is mended"
            ))
        })
    }

    /// Notes what `share` has published from the folder, with `None` for a deletion. It counts as found in the copy,
    /// so no download deletes it.
    pub fn on_shared(&self, changes: &[(SharePath, Option<Kind>)]) -> Result<(), Refusal> {
        for (path, kind) in changes {
            let Some(kind) = kind else {
                self.forget(path);
                continue;
            };
            let (place, mark) = (self.guard.place(path), Mark::of(kind));
            let content = kind.file().map(|it| (it.hash, it.attributes.executable));
            let had = self.contents(path);
            self.record.lock().on_own_change((place, &had), content.map(|it| it.0));
            // A file whose mode alone has changed is still the one that a download wrote.
            let is_same = |other: Mark| other.content() == mark.content() && other != other.put();
            self.record.lock().settle(place, mark, u64::MAX, is_same);
            self.guard.note_executable(place, content.map(|it| it.1));
            self.guard.on_placed(path, mark);
            let state = match kind {
                Kind::File(_) => State::File(None),
                Kind::Link(_) => State::Link,
                Kind::Folder(_) => State::Folder,
            };
            self.guard.on_stamped(path, state);
        }
        self.guard.update_index();
        self.record.lock().save()
    }

    /// Those of `paths` that this copy has never fetched or submitted, as far as it remembers.
    pub fn never_had(&self, mut paths: Vec<SharePath>) -> BTreeSet<SharePath> {
        paths.retain(|path| !self.knows(path));
        paths.into_iter().filter(|path| !self.indexed().contains_key(path)).collect()
    }

    /// Whether the folder has nothing at `path` now.
    pub fn lacks(&self, path: &SharePath) -> bool {
        self.places.status(path).is_err()
    }

    /// Where the folder has `path`, if that is a file.
    pub fn file_at(&self, path: &SharePath) -> Option<PathBuf> {
        self.places.status(path).is_ok_and(|it| it.is_file()).then(|| self.places.find(path))
    }

    pub fn has_index(&self) -> bool {
        self.record.lock().index().is_some_and(|it| it.exists())
    }

    pub(crate) fn indexed(&self) -> &HashMap<SharePath, Row> {
        self.index
            .get_or_init(|| self.record.lock().index().map(|it| it.read()).unwrap_or_default())
    }

    /// Whether the folder `local` is the very one that a download or a submission has left at `path`.
    pub(crate) fn is_same_folder(&self, path: &SharePath, local: &Path) -> bool {
        File::open(local).and_then(|it| Identity::of(&it)).is_ok_and(|it| {
            path.is_root()
                || self.record.lock().claim(self.guard.place(path), Mark::FOLDER, it)
                    == Claim::Written
        })
    }

    /// The same for all names that this disk takes for one.
    pub(crate) fn key(&self, path: &SharePath) -> Key {
        self.guard.place(path).key()
    }

    pub(crate) fn had_a_file_at(&self, path: &SharePath) -> bool {
        self.contents(path).iter().any(|it| *it != Mark::FOLDER.content())
    }

    /// Whether a file whose stamp says that it has `content` needs no second look.
    pub(crate) fn has_surely(&self, path: &SharePath, content: [u8; 10], executable: bool) -> bool {
        let place = self.guard.place(path);
        let has_new_mode = self.guard.was_executable(place) == Some(!executable);
        let record = self.record.lock();
        let mut marks = record.marks_at(place).map(|it| it.1).peekable();
        !has_new_mode
            && marks.peek().is_some()
            && marks.all(|it| it.content() == content && it != it.put())
    }

    /// Whether the record and the index have all that can be known of a file that is [as it was
    /// fetched](Standing::Fetched).
    pub fn has_nothing_to_learn(&self, item: &Item) -> bool {
        let path = item.path.path();
        item.kind == ItemKind::File(None)
            && !self.is_unconfirmed(path)
            && self.indexed().get(path).is_some_and(|row| {
                matches!(row.state, State::File(_)) && self.contents(path) == [row.content]
            })
    }

    /// Whether `content` is surely the last that the copy had at `path`.
    fn has(&self, path: &SharePath, content: Mark) -> bool {
        self.contents(path) == [content.content()]
    }

    /// The start of each hash that the copy may last have had at `path`. There are several if an
    /// update was cut off, or was made by release 0.7.
    pub(crate) fn contents(&self, path: &SharePath) -> Vec<[u8; 10]> {
        let record = self.record.lock();
        let marks = record.marks_at(self.guard.place(path)).map(|(_, mark, _)| mark);
        Vec::from_iter(BTreeSet::from_iter(marks.filter(was_there).map(Mark::content)))
    }
}

fn as_written(mark: Mark, local: &Path) -> Mark {
    File::open(local).and_then(|it| Identity::of(&it)).map_or(mark, |it| mark.written(it))
}

/// False if only a listing gave that mark.
fn was_there(mark: &Mark) -> bool {
    mark.claim(*mark, Identity::default()) >= Claim::Found
}
