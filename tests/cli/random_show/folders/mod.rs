//! A project lives in many folders. They are edited, moved, copied with and without their dates and
//! records, put back from backups, fetched with `get`, and made afresh by tasks that share a shot.
//! Each is shared whole or in part, some of those runs are killed, and the share is pruned.
//!
//! No `share` may undo what its folder has not seen, or be refused anything else. Even seeds have a
//! sole owner, no mirror and a group that is restored now and then. Odd ones have two owners and mirrors.

mod oracle;
mod sharing;

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use self::oracle::{Folder, History, covers};
use self::sharing::Sources;
use super::faults::Grantors;
use crate::common::{Cluster, write};
use crate::true_copies::shell;

const STEPS: usize = 100;
const JOBS: usize = 12;
const SHOTS: [&str; 3] = ["a", "b", "b/deep"];
/// A new folder takes one of these names, so most take the place of an earlier one.
const PLACES: [&str; 5] = ["show", "copy", "laptop", "scratch", "disk"];
/// They never change, so no deletion is a loss of half.
const PLATES: usize = 24;

struct Project<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    owners: &'static [&'static str],
    /// Each with the owner that shares it.
    folders: BTreeMap<&'static str, (&'static str, Folder)>,
    /// Each is in the folder `backup-N`.
    backups: Vec<Folder>,
    grantors: Grantors,
    has_group_backup: bool,
    history: History,
    sources: Sources,
    takes: usize,
    /// `agent-1`'s capability.
    follower: String,
    /// How long the last `share` took. A kill falls within that.
    share_time: Duration,
}

#[test]
fn no_folder_undoes_what_it_has_not_seen_and_none_is_refused_its_own_work() {
    super::for_each_seed(|seed| {
        let owners: &[_] = if seed % 2 == 0 { &["admin"] } else { &["admin", "peer-1"] };
        let cluster = Cluster::with(2 * (owners.len() - 1), 1);
        let mut project = Project::new(&cluster, owners, seed);
        for step in 0..STEPS {
            let name = *project.folders.keys().choose(&mut project.random).unwrap();
            eprint!("seed {seed}, step {step}: {name} ");
            project.step(name);
            project.sources.forget_changed(&project.folders);
        }
    });
}

/// The steps above seldom take a file from a job's folder.
#[test]
fn a_jobs_lost_files_go_by_the_manual() {
    super::for_each_seed(|seed| {
        let cluster = Cluster::with(2, 1);
        let mut project = Project::new(&cluster, &["admin", "peer-1"], seed);
        for job in 0..JOBS {
            eprint!("seed {seed}, job {job}: scratch ");
            project.run_job("scratch", &format!("jobs/{job}"));
        }
    });
}

