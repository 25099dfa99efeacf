//! Teams on real processes. `vendor` has `agent-1` as its manager.

use std::fs;
use std::io::Read;
use std::thread::scope;

use serde_json::{Value, json};

use crate::common::{Cluster, Device, Ran, eventually, noise, write};
use crate::gateway::Reply;
use crate::mount::Unmounts;

/// Admits `count` devices on an invitation that has one use to spare.
fn vendor(cluster: &Cluster, count: usize) -> Vec<Device<'_>> {
    cluster.admin().ok("team add vendor");
    cluster.admin().ok("team manager vendor agent-1");
    let invitation = cluster.agent(1).ok(&format!("invite --team vendor --uses {}", count + 1));
    write(cluster.path("invitation"), invitation);
    let join = |number| {
        let name = format!("vendor-{number}");
        let device = cluster.device(&name);
        assert_eq!(device.ok("join invitation"), format!("joined as {name}"));
        device
    };
    (1..=count).map(join).collect()
}

fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

#[test]
fn a_member_reads_with_the_grants_own_id_through_every_tool() {
    let cluster = Cluster::new();
    cluster.share(&[("sh030/f", 10), ("sh040/f", 10)]);
    let cap = {
        let _members = vendor(&cluster, 6);
        cluster.admin().ok("grant reel --to team:vendor --path sh030 --reads 500 --follow")
    };
    let (member, wanted) =
        (|number| cluster.device(&format!("vendor-{number}")), noise("sh030/f", 10));
    assert_eq!(column(&member(1).json("caps"), "id"), json!([cap]));

    // Each tool is the first use of its device.
    assert_eq!(member(1).bytes(&format!("cat {} sh030/f", &cap[..8])), wanted);
    assert_eq!(member(2).ok(&format!("ls {cap}")), "sh030/");
    member(3).ok(&format!("get {cap} copy"));
    assert_eq!(fs::read(cluster.path("copy/sh030/f")).unwrap(), wanted);
    let _background = Unmounts(&cluster, "live");
    member(4).ok(&format!("mount {cap} live"));
    assert_eq!(fs::read(cluster.path("live/sh030/f")).unwrap(), wanted);
    assert_eq!(member(5).bytes(&format!("run {cap} --at job -- cat job/sh030/f")), wanted);
    let child = member(6).ok(&format!("delegate {cap} --to vendor-1 --reads 5"));
    assert_eq!(member(1).bytes(&format!("cat {child} sh030/f")), wanted);

    member(6).refused(4, &format!("delegate {cap} --to admin --reads 5"));
    member(1).refused(3, &format!("cat {cap} sh040/f"));
    cluster.admin().refused(4, &format!("cat {cap} sh030/f"));
    assert_eq!(cluster.admin().json(&format!("tree {cap}")).as_array().unwrap().len(), 8);

    write(cluster.path("reel/sh030/g"), "a later frame");
    cluster.admin().ok("share reel --name reel");
    eventually("the mount follows", || fs::read(cluster.path("live/sh030/g")).ok());
    cluster.admin().ok("revoke --holder vendor-4 --wait");
    eventually("the mount drops its cache", || fs::read(cluster.path("live/sh030/f")).err());
    member(4).refused(4, &format!("cat {cap} sh030/f"));
    member(1).bytes(&format!("cat {cap} sh030/g"));
}

