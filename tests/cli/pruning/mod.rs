//! `shares`, `versions`, `prune` and `unshare`.

mod confirmed_copies;
mod last_copies;
mod random_archive;
mod replaced_files;

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{Cluster, MIB, Process, Ran, eventually, noise, write};

const SIZE: usize = 2 * MIB;

/// Version 1 of `reel`, which `peer-1` mirrors. Only `shot` changes between versions.
fn show() -> Cluster {
    let cluster = Cluster::with(1, 1);
    write(cluster.path("reel/shot"), shot(1));
    cluster.share(&[("plate", SIZE)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster
}

fn shot(take: u32) -> Vec<u8> {
    noise(&format!("take {take}"), SIZE)
}

fn publish(cluster: &Cluster, take: u32) -> String {
    write(cluster.path("reel/shot"), shot(take));
    cluster.admin().await_any_mirrors("share reel --name reel")
}

/// How many files of [`SIZE`] the mirror's disk holds.
fn mirrored_files(cluster: &Cluster) -> usize {
    let du = Ran::of(cluster.command("du").args(["-sb", "homes/peer-1/mirrors"]), "").stdout;
    String::from_utf8(du).unwrap().split('\t').next().unwrap().parse::<usize>().unwrap() / SIZE
}

fn stored_versions(cluster: &Cluster, device: &str) -> usize {
    let files = fs::read_dir(cluster.device(device).home.join("library/shares/reel")).unwrap();
    files
        .filter(|file| file.as_ref().unwrap().path().extension() == Some("version".as_ref()))
        .count()
}

fn column(rows: &Value, key: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[key].clone()).collect()
}

#[test]
fn share_prints_the_number_that_versions_lists_and_grant_takes() {
    let cluster = show();
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    assert!(publish(&cluster, 2).contains("version 2, hash "));
    publish(&cluster, 3);
    assert_eq!(admin.json("share reel --name reel")["number"], 3, "nothing has changed");
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --version 2");
    assert_eq!(agent.bytes(&format!("cat {cap} shot")), shot(2));

    let versions = admin.json("versions reel");
    let columns = ["number", "grants", "mirrors"].map(|key| column(&versions, key));
    assert_eq!(columns, [json!([3, 2, 1]), json!([0, 1, 0]), json!([1, 1, 1])]);
    let share = &admin.json("shares")[0];
    assert_eq!((&share["number"], &share["bytes"]), (&json!(3), &json!(2 * SIZE)));
    assert_eq!(
        (&share["version"], &share["mirrors"]),
        (&versions[0]["version"], &json!(["peer-1"]))
    );
    assert_eq!(agent.json("shares"), json!([]));
    agent.refused(4, "versions reel");
    admin.refused(3, "versions real");
}

#[test]
fn prune_frees_the_owner_and_mirrors_of_all_that_no_live_capability_names() {
    let cluster = show();
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    publish(&cluster, 2);
    let old = cluster.grant(99);
    (3..=5).for_each(|take| drop(publish(&cluster, take)));
    assert_eq!(mirrored_files(&cluster), 6);

    assert!(admin.json("prune reel --keep 2")["freed_bytes"].as_u64().unwrap() > 0);
    assert_eq!(column(&admin.json("versions reel"), "number"), json!([5, 4, 2]));
    assert_eq!((mirrored_files(&cluster), stored_versions(&cluster, "admin")), (4, 3));
    admin.refused(3, "grant reel --to agent-1 --reads 9 --version 3");
    admin.refused(2, "prune reel --keep 0");
    cluster.stop("admin");
    assert_eq!(agent.bytes(&format!("cat {old} shot")), shot(2));
    // It was fetched for version 1.
    assert_eq!(agent.bytes(&format!("cat {old} plate")), noise("plate", SIZE));

    admin.ok(&format!("revoke {old}"));
    cluster.stop("peer-1");
    assert!(admin.refused(6, "prune reel --keep 1").contains("peer-1 is not serving"));
    cluster.restart("peer-1");
    eventually("the mirror has pruned", || (mirrored_files(&cluster) == 2).then_some(()));
    admin.ok("mirror verify reel");
    assert_eq!(agent.bytes(&format!("cat {} shot", cluster.grant(9))), shot(5));
}

#[test]
fn a_version_that_a_revert_repeats_is_named_and_outlasts_its_first_number() {
    let cluster = show();
    let admin = cluster.admin();
    publish(&cluster, 2);
    admin.ok("revert reel --to 1");
    let listed = admin.run("versions reel");
    assert!(listed.stderr.contains("version 1 is the same as version 3"), "{listed:?}");

    let said = admin.ok("prune reel --keep-within 7d");
    assert!(
        said.starts_with("no version of reel had to go;") && !said.contains("mirror"),
        "{said}"
    );
    let said = admin.ok("prune reel --keep 1");
    assert!(said.starts_with("pruned reel to 1 version;") && said.ends_with("1 mirror"), "{said}");
    let cap = cluster.grant(9);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} shot")), shot(1));
}

