//! A count is of reads or of writes, and no command gives one kind for the other.

use countdown_client::Client;
use countdown_model::command::Issue;
use countdown_model::{CapId, Outcome};

use crate::common::Cluster;

#[test]
fn a_count_of_the_other_kind_is_refused_and_changes_nothing() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let (owner, holder) = (cluster.admin(), cluster.agent(1));
    owner.ok("receive reel");
    owner.ok("team add crew");
    owner.ok("team member crew agent-1");
    for to in ["agent-1", "team:crew"] {
        for (kind, other) in [("reads", "writes"), ("writes", "reads")] {
            let cap = owner.ok(&format!("grant reel --to {to} --{kind} 99"));
            let commands = [
                (&holder, format!("delegate {cap} --to agent-1")),
                (&holder, format!("delegate {cap} --to agent-1 --pooled --path f")),
                (&owner, format!("top-up {cap}")),
                (&owner, format!("top-up {cap} --leaves 1")),
            ];
            let before = owner.ok(&format!("tree {cap}"));
            for (device, command) in &commands {
                let said = device.refused(4, &format!("{command} --{other} 5"));
                assert!(said.contains(&format!("--{kind}")), "{said}");
            }
            if kind == "writes" {
                holder.refused(4, &format!("delegate {cap} --to agent-1 --passes 1"));
            }
            assert_eq!(owner.ok(&format!("tree {cap}")), before);
            for (device, command) in &commands {
                device.ok(&format!("{command} --{kind} 5"));
            }
            owner.ok(&format!("top-up {cap} --leaves 1"));
        }
    }
}

#[test]
fn the_rust_client_gives_no_writes_for_reads_and_no_reads_for_writes() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 10)]);
    cluster.admin().ok("receive reel");
    let grant = |kind| cluster.admin().ok(&format!("grant reel --to admin --{kind} 99"));
    let [reads, writes]: [CapId; 2] = ["reads", "writes"].map(|it| grant(it).parse().unwrap());
    let issue =
        || Issue { to: vec!["agent-1".parse().unwrap()], reads: 1, scope: None, leaves: None };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(cluster.admin().home).unwrap();
        for (one, other, expected) in
            [(writes, reads, Err(Outcome::Denied)), (reads, writes, Ok(()))]
        {
            let results = [
                client.delegate(one, issue(), false).await.map(drop),
                client.delegate_pinned(one, issue(), false).await.map(drop),
                client.top_up(one, 1).await,
                client.add_leaves(one, 1, 1).await,
                client.delegate_writes(other, issue(), false).await.map(drop),
                client.top_up_writes(other, 1, None).await,
            ];
            assert_eq!(results.map(|it| it.map_err(|it| it.outcome())), [expected; 6]);
        }
    });
}
