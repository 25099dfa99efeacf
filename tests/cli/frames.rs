//! Frame notations, as commands take them.

use std::fs;

use countdown_model::{Outcome, SharePath};
use rustix::fs::{Mode, OFlags};

use crate::common::{BINARY, Cluster, Process, Ran, eventually, skip, write};
use crate::true_copies::shell;

const NAMES: [&str; 10] = [
    "p.-001.exr",
    "p.0000.exr",
    "p.0001.exr",
    "p.0002.exr",
    "p.0005.exr",
    "t.0999.tx",
    "t.1001.tx",
    "t.1012.tx",
    "v#.txt",
    "v1.txt",
];

fn show() -> Cluster {
    let cluster = Cluster::with(1, 2);
    cluster.share(&NAMES.map(|name| (name, 10)));
    cluster
}

#[test]
fn grant_and_get_take_the_notations_of_the_trade() {
    let cluster = show();
    let (admin, agent, whole) = (cluster.admin(), cluster.agent(1), cluster.grant(1000));
    let cases: [(&str, &[usize]); 8] = [
        ("p.####.exr@1-2", &[2, 3]),
        ("p.%04d.exr@1-9x2", &[2, 4]),
        ("p.$F4.exr@0,2-3,7", &[1, 3]),
        ("p.%04d.exr@-1-0", &[0, 1]),
        ("p.%04d.exr", &[0, 1, 2, 3, 4]),
        ("p.####.exr", &[0, 1, 2, 3, 4]),
        ("t.<UDIM>.tx", &[6, 7]),
        // A file of that very name comes first.
        ("v#.txt", &[8]),
    ];
    for (case, (typed, expected)) in cases.into_iter().enumerate() {
        let expected: Vec<_> = expected.iter().map(|at| NAMES[*at]).collect();
        let cap = admin.ok(&format!("grant reel --to agent-1 --passes 1 --path {typed}"));
        assert_eq!(agent.ok(&format!("ls {cap}")), expected.join("\n"), "{typed}");

        agent.ok(&format!("get {whole} copy{case} --path {typed}"));
        let copied = fs::read_dir(cluster.path(format!("copy{case}"))).unwrap();
        let mut copied: Vec<_> = copied.map(|entry| entry.unwrap().file_name()).collect();
        copied.sort();
        assert_eq!(copied, expected, "{typed}");
    }
    for typed in ["q.####.exr", "p.####.exr@6-20x2"] {
        admin.refused(3, &format!("grant reel --to agent-1 --reads 9 --path {typed}"));
        agent.refused(3, &format!("get {whole} none --path {typed}"));
    }
    let noted = admin.run("grant reel --to agent-1 --reads 9 --path p.####.exr@-1-5x2").stderr;
    assert!(noted.contains("only 3 of the 4 frames"), "{noted}");
}

#[test]
fn a_whole_sequence_is_all_of_it_that_the_holder_has() {
    let cluster = show();
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    admin.ok("mirror add reel --to peer-1 --path p.####.exr");
    let cap = admin.ok("grant reel --to agent-1 --reads 99 --path p.%04d.exr@-1-1 t.1001.tx");
    let child = agent.ok(&format!("delegate {cap} --to agent-2 --reads 20 --path p.####.exr"));
    agent.refused(4, &format!("delegate {cap} --to agent-2 --reads 9 --path v#.txt"));
    cluster.stop("admin");
    cluster.agent(2).ok(&format!("get {child} copy"));
    assert_eq!(fs::read_dir(cluster.path("copy")).unwrap().count(), 3);
}

#[test]
fn share_looks_only_at_the_sequence_that_is_named() {
    let cluster = show();
    for name in ["p.0006.exr", "p.0007.exr", "other"] {
        write(cluster.path("reel").join(name), "new");
    }
    let files = |path| cluster.admin().json(&format!("share reel --name reel --path {path}"));
    assert_eq!(files("p.####.exr@3-9x2")["files"], NAMES.len() + 1);
    assert_eq!(files("p.####.exr")["files"], NAMES.len() + 2);
}

