//! `revert`.

use std::os::unix::fs::symlink;

use super::*;
use crate::common::{Process, assert_same_folders, copy_folder, eventually};

#[test]
fn a_desk_with_no_folder_and_no_serve_puts_a_shot_back_and_deletes_only_if_asked() {
    let cluster = studio();
    let (admin, desk) = (cluster.admin(), cluster.agent(2));
    symlink("one", cluster.path("reel/a/link")).unwrap();
    save(&cluster, &["a/sub/deep", "a/kind"], "old");
    admin.ok("tag reel review");
    copy_folder(&cluster.path("reel/a"), &cluster.path("expected"));
    fs::remove_dir_all(cluster.path("reel/a/sub")).unwrap();
    fs::remove_file(cluster.path("reel/a/link")).unwrap();
    save(&cluster, &["a/one", "a/later/file", "b/one"], "bad");
    admin.ok("owners reel --add agent-2");

    let line = "revert reel --path a --to review";
    let expected = ["added a/link", "changed a/one", "added a/sub/deep"];
    assert_eq!(changes(&desk.json(&format!("{line} --dry-run"))), expected);
    assert_eq!(newest(&cluster), 3);
    let ran = desk.run(line);
    assert_eq!(ran.code, 0, "{}", ran.stderr);
    assert_says(&ran.stderr, &["kept `a/later`", "--delete"]);
    assert_eq!(log(&admin, "reel -n 1"), [format!("4 agent-2 : {}", expected.join(", "))]);
    assert_says(&admin.ok("log reel -n 1"), &["reverted to version 2"]);
    assert_eq!(["a/one", "b/one"].map(|it| admin.ok(&format!("cat reel {it}"))), ["a/one", "bad"]);
    assert!(desk.json(line)["number"].is_null());

    // The server's folder is only behind.
    assert_says(&admin.run("share reel --name reel").stderr, &["behind"]);
    assert_eq!(admin.ok("cat reel a/one"), "a/one");
    assert_eq!(admin.json("shares")[0]["mirrors"], json!(["peer-1"]));

    assert_eq!(changes(&desk.json(&format!("{line} --delete"))), ["deleted a/later/file"]);
    admin.ok("mirror add reel --to peer-1");
    admin.ok("tag reel review --delete");
    admin.ok("prune reel --keep 1");
    cluster.stop("admin");
    desk.ok("get reel fetched");
    assert_same_folders(&cluster.path("expected"), &cluster.path("fetched/a"));
}

#[test]
fn a_date_chooses_a_version_and_a_name_of_another_kind_needs_delete() {
    let cluster = studio();
    let admin = cluster.admin();
    fs::remove_file(cluster.path("reel/a/one")).unwrap();
    fs::remove_dir_all(cluster.path("reel/b")).unwrap();
    write(cluster.path("reel/a/one/inside"), "new");
    write(cluster.path("reel/b"), "new");
    publish(&cluster, " --delete");
    let line = format!("revert reel --to {}", tags::date_of(&cluster, 1));
    assert_says(
        &admin.refused(2, &line),
        &["the newest was version 1", "`a/one`, `b`", "--delete"],
    );
    admin.refused(2, &format!("{line} --path b/one --delete"));
    admin.refused(3, &format!("{line} --path c"));
    admin.refused(3, "revert reel --to 2001-01-01");
    assert_eq!(newest(&cluster), 2);

    admin.ok(&format!("{line} --delete"));
    assert!(changes(&admin.json("diff reel 1")).is_empty());
    assert_eq!(admin.ok("cat reel b/two"), "b/two");
}

#[test]
fn nothing_comes_back_that_is_excluded_or_that_a_pattern_names_through_a_link() {
    let cluster = studio();
    let (admin, desk) = (cluster.admin(), cluster.agent(2));
    save(&cluster, &["a/bid.key", "a/notes.tmp", "b/bids"], "secret");
    fs::remove_file(cluster.path("reel/b/bids")).unwrap();
    publish(&cluster, " --exclude *.key");
    symlink("b", cluster.path("reel/latest")).unwrap();
    write(cluster.path("reel/.countdownignore"), "*.tmp\n/latest/bids\n");
    save(&cluster, &["a/one"], "bad");
    admin.ok("owners reel --add agent-2");

    let done = desk.json("revert reel --to 2");
    assert_eq!(changes(&done), ["changed a/one"]);
    assert_eq!(done["left_out"], json!(["a/bid.key", "a/notes.tmp", "b/bids"]));
    let told = desk.run("revert reel --to 2 --path a --path .countdownignore --delete").stderr;
    assert_says(
        &told,
        &["did not revert `.countdownignore`, `a/bid.key`, `a/notes.tmp`", "excludes"],
    );
    assert_eq!(admin.ok("ls reel a"), "one\ntwo");
    admin.ok("share reel --name reel");
    assert_eq!(admin.ok("ls reel a"), "one\ntwo");
}

/// Starts a `revert` that has chosen its versions, and waits for the returned lock.
fn held_up(cluster: &Cluster, line: &str) -> (Process, fs::File) {
    let desk = cluster.agent(2);
    let lock = fs::File::create(desk.home.join("publishing-reel.lock")).unwrap();
    lock.lock().unwrap();
    let grants = || {
        let is_its = |it: &&Value| it["by"] == "agent-2" && it["action"] == "granted";
        rows(&cluster.admin().json("audit")).iter().filter(is_its).count()
    };
    let (before, reverting) = (grants(), Process::spawn(&mut desk.command(line)));
    eventually("its grant", || (grants() > before).then_some(()));
    (reverting, lock)
}

