//! `submit` sends the user's changes, all or none, and undoes nobody's.

use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::time::{Duration, SystemTime};

use serde_json::json;

use super::*;
use crate::common::{MIB, copy_folder, noise};

fn writes(cluster: &Cluster, cap: &str) -> u64 {
    let half = cluster.admin().json(&format!("show {cap}"))["other_half"].clone();
    cluster.admin().settled(half.as_str().unwrap())["served"].as_u64().unwrap()
}

fn names(cluster: &Cluster, folder: &str) -> Vec<String> {
    let entries = fs::read_dir(cluster.path(folder)).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
    names.sort();
    names
}

#[test]
fn it_sends_only_its_changes_and_deletes_only_when_told() {
    let cluster = studio(0);
    let (cap, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    assert_eq!(ana.ok("submit ana"), "nothing has changed");
    write(cluster.path("ben/a/two"), "ben's");
    ben.ok("submit ben");

    write(cluster.path("ana/a/new/frame"), "frame");
    fs::remove_file(cluster.path("ana/a/one")).unwrap();
    let before = newest(&cluster);
    assert_says(&ana.refused(2, "submit ana"), &["a/one", "--delete"]);
    let changes = json!([
        {"change": "add", "path": "a/new/frame", "bytes": 5},
        {"change": "delete", "path": "a/one"},
    ]);
    assert_eq!(ana.json("submit ana --delete --dry-run")["changes"], changes);
    assert_eq!((newest(&cluster), writes(&cluster, &cap)), (before, 0));
    assert_eq!(ana.json("submit ana --delete")["changes"], changes);
    assert_eq!(ana.ok("submit ana"), "nothing has changed");
    assert_eq!([ana.ok("ls reel a"), ana.ok("cat reel a/two")], ["new/\ntwo", "ben's"]);

    // What she has submitted gives way to a later version like any fetched file.
    ben.ok("get reel ben --delete");
    fs::remove_dir_all(cluster.path("ben/a/new")).unwrap();
    write(cluster.path("ben/a/two"), "ben's again");
    ben.ok("submit ben --delete");
    ana.ok("get reel ana --delete");
    assert_eq!(names(&cluster, "ana/a"), ["two"]);
    assert_eq!(text(&cluster, "ana/a/two"), "ben's again");
}

#[test]
fn a_rename_costs_one_unit_and_leaves_the_owners_folder_as_the_share() {
    let cluster = studio(0);
    let movie = noise("movie", 5 * MIB);
    write(cluster.path("reel/a/take.mov"), &movie);
    cluster.admin().ok("share reel --name reel");
    let (cap, admin, ana) = (fetched(&cluster), cluster.admin(), cluster.agent(1));
    let inode = |path| cluster.path(path).metadata().unwrap().ino();
    let before = inode("reel/a/take.mov");

    rename(&cluster, "ana/a/take.mov", "ana/a/final.mov");
    ana.refused(2, "submit ana");
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 renamed");
    assert_eq!((writes(&cluster, &cap), inode("reel/a/final.mov")), (1, before));
    assert!(cluster.agent(2).bytes("cat reel a/final.mov") == movie);
    cluster.agent(2).refused(3, "cat reel a/take.mov");
    let submitted = newest(&cluster);
    admin.ok("share reel --name reel");
    assert_eq!(newest(&cluster), submitted);
    admin.ok("prune reel --keep 1");
    assert_eq!(cluster.path("reel/a/final.mov").metadata().unwrap().nlink(), 1);
    assert!(cluster.agent(2).bytes("cat reel a/final.mov") == movie);

    // With another mode it is no longer that very file.
    rename(&cluster, "ana/a/one", "ana/a/tool");
    fs::set_permissions(cluster.path("ana/a/tool"), Permissions::from_mode(0o755)).unwrap();
    ana.ok("submit ana --delete");
    assert_eq!(cluster.path("reel/a/tool").metadata().unwrap().mode() & 0o100, 0o100);
    assert_eq!(ana.ok("ls reel a"), "final.mov\ntool\ntwo");
}

#[test]
fn a_conflict_publishes_nothing_and_names_the_path_and_the_person() {
    let cluster = studio(0);
    let (_, admin, ana, ben) =
        (fetched(&cluster), cluster.admin(), cluster.agent(1), cluster.agent(2));
    write(cluster.path("ben/a/one"), "ben's");
    fs::remove_file(cluster.path("ben/a/two")).unwrap();
    ben.ok("submit ben --delete");
    write(cluster.path("reel/a/owners"), "the owner's");
    admin.ok("share reel --name reel");
    // Her own later version spans the same folder.
    ["ana/a/x", "ana/a/y"].into_iter().for_each(|it| write(cluster.path(it), it));
    ana.ok("submit ana");

    write(cluster.path("ana/a/harmless"), "harmless");
    let before = newest(&cluster);
    for (name, told) in [
        ("one", "`agent-2` has changed `a/one`"),
        ("two", "`agent-2` has deleted `a/two`"),
        ("owners", "`admin` has added `a/owners`"),
    ] {
        write(cluster.path("ana/a").join(name), "ana's");
        assert_says(&ana.refused(2, &format!("submit ana/a/{name} ana/a/harmless")), &[told]);
        rename(&cluster, &format!("ana/a/{name}"), name);
    }
    assert_says(&ana.refused(2, "submit ana --delete"), &["`agent-2` has changed `a/one`"]);
    assert_eq!(newest(&cluster), before);

    ana.ok("get reel ana --delete");
    for name in ["one", "two", "owners"] {
        rename(&cluster, name, &format!("ana/a/{name}"));
    }
    assert_eq!(ana.ok("submit ana"), "submitted: 2 changed, 2 added");
}

#[test]
fn an_update_keeps_unsent_work_and_fails_only_at_a_conflict() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    write(cluster.path("ana/a/one"), "ana's");
    write(cluster.path("ben/a/two"), "ben's");
    ben.ok("submit ben");
    ana.ok("get reel ana --delete");
    assert_eq!([text(&cluster, "ana/a/one"), text(&cluster, "ana/a/two")], ["ana's", "ben's"]);

    write(cluster.path("ben/a/one"), "ben's");
    ben.ok("submit ben");
    assert_says(&ana.run("get reel ana --delete").stderr, &["a/one"]);
    ana.refused(2, "submit ana");
    assert_eq!([text(&cluster, "ana/a/one"), text(&cluster, "reel/a/one")], ["ana's", "ben's"]);
}

