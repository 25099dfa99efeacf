//! The gateway, read by real curl, ffprobe and ffmpeg.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip, write};
use crate::frozen_disk::{RemoteHome, unless_hung};
use crate::true_copies::shell;

/// A gateway for all of `reel`, run by `agent-1`.
struct Gateway<'a> {
    cluster: &'a Cluster,
    cap: String,
    process: Process,
}

/// What curl got.
pub struct Reply {
    pub status: u16,
    head: String,
    pub body: Vec<u8>,
}

impl<'a> Gateway<'a> {
    fn start(cluster: &'a Cluster, reads: u64) -> Self {
        let cap = cluster.grant(reads);
        Self { cluster, process: cluster.agent(1).start(&format!("gateway {cap}")), cap }
    }

    fn url(&self, path: &str) -> String {
        format!("{}{path}", self.process.first_line)
    }

    fn curl(&self, path: &str, options: &[&str]) -> Ran {
        let mut curl = self.cluster.command("curl");
        curl.args(["-qsS", "--noproxy", "*", "--path-as-is"]).args(options).arg(self.url(path));
        Ran::of(&mut curl, "")
    }

    #[track_caller]
    fn get(&self, path: &str, options: &[&str]) -> Reply {
        Reply::of(self.curl(path, &[&["-i"], options].concat()))
    }

    fn served(&self) -> u64 {
        self.cluster.agent(1).settled(&self.cap)["served"].as_u64().unwrap()
    }

    fn revoke(&self) {
        self.cluster.admin().ok(&format!("revoke {}", self.cap));
    }

    /// `URL` in `line` stands for the base URL.
    fn tool(&self, line: &str) -> Command {
        tool(self.cluster, &line.replace("URL", &self.process.first_line))
    }
}

impl Reply {
    /// From the output of `curl -i`.
    #[track_caller]
    pub fn of(Ran { code, stdout, stderr }: Ran) -> Self {
        assert_eq!(code, 0, "{stderr}");
        let end = stdout.windows(4).position(|four| four == b"\r\n\r\n").unwrap() + 4;
        let head = String::from_utf8(stdout[..end].into()).unwrap();
        Self { status: head[9..12].parse().unwrap(), head, body: stdout[end..].into() }
    }

    pub fn header(&self, name: &str) -> &str {
        let value = self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
        value.unwrap_or_default()
    }

    pub fn outcome(&self) -> (u16, &str) {
        (self.status, self.header("countdown-outcome"))
    }

    fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }
}

/// ffmpeg or ffprobe, from the Debian package `ffmpeg`.
fn tool(cluster: &Cluster, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = cluster.command(words.next().unwrap());
    command.env_remove("http_proxy").args(["-v", "error"]).args(words);
    command
}

#[track_caller]
fn output(mut command: Command) -> String {
    let ran = Ran::of(&mut command, "");
    assert_eq!((ran.code, ran.stderr.as_str()), (0, ""));
    String::from_utf8(ran.stdout).unwrap()
}

#[test]
fn a_home_that_hangs_holds_up_no_file_and_no_revocation_and_joins_no_parts() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 100), ("shot/b", 100)]);
    let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
    let gateway = Gateway::start(&cluster, 99);
    assert_eq!(gateway.get("a", &[]).status, 200);
    unless_hung(&home, || {
        assert_eq!(gateway.get("shot/b", &[]).body, noise("shot/b", 100));
        assert_eq!(gateway.get("shot/", &[]).status, 200);
        let range = gateway.curl("a", &["-r", "50-", "--max-time", "1"]);
        assert_eq!((range.code, range.stdout.len()), (28, 0), "a bare range waits for the record");
        gateway.revoke();
        eventually("it is refused", || (gateway.get("a", &[]).status == 403).then_some(()));
    });
}

