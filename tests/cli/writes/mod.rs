//! Counted writes: `receive`, `grant --writes` and `put`.

mod behind;
mod commits;
mod disks;
mod edits;
mod faults;
mod half_done;
mod hidden_files;
mod hostile;
mod leftovers;
mod load;
mod power_cuts;
mod replacing;
mod retakes;
mod turns;
mod unshared;
mod users;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use crate::common::{Cluster, MIB, Process, Ran, assert_same_folders, eventually, noise, write};

/// `admin` receives all of `reel`, which has the file `plate`.
fn receiving(peers: usize) -> Cluster {
    let cluster = Cluster::with(peers, 2);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("receive reel");
    cluster
}

fn grant(cluster: &Cluster, options: &str) -> String {
    cluster.admin().ok(&format!("grant reel --to agent-1 --writes {options}"))
}

/// `agent-1` puts `text` at `path`, which further options may follow.
fn put(cluster: &Cluster, cap: &str, text: &str, path: &str) -> Ran {
    write(cluster.path("local"), text);
    cluster.agent(1).run(&format!("put {cap} local --path {path}"))
}

fn served(cluster: &Cluster, cap: &str) -> u64 {
    cluster.admin().settled(cap)["served"].as_u64().unwrap()
}

/// What a reader finds in the newest version.
fn published(cluster: &Cluster, path: &str) -> Option<Vec<u8>> {
    let ran = cluster.agent(1).once_available(&format!("cat {} {path}", cluster.grant(1000)));
    assert!(matches!(ran.code, 0 | 3), "{}", ran.stderr);
    (ran.code == 0).then_some(ran.stdout)
}

/// The files in `top` that are `staged` or `replaced`, with their sizes.
pub(crate) fn kept(top: &Path, kind: &str) -> BTreeMap<PathBuf, u64> {
    let (prefix, mut found) = (format!(".countdown-{kind}-"), BTreeMap::new());
    for entry in fs::read_dir(top).into_iter().flatten().flatten() {
        let Ok(status) = entry.metadata() else { continue };
        let name = entry.file_name().to_string_lossy().into_owned();
        if status.is_dir() {
            found.extend(kept(&entry.path(), kind));
        } else if name.starts_with(&prefix) && !name.contains("-trial-") {
            found.insert(entry.path(), status.len());
        }
    }
    found
}

/// The names in a folder of the cluster's that do not begin with `.countdown`.
fn names(cluster: &Cluster, folder: &str) -> Vec<String> {
    let all = fs::read_dir(cluster.path(folder)).into_iter().flatten().flatten();
    let mut all = Vec::from_iter(all.map(|it| it.file_name().into_string().unwrap()));
    all.retain(|name| !name.starts_with(".countdown"));
    all.sort();
    all
}

/// The number of the newest version.
fn newest(cluster: &Cluster) -> u64 {
    cluster.admin().json("shares")[0]["number"].as_u64().unwrap()
}

/// Where `admin` logs its deliveries.
fn log_of(cluster: &Cluster) -> PathBuf {
    let mut areas = fs::read_dir(cluster.path("reel/.countdown/.received")).unwrap();
    areas.next().unwrap().unwrap().path().join("log")
}

fn staged_bytes(cluster: &Cluster) -> u64 {
    kept(&cluster.path("reel"), "staged").values().sum()
}

