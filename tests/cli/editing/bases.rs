//! Each change names what its copy last had. What may come from an old copy is asked about.

use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::time::SystemTime;

use countdown_model::writing::DeliveryName;

use super::*;
use crate::common::copy_folder;

fn remove(cluster: &Cluster, path: &str) {
    fs::remove_file(cluster.path(path)).unwrap();
}

/// Ben changes `a/one` and deletes `a/two`.
fn ben_works(cluster: &Cluster) {
    write(cluster.path("ben/a/one"), "ben's");
    remove(cluster, "ben/a/two");
    cluster.agent(2).ok("submit ben --delete");
}

/// Leaves Ana's home as a kill just after the commit would. With no mirror, `--wait` fails behind the commit.
fn submit_unheard(cluster: &Cluster) {
    let (cache, saved) = (cluster.path("homes/agent-1/cache"), cluster.path("saved"));
    copy_folder(&cache, &saved);
    assert_says(&cluster.agent(1).refused(6, "submit ana --delete --wait"), &["is published"]);
    for records in ["copies", "indexes"] {
        fs::remove_dir_all(cache.join(records)).unwrap();
        fs::rename(saved.join(records), cache.join(records)).unwrap();
    }
    fs::remove_dir_all(saved).unwrap();
}

#[test]
fn a_colleagues_chmod_stops_an_edit_a_deletion_and_a_rename() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    fs::set_permissions(cluster.path("ben/a/one"), Permissions::from_mode(0o755)).unwrap();
    ben.ok("submit ben");
    let is_refused = || {
        assert_says(&ana.refused(2, "submit ana --delete"), &["`agent-2` has changed `a/one`"]);
    };
    rename(&cluster, "ana/a/one", "ana/a/tool");
    is_refused();
    remove(&cluster, "ana/a/tool");
    is_refused();
    write(cluster.path("ana/a/one"), "ana's");
    is_refused();

    remove(&cluster, "ana/a/one");
    ana.ok("get reel ana --delete");
    write(cluster.path("ana/a/one"), "ana's");
    ana.ok("submit ana");
    assert_eq!(cluster.path("reel/a/one").metadata().unwrap().mode() & 0o100, 0o100);
}

#[test]
fn a_rename_needs_its_source_even_if_it_is_edited_and_the_same_change_twice_is_no_conflict() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    remove(&cluster, "ben/a/one");
    rename(&cluster, "ben/a/two", "ben/a/final");
    ben.ok("submit ben --delete");
    rename(&cluster, "ana/a/one", "ana/a/moved");
    assert_says(&ana.refused(2, "submit ana --delete"), &["`agent-2` has deleted `a/one`"]);
    write(cluster.path("ana/a/moved"), "edited too");
    assert_says(&ana.refused(2, "submit ana --delete"), &["`agent-2` has deleted `a/one`"]);
    remove(&cluster, "ana/a/moved");
    rename(&cluster, "ana/a/two", "ana/a/final");
    ana.ok("submit ana --delete");
    assert_eq!(ana.ok("ls reel a"), "final");
}

#[test]
fn an_update_between_a_rename_and_its_submit_hides_no_deletion() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    rename(&cluster, "ana/a/two", "ana/a/final");
    ben_works(&cluster);
    ana.ok("get reel ana --delete");
    assert_says(&ana.refused(2, "submit ana --delete"), &["a/final", "--allow-revert"]);
    assert_eq!(ana.ok("submit ana --allow-revert"), "submitted: 1 added");
}

#[test]
fn a_submit_that_never_heard_of_its_commit_is_recognised_whatever_follows() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    write(cluster.path("ana/a/new"), "hers");
    submit_unheard(&cluster);
    ben.ok("get reel ben --delete");
    remove(&cluster, "ben/a/new");
    ben.ok("submit ben --delete");
    assert_eq!([ana.ok("submit ana"), ana.ok("ls reel a")], ["nothing has changed", "one\ntwo"]);

    // She works on, and takes back a rename.
    write(cluster.path("ana/a/one"), "first");
    rename(&cluster, "ana/a/two", "ana/a/moved");
    submit_unheard(&cluster);
    write(cluster.path("ana/a/one"), "second");
    rename(&cluster, "ana/a/moved", "ana/a/two");
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 changed, 1 renamed");

    write(cluster.path("ana/a/one"), "third");
    submit_unheard(&cluster);
    ben.ok("get reel ben --delete");
    write(cluster.path("ben/a/one"), "ben's");
    ben.ok("submit ben");
    ana.ok("get reel ana --delete");
    assert_eq!([text(&cluster, "ana/a/one"), ana.ok("ls reel a")], ["ben's", "one\ntwo"]);

    // A repeat of `--wait` still waits.
    write(cluster.path("ana/a/one"), "fourth");
    submit_unheard(&cluster);
    ana.refused(6, "submit ana --wait");
}

