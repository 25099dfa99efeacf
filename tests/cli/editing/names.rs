//! A share's name in place of a capability's id.

use rustix::process::Signal;

use super::*;
use crate::common::{assert_same_folders, eventually};
use crate::mount::Unmounts;

fn follow(cluster: &Cluster, path: &str) -> String {
    cluster.admin().ok(&format!("grant reel --to agent-1 --path {path} --follow --reads 100"))
}

fn live_grants(cluster: &Cluster) -> u64 {
    cluster.admin().json("access reel")["count"].as_u64().unwrap()
}

#[test]
fn following_capabilities_are_shown_together_and_each_pays_for_its_own() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    let caps = ["a", "b/one", "b/two"].map(|path| follow(&cluster, path));
    assert_eq!([ana.ok("ls reel"), ana.ok("ls reel b")], ["a/\nb/", "one\ntwo"]);
    let served = || caps.each_ref().map(|it| admin.settled(it)["served"].as_u64().unwrap());
    let before = served();
    assert_eq!(ana.ok("cat reel b/two"), "b/two");
    assert_eq!(served(), [before[0], before[1], before[2] + 1]);
    ana.refused(3, "cat reel c/one");

    ana.ok("get reel copy --delete");
    fs::remove_file(cluster.path("reel/a/two")).unwrap();
    write(cluster.path("reel/b/one"), "a retake");
    admin.ok("share reel --name reel");
    ana.ok("get reel copy --delete");
    for shot in ["a", "b"] {
        assert_same_folders(&cluster.path("reel").join(shot), &cluster.path("copy").join(shot));
    }
    assert!(!cluster.path("copy/c").exists());
}

#[test]
fn one_mount_has_them_all_and_ends_with_any() {
    let cluster = studio(0);
    let caps = ["a", "b"].map(|path| follow(&cluster, path));
    let _mounted = Unmounts(&cluster, "live");
    cluster.agent(1).ok("mount reel live");
    assert_eq!(fs::read_dir(cluster.path("live")).unwrap().count(), 2);
    assert_eq!([text(&cluster, "live/a/one"), text(&cluster, "live/b/one")], ["a/one", "b/one"]);
    for shot in ["a", "b"] {
        write(cluster.path(format!("reel/{shot}/one")), "a retake");
    }
    cluster.admin().ok("share reel --name reel");
    let read = |shot| fs::read_to_string(cluster.path(format!("live/{shot}/one")));
    for shot in ["a", "b"] {
        eventually("the retake shows", || read(shot).ok().filter(|it| it == "a retake"));
    }
    cluster.admin().ok(&format!("revoke {}", caps[0]));
    eventually("its cached file is refused", || read("a").err());
}

#[test]
fn any_other_doubt_is_an_error_that_lists_the_capabilities() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    assert_says(&ana.refused(4, "ls reel"), &["no live capability of `reel`"]);
    ana.refused(2, "ls nonesuch");
    let pinned = admin.ok("grant reel --to agent-1 --path c --reads 9");
    assert_eq!(ana.ok("cat reel c/one"), "c/one");
    let following = follow(&cluster, "a");
    assert_says(&ana.refused(2, "ls reel"), &[&pinned, &following]);

    write(cluster.path("f"), "frame");
    ana.refused(4, "put reel f --path a/");
    let writers = ["a/out", "b", "b/out"]
        .map(|it| admin.ok(&format!("grant reel --to agent-1 --path {it} --writes 9")));
    ana.ok("put reel f --path a/out/");
    assert_says(&ana.refused(2, "put reel f --path b/out/"), &[&writers[1], &writers[2]]);
}

#[test]
fn an_owners_grant_to_itself_ends_with_the_command_or_the_ownership() {
    let cluster = studio(1);
    let (admin, owner) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    assert_eq!(owner.ok("cat reel a/one"), "a/one");
    write(cluster.path("f"), "frame");
    owner.ok("put reel f --path a/");
    assert_eq!(live_grants(&cluster), 0);

    let mut gateway = owner.start("gateway reel");
    assert_eq!(live_grants(&cluster), 1);
    gateway.end(Signal::KILL);
    owner.ok("shares");
    eventually("the next command has revoked it", || (live_grants(&cluster) == 0).then_some(()));

    let _gateway = owner.start("gateway reel");
    owner.ok("shares");
    assert_eq!(live_grants(&cluster), 1);
    admin.ok("owners reel --remove peer-1");
    eventually("it has ended", || (live_grants(&cluster) == 0).then_some(()));
    owner.refused(4, "ls reel");
}

#[test]
fn a_used_up_capability_stops_no_update_of_anothers_paths() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    grant_edit(&cluster, "agent-1", "a");
    let old = admin.ok("grant reel --to agent-1 --path b --edit --reads 1 --writes 1");
    ana.run(&format!("cat {old} b/one"));
    ana.refused(5, &format!("cat {old} b/two"));
    ana.ok("get reel ana --delete --path a");
    assert_eq!(text(&cluster, "ana/a/one"), "a/one");
}
