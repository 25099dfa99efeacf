//! A mount and a copy that follow a share's versions, and `get --delete`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering};

use crate::common::{Cluster, MIB, Process, eventually, noise, write};
use crate::true_copies::{assert_true_copy, differences, share_show, shell};

/// Each kind of name becomes each other kind.
const WEEK: [&str; 6] = [
    "mkdir sh010/v004; ln sh010/v003/hero.usd sh010/v004/hero.usd; ln -sfn v004 sh010/latest",
    "echo retake > sh010/v003/f.1001.exr; chmod -x render.sh; touch -d 2001-01-01 cache.vdb",
    "rm -r empty; echo 'was a folder' > empty; rm nothing; mkdir -p nothing/in; : > nothing/in/f",
    "mv sh010/v003 v003; ln -s ../v003 sh010/v003; rm dangling hero-again.usd",
    r#"rm sh010/v003; mv v003 sh010; mv "$(printf 'cafe\314\201')" "$(printf 'caf\303\251')""#,
    "rm -r nothing/in sh010/v003; ln -sf nothing empty",
];

pub fn grant_following(cluster: &Cluster, options: &str) -> String {
    cluster.admin().ok(&format!("grant reel --to agent-1 --follow {options}"))
}

fn mount(cluster: &Cluster, cap: &str) -> Process {
    cluster.agent(1).start(&format!("mount {cap} mnt --foreground"))
}

/// Its lines go to the file `watch.log`.
pub fn watch(cluster: &Cluster, line: &str) -> Process {
    let log = File::create(cluster.path("watch.log")).unwrap();
    let mut command = cluster.agent(1).command(&format!("get {line} --watch"));
    Process::spawn(command.stdout(log.try_clone().unwrap()).stderr(log))
}

#[track_caller]
pub fn await_line(cluster: &Cluster, start: &str) -> String {
    eventually(start, || {
        let log = fs::read_to_string(cluster.path("watch.log")).unwrap();
        log.split_inclusive('\n')
            .find(|it| it.starts_with(start) && it.ends_with('\n'))
            .map(Into::into)
    })
}

/// Gives the version's number.
pub fn publish(cluster: &Cluster, change: &str) -> u64 {
    shell(cluster, &format!("cd reel; {change}"));
    let shared = cluster.admin().await_any_mirrors("share reel --name reel --allow-shrink --json");
    serde_json::from_str::<serde_json::Value>(&shared).unwrap()["number"].as_u64().unwrap()
}

#[track_caller]
fn await_name(cluster: &Cluster, path: &str) {
    eventually(path, || cluster.path(path).exists().then_some(()));
}

fn served(cluster: &Cluster, cap: &str) -> u64 {
    cluster.agent(1).settled(cap)["served"].as_u64().unwrap()
}

#[test]
fn a_mount_is_a_true_copy_of_each_version() {
    let cluster = Cluster::new();
    share_show(&cluster);
    let cap = grant_following(&cluster, "--reads 10k");
    let _mount = mount(&cluster, &cap);
    assert_true_copy(&cluster, "mnt");
    for (day, change) in WEEK.iter().enumerate() {
        // A change keeps its owner's time only if no `stat` can have missed it. The kernel repeats
        // the mount's answers for half a second, and the wait for the version must not use the mount.
        publish(&cluster, &format!("sleep 0.6; {change}; : > day{day}"));
        let has_arrived = || cluster.agent(1).run(&format!("cat {cap} day{day}")).code == 0;
        eventually("the device has the version", || has_arrived().then_some(()));
        await_name(&cluster, &format!("mnt/day{day}"));
        eventually("it is a true copy", || {
            (differences(&cluster, "mnt") == Ok("".into())).then_some(())
        });
    }
    // A refusal would be named first.
    assert!(cluster.agent(1).refused(7, "unmount mnt --check").contains("no one version"));
}

