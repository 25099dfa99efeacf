//! A version whose publisher goes off before any mirror has copied it.

use std::sync::Arc;

use countdown_client::Client;
use countdown_content::Library;
use countdown_model::Refusal;
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::{Check, FromMirror, Leave, Upkeep};
use countdown_wire::{Home, Network, Tls};

use crate::common::{Cluster, eventually, noise, write};

#[test]
fn its_unchanged_files_are_served_and_its_changed_ones_never_from_an_earlier_version() {
    let cluster = Cluster::with(3, 1);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let unchanged = [("sh010/same", 70_000), ("sh020/same", 9)];
    cluster.share(&[unchanged[0], unchanged[1], ("sh010/take", 100)]);
    admin.ok("mirror add reel --to peer-1,peer-2");
    admin.ok("mirror add reel --to peer-3 --on-demand");
    let cap = admin.ok("grant reel --to agent-1 --reads 1000 --follow");
    ["admin", "peer-2"].into_iter().for_each(|node| cluster.stop(node));

    for take in ["second", "third"] {
        write(cluster.path("reel/sh010/take"), noise(take, 100));
        cluster.share(&[(&format!("sh010/{take}"), 5)]);
        for (path, size) in unchanged {
            assert!(agent.bytes(&format!("cat {cap} {path}")) == noise(path, size));
        }
        assert!(agent.ok(&format!("ls {cap} sh010")).contains(take));
        agent.refused(6, &format!("cat {cap} sh010/take"));
    }

    // A mirror that was off gets the manifest from the one that was not.
    cluster.restart("peer-2");
    eventually("it has compared its disk with the version", || {
        let rows = admin.json("mirror list reel");
        (rows[1]["peer"] == "peer-2" && rows[1]["missing_files"] == 3).then_some(())
    });
    ["peer-1", "peer-3"].into_iter().for_each(|node| cluster.stop(node));
    assert!(agent.bytes(&format!("cat {cap} sh020/same")) == noise("sh020/same", 9));
    cluster.restart("admin");
    assert_eq!(agent.once_available(&format!("cat {cap} sh010/take")).stdout, noise("third", 100));
}

#[test]
fn mirrors_of_separate_folders_each_serve_their_unchanged_files() {
    let cluster = Cluster::with(3, 1);
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    cluster.share(&[("1/plate", 9), ("2/plate", 9), ("3/plate", 9)]);
    (1..=3).for_each(|n| drop(admin.ok(&format!("mirror add reel --to peer-{n} --path {n}"))));
    let cap = admin.ok("grant reel --to agent-1 --reads 1000 --follow");
    ["admin", "peer-3"].into_iter().for_each(|node| cluster.stop(node));
    cluster.share(&[("notes", 5)]);
    cluster.restart("peer-3");
    for path in ["1/plate", "2/plate", "3/plate"] {
        assert!(agent.once_available(&format!("cat {cap} {path}")).stdout == noise(path, 9));
    }
}

#[test]
fn a_version_that_no_mirror_takes_is_published_only_if_its_owner_serves_or_insists() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("f", 9)]);
    admin.ok("mirror add reel --to peer-1");
    ["peer-1", "admin"].into_iter().for_each(|node| cluster.stop(node));
    write(cluster.path("reel/second"), "day 2");
    assert!(admin.refused(6, "share reel --name reel").contains("--allow-unmirrored"));
    assert_eq!(admin.json("share reel --name reel --allow-unmirrored")["number"], 2);

    cluster.restart("admin");
    write(cluster.path("reel/third"), "day 3");
    let ran = admin.once_available("share reel --name reel");
    assert!(ran.code == 0 && ran.stderr.contains("no mirror answers"), "{}", ran.stderr);
    let _watch = admin.start("share reel --name reel --watch");
    write(cluster.path("reel/fourth"), "day 4");
    eventually("the watch has published", || {
        (admin.json("versions reel")[0]["number"] == 4).then_some(())
    });

    cluster.stop("admin");
    write(cluster.path("reel/fifth"), "day 5");
    eventually("the watch says why it waits", || {
        admin.ok("status").contains("no mirror of `reel` took").then_some(())
    });
    cluster.restart("peer-1");
    eventually("it has published", || {
        (admin.json("versions reel")[0]["number"] == 5).then_some(())
    });
}

#[test]
fn another_owner_who_is_off_holds_up_no_publication_that_nobody_reads() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 9)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.stop("admin");
    for day in ["second", "third"] {
        write(cluster.path("reel").join(day), day);
        cluster.device("peer-1").ok("share reel --name reel --allow-revert");
    }
}

#[tokio::test]
async fn a_prune_between_the_offer_and_the_publication_leaves_the_offered_records() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("plate", 10)]);
    admin.ok("mirror add reel --to peer-1");
    ["admin", "peer-1"].iter().for_each(|peer| cluster.stop(peer));
    write(cluster.path("reel/notes"), "new");
    admin.refused(6, "share reel --name reel");
    cluster.restart("peer-1");

    let client = Client::open(&admin.home).unwrap();
    let library = Arc::new(Library::open(Home::new(&admin.home).library_dir()).unwrap());
    let share = client.share("reel".parse().unwrap()).await.unwrap();
    let next = library.newest(share.id).unwrap().unwrap();
    countdown_mirror::offer(&client, &Home::new(&admin.home), library, &share, next.root, None)
        .await
        .unwrap()
        .finish()
        .await;
    admin.ok("prune reel --keep 1");
    client.publish(share.name, next).await.unwrap();
    let cap = admin.ok("grant reel --to agent-1 --reads 9");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} plate")), noise("plate", 10));
}

#[tokio::test]
async fn a_mirror_takes_no_offer_and_tells_nothing_to_a_device_that_is_no_owner() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let identity = |name| Home::new(cluster.device(name).home).identity().unwrap();
    let status = cluster.admin().json("status");
    let peer = status["peers"].as_array().unwrap().iter().find(|it| it["name"] == "peer-1");
    let address = peer.unwrap()["address"].as_str().unwrap().into();
    let mirror = Endpoint { device: identity("peer-1").device(), address };
    let root = Default::default();
    let check = Upkeep::Check(Check::Outside { root });
    let permit = Upkeep::Permit { asked: 1, leave: Leave::Everything };
    let (offer, manifest) = (Upkeep::Offer(root), Upkeep::Manifest(root));
    for request in [
        offer,
        manifest,
        check,
        permit,
        Upkeep::Report,
        Upkeep::Refresh,
        Upkeep::Verify,
        Upkeep::MissingManifests,
        Upkeep::LaterWork,
        Upkeep::HasFiles { is_past: true, fetches: true, is_apart: false },
    ] {
        let mut connection = Tls::new(&identity("agent-1")).dial(&mirror).await.unwrap();
        let share = "reel".parse().unwrap();
        connection.writer.send(&ToPeer::Upkeep { share, request }).await.unwrap();
        let answer = connection.reader.message().await.unwrap();
        assert!(matches!(answer, FromMirror::Refused(Refusal::Denied(_))), "{answer:?}");
    }
}