#[test]
fn nor_does_it_join_the_parts_of_a_replaced_file_once_the_home_is_back() {
    let cluster = Cluster::new();
    cluster.share(&[("first", 100), ("cut", 100), ("whole", 100)]);
    let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
    let earlier = Gateway::start(&cluster, 99);
    assert_eq!(earlier.get("cut", &[]).status, 200);
    drop(earlier);
    cluster.share(&[("cut", 200)]);
    let (gateway, mut waiting) = (Gateway::start(&cluster, 99), Vec::new());
    assert_eq!(gateway.get("first", &[]).status, 200);
    unless_hung(&home, || {
        assert_eq!(gateway.get("cut", &[]).body, noise("cut", 200));
        let mut curl = cluster.command("curl");
        curl.args(["-qsS", "--noproxy", "*", "-o/dev/null", "-w%{http_code}", "-r50-"]);
        waiting.push(curl.arg(gateway.url("cut")).stdout(Stdio::piped()).spawn().unwrap());
        assert_eq!(gateway.get("whole", &[]).status, 200);
    });
    assert_eq!(waiting.remove(0).wait_with_output().unwrap().stdout, b"428");
    assert_eq!(gateway.get("cut", &["-r", "50-"]).status, 428);
}

#[test]
fn one_pass_suffices_for_tiles_that_outgrow_the_memory_while_the_home_stalls() {
    const TILE: usize = 200_000;
    let cluster = Cluster::new();
    cluster.share(&[("texture", 100 * MIB)]);
    let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
    let cap = cluster.admin().ok("grant reel --to agent-1 --passes 1");
    let process = cluster.agent(1).start(&format!("gateway {cap} --cache-mib 8"));
    let (gateway, all) = (Gateway { cluster: &cluster, cap, process }, noise("texture", 100 * MIB));
    let mut starts = (0..200).map(|it| (99 - it % 100) * MIB + it / 100 * 2 * TILE);
    let read = |start: usize| {
        let range = format!("{start}-{}", start + TILE - 1);
        let tile = gateway.get("texture", &["-r", &range, "-H", "Countdown-Resumes: by-hash"]);
        assert!(tile.body == all[start..][..TILE], "{:?} at {start}", tile.outcome());
    };
    starts.by_ref().take(10).for_each(read);
    // Longer than a disk is waited for, if a read can do without it.
    home.stall_during(Duration::from_secs(10), || starts.for_each(read));
}

#[test]
fn one_pass_suffices_for_tiles_that_outnumber_the_descriptors() {
    const TILE: usize = 100_000;
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("texture", 48 * MIB)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --passes 1");
    let process = cluster.agent(1).start(&format!("gateway {cap} --cache-mib 8"));
    shell(&cluster, &format!("prlimit --nofile=64 --pid {}", process.pid()));
    let (gateway, all) = (Gateway { cluster: &cluster, cap, process }, noise("texture", 48 * MIB));
    for start in (0..96).map(|it| (47 - it % 48) * MIB + it / 48 * 5 * TILE) {
        let range = format!("{start}-{}", start + TILE - 1);
        let tile = gateway.get("texture", &["-r", &range, "-H", "Countdown-Resumes: by-hash"]);
        assert!(tile.body == all[start..][..TILE], "{:?} at {start}", tile.outcome());
    }
}

#[test]
fn a_stall_of_the_home_refuses_no_range_and_loses_no_record() {
    let cluster = Cluster::new();
    cluster.share(&[("first", 100), ("whole", 100), ("part", 100)]);
    let Some(home) = RemoteHome::of(&cluster, "agent-1") else { return };
    let gateway = Gateway::start(&cluster, 99);
    let ask = |range| {
        let mut curl = cluster.command("curl");
        curl.args(["-qsS", "--noproxy", "*", "-r", range, &gateway.url("part")]);
        curl.stdout(Stdio::piped()).spawn().unwrap()
    };
    let recorded = || {
        let files = fs::read_dir(cluster.path("nas/parts")).unwrap().flatten();
        files.map(|it| it.metadata().unwrap().len()).sum::<u64>()
    };
    assert_eq!(gateway.get("first", &[]).status, 200);
    let row = recorded();
    unless_hung(&home, || {
        // The first write is given up, and so the second does not begin.
        ["part", "whole"].into_iter().for_each(|it| assert_eq!(gateway.get(it, &[]).status, 200));
    });
    eventually("both are recorded", || (recorded() == 3 * row).then_some(()));

    let mut waiting = Vec::new();
    unless_hung(&home, || {
        waiting.extend(["10-19", "50-"].map(ask));
        // This gives the record up, so the first two have waited for longer than that.
        assert_eq!(gateway.get("whole", &[]).status, 200);
        waiting.push(ask("20-29"));
    });
    for (curl, range) in waiting.into_iter().zip([10..20, 50..100, 20..30]) {
        assert_eq!(curl.wait_with_output().unwrap().stdout, noise("part", 100)[range]);
    }
}

