//! Owners of shares, and what removing a device ends.

use std::fs;

use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::common::{Cluster, Device, Process, Ran, eventually, noise, pause, write};

/// `peer-1` shares `work`, which `peer-2` mirrors. Returns a grant to `agent-1`.
fn contractors_share(cluster: &Cluster) -> String {
    write(cluster.path("work/a/f"), noise("f", 100));
    let contractor = cluster.device("peer-1");
    contractor.ok("share work --name work");
    contractor.ok("mirror add work --to peer-2");
    contractor.ok("grant work --to agent-1 --reads 100")
}

fn admit<'a>(cluster: &'a Cluster, name: &str, home: &str) -> Device<'a> {
    write(cluster.path("invitation"), cluster.admin().ok(&format!("invite {name}")));
    let device = cluster.device(home);
    device.ok("join invitation");
    device
}

#[test]
fn removing_the_only_owner_ends_its_grants_and_mirrors_and_frees_the_share() {
    let cluster = Cluster::with(2, 2);
    let (admin, agent, cap) = (cluster.admin(), cluster.agent(1), contractors_share(&cluster));
    agent.ok(&format!("delegate {cap} --to agent-2 --reads 5"));

    let receipt = admin.json("remove peer-1 --wait --timeout 100");
    assert_eq!((&receipt["revoked"], &receipt["outstanding"]), (&json!(2), &json!(0)));
    assert_eq!(receipt["shares"], json!(["work"]));
    agent.refused(4, &format!("cat {cap} a/f"));
    agent.refused(4, &format!("delegate {cap} --to agent-2 --reads 5"));
    assert_eq!(admin.json("mirror list work"), json!([]));
    assert_eq!(admin.ok("owners work"), "admin");

    write(cluster.path("new/g"), noise("g", 10));
    admin.refused(6, "share new --name work --allow-shrink");
    admin.ok("share new --name work --allow-shrink --allow-revert --delete-unseen");
    let cap = admin.ok("grant work --to agent-1 --passes 1");
    assert_eq!(agent.bytes(&format!("cat {cap} g")), noise("g", 10));
}

#[test]
fn a_lost_servers_shares_pass_on_with_their_grants_and_can_be_granted_again() {
    let cluster = Cluster::with(2, 2);
    let (admin, agent, old) = (cluster.admin(), cluster.agent(1), contractors_share(&cluster));
    cluster.kill("peer-1");
    admin.refused(3, "remove peer-1 --transfer-to nobody");
    let receipt = admin.json("remove peer-1 --destroyed --transfer-to agent-2");
    assert_eq!((&receipt["revoked"], &receipt["shares"]), (&json!(0), &json!(["work"])));

    // The heir has no copy, so it sizes and checks a grant by listing the mirror's.
    let heir = cluster.agent(2);
    heir.refused(3, "grant work --to agent-1 --reads 5 --path b");
    let new = heir.ok("grant work --to agent-1 --passes 1 --path a");
    assert_eq!(heir.json("caps"), json!([]));
    heir.ok(&format!("top-up {old} --reads 1"));
    assert_eq!(agent.bytes(&format!("cat {old} a/f")), noise("f", 100));
    agent.ok(&format!("get {new} out"));
    assert_eq!(fs::read(cluster.path("out/a/f")).unwrap(), noise("f", 100));

    // A new server takes the old one's name and folder.
    let server = admit(&cluster, "peer-1", "replacement");
    let _serving = server.start("serve");
    heir.ok("owners work --add peer-1");
    server.ok("share work --name work");
    assert_eq!(agent.bytes(&format!("cat {old} a/f")), noise("f", 100));
    heir.ok("mirror remove work --to peer-2");
    let newest = server.ok("grant work --to agent-1 --passes 1");
    assert_eq!(agent.once_available(&format!("cat {newest} a/f")).stdout, noise("f", 100));
    assert!(admin.ok("devices").contains("peer-1.removed-1"));
}

