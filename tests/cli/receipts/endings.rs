//! Commands that end access: what they reach, and what they say of it.

use rustix::process::Signal;

use crate::common::{Cluster, Process, eventually, write};

#[test]
fn revoking_an_old_id_or_a_path_reaches_what_a_renewal_made() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("f", 10)]);
    let (admin, old) = (cluster.admin(), cluster.grant(10));
    let new = admin.ok(&format!("renew {old}"));
    cluster.agent(1).bytes(&format!("cat {new} f"));
    let receipt = admin.json(&format!("revoke {old} --wait"));
    assert_eq!((&receipt["revoked"], &receipt["outstanding"]), (&1.into(), &0.into()));
    cluster.agent(1).refused(4, &format!("cat {new} f"));
    let trail = admin.ok(&format!("audit {old}"));
    assert!(trail.contains(&new) && trail.contains("2 capabilities: 1 served"), "{trail}");
}

#[test]
fn a_wait_for_a_path_covers_the_grants_that_were_revoked_before() {
    let cluster = Cluster::with(1, 2);
    let (admin, peer) = (cluster.admin(), cluster.device("peer-1"));
    (0..500).for_each(|name| write(cluster.path(format!("reel/a/{name}")), name.to_string()));
    peer.ok("share reel --name reel");
    // A peer that is paused between two refills may hold no unit.
    eventually("a revoked grant has units on the paused peer", || {
        cluster.signal("peer-1", Signal::CONT);
        let busy = peer.ok("grant reel --to agent-1 --reads 1000 --path a");
        let mut get = Process::spawn(&mut cluster.agent(1).command(&format!("get {busy} {busy}")));
        eventually("it reads", || (!get.is_running() || get.bytes_written() > 0).then_some(()));
        cluster.pause("peer-1");
        (admin.json(&format!("revoke {busy}"))["outstanding"] != 0).then_some(())
    });
    peer.ok("grant reel --to agent-2 --reads 1000 --path a");
    let said = admin.run("revoke --share reel --path a --wait --timeout 1");
    assert!(said.code == 6 && said.stderr.contains("peer-1"), "{said:?}");
}

#[test]
fn a_mistyped_path_revokes_what_it_meets_and_then_fails() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("sh010/a", 10), ("sh020/a", 10)]);
    let (admin, whole) = (cluster.admin(), cluster.grant(10));
    for typed in ["reel/sh010", "SH010", "sh010/p.####.exr"] {
        for command in ["revoke --share reel --path", "access reel"] {
            let said = admin.run(&format!("{command} {typed}"));
            assert!(said.code == 3 && said.stderr.contains(typed), "{said:?}");
        }
    }
    cluster.agent(1).refused(4, &format!("cat {whole} sh010/a"));
    assert_eq!(admin.run("revoke --share reel --path sh010 --path sh030").code, 3);
    admin.ok("revoke --share reel --path sh010/ --path sh020/a");
    for command in ["grant reel --to agent-1 --reads 1", "revoke --share reel"] {
        admin.refused(2, &format!("{command} --path /"));
    }
    admin.ok("grant reel --to agent-1 --reads 1 --path .");
}

#[test]
fn a_revocation_by_a_list_fails_if_it_leaves_a_grant_of_a_line_with_its_spaces() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("final /a", 10), ("final/a", 10), ("other/a", 10)]);
    let admin = cluster.admin();
    let mut grant = admin.command("grant reel --to agent-1 --reads 9 --path");
    assert!(grant.arg("final ").output().unwrap().status.success());
    for (line, code) in [("  other \r\n", 0), ("final\n", 0), ("final \n", 2)] {
        let whole = cluster.grant(9);
        write(cluster.path("list"), line);
        let said = admin.run("revoke --share reel --paths-from list");
        assert!(said.code == code && said.stderr.contains("`final `") == (code == 2), "{said:?}");
        cluster.agent(1).refused(4, &format!("cat {whole} other/a"));
    }
}