/// Shares `reel/clip.mov`, of 0.88 MiB a frame, with its index at the end.
fn share_movie(cluster: &Cluster, frames: u32) {
    fs::create_dir(cluster.path("reel")).unwrap();
    let source = format!("-f lavfi -i testsrc=s=640x480 -frames:v {frames}");
    output(tool(cluster, &format!("ffmpeg {source} -c:v rawvideo -pix_fmt rgb24 reel/clip.mov")));
    cluster.share(&[]);
}

fn share_frames(cluster: &Cluster, frames: u32) {
    fs::create_dir(cluster.path("reel")).unwrap();
    let source = format!("-f lavfi -i testsrc=s=320x240 -frames:v {frames}");
    output(tool(cluster, &format!("ffmpeg {source} reel/plate.%04d.exr")));
    cluster.share(&[]);
}

#[test]
fn no_date_makes_a_file_look_unchanged() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let gateway = Gateway::start(&cluster, 10);
    let reply = gateway.get("f", &["-H", "If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT"]);
    assert_eq!(reply.status, 200);
    assert_eq!(reply.body, noise("f", 10));
}

#[test]
fn a_file_that_is_away_or_changed_has_a_status_of_its_own() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let gateway = Gateway::start(&cluster, 10);
    fs::remove_file(cluster.path("reel/f")).unwrap();
    assert_eq!(gateway.get("f", &[]).outcome(), (503, "unavailable"));
    write(cluster.path("reel/f"), noise("other", 10));
    assert_eq!(gateway.get("f", &[]).outcome(), (502, "replaced"));
    write(cluster.path("reel/f"), noise("f", 10));
    assert_eq!(gateway.get("f", &[]).body, noise("f", 10));
}

#[test]
fn curl_reads_files_and_ranges_for_a_unit_a_block() {
    let (cluster, size) = (Cluster::new(), 5 * MIB + 1);
    cluster.share(&[("f.mov", size), ("empty", 0)]);
    let (gateway, bytes) = (Gateway::start(&cluster, 100), noise("f.mov", size));

    let whole = gateway.get("f.mov", &[]);
    assert!(whole.status == 200 && whole.body == bytes);
    assert_eq!(whole.header("etag"), format!("\"{}\"", blake3::hash(&bytes)));
    assert_eq!(whole.header("cache-control"), "no-store");
    assert_eq!(whole.header("x-content-type-options"), "nosniff");
    assert!(!whole.head.contains("access-control"));

    for (range, first, end) in [("1048570-1048580", MIB - 6, MIB + 5), ("-3", size - 3, size)] {
        let part = gateway.get("f.mov", &["-r", range]);
        assert_eq!((part.status, &part.body[..]), (206, &bytes[first..end]));
        assert_eq!(part.header("content-range"), format!("bytes {first}-{}/{size}", end - 1));
    }
    let parts = gateway.get("f.mov", &["-r", "0-9,99-120"]);
    assert!(parts.header("content-type").starts_with("multipart/byteranges"));
    assert!(parts.body.windows(22).any(|window| *window == bytes[99..121]));
    assert_eq!(gateway.get("f.mov", &["-I"]).header("content-length"), size.to_string());
    assert_eq!(gateway.served(), 6);

    let empty = gateway.get("empty", &["-r", "0-"]);
    assert_eq!((empty.status, empty.header("content-length")), (200, "0"));
}

#[test]
fn preconditions_and_bad_ranges_fetch_no_block() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let gateway = Gateway::start(&cluster, 100);
    let past = gateway.get("f", &["-r", "9000000-"]);
    assert_eq!((past.status, past.header("content-range")), (416, "bytes */10"));
    let tag = gateway.get("f", &["-I"]).header("etag").to_owned();
    let status = |header: &str| gateway.get("f", &["-r", "0-1", "-H", header]).status;
    assert_eq!((status(&format!("If-None-Match: {tag}")), status("If-Match: \"x\"")), (304, 412));
    assert_eq!(gateway.served(), 1);
    assert_eq!((status(&format!("If-Range: {tag}")), status("If-Range: \"x\"")), (206, 200));
}

