//! All the ways to publish, mixed at random: two owners' folders, a scratch folder, deliveries, ignore files,
//! an inner disk, an adopted folder, a lost publisher, prunes beside a `share`, `unshare`, and restores.
//!
//! The oracle is two promises of the manual, and knows nothing of records. No confirmed file leaves the share,
//! and no withdrawn or excluded file enters it, unless a command asked for that. Each file has bytes of its own,
//! and is known by them under any name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::faults::{Disk, Grantors};
use super::{Held, contents};
use crate::common::{Cluster, Ran, eventually, write};
use crate::true_copies::shell;

const STEPS: usize = 60;
/// They never change, so no deletion is a loss of half.
const PLATES: usize = 120;
const PEERS: [&str; 3] = ["admin", "peer-1", "peer-2"];
const IGNORE_MOVIES: &str = "echo '*.mov' > .countdownignore";

/// The path of each file, by the hash of its bytes.
type Files = BTreeMap<[u8; 32], String>;

struct Studio<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    grantors: Grantors,
    /// It is on `main/disk`.
    disk: Disk,
    follower: String,
    saves: usize,
    confirmed: Files,
    withdrawn: Files,
    /// The old names of the files that the copy has renamed in the share.
    renamed: BTreeSet<String>,
    /// The same for movies, until the main folder has published them again.
    renamed_movies: BTreeSet<String>,
    /// The frames that the scratch folder has shared since it was made.
    jobs_frames: Files,
    /// Whether the share's ignore file leaves the movies out.
    ignores_movies: bool,
}

#[test]
fn no_confirmed_file_goes_and_no_withdrawn_one_returns_unless_a_command_asked() {
    super::for_each_seed(|seed| {
        let cluster = Cluster::with(2, 1);
        let mut studio = Studio::new(&cluster, seed);
        for step in 0..STEPS {
            eprintln!("seed {seed}, step {step}");
            studio.step();
            studio.judge();
        }
        studio.fetch_all();
    });
}

impl<'a> Studio<'a> {
    fn new(cluster: &'a Cluster, seed: u64) -> Self {
        let mut studio = Self {
            cluster,
            random: StdRng::seed_from_u64(seed),
            grantors: Grantors::default(),
            disk: Disk::mount(cluster, &cluster.path("main/disk")),
            follower: String::new(),
            saves: 0,
            confirmed: Files::new(),
            withdrawn: Files::new(),
            renamed: BTreeSet::new(),
            renamed_movies: BTreeSet::new(),
            jobs_frames: Files::new(),
            ignores_movies: false,
        };
        (0..PLATES).for_each(|_| drop(studio.save("main", "plates", "exr")));
        ["disk", "docs", "docs"].iter().for_each(|it| drop(studio.save("main", it, "exr")));
        studio.ok("main", "");
        studio.confirmed = studio.files_in("main");
        cluster.admin().ok("owners reel --add peer-1");
        if seed % 2 == 1 {
            shell(cluster, "mkdir adopted; cp -a main/plates adopted");
            cluster.device("peer-2").ok("mirror adopt reel adopted");
        }
        cluster.admin().ok("mirror add reel --to peer-2");
        cluster.admin().ok("receive reel");
        shell(cluster, "cp -a main copy");
        Grantors::back_up(cluster);
        studio.follow();
        studio
    }

    fn step(&mut self) {
        let folder = *["main", "copy"].choose(&mut self.random).unwrap();
        match self.random.random_range(0..24) {
            0..4 => self.add_work(folder),
            4..7 => self.withdraw(),
            7..10 => self.run_task(),
            10..12 => self.rename_in_the_copy(),
            12..14 => self.change(".", "rm -r copy; cp -a main copy"),
            14 => self.change("copy", "rm -rf .countdown"),
            15..17 => self.change_the_ignore_file(),
            17..19 => self.deliver(),
            19 => {
                self.disk.go_or_come();
                self.share("main", "");
                self.disk.go_or_come();
            }
            20 => {
                self.add_work("copy");
                self.cluster.kill("peer-1");
                self.ok("main", "");
                self.cluster.restart("peer-1");
            }
            21 => {
                let mut prune = self.cluster.admin().command("prune reel --keep 1");
                let pruning = std::thread::spawn(move || Ran::of(&mut prune, ""));
                self.add_work(folder);
                pruning.join().unwrap();
            }
            22 => self.unshare_and_start_again(),
            _ => {
                self.fetch_all();
                let names = super::names(self.cluster, &self.follower);
                self.grantors.restore(self.cluster, &PEERS);
                let share = |options: &str| self.share("main", options);
                let main = (&*self.cluster.path("main"), names);
                super::share_after_a_restore(self.cluster, &["admin", "peer-1"], main, share);
                self.go_on();
                Grantors::back_up(self.cluster);
            }
        }
    }