#[test]
fn what_a_failed_get_has_brought_can_be_edited_and_deleted() {
    let cluster = studio(0);
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    admin.ok("grant reel --to agent-1 --path a --edit --reads 40 --writes 100");
    ana.ok("get reel ana --delete");
    let frames = Vec::from_iter((0..60).map(|number| format!("a/{number}")));
    frames.iter().for_each(|it| write(cluster.path("reel").join(it), it));
    admin.ok("share reel --name reel");
    ana.refused(5, "get reel ana --delete");
    let mut brought = frames.iter().filter(|it| cluster.path("ana").join(it).exists());
    let (deleted, edited) = brought.next().zip(brought.next()).unwrap();
    remove(&cluster, &format!("ana/{deleted}"));
    write(cluster.path("saving"), "hers");
    rename(&cluster, "saving", &format!("ana/{edited}"));
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 changed, 1 deleted");
    assert!(!cluster.path("reel").join(deleted).exists());
}

#[test]
fn a_backup_that_is_copied_over_a_copy_goes_back_only_when_told() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    ben_works(&cluster);
    ana.ok("get reel ana --delete");
    ["a/one", "a/two"].into_iter().for_each(|it| write(cluster.path("ana").join(it), it));
    let before = newest(&cluster);
    assert_says(&ana.refused(2, "submit ana"), &["`a/one`, `a/two`", "--allow-revert"]);
    assert_says(&ana.refused(2, "put reel ana --replace"), &["`a/one`", "--allow-revert"]);
    assert_eq!(newest(&cluster), before);
    assert_eq!(ana.ok("submit ana --allow-revert"), "submitted: 1 changed, 1 added");
}

#[test]
fn a_copy_takes_back_its_own_changes_unasked_until_a_colleague_has_built_on_them() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    for take in ["first", "second", "a/one", "", "second"] {
        match take {
            "" => remove(&cluster, "ana/a/one"),
            _ => write(cluster.path("ana/a/one"), take),
        }
        ana.ok("submit ana --delete");
    }
    ben.ok("get reel ben --delete");
    ben_works(&cluster);
    ana.ok("get reel ana --delete");
    write(cluster.path("ana/a/one"), "first");
    assert_says(&ana.refused(2, "submit ana"), &["--allow-revert"]);
}

#[test]
fn a_deletion_that_a_colleague_made_first_is_not_the_copys_own_to_take_back() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    ben_works(&cluster);
    remove(&cluster, "ana/a/two");
    ana.ok("submit ana --delete");
    write(cluster.path("ana/a/two"), "a/two");
    assert_says(&ana.refused(2, "submit ana"), &["a/two", "--allow-revert"]);
}

#[test]
fn a_duplicate_of_a_copy_brings_back_no_deleted_file_even_if_it_is_edited() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    copy_folder(&cluster.path("ana"), &cluster.path("twin"));
    remove(&cluster, "ben/a/two");
    ben.ok("submit ben --delete");
    ana.ok("get reel twin --delete");
    assert_says(&ana.refused(2, "submit twin"), &["a/two", "copied"]);
    write(cluster.path("twin/a/two"), "edited");
    assert_says(&ana.refused(2, "submit twin"), &["a/two", "copied"]);
    remove(&cluster, "twin/a/two");
    ["twin/a/one", "twin/a/own"].into_iter().for_each(|it| write(cluster.path(it), "hers"));
    assert_eq!(ana.ok("submit twin"), "submitted: 1 changed, 1 added");
}

#[test]
fn a_put_of_a_plain_copy_undoes_a_colleagues_edit_only_when_told() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    copy_folder(&cluster.path("ana"), &cluster.path("plain"));
    write(cluster.path("plain/a/two"), "hers");
    write(cluster.path("ben/a/one"), "ben's");
    cluster.agent(2).ok("submit ben");
    assert_says(&ana.refused(2, "put reel plain --replace"), &["`a/one`", "--allow-revert"]);
    assert_eq!(text(&cluster, "reel/a/one"), "ben's");
    ana.ok("put reel plain --replace --allow-revert");
    assert_eq!(text(&cluster, "reel/a/one"), "a/one");
}