#[test]
fn listings_carry_awkward_names_and_either_spelling_finds_a_file() {
    let cluster = Cluster::new();
    write(cluster.path("reel/s/cafe\u{301} #?%"), "x");
    cluster.share(&[("s/<b>\x1b\n", 2), ("s/t/u", 3)]);
    let gateway = Gateway::start(&cluster, 100);
    let entries = gateway.get("s?list", &[]).json()["entries"].take();
    let names = entries.as_array().unwrap().iter().map(|entry| entry["name"].as_str().unwrap());
    assert!(names.eq(["<b>\x1b\n", "cafe\u{301} #?%", "t"]));
    assert_eq!(gateway.get("s/t?stat", &[]).json()["type"], "folder");
    assert_eq!(gateway.get("s/q?stat", &[]).outcome(), (404, "not_found"));
    let page = String::from_utf8(gateway.get("s/", &["-H", "Accept: text/html"]).body).unwrap();
    assert!(page.contains(r"&lt;b&gt;\u{1b}\n"));
    assert_eq!(gateway.served(), 1);
    for spelling in ["caf%C3%A9", "cafe%CC%81"] {
        assert_eq!(gateway.get(&format!("s/{spelling}%20%23%3F%25"), &[]).body, b"x");
    }
    assert_eq!(gateway.get("s/t", &[]).json()["entries"][0]["size"], 3);
}

#[test]
fn each_outcome_has_its_own_status_and_a_top_up_lets_the_gateway_carry_on() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 10), ("b", 10), ("c", 10), ("rotten", 10)]);
    let gateway = Gateway::start(&cluster, 1);
    assert_eq!(gateway.get("../a", &[]).outcome(), (400, "bad_input"));
    assert_eq!(gateway.get("a", &["-X", "PUT"]).outcome(), (405, "bad_input"));
    assert_eq!(gateway.get("a", &["-H", "Host: studio.example"]).outcome(), (403, "denied"));
    assert_eq!(gateway.get("typo", &[]).outcome(), (404, "not_found"));
    assert_eq!(gateway.get("a", &[]).body, noise("a", 10));
    assert_eq!(gateway.get("b", &[]).outcome(), (403, "exhausted"));

    cluster.admin().ok(&format!("top-up {} --reads 9", gateway.cap));
    eventually("the top-up works", || (gateway.get("b", &[]).status == 200).then_some(()));
    let rotten = cluster.path("reel/rotten");
    let modified = rotten.metadata().unwrap().modified().unwrap();
    write(&rotten, "0123456789");
    fs::File::open(rotten).unwrap().set_modified(modified).unwrap();
    assert_eq!(gateway.get("rotten", &[]).outcome(), (502, "corrupt"));
    cluster.stop("admin");
    assert_eq!(gateway.get("c", &[]).outcome(), (503, "unavailable"));

    gateway.revoke();
    eventually("cached blocks are gone", || {
        (gateway.get("a", &[]).outcome() == (403, "denied")).then_some(())
    });
    cluster.agent(1).refused(4, &format!("gateway {}", gateway.cap));
}

#[test]
fn the_gateway_starts_only_on_loopback_and_for_the_holder() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(1);
    cluster.agent(1).refused(2, &format!("gateway {cap} --listen 0.0.0.0:0"));
    cluster.agent(2).refused(4, &format!("gateway {cap}"));
}

#[test]
fn a_count_that_runs_out_mid_body_breaks_the_transfer() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 9 * MIB)]);
    let ran = Gateway::start(&cluster, 2).curl("f", &[]);
    assert_ne!(ran.code, 0);
    assert!(ran.stdout.len() <= 2 * MIB && noise("f", 9 * MIB).starts_with(&ran.stdout));
}

