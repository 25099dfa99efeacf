//! A reader of a share that changes gets nothing stale, and never two versions for one.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use countdown_client::Client;
use rustix::process::{Signal, kill_process};

use crate::common::{Cluster, MIB, Ran, eventually, noise, write};
use crate::mount::Unmounts;
use crate::true_copies::shell;

fn grant_following(cluster: &Cluster) -> String {
    cluster.admin().ok("grant reel --to agent-1 --reads 9k --follow")
}

/// A mirror keeps the old bytes.
pub fn mirrored(files: &[(&str, usize)]) -> Cluster {
    let cluster = Cluster::with(1, 1);
    cluster.share(files);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

pub fn publish(cluster: &Cluster, change: &str) {
    shell(cluster, &format!("cd reel; {change}"));
    cluster.admin().await_any_mirrors("share reel --name reel --allow-shrink");
}

#[track_caller]
pub fn await_name(cluster: &Cluster, path: &str) {
    eventually(path, || cluster.path(path).exists().then_some(()));
}

fn curl(cluster: &Cluster, words: &[&str]) -> Ran {
    Ran::of(cluster.command("curl").args(["-qsS", "--noproxy", "*"]).args(words), "")
}

/// The status of the reply.
fn status(cluster: &Cluster, words: &[&str]) -> String {
    let words = [&["-o", "body", "-w", "%{http_code}"], words].concat();
    String::from_utf8(curl(cluster, &words).stdout).unwrap()
}

#[test]
fn make_sees_what_was_edited_added_or_linked_before_its_last_run_and_published_after() {
    const RULES: &str = "all: edited joined linked kept
edited: $(FROM)/scene
\tcat $^ > $@
joined: $(sort $(wildcard $(FROM)/frames/*))
\tcat $^ > $@
linked: $(FROM)/latest/f
\tcat $^ > $@
kept: $(FROM)/kept
\tcat $^ >> $@
";
    for remounts in [false, true] {
        let cluster = Cluster::with(1, 1);
        shell(&cluster, "mkdir -p reel/frames reel/v1; cd reel; ln -s v1 latest");
        shell(&cluster, "cd reel; for f in scene frames/1 v1/f kept; do echo 1 > $f; done");
        cluster.share(&[]);
        cluster.admin().ok("mirror add reel --to peer-1");
        write(cluster.path("Makefile"), RULES);
        let cap = grant_following(&cluster);
        let mount = |folder| cluster.agent(1).start(&format!("mount {cap} {folder} --foreground"));
        let mut first = mount("mnt");
        let edit =
            "mkdir v2; ln -sfn v2 latest; for f in scene frames/2 v2/f; do echo 2 > $f; done";
        shell(&cluster, &format!("(cd reel; {edit}); make FROM=mnt"));
        if remounts {
            first.kill();
        }
        publish(&cluster, ": > published");

        let (from, _second) =
            if remounts { ("other", Some(mount("other"))) } else { ("mnt", None) };
        await_name(&cluster, &format!("{from}/published"));
        // `stat` may take half a second more, and a listing takes none.
        shell(&cluster, &format!("ls -R {from}; make FROM={from}; make --question FROM={from}"));
        assert_eq!(shell(&cluster, "cat edited joined linked kept"), "2\n1\n2\n2\n1\n");
    }
}

#[test]
fn unmount_fails_a_job_that_mixed_two_versions_and_no_other() {
    let cluster = mirrored(&[("scene", 9), ("texture", 9), ("notes", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    let jobs = [
        ("scene texture", "texture", false),
        ("scene", "scene", false),
        ("notes", "texture", true),
        ("scene", "texture", true),
        ("texture", "texture", true),
    ];
    for (take, (changed, read_later, is_one_version)) in jobs.into_iter().enumerate() {
        agent.ok(&format!("mount {cap} mnt"));
        shell(&cluster, "cat mnt/scene > /dev/null");
        publish(&cluster, &format!("for f in {changed} take{take}; do echo {take} > $f; done"));
        await_name(&cluster, &format!("mnt/take{take}"));
        shell(&cluster, &format!("cat mnt/{read_later} > /dev/null"));
        if is_one_version {
            agent.ok("unmount mnt --check");
        } else {
            assert!(agent.refused(7, "unmount mnt --check").contains("`scene` changed"));
        }
        assert_eq!(shell(&cluster, "ls mnt"), "");
    }
}

#[test]
fn unmount_fails_a_job_that_took_a_sequences_length_from_another_version() {
    let cluster = mirrored(&[("notes", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    let retake = "echo new | tee f.1 f.2 f.3";
    let jobs = [
        ("cat f.1", "echo new > f.1; rm f.2", "test ! -e f.2", 7),
        ("ls", retake, "cat f.1 f.2", 7),
        ("test ! -e f.3", retake, "cat f.1 f.2", 7),
        ("ls", retake, "cat *", 0),
        ("ls", "echo new > f.3", "cat f.1 f.2 f.3", 0),
        ("ls", "echo new | tee f.1 f.3 f.4", "cat f.1 f.2 f.3", 7),
        ("test ! -e f.3", retake, "cat f.1 f.2 f.3", 0),
        ("ls; test ! -e f.3", "echo new > f.3", "cat f.1 f.2", 0),
        ("ls; test ! -e g.1", "echo new | tee f.1 g.1", "cat f.1 f.2", 0),
        // Another program looks before the job reads on.
        ("ls", retake, "ls; cat f.1 f.2", 7),
        ("ls", "echo new | tee f.0 f.1 f.2", "ls; cat f.1 f.2", 7),
        ("test ! -e f.3", retake, "test -e f.3; cat f.1 f.2", 7),
        ("ls", retake, "ls; cat f.2 f.3", 0),
        ("ls", "echo new > f.1; rm f.2", "cat *", 0),
        ("ls; test ! -e f.3", "echo new > f.3", "ls; test -e f.3; cat f.1 f.2", 0),
        // The frames fit neither listing, so the job may have gone by the first.
        ("ls", retake, "ls; cat f.1", 7),
        ("ls", "echo new | tee f.1 f.2", "ls; cat f.1", 0),
        ("ls", "echo new > f.3", "ls; cat f.1", 0),
    ];
    for (shot, (before, change, after, code)) in ('a'..).zip(jobs) {
        publish(&cluster, &format!("mkdir {shot}; cd {shot}; echo old | tee f.1 f.2"));
        agent.ok(&format!("mount {cap} mnt"));
        shell(&cluster, &format!("cd mnt/{shot}; {before}"));
        publish(&cluster, &format!(": > after-{shot}; cd {shot}; {change}"));
        await_name(&cluster, &format!("mnt/after-{shot}"));
        shell(&cluster, &format!("cd mnt/{shot}; {after}"));
        assert_eq!(agent.run("unmount mnt --check").code, code, "{before}; {change}; {after}");
    }
}

#[test]
fn unmount_finds_the_end_of_frames_that_have_digits_after_their_number() {
    let cluster = mirrored(&[("notes", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    let jobs = [(".j2c", 3, 7), ("_v02.jp2", 3, 7), (".j2c", 5, 0)];
    for (shot, (end, sought, code)) in ('a'..).zip(jobs) {
        let (frames, sought) = (format!("f.1{end} f.2{end}"), format!("f.{sought}{end}"));
        publish(&cluster, &format!("mkdir {shot}; cd {shot}; echo old | tee {frames}"));
        agent.ok(&format!("mount {cap} mnt"));
        shell(&cluster, &format!("cd mnt/{shot}; test ! -e {sought}"));
        publish(
            &cluster,
            &format!(": > after-{shot}; cd {shot}; echo new | tee {frames} {sought}"),
        );
        await_name(&cluster, &format!("mnt/after-{shot}"));
        await_name(&cluster, &format!("mnt/{shot}/{sought}"));
        shell(&cluster, &format!("cd mnt/{shot}; cat {frames}"));
        assert_eq!(agent.run("unmount mnt --check").code, code, "{sought}");
    }
}

#[test]
fn unmount_finds_the_end_of_each_camera_and_of_frames_in_steps() {
    let cluster = mirrored(&[("notes", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    let cameras = "cam1.1 cam1.2 cam2.1 cam2.2";
    let jobs = [
        (cameras, "test ! -e cam1.3", "cam1.3"),
        (cameras, "ls", "cam1.3"),
        ("f.10 f.20", "test ! -e f.30", "f.30"),
        ("f.10 f.20", "test ! -e f.25", "f.25"),
    ];
    let codes = ('a'..).zip(jobs).map(|(shot, (frames, measure, added))| {
        publish(&cluster, &format!("mkdir {shot}; cd {shot}; echo old | tee {frames}"));
        agent.ok(&format!("mount {cap} mnt"));
        shell(&cluster, &format!("cd mnt/{shot}; {measure}"));
        publish(&cluster, &format!(": > after-{shot}; cd {shot}; echo new | tee {frames} {added}"));
        await_name(&cluster, &format!("mnt/after-{shot}"));
        await_name(&cluster, &format!("mnt/{shot}/{added}"));
        shell(&cluster, &format!("cd mnt/{shot}; ls; cat {frames}"));
        agent.run("unmount mnt --check").code
    });
    assert_eq!(Vec::from_iter(codes), [7, 7, 7, 0]);
}

#[test]
fn unmount_fails_a_job_whose_frames_ended_because_the_way_to_them_went() {
    let cluster = mirrored(&[("notes", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    let jobs = [
        ("cat wip/exr/f.1", "mv wip/exr wip/old", "test ! -e wip/exr/f.2", 7),
        ("cat wip/exr/f.1", "mv wip final", "test ! -e wip/exr/f.2", 7),
        ("cat latest/exr/f.1", "rm latest", "test ! -e latest/exr/f.2", 7),
        ("cat wip/exr/f.1 wip/exr/f.2", "mv wip final", "ls final", 0),
        ("cat wip/scene", "mv wip final", "test ! -e wip/scene", 0),
    ];
    for (shot, (before, change, after, code)) in ('a'..).zip(jobs) {
        let files = "ln -s wip latest; echo old | tee wip/scene wip/exr/f.1 wip/exr/f.2";
        publish(&cluster, &format!("mkdir -p {shot}/wip/exr; cd {shot}; {files}"));
        agent.ok(&format!("mount {cap} mnt"));
        shell(&cluster, &format!("cd mnt/{shot}; {before}"));
        publish(&cluster, &format!(": > after-{shot}; cd {shot}; {change}"));
        await_name(&cluster, &format!("mnt/after-{shot}"));
        // The kernel drops the names that it has one by one.
        shell(&cluster, &format!("cd mnt/{shot}; until {after}; do sleep 0.1; done"));
        assert_eq!(agent.run("unmount mnt --check").code, code, "{before}; {change}; {after}");
    }
}

#[test]
fn unmount_gives_its_true_verdict_while_the_publisher_sleeps() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("plate", 9)]);
    let (agent, cap) = (cluster.agent(1), grant_following(&cluster));
    let _mounts =
        ["mixed", "sound"].map(|it| agent.start(&format!("mount {cap} {it} --foreground")));
    shell(&cluster, "cat mixed/plate > /dev/null");
    crate::living::publish(&cluster, "echo two > plate; : > second");
    ["mixed/second", "sound/second"].into_iter().for_each(|it| await_name(&cluster, it));
    shell(&cluster, "cat mixed/plate sound/plate > /dev/null");
    crate::living::publish(&cluster, ": > third");
    // The device's mounts show no version before the newest that it has used.
    eventually("it has the version", || agent.ok(&format!("ls {cap}")).find("third"));
    cluster.pause("admin");
    std::thread::scope(|scope| {
        let check = |dir| {
            let mut unmount = agent.command(&format!("unmount {dir} --check"));
            scope.spawn(move || Ran::of(&mut unmount, "").code)
        };
        assert_eq!(["mixed", "sound"].map(check).map(|it| it.join().unwrap()), [7, 0]);
    });
}

#[test]
fn a_pinned_mount_and_gateway_stay_on_their_version_until_a_revocation() {
    let cluster = mirrored(&[("scene", 9), ("texture", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), grant_following(&cluster), Unmounts(&cluster, "mnt"));
    agent.ok(&format!("mount {cap} mnt --pin"));
    let gateway = agent.start(&format!("gateway {cap} --pin"));
    let url = |path| format!("{}{path}", gateway.first_line);
    assert_eq!(fs::read(cluster.path("mnt/scene")).unwrap(), noise("scene", 9));
    publish(&cluster, "echo 2 | tee scene texture new");
    eventually("others move on", || (agent.run(&format!("cat {cap} new")).code == 0).then_some(()));

    assert_eq!(shell(&cluster, "ls mnt"), "scene\ntexture\n");
    assert_eq!(fs::read(cluster.path("mnt/texture")).unwrap(), noise("texture", 9));
    assert_eq!(curl(&cluster, &["-r", "2-8", &url("texture")]).stdout, noise("texture", 9)[2..]);
    assert_eq!(status(&cluster, &[&url("new")]), "404");
    agent.ok("unmount mnt --check");
    cluster.admin().ok(&format!("revoke {cap}"));
    eventually("it is refused", || (status(&cluster, &[&url("texture")]) == "403").then_some(()));
}

#[test]
fn a_resumed_download_never_joins_two_versions() {
    let cluster = mirrored(&[("longer", 2 * MIB), ("shorter", 2 * MIB), ("same", 2 * MIB)]);
    let start = || cluster.agent(1).start(&format!("gateway {}", grant_following(&cluster)));
    let gateway = start();
    let url = |path: &str| format!("{}{path}", gateway.first_line);
    for name in ["longer", "shorter", "same"] {
        curl(&cluster, &["-r", "0-999", "-o", name, &url(name)]);
    }
    write(cluster.path("reel/longer"), noise("recut", 3 * MIB));
    publish(&cluster, "echo 2 | tee shorter new");
    eventually("it has moved on", || (status(&cluster, &[&url("new")]) == "200").then_some(()));

    assert_eq!(status(&cluster, &["-r", "1000-1999", &url("longer")]), "428");
    let restarted = start();
    for name in ["longer", "shorter"] {
        // Another reader's download must not make the old part look current.
        assert_eq!(status(&cluster, &[&url(name)]), "200");
        for base in [&gateway.first_line, &restarted.first_line] {
            assert_ne!(curl(&cluster, &["-C", "-", "-o", name, &format!("{base}{name}")]).code, 0);
            assert_eq!(fs::read(cluster.path(name)).unwrap(), noise(name, 2 * MIB)[..1000]);
        }
    }
    assert_eq!(curl(&cluster, &["-C", "-", "-o", "same", &url("same")]).code, 0);
    assert!(fs::read(cluster.path("same")).unwrap() == noise("same", 2 * MIB));
    let tag = format!("If-Range: \"{}\"", blake3::hash(&noise("recut", 3 * MIB)));
    for words in [&["-r", "0-999"][..], &["-r", "9-", "-H", &tag], &["-r9-", "-HIf-Match: *"]] {
        assert_eq!(status(&cluster, &[words, &[&url("longer")]].concat()), "206", "{words:?}");
    }
    let named = ["-r", "1000-1999", "-HCountdown-Version: 2", &url("longer")];
    assert_eq!(status(&cluster, &named), "206");
    // `aria2c -c` asks from the start before it resumes, and another program may have done so too.
    assert_eq!(status(&cluster, &["-r", "1000-1999", &url("longer")]), "428");
    assert_eq!(status(&cluster, &["-r", "1000-1999", &url("same")]), "206");
}

#[test]
fn a_new_gateway_resumes_no_download_but_its_devices() {
    let cluster = mirrored(&[("f", 2 * MIB), ("g", 2 * MIB)]);
    for (option, name) in [("", "f"), ("--pin", "g")] {
        let command = format!("gateway {} {option}", grant_following(&cluster));
        let gateway = cluster.agent(1).start(command.trim_end());
        let url = format!("{}{name}", gateway.first_line);
        assert_eq!(status(&cluster, &["--head", &url]), "200");
        assert_eq!(status(&cluster, &["-r", "1000-", &url]), "428", "{option}");
        assert_eq!(status(&cluster, &["-r", "0-999", &url]), "206");
        assert_eq!(status(&cluster, &["-r", "1000-", &url]), "206", "{option}");
    }
}

#[test]
fn a_part_from_an_earlier_gateway_is_resumed_only_if_the_file_is_the_same() {
    let cluster = mirrored(&[("changed", 2 * MIB), ("same", 2 * MIB)]);
    let start = || cluster.agent(1).start(&format!("gateway {}", grant_following(&cluster)));
    let earlier = start();
    for name in ["changed", "same"] {
        assert_eq!(status(&cluster, &[&format!("{}{name}", earlier.first_line)]), "200");
    }
    drop(earlier);
    fs::remove_dir_all(cluster.path("homes/agent-1/cache")).unwrap();
    write(cluster.path("reel/changed"), noise("recut", 2 * MIB));
    publish(&cluster, ":");
    let gateway = start();
    // aria2 asks from the start before it resumes, and with the others a second reader may have.
    for (agent, range) in [
        ("aria2/1.36.0", "1000-2097151"),
        ("curl/8.0.1", "1000-"),
        ("Wget/1.21.3", "1000-"),
        ("lftp/4.9.2", "1000-"),
        ("Axel/2.17.11 (Linux)", "1000-2097151"),
        ("another/1", "1000-"),
    ] {
        for name in ["changed", "same"] {
            let url = format!("{}{name}", gateway.first_line);
            assert_eq!(status(&cluster, &["-A", agent, &url]), "200");
            let expected = if name == "changed" { "428" } else { "206" };
            assert_eq!(status(&cluster, &["-A", agent, "-r", range, &url]), expected, "{agent}");
        }
    }
    let named =
        format!("{}changed?hash={}", gateway.first_line, blake3::hash(&noise("recut", 2 * MIB)));
    assert_eq!(status(&cluster, &["-A", "aria2/1.36.0", "-r", "1000-2097151", &named]), "206");
}

#[test]
fn the_gateway_of_a_pinned_capability_resumes_no_part_of_another_version() {
    let cluster = mirrored(&[("changed", 2 * MIB), ("same", 2 * MIB), ("unread", 2 * MIB)]);
    let start = || cluster.agent(1).start(&format!("gateway {}", cluster.grant(900)));
    let earlier = start();
    for name in ["changed", "same"] {
        curl(&cluster, &["-r", "0-999", "-o", name, &format!("{}{name}", earlier.first_line)]);
    }
    write(cluster.path("reel/changed"), noise("recut", 2 * MIB));
    publish(&cluster, ":");
    let gateway = start();
    let url = |name: &str| format!("{}{name}", gateway.first_line);
    let resume = |name, url: &str| curl(&cluster, &["-C", "-", "-o", name, url]).code;

    assert_ne!(resume("changed", &url("changed")), 0);
    assert_eq!(fs::read(cluster.path("changed")).unwrap(), noise("changed", 2 * MIB)[..1000]);
    assert_eq!(status(&cluster, &["-Aaria2/1.36.0", "-r1000-2097151", &url("changed")]), "428");
    for (name, base) in [("same", &gateway.first_line), ("changed", &earlier.first_line)] {
        assert_eq!(resume(name, &format!("{base}{name}")), 0, "{name}");
        assert!(fs::read(cluster.path(name)).unwrap() == noise(name, 2 * MIB), "{name}");
    }
    assert_eq!(status(&cluster, &["-Aanother/1", "-r1000-1999", &url("changed")]), "428");
    for words in [&["-ALavf/59", "-r1000-"][..], &["-r9-", "-HIf-Match: *"]] {
        assert_eq!(status(&cluster, &[words, &[&url("changed")]].concat()), "206", "{words:?}");
    }
    assert_eq!(status(&cluster, &["-r1000-", &url("unread")]), "206");

    // That range is a part too.
    publish(&cluster, "cp same unread");
    let later = start();
    assert_eq!(status(&cluster, &["-r2000-", &format!("{}unread", later.first_line)]), "428");
}

#[test]
fn if_unmodified_since_fails_for_a_file_that_changed_even_if_it_was_dated_back() {
    let cluster = mirrored(&[("f", 9), ("other", 9)]);
    publish(&cluster, "touch -d '2002-01-01 00:00:00.5 UTC' f");
    let gateway = cluster.agent(1).start(&format!("gateway {}", grant_following(&cluster)));
    let url = format!("{}f", gateway.first_line);
    let since = |date| {
        let header = format!("If-Unmodified-Since: {date} 00:00:00 GMT");
        status(&cluster, &["-r", "1-", "-H", &header, &url])
    };
    let [early, on_time, late] = ["Mon, 01 Jan 2001", "Tue, 01 Jan 2002", "Wed, 01 Jan 2003"];
    assert_eq!([early, on_time, late].map(since), ["412", "206", "206"]);
    for (year, statuses) in [(2001, ["412", "412", "428"]), (2003, ["412", "412", "206"])] {
        publish(&cluster, &format!("echo {year} > f; touch -d '{year}-01-01 UTC' f"));
        let has_arrived = || curl(&cluster, &[&url]).stdout == format!("{year}\n").as_bytes();
        eventually("it has moved on", || has_arrived().then_some(()));
        assert_eq!([early, on_time, late].map(since), statuses);
        let sent = curl(&cluster, &["-o", "body", "-w", "%header{last-modified}", &url]).stdout;
        let header = format!("If-Unmodified-Since: {}", String::from_utf8(sent).unwrap());
        assert_eq!(status(&cluster, &["-r", "1-", "-H", &header, &url]), "206", "{header}");
    }
}

#[test]
fn a_replaced_file_that_is_open_can_be_opened_again_through_its_descriptor() {
    let cluster = mirrored(&[("movie", 3 * MIB), ("gone", 3 * MIB)]);
    let _mount =
        cluster.agent(1).start(&format!("mount {} mnt --foreground", grant_following(&cluster)));
    let open = ["movie", "gone"].map(|name| (name, File::open(cluster.path("mnt").join(name))));
    publish(&cluster, "rm gone; echo 2 | tee movie new");
    await_name(&cluster, "mnt/new");
    for (name, file) in open {
        let file = file.unwrap();
        let cat =
            cluster.command("cat").arg("/dev/stdin").stdin(file.try_clone().unwrap()).output();
        assert!(cat.unwrap().stdout == noise(name, 3 * MIB), "{name}");
        assert_eq!(shell(&cluster, "cat mnt/movie; test ! -e mnt/gone"), "2\n");
        file.read_exact_at(&mut [0; 9], 0).unwrap();
    }
}

#[test]
fn a_program_that_reads_two_mounts_never_goes_back_a_version() {
    let cluster = mirrored(&[("f", 9)]);
    let mount = |n| {
        cluster.agent(1).start(&format!("mount {} mnt{n} --foreground", grant_following(&cluster)))
    };
    let (mounts, files) = ([0, 1].map(mount), [0, 1].map(|n| cluster.path(format!("mnt{n}/f"))));
    let take = |n: usize| fs::read(&files[n]).unwrap().len();
    for size in 10..30 {
        // So the second has yet to hear of the version when the program turns to it.
        let signal = |signal| kill_process(mounts[1].pid(), signal).unwrap();
        take(1);
        signal(Signal::STOP);
        write(cluster.path("next"), vec![0; size]);
        publish(&cluster, "mv ../next f");
        eventually("the first has moved on", || (take(0) == size).then_some(()));
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(take(1), size));
            std::thread::sleep(Duration::from_millis(20));
            signal(Signal::CONT);
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_with_no_home_never_goes_back_under_another_capability() {
    let cluster = mirrored(&[("f", 9)]);
    let client = Client::new(Client::open(&cluster.agent(1).home).unwrap().group().clone());
    let handles = [(); 2].map(|()| client.capability(grant_following(&cluster).parse().unwrap()));
    for take in 0..20 {
        let (before, other) = (handles[take % 2].fixed().await.unwrap(), &handles[1 - take % 2]);
        other.fixed().await.unwrap();
        let watch = async {
            let newer = before.newer().await.unwrap().version();
            assert_eq!(other.fixed().await.unwrap().version(), newer);
        };
        std::thread::scope(|scope| {
            scope.spawn(|| futures::executor::block_on(watch));
            publish(&cluster, &format!("echo {take} > f"));
        });
    }
}

#[test]
fn a_reader_stays_in_its_version_while_others_read_a_hundred_later_ones() {
    let cluster = Cluster::new();
    cluster.share(&[("plate", 9)]);
    let gateway = cluster.agent(1).start(&format!("gateway {}", grant_following(&cluster)));
    let url = |path: &str| format!("{}{path}", gateway.first_line);
    assert_eq!(status(&cluster, &[&url("?list")]), "200");
    for number in 0..100 {
        let name = format!("status-{number}");
        cluster.share(&[(&name, 1)]);
        eventually("it arrives", || (status(&cluster, &[&url(&name)]) == "200").then_some(()));
    }
    let in_first = |path| status(&cluster, &["-HCountdown-Version: 1", &url(path)]);
    assert_eq!([in_first("plate"), in_first("status-0")], ["200", "404"]);
}

#[test]
fn rclone_reads_on_in_its_version_after_another_has_listed_the_newest() {
    let cluster = mirrored(&[("cut", 100)]);
    let gateway = cluster.agent(1).start(&format!("gateway {}", grant_following(&cluster)));
    let url = |path: &str| format!("{}{path}", gateway.first_line);
    let ask =
        |words: &[&str]| status(&cluster, &[words, &["-Arclone/v1.60", &url("cut")]].concat());
    assert_eq!(ask(&["--head"]), "200");
    publish(&cluster, "echo more | tee -a cut new");
    eventually("it has moved on", || (status(&cluster, &[&url("new")]) == "200").then_some(()));
    assert_eq!(ask(&["--head"]), "200");
    assert_eq!(ask(&["-r0-134217727", "-HCountdown-Version: 1"]), "206");
}

#[test]
fn one_pass_pays_for_tiles_of_every_block() {
    const BLOCKS: usize = 1_200;
    let cluster = Cluster::new();
    shell(&cluster, &format!("mkdir reel; truncate -s {BLOCKS}M reel/map"));
    cluster.share(&[]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --passes 1");
    let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
    let map = File::open(cluster.path("mnt/map")).unwrap();
    for block in (0..BLOCKS).map(|step| step * 7 % BLOCKS) {
        for tile in (1..8).rev() {
            map.read_exact_at(&mut [0; 4096], (block * MIB + tile * MIB / 8) as u64).unwrap();
        }
    }
}

#[test]
fn a_tool_that_the_gateway_does_not_know_joins_no_versions_if_it_names_the_bytes() {
    let cluster = mirrored(&[("f", 9)]);
    let hash = blake3::hash(&fs::read(cluster.path("reel/f")).unwrap());
    let fetch = |words: &[&str]| {
        let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(9)));
        let url = format!("{}f?hash={hash}", gateway.first_line);
        curl(&cluster, &[&["-Aanother/1", "-of", &url], words].concat()).code
    };
    assert_eq!([fetch(&["-r0-3"]), fetch(&["-C-"])], [0, 0]);
    assert_eq!(fetch(&["-r0-3"]), 0);
    publish(&cluster, "echo overwritten > f");
    assert_ne!(fetch(&["-C-"]), 0, "two versions were joined");
}
