//! An answer names the true cause, and an empty one means that nothing happened.

use std::path::PathBuf;

use countdown_client::Client;
use countdown_model::SharePath;
use countdown_model::limits::{OPERATION_BYTES, WINDOW};
use countdown_model::read::{Operation, ToPeer};

use crate::common::{Cluster, eventually};

#[test]
fn an_audit_of_what_the_group_never_knew_is_refused() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 10)]);
    let (admin, cap) = (cluster.admin(), cluster.grant(9));
    admin.ok("team add crew");
    admin.ok("invite guest");
    admin.ok("remove guest");
    assert!(admin.ok("audit --device guest").contains("invited"));
    for right in ["--device agent-1", "--team crew", &cap] {
        assert_eq!(
            admin.json(&format!("audit {right} --since 2999-01-01T00:00")),
            serde_json::json!([])
        );
    }
    for (code, typo) in [(3, "--device agnet-1"), (3, "--team crow"), (4, "0123456789abcdef")] {
        admin.refused(code, &format!("audit {typo}"));
    }
}

/// Returns a connection that leaves more replies unread than a socket holds.
async fn stall(home: PathBuf, cap: &str) -> impl Sized + use<> {
    let client = Client::open(home).unwrap();
    let (cap, path) = (cap.parse().unwrap(), SharePath::canonical("f").unwrap());
    let peer = &client.capability(cap).mirrors(&path).await.unwrap()[0].endpoint;
    let mut connection = client.group().network().dial(peer).await.unwrap();
    for id in 0..WINDOW {
        let (path, length) = (path.clone(), OPERATION_BYTES);
        let operation = Operation::Read { path, offset: 0, length, known_entry: false };
        connection.writer.send(&ToPeer::Request { id, cap, operation }).await.unwrap();
    }
    while connection.reader.frame().await.unwrap().len() < OPERATION_BYTES as usize {}
    connection
}

#[test]
fn a_wait_offers_to_write_off_only_a_peer_that_does_not_answer() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", OPERATION_BYTES as usize)]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The revocation can come before the socket is full, and a late probe takes the peer for silent.
    let (revoke, waited, _connection) = eventually("the holder is blamed", || {
        let cap = cluster.grant(9_999);
        let connection = runtime.block_on(stall(cluster.agent(1).home, &cap));
        let revoke = format!("revoke {cap} --wait --timeout 3");
        let waited = cluster.admin().run(&revoke);
        waited.stderr.contains("holder").then_some((revoke, waited, connection))
    });
    assert!(waited.code == 6 && !waited.stderr.contains("--destroyed"), "{}", waited.stderr);
    cluster.pause("admin");
    assert!(cluster.admin().run(&revoke).stderr.contains("--destroyed"));
}