#[test]
fn ffmpeg_plays_all_of_a_mounted_cut_of_symbolic_links_or_fails() {
    let cluster = Cluster::new();
    shell(
        &cluster,
        "mkdir -p reel/beach reel/forest reel/cut; cd reel; ln -s forest latest
        for shot in beach forest; do
            ffmpeg -v error -f lavfi -i testsrc=s=64x64 -frames:v 8 $shot/p.%d.png
        done
        for n in $(seq 8); do
            ln -s ../beach/p.$n.png cut/f.$n.png; ln -s ../latest/p.$n.png cut/f.$((n + 8)).png
        done",
    );
    cluster.share(&[]);
    for (number, options) in
        ["1000", "10", "11", "12", "11 --follow", "1000 --follow"].iter().enumerate()
    {
        let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --reads {options}"));
        let _mount = cluster.agent(1).start(&format!("mount {cap} mnt{number} --foreground"));
        (1..=8).for_each(|it| _ = fs::read(cluster.path(format!("mnt{number}/cut/f.{it}.png"))));
        let line = format!("-xerror -i mnt{number}/cut/f.%d.png -f framecrc -");
        let ran = Ran::of(cluster.command("ffmpeg").args(line.split(' ')), "");
        let frames = ran.stdout.split(|byte| *byte == b'\n').filter(|it| it.starts_with(b"0,"));
        let played = (ran.code == 0).then(|| frames.count());
        assert_eq!(played, options.starts_with("1000").then_some(16), "{options}");
    }
}

#[test]
fn ffmpeg_fails_at_a_gateways_refusal_in_any_sequence_of_stills() {
    let cluster = Cluster::new();
    let ffmpeg = |line: String| {
        let mut ffmpeg = cluster.command("ffmpeg");
        let ran = Ran::of(ffmpeg.env_remove("http_proxy").arg("-xerror").args(line.split(' ')), "");
        (ran.code == 0).then_some(ran.stdout)
    };
    let small = "testsrc=s=64x64 -frames:v 20";
    let large = "nullsrc=s=1920x1080,geq=random(1)*255:128:128 -q:v 1 -frames:v 1";
    let wide = "testsrc=s=640x360 -frames:v 1";
    let inputs = [
        ("f%02d/beauty.png", small, 5),
        ("p.%02d.ras", small, 5),
        ("one.jpg", large, 1),
        ("one.exr", wide, 1),
    ];
    (1..=20).for_each(|it| fs::create_dir_all(cluster.path(format!("reel/f{it:02}"))).unwrap());
    for (name, source, _) in inputs {
        ffmpeg(format!("-f lavfi -i {source} reel/{name}")).unwrap();
    }
    cluster.share(&[]);
    for (name, _, too_few) in inputs {
        let digest = |from: &str| ffmpeg(format!("-i {from}{name} -f md5 -"));
        let with_count = |reads| {
            let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(reads)));
            digest(&gateway.first_line)
        };
        assert_eq!(with_count(too_few), None, "{name}");
        assert_eq!(with_count(21).unwrap(), digest("reel/").unwrap(), "{name}");
    }
}

#[test]
fn ffmpeg_fails_at_a_gateways_refusal_whatever_its_frames_end_in() {
    let cluster = Cluster::new();
    let names = "p.%02d.sxr p.exr.%02d p.%02d p.%02d.own p.%02d_left a.mov.%02d p.%02d.ts";
    let (names, format) = (Vec::from_iter(names.split(' ')), "-f image2 -c:v exr");
    let make =
        |name| format!("ffmpeg -v error -f lavfi -i testsrc=s=64x64:d=0.8 {format} reel/{name}");
    shell(&cluster, &format!("mkdir reel; {}", Vec::from_iter(names.iter().map(make)).join("; ")));
    cluster.share(&[]);
    let frames = |name, reads| {
        let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(reads)));
        let line = format!("-xerror {format} -i {}{name} -f framecrc -", gateway.first_line);
        let mut ffmpeg = cluster.command("ffmpeg");
        let ran = Ran::of(ffmpeg.env_remove("http_proxy").args(line.split(' ')), "");
        let lines = String::from_utf8(ran.stdout).unwrap();
        (ran.code == 0).then(|| lines.lines().filter(|line| !line.starts_with('#')).count())
    };
    for name in names {
        let made = [3, 6, 10, 21].map(|reads| frames(name, reads));
        assert_eq!(made, [None, None, None, Some(20)], "{name}");
    }
    // A file that is asked for by itself fails as it is opened, also without `-xerror`.
    cluster.share(&[("ep1.srt", 9), ("r1.pcm", 9)]);
    let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(9)));
    for (format, name) in [("srt", "ep1.srt"), ("s16le", "r1.pcm")] {
        write(cluster.path("reel").join(name), "overwritten");
        let line = format!("-f {format} -i {}{name} -c copy -map 0 -f null -", gateway.first_line);
        let mut ffmpeg = cluster.command("ffmpeg");
        assert_ne!(Ran::of(ffmpeg.env_remove("http_proxy").args(line.split(' ')), "").code, 0);
    }
}

