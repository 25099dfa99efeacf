//! One member sends all the commands that its connections will take.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_client::Client;
use countdown_model::command::{Command, Version};
use countdown_model::limits::SHARES_OWNED;
use countdown_model::{Hash, Refusal};
use tokio::task::JoinSet;

use crate::common::{Cluster, eventually};

const CONNECTIONS: usize = 32;
const CALLS_EACH: usize = 500;

#[test]
#[ignore = "it takes several cores, so .ci/run plays it alone"]
fn a_member_that_floods_the_group_with_costly_revocations_holds_up_nobody_and_can_be_removed() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("f", 100)]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let connect = || Client::open(&cluster.agent(2).home).unwrap();
    // Revoking all that it holds then looks at each of these shares.
    let (client, version) = (connect(), Version { root: Hash([1; 32]), files: 1, bytes: 1 });
    let lanes = (0..100).map(|lane| {
        let client = client.clone();
        async move {
            for number in (lane..SHARES_OWNED).step_by(100) {
                client.publish(format!("s{number}").parse().unwrap(), version).await.unwrap();
            }
        }
    });
    runtime.block_on(JoinSet::from_iter(lanes).join_all());

    let answered = Arc::new(AtomicU64::new(0));
    for client in (0..CONNECTIONS).flat_map(|_| vec![connect(); CALLS_EACH]) {
        let answered = answered.clone();
        let command = Command::RevokeHolder { holder: "agent-2".parse().unwrap() };
        runtime.spawn(async move {
            while client.group().command(command.clone()).await != Err(Refusal::Removed) {
                answered.fetch_add(1, Relaxed);
            }
        });
    }
    eventually("the flood is on", || (answered.load(Relaxed) > 200).then_some(()));
    let cap = cluster.grant(100);
    cluster.agent(1).bytes(&format!("cat {cap} f"));
    cluster.admin().ok(&format!("revoke {cap}"));
    cluster.admin().ok("remove agent-2");
}
