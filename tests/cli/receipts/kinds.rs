//! A count is of reads or of writes, and no command gives one kind for the other.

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