/// ffmpeg skips a refused segment whatever it is told, so the manual sends playlists to a mount.
#[test]
fn the_check_of_a_mount_tells_of_a_segment_that_ffmpeg_skipped() {
    let cluster = Cluster::new();
    let make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64";
    let hls = "d=2 -c:v mpeg2video -g 5 -hls_time 0.2 -hls_list_size 0 reel/clip.m3u8";
    let dash = "d=6 -g 25 -seg_duration 1 reel/clip.mpd";
    shell(&cluster, &format!("mkdir reel; {make}:{hls}; {make}:{dash}"));
    cluster.share(&[]);
    for playlist in ["clip.m3u8", "clip.mpd"] {
        for (reads, code) in [(5, 5), (99, 0)] {
            let agent = cluster.agent(1);
            let _mount = agent.start(&format!("mount {} mnt --foreground", cluster.grant(reads)));
            // ffmpeg finds a DASH manifest's segments only from an absolute path.
            let mut ffmpeg = cluster.command("ffmpeg");
            ffmpeg.args(["-xerror", "-i"]).arg(cluster.path("mnt").join(playlist));
            let ran = Ran::of(ffmpeg.args("-c copy -y out.mkv".split(' ')), "");
            assert!(code != 0 || ran.code == 0, "{ran:?}");
            assert_eq!(agent.run("unmount mnt --check").code, code, "{playlist}");
        }
    }
}

#[test]
fn ffmpeg_does_not_start_late_at_a_gateway_if_its_first_frame_is_refused() {
    let cluster = Cluster::new();
    let make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64:d=0.8 -f image2 -c:v png";
    let folders = "for it in $(seq -w 20); do mkdir -p reel/$it; done";
    shell(&cluster, &format!("{folders}; {make} reel/%02d/a.ts; {make} reel/p.%02d.ts"));
    shell(&cluster, &format!("{make} reel/p.%02d.png"));
    cluster.share(&[]);
    shell(&cluster, "cd reel; cp 09/a.ts 01; cp p.09.ts p.01.ts; cp p.09.png p.01.png");
    let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(1000)));
    for name in ["%02d/a.ts", "p.%02d.ts", "p.%02d.png"] {
        let url = &gateway.first_line;
        let plays = |first: u32| {
            let input = format!("-f image2 -c:v png -start_number {first} -i {url}{name}");
            let mut ffmpeg = cluster.command("ffmpeg");
            ffmpeg.env_remove("http_proxy").args(format!("-xerror {input} -f null -").split(' '));
            Ran::of(&mut ffmpeg, "").code == 0
        };
        // The second is another process, which was refused nothing.
        assert_eq!([1, 2].map(plays), [false, true], "{name}");
        let line =
            format!("-f image2 -start_number 1 -show_entries stream=duration_ts {url}{name}");
        let ran =
            Ran::of(cluster.command("ffprobe").env_remove("http_proxy").args(line.split(' ')), "");
        let length = String::from_utf8_lossy(&ran.stdout);
        assert!(ran.code != 0 || length.contains("duration_ts=20"), "{name}: {length}");
    }
}

#[test]
fn ffmpeg_does_not_start_late_at_a_gateway_that_cannot_see_its_process() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::new();
    shell(
        &cluster,
        "mkdir reel; ffmpeg -v error -f lavfi -i testsrc=s=64x64:d=0.8 reel/p.%02d.png",
    );
    cluster.share(&[]);
    shell(&cluster, "cp reel/p.09.png reel/p.01.png");
    let mut apart = cluster.command("unshare");
    apart.args(["--pid", "--kill-child", "--mount-proc", BINARY, "--home", "homes/agent-1"]);
    let mut gateway = Process::start(apart.args(["gateway", &cluster.grant(1000)]));
    let plays = |first: u32| {
        let url = &gateway.first_line;
        let line = format!("-xerror -start_number {first} -i {url}p.%02d.png -f null -");
        Ran::of(cluster.command("ffmpeg").env_remove("http_proxy").args(line.split(' ')), "").code
            == 0
    };
    let played = [1, 2].map(plays);
    // `unshare` ignores a request to stop.
    gateway.kill();
    assert_eq!(played, [false, true]);
}

