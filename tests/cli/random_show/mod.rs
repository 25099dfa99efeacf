//! Seeded edits, slow writes, renames, kills and prunes, against `share --watch`, a mirror and
//! `get --watch`. Every file that arrives anywhere must be one that was really finished under that
//! name, the copy's user must lose nothing, and in the end all must agree.
//!
//! `COUNTDOWN_SHOW_SEEDS=10..50` plays those seeds. A seed fixes the steps, but not how the
//! processes interleave with them, so a failure may take several runs to come back.

pub mod faults;
mod folders;
mod owners;
mod promises;
mod studio;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use countdown_client::{Client, Inventory};
use countdown_content::Library;
use countdown_mirror::LastPublished;
use countdown_model::SharePath;
use countdown_model::upkeep::LastWork;
use countdown_wire::Home;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::studio::{Finished, Studio};
use crate::common::{Cluster, Process, Ran, eventually, write};

const SEEDS: Range<u64> = 0..2;
const STEPS: usize = 150;
/// Where the mirror exports its copy.
const MIRROR: &str = "exported";
/// The exit codes of a command that met an outage, or a file that had just been overwritten.
const PASSING: [i32; 2] = [6, 7];

/// What a name holds.
#[derive(Debug, PartialEq, Eq)]
enum Held {
    File(blake3::Hash),
    Link(std::path::PathBuf),
    Folder,
}

/// The processes, and the user of the copy.
struct Show<'a> {
    cluster: &'a Cluster,
    finished: &'a Finished,
    /// The commands that should always be running, by device.
    watches: BTreeMap<&'static str, (String, Option<Process>)>,
    /// The serving peer or grantor that is down.
    killed: Option<&'static str>,
    prune: Option<Process>,
    /// A `get` by `agent-2`, into the folder `pulled`.
    pull: Option<Process>,
    pulls: String,
    /// What the user has written in the copy.
    own_work: BTreeMap<String, String>,
}

#[test]
fn whatever_happens_only_finished_files_arrive_and_all_copies_converge() {
    for_each_seed(play);
}

/// Shares the `folder` after a restore, by `share` with some options. An owner that has never published cannot
/// show that its home is not from a snapshot. Just then the first new name raises a question.
fn share_after_a_restore(
    cluster: &Cluster,
    owners: &[&str],
    (folder, names_before): (&Path, BTreeSet<SharePath>),
    share: impl Fn(&str) -> Ran,
) {
    let is_in_doubt = owners.iter().any(|it| noted_roots(cluster, it).is_empty());
    let is_asked = || {
        let mut ran = share("");
        let is_asked = ran.code == 2 && ran.stderr.contains("add --allow-exposure once");
        if is_asked {
            ran = share(" --allow-exposure");
        }
        assert_eq!(ran.code, 0, "`share` after the restore: {ran:?}");
        is_asked
    };
    let was_asked = is_asked();
    let follower = cluster.admin().once_available("grant reel --to agent-1 --reads 1m --follow");
    let names = names(cluster, String::from_utf8(follower.stdout).unwrap().trim());
    let new = Vec::from_iter(names.difference(&names_before));
    eprintln!("  in doubt: {is_in_doubt}, asked: {was_asked}, new names: {}", new.len());
    assert_eq!(was_asked, is_in_doubt && !new.is_empty(), "the question about {new:?}");

    fs::create_dir(folder.join("new-name")).unwrap();
    assert_eq!(is_asked(), is_in_doubt && !was_asked, "the question about a later name");
    fs::remove_dir(folder.join("new-name")).unwrap();
    assert!(!is_asked());
}

/// The [short](LastWork::short) roots of the versions that the `owner`'s home knows it to have published.
fn noted_roots(cluster: &Cluster, owner: &str) -> Vec<u64> {
    let Ok(note) = fs::read(cluster.device(owner).home.join("last-version-reel.json")) else {
        return Vec::new();
    };
    let note: serde_json::Value = serde_json::from_slice(&note).unwrap();
    serde_json::from_value(note["made"].clone()).unwrap()
}