#[test]
fn a_put_costs_just_its_pieces_names_and_new_folders_and_a_repeat_one_for_each() {
    let cluster = receiving(0);
    let files = [("a.exr", 100), ("empty", 0), ("exact", MIB), ("deep/long", 2 * MIB + 1)];
    files.iter().for_each(|(path, size)| write(cluster.path("out").join(path), noise(path, *size)));
    fs::set_permissions(cluster.path("out/a.exr"), fs::Permissions::from_mode(0o4755)).unwrap();
    fs::create_dir(cluster.path("out/hollow")).unwrap();
    let (pieces, names, folders) = (1 + 1 + 3, 4, ["sh1", "v1", "deep", "hollow"].len() as u64);
    let count = pieces + names + folders;
    let (cap, agent) = (grant(&cluster, &format!("{count} --path sh1/v1")), cluster.agent(1));
    let line = &format!("put {cap} out --path sh1/v1");
    assert_eq!(agent.ok(line), "put 4 files, 3.00 MiB");
    assert_eq!(served(&cluster, &cap), count);
    let mode = fs::metadata(cluster.path("reel/sh1/v1/a.exr")).unwrap().permissions().mode();
    assert_eq!(mode & 0o7100, 0o100);
    agent.ok(&format!("get {} copy", cluster.grant(100)));
    assert_same_folders(&cluster.path("out"), &cluster.path("copy/sh1/v1"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("copy"));

    agent.refused(5, line);
    cluster.admin().ok(&format!("top-up {cap} --writes 5"));
    assert_eq!(agent.json(line)["unchanged"], 4);
    assert_eq!((served(&cluster, &cap), staged_bytes(&cluster)), (count + 5, 0));
}

#[test]
fn a_count_that_ends_amid_a_file_shows_none_of_it_and_a_top_up_resumes() {
    let cluster = receiving(0);
    write(cluster.path("long"), noise("long", 5 * MIB));
    let (cap, agent) = (grant(&cluster, "3"), cluster.agent(1));
    for (count, staged, more) in [(3, 2, 2), (5, 4, 1)] {
        agent.refused(5, &format!("put {cap} long"));
        assert_eq!((served(&cluster, &cap), staged_bytes(&cluster)), (count, staged * MIB as u64));
        assert!(!cluster.path("reel/long").exists());
        cluster.admin().ok(&format!("top-up {cap} --writes {more}"));
    }
    agent.ok(&format!("put {cap} long"));
    assert_eq!(published(&cluster, "long"), Some(noise("long", 5 * MIB)));
}

#[test]
fn a_writer_replaces_only_its_own_files_unless_it_may_overwrite_and_says_so() {
    let cluster = receiving(0);
    let [own, other, strong] = ["99", "99", "99 --overwrite"].map(|it| grant(&cluster, it));
    let hash = |text: &str| blake3::hash(text.as_bytes()).to_string();
    let tries = [
        (&own, "one", String::new(), 0),
        (&own, "two", String::new(), 0),
        (&other, "two", String::new(), 0),
        (&other, "bad", String::new(), 2),
        (&other, "bad", " --replace".into(), 2),
        (&other, "bad", format!(" --if {}", hash("two")), 2),
        (&strong, "bad", String::new(), 2),
        (&strong, "bad", format!(" --if {}", hash("one")), 2),
        (&strong, "three", format!(" --if {}", hash("two")), 0),
        (&own, "bad", String::new(), 2),
        (&strong, "four", " --replace".into(), 0),
    ];
    let mut expected = "";
    for (cap, text, options, code) in tries {
        let ran = put(&cluster, cap, text, &format!("f{options}"));
        assert!(
            ran.code == code && !ran.stderr.contains(&hash(expected)[..8]),
            "{text}{options}: {ran:?}"
        );
        expected = if code == 0 { text } else { expected };
        assert_eq!(published(&cluster, "f").unwrap(), expected.as_bytes());
    }
    assert_eq!(served(&cluster, &other), 4);
    cluster.stop("admin");
    cluster.restart("admin");
    assert_eq!(put(&cluster, &strong, "five", "f").code, 0, "it is still its own");
    write(cluster.path("reel/f"), "mine");
    assert_eq!(put(&cluster, &strong, "six", "f").code, 2, "the owner has edited it");

    let replaced = || kept(&cluster.path("reel"), "replaced").into_keys();
    let mut texts = Vec::from_iter(replaced().map(|it| fs::read_to_string(it).unwrap()));
    texts.sort();
    assert_eq!(texts, ["four", "one", "three", "two"]);
    cluster.admin().ok("prune reel --keep 1 --last-copy");
    assert_eq!(replaced().count(), 4, "a reader's capability names each");
    cluster.admin().ok("revoke --holder agent-1");
    cluster.admin().ok("prune reel --keep 1 --last-copy");
    assert_eq!(replaced().count(), 0);
}

#[test]
fn writing_and_reading_are_separate_rights_and_are_shown_as_such() {
    let cluster = receiving(0);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let (writes, reads) = (grant(&cluster, "50 --path out plate"), cluster.grant(9));
    for line in [format!("cat {writes} plate"), format!("ls {writes}"), format!("get {writes} x")] {
        assert!(agent.refused(4, &line).contains("only writes"), "{line}");
    }
    let ran = put(&cluster, &reads, "x", "f");
    assert!(ran.code == 4 && ran.stderr.contains("only reads"), "{ran:?}");
    agent.refused(4, &format!("delegate {reads} --to agent-2 --writes 1"));
    for shown in [agent.ok("caps"), admin.ok(&format!("show {writes}")), admin.ok("access reel")] {
        assert_eq!(shown.matches("live, writes").count(), 1, "{shown}");
    }
    let trail = admin.ok("audit");
    assert!(trail.contains("50 writes") && trail.contains("9 reads"), "{trail}");
    let view = agent.json(&format!("show {writes}"));
    assert!(view["writes"] == "create" && view["version"].is_null(), "{view}");

    let lent =
        agent.ok(&format!("delegate {writes} --to agent-2 --writes 9 --path out/f.####.exr@1-2"));
    let line = |frame| format!("put {lent} local --path out/f.000{frame}.exr");
    cluster.agent(2).ok(&line(1));
    cluster.agent(2).refused(4, &line(3));
    agent.refused(4, &line(2));
    admin.ok(&format!("revoke {writes} --wait"));
    cluster.agent(2).refused(4, &line(2));
    assert_eq!(fs::read_dir(cluster.path("reel/out")).unwrap().count(), 1);
}

#[test]
fn jobs_that_finish_together_share_versions_beside_a_watch_and_reach_the_mirror() {
    let cluster = receiving(1);
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-1");
    let _watch = Process::spawn(&mut admin.command("share reel --name reel --watch"));
    let jobs = Vec::from_iter((0..8).map(|job| {
        for frame in 0..24 {
            let path = format!("job{job}/f.{frame:04}.exr");
            write(cluster.path("out").join(&path), noise(&path, 5_000));
        }
        let cap = grant(&cluster, &format!("50 --path renders/job{job}"));
        cluster.agent(1).command(&format!("put {cap} out/job{job} --path renders/job{job} --wait"))
    }));
    std::thread::scope(|threads| {
        for mut job in jobs {
            threads.spawn(move || {
                let ran = Ran::of(&mut job, "");
                assert_eq!(ran.code, 0, "{}", ran.stderr);
            });
        }
    });
    assert!(admin.json("share reel --name reel")["number"].as_u64().unwrap() < 8 * 24 / 2);
    cluster.kill("admin");
    cluster.agent(1).ok(&format!("get {} copy", cluster.grant(1000)));
    assert_same_folders(&cluster.path("out"), &cluster.path("copy/renders"));
}

#[test]
fn two_owners_receive_their_own_paths_and_neither_takes_a_file_that_the_other_has_published() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    let (admin, peer) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    write(cluster.path("theirs/a/taken/f"), "theirs");
    write(cluster.path("theirs/a/file"), "theirs");
    peer.ok("share theirs --name reel --path a");
    admin.ok("receive reel --path a");
    peer.refused(4, "receive reel");
    peer.ok("receive reel --path b");
    let cap = grant(&cluster, "99 --overwrite");
    for path in ["a/new", "a/taken/f", "a/file/below", "b/new"] {
        write(cluster.path("out").join(path), path);
    }
    let line = &format!("put {cap} out --replace");
    let plain = grant(&cluster, "99");
    let ran = put(&cluster, &plain, "mine", "a/taken/f --replace");
    assert!(ran.code == 2 && ran.stderr.contains("--overwrite"), "{ran:?}");
    for (taken, line) in [("a/file", line), ("a/taken", &format!("put {cap} out"))] {
        let refused = cluster.agent(1).refused(2, line);
        assert!(refused.contains("nothing was published") && refused.contains(taken), "{refused}");
        assert!(names(&cluster, "reel") == ["plate"] && names(&cluster, "theirs") == ["a"]);
        fs::remove_dir_all(cluster.path("out").join(taken)).unwrap();
    }
    cluster.agent(1).ok(line);
    assert_eq!(names(&cluster, "reel/a"), ["new"]);
    assert!(cluster.path("theirs/b/new").exists() && !cluster.path("reel/b").exists());
    admin.ok("share reel --name reel");
    for (path, text) in [("a/new", "a/new"), ("b/new", "b/new"), ("a/taken/f", "theirs")] {
        assert_eq!(published(&cluster, path).unwrap(), text.as_bytes());
    }
    peer.ok("receive reel --stop");
    let ran = put(&cluster, &cap, "late", "b/late");
    assert!(ran.code == 6 && ran.stderr.contains("no receiver of `b/late`"), "{ran:?}");
}

