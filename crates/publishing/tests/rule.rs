//! A folder publishes its own changes, laid over the newest version.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use countdown_content::{FileEntry, Kind, Library, LibraryError, RECORD_FOLDER, Watched};
use countdown_model::command::Version;
use countdown_model::query::Replacement;
use countdown_model::{GroupId, Hash, Name, Scope, ShareId, SharePath};
use countdown_publishing::{
    Allowed, Deletions, LastRecord, Listed, Publishing, Record, ShareOptions, Shared, Sharing,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustix::fs::{CWD, FileType, Mode, mknodat};

const SHARE: ShareId = 7;

fn scope(items: &[&str]) -> Scope {
    Scope::parse(items).unwrap()
}

fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

fn reel() -> Name {
    "reel".parse().unwrap()
}

const ANN: usize = 0;
const BOB: usize = 1;
const REVERT: Allowed = Allowed { revert: true, delete_unseen: false };
const DELETE: Allowed = Allowed { revert: false, delete_unseen: true };

/// Each path with its text, which is `/` for a folder.
type Tree = BTreeMap<String, String>;

/// Two owners' libraries, and what a group would keep of their share.
struct Show {
    dir: tempfile::TempDir,
    libraries: [Library; 2],
    ledger: Ledger,
    texts: HashMap<Hash, String>,
    last_record: LastRecord,
    deletions: Deletions,
    /// For the next publication only.
    allowed: Allowed,
    watched: Option<Watched>,
}

#[derive(Clone, Default)]
struct Ledger {
    group: u8,
    newest: Option<Version>,
    number: u64,
    resumed: u64,
    untraced: u64,
    publisher: usize,
    is_restored: bool,
    ancestors: Vec<(GroupId, u64)>,
    replaced: HashMap<u64, (usize, u64)>,
    numbered: Vec<(u64, Hash)>,
}

impl Show {
    /// Ann has published `files` from the folder `main`.
    fn of(files: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let libraries = ["ann", "bob"].map(|it| Library::open(dir.path().join(it)).unwrap());
        let (ledger, texts, last_record, deletions, allowed, watched) = Default::default();
        let mut show =
            Self { dir, libraries, ledger, texts, last_record, deletions, allowed, watched };
        show.edit("main", files);
        show.share(ANN, "main").unwrap();
        show
    }

    fn path(&self, folder: &str) -> PathBuf {
        self.dir.path().join(folder)
    }

    /// `a=1` writes a file, `a=/` makes a folder, and `a=` deletes. Whatever is in the way goes.
    fn edit(&mut self, folder: &str, edits: &str) {
        for (path, text) in edits.split(' ').map(|it| it.split_once('=').unwrap()) {
            let place = self.path(folder).join(path);
            fs::remove_dir_all(&place).or_else(|_| fs::remove_file(&place)).ok();
            if text.is_empty() {
                continue;
            }
            place.ancestors().filter(|it| it.is_file()).for_each(|it| fs::remove_file(it).unwrap());
            fs::create_dir_all(place.parent().unwrap()).unwrap();
            if text == "/" { fs::create_dir(place) } else { fs::write(place, text) }.unwrap();
            self.texts.insert(FileEntry::of(text.as_bytes()).hash, text.into());
        }
    }

    /// Without dates, and in place of what `to` has.
    fn copy(&self, from: &str, to: &str) {
        fs::remove_dir_all(self.path(to)).ok();
        fs::create_dir(self.path(to)).unwrap();
        for entry in fs::read_dir(self.path(from)).unwrap().flatten() {
            let [from, to] = [from, to].map(|it| format!("{it}/{}", entry.file_name().display()));
            match entry.path().is_dir() {
                true => self.copy(&from, &to),
                false => drop(fs::copy(self.path(&from), self.path(&to)).unwrap()),
            }
        }
    }

    fn entries(&self) -> BTreeMap<SharePath, Kind> {
        let Ledger { publisher, newest, .. } = self.ledger;
        let catalog = self.libraries[publisher].catalog(SHARE, newest.unwrap().root).unwrap();
        catalog.entries(&Scope::everything()).unwrap()
    }

    fn tree(&self) -> Tree {
        let text = |kind: Kind| kind.file().map_or("/".into(), |it| self.texts[&it.hash].clone());
        let entries = self.entries().into_iter().filter(|it| !it.0.is_root());
        entries.map(|(path, kind)| (path.to_string(), text(kind))).collect()
    }

    /// The newest version's files, as [`Self::edit`] takes them.
    fn files(&self) -> String {
        let files = self.tree().into_iter().filter(|(_, text)| text != "/");
        Vec::from_iter(files.map(|(path, text)| format!("{path}={text}"))).join(" ")
    }

    /// `words` are a folder, and the paths to look at. Fails with the paths that are refused.
    fn share(&mut self, owner: usize, words: &str) -> Result<Shared, String> {
        let shared = self.prepare(owner, words)?;
        self.publish(owner, &shared);
        let (proposal, newest) =
            (shared.proposal.as_ref(), (shared.version.root, self.ledger.number));
        Sharing::new(&self.libraries[owner]).confirm(&reel(), proposal.unwrap(), newest).unwrap();
        Ok(shared)
    }

    /// All that comes before the group is told.
    fn prepare(&mut self, owner: usize, words: &str) -> Result<Shared, String> {
        let (folder, paths) = words.split_once(' ').unwrap_or((words, "."));
        let Ledger { group, newest, number, resumed, publisher, is_restored, .. } = self.ledger;
        let allowed = std::mem::take(&mut self.allowed);
        let library = &self.libraries[owner];
        let has_newest = newest.is_some_and(|it| library.catalog(SHARE, it.root).is_ok());
        let homes_newest = library.newest(SHARE).unwrap().filter(|_| has_newest).map(|it| it.root);
        let read = |listed: Option<Listed>| {
            let publishing = Some(Publishing {
                group: GroupId([group; 16]),
                number,
                resumed,
                is_by_another: publisher != owner,
                has_other_owners: true,
                is_restored,
                homes_newest,
                numbered: self.ledger.numbered.clone(),
                by_others: Default::default(),
                allowed,
                untraced: self.ledger.untraced,
                deletions: self.deletions.clone(),
                held_elsewhere: vec![Scope::everything()],
                held_nowhere: Default::default(),
                ancestors: self.ledger.ancestors.clone(),
                withdrawn_since_backup: HashMap::new(),
                patterns: Vec::new(),
                ignore_text: None,
                outdated_text: String::new(),
                allows_exposure: false,
                earlier_excludes: None,
                last_record: self.last_record.clone(),
                listed: listed.map(Into::into),
            });
            let only = Some(scope(&Vec::from_iter(paths.split(' '))));
            let options = ShareOptions {
                newest,
                publishing,
                only,
                watched: self.watched.clone(),
                allow_shrink: true,
                ..Default::default()
            };
            Sharing::new(&self.libraries[owner]).share_with(
                &reel(),
                self.path(folder),
                &options,
                drop,
            )
        };
        let shared = match read(None) {
            Err(LibraryError::NoBase) => read(Some(Listed::Paths(self.entries(), BTreeMap::new()))),
            other => other,
        };
        let named =
            |paths: Vec<SharePath>| Vec::from_iter(paths.iter().map(|it| it.as_str())).join(" ");
        let shared = match shared {
            Err(LibraryError::Conflicts(paths)) => return Err(named(paths)),
            other => other.map_err(|error| error.to_string())?,
        };
        let proposal = shared.proposal.as_ref().unwrap();
        let undone =
            [proposal.merge.undoing(&self.found(owner, &shared)), proposal.doubtful.clone()]
                .concat();
        if !undone.is_empty() && !allowed.revert {
            return Err(named(undone));
        }
        self.libraries[owner].bind(&reel(), shared.version.root, SHARE).unwrap();
        Sharing::new(&self.libraries[owner]).note(&reel(), proposal).unwrap();
        Ok(shared)
    }

    fn found(&self, owner: usize, shared: &Shared) -> Vec<Replacement> {
        let find = |trace| {
            let &(by, number) = self.ledger.replaced.get(&trace)?;
            Some(Replacement { trace, number, is_own: by == owner })
        };
        shared.proposal.as_ref().unwrap().merge.traces().into_iter().filter_map(find).collect()
    }

    fn publish(&mut self, owner: usize, shared: &Shared) {
        let replaced = shared.proposal.as_ref().unwrap().merge.replaced(&self.found(owner, shared));
        let ledger = &mut self.ledger;
        (ledger.newest, ledger.publisher, ledger.is_restored) =
            (Some(shared.version), owner, false);
        ledger.number += 1;
        ledger.numbered.push((ledger.number, shared.version.root));
        ledger.replaced.extend(replaced.into_iter().map(|it| (it, (owner, ledger.number))));
    }

    /// Edits the folder and shares it.
    fn work(&mut self, owner: usize, words: &str, edits: &str) -> Result<String, String> {
        self.edit(words.split(' ').next().unwrap(), edits);
        self.share(owner, words).map(|_| self.files())
    }

    /// As if release 0.5 had published all versions so far.
    fn forget_traces(&mut self) {
        self.ledger.replaced.clear();
        self.ledger.untraced = self.ledger.number;
    }

    fn restore(&mut self, mut backup: Ledger) {
        backup.ancestors.push((GroupId([backup.group; 16]), backup.number));
        self.ledger = Ledger { group: self.ledger.group + 1, is_restored: true, ..backup };
    }
}

#[test]
fn a_stale_copy_adds_its_own_changes_and_is_refused_only_at_a_conflict() {
    for owner in [ANN, BOB] {
        let mut show = Show::of("a/fixed=1 a/cut=1 b/own=1 b/old=1");
        show.copy("main", "copy");
        show.work(ANN, "main", "a/fixed=2 a/cut= c/new=2").unwrap();
        let merged = show.work(owner, "copy", "b/own=3 b/old= note=3");
        assert_eq!(merged.unwrap(), "a/fixed=2 b/own=3 c/new=2 note=3");
        assert_eq!(show.work(owner, "copy", "a/fixed=4 a/cut=4").unwrap_err(), "a/cut a/fixed");
        show.allowed = REVERT;
        let forced = show.work(owner, "copy", "note=");
        assert_eq!(forced.unwrap(), "a/cut=4 a/fixed=4 b/own=3 c/new=2");
    }
}

#[test]
fn a_task_deletes_its_own_frames_and_anothers_only_when_told() {
    let mut show = Show::of("plate=1");
    show.deletions = Deletions::Stated;
    show.work(ANN, "first sh", "sh/1=a sh/2=a").unwrap();
    assert_eq!(show.work(BOB, "second sh", "sh/3=b").unwrap(), "plate=1 sh/1=a sh/2=a sh/3=b");
    assert_eq!(show.work(ANN, "first sh", "sh/2=").unwrap(), "plate=1 sh/1=a sh/3=b");
    assert_eq!(show.work(ANN, "first sh", "sh=").unwrap(), "plate=1 sh/3=b");
    assert_eq!(show.work(ANN, "retake sh", "sh/3=c").unwrap_err(), "sh/3");
    let wrong = show.share(ANN, "main sh").unwrap().proposal.unwrap();
    assert_eq!((wrong.unknown.as_deref(), &*show.files()), (Some("sh"), "plate=1 sh/3=b"));
    show.allowed = DELETE;
    assert_eq!(show.work(ANN, "retake sh", "sh/3= sh/4=c").unwrap(), "plate=1 sh/4=c");
}

#[test]
fn each_file_is_served_from_a_folder_that_has_it() {
    let mut show = Show::of("a=1 b=1");
    show.copy("main", "copy");
    show.work(ANN, "main", "a=2").unwrap();
    show.work(ANN, "copy", "b=3").unwrap();
    show.work(BOB, "job d", "d/f=4").unwrap();
    show.work(ANN, "other c", "c=5").unwrap();
    let place = |show: &Show, path: &str| {
        let catalog = show.libraries[ANN].catalog(SHARE, show.ledger.newest.unwrap().root).unwrap();
        catalog.place_of(&path.parse().unwrap()).unwrap()
    };
    let expected = [Some("main/a"), Some("copy/b"), None].map(|it| it.map(|it| show.path(it)));
    assert_eq!(["a", "b", "d/f"].map(|it| place(&show, it)), expected);

    fs::rename(show.path("copy"), show.path("moved")).unwrap();
    show.work(ANN, "moved e", "e=6").unwrap();
    assert_eq!(place(&show, "b"), Some(show.path("moved/b")));
}

#[test]
fn a_kill_before_or_after_the_publication_hides_no_later_change() {
    for was_published in [false, true] {
        for (later, expected) in [
            ("kept=1", "added=2 edited=2 kept=1"),
            ("added= edited=1 deleted=1", "deleted=1 edited=1 kept=1"),
            ("added=3 edited=3 deleted=3", "added=3 deleted=3 edited=3 kept=1"),
        ] {
            let mut show = Show::of("deleted=1 edited=1 kept=1");
            show.edit("main", "added=2 deleted= edited=2");
            let killed = show.prepare(ANN, "main").unwrap();
            if was_published {
                show.publish(ANN, &killed);
            }
            show.work(BOB, "job z", "z=9").unwrap();
            assert_eq!(show.work(ANN, "main", later).unwrap(), format!("{expected} z=9"));
        }
    }
}

#[test]
fn what_was_taken_back_returns_only_from_the_folder_that_took_it_back() {
    let mut show = Show::of("cut=1 plate=1");
    let bad = "bid=secret cut= plate=bad";
    show.edit("main", bad);
    show.copy("main", "backup");
    show.share(ANN, "main").unwrap();
    show.work(ANN, "main", "bid= cut=1 plate=1").unwrap();
    for owner in [ANN, BOB] {
        show.share(owner, "backup other").unwrap();
        assert_eq!(show.share(owner, "backup").unwrap_err(), "bid cut plate");
    }
    assert_eq!(show.work(ANN, "main", bad).unwrap(), "bid=secret plate=bad");
}

#[test]
fn a_folder_that_came_after_a_file_was_put_back_may_delete_it() {
    for (owner, is_fetched) in [(ANN, true), (ANN, false), (BOB, true), (BOB, false)] {
        let mut show = Show::of("f=1 plate=1");
        show.work(ANN, "main", "f=").unwrap();
        show.work(ANN, "main", "f=1").unwrap();
        show.edit("new", "f=1 plate=1");
        if is_fetched {
            let record = Record::in_folder(&show.path("new"), &reel(), GroupId([0; 16]));
            record.of_version(Some(show.ledger.number)).note_copy(show.entries()).unwrap();
        } else {
            show.share(owner, "new").unwrap();
        }
        assert_eq!(show.work(owner, "new", "f=").unwrap(), "plate=1");
    }
}

#[test]
fn after_a_restore_later_work_is_published_again_or_refused_but_never_dropped() {
    let mut show = Show::of("cut=1 plate=1");
    let backup = show.ledger.clone();
    show.copy("main", "old");
    show.work(ANN, "main", "cut= new=2 plate=2").unwrap();
    show.restore(backup.clone());
    assert_eq!(show.work(ANN, "main", "more=3").unwrap(), "more=3 new=2 plate=2");

    // The backup has all that this copy has seen, so it is only behind.
    show.share(ANN, "old").unwrap();
    assert_eq!(show.files(), "more=3 new=2 plate=2");

    // With a job's work in the share, the folder no longer stands for all of a version.
    let backup = show.ledger.clone();
    show.work(ANN, "job sh", "sh/1=4").unwrap();
    show.work(ANN, "main", "last=5 more= plate=5").unwrap();
    show.restore(backup);
    assert_eq!(show.share(ANN, "main").unwrap_err(), "more plate");
    for words in ["main", "job sh"] {
        assert!(show.share(ANN, words).is_err());
        show.allowed = REVERT;
        show.share(ANN, words).unwrap();
    }
    assert_eq!(show.files(), "last=5 new=2 plate=5 sh/1=4");
}

#[test]
fn after_an_unshare_a_job_publishes_its_frames_again() {
    let mut show = Show::of("plate=1");
    show.work(BOB, "job sh", "sh/1=a").unwrap();
    (show.ledger.newest, show.ledger.resumed) = (None, show.ledger.number + 1);
    assert_eq!(show.work(ANN, "main", "note=2").unwrap(), "note=2 plate=1");
    assert_eq!(show.work(BOB, "job sh", "sh/2=a").unwrap(), "note=2 plate=1 sh/1=a sh/2=a");
    assert_eq!(show.work(ANN, "main", "note=").unwrap(), "plate=1 sh/1=a sh/2=a");
}

#[test]
fn the_librarys_record_follows_a_renamed_folder_and_is_not_its_successors() {
    let mut show = Show::of("plate=1");
    show.deletions = Deletions::Stated;
    show.work(ANN, "job sh", ".countdown=taken sh/1=a sh/2=a").unwrap();
    if show.path("job").metadata().unwrap().created().is_err() {
        return eprintln!("skipped: it needs a disk that keeps times of birth");
    }
    fs::rename(show.path("job"), show.path("done")).unwrap();
    let next = show.work(ANN, "job sh", ".countdown=taken sh/3=b");
    assert_eq!(next.unwrap(), "plate=1 sh/1=a sh/2=a sh/3=b");
    assert_eq!(show.work(ANN, "done sh", "sh/1=").unwrap(), "plate=1 sh/2=a sh/3=b");
}

#[test]
fn a_watch_goes_on_in_a_folder_that_is_made_again() {
    let mut show = Show::of("cut=1 plate=1");
    show.work(BOB, "job sh", "sh/1=b").unwrap();
    show.share(ANN, "main")
        .unwrap()
        .proposal
        .unwrap()
        .keep_record(&show.last_record, show.ledger.number);
    fs::remove_dir_all(show.path("main")).unwrap();
    assert_eq!(show.work(ANN, "main plate", "plate=2").unwrap(), "cut=1 plate=2 sh/1=b");
    show.last_record = LastRecord::default();
    assert_eq!(show.work(ANN, "main", "new=2").unwrap(), "new=2 plate=2 sh/1=b");
}

#[test]
fn a_watch_goes_on_though_its_folder_goes_in_the_middle_of_a_publication() {
    for gone in ["main", "main/.countdown", "the chunks"] {
        let mut show = Show::of("a=1 b=1");
        show.share(ANN, "main")
            .unwrap()
            .proposal
            .unwrap()
            .keep_record(&show.last_record, show.ledger.number);
        show.edit("main", "a=2");
        let shared = show.prepare(ANN, "main").unwrap();
        show.publish(ANN, &shared);
        if gone == "the chunks" {
            let files = record_files(&show.path("main"));
            let chunks = files.iter().filter(|it| !it.ends_with("head"));
            chunks.for_each(|it| fs::remove_file(it).unwrap());
        } else {
            fs::remove_dir_all(show.path(gone)).unwrap();
        }
        show.edit("main", "a=3 b=3");
        let (proposal, newest) =
            (shared.proposal.unwrap(), (shared.version.root, show.ledger.number));
        Sharing::new(&show.libraries[ANN]).confirm(&reel(), &proposal, newest).unwrap();
        proposal.keep_record(&show.last_record, show.ledger.number);
        assert_eq!(show.work(ANN, "main a", "a=3").unwrap(), "a=3 b=1", "{gone}");
        show.last_record = LastRecord::default();
        assert_eq!(show.work(ANN, "main", "b=3").unwrap(), "a=3 b=3", "{gone}");
    }
}

#[test]
fn a_jobs_folder_that_is_emptied_for_the_next_task_deletes_nothing() {
    let mut show = Show::of("plate=1");
    show.work(ANN, "job sh", "sh/1=a sh/2=a sh/log=a sh/scene=same").unwrap();
    let second = show.work(ANN, "job sh", "sh= sh/3=b sh/4=b sh/log=b sh/scene=same");
    assert_eq!(second.unwrap(), "plate=1 sh/1=a sh/2=a sh/3=b sh/4=b sh/log=b sh/scene=same");
    let one_again = show.work(ANN, "job sh", "sh= sh/3=c");
    let all = "plate=1 sh/1=a sh/2=a sh/3=c sh/4=b sh/log=b sh/scene=same";
    assert_eq!(one_again.unwrap(), all);
    assert_eq!(show.work(ANN, "job sh", "sh/3=c").unwrap(), all);
    show.allowed = DELETE;
    assert_eq!(show.work(ANN, "job sh", "sh= sh/5=d").unwrap(), "plate=1 sh/5=d");
}

#[test]
fn nor_after_a_kill_if_it_had_all_of_the_share() {
    let mut show = Show::of("sh/1=a");
    show.ledger = Ledger::default();
    show.work(ANN, "job sh", "sh/1=a").unwrap();
    show.edit("job", "sh= sh/2=b");
    show.prepare(ANN, "job sh").unwrap();
    assert_eq!(show.work(ANN, "job sh", "sh/3=b").unwrap(), "sh/1=a sh/2=b sh/3=b");
    assert_eq!(show.work(ANN, "job", "sh/4=b").unwrap(), "sh/1=a sh/2=b sh/3=b sh/4=b");
}

#[test]
fn a_main_folder_may_replace_a_shot_and_a_job_that_says_so_may_trim_and_delete_its_work() {
    let mut show = Show::of("old/1=1 old/2=2");
    assert_eq!(show.work(ANN, "main old", "old= old/3=3").unwrap(), "old/3=3");
    show.work(ANN, "job sh", "sh/1=a sh/2=b sh/3=c").unwrap();
    show.deletions = Deletions::Stated;
    let renamed = show.work(ANN, "job sh", "sh= sh/v/1=a sh/v/2=b sh/v/3=c sh/v/4=d");
    assert_eq!(renamed.unwrap(), "old/3=3 sh/v/1=a sh/v/2=b sh/v/3=c sh/v/4=d");
    let trimmed = show.work(ANN, "job sh", "sh/v/4= sh/v/3=e");
    assert_eq!(trimmed.unwrap(), "old/3=3 sh/v/1=a sh/v/2=b sh/v/3=e");
    assert_eq!(show.work(ANN, "job sh", "sh/v/2= sh/v/3=").unwrap(), "old/3=3 sh/v/1=a");
    assert_eq!(show.work(ANN, "job sh new", "sh= new/1=f").unwrap(), "new/1=f old/3=3");
}

#[test]
fn a_moved_or_renamed_file_is_untouched() {
    let mut show = Show::of("old/1=1 old/2=2 y=4 z=5");
    show.deletions = Deletions::UnlessEmptied;
    show.copy("main", "moved");
    assert_eq!(show.work(ANN, "moved old", "old=").unwrap(), "y=4 z=5");
    show.share(ANN, "moved").unwrap();
    fs::rename(show.path("moved"), show.path("renamed")).unwrap();
    assert_eq!(show.work(ANN, "renamed y", "y=").unwrap(), "z=5");

    show.work(BOB, "job sh", "sh/1=a sh/2=b sh/3=c").unwrap();
    let frame = |number: u8| show.path(&format!("job/sh/{number}"));
    (1..=3).for_each(|number| fs::rename(frame(number), frame(number + 3)).unwrap());
    show.share(BOB, "job sh").unwrap();
    assert_eq!(show.files(), "sh/4=a sh/5=b sh/6=c z=5");
    assert_eq!(show.work(BOB, "job sh/6", "sh/6=").unwrap(), "sh/4=a sh/5=b z=5");
    assert_eq!(show.work(BOB, "job sh", "sh=").unwrap(), "sh/4=a sh/5=b z=5");
}

#[test]
fn a_watch_puts_off_a_deletion_but_no_rename_and_nothing_that_a_file_replaces() {
    let mut show = Show::of("s/cut/1=a s/cut/2=b s/dir/1=c s/kept=d");
    show.deletions = Deletions::OnlyDue(BTreeSet::new());
    show.edit("main", "s/cut= s/moved=b s/dir=e");
    let put_off = show.share(ANN, "main s").unwrap().proposal.unwrap().put_off;
    assert_eq!(show.files(), "s/cut/1=a s/dir=e s/kept=d s/moved=b");
    show.deletions = Deletions::OnlyDue(put_off);
    show.share(ANN, "main s/cut").unwrap();
    assert_eq!(Vec::from_iter(show.tree().keys()), ["s", "s/dir", "s/kept", "s/moved"]);
}

#[test]
fn a_sole_folder_goes_on_when_a_tool_has_deleted_its_record() {
    let mut show = Show::of("cut=1 edited=1 plate=1");
    assert_eq!(show.work(ANN, "main", ".countdown= cut= edited=2").unwrap(), "edited=2 plate=1");
    assert_eq!(show.work(ANN, "main edited", ".countdown= edited=3").unwrap(), "edited=3 plate=1");
    // As from a backup that has no record.
    assert_eq!(show.work(ANN, "main", ".countdown= cut=1 edited=2").unwrap_err(), "cut edited");
    // No file is untouched, and there is no new work.
    show.deletions = Deletions::UnlessEmptied;
    assert_eq!(
        show.work(ANN, "main", ".countdown= cut= edited= plate=1").unwrap(),
        "edited=3 plate=1"
    );
    // The same, with leave to shrink.
    let mut show = Show::of("edited=3 plate=1");
    assert_eq!(show.work(ANN, "main", ".countdown= edited= plate=1").unwrap(), "plate=1");
}

#[test]
fn a_watch_publishes_no_half_of_a_links_turn() {
    let mut show = Show::of("v1/frame=1");
    let turn = |show: &Show, target: &str| {
        std::os::unix::fs::symlink(target, show.path("next")).unwrap();
        fs::rename(show.path("next"), show.path("main/latest")).unwrap();
    };
    turn(&show, "v1");
    show.share(ANN, "main").unwrap();
    let before_the_turn = Watched::new();
    show.edit("main", "v2/frame=2");
    turn(&show, "v2");
    show.edit("main", "v1=");
    let mut after_it = Watched::new();
    after_it.pending.push("latest".parse().unwrap());
    for (watched, words) in [(after_it, "main v1"), (before_the_turn, "main latest v1")] {
        show.watched = Some(watched);
        let shared = show.share(ANN, words).unwrap();
        assert_eq!(shared.proposal.unwrap().merge.changes, []);
        assert!(shared.unfinished.contains("v1"));
    }
}

#[test]
fn a_watch_makes_no_new_record_in_a_folder_that_is_being_deleted() {
    let mut show = Show::of("a=1 b=1 c=1");
    for (edits, has_record) in [
        ("a=2", true),
        (".countdown=", true),
        ("a=2", true),
        (".countdown= a=", false),
        ("b=", false),
        ("a=2", true),
    ] {
        show.edit("main", edits);
        show.share(ANN, "main")
            .unwrap()
            .proposal
            .unwrap()
            .keep_record(&show.last_record, show.ledger.number);
        assert_eq!(show.path("main/.countdown").exists(), has_record, "{edits}");
    }
    assert_eq!(show.files(), "a=2 c=1");
}

#[test]
fn a_jobs_folder_whose_record_is_deleted_is_new() {
    let mut show = Show::of("plate=1");
    show.work(ANN, "job sh", "sh/1=a sh/2=b").unwrap();
    assert_eq!(show.work(ANN, "job sh", ".countdown= sh/2=").unwrap(), "plate=1 sh/1=a sh/2=b");
}

#[test]
fn a_link_to_another_folders_record_is_no_record() {
    for linked in [".countdown", ".countdown/reel"] {
        let mut show = Show::of("sh/1=a sh/2=a");
        show.edit("job", &format!("{linked}=/ {linked}="));
        symlink(show.path("main").join(linked), show.path("job").join(linked)).unwrap();
        assert_eq!(show.work(ANN, "job", "sh/3=b").unwrap(), "sh/1=a sh/2=a sh/3=b");
    }
}

#[test]
fn a_link_or_pipe_in_a_record_is_neither_written_to_nor_waited_for() {
    let mut show = Show::of("a=1");
    let (record, precious) = (show.path("main/.countdown/reel"), show.path("precious"));
    fs::write(&precious, "kept").unwrap();
    let pipe = |path: &Path| mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let link = |path: &Path| symlink(&precious, path).unwrap();
    let hard_link = |path: &Path| fs::hard_link(&precious, path).unwrap();
    for (take, plant) in [&link as &dyn Fn(&Path), &hard_link, &pipe].into_iter().enumerate() {
        fs::remove_file(record.join("lock")).ok();
        plant(&record.join("lock"));
        assert_eq!(show.work(ANN, "main", &format!("b={take}")).unwrap(), format!("a=1 b={take}"));
        assert_eq!(fs::read_to_string(&precious).unwrap(), "kept");
    }
    fs::remove_file(record.join("head")).unwrap();
    pipe(&record.join("head"));
    assert!(show.work(ANN, "main", "a=2").unwrap_err().contains("the folder's record"));
}

#[test]
fn whoever_can_delete_a_folders_files_can_delete_its_record() {
    let mut show = Show::of("a=1");
    show.edit("job", "sh/1=a");
    fs::set_permissions(show.path("job"), fs::Permissions::from_mode(0o777)).unwrap();
    // Only root can give it away.
    chown(show.path("job"), Some(65534), Some(65534)).ok();
    show.share(ANN, "job sh").unwrap();
    let top = show.path("job").metadata().unwrap();
    let folders = ["job/.countdown", "job/.countdown/reel"].map(|it| show.path(it));
    for path in record_files(&show.path("job")).iter().chain(&folders) {
        let found = path.metadata().unwrap();
        assert_eq!((found.uid(), found.gid()), (top.uid(), top.gid()), "{path:?}");
        assert!(found.is_file() || found.mode() & 0o777 == 0o777, "{path:?}");
    }
}

#[test]
fn a_fetched_copy_goes_on_from_what_it_fetched() {
    let mut show = Show::of("cut=1 plate=1 fixed=1");
    show.edit("got", "cut=1 plate=1 fixed=1");
    Record::in_folder(&show.path("got"), &reel(), GroupId([0; 16]))
        .note_copy(show.entries())
        .unwrap();
    show.work(ANN, "main", "fixed=2").unwrap();
    assert_eq!(show.work(BOB, "got", "cut= plate=3").unwrap(), "fixed=2 plate=3");
}

#[test]
fn a_folder_that_takes_no_record_has_one_in_the_library_until_it_does() {
    let mut show = Show::of("plate=1");
    show.deletions = Deletions::Stated;
    show.work(ANN, "job sh", ".countdown=taken sh/1=a sh/2=a sh/3=a").unwrap();
    assert_eq!(show.work(ANN, "job sh", "sh/1=").unwrap(), "plate=1 sh/2=a sh/3=a");
    show.work(ANN, "job sh/2", ".countdown= sh/2=b").unwrap();
    show.copy("job", "copy");
    assert_eq!(show.work(BOB, "copy sh", "sh/3=").unwrap(), "plate=1 sh/2=b");
}

fn record_files(folder: &Path) -> BTreeSet<PathBuf> {
    let files = fs::read_dir(folder.join(RECORD_FOLDER).join("reel")).unwrap();
    files.map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_damaged_record_is_refused_and_changes_nothing() {
    let mut show = Show::of("a=1 b=1");
    let is_no_data = |file: &Path| file.ends_with("lock") || file.ends_with(".gitignore");
    for file in record_files(&show.path("main")).iter().filter(|it| !is_no_data(it)) {
        let sound = fs::read(file).unwrap();
        fs::write(file, &sound[..sound.len() - 1]).unwrap();
        assert!(show.work(ANN, "main", "a=").unwrap_err().contains("the folder's record"));
        fs::write(file, sound).unwrap();
    }
    assert_eq!(show.work(ANN, "main", "a=").unwrap(), "b=1");
}

/// Its folder has only `sh25/f`, and none of the other 50,000 files in its record.
fn with_a_large_record() -> Show {
    let show = Show::of("sh25/f=1");
    let record = Record::in_folder(&show.path("main"), &reel(), GroupId([0; 16]));
    let file = Some(Kind::File(FileEntry::of(b"")));
    let paths = (0..50_000).map(|it| format!("sh{}/in/{it}", it % 50).parse().unwrap());
    record.note_fetched(paths.map(|path| (path, file.clone()))).unwrap();
    show
}

/// A part of that record with no row of `sh25`.
fn far_part(show: &Show) -> PathBuf {
    let has = |file: &PathBuf, text: &[u8]| contains(&fs::read(file).unwrap(), text);
    let mut files = record_files(&show.path("main")).into_iter();
    files.find(|it| has(it, b"sh40/in/40") && !has(it, b"sh25/")).unwrap()
}

#[track_caller]
fn assert_an_edit_writes_one_part(show: &mut Show) {
    let before = record_files(&show.path("main"));
    assert_eq!(show.work(ANN, "main sh25/f", "sh25/f=2").unwrap(), "sh25/f=2");
    let after = record_files(&show.path("main"));
    assert!(before.len() > 12 && after.len() == before.len());
    assert_eq!(after.difference(&before).count(), 1);
}

#[test]
fn one_changed_file_reads_and_writes_little_of_a_large_record() {
    let mut show = with_a_large_record();
    fs::create_dir_all(show.path("main/sh0/in")).unwrap();
    fs::write(show.path("main/sh0/in/0"), "").unwrap();
    fs::write(far_part(&show), "").unwrap();
    assert_an_edit_writes_one_part(&mut show);
}

/// Only the whole record can show that no file is untouched.
#[test]
fn an_emptied_folder_reads_all_of_a_large_record_and_still_writes_little() {
    let mut show = with_a_large_record();
    let part = far_part(&show);
    let sound = fs::read(&part).unwrap();
    fs::write(&part, "").unwrap();
    assert!(show.work(ANN, "main sh25/f", "sh25/f=3").unwrap_err().contains("the folder's record"));
    assert_eq!(show.files(), "sh25/f=1");
    fs::write(part, sound).unwrap();
    assert_an_edit_writes_one_part(&mut show);
}

fn on_disk(top: &Path, below: &str, tree: &mut Tree) {
    for entry in fs::read_dir(top.join(below)).unwrap().flatten() {
        let path = format!("{below}{}", entry.file_name().display());
        if path != RECORD_FOLDER {
            let text = fs::read_to_string(entry.path()).unwrap_or("/".into());
            if text == "/" {
                on_disk(top, &format!("{path}/"), tree);
            }
            tree.insert(path, text);
        }
    }
}

/// Files and folders take each other's names. Only files are judged, by what each folder has held.
#[test]
fn at_random_a_version_changes_just_the_files_that_its_folder_has_changed() {
    const PATHS: [&str; 8] = ["a", "b", "a/a", "a/b", "b/a", "a/a/a", "a/a/b", "b/a/a"];
    const FOLDERS: [&str; 3] = ["main", "one", "two"];
    let files = |tree: Tree| Tree::from_iter(tree.into_iter().filter(|it| it.1 != "/"));
    let (mut published, mut refused) = (0, 0);
    for seed in 0..12 {
        let (mut show, mut random) = (Show::of("z=0"), StdRng::seed_from_u64(seed));
        let mut held = [(); 3].map(|()| files(show.tree()));
        FOLDERS[1..].iter().for_each(|it| show.copy("main", it));
        for step in 0..40 {
            let (at, other) = (random.random_range(0..3), random.random_range(0..3));
            if random.random_ratio(1, 4) && at != other {
                show.copy(FOLDERS[other], FOLDERS[at]);
                held[at] = held[other].clone();
            }
            let text = ["", "/", &step.to_string(), &step.to_string()].map(String::from);
            let edit = [PATHS.choose(&mut random).unwrap(), &**text.choose(&mut random).unwrap()];
            show.edit(FOLDERS[at], &edit.join("="));
            let (mut now, before) = (Tree::new(), files(show.tree()));
            on_disk(&show.path(FOLDERS[at]), "", &mut now);
            let (now, only) = (files(now), *[".", ".", "a", "b"].choose(&mut random).unwrap());
            let is_read = |path: &&&str| only == "." || path.starts_with(only);
            let changed =
                PATHS.iter().filter(is_read).filter(|it| now.get(**it) != held[at].get(**it));
            let changed = Vec::from_iter(changed.map(|it| it.to_string()));
            let clashes = |it: &String| ![held[at].get(it), now.get(it)].contains(&before.get(it));
            let has_a_clash = changed.iter().any(clashes);
            if show.share(at % 2, &format!("{} {only}", FOLDERS[at])).is_err() {
                refused += 1;
                continue;
            }
            let mut expected = before.clone();
            for tree in [&mut expected, &mut held[at]] {
                tree.retain(|path, _| !changed.contains(path));
                tree.extend(now.clone().into_iter().filter(|it| changed.contains(&it.0)));
            }
            assert!(!has_a_clash, "seed {seed}, step {step}");
            assert_eq!(files(show.tree()), expected, "seed {seed}, step {step}");
            published += 1;
        }
    }
    assert!(published > 200 && refused > 20, "{published} published, {refused} refused");
}

/// Leaves Ann's library as release 0.5 did, if `folder` was read whole for the newest version.
fn as_release_0_5_left_it(show: &Show, folder: &str) {
    let (dir, root) = (show.path("ann/shares/reel"), show.ledger.newest.unwrap().root);
    let version = fs::read(dir.join(format!("{root}.version"))).unwrap();
    let tree = [&root.0, &[1][..], &version[12..version.len() - 32]].concat();
    let (place, found) = (show.path(folder), show.path(folder).metadata().unwrap());
    let born = found.created().map_or(0, |it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos());
    let path = place.to_str().unwrap().as_bytes();
    let numbers = [found.ino(), born as u64, 0, 0].map(u64::to_le_bytes).concat();
    let known = [&(path.len() as u16).to_le_bytes(), path, &numbers, &tree, &tree, &[2]].concat();
    let follows = (show.ledger.number - 1).to_le_bytes();
    let body = [&[1][..], &root.0, &follows, &[1], &tree.repeat(3), &[1], &known].concat();
    let file = [b"CNTDNBAS\x02\0\0\0", &body[..], blake3::hash(&body).as_bytes()].concat();
    fs::write(dir.join("bases"), file).unwrap();
    fs::remove_dir_all(place.join(RECORD_FOLDER)).unwrap();
    fs::remove_dir_all(dir.join("records")).unwrap();
}

#[test]
fn work_of_release_0_5_that_a_restore_has_lost_is_not_called_outdated() {
    let mut show = Show::of("plate=1");
    let backup = show.ledger.clone();
    show.copy("main", "other");
    show.work(ANN, "main", "plate=fix").unwrap();
    as_release_0_5_left_it(&show, "main");
    show.restore(backup);
    assert_eq!(show.work(BOB, "other", "cut=1").unwrap(), "cut=1 plate=1");
    assert_eq!(show.share(ANN, "main").unwrap_err(), "plate");
}

#[test]
fn after_a_restore_by_release_0_6_no_folder_counts_as_later_by_its_number() {
    let mut show = Show::of("cut=1 plate=1");
    let backup = show.ledger.clone();
    show.copy("main", "other");
    for edit in ["plate=2", "plate=3", "plate=4"] {
        show.work(BOB, "other", edit).unwrap();
    }
    show.restore(backup);
    show.work(ANN, "main", "cut=final").unwrap();
    show.restore(show.ledger.clone());
    show.ledger.ancestors.clear();
    assert_eq!(show.share(BOB, "other").unwrap_err(), "cut plate");
}

#[test]
fn in_a_group_that_release_0_6_restored_only_the_homes_last_version_is_later() {
    let mut show = Show::of("cut=1 plate=1");
    let backup = show.ledger.clone();
    show.work(ANN, "main", "plate=2").unwrap();
    show.copy("main", "old");
    show.work(ANN, "main", "cut=3").unwrap();
    show.restore(backup);
    show.ledger.ancestors.clear();
    assert_eq!(show.share(ANN, "old").unwrap_err(), "plate");
    assert_eq!(show.work(ANN, "main", "new=4").unwrap(), "cut=3 new=4 plate=2");
}

#[test]
fn the_first_share_after_a_restore_is_safe_to_repeat() {
    for words in ["main", "main more"] {
        let mut show = Show::of("cut=1 plate=1");
        let backup = show.ledger.clone();
        show.work(ANN, "main", "cut= new=2 plate=2").unwrap();
        show.restore(backup);
        show.edit("main", "more=3");
        show.prepare(ANN, words).unwrap();
        show.share(ANN, words).unwrap();
        assert_eq!(show.files(), "more=3 new=2 plate=2");
        assert_eq!(show.work(ANN, "main", "new= plate=4").unwrap(), "more=3 plate=4");
    }
}

#[test]
fn a_change_that_was_fetched_and_taken_back_under_release_0_5_is_not_published_again() {
    let cases = [("bids/x=2", "bids="), ("a/plate=2", "a/plate=1"), ("a/plate=", "a/plate=1")];
    for (change, taking_back) in cases {
        let mut show = Show::of("a/cut=1 own=0");
        show.work(ANN, "main", "a/plate=1 own=1 young=1").unwrap();
        show.copy("main", "other");
        as_release_0_5_left_it(&show, "main");
        // Ann's library has these versions, as it has those that she mirrors from another owner.
        show.work(ANN, "other", change).unwrap();
        show.work(ANN, "other", taking_back).unwrap();
        show.edit("main", change);
        show.forget_traces();

        // To go back to a version from before the folder's last is its own change.
        let first = show.work(ANN, "main", "own=0 young=");
        assert_eq!(first.unwrap(), "a/cut=1 a/plate=1 own=0", "{change}");
        assert!(!show.tree().contains_key("bids"));
        let second = show.work(ANN, "main", "own=3");
        assert_eq!(second.unwrap(), "a/cut=1 a/plate=1 own=3", "{change}");
    }
}

#[test]
fn a_file_that_release_0_5_withdrew_is_put_back_only_by_the_folder_that_withdrew_it() {
    let mut show = Show::of("a/cut=1 own=0");
    show.copy("main", "other");
    show.work(ANN, "main", "bids/x=2").unwrap();
    show.work(ANN, "main", "bids= own=1").unwrap();
    as_release_0_5_left_it(&show, "main");
    show.forget_traces();
    let found = Sharing::new(&show.libraries[ANN]).withdrawals(&reel(), &show.ledger.numbered);
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.1)), [show.ledger.number]);
    show.ledger.replaced.extend(found.into_iter().map(|(trace, number)| (trace, (ANN, number))));

    show.work(ANN, "main", "own=0").unwrap();
    for words in ["other", "old bids"] {
        assert_eq!(show.work(ANN, words, "bids/x=2").unwrap_err(), "bids/x");
    }
    assert_eq!(show.work(ANN, "main", "bids/x=2").unwrap(), "a/cut=1 bids/x=2 own=0");
}

