//! A command that ends access says all that it ended, and all that it left.

use serde_json::json;

use crate::common::{Cluster, noise};

#[test]
fn revoking_a_holder_is_no_success_for_a_device_that_has_no_say() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("f", 10)]);
    let (admin, holder, other) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    other.ok("revoke --holder agent-1 --wait");
    let cap = cluster.grant(10);
    assert!(other.refused(4, "revoke --holder agent-1 --wait").contains("can still read"));

    let parent = admin.ok("grant reel --to agent-2 --reads 10");
    other.ok(&format!("delegate {parent} --to agent-1 --reads 5"));
    let told = other.ok("revoke --holder agent-1 --wait");
    assert!(told.starts_with("revoked 1 ") && told.contains("keeps 1 capability"), "{told}");
    assert_eq!(other.json("revoke --holder agent-1")["not_revoked"], 1);
    assert_eq!(holder.bytes(&format!("cat {cap} f")), noise("f", 10));
    assert_eq!(admin.json("revoke --holder agent-1")["not_revoked"], 0);
}

#[test]
fn renewing_ends_delegated_jobs_only_when_told_to() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("f", 10)]);
    let (admin, holder, cap) = (cluster.admin(), cluster.agent(1), cluster.grant(100));
    let job = holder.ok(&format!("delegate {cap} --to agent-2 --reads 5"));
    let way_out = format!("delegate {cap} --to agent-1 --pooled --reads");
    let told = admin.refused(2, &format!("renew {cap}"));
    assert!(told.contains("1 live") && told.contains(&way_out), "{told}");
    assert_eq!(admin.json(&format!("show {job}"))["state"], "live");
    let window = holder.ok(&format!("{way_out} 95"));
    assert_eq!(holder.bytes(&format!("cat {window} f")), noise("f", 10));

    let renewed = admin.json(&format!("renew {cap} --revoke-delegated"));
    assert_eq!(renewed["revoked"], json!(3));
    cluster.agent(2).refused(4, &format!("cat {job} f"));
    admin.ok(&format!("renew {}", renewed["id"].as_str().unwrap()));
}
