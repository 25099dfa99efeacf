//! Killed, paused and rolled-back nodes.

use std::fs;
use std::time::Duration;

use countdown_client::Client;
use countdown_model::SharePath;
use futures::future::join_all;
use rustix::process::{Resource, Rlimit, Signal, prlimit};

use crate::common::{BINARY, Cluster, Process, copy_folder, eventually, noise, write};

#[test]
fn everything_survives_a_crash_of_all_processes() {
    let cluster = Cluster::with(1, 2);
    cluster.share(&[("f", 100)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let (cap, revoked, agent) = (cluster.grant(10), cluster.grant(10), cluster.agent(1));
    let child = agent.ok(&format!("delegate {cap} --to agent-2 --reads 4"));
    agent.bytes(&format!("cat {cap} f"));
    cluster.admin().ok(&format!("revoke {revoked}"));
    let before = agent.settled(&cap);

    for node in ["grantor-1", "grantor-2", "grantor-3", "admin", "peer-1"] {
        cluster.kill(node);
    }
    cluster.reopen();

    assert_eq!(agent.settled(&cap), before);
    agent.refused(4, &format!("cat {revoked} f"));
    assert_eq!(agent.bytes(&format!("cat {cap} f")), noise("f", 100));
    cluster.stop("admin");
    assert_eq!(cluster.agent(2).bytes(&format!("cat {child} f")), noise("f", 100));
}

#[test]
fn a_peer_that_stops_cleanly_after_its_grantors_forfeits_nothing() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (cap, agent) = (cluster.grant(100), cluster.agent(1));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let capability = Client::open(&agent.home).unwrap().capability(cap.parse().unwrap());
    let path = "f".parse().unwrap();
    for _ in 0..30 {
        runtime.block_on(capability.read(&path, 0, 9)).unwrap();
    }
    // At once, since an idle reader's units go back by themselves.
    let grantors = ["grantor-1", "grantor-2", "grantor-3"];
    grantors.into_iter().for_each(|node| cluster.pause(node));
    cluster.stop("admin");
    grantors.into_iter().for_each(|node| cluster.kill(node));
    cluster.reopen();
    assert_eq!(agent.settled(&cap)["forfeited"], 0);
    assert!(!cluster.path("homes/admin/farewell.json").exists());
}

#[test]
fn a_killed_peers_read_log_gets_each_count_or_says_that_it_has_a_gap() {
    let cluster = Cluster::with(1, 1);
    let (peer, agent) = (cluster.device("peer-1"), cluster.agent(1));
    write(cluster.path("reel/f"), "frame");
    peer.ok("share reel --name reel");
    let cap = peer.ok("grant reel --to agent-1 --reads 999");
    cluster.stop("peer-1");
    let copy = format!("reads-{}", peer.ok("id").split_whitespace().next().unwrap());
    let copy = cluster.path("runtime").join(copy);
    let logged = || {
        let log = fs::read_to_string(cluster.path("reads")).unwrap();
        let lines = Vec::from_iter(log.lines().map(|it| it.parse::<serde_json::Value>().unwrap()));
        let reads = lines.iter().filter(|it| it["action"] == "read").map(|it| &it["reads"]);
        let gaps = lines.iter().filter(|it| it["gap"] == true).count();
        (reads.map(|it| it.as_u64().unwrap()).sum::<u64>(), gaps)
    };
    let mut exact = 0;
    for _ in 0..6 {
        let mut serving = peer.start("serve --read-log reads");
        let (reads, gaps) = logged();
        (0..3).for_each(|_| drop(agent.bytes(&format!("cat {cap} f"))));
        // The peer counts a reply just after it has sent it.
        agent.settled(&cap);
        serving.kill();
        assert!(peer.start("serve --read-log reads").stop());
        // The kill may have come in the middle of a write.
        exact += usize::from(logged().1 == gaps);
        assert!(logged() == (reads + 3, gaps) || logged().1 == gaps + 1);
    }
    assert!(exact > 0);

    let gaps = logged().1;
    peer.start("serve --read-log reads").kill();
    // As a power cut would.
    fs::remove_file(copy).unwrap();
    assert!(peer.start("serve --read-log reads").stop());
    assert_eq!(logged().1, gaps + 1);
}

#[test]
fn up_reopens_a_folder_without_the_devices_that_were_removed() {
    let cluster = Cluster::with(2, 2);
    cluster.share(&[("f", 100)]);
    cluster.admin().ok("mirror add reel --to peer-2");
    let cap = cluster.grant(10);
    cluster.admin().ok("remove peer-1");
    cluster.admin().ok("remove agent-2");
    cluster.reopen();
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} f")), noise("f", 100));
}