#[test]
fn a_player_that_probes_with_head_does_not_end_early_at_a_gateway() {
    const PLAYER: &str = r#"
import subprocess, sys, time
from urllib.request import HTTPError, ProxyHandler, Request, build_opener
def status(method, name):
    try:
        return build_opener(ProxyHandler({})).open(Request(sys.argv[1] + name, method=method)).status
    except HTTPError as error:
        return error.code
print(*(status("HEAD", f"{it}/a") for it in (1, 2, 3)))
subprocess.run(sys.argv[2:], check=True, stdout=subprocess.DEVNULL)
while status("GET", "spare") != 200:
    time.sleep(0.1)
print(status("GET", "1/a"), status("HEAD", "3/a"), status("GET", "1/a"))"#;
    let cluster = Cluster::new();
    cluster.share(&["1/a", "2/a", "3/a", "spare"].map(|it| (it, 9)));
    let cap = cluster.grant(2);
    let gateway = cluster.agent(1).start(&format!("gateway {cap}"));
    let top_up = [BINARY, "--home", "homes/admin", "top-up", &cap, "--reads", "99"];
    let ran = Ran::of(
        cluster.command("python3").args(["-c", PLAYER, &gateway.first_line]).args(top_up),
        "",
    );
    assert_eq!(String::from_utf8_lossy(&ran.stdout), "200 200 403\n403 200 200\n", "{ran:?}");
}

#[test]
fn ffmpeg_fails_at_a_replaced_frame_of_a_sequence_that_is_numbered_by_its_folders() {
    let cluster = Cluster::new();
    let make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64 -frames:v 20";
    let folders = "for it in $(seq -w 20); do mkdir -p reel/$it; done";
    shell(&cluster, &format!("{folders}; {make} reel/%02d/a.png; {make} reel/%02d/v2.png"));
    cluster.share(&[]);
    shell(&cluster, "for it in a v2; do cp reel/01/$it.png reel/09; done");
    let (agent, cap) = (cluster.agent(1), cluster.grant(1000));
    let gateway = agent.start(&format!("gateway {cap}"));
    let _mount = agent.start(&format!("mount {cap} mnt --foreground"));
    for from in ["mnt/", &gateway.first_line] {
        for name in ["a", "v2"] {
            let input = format!("{from}%02d/{name}.png");
            let mut ffmpeg = cluster.command("ffmpeg");
            ffmpeg.env_remove("http_proxy").args(["-xerror", "-i", &input, "-f", "null", "-"]);
            assert_ne!(Ran::of(&mut ffmpeg, "").code, 0, "a short clip of {input}");
        }
    }
    shell(&cluster, "cmp mnt/08/a.png reel/08/a.png");
}

#[test]
fn no_player_ends_early_on_a_mount_whatever_it_is_called() {
    let cluster = Cluster::new();
    let make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64 -frames:v 20 reel/%02d/a.png";
    let player = "ln -s $(command -v ffmpeg) player";
    shell(
        &cluster,
        &format!("for it in $(seq -w 20); do mkdir -p reel/$it; done; {make}; {player}"),
    );
    cluster.share(&[]);
    let plays = |reads| {
        let line = format!("mount {} mnt --foreground", cluster.grant(reads));
        let (_mount, mut player) =
            (cluster.agent(1).start(&line), cluster.command(cluster.path("player")));
        Ran::of(player.args("-xerror -i mnt/%02d/a.png -f null -".split(' ')), "").code == 0
    };
    assert_eq!([1, 2, 3, 20].map(plays), [false, false, false, true]);
    shell(&cluster, "cp reel/01/a.png reel/09");
    assert!(!plays(1000));
}

#[test]
fn a_player_is_refused_a_short_sequence_even_if_a_top_up_comes_before_its_first_frame() {
    refuses_a_short_sequence(" --follow", "true < $0/1/a");
    // A pinned mount hears of no `open`, so it refuses the first read.
    refuses_a_short_sequence("", "read line < $0/1/a");
}

fn refuses_a_short_sequence(options: &str, read_first: &str) {
    let cluster = Cluster::new();
    for name in ["1/a", "2/a", "3/a", "4/a", "spare"] {
        crate::common::write(cluster.path("reel").join(name), format!("{name}\n"));
    }
    cluster.share(&[]);
    // A shell measures, waits for the top-up, and goes back to the first frame.
    let measure = "for it in 1 2 3 4; do test -e $0/$it/a; done";
    let wait = ": > $0.measured; until test -e $0/spare; do sleep 0.1; done";
    for (at, steps, is_served) in [
        ("short", &[measure, wait, read_first][..], false),
        ("peeked", &[read_first, measure, wait, read_first], false),
        ("again", &[measure, wait, measure, read_first], true),
    ] {
        let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --reads 2{options}"));
        let _mount = cluster.agent(1).start(&format!("mount {cap} {at} --foreground"));
        let mut player = Process::spawn(cluster.command("sh").args(["-c", &steps.join("; "), at]));
        eventually("it has measured", || cluster.path(format!("{at}.measured")).metadata().ok());
        cluster.admin().ok(&format!("top-up {cap} --reads 99"));
        assert_eq!(eventually("it ends", || player.exit_code()) == 0, is_served, "{at}");
    }
}

