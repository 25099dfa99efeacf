//! One id for an edit capability, in every command that changes it.

use super::*;

fn free(cluster: &Cluster, cap: &str) -> [u64; 2] {
    let reading = cluster.admin().settled(cap);
    let writing = cluster.admin().settled(reading["other_half"].as_str().unwrap());
    [reading, writing].map(|it| it["free"].as_u64().unwrap())
}

#[test]
fn it_is_delegated_topped_up_renewed_and_revoked_by_one_id() {
    let cluster = studio(0);
    let (admin, ana, ben) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    admin.refused(2, "grant reel --to agent-1 --edit --writes 5");
    admin.refused(2, "grant reel --to agent-1 --reads 5 --writes 5");
    let cap = grant_edit(&cluster, "agent-1", "a");
    ana.refused(4, &format!("delegate {cap} --to agent-2 --path b --edit --reads 9 --writes 9"));
    let child = ana.ok(&format!("delegate {cap} --to agent-2 --edit --reads 100 --writes 10"));
    let job = ana.ok(&format!("delegate {cap} --to agent-2 --path a/out --writes 10"));
    admin.ok(&format!("top-up {cap} --reads 5 --writes 7"));
    assert_eq!(free(&cluster, &cap), [905, 87]);

    let child = ana.ok(&format!("renew {child}"));
    write(cluster.path("new"), "new");
    ben.ok(&format!("put {child} new --path a/"));
    assert_eq!(ben.ok(&format!("cat {child} a/new")), "new");
    assert!(admin.ok(&format!("revoke {cap} --wait")).starts_with("revoked 5 capabilities"));
    for line in [format!("cat {child} a/one"), format!("put {job} new --path a/out/")] {
        ben.refused(4, &line);
    }
    ana.refused(4, &format!("put {cap} new --path a/late"));
}

#[test]
fn a_teams_members_edit_as_themselves_and_one_is_shut_out_alone() {
    let cluster = studio(0);
    let (admin, ana, ben) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    for line in ["team add comp", "team member comp agent-1", "team member comp agent-2"] {
        admin.ok(line);
    }
    grant_edit(&cluster, "team:comp", "a");
    for (artist, copy) in [(&ana, "ana"), (&ben, "ben")] {
        artist.ok(&format!("get reel {copy} --delete"));
        write(cluster.path(copy).join("a/new"), copy);
    }
    ben.ok("submit ben");
    assert_says(&ana.refused(2, "submit ana"), &["`agent-2` has added `a/new`"]);

    admin.ok("revoke --holder agent-2");
    write(cluster.path("ben/a/one"), "late");
    ben.refused(4, "submit ben");
    ben.refused(4, "ls reel");
    write(cluster.path("ana/a/one"), "still here");
    ana.ok("submit ana/a/one");
    assert_eq!([text(&cluster, "reel/a/one"), text(&cluster, "reel/a/new")], ["still here", "ben"]);
}

#[test]
fn a_holder_is_warned_of_a_low_count_which_its_issuer_can_list() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    let cap = grant_edit(&cluster, "agent-1", "a");
    assert_eq!(ana.run("ls reel").stderr, "");
    assert_eq!(admin.json("access reel --low")["count"], 0);

    cluster.admin().settled(&cap);
    ana.ok(&format!("delegate {cap} --to agent-2 --reads 950"));
    assert_says(&ana.run("ls reel").stderr, &["reads left", &format!("top-up {cap} --reads")]);
    let low = admin.json("access reel --low");
    assert_eq!((&low["count"], &low["capabilities"][0]["id"]), (&1.into(), &cap.as_str().into()));
    admin.ok(&format!("top-up {cap} --reads 20"));
    assert_eq!(ana.run("ls reel").stderr, "");
}
