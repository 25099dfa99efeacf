//! Submitted work stays in its copy until a mirror has it.

use super::*;
use crate::common::{Ran, eventually};
use crate::copies::disks::interrupted;

fn kept(ran: &Ran) -> Vec<(String, String)> {
    assert_eq!(ran.code, 0, "{ran:?}");
    let result: serde_json::Value = serde_json::from_slice(&ran.stdout).unwrap();
    let pair = |it: &serde_json::Value| {
        ["path", "kept_as"].map(|key| it[key].as_str().unwrap().into()).into()
    };
    let mut all = Vec::from_iter(result["kept"].as_array().into_iter().flatten().map(pair));
    all.sort();
    all
}

#[test]
fn an_update_leaves_alone_what_is_submitted_while_it_runs() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ben/a/two"), "ben's");
    cluster.agent(2).ok("submit ben");
    let script = format!(
        "mkdir ana/a/shot ana/a/hollow; echo hers | tee ana/a/new ana/a/shot/new >ana/a/one; \
         LD_PRELOAD= {} --home homes/agent-1 submit ana >submitted",
        crate::common::BINARY
    );
    let ran = Ran::of(&mut interrupted(&cluster, "get reel ana --delete --json", &script), "");
    assert_eq!(text(&cluster, "submitted"), "submitted: 1 changed, 3 added\n");
    assert_eq!(kept(&ran), []);
    assert_eq!(
        ["new", "shot/new", "one"].map(|it| text(&cluster, &format!("ana/a/{it}"))),
        ["hers\n"; 3]
    );
    assert_eq!(ana.ok("submit ana --delete"), "nothing has changed");
    assert!(cluster.path("ana/a/hollow").is_dir());
}

#[test]
fn a_watch_brings_later_work_over_what_was_submitted() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    let mut watch = ana.command("get reel ana --delete --watch");
    let _watch = crate::common::Process::spawn(watch.stdout(std::process::Stdio::null()));
    for round in 0..3 {
        let name = format!("a/new-{round}");
        write(cluster.path("ana").join(&name), "ana's");
        ana.ok(&format!("submit ana/{name}"));
        write(cluster.path("bens"), "ben's");
        ben.ok(&format!("put reel bens --path {name} --replace"));
        let has_his = || fs::read(cluster.path("ana").join(&name)).is_ok_and(|it| it == b"ben's");
        eventually("the copy has the later work", || has_his().then_some(()));
    }
}

#[test]
fn a_submitted_file_is_kept_if_the_share_goes_back_on_it_and_only_then() {
    for option in ["", " --replace"] {
        let cluster = studio(0);
        let (_, admin, ana) = (fetched(&cluster), cluster.admin(), cluster.agent(1));
        for name in ["one", "two", "shot/lost", "renamed"] {
            write(cluster.path("ana/a").join(name), format!("her {name}"));
        }
        ana.ok("submit ana");
        write(cluster.path("reel/a/one"), "a/one");
        write(cluster.path("reel/a/two"), "later work");
        fs::remove_dir_all(cluster.path("reel/a/shot")).unwrap();
        rename(&cluster, "reel/a/renamed", "reel/a/final");
        admin.ok("share reel --name reel --allow-revert");

        let kept = kept(&ana.run(&format!("get reel ana --delete --json{option}")));
        let texts = kept.iter().map(|it| (it.0.as_str(), text(&cluster, &format!("ana/{}", it.1))));
        assert_eq!(
            Vec::from_iter(texts),
            [("a/one", "her one".into()), ("a/shot/lost", "her shot/lost".into())]
        );
        crate::common::assert_same_folders(&cluster.path("ana/a"), &cluster.path("reel/a"));
        assert_eq!(ana.ok("submit ana"), "nothing has changed");
        ana.ok("put reel ana");
    }
}

#[test]
fn a_wait_succeeds_only_when_a_mirror_has_what_was_submitted_before() {
    let cluster = studio(1);
    let (_, admin, ana) = (fetched(&cluster), cluster.admin(), cluster.agent(1));
    ana.ok("submit ana --wait");
    write(cluster.path("ana/a/one"), "hers");
    ana.ok("submit ana");
    ana.refused(6, "submit ana --wait");
    write(cluster.path("ana/a/new"), "hers too");
    ana.refused(6, "submit ana --wait");
    ana.ok("get reel ana --delete");
    ana.refused(6, "submit ana --wait");

    admin.ok("mirror add reel --to peer-1");
    let ran = ana.once_available("submit ana --wait");
    assert_eq!(ran.code, 0, "{ran:?}");
    fs::remove_file(cluster.path("reel/a/new")).unwrap();
    admin.ok("share reel --name reel");
    assert_eq!(kept(&ana.run("get reel ana --delete --json")), []);
    cluster.stop("peer-1");
    ana.ok("submit ana --wait");
}