#[test]
fn it_is_safe_to_repeat_after_a_kill_that_came_behind_the_commit() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    rename(&cluster, "ana/a/one", "ana/a/moved");
    write(cluster.path("ana/a/two"), "edited");
    let (cache, saved) = (cluster.path("homes/agent-1/cache"), cluster.path("saved"));
    copy_folder(&cache, &saved);
    ana.ok("submit ana --delete");
    let submitted = newest(&cluster);

    fs::remove_dir_all(&cache).unwrap();
    fs::rename(saved, cache).unwrap();
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 changed, 1 renamed");
    assert_eq!((newest(&cluster), ana.ok("submit ana")), (submitted, "nothing has changed".into()));
}

#[test]
fn an_edit_that_keeps_its_size_and_time_is_seen_and_so_are_two_folders_that_swap_names() {
    let cluster = studio(0);
    let old = SystemTime::now() - Duration::from_secs(3600);
    for (path, bytes) in [("v1/f", "1111"), ("v2/f", "2222"), ("g", "gggg")] {
        let path = cluster.path("reel/a").join(path);
        write(&path, bytes);
        File::open(path).unwrap().set_modified(old).unwrap();
    }
    cluster.admin().ok("share reel --name reel");
    fetched(&cluster);
    for (from, to) in [("v1", "spare"), ("v2", "v1"), ("spare", "v2")] {
        rename(&cluster, &format!("ana/a/{from}"), &format!("ana/a/{to}"));
    }
    let file = File::options().write(true).open(cluster.path("ana/a/g")).unwrap();
    let fetched_at = file.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    while file.metadata().is_ok_and(|it| (it.ctime(), it.ctime_nsec()) == fetched_at) {
        file.write_all_at(b"GGGG", 0).and_then(|()| file.set_modified(old)).unwrap();
    }
    drop(file);
    assert_eq!(cluster.agent(1).ok("submit ana"), "submitted: 3 changed");
    assert_eq!([text(&cluster, "reel/a/v1/f"), text(&cluster, "reel/a/g")], ["2222", "GGGG"]);
}

