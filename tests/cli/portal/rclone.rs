//! The real rclone makes a true copy, or fails.

use super::Portal;
use crate::common::Cluster;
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
