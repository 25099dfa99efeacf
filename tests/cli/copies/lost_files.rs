//! A download of a version in which some file has no copy that runs.

use std::fs;

use crate::common::{Cluster, eventually};

#[test]
fn get_brings_all_but_the_file_that_no_running_peer_has() {
    const FRAMES: usize = 1_500;
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("notes", 5)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("admin");
    let names = Vec::from_iter((0..FRAMES).map(|it| format!("shot/{it:04}")));
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 9))));
    let cap = cluster.grant(100_000);
    fs::remove_file(cluster.path("reel/shot/0004")).unwrap();
    cluster.restart("admin");
    let count =
        |folder: &str| names.iter().filter(|it| cluster.path(folder).join(it).exists()).count();
    let is_stored =
        |name: &&String| cluster.object("peer-1", crate::common::noise(name, 9)).exists();
    let has_failed = || cluster.admin().json("mirror list")[0]["state"] == "failing";
    let has_the_rest =
        || (names.iter().filter(is_stored).count() == FRAMES - 1 && has_failed()).then_some(());
    eventually("the mirror has the other frames", has_the_rest);
    let get = |folder| {
        let said = cluster.agent(1).refused(6, &format!("get {cap} {folder}"));
        assert_eq!(count(folder), FRAMES - 1, "{folder}: {said}");
        assert!(said.contains("`shot/0004`"), "{said}");
    };
    cluster.stop("admin");
    get("stopped");
    // The routes still name a publisher that was killed.
    cluster.restart("admin");
    cluster.agent(1).once_available(&format!("cat {cap} notes"));
    cluster.kill("admin");
    get("killed");
}
