//! No download and no playback has bytes of two versions.

use std::fs;
use std::io::Read;

use rustix::process::Signal;

use super::chromium::Chromium;
use super::{Link, Portal, get, skip_head};
use crate::common::{Cluster, MIB, Ran, eventually, noise, write};
use crate::one_version::{mirrored, publish};
use crate::true_copies::shell;

pub(super) fn await_file(link: &Link, path: &str) {
    eventually("the link has moved on", || (link.get(path, &[]).status == 200).then_some(()));
}

#[test]
fn a_links_first_reply_stays_in_its_version() {
    let cluster = mirrored(&[("cut", 40 * MIB)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 5000 --follow");
    let mut viewer = skip_head(portal.stall(&link, "cut"));
    write(cluster.path("recut"), noise("recut", 40 * MIB));
    publish(&cluster, "mv ../recut cut; : > new");
    await_file(&link, "new");

    let mut body = vec![0; 40 * MIB];
    viewer.read_exact(&mut body).unwrap();
    assert!(body == noise("cut", 40 * MIB), "it has other bytes");
}

#[test]
fn no_tool_resumes_in_other_bytes_after_a_restart_or_at_another_link() {
    for (first_link, second_link) in [(" --follow", None), ("", Some("")), ("", Some(" --follow"))]
    {
        let cluster = Cluster::new();
        cluster.share(&[("changed", 900), ("by-hash", 900), ("same", 900)]);
        publish(&cluster, "touch -d 2002-01-01 *");
        let mut portal = Portal::start(&cluster);
        let link = portal.link(&format!("--reads 5000{first_link}"));
        let by_hash = format!("by-hash?hash={}", blake3::hash(&noise("by-hash", 900)));
        let parts = ["changed", "same", &by_hash].map(|it| link.get(it, &["-Aa-tool", "-r0-99"]));
        assert_eq!(link.get("changed", &["-r-100"]).status, 206);
        let since = format!("-HIf-Unmodified-Since: {}", parts[0].header("last-modified"));
        write(cluster.path("reel/changed"), noise("recut", 900));
        publish(&cluster, "cp changed by-hash; touch -d 2002-01-01 * new");
        portal.restart(Signal::KILL);
        let link = second_link.map_or(link, |it| portal.link(&format!("--reads 5000{it}")));
        await_file(&link, "new");

        let ranges =
            [&["-r100-"][..], &["-r100-899"], &["-r-800"], &["-r0-0,100-"], &["-r100-", &since]];
        for range in ranges {
            assert_eq!(link.get("same", range).status, 206, "{range:?}");
            for name in ["changed", "by-hash"] {
                // Another viewer's download must not make the old part look current.
                assert_eq!(link.get(name, &[]).body, noise("recut", 900));
                for tool in ["-Acurl/8", "-Arclone/v1", "-HUser-Agent:"] {
                    let status = link.get(name, &[range, &[tool]].concat()).status;
                    assert!([412, 428].contains(&status), "{name} {range:?} {tool}: {status}");
                }
            }
        }
        let starts = ["changed", "by-hash"].map(|name| link.get(name, &["-r0-799"]).status);
        assert_eq!(starts, [428, 206], "only of the first may a reader have just the end");
    }
}

#[test]
fn a_part_that_release_0_6_recorded_for_a_link_still_counts() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 900)]);
    let mut portal = Portal::start(&cluster);
    portal.link("--reads 99").get("cut", &["-r0-99"]);
    let home = cluster.agent(1).home;
    for file in fs::read_dir(home.join("parts")).unwrap().map(Result::unwrap) {
        let of_the_link = home.join("portal/parts/0123456789abcdef").join(file.file_name());
        write(of_the_link, &fs::read(file.path()).unwrap()[..16]);
        fs::remove_file(file.path()).unwrap();
    }
    cluster.share(&[("cut", 999)]);
    portal.restart(Signal::TERM);
    assert_eq!(portal.link("--reads 99").get("cut", &["-r100-"]).status, 428);
}

#[test]
fn a_part_that_the_disk_would_not_record_counts_and_is_recorded_later() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 900), ("other", 9)]);
    let obstacle = cluster.agent(1).home.join("parts");
    write(obstacle.clone(), "");
    let mut portal = Portal::start(&cluster);
    let link = portal.link("--reads 99");
    let statuses = ["-r100-", "-r0-99", "-r100-"].map(|range| link.get("cut", &[range]).status);
    assert_eq!(statuses, [428, 206, 206]);
    cluster.share(&[("cut", 999)]);
    let link = portal.link("--reads 99");
    assert_eq!(link.get("cut", &["-r100-998"]).status, 428);
    fs::remove_file(obstacle).unwrap();
    link.get("other", &[]);
    portal.restart(Signal::KILL);
    assert_eq!(link.get("cut", &["-r100-998"]).status, 428);
}

#[test]
fn a_new_player_plays_a_movie_that_has_changed() {
    let cluster = Cluster::new();
    cluster.share(&[("cut #1.mov", 900)]);
    let portal = Portal::start(&cluster);
    let following = portal.link("--reads 5000 --follow");
    following.get("cut%20%231.mov", &[]);
    // Its index is at the end, so a player must seek.
    let movie = "-f lavfi -i testsrc=s=640x480 -frames:v 5 -c:v rawvideo -pix_fmt rgb24";
    publish(&cluster, &format!("ffmpeg -v error -y {movie} 'cut #1.mov'; : > new"));
    await_file(&following, "new");
    for link in [following, portal.link("--reads 5000")] {
        for name in ["", "-user_agent libmpv"] {
            let play = format!("{name} -i {}cut%20%231.mov -f framecrc -", link.url);
            let frames = shell(&cluster, &format!("http_proxy= ffmpeg -v error -xerror {play}"));
            assert_eq!(frames.lines().filter(|it| !it.starts_with('#')).count(), 5);
        }
    }
}