#[test]
fn probing_a_200_mib_movie_costs_a_handful_of_units_and_seeking_finds_the_right_frame() {
    let cluster = Cluster::new();
    share_movie(&cluster, 228);
    let gateway = Gateway::start(&cluster, 1_000);
    let frames = output(gateway.tool("ffprobe -show_entries stream=nb_frames URLclip.mov"));
    assert!(frames.contains("nb_frames=228"));
    assert!(gateway.served() <= 6, "{} units", gateway.served());

    let seek = |from| output(gateway.tool(&format!("ffmpeg -ss 6 -i {from} -frames:v 1 -f md5 -")));
    assert_eq!(seek("URLclip.mov"), seek("reel/clip.mov"));
    assert!(gateway.served() <= 20, "{} units", gateway.served());
}

#[test]
fn a_transcode_whose_capability_is_revoked_fails_visibly() {
    let cluster = Cluster::new();
    share_movie(&cluster, 150);
    let gateway = Gateway::start(&cluster, 1_000);
    let mut transcode = gateway.tool("ffmpeg -xerror -i URLclip.mov -f rawvideo -");
    let mut ffmpeg = transcode.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    // It cannot run ahead of a pipe that nobody reads.
    ffmpeg.stdout.as_mut().unwrap().read_exact(&mut vec![0; MIB]).unwrap();
    gateway.revoke();
    let ended = ffmpeg.wait_with_output().unwrap();
    assert!(!ended.status.success() && !ended.stderr.is_empty());
}

#[test]
fn ffmpeg_reads_a_sequence_for_a_unit_a_frame_and_one_for_the_listing() {
    let cluster = Cluster::new();
    share_frames(&cluster, 40);
    let gateway = Gateway::start(&cluster, 41);
    let digest = |from| output(gateway.tool(&format!("ffmpeg -i {from}plate.%04d.exr -f md5 -")));
    assert_eq!(digest("URL"), digest("reel/"));
}

#[test]
fn a_refusal_is_not_taken_for_the_end_of_a_sequence() {
    let cluster = Cluster::new();
    share_frames(&cluster, 40);
    let gateway = Gateway::start(&cluster, 12);
    let length = output(gateway.tool("ffprobe -show_entries stream=duration_ts URLplate.%04d.exr"));
    assert!(length.contains("duration_ts=40"));
    let ran = Ran::of(&mut gateway.tool("ffmpeg -xerror -i URLplate.%04d.exr -f null -"), "");
    assert!(ran.code != 0 && !ran.stderr.is_empty());
    let ran = Ran::of(&mut gateway.tool("ffmpeg -i URLplate.%04d.exr -f null -"), "");
    assert!(ran.stderr.contains("Input/output error"), "{}", ran.stderr);
}

#[test]
fn a_folder_or_a_description_matches_no_entity_tag_but_a_star() {
    let cluster = Cluster::new();
    cluster.share(&[("a/f", 10)]);
    let gateway = Gateway::start(&cluster, 20);
    for path in ["", "a/", "a?list", "a/f?stat"] {
        for (header, status) in [
            ("If-Match: \"x\"", 412),
            ("If-Match: *", 200),
            ("If-None-Match: \"x\"", 200),
            ("If-None-Match: *", 304),
        ] {
            assert_eq!(gateway.get(path, &["-H", header]).status, status, "{path} with {header}");
        }
    }
    assert_eq!(gateway.get("b/", &["-H", "If-Match: \"x\""]).status, 404);
}