    /// The main folder holds only its own work, so it is never refused.
    fn add_work(&mut self, folder: &str) {
        let ending = *["exr", "mov"].choose(&mut self.random).unwrap();
        let file = self.save(folder, "docs", ending);
        let ran = self.share(folder, " --wait");
        assert!(ran.code == 0 || folder != "main", "{ran:?}");
        if ran.code == 0 && !self.is_ignored(&file.1) && !ran.stderr.contains("outdated") {
            self.confirmed.extend([file]);
        }
    }

    /// A deletion asks for nothing if another folder has renamed the file meanwhile.
    fn withdraw(&mut self) {
        let newest = self.newest();
        let own = self.files_in("main").into_iter().filter(|it| it.1.starts_with("docs"));
        let has_one_name =
            |file: &([u8; 32], String)| newest.iter().filter(|it| it.0 == file.0).eq([file]);
        let Some((hash, path)) = own.filter(has_one_name).choose(&mut self.random) else { return };
        self.change("main", &format!("rm {path}"));
        self.ok("main", " --wait");
        self.confirmed.remove(&hash);
        self.withdrawn.insert(hash, path);
    }

    /// The scratch folder is emptied or made again. A new one may come with an ignore file of any age.
    fn run_task(&mut self) {
        let with_lines = format!("rm -rf job; mkdir job; cd job; {IGNORE_MOVIES}");
        let start =
            *["rm -rf job/*", "rm -f job/sh/*.exr", &with_lines].choose(&mut self.random).unwrap();
        self.change(".", start);
        self.change(
            ".",
            "mkdir -p job/sh; cd job/sh; for it in a b c; do test -e $it || echo $it > $it; done",
        );
        let frame = self.save("job", "sh", "exr");
        self.jobs_frames.retain(|hash, _| start != with_lines && self.confirmed.contains_key(hash));
        let ran = self.share("job", " --path sh --wait");
        // A task loses one frame, keeps three files and adds one, so each earlier frame stays in doubt.
        let is_in_doubt = ran.stderr.contains("Any other change was published");
        let expected = if self.jobs_frames.is_empty() { (0, false) } else { (2, true) };
        assert_eq!(
            (ran.code, is_in_doubt),
            expected,
            "it has lost {:?}: {ran:?}",
            self.jobs_frames.values()
        );
        self.jobs_frames.extend([frame.clone()]);
        self.confirmed.extend([frame]);
    }

    fn rename_in_the_copy(&mut self) {
        let mode = *["u+r", "u+x"].choose(&mut self.random).unwrap();
        // With no record, a new name for an old file is new work.
        if self.cluster.path("copy/.countdown").exists() {
            let rename = format!("for it in $(ls); do chmod {mode} $it; mv $it x$it; done");
            let old_names = shell(self.cluster, "ls copy/docs");
            self.change("copy/docs", &rename);
            if self.share("copy", " --wait").code == 0 {
                let paths = old_names.lines().map(|it| format!("docs/{it}"));
                self.renamed_movies.extend(paths.clone().filter(|it| it.ends_with("mov")));
                self.renamed.extend(paths);
            } else {
                self.change("copy/docs", "for it in $(ls); do mv $it ${it#x}; done");
            }
        }
    }

    fn change_the_ignore_file(&mut self) {
        self.ignores_movies ^= true;
        self.change(
            "main",
            if self.ignores_movies { IGNORE_MOVIES } else { "rm .countdownignore" },
        );
        if self.ignores_movies {
            self.ok("main", " --wait");
        } else {
            self.expose_movies();
        }
        self.confirmed.retain(|_, path| !path.ends_with("mov"));
    }

    /// The copy may have renamed a movie that was left out. The main folder then gives up the old name.
    fn expose_movies(&self) {
        loop {
            let ran = self.share("main", " --wait --allow-exposure");
            if ran.code == 0 {
                return;
            }
            for path in self.refused_old_names(&ran) {
                assert!(self.renamed_movies.contains(path), "ordinary work is refused: {ran:?}");
                self.change("main", &format!("rm {path}"));
            }
        }
    }

    fn deliver(&mut self) {
        let (hash, path) = self.save("local", "in", "exr");
        let cap = self.cluster.admin().ok("grant reel --to agent-1 --writes 9");
        let ran = self
            .cluster
            .agent(1)
            .once_available(&format!("put {cap} local/{path} --path {path} --wait"));
        assert_eq!(ran.code, 0, "{ran:?}");
        self.confirmed.insert(hash, path);
    }

    /// Old names count as withdrawn. The main folder may be refused for those that it has, and no others.
    fn unshare_and_start_again(&mut self) {
        self.fetch_all();
        self.cluster.admin().ok("unshare reel --revoke --last-copy");
        let ran = self.share("main", "");
        if ran.code == 0 {
            return self.start_again("");
        }
        self.refused_old_names(&ran);
        self.start_again(" --allow-revert");
    }