#[test]
fn owners_grant_and_publish_until_they_are_removed_from_the_share() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("f", 10)]);
    let (admin, other, agent) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    other.refused(4, "owners reel --add peer-1");
    admin.refused(2, "owners reel --remove admin");
    assert_eq!(admin.ok("owners reel --add peer-1 agent-2"), "admin\nagent-2\npeer-1");
    cluster.agent(2).ok("mirror add reel --to peer-1 --path f");

    write(cluster.path("next/f"), noise("next", 10));
    other.ok("share next --name reel --wait --allow-revert");
    assert_eq!(agent.json("owners reel")["publisher"], "peer-1");
    let cap = other.ok("grant reel --to agent-1 --reads 5");
    cluster.stop("peer-1");
    assert_eq!(agent.once_available(&format!("cat {cap} f")).stdout, noise("next", 10));

    admin.ok("owners reel --remove peer-1");
    other.refused(4, "grant reel --to agent-1 --reads 5");
    other.refused(4, "share next --name reel");
    assert!(admin.ok("audit --device peer-1").contains("owner"));
}

#[test]
fn a_former_owner_gets_no_later_version() {
    let cluster = Cluster::with(2, 2);
    let (admin, contractor) = (cluster.admin(), cluster.device("peer-1"));
    contractors_share(&cluster);
    contractor.ok("owners work --add admin");
    let own = contractor.ok("grant work --to peer-1 --follow --reads 100");
    let passed_on = contractor.ok(&format!("delegate {own} --to agent-2 --reads 5"));
    let artists = contractor.ok("grant work --to agent-1 --follow --reads 100");
    write(cluster.path("studio/a/f"), "second");
    admin.ok("share studio --name work --wait --allow-shrink --allow-revert");

    admin.ok("owners work --remove peer-1 --keep-grants");
    write(cluster.path("studio/a/f"), "third");
    admin.ok("share studio --name work --wait");
    assert!(!admin.ok("mirror list work").contains("peer-1"));
    assert_eq!(
        fs::read(cluster.export_what_is_there("peer-1", "work").join("a/f")).unwrap(),
        b"second"
    );
    contractor.refused(4, &format!("cat {own} a/f"));
    cluster.agent(2).refused(4, &format!("cat {passed_on} a/f"));
    assert_eq!(cluster.agent(1).ok(&format!("cat {artists} a/f")), "third");
}

#[test]
fn a_peer_closes_the_connections_of_a_removed_device() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10), ("g", 10)]);
    cluster.stop("admin");
    let _serving = cluster.admin().start("serve --stats stats");
    let await_connections = |count: u64| {
        eventually("the peer has that many connections", || {
            let stats = fs::read_to_string(cluster.path("stats")).ok()?;
            let last: Value = serde_json::from_str(stats.lines().last()?).ok()?;
            (last["stats"]["connections"] == count).then_some(())
        })
    };
    let status_at = |gateway: &Process, path: &str| {
        let mut curl = cluster.command("curl");
        curl.args(["-qs", "--noproxy", "*", "-o", "body", "-w", "%{http_code}"]);
        Ran::of(curl.arg(format!("{}{path}", gateway.first_line)), "").stdout
    };
    let caps = cluster.admin().ok("grant reel --to agent-1 agent-2 --reads 50");
    let start = |(number, cap)| cluster.agent(number).start(&format!("gateway {cap}"));
    let gateways: Vec<Process> = (1..).zip(caps.lines()).map(start).collect();
    for gateway in &gateways {
        assert_eq!(status_at(gateway, "f"), b"200");
        // So that only the peer can close the connection.
        pause(gateway.pid());
    }
    await_connections(2);

    cluster.admin().ok("remove agent-1");
    await_connections(1);
    gateways.iter().for_each(|gateway| kill_process(gateway.pid(), Signal::CONT).unwrap());
    assert_eq!(status_at(&gateways[0], "g"), b"403");
    assert_eq!(status_at(&gateways[1], "g"), b"200");
}