#[test]
fn a_job_reads_the_shots_that_it_found_beside_a_replaced_one_and_after_a_top_up() {
    let cluster = Cluster::new();
    cluster.share(&["sh1/comp", "sh2/comp", "sh3/comp", "sh4/comp"].map(|it| (it, 9)));
    write(cluster.path("reel/sh4/comp"), "overwritten");
    for (reads, found) in [(99, 4), (2, 2)] {
        let cap = cluster.grant(reads);
        let _mount = cluster.agent(1).start(&format!("mount {cap} mnt{reads} --foreground"));
        let shot = |number| cluster.path(format!("mnt{reads}/sh{number}/comp"));
        let count = || (1..=4).filter(|it| shot(*it).exists()).count();
        assert_eq!(count(), found);
        cluster.admin().ok(&format!("top-up {cap} --reads 99"));
        if found < 4 {
            assert!(fs::read(shot(1)).is_err(), "it took two shots for missing");
            eventually("it finds them all", || (count() == 4).then_some(()));
        }
        assert!((1..=3).all(|it| fs::read(shot(it)).is_ok()) && fs::read(shot(4)).is_err());
    }
}

#[test]
fn a_worker_that_opens_each_shot_as_it_comes_carries_on_after_a_refusal() {
    let cluster = Cluster::new();
    cluster.share(&["sh1/scene", "sh2/scene", "sh3/scene", "spare"].map(|it| (it, 9)));
    let cap = cluster.grant(1);
    let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
    let read = |name: &str| fs::read(cluster.path("mnt").join(name));
    assert!(read("sh1/scene").is_ok() && read("sh3/scene").is_err());
    cluster.admin().ok(&format!("top-up {cap} --reads 99"));
    eventually("the top-up arrives", || read("spare").ok());
    assert!(read("sh2/scene").is_ok() && read("sh1/scene").is_ok());
}

/// It has read two frames when its count runs out, so the kernel has their names.
#[test]
fn a_worker_that_took_no_frame_for_missing_reads_its_earlier_ones_again() {
    let cluster = Cluster::with(0, 1);
    let names = ["sh1/a", "sh2/a", "sh3/a", "t.1", "t.2", "t.3", "spare"];
    cluster.share(&names.map(|it| (it, 9)));
    for (row, layout) in ["sh#/a", "t.#"].into_iter().enumerate() {
        // `?` is a `stat`, `@` an `open` that can only find the name, and a bare number a read.
        for (at, refused, is_served) in [
            ("opened", "3", true),
            ("checked-and-opened", "?3 3", true),
            ("absent", "?8 ?9", true),
            ("misled", "?3", false),
            ("misled-by-open", "@3", false),
            ("misled-too", "?0 ?3 ?9 8", false),
        ] {
            let (cap, at) = (cluster.grant(2), format!("{at}{row}"));
            let _mount = cluster.agent(1).start(&format!("mount {cap} {at} --foreground"));
            let works = |step: &str| {
                let name = layout.replace('#', step.trim_start_matches(['?', '@']));
                let path = cluster.path(&at).join(name);
                match &step[..1] {
                    "?" => path.exists(),
                    "@" => rustix::fs::open(path, OFlags::PATH, Mode::empty()).is_ok(),
                    _ => fs::read(path).is_ok(),
                }
            };
            assert!(works("1") && works("2") && !refused.split(' ').any(works), "{at}");
            cluster.admin().ok(&format!("top-up {cap} --reads 99"));
            eventually("the top-up arrives", || fs::read(cluster.path(&at).join("spare")).ok());
            assert_eq!(["1", "2", "1"].map(works), [is_served; 3], "{at}");
        }
    }
}

