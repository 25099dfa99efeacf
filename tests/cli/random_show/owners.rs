//! Three owners, each with a folder and a shot of its own, edit, write slowly, exclude, watch, prune
//! and share. One's shot is on a disk that comes and goes, and the group is restored from a backup.
//! The test keeps its own record of what each folder has held, and judges by that:
//!
//! - A published file was finished under that name, and is not excluded.
//! - A path changes only as it did in some owner's folder, and never goes back.
//! - Sharing one's own shot is never refused, nor is a folder that is up to date.
//! - A watch publishes all that is finished.
//!
//! The one exception is a job's folder that loses a file. The file stays, `share` fails and a watch says so, and
//! the option that they name deletes it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::faults::{Disk, Grantors};
use crate::common::{Cluster, Process, Ran, eventually, write};

const DELETE: &str = " --delete-unseen";
const STEPS: usize = 120;
/// The last has only a part of the share in its folder.
const DEVICES: [&str; 3] = ["admin", "peer-1", "peer-2"];
const ENDINGS: [&str; 6] = ["exr", "exr", "exr", "tmp", "key", "bak"];
/// They never change, so no deletion is a loss of half.
const PLATES: usize = 60;

/// A file's text, which no other file ever has, and whether it is executable.
type State = (String, bool);
type Files = BTreeMap<String, State>;

/// What the last owner's folder has.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    /// It is only ever shared with `--path`, so it is a job's.
    Shot,
    /// So is this.
    ShotAndPlates,
    /// It is shared whole once.
    MainWithPlates,
}

struct Owner {
    device: &'static str,
    top: PathBuf,
    shot: String,
    /// The finished files in its folder.
    files: Files,
    /// All that each path has been in its folder, after being absent.
    history: HashMap<String, Vec<Option<State>>>,
    /// A path that is half written, and the whole of its text.
    saving: Option<(String, File, String)>,
    watch: Option<Process>,
    /// That of its shot.
    disk: Option<Disk>,
    /// Whether it has had a watch since its shot was last shared by hand.
    was_watched: bool,
}

struct Studio<'a> {
    cluster: &'a Cluster,
    part: Part,
    grantors: Grantors,
    has_watched: bool,
    follower: String,
    owners: Vec<Owner>,
    texts: HashMap<[u8; 32], String>,
    excluded: BTreeSet<&'static str>,
    /// The last version that was looked at, and what earlier ones had that it has not.
    newest: Files,
    replaced: BTreeSet<(String, State)>,
}

#[test]
fn no_owner_undoes_another_and_none_is_refused_its_own_work() {
    super::for_each_seed(|seed| play(seed, Part::Shot));
}

#[test]
fn nor_if_the_job_has_the_plates_too() {
    super::for_each_seed(|seed| play(seed, Part::ShotAndPlates));
}

#[test]
fn nor_if_no_folder_is_a_jobs() {
    super::for_each_seed(|seed| play(seed, Part::MainWithPlates));
}

fn play(seed: u64, part: Part) {
    let (cluster, mut random) = (Cluster::with(2, 1), StdRng::seed_from_u64(seed));
    let mut studio = Studio::new(&cluster, part);
    let restore_at = random.random_range(0..STEPS);
    for step in 0..STEPS {
        if step == restore_at {
            eprintln!("seed {seed}: the group is restored");
            studio.restore(random.random_range(0..2));
        }
        let at = random.random_range(0..DEVICES.len());
        let done = studio.step(at, &mut random);
        eprintln!("seed {seed}, step {step}: {} {done}", DEVICES[at]);
        studio.inspect();
    }
    studio.bring_disks_back();
    for at in 0..DEVICES.len() {
        studio.owners[at].finish_saving();
        studio.await_watches();
        studio.share_shot(at, "");
    }
}

