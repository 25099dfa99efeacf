//! A reader that stays in one version reads what has not changed, also once peers have dropped it.

use std::fs;

use countdown_client::Client;
use countdown_model::Hash;
use countdown_model::command::Version;
use countdown_model::limits::FOLLOWED_VERSIONS;
use rustix::process::{Signal, kill_process};

use crate::common::{Cluster, Process, Ran, eventually, noise, pause, write};
use crate::gateway::Reply;
use crate::one_version::publish;
use crate::true_copies::shell;

const FILES: [(&str, usize); 5] =
    [("plate", 9), ("note", 9), ("shot/in/f", 9), ("shot/out/same", 9), ("shot/out/retaken", 9)];
const CHANGE: &str = "echo 2 | tee note shot/out/retaken shot/out/new";

fn get(cluster: &Cluster, gateway: &Process, path: &str) -> Reply {
    let url = format!("{}{path}", gateway.first_line);
    let ask = || Ran::of(cluster.command("curl").args(["-qsSi", "--noproxy", "*", &url]), "");
    eventually("the peer is back", || Some(Reply::of(ask())).filter(|it| it.status != 503))
}

fn await_listings(cluster: &Cluster, cap: &str, folders: u64) {
    let served = || cluster.admin().json(&format!("show {cap}"))["served"].as_u64();
    eventually("the version is outlined", || served().filter(|it| *it >= folders));
}

/// A peer remembers the versions that it was asked for.
fn restart_the_peer(cluster: &Cluster) {
    cluster.stop("admin");
    cluster.restart("admin");
}

fn prune(cluster: &Cluster) {
    cluster.admin().ok("prune reel --keep 1");
    restart_the_peer(cluster);
}

fn publish_a_thousand_versions(cluster: &Cluster) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, reel) =
            (Client::open(cluster.admin().home).unwrap(), || "reel".parse().unwrap());
        let real = client.share(reel()).await.unwrap().newest;
        let invented = |_| Version { root: Hash(rand::random()), files: 1, bytes: 9 };
        for version in (0..FOLLOWED_VERSIONS + 16).map(invented).chain([real]) {
            client.publish(reel(), version).await.unwrap();
        }
    });
    restart_the_peer(cluster);
}

fn every_pinned_reader_outlasts(loss: fn(&Cluster)) {
    let cluster = Cluster::new();
    cluster.share(&FILES);
    let grant = || cluster.admin().ok("grant reel --to agent-1 --reads 9k --follow");
    let (agent, caps) = (cluster.agent(1), [grant(), grant(), grant()]);
    let gateway = agent.start(&format!("gateway {} --pin", caps[0]));
    let _mount = agent.start(&format!("mount {} mnt --pin --foreground", caps[1]));
    let work = "echo began; until [ -e go ]; do sleep 0.1; done; cp input/shot/in/f result";
    write(cluster.path("work"), work);
    let mut job = agent.start(&format!("run {} --at input -- sh work", caps[2]));
    publish(&cluster, CHANGE);
    caps.iter().for_each(|cap| await_listings(&cluster, cap, 4));
    loss(&cluster);

    for same in ["plate", "shot/in/f", "shot/out/same"] {
        assert_eq!(get(&cluster, &gateway, same).body, noise(same, 9));
        assert_eq!(fs::read(cluster.path("mnt").join(same)).unwrap(), noise(same, 9));
    }
    for changed in ["note", "shot/out/retaken"] {
        assert_eq!(get(&cluster, &gateway, changed).outcome(), (502, "replaced"));
        fs::read(cluster.path("mnt").join(changed)).unwrap_err();
    }
    assert_eq!(get(&cluster, &gateway, "shot/out/new").status, 404);
    assert_eq!(shell(&cluster, "ls mnt/shot/out"), "retaken\nsame\n");
    write(cluster.path("go"), "");
    assert_eq!(eventually("the job ends", || job.exit_code()), 0);
    assert_eq!(fs::read(cluster.path("result")).unwrap(), noise("shot/in/f", 9));
}

#[test]
fn unchanged_files_outlast_a_prune() {
    every_pinned_reader_outlasts(prune);
}

#[test]
fn unchanged_files_outlast_a_thousand_versions() {
    every_pinned_reader_outlasts(publish_a_thousand_versions);
}

#[test]
fn a_folder_that_was_never_listed_outlasts_its_version_only_if_nothing_in_it_changed() {
    for (loss, reason) in
        [(prune as fn(&Cluster), "`prune`"), (publish_a_thousand_versions, "1,024")]
    {
        let cluster = Cluster::new();
        cluster.share(&[&FILES[..], &[("assets/tree/bark", 9)]].concat());
        publish(&cluster, "ln -s tree assets/latest");
        // This count can spare one listing.
        let cap = cluster.admin().ok("grant reel --to agent-1 --reads 30 --follow");
        let gateway = cluster.agent(1).start(&format!("gateway {cap} --pin"));
        publish(&cluster, CHANGE);
        await_listings(&cluster, &cap, 1);
        loss(&cluster);

        let get = |path| get(&cluster, &gateway, path);
        assert_eq!(get("assets/latest/bark").body, noise("assets/tree/bark", 9));
        assert_eq!(get("assets/tree/leaf").status, 404);
        for reply in ["shot/out/retaken", "shot/out/new", "shot?list"].map(get) {
            let why = String::from_utf8_lossy(&reply.body);
            assert_eq!(reply.outcome(), (502, "replaced"), "{why}");
            assert!(why.contains(reason) && !why.contains("was replaced"), "{why}");
        }
    }
}

/// The gateway learns of the next version only after the prune.
fn pruned_at_once() -> (Cluster, Process) {
    let cluster = Cluster::new();
    cluster.share(&FILES);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 9k --follow");
    let gateway = cluster.agent(1).start(&format!("gateway {cap} --pin"));
    pause(gateway.pid());
    publish(&cluster, CHANGE);
    prune(&cluster);
    kill_process(gateway.pid(), Signal::CONT).unwrap();
    (cluster, gateway)
}

#[test]
fn a_prompt_prune_leaves_the_right_bytes_or_the_true_reason() {
    let (cluster, gateway) = pruned_at_once();
    for path in ["plate", "shot/in/f", "note", "shot/out/new", "?list"] {
        let reply = get(&cluster, &gateway, path);
        if reply.body != noise(path, 9) {
            let why = String::from_utf8_lossy(&reply.body);
            assert_eq!(reply.outcome(), (502, "replaced"), "{path}: {why}");
            assert!(why.contains("`prune`") && !why.contains("was replaced"), "{path}: {why}");
        }
    }
}

/// An open bug: see `journal/bugs/prompt-prune-refuses-unchanged-files.md`.
#[test]
#[should_panic = "an unchanged file is refused"]
fn unchanged_files_outlast_a_prompt_prune() {
    let (cluster, gateway) = pruned_at_once();
    assert_eq!(get(&cluster, &gateway, "plate").status, 200, "an unchanged file is refused");
}