#[test]
fn a_delivery_goes_by_the_published_excludes_whatever_the_ignore_file_says_now() {
    let cluster = receiving(0);
    let ignore_file = cluster.path("reel/.countdownignore");
    write(&ignore_file, "*.tmp\n");
    cluster.share(&[("cache/f", 5), ("long", 500)]);
    let cap = grant(&cluster, "99");
    for (edit, path) in [("*.tmp\n/cache\n", "added"), ("/cache\n", "cache/swapped"), ("", "none")]
    {
        write(&ignore_file, edit);
        let ran = put(&cluster, &cap, "x", path);
        assert_eq!(ran.code, 0, "{edit:?}: {ran:?}");
        assert!(published(&cluster, "cache/f").is_some(), "{edit:?} took a file out");
        assert_eq!(published(&cluster, path).unwrap(), b"x");
        let listed = cluster.agent(1).ok(&format!("ls {} --json", cluster.grant(9)));
        assert!(listed.contains(blake3::hash(b"*.tmp\n").to_hex().as_str()), "{listed}");
        assert_eq!(put(&cluster, &cap, "x", "a.tmp").code, 2, "{edit:?}");
    }
    // No edit has become a rule that only --allow-exposure could end.
    write(&ignore_file, "*.tmp\n");
    cluster.admin().ok("share reel --name reel");
    write(&ignore_file, "*.tmp\n/cache\n");
    cluster.admin().ok("share reel --name reel");
    assert_eq!(published(&cluster, "cache/f"), None);
    assert_eq!(put(&cluster, &cap, "x", "cache/late").code, 2);
}

