//! Seeded publications, appointments, losses, moves and deletions, judged by what is on the disks.
//! Bytes that must stay may vanish only when the test itself destroys them, and a mirror that passes
//! `mirror verify` must have what it claims.
//!
//! `COUNTDOWN_ARCHIVE_SEEDS=10..50` plays those seeds. A seed fixes the steps, but not their timing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::common::{Cluster, Device, Process, copy_folder, eventually, write};

const STEPS: usize = 30;
const PEERS: [&str; 3] = ["admin", "peer-1", "peer-2"];
const OWNERS: [&str; 2] = ["admin", "peer-1"];
/// Every mirror holds `b`, and a narrow one nothing else.
const PATHS: [&str; 4] = ["a/1", "a/2", "b/1", "b/2"];

/// The text of each path.
type Files = BTreeMap<&'static str, String>;

struct Archive<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    /// The name of each peer's home, and its `serve`.
    peers: BTreeMap<&'static str, (String, Option<Process>)>,
    /// The versions that nobody has asked to delete, by number.
    kept: BTreeMap<u64, Files>,
    granted: BTreeSet<u64>,
    takes: u32,
}

#[test]
fn only_the_test_itself_destroys_a_last_copy() {
    let seeds = std::env::var("COUNTDOWN_ARCHIVE_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 10..50");
    std::thread::scope(|threads| {
        let seeds = Vec::from_iter(first.parse().unwrap()..end.parse().unwrap());
        for seeds in seeds.chunks(seeds.len().div_ceil(8)).map(<[u64]>::to_vec) {
            threads.spawn(|| seeds.into_iter().for_each(play));
        }
    });
}

fn play(seed: u64) {
    let cluster = &Cluster::with(2, 1);
    PEERS.iter().for_each(|peer| cluster.stop(peer));
    let serve =
        |peer: &'static str| (peer, (peer.into(), Some(cluster.device(peer).start("serve"))));
    let (random, peers) = (StdRng::seed_from_u64(seed), PEERS.map(serve).into());
    let mut archive =
        Archive { cluster, random, peers, kept: [].into(), granted: [].into(), takes: 0 };
    archive.edit("admin");
    archive.publish("admin");
    cluster.admin().ok("owners reel --add peer-1");
    PEERS.iter().for_each(|peer| drop(cluster.device(peer).ok("mirror allow --everyone")));
    cluster.admin().ok("mirror add reel --to peer-1");
    let mut story = Vec::new();
    for _ in 0..STEPS {
        let (peer, owner) = (archive.pick(&PEERS), archive.pick(&OWNERS));
        let step = archive.random.random_range(0..20);
        match step {
            0..4 => archive.edit(owner),
            4 | 5 => archive.lose(&archive.folder(owner)),
            6 => archive.rot(peer),
            _ => {}
        }
        let before = archive.texts(&PEERS, true);
        story.push(archive.act(step, peer, owner));
        archive.settle();
        let after = archive.texts(&PEERS, true);
        for (number, files) in &archive.kept {
            let lost = files.values().find(|it| before.contains(*it) && !after.contains(*it));
            assert!(
                lost.is_none(),
                "seed {seed}: {lost:?} of version {number} is gone: {story:#?}"
            );
        }
        if step >= 18 {
            let lacking = archive.verify(peer);
            assert!(lacking.is_none(), "seed {seed}: {peer} lacks {lacking:?}: {story:#?}");
        }
    }
}