#[test]
fn a_grant_of_frames_leaves_out_a_folder_among_them_but_a_sequence_may_be_all_folders() {
    let cluster = Cluster::with(0, 2);
    let files = ["p.1.exr", "p.2.exr/bid", "p.3.exr", "sh1/a", "sh2/a", "sh3/a"];
    cluster.share(&files.map(|name| (name, 10)));
    cluster.admin().ok("owners reel --add agent-2");
    // The second owner has no copy, and asks for listings.
    for owner in [cluster.admin(), cluster.agent(2)] {
        for frames in ["p.#.exr@1-3", "p.#.exr"] {
            let cap = owner
                .ok(&format!("grant reel --to agent-1 --passes 9 --path {frames} --path sh#@1-2"));
            let codes = files.map(|file| cluster.agent(1).run(&format!("ls {cap} {file}")).code);
            assert_eq!(codes, [0, 4, 0, 0, 0, 3], "{frames}");
        }
    }
}

#[test]
fn a_link_to_a_file_counts_as_a_frame_but_a_link_to_a_shot_leaves_the_other_shots_in() {
    let cluster = Cluster::with(0, 2);
    let files = ["held", "p.2.exr/bid", "sh1/a"];
    files.iter().for_each(|file| write(cluster.path("reel").join(file), file));
    for (link, target) in [("p.1.exr", "held"), ("sh2", "sh1")] {
        std::os::unix::fs::symlink(target, cluster.path("reel").join(link)).unwrap();
    }
    cluster.share(&[]);
    cluster.admin().ok("owners reel --add agent-2");
    for owner in [cluster.admin(), cluster.agent(2)] {
        let cap = owner.ok("grant reel --to agent-1 --reads 99 --path held p.#.exr sh#@1-2");
        let codes = files.map(|file| cluster.agent(1).run(&format!("ls {cap} {file}")).code);
        assert_eq!(codes, [0, 4, 0]);
    }
}

#[test]
fn a_delegation_in_passes_pays_for_what_is_left_of_its_parents_paths() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("sh1/a", 10), ("sh2/a", 10), ("sh3/a", 10), ("sh4/a", 10)]);
    let parent = cluster.admin().ok("grant reel --to agent-2 --reads 9999 --follow --path sh1 sh2");
    std::fs::remove_dir_all(cluster.path("reel/sh2")).unwrap();
    cluster.share(&[]);
    let delegate = format!("delegate {parent} --to agent-1 --passes 1");
    let cap = cluster.agent(2).ok(&delegate);
    cluster.agent(1).ok(&format!("get {cap} copy"));
    assert!(cluster.path("copy/sh1/a").exists());
    cluster.agent(2).refused(3, &format!("{delegate} --path sh2"));
}

#[test]
fn a_delegation_in_passes_leaves_out_a_folder_among_its_frames() {
    let cluster = Cluster::with(0, 2);
    let files = ["p.1.exr", "p.2.exr/bid", "p.3.exr", "sh1/a", "sh2/a", "sh3/a"];
    cluster.share(&files.map(|name| (name, 10)));
    let parent = cluster.admin().ok("grant reel --to agent-2 --reads 9999");
    for frames in ["p.#.exr@1-3", "p.#.exr"] {
        let paths = format!("--path {frames} --path sh#@1-2");
        let cap =
            cluster.agent(2).ok(&format!("delegate {parent} --to agent-1 --passes 9 {paths}"));
        let codes = files.map(|file| cluster.agent(1).run(&format!("ls {cap} {file}")).code);
        assert_eq!(codes, [0, 4, 0, 0, 0, 3], "{frames}");
    }
}

/// Each way of passing on `p.2.exr`, which is a folder, or becomes one.
#[test]
fn no_delegation_of_frames_reads_inside_a_folder_among_them() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&["p.1.exr", "p.2.exr/bid", "p.3.exr"].map(|name| (name, 10)));
    let (admin, holder, job) = (cluster.admin(), cluster.agent(2), cluster.agent(1));
    let whole = admin.ok("grant reel --to agent-2 --reads 999 --follow");
    let frames = admin.ok("grant reel --to agent-2 --reads 999 --follow --path p.#.exr");
    let children = [
        format!("{whole} --path p.#.exr"),
        format!("{whole} --path p.#.exr@1-9 --pooled"),
        format!("{frames} --path p.1.exr p.2.exr p.4.exr"),
        frames.clone(),
    ]
    .map(|parent| holder.ok(&format!("delegate {parent} --to agent-1 --reads 99")));
    for wider in ["p.#.exr@1-3/", "p.#.exr/", "p.2.exr/bid"] {
        holder.refused(4, &format!("delegate {frames} --to agent-1 --reads 9 --path {wider}"));
    }
    cluster.share(&[("p.4.exr/bid", 10)]);
    for cap in children {
        job.ok(&format!("ls {cap} p.1.exr"));
        for path in ["p.2.exr", "p.2.exr/bid", "p.2.exr/none", "p.4.exr/bid"] {
            job.refused(4, &format!("cat {cap} {path}"));
            job.refused(4, &format!("ls {cap} {path}"));
        }
        job.refused(3, &format!("cat {cap} p.1.exr/bid"));
        assert!(!job.ok(&format!("ls {cap}")).contains("p.2"));
    }
    let readers = |path| admin.json(&format!("access reel {path}"))["count"].clone();
    assert_eq!(["p.2.exr/bid", "p.1.exr"].map(readers), [1, 6]);
}

