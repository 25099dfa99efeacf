//! The real rclone makes a true copy, or fails.

use super::{Portal, get};
use crate::common::{Cluster, eventually};
use crate::living::{grant_following, publish};
use crate::true_copies::shell;

#[test]
fn rclone_copies_folders_and_saves_none_as_a_file() {
    let cluster = Cluster::new();
    cluster.share(&[("shots/sh1/plate", 9), ("shots/sh2/plate", 9)]);
    publish(&cluster, "mkdir cut; ln -s ../shots/sh1 cut/latest");
    let gateway = cluster.agent(1).start(&format!("gateway {}", cluster.grant(99)));
    let portal = Portal::start(&cluster);
    let copy = |(url, folder): (&String, &str)| {
        let rclone = format!("rclone copy --retries 1 --http-url {url} :http:{folder} out 2>log");
        let script = format!("mkdir out; {rclone} || echo failed; find out -type f; rm -r out");
        shell(&cluster, &script)
    };
    let sources = [
        (&gateway.first_line, "shots/sh1"),
        (&portal.link("--passes 1 --path shots/sh1").url, ""),
        (&gateway.first_line, "cut"),
        (&portal.link("--reads 99").url, "cut/"),
        (&portal.link("--reads 99").url, "shots/sh1"),
    ];
    let expected = ["out/plate\n", "out/shots/sh1/plate\n", "failed\n", "failed\n", "out/plate\n"];
    assert_eq!(sources.map(copy), expected);
}

/// What `rclone COMMAND` prints for the link or gateway at `url`, or `None` if it fails.
fn rclone(cluster: &Cluster, url: &str, command: &str) -> Option<String> {
    let script = format!("rclone --retries 1 --http-url {url} {command} 2>log || echo failed");
    Some(shell(cluster, &script)).filter(|it| !it.ends_with("failed\n"))
}

#[test]
fn rclone_lists_all_of_a_folder_that_has_several_pages() {
    let cluster = Cluster::new();
    cluster.share(&[("keep", 9)]);
    publish(&cluster, "mkdir shot; for it in $(seq 4010); do echo $it > shot/$it.exr; done");
    let portal = Portal::start(&cluster);
    let listed = rclone(&cluster, &portal.link("--reads 99").url, "lsf --http-no-head :http:shot/");
    assert_eq!(listed.unwrap().lines().count(), 4010);
}

#[test]
fn rclone_fails_and_deletes_nothing_wherever_a_count_runs_out() {
    let cluster = Cluster::new();
    cluster.share(&[("all/cut", 9), ("all/mix", 9), ("all/a note", 9)]);
    publish(&cluster, "ln -s nothing all/dead; cp -r all ../out; rm ../out/dead");
    let portal = Portal::start(&cluster);
    for reads in [1, 2, 3, 4, 5, 99] {
        let url = portal.link(&format!("--reads {reads}")).url;
        let synced = rclone(&cluster, &url, "sync --ignore-times :http:all/ out");
        assert_eq!(synced.is_some(), reads == 99, "{reads}");
        assert_eq!(shell(&cluster, "diff -r -x dead reel/all out"), "");
    }
    let link = portal.link("--reads 1");
    link.get("all/cut", &[]);
    assert_eq!(rclone(&cluster, &link.url, "lsf :http:all"), None);
}

#[test]
fn rclone_is_refused_a_file_whose_size_it_has_wrong_until_it_lists_again() {
    let cluster = Cluster::new();
    cluster.share(&[("cut", 100), ("mix", 100)]);
    let portal = Portal::start(&cluster);
    let cap = grant_following(&cluster, "--reads 999");
    let gateway = cluster.agent(1).start(&format!("gateway {cap}"));
    let ask = |url: &str, options: &[&str]| {
        get(&cluster, url, &[&["-A", "rclone/v1.60"], options].concat())
    };
    let (look, read_in_mount) = (["-IL"], ["-r", "0-134217727"]);

    let link = portal.link("--reads 999 --follow");
    let urls = [&link.url, &gateway.first_line].map(|it| format!("{it}cut"));
    urls.iter().for_each(|url| assert_eq!(ask(url, &look).status, 200));
    cluster.share(&[("cut", 200)]);
    for url in &urls {
        eventually("a copy gets the new file", || (ask(url, &[]).body.len() == 200).then_some(()));
        assert_eq!(ask(url, &read_in_mount).status, 428);
        ask(url, &look);
        assert_eq!(ask(url, &read_in_mount).body.len(), 200);
    }

    let link = portal.link("--reads 1");
    let url = format!("{}./mix", link.url);
    link.get("cut", &[]);
    assert_eq!(ask(&url, &look).status, 307);
    cluster.admin().ok(&format!("top-up {} --reads 99", link.id));
    eventually("the top-up arrives", || (link.get("mix", &[]).status == 200).then_some(()));
    assert_eq!(ask(&url, &[]).status, 428);
    ask(&url, &look);
    assert_eq!(ask(&url, &[]).body.len(), 100);
}
