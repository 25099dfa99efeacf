//! Seeded work by an owner, a copy's user and several `get`s, on a disk that fills. Nothing of the
//! user's is ever lost, and exit 0 means a true copy.
//!
//! `COUNTDOWN_COPY_SEEDS=10..50` plays those seeds. A seed fixes the steps, but not their timing.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::common::{Cluster, Process, Ran, eventually, noise};
use crate::full_disk::Disk;
use crate::living::{grant_following, publish};

const ROUNDS: usize = 40;
const NAMES: [&str; 8] = ["f", "g", "a", "a/f", "a/g", "b/f", "b/c", "b/c/f"];

/// What a name holds: nothing for a folder, or else a link's target or a file's hash.
type Held = Option<String>;

struct User {
    copy: PathBuf,
    /// By the path at which it was made.
    work: BTreeMap<String, Held>,
}

#[test]
fn the_user_loses_nothing_and_success_means_a_true_copy() {
    let seeds = std::env::var("COUNTDOWN_COPY_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("COUNTDOWN_COPY_SEEDS is a range");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(play);
}

fn play(seed: u64) {
    let (cluster, random) = (Cluster::with(0, 1), &mut StdRng::seed_from_u64(seed));
    cluster.share(&[("keep", 5)]);
    let (disk, reel) = (Disk::mount(&cluster, "disk"), cluster.path("reel"));
    let line = format!("get {} disk/out --delete", grant_following(&cluster, "--reads 1m"));
    let get = || disk.command("agent-1", &line);
    let mut user = User { copy: disk.outside.join("out"), work: BTreeMap::new() };
    fs::create_dir(&user.copy).unwrap();
    for round in 0..ROUNDS {
        (0..3).for_each(|_| change(&reel, &user.copy, random));
        publish(&cluster, "true");
        (0..random.random_range(0..3)).for_each(|_| user.act(&reel, random));
        let way = *["alone", "together", "killed", "outrun", "full"].choose(random).unwrap();
        eprintln!("seed {seed}, round {round}: {way}");
        if way == "full" {
            disk.leave(4096);
        }
        let count = if way == "alone" { 1 } else { 3 };
        let mut runs = Vec::from_iter((0..count).map(|_| Process::spawn(&mut get())));
        if way == "killed" {
            std::thread::sleep(std::time::Duration::from_millis(random.random_range(0..80)));
            runs.pop().unwrap().kill();
        } else if way == "outrun" {
            change(&reel, &user.copy, random);
            publish(&cluster, "true");
            runs.push(Process::spawn(&mut get()));
        }
        let ended = |run: &mut Process| eventually("get ends", || run.exit_code());
        let codes = Vec::from_iter(runs.iter_mut().map(ended));
        if way == "full" {
            disk.empty();
        }
        user.assert_has_all();
        if codes.contains(&0) && way != "outrun" {
            let copy = contents(&user.copy);
            for (path, held) in contents(&reel) {
                assert_eq!(copy.get(&path), Some(&held), "`{path}` after {codes:?}");
            }
        }
        if round % 8 == 7 {
            user.leave();
            let ran = Ran::of(&mut get(), "");
            assert_eq!(ran.code, 0, "{ran:?}");
            assert_eq!(contents(&user.copy), contents(&reel));
        }
    }
}

/// The owner writes, deletes, links or renames a name, or takes it from the copy.
fn change(reel: &Path, copy: &Path, random: &mut StdRng) {
    let [name, other] = [(); 2].map(|()| *NAMES.choose(random).unwrap());
    let (place, bytes) = (reel.join(name), some_bytes(random));
    fs::remove_dir_all(&place).or_else(|_| fs::remove_file(&place)).ok();
    place.ancestors().skip(1).filter(|it| !it.is_dir()).for_each(|it| _ = fs::remove_file(it));
    fs::create_dir_all(place.parent().unwrap()).unwrap();
    let is_file = reel.join(other).symlink_metadata().is_ok_and(|it| it.is_file());
    match random.random_range(0..8) {
        0..2 => {}
        2 if is_file => fs::hard_link(reel.join(other), place).unwrap(),
        3 if is_file => fs::rename(reel.join(other), place).unwrap(),
        4 => symlink("nowhere", place).unwrap(),
        5 => fs::write(place, fs::read(copy.join(name)).unwrap_or(bytes)).unwrap(),
        _ => fs::write(place, bytes).unwrap(),
    }
}

impl User {
    /// Makes a file that is equal to the share's, or saves, edits, links, renames or deletes one.
    fn act(&mut self, reel: &Path, random: &mut StdRng) {
        let name = *NAMES.choose(random).unwrap();
        let (place, bytes) = (self.copy.join(name), some_bytes(random));
        let beside = format!("{name}.mine-{}", random.random::<u32>());
        let (choice, found) = (random.random_range(0..8), place.symlink_metadata().ok());
        if place.is_dir() || fs::create_dir_all(place.parent().unwrap()).is_err() {
            return;
        }
        let is_file = found.as_ref().is_some_and(|it| it.is_file());
        let made = match choice {
            0 if is_file && found.unwrap().nlink() == 1 => fs::write(&place, bytes).map(|()| name),
            1 if is_file => fs::hard_link(&place, self.copy.join(&beside)).map(|()| &*beside),
            2 if is_file => fs::rename(&place, self.copy.join(&beside)).map(|()| &*beside),
            3 => fs::remove_file(&place).map(|()| ""),
            _ => {
                let equal = fs::read(reel.join(name)).ok().filter(|_| choice > 4);
                fs::write(self.copy.join("draft"), equal.unwrap_or(bytes)).unwrap();
                fs::rename(self.copy.join("draft"), &place).map(|()| name)
            }
        };
        if !place.exists() {
            self.work.remove(name);
        }
        if let Some(path) = made.ok().filter(|path| !path.is_empty()) {
            self.work.insert(path.into(), held(&self.copy.join(path)));
        }
    }

    /// Each piece of work is at its path, or has been kept. Then it is followed to its new path.
    fn assert_has_all(&mut self) {
        let copy = contents(&self.copy);
        for (path, held) in std::mem::take(&mut self.work) {
            let is_kept = |it: &&String| it.contains(".kept-") || it.ends_with(".aside");
            let mut places = copy.keys().filter(is_kept).chain([&path]);
            let now = places.find(|it| copy.get(*it) == Some(&held));
            let now = now.unwrap_or_else(|| panic!("the user's `{path}` is lost"));
            self.work.insert(now.clone(), held);
        }
    }

    /// Takes away all that is the user's, and the folders that are then empty.
    fn leave(&mut self) {
        for (path, held) in contents(&self.copy).iter().rev() {
            if held.is_none() {
                fs::remove_dir(self.copy.join(path)).ok();
            } else if self.work.values().any(|it| it == held)
                || path.contains(".kept-")
                || path.ends_with(".aside")
            {
                fs::remove_file(self.copy.join(path)).unwrap();
            }
        }
        self.work.clear();
    }
}

fn some_bytes(random: &mut StdRng) -> Vec<u8> {
    noise(&random.random::<u64>().to_string(), *[9, 20_000, 1_500_000].choose(random).unwrap())
}

fn held(place: &Path) -> Held {
    match fs::read_link(place) {
        Ok(target) => Some(target.display().to_string()),
        Err(_) => (!place.is_dir()).then(|| blake3::hash(&fs::read(place).unwrap()).to_string()),
    }
}

fn contents(top: &Path) -> BTreeMap<String, Held> {
    let (mut all, mut folders) = (BTreeMap::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        let places = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        for place in places.filter(|it| !it.ends_with(".countdown")) {
            let held = held(&place);
            folders.extend(held.is_none().then(|| place.clone()));
            all.insert(place.strip_prefix(top).unwrap().display().to_string(), held);
        }
    }
    all
}