#[test]
fn the_end_of_an_ownership_names_each_full_copy_that_ends_with_it() {
    let cluster = Cluster::with(2, 1);
    cluster.share_unmirrored(&[("f", 10)]);
    let admin = cluster.admin();
    admin.ok("owners reel --add agent-1 peer-1");
    for peer in ["peer-1", "peer-2"] {
        admin.ok(&format!("mirror allow agent-1 --on {peer}"));
    }
    cluster.agent(1).ok("mirror add reel --to peer-1 peer-2");
    admin.ok("mirror add reel --on-demand --to peer-2");
    let said = admin.json("owners reel --remove agent-1");
    assert_eq!(said["mirrors_ended"], serde_json::json!(["peer-1", "peer-2"]));
    assert_eq!(said["mirrors_kept"], serde_json::json!(["peer-2"]));
}

#[test]
fn a_former_owners_grants_are_named_or_ended() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let (admin, leaver) = (cluster.admin(), cluster.agent(2));
    admin.ok("owners reel --add agent-2");
    let [own, pinned, follows] = ["agent-2", "agent-1", "agent-1 --follow"]
        .map(|to| leaver.ok(&format!("grant reel --reads 9 --to {to}")));
    let kept = |said: serde_json::Value| {
        let kept = said["grants_kept"].as_array().unwrap().iter();
        Vec::from_iter(kept.map(|it| it["id"].as_str().unwrap().to_owned()))
    };
    let said = leaver.json("owners reel --remove agent-2 --keep-grants");
    assert_eq!(kept(said), [pinned.clone(), follows.clone()]);
    leaver.refused(4, &format!("cat {own} f"));
    cluster.agent(1).bytes(&format!("cat {follows} f"));
    assert_eq!(kept(admin.json("owners reel --remove agent-2")), std::slice::from_ref(&pinned));
    cluster.agent(1).refused(4, &format!("cat {follows} f"));
    cluster.agent(1).bytes(&format!("cat {pinned} f"));
}

#[test]
fn remove_says_which_roles_ended_and_tells_the_truth_when_repeated() {
    let cluster = Cluster::with(0, 3);
    cluster.share(&[("f", 10)]);
    let admin = cluster.admin();
    admin.ok("owners reel --add agent-1");
    cluster.agent(1).ok("owners reel --add agent-2");
    cluster.agent(2).ok("owners reel --add agent-3");
    let said = admin.ok("remove agent-1 --wait");
    assert!(said.contains("agent-1 made agent-2 owner of reel, and that has ended"), "{said}");
    assert!(said.contains("agent-2 made agent-3 owner of reel, and that has ended"), "{said}");
    for former in [2, 3] {
        cluster.agent(former).refused(4, "grant reel --to agent-2 --reads 1");
    }
    let trail = admin.ok("audit --device agent-1");
    assert!(!trail.lines().any(|row| row.contains(" removed ") && row.contains("outstanding")));
    admin.refused(2, "remove agent-1 --transfer-to agent-3");

    admin.ok("invite guest");
    admin.ok("remove guest --wait");
    admin.refused(3, "remove guest");
}

#[test]
fn an_owner_that_the_studio_added_too_outlasts_the_contractor_that_added_it_first() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let admin = cluster.admin();
    admin.ok("owners reel --add agent-1");
    for owner in [&cluster.agent(1), &admin] {
        owner.ok("owners reel --add agent-2");
    }
    let said = admin.ok("remove agent-1");
    assert!(said.contains("made agent-2 owner of reel, and that stays, as another"), "{said}");
    cluster.agent(2).ok("grant reel --to agent-2 --reads 1");
}

#[test]
fn remove_takes_back_the_leaves_that_the_leaver_added() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let admin = cluster.admin();
    admin.ok("owners reel --add agent-2");
    let cap = admin.ok("grant reel --to agent-1 --reads 1000 --leaves 1");
    cluster.agent(2).ok(&format!("top-up {cap} --leaves 1000"));
    let said = admin.ok("remove agent-2 --wait");
    assert!(said.contains(&format!("1,000 leaves to {cap} of agent-1, and that was taken back")));
    let refusal = cluster.agent(1).refused(4, &format!("delegate {cap} --to admin --reads 9"));
    assert!(refusal.contains("limit on leaves is 1;"), "{refusal}");
    cluster.agent(1).bytes(&format!("cat {cap} f"));
}