#[test]
fn a_read_ends_after_the_runtime_of_its_client_has() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let client = countdown_client::Client::open(cluster.agent(1).home).unwrap();
    let (id, path) = (cluster.grant(10).parse().unwrap(), "f".parse().unwrap());
    let read = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let read = async { client.capability(id).read(&path, 0, 9).await };
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(11), read).await })
    };
    read().unwrap().unwrap();
    assert!(read().is_ok(), "the read hung");
}

#[test]
fn a_delegation_that_may_yet_take_effect_says_so() {
    const DOUBT: &str = "may yet take effect";
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (cap, agent) = (cluster.grant(10), cluster.agent(1));
    let delegate = |reads| format!("delegate {cap} --to agent-2 --reads {reads}");
    assert!(!agent.refused(5, &delegate(11)).contains(DOUBT));
    cluster.kill("grantor-1");
    cluster.kill("grantor-2");
    assert!(agent.refused(6, &delegate(1)).contains(DOUBT));
    assert!(cluster.admin().refused(6, &format!("top-up {cap} --reads 1")).contains(DOUBT));
}

#[test]
fn with_two_grantors_down_reads_are_unavailable_until_one_returns() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (cap, agent) = (cluster.grant(10), cluster.agent(1));
    agent.bytes(&format!("cat {cap} f"));
    agent.settled(&cap);

    cluster.kill("grantor-1");
    cluster.kill("grantor-2");
    assert!(agent.refused(6, &format!("cat {cap} f")).contains("majority"));

    cluster.restart("grantor-2");
    assert_eq!(agent.once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
}

#[test]
fn an_old_copy_of_a_grantors_folder_cannot_undo_a_revocation() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (cap, agent) = (cluster.grant(10), cluster.agent(1));
    let (second, old_copy) = (cluster.device("grantor-2").home, cluster.path("old-copy"));
    cluster.kill("grantor-2");
    copy_folder(&second, &old_copy);
    cluster.restart("grantor-2");

    cluster.kill("grantor-1");
    assert_eq!(cluster.admin().once_available(&format!("revoke {cap}")).code, 0);
    cluster.kill("grantor-2");
    fs::remove_dir_all(&second).unwrap();
    fs::rename(&old_copy, &second).unwrap();
    cluster.kill("grantor-3");
    cluster.restart("grantor-1");
    cluster.restart("grantor-2");

    // The holder's home has not seen the revocation, so only the grantors stand in the way.
    agent.refused(6, &format!("cat {cap} f"));
    let status = String::from_utf8(agent.run("status").stdout).unwrap();
    assert!(status.contains("recovering"), "{status}");

    cluster.restart("grantor-3");
    let read = agent.once_available(&format!("cat {cap} f"));
    assert_eq!((read.code, read.stdout.len()), (4, 0), "{}", read.stderr);
}

