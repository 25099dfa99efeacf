//! An owner's edit, and what it costs the other devices.

use serde_json::json;

use super::*;
use crate::common::{MIB, copy_folder, eventually, noise};

fn megabytes_in(cluster: &Cluster, home: &str) -> u64 {
    let mut du = cluster.command("du");
    let printed = du.args(["-sm", &format!("homes/{home}")]).output().unwrap().stdout;
    String::from_utf8(printed).unwrap().split('\t').next().unwrap().parse().unwrap()
}

#[test]
fn a_second_owners_submit_keeps_the_servers_folder_current_and_appoints_nobody() {
    let cluster = studio(1);
    let (server, laptop) = (cluster.admin(), cluster.device("peer-1"));
    server.ok("owners reel --add peer-1");
    laptop.ok("get reel lap --path a --delete");
    write(cluster.path("lap/a/one"), "from the laptop");
    assert_eq!(laptop.ok("submit lap"), "submitted: 1 changed");
    assert_eq!(text(&cluster, "reel/a/one"), "from the laptop");
    assert_eq!(server.json("mirror list reel"), json!([]));
}

#[test]
fn what_a_second_owner_has_shared_can_be_submitted_over_but_not_the_receivers_unshared_work() {
    let cluster = studio(1);
    let (server, laptop, ana) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    server.ok("owners reel --add peer-1");
    laptop.ok("get reel lap --delete");
    for name in ["one", "new/edited", "new/deleted"] {
        write(cluster.path("lap/a").join(name), format!("the laptop's {name}"));
    }
    fs::remove_file(cluster.path("lap/a/two")).unwrap();
    laptop.ok("share lap --name reel");
    grant_edit(&cluster, "agent-1", "a");
    ana.ok("get reel ana --delete");
    ["one", "two", "new/edited"]
        .into_iter()
        .for_each(|it| write(cluster.path("ana/a").join(it), "hers"));
    fs::remove_file(cluster.path("ana/a/new/deleted")).unwrap();

    write(cluster.path("reel/a/one"), "unshared");
    assert_says(
        &ana.refused(2, "submit ana --delete"),
        &["the receiver's folder has another `a/one`"],
    );
    write(cluster.path("reel/a/one"), "a/one");
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 2 changed, 1 added, 1 deleted");
    let ran = server.run("share reel --name reel");
    assert!(ran.code == 0 && !ran.stderr.contains("behind"), "{ran:?}");
    for path in ["a/one", "a/two", "a/new/edited"] {
        assert_eq!(
            [text(&cluster, &format!("reel/{path}")), ana.ok(&format!("cat reel {path}"))],
            ["hers"; 2]
        );
    }
    assert_eq!(ana.ok("ls reel a/new"), "edited");
}

#[test]
fn a_second_owners_share_copies_its_edit_and_not_the_show() {
    let cluster = Cluster::with(1, 1);
    let (server, laptop) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("plate", 70 * MIB)]);
    server.ok("owners reel --add peer-1");
    let has_settled = || server.ok("mirror list reel").contains("unasked").then_some(());
    write(cluster.path("lap/comp/b.nk"), "the laptop's");
    laptop.ok("share lap --name reel --path comp/b.nk");
    eventually("the server has what it will copy", has_settled);
    cluster.share(&[("notes", 5)]);
    eventually("so has the laptop", has_settled);
    assert!(["admin", "peer-1"].into_iter().all(|home| megabytes_in(&cluster, home) < 35));

    cluster.stop("peer-1");
    let cap = cluster.grant(1000);
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} comp/b.nk")), "the laptop's");
    assert!(cluster.agent(1).bytes(&format!("cat {cap} plate")) == noise("plate", 70 * MIB));
}

#[test]
fn deliveries_go_on_beside_a_mirror_that_is_cut_off_and_it_catches_up() {
    let cluster = studio(1);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    admin.ok("mirror add reel --to peer-1");
    grant_edit(&cluster, "agent-1", "a");
    ana.ok("get reel ana --delete");
    cluster.pause("peer-1");
    for take in ["first", "second"] {
        write(cluster.path("ana/a/one"), take);
        ana.ok("submit ana");
    }
    cluster.signal("peer-1", rustix::process::Signal::CONT);
    write(cluster.path("ana/a/two"), "third");
    ana.ok("submit ana --wait");
    assert_eq!(fs::read(cluster.export("peer-1", "reel").join("a/one")).unwrap(), b"second");
}

#[test]
fn a_dry_run_of_share_lists_the_changes_and_leaves_them_to_the_real_one() {
    let cluster = studio(0);
    let (admin, before) = (cluster.admin(), newest(&cluster));
    write(cluster.path("reel/a/one"), "changed");
    write(cluster.path("reel/b/new"), "new");
    fs::remove_file(cluster.path("reel/c/two")).unwrap();
    let changes = [("change", "a/one"), ("add", "b/new"), ("delete", "c/two")]
        .map(|(change, path)| json!({"change": change, "path": path}));
    for _ in 0..2 {
        assert_eq!(admin.json("share reel --name reel --dry-run")["changes"], json!(changes));
    }
    write(cluster.path("other/f"), "another client's");
    admin.ok("share other --name other --dry-run");
    assert_eq!((admin.json("shares").as_array().unwrap().len(), newest(&cluster)), (1, before));
    assert_eq!(admin.json("share reel --name reel")["deleted"], 1);
    assert_eq!([admin.ok("cat reel a/one"), admin.ok("cat reel b/new")], ["changed", "new"]);
}

