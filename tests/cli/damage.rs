//! Files that are away, overwritten or damaged, and what holders and operators are told of them.

use std::fs;

use serde_json::json;

use crate::common::{Cluster, noise, write};

#[test]
fn a_file_that_is_away_means_try_later_stops_no_other_download_and_comes_back_by_itself() {
    let cluster = Cluster::new();
    let names: Vec<String> = (0..50).map(|number| format!("{number}")).collect();
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 10))));
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    fs::rename(cluster.path("reel/0"), cluster.path("aside")).unwrap();
    assert!(agent.refused(6, &format!("get {cap} out")).contains("cannot read its copy of `0`"));
    assert_eq!(fs::read_dir(cluster.path("out")).unwrap().count(), 49);
    assert_eq!(cluster.admin().json("status")["withdrawn"][0]["path"], "0");

    fs::rename(cluster.path("aside"), cluster.path("reel/0")).unwrap();
    assert_eq!(agent.bytes(&format!("cat {cap} 0")), noise("0", 10));
    assert_eq!(cluster.admin().json("status")["withdrawn"], json!([]));
}

#[test]
fn an_old_version_is_unavailable_while_its_mirror_is_down_and_gone_once_it_has_none() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let (read, agent) = (format!("cat {} f", cluster.grant(100)), cluster.agent(1));
    write(cluster.path("reel/f"), "second version");
    cluster.admin().ok("share reel --name reel --wait");

    for end in [Cluster::stop, Cluster::kill] {
        end(&cluster, "peer-1");
        agent.refused(6, &read);
        cluster.restart("peer-1");
        assert_eq!(agent.once_available(&read).stdout, noise("f", 10));
    }
    cluster.stop("peer-1");
    cluster.admin().ok("mirror remove reel --to peer-1");
    agent.refused(7, &read);
}

#[test]
fn reading_what_a_publish_overwrote_says_so_and_raises_no_alert() {
    let cluster = Cluster::new();
    cluster.share(&[("changed", 10), ("deleted", 10), ("kept", 10)]);
    let old = cluster.grant(100);
    write(cluster.path("reel/changed"), "second version");
    fs::remove_file(cluster.path("reel/deleted")).unwrap();
    cluster.admin().ok("share reel --name reel");
    for path in ["changed", "deleted"] {
        for line in [format!("cat {old} {path}"), format!("get {old} out --path {path}")] {
            let error = cluster.agent(1).refused(7, &format!("{line} --json"));
            assert!(error.contains(r#""outcome":"replaced""#), "{error}");
            assert!(error.contains("in a newer version"), "{error}");
        }
    }
    assert_eq!(cluster.admin().json("status")["withdrawn"], json!([]));
}

#[test]
fn a_mirrors_file_that_only_an_old_version_has_is_unavailable_while_it_is_away() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let read = format!("cat {} f", cluster.grant(100));
    let copy = cluster.object("peer-1", noise("f", 10));
    write(cluster.path("reel/f"), "second version");
    cluster.admin().ok("share reel --name reel --wait");

    fs::rename(&copy, cluster.path("aside")).unwrap();
    assert!(cluster.agent(1).refused(6, &read).contains("cannot read its copy of `f`"));
    fs::rename(cluster.path("aside"), &copy).unwrap();
    assert_eq!(cluster.agent(1).bytes(&read), noise("f", 10));
}
