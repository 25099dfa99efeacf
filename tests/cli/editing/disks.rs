//! `submit` and `put` read a disk as `share` does.

use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use super::*;
use crate::common::{BINARY, Ran, copy_folder, skip};

/// Runs `script` with mounts of its own, if this machine `has` what that takes. `ana` is `agent-1`'s `countdown`,
/// and `asks` requires a refusal that has its first word in it.
fn with_mounts(cluster: &Cluster, has: &str, script: &str) -> Option<String> {
    let run = |script: &str| {
        Ran::of(cluster.command("unshare").args(["-m", "sh", "-exc", script, BINARY]), "")
    };
    if run(has).code != 0 {
        skip(&format!("`unshare -m` and `{has}`"));
        return None;
    }
    let ran = run(&format!(
        r#"ana() {{ "$0" --home homes/agent-1 "$@"; }}
        asks() {{ word=$1; shift; ana "$@" 2>told && exit 1; test $? = 2; grep -q "$word" told; }}
        {script}"#
    ));
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    Some(String::from_utf8(ran.stdout).unwrap())
}

/// A file that was written just now has no stamp, and is always read.
fn share_as_old(cluster: &Cluster, path: &str) {
    let file = File::open(cluster.path("reel").join(path)).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1 << 30)).unwrap();
    cluster.admin().ok("share reel --name reel");
}

#[test]
fn a_file_is_sent_only_once_its_writer_has_closed_it() {
    let cluster = studio(0);
    let (_, ana, before) = (fetched(&cluster), cluster.agent(1), newest(&cluster));
    let mut saving = File::create(cluster.path("ana/a/one")).unwrap();
    saving.write_all(b"one half").unwrap();
    std::thread::scope(|all| {
        for line in [
            "submit ana",
            "put reel ana --replace",
            "put reel ana/a/one --path a/one --replace",
            "put reel ana/a --path a/elsewhere",
        ] {
            all.spawn(|| assert_says(&ana.refused(2, line), &["a/one", "still being written"]));
        }
    });
    assert_eq!(newest(&cluster), before);
    saving.write_all(b" and the other").unwrap();
    drop(saving);
    ana.ok("submit ana");
    assert_eq!(text(&cluster, "reel/a/one"), "one half and the other");
}

#[test]
fn an_open_file_that_is_unchanged_or_excluded_or_the_commands_log_holds_nothing_back() {
    let cluster = studio(0);
    cluster.admin().ok("share reel --name reel --exclude *.swp");
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    let _unchanged = File::options().write(true).open(cluster.path("ana/a/one")).unwrap();
    let swap = File::create(cluster.path("ana/a/two.swp")).unwrap();
    write(cluster.path("ana/a/two"), "saved");
    assert_eq!(ana.ok("submit ana"), "submitted: 1 changed");
    drop(swap);
    fs::remove_file(cluster.path("ana/a/two.swp")).unwrap();
    let log = File::create(cluster.path("ana/a/log")).unwrap();
    assert!(ana.command("put reel ana").stdout(log).status().unwrap().success());
    assert_eq!(ana.ok("ls reel a"), "log\none\ntwo");
}

#[test]
fn files_that_a_disk_has_taken_away_or_hides_are_not_deleted() {
    let cluster = studio(0);
    for path in ["disk/x", "disk/y", "plain/x"] {
        write(cluster.path("reel/a").join(path), path);
    }
    cluster.admin().ok("share reel --name reel");
    grant_edit(&cluster, "agent-1", "a");
    let script = "mkdir -p disk empty ana/a/disk; mount --bind disk ana/a/disk
        ana get reel ana --delete >&2
        rm ana/a/disk/y; ana submit ana --delete
        umount ana/a/disk; asks a/disk submit ana --delete
        echo new > ana/a/one; ana submit ana/a/one; ana get reel ana --delete --path a/two >&2
        echo new > ana/a/disk/z; asks mounted submit ana/a/disk/z; asks mounted submit ana --delete
        mount --bind disk ana/a/disk; ana submit ana --delete
        mount --bind empty ana/a/plain; asks a/plain submit ana --delete
        ana submit ana --delete --allow-revert
        echo new > ana/a/plain/z; ana submit ana; rm ana/a/plain/z; ana submit ana --delete";
    let Some(told) = with_mounts(&cluster, "true", script) else { return };
    let counts = ["1 deleted", "1 changed", "", "1 deleted", "1 added", "1 deleted"];
    let said = told.lines().map(|it| it.strip_prefix("submitted: ").unwrap_or_default());
    assert_eq!(Vec::from_iter(said), counts);
    assert_eq!(cluster.agent(1).ok("ls reel a/disk"), "x");
}

#[test]
fn an_edit_through_a_mapping_is_seen_on_a_disk_in_memory() {
    let cluster = studio(0);
    share_as_old(&cluster, "a/one");
    grant_edit(&cluster, "agent-1", "a");
    let script = r#"mkdir memory; mount -t tmpfs none memory; ana get reel memory/ana --delete
        python3 -c 'import mmap; f = open("memory/ana/a/one", "r+b"); m = mmap.mmap(f.fileno(), 0); m[:] = m[:].upper()'
        ana submit memory/ana"#;
    if with_mounts(&cluster, "python3 -V", script).is_some() {
        assert_eq!(text(&cluster, "reel/a/one"), "A/ONE");
    }
}

