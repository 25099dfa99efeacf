//! What a share leaves out stays out, until an owner says otherwise.

use std::fs;

use countdown_client::Client;
use countdown_content::Library;
use countdown_publishing::{Excludes, ShareOptions, Sharing};

use crate::common::{BINARY, Cluster, Process, eventually, write};
use crate::folder_in_use::names;
use crate::reverts::assert_conflict;
use crate::true_copies::shell;
use crate::watching::{WATCH, await_bytes, await_note, finish, half_written};

const SHARE: &str = "share reel --name reel";

/// A share of `good`, in whose folder two secrets have appeared since.
fn with_secrets() -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("good", 9)]);
    shell(&cluster, "cd reel && touch a.key budget");
    cluster
}

/// Has a watch publish a new file, and returns the other names in that version.
fn after_next_version(cluster: &Cluster, marker: &str) -> String {
    write(cluster.path("reel").join(marker), "");
    let listed = || Some(names(cluster, "")).filter(|names| names.contains(marker));
    let listed = eventually(marker, listed);
    listed.split(' ').filter(|name| !name.starts_with(['~', '.'])).collect::<Vec<_>>().join(" ")
}

#[test]
fn excludes_add_up_and_end_one_at_a_time() {
    let cluster = with_secrets();
    let share = |options: &str| {
        cluster.admin().ok(format!("{SHARE} {options}").trim_end());
        names(&cluster, "")
    };
    assert_eq!(share("--exclude budget"), "a.key good");
    assert_eq!([share("--exclude *.key --allow-shrink"), share("")], ["good", "good"]);
    assert!(cluster.admin().refused(2, &format!("{SHARE} --unexclude a.key")).contains("`*.key`"));
    assert!(cluster.admin().refused(2, &format!("{SHARE} --exclude=")).contains("--unexclude"));
    cluster.admin().refused(2, &format!("{SHARE} --exclude !budget"));
    assert_eq!([share("--unexclude *.key"), share("")], ["a.key good", "a.key good"]);
}

#[test]
fn another_owner_leaves_out_the_same() {
    let cluster = with_secrets();
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    write(cluster.path("reel/.countdownignore"), "*.key\n");
    admin.ok(&format!("{SHARE} --exclude budget"));
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy && rm copy/.countdownignore");
    cluster.stop("admin");
    let told = other.refused(2, "share copy --name reel --allow-revert");
    assert!(told.contains("another `.countdownignore`"), "{told}");
    cluster.restart("admin");
    let told = other.refused(2, "share copy --name reel --allow-revert");
    assert!(told.contains("no longer leaves out `a.key`"), "{told}");
    shell(&cluster, "cp reel/.countdownignore copy");
    other.ok("share copy --name reel");
    assert_eq!(names(&cluster, ""), ".countdownignore good");
}

#[test]
fn a_receiver_and_a_job_obey_an_ignore_file_that_their_device_has_never_seen() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 9)]);
    let admin = cluster.admin();
    admin.ok("receive reel");
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy; echo '*.tmp' > copy/.countdownignore; echo 1 > frame");
    cluster.device("peer-1").ok("share copy --name reel");
    let cap = admin.ok("grant reel --to agent-1 --writes 9");
    cluster.agent(1).ok(&format!("put {cap} frame --path sh/1"));
    shell(&cluster, "mkdir -p job/sh; echo 2 | tee job/sh/2 job/sh/log.tmp");
    admin.ok("share job --name reel --path sh");
    assert_eq!(names(&cluster, "sh"), "1 2");
}

#[test]
fn a_new_exclude_applies_beyond_the_paths_that_are_shared() {
    let cluster = Cluster::new();
    cluster.share(&[("a/plate", 9), ("b/plate", 9), ("b/c/budget", 9)]);
    cluster.admin().ok(&format!("{SHARE} --path a --exclude budget"));
    assert_eq!([names(&cluster, "b"), names(&cluster, "b/c")], ["c/ plate", ""]);
}

