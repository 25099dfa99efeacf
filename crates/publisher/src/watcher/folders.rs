//! The kernel's watches, one on each folder, and the walk that keeps them true.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use countdown_content::Watched;
use countdown_host::writers::is_local;
use countdown_model::words::shown;
use countdown_model::{Refusal, Scope, SharePath};
use countdown_publishing::Excludes;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

use super::anchor::Anchor;
use super::hints::Hints;
use super::writes::Writes;

/// A walk is followed by a rest [`REST_FACTOR`] times as long, and by this unless the next is wanted.
const WALK_EVERY: Duration = Duration::from_secs(10);
const REST_FACTOR: u32 = 100;

const EVENTS: WatchFlags = WatchFlags::CREATE
    .union(WatchFlags::DELETE)
    .union(WatchFlags::MOVE)
    .union(WatchFlags::MODIFY)
    .union(WatchFlags::CLOSE_WRITE)
    .union(WatchFlags::ATTRIB)
    .union(WatchFlags::ONLYDIR)
    .union(WatchFlags::DONT_FOLLOW)
    .union(WatchFlags::EXCL_UNLINK);
/// As many as the kernel queues by default. A flood of events holds up the other work no longer.
const EVENTS_AT_ONCE: usize = 16_384;

/// Paths here are as they are spelled on disk, and start below the top folder.
pub struct Folders {
    pub hints: Hints,
    inotify: Arc<OwnedFd>,
    /// As the user named it.
    given: PathBuf,
    /// The last that `given` stood for.
    anchor: Anchor,
    only: Scope,
    patterns: Vec<String>,
    excludes: Excludes,
    folders: BTreeMap<PathBuf, Folder>,
    /// Where each watch's folder is. `None` if it has gone from there, and is not yet found again.
    watches: HashMap<i32, Option<PathBuf>>,
    writes: Writes,
    /// The old name, if the last event was the first half of a rename.
    moved_from: Option<SharePath>,
    /// Keeps what publications have learned of the unfinished files.
    watched: Watched,
    walk: Walk,
}

struct Folder {
    /// The kernel may have had none to give.
    watch: Result<i32, Errno>,
    /// Of the names in it, and its files' sizes and times, when it was last visited.
    digest: u64,
}

struct Walk {
    waiting: Vec<PathBuf>,
    /// When the rest that the last one has earned is over.
    rested: Instant,
    /// Whether a file with other names has changed, of which no event tells.
    is_wanted: bool,
}

impl Folders {
    pub fn new(given: &Path, only: Scope, patterns: Vec<String>) -> Result<Self, Refusal> {
        let anchor = Anchor::of(given).map_err(|error| {
            Refusal::BadInput(format!("cannot watch `{}`: {error}", shown(given)))
        })?;
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
            .map_err(|error| Refusal::LocalFault(cannot_watch(given, error)))?;
        let mut folders = Self {
            hints: Hints::default(),
            inotify: Arc::new(inotify),
            given: given.into(),
            excludes: Excludes::of(&anchor.top, &patterns)?,
            anchor,
            only,
            patterns,
            folders: BTreeMap::new(),
            watches: HashMap::new(),
            writes: Writes::new(),
            moved_from: None,
            watched: Watched::new(),
            walk: Walk { waiting: Vec::new(), rested: Instant::now(), is_wanted: false },
        };
        folders.watch_all_in(PathBuf::new());
        folders.hints = Hints::default();
        Ok(folders)
    }

    pub fn inotify(&self) -> Arc<OwnedFd> {
        self.inotify.clone()
    }

    pub fn set_excludes(&mut self, patterns: Vec<String>) {
        self.patterns = patterns;
        self.start_afresh();
    }

    pub fn watched(&mut self) -> Watched {
        let mut watched = self.watched.renewed();
        self.read_events();
        watched.pending = self.hints.paths();
        watched
            .written
            .extend(self.writes.all().filter_map(|(on_disk, it)| Some((path_of(on_disk)?, it))));
        watched
    }

    pub fn trouble(&self) -> Option<String> {
        self.folders.iter().find_map(|(on_disk, folder)| {
            Some(cannot_watch(&self.anchor.top.join(on_disk), folder.watch.err()?))
        })
    }