#[test]
fn it_needs_every_path_in_one_capability_and_leaves_out_what_the_share_excludes() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    admin.ok("share reel --name reel --exclude *.tmp");
    let caps = ["a", "b"].map(|shot| grant_edit(&cluster, "agent-1", shot));
    admin.ok("grant reel --to agent-1 --path c --follow --reads 100");
    ana.ok("get reel ana --delete");
    assert_says(&ana.refused(2, "submit reel"), &["no folder that this device has fetched"]);
    ana.refused(2, "submit ana/typo");

    rename(&cluster, "ana/c/one", "ana/c/moved");
    assert_says(&ana.refused(4, "submit ana --delete"), &["c/moved"]);
    fs::remove_dir_all(cluster.path("ana/c")).unwrap();
    for path in ["ana/a/one", "ana/b/one", "ana/a/cache.tmp"] {
        write(cluster.path(path), "edited");
    }
    let halves = caps.map(|it| admin.json(&format!("show {it}"))["other_half"].clone());
    assert_says(&ana.refused(2, "submit ana"), &halves.each_ref().map(|it| it.as_str().unwrap()));
    ana.ok("submit ana/b");
    assert_says(&ana.run("submit ana").stderr, &["excludes", "a/cache.tmp"]);
    assert_eq!([text(&cluster, "reel/a/one"), text(&cluster, "reel/b/one")], ["edited"; 2]);
    assert_eq!([ana.ok("ls reel a"), ana.ok("ls reel c")], ["one\ntwo"; 2]);
}

#[test]
fn a_dry_run_of_put_sends_nothing() {
    let cluster = studio(0);
    let (cap, ana, before) = (fetched(&cluster), cluster.agent(1), newest(&cluster));
    write(cluster.path("ana/a/one"), "edited");
    let changes = json!([{"change": "change", "path": "a/one", "bytes": 6}]);
    assert_eq!(ana.json("put reel ana --replace --dry-run")["changes"], changes);
    assert_eq!((newest(&cluster), writes(&cluster, &cap)), (before, 0));
}

#[test]
fn what_a_cut_off_update_wrote_is_no_change_and_brings_back_no_deleted_file() {
    let cluster = studio(0);
    let (admin, ana, ben) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    let frames = Vec::from_iter((0..40).map(|number| format!("a/{number}")));
    let publish = |take: &str| {
        frames.iter().for_each(|it| write(cluster.path("reel").join(it), format!("{it} {take}")));
        admin.ok("share reel --name reel");
    };
    publish("first");
    admin.ok("grant reel --to agent-1 --path a --edit --reads 70 --writes 100");
    ana.ok("get reel ana --delete");
    publish("second");
    ana.refused(5, "get reel ana --delete");
    let is_new = |path: &&String| text(&cluster, &format!("ana/{path}")).ends_with("second");
    let updated = frames.iter().find(is_new).unwrap();
    grant_edit(&cluster, "agent-2", "a");
    ben.ok("get reel ben --delete");
    fs::remove_file(cluster.path("ben").join(updated)).unwrap();
    ben.ok("submit ben --delete");
    let deleted = newest(&cluster);

    assert_eq!(ana.ok("submit ana"), "nothing has changed");
    write(cluster.path("ana").join(updated), "hers");
    assert_says(&ana.refused(2, "submit ana"), &[updated, "agent-2"]);
    assert_eq!(newest(&cluster), deleted);
}

