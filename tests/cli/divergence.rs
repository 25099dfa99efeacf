//! A grantor whose log no longer means what the others' logs do.

use countdown_storage::{FileDisk, Store};

use crate::common::{Cluster, eventually};
use crate::operating::{get, start_monitored};

/// Shares `reel`, stops `grantor-1`, and changes that name in its log.
fn misspelled(wrong: &[u8; 4]) -> Cluster {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    eventually("every grantor has the share", || {
        let status = cluster.admin().json("status");
        let rows = status["grantors"].as_array()?;
        rows.iter().all(|row| row["applied"] == rows[0]["applied"]).then_some(())
    });
    cluster.stop("grantor-1");
    let (folder, witness) = (cluster.path("homes/grantor-1/grantor"), cluster.path("witness"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let disk = FileDisk::with_witness(&folder, &witness, b"boot").unwrap();
        let (store, _) = Store::open(disk).await.unwrap();
        let range = store.range();
        let entries = store.read(range.clone(), usize::MAX).await.unwrap();
        let changed = entries.iter().map(|entry| {
            let mut entry = entry.to_vec();
            if let Some(at) = entry.windows(5).position(|text| text == b"\x04reel") {
                entry[at + 1..at + 5].copy_from_slice(wrong);
            }
            entry.into()
        });
        store.truncate(range.start);
        store.append(range.zip(changed), drop);
        store.close().await.unwrap();
    });
    cluster
}

#[test]
fn a_grantor_exits_at_a_request_that_it_cannot_read() {
    let cluster = misspelled(b"r el");
    let (mut grantor, _) = start_monitored(&cluster, "grantor-1", "grantor run");
    eventually("the grantor exits", || (!grantor.is_running()).then_some(()));
    let log = std::fs::read_to_string(cluster.path("grantor-1.log")).unwrap();
    assert!(log.contains("cannot read the log's entry"), "{log}");
    cluster.admin().once_available("grant reel --to agent-1 --reads 1");
}

#[test]
fn a_ledger_that_differs_shows_in_status_health_and_metrics() {
    let cluster = misspelled(b"real");
    let (_grantor, address) = start_monitored(&cluster, "grantor-1", "grantor run");
    let is_stopped = || get(&address, "/health").contains("differs from the majority's");
    eventually("the grantor stops answering", || is_stopped().then_some(()));
    assert!(get(&address, "/metrics").contains("\ncountdown_grantor_ledger_differs 1\n"));
    let status = cluster.admin().run("status");
    assert_eq!(status.code, 6);
    assert!(status.stderr.contains("ledgers differ"), "{}", status.stderr);
}
