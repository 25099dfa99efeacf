//! Peers that serve another device's share.

use std::fs;

use countdown_client::Client;
use countdown_content::Library;
use countdown_model::command::Issue;
use countdown_model::{Name, Scope};
use countdown_publishing::Sharing;
use serde_json::json;

use crate::common::{Cluster, MIB, copy_folder, eventually, noise, write};

#[test]
fn a_changed_or_damaged_file_delivers_no_wrong_byte_and_a_mirror_is_used_instead() {
    let cluster = Cluster::with(1, 1);
    let files = [("changed", 1000), ("rotten", 3 * MIB), ("cut", 1000)];
    cluster.share(&files);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    cluster.stop("admin");

    write(cluster.path("reel/changed"), noise("other", 1000));
    write(cluster.path("reel/cut"), noise("cut", 999));
    let rotten = cluster.path("reel/rotten");
    let modified = fs::metadata(&rotten).unwrap().modified().unwrap();
    let mut bytes = noise("rotten", 3 * MIB);
    bytes[2 * MIB] ^= 1;
    write(&rotten, bytes);
    fs::File::open(&rotten).unwrap().set_modified(modified).unwrap();
    cluster.restart("admin");

    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    for (path, size) in files {
        let read = agent.run(&format!("cat {cap} {path}"));
        assert!(read.code == 6 && read.stderr.contains("start peer-1"), "{path}: {read:?}");
        assert!(read.stdout.len() < size && noise(path, size).starts_with(&read.stdout));
    }
    assert_eq!(cluster.admin().json("status")["withdrawn"].as_array().unwrap().len(), 3);
    cluster.restart("peer-1");
    for (path, size) in files {
        assert!(agent.bytes(&format!("cat {cap} {path}")) == noise(path, size));
    }
}

#[test]
fn a_mirror_fetches_only_what_changed_and_keeps_serving_older_versions() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("note", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let old = cluster.grant(100);
    let first_copy = reads_of_peer(&cluster);
    assert!(first_copy > 20);

    write(cluster.path("reel/note"), "second version");
    cluster.admin().ok("share reel --name reel --wait");
    assert!(reads_of_peer(&cluster) - first_copy < 10);

    let new = cluster.grant(100);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {old} note")), noise("note", 10));
    assert_eq!(cluster.agent(1).ok(&format!("cat {new} note")), "second version");
    assert!(cluster.agent(1).bytes(&format!("cat {new} big")) == noise("big", 20 * MIB));
}

#[test]
fn a_peer_adopts_the_copies_it_has_and_fetches_the_rest() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("stale", 10), ("absent", 10)]);
    copy_folder(&cluster.path("reel"), &cluster.path("copy"));
    write(cluster.path("copy/stale"), "not this");
    fs::remove_file(cluster.path("copy/absent")).unwrap();

    cluster.stop("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1 --no-wait");
    let adopted = cluster.device("peer-1").json("mirror adopt reel copy");
    assert_eq!([&adopted["held"], &adopted["missing"]], [1, 2]);
    cluster.restart("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert!(reads_of_peer(&cluster) < 10);

    let cap = cluster.grant(100);
    cluster.stop("admin");
    for (path, size) in [("big", 20 * MIB), ("stale", 10), ("absent", 10)] {
        assert!(cluster.agent(1).bytes(&format!("cat {cap} {path}")) == noise(path, size));
    }
    assert_eq!(fs::read(cluster.path("copy/stale")).unwrap(), b"not this");
}

#[test]
fn a_dismissed_mirror_serves_no_more() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/f", 10), ("b/f", 10)]);
    cluster.admin().refused(3, "mirror add reel --to peer-1 --path c");
    cluster.admin().ok("mirror add reel --to peer-1 --path a");
    let listed = cluster.admin().json("mirror list");
    assert_eq!([&listed[0]["peer"], &listed[0]["paths"]], [&json!("peer-1"), &json!(["a"])]);

    let cap = cluster.grant(10);
    cluster.admin().ok("mirror remove reel --to peer-1");
    assert_eq!(cluster.admin().json("mirror list reel"), json!([]));
    cluster.stop("admin");
    cluster.agent(1).refused(6, &format!("cat {cap} a/f"));
}

#[test]
fn a_mirror_that_was_away_for_two_versions_catches_up_and_keeps_no_capability() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("note", 10)]);
    cluster.stop("peer-1");
    assert!(cluster.admin().refused(6, "mirror add reel --to peer-1").contains("not serving"));
    write(cluster.path("reel/note"), "second version");
    assert!(cluster.admin().run("share reel --name reel").stderr.contains("peer-1"));

    cluster.restart("peer-1");
    cluster.await_copies();
    assert_eq!(cluster.device("peer-1").json("caps"), json!([]));
    let cap = cluster.grant(1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} note")), "second version");
}

