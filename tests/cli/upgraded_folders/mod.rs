//! Folders that were last shared by an earlier release, and so have no record.
//!
//! `release-0.5` has the library that this release was left with after each story of `story.sh`. A
//! library names its folders, so the owner's commands see the test's own folder at `/mnt`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::UNIX_EPOCH;

use countdown_client::Client;
use countdown_content::Library;
use countdown_model::excludes::{Basis, ShareExcludes};

use crate::common::{BINARY, Cluster, Process, Ran, eventually};
use crate::folder_in_use::names;
use crate::reverts::newest;
use crate::true_copies::shell;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/upgraded_folders");
const LIBRARY: &str = "homes/admin/library";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    /// Its library lacks the file `bases`.
    V0_4,
    V0_5,
}

const RELEASES: [Release; 2] = [Release::V0_5, Release::V0_4];

struct Upgraded {
    _serving: Process,
    cluster: Cluster,
}

impl Upgraded {
    /// Makes the story's folders, puts the release's own library in place, and publishes its versions.
    fn after(story: &str, release: Release) -> Self {
        let (cluster, stored) = (Cluster::with(1, 1), format!("{HERE}/release-0.5/{story}"));
        cluster.stop("admin");
        let played =
            Ran::of(&mut at_mnt(&cluster, &format!("sh {HERE}/story.sh true {story}")), "");
        assert_eq!(played.code, 0, "{played:?}");
        shell(&cluster, &format!("rm -r {LIBRARY}; cp -r {stored} {LIBRARY}"));
        publish_stored_versions(&cluster);
        let bases = cluster.path(LIBRARY).join("shares/reel/bases");
        match release {
            Release::V0_4 => fs::remove_file(bases).unwrap(),
            Release::V0_5 => {
                fs::write(&bases, with_inodes(&cluster, fs::read(&bases).unwrap())).unwrap()
            }
        }
        let serve = format!("{BINARY} --home homes/admin serve --listen 127.0.0.1:0");
        Self { _serving: Process::start(&mut at_mnt(&cluster, &serve)), cluster }
    }

    /// Makes a `change`, and runs `share` with `words`.
    #[track_caller]
    fn share(&self, change: &str, words: &str, code: i32) -> String {
        shell(&self.cluster, change);
        let line = format!("{BINARY} --home homes/admin share {words} --name reel");
        let run = || Ran::of(&mut at_mnt(&self.cluster, &line), "");
        let ran = eventually(&line, || Some(run()).filter(|ran| ran.code != 6));
        assert_eq!(ran.code, code, "`share {words}` after `{change}`: {ran:?}");
        ran.stderr
    }

    fn read<const N: usize>(&self, paths: [&str; N]) -> [String; N] {
        paths.map(|path| newest(&self.cluster, path))
    }
}

/// In each story, a version that is not the newest has more files than the one before it.
fn publish_stored_versions(cluster: &Cluster) {
    let library = Library::open(cluster.path(LIBRARY)).unwrap();
    let version = |root| library.manifest(0, root).unwrap().version();
    let mut versions = Vec::from_iter(library.versions(0).unwrap().into_iter().map(version));
    let newest = library.newest(0).unwrap();
    versions.sort_by_key(|it| (Some(*it) == newest, it.files));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let owner = Client::open(cluster.admin().home).unwrap();
        let mut basis = Basis::default();
        for version in versions {
            let (reel, excludes) = ("reel".parse().unwrap(), ShareExcludes::default());
            owner.publish_on(reel, basis, version, excludes.clone()).await.unwrap();
            basis = Basis { newest: Some(version.root), excludes: Some(excludes) };
        }
    });
}

fn at_mnt(cluster: &Cluster, line: &str) -> Command {
    let mut command = cluster.command("unshare");
    command.args(["-Urm", "sh", "-ec", &format!("mount --bind . /mnt; cd /mnt; exec {line}")]);
    command
}

/// In `bases`, each folder's path is followed by its inode and time of birth, which git does not keep.
fn with_inodes(cluster: &Cluster, mut bases: Vec<u8>) -> Vec<u8> {
    for folder in ["reel", "job"] {
        let path = format!("/mnt/{folder}");
        let Some(at) = bases.windows(path.len()).position(|it| it == path.as_bytes()) else {
            continue;
        };
        let found = fs::metadata(cluster.path(folder)).unwrap();
        let born = found.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH).unwrap();
        let identity = [found.ino(), born.as_nanos() as u64].map(u64::to_le_bytes);
        bases[at + path.len()..][..16].copy_from_slice(identity.as_flattened());
    }
    let (body, sum) = bases[12..].split_last_chunk_mut().unwrap();
    *sum = *blake3::hash(body).as_bytes();
    bases
}

#[test]
fn a_sole_owners_folder_carries_on_with_no_step() {
    for (change, folder) in [("true", "reel"), ("mv reel moved", "moved")] {
        let show = Upgraded::after("sole", Release::V0_5);
        let edit = format!("{change}; cd {folder}; rm kept; mv a/other new; echo again > a/plate");
        show.share(&edit, folder, 0);
        assert_eq!(show.read(["a/plate", "new", "shots/1/f"]), ["again", "a/other", "shots/1/f"]);
        assert_eq!(
            [names(&show.cluster, "."), names(&show.cluster, "a")],
            ["a/ new shots/", "plate"]
        );
    }
}