impl<'a> Studio<'a> {
    fn new(cluster: &'a Cluster, part: Part) -> Self {
        let owner = |device| Owner {
            device,
            top: cluster.path(format!("{device}-show")),
            shot: format!("shots/{device}"),
            files: Files::new(),
            history: HashMap::new(),
            saving: None,
            watch: None,
            disk: None,
            was_watched: false,
        };
        let mut studio = Self {
            cluster,
            part,
            grantors: Grantors::default(),
            has_watched: false,
            follower: String::new(),
            owners: DEVICES.map(owner).into(),
            texts: HashMap::new(),
            excluded: BTreeSet::new(),
            newest: Files::new(),
            replaced: BTreeSet::new(),
        };
        let plates = (0..PLATES).map(|number| format!("plates/{number}.exr"));
        for path in plates.chain(["common/cut.edl", "common/scrap.tmp"].map(String::from)) {
            let text = studio.new_text();
            studio.owners[0].set(&path, Some((text, false)));
        }
        let admin = cluster.admin();
        admin.ok("share admin-show --name reel");
        admin.ok("owners reel --add peer-1 peer-2");
        admin.ok("mirror add reel --to peer-1 peer-2");
        studio.follow();
        studio.catch_up(1);
        if part != Part::Shot {
            for (path, state) in studio.newest.iter().filter(|it| it.0.starts_with("plates")) {
                studio.owners[2].set(path, Some(state.clone()));
            }
            studio.share(2, if part == Part::ShotAndPlates { " --path plates" } else { "" }, &[0]);
        }
        let Owner { top, shot, disk, .. } = &mut studio.owners[1];
        *disk = Some(Disk::mount(cluster, &top.join(shot)));
        Grantors::back_up(cluster);
        studio
    }

    fn follow(&mut self) {
        self.follower = self.cluster.admin().ok("grant reel --to agent-1 --reads 1m --follow");
        self.inspect();
    }

    /// Has one owner do one thing, and says which.
    fn step(&mut self, at: usize, random: &mut StdRng) -> String {
        let (text, has_all) = (self.new_text(), at + 1 < DEVICES.len());
        let owner = &mut self.owners[at];
        let folder = if has_all && random.random_ratio(1, 3) { "common" } else { &owner.shot };
        let new =
            format!("{folder}/{}.{}", random.random_range(0..4), ENDINGS.choose(random).unwrap());
        let old =
            owner.files.keys().filter(|path| path.starts_with(folder)).choose(random).cloned();
        let is_own = folder == owner.shot;
        if owner.saving.is_some() && random.random_ratio(2, 3) {
            owner.finish_saving();
            return "finishes its save".into();
        }
        match (random.random_range(0..22), old) {
            _ if owner.saving.is_some() => "pauses".into(),
            (0..7, _) if owner.lacks_its_disk() => {
                self.bring_disks_back();
                "mounts its disk".into()
            }
            (choice, _) if owner.lacks_its_disk() => {
                let options =
                    if choice < 15 { format!(" --path {}", owner.shot) } else { String::new() };
                format!(
                    "shares{options} without its disk, with exit {}",
                    self.share(at, &options, &[0, 2])
                )
            }
            (20..22, _) if owner.disk.is_some() => {
                self.await_watches();
                self.owners[at].disk.iter_mut().for_each(Disk::go_or_come);
                "loses its disk".into()
            }
            (20, _) => {
                Grantors::back_up(self.cluster);
                "is there at a backup".into()
            }
            (0..2, Some(path)) => {
                owner.set(&path, Some((owner.files[&path].0.clone(), true)));
                format!("makes {path} executable")
            }
            (2..4, Some(path)) => {
                owner.set(&path, None);
                format!("deletes {path}")
            }
            (4..6, Some(path)) if is_own => {
                owner.start_saving(&path, text);
                format!("starts to save {path}")
            }
            (6, _) if !has_all && owner.top.join("shots").exists() => {
                let shots = owner.files.clone().into_keys().filter(|it| it.starts_with("shots"));
                shots.for_each(|path| owner.set(&path, None));
                fs::remove_dir_all(owner.top.join("shots")).unwrap();
                self.share_shot(at, "");
                "deletes its shots".into()
            }
            (7..10, _) => {
                self.share_shot(at, "");
                "shares its shot".into()
            }
            (10, _) if random.random() => {
                let ending = ENDINGS[3..].choose(random).unwrap();
                self.share_shot(at, ending);
                format!("excludes *.{ending}")
            }
            (11..13, _) if has_all => {
                let options = if random.random() { "" } else { " --path common" };
                format!("shares{options}, with exit {}", self.share(at, options, &[0, 2]))
            }
            (13, _) if has_all => {
                self.catch_up(at);
                "catches up".into()
            }
            (14, _) => self.start_or_kill_watch(at),
            (15, _) if random.random() => {
                let ran = self.cluster.device(owner.device).run("prune reel --keep 1");
                format!("prunes, with exit {}", ran.code)
            }
            _ => {
                owner.set(&new, Some((text, false)));
                format!("saves {new}")
            }
        }
    }