#[test]
fn a_player_is_not_fixed_to_one_state_of_a_playlist() {
    let cluster = Cluster::new();
    let names = ["live.m3u8", "live.MPD", "1.ts"];
    cluster.share(&names.map(|name| (name, 9)));
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 99 --follow");
    let viewing = begin_viewing(&link, "live.m3u8");
    let ask = |name| get(&cluster, &format!("{viewing}{name}"), &["-ALavf/59", "-r0-"]);
    assert_eq!(names.map(|name| ask(name).status), [206, 206, 308]);
    publish(&cluster, "echo grown | tee live.* new");
    await_file(&link, "new");
    assert_eq!([ask(names[0]).body, ask(names[1]).body], [b"grown\n"; 2]);
}

/// The URL of the folder in which a new player of `playlist` looks for its segments.
fn begin_viewing(link: &Link, playlist: &str) -> String {
    let curl = "curl -qfsL --noproxy '*' -ALavf/59 -o playlist -w '%{url_effective}'";
    shell(link.cluster, &format!("{curl} {}{playlist}", link.url))
        .rsplit_once('/')
        .unwrap()
        .0
        .to_owned()
        + "/"
}

#[test]
fn a_new_player_of_a_playlist_gets_a_changed_reel_and_a_running_one_joins_no_versions() {
    let cluster = mirrored(&[("hls/cut.m3u8", 9), ("hls/reel.ts", 900)]);
    let mut portal = Portal::start(&cluster);
    let id = cluster.admin().ok("grant reel --to agent-1 --reads 999 --follow");
    let gateway = cluster.agent(1).start(&format!("gateway {id}"));
    let at_gateway = Link { cluster: &cluster, id, url: gateway.first_line.clone() };
    let links = [&portal.link("--reads 999 --follow"), &at_gateway];
    let segment = |viewing: &String| {
        let curl = "curl -qfsL --noproxy '*' -ALavf/59 -r100-199";
        Ran::of(cluster.command("sh").args(["-c", &format!("{curl} {viewing}reel.ts")]), "").stdout
    };
    let [old, new] = ["hls/reel.ts", "recut"].map(|seed| noise(seed, 900)[100..200].to_vec());
    let running = links.map(|link| begin_viewing(link, "hls/cut.m3u8"));
    assert_eq!(running.each_ref().map(segment), [&old[..]; 2]);
    write(cluster.path("reel/hls/reel.ts"), noise("recut", 900));
    publish(&cluster, ": > new");
    links.iter().for_each(|link| await_file(link, "new"));

    assert_eq!(links.map(|link| segment(&begin_viewing(link, "hls/cut.m3u8"))), [&new[..]; 2]);
    // Only a gateway serves an earlier version.
    assert_eq!(running.each_ref().map(segment), [&[], &old[..]]);
    portal.restart(Signal::KILL);
    assert_eq!(segment(&running[0]), b"");
}

#[test]
fn every_known_player_is_redirected_to_the_hash() {
    let cluster = Cluster::new();
    cluster.share(&[("cut.mov", 9)]);
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 99 --follow");
    let address = format!("./cut.mov?hash={}", blake3::hash(&noise("cut.mov", 9)));
    for player in
        ["-AVLC/3.0", "-AAppleCoreMedia/1.0", "-HIcy-MetaData: 1", "-HSec-Fetch-Dest: video"]
    {
        let reply = link.get("cut.mov", &[player, "-r0-"]);
        assert!(reply.status == 308 && reply.header("location") == address, "{player}");
    }
}

#[test]
fn a_file_of_which_no_byte_was_sent_is_served_in_ranges_after_a_change() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 1), ("b", 1), ("listed", 900), ("looked-at", 900)]);
    let id = cluster.grant(99);
    let gateway = cluster.agent(1).start(&format!("gateway {id}"));
    for path in ["", "a", "b"] {
        assert_eq!(get(&cluster, &format!("{}{path}", gateway.first_line), &[]).status, 200);
    }
    let portal = Portal::start(&cluster);
    let following = portal.link("--reads 999 --follow");
    following.get("looked-at", &["-I"]);
    cluster.share(&[("listed", 999), ("looked-at", 999), ("new", 1)]);
    await_file(&following, "new");
    for link in [&following, &portal.link("--reads 99")] {
        for range in ["-r0-499", "-r500-998", "-r-9"] {
            assert_eq!(["listed", "looked-at"].map(|it| link.get(it, &[range]).status), [206; 2]);
        }
    }
    // A reader that goes by the old size would save only the start of the new file.
    assert_eq!(
        ["-r0-899", "-r500-899", "-r500-949", "-r500-1999"]
            .map(|it| following.get("looked-at", &[it]).status),
        [428; 4]
    );
}

#[test]
fn the_page_plays_a_symbolic_link_by_the_hash_of_its_target() {
    let cluster = Cluster::new();
    cluster.share(&[("notes", 1)]);
    publish(&cluster, "ffmpeg -v error -f lavfi -i sine=d=9 m1.wav; ln -s m1.wav mix.wav");
    let portal = Portal::start(&cluster);
    let browser = Chromium::start(&cluster);
    browser.open(&portal.link("--reads 5000 --follow").url);
    browser.click(".open[href$='mix.wav']");
    browser.wait_until("$('audio')?.duration > 8");
    let hash = blake3::hash(&fs::read(cluster.path("reel/m1.wav")).unwrap());
    assert_eq!(browser.eval("new URL($('audio').src).search"), format!("?hash={hash}"));
}