#[test]
fn a_members_mount_and_gateway_outlast_a_renewal_of_its_leaf_but_not_its_membership() {
    for options in ["", " --follow"] {
        let cluster = Cluster::new();
        let names = ["0", "1", "2"];
        cluster.share(&names.map(|name| (name, 10)));
        cluster.share(&[("open", 10)]);
        let (member, admin) = (vendor(&cluster, 1).remove(0), cluster.admin());
        let cap = admin.ok(&format!("grant reel --to team:vendor --reads 5000{options}"));
        let _background = Unmounts(&cluster, "live");
        member.ok(&format!("mount {cap} live"));
        let gateway = member.start(&format!("gateway {cap}"));
        let mounted = |name: &str| fs::read(cluster.path("live").join(name));
        let fetched = |name: &str| {
            let url = format!("{}{name}", gateway.first_line);
            Reply::of(Ran::of(cluster.command("curl").args(["-qsSi", "--noproxy", "*", &url]), ""))
        };
        let mut open = fs::File::open(cluster.path("live/open")).unwrap();
        for name in names {
            assert_eq!(mounted(name).unwrap(), noise(name, 10));
            assert_eq!(fetched(name).body, noise(name, 10));
            let later = format!("after-{name}");
            cluster.share(&[(&later, 1)]);
            if !options.is_empty() {
                eventually("the mount follows", || mounted(&later).ok());
            }
            let tree = admin.json(&format!("tree {cap}"));
            let is_leaf = |it: &&Value| it["holder"] == "vendor-1" && it["state"] == "live";
            let leaf = tree.as_array().unwrap().iter().find(is_leaf).unwrap()["id"].clone();
            admin.ok(&format!("renew {}", leaf.as_str().unwrap()));
            admin.settled(leaf.as_str().unwrap());
        }
        let mut bytes = Vec::new();
        open.read_to_end(&mut bytes).unwrap();
        assert_eq!(bytes, noise("open", 10));

        admin.ok("team member vendor vendor-1 --remove");
        eventually("the mount drops its cache", || mounted("2").err());
        eventually("the gateway does", || (fetched("2").status == 403).then_some(()));
        assert!(member.refused(4, &format!("cat {cap} 0")).contains("revoked"));
        admin.ok("team member vendor vendor-1");
        assert_eq!(member.bytes(&format!("cat {cap} 0")), noise("0", 10));
    }
}

#[test]
fn a_member_that_may_revoke_its_teams_capability_loses_its_cache_with_its_leaf() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (lead, admin) = (vendor(&cluster, 1).remove(0), cluster.admin());
    let own = admin.ok("grant reel --to vendor-1 --reads 5000 --leaves 100");
    let cap = lead.ok(&format!("delegate {own} --to team:vendor --reads 1000 --leaves 1"));
    let _background = Unmounts(&cluster, "live");
    lead.ok(&format!("mount {cap} live"));
    fs::read(cluster.path("live/f")).unwrap();
    let leaf = admin.json(&format!("tree {cap}"))[1]["id"].clone();
    admin.ok(&format!("revoke {} --wait", leaf.as_str().unwrap()));
    eventually("the mount drops its cache", || fs::read(cluster.path("live/f")).err());
}

#[test]
fn members_share_one_count_and_a_top_up_reaches_them_all() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (members, admin) = (vendor(&cluster, 2), cluster.admin());
    let cap = admin.ok("grant reel --to team:vendor --reads 2");
    let cat = format!("cat {cap} f");
    for _ in 0..2 {
        members.iter().for_each(|member| _ = member.bytes(&cat));
        admin.settled(&cap);
        members.iter().for_each(|member| _ = member.refused(5, &cat));
        admin.ok(&format!("top-up {cap} --reads 2"));
    }

    let used =
        json!([{"team": "vendor", "share": "reel", "devices": 2, "served": 4, "forfeited": 0}]);
    let mut rows = admin.json("usage --by-team")["rows"].as_array().unwrap().clone();
    rows.retain(|row| !row["team"].is_null());
    assert_eq!(json!(rows), used);
    let access = admin.ok("access reel --by-team");
    let row = access.lines().find(|line| line.starts_with("vendor")).unwrap();
    assert_eq!(Vec::from_iter(row.split_whitespace()), ["vendor", "all", "3", "4"]);
    let trail = admin.ok("audit --team vendor");
    let grant = trail.lines().find(|line| line.contains("granted")).unwrap();
    assert!(grant.contains("2 reads; served under its members' leaves;"), "{trail}");
    assert!(trail.ends_with(": 4 served so far"), "{trail}");
}