#[test]
fn a_status_that_waited_for_the_group_to_recover_shows_it_as_it_is_then() {
    let cluster = Cluster::with(0, 0);
    ["grantor-1", "grantor-2", "grantor-3"].iter().for_each(|node| cluster.kill(node));
    let start_rebooted = |node| {
        let mut command = cluster.device(node).command("grantor run");
        Process::start(command.env("COUNTDOWN_RUNTIME_DIR", cluster.path("next-boot")))
    };
    let _waiting = ["grantor-1", "grantor-2"].map(start_rebooted);
    let mut command = cluster.admin().command("status");
    let status = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    // It takes as long as that `status` needs to ask each grantor about itself.
    cluster.admin().ok("id");
    let _last = start_rebooted("grantor-3");
    let ran = status.wait_with_output().unwrap();
    let table = String::from_utf8(ran.stdout).unwrap();
    assert!(!ran.status.success() || table.contains("leader"), "{table}");
}

#[test]
fn a_peer_that_sleeps_past_every_timeout_comes_back_and_honours_a_revocation() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (kept, revoked, agent) = (cluster.grant(100), cluster.grant(100), cluster.agent(1));
    agent.bytes(&format!("cat {revoked} f"));

    cluster.pause("admin");
    let receipt = cluster.admin().json(&format!("revoke {revoked}"));
    agent.refused(6, &format!("cat {kept} f"));
    cluster.signal("admin", Signal::CONT);

    let read = || agent.once_available(&format!("cat {revoked} f"));
    let leaked = (0..100).take_while(|_| read().code == 0).count() as u64;
    assert!(leaked <= receipt["outstanding"].as_u64().unwrap());
    assert_eq!(agent.once_available(&format!("cat {kept} f")).stdout, noise("f", 100));
}

#[test]
fn units_on_a_dead_peer_stay_outstanding_until_it_is_declared_destroyed() {
    let cluster = Cluster::with(1, 1);
    write(cluster.path("big/f"), noise("f", 40 << 20));
    let (peer, agent) = (cluster.device("peer-1"), cluster.agent(1));
    peer.ok("share big --name big");
    let cap = peer.ok("grant big --to agent-1 --reads 1m");
    let held = eventually("the peer is paused while it holds units", || {
        let mut cat = agent.command(&format!("cat {cap} f"));
        let _reading = Process::spawn(cat.stdout(std::process::Stdio::null()));
        let show = || agent.json(&format!("show {cap}"));
        let on_peer = || show()["held_by"][0]["units"].as_u64().unwrap_or(0);
        (0..20).find(|_| on_peer() > 0)?;
        cluster.pause("peer-1");
        // A report that it had already sent commits before this does.
        cluster.admin().ok("invite guest");
        assert!(show()["outstanding"].as_u64().unwrap() <= 64);
        let held = on_peer();
        cluster.signal("peer-1", if held > 0 { Signal::KILL } else { Signal::CONT });
        (held > 0).then_some(held)
    });
    assert!(held <= 64);

    let status = cluster.admin().json("status");
    let held = status["peers"][0]["holding"].clone();
    assert_eq!([&status["peers"][0]["name"], &status["peers"][0]["state"]], ["peer-1", "silent"]);

    let renewed = peer.json(&format!("renew {cap}"));
    assert_eq!(renewed["outstanding"], held);
    assert_eq!(agent.json("caps")[0]["id"], renewed["id"]);
    let wait = cluster.admin().run(&format!("revoke {cap} --wait --timeout 1"));
    assert!(wait.code == 6 && wait.stderr.contains("peer-1"), "{wait:?}");

    cluster.admin().ok("remove peer-1 --destroyed");
    assert_eq!(cluster.admin().json(&format!("revoke {cap} --wait"))["outstanding"], 0);
    let forfeited = &cluster.admin().json(&format!("show {cap}"))["forfeited"];
    let told = cluster.admin().ok(&format!("audit {cap}"));
    assert!(told.ends_with(&format!("up to {forfeited} more ({forfeited} forfeited)")), "{told}");
}

