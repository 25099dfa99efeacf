//! `access`, `revoke --share` and `top-up --leaves`. A guide's test covers `top`.

use serde_json::Value;

use crate::common::Cluster;

fn holders(access: &Value) -> Vec<&str> {
    let listed = access["capabilities"].as_array().unwrap();
    listed.iter().map(|it| it["holder"].as_str().unwrap()).collect()
}

#[test]
fn what_access_lists_for_a_path_is_what_revoking_it_ends() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("a/p.0001.exr", 10), ("a/p.0002.exr", 10), ("b/f", 10)]);
    let admin = cluster.admin();
    let frame = admin.ok("grant reel --to agent-1 --reads 10 --path a/p.####.exr@2-2");
    let other = admin.ok("grant reel --to agent-2 --reads 10 --path b");

    assert_eq!(holders(&admin.json("access reel")), ["agent-1", "agent-2"]);
    for path in ["a", "a/p.0002.exr", "a/p.####.exr", "a/p.%04d.exr@1-5"] {
        assert_eq!(holders(&admin.json(&format!("access reel {path}"))), ["agent-1"], "{path}");
    }
    assert_eq!(admin.json("access reel a/p.0001.exr")["count"], 0);
    cluster.agent(1).refused(4, "access reel");
    cluster.agent(1).refused(4, "revoke --share reel");
    admin.refused(3, "access nothing");
    admin.refused(2, &format!("revoke {other} --path a"));
    admin.refused(2, "revoke --holder agent-2 --path a");

    assert_eq!(admin.json("revoke --share reel --path a/p.####.exr --wait")["revoked"], 1);
    assert_eq!(admin.json("revoke --share reel --path a")["revoked"], 0);
    cluster.agent(1).refused(4, &format!("cat {frame} a/p.0002.exr"));
    cluster.agent(2).bytes(&format!("cat {other} b/f"));
    assert_eq!(admin.json("revoke --share reel --wait")["revoked"], 1);
    cluster.agent(2).refused(4, &format!("cat {other} b/f"));
    assert_eq!(admin.json("access reel")["count"], 0);
}

#[test]
fn more_leaves_let_a_holder_delegate_again() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 10 --leaves 1");
    let delegate = format!("delegate {cap} --to agent-2 --reads 1");
    assert!(cluster.agent(1).refused(4, &delegate).contains("top-up"));
    cluster.agent(1).refused(4, &format!("top-up {cap} --leaves 1"));
    cluster.admin().refused(2, &format!("top-up {cap}"));
    cluster.admin().ok(&format!("top-up {cap} --leaves 1"));
    cluster.agent(1).ok(&delegate);
    assert!(cluster.admin().ok(&format!("audit {cap}")).contains("leaves_added"));
}
