//! Appointing, listing and dismissing on-demand mirrors, and what they then delete.

use std::fs;

use countdown_client::Client;
use serde_json::json;

use super::{FILES, behind_a_mirror, bytes_held, cache_of, fill, read_all};
use crate::common::{Cluster, eventually, noise, write};

/// Whether the files in the cache of `peer-1` have the first bytes of `path`.
fn is_on_disk(cluster: &Cluster, path: &str) -> bool {
    let files = fs::read_dir(cluster.path("homes/peer-1/fetched")).into_iter().flatten().flatten();
    let (start, mut files) = (noise(path, 32), files.filter_map(|it| fs::read(it.path()).ok()));
    files.any(|bytes| bytes.windows(32).any(|window| window == start))
}

fn read_onto_disk(cluster: &Cluster, cap: &str, path: &str) {
    eventually("it is on the disk", || {
        cluster.agent(1).bytes(&format!("cat {cap} {path}"));
        is_on_disk(cluster, path).then_some(())
    });
}

#[test]
fn one_command_appoints_a_list_of_peers_and_names_those_that_are_off_or_unknown() {
    let cluster = Cluster::with(3, 1);
    cluster.share(&FILES);
    cluster.stop("peer-2");
    write(cluster.path("farm"), "\u{feff}peer-1\r\npeer-2 \r\n\r\npeer-9\r\npeer-3\r\n");
    let ran = cluster.admin().run("mirror add reel --to-from farm --on-demand --json");
    assert!(ran.code == 3 && ran.stderr.contains("peer-9"), "{ran:?}");
    assert!(ran.stderr.contains("peer-2 is not serving"), "{ran:?}");
    let told: serde_json::Value = serde_json::from_slice(&ran.stdout).unwrap();
    assert_eq!(told["appointed"], json!(["peer-1", "peer-2", "peer-3"]));
    assert_eq!(told["not_serving"], json!(["peer-2"]));
    let rows = cluster.admin().json("mirror list");
    assert_eq!([0, 1, 2].map(|row| rows[row]["serving"].clone()), [true, false, true]);
    cluster.agent(1).refused(4, "mirror add reel --to agent-1 --on-demand");
    assert_eq!(cluster.agent(1).json("mirror list reel"), json!([]));
}

#[test]
fn a_mirror_shows_its_hits_counts_as_no_copy_and_deletes_all_when_it_is_removed() {
    let (cluster, cap) = behind_a_mirror();
    let (admin, peer) = (cluster.admin(), cluster.device("peer-1"));
    let cat = format!("cat {cap} sh010/note");
    (0..3).for_each(|_| drop(cluster.agent(1).bytes(&cat)));
    let cache = cache_of(&cluster, "peer-1");
    assert_eq!((&cache["hits"], &cache["misses"]), (&json!(2), &json!(1)));
    assert!(peer.ok("mirror list").contains("2 of 3"));
    read_all(&cluster, &cap);

    assert!(admin.ok("shares").contains("0, and 1 on demand"));
    let version = admin.json("versions reel")[0].take();
    assert_eq!((&version["mirrors"], &version["grants"]), (&json!(0), &json!(1)));
    assert_eq!(peer.json("caps"), json!([]));
    let audit = admin.ok("audit --mirrors");
    assert!(audit.contains("appointed_on_demand") && audit.contains("granted_fetches"), "{audit}");
    admin.await_any_mirrors("share reel --name reel");

    fill(&cluster, &cap);
    let removed = admin.json("mirror remove reel --to peer-1");
    assert_eq!(removed["receipts"]["peer-1"]["revoked"], 1);
    assert!(removed["outstanding"].as_u64().unwrap() <= 64);
    assert_eq!(bytes_held(&cluster), 0);
    assert_eq!(admin.json("mirror list"), json!([]));
    read_all(&cluster, &cap);
    assert_eq!(bytes_held(&cluster), 0);
}

