//! Renunciations that another device brings.

use countdown_model::group::{Call, FromGrantor, ToGrantor};
use countdown_model::limits::WINDOW;
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Batch, LineTotals, Renunciation};
use countdown_model::{CapId, Refusal};
use countdown_wire::{Group, Identity};

use crate::cluster::*;

async fn outstanding(group: &Group, cap: CapId) -> u64 {
    let Ok(Answer::Capability(view)) = group.query(Query::Capability(cap)).await else { panic!() };
    view.units.outstanding
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_grantor_takes_a_renunciation_that_its_peer_has_signed_and_no_other() {
    let (cluster, group) = Cluster::founded(3).await;
    let (id, run) = (group.roster().group, start_run(&group).await);
    let mut asker = Asker::new(run, grant(&group).await);
    for grantor in cluster.by_role::<2>().await {
        let mut peer = cluster.connect(&*cluster.admin, grantor).await;
        asker.refill(&mut peer).await;
        let mut batch = Batch { renounces: true, ..asker.batch(asker.granted + 1) };
        let (report, granted) = (&mut batch.reports[0], asker.granted);
        report.totals = LineTotals { granted: granted + WINDOW, served: granted, returned: WINDOW };
        (report.need, report.want) = (0, 0);
        let cap = report.cap;

        let mut holder = cluster.connect(&*cluster.admin, grantor).await;
        let mut carry = async |signed| {
            let call = Call::Carry(Box::new(signed));
            holder.writer.send(&ToGrantor::Call { id: 1, call }).await.unwrap();
            let FromGrantor::Reply { result, .. } = next(&mut holder).await else { panic!() };
            result
        };
        let forged = Identity::generate().sign_renunciation(id, &batch).unwrap();
        let forged = Renunciation { peer: cluster.admin.device(), ..forged };
        assert!(matches!(carry(forged).await, Err(Refusal::Denied(_))));
        assert_eq!(outstanding(&group, cap).await, 1);

        carry(cluster.admin_key.sign_renunciation(id, &batch).unwrap()).await.unwrap();
        while next_notice(&mut peer).await.answers != Some(batch.sequence) {}
        // A command commits after all that the leader had decided.
        let next_cap = grant(&group).await;
        assert_eq!(outstanding(&group, cap).await, 0);
        asker.turn_to(next_cap);
    }
}