#[test]
fn a_retake_that_is_far_smaller_is_not_taken_for_a_missing_disk() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    // The largest version lacks `b`, so the last retake cannot account for its bytes.
    for (name, size) in [("a", 1000), ("a", 510), ("b", 480), ("a", 20), ("b", 1)] {
        let ran = put(&cluster, &cap, &"x".repeat(size), name);
        assert_eq!(ran.code, 0, "{name} of {size}: {}", ran.stderr);
    }
    assert_eq!(published(&cluster, "b").unwrap(), b"x");
    write(cluster.path("reel/note"), "the owner's");
    cluster.admin().ok("share reel --name reel");
}

#[test]
fn a_delivery_publishes_none_of_the_owners_unshared_work() {
    let cluster = receiving(0);
    cluster.share(&[("gone/f", 5), ("out/old", 5), ("cafe\u{301}/old", 5)]);
    fs::remove_dir_all(cluster.path("reel/gone")).unwrap();
    fs::remove_file(cluster.path("reel/out/old")).unwrap();
    write(cluster.path("reel/out/draft"), "secret");
    fs::create_dir_all(cluster.path("hollow")).unwrap();
    let (cap, agent) = (grant(&cluster, "99"), cluster.agent(1));
    assert_eq!(put(&cluster, &cap, "x", "out/new").code, 0);
    assert_eq!(put(&cluster, &cap, "x", "caf\u{e9}/").code, 0);
    agent.ok(&format!("put {cap} hollow --path out"));
    agent.refused(2, &format!("put {cap} hollow --path gone"));
    assert_eq!(put(&cluster, &cap, "x", "gone").code, 2);
    assert!(!cluster.path("reel/gone").exists() && cluster.path("reel/cafe\u{301}/local").exists());
    let listed = |path| agent.ok(&format!("ls {} {path} --json", cluster.grant(9)));
    assert!(listed("gone").contains("\"f\"") && listed("out").contains("old"));
    assert!(!listed("out").contains("draft"));
}

#[test]
fn run_delivers_its_output_only_after_a_clean_run_and_keeps_what_it_could_not() {
    let cluster = receiving(0);
    let (reads, writes) = (cluster.grant(99), grant(&cluster, "99 --path out"));
    fs::create_dir(cluster.path("tmp")).unwrap();
    let run = |output: &str, folder: &str, end: &str| {
        let mut run = cluster.agent(1).command(&format!("run {reads} --output {output} -- sh -c"));
        let script = format!(
            "cd $COUNTDOWN_OUTPUT; mkdir {folder}; cp $COUNTDOWN_INPUT/plate {folder}; {end}"
        );
        let ran = Ran::of(run.arg(script).env("TMPDIR", cluster.path("tmp")), "");
        let left = fs::read_dir(cluster.path("tmp")).unwrap().next().map(|it| it.unwrap().path());
        if let Some(left) = &left {
            let kept = left.join("output");
            assert!(ran.stderr.contains(kept.to_str().unwrap()), "{ran:?}");
            assert!(kept.join(folder).join("plate").exists());
            fs::remove_dir_all(left).unwrap();
        }
        (ran.code, left.is_some())
    };
    assert_eq!(run(&reads, "out", "exit 9"), (4, false), "it never starts");
    assert_eq!(run(&writes, "out", "exit 9"), (9, true));
    assert_eq!(run(&writes, "elsewhere", "true"), (4, true));
    assert_eq!(published(&cluster, "out/plate"), None);
    assert_eq!(run(&writes, "out", "true"), (0, false));
    eventually("it is read", || published(&cluster, "out/plate"));
}