#[test]
fn the_url_is_of_no_use_to_another_user_unless_that_is_allowed() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::new();
    cluster.share(&[("f", 9)]);
    let cap = cluster.grant(9);
    let as_user = |user: u32| {
        let mut command = cluster.command("setpriv");
        command.arg(format!("--reuid={user}"));
        // It keeps its way to the program and the home.
        command.args(["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]);
        command
    };
    for (option, others) in [(None, "403"), (Some("--allow-other"), "200")] {
        let words = [BINARY, "--home", "homes/agent-1", "gateway", &cap];
        let gateway = Process::start(as_user(1001).args(words).args(option));
        for (user, status) in [(1002, others), (1001, "200"), (0, "200")] {
            let curl = ["curl", "-qs", "--noproxy", "*", "-o/dev/null", "-w%{http_code}"];
            for bound in [&[][..], &["--interface", "lo"]] {
                let url = format!("{}f", gateway.first_line);
                let ran = Ran::of(as_user(user).args(curl).args(bound).arg(url), "");
                assert_eq!(ran.stdout, status.as_bytes(), "user {user}, {option:?}, {bound:?}");
            }
        }
    }
    // There every other user looks like the gateway's own.
    let words = ["--map-user=65534", BINARY, "--home", "homes/agent-1", "gateway", &cap];
    let gateway = Process::start(cluster.command("unshare").args(words));
    let curl = ["curl", "-qsf", "--noproxy", "*", &format!("{}f", gateway.first_line)];
    assert_eq!(Ran::of(as_user(1002).args(curl), "").code, 22);
}

#[test]
fn the_gateway_says_when_tools_would_send_its_url_to_a_proxy() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(1);
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = format!("http://{}", proxy.local_addr().unwrap());
    for (proxy, exempt, is_said) in [
        (&*proxy, "localhost", true),
        (&*proxy, "localhost, 127.0.0.1", false),
        (&*proxy, "*", false),
        ("", "", false),
    ] {
        let mut command = cluster.agent(1).command(&format!("gateway {cap}"));
        command.envs(["HTTP_PROXY", "all_proxy", "ALL_PROXY"].map(|name| (name, "")));
        command.env("http_proxy", proxy).env("no_proxy", exempt);
        Process::start(command.stderr(fs::File::create(cluster.path("notes")).unwrap())).stop();
        let notes = fs::read_to_string(cluster.path("notes")).unwrap();
        assert_eq!(notes.contains("add 127.0.0.1 to no_proxy"), is_said, "{exempt}: {notes}");
    }
}

/// A gateway for a following capability of `reel`, which `peer-1` mirrors.
fn following(cluster: &Cluster) -> Gateway<'_> {
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9k --follow");
    Gateway { cluster, process: cluster.agent(1).start(&format!("gateway {cap}")), cap }
}

#[test]
fn a_following_capabilitys_gateway_moves_on_but_a_hash_keeps_a_reader_in_its_file() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("shot", 3 * MIB), ("gone", 9)]);
    let gateway = following(&cluster);
    let opened = |path| {
        let tag = gateway.get(path, &["-I"]).header("etag").to_owned();
        (format!("{path}?hash={}", tag.trim_matches('"')), format!("If-Match: {tag}"))
    };
    let ((shot, same_shot), (gone, _)) = (opened("shot"), opened("gone"));
    write(cluster.path("reel/shot"), "take 2");
    fs::remove_file(cluster.path("reel/gone")).unwrap();
    cluster.admin().ok("share reel --name reel --wait --allow-shrink");
    eventually("it has moved on", || (gateway.get("shot", &[]).body == b"take 2").then_some(()));

    assert_eq!(gateway.get("gone", &[]).status, 404);
    assert_eq!(gateway.get("shot", &["-H", &same_shot]).status, 412);
    assert_eq!(gateway.get(&shot, &["-r", "2000000-"]).body, noise("shot", 3 * MIB)[2_000_000..]);
    assert_eq!(gateway.get(&gone, &[]).body, noise("gone", 9));
    let process = cluster.agent(1).start(&format!("gateway {}", gateway.cap));
    let later = Gateway { cluster: &cluster, cap: gateway.cap.clone(), process };
    for path in [&shot, &gone] {
        assert_eq!(later.get(path, &[]).outcome(), (502, "replaced"));
    }
    assert_eq!(later.get("shot?hash=12", &[]).status, 400);
}

#[test]
fn ffmpeg_seeks_in_the_movie_that_it_opened_although_another_is_published() {
    let cluster = Cluster::with(1, 1);
    share_movie(&cluster, 30);
    let gateway = following(&cluster);
    let line = |from| format!("ffmpeg -xerror -stream_loop 1 -i {from}clip.mov -f rawvideo -");
    let expected = Ran::of(&mut gateway.tool(&line("reel/")), "").stdout;
    let mut ffmpeg = gateway.tool(&line("URL")).stdout(Stdio::piped()).spawn().unwrap();
    // It cannot run ahead of a pipe that nobody reads, and its second pass is a seek.
    let mut frames = vec![0; MIB];
    ffmpeg.stdout.as_mut().unwrap().read_exact(&mut frames).unwrap();
    let size = fs::metadata(cluster.path("reel/clip.mov")).unwrap().len() as usize;
    let other = noise("another cut", size);
    write(cluster.path("reel/clip.mov"), &other);
    cluster.admin().ok("share reel --name reel --wait");
    let has_moved = || gateway.get("clip.mov", &["-r", "0-8"]).body == other[..9];
    eventually("it has moved on", || has_moved().then_some(()));
    let ended = ffmpeg.wait_with_output().unwrap();
    frames.extend(ended.stdout);
    assert!(ended.status.success());
    assert!(frames == expected, "it got other frames");
}