#[test]
fn unshare_takes_the_copies_but_never_the_folder_and_a_share_can_come_back() {
    let cluster = show();
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let cap = cluster.grant(99);
    assert!(admin.refused(2, "unshare reel").contains("--revoke"));
    agent.ok(&format!("get {cap} before"));

    assert_eq!(admin.json("unshare reel --revoke")["revoked"], 1);
    agent.refused(4, &format!("cat {cap} shot"));
    assert!(!cluster.path("homes/peer-1/mirrors/reel").exists());
    assert_eq!(["admin", "peer-1"].map(|device| stored_versions(&cluster, device)), [0, 0]);
    assert_eq!(fs::read(cluster.path("reel/shot")).unwrap(), shot(1));
    assert_eq!(admin.json("shares"), json!([]));
    for line in
        ["grant reel --to agent-1 --passes 1", "versions reel", "mirror add reel --to peer-1"]
    {
        admin.refused(3, line);
    }
    admin.ok("unshare reel");

    // The same version, from peers that had it open when it was deleted.
    admin.ok("share reel --name reel");
    assert_eq!(agent.bytes(&format!("cat {} shot", cluster.grant(9))), shot(1));
    admin.ok("mirror add reel --to peer-1");
    cluster.stop("admin");
    assert_eq!(agent.bytes(&format!("cat {} shot", cluster.grant(9))), shot(1));
}

#[test]
fn a_mirror_that_was_away_deletes_its_copy_when_it_returns_but_not_an_adopted_folder() {
    let cluster = show();
    let admin = cluster.admin();
    write(cluster.path("own/shot"), shot(2));
    cluster.device("peer-1").ok("mirror adopt reel own");
    publish(&cluster, 2);
    cluster.kill("peer-1");
    admin.refused(6, "unshare reel");
    assert_eq!(admin.json("shares")[0]["unshared"], true);
    cluster.restart("peer-1");
    eventually("the mirror has let go", || (admin.json("shares") == json!([])).then_some(()));
    assert_eq!(mirrored_files(&cluster), 0);
    assert_eq!(fs::read(cluster.path("own/shot")).unwrap(), shot(2));
}

#[test]
fn a_prune_that_is_killed_or_runs_beside_share_loses_nothing_that_is_named() {
    const ROUNDS: u32 = 8;
    let cluster = show();
    let (admin, agent, old) = (cluster.admin(), cluster.agent(1), cluster.grant(999));
    let started = Instant::now();
    admin.ok("prune reel --keep 1");
    let whole: Duration = started.elapsed();
    for round in 0..ROUNDS {
        // Every other round has bytes that were pruned before.
        write(cluster.path("reel/shot"), shot(2 + round % 2));
        let start = |line| Process::spawn(admin.command(line).stdout(Stdio::null()));
        let (mut share, mut prune) =
            (start("share reel --name reel --allow-unmirrored"), start("prune reel --keep 1"));
        std::thread::sleep(whole * round / ROUNDS);
        prune.kill();
        cluster.kill("peer-1");
        cluster.restart("peer-1");
        assert_eq!(eventually("share has ended", || share.exit_code()), 0);

        let new = cluster.grant(99);
        assert_eq!(agent.once_available(&format!("cat {new} shot")).stdout, shot(2 + round % 2));
        assert_eq!(agent.once_available(&format!("cat {old} shot")).stdout, shot(1));
        admin.ok(&format!("revoke {new}"));
    }
    admin.ok("prune reel --keep 1");
    assert_eq!((mirrored_files(&cluster), stored_versions(&cluster, "admin")), (3, 2));
}