    fn bring_disks_back(&mut self) {
        let disks = self.owners.iter_mut().flat_map(|owner| &mut owner.disk);
        disks.filter(|disk| disk.is_away).for_each(Disk::go_or_come);
    }

    /// The owner `at` then shares with no option, whoever has published last, unless it is rightly asked.
    fn restore(&mut self, at: usize) {
        self.bring_disks_back();
        self.owners[at].finish_saving();
        self.fetch(at);
        self.owners.iter_mut().for_each(|owner| owner.watch = None);
        let names = super::names(self.cluster, &self.follower);
        self.grantors.restore(self.cluster, &DEVICES);
        let is_unnoted =
            || self.has_watched && super::has_an_unnoted_version(self.cluster, &DEVICES);
        let share = |options: &str| self.run_share(at, options, |ran| ran.code != 6);
        let first = (!is_unnoted()).then(|| share(""));
        // A peer looks into its store only some time after its start, and at the latest for this `share`.
        let is_held_up = |ran: &Ran| ran.stderr.contains("no owner could hand in") && is_unnoted();
        if first.as_ref().is_none_or(is_held_up) {
            let ran = share(" --allow-exposure");
            if ran.code != 0 {
                assert!(
                    ran.stderr.contains("no owner could hand in"),
                    "after the restore: {ran:?}"
                );
                self.share(at, &format!(" --allow-revert{DELETE} --allow-exposure"), &[0]);
            }
        } else {
            let first = Cell::new(first);
            let share = |options: &str| first.take().unwrap_or_else(|| share(options));
            super::share_after_a_restore(
                self.cluster,
                &DEVICES,
                (&self.owners[at].top, names),
                share,
            );
        }
        self.follow();
    }

    fn start_or_kill_watch(&mut self, at: usize) -> String {
        if let Some(mut watch) = self.owners[at].watch.take() {
            assert!(watch.is_running());
            watch.kill();
            return "kills its watch".into();
        }
        let Owner { device, shot, top, .. } = &self.owners[at];
        fs::create_dir_all(top.join(shot)).unwrap();
        let line = format!("share {device}-show --name reel --watch --path {shot}");
        let notes = File::options().create(true).append(true).open(self.owners[at].watch_notes());
        self.owners[at].watch =
            Some(Process::start(self.command(at, &line).stderr(notes.unwrap())));
        self.owners[at].was_watched = true;
        self.has_watched = true;
        "starts a watch".into()
    }

    /// Also excludes the files with `ending`, unless that is empty.
    fn share_shot(&mut self, at: usize, ending: &'static str) {
        let Owner { shot, top, .. } = &self.owners[at];
        let mut options = format!(" --path {shot}");
        if !ending.is_empty() {
            options += &format!(" --exclude *.{ending}");
        }
        // A path that is neither on disk nor in the share is taken for a slip.
        let codes: &[_] = if top.join(shot).exists() { &[0] } else { &[0, 3] };
        if self.is_a_job(at) {
            options += self.option_for_losses(at, &options, ending, codes);
        }
        if self.share(at, &options, codes) == 0 && !ending.is_empty() {
            self.excluded.insert(ending);
        }
        self.inspect();
        assert!(self.has_shot_of(at), "{} has not published its shot", DEVICES[at]);
        self.owners[at].was_watched = self.owners[at].watch.is_some();
    }

    fn is_a_job(&self, at: usize) -> bool {
        at + 1 == DEVICES.len() && self.part != Part::MainWithPlates
    }

    fn has_new_work(&self, at: usize, ending: &str) -> bool {
        let mut own = self.owners[at].files.iter().filter(|it| self.is_in_shot(at, it.0, ending));
        own.any(|(path, state)| self.newest.get(path) != Some(state))
    }

    fn is_in_shot(&self, at: usize, path: &str, excluded_too: &str) -> bool {
        path.starts_with(&self.owners[at].shot)
            && !self.is_excluded(path)
            && (excluded_too.is_empty() || !path.ends_with(excluded_too))
    }

