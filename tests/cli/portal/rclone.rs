//! The real rclone makes a true copy, or fails.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;

use super::versions::await_file;
use super::{Portal, get, text};
use crate::common::{Cluster, Process, Ran, eventually, write};
use crate::living::publish;
use crate::true_copies::shell;

const DEPTH_1: [&str; 2] = ["-XPROPFIND", "-HDepth: 1"];

fn command(cluster: &Cluster, line: &str) -> std::process::Command {
    let mut command = cluster.command("rclone");
    command.args(["--config", "/dev/null", "--retries", "1", "--low-level-retries", "1"]);
    command.args(line.split(' '));
    command
}

/// Runs `line` with the manual's options for `url`.
fn rclone(cluster: &Cluster, url: &str, line: &str) -> Ran {
    Ran::of(
        &mut command(cluster, &format!("--webdav-url {url} --webdav-vendor owncloud {line}")),
        "",
    )
}

#[track_caller]
fn succeeds(ran: Ran) -> String {
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap()
}

/// A gateway and a portal, and the URL of each under a grant with `options`.
fn servers<'a>(cluster: &'a Cluster, options: &str) -> ((Process, Portal<'a>), [String; 2]) {
    let cap = cluster.admin().ok(&format!("grant reel --to agent-1 {options}"));
    let (gateway, portal) =
        (cluster.agent(1).start(&format!("gateway {cap}")), Portal::start(cluster));
    let urls = [gateway.first_line.clone(), portal.link(options).url];
    ((gateway, portal), urls)
}

/// Publishes what `script` changes, and waits until all `urls` have it.
fn change(cluster: &Cluster, urls: &[String], script: &str) {
    let mark = format!("mark-{}", rand::random::<u32>());
    publish(cluster, &format!("{script}; : > {mark}"));
    for url in urls {
        let status = || get(cluster, &format!("{url}{mark}"), &[]).status;
        eventually("the version arrives", || (status() == 200).then_some(()));
    }
}

#[test]
fn one_pass_copies_odd_names_dates_and_what_links_lead_to() {
    let cluster = Cluster::new();
    let names = ["a b+", "a:b", "p%20c", "<&>\"'", "#?;", "e\u{301}", "~1", "x\\y", ".a", "b "];
    for name in names {
        write(cluster.path(format!("reel/out/{name}/{name}")), name);
    }
    cluster.share(&[("out/v3/1.dpx", 9), ("out/v3/empty", 0), ("out/plates/1.dpx", 3 << 20)]);
    let links = "ln -s v3 latest; ln -s ../plates v3/plates; ln -s ../latest/1.dpx v3/2.dpx";
    publish(&cluster, &format!("cd out; {links}; touch -d @1000000000 v3/1.dpx"));
    let (_servers, urls) = servers(&cluster, "--path out --passes 1");
    for url in urls {
        succeeds(rclone(&cluster, &url, "copy :webdav: got"));
        assert_eq!(shell(&cluster, "diff -r reel/out got/out"), "");
        assert_eq!(shell(&cluster, "stat -c %Y got/out/latest/2.dpx; rm -r got"), "1000000000\n");
    }
}

#[test]
fn one_file_or_folder_can_be_named_and_a_file_is_never_an_empty_folder() {
    let cluster = Cluster::new();
    cluster.share(&[("shots/a:b/plate", 9)]);
    let (_servers, urls) = servers(&cluster, "--reads 99");
    for url in urls {
        for source in ["shots/a:b", "shots/a:b/", "shots/a:b/plate"] {
            succeeds(rclone(&cluster, &url, &format!("copy :webdav:{source} got")));
            assert_ne!(rclone(&cluster, &url, "sync :webdav:shots/a:b/plate/ got").code, 0);
            assert_ne!(rclone(&cluster, &url, "sync :webdav:typo got").code, 0);
            assert_eq!(shell(&cluster, "diff -r reel/shots/a:b got; rm -r got"), "");
        }
    }
}

#[test]
fn rclone_is_told_what_to_use_in_place_of_a_backend_that_would_skip_files() {
    let cluster = Cluster::new();
    cluster.share(&[("shots/plate", 9)]);
    write(cluster.path("got/mine"), "");
    let (_servers, urls) = servers(&cluster, "--reads 99");
    for url in urls {
        for source in [":http:", ":http:shots", ":http:shots/", ":webdav:", ":webdav:shots"] {
            let line = format!("sync --http-url {url} --webdav-url {url} {source} got");
            let ran = Ran::of(&mut command(&cluster, &line), "");
            let advice = ":webdav: with --webdav-url URL --webdav-vendor owncloud";
            assert!(ran.code != 0 && ran.stderr.contains(advice), "{source}: {}", ran.stderr);
        }
        assert_eq!(shell(&cluster, "ls got"), "mine\n");
    }
}

#[test]
fn a_broken_link_or_a_circle_fails_a_sync_which_copies_the_rest_and_deletes_nothing() {
    let cluster = Cluster::new();
    cluster.share(&[("private", 9)]);
    let targets = ["nowhere", "../private", ".", "link"];
    for (folder, target) in targets.iter().enumerate() {
        publish(
            &cluster,
            &format!("mkdir {folder}; echo > {folder}/f; ln -s {target} {folder}/link"),
        );
    }
    let (_servers, urls) = servers(&cluster, "--reads 999 --path 0 --path 1 --path 2 --path 3");
    for (url, folder) in urls.iter().flat_map(|url| (0..targets.len()).map(move |it| (url, it))) {
        write(cluster.path("got/link"), "an earlier copy");
        let ran = rclone(&cluster, url, &format!("sync :webdav:{folder} got"));
        assert!(ran.code != 0 && ran.stderr.contains("link: error reading"), "{}", ran.stderr);
        assert_eq!(shell(&cluster, "ls got; rm -r got"), "f\nlink\n");
        assert_ne!(get(&cluster, &format!("{url}{folder}/link/"), &DEPTH_1).status, 404);
    }
}

#[test]
fn a_folder_of_several_pages_is_listed_whole_or_not_at_all() {
    const FRAMES: usize = 12_000;
    let cluster = Cluster::new();
    for frame in 0..FRAMES {
        write(cluster.path(format!("reel/seq/reel7_sh010_main_plate_v003.{frame:05}.exr")), "");
    }
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let succeeds = [1, 2, 99].map(|reads| {
        let url = portal.link(&format!("--reads {reads}")).url;
        let ran = rclone(&cluster, &url, "lsf :webdav:seq/");
        let lines = String::from_utf8_lossy(&ran.stdout).lines().count();
        assert_eq!(ran.code == 0, lines == FRAMES, "{lines} lines for {reads} units");
        ran.code == 0
    });
    assert!(matches!(succeeds, [false, .., true]), "{succeeds:?}");
}

#[test]
fn a_count_that_runs_out_spoils_no_copy_of_rclones_and_a_top_up_ends_the_refusal() {
    let cluster = Cluster::new();
    cluster.share(&[("all/cut", 9), ("all/mix", 9), ("all/deep/a note", 9)]);
    publish(&cluster, "ln -s deep/a\\ note all/more; cp -rL all ../old");
    let portal = Portal::start(&cluster);
    let is_true_copy = |folder: &str| {
        shell(&cluster, &format!("diff -r reel/all {folder} 2>&1 || true")).is_empty()
    };
    for reads in 1..=9 {
        let [first, link] = [(); 2].map(|()| portal.link(&format!("--reads {reads}")));
        rclone(&cluster, &first.url, "sync --multi-thread-cutoff 64M :webdav:all/ old");
        assert!(is_true_copy("old"), "{reads} reads");

        let new = format!("new-{reads}");
        let copy = || rclone(&cluster, &link.url, &format!("copy :webdav:all/ {new}"));
        assert_eq!(copy().code == 0, is_true_copy(&new), "{reads} reads");
        link.run("top-up --reads 99");
        await_file(&link, "all/mix");
        succeeds(copy());
        assert!(is_true_copy(&new));
    }
}

#[test]
fn a_sync_fails_and_deletes_nothing_if_the_portal_stops_after_the_listing() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 9), ("mix", 9)]);
    write(cluster.path("got/cut"), "an earlier take");
    let mut portal = Portal::start(&cluster);
    let url = portal.link("--reads 99").url;
    // The pause after each request leaves time for the kill.
    let options = "--tpslimit 0.2 --dump bodies --log-file log --webdav-vendor owncloud";
    let line = format!("sync {options} --webdav-url {url} :webdav: got");
    let mut sync = command(&cluster, &line).spawn().unwrap();
    let log = || fs::read_to_string(cluster.path("log")).ok();
    eventually("it has the listing", || log()?.contains("</multistatus>").then_some(()));
    portal.process.end(Signal::KILL);
    assert!(!sync.wait().unwrap().success());
    assert!(cluster.path("got/cut").exists());
}