#[test]
fn a_running_watch_obeys_later_excludes_and_their_end() {
    let cluster = with_secrets();
    write(cluster.path("reel/cache/old"), "");
    let _watch = cluster.admin().start(&format!("{SHARE} --watch --exclude cache"));
    cluster.admin().ok(&format!("{SHARE} --exclude budget"));
    write(cluster.path("reel/budget"), "changed");
    assert_eq!(after_next_version(&cluster, "~1"), "a.key good");

    cluster.admin().ok(&format!("{SHARE} --unexclude cache"));
    write(cluster.path("reel/cache/new"), "");
    eventually("the folder is watched", || (names(&cluster, "cache") == "new old").then_some(()));
}

#[test]
fn a_running_watch_obeys_another_owners_exclude() {
    let cluster = with_secrets();
    let _watch = cluster.admin().start(&format!("{SHARE} --watch"));
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy");
    cluster.device("peer-1").ok("share copy --name reel --exclude budget");
    assert_eq!(after_next_version(&cluster, "~1"), "a.key good");
}

#[test]
fn an_ignore_file_that_is_rewritten_slowly_exposes_nothing() {
    let cluster = with_secrets();
    let rewrite = |text| write(cluster.path("reel/.countdownignore"), text);
    rewrite("budget\n*.key\n*.pem\n");
    let _watch = cluster.admin().start(&format!("{SHARE} --watch --allow-exposure"));
    rewrite("");
    assert_eq!(after_next_version(&cluster, "~1"), "good");
    rewrite("budget\n");
    write(cluster.path("reel/made-meanwhile.pem"), "");
    assert_eq!(after_next_version(&cluster, "~2"), "good");

    let told = cluster.admin().refused(2, SHARE);
    assert!(told.contains("`a.key`, `made-meanwhile.pem`"), "{told}");
    rewrite("budget\n*.pem\n");
    cluster.admin().ok(&format!("{SHARE} --allow-exposure --skip-unshareable"));
    assert_eq!(after_next_version(&cluster, "~3"), "a.key good");
}

