//! Granting, delegating, reading and revoking.

use std::fs;

use serde_json::json;

use crate::common::{Cluster, MIB, assert_same_folders, noise};

#[test]
fn a_count_of_ten_gives_exactly_ten_reads_spread_over_three_peers() {
    let cluster = Cluster::with(3, 1);
    cluster.share(&[("1/f", 100), ("2/f", 100), ("3/f", 100)]);
    for n in 1..=3 {
        cluster.admin().ok(&format!("mirror add reel --to peer-{n} --path {n}"));
    }
    let cap = cluster.grant(10);
    // With the owner gone, each folder is on exactly one peer.
    cluster.stop("admin");

    let agent = cluster.agent(1);
    for n in (1..=3).cycle().take(10) {
        assert_eq!(agent.bytes(&format!("cat {cap} {n}/f")), noise(&format!("{n}/f"), 100));
    }
    for n in 1..=3 {
        agent.refused(5, &format!("cat {cap} {n}/f"));
    }
    let view = agent.settled(&cap);
    assert_eq!([&view["state"], &view["served"]], [&json!("exhausted"), &json!(10)]);
}

#[test]
fn a_six_level_chain_narrows_at_each_step_and_cannot_widen_or_overdraw() {
    let cluster = Cluster::with(0, 7);
    let folder = |level: usize| vec!["d"; level].join("/");
    let files: Vec<String> = (0..=6).map(|level| format!("./{}/f", folder(level))).collect();
    cluster.share(&files.iter().map(|path| (path.as_str(), 10)).collect::<Vec<_>>());

    let root = cluster.admin().ok("grant reel --to agent-1 --reads 600 --path d");
    let mut cap = root.clone();
    for level in 1..=6 {
        let (holder, reads) = (cluster.agent(level), 700 - 100 * level);
        let delegate = format!("delegate {cap} --to agent-{}", level + 1);
        holder.refused(4, &format!("{delegate} --reads 1 --path ./{}", folder(level - 1)));
        holder.refused(5, &format!("{delegate} --reads {}", reads + 1));
        holder.refused(3, &format!("cat {cap} {}", files[level - 1]));
        assert_eq!(holder.bytes(&format!("cat {cap} {}", files[level])), noise(&files[level], 10));
        if level < 6 {
            let narrower = folder(level + 1);
            cap = holder.ok(&format!("{delegate} --reads {} --path {narrower}", reads - 100));
        }
    }

    assert_eq!(cluster.admin().json(&format!("revoke {root} --wait"))["revoked"], 6);
    cluster.agent(6).refused(4, &format!("cat {cap} {}", files[6]));
}

#[test]
fn another_devices_key_gets_nothing() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(5);
    for line in ["cat CAP f", "ls CAP", "get CAP out", "show CAP", "revoke CAP"] {
        cluster.agent(2).refused(4, &line.replace("CAP", &cap));
    }
    cluster.agent(2).refused(4, &format!("delegate {cap} --to agent-2 --reads 1"));
    cluster.agent(2).refused(4, "grant reel --to agent-2 --reads 1");
    assert_eq!(cluster.agent(1).settled(&cap)["free"], 5);
}

#[test]
fn a_revocation_stops_parent_and_child_and_is_safe_to_repeat() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let parent = cluster.grant(100);
    let child = cluster.agent(1).ok(&format!("delegate {parent} --to agent-2 --reads 10"));
    cluster.agent(2).bytes(&format!("cat {child} f"));

    let receipt = cluster.admin().json(&format!("revoke {} --wait", &parent[..8]));
    assert_eq!([&receipt["revoked"], &receipt["outstanding"]], [2, 0]);
    assert_eq!(cluster.admin().json(&format!("revoke {parent}"))["revoked"], 0);
    assert!(cluster.agent(1).refused(4, &format!("cat {parent} f")).contains("revoked"));
    assert!(cluster.agent(2).refused(4, &format!("cat {child} f")).contains("revoked"));
    assert_eq!(cluster.agent(1).json("caps"), json!([]));
}

#[test]
fn pooled_children_share_their_parents_count() {
    let cluster = Cluster::with(0, 3);
    cluster.share(&[("f", 10)]);
    let parent = cluster.grant(3);
    let line = format!("delegate {parent} --to agent-2 agent-3 --reads 3 --pooled");
    let ids = cluster.agent(1).ok(&line);
    let (second, third) = ids.split_once('\n').unwrap();
    for (agent, cap) in [(2, second), (3, third), (2, second)] {
        cluster.agent(agent).bytes(&format!("cat {cap} f"));
    }
    cluster.agent(3).refused(5, &format!("cat {third} f"));
}

#[test]
fn the_limit_on_leaves_bounds_delegation() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 48k --leaves 2");
    let delegate = format!("delegate {cap} --to agent-2 --reads 1,000");
    cluster.agent(1).ok(&delegate);
    assert!(cluster.agent(1).refused(4, &delegate).contains("leaves"));
    let view = cluster.agent(1).json(&format!("show {cap}"));
    assert_eq!([&view["granted"], &view["delegated"], &view["worst_leak"]], [48_000, 1_000, 128]);
}