#[test]
fn an_open_file_or_folder_stays_in_its_version_and_a_working_folder_moves_on() {
    let cluster = Cluster::with(1, 1);
    (0..3000).for_each(|frame| write(cluster.path(format!("reel/shot/{frame:04}")), ""));
    cluster.share(&[("movie", 20 * MIB)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let _mount = mount(&cluster, &grant_following(&cluster, "--reads 1000"));
    let movie = File::open(cluster.path("mnt/movie")).unwrap();
    let mut frames = fs::read_dir(cluster.path("mnt/shot")).unwrap();
    frames.next().unwrap().unwrap();

    write(cluster.path("reel/movie"), noise("recut", 3 * MIB));
    publish(&cluster, "rm shot/0* && : > shot/new");
    await_name(&cluster, "mnt/shot/new");
    assert!(fs::read(cluster.path("mnt/movie")).unwrap() == noise("recut", 3 * MIB));
    let mut old = vec![0; movie.metadata().unwrap().len() as usize];
    movie.read_exact_at(&mut old, 0).unwrap();
    assert!(old == noise("movie", 20 * MIB));
    assert_eq!(frames.count(), 2999);

    let share =
        format!("{} --home $top/homes/admin share $top/reel --name reel", crate::common::BINARY);
    let script = format!(
        "top=$PWD; cd mnt/shot; echo later > $top/reel/shot/later; {share} > /dev/null
        until test -e later; do sleep 0.05; done; cat later; basename $(/bin/pwd -P)"
    );
    assert_eq!(shell(&cluster, &script), "later\nshot\n");
}

#[test]
fn no_open_goes_back_a_version_and_none_mixes_two() {
    const TAKES: u8 = 25;
    let cluster = Cluster::with(1, 1);
    let shoot = |take: u8| {
        for name in ["a/f", "b/f"] {
            write(cluster.path("next"), vec![take; MIB + usize::from(take)]);
            fs::rename(cluster.path("next"), cluster.path("reel").join(name)).unwrap();
        }
        write(cluster.path(format!("reel/v{take}/f")), vec![take; MIB + usize::from(take)]);
        publish(&cluster, &format!("ln -sfn v{take} latest"));
    };
    shell(&cluster, "mkdir -p reel/a reel/b");
    shoot(0);
    cluster.admin().ok("mirror add reel --to peer-1");
    let _mount = mount(&cluster, &grant_following(&cluster, "--reads 100k"));
    let (top, has_failed) = (cluster.path("mnt"), AtomicBool::new(false));
    let read = || {
        let mut newest = 0;
        for name in ["a/f", "latest/f", "b/f"].iter().cycle() {
            let bytes = fs::read(top.join(name)).unwrap();
            assert!(bytes[0] >= newest && bytes == vec![bytes[0]; MIB + usize::from(bytes[0])]);
            newest = bytes[0];
            if newest == TAKES || has_failed.load(Ordering::Relaxed) {
                return;
            }
        }
    };
    std::thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(read)));
        let shooting = std::panic::AssertUnwindSafe(|| (1..=TAKES).for_each(shoot));
        has_failed.store(std::panic::catch_unwind(shooting).is_err(), Ordering::Relaxed);
    });
    assert!(!has_failed.into_inner());
}

#[test]
fn a_version_costs_a_mount_only_what_it_uses_of_the_changes() {
    let cluster = Cluster::new();
    (0..30).for_each(|shot| write(cluster.path(format!("reel/sh{shot}/f")), "frame"));
    cluster.share(&[("movie", 10 * MIB)]);
    let cap = grant_following(&cluster, "--reads 1000");
    let _mount = mount(&cluster, &cap);
    let inode = || cluster.path("mnt/movie").metadata().unwrap().ino();
    assert_true_copy(&cluster, "mnt");
    let (before, number) = (served(&cluster, &cap), inode());
    for take in 0..5 {
        publish(&cluster, &format!("echo {take} > sh7/f"));
    }
    assert_eq!(served(&cluster, &cap), before);

    publish(&cluster, "mkdir last");
    await_name(&cluster, "mnt/last");
    assert_true_copy(&cluster, "mnt");
    assert_eq!(inode(), number);
    let cost = served(&cluster, &cap) - before;
    assert!(cost <= 6, "three listings, a file and two look-ups, not {cost}");
}

/// Publishes changes to `sh020` and beside the frames, and plays `script` on a mount after each.
fn assert_others_versions_are_free(paths: &str, script: &str) {
    let cluster = Cluster::new();
    let frames = Vec::from_iter((1..=6).map(|it| format!("sh010/plate/p.{it}.png")));
    cluster.share(&Vec::from_iter(frames.iter().map(|it| (it.as_str(), 60_000))));
    let cap = grant_following(&cluster, &format!("--reads 1000 {paths}"));
    // This grant's mount shows when the device has heard of a version.
    let all = grant_following(&cluster, "--reads 1000");
    let _mounts =
        (mount(&cluster, &cap), cluster.agent(1).start(&format!("mount {all} all --foreground")));
    let play = || (shell(&cluster, script), cluster.agent(1).ok(&format!("ls {cap} sh010/plate")));
    let (first, before) = (play(), served(&cluster, &cap));
    for take in 0..4 {
        let beside = if paths.contains('@') { "sh010/plate" } else { "." };
        publish(&cluster, &format!("mkdir -p sh020/{take}; echo > {beside}/a{take}"));
        await_name(&cluster, &format!("all/sh020/{take}"));
        assert_eq!(play(), first);
    }
    assert_eq!(served(&cluster, &cap), before);

    publish(&cluster, "echo retake > sh010/plate/p.3.png");
    let frame = cluster.path("mnt/sh010/plate/p.3.png");
    eventually("the retake shows", || (fs::read(&frame).ok()? == b"retake\n").then_some(()));
    assert!(served(&cluster, &cap) > before);
}