#[test]
fn a_clip_that_was_taken_for_an_image_stops_at_a_revocation() {
    let cluster = Cluster::new();
    cluster.share(&[("clip.y4m", 40 * MIB)]);
    let gateway = Gateway::start(&cluster, 999);
    let mut curl = cluster.command("curl");
    curl.args(["-qs", "--noproxy", "*", "-ALavf/59", &gateway.url("clip.y4m")]);
    let mut player = curl.stdout(Stdio::piped()).spawn().unwrap();
    player.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    // An image would have been taken whole by then.
    std::thread::sleep(std::time::Duration::from_secs(1));
    gateway.revoke();
    eventually("it has heard", || (gateway.get("clip.y4m", &["-I"]).status == 403).then_some(()));
    let ended = player.wait_with_output().unwrap();
    assert!(!ended.status.success() && ended.stdout.len() < 20 * MIB);
}

#[test]
fn a_player_opens_more_clips_than_can_be_gathered_before_it_plays_any() {
    let (cluster, names) = (Cluster::new(), ["a.y4m", "b.y4m", "c.y4m", "d.y4m"]);
    cluster.share(&names.map(|name| (name, 40 * MIB)));
    let gateway = Gateway::start(&cluster, 999);
    let inputs = names.map(|name| {
        let mut curl = cluster.command("curl");
        curl.args(["-qs", "--noproxy", "*", "-m100", "-ALavf/59", &gateway.url(name)]);
        let (mut input, mut start) = (curl.stdout(Stdio::piped()).spawn().unwrap(), vec![0; MIB]);
        input.stdout.as_mut().unwrap().read_exact(&mut start).unwrap();
        (name, input, start)
    });
    for (name, input, mut bytes) in inputs {
        bytes.extend(input.wait_with_output().unwrap().stdout);
        assert!(bytes == fs::read(cluster.path(format!("reel/{name}"))).unwrap(), "{name}");
    }
}

#[test]
fn a_later_gateway_resumes_no_changed_file_of_a_listed_folder() {
    let cluster = Cluster::new();
    cluster.share(&["d/a", "d/b", "d/changed", "d/same"].map(|name| (name, 10)));
    let mut gateway = Gateway::start(&cluster, 10);
    for path in ["d?list", "d/a", "d/b", "d/changed", "d/same"] {
        assert_eq!(gateway.get(path, &[]).status, 200);
    }
    gateway.process.kill();

    cluster.share(&[("d/changed", 20)]);
    let gateway = Gateway::start(&cluster, 10);
    assert_eq!(gateway.get("d/changed", &["-r", "5-"]).status, 428);
    assert_eq!(gateway.get("d/same", &["-r", "5-"]).body, noise("d/same", 10)[5..]);
}

#[test]
fn parallel_readers_pay_once_for_each_small_file_with_no_cache() {
    let cluster = Cluster::new();
    (0..200).for_each(|number| write(cluster.path(format!("reel/{number}/f")), "bytes"));
    cluster.share(&[]);
    let cap = cluster.grant(4_000);
    let process = cluster.agent(1).start(&format!("gateway {cap} --cache-mib 0 --disk-cache 0"));
    let gateway = Gateway { cluster: &cluster, cap, process };
    // Every second number, so that no file is read ahead as the next frame.
    let ran =
        gateway.curl("[0-199:2]/f", &["--parallel", "--parallel-immediate", "--parallel-max", "8"]);
    assert_eq!(ran.stdout, b"bytes".repeat(100));
    gateway.revoke();
    assert_eq!(gateway.served(), 100);
}