#[test]
fn cat_costs_one_unit_for_each_mib_and_nothing_more() {
    let cluster = Cluster::new();
    cluster.share(&[("even", 3 * MIB), ("odd", 2 * MIB + 1)]);
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    assert!(agent.bytes(&format!("cat {cap} even")) == noise("even", 3 * MIB));
    assert!(agent.bytes(&format!("cat {cap} odd")) == noise("odd", 2 * MIB + 1));
    let range = agent.bytes(&format!("cat {cap} even --offset 1000 --length {MIB}"));
    assert!(range == noise("even", MIB + 1000)[1000..]);
    assert_eq!(agent.settled(&cap)["served"], 3 + 3 + 1);
}

#[test]
fn a_dry_run_fails_as_the_command_would_for_an_unknown_holder_or_too_large_a_count() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 9)]);
    let cap = cluster.grant(100);
    let pooled = cluster.agent(1).ok(&format!("delegate {cap} --to agent-1 --reads 9 --pooled"));
    for (by, line, code) in [
        ("admin", "grant reel --to agnet-1 --reads 9".into(), 3),
        ("admin", "grant reel --to team:absent --passes 1".into(), 3),
        ("agent-1", format!("delegate {cap} --to agnet-2 --reads 9"), 3),
        ("agent-1", format!("delegate {cap} --to agent-2 --reads 101"), 5),
        ("agent-1", format!("delegate {cap} --to agent-1 --to agent-2 --reads 60"), 5),
        ("agent-1", format!("delegate {cap} --to agent-2 --reads 101 --pooled"), 0),
        ("agent-1", format!("delegate {pooled} --to agent-2 --reads 101"), 0),
        ("agent-1", format!("delegate {cap} --to agent-2 --reads 90"), 0),
    ] {
        for line in [format!("{line} --dry-run"), line] {
            let ran = cluster.device(by).run(&line);
            assert_eq!(ran.code, code, "{line}: {}", ran.stderr);
        }
    }
}

#[test]
fn passes_are_enough_to_list_and_read_the_scope_that_many_times() {
    let cluster = Cluster::new();
    let frames: Vec<String> = (1..=9).map(|n| format!("a/sh010/p.{n:04}.exr")).collect();
    let mut files = vec![("a/sh020/deep/big", 2 * MIB + 5), ("a/sh020/empty", 0), ("b/x", 9)];
    files.extend(frames.iter().map(|path| (path.as_str(), 100)));
    cluster.share(&files);
    let paths = "--path a/sh010/p.%04d.exr@3-5 --path a/sh020";

    let plan =
        cluster.admin().json(&format!("grant reel --to agent-1 --passes 2 {paths} --dry-run"));
    assert_eq!([&plan["files"], &plan["bytes"]], [5, 2 * MIB + 305]);
    assert_eq!(cluster.agent(1).json("caps"), json!([]));

    let cap = cluster.admin().ok(&format!("grant reel --to agent-1 --passes 2 {paths}"));
    assert_eq!(cluster.agent(1).json(&format!("show {cap}"))["granted"], plan["reads"]);
    for pass in ["one", "two"] {
        fs::remove_dir_all(cluster.agent(1).home.join("cache")).ok();
        cluster.agent(1).ok(&format!("get {cap} {pass}"));
        assert_eq!(fs::read_dir(cluster.path(pass).join("a/sh010")).unwrap().count(), 3);
        assert_same_folders(&cluster.path("reel/a/sh020"), &cluster.path(pass).join("a/sh020"));
    }
}

#[test]
fn a_delegator_spends_units_only_when_it_asks_for_sizes() {
    let cluster = Cluster::new();
    cluster.share(&[("a/one", MIB + 1), ("a/two", 1), ("b/three", 1)]);
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    agent.ok(&format!("delegate {cap} --to agent-2 --reads 5 --path a"));
    assert_eq!(agent.settled(&cap)["served"], 0);

    let child = agent.ok(&format!("delegate {cap} --to agent-2 --passes 1 --path a"));
    cluster.agent(2).ok(&format!("get {child} out"));
    assert_same_folders(&cluster.path("reel/a"), &cluster.path("out/a"));
    agent.refused(3, &format!("delegate {cap} --to agent-2 --passes 1 --path a/too"));
}

#[test]
fn a_command_leaves_no_key_in_a_folder_that_is_no_home() {
    let cluster = Cluster::new();
    let folder = cluster.path("not a home");
    fs::create_dir(&folder).unwrap();
    let mut device = cluster.agent(1);
    device.home = folder.clone();
    assert!(device.refused(2, "shares").contains("has joined no group"));
    assert_eq!(folder.read_dir().unwrap().count(), 0);
}

#[test]
fn a_mistyped_path_or_name_grants_nothing() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/p.0001.exr", 1)]);
    for path in ["sh01", "sh010/p.%04d.exr@2-9", "sh010/q.%04d.exr@1-9"] {
        let line = format!("grant reel --to agent-1 --reads 5 --path {path}");
        assert!(cluster.admin().refused(3, &line).contains(path));
    }
    cluster.admin().refused(3, "grant real --to agent-1 --reads 5");
    cluster.admin().refused(3, "grant reel --to agent-1 agent-9 --reads 5");
    assert_eq!(cluster.agent(1).json("caps"), json!([]));
}

#[test]
fn a_removed_device_loses_all_that_it_holds() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(10);
    let child = cluster.agent(1).ok(&format!("delegate {cap} --to agent-2 --reads 5"));
    assert_eq!(cluster.admin().json("remove agent-1 --wait")["revoked"], 2);
    cluster.agent(1).refused(4, &format!("cat {cap} f"));
    cluster.agent(1).refused(4, "caps");
    cluster.agent(2).refused(4, &format!("cat {child} f"));
}