#[test]
fn a_retake_of_the_same_size_and_second_is_copied_and_nothing_else() {
    let cluster = Cluster::new();
    cluster.share(&[("shot/same", 9)]);
    publish(&cluster, "echo 1 > shot/frame; touch -d @1000000000.1 shot/frame");
    let (_servers, urls) = servers(&cluster, "--reads 999 --follow");
    let sync = |place: usize| {
        let ran = rclone(&cluster, &urls[place], &format!("sync -v :webdav:shot got-{place}"));
        assert_eq!(shell(&cluster, &format!("diff -r reel/shot got-{place}")), "");
        ran.stderr.matches(": Copied").count()
    };
    assert_eq!([0, 1].map(sync), [2, 2]);
    change(&cluster, &urls, "echo 2 > shot/frame; touch -d @1000000000.2 shot/frame");
    assert_eq!([0, 1, 0, 1].map(sync), [1, 1, 0, 0]);
}

#[test]
fn rclone_is_told_how_to_copy_a_large_file_that_has_changed() {
    let cluster = Cluster::new();
    cluster.share(&[("shot/movie", 4 << 20)]);
    let (_servers, urls) = servers(&cluster, "--reads 999 --follow");
    let sync = |place: usize, options: &str| {
        let line = format!("sync {options}--multi-thread-cutoff 1M :webdav:shot got-{place}");
        rclone(&cluster, &urls[place], &line)
    };
    [0, 1].into_iter().for_each(|place| _ = succeeds(sync(place, "")));
    change(&cluster, &urls, "echo more >> shot/movie");
    for place in [0, 1] {
        let (ran, advice) = (sync(place, ""), "--multi-thread-streams 0");
        assert!(ran.code != 0 && ran.stderr.contains(advice), "{}", ran.stderr);
        succeeds(sync(place, &format!("{advice} ")));
        assert_eq!(shell(&cluster, &format!("diff -r reel/shot got-{place}")), "");
    }
}