#[test]
fn a_renewal_says_what_reserve_a_silent_peer_kept_and_its_receipt_has_only_the_window() {
    let cluster = Cluster::with(1, 1);
    write(cluster.path("own/f"), noise("f", 100));
    let (owner, admin) = (cluster.device("peer-1"), cluster.admin());
    owner.ok("share own --name own");
    let cap = owner.ok("grant own --to agent-1 --reads 1m");
    let (runtime, file) =
        (tokio::runtime::Runtime::new().unwrap(), SharePath::canonical("f").unwrap());
    let _inside = runtime.enter();
    let job = Client::open(cluster.agent(1).home).unwrap().capability(cap.parse().unwrap());
    let reserve = eventually("the peer is paused while it holds a reserve", || {
        cluster.signal("peer-1", Signal::CONT);
        for _ in 0..20 {
            let reads = runtime.block_on(join_all((0..16).map(|_| job.read(&file, 0, 100))));
            reads.into_iter().for_each(|bytes| assert_eq!(bytes.unwrap(), noise("f", 100)));
        }
        cluster.pause("peer-1");
        // A report that it had already sent commits before this does.
        admin.ok("invite guest");
        admin.json(&format!("show {cap}"))["outstanding"].as_u64().filter(|units| *units > 64)
    });

    let renewed = admin.json(&format!("renew {cap}"));
    assert_eq!(renewed["stayed_out"], reserve);
    assert!((1..=48).contains(&renewed["outstanding"].as_u64().unwrap()), "{renewed}");
    cluster.kill("peer-1");
    admin.ok("remove peer-1 --destroyed");
    assert_eq!(admin.json(&format!("show {cap}"))["forfeited"], reserve);
}

#[test]
fn grantors_that_cannot_write_acknowledge_nothing_and_resume_when_they_can() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let (cap, other, agent) = (cluster.grant(10), cluster.grant(10), cluster.agent(1));
    // A limit on file size fails writes as a full disk does, and needs no privilege.
    let script = r#"trap "" XFSZ; exec "$0" --home "homes/$1" grantor run 2>/dev/null"#;
    let grantors = ["grantor-1", "grantor-2"].map(|name| {
        cluster.stop(name);
        Process::start(cluster.command("bash").args(["-c", script, BINARY, name]))
    });
    let limit_files_to = |current| {
        for grantor in &grantors {
            let limit = Rlimit { current, maximum: None };
            prlimit(Some(grantor.pid()), Resource::Fsize, limit).unwrap();
        }
    };
    assert_eq!(agent.once_available("caps").code, 0);

    // The limit also binds the runtime folder, where the witness must still fit.
    limit_files_to(Some(256));
    cluster.admin().refused(6, &format!("revoke {cap}"));
    agent.refused(6, &format!("cat {other} f"));
    let status = String::from_utf8(agent.run("status").stdout).unwrap();
    assert!(status.contains("disk"), "{status}");

    limit_files_to(None);
    assert_eq!(cluster.admin().once_available(&format!("revoke {cap}")).code, 0);
    assert_eq!(agent.once_available(&format!("cat {cap} f")).code, 4);
    assert_eq!(agent.once_available(&format!("cat {other} f")).stdout, noise("f", 100));
}

#[test]
fn a_grantor_that_rebooted_while_another_is_down_waits_until_it_is_vouched_for() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let cap = cluster.grant(10);
    cluster.kill("grantor-1");
    cluster.kill("grantor-2");
    let start_rebooted = |line| {
        let mut command = cluster.device("grantor-2").command(line);
        Process::start(command.env("COUNTDOWN_RUNTIME_DIR", cluster.path("next-boot")))
    };

    let waiting = start_rebooted("grantor run");
    cluster.agent(1).refused(6, &format!("cat {cap} f"));
    // It may first spend a while on a leader that has not yet noticed the loss of its majority.
    eventually("status says what the operator can do", || {
        let status = String::from_utf8(cluster.admin().run("status").stdout).unwrap();
        assert!(status.contains("recovering"), "{status}");
        status.contains("--vouch --witness-gone").then_some(())
    });
    drop(waiting);

    let _vouched = start_rebooted("grantor run --vouch --witness-gone");
    assert_eq!(cluster.agent(1).once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
}
