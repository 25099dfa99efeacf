//! A command that ends access says all that it ended, and all that it left.

mod blame;
mod endings;
mod kinds;
mod paths;
mod requests;

use serde_json::json;

use crate::common::{Cluster, noise, write};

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

#[test]
fn removing_an_administrator_ends_what_it_granted_as_a_co_owner() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("f", 10)]);
    let (admin, agent, leaver) = (cluster.admin(), cluster.agent(1), cluster.device("leaver"));
    write(cluster.path("invitation"), admin.ok("invite leaver --admin"));
    leaver.ok("join invitation");
    leaver.ok("owners reel --add leaver");
    leaver.ok("mirror add reel --to peer-1");
    let (ends, stays) = (leaver.ok("grant reel --to agent-1 --reads 5"), cluster.grant(5));

    let receipt = admin.json("remove leaver --wait");
    assert_eq!((&receipt["revoked"], &receipt["unheld"]), (&json!(1), &json!([])));
    let ended = json!([{"device": "peer-1", "role": "mirror", "share": "reel", "fate": "ended",
        "on_demand": false, "by": "leaver"}]);
    assert_eq!((&receipt["appointees"], &receipt["roles_ended"]), (&json!([]), &ended));
    let said = admin.ok("remove leaver");
    let about_roles = Vec::from_iter(said.lines().filter(|line| line.starts_with("leaver made")));
    assert_eq!(about_roles, ["leaver made peer-1 mirror of reel, and that has ended"]);
    agent.refused(4, &format!("cat {ends} f"));
    assert_eq!(agent.bytes(&format!("cat {stays} f")), noise("f", 10));
}

#[test]
fn the_audit_counts_reads_two_delegations_down_and_shows_how_they_ended() {
    let cluster = Cluster::with(1, 3);
    cluster.share(&[("f", 10)]);
    let (admin, root) = (cluster.admin(), cluster.grant(100));
    let middle = cluster.agent(1).ok(&format!("delegate {root} --to agent-2 --reads 50"));
    let leaf = cluster.agent(2).ok(&format!("delegate {middle} --to agent-3 --reads 30"));
    for _ in 0..20 {
        cluster.agent(3).bytes(&format!("cat {leaf} f"));
    }
    admin.ok(&format!("revoke {root} --wait --timeout 100"));

    for about in [&root, "--device agent-1"] {
        let told = admin.ok(&format!("audit {about}"));
        assert!(told.ends_with("in all, under 3 capabilities: 20 served so far"), "{told}");
    }
    for about in [&leaf, "--device agent-3"] {
        let trail = cluster.agent(3).json(&format!("audit {about}"));
        let end = trail.as_array().unwrap().last().unwrap();
        assert_eq!([&end["action"], &end["id"], &end["revoked_with"]], ["revoked", &leaf, &root]);
    }
}