#[test]
fn members_write_under_one_grant_and_one_may_redo_anothers_frame() {
    let cluster = Cluster::new();
    cluster.share(&[("out/old", 10)]);
    let (members, admin) = (vendor(&cluster, 2), cluster.admin());
    admin.ok("receive reel");
    let cap = admin.ok("grant reel --to team:vendor --path out --writes 20");
    let put = format!("put {cap} frame --path out/1001");
    write(cluster.path("frame"), "first try");
    members[0].ok(&put);
    members[0].ok("leave");
    write(cluster.path("frame"), "second try");
    members[0].refused(4, &put);
    members[1].ok(&put);
    assert_eq!(fs::read_to_string(cluster.path("reel/out/1001")).unwrap(), "second try");
    members[1].refused(2, &format!("put {cap} frame --path out/old"));
    members[1].refused(4, &format!("cat {cap} out/old"));
}

#[test]
fn one_command_ends_a_vendor_and_a_lost_laptop_ends_nobody_else() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (members, admin, lead) = (vendor(&cluster, 3), cluster.admin(), cluster.agent(1));
    let cat = format!("cat {} f", admin.ok("grant reel --to team:vendor --reads 500"));
    let cat_own = format!("cat {} f", admin.ok("grant reel --to vendor-3 --reads 500"));
    members.iter().for_each(|member| _ = member.bytes(&cat));

    let open = lead.json("invitations");
    let receipt = lead.json("remove vendor-1 --wait");
    assert_eq!((&receipt["revoked"], &receipt["invitations"]), (&json!(1), &open));
    members[0].refused(4, &cat);
    for command in ["remove admin", "remove --team vendor", "team limit vendor 99", "invite x"] {
        lead.refused(4, command);
    }
    assert_eq!(admin.json("remove agent-1")["invitations"], json!([]));
    cluster.device("thief").refused(4, "join invitation");
    members[1].bytes(&cat);

    let made = admin.json("invite --team vendor --uses 5");
    write(cluster.path("invitation"), made["invitation"].as_str().unwrap());
    let receipt = admin.json("remove --team vendor --wait");
    let figures = ["devices", "revoked", "outstanding"].map(|it| receipt[it].as_u64().unwrap());
    assert_eq!((figures, &receipt["invitations_cancelled"]), ([2, 4, 0], &json!([made["id"]])));
    members[1].refused(4, &cat);
    members[2].refused(4, &cat_own);
    cluster.device("thief").refused(4, "join invitation");
    assert_eq!(admin.json("remove --team vendor")["devices"], 0);
    admin.refused(3, "remove --team vender");
}

#[test]
fn no_device_that_joins_during_the_removal_is_left() {
    let cluster = Cluster::with(0, 0);
    let admin = cluster.admin();
    admin.ok("team add fleet");
    write(cluster.path("invitation"), admin.ok("invite --team fleet --uses 100k"));
    let sandbox = &*cluster;
    let join_until_refused = |lane| {
        let codes =
            (0..).map(|node| sandbox.device(&format!("{lane}-{node}")).run("join invitation").code);
        codes.take_while(|code| *code != 4).filter(|code| *code == 0).count()
    };
    let (joined, receipt) = scope(|threads| {
        let lanes =
            Vec::from_iter((0..4).map(|lane| threads.spawn(move || join_until_refused(lane))));
        eventually("joins", || {
            (admin.json("team list")[0]["devices"].as_u64() > Some(8)).then_some(())
        });
        let receipt = admin.json("remove --team fleet");
        (lanes.into_iter().map(|lane| lane.join().unwrap()).sum::<usize>(), receipt)
    });
    assert_eq!(receipt["devices"], joined);
    assert_eq!(column(&admin.json("devices --team fleet"), "removed"), json!(vec![true; joined]));
}