#[test]
fn rclones_caching_mount_gives_a_file_whole_that_has_changed_its_size_or_fails() {
    let cluster = Cluster::new();
    cluster.share(&[("grows", 100), ("shrinks", 200), ("stays", 9)]);
    let (_servers, urls) = servers(&cluster, "--reads 999 --follow");
    let mounts = [0, 1].map(|place| {
        fs::create_dir(cluster.path(format!("mnt-{place}"))).unwrap();
        let cache = format!("--vfs-cache-mode full --cache-dir cache-{place}");
        let remote = format!("--webdav-url {} --webdav-vendor owncloud :webdav:", urls[place]);
        let line = format!("mount {cache} {remote} mnt-{place}");
        let mount = Process::spawn(&mut command(&cluster, &line));
        eventually("it has listed", || fs::read(cluster.path(format!("mnt-{place}/stays"))).ok());
        mount
    });
    change(&cluster, &urls, "seq 100 > grows; seq 10 > shrinks");
    for (place, mut mount) in mounts.into_iter().enumerate() {
        let read = ["grows", "shrinks"].map(|name| {
            let [got, real] = [&format!("mnt-{place}"), "reel"]
                .map(|folder| fs::read(cluster.path(format!("{folder}/{name}"))).ok());
            got.is_none() || got == real
        });
        mount.end(Signal::TERM);
        assert_eq!(read, [true; 2], "{}", urls[place]);
    }
}

#[test]
fn a_propfind_needs_a_depth_and_a_short_body() {
    let cluster = Cluster::new();
    cluster.share(&[("a&b/plate", 9)]);
    let (servers, urls) = servers(&cluster, "--reads 99");
    let long = format!("-d{}", "x".repeat(20_000));
    for url in &urls {
        let ask =
            |more: &[&str]| get(&cluster, &format!("{url}a&b"), &[&["-XPROPFIND"], more].concat());
        let asked: [&[&str]; 4] =
            [&[], &["-HDepth: infinity"], &["-HDepth: 1", &long], &["-HDepth: 0"]];
        assert_eq!(asked.map(|it| ask(it).status), [403, 403, 400, 207]);
        assert!(text(&ask(&["-HDepth: 1"])).contains("<href>./a&amp;b/plate</href>"));
    }
    // A proxy that speaks HTTP/1.0 gets the same.
    let mut proxy = TcpStream::connect(&servers.1.address).unwrap();
    let secret = urls[1].rsplit('/').nth(1).unwrap();
    write!(proxy, "PROPFIND /{secret}/ HTTP/1.0\r\nDepth: 1\r\n\r\n").unwrap();
    let mut reply = String::new();
    proxy.read_to_string(&mut reply).unwrap();
    assert!(reply.contains("./a%26b/") && reply.ends_with("</multistatus>\n"), "{reply}");
}