impl<'a> Project<'a> {
    fn new(cluster: &'a Cluster, owners: &'static [&'static str], seed: u64) -> Self {
        let mut project = Self {
            cluster,
            random: StdRng::seed_from_u64(seed),
            owners,
            folders: [("show", ("admin", Folder::default()))].into(),
            backups: Vec::new(),
            grantors: Grantors::default(),
            has_group_backup: false,
            history: History::default(),
            sources: Sources::default(),
            takes: 0,
            follower: String::new(),
            share_time: Duration::ZERO,
        };
        let plates = (0..PLATES).map(|number| format!("plates/{number}"));
        for path in plates.chain(SHOTS.map(|shot| format!("{shot}/0"))) {
            project.save("show", &path);
        }
        project.back_up("show");
        project.start();
        project
    }

    /// Does one thing with the folder `name`, and says which before it is judged.
    fn step(&mut self, name: &'static str) {
        let other = *PLACES.iter().filter(|it| **it != name).choose(&mut self.random).unwrap();
        let shot = *SHOTS.choose(&mut self.random).unwrap();
        let path = format!("{shot}/{}", self.random.random_range(0..3));
        match self.random.random_range(0..42) {
            0..14 => {
                self.edit(name, shot, &path);
                if self.random.random() {
                    self.share_somehow(name, &path);
                }
            }
            14..22 => self.share_somehow(name, &path),
            22..25 => self.run_task(other, shot),
            25..28 => self.copy(name, other),
            28..30 => self.rename(name, other),
            30..32 => {
                eprintln!("is backed up as backup-{}", self.backups.len());
                self.back_up(name);
            }
            32..34 => self.put_back(name),
            34..36 => {
                self.make_empty(other);
                self.get(other, shot);
            }
            36..38 => self.get(name, shot),
            38 => self.copy_by_hand(name, &path),
            39..41 if !self.has_mirrors() => self.back_up_or_restore_group(name, shot, &path),
            _ => eprintln!(
                "sees a prune: exit {}",
                self.cluster.admin().run("prune reel --keep 1").code
            ),
        }
    }

    fn edit(&mut self, name: &'static str, shot: &str, path: &str) {
        let (top, files) =
            (self.cluster.path(name), &mut self.folders.get_mut(name).unwrap().1.files);
        let old =
            files.keys().filter(|it| covers(Some(shot), it)).choose(&mut self.random).cloned();
        match (self.random.random_range(0..12), old) {
            (0..3, Some(old)) => {
                eprintln!("loses {old}");
                files.remove(&old);
                fs::remove_file(top.join(old)).unwrap();
            }
            (3..5, Some(old)) => {
                eprintln!("has {old} renamed to {path}");
                let take = files.remove(&old).unwrap();
                files.insert(path.into(), take);
                fs::create_dir_all(top.join(shot)).unwrap();
                fs::rename(top.join(old), top.join(path)).unwrap();
            }
            (5, Some(_)) => {
                eprintln!("loses all of {shot}");
                files.retain(|path, _| !covers(Some(shot), path));
                fs::remove_dir_all(top.join(shot)).unwrap();
            }
            _ => {
                eprintln!("gets take {} of {path}", self.takes);
                self.save(name, path);
            }
        }
    }

    fn save(&mut self, name: &'static str, path: &str) {
        write(self.cluster.path(name).join(path), text(self.takes));
        self.folders.get_mut(name).unwrap().1.files.insert(path.into(), self.takes);
        self.takes += 1;
    }

    /// Renders a few frames of `shot` in a new folder, and shares them.
    fn run_task(&mut self, name: &'static str, shot: &str) {
        self.make_empty(name);
        let first = self.random.random_range(0..5);
        eprintln!(
            "sees a task in {name} render {shot}/{first} and the next, from take {}",
            self.takes
        );
        (first..first + 2).for_each(|frame| self.save(name, &format!("{shot}/{frame}")));
        self.share(name, Some(shot));
    }

    /// A new folder shares a few frames of a new `shot`. Twice, it then loses, redoes and adds some.
    fn run_job(&mut self, name: &'static str, shot: &str) {
        self.make_empty(name);
        let frames = self.random.random_range(2..6);
        (0..frames).for_each(|frame| self.save(name, &format!("{shot}/{frame}")));
        self.share(name, Some(shot));
        for next in frames..frames + 2 {
            for path in self.folder(name).files.clone().into_keys() {
                match self.random.random_range(0..5) {
                    0..2 => {
                        self.folder(name).files.remove(&path);
                        fs::remove_file(self.cluster.path(name).join(path)).unwrap();
                    }
                    2 => self.save(name, &path),
                    _ => {}
                }
            }
            if self.random.random() {
                self.save(name, &format!("{shot}/{next}"));
            }
            eprintln!("has {:?}", self.folder(name).files);
            self.share(name, Some(shot));
        }
    }

    /// `*` leaves the folder's record behind.
    fn copy(&mut self, name: &'static str, to: &'static str) {
        let dates = *["-a", "-r"].choose(&mut self.random).unwrap();
        let mut copy = self.folder(name).copy();
        let is_bare = !copy.files.is_empty() && self.random.random_ratio(1, 3);
        let line = format!("cp {dates} {name}/{} {to}", if is_bare { "*" } else { "." });
        eprintln!("is copied: {line}");
        if is_bare {
            copy = copy.without_record();
        }
        self.make_empty(to);
        shell(self.cluster, &line);
        *self.folder(to) = copy;
    }

    /// A move to another disk is a copy.
    fn rename(&mut self, name: &'static str, to: &'static str) {
        let lines = [format!("mv {name} {to}"), format!("cp -a {name} {to}; rm -r {name}")];
        let line = lines.choose(&mut self.random).unwrap();
        eprintln!("is moved: {line}");
        shell(self.cluster, &format!("rm -rf {to}; {line}"));
        let mut moved = self.folders.remove(name).unwrap();
        if line.starts_with("cp") {
            self.history.on_moved_by_copying(&mut moved.1);
        }
        self.folders.insert(to, moved);
        self.sources.forget(to);
    }

    fn back_up(&mut self, name: &'static str) {
        shell(self.cluster, &format!("cp -a {name} backup-{}", self.backups.len()));
        self.backups.push(self.folders[name].1.copy());
    }

    /// The folder keeps its inode. It is emptied first, or else keeps the files that came since.
    fn put_back(&mut self, name: &'static str) {
        let number = self.random.random_range(0..self.backups.len());
        let mut backup = self.backups[number].clone();
        let dates = *["-a", "-r"].choose(&mut self.random).unwrap();
        let mut line = format!("cp {dates} backup-{number}/. {name}");
        if backup.has_record && self.random.random() {
            backup.files =
                self.folders[name].1.files.clone().into_iter().chain(backup.files).collect();
        } else {
            line = format!("find {name} -mindepth 1 -delete; {line}");
        }
        eprintln!("is put back: {line}");
        shell(self.cluster, &line);
        backup.on_rewritten();
        *self.folder(name) = backup;
    }

    /// Takes one file from another folder.
    fn copy_by_hand(&mut self, name: &'static str, path: &str) {
        let takes = self.folders.values().filter_map(|(_, folder)| folder.files.get(path));
        let take = takes.choose(&mut self.random).copied();
        eprintln!("is handed take {take:?} of {path}");
        if let Some(take) = take {
            write(self.cluster.path(name).join(path), text(take));
            self.folder(name).files.insert(path.into(), take);
            self.folder(name).rewritten.insert(path.into());
        }
    }

    fn make_empty(&mut self, name: &'static str) {
        shell(self.cluster, &format!("rm -rf {name}; mkdir {name}"));
        let owner = *self.owners.choose(&mut self.random).unwrap();
        self.folders.insert(name, (owner, Folder::default()));
        self.sources.forget(name);
    }

    fn folder(&mut self, name: &str) -> &mut Folder {
        &mut self.folders.get_mut(name).unwrap().1
    }
}

/// All takes have one size.
fn text(take: usize) -> String {
    format!("{take:04}")
}