#[test]
fn invitations_are_listed_and_cancelled_and_a_full_team_says_so() {
    let cluster = Cluster::new();
    let (members, admin, lead) = (vendor(&cluster, 1), cluster.admin(), cluster.agent(1));
    assert_eq!(
        admin.ok("team limit vendor 2"),
        "vendor has 2 of at most 2 devices, managed by agent-1"
    );
    let newcomer = cluster.device("newcomer");
    assert!(newcomer.refused(4, "join invitation").contains("limit on devices, 2"));
    (0..2).for_each(|_| _ = members[0].ok("leave"));
    admin.refused(4, "leave");

    write(cluster.path("single"), admin.ok("invite single"));
    let open = admin.json("invitations");
    assert_eq!(
        (column(&open, "name"), column(&open, "used")),
        (json!(["single", null]), json!([0, 1]))
    );
    assert_eq!(lead.json("invitations"), json!([open[1]]));
    let secret = fs::read_to_string(cluster.path("invitation")).unwrap();
    assert!(!lead.refused(2, &format!("invitations --cancel {secret}")).contains(&secret));
    for (by, at, file) in [(&admin, 0, "single"), (&lead, 1, "invitation")] {
        by.ok(&format!("invitations --cancel {}", open[at]["id"].as_str().unwrap()));
        newcomer.refused(4, &format!("join {file}"));
    }
}

#[test]
fn a_persons_devices_go_together_with_the_share_and_the_roles_that_they_gave() {
    let cluster = Cluster::with(2, 1);
    let (admin, laptop) = (cluster.admin(), cluster.device("peer-1"));
    write(cluster.path("work/f"), "a frame");
    laptop.ok("share work --name work");
    laptop.ok("owners work --add agent-1 peer-2");
    admin.ok("team add ann");
    for device in ["peer-1", "agent-1", "admin"] {
        admin.ok(&format!("team member ann {device}"));
    }
    assert!(admin.refused(4, "remove --team ann").contains("team member ann admin --remove"));
    admin.refused(2, "team member ann admin --wait");
    admin.ok("team member ann admin --remove --wait");

    let told = admin.ok("remove --team ann --wait");
    for fact in
        ["with 2 devices", "peer-1 made peer-2 owner of work", "no peer holds all of version 1"]
    {
        assert!(told.contains(fact), "{fact}: {told}");
    }
    assert_eq!(admin.ok("owners work"), "peer-2");
}

#[test]
fn devices_shows_the_version_and_last_contact_and_only_the_silent_are_idle() {
    let cluster = Cluster::new();
    let (members, admin, lead) = (vendor(&cluster, 3), cluster.admin(), cluster.agent(1));
    let _serving = members[1].start("serve");
    members[2].ok("leave");
    let contact_of_first = || {
        let all = admin.json("devices --team vendor");
        assert_eq!(
            (&all[1]["name"], &all[1]["version"]),
            (&json!("vendor-1"), &json!(env!("CARGO_PKG_VERSION")))
        );
        all[1]["last_contact"].as_str().unwrap().to_owned()
    };
    let only_first_is_idle = || {
        let ran = lead.run("devices --team vendor --idle 2s --json");
        let idle = column(&serde_json::from_slice(&ran.stdout).ok()?, "name");
        (idle == json!(["vendor-1"])).then_some(())
    };
    eventually("a node is idle", only_first_is_idle);

    for grantor in ["grantor-1", "grantor-2", "grantor-3"] {
        cluster.stop(grantor);
        assert!(admin.once_available("devices").stderr.contains("contacts may be missing"));
        lead.refused(6, "devices --idle 2s");
        cluster.restart(grantor);
        eventually("the grantor answers", only_first_is_idle);
    }
    let before = contact_of_first();
    members[0].ok("caps");
    assert!(contact_of_first() > before);
    lead.refused(2, "devices --idle soon");
}