#[test]
fn remove_names_the_top_ups_that_it_ends_and_leaves_no_grant_of_an_owner_that_it_made() {
    let cluster = Cluster::with(0, 3);
    cluster.share(&[("f", 10)]);
    let (admin, leaver, cap) = (cluster.admin(), cluster.agent(2), cluster.grant(2));
    admin.ok("owners reel --add agent-2");
    leaver.ok(&format!("top-up {cap} --reads 1000"));
    leaver.ok("owners reel --add agent-3");
    let pinned = cluster.agent(3).ok("grant reel --to agent-1 --reads 9");
    let said = admin.ok("remove agent-2 --wait");
    let taken = format!("agent-2 added 1,000 reads to {cap} of agent-1, and that was taken back");
    assert!(said.contains(&taken) && !said.contains("grantors"), "{said}");
    assert!(said.contains("revoked 1 capability") && !said.contains("stays"), "{said}");
    cluster.agent(1).refused(4, &format!("cat {pinned} f"));
    (0..2).for_each(|_| _ = cluster.agent(1).bytes(&format!("cat {cap} f")));
    cluster.agent(1).refused(5, &format!("cat {cap} f"));
}

#[test]
fn removing_an_administrator_names_the_grantors_that_stay() {
    let cluster = Cluster::with(0, 0);
    write(cluster.path("invitation"), cluster.admin().ok("invite boss --admin"));
    cluster.device("boss").ok("join invitation");
    let said = cluster.admin().json("remove boss");
    assert_eq!(said["grantors_kept"].as_array().unwrap().len(), 3, "{said}");
}

#[test]
fn an_administrator_that_is_no_owner_is_told_of_a_mistyped_path() {
    let cluster = Cluster::with(1, 1);
    let (admin, owner) = (cluster.admin(), cluster.device("peer-1"));
    for file in ["sh010/a", "sh020/deep/a", "sh030/p.0001.exr", "sh040/a"] {
        write(cluster.path(format!("reel/{file}")), file);
    }
    owner.ok("share reel --name reel");
    for path in ["sh010", "sh020/deep/a", "sh030/p.####.exr@1-9", "."] {
        owner.ok(&format!("grant reel --to agent-1 --reads 9 --path {path}"));
    }
    for typed in ["sh10", "sh010/b", "sh030/q.####.exr", "sh030/p.%04d.exr@10-19"] {
        let said = admin.run(&format!("revoke --share reel --path {typed}"));
        assert!(said.code == 3 && said.stderr.contains(typed), "{said:?}");
        owner.ok("grant reel --to agent-1 --reads 9 --path sh010");
    }
    for typed in ["sh020", "sh030/p.####.exr", "sh030/p.0001.exr", "sh010", "sh040"] {
        admin.ok(&format!("revoke --share reel --path {typed}"));
    }
}

#[test]
fn a_path_that_was_just_deleted_is_no_typo() {
    let cluster = Cluster::with(1, 1);
    let owner = cluster.device("peer-1");
    (1..9).for_each(|shot| write(cluster.path(format!("reel/sh{shot}/a")), "text"));
    owner.ok("share reel --name reel");
    for path in ["sh1", "."] {
        owner.ok(&format!("grant reel --to agent-1 --reads 9 --path {path}"));
    }
    for shot in ["reel/sh1", "reel/sh2"] {
        std::fs::remove_dir_all(cluster.path(shot)).unwrap();
    }
    owner.ok("share reel --name reel");
    assert_eq!(owner.json("revoke --share reel --path sh1 --path sh2")["revoked"], 2);
}

#[test]
fn many_paths_are_checked_in_one_listing_of_each_version() {
    let cluster = Cluster::with(0, 1);
    let names = Vec::from_iter((0..200).map(|at| format!("f{at}")));
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 1))));
    cluster.admin().ok("owners reel --add agent-1");
    write(cluster.path("paths"), names.join("\n") + "\ntypo");
    let said = cluster.agent(1).run("revoke --share reel --paths-from paths");
    assert!(said.code == 3 && said.stderr.contains("`typo`"), "{said:?}");
    assert_eq!(cluster.admin().ok("audit --device agent-1").matches(" granted ").count(), 1);
}