#[test]
fn run_delivers_nothing_that_a_process_of_its_job_may_still_write() {
    let cluster = receiving(0);
    let (reads, writes) = (cluster.grant(99), grant(&cluster, "99"));
    fs::create_dir(cluster.path("tmp")).unwrap();
    std::os::unix::fs::symlink("/bin/sh", cluster.path("a-helper-with-a-long-name")).unwrap();
    let helper = cluster.path("a-helper-with-a-long-name").display().to_string();
    let run = |script: &str| {
        let line = format!("run {reads} --output {writes} --helper {helper} -- sh -c");
        let mut run = cluster.agent(1).command(&line);
        run.arg(format!("exec > /dev/null 2>&1; cd $COUNTDOWN_OUTPUT; {script}"));
        Ran::of(run.env("TMPDIR", cluster.path("tmp")), "")
    };
    let outlive = "while kill -0 $$; do sleep 0.1; done; sleep 1";
    let ran = run(&format!("printf a > late; ({outlive}; cat $COUNTDOWN_INPUT/plate >> late) &"));
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(published(&cluster, "late"), Some([b"a".into(), noise("plate", 10)].concat()));

    // It ends when the test's folder is deleted.
    let stay = format!("while test -e {}; do sleep 0.1; done", cluster.path("reel").display());
    for (file, straggler, code) in [
        ("closed", format!("sh -c '{stay}'"), 1),
        ("daemon", format!("setsid sh -c '{stay}; echo b >> daemon'"), 1),
        ("open", format!("setsid {helper} -c '{stay}' >> open"), 1),
        ("whole", format!("setsid {helper} -c '{stay}'"), 0),
        ("whole-too", format!("{helper} -c '{stay}'"), 0),
    ] {
        let ran = run(&format!("printf a > {file}; {straggler} &"));
        assert_eq!((ran.code, ran.stderr.contains("is kept")), (code, code == 1), "{ran:?}");
        assert_eq!(published(&cluster, file).is_some(), code == 0);
    }
    let orphan = "pid=$(sleep 0.1 > /dev/null & echo $!); while kill -0 $pid; do sleep 0.1; done";
    assert_eq!(run(&format!("touch reaped; timeout 30 sh -c '{orphan}'")).code, 0);
}

#[test]
fn a_writer_replaces_nothing_in_the_share_through_a_change_that_the_owner_has_not_shared() {
    let cluster = receiving(0);
    let at = |path: &str| cluster.path("reel").join(path);
    fs::create_dir(at("hollow")).unwrap();
    let files = ["deleted", "edited", "in-the-way", "now-a-folder", "retake"];
    files.iter().for_each(|path| write(at(path), "the owner's"));
    cluster.admin().ok("share reel --name reel");
    let [weak, strong] = ["99", "99 --overwrite"].map(|it| grant(&cluster, it));
    assert_eq!(put(&cluster, &weak, "first", "own").code, 0);
    let newest = || cluster.admin().json(&format!("show {}", cluster.grant(1)))["version"].take();
    let before = newest();
    assert!(before.is_string());
    for path in ["deleted", "in-the-way", "now-a-folder", "retake", "own"] {
        fs::remove_file(at(path)).unwrap();
    }
    fs::remove_dir(at("hollow")).unwrap();
    fs::create_dir(at("now-a-folder")).unwrap();
    write(at("edited"), "x");

    let weak_tries = ["deleted", "deleted --replace", "edited"].map(|path| (&weak, path));
    let strong_tries =
        ["deleted", "hollow --replace", "in-the-way/f --replace", "now-a-folder/f --replace"];
    let tries = weak_tries.into_iter().chain(strong_tries.map(|path| (&strong, path)));
    let codes = Vec::from_iter(tries.map(|(cap, path)| put(&cluster, cap, "x", path).code));
    assert_eq!(codes, [2; 7]);
    assert_eq!(newest(), before);
    for path in ["deleted", "hollow", "in-the-way", "now-a-folder/f"] {
        assert!(!at(path).exists(), "{path}");
    }

    assert_eq!(put(&cluster, &weak, "second", "own").code, 0);
    assert_eq!(put(&cluster, &strong, "x", "retake --replace").code, 0);
    assert_eq!(put(&cluster, &strong, "x", "edited --replace").code, 0);
    cluster.admin().ok("share reel --name reel --allow-shrink");
    assert_eq!(put(&cluster, &weak, "x", "deleted").code, 0, "the deletion is shared now");
}

