//! The real rclone makes a true copy, or fails.

use super::Portal;
use crate::common::{Cluster, eventually};
use crate::living::publish;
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

/// What `rclone COMMAND` prints for the link at `url`, or `None` if it fails.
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
fn a_count_that_runs_out_spoils_no_copy_of_rclones_and_a_top_up_ends_the_refusal() {
    let cluster = Cluster::new();
    cluster.share(&[("all/cut", 9), ("all/mix", 9), ("all/a note", 9)]);
    publish(&cluster, "echo 1 > all/more; cp -r all ../out");
    let portal = Portal::start(&cluster);
    let link = portal.link("--reads 2");
    rclone(&cluster, &link.url, "copy --multi-thread-cutoff 64M :http:all/ out");
    assert_eq!(shell(&cluster, "diff -r reel/all out"), "");

    let copy = || rclone(&cluster, &link.url, "copy --http-no-head :http:all/ new");
    assert_eq!(copy(), None);
    cluster.admin().ok(&format!("top-up {} --reads 99", link.id));
    eventually("the top-up arrives", || (link.get("all/mix", &[]).status == 200).then_some(()));
    assert!(copy().is_some());
    assert_eq!(shell(&cluster, "diff -r reel/all new"), "");
}