#[test]
fn adding_a_mirror_again_repairs_its_copy() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    copy_folder(&cluster.path("reel"), &cluster.path("copy"));
    cluster.device("peer-1").refused(3, "mirror adopt real copy");
    cluster.device("peer-1").ok("mirror adopt reel copy");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert_eq!(reads_of_peer(&cluster), 1, "only the manifest is fetched");

    fs::remove_dir_all(cluster.path("copy")).unwrap();
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = cluster.grant(1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 10));
}

#[test]
fn a_mirror_repairs_a_damaged_file_by_itself_and_fetches_nothing_else() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let (cap, first_copy) = (cluster.grant(10), reads_of_peer(&cluster));
    let copy = cluster.object("peer-1", noise("f", 10));
    write(&copy, noise("rot", 10));
    cluster.stop("admin");
    let why = cluster.agent(1).refused(6, &format!("cat {cap} f"));
    assert!(why.contains("no running peer has a good copy"), "{why}");

    cluster.restart("admin");
    eventually("the copy is repaired", || (fs::read(&copy).ok()? == noise("f", 10)).then_some(()));
    let idle = || (cluster.device("peer-1").json("caps") == json!([])).then_some(());
    eventually("the peer has given up its capability", idle);
    assert_eq!(reads_of_peer(&cluster) - first_copy, 1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 10));
}

#[test]
fn waiting_fails_every_time_until_a_stopped_mirror_has_the_copy() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("note", 10)]);
    let admin = cluster.admin();
    admin.ok("mirror add reel --to peer-1 peer-2");
    cluster.kill("peer-1");
    for text in ["second version", "third version"] {
        write(cluster.path("reel/note"), text);
        for _ in 0..2 {
            let ran = admin.run("share reel --name reel --wait");
            assert!(ran.code == 6 && ran.stderr.contains("peer-1"), "{ran:?}");
        }
    }
    let listed = admin.json("mirror list");
    let row =
        |at: usize| json!(["state", "versions_behind", "serving"].map(|key| &listed[at][key]));
    assert_eq!([row(0), row(1)], [json!(["behind", 2, false]), json!(["complete", 0, true])]);
    let text = admin.ok("mirror list");
    assert!(text.contains("2 versions") && text.contains("not serving"), "{text}");

    cluster.restart("peer-1");
    admin.ok("share reel --name reel --wait");
    let cap = cluster.grant(1);
    cluster.stop("admin");
    cluster.stop("peer-2");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} note")), "third version");
}

#[test]
fn waiting_again_has_the_mirror_look_at_its_disk_again() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    fs::remove_dir_all(cluster.path("homes/peer-1/mirrors")).unwrap();
    cluster.admin().ok("share reel --name reel --wait");
    let cap = cluster.grant(1);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 10));
}

#[test]
fn a_mirror_follows_the_ledger_though_the_owner_does_nothing_after_the_commit() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("note", 10)]);
    cluster.stop("peer-1");
    as_admin(&cluster, async |client| {
        client.appoint(name("reel"), name("peer-1"), Scope::everything()).await.unwrap();
        write(cluster.path("reel/note"), "second version");
        publish(&cluster, client).await;
    });
    let cap = cluster.grant(1);
    cluster.restart("peer-1");
    cluster.await_copies();
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} note")), "second version");
}

#[test]
fn a_version_is_published_only_once_its_owner_can_serve_it() {
    let cluster = Cluster::new();
    cluster.share(&[("old", 10)]);
    let obstacle = cluster.path("homes/admin/library/bound/0-newest");
    fs::remove_file(&obstacle).unwrap();
    fs::create_dir(&obstacle).unwrap();
    write(cluster.path("reel/new"), "new");
    assert_ne!(cluster.admin().run("share reel --name reel").code, 0);
    let cap = cluster.grant(10);
    assert_eq!(cluster.agent(1).ok(&format!("ls {cap}")).matches("new").count(), 0);
}

#[test]
fn a_mirror_that_was_away_also_serves_the_versions_that_it_missed() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 10)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    cluster.share_unmirrored(&[("b", 10)]);
    let missed = cluster.grant(10);
    cluster.share_unmirrored(&[("c", 10)]);

    cluster.restart("peer-1");
    cluster.await_copies();
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {missed} b")), noise("b", 10));
}