#[test]
fn the_excludes_that_release_0_3_kept_in_a_home_pass_to_the_share() {
    let cluster = with_secrets();
    let remembered = cluster.path("homes/admin/excludes-reel.json");
    write(&remembered, r#"{"format": 1, "patterns": ["*.{key,pem}"]}"#);
    cluster.admin().ok(&format!("{SHARE} --exclude budget"));
    assert_eq!(names(&cluster, ""), "good");
    fs::remove_file(remembered).unwrap();
    cluster.admin().ok(SHARE);
    assert_eq!(names(&cluster, ""), "good");
}

#[test]
fn two_hundred_thousand_patterns_fit_in_a_gigabyte() {
    let cluster = with_secrets();
    let patterns = (0..200_000).map(|shot| format!("sh{shot:06}/**/*.tmp[0-9]\n"));
    write(cluster.path("reel/.countdownignore"), patterns.collect::<String>() + "budget\n");
    shell(&cluster, "mkdir reel/sh199999 && touch reel/sh199999/a.tmp1 reel/sh199999/plate");
    // Each thread's stack counts as data, so their number must not depend on the machine.
    let limited = "ulimit -d 1000000 && RAYON_NUM_THREADS=2 TOKIO_WORKER_THREADS=2";
    shell(&cluster, &format!("{limited} {BINARY} --home homes/admin {SHARE}"));
    assert_eq!(names(&cluster, ""), ".countdownignore a.key good sh199999/");
    assert_eq!(names(&cluster, "sh199999"), "plate");
}

#[test]
fn no_path_leads_a_devices_key_into_a_version() {
    let cluster = Cluster::new();
    cluster.share(&[("good", 9), ("tls/device.key", 9)]);
    cluster.stop("admin");
    shell(
        &cluster,
        "mv homes/admin reel/home && ln -s ../reel/home homes/admin
        mv reel/home/library library && ln -s $PWD/library reel/home/library",
    );
    let (admin, skip) = (cluster.admin(), format!("{SHARE} --skip-unshareable"));
    assert!(admin.refused(2, &skip).contains("this device's own data"));

    shell(&cluster, "cd reel && ln home/device.key linked && cp home/device.key copied");
    shell(&cluster, "cp homes/agent-1/device.key reel");
    let told = admin.refused(2, &format!("{SHARE} --exclude /home"));
    assert_eq!(told.matches("private key\n").count(), 3, "{told}");
    assert_eq!(admin.json(&format!("{skip} --exclude /home"))["files"], 2);
}

#[test]
fn an_exclude_that_an_exception_undid_can_be_given_again() {
    let cluster = with_secrets();
    for options in ["--exclude a.key", "--exclude !*.key --allow-exposure", "--exclude a.key"] {
        cluster.admin().ok(&format!("{SHARE} {options}"));
    }
    assert_eq!(names(&cluster, ""), "budget good");
}

#[test]
fn a_pattern_that_is_typed_as_a_shell_completes_it_does_not_pass_in_silence() {
    let cluster = with_secrets();
    let (admin, whole) = (cluster.admin(), cluster.path("reel/budget"));
    for typed in ["./budget", "reel/budget", whole.to_str().unwrap()] {
        assert!(admin.refused(2, &format!("{SHARE} --exclude {typed}")).contains("write"));
    }
    write(cluster.path("reel/.countdownignore"), "./budget\n");
    let ran = admin.run(&format!("{SHARE} --exclude /a.key --exclude bids/a"));
    assert!(ran.code == 0 && ran.stderr.contains("no `bids`"), "{ran:?}");
    assert_eq!(names(&cluster, ""), ".countdownignore good");
}

#[test]
fn a_pattern_that_leads_through_a_link_is_refused_with_the_one_that_works() {
    let cluster = with_secrets();
    shell(
        &cluster,
        "cd reel && mkdir -p v3/bids && touch v3/comp && ln -s v3 latest && ln -s /tmp out",
    );
    let told = cluster.admin().refused(2, &format!("{SHARE} --exclude /latest/bids/"));
    assert!(told.contains("write `/v3/bids/`"), "{told}");
    cluster.admin().ok(&format!("{SHARE} --exclude /v3/bids/ --exclude /latest --exclude /out/x"));
    assert_eq!(names(&cluster, "v3"), "comp");
}

#[test]
fn no_version_holds_what_a_line_names_through_a_link() {
    let cluster = with_secrets();
    shell(
        &cluster,
        "cd reel; mkdir -p sh1/v3/bids; touch sh1/v3/comp sh1/v3/bids/a.pdf; ln -s v3 sh1/latest
        ln -s sh1 shot; ln -s $PWD/sh1/v3 whole; ln -s . sh1/loop",
    );
    let (admin, ignore) = (cluster.admin(), cluster.path("reel/.countdownignore"));
    for (line, real) in [
        ("/sh1/latest/bids", "/sh1/v3/bids"),
        ("sh[0-9]/lat*/bids/", "/sh1/v3/bids"),
        ("**/latest/bids", "/sh1/v3/bids"),
        ("./shot/latest/**/*.pdf", "/sh1/v3/bids/a.pdf"),
        ("/whole/bids", "/sh1/v3/bids"),
        ("*.exr\n!sh1/v3/**\n!*/\nsh1/latest/bids", "/sh1/v3/bids"),
    ] {
        write(&ignore, line);
        assert!(admin.refused(2, SHARE).contains(&format!("`{real}`")), "{line}");
    }
    assert_eq!(names(&cluster, ""), "good");
    write(&ignore, "/sh1/latest/bids\n/sh1/v3/bids\n");
    admin.ok(SHARE);
    assert_eq!(names(&cluster, "sh1/v3"), "comp");

    // The link and the file come by themselves, and the line is older than both.
    shell(&cluster, "cd reel/sh1; mkdir v4; ln -sfn v4 latest");
    admin.ok(SHARE);
    write(cluster.path("reel/sh1/v4/bids"), "");
    assert!(admin.refused(2, &format!("{SHARE} --path sh1/v4")).contains("`/sh1/v4/bids`"));
    write(&ignore, "/sh1/v3/bids\n");
    admin.refused(2, SHARE);
    admin.ok(&format!("{SHARE} --allow-exposure"));
    assert_eq!(names(&cluster, "sh1/v4"), "bids");
}

#[test]
fn a_link_counts_for_a_line_before_it_is_published() {
    let cluster = with_secrets();
    shell(&cluster, "cd reel; mkdir v3; ln -s v3 latest; echo /latest/bids > .countdownignore");
    cluster.admin().ok(SHARE);
    shell(&cluster, "cd reel; mkdir v4; touch v4/bids; ln -sfn v4 latest");
    assert!(cluster.admin().refused(2, &format!("{SHARE} --path v4")).contains("`/v4/bids`"));
}

#[test]
fn a_pattern_for_a_folder_leaves_out_a_link_to_one_and_says_so() {
    let cluster = with_secrets();
    shell(&cluster, "cd reel; mkdir v3; ln -s v3 private; ln -s v3 latest; ln -s good note");
    cluster.admin().ok(SHARE);
    let ran = cluster.admin().run(&format!("{SHARE} --exclude private/ --exclude note/"));
    assert!(ran.code == 0 && ran.stderr.contains("left out `private`"), "{ran:?}");
    let listed = names(&cluster, "");
    assert!(listed.contains("latest") && listed.contains("note") && !listed.contains("private"));
}

#[test]
fn links_beside_ordinary_patterns_hold_nothing_up() {
    let cluster = with_secrets();
    shell(
        &cluster,
        "cd reel; mkdir -p sh1/cache lib old; touch sh1/cache/1 lib/a.tmp lib/kept; ln -s sh1 sh2
        ln -s ../lib sh1/ref; ln -s ../lib old/ref; ln -s lib mine; ln -s none dead; ln -s loop loop
        printf '%s\n' '/sh*/cache/' '/sh1/**/*.tmp' '/old/*' '/mine/kept' '!/lib/kept' /dead/x /loop/x \
            > .countdownignore",
    );
    cluster.admin().ok(SHARE);
    assert_eq!([names(&cluster, "lib"), names(&cluster, "old")], ["a.tmp kept", ""]);
    shell(&cluster, "cd reel; ln -s .. lib/top; echo '**/*/none' > .countdownignore");
    cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
}

#[test]
fn a_watch_withholds_what_a_link_has_led_a_line_to_until_an_owner_decides() {
    let cluster = with_secrets();
    let (admin, other, odd) = (cluster.admin(), cluster.device("peer-1"), "v[4] ");
    shell(&cluster, "cd reel; mkdir v3; touch v3/bids v3/comp; ln -s v3 latest");
    let mut watch = admin.start(WATCH);
    write(cluster.path("reel/.countdownignore"), "/latest/bids*\n");
    eventually("it is left out", || (names(&cluster, "v3") == "comp").then_some(()));
    shell(&cluster, &format!("cd reel; mkdir v4; ln -sfn v4 latest; touch 'v4/bids{odd}' v4/comp"));
    await_trouble(&cluster, "withholds `v3/bids`, `v4/bids");
    eventually("the rest arrives", || (names(&cluster, "v4") == "comp").then_some(()));
    assert!(watch.stop());

    // No link leads there any more, and the other owner has never seen one.
    shell(&cluster, "rm reel/latest; cp -a reel copy");
    admin.ok("owners reel --add peer-1");
    for told in [admin.refused(2, SHARE), other.refused(2, "share copy --name reel")] {
        assert!(told.contains("withholds `v3/bids`, `v4/bids"), "{told}");
    }
    admin.ok(&format!("{SHARE} --path good"));
    assert!(!admin.refused(2, &format!("{SHARE} --unexclude /v3/bids")).contains("v4"));
    admin.ok(&format!("{SHARE} --exclude /v*/bids*"));
    assert_eq!([names(&cluster, "v3"), names(&cluster, "v4")], ["comp", "comp"]);
    admin.ok(&format!("{SHARE} --unexclude /v*/bids*"));
    assert_eq!(names(&cluster, "v3"), "bids comp");
}

#[track_caller]
fn await_trouble(cluster: &Cluster, words: &str) {
    eventually(words, || cluster.admin().ok("shares").contains(words).then_some(()));
}

/// A watch of published plates, of a line that a stray link can lead to them, and of `/latest/bids`.
fn watch_with_links() -> (Cluster, Process) {
    let cluster = with_secrets();
    shell(
        &cluster,
        "cd reel; mkdir plates sh1 v3 v4; echo plate > plates/1; touch v3/comp; ln -s v3 latest
        printf '%s\n' '**/tmp/*' /latest/bids > .countdownignore",
    );
    let mut watch = cluster.admin().command(WATCH);
    let watch = Process::start(watch.stderr(fs::File::create(cluster.path("told")).unwrap()));
    (cluster, watch)
}

#[test]
fn a_stray_link_withdraws_nothing_whatever_line_is_added_beside_it() {
    let (cluster, _watch) = watch_with_links();
    shell(&cluster, "ln -s ../plates reel/sh1/tmp");
    await_trouble(&cluster, "had published `plates/1`");
    assert!(cluster.admin().refused(2, SHARE).contains("--allow-exposure"));
    cluster.admin().ok(&format!("{SHARE} --path good"));
    shell(&cluster, "echo '*.bak' >> reel/.countdownignore");
    after_next_version(&cluster, "~1");
    assert_eq!(names(&cluster, "plates"), "1");
    shell(&cluster, "rm reel/sh1/tmp");
    eventually("all is well", || (!cluster.admin().ok("shares").contains("watch")).then_some(()));
    write(cluster.path("reel/plates/1"), "retake");
    await_bytes(&cluster, "plates/1", "retake");

    shell(&cluster, "cd reel; ln -s ../plates sh1/tmp; echo '!/plates/*' >> .countdownignore");
    cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
}

#[test]
fn what_is_written_through_an_excluded_link_stays_out_and_what_was_published_stays_as_it_was() {
    let (cluster, mut watch) = watch_with_links();
    shell(&cluster, "ln -s ../plates reel/sh1/tmp");
    await_trouble(&cluster, "had published `plates/1`");
    shell(&cluster, "cd reel; echo a secret | tee latest/bids sh1/tmp/1 sh1/tmp/2");
    await_trouble(&cluster, "withholds `plates/1`, `plates/2`, `v3/bids`");
    shell(&cluster, "cd reel; ln -sfn v4 latest; rm sh1/tmp");
    after_next_version(&cluster, "~0");
    assert!(watch.stop());
    assert!(cluster.admin().refused(2, &format!("{SHARE} --path plates/1")).contains("withholds"));
    let _watch = cluster.admin().start(WATCH);
    after_next_version(&cluster, "~1");
    assert_eq!([names(&cluster, "plates"), names(&cluster, "v3")], ["1", "comp"]);
    let listed = cluster.agent(1).json(&format!("ls {} plates/1", cluster.grant(9)));
    assert!(listed.to_string().contains(r#""size":6"#), "{listed}");

    cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
    for path in ["plates/1", "plates/2", "v3/bids"] {
        await_bytes(&cluster, path, "a secret\n");
    }
    eventually("all is well", || (!cluster.admin().ok("shares").contains("watch")).then_some(()));
}

#[test]
fn a_withheld_change_holds_up_no_other_owner_whose_copy_lacks_it() {
    let (cluster, _watch) = watch_with_links();
    shell(&cluster, "cp -a reel copy; cd reel; ln -s ../plates sh1/tmp; echo secret > sh1/tmp/1");
    await_trouble(&cluster, "withholds `plates/1`");
    shell(&cluster, "rm reel/sh1/tmp");
    after_next_version(&cluster, "~1");
    let other = cluster.device("peer-1");
    cluster.admin().ok("owners reel --add peer-1");
    shell(&cluster, "echo retake > copy/v3/comp");
    other.ok("share copy --name reel");
    await_bytes(&cluster, "v3/comp", "retake\n");
    after_next_version(&cluster, "~2");
    shell(&cluster, "cp reel/plates/1 copy/plates");
    assert!(other.refused(2, "share copy --name reel").contains("withholds `plates/1`"));
}

#[test]
fn a_file_that_is_unfinished_when_its_link_moves_on_stays_out() {
    let (cluster, _watch) = watch_with_links();
    let bids = half_written(&cluster, "reel/latest/bids");
    after_next_version(&cluster, "~1");
    shell(&cluster, "ln -sfn v4 reel/latest");
    after_next_version(&cluster, "~2");
    finish(bids);
    after_next_version(&cluster, "~3");
    assert_eq!(names(&cluster, "v3"), "comp");
}

#[test]
fn a_watch_that_cannot_publish_remembers_where_a_link_led_even_if_it_is_killed() {
    let (cluster, mut watch) = watch_with_links();
    shell(&cluster, r"cd reel; echo secret > secret; touch $(printf 'bad\377')");
    await_note(&cluster, "not published yet");
    shell(&cluster, "mv reel/secret reel/latest/bids");
    let notes =
        || fs::read_to_string(cluster.path("told")).unwrap().matches("not published").count();
    let before = notes();
    eventually("a whole attempt has come since", || (notes() > before + 1).then_some(()));
    watch.kill();
    shell(&cluster, "cd reel; ln -sfn v4 latest; rm bad*");
    let _watch = cluster.admin().start(WATCH);
    after_next_version(&cluster, "~1");
    assert_eq!(names(&cluster, "v3"), "comp");
}

#[test]
fn a_watch_obeys_a_new_line_in_an_ignore_file_that_is_a_link() {
    let cluster = with_secrets();
    shell(
        &cluster,
        "seq 99 > reel/budget && echo '*.key' > list && ln -s $PWD/list reel/.countdownignore",
    );
    let _watch = cluster.admin().start(&format!("{SHARE} --watch"));
    shell(&cluster, "echo budget >> list");
    eventually("it is left out", || (names(&cluster, "") == "good").then_some(()));
}

/// A share that was published as release 0.3 did: it leaves out `budget`, and the group does not know.
fn with_a_rule_that_only_its_publisher_knew() -> Cluster {
    let cluster = Cluster::with(1, 1);
    shell(&cluster, "mkdir -p reel/shot && touch reel/good reel/budget");
    let (home, name) = (cluster.admin().home, "reel".parse().unwrap());
    let library = Library::open(home.join("library")).unwrap();
    let excludes = Some(Excludes::new("budget", &[], &[]).into());
    let options = ShareOptions { excludes, ..ShareOptions::default() };
    let version = Sharing::new(&library)
        .share_with(&name, cluster.path("reel"), &options, drop)
        .unwrap()
        .version;
    let publish = async { Client::open(&home).unwrap().publish(name.clone(), version).await };
    let id = tokio::runtime::Runtime::new().unwrap().block_on(publish).unwrap();
    library.bind(&name, version.root, id).unwrap();
    cluster
}

#[test]
fn what_an_earlier_release_left_out_is_named_and_later_work_is_not() {
    let cluster = with_a_rule_that_only_its_publisher_knew();
    let admin = cluster.admin();
    write(cluster.path("reel/shot/later"), "");
    admin.ok(&format!("{SHARE} --path shot"));
    assert!(admin.refused(2, SHARE).contains("left out `budget` on purpose"));
    admin.ok(&format!("{SHARE} --exclude budget"));
    shell(&cluster, "touch -d yesterday reel/old");
    admin.ok(SHARE);
    assert_eq!(names(&cluster, ""), "good old shot/");
}

#[test]
fn new_names_wait_until_every_owner_has_handed_in_its_excludes() {
    let cluster = with_a_rule_that_only_its_publisher_knew();
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "cp -a reel copy && rm copy/budget");
    other.ok("share copy --name reel");
    shell(&cluster, "touch copy/budget copy/new");
    assert!(other.refused(2, "share copy --name reel").contains("`budget`, `new` on purpose"));
    admin.ok(&format!("{SHARE} --exclude budget"));
    other.ok("share copy --name reel");
    assert_eq!(names(&cluster, ""), "good new shot/");
}

#[test]
fn an_exception_among_the_options_does_not_undo_a_line_of_the_ignore_file() {
    let cluster = with_secrets();
    shell(&cluster, "touch reel/b.key reel/c.pem");
    cluster.admin().ok(&format!("{SHARE} --exclude *.* --exclude !*.key --allow-exposure"));
    write(cluster.path("reel/.countdownignore"), "/a.key\n");
    let ran = cluster.admin().run(SHARE);
    assert!(ran.code == 0 && ran.stderr.contains("left out `a.key`"), "{ran:?}");
    assert_eq!(names(&cluster, ""), "b.key budget good");
}

#[test]
fn a_line_that_is_added_while_the_folder_is_read_is_obeyed() {
    let cluster = with_secrets();
    // The run takes this lock between reading its rules and reading the folder.
    let path = cluster.path("homes/admin/library/shares/reel/lock").canonicalize().unwrap();
    let lock = fs::File::open(&path).unwrap();
    lock.lock().unwrap();
    let mut share = Process::spawn(&mut cluster.admin().command(SHARE));
    // Only the run opens it for writing.
    let is_waiting = |it: &fs::DirEntry| {
        let is_for_writing = it.metadata().is_ok_and(|it| !it.permissions().readonly());
        is_for_writing && fs::read_link(it.path()).is_ok_and(|it| it == path)
    };
    let open = || fs::read_dir(format!("/proc/{}/fd", share.pid())).unwrap().flatten();
    eventually("it waits for the lock", || open().find(is_waiting));
    write(cluster.path("reel/.countdownignore"), "budget\n");
    drop(lock);
    assert_eq!(eventually("it ends", || share.exit_code()), 6);
    assert_eq!(names(&cluster, ""), "good");
}

#[test]
fn a_withheld_file_stays_out_under_a_new_name() {
    let (cluster, mut watch) = watch_with_links();
    shell(&cluster, "cd reel; mkdir latest/bids; echo secret | tee latest/bids/a latest/bids/b");
    await_trouble(&cluster, "withholds `v3/bids`");
    shell(&cluster, "ln -sfn v4 reel/latest");
    after_next_version(&cluster, "~1");
    shell(&cluster, "mv reel/v3 reel/old");
    await_trouble(&cluster, "withholds `old/bids`");
    assert_eq!(names(&cluster, "old"), "comp");
    assert!(watch.stop());
    shell(&cluster, "mv reel/old/bids/a reel/v4");
    assert!(cluster.admin().refused(2, &format!("{SHARE} --path v4")).contains("withholds `v4/a`"));
    cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
    assert_eq!([names(&cluster, "v4"), names(&cluster, "old/bids")], ["a", "b"]);
}

#[test]
fn what_is_left_out_stays_out_when_a_folder_above_it_is_renamed() {
    let cluster = with_secrets();
    shell(&cluster, "cd reel; mkdir -p sh/bids; echo plate > sh/plate; echo secret > sh/bids/a");
    cluster.admin().ok(&format!("{SHARE} --exclude /sh/bids"));
    shell(&cluster, "mv reel/sh reel/old");
    assert!(cluster.admin().refused(2, SHARE).contains("withholds `old/bids`"));
    let mut watch = cluster.admin().start(WATCH);
    await_trouble(&cluster, "withholds `old/bids`");
    assert_eq!(names(&cluster, "old"), "plate");
    assert!(watch.stop());
    cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
    assert_eq!(names(&cluster, "old"), "bids/ plate");
}

#[test]
fn so_does_a_copy_of_it() {
    let (cluster, _watch) = watch_with_links();
    shell(&cluster, "cd reel; mkdir latest/bids; echo secret > latest/bids/a");
    await_trouble(&cluster, "withholds `v3/bids`");
    shell(&cluster, "cd reel; cp v3/bids/a v4/copy; echo public > v4/notes");
    await_trouble(&cluster, "`v4/copy`");
    shell(&cluster, "rm -r reel/v3/bids");
    after_next_version(&cluster, "~1");
    assert_eq!(names(&cluster, "v4"), "notes");
}

#[test]
fn an_outdated_ignore_file_deletes_nothing_and_exposes_nothing() {
    for text in ["*.mov\n", "*.mov\n.countdownignore\n"] {
        let cluster = Cluster::with(1, 1);
        let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
        write(cluster.path("reel/.countdownignore"), text);
        cluster.share(&[("sh/1", 9), ("sh/2", 9)]);
        admin.ok("owners reel --add peer-1");
        shell(&cluster, "cp -a reel copy; rm reel/.countdownignore");
        shell(&cluster, "touch reel/sh/final.mov copy/sh/private.mov; echo 3 > copy/sh/3");
        admin.ok(&format!("{SHARE} --allow-exposure"));
        for paths in [" --path sh", ""] {
            other.ok(&format!("share copy --name reel{paths}"));
            assert_eq!(names(&cluster, "sh"), "1 2 3 final.mov");
        }
        if !text.contains("ignore") {
            shell(&cluster, "echo '*.tmp' >> copy/.countdownignore");
            assert_conflict(&other, "share copy --name reel --path sh", "`.countdownignore`");
        }
    }
}

#[test]
fn a_job_obeys_an_ignore_file_that_it_never_had_and_cannot_end_it() {
    let cluster = Cluster::with(0, 1);
    write(cluster.path("reel/.countdownignore"), "bid*\n");
    cluster.share(&[("plate", 9)]);
    for (job, options) in [("one", " --exclude !public.key --allow-exposure"), ("two", "")] {
        shell(&cluster, &format!("mkdir -p {job}/sh; touch {job}/sh/{job} {job}/sh/bid"));
        cluster.admin().ok(&format!("share {job} --name reel --path sh{options}"));
    }
    assert_eq!(names(&cluster, "sh"), "one two");
}

#[test]
fn a_jobs_own_ignore_file_holds_for_that_job_alone() {
    for text in ["*.mov\n*.bid\n", "*.mov\n"] {
        let cluster = Cluster::with(0, 1);
        write(cluster.path("reel/.countdownignore"), "*.bid\n");
        cluster.share(&[("cut/plate", 9), ("cut/a.bid", 9)]);
        write(cluster.path("job/.countdownignore"), text);
        shell(&cluster, "mkdir job/sh; touch job/sh/draft.mov job/sh/b.bid");
        for frame in ["1", "2"] {
            write(cluster.path("job/sh").join(frame), frame);
            cluster.admin().ok("share job --name reel --path sh");
        }
        write(cluster.path("reel/cut/final.mov"), "the cut");
        cluster.admin().ok(SHARE);
        assert_eq!([names(&cluster, "cut"), names(&cluster, "sh")], ["final.mov plate", "1 2"]);
    }
}

#[test]
fn patterns_can_be_ended_after_a_run_that_left_the_ignore_file_unread() {
    for (text, end) in [(".countdownignore\n*.mov\n", ": >"), ("*.mov\n", "rm")] {
        let cluster = Cluster::with(0, 1);
        write(cluster.path("reel/.countdownignore"), text);
        cluster.share(&[("cut/plate", 9), ("cut/final.mov", 9), ("sh/1", 9)]);
        shell(&cluster, &format!("{end} reel/.countdownignore; echo 2 > reel/sh/2"));
        cluster.admin().ok(&format!("{SHARE} --path sh"));
        assert_eq!(names(&cluster, "cut"), "plate");
        cluster.admin().ok(&format!("{SHARE} --allow-exposure"));
        assert_eq!(names(&cluster, "cut"), "final.mov plate");
    }
}
