//! Runs the commands in docs/guides as they are printed.

use std::fs;

use crate::common::internet::{Internet, Router, STUDIO};
use crate::common::{BINARY, Cluster, Process, Ran, assert_same_folders, eventually, write};
use crate::mount::{Unmounts, make_frames};
use crate::portal::make_certificate;

#[test]
fn a_contractor_leaves() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let guide = include_str!("../../docs/guides/contractor-leaves.md");
    let (arrival, departure) = guide.split_once("When the contract ends").unwrap();
    follow(&cluster, arrival, &["admin", "laptop"]);
    assert_same_folders(&cluster.path("reel"), &cluster.path("plates"));
    admit(&cluster, "contractor");
    cluster.admin().ok("team member contractor contractor");
    let cap = cluster.admin().ok("grant reel --to contractor --reads 100");
    let contractor = cluster.device("contractor");
    let child = contractor.ok(&format!("delegate {cap} --to agent-1 --reads 10"));
    contractor.bytes(&format!("cat {cap} f"));

    let printed = follow(&cluster, departure, &["admin"]);
    assert!(printed.starts_with("revoked 4 capabilities; "), "{printed}");
    for fact in ["0 units outstanding", "granted", "1 served so far", &child, "removed", "drew"] {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
    contractor.refused(4, &format!("cat {cap} f"));
    cluster.agent(1).refused(4, &format!("cat {child} f"));
    cluster.device("laptop").refused(4, "caps");
    cluster.device("phone").refused(4, "join contractor.invitation");
    cluster.admin().ok("remove contractor --wait");
}