#[test]
fn prune_frees_the_owner_of_a_version_that_a_mirror_was_still_copying() {
    let cluster = show();
    let admin = cluster.admin();
    let share = |take| {
        write(cluster.path("reel/shot"), shot(take));
        admin.ok("share reel --name reel --allow-unmirrored");
    };
    cluster.stop("admin");
    share(2);
    eventually("the mirror is copying", || {
        (admin.json("versions reel")[0]["grants"] == 1).then_some(())
    });
    cluster.kill("peer-1");
    cluster.restart("admin");
    share(3);
    admin.refused(6, "prune reel --keep 1");
    share(4);
    assert_eq!(stored_versions(&cluster, "admin"), 3);

    // The mirror carries on only once the owner has pruned.
    write(cluster.path("homes/peer-1/publishing/reel.lock"), "");
    let held_up = fs::File::open(cluster.path("homes/peer-1/publishing/reel.lock")).unwrap();
    held_up.lock().unwrap();
    cluster.restart("peer-1");
    let mut prune = Process::spawn(admin.command("prune reel --keep 1").stdout(Stdio::null()));
    eventually("version 3 is gone", || (stored_versions(&cluster, "admin") == 2).then_some(()));
    drop(held_up);
    assert_eq!(eventually("prune has ended", || prune.exit_code()), 0);
    assert_eq!((mirrored_files(&cluster), stored_versions(&cluster, "admin")), (2, 1));
}

#[test]
fn peers_that_have_served_a_share_let_go_of_its_disk_and_serve_its_successor() {
    let cluster = show();
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let read_from_each = |take| {
        for away in ["admin", "peer-1"] {
            cluster.pause(away);
            let cap = cluster.grant(99);
            assert_eq!(agent.once_available(&format!("cat {cap} shot")).stdout, shot(take));
            cluster.signal(away, Signal::CONT);
        }
    };
    read_from_each(1);
    admin.ok("unshare reel --revoke");
    for peer in ["admin", "peer-1"] {
        let descriptors = format!("/proc/{}/fd", cluster.pid(peer));
        eventually("no deleted file is open", || {
            let all = fs::read_dir(&descriptors).unwrap().flatten();
            let mut open = all.filter_map(|fd| fs::read_link(fd.path()).ok());
            (!open.any(|file| file.to_string_lossy().contains("/reel/"))).then_some(())
        });
    }
    publish(&cluster, 2);
    admin.ok("mirror add reel --to peer-1");
    read_from_each(2);
}

#[test]
fn a_watch_does_not_bring_back_a_share_that_was_ended() {
    let cluster = show();
    let mut watch = cluster.admin().start("share reel --name reel --watch");
    cluster.admin().ok("unshare reel");
    write(cluster.path("reel/new"), "frame");
    assert_eq!(eventually("the watch has ended", || watch.exit_code()), 4);
    assert_eq!(cluster.admin().json("shares"), json!([]));
}

#[test]
fn unshare_takes_the_only_copy_only_when_it_is_told_to() {
    let cluster = show();
    let (admin, partner) = (cluster.admin(), cluster.agent(1));
    admin.ok("owners reel --add agent-1");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    assert!(admin.refused(2, "unshare reel").contains("--last-copy"));
    assert!(partner.refused(2, "unshare reel").contains("`admin`, no longer has"));
    cluster.kill("admin");
    assert!(partner.refused(2, "unshare reel").contains("`peer-1` may have the last copy"));
    assert_eq!(partner.once_available(&format!("cat {} shot", cluster.grant(9))).stdout, shot(1));

    partner.ok("unshare reel --revoke --last-copy");
    assert_eq!(mirrored_files(&cluster), 0);
}

#[test]
fn another_owner_may_unshare_while_the_publisher_has_every_file() {
    let cluster = show();
    cluster.admin().ok("owners reel --add agent-1");
    cluster.agent(1).ok("unshare reel");
    assert_eq!(mirrored_files(&cluster), 0);
}

#[test]
fn prune_leaves_a_version_to_grant_when_the_publisher_is_lost() {
    let cluster = show();
    let (admin, partner) = (cluster.admin(), cluster.agent(1));
    admin.ok("owners reel --add agent-1");
    publish(&cluster, 2);
    cluster.stop("admin");
    write(cluster.path("reel/shot"), shot(3));
    admin.ok("share reel --name reel");

    for line in ["prune reel --keep 1", "prune reel --keep 1 --dry-run"] {
        assert!(partner.refused(2, line).contains("--last-copy"));
    }
    assert_eq!(partner.json("prune reel --keep 2 --dry-run")["would_delete"], json!([1]));
    let forced = partner.json("prune reel --keep 1 --dry-run --last-copy");
    assert_eq!(forced["would_delete"], json!([1, 2]));
    for take in [1, 2] {
        let cap = partner.ok(&format!("grant reel --to agent-1 --reads 9 --version {take}"));
        assert_eq!(partner.bytes(&format!("cat {cap} shot")), shot(take));
    }
}