#[test]
fn a_holder_gets_and_passes_on_the_very_range_that_it_was_granted() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&["p.1.exr", "p.2.exr/log", "p.3.exr"].map(|name| (name, 10)));
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 99 --path p.#.exr@1-3");
    cluster.agent(1).ok(&format!("get {cap} copy --path p.#.exr@1-3"));
    assert_eq!(fs::read_dir(cluster.path("copy")).unwrap().count(), 2);
    for count in ["--reads 5", "--passes 1 --pooled"] {
        cluster.agent(1).ok(&format!("delegate {cap} --to agent-2 {count} --path p.#.exr@1-3"));
    }
}

#[test]
fn numbered_folders_are_delegated_with_a_slash_or_with_no_extension() {
    let cluster = Cluster::with(0, 2);
    let files = ["sh1/a", "sh2/a", "sh3/a", "v1.zarr/a", "v2.zarr/a", "f1", "f2/a"];
    cluster.share(&files.map(|name| (name, 10)));
    let (parent, holder) = (cluster.grant(999), cluster.agent(1));
    for (typed, shown, codes) in [
        ("sh#@1-2", "sh%01d@1-2/", [0, 0, 3, 3, 3, 3, 3]),
        ("v#.zarr@1-2/", "v%01d.zarr@1-2/", [3, 3, 3, 0, 0, 3, 3]),
        ("v#.zarr@1-2", "v%01d.zarr@1-2", [3, 3, 3, 4, 4, 3, 3]),
        ("f#@1-2", "f%01d@1-2", [3, 3, 3, 3, 3, 0, 4]),
        ("f#/", "f%01d@0-4294967295/", [3, 3, 3, 3, 3, 0, 0]),
    ] {
        let cap = holder.ok(&format!("delegate {parent} --to agent-2 --reads 50 --path {typed}"));
        assert_eq!(holder.json(&format!("show {cap}"))["paths"][0], shown);
        assert_eq!(files.map(|it| cluster.agent(2).run(&format!("ls {cap} {it}")).code), codes);
    }
    // What only selects takes whatever has the names.
    holder.ok(&format!("get {parent} copy --path f#@1-2"));
    assert!(cluster.path("copy/f1").exists() && cluster.path("copy/f2/a").exists());
    let inside = cluster.admin().ok("grant reel --to agent-2 --reads 9 --path v1.zarr/a");
    cluster.admin().ok("revoke --share reel --path v#.zarr@1-2");
    cluster.agent(2).refused(4, &format!("cat {inside} v1.zarr/a"));
}

#[test]
fn a_job_that_was_given_numbered_folders_with_no_slash_fails_and_is_told_why() {
    let cluster = Cluster::with(0, 2);
    let files = ["notes", "z/p.1.exr", "z/p.2.exr/log", "z/v1.zarr/a", "z/v2.zarr/a"];
    cluster.share(&files.map(|name| (name, 10)));
    let (parent, job) = (cluster.grant(999), cluster.agent(2));
    let delegate = |paths| {
        cluster.agent(1).ok(&format!("delegate {parent} --to agent-2 --reads 50 --path {paths}"))
    };
    for paths in ["z/v#.zarr", "notes z/v#.zarr@1-2", "z/p.#.exr z/v#.zarr@2-9"] {
        let cap = delegate(paths);
        for command in [format!("get {cap} copy-{cap}"), format!("ls {cap} z")] {
            assert!(job.refused(4, &command).contains("ends in a slash"), "{paths}");
        }
    }
    for (paths, listed) in [
        ("z/p.#.exr", "p.1.exr"),
        ("z/v#.zarr@3-9 z/p.#.exr@1-2", "p.1.exr"),
        ("z/v#.zarr@1-1 z/v1.zarr/a", "v1.zarr/"),
    ] {
        assert_eq!(job.ok(&format!("ls {} z", delegate(paths))), listed);
    }
}