#[test]
fn a_job_that_has_fetched_nothing_where_it_writes_replaces_an_earlier_try() {
    let cluster = studio(0);
    let (admin, job) = (cluster.admin(), cluster.agent(1));
    job.ok(&format!("get {} job", admin.ok("grant reel --to agent-1 --reads 100")));
    write(cluster.path("reel/out/frame"), "first try");
    admin.ok("share reel --name reel");
    write(cluster.path("job/out/frame"), "second try");
    let grant = |path| admin.ok(&format!("grant reel --to agent-1{path} --writes 9 --overwrite"));
    assert_says(&job.refused(2, &format!("put {} job --replace", grant(""))), &["--allow-revert"]);
    job.ok(&format!("put {} job --replace", grant(" --path out")));
    assert_eq!(text(&cluster, "reel/out/frame"), "second try");
}

#[test]
fn a_submit_that_never_heard_of_its_commit_learns_whether_a_colleague_came_first() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ben/a/one"), "one fix");
    cluster.agent(2).ok("submit ben");
    ["ana/a/one", "ana/a/new"].into_iter().for_each(|it| write(cluster.path(it), "one fix"));
    submit_unheard(&cluster);
    write(cluster.path("ana/a/one"), "a/one");
    assert_says(&ana.refused(2, "submit ana"), &["a/one", "--allow-revert"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submit_that_the_group_has_forgotten_is_not_taken_for_unpublished() {
    let cluster = studio(0);
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    write(cluster.path("ana/a/new"), "hers");
    submit_unheard(&cluster);
    let client = countdown_client::Client::open(&ana.home).unwrap();
    for _ in 0..64 {
        client.settle_delivery(DeliveryName::new(SystemTime::now(), rand::random())).await.unwrap();
    }
    ben.ok("get reel ben --delete");
    remove(&cluster, "ben/a/new");
    ben.ok("submit ben --delete");
    write(cluster.path("ana/a/new"), "hers, edited");
    assert_says(&ana.refused(2, "submit ana"), &["a/new", "forgotten", "--allow-revert"]);

    // To take it back is no change of the copy, but may be one of the share.
    remove(&cluster, "ana/a/new");
    assert_says(&ana.refused(2, "submit ana --delete"), &["a/new", "forgotten"]);
    write(cluster.path("ana/a/new"), "hers, edited");
    ana.ok("get reel ana --delete");
    assert_says(&ana.refused(2, "submit ana"), &["a/new", "--allow-revert"]);
    write(cluster.path("ana/a/one"), "other work");
    assert_eq!(ana.ok("submit ana/a/one"), "submitted: 1 changed");
    assert_eq!(ana.ok("submit ana --allow-revert"), "submitted: 1 added");
}

#[test]
fn a_power_cut_in_a_get_lets_no_new_file_replace_one_that_never_arrived() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ben/a/new"), "ben's");
    cluster.agent(2).ok("submit ben");
    let only_file = |folder| {
        let folder = cluster.path("homes/agent-1/cache").join(folder);
        folder.read_dir().unwrap().next().unwrap().unwrap().path()
    };
    let (index, record) = (only_file("indexes"), only_file("copies"));
    let (synced, start) = (fs::read(&index).unwrap(), fs::read(&record).unwrap().len());
    ana.ok("get reel ana --delete");

    // The record has only what was saved before the rename. The rename and the index were never synced.
    let mut saved = fs::read(&record).unwrap();
    let added = saved[start..].chunks(33).take_while(|row| row[0] == b'+').count();
    saved.truncate(start + 33 * added);
    fs::write(record, saved).unwrap();
    fs::write(index, synced).unwrap();
    write(cluster.path("saving"), "hers");
    rename(&cluster, "saving", "ana/a/new");
    assert_says(&ana.refused(2, "submit ana"), &["a/new", "cut off"]);
    remove(&cluster, "ana/a/new");
    ana.ok("get reel ana --delete");
    write(cluster.path("saving"), "hers");
    rename(&cluster, "saving", "ana/a/new");
    assert_eq!(ana.ok("submit ana"), "submitted: 1 changed");
}