#[test]
fn an_owner_becomes_a_mirror_when_another_publishes_and_fetches_only_what_it_lacks() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("big", 20 * MIB), ("note", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    copy_folder(&cluster.path("reel"), &cluster.path("theirs"));
    write(cluster.path("theirs/note"), "second version");
    cluster.device("peer-1").ok("share theirs --name reel --wait --allow-revert");
    assert_eq!(fs::read(cluster.path("reel/note")).unwrap(), noise("note", 10));
    assert_eq!(reads_of(&cluster, "admin"), 1, "the note, as it was offered the manifest");
    fs::remove_dir_all(cluster.path("reel")).unwrap();

    let cap = cluster.grant(100);
    cluster.stop("peer-1");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} note")), "second version");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} big")) == noise("big", 20 * MIB));
}

/// Owners used to grant these, one for each version, and stored homes may still hold some.
#[test]
fn a_mirror_uses_the_capabilities_for_copying_that_it_already_holds_and_gives_them_up() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a", 10)]);
    cluster.stop("peer-1");
    let first = cluster.grant(10);
    as_admin(&cluster, async |client| {
        let order = async |reads| {
            let (to, scope) = (vec![name("peer-1")], Some(Scope::everything()));
            let issue = Issue { to, reads, scope, leaves: Some(1) };
            client.grant_to_mirror(name("reel"), issue).await.unwrap();
        };
        client.appoint(name("reel"), name("peer-1"), Scope::everything()).await.unwrap();
        order(6).await;
        write(cluster.path("reel/b"), noise("b", 10));
        publish(&cluster, client).await;
        // Enough for the manifest alone.
        order(1).await;
    });

    cluster.restart("peer-1");
    cluster.await_copies();
    assert_eq!(cluster.device("peer-1").json("caps"), json!([]));
    let second = cluster.grant(10);
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {first} a")), noise("a", 10));
    assert_eq!(cluster.agent(1).bytes(&format!("cat {second} b")), noise("b", 10));
}

impl Cluster {
    /// Waits, without prompting any mirror, until all have reported complete copies.
    pub fn await_copies(&self) {
        eventually("every copy is complete", || {
            let listed = self.admin().json("mirror list");
            listed.as_array()?.iter().all(|row| row["state"] == "complete").then_some(())
        });
    }
}

fn as_admin(cluster: &Cluster, work: impl AsyncFnOnce(&Client)) {
    let work = async { work(&Client::open(cluster.admin().home).unwrap()).await };
    tokio::runtime::Runtime::new().unwrap().block_on(work);
}

/// What a `share` of `reel` has done if it is killed as its version commits.
async fn publish(cluster: &Cluster, client: &Client) {
    let library = Library::open(cluster.path("homes/admin/library")).unwrap();
    let version =
        Sharing::new(&library).share(&name("reel"), cluster.path("reel"), drop).unwrap().version;
    library.bind(&name("reel"), version.root, 0).unwrap();
    client.publish(name("reel"), version).await.unwrap();
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn reads_of_peer(cluster: &Cluster) -> u64 {
    reads_of(cluster, "peer-1")
}

/// The reads that a device has made as a holder, once all are reported.
fn reads_of(cluster: &Cluster, name: &str) -> u64 {
    eventually("no peer holds a unit", || {
        let devices = cluster.admin().json("devices");
        let devices = devices.as_array().unwrap();
        let peer = devices.iter().find(|device| device["name"] == name).unwrap();
        peer["reads"].as_u64().filter(|_| devices.iter().all(|device| device["holding"] == 0))
    })
}

/// Its own way to the grantors leads nowhere, so only the mirror can have brought the routes.
#[test]
fn a_new_process_far_from_the_grantors_gets_its_routes_through_a_mirror() {
    use countdown_wire::GroupStore;

    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 100)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let (agent, caps) = (cluster.agent(1), [(); 2].map(|()| cluster.grant(100)));
    let home = countdown_wire::Home::new(&agent.home);
    let (mut roster, mut distances) = (home.roster().unwrap().unwrap(), home.kept_distances());
    let far = countdown_model::distance::Millis(80);
    distances.measured.extend(roster.members.iter().map(|member| (member.device, far)));
    eventually("the node has noted its neighbour", || {
        home.keep_distances(&distances).ok()?;
        agent.once_available(&format!("cat {} f", caps[0]));
        home.kept_neighbour()
    });

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    roster.members.iter_mut().for_each(|it| it.address = silent.local_addr().unwrap().to_string());
    home.save_roster(&roster).unwrap();
    assert_eq!(agent.once_available(&format!("cat {} f", caps[1])).stdout, noise("f", 100));
}