    /// The paths for which the main folder was refused. Each must be an old name that it still has.
    #[track_caller]
    fn refused_old_names<'b>(&self, ran: &'b Ran) -> Vec<&'b str> {
        let undone = ran.stderr.split_once("undo changes to ").map_or("", |it| it.1);
        let named =
            Vec::from_iter(undone.split('`').skip(1).step_by(2).take_while(|it| *it != "reel"));
        let is_an_old_name = |path: &&str| {
            self.renamed.contains(*path) && self.cluster.path("main").join(path).exists()
        };
        assert!(
            ran.code == 2 && !named.is_empty() && named.iter().all(is_an_old_name),
            "ordinary work is refused: {ran:?}"
        );
        named
    }

    /// The owner has asked for a share that is just the main folder.
    fn start_again(&mut self, options: &str) {
        self.ok("main", options);
        if !self.ignores_movies {
            self.renamed_movies.clear();
        }
        self.go_on();
        self.confirmed = self
            .files_in("main")
            .into_iter()
            .filter(|it| !it.1.starts_with('.') && !self.is_ignored(&it.1))
            .collect();
    }

    fn go_on(&mut self) {
        for line in [
            "owners reel --add peer-1",
            "mirror add reel --to peer-2",
            "receive reel --folder main",
        ] {
            let ran = self.cluster.admin().once_available(line);
            assert_eq!(ran.code, 0, "{ran:?}");
        }
        self.follow();
    }

    fn judge(&self) {
        let newest = self.newest();
        for (hash, path) in &newest {
            assert!(!self.is_ignored(path), "`{path}` is excluded");
            assert_eq!(self.withdrawn.get(hash), None, "it has returned as `{path}`");
        }
        self.assert_has_confirmed(&newest.into_iter().collect());
    }

    fn fetch_all(&self) {
        fs::remove_dir_all(self.cluster.path("out")).ok();
        let ran = self.cluster.agent(1).once_available(&format!("get {} out", self.follower));
        assert_eq!(ran.code, 0, "{ran:?}");
        self.assert_has_confirmed(&self.files_in("out"));
    }

    fn assert_has_confirmed(&self, files: &Files) {
        let lost = Vec::from_iter(
            self.confirmed.iter().filter(|it| !files.contains_key(it.0)).map(|it| it.1),
        );
        assert!(lost.is_empty(), "confirmed files have gone: {lost:?}");
    }

    #[track_caller]
    fn ok(&self, folder: &str, options: &str) {
        let ran = self.share(folder, options);
        assert_eq!(ran.code, 0, "ordinary work is refused: {ran:?}");
    }

    fn share(&self, folder: &str, options: &str) -> Ran {
        let line = format!("share {folder} --name reel{options}");
        let device = if folder == "main" { "admin" } else { "peer-1" };
        eventually(&line, || {
            let ran = Ran::of(&mut self.disk.command(self.cluster, device, &line), "");
            eprintln!("  `{line}`: exit {} {}", ran.code, ran.stderr.trim_end());
            Some(ran).filter(|ran| ran.code != 6)
        })
    }

    fn change(&self, folder: &str, script: &str) {
        eprintln!("  in {folder}: {script}");
        shell(self.cluster, &format!("cd {folder}; {script}"));
    }

    fn save(&mut self, top: &str, folder: &str, ending: &str) -> ([u8; 32], String) {
        self.saves += 1;
        let (text, path) =
            (format!("{:04}", self.saves), format!("{folder}/{}.{ending}", self.saves));
        write(self.cluster.path(top).join(&path), &text);
        (blake3::hash(text.as_bytes()).into(), path)
    }

    fn follow(&mut self) {
        self.follower = self.cluster.admin().ok("grant reel --to agent-1 --reads 1m --follow");
    }

    fn is_ignored(&self, path: &str) -> bool {
        self.ignores_movies && path.ends_with("mov")
    }

    /// It uses only the program, so that the test can be played against an earlier release.
    fn newest(&self) -> BTreeSet<([u8; 32], String)> {
        let (mut files, mut folders) = (BTreeSet::new(), vec![String::new()]);
        while let Some(folder) = folders.pop() {
            let line = format!("ls --json {} {folder}", self.follower);
            let ran = self.cluster.agent(1).once_available(line.trim_end());
            for row in serde_json::from_slice::<Vec<serde_json::Value>>(&ran.stdout).unwrap() {
                let path = format!("{folder}{}", row["name"].as_str().unwrap());
                match row["hash"].as_str() {
                    Some(hash) => {
                        files.extend([(blake3::Hash::from_hex(hash).unwrap().into(), path)])
                    }
                    None => folders.push(path + "/"),
                }
            }
        }
        files
    }

    fn files_in(&self, folder: &str) -> Files {
        let file = |(path, held)| {
            if let Held::File(hash) = held { Some((blake3::Hash::into(hash), path)) } else { None }
        };
        contents(&self.cluster.path(folder), |_, _| {}).into_iter().filter_map(file).collect()
    }
}