#[test]
fn what_was_fetched_from_another_share_is_not_published_in_this_one() {
    let cluster = studio(0);
    let (_, admin, ana) = (fetched(&cluster), cluster.admin(), cluster.agent(1));
    write(cluster.path("other/a/secret"), "another client's");
    admin.ok("share other --name other");
    admin.ok("grant other --to agent-1 --follow --reads 100");
    ana.ok("get other ana");
    write(cluster.path("ana/a/own"), "hers");
    assert_eq!(ana.ok("submit ana --under reel"), "submitted: 1 added");
    assert_eq!(ana.ok("ls reel a"), "one\nown\ntwo");
}

#[test]
fn a_new_folder_at_a_copys_path_deletes_only_what_it_has_had() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    rename(&cluster, "ana", "old");
    write(cluster.path("ana/a/own"), "hers");
    ana.ok("get reel ana --path a/one");
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 added");
    assert_eq!(ana.ok("ls reel a"), "one\nown\ntwo");
    fs::remove_file(cluster.path("ana/a/one")).unwrap();
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 deleted");
    assert_eq!(ana.ok("ls reel a"), "own\ntwo");
}

#[test]
fn a_backup_in_a_copys_place_undoes_nothing_and_can_be_edited_after_an_update() {
    let cluster = studio(0);
    write(cluster.path("reel/a/same"), "same");
    cluster.admin().ok("share reel --name reel");
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    copy_folder(&cluster.path("ana"), &cluster.path("backup"));
    ["ben/a/one", "ben/a/new"].into_iter().for_each(|it| write(cluster.path(it), "ben's"));
    fs::remove_file(cluster.path("ben/a/two")).unwrap();
    ben.ok("submit ben --delete");
    ana.ok("get reel ana --delete");
    fs::remove_dir_all(cluster.path("ana")).unwrap();
    rename(&cluster, "backup", "ana");
    let before = newest(&cluster);
    assert_says(&ana.refused(2, "submit ana --delete"), &["a/one", "a/two", "a/new"]);
    ana.refused(2, "get reel ana --delete");
    assert_says(&ana.refused(2, "submit ana --delete"), &["a/one", "a/two"]);
    assert_eq!(newest(&cluster), before);

    ["one", "two"].into_iter().for_each(|it| rename(&cluster, &format!("ana/a/{it}"), it));
    ana.ok("get reel ana --delete");
    ["ana/a/same", "ana/a/own"].into_iter().for_each(|it| write(cluster.path(it), "hers"));
    fs::remove_file(cluster.path("ana/a/new")).unwrap();
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 changed, 1 added, 1 deleted");
}

#[test]
fn a_moved_copy_brings_back_a_deleted_file_only_by_a_put() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    rename(&cluster, "ana", "moved");
    fs::remove_file(cluster.path("ben/a/two")).unwrap();
    ben.ok("submit ben --delete");
    ana.ok("get reel moved --delete");
    ["moved/a/one", "moved/a/own"].into_iter().for_each(|it| write(cluster.path(it), "hers"));
    assert_says(&ana.refused(2, "submit moved"), &["a/two", "was moved"]);
    assert_eq!(ana.ok("ls reel a"), "one");
    ana.ok("put reel moved/a/two --path a/two");
    ana.ok("submit moved");
    assert_eq!([ana.ok("ls reel a"), ana.ok("cat reel a/one")], ["one\nown\ntwo", "hers"]);
}

#[test]
fn an_old_file_that_an_update_has_kept_is_sent_only_under_another_name() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    write(cluster.path("saving"), "a/one");
    rename(&cluster, "saving", "ana/a/one");
    write(cluster.path("ben/a/one"), "ben's");
    ben.ok("submit ben");
    ana.ok("get reel ana --delete");
    assert_says(&ana.refused(2, "submit ana"), &["a/one.kept-1"]);
    rename(&cluster, "ana/a/one.kept-1", "ana/a/earlier");
    ana.ok("submit ana");
    assert_eq!(ana.ok("ls reel a"), "earlier\none\ntwo");
}
