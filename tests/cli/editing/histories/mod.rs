//! Random histories of three artists, a job and two owners who also revert, on real processes. No confirmed file may be lost,
//! nobody's work undone, and no ordinary work refused.
//!
//! `COUNTDOWN_EDIT_SEEDS=0..200` plays others, and in those commands are also killed at random moments.

mod model;

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use self::model::{
    Changes, Due, File, Files, Share, changed, differences, files_in, folders_in, is_below,
};
use super::*;
use crate::common::{Process, Ran, copy_folder, eventually};

const SEEDS: Range<u64> = 0..2;
const STEPS: usize = 80;
/// They are few, so that people meet. Some lie below others.
const NAMES: [&str; 8] = ["one", "two", "x", "x/one", "x/two", "y/one", "y/z", "y/z/one"];

#[test]
fn random_histories_lose_no_confirmed_file_and_undo_nobodys_work() {
    let chosen = std::env::var("COUNTDOWN_EDIT_SEEDS").ok().map(|seeds| {
        let (first, end) = seeds.split_once("..").expect("COUNTDOWN_EDIT_SEEDS is a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in chosen.clone().unwrap_or(SEEDS) {
        let cluster = Cluster::with(2, 4);
        let mut history = History::begin(&cluster, seed, chosen.is_some());
        (0..STEPS).for_each(|_| history.step());
        (0..history.artists.len()).for_each(|at| history.start_over(at));
    }
}

#[derive(Default)]
struct Artist {
    /// Of its device and of its copy.
    name: String,
    cap: String,
    /// What the copy last had of the share.
    base: Files,
    base_folders: BTreeSet<String>,
    /// The files that it had moved or deleted when an update showed that the share had lost them too.
    lost: BTreeSet<String>,
    backup: Files,
    /// Whether the backup has come back. `get` never deletes such files, as it did not write them.
    has_restored: bool,
    /// Since its last whole update, one has failed or a backup has come back. The manual then allows questions.
    is_unsettled: bool,
}

struct History<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    kills: bool,
    share: Share,
    artists: [Artist; 3],
    /// Of `agent-4`, which both puts and reads the share back.
    writer: String,
    reader: String,
    saves: usize,
    /// The files of the version that has each number as its tag.
    tagged: Vec<Files>,
}

impl<'a> History<'a> {
    fn begin(cluster: &'a Cluster, seed: u64, kills: bool) -> Self {
        println!("seed {seed}");
        ["a/one", "a/x/one", "a/stays"]
            .into_iter()
            .for_each(|it| write(cluster.path("reel").join(it), it));
        let admin = cluster.admin();
        for line in [
            "share reel --name reel",
            "receive reel",
            "owners reel --add peer-1",
            "mirror add reel --to peer-2",
        ] {
            admin.ok(line);
        }
        let mut share = Share::default();
        share.files = files_in(&cluster.path("reel"));
        let mut history = Self {
            cluster,
            random: StdRng::seed_from_u64(seed),
            kills,
            share,
            artists: [1, 2, 3]
                .map(|it| Artist { name: format!("agent-{it}"), ..Artist::default() }),
            writer: admin.ok("grant reel --to agent-4 --writes 10k --overwrite"),
            reader: admin.ok("grant reel --to agent-4 --follow --reads 100k"),
            saves: 0,
            tagged: Vec::new(),
        };
        for at in 0..history.artists.len() {
            history.grant(at);
            history.start_over(at);
        }
        history
    }

    fn step(&mut self) {
        let at = self.random.random_range(0..self.artists.len());
        match self.random.random_range(0..100) {
            0..45 => {
                (0..self.random.random_range(1..4)).for_each(|_| self.work(at));
                if self.random.random_bool(0.7) && !self.submit(at) && self.random.random_bool(0.7)
                {
                    self.start_over(at);
                }
            }
            45..52 => _ = self.submit(at),
            52..68 => self.update(at),
            68..71 => self.tag(),
            71..74 => self.revert(),
            74..77 => self.artists[at].backup = self.copy_of(at),
            77..80 => self.restore(at),
            80..85 => self.put(),
            85..93 => self.share_as_owner(),
            93..95 => _ = self.run("admin", "prune reel --keep 1"),
            95..98 => self.revoke(at),
            _ => self.crash_receiver(),
        }
    }

    fn run(&self, device: &str, line: &str) -> Ran {
        let ran = self.cluster.device(device).run(line);
        println!("{device}: {line} -> {} {}", ran.code, ran.stderr.trim());
        ran
    }

    /// `None` if it, or the receiver, was killed meanwhile.
    fn run_or_kill(&mut self, device: &str, line: &str) -> Option<Ran> {
        if !(self.kills && self.random.random_bool(0.3)) {
            return Some(self.run(device, line));
        }
        let mut process = Process::spawn(&mut self.cluster.device(device).command(line));
        let delay = Duration::from_micros(self.random.random_range(5_000..120_000));
        std::thread::sleep(delay);
        if self.random.random_bool(0.25) {
            self.crash_receiver();
        }
        println!("{device}: {line} -> killed after {delay:?}, {:?}", process.exit_code());
        process.kill();
        None
    }

    fn crash_receiver(&self) {
        println!("the receiver is killed");
        self.cluster.kill("admin");
        self.cluster.restart("admin");
    }

    fn copy_of(&self, at: usize) -> Files {
        files_in(&self.cluster.path(&self.artists[at].name))
    }

    fn folders_of(&self, at: usize) -> BTreeSet<String> {
        folders_in(&self.cluster.path(&self.artists[at].name))
    }

    /// As the last reader has found them.
    fn shared_folders(&self) -> BTreeSet<String> {
        folders_in(&self.cluster.path("read"))
    }

    fn new_path(&mut self) -> String {
        format!("a/{}", NAMES.choose(&mut self.random).unwrap())
    }

    fn new_file(&mut self) -> File {
        self.saves += 1;
        File { text: format!("save {}", self.saves), executable: false }
    }

    fn grant(&mut self, at: usize) {
        let line = format!(
            "grant reel --to {} --path a --edit --reads 10k --writes 10k",
            self.artists[at].name
        );
        self.artists[at].cap = self.cluster.admin().ok(&line);
    }

    fn revoke(&mut self, at: usize) {
        let Artist { name, cap, .. } = &self.artists[at];
        assert_eq!(self.run("admin", &format!("revoke {cap}")).code, 0);
        assert_ne!(self.run(name, &format!("submit {name} --delete")).code, 0);
        self.require_share();
        self.grant(at);
    }

    /// One thing that an artist does to a copy.
    fn work(&mut self, at: usize) {
        let top = self.cluster.path(&self.artists[at].name);
        let files = self.copy_of(at).into_iter().filter(|it| it.0 != "a/stays");
        let (old, path, new) = (files.choose(&mut self.random), self.new_path(), self.new_file());
        let (kind, spare) = (self.random.random_range(0..10), top.with_extension("spare"));
        println!("{}: work {kind} on {old:?}, {path}, {new:?}", self.artists[at].name);
        let move_to_path = |from: &Path| {
            fs::rename(from, &spare).unwrap();
            fs::rename(&spare, make_room(&top, &path)).unwrap();
        };
        let Some((old, file)) = old.filter(|_| kind > 1) else { return save(&top, &path, &new) };
        let (whole, edited) = (top.join(&old), File { text: new.text, ..file.clone() });
        let folder = whole.parent().filter(|it| !it.ends_with("a"));
        match (kind, folder) {
            (2 | 3, _) => fs::write(whole, edited.text).unwrap(),
            (4, _) => save(&top, &old, &edited),
            (5, _) => set_mode(&whole, !file.executable),
            (6, Some(folder)) => move_to_path(folder),
            (6 | 7, _) => move_to_path(&whole),
            (8, Some(folder)) => fs::remove_dir_all(folder).unwrap(),
            _ => fs::remove_file(whole).unwrap(),
        }
    }

    fn restore(&mut self, at: usize) {
        let Artist { name, backup, is_unsettled, has_restored, .. } = &mut self.artists[at];
        println!("{name}: restores {backup:?}");
        backup.iter().for_each(|(path, file)| save(&self.cluster.path(&*name), path, file));
        (*is_unsettled, *has_restored) = (true, true);
    }

    /// False if it was refused.
    fn submit(&mut self, at: usize) -> bool {
        let (name, files) = (self.artists[at].name.clone(), self.copy_of(at));
        let changes = differences(&self.artists[at].base, &files);
        let due = self.share.due(&name, (&self.artists[at].base, &self.artists[at].lost), &changes);
        println!("{name}: has {changes:?}, and {due:?} is due");
        let ran = self.run_or_kill(&name, &format!("submit {name} --delete"));
        let is_published = match &ran {
            Some(ran) => ran.code == 0,
            None => self.was_published(&name),
        };
        if is_published {
            assert!(!matches!(due, Due::Refusal(_)), "it undid someone's work");
            self.share.publish(&name, &changes);
            self.artists[at].base_folders = self.folders_of(at);
            let artist = &mut self.artists[at];
            artist.is_unsettled |= ran.is_none() && !artist.lost.is_empty();
            (artist.base, artist.lost) = (files.clone(), BTreeSet::new());
        } else if let Some(ran) = &ran {
            // The model has no empty folders, and an owner's share can leave the receiver's folder any shape.
            let is_in_the_way = ran.stderr.contains("a folder or a link is at");
            let may_refuse = due != Due::Success
                || self.artists[at].is_unsettled
                || is_in_the_way
                || self.names_a_folders_conflict(at, &ran.stderr);
            assert!(ran.code == 2 && may_refuse, "ordinary work was refused");
        } else {
            // What the share had already may or may not count as submitted.
            self.artists[at].is_unsettled |=
                changes.iter().any(|it| self.share.files.get(it.0) == it.1.as_ref());
        }
        assert_eq!(self.copy_of(at), files, "it changed the artist's files");
        self.require_share();
        is_published || ran.is_none()
    }

    /// Whether `error` names a folder that the artist has made or deleted, where the share now has a file.
    fn names_a_folders_conflict(&self, at: usize, error: &str) -> bool {
        let folders = self.folders_of(at);
        let mut changed = folders.symmetric_difference(&self.artists[at].base_folders);
        changed.any(|path| {
            let is_anothers =
                self.share.files.contains_key(path) && !self.artists[at].base.contains_key(path);
            is_anothers && error.contains(&format!("`{path}` since this folder was fetched"))
        })
    }

    /// A killed delivery may yet be committed. This asks in its place, and leaves its home as the kill did.
    fn was_published(&self, name: &str) -> bool {
        let (cache, saved) =
            (self.cluster.path(format!("homes/{name}/cache")), self.cluster.path("saved"));
        copy_folder(&cache, &saved);
        let asked = self.run(name, &format!("submit {name} --delete --dry-run"));
        fs::remove_dir_all(&cache).unwrap();
        fs::rename(saved, cache).unwrap();
        asked.code == 0 && asked.stdout.trim_ascii().is_empty()
    }

    fn update(&mut self, at: usize) {
        let (name, before) = (self.artists[at].name.clone(), self.copy_of(at));
        let folders_before = self.folders_of(at);
        let ran = self.run_or_kill(&name, &format!("get reel {name} --delete"));
        let (folders, shared_folders) = (self.folders_of(at), self.shared_folders());
        let base_folders = &mut self.artists[at].base_folders;
        base_folders.retain(|it| folders.contains(it) || !folders_before.contains(it));
        base_folders.extend(folders.intersection(&shared_folders).cloned());
        let (after, artist, shared) = (self.copy_of(at), &mut self.artists[at], &self.share.files);
        let is_unsent = |(path, file): &(&String, &File)| {
            artist.base.get(*path).is_none_or(|it| it.text != file.text)
        };
        for (path, file) in before.iter().filter(is_unsent) {
            let is_kept = after.values().any(|it| it.text == file.text);
            assert!(
                is_kept || artist.is_unsettled && self.share.has_had(path, file),
                "`{path}` is lost"
            );
        }
        let is_whole = ran.as_ref().is_some_and(|it| it.code == 0);
        let is_untouched = before == artist.base && !artist.is_unsettled;
        if let Some(ran) = ran {
            assert!(matches!(ran.code, 0 | 2));
            assert!(!is_untouched || after == *shared, "an untouched copy was not updated");
        }
        for path in Vec::from_iter(artist.base.keys().chain(shared.keys()).cloned()) {
            let texts = [&after, shared].map(|it| it.get(&path).map(|it| &it.text));
            if texts == [None, None] && !before.contains_key(&path) {
                artist.lost.extend(artist.base.remove(&path).map(|it| it.text));
            } else if texts[0] == texts[1] && (is_whole || before.get(&path) != after.get(&path)) {
                artist.base = changed(
                    std::mem::take(&mut artist.base),
                    &[(path.clone(), shared.get(&path).cloned())].into(),
                );
            }
        }
        artist.is_unsettled |= !is_whole || after.keys().any(|it| it.contains(".kept-"));
    }

    /// The advised way out of any refusal must work: move your files away, and update.
    fn start_over(&mut self, at: usize) {
        let (name, top) =
            (self.artists[at].name.clone(), self.cluster.path(&self.artists[at].name));
        let has_restored = std::mem::take(&mut self.artists[at].has_restored);
        let kept = if has_restored { &Files::new() } else { &self.share.files };
        let mut differing = differences(kept, &self.copy_of(at));
        differing.retain(|_, it| it.is_some());
        differing.keys().for_each(|it| fs::remove_file(top.join(it)).unwrap());
        fs::create_dir_all(top.join("a")).unwrap();
        // An empty folder is work too. A killed download's hidden file goes only with a folder that the artist
        // has made, as `get` must clear it from any other.
        for path in folders_in(&top.join("a")).iter().rev().map(|it| format!("a/{it}")) {
            let folder = top.join(&path);
            if self.artists[at].base_folders.contains(&path) {
                fs::remove_dir(folder).ok();
            } else if files_in(&folder).is_empty() {
                fs::remove_dir_all(folder).unwrap();
            }
        }
        assert_eq!(self.run(&name, &format!("get reel {name} --delete")).code, 0);
        assert_eq!(self.copy_of(at), self.share.files);
        assert_eq!(self.cluster.device(&name).ok(&format!("submit {name}")), "nothing has changed");
        (self.artists[at].base, self.artists[at].is_unsettled) = (self.share.files.clone(), false);
        self.artists[at].base_folders = self.folders_of(at);
        self.artists[at].lost.clear();
    }

    fn put(&mut self) {
        let (path, file) = (self.new_path(), self.new_file());
        write(self.cluster.path("frame"), &file.text);
        let ran =
            self.run("agent-4", &format!("put {} frame --path {path} --replace", self.writer));
        assert!(ran.code == 0 || !self.share.files.contains_key(&path), "a retake was refused");
        self.on_owners_word("agent-4", ran, [(path, Some(file))].into());
    }

    /// From the receiver's folder, or from a new one of the second owner's.
    fn share_as_owner(&mut self) {
        let (path, file) = (self.new_path(), self.new_file());
        let nests = |other: &String| is_below(other, &path) || is_below(&path, other);
        let received = files_in(&self.cluster.path("reel"));
        if received.keys().chain(self.share.files.keys()).any(nests)
            || self.cluster.path("reel").join(&path).is_dir()
        {
            return;
        }
        let is_current = received.get(&path) == self.share.files.get(&path)
            && !self.shared_folders().contains(&path);
        let (owner, folder, leave) = match is_current && self.random.random_bool(0.5) {
            true => ("admin", "reel".into(), ""),
            false => ("peer-1", format!("task-{}", self.saves), " --allow-revert"),
        };
        save(&self.cluster.path(&folder), &path, &file);
        let ran = self.run(owner, &format!("share {folder} --name reel --path {path}{leave}"));
        assert_eq!(ran.code, 0);
        self.on_owners_word(owner, ran, [(path, Some(file))].into());
    }

    fn await_mirror(&self) {
        eventually("the mirror has the newest version", || {
            let rows = self.cluster.admin().json("mirror list reel");
            rows.as_array()?
                .iter()
                .any(|it| it["peer"] == "peer-2" && it["state"] == "complete")
                .then_some(())
        });
    }

    fn tag(&mut self) {
        self.await_mirror();
        assert_eq!(self.run("admin", &format!("tag reel day-{}", self.tagged.len())).code, 0);
        self.tagged.push(self.share.files.clone());
    }

    fn revert(&mut self) {
        let Some((day, files)) = self.tagged.iter().enumerate().choose(&mut self.random) else {
            return;
        };
        let (line, changes) =
            (format!("revert reel --to day-{day} --delete"), differences(&self.share.files, files));
        self.await_mirror();
        let ran = self.run("peer-1", &line);
        assert_eq!(ran.code, 0);
        self.on_owners_word("peer-1", ran, changes);
    }

    /// For a command that may replace anything, if it succeeds.
    fn on_owners_word(&mut self, who: &str, ran: Ran, changes: Changes) {
        assert!(matches!(ran.code, 0 | 2));
        if ran.code == 0 {
            self.share.publish(who, &changes);
        }
        self.require_share();
    }

    /// A new reader gets just what was confirmed.
    fn require_share(&self) {
        fs::remove_dir_all(self.cluster.path("read")).ok();
        let ran = self.cluster.agent(4).once_available(&format!("get {} read", self.reader));
        assert_eq!(ran.code, 0, "{ran:?}");
        assert_eq!(files_in(&self.cluster.path("read")), self.share.files);
    }
}

/// Deletes what is at `path` or in its way, and makes the folders above it.
fn make_room(top: &Path, path: &str) -> std::path::PathBuf {
    let whole = top.join(path);
    whole.ancestors().filter(|it| it.is_file()).for_each(|it| fs::remove_file(it).unwrap());
    fs::remove_dir_all(&whole).ok();
    fs::create_dir_all(whole.parent().unwrap()).unwrap();
    whole
}

/// As a new file, which is how most programs save.
fn save(top: &Path, path: &str, file: &File) {
    let whole = make_room(top, path);
    fs::write(&whole, &file.text).unwrap();
    set_mode(&whole, file.executable);
}

fn set_mode(path: &Path, executable: bool) {
    fs::set_permissions(path, Permissions::from_mode(if executable { 0o755 } else { 0o644 }))
        .unwrap();
}