/// Under release 0.5 `main` has fetched a `change`, which another folder then took back.
fn upgraded_after(change: &str, taking_back: &str) -> Show {
    let mut show = Show::of("a/cut=1 own=0");
    show.work(ANN, "main", "a/plate=1").unwrap();
    show.copy("main", "other");
    as_release_0_5_left_it(&show, "main");
    show.work(ANN, "other", change).unwrap();
    show.work(ANN, "other", taking_back).unwrap();
    show.edit("main", change);
    show.forget_traces();
    show
}

const TAKEN_BACK: [(&str, &str); 3] =
    [("a/bid=2", "a/bid="), ("a/plate=2", "a/plate=1"), ("a/plate=", "a/plate=1")];

#[test]
fn nor_is_it_published_if_the_first_share_after_the_upgrade_looks_elsewhere() {
    for (change, taking_back) in TAKEN_BACK {
        let mut show = upgraded_after(change, taking_back);
        for words in ["main own", "main a", "main"] {
            assert_eq!(show.work(ANN, words, "own=3").unwrap(), "a/cut=1 a/plate=1 own=3");
        }
    }
}

#[test]
fn it_is_refused_if_the_home_lacks_the_version_that_was_fetched() {
    for (change, taking_back) in TAKEN_BACK {
        let mut show = upgraded_after(change, taking_back);
        let (_, fetched) = show.ledger.numbered[2];
        fs::remove_file(show.path(&format!("ann/shares/reel/{fetched}.version"))).unwrap();
        assert_eq!(show.work(ANN, "main own", "own=3").unwrap(), "a/cut=1 a/plate=1 own=3");
        let path = change.split_once('=').unwrap().0;
        for words in ["main", "main a"] {
            assert_eq!(show.share(ANN, words).unwrap_err(), path);
        }
        assert_eq!(show.work(ANN, "main", taking_back).unwrap(), "a/cut=1 a/plate=1 own=3");
        assert_eq!(show.work(ANN, "main", "a= new=4").unwrap(), "new=4 own=3");
    }
}