/// Whether some home would now name a last version that no home has noted: its watch was killed too soon,
/// or its store has one that its library does not list.
fn has_an_unnoted_version(cluster: &Cluster, owners: &[&str]) -> bool {
    let noted = Vec::from_iter(owners.iter().flat_map(|it| noted_roots(cluster, it)));
    owners.iter().any(|owner| {
        let home = Home::new(cluster.device(owner).home);
        let library = Library::open(home.library_dir()).unwrap();
        // The share is the group's first.
        let work = LastPublished::of(&home, &"reel".parse().unwrap()).tell(&library, 0).unwrap();
        let unnoted = work.newest.filter(|it| !noted.contains(&LastWork::short(*it)));
        unnoted.inspect(|root| eprintln!("  {owner} has the unnoted version {root}")).is_some()
    })
}

/// Every path of the newest version.
fn names(cluster: &Cluster, follower: &str) -> BTreeSet<SharePath> {
    let Inventory { files, links, dates, .. } = list(cluster, follower);
    let files = files.into_iter().map(|it| it.0).chain(links.into_iter().map(|it| it.0));
    files.chain(dates.into_iter().map(|it| it.0)).collect()
}

fn for_each_seed(play: fn(u64)) {
    let seeds = std::env::var("COUNTDOWN_SHOW_SEEDS").map_or(SEEDS, |seeds| {
        let (first, end) = seeds.split_once("..").expect("COUNTDOWN_SHOW_SEEDS is a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for pair in Vec::from_iter(seeds).chunks(2) {
        std::thread::scope(|scope| {
            for &seed in pair {
                let thread = std::thread::Builder::new().name(format!("seed {seed}"));
                thread.spawn_scoped(scope, move || play(seed)).unwrap();
            }
        });
    }
}

/// What `agent-1` sees under `cap`.
fn list(cluster: &Cluster, cap: &str) -> Inventory {
    let walk = || async {
        Client::open(&cluster.agent(1).home)?.capability(cap.parse().unwrap()).walk(None).await
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    eventually("it is listed", || runtime().block_on(walk()).ok())
}

fn play(seed: u64) {
    let (cluster, finished) = (Cluster::with(1, 2), Finished::default());
    let mut random = StdRng::seed_from_u64(seed);
    let mut studio = Studio::new(cluster.path("reel"), &finished, &mut random);
    let mut show = Show::start(&cluster, &finished);
    let places = ["out", "pulled", MIRROR].map(|place| cluster.path(place));
    std::thread::scope(|scope| {
        let (_playing, over) = channel();
        let inspector = scope.spawn(|| inspect(&places, &finished, over));
        for step in (0..STEPS).take_while(|_| !inspector.is_finished()) {
            let done = match random.random_range(0..10) {
                0..7 => studio.work(&mut random),
                7..9 => show.disturb(&mut random),
                _ => show.work_in_the_copy(&studio, &mut random),
            };
            eprintln!("seed {seed}, step {step}: {done}");
            std::thread::sleep(Duration::from_millis(
                *[0, 0, 30, 120, 400].choose(&mut random).unwrap(),
            ));
        }
        studio.finish_renders();
        show.converge(&mut studio);
    });
}

/// Reads every file in `places`, again and again, until the other end of `over` is dropped.
fn inspect(places: &[std::path::PathBuf], finished: &Finished, over: Receiver<()>) {
    while over.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
        for top in places {
            contents(top, |path, bytes| {
                let length = bytes.len();
                assert!(
                    finished.has(path, bytes),
                    "{top:?} has an unfinished `{path}` of {length}"
                );
            });
        }
    }
}

/// All below `top` but its record and working files. What goes away meanwhile is left out.
fn contents(top: &Path, on_file: impl Fn(&str, &[u8])) -> BTreeMap<String, Held> {
    let (mut all, mut folders) = (BTreeMap::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let place = entry.path();
            let path = place.strip_prefix(top).unwrap().to_str().unwrap().to_owned();
            let held = match entry.file_type() {
                _ if path == ".countdown" => None,
                _ if entry.file_name().to_string_lossy().starts_with(".countdown-") => None,
                Ok(kind) if kind.is_symlink() => fs::read_link(place).ok().map(Held::Link),
                Ok(kind) if kind.is_dir() => {
                    folders.push(place);
                    Some(Held::Folder)
                }
                _ => read_unless_a_link(&place).map(|bytes| {
                    on_file(&path, &bytes);
                    Held::File(blake3::hash(&bytes))
                }),
            };
            all.extend(held.map(|held| (path, held)));
        }
    }
    all
}

/// A file may have become a link since its folder was listed.
fn read_unless_a_link(place: &Path) -> Option<Vec<u8>> {
    use rustix::fs::{Mode, OFlags, open};
    let file = open(place, OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let mut bytes = Vec::new();
    std::io::Read::read_to_end(&mut File::from(file), &mut bytes).ok().map(|_| bytes)
}

impl<'a> Show<'a> {
    fn start(cluster: &'a Cluster, finished: &'a Finished) -> Self {
        let admin = cluster.admin();
        admin.ok("share reel --name reel");
        admin.ok("mirror add reel --to peer-1");
        let [copy, pulls] = [1, 2]
            .map(|agent| admin.ok(&format!("grant reel --to agent-{agent} --reads 1m --follow")));
        let watches = [
            ("admin", "share reel --name reel --watch --allow-shrink".into()),
            ("agent-1", format!("get {copy} out --watch --delete")),
        ];
        let mut show = Self {
            cluster,
            finished,
            watches: watches.map(|(device, line)| (device, (line, None))).into(),
            killed: None,
            prune: None,
            pull: None,
            pulls,
            own_work: BTreeMap::new(),
        };
        show.restart_watches();
        show
    }

    /// Its output goes to the end of the device's log, which a failing test prints.
    fn spawn(&self, device: &str, line: &str) -> Process {
        let device = self.cluster.device(device);
        let log = File::options().create(true).append(true).open(device.home.join("log")).unwrap();
        Process::spawn(device.command(line).stdout(log.try_clone().unwrap()).stderr(log))
    }

    fn restart_watches(&mut self) {
        for (device, (line, process)) in std::mem::take(&mut self.watches) {
            let process = still_running(process, &line, &PASSING);
            let process = process.unwrap_or_else(|| self.spawn(device, &line));
            self.watches.insert(device, (line, Some(process)));
        }
    }

    fn disturb(&mut self, random: &mut StdRng) -> String {
        let watch = *["admin", "agent-1"].choose(random).unwrap();
        let node = *["admin", "peer-1", "peer-1", "grantor-1", "grantor-2"].choose(random).unwrap();
        self.restart_watches();
        match random.random_range(0..8) {
            0..2 => {
                self.watches.get_mut(watch).unwrap().1.take().unwrap().kill();
                format!("kill the watch on {watch}")
            }
            2..4 if self.killed.is_none() => {
                self.cluster.kill(self.killed.insert(node));
                format!("kill {node}")
            }
            4..6 => {
                // It refuses to delete a last copy, and one that is still waiting is killed.
                still_running(self.prune.take(), "prune", &[0, 2, 6])
                    .iter_mut()
                    .for_each(Process::kill);
                self.prune = Some(self.spawn("admin", "prune reel --keep 1"));
                "prune".into()
            }
            6 => {
                let line = format!("get {} pulled --delete", self.pulls);
                let pull = still_running(self.pull.take(), &line, &[0, 6, 7]);
                self.pull = pull.or_else(|| Some(self.spawn("agent-2", &line)));
                "pull".into()
            }
            _ => format!("restart {:?}", self.killed.take().inspect(|it| self.cluster.restart(it))),
        }
    }

    /// Deletes a file of the share's, saves over it, or saves one beside it.
    fn work_in_the_copy(&mut self, studio: &Studio, random: &mut StdRng) -> String {
        self.assert_own_work_is_intact();
        let (path, choice) =
            (studio.any_file(random).unwrap_or_default(), random.random_range(0..3));
        let path = if choice == 0 { format!("{path}.mine") } else { path };
        let (place, text) =
            (self.cluster.path("out").join(&path), format!("{}", random.random::<u64>()));
        if choice == 1 {
            let is_gone = fs::remove_file(place).is_ok();
            self.own_work.retain(|own, _| !is_gone || *own != path);
            return format!("delete out/{path}");
        }
        self.finished.add(&path, blake3::hash(text.as_bytes()));
        write(self.cluster.path("draft"), &text);
        // The copy may not have that folder yet.
        if fs::rename(self.cluster.path("draft"), place).is_ok() {
            self.own_work.insert(path.clone(), text);
        }
        format!("save out/{path}")
    }

    fn assert_own_work_is_intact(&self) {
        for (path, text) in &self.own_work {
            let found = fs::read(self.cluster.path("out").join(path)).ok();
            assert!(found.as_deref() == Some(text.as_bytes()), "the user's `{path}` is lost");
        }
    }

    fn converge(&mut self, studio: &mut Studio) {
        let cluster = self.cluster;
        self.killed.take().inspect(|node| cluster.restart(node));
        // With no further change, so the watch must have missed none.
        self.await_equal(MIRROR, |_| true);

        self.assert_own_work_is_intact();
        self.own_work.keys().for_each(|it| fs::remove_file(cluster.path("out").join(it)).unwrap());
        studio.save("wrap", b"that is all");
        // A folder stays if it held the user's work when it left the share.
        let own_work = std::mem::take(&mut self.own_work);
        let held_work = |path: &str| own_work.keys().any(|own| Path::new(own).starts_with(path));
        self.await_equal("out", |folder| !held_work(folder));
        self.await_equal(MIRROR, |_| true);

        // After a last prune, the mirror alone must be able to serve all of it.
        eventually("the mirror is complete", || {
            (cluster.admin().json("mirror list")[0]["state"] == "complete").then_some(())
        });
        let pruned = cluster.admin().once_available("prune reel --keep 1");
        assert_eq!(pruned.code, 0, "{pruned:?}");
        cluster.stop("admin");
        self.pull = None;
        for folder in ["pulled", "fresh"] {
            let got =
                cluster.agent(2).once_available(&format!("get {} {folder} --delete", self.pulls));
            assert_eq!(got.code, 0, "{got:?}");
            assert_eq!(self.differences(folder, &|_| true), [""; 0], "in {folder}");
        }
    }

    fn await_equal(&mut self, copy: &str, folder_counts: impl Fn(&str) -> bool) {
        let mut told = Vec::new();
        eventually(&format!("{copy} is as the shared folder"), || {
            // The option counts for a watch's first version, so its owner has to give it again.
            let shares = self.cluster.admin().run("shares").stdout;
            if String::from_utf8_lossy(&shares).contains("--allow-shrink") {
                self.cluster.admin().run("share reel --name reel --allow-shrink");
            }
            self.restart_watches();
            if copy == MIRROR {
                fs::remove_dir_all(self.cluster.path(MIRROR)).ok();
                self.cluster.device("peer-1").run(&format!("mirror export reel {MIRROR}"));
            }
            let differences = self.differences(copy, &folder_counts);
            if differences != told {
                eprintln!("{copy} still differs in {differences:?}");
                told = differences;
            }
            told.is_empty().then_some(())
        });
    }

    fn differences(&self, copy: &str, folder_counts: &impl Fn(&str) -> bool) -> Vec<String> {
        let [shared, copy] = ["reel", copy].map(|top| contents(&self.cluster.path(top), |_, _| {}));
        let lacking = shared.iter().filter(|(path, held)| copy.get(*path) != Some(held));
        let extra = copy.iter().filter(|(path, _)| !shared.contains_key(*path));
        let extra = extra.filter(|(path, held)| **held != Held::Folder || folder_counts(path));
        lacking.chain(extra).map(|(path, _)| path.clone()).collect()
    }
}

/// `process`, unless it has ended, which it may do only with one of the `codes`.
fn still_running(process: Option<Process>, what: &str, codes: &[i32]) -> Option<Process> {
    let mut process = process?;
    let Some(code) = process.exit_code() else { return Some(process) };
    assert!(codes.contains(&code), "`{what}` ended with {code}");
    None
}