impl Archive<'_> {
    /// Does what may not lose anything, and says what that was.
    fn act(&mut self, step: u32, peer: &'static str, owner: &'static str) -> String {
        let line = match step {
            0..4 => return self.publish(owner),
            4 | 5 => return format!("{owner} loses its folder"),
            6 => return format!("a file rots at {peer}"),
            7 | 8 => format!("mirror add reel --to {peer} --no-wait"),
            9 => format!("mirror add reel --to {peer} --path b --no-wait"),
            10 => format!("mirror remove reel --to {peer}"),
            11 => "grant reel --to agent-1 --reads 9".into(),
            12..15 => format!("prune reel --keep {}", self.random.random_range(1..3)),
            15 => "unshare reel --revoke".into(),
            16 | 17 => return self.kill_or_start(peer),
            _ => return self.move_home(peer),
        };
        let code = self.device(owner).run(&line).code;
        let newest = self.kept.keys().copied().max().unwrap();
        // With 6 the request stands, and a mirror has yet to carry it out.
        match (step, code) {
            (11, 0) => drop(self.granted.insert(newest)),
            (12..15, 0 | 6) => {
                let keep: u64 = line.rsplit(' ').next().unwrap().parse().unwrap();
                self.kept.retain(|it, _| it + keep > newest || self.granted.contains(it));
            }
            (15, 0 | 6) => {
                self.granted.clear();
                self.kept.retain(|it, _| *it == newest);
            }
            _ => {}
        }
        format!("{owner}: {line}: exit {code}")
    }

    fn edit(&mut self, owner: &str) {
        let newest = self.kept.values().next_back().cloned().unwrap_or_default();
        let changed = self.pick(&PATHS);
        for path in PATHS {
            self.takes += 1;
            let same = newest.get(path).filter(|_| path != changed).cloned();
            let text = same.unwrap_or(format!("take {:04}", self.takes));
            write(self.folder(owner).join(path), text);
        }
    }

    fn publish(&mut self, owner: &str) -> String {
        let shares = self.device(owner).json("shares");
        let has_ended = shares[0].is_null() || shares[0]["unshared"] == true;
        let line = format!("share work-{owner} --name reel --allow-revert --allow-shrink --json");
        let ran = self.device(owner).run(&line);
        if ran.code == 0 {
            let shared: Value = serde_json::from_slice(&ran.stdout).unwrap();
            let text = |path| (path, fs::read_to_string(self.folder(owner).join(path)).unwrap());
            let files = PATHS.map(text).into();
            self.kept.retain(|_, _| !has_ended);
            self.kept.insert(shared["number"].as_u64().unwrap(), files);
        }
        format!("{owner} publishes: exit {}", ran.code)
    }

    fn kill_or_start(&mut self, peer: &'static str) -> String {
        if let Some(mut serve) = self.peers.get_mut(peer).unwrap().1.take() {
            serve.kill();
            return format!("{peer} is killed");
        }
        self.peers.get_mut(peer).unwrap().1 = Some(self.device(peer).start("serve"));
        format!("{peer} starts")
    }

    /// The old home stays on its disk, where nothing may count on it.
    fn move_home(&mut self, peer: &'static str) -> String {
        let (home, serve) = self.peers.remove(peer).unwrap();
        drop(serve);
        let moved = format!("{home}+");
        copy_folder(&self.cluster.device(&home).home, &self.cluster.device(&moved).home);
        self.peers.insert(peer, (moved, None));
        format!("{} in a moved home", self.kill_or_start(peer))
    }

    fn lose(&self, folder: &Path) {
        fs::remove_dir_all(folder).ok();
    }

    /// Leaves the file's size and time.
    fn rot(&mut self, peer: &str) {
        let files = files_in(&self.device(peer).home.join("mirrors"));
        let Some(path) = files.get(self.random.random_range(0..100) % files.len().max(1)) else {
            return;
        };
        let Ok(file) = fs::File::options().write(true).open(path) else { return };
        let modified = file.metadata().unwrap().modified().unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"rot", 0).unwrap();
        file.set_modified(modified).unwrap();
    }

    /// A text that `peer` claims after a verification that has passed, and does not have.
    fn verify(&self, peer: &'static str) -> Option<String> {
        let (admin, mirrors) = (self.device("admin"), self.mirrors());
        let row = mirrors.iter().find(|it| it["peer"] == peer && it["state"] == "complete")?;
        if admin.run(&format!("mirror verify reel --on {peer}")).code != 0 {
            return None;
        }
        let (has, is_narrow) = (self.texts(&[peer], false), row["paths"][0] == "b");
        let newest = self.kept.values().next_back()?;
        let mut claimed = Vec::from_iter(newest.iter().filter(|it| !is_narrow || *it.0 > "b"));
        for version in admin.json("versions reel").as_array()? {
            // Only if no other device can be the one that is counted.
            if version["mirrors"] == 1 && mirrors.len() == 1 && version["number"].is_u64() {
                let files = self.kept.get(&version["number"].as_u64()?);
                claimed.extend(files.into_iter().flatten().filter(|it| *it.0 > "b"));
            }
        }
        claimed.into_iter().map(|(_, text)| text.clone()).find(|text| !has.contains(text))
    }

    fn settle(&self) {
        eventually("each mirror that is serving has done what it can", || {
            let is_busy = |it: &Value| {
                it["serving"] == true && (it["state"] == "behind" || it["state"] == "copying")
            };
            (!self.mirrors().iter().any(is_busy)).then_some(())
        });
    }

    fn mirrors(&self) -> Vec<Value> {
        serde_json::from_value(self.device("admin").json("mirror list reel")).unwrap()
    }

    /// What the stores of `peers` have, and with `folders` the owners' own too.
    fn texts(&self, peers: &[&str], folders: bool) -> BTreeSet<String> {
        let stores = peers.iter().map(|peer| self.device(peer).home.join("mirrors"));
        let folders = OWNERS.iter().filter(|_| folders).map(|owner| self.folder(owner));
        let files = stores.chain(folders).flat_map(|folder| files_in(&folder));
        files.filter_map(|file| fs::read_to_string(file).ok()).collect()
    }

    fn device(&self, peer: &str) -> Device<'_> {
        self.cluster.device(&self.peers[peer].0)
    }

    fn folder(&self, owner: &str) -> PathBuf {
        self.cluster.path(format!("work-{owner}"))
    }

    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.random).unwrap()
    }
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let mut files =
        Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }));
    files.sort();
    files
}