const PLAY: &str = "cat $(seq -f mnt/sh010/plate/p.%g.png 6) | cksum";

#[test]
fn versions_that_change_only_other_paths_are_free_for_a_mount_that_lists() {
    assert_others_versions_are_free("--path sh010", &format!("ls -lR mnt/sh010; ls mnt; {PLAY}"));
}

#[test]
fn nor_one_that_only_opens_its_files() {
    assert_others_versions_are_free("--path sh010", PLAY);
}

#[test]
fn nor_one_that_has_some_frames_of_a_folder_that_changes() {
    let script = format!("ls mnt/sh010/plate; {PLAY}");
    assert_others_versions_are_free("--path sh010/plate/p.%d.png@1-6", &script);
}

#[test]
fn a_following_mount_shows_nothing_outside_its_paths_and_ends_at_a_revocation() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/f", 10), ("sh020/f", 10)]);
    let cap = grant_following(&cluster, "--reads 100 --path sh010");
    let _mount = mount(&cluster, &cap);
    publish(&cluster, "mkdir sh030; ln -s ../sh020 sh010/peek; echo new > sh010/g");
    await_name(&cluster, "mnt/sh010/g");
    assert_eq!(shell(&cluster, "ls mnt; cat mnt/sh010/g"), "sh010\nnew\n");
    assert!(!cluster.path("mnt/sh010/peek/f").exists());

    cluster.admin().ok(&format!("revoke {cap} --wait"));
    publish(&cluster, "echo secret > sh010/h");
    eventually("the mount knows", || fs::read(cluster.path("mnt/sh010/g")).err());
    assert!(!cluster.path("mnt/sh010/h").exists());
}

#[test]
fn a_watched_copy_is_a_true_copy_of_each_version() {
    let cluster = Cluster::new();
    share_show(&cluster);
    let cap = grant_following(&cluster, "--reads 10k");
    let mut watching = watch(&cluster, &format!("{cap} out --delete"));
    await_line(&cluster, "version 1:");
    for change in WEEK {
        await_line(&cluster, &format!("version {}:", publish(&cluster, change)));
        assert_true_copy(&cluster, "out");
    }
    for further_name_or_moved in ["version 2:", "version 5:"] {
        assert!(await_line(&cluster, further_name_or_moved).contains("fetched 0 B"));
    }
    assert!(watching.stop());

    let mut watching = watch(&cluster, &format!("{cap} out"));
    assert!(await_line(&cluster, "version 7:").contains("fetched 0 B"));
    cluster.admin().ok(&format!("revoke {cap}"));
    assert_eq!(eventually("it ends", || watching.exit_code()), 4);
    assert!(
        cluster
            .agent(1)
            .refused(2, &format!("get {} out --watch", cluster.grant(9)))
            .contains("--follow")
    );
}

#[test]
fn a_version_costs_a_watched_copy_what_changed_and_deletes_nothing_unasked() {
    let cluster = Cluster::new();
    (0..30).for_each(|shot| write(cluster.path(format!("reel/sq/sh{shot}/f")), "frame"));
    cluster.share(&[("sq/sh7/g", 10)]);
    let cap = grant_following(&cluster, "--reads 1000");
    let _watching = watch(&cluster, &format!("{cap} out"));
    await_line(&cluster, "version 1:");
    let before = served(&cluster, &cap);
    publish(&cluster, "echo retake > sq/sh7/f; rm -r sq/sh8");
    assert!(await_line(&cluster, "version 2:").contains("1 file, 7 B"));
    assert_eq!(served(&cluster, &cap) - before, 4, "three listings and the file");
    assert_eq!(shell(&cluster, "cat out/sq/sh7/f out/sq/sh8/f"), "retake\nframe");
}

#[test]
fn a_watched_copy_fetches_a_renamed_file_only_if_its_own_was_altered() {
    let cluster = Cluster::new();
    cluster.share(&[("sh1/movie", 3 * MIB), ("sh1/altered", 10), ("sh1/empty", 0)]);
    let _watching =
        watch(&cluster, &format!("{} out --delete", grant_following(&cluster, "--reads 99")));
    await_line(&cluster, "version 1:");
    write(cluster.path("out/sh1/altered"), "0123456789");
    publish(&cluster, "mv sh1 sh2; cp sh2/movie again");
    assert!(await_line(&cluster, "version 2:").contains("fetched 10 B; deleted 2 names"));
    assert_eq!(shell(&cluster, "ls out/sh1; cat out/sh1/altered"), "altered\n0123456789");
    shell(&cluster, "rm -r out/sh1; touch -r reel out");
    assert_true_copy(&cluster, "out");
}