#[test]
fn a_folder_among_frames_is_denied_to_a_reader_that_has_listed_them() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&["p.1.exr", "p.2.exr/log", "sound/p.1.exr"].map(|name| (name, 10)));
    let cap = cluster
        .admin()
        .ok("grant reel --to agent-1 --reads 99 --path p.#.exr@1-4 sound/p.#.exr@1-4");
    let path = |text: &str| text.parse::<SharePath>().unwrap();
    // The second client finds the listings in its home.
    for _ in 0..2 {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = countdown_client::Client::open(cluster.agent(1).home).unwrap();
            let capability = client.capability(cap.parse().unwrap());
            for folder in [SharePath::root(), path("sound")] {
                capability.list(&folder).await.unwrap();
            }
            for (name, outcome) in [("p.2.exr", Outcome::Denied), ("p.3.exr", Outcome::NotFound)] {
                assert_eq!(capability.stat(&path(name)).await.unwrap_err().outcome(), outcome);
            }
            // No peer is asked about a frame that is there, or about a folder that hides none.
            assert!(capability.cached_kind(&path("p.1.exr")).unwrap().is_ok());
            assert!(capability.cached_kind(&path("sound/p.3.exr")).unwrap().is_err());
        });
    }
}

#[test]
fn a_pass_costs_the_same_on_the_publisher_on_another_owner_and_in_a_delegation() {
    let cluster = Cluster::with(0, 2);
    let files = Vec::from_iter((0..200).map(|it| format!("sh{}/f{it}.exr", it % 4)));
    cluster.share(&Vec::from_iter(files.iter().map(|it| (it.as_str(), 10))));
    cluster.admin().ok("owners reel --add agent-2");
    let parent = cluster.grant(999);
    for paths in [files[..150].join(" "), "sh1 sh2/f#.exr sh3/f3.exr".into()] {
        let options = format!("--to agent-1 --dry-run --path {paths}");
        let passes = [
            cluster.admin().json(&format!("grant reel {options}")),
            cluster.agent(2).json(&format!("grant reel {options}")),
            cluster.agent(1).json(&format!("delegate {parent} {options}")),
        ]
        .map(|it| it["reads_per_pass"].as_u64().unwrap());
        assert_eq!(passes, [passes[0]; 3]);
    }
    let paths = files.join(" ");
    let cap = cluster.agent(2).ok(&format!("grant reel --to agent-1 --passes 1 --path {paths}"));
    cluster.agent(1).ok(&format!("get {cap} copy --path {paths}"));
}

#[test]
fn an_on_demand_mirror_shows_no_folder_among_frames_although_it_has_cached_one() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&["s/p.1.exr", "s/p.2.exr/bid"].map(|name| (name, 10)));
    let (admin, job) = (cluster.admin(), cluster.agent(1));
    admin.ok("mirror add reel --to peer-1 --on-demand");
    let whole = cluster.grant(99);
    let frames = admin.ok("grant reel --to agent-1 --reads 99 --path s/p.#.exr");
    let uses = || {
        job.bytes(&format!("cat {frames} s/p.1.exr"));
        job.ok(&format!("ls {frames} s/p.1.exr"));
        job.refused(4, &format!("ls {frames} s/p.2.exr"));
        job.refused(4, &format!("cat {frames} s/p.2.exr"));
    };
    uses();
    job.ok(&format!("get {whole} copy"));
    uses();
    job.refused(4, &format!("cat {frames} s/p.2.exr/bid"));
    cluster.stop("admin");
    job.refused(4, &format!("ls {frames} s/p.2.exr"));
}

#[test]
fn a_sole_peer_shows_the_gaps_of_a_range_to_be_missing_for_no_unit() {
    let cluster = Cluster::new();
    // More gaps than one proof holds.
    (1..600)
        .step_by(2)
        .for_each(|frame| write(cluster.path(format!("reel/p.{frame:04}.exr")), "x"));
    cluster.share(&[("p.0002.exr.bak", 1), ("secret", 1)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9 --path p.%04d.exr@1-599");
    cluster.agent(1).refused(3, &format!("cat {cap} p.0002.exr"));
    assert_eq!(cluster.agent(1).ok(&format!("ls {cap}")).lines().count(), 300);
    assert_eq!(cluster.admin().settled(&cap)["served"], 1);
}
