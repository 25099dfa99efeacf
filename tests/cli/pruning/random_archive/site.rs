//! The devices of a random archive, their disks, and the faults that befall them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::common::{Cluster, Process, Ran, copy_folder, eventually};
use crate::full_disk::Disk;
use crate::hosts::{endpoints, start_grantors};

pub const PEERS: [&str; 4] = ["admin", "peer-1", "peer-2", SMALL];
pub const OWNERS: [&str; 2] = ["admin", "peer-1"];
/// Its home is on a disk that fills up.
pub const SMALL: &str = "peer-3";

pub struct Site<'a> {
    pub cluster: &'a Cluster,
    /// The name of each peer's home, and its `serve`.
    peers: BTreeMap<&'static str, (String, Option<Process>)>,
    disk: Disk<'a>,
    is_full: bool,
    /// Those of the latest restore, and how many restores there were.
    grantors: (Vec<Process>, u8),
}

impl<'a> Site<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        PEERS.iter().for_each(|peer| cluster.stop(peer));
        let disk = Disk::mount(cluster, "homes/small");
        copy_folder(&cluster.device(SMALL).home.join("."), &disk.outside);
        let home = |peer| (peer, (if peer == SMALL { "small" } else { peer }.into(), None));
        let peers = PEERS.map(home).into();
        let mut site = Self { cluster, peers, disk, is_full: false, grantors: (Vec::new(), 0) };
        site.mend();
        PEERS.iter().for_each(|peer| drop(site.ok(peer, "mirror allow --everyone")));
        site
    }

    pub fn run(&self, peer: &str, line: &str) -> Ran {
        Ran::of(&mut self.command(peer, line), "")
    }

    #[track_caller]
    pub fn ok(&self, peer: &str, line: &str) -> String {
        let ran = self.run(peer, line);
        assert_eq!(ran.code, 0, "`{line}`: {}", ran.stderr);
        String::from_utf8(ran.stdout).unwrap().trim_end().into()
    }

    /// The administrator's answer, which is a list.
    #[track_caller]
    pub fn rows(&self, line: &str) -> Vec<Value> {
        serde_json::from_str(&self.ok("admin", &format!("{line} --json"))).unwrap()
    }

    /// The mirrors, once each that is serving has done what it can.
    pub fn settled(&self) -> Vec<Value> {
        let is_busy = |it: &Value| {
            it["serving"] == true && (it["state"] == "behind" || it["state"] == "copying")
        };
        eventually("each mirror that is serving has done what it can", || {
            Some(self.rows("mirror list reel")).filter(|rows| !rows.iter().any(is_busy))
        })
    }

    pub fn is_serving(&self, peer: &str) -> bool {
        self.peers[peer].1.is_some()
    }

    pub fn has_room(&self, peer: &str) -> bool {
        peer != SMALL || !self.is_full
    }

    pub fn kill_or_start(&mut self, peer: &'static str) -> String {
        if let Some(mut serve) = self.peers.get_mut(peer).unwrap().1.take() {
            serve.kill();
            return format!("{peer} is killed");
        }
        self.start(peer);
        format!("{peer} starts")
    }

    /// The old home stays on its disk, where nothing may count on it.
    pub fn move_home(&mut self, peer: &'static str) -> String {
        let (home, serve) = self.peers.remove(peer).unwrap();
        drop(serve);
        let moved = format!("{home}+");
        copy_folder(&self.cluster.device(&home).home, &self.cluster.device(&moved).home);
        self.peers.insert(peer, (moved, None));
        self.start(peer);
        format!("{peer} starts in a moved home")
    }

    pub fn fill_or_empty(&mut self, room: u64) -> String {
        self.is_full = !self.is_full;
        if self.is_full {
            self.disk.leave(room);
            return format!("{SMALL}'s disk fills up, to {room} bytes");
        }
        self.disk.empty();
        format!("{SMALL}'s disk has room")
    }

    /// Frees the disk, and starts every peer.
    pub fn mend(&mut self) {
        if self.is_full {
            self.fill_or_empty(0);
        }
        PEERS.into_iter().for_each(|peer| self.start(peer));
    }

    /// Loses the grantors, restores `backup`, and moves every device over.
    pub fn restore(&mut self) {
        self.peers.values_mut().for_each(|(_, serve)| drop(serve.take()));
        if self.grantors.1 == 0 {
            (1..=3).for_each(|number| self.cluster.kill(&format!("grantor-{number}")));
        }
        let (admin, first) = (self.cluster.device(&self.peers["admin"].0), 3 * self.grantors.1 + 1);
        self.grantors =
            (start_grantors(self.cluster, &admin, first..first + 3), self.grantors.1 + 1);
        admin.ok(&format!("grantor restore backup {} --trust-all", endpoints(&self.grantors.0)));
        if self.is_full {
            self.fill_or_empty(0);
        }
        let homes = PEERS[1..].iter().map(|peer| self.home(peer));
        for home in homes.chain([self.cluster.agent(1).home]) {
            fs::copy(admin.home.join("group.json"), home.join("group.json")).unwrap();
        }
        self.mend();
    }

    /// Damages one of the peer's files, and leaves its size and time. Returns the text that it had.
    pub fn rot(&self, peer: &str, choice: usize) -> Option<String> {
        let mut files = files_in(&self.store(peer));
        files.retain(|file| file.metadata().is_ok_and(|it| it.len() > 0));
        let path = files.get(choice % files.len().max(1))?;
        let (text, file) =
            (fs::read_to_string(path), fs::File::options().write(true).open(path).ok()?);
        let modified = file.metadata().unwrap().modified().unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot", 0).unwrap();
        file.set_modified(modified).unwrap();
        text.ok()
    }

    /// What `peer` has as a mirror.
    pub fn texts_of(&self, peer: &str) -> BTreeSet<String> {
        texts_in([self.store(peer), self.adopted(peer)])
    }

    pub fn all_texts(&self) -> BTreeSet<String> {
        let mirrored = PEERS.iter().flat_map(|peer| self.texts_of(peer));
        mirrored.chain(texts_in(OWNERS.map(|owner| self.folder(owner)))).collect()
    }

    pub fn folder(&self, owner: &str) -> PathBuf {
        self.cluster.path(format!("work-{owner}"))
    }

    /// Holds each folder that the peer was given to adopt.
    pub fn adopted(&self, peer: &str) -> PathBuf {
        self.cluster.path(format!("adopted-{peer}"))
    }

    fn start(&mut self, peer: &'static str) {
        let mut serve = self.command(peer, "serve");
        self.peers.get_mut(peer).unwrap().1.get_or_insert_with(|| Process::start(&mut serve));
    }

    fn command(&self, peer: &str, line: &str) -> std::process::Command {
        let home = &self.peers[peer].0;
        if peer == SMALL {
            self.disk.command(home, line)
        } else {
            self.cluster.device(home).command(line)
        }
    }

    fn store(&self, peer: &str) -> PathBuf {
        self.home(peer).join("mirrors")
    }

    fn home(&self, peer: &str) -> PathBuf {
        if peer == SMALL {
            self.disk.outside.clone()
        } else {
            self.cluster.device(&self.peers[peer].0).home
        }
    }
}

pub fn texts_in(folders: impl IntoIterator<Item = PathBuf>) -> BTreeSet<String> {
    let files = folders.into_iter().flat_map(|folder| files_in(&folder));
    files.filter_map(|file| fs::read_to_string(file).ok()).collect()
}

/// Leaves out a folder's record of its base, which `share` writes.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let entries = entries.filter(|it| !it.ends_with(".countdown"));
    let mut files =
        Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }));
    files.sort();
    files
}