#[test]
fn a_removed_devices_serve_says_so_and_exits_4_whether_busy_idle_or_asleep() {
    let cluster = Cluster::with(0, 4);
    for (number, state) in [(2, "busy"), (3, "idle"), (4, "asleep")] {
        let (device, log) = (cluster.agent(number), cluster.path(state));
        let mut serve = device.command("serve");
        let mut serving = Process::start(serve.stderr(fs::File::create(&log).unwrap()));
        if state == "busy" {
            write(cluster.path("work/f"), "text");
            device.ok("share work --name work");
            let cap = device.ok("grant work --to agent-1 --reads 5");
            cluster.agent(1).ok(&format!("cat {cap} f"));
        }
        if state == "asleep" {
            pause(serving.pid());
        }
        cluster.admin().ok(&format!("remove agent-{number}"));
        if state == "asleep" {
            // The notice is lost with the connection.
            for grantor in ["grantor-1", "grantor-2", "grantor-3"] {
                cluster.kill(grantor);
                cluster.restart(grantor);
            }
            kill_process(serving.pid(), Signal::CONT).unwrap();
        }
        assert_eq!(eventually("serve ends", || serving.exit_code()), 4, "{state}");
        assert!(fs::read_to_string(log).unwrap().contains("error: this device was removed"));
        assert!(device.refused(4, "serve").contains("was removed"));
    }
}

#[test]
fn a_listed_path_that_exists_with_and_without_its_spaces_is_refused() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("final/f", 1), ("final /f", 1), ("a/f", 1), (" a/f", 1), ("b/f", 1)]);
    let (admin, agent, cap) = (cluster.admin(), cluster.agent(1), cluster.grant(100));
    let lines = [
        (&admin, "grant reel --to agent-2 --reads 5".to_owned()),
        (&admin, "mirror add reel --to peer-1".to_owned()),
        (&agent, format!("delegate {cap} --to agent-2 --reads 5")),
        (&agent, format!("get {cap} out")),
    ];
    for (device, line) in lines {
        let line = format!("{line} --paths-from list");
        for (list, both) in [
            ("b\nfinal \n", "`final` or `final `"),
            ("final  \t\r\n", "`final` or `final `"),
            (" a/f", "`a/f` or ` a/f`"),
        ] {
            write(cluster.path("list"), list);
            let told = device.refused(2, &line);
            assert!(told.contains(both), "{told}");
        }
        write(cluster.path("list"), "final /\n b \n");
        device.ok(&line);
    }
    assert!(cluster.path("out/final /f").exists() && !cluster.path("out/final").exists());
}

#[test]
fn a_new_name_that_looks_like_another_is_refused() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 1)]);
    let told = cluster.admin().refused(2, "invite \u{430}dmin");
    assert!(told.contains("looks like the device `admin`") && told.contains("430"), "{told}");
    cluster.admin().refused(2, "share reel --name r\u{435}el");
    cluster.admin().ok("invite Zoë-ноутбук");
}

#[test]
fn a_grant_of_passes_is_for_the_version_that_was_measured_though_another_is_published_meanwhile() {
    let cluster = Cluster::with(0, 2);
    let (nas, queue, job) = (admit(&cluster, "nas", "nas"), cluster.agent(1), cluster.agent(2));
    write(cluster.path("work/old/f"), "old");
    nas.ok("share work --name work");
    nas.ok("owners work --add agent-1");
    let serving = nas.start("serve");
    pause(serving.pid());
    let cap = std::thread::scope(|scope| {
        let granting = scope.spawn(|| queue.ok("grant work --to agent-2 --passes 1"));
        eventually("it lists the share", || (queue.json("caps") != json!([])).then_some(()));
        (0..200).for_each(|it| write(cluster.path(format!("work/new/{it}")), it.to_string()));
        let sharing = scope.spawn(|| nas.ok("share work --name work"));
        let files = || cluster.admin().json("shares")[0]["files"] == 201;
        eventually("the next version", || (files() || granting.is_finished()).then_some(()));
        kill_process(serving.pid(), Signal::CONT).unwrap();
        sharing.join().unwrap();
        granting.join().unwrap()
    });
    job.ok(&format!("get {cap} copy"));
}
