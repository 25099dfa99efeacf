//! The guards of publishing hold in whichever Unicode form the disk has a name.

use std::fs;

use crate::common::{Cluster, Process, eventually, write};
use crate::folder_in_use::names;
use crate::full_disk::Disk;
use crate::true_copies::shell;
use crate::watching::{WATCH, await_bytes, published};

const SHARE: &str = "share reel --name reel";
/// As a Mac types it, and neither composed nor decomposed.
const NAMES: [&str; 2] = ["cafe\u{301}", "\u{e9}te\u{301}"];

fn with_plates() -> Cluster {
    let cluster = Cluster::new();
    cluster.share(&[("1", 9), ("2", 9), ("3", 9), ("4", 9), ("5", 9)]);
    cluster
}

#[test]
fn a_disk_takes_deliveries_and_is_missed() {
    for name in NAMES {
        let cluster = with_plates();
        let (admin, file) = (cluster.admin(), cluster.path(format!("reel/{name}/{name}")));
        write(&file, "notes");
        admin.ok(SHARE);
        fs::remove_file(file).unwrap();
        let disk = Disk::mount(&cluster, &format!("reel/{name}"));
        write(disk.outside.join(name), "notes");
        assert_eq!(disk.run("admin", "receive reel").code, 0);
        assert!(admin.refused(2, SHARE).contains("a disk was mounted"));

        cluster.stop("admin");
        let _serve = Process::start(&mut disk.command("admin", "serve"));
        write(cluster.path("f"), "a frame");
        let cap = admin.ok("grant reel --to agent-1 --writes 9");
        cluster.agent(1).ok(&format!("put {cap} f --path {name}/f"));
    }
}

#[test]
fn a_pattern_leads_through_an_absolute_link() {
    let cluster = with_plates();
    for name in NAMES {
        write(cluster.path(format!("reel/{name}/v3/cut")), "a cut");
        cluster.admin().ok(&format!("{SHARE} --exclude /{name}/latest/bids"));
        shell(&cluster, &format!("cd reel/{name}; touch v3/bids; ln -s $PWD/v3 latest"));
        assert!(cluster.admin().refused(2, SHARE).contains("v3/bids"));
        shell(&cluster, &format!("cd reel/{name}; rm v3/bids latest"));
    }
}

#[test]
fn a_withheld_file_stays_out_under_a_new_name() {
    for name in NAMES {
        let cluster = with_plates();
        cluster.admin().ok(&format!("{SHARE} --exclude /latest/bids"));
        let _watch = cluster.admin().start(WATCH);
        let await_withheld = |path: &str| {
            let is_told = |it: &String| it.contains("withholds") && it.contains(path);
            eventually(path, || Some(cluster.admin().ok("shares")).filter(is_told));
        };
        write(cluster.path("new/bids/bid"), "a bid");
        write(cluster.path("new/cut"), "a cut");
        shell(&cluster, &format!("ln -s {name} reel/latest; mv new reel/{name}"));
        await_bytes(&cluster, &format!("{name}/cut"), "a cut");
        await_withheld("/bids");
        shell(&cluster, &format!("cd reel/{name}; mv bids old"));
        await_withheld("/old");
        assert_eq!(names(&cluster, name), "cut");
    }
}

#[test]
fn a_frame_has_its_writers_name_and_stops_being_its_own() {
    let cluster = with_plates();
    cluster.admin().ok("receive reel");
    let cap = cluster.admin().ok("grant reel --to agent-1 --writes 99");
    // The share's form of the last has 300 bytes, which no disk takes.
    for name in NAMES.map(String::from).into_iter().chain(["\u{958}".repeat(50)]) {
        let put = |text: &str| {
            write(cluster.path("f"), text);
            cluster.agent(1).run(&format!("put {cap} f --path out/{name}")).code
        };
        assert_eq!([put("a take"), put("a retake")], [0, 0]);
        for change in ["mv $f spare; echo a fix > $f", "mv spare $f"] {
            shell(&cluster, &format!("f=reel/out/{name}; {change}"));
            cluster.admin().ok(SHARE);
        }
        assert_eq!(put("a late retry"), 2);
        assert_eq!(published(&cluster, &format!("out/{name}")).unwrap(), "a retake");
    }
}