#[test]
fn a_watched_copy_outlasts_an_empty_count_and_a_file_that_is_overwritten_and_changed_back() {
    let cluster = Cluster::new();
    cluster.share(&[("a/first", 10), ("a/movie", 2 * MIB)]);
    let cap = grant_following(&cluster, "--reads 8");
    let _watching = watch(&cluster, &format!("{cap} out --path a"));
    await_line(&cluster, "version 1:");
    shell(&cluster, "cp -a reel monday");
    write(cluster.path("reel/a/movie"), noise("recut", 9 * MIB));
    publish(&cluster, "echo changed > a/first; : > b");
    await_line(&cluster, "version 2 is not complete yet");
    assert!(fs::read(cluster.path("out/a/movie")).unwrap() == noise("a/movie", 2 * MIB));
    // Enough for the first file but not the movie. What has arrived must not be taken for Monday's.
    cluster.admin().ok(&format!("top-up {cap} --reads 5"));
    eventually("the first file is new", || {
        (fs::read(cluster.path("out/a/first")).unwrap() == b"changed\n").then_some(())
    });

    publish(&cluster, "rm b; cp -a ../monday/* .");
    cluster.admin().ok(&format!("top-up {cap} --reads 100"));
    await_line(&cluster, "version 3:");
    assert_true_copy(&cluster, "out");
}

#[test]
fn a_following_capabilitys_download_resumes_in_the_next_version() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 10 * MIB)]);
    let (cap, agent) = (grant_following(&cluster, "--reads 7"), cluster.agent(1));
    agent.refused(5, &format!("get {cap} out"));
    publish(&cluster, ": > other");
    cluster.admin().ok(&format!("top-up {cap} --reads 5"));
    assert_eq!(agent.json(&format!("get {cap} out"))["bytes_fetched"], 4 * MIB);
    assert_true_copy(&cluster, "out");
}

#[test]
fn deleting_takes_only_what_the_capability_and_the_paths_cover() {
    let cluster = Cluster::new();
    cluster.share(&[
        ("sq1/sh1/f", 1),
        ("sq2/sh1/f", 1),
        ("sq2/sh1/cut/f", 1),
        ("sq2/sh2/f", 1),
        ("p.9.exr", 1),
        ("p.1.exr", 1),
        ("p.2.exr", 1),
    ]);
    let agent = cluster.agent(1);
    agent.ok(&format!("get {} out", cluster.grant(100)));
    let cap =
        grant_following(&cluster, "--reads 100 --path sq1/sh1 --path sq2/sh1 --path p.%d.exr@1-5");
    publish(&cluster, "rm -r sq1 sq2/sh1/cut sq2/sh2 p.2.exr p.9.exr");
    shell(
        &cluster,
        r#"mkdir mine; : > mine/f; cd out; : > notes; : > sq1/notes
        cd sq2/sh1; ln -s ../../../mine link; mkdir -p x/y; ln -s $PWD/link x/y/z; : > "$(printf '\351')""#,
    );
    let names = || shell(&cluster, "find mine out ! -type d | LC_ALL=C sort | tr -cd '\\0-~'");
    let before = names();
    let told = agent.run(&format!("get {cap} out --delete --dry-run")).stderr;
    assert!(told.contains("would delete `sq2/sh1/cut`") && told.lines().count() == 2, "{told}");
    agent.refused(3, &format!("get {cap} out --delete --path sq2/sh1/x"));
    assert!(agent.refused(2, &format!("get {cap} homes --delete")).contains("own data"));
    assert_eq!(names(), before);

    let deleted = |paths| agent.json(&format!("get {cap} out --delete{paths}"))["deleted"].take();
    assert_eq!(deleted(" --path sq2"), serde_json::json!(["sq2/sh1/cut"]));
    assert_eq!(deleted(""), serde_json::json!(["p.2.exr"]));
    assert_eq!(names(), before.replace("out/p.2.exr\n", "").replace("out/sq2/sh1/cut/f\n", ""));
}

#[test]
fn nothing_is_deleted_unless_every_file_has_arrived() {
    let cluster = Cluster::new();
    cluster.share(&[("old name", 3 * MIB)]);
    let agent = cluster.agent(1);
    agent.ok(&format!("get {} out", cluster.grant(100)));
    publish(&cluster, "mv 'old name' 'new name'; echo more >> 'new name'");
    agent.refused(5, &format!("get {} out --delete", cluster.grant(2)));
    assert!(cluster.path("out/old name").exists());
    publish(&cluster, "mv 'new name' 'last name'");
    agent.ok(&format!("get {} out --delete", cluster.grant(100)));
    assert_true_copy(&cluster, "out");
}