    pub fn read_events(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 16 << 10];
        let mut reader = inotify::Reader::new(self.inotify.clone(), &mut buffer);
        let (began, mut count) = (SystemTime::now(), 0);
        while (count < EVENTS_AT_ONCE || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            let name = OsStr::from_bytes(event.file_name().unwrap_or_default().to_bytes());
            self.interpret(event.wd(), name, (event.events(), event.cookie()));
            count += 1;
        }
        if count < EVENTS_AT_ONCE {
            self.writes.note_all_read(began);
        }
    }

    /// Starts afresh if the folder's name now stands for something else, and gives back the watches
    /// of folders that have left.
    pub fn check(&mut self) {
        match Anchor::of(&self.given) {
            // A folder that was made again may have the inode number of the old one.
            Ok(anchor) if anchor == self.anchor && self.folders.contains_key(Path::new("")) => {}
            Ok(anchor) => {
                (self.anchor, self.writes) = (anchor, Writes::new());
                self.start_afresh();
            }
            // Publishing says what is wrong.
            Err(_) if self.folders.is_empty() => {}
            Err(_) => {
                self.forget_all_in(Path::new(""));
                self.hints.add(SharePath::root());
            }
        }
        for (watch, _) in self.watches.extract_if(|_, on_disk| on_disk.is_none()) {
            inotify::remove_watch(&self.inotify, watch).ok();
        }
        self.writes.tidy(
            |folder| self.folders.get(folder).is_some_and(|it| it.watch.is_ok()),
            |file| path_of(file).is_some_and(|it| self.watched.awaits(&it)),
        );
    }

    /// Visits the next folder of the walk, if one is due. The walk finds the changes that have no
    /// event: those of other NFS clients, and those made through a hard link.
    pub fn walk_on(&mut self) -> bool {
        let started = Instant::now();
        let pause = if self.walk.is_wanted { Duration::ZERO } else { WALK_EVERY };
        if self.walk.waiting.is_empty() && self.walk.rested + pause <= started {
            self.walk = Walk { waiting: vec![PathBuf::new()], rested: started, is_wanted: false };
        }
        let Some(on_disk) = self.walk.waiting.pop() else { return false };
        let is_new = !self.folders.contains_key(&on_disk);
        let below = self.visit(on_disk.clone());
        // It may have been published, for the hint at the folder above, with less than it has now.
        if is_new && self.folders.contains_key(&on_disk) {
            self.hints.add(path_of(&on_disk).unwrap_or_default());
        }
        self.walk.waiting.extend(below);
        self.walk.rested += started.elapsed() * REST_FACTOR;
        true
    }

    fn interpret(&mut self, watch: i32, name: &OsStr, (events, cookie): (ReadFlags, u32)) {
        if events == ReadFlags::QUEUE_OVERFLOW {
            // Any close may be among the events that were lost.
            self.writes = Writes::new();
            return self.start_afresh();
        }
        let folder = self.folder_of(watch).map(Path::to_owned);
        if events.contains(ReadFlags::IGNORED) {
            // It was deleted, or its disk was unmounted. Something else may be there by now.
            self.watches.remove(&watch);
            return folder.into_iter().for_each(|folder| self.look_again(folder));
        }
        let Some(folder) = folder else { return };
        let (on_disk, is_folder) = (folder.join(name), events.contains(ReadFlags::ISDIR));
        let metadata = matches!(events, ReadFlags::CLOSE_WRITE | ReadFlags::ATTRIB)
            .then(|| self.anchor.top.join(&on_disk).symlink_metadata().ok())
            .flatten();
        self.walk.is_wanted |= metadata.as_ref().is_some_and(|it| it.is_file() && it.nlink() > 1);
        self.writes.note(
            &on_disk,
            (events, cookie),
            metadata.map(|it| (it.ctime(), it.ctime_nsec())),
        );
        if on_disk == Path::new(Excludes::FILE) {
            return self.start_afresh();
        }
        let Some(path) = path_of(&on_disk) else {
            // Sharing its folder names it.
            if !self.excludes.exclude(&on_disk, is_folder) {
                self.hints.add(path_of(&folder).unwrap_or_default());
            }
            return;
        };
        if !self.concerns(&path, is_folder) {
            return;
        }
        let old_name = self.moved_from.take().filter(|_| events.contains(ReadFlags::MOVED_TO));
        self.moved_from = events.contains(ReadFlags::MOVED_FROM).then(|| path.clone());
        if is_folder {
            self.look_again(on_disk)
        } else {
            self.hints.add(path.clone())
        }
        self.hints.set_lost(&path, events.intersects(ReadFlags::DELETE | ReadFlags::MOVED_FROM));
        if let Some(old_name) = old_name {
            self.hints.add_rename(old_name, path);
        }
    }

    fn start_afresh(&mut self) {
        // If they cannot be read, publishing says so.
        if let Ok(excludes) = Excludes::of(&self.anchor.top, &self.patterns) {
            self.excludes = excludes;
        }
        self.look_again(PathBuf::new());
    }

    /// Watches whatever is at `on_disk` now. A folder that was only renamed keeps its watch.
    fn look_again(&mut self, on_disk: PathBuf) {
        self.forget_all_in(&on_disk);
        self.hints.add(path_of(&on_disk).unwrap_or_default());
        self.watch_all_in(on_disk);
    }

    fn watch_all_in(&mut self, on_disk: PathBuf) {
        let mut waiting = vec![on_disk];
        while let Some(on_disk) = waiting.pop() {
            waiting.extend(self.visit(on_disk));
        }
    }

    fn forget_all_in(&mut self, top: &Path) {
        let from_top = self.folders.range(top.to_owned()..).map(|(on_disk, _)| on_disk);
        let gone: Vec<_> = from_top.take_while(|it| it.starts_with(top)).cloned().collect();
        for on_disk in gone {
            self.forget(&on_disk);
        }
    }

    fn forget(&mut self, on_disk: &Path) -> Option<Folder> {
        let folder = self.folders.remove(on_disk)?;
        if let Some(place) = folder.watch.ok().and_then(|watch| self.watches.get_mut(&watch)) {
            place.take_if(|place| place == on_disk);
        }
        Some(folder)
    }

    /// Watches one folder, and hints at it if it is not as it was. Returns the folders in it.
    fn visit(&mut self, on_disk: PathBuf) -> Vec<PathBuf> {
        let place = self.anchor.top.join(&on_disk);
        // The watch comes first, so that whatever the listing misses has an event.
        let watch = inotify::add_watch(&self.inotify, &place, EVENTS);
        let entries = match (watch, place.read_dir()) {
            // It has gone, or publishing will name it.
            (Err(Errno::NOENT | Errno::NOTDIR), _) | (_, Err(_)) => return Vec::new(),
            (_, Ok(entries)) => entries,
        };
        // A name that came and went without an event may have been published in between.
        let own =
            File::open(&place).ok().filter(|it| !is_local(it)).and_then(|it| it.metadata().ok());
        let (mut digest, mut below) = (digest_of(OsStr::new(""), own), Vec::new());
        for entry in entries.flatten() {
            let inner = on_disk.join(entry.file_name());
            let is_folder = entry.file_type().is_ok_and(|it| it.is_dir());
            if path_of(&inner).is_some_and(|path| self.concerns(&path, is_folder)) {
                // A folder's own visit covers what changes inside it.
                let metadata = (!is_folder).then(|| entry.metadata().ok()).flatten();
                digest ^= digest_of(&entry.file_name(), metadata);
                below.extend(is_folder.then_some(inner));
            }
        }
        if self.forget(&on_disk).is_some_and(|it| (it.watch, it.digest) != (watch, digest)) {
            self.hints.add(path_of(&on_disk).unwrap_or_default());
        }
        self.watches.extend(watch.ok().map(|watch| (watch, Some(on_disk.clone()))));
        self.folders.insert(on_disk, Folder { watch, digest });
        below
    }

    fn folder_of(&self, watch: i32) -> Option<&Path> {
        self.watches.get(&watch)?.as_deref()
    }

    fn concerns(&self, path: &SharePath, is_folder: bool) -> bool {
        path.is_root()
            || (self.only.reveals(path) && !self.excludes.exclude(path.as_str(), is_folder))
    }
}