#[test]
fn a_narrowed_mirror_deletes_what_it_no_longer_covers_even_if_it_was_off() {
    let cluster = Cluster::with(1, 1);
    let paths = ["a/plate", "b/plate", "c/plate"];
    cluster.share(&paths.map(|path| (path, 100_000)));
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let cap = cluster.grant(100);
    paths.iter().for_each(|path| read_onto_disk(&cluster, &cap, path));
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand --path a --path b");
    assert_eq!(paths.map(|path| is_on_disk(&cluster, path)), [true, true, false]);

    cluster.stop("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand --path a");
    cluster.restart("peer-1");
    eventually("it has deleted more", || (!is_on_disk(&cluster, "b/plate")).then_some(()));
    cluster.stop("admin");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} a/plate")) == noise("a/plate", 100_000));
}

#[test]
fn prune_and_unshare_return_once_the_mirror_has_deleted_what_they_end() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("old/plate", 1_000), ("kept/plate", 1_000)]);
    cluster.admin().ok("mirror add reel --to peer-1 --on-demand");
    let first = cluster.grant(100);
    read_onto_disk(&cluster, &first, "old/plate");
    fs::remove_file(cluster.path("reel/old/plate")).unwrap();
    cluster.share(&[("new/plate", 1_000)]);
    read_onto_disk(&cluster, &cluster.grant(100), "kept/plate");
    let held = || ["old/plate", "kept/plate"].map(|path| is_on_disk(&cluster, path));

    cluster.admin().ok("prune reel --keep 1");
    assert_eq!(held(), [true, true]);
    cluster.admin().ok(&format!("revoke {first}"));
    cluster.admin().ok("prune reel --keep 1");
    assert_eq!(held(), [false, true]);
    cluster.admin().ok("unshare reel --revoke");
    assert_eq!(bytes_held(&cluster), 0);
}

#[test]
fn a_removed_device_deletes_its_cache_whether_or_not_it_was_running() {
    for is_running in [true, false] {
        let (cluster, cap) = behind_a_mirror();
        fill(&cluster, &cap);
        if !is_running {
            cluster.stop("peer-1");
        }
        cluster.admin().ok("remove peer-1");
        if !is_running {
            cluster.device("peer-1").refused(4, "serve");
        }
        eventually("it has deleted all", || (bytes_held(&cluster) == 0).then_some(()));
    }
}

#[test]
fn an_on_demand_mirror_that_publishes_serves_its_version_at_once() {
    let (cluster, _) = behind_a_mirror();
    cluster.admin().ok("owners reel --add peer-1");
    for (path, size) in FILES.into_iter().chain([("new", 10)]) {
        write(cluster.path(format!("next/{path}")), noise(path, size));
    }
    let owner = cluster.device("peer-1");
    owner.ok("share next --name reel");
    let cap = owner.ok("grant reel --to agent-1 --reads 5");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} new")), noise("new", 10));
}

#[test]
fn show_has_the_source_report_a_mirrors_fetches_and_names_one_that_does_not_answer() {
    let (cluster, _) = behind_a_mirror();
    let home = cluster.device("peer-1").home;
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::open(home).unwrap() });
    let leaf = eventually("the source has reported a fetch, and holds more units", || {
        let name = format!("take-{}", rand::random::<u64>());
        write(cluster.path("reel").join(&name), &name);
        cluster.admin().ok("share reel --name reel");
        cluster.agent(1).bytes(&format!("cat {} {name}", cluster.grant(9)));
        let leaf = runtime.block_on(client.holdings()).unwrap().first()?.id;
        let (view, silent) = runtime.block_on(client.show_with_fetches(leaf)).unwrap();
        (silent.is_empty() && view.units.served > 0 && !view.held_by.is_empty()).then_some(leaf)
    });
    cluster.pause("admin");
    let ran = cluster.device("peer-1").run(&format!("show {leaf}"));
    let is_settled = !String::from_utf8_lossy(&ran.stdout).contains("held by");
    assert!(
        ran.code == 0 && (is_settled || ran.stderr.contains("admin does not answer")),
        "{ran:?}"
    );
}