    /// The files of the owner's shot that only the share has.
    fn leftovers(&self, at: usize, ending: &str) -> Vec<String> {
        let paths = self.newest.keys().filter(|path| self.is_in_shot(at, path, ending));
        paths.filter(|path| !self.owners[at].files.contains_key(*path)).cloned().collect()
    }

    /// Checks that a job deletes nothing unasked, and publishes all else. Returns the option that deletes.
    fn option_for_losses(
        &mut self,
        at: usize,
        options: &str,
        ending: &'static str,
        codes: &[i32],
    ) -> &'static str {
        let (lost, ran) =
            (self.leftovers(at, ending), self.run_share(at, options, |ran| ran.code != 6));
        self.excluded.extend(Some(ending).filter(|it| ran.code != 3 && !it.is_empty()));
        self.inspect();
        assert!(!self.has_new_work(at, ending), "{ran:?}");
        let left = self.leftovers(at, ending);
        // A watch may have published a file since the last look, or lost one before any mirror had it.
        assert!(self.owners[at].was_watched || left == lost, "{lost:?} became {left:?}: {ran:?}");
        if left.is_empty() {
            assert!(codes.contains(&ran.code), "{ran:?}");
            return "";
        }
        assert!(ran.code == 2 && ran.stderr.contains("with --delete to delete"), "{ran:?}");
        " --delete"
    }

    fn share(&self, at: usize, options: &str, codes: &[i32]) -> i32 {
        let ran = self.run_share(at, options, |ran| ran.code != 6);
        assert!(codes.contains(&ran.code), "`share{options}` on {}: {ran:?}", DEVICES[at]);
        ran.code
    }

    fn run_share(&self, at: usize, options: &str, is_final: impl Fn(&Ran) -> bool) -> Ran {
        let Owner { device, top, .. } = &self.owners[at];
        fs::create_dir_all(top).unwrap();
        let line = format!("share {device}-show --name reel{options}");
        let run = || Ran::of(&mut self.command(at, &line), "");
        eventually(&line, || Some(run()).filter(&is_final))
    }

    fn command(&self, at: usize, line: &str) -> Command {
        let Owner { device, disk, .. } = &self.owners[at];
        match disk {
            Some(disk) => disk.command(self.cluster, device, line),
            None => self.cluster.device(device).command(line),
        }
    }

    fn catch_up(&mut self, at: usize) {
        self.fetch(at);
        self.share(at, "", &[0]);
        self.inspect();
    }

    /// Makes all but the owner's shot as it is in the newest version.
    fn fetch(&mut self, at: usize) {
        self.await_watches();
        let (_, folders) = self.list();
        let paths = self.newest.keys().chain(self.owners[at].files.keys());
        let paths: Vec<_> = paths.filter(|path| !self.is_excluded(path)).cloned().collect();
        let owner = &mut self.owners[at];
        for path in paths.iter().filter(|path| !path.starts_with(&owner.shot)).collect::<Vec<_>>() {
            owner.set(path, self.newest.get(path).cloned());
        }
        for other in DEVICES.iter().filter(|device| **device != owner.device) {
            let shot = format!("shots/{other}");
            if !folders.contains(&shot) && owner.top.join(&shot).exists() {
                owner.files.retain(|path, _| !path.starts_with(&shot));
                fs::remove_dir_all(owner.top.join(shot)).unwrap();
            }
        }
        folders.iter().for_each(|folder| fs::create_dir_all(owner.top.join(folder)).unwrap());
    }

    fn await_watches(&mut self) {
        eventually("every watch has published its shot", || {
            self.inspect();
            let job = DEVICES.len() - 1;
            if self.owners[job].has_watch_said("watch keeps") && self.is_a_job(job) {
                for path in self.leftovers(job, "") {
                    self.share(job, &format!(" --path {path} --delete"), &[0, 3]);
                }
            }
            let (_, folders) = self.list();
            // An empty folder is work too.
            let has_folder =
                |it: &Owner| folders.contains(&it.shot) == it.top.join(&it.shot).exists();
            let can_publish = |it: &Owner| it.watch.is_some() && !it.lacks_its_disk();
            let mut watching = self.owners.iter().enumerate().filter(|(_, it)| can_publish(it));
            watching.all(|(at, owner)| self.has_shot_of(at) && has_folder(owner)).then_some(())
        });
    }

    fn has_shot_of(&self, at: usize) -> bool {
        let Owner { shot, files, saving, .. } = &self.owners[at];
        let counts = |path: &&String| {
            path.starts_with(shot)
                && !self.is_excluded(path)
                && saving.as_ref().is_none_or(|(open, ..)| open != *path)
        };
        let mut paths = files.keys().chain(self.newest.keys()).filter(counts);
        paths.all(|path| files.get(path) == self.newest.get(path))
    }

    /// Judges the newest version.
    fn inspect(&mut self) {
        let (now, _) = self.list();
        for path in now.keys().chain(self.newest.keys()) {
            let (before, after) = (self.newest.get(path), now.get(path));
            if self.is_excluded(path) {
                assert_eq!(after, None, "`{path}` is excluded");
            } else if before != after {
                let is_work = self.owners.iter().any(|owner| owner.has_made(path, before, after));
                let is_old =
                    after.is_some_and(|it| self.replaced.contains(&(path.clone(), it.clone())));
                assert!(is_work && !is_old, "`{path}` went from {before:?} to {after:?}");
            }
        }
        let earlier = std::mem::replace(&mut self.newest, now).into_iter();
        self.replaced.extend(earlier.filter(|(path, state)| self.newest.get(path) != Some(state)));
    }

    /// The newest version's files and folders, as a holder sees them.
    fn list(&self) -> (Files, Vec<String>) {
        let listed = super::list(self.cluster, &self.follower);
        let files = listed.files.iter().map(|(path, entry)| {
            let text =
                self.texts.get(&entry.hash.0).unwrap_or_else(|| panic!("`{path}` is unfinished"));
            (path.to_string(), (text.clone(), entry.attributes.executable))
        });
        let folders = listed.dates.iter().filter(|(path, _)| !path.is_root());
        (files.collect(), folders.map(|(path, _)| path.to_string()).collect())
    }

    fn is_excluded(&self, path: &str) -> bool {
        self.excluded.iter().any(|ending| path.ends_with(ending))
    }

    fn new_text(&mut self) -> String {
        let text = format!("take {:04}", self.texts.len());
        self.texts.insert(blake3::hash(text.as_bytes()).into(), text.clone());
        text
    }
}

