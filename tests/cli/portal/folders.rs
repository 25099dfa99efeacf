//! Large folders, symbolic links, and the delivery guide's `wget`.

use std::fs;
use std::io::Read;

use super::{Link, Portal, text};
use crate::common::{Cluster, Ran, assert_same_folders, noise, write};
use crate::one_version::publish;
use crate::true_copies::shell;

/// Runs it in a new folder, and gives its exit code.
pub(super) fn guides_wget(link: &Link, folder: &str) -> i32 {
    let guide = include_str!("../../../docs/guides/delivery.md");
    let line = guide.lines().find(|line| line.starts_with("wget ")).unwrap();
    let mut shell = link.cluster.command("sh");
    shell.env("URL", &link.url).args(["-c", &format!("{line} --no-proxy -P {folder}")]);
    Ran::of(&mut shell, "").code
}

#[test]
fn viewers_of_a_large_folder_stay_within_the_stated_memory() {
    const VIEWERS: usize = 100;
    let cluster = Cluster::new();
    let names = Vec::from_iter((0..30_000).map(|it| format!("{}.{it:06}", "beauty".repeat(35))));
    names.iter().for_each(|name| write(cluster.path(format!("reel/seq/{name}")), ""));
    cluster.share(&[("seq/proxies/f", 1)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 100k");
    let paths = ["seq/?b3sums", "seq/?b3sums", "seq/", "seq"].into_iter().cycle();
    let mut viewers = Vec::from_iter(paths.take(VIEWERS).map(|path| portal.ask(&link, path)));
    viewers.iter_mut().for_each(|viewer| viewer.read_exact(&mut [0]).unwrap());
    let status = fs::read_to_string(format!("/proc/{}/status", portal.process.pid())).unwrap();
    let peak_kib = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    let peak_mib = peak_kib.parse::<usize>().unwrap() >> 10;
    assert!(peak_mib < VIEWERS + 384, "{peak_mib} MiB");

    let sums = String::from_iter(names.iter().map(|it| format!("{}  {it}\n", blake3::hash(b""))));
    assert!(text(&link.get("seq/?b3sums", &[])) == sums, "the checksums differ");
    let [first, last] = ["seq/", "seq/?from=28000"].map(|path| link.get(path, &[]));
    assert!(text(&first).contains("1 folder · 30000 files") && text(&first).contains("proxies/"));
    let is_on_last = [27_999, 28_000, 29_999].map(|row| text(&last).contains(&names[row]));
    assert!(is_on_last == [false, true, true] && !text(&last).contains("Next page"));
}

#[test]
fn checksums_over_http_1_0_are_whole_or_fail() {
    const FRAMES: usize = 12_000;
    let cluster = Cluster::new();
    for frame in 0..FRAMES {
        write(cluster.path(format!("reel/seq/reel7_sh010_main_plate_v003.{frame:05}.exr")), "");
    }
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let succeeds = [1, 2, 3, 99].map(|reads| {
        let url = format!("{}seq/?b3sums", portal.link(&format!("--reads {reads}")).url);
        let mut curl = cluster.command("curl");
        let ran = Ran::of(curl.args(["-qfsS", "--http1.0", "--noproxy", "*", &url]), "");
        let lines = String::from_utf8_lossy(&ran.stdout).lines().count();
        assert_eq!(ran.code == 0, lines == FRAMES, "{lines} lines for {reads} units");
        ran.code == 0
    });
    assert!(matches!(succeeds, [false, .., true]), "{succeeds:?}");
}

#[test]
fn symbolic_links_are_copied_and_summed_as_what_they_lead_to() {
    let cluster = Cluster::new();
    cluster.share(&[("out/v3/1.dpx", 9), ("out/v3/deep/f", 9), ("out/.countdown-notes", 9)]);
    let links = "ln -s v3 latest; ln -s 1.dpx v3/2.dpx; ln -s ../latest/2.dpx v3/3.dpx";
    publish(&cluster, &format!("cd out; {links}; cp -rL . ../../expected; ln -s .. v3/deep/loop"));
    let portal = Portal::start(&cluster);
    let link = portal.link("--path out --reads 999");
    assert_eq!(guides_wget(&link, "got"), 0);
    assert_same_folders(&cluster.path("expected"), &cluster.path("got/out"));
    assert_eq!(shell(&cluster, "ls -A got/out"), ".countdown-notes\nlatest\nv3\n");

    publish(&cluster, "ln -s nowhere out/v3/4.dpx");
    let link = portal.link("--path out --reads 999");
    let hash = blake3::hash(&noise("out/v3/1.dpx", 9));
    let sums = String::from_iter((1..=3).map(|frame| format!("{hash}  {frame}.dpx\n")));
    assert_eq!(text(&link.get("out/latest/?b3sums", &[])), sums);
    assert_ne!(guides_wget(&link, "lacking"), 0);
}

#[test]
fn the_guides_wget_saves_each_name_as_it_is_or_fails() {
    let cluster = Cluster::new();
    let [fits, long] = [236, 237].map(|length| "n".repeat(length));
    let in_long_folder = format!("{long}/f");
    let names = [
        (&*fits, true),
        ("tab\t", true),
        ("100%", true),
        (&long, false),
        (&in_long_folder, false),
        ("p%20c", false),
        ("p%20c/f", false),
        ("leader.countdown.html", false),
        (".countdown?", false),
        ("cafe\u{301}/re\u{301}el/f", true),
    ];
    for (number, (name, _)) in names.iter().enumerate() {
        write(cluster.path(format!("reel/{number}/{name}")), "bytes");
    }
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    for (number, (name, must_work)) in names.into_iter().enumerate() {
        let code = guides_wget(&portal.link(&format!("--path {number} --reads 99")), "got");
        assert_eq!(code == 0, cluster.path(format!("got/{number}/{name}")).exists(), "{name}");
        assert!(code == 0 || !must_work, "{name}");
    }
}

/// Expected to fail: see `journal/bugs/wget-respells-the-links-own-folder.md`.
#[test]
#[should_panic(expected = "saved under another spelling")]
fn the_guides_wget_keeps_the_spelling_of_the_links_own_folder() {
    let cluster = Cluster::new();
    cluster.share(&[("cafe\u{301}/f", 9)]);
    let portal = Portal::start(&cluster);
    let code = guides_wget(&portal.link("--path cafe\u{301} --reads 99"), "got");
    assert!(
        code != 0 || cluster.path("got/cafe\u{301}/f").exists(),
        "saved under another spelling"
    );
}

#[test]
fn wget_gets_all_names_of_a_large_folder_in_one_reply() {
    const FRAMES: usize = 12_000;
    let cluster = Cluster::new();
    for frame in 0..FRAMES {
        write(cluster.path(format!("reel/seq/reel7_sh010_main_plate_v003.{frame:05}.exr")), "");
    }
    cluster.share(&[]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 99 --follow");
    for http in ["--http1.1", "--http1.0"] {
        let reply = link.get("seq/", &["-AWget/1.21", http]);
        assert_eq!(text(&reply).matches(".exr\"").count(), FRAMES);
        assert!(!text(&reply).contains("?from="));
    }
}

/// A script that makes six folders with links to each other. Each has the output of `notes` in a file.
fn linked_shots(notes: &str) -> String {
    format!(
        "for a in 1 2 3 4 5 6; do mkdir $a; {notes} > $a/notes; for b in 1 2 3 4 5 6; do \
         [ $a = $b ] || ln -s ../$b $a/see-$b; done; done"
    )
}

#[test]
fn three_passes_bring_wget_to_the_movie_beside_folders_that_link_to_each_other() {
    let cluster = Cluster::new();
    cluster.share(&[("out/web/final/v1/h264/cut.mp4", 9)]);
    publish(&cluster, &format!("cd out; {}", linked_shots("echo $a")));
    let portal = Portal::start(&cluster);
    assert_eq!(guides_wget(&portal.link("--path out --passes 3"), "got"), 8);
    shell(&cluster, "cd got/out; cmp ../../reel/out/web/*/*/*/cut.mp4 web/final/v1/h264/cut.mp4");
}

#[test]
fn wget_names_folders_that_link_to_each_other_and_copies_the_rest() {
    let cluster = Cluster::new();
    cluster.share(&[
        ("out/web/final/v1/h264/cut.mp4", 9),
        ("out/plates/1.dpx", 9),
        ("out/v3/f", 9),
    ]);
    let shots = linked_shots(":");
    publish(&cluster, &format!("cd out; {shots}; ln -s v3 latest; ln -s ../plates v3/plates"));
    let portal = Portal::start(&cluster);
    // There are 1,956 routes between the six.
    let link = portal.link("--path out --reads 300");
    assert_eq!(guides_wget(&link, "got"), 8);
    shell(&cluster, "cd got/out; ls web/final/v1/h264/cut.mp4 6/notes latest/plates/1.dpx");
    assert_eq!(link.get("", &[]).status, 200);
}

#[test]
fn one_pass_is_enough_for_wget_and_not_far_more_among_folders_that_link_in_circles() {
    let every_other = "for b in $(seq 9); do [ $a = $b ] || ln -s ../../$b $a/refs/$b; done";
    let the_next = "ln -s ../../$((a % 9 + 1)) $a/refs/next";
    let all_earlier = "for b in $(seq $((a / 2))); do ln -s ../$b $a/see-$b; done";
    for links in [every_other, the_next, all_earlier] {
        let cluster = Cluster::new();
        cluster.share(&[("notes", 9)]);
        publish(
            &cluster,
            &format!("for a in $(seq 9); do mkdir -p $a/refs; echo > $a/f; {links}; done"),
        );
        let portal = Portal::start(&cluster);
        let link = portal.link("--passes 1");
        let granted =
            cluster.admin().json(&format!("show {}", link.id))["granted"].as_u64().unwrap();
        guides_wget(&link, "got");
        assert_eq!(link.get("notes", &[]).status, 200);
        let used = link.served_in_all();
        assert!(granted < 3 * used, "{used} of {granted} for `{links}`");
    }
}