#[test]
fn a_dismissed_publisher_that_is_an_owner_again_serves_what_it_shares_unchanged() {
    let cluster = Cluster::with(1, 1);
    let (admin, owner) = (cluster.admin(), cluster.device("peer-1"));
    write(cluster.path("reel/f"), "text");
    for _ in 0..2 {
        assert_eq!(owner.json("share reel --name reel")["number"], 1);
    }
    admin.ok("owners reel --add admin --remove peer-1");
    admin.ok("revoke --holder peer-1");
    admin.ok("owners reel --add peer-1");
    owner.ok("share reel --name reel");
    let cap = owner.ok("grant reel --to agent-1 --reads 9");
    assert_eq!(cluster.agent(1).once_available(&format!("cat {cap} f")).stdout, b"text");
}

#[test]
fn the_grant_that_looked_for_a_mistyped_path_is_no_proof_of_it() {
    let cluster = Cluster::with(2, 2);
    let (publisher, owner) = (cluster.device("peer-1"), cluster.agent(2));
    for file in ["shots/sh010/a", "edit/a"] {
        write(cluster.path(format!("reel/{file}")), file);
    }
    publisher.ok("share reel --name reel");
    cluster.admin().ok("mirror allow --everyone --on peer-2");
    publisher.ok("mirror add reel --to peer-2 --path shots");
    write(cluster.path("reel/edit/a"), "later");
    publisher.await_any_mirrors("share reel --name reel");
    publisher.ok("owners reel --add agent-2");
    owner.ok("grant reel --to agent-1 --reads 9 --path shots/sh010");
    for device in [&owner, &owner, &cluster.admin()] {
        let said = device.run("revoke --share reel --path shots/sh10");
        assert!(said.code == 3 && said.stderr.contains("shots/sh10"), "{said:?}");
    }
    owner.ok("grant reel --to agent-2 --reads 9 --path edit/a");
    assert_eq!(cluster.admin().json("revoke --share reel --path edit/a")["revoked"], 1);
}

#[test]
fn a_device_that_resigns_or_leaves_is_told_what_has_ended_with_it() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let (admin, lead) = (cluster.admin(), cluster.agent(1));
    admin.ok("receive reel");
    admin.ok("owners reel --add agent-1");
    lead.ok("owners reel --add agent-2");
    let pinned = lead.ok("grant reel --to agent-2 --reads 9");
    lead.ok("grant reel --to agent-2 --writes 9");
    let kept = lead.json("owners reel --remove agent-1")["grants_kept"].clone();
    assert_eq!((kept.as_array().unwrap().len(), &kept[0]["id"]), (1, &pinned.into()));

    let said = lead.ok("leave");
    assert!(said.contains("agent-1 made agent-2 owner of reel, and that has ended"), "{said}");
}

#[test]
fn an_undecided_change_of_access_says_that_it_may_take_effect() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    ["grantor-2", "grantor-3"].iter().for_each(|it| cluster.pause(it));
    for (line, changes) in [("owners reel --add agent-1", true), ("owners reel", false)] {
        let said = cluster.admin().refused(6, line);
        assert_eq!(said.contains("may yet take effect"), changes, "{said}");
    }
}

#[test]
fn a_member_is_taken_out_before_it_manages_from_outside_and_is_told_what_that_ends() {
    let cluster = Cluster::with(0, 1);
    let admin = cluster.admin();
    admin.ok("team add farm");
    admin.ok("team manager farm agent-1");
    let take_out = "team member farm agent-1 --remove";
    assert!(admin.refused(2, "team manager farm agent-1 --outside").contains(take_out));
    assert!(admin.ok(take_out).contains("no longer a manager"));
    assert!(!admin.ok(take_out).contains("manager"));
    admin.ok("team manager farm agent-1 --outside");
}

#[test]
fn a_repeated_renewal_names_the_new_id_to_those_who_may_know_it() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let renew = format!("renew {}", cluster.grant(9));
    let new = cluster.admin().ok(&renew);
    assert!(cluster.admin().refused(4, &renew).contains(&new));
    assert!(!cluster.agent(2).refused(4, &renew).contains(&new));
}
