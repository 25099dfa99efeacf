//! A dispenser's whole life, as its operator sees it.

use countdown_model::dispense::Visit;
use countdown_model::group::Endpoint;
use countdown_wire::{Home, Identity, Network, Tls};
use serde_json::Value;

use crate::common::{Cluster, Process, eventually, noise, write};

const COUNT: u64 = 1_000_000;

fn join(cluster: &Cluster) -> Process {
    write(cluster.path("invitation"), cluster.admin().ok("invite home-1 --dispenser"));
    cluster.device("home-1").ok("join invitation");
    start(cluster)
}

fn start(cluster: &Cluster) -> Process {
    cluster.device("home-1").start("dispenser --listen 127.0.0.1:0")
}

fn row(cluster: &Cluster) -> Value {
    let peers = cluster.admin().json("status")["peers"].take();
    peers.as_array().unwrap().iter().find(|peer| peer["name"] == "home-1").unwrap().clone()
}

/// Reads until the dispenser has had units, and returns how many reads that took.
fn read_through_it(cluster: &Cluster, cap: &str) -> u64 {
    let mut reads = 0;
    eventually("the dispenser has units", || {
        for _ in 0..5 {
            assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} a")), noise("a", 100));
            reads += 1;
        }
        let row = row(cluster);
        (row["holding"] != 0 && row["state"] == "dispensing").then_some(reads)
    })
}

#[test]
fn reads_go_on_when_a_dispenser_dies_and_all_its_units_are_accounted_for() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 100)]);
    let (cap, mut dispenser) = (cluster.grant(COUNT), join(&cluster));
    let mut reads = read_through_it(&cluster, &cap);
    dispenser.kill();
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} a")), noise("a", 100));

    let mut dispenser = start(&cluster);
    reads += 1 + read_through_it(&cluster, &cap);
    assert!(dispenser.stop());
    let view = cluster.admin().settled(&cap);
    let [served, forfeited] = ["served", "forfeited"].map(|key| view[key].as_u64().unwrap());
    assert!(served <= reads && reads <= served + forfeited, "{view}");
    assert_eq!(row(&cluster)["state"], "stopped");
}

#[test]
fn a_member_may_not_dispense_and_a_removed_dispenser_stops() {
    let cluster = Cluster::new();
    let refusal = cluster.agent(1).refused(4, "dispenser --listen 127.0.0.1:0");
    assert!(refusal.contains("--dispenser"), "{refusal}");
    cluster.agent(1).refused(4, "invite home-2 --dispenser");

    let mut dispenser = join(&cluster);
    cluster.admin().ok("remove home-1");
    assert_eq!(eventually("it stops", || dispenser.exit_code()), 4);
}

#[tokio::test]
async fn a_dispenser_drops_a_stranger_and_a_visit_to_another_run() {
    let cluster = Cluster::new();
    let _dispenser = join(&cluster);
    let key = |name| Home::new(cluster.device(name).home).identity().unwrap();
    let address = row(&cluster)["address"].as_str().unwrap().into();
    let home = Endpoint { device: key("home-1").device(), address };
    let run = async |name| {
        let client = countdown_client::Client::open(cluster.device(name).home).unwrap();
        client.myself().await.unwrap().run.unwrap()
    };
    let (own, guest) = (run("home-1").await, run("admin").await);
    cluster.share(&[("a", 100)]);
    let visit = async |by: Identity, run| {
        let mut connection = Tls::new(&by).dial(&home).await.unwrap();
        connection.writer.send(&Visit { home: run, guest }).await.unwrap();
        connection.reader.frame().await.is_ok()
    };
    assert!(!visit(Identity::generate(), own).await);
    assert!(!visit(key("admin"), own + 1).await);
    // A busy machine may take too long over the enrolment, which then serves the next visit.
    while !visit(key("admin"), own).await {}
}