#[test]
fn knowing_a_file_that_the_receivers_folder_lacks_gives_no_right_to_replace_it() {
    let cluster = receiving(1);
    cluster.share(&[("deleted", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    write(cluster.path("theirs/a/f"), "theirs");
    cluster.device("peer-1").ok("share theirs --name reel --path a");
    fs::rename(cluster.path("reel/deleted"), cluster.path("known")).unwrap();
    let (cap, agent) = (grant(&cluster, "99"), cluster.agent(1));
    for (local, path) in [("theirs/a/f", "a/f"), ("known", "deleted")] {
        agent.ok(&format!("put {cap} {local} --path {path}"));
        assert_eq!(put(&cluster, &cap, "bad", path).code, 2, "{path}");
        // No peer has `deleted` at first, so a grant of the whole share may be refused.
        let read = cluster.admin().ok(&format!("grant reel --to agent-1 --reads 99 --path {path}"));
        let got = agent.bytes(&format!("cat {read} {path}"));
        assert_eq!(got, fs::read(cluster.path(local)).unwrap());
    }
    std::os::unix::fs::symlink("f", cluster.path("theirs/a/link")).unwrap();
    cluster.device("peer-1").ok("share theirs --name reel --path a");
    assert_eq!(put(&cluster, &cap, "bad", "a/link/below").code, 2);
    for text in ["one", "two"] {
        assert_eq!(put(&cluster, &cap, text, "a/new/f").code, 0, "a new file is its own");
    }
}

#[test]
fn a_file_stays_the_writers_own_through_its_change_of_mode_but_not_through_the_owners_rewrite() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    for (text, mode) in [("one", 0o644), ("one", 0o755), ("two", 0o644)] {
        write(cluster.path("local"), text);
        fs::set_permissions(cluster.path("local"), fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(put(&cluster, &cap, text, "f").code, 0, "{text} with mode {mode:o}");
    }
    for text in ["a paint fix", "two"] {
        write(cluster.path("reel/f"), text);
        cluster.admin().ok("share reel --name reel");
    }
    assert_eq!(["two", "late"].map(|text| put(&cluster, &cap, text, "f").code), [0, 2]);
}

#[test]
fn the_name_of_a_deleted_file_is_left_out_of_a_folder_and_refused_by_itself() {
    let cluster = receiving(0);
    let (cap, hidden) = (grant(&cluster, "99"), ".nfs000000000123abcd00000001");
    for name in ["a", ".nfsrc", hidden, "tmp/.fuse_hidden0000000200000001"] {
        write(cluster.path("out").join(name), name);
    }
    assert_eq!(cluster.agent(1).json(&format!("put {cap} out"))["files"], 2);
    assert_eq!(fs::read_dir(cluster.path("reel/tmp")).unwrap().count(), 0);
    let ran = put(&cluster, &cap, "x", hidden);
    assert!(ran.code == 2 && ran.stderr.contains("deleted file"), "{ran:?}");
}

#[test]
fn the_longest_path_is_delivered_and_a_longer_one_is_called_too_long() {
    let cluster = receiving(0);
    let (cap, path) = (grant(&cluster, "99"), ("d".repeat(200) + "/").repeat(21));
    let ran = put(&cluster, &cap, "x", &path[..4096]);
    assert!(ran.code == 2 && ran.stderr.contains("too long"), "{}", ran.stderr);
    assert_eq!(put(&cluster, &cap, "x", &path[..4095]).code, 0);
    assert_eq!(published(&cluster, &path[..4095]).unwrap(), b"x");
}

#[test]
fn a_file_that_is_longer_than_it_states_is_refused() {
    let cluster = receiving(0);
    let line = format!("put {} /proc/version --path host", grant(&cluster, "9"));
    assert!(cluster.agent(1).refused(2, &line).contains("put a copy"));
    assert_eq!(published(&cluster, "host"), None);
}

#[test]
fn a_grant_of_frames_makes_no_folder_under_a_frames_name() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99 --path out/f.####.exr@1-3");
    fs::create_dir(cluster.path("hollow")).unwrap();
    cluster.agent(1).refused(4, &format!("put {cap} hollow --path out/f.0001.exr"));
    let paths = ["out/f.0001.exr/", "out/f.0001.exr/deep/x", "out/f.0001.exr"];
    assert_eq!(paths.map(|path| put(&cluster, &cap, "x", path).code), [4, 4, 0]);
}

#[test]
fn a_folder_that_only_the_owners_disk_has_is_not_confirmed() {
    let cluster = receiving(0);
    fs::create_dir(cluster.path("hollow")).unwrap();
    write(cluster.path("reel/cache/notes"), "not shared");
    let line = &format!("put {} hollow --path cache", grant(&cluster, "9"));
    cluster.agent(1).refused(2, line);
    cluster.admin().ok("share reel --name reel");
    cluster.agent(1).ok(line);
}

#[test]
fn receive_adds_to_the_paths_that_were_named_and_knows_the_way_to_a_folder_that_has_moved() {
    let cluster = receiving(0);
    assert!(cluster.admin().run("receive reel --path renders").stderr.contains("only these"));
    cluster.admin().ok("receive reel --path vendor");
    let cap = grant(&cluster, "99");
    assert_eq!(["renders/f", "vendor/f"].map(|path| put(&cluster, &cap, "x", path).code), [0, 0]);
    cluster.admin().ok("receive reel --stop");
    assert_eq!(
        cluster.admin().json("receive reel --path vendor")["paths"],
        serde_json::json!(["vendor"])
    );
    fs::rename(cluster.path("reel"), cluster.path("moved")).unwrap();
    assert!(cluster.admin().refused(2, "receive reel").contains("--folder"));
    cluster.admin().ok("receive reel --folder moved");
}

/// Runs `script` in the output folder of a job, which has the helpers `Xvfb` and `licences`.
fn run_job(cluster: &Cluster, writes: &str, script: &str) -> Ran {
    let helpers = "--helper Xvfb --helper licences";
    let line = format!("run {} --output {writes} {helpers} -- sh -c", cluster.grant(9));
    let mut run = cluster.agent(1).command(&line);
    run.arg(format!("exec > /dev/null 2>&1; top=$PWD; cd $COUNTDOWN_OUTPUT; {script}"));
    Ran::of(run.env("TMPDIR", cluster.path("")), "")
}

#[test]
fn a_helper_may_be_a_script_and_may_be_killed_unless_it_writes() {
    let cluster = receiving(0);
    let writes = grant(&cluster, "99");
    std::os::unix::fs::symlink("/bin/sleep", cluster.path("Xvfb")).unwrap();
    write(cluster.path("licences"), "#!/usr/bin/env sh\nwhile test -e $0; do sleep 0.1; done\n");
    fs::set_permissions(cluster.path("licences"), fs::Permissions::from_mode(0o755)).unwrap();
    // It keeps the output changing, and kills the helper once `run` has had many looks at both.
    let encoder = "work() { sleep 0.1; echo frame; }; while kill -0 $$; do work; done; \
                   for it in $(seq 30); do work; done; kill $helper; while kill -0 $helper; do work; done";
    for (script, code) in [
        ("$top/licences & echo a > a".into(), 0),
        ("tail --follow=name $top/licences & echo b > b".into(), 1),
        (format!("$top/Xvfb 600 & helper=$!; ({encoder}) > c &"), 0),
        (format!("$top/Xvfb 600 > half & helper=$!; ({encoder}) > d &"), 1),
    ] {
        let ran = run_job(&cluster, &writes, &script);
        assert_eq!(ran.code, code, "{script}: {}", ran.stderr);
    }
}

/// Runs `script` as the program `name`, which outlives the job's command. There `render ENDING` starts a child
/// that writes half a frame, and that ends so once `run` has looked at it with its frame open.
fn run_beside_a_renderer(cluster: &Cluster, writes: &str, name: &str, script: &str) -> Ran {
    // Each look opens the frame, and a look ends before the next begins.
    let renderer = "import ctypes, os, sys, time
frame = open(sys.argv[1], 'w', buffering=1); print('half', file=frame)
libc = ctypes.CDLL(None); looks = libc.inotify_init(); IN_OPEN = 32
libc.inotify_add_watch(looks, sys.argv[1].encode(), IN_OPEN)
open(sys.argv[2], 'w').close()
for _ in range(8): os.read(looks, 4096); print('more', file=frame)
exec(sys.argv[3])";
    write(cluster.path("renderer.py"), renderer);
    let render = "render() { python3 $top/renderer.py $frame $top/$frame.begun \"$1\"; }";
    let stay = "stay() { while test -e $0; do sleep 0.1; done; }";
    let frame = format!("f{}", blake3::hash(format!("{name}{script}").as_bytes()));
    write(cluster.path(name), format!("#!/bin/sh\ntop=$1 frame=$2\n{render}\n{stay}\n{script}\n"));
    fs::set_permissions(cluster.path(name), fs::Permissions::from_mode(0o755)).unwrap();
    let job =
        format!("$top/{name} $top {frame} & until test -e $top/{frame}.begun; do sleep 0.1; done");
    let ran = run_job(cluster, writes, &job);
    assert_eq!(published(cluster, &frame).is_some(), ran.code == 0, "{script}: {ran:?}");
    ran
}

#[test]
fn a_frame_is_not_delivered_if_a_helpers_child_is_killed_or_fails_with_it_open() {
    let cluster = receiving(0);
    let writes = grant(&cluster, "99");
    for script in [
        "render 'os.kill(os.getpid(), 9)'; stay",
        "render 'os.kill(os.getpid(), 9)'; exit $?",
        "render 'os.kill(os.getpid(), 9)'; exit 0",
        "render 'os._exit(1)'; stay",
    ] {
        let ran = run_beside_a_renderer(&cluster, &writes, "licences", script);
        assert!(ran.code == 1 && ran.stderr.contains("is kept"), "{script}: {ran:?}");
    }
}

#[test]
fn a_writer_below_a_leftover_is_judged_by_its_own_end() {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    if release.split(['.', '-']).take(2).map(|it| it.parse().unwrap_or(0)).lt([6, 15]) {
        return crate::common::skip("Linux 6.15");
    }
    let cluster = receiving(0);
    let writes = grant(&cluster, "99");
    for (name, script, code) in [
        ("licences", "render 'os._exit(0)'; stay", 0),
        ("frames", "render 'os._exit(0)'; true", 0),
        ("frames", "render 'os._exit(1)' || true", 0),
        ("frames", "render 'os.kill(os.getpid(), 9)'; true", 1),
        // It only has the script's log.
        ("frames", "exec >> $frame; render 'os.kill(os.getpid(), 15)'; true", 0),
    ] {
        let ran = run_beside_a_renderer(&cluster, &writes, name, script);
        assert_eq!(ran.code, code, "{script}: {ran:?}");
    }
}

#[test]
fn a_retake_that_run_may_not_deliver_is_delivered_as_its_error_advises() {
    let cluster = receiving(0);
    let ran = run_job(&cluster, &grant(&cluster, "99 --overwrite"), "printf retake > plate");
    assert!(ran.code == 2 && ran.stderr.contains("`put --replace`"), "{ran:?}");
    let line = ran.stderr.split('`').find_map(|it| it.strip_prefix("countdown ")).unwrap();
    cluster.agent(1).ok(&format!("{line} --replace"));
    assert_eq!(published(&cluster, "plate").unwrap(), b"retake");
}

#[test]
fn a_writer_keeps_its_files_and_gains_no_others_when_another_owner_takes_over_the_receiving() {
    for (folder, is_first_lost) in [("copy", false), ("reel", true)] {
        let cluster = receiving(1);
        let (admin, heir) = (cluster.admin(), cluster.device("peer-1"));
        let [own, other] = ["99", "99"].map(|it| grant(&cluster, it));
        for (cap, path) in [(&own, "out/own"), (&own, "out/fixed"), (&other, "out/others")] {
            assert_eq!(put(&cluster, cap, "one", path).code, 0);
        }
        write(cluster.path("reel/out/fixed"), "fix");
        admin.ok("share reel --name reel");
        admin.ok("owners reel --add peer-1");
        heir.ok(&format!("get {} copy", admin.ok("grant reel --to peer-1 --reads 99")));
        admin.ok("receive reel --stop");
        heir.ok(&format!("share {folder} --name reel"));
        heir.ok(&format!("receive reel --folder {folder}"));
        if is_first_lost {
            cluster.kill("admin");
        }
        let paths = ["out/own", "out/fixed", "out/others", "plate"];
        assert_eq!(
            paths.map(|path| put(&cluster, &own, "two", path).code),
            [0, 2, 2, 2],
            "{folder}"
        );
        assert_eq!(published(&cluster, "out/own").unwrap(), b"two");
        assert_eq!(served(&cluster, &own), 5 + 2 + 3);
    }
}

#[test]
fn a_leftover_that_fails_or_is_killed_fails_the_job_only_if_it_has_written() {
    let cluster = receiving(0);
    let writes = grant(&cluster, "99");
    let outlive = "while kill -0 $$; do sleep 0.1; done";
    let render = "for it in $(seq 30); do echo frame > $it; sleep 0.1; done; sleep 1";
    let (encode, die) =
        ("for it in $(seq 30); do echo frame; sleep 0.1; done", "exec sh -c 'kill -9 $$'");
    for (work, code) in [
        (format!("{render}; {die}"), 1),
        (format!("sh -c 'exec > movie; {encode}; kill -9 $$' && true"), 1),
        (format!("{encode} > movie; exit 1"), 1),
        (format!("( ({render}; exit 1) & ); {render}; sleep 1"), 1),
        ("( (sleep 2; echo half > f; exit 1) & ); sleep 3".into(), 1),
        ("(sleep 2; echo whole > f) | grep ERROR &".into(), 0),
        ("dog=$(sleep 99 >&2 & echo $!); sleep 1; echo whole > f; sleep 1; kill $dog".into(), 0),
        (die.into(), 0),
        ("exit 1".into(), 0),
    ] {
        let script = format!("echo a > a; ({outlive}; {work}) &");
        let ran = run_job(&cluster, &writes, &script);
        assert_eq!(ran.code, code, "{work}: {}", ran.stderr);
    }
}
