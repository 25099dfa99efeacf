//! A backup that is put over a copy, and the ordinary work that looks most like it.

use super::*;
use crate::reverts::pass_the_bound_on_traces;

fn shell(cluster: &Cluster, script: &str) {
    assert!(cluster.command("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Ana makes `backup`, and then fetches Ben's new `a/new` and `a/more/new`.
fn with_a_backup() -> Cluster {
    let cluster = studio(0);
    fetched(&cluster);
    shell(&cluster, "cp -a ana backup");
    ["ben/a/new", "ben/a/more/new"].into_iter().for_each(|it| write(cluster.path(it), it));
    cluster.agent(2).ok("submit ben");
    cluster.agent(1).ok("get reel ana --delete");
    cluster
}

#[test]
fn a_backup_deletes_a_colleagues_new_files_only_when_told() {
    let cluster = with_a_backup();
    let ana = cluster.agent(1);
    for restore in [
        // As `rsync -a --delete` does.
        "rm -r ana/a/new ana/a/more; touch -r backup/a ana/a",
        "rm -r ana/a; cp -a backup/a ana",
        "rm -r ana/a; cp -r backup/a ana",
        "rm -r ana/a/*; cp backup/a/* ana/a",
    ] {
        ana.ok("get reel ana --delete");
        shell(&cluster, restore);
        let told = ana.refused(2, "submit ana --delete");
        assert_says(&told, &["a/new", "a/more/new", "backup", "--allow-revert"]);
    }
    assert_eq!(ana.ok("submit ana --delete --allow-revert"), "submitted: 2 deleted");
}

#[test]
fn a_colleagues_file_that_is_deleted_on_purpose_needs_no_more_than_delete() {
    let cluster = with_a_backup();
    let ana = cluster.agent(1);
    for work in [
        "rm ana/a/new",
        "rm -r ana/a/new ana/a/more; chmod -R g+w ana",
        // In a workspace, which is then copied back with its dates.
        "cp -a ana/a work; rm work/new; rm -r ana/a; cp -a work ana/a; rm -r work",
        // A vendor's old folder is unpacked over the shot.
        "rm ana/a/one; touch -d 2020-01-01 ana/a",
        // A folder that was prepared long ago takes another's place.
        "mkdir v2; echo v2 > v2/next; touch -d 2020-01-01 v2; rm -r ana/a/more; mv v2 ana/a/more",
        // The last backup came back before these files did.
        "rm -r ana/a/new ana/a/more",
    ] {
        shell(&cluster, work);
        assert_says(&ana.ok("submit ana --delete --dry-run"), &["delete"]);
        shell(&cluster, "rm -rf ana/a/new ana/a/more");
        shell(&cluster, "rm ana/a/two; cp backup/a/* ana/a");
        ana.ok("get reel ana --delete");
    }
}

/// Expected to fail: see `journal/bugs/undated-backup-passes-for-a-deletion.md`.
#[test]
#[should_panic(expected = "the backup deleted his files")]
fn a_backup_that_leaves_no_other_sign_deletes_nothing_either() {
    let cluster = with_a_backup();
    // All that `rsync -r --checksum --delete` does.
    shell(&cluster, "rm -r ana/a/new ana/a/more");
    assert_ne!(cluster.agent(1).run("submit ana --delete").code, 0, "the backup deleted his files");
}

#[test]
fn old_bytes_are_asked_about_after_the_group_has_dropped_their_trace() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ben/a/one"), "ben's");
    cluster.agent(2).ok("submit ben");
    write(cluster.path("reel/a/two"), "the owner's");
    cluster.admin().ok("share reel --name reel");
    pass_the_bound_on_traces(&cluster.admin());
    ana.ok("get reel ana --delete");
    ["a/one", "a/two"].into_iter().for_each(|it| write(cluster.path("ana").join(it), it));
    assert_says(&ana.refused(2, "submit ana"), &["`a/one`, `a/two`", "--allow-revert"]);
    ["a/one", "a/two"].into_iter().for_each(|it| write(cluster.path("ana").join(it), "hers"));
    assert_eq!(ana.ok("submit ana"), "submitted: 2 changed");
}

/// Expected to fail: see `journal/bugs/another-owners-trace-is-dropped.md`.
#[test]
#[should_panic(expected = "the old bytes came back")]
fn so_are_those_that_another_owner_has_replaced() {
    let cluster = studio(1);
    let (_, ana, laptop) = (fetched(&cluster), cluster.agent(1), cluster.device("peer-1"));
    cluster.admin().ok("owners reel --add peer-1");
    laptop.ok("get reel lap --delete");
    write(cluster.path("lap/a/one"), "the laptop's");
    laptop.ok("share lap --name reel");
    pass_the_bound_on_traces(&laptop);
    ana.ok("get reel ana --delete");
    write(cluster.path("ana/a/one"), "a/one");
    assert_ne!(ana.run("submit ana").code, 0, "the old bytes came back");
}