#[test]
fn a_file_that_a_job_deleted_under_release_0_4_stays_deleted() {
    let mut show = Show::of("a/cut=1 a/plate=1 b/own=1");
    show.copy("main", "job");
    show.deletions = Deletions::Stated;
    assert_eq!(show.work(ANN, "job a", "a/cut=").unwrap(), "a/plate=1 b/own=1");
    show.forget_traces();
    as_release_0_5_left_it(&show, "main");
    fs::remove_file(show.path("ann/shares/reel/bases")).unwrap();
    assert_eq!(show.share(ANN, "main").unwrap_err(), "a/cut");
    assert_eq!(show.files(), "a/plate=1 b/own=1");
}

#[test]
fn a_folder_of_an_earlier_release_goes_on_and_its_old_copy_deletes_nothing() {
    for (change, folder) in [("nothing", "main"), ("renamed", "new"), ("release 0.4", "main")] {
        let mut show = Show::of("a/cut=1 a/plate=1 b/cut=1");
        as_release_0_5_left_it(&show, "main");
        show.copy("main", "copy");
        fs::rename(show.path("main"), show.path(folder)).unwrap();
        if change == "release 0.4" {
            fs::remove_file(show.path("ann/shares/reel/bases")).unwrap();
        }
        assert_eq!(show.work(ANN, "copy", "a/cut= a/plate=0").unwrap_err(), "a/plate");
        let first = show.work(ANN, &format!("{folder} a"), "a/cut= a/plate=2");
        assert_eq!(first.unwrap(), "a/plate=2 b/cut=1", "{change}");
        assert_eq!(show.work(ANN, folder, "b=").unwrap(), "a/plate=2", "{change}");
    }
}