#[test]
fn a_fleet_works_in_the_cloud() {
    let cluster = Cluster::new();
    write(cluster.path("show/sh030/plate.1001.exr"), "a frame");
    cluster.admin().ok("share show --name show");
    admit(&cluster, "scaler");

    let guide = include_str!("../../docs/guides/cloud-fleet.md");
    let printed = follow(&cluster, guide, &["admin", "scaler", "node", "scaler", "admin"]);
    for fact in
        ["joined as farm-1", "has left", "revoked 2 capabilities", "cancelled its", "\nfarm  show"]
    {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
    assert_eq!(fs::read_to_string(cluster.path("show/renders/comp.1001.exr")).unwrap(), "a frame");
    cluster.device("late").refused(4, "join farm.invitation");
    cluster.device("scaler").ok("caps");
}

#[test]
fn a_storage_server_is_lost() {
    let cluster = Cluster::new();
    admit(&cluster, "nas");
    let nas = cluster.device("nas");
    write(cluster.path("reel/f"), "frame");
    let mut serving = nas.start("serve");
    let first = &nas.json("share reel --name reel")["version"];
    nas.ok("mirror add reel --to admin");
    serving.kill();
    write(cluster.path("reel/g"), "a frame that no mirror gets");
    nas.ok("share reel --name reel");

    let guide = include_str!("../../docs/guides/server-is-lost.md");
    let (loss, replacement) = guide.split_once("On the new machine, fetch").unwrap();
    let printed = follow(&cluster, loss, &["admin", "admin", "admin", "new-nas", "admin"]);
    assert!(printed.contains("`countdown grant reel --version 1`"), "{printed}");
    let (admin, agent) = (cluster.admin(), cluster.agent(1));
    let cap = &agent.json("caps")[0]["id"];
    agent.ok(&format!("get {} out", cap.as_str().unwrap()));
    assert_eq!(fs::read_to_string(cluster.path("out/f")).unwrap(), "frame");
    for newest in ["--reads 5", "--passes 1", "--reads 5 --path f", "--reads 5 --version 2"] {
        let told = admin.refused(6, &format!("grant reel --to agent-1 {newest}"));
        assert!(told.contains("`--version 1`"), "{told}");
    }
    admin.refused(3, "grant reel --to agent-1 --reads 5 --version 3");
    admin.refused(3, "grant reel --to agent-1 --reads 5 --version 1 --path g");
    admin.ok(&format!("grant reel --to agent-1 --reads 5 --version {}", first.as_str().unwrap()));
    assert!(printed.ends_with("admin\nnas\nadmin will mirror for nas\n"), "{printed}");

    follow(&cluster, replacement, &["new-nas"]);
    let nas = cluster.device("new-nas");
    let _serving = nas.start("serve");
    nas.ok("receive reel");
    nas.ok("mirror add reel --to admin");
    assert_same_folders(&cluster.path("out"), &cluster.export("admin", "reel"));
}

#[test]
fn a_render_job_gets_its_shots() {
    let cluster = Cluster::new();
    for shot in ["sh010", "sh020", "sh030", "sh040"] {
        make_frames(&cluster, shot, 8);
    }
    cluster.admin().ok("share reel --name reel7");
    admit(&cluster, "render-1");

    let guide = include_str!("../../docs/guides/render-job.md");
    let _background = Unmounts(&cluster, "reel7");
    let printed = follow(&cluster, guide, &["admin", "admin", "render-1", "render-1", "admin"]);
    assert!(fs::metadata(cluster.path("sh010.mov")).unwrap().len() > 0);
    for fact in ["files  20", "plate.%04d.exr@1001-1004", "revoked 1 capability"] {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
    assert_same_folders(&cluster.path("reel/sh020"), &cluster.path("plates/sh020"));
    assert_eq!(fs::read_dir(cluster.path("plates")).unwrap().count(), 3);
    assert_eq!(fs::read_dir(cluster.path("plates/sh030")).unwrap().count(), 4);
}

#[test]
fn a_job_returns_its_frames() {
    let cluster = Cluster::new();
    make_frames(&cluster, "sh010", 24);
    cluster.admin().ok("share reel --name reel7");
    admit(&cluster, "render-1");
    admit(&cluster, "review");

    let guide = include_str!("../../docs/guides/return-frames.md");
    follow(&cluster, guide, &["admin", "admin", "render-1", "render-1", "admin", "review"]);
    let frames = cluster.path("dailies/renders/sh010/v001");
    assert_eq!(fs::read_dir(&frames).unwrap().count(), 24);
    assert_same_folders(&cluster.path("reel/renders/sh010/v001"), &frames);
    let mut retry = cluster.command("sh");
    retry.args(["grade.sh", "1"]).env("COUNTDOWN_INPUT", "reel").env("COUNTDOWN_OUTPUT", "retry");
    assert_eq!(Ran::of(&mut retry, "").code, 0);
    assert_same_folders(&cluster.path("retry/renders/sh010/v001"), &frames);
}

#[test]
fn a_show_goes_through_a_week_of_versions() {
    let cluster = Cluster::with(1, 2);
    for name in ["1001", "1002", "1003", "1004"].map(|frame| format!("sh010/plate.{frame}.exr")) {
        write(cluster.path("show").join(name), "first take\n");
    }
    write(cluster.path("show/sh010/cache/sim"), "not for sharing");

    let guide = include_str!("../../docs/guides/week-of-versions.md");
    let (owner, vendor, comp) = ("admin", "agent-1", "agent-2");
    let _background = Unmounts(&cluster, "live");
    let printed =
        follow(&cluster, guide, &[owner, comp, owner, owner, comp, owner, vendor, owner, comp]);
    let mut rest = printed.as_str();
    // Whatever rsync prints comes between the mount's third take and the pruning.
    let monday_to_wednesday = ["first take", "version 3,", "version 3:", "third take\npruned"];
    let later =
        ["to 2 versions", "2 files", "first take", "third take", "unshared", "ended with 4"];
    for fact in monday_to_wednesday.into_iter().chain(later) {
        rest = rest.split_once(fact).unwrap_or_else(|| panic!("{fact}: {printed}")).1;
    }
    fs::remove_dir_all(cluster.path("show/sh010/cache")).unwrap();
    for copy in ["plates/sh010", "copy/sh010"] {
        assert_same_folders(&cluster.path("show/sh010"), &cluster.path(copy));
    }
    assert!(!cluster.path("homes/peer-1/mirrors/show").exists());
}

#[test]
fn something_is_reading_too_fast() {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("sh010/f", 10), ("sh020/f", 10)]);
    let grant =
        |to, shot| cluster.admin().ok(&format!("grant reel --to {to} --reads 1m --path {shot}"));
    let (bystander, fast, idle) =
        (grant("agent-1", "sh020"), grant("agent-2", "sh010"), grant("agent-1", "sh010"));
    let reading = format!("while \"$0\" --home homes/agent-2 cat {fast} sh010/f >read; do :; done");
    let mut reader = Process::spawn(cluster.command("bash").args(["-c", &reading, BINARY]));
    eventually("a first read", || {
        (cluster.admin().json(&format!("show {fast}"))["served"] != 0).then_some(())
    });

    let guide = include_str!("../../docs/guides/reading-too-fast.md");
    let printed = follow(&cluster, guide, &["admin"; 6]);
    let mut rest = printed.as_str();
    let found = ["READS/S\nagent-2", &fast, &fast, "THROUGH", &fast, &idle];
    for fact in found.into_iter().chain(["revoked 1 capability", "revoked 1 capability", "owner"]) {
        rest = rest.split_once(fact).unwrap_or_else(|| panic!("{fact}: {printed}")).1;
    }
    assert!(rest.contains("revoked") && !rest.contains(&idle), "{printed}");
    assert!(!printed.contains(&bystander), "{printed}");
    eventually("the reader stops", || (!reader.is_running()).then_some(()));
    cluster.agent(1).bytes(&format!("cat {bystander} sh020/f"));
}

#[test]
fn no_capability_is_the_fastest_while_nobody_reads() {
    let guide = include_str!("../../docs/guides/reading-too-fast.md");
    let choice = guide.lines().find(|line| line.starts_with("CAP=")).unwrap();
    let block = format!("```sh\n{choice}\necho \"[$CAP]\"\n```");
    assert_eq!(follow(&Cluster::with(0, 0), &block, &["admin"]), "[]\n");
}