#[test]
fn a_power_cut_takes_back_nothing_that_was_delivered() {
    let cluster = studio(0);
    grant_edit(&cluster, "agent-1", "a");
    let make = "truncate -s 320M image; mkfs.xfs -q image; mkdir disk; mount -o loop image disk";
    let script = "cut() { xfs_io -x -c shutdown disk; umount disk; mount -o loop image disk; }
        mount -o loop image disk; ana get reel disk/ana --delete >&2
        echo work > disk/ana/a/new; rm disk/ana/a/two; ana submit disk/ana --delete >&2
        cut; ana submit disk/ana; cat disk/ana/a/new
        echo more > disk/ana/a/one; ana put reel disk/ana --replace >&2
        cut; cat disk/ana/a/one; umount disk";
    let Some(told) = with_mounts(&cluster, make, script) else { return };
    assert_eq!(told, "nothing has changed\nwork\nmore\n");
}

#[test]
fn an_owners_new_mode_is_sent_after_an_update() {
    let cluster = studio(0);
    share_as_old(&cluster, "a/one");
    cluster.admin().ok("owners reel --add agent-1");
    let ana = cluster.agent(1);
    ana.ok("get reel ana --delete");
    fs::set_permissions(cluster.path("ana/a/one"), Permissions::from_mode(0o755)).unwrap();
    ana.ok("get reel ana --delete");
    assert_eq!(ana.ok("submit ana"), "submitted: 1 changed");
    assert_eq!(ana.ok("submit ana"), "nothing has changed");
}

#[test]
fn the_deletion_of_a_file_that_was_put_is_seen() {
    let cluster = studio(0);
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ana/a/wrong"), "the wrong file");
    ana.ok("put reel ana");
    fs::remove_file(cluster.path("ana/a/wrong")).unwrap();
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 deleted");
}

#[test]
fn a_share_that_is_killed_behind_its_commit_hides_no_later_change() {
    let cluster = studio(0);
    cluster.admin().ok("owners reel --add agent-1");
    let ana = cluster.agent(1);
    ana.ok("get reel ana --delete");
    write(cluster.path("ana/a/one"), "a bad try");
    let records = cluster.path("homes/agent-1/cache/copies");
    let record = fs::read_dir(records).unwrap().next().unwrap().unwrap().path();
    let before = record.metadata().unwrap().len();
    ana.ok("share ana --name reel");
    // The kill leaves only the record's first new row, of 33 bytes.
    File::options().write(true).open(record).unwrap().set_len(before + 33).unwrap();
    write(cluster.path("ana/a/one"), "a/one");
    assert_says(&ana.refused(2, "submit ana"), &["a/one"]);
}

#[test]
fn a_copy_of_another_share_is_not_published_wherever_it_lies() {
    let cluster = studio(0);
    write(cluster.path("reel/a/shot/own"), "own");
    cluster.admin().ok("share reel --name reel");
    let (_, admin, ana) = (fetched(&cluster), cluster.admin(), cluster.agent(1));
    write(cluster.path("other/bid"), "another client's");
    fs::create_dir(cluster.path("other/hollow")).unwrap();
    admin.ok("share other --name other");
    admin.ok("grant other --to agent-1 --follow --reads 100");
    ana.ok("get other ana/a/nested");
    write(cluster.path("ana/a/nested/notes"), "on that bid");
    ana.ok("get other ana/a/shot --path bid");
    ana.ok("get other elsewhere");
    rename(&cluster, "elsewhere", "ana/a/moved");
    write(cluster.path("ana/a/shot/own"), "edited");
    assert_says(&ana.refused(2, "put reel ana --replace"), &["another share"]);
    assert_says(&ana.run("submit ana").stderr, &["another share"]);
    assert_eq!([ana.ok("ls reel a"), ana.ok("ls reel a/shot")], ["one\nshot/\ntwo", "own"]);
    assert_eq!(text(&cluster, "reel/a/shot/own"), "edited");

    // What she copies out of it, or makes in its place, is hers to send.
    copy_folder(&cluster.path("ana/a/nested"), &cluster.path("hers"));
    rename(&cluster, "ana/a/nested", "away");
    rename(&cluster, "hers", "ana/a/nested");
    assert_eq!(ana.ok("submit ana"), "submitted: 3 added");
}

#[test]
fn a_name_that_the_disk_has_in_another_form_is_the_same_file() {
    let cluster = studio(0);
    write(cluster.path("reel/a/e\u{301}te\u{301}"), "first");
    cluster.admin().ok("share reel --name reel");
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    write(cluster.path("ana/a/e\u{301}te\u{301}"), "hers");
    ana.ok("get reel ana --delete");
    assert_eq!(ana.ok("submit ana/a/\u{e9}t\u{e9} --delete"), "submitted: 1 changed");
    assert_eq!(ana.ok("cat reel a/\u{e9}t\u{e9}"), "hers");
}