/// Whether sharing again mends the newest version, after `change` and then the loss of all its records.
fn is_mended_after(change: &str) -> bool {
    let show = Upgraded::after("sole", Release::V0_5);
    let library = || Library::open(show.cluster.path(LIBRARY)).unwrap();
    let stored = library().newest(0).unwrap();
    show.share("find reel -exec touch -d @1000000000 {} +", "reel", 0);
    assert_eq!(library().newest(0).unwrap(), stored, "an unchanged folder made a version");
    show.share(change, "reel", 0);
    let damaged = library().newest(0).unwrap().unwrap().root;
    show.share(&format!("truncate -s 20 {LIBRARY}/shares/reel/*.folders"), "reel", 0);
    library().manifest(0, damaged).is_ok()
}

#[test]
fn an_unchanged_folder_makes_no_version_and_mends_the_records_of_its_release() {
    assert!(is_mended_after("true"));
    assert!(is_mended_after("echo edit > reel/kept"));
}

/// An open bug: see `journal/bugs/mixed-version-is-not-mended.md`.
#[test]
#[should_panic = "the version stays damaged"]
fn so_it_does_if_only_some_of_its_subfolders_have_changed_since() {
    assert!(is_mended_after("echo edit > reel/a/plate"), "the version stays damaged");
}

#[test]
fn an_exact_copy_carries_on_once_it_has_been_shared() {
    for release in RELEASES {
        let show = Upgraded::after("sole", release);
        show.share("cp -r reel copy; rm -r reel", "copy", 0);
        show.share("rm copy/a/other; echo again > copy/a/plate", "copy", 0);
        assert_eq!(
            [names(&show.cluster, "a"), newest(&show.cluster, "a/plate")],
            ["plate", "again"]
        );
    }
}

#[test]
fn a_folder_carries_on_though_its_modes_have_changed_and_it_has_a_second_owner() {
    for release in RELEASES {
        let show = Upgraded::after("sole", release);
        show.cluster.admin().ok("owners reel --add peer-1");
        show.share("rm reel/a/other; chmod -R g+w reel", "reel", 0);
        assert_eq!(names(&show.cluster, "a"), "plate", "{release:?}");
    }
}

#[test]
fn a_first_path_or_a_first_get_does_not_cost_a_folder_the_rest_of_its_base() {
    for (release, is_fetched) in RELEASES.map(|it| [(it, false), (it, true)]).concat() {
        let show = Upgraded::after("sole", release);
        if is_fetched {
            let cap = show.cluster.admin().ok("grant reel --to admin --reads 99 --path shots");
            show.cluster.admin().ok(&format!("get {cap} reel"));
        } else {
            show.share("echo new > reel/shots/new", "reel --path shots", 0);
        }
        show.share("rm reel/a/other; echo again > reel/a/plate", "reel", 0);
        assert_eq!(
            [names(&show.cluster, "a"), newest(&show.cluster, "a/plate")],
            ["plate", "again"]
        );
    }
}

#[test]
fn an_old_copy_does_not_get_the_base_of_the_real_folder() {
    let swaps =
        [("true", "stick"), ("mv reel moved", "stick"), ("mv reel moved; mv stick reel", "reel")];
    for (release, (change, stale)) in RELEASES.map(|it| swaps.map(|swap| (it, swap))).concat() {
        let show = Upgraded::after("sole", release);
        let told = show.share(change, stale, 2);
        assert!(told.contains("to `a/plate` in"), "{release:?}: {told}");
    }
}

#[test]
fn a_job_and_the_main_folder_each_go_on_with_their_own_files() {
    for release in RELEASES {
        let show = Upgraded::after("job", release);
        show.share("rm reel/a/other; echo again > reel/kept", "reel --path a --path kept", 0);
        let told = show.share("echo later > reel/shots/1/f", "reel", 2);
        assert!(told.contains("to `shots/1/f` in"), "{release:?}: {told}");
        let retake = "rm -f job/shots/2/g; echo second > job/shots/2/f";
        // Release 0.4's library vouches only for the first folder that is shared.
        if release == Release::V0_4 {
            assert!(show.share(retake, "job --path shots", 2).contains("to `shots/2/f` in"));
            show.share(retake, "job --path shots --allow-revert --delete-unseen", 0);
        }
        show.share(retake, "job --path shots", 0);
        show.share("cp job/shots/1/f reel/shots/1", "reel", 0);
        assert_eq!(show.read(["shots/1/f", "shots/2/f", "kept"]), ["first", "second", "again"]);
        assert_eq!([names(&show.cluster, "a"), names(&show.cluster, "shots/2")], ["plate", "f"]);
    }
}

#[test]
fn a_moved_or_copied_main_folder_does_not_undo_a_job() {
    for (change, folder) in
        [("true", "reel"), ("mv reel moved", "moved"), ("cp -a reel copy", "copy")]
    {
        let show = Upgraded::after("job", Release::V0_5);
        show.share(change, folder, if folder == "copy" { 2 } else { 0 });
        assert_eq!(show.read(["shots/1/f", "shots/2/f", "shots/2/g"]), ["first"; 3]);
    }
}

#[test]
fn a_job_may_redo_a_frame_that_the_main_folder_has_taken_over() {
    let show = Upgraded::after("job-taken-over", Release::V0_5);
    show.cluster.admin().ok("owners reel --add peer-1");
    show.share("echo second > job/shots/2/f", "job --path shots", 0);
    show.share("rm reel/a/other", "reel", 0);
    assert_eq!(show.read(["shots/2/f", "a/plate"]), ["second", "fixed"]);
    assert_eq!(names(&show.cluster, "a"), "plate");
}