impl Owner {
    /// What its watches have said.
    fn watch_notes(&self) -> PathBuf {
        self.top.with_extension("notes")
    }

    fn has_watch_said(&self, words: &str) -> bool {
        fs::read_to_string(self.watch_notes()).is_ok_and(|it| it.contains(words))
    }

    fn lacks_its_disk(&self) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.is_away)
    }

    /// Saves as an editor does, by renaming.
    fn set(&mut self, path: &str, state: Option<State>) {
        if self.files.get(path) == state.as_ref() {
            return;
        }
        let (place, draft) = (self.top.join(path), self.top.with_extension("draft"));
        self.note(path, state.clone());
        let Some((text, is_executable)) = state else { return fs::remove_file(place).unwrap() };
        write(&draft, text);
        let mode = if is_executable { 0o755 } else { 0o644 };
        fs::set_permissions(&draft, PermissionsExt::from_mode(mode)).unwrap();
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::rename(draft, place).unwrap();
    }

    fn start_saving(&mut self, path: &str, text: String) {
        let mut file = File::create(self.top.join(path)).unwrap();
        file.write_all(&text.as_bytes()[..4]).unwrap();
        self.saving = Some((path.into(), file, text));
    }

    fn finish_saving(&mut self) {
        let Some((path, mut file, text)) = self.saving.take() else { return };
        file.write_all(&text.as_bytes()[4..]).unwrap();
        self.note(&path, Some((text, self.files[&path].1)));
    }

    fn note(&mut self, path: &str, state: Option<State>) {
        self.history.entry(path.into()).or_insert_with(|| vec![None]).push(state.clone());
        match state {
            Some(state) => self.files.insert(path.into(), state),
            None => self.files.remove(path),
        };
    }

    /// Whether its folder had `before` at `path`, and later `after`.
    fn has_made(&self, path: &str, before: Option<&State>, after: Option<&State>) -> bool {
        let mut history = self.history.get(path).into_iter().flatten().map(Option::as_ref);
        history.any(|state| state == before) && history.any(|state| state == after)
    }
}