#[test]
fn a_submit_brings_back_no_deleted_file_that_its_folder_had_shared() {
    let cluster = studio(1);
    let (server, laptop, ana) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    server.ok("owners reel --add peer-1");
    laptop.ok("get reel lap --delete");
    write(cluster.path("lap/a/noted"), "noted");
    laptop.ok("share lap --name reel");
    ["lap/a/gone", "lap/a/stays"].into_iter().for_each(|it| write(cluster.path(it), it));
    share_unnoted(&cluster);
    server.ok("get reel reel --delete --replace");
    grant_edit(&cluster, "agent-1", "a");
    ana.ok("get reel ana --delete");
    ["ana/a/gone", "ana/a/noted"].iter().for_each(|it| fs::remove_file(cluster.path(it)).unwrap());
    ana.ok("submit ana --delete");
    assert_says(&laptop.refused(2, "submit lap"), &["a/gone"]);
    assert_eq!(ana.ok("ls reel a"), "one\nstays\ntwo");

    // Its own new files and renames need no word, even back to a name that it has shared.
    fs::remove_file(cluster.path("lap/a/gone")).unwrap();
    laptop.ok("share lap --name reel");
    write(cluster.path("lap/a/new"), "new");
    laptop.ok("submit lap");
    for (from, to) in [("lap/a/stays", "lap/a/moved"), ("lap/a/moved", "lap/a/stays")] {
        fs::rename(cluster.path(from), cluster.path(to)).unwrap();
        assert_eq!(laptop.ok("submit lap --delete"), "submitted: 1 renamed");
    }
    assert_eq!(ana.ok("ls reel a"), "new\none\nstays\ntwo");
}

/// `peer-1` is a second owner, and has fetched all into `lap`.
fn with_a_laptop() -> Cluster {
    let cluster = studio(1);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.device("peer-1").ok("get reel lap --delete");
    cluster
}

/// Leaves the laptop's home as a kill just after its `share` would.
fn share_unnoted(cluster: &Cluster) {
    let (cache, saved) = (cluster.path("homes/peer-1/cache"), cluster.path("saved"));
    copy_folder(&cache, &saved);
    cluster.device("peer-1").ok("share lap --name reel");
    for records in ["copies", "indexes"] {
        fs::remove_dir_all(cache.join(records)).unwrap();
        fs::rename(saved.join(records), cache.join(records)).unwrap();
    }
}

#[test]
fn share_knows_what_its_folder_has_submitted() {
    let cluster = with_a_laptop();
    let laptop = cluster.device("peer-1");
    ["lap/a/one", "lap/new/deep/one"].into_iter().for_each(|it| write(cluster.path(it), "first"));
    fs::remove_file(cluster.path("lap/a/two")).unwrap();
    laptop.ok("submit lap --delete");
    ["lap/a/one", "lap/a/two"].into_iter().for_each(|it| write(cluster.path(it), "second"));
    fs::remove_dir_all(cluster.path("lap/new")).unwrap();
    laptop.ok("share lap --name reel");
    assert_eq!(["cat reel a/one", "cat reel a/two"].map(|it| laptop.ok(it)), ["second"; 2]);
    assert!(!laptop.ok("ls reel").contains("new"));
}

#[test]
fn submit_knows_what_its_folder_has_shared() {
    let cluster = with_a_laptop();
    let laptop = cluster.device("peer-1");
    for path in ["a/one", "a/added", "b/one"] {
        write(cluster.path("lap").join(path), "first");
    }
    fs::remove_file(cluster.path("lap/a/two")).unwrap();
    laptop.ok("share lap --name reel");
    assert_eq!(laptop.ok("submit lap"), "nothing has changed");
    ["lap/a/one", "lap/a/two"].into_iter().for_each(|it| write(cluster.path(it), "second"));
    write(cluster.path("lap/b/one"), "b/one");
    fs::remove_file(cluster.path("lap/a/added")).unwrap();
    assert_eq!(laptop.ok("submit lap --delete"), "submitted: 2 changed, 1 added, 1 deleted");
    assert_eq!([laptop.ok("ls reel a"), laptop.ok("cat reel b/one")], ["one\ntwo", "b/one"]);
}

#[test]
fn submit_leaves_out_no_deletion_of_what_a_killed_share_has_added() {
    let cluster = with_a_laptop();
    let laptop = cluster.device("peer-1");
    write(cluster.path("lap/a/added"), "first");
    share_unnoted(&cluster);
    fs::remove_file(cluster.path("lap/a/added")).unwrap();
    assert_says(&laptop.refused(2, "submit lap --delete"), &["a/added", "`share`"]);
    laptop.ok("share lap --name reel");
    assert_eq!(
        [laptop.ok("submit lap"), laptop.ok("ls reel a")],
        ["nothing has changed", "one\ntwo"]
    );
}