#[test]
fn a_farm_goes_behind_mirrors() {
    let cluster = Cluster::with_options("--peers 0 --agents 0 --caches 2");
    write(cluster.path("reel/sh010/plate.1001.exr"), "a frame");
    cluster.admin().ok("share reel --name reel7");
    admit(&cluster, "render-1");

    let guide = include_str!("../../docs/guides/farm-behind-mirrors.md");
    let printed = follow(&cluster, guide, &["admin", "render-1", "admin", "admin"]);
    for fact in ["cache-1 mirrors reel7 on demand", "1 of 2", "cache-2 no longer mirrors reel7"] {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
    assert_eq!(fs::read_to_string(cluster.path("second.exr")).unwrap(), "a frame");
}

#[test]
fn a_studio_bursts_into_a_cloud() {
    let cluster = Cluster::with_options("--peers 0 --agents 0 --caches 2");
    write(cluster.path("reel/sh010/plate.1001.exr"), "a frame");
    cluster.admin().ok("share reel --name reel7");
    admit(&cluster, "render-1");

    let guide = include_str!("../../docs/guides/cloud-burst.md");
    let printed = follow(&cluster, guide, &["admin", "render-1", "admin"]);
    for fact in ["revoked 1 capability", "cache-1 no longer mirrors reel7"] {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
    assert_eq!(fs::read_to_string(cluster.path("plate.exr")).unwrap(), "a frame");
}

#[test]
fn the_farm_guides_mirror_is_reached_from_another_machine_with_no_relay() {
    let internet = Internet::new();
    let options = format!("--peers 0 --agents 2 --relays 0 --ip {STUDIO}");
    let cluster = Cluster::inside(&internet.studio, &options);
    cluster.share(&[("f", 10)]);
    let guide = include_str!("../../docs/guides/farm-behind-mirrors.md");
    let serve = guide.split('`').find_map(|it| it.strip_prefix("countdown serve")).unwrap();
    let (host, _site) = internet.host(Router::Public);
    let own = host.sh("ip -4 -o address show scope global | tr / ' ' | awk '{ print $4 }'");
    let serve = format!("serve{}", serve.replace("10.0.0.21", own.trim()));
    let _cache = cluster.agent(2).inside(&host).start(&serve);
    let added = cluster.admin().json("mirror add reel --on-demand --to agent-2");
    assert_eq!(added["not_serving"], serde_json::json!([]));
}

#[test]
fn a_client_gets_a_delivery() {
    let internet = Internet::new();
    let cluster = Cluster::inside(&internet.studio, "--peers 0 --agents 0");
    write(cluster.path("reel/delivery/cut.mp4"), "the final cut");
    write(cluster.path("reel/delivery/stems/mix.wav"), "the mix");
    write(cluster.path("reel/delivery/report/index.html"), "<p>passed");
    write(cluster.path("reel/budget"), "not for the client");
    cluster.admin().ok("share reel --name reel7");
    admit(&cluster, "www");
    make_certificate(&cluster, "DNS:localhost");
    write(cluster.path("wgetrc"), "ca_certificate = cert.pem\nuse_proxy = off\n");

    let guide = include_str!("../../docs/guides/delivery.md");
    let (start, rest) = guide.split_once("```sh\n").unwrap().1.split_once("\n```").unwrap();
    let _portal = cluster.device("www").start(start.strip_prefix("countdown ").unwrap());
    let rest = format!("```sh\nexport WGETRC=wgetrc\n```{rest}");
    let printed =
        follow(&cluster, &rest, &["client", "admin", "client", "admin", "admin", "admin"]);
    assert_same_folders(&cluster.path("reel/delivery"), &cluster.path("delivery"));
    for fact in ["`delivery/cut.mp4`, 13 bytes", "link `Acme Pictures`", "revoked 1 capability"] {
        assert!(printed.contains(fact), "{fact}: {printed}");
    }
}

pub fn admit(cluster: &Cluster, name: &str) {
    write(cluster.path("invitation"), cluster.admin().ok(&format!("invite {name}")));
    cluster.device(name).ok("join invitation");
}

/// Runs each `sh` block of `guide` as the matching one of `devices`, in one shell.
fn follow(cluster: &Cluster, guide: &str, devices: &[&str]) -> String {
    let blocks = guide.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let blocks: Vec<&str> = blocks.collect();
    assert_eq!(blocks.len(), devices.len());
    let mut script = String::from("set -euo pipefail\nPATH=$(dirname \"$0\"):$PATH\n");
    for (block, device) in blocks.iter().zip(devices) {
        script += &format!("export COUNTDOWN_HOME=homes/{device}\n{block}");
    }
    // A guide may wait in a loop.
    let ran = Ran::of(cluster.command("timeout").args(["300", "bash", "-c", &script, BINARY]), "");
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap()
}