#[test]
fn it_fails_if_one_of_its_paths_changes_meanwhile_but_outlasts_other_changes_and_a_prune() {
    let cluster = studio();
    let admin = cluster.admin();
    admin.ok("owners reel --add agent-2");
    save(&cluster, &["a/one"], "bad");

    let (mut reverting, lock) = held_up(&cluster, "revert reel --path a --to 1");
    save(&cluster, &["a/two"], "meanwhile");
    drop(lock);
    assert_eq!((eventually("its end", || reverting.exit_code()), newest(&cluster)), (2, json!(3)));

    let (mut reverting, lock) = held_up(&cluster, "revert reel --path a/one --to 1");
    save(&cluster, &["b/one"], "elsewhere");
    admin.ok("prune reel --keep 2");
    drop(lock);
    assert_eq!(eventually("its end", || reverting.exit_code()), 0);
    let texts = ["a/one", "a/two", "b/one"].map(|it| admin.ok(&format!("cat reel {it}")));
    assert_eq!(texts, ["a/one", "meanwhile", "elsewhere"]);
}

#[test]
fn it_publishes_nothing_unless_a_running_mirror_has_the_files() {
    let cluster = studio();
    let admin = cluster.admin();
    save(&cluster, &["a/one", "b/one"], "bad");
    cluster.stop("peer-1");
    assert_says(
        &admin.refused(6, "revert reel --path a --to 1"),
        &["no running mirror has `a/one`"],
    );
    assert_eq!(admin.ok("cat reel a/one"), "bad");
    cluster.restart("peer-1");
    admin.ok("prune reel --keep 1");
    assert_says(&admin.refused(6, "revert reel --to 1"), &["no running mirror"]);
    assert_eq!(newest(&cluster), 2);
}

#[test]
fn an_old_copy_cannot_bring_back_what_a_revert_took_away() {
    let cluster = studio();
    save(&cluster, &["a/later"], "bad");
    cluster.admin().ok("owners reel --add agent-2");
    cluster.agent(2).ok("revert reel --to 1 --delete");
    write(cluster.path("old/a/later"), "bad");
    assert_says(&cluster.admin().refused(2, "share old --name reel --path a"), &["a/later"]);
}

#[test]
fn a_version_that_the_mirror_skipped_comes_back_as_far_as_its_neighbours_have_the_files() {
    let cluster = studio();
    let (admin, desk) = (cluster.admin(), cluster.agent(2));
    admin.ok("owners reel --add agent-2");
    cluster.stop("peer-1");
    for (paths, text) in [(["a/two", "b/one"], "second"), (["a/one", "b/one"], "third")] {
        paths.iter().for_each(|path| write(cluster.path("reel").join(path), text));
        admin.ok("share reel --name reel");
    }
    cluster.restart("peer-1");
    admin.ok("mirror add reel --to peer-1");
    save(&cluster, &["a/two"], "fourth");

    for options in [" --dry-run", ""] {
        let told = desk.refused(6, &format!("revert reel --to 2{options}"));
        assert_says(&told, &["no running mirror has `b/one` of version 2"]);
        let reverted = desk.json(&format!("revert reel --to 2 --path a{options}"));
        assert_eq!(changes(&reverted), ["changed a/one", "changed a/two"]);
    }
    admin.ok("mirror add reel --to peer-1");
    let texts = ["a/one", "a/two", "b/one"].map(|it| admin.ok(&format!("cat reel {it}")));
    assert_eq!(texts, ["a/one", "second", "third"]);
}

#[test]
fn an_artist_may_delete_what_one_revert_deleted_and_another_put_back() {
    let cluster = studio();
    let (admin, artist) = (cluster.admin(), cluster.agent(1));
    grant_edit(&cluster, "agent-1", "a");
    submit(&cluster, 1, &["a/new"], "new");
    admin.ok("revert reel --to 1 --delete");
    admin.ok("revert reel --to 2");
    artist.ok("get reel copy-1 --delete");
    fs::remove_file(cluster.path("copy-1/a/new")).unwrap();
    artist.ok("submit copy-1 --delete");
    assert_eq!(changes(&admin.json("diff reel 4")), ["deleted a/new"]);
}

#[test]
fn a_submit_does_not_repeat_a_deletion_that_was_shared_and_reverted() {
    let cluster = studio();
    let (admin, owner) = (cluster.admin(), cluster.agent(2));
    admin.ok("owners reel --add agent-2");
    let _serving = owner.start("serve");
    owner.ok("get reel copy --delete");
    let (cache, saved) = (cluster.path("homes/agent-2/cache"), cluster.path("saved"));
    copy_folder(&cache, &saved);
    fs::remove_file(cluster.path("copy/a/one")).unwrap();
    owner.ok("share copy --name reel --wait");
    admin.ok("revert reel --to 1");
    assert_eq!(owner.ok("submit copy --delete"), "nothing has changed");

    // Nor if `share` was killed before it told the copy.
    for records in ["copies", "indexes"] {
        fs::remove_dir_all(cache.join(records)).unwrap();
        fs::rename(saved.join(records), cache.join(records)).unwrap();
    }
    owner.refused(2, "submit copy --delete");
    assert_eq!(admin.ok("cat reel a/one"), "a/one");
}