fn digest_of(name: &OsStr, metadata: Option<Metadata>) -> u64 {
    let stamp = metadata.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
    BuildHasherDefault::<DefaultHasher>::default().hash_one((name, stamp))
}

fn path_of(on_disk: &Path) -> Option<SharePath> {
    on_disk.to_str()?.parse().ok()
}

fn cannot_watch(folder: &Path, error: Errno) -> String {
    let way_out = "raise the limits under `sysctl fs.inotify`, or exclude some folders";
    match error {
        Errno::NOSPC | Errno::MFILE => format!("cannot watch `{}`; {way_out}", shown(folder)),
        _ => format!("cannot watch `{}`: {error}", shown(folder)),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_folder_that_the_walk_meets_for_the_first_time_is_hinted_at() {
        let top = tempfile::tempdir().unwrap();
        let mut folders = Folders::new(top.path(), Scope::everything(), Vec::new()).unwrap();
        // No event is read, as none comes from another NFS client.
        fs::create_dir(top.path().join("shot")).unwrap();
        let hints_of_visiting = |folders: &mut Folders, on_disk: &str| {
            folders.walk.waiting = vec![on_disk.into()];
            folders.walk_on();
            folders.hints.take_quiet(Instant::now() + Watched::QUIET).0
        };
        assert_eq!(hints_of_visiting(&mut folders, ""), [SharePath::root()]);
        fs::write(top.path().join("shot/frame"), "late").unwrap();
        assert_eq!(hints_of_visiting(&mut folders, "shot"), ["shot".parse().unwrap()]);
        assert_eq!(hints_of_visiting(&mut folders, "shot"), []);
    }

    #[test]
    fn a_write_stays_unclosed_through_renames_until_its_file_is_closed_or_replaced() {
        for (script, unclosed) in [
            ("true", Some("shot/f")),
            ("mv shot/f shot/g; cat shot/g; chmod +x shot/g", Some("shot/g")),
            ("mv shot take; mv take/f take/g", Some("take/g")),
            ("mv shot/f f.tmp; mv f.tmp g", Some("g")),
            ("printf whole > new; mv new shot/f", None),
            ("rm shot/f; ln -s nowhere shot/f", None),
            ("mv shot/f ../out; printf whole > ../other; mv ../other shot/f", None),
        ] {
            let outer = tempfile::tempdir().unwrap();
            let top = outer.path().join("top");
            fs::create_dir_all(top.join("shot")).unwrap();
            let mut folders =
                Folders::new(&top, Scope::everything(), vec!["*.tmp".into()]).unwrap();
            let mut writer = File::create(top.join("shot/f")).unwrap();
            std::io::Write::write_all(&mut writer, b"half").unwrap();
            let mut shell = std::process::Command::new("sh");
            assert!(
                shell.args(["-ec", script]).current_dir(&top).output().unwrap().status.success()
            );
            let mut found = || {
                let all = folders.watched().written.into_iter();
                Vec::from_iter(
                    all.filter(|it| it.1.unclosed_since.is_some()).map(|it| it.0.to_string()),
                )
            };
            assert_eq!(found(), unclosed.as_slice(), "{script}");
            drop(writer);
            assert_eq!(found(), [""; 0], "{script}");
        }
    }

    #[test]
    fn a_change_under_one_name_of_a_file_is_sought_under_its_others() {
        let top = tempfile::tempdir().unwrap();
        let [one, other] = ["one", "other/name"].map(|name| top.path().join(name));
        fs::create_dir(other.parent().unwrap()).unwrap();
        fs::write(&one, "first").unwrap();
        fs::hard_link(&one, &other).unwrap();
        let mut folders = Folders::new(top.path(), Scope::everything(), Vec::new()).unwrap();
        fs::write(&one, "second").unwrap();
        folders.read_events();
        while folders.walk_on() {}
        let (hinted, _) = folders.hints.take_quiet(Instant::now() + Watched::QUIET);
        assert!(hinted.contains(&"other".parse().unwrap()), "{hinted:?}");
    }
}
