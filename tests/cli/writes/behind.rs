//! Deliveries to a folder that a `revert` or another owner has left behind.

use std::fs::File;
use std::os::unix::fs::symlink;

use super::*;

/// `peer-1` is a mirror. A job has delivered the bad take `out/f` over a good one, and has added `out/new`.
/// Both are reverted. Gives the job's capability.
fn reverted() -> (Cluster, String) {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = grant(&cluster, "999 --overwrite");
    assert_eq!(put(&cluster, &cap, "good", "out/f --wait").code, 0);
    assert_eq!(take(&cluster, &cap, "bad", "--wait").code, 0);
    cluster.admin().ok("revert reel --to 2 --delete");
    (cluster, cap)
}

fn take(cluster: &Cluster, cap: &str, text: &str, options: &str) -> Ran {
    ["take/f", "take/new"].into_iter().for_each(|it| write(cluster.path(it), text));
    cluster.agent(1).run(format!("put {cap} take --path out {options}").trim_end())
}

fn text(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.path(path)).unwrap()
}

/// The receiver's folder has nothing to publish, and lacks nothing.
#[track_caller]
fn assert_current(cluster: &Cluster) {
    // Those of refused deliveries wait for a repeat.
    kept(&cluster.path("reel"), "staged").keys().for_each(|it| fs::remove_file(it).unwrap());
    let ran = cluster.admin().run("share reel --name reel --dry-run --json");
    let told: serde_json::Value = serde_json::from_slice(&ran.stdout).unwrap();
    assert!(told["changes"] == serde_json::json!([]) && !ran.stderr.contains("behind"), "{ran:?}");
    cluster
        .agent(2)
        .ok(&format!("get {} fresh", cluster.admin().ok("grant reel --to agent-2 --reads 99")));
    assert_same_folders(&cluster.path("reel"), &cluster.path("fresh"));
}

#[test]
fn a_retake_follows_a_revert_and_the_bad_take_comes_back_only_if_asked() {
    let (cluster, cap) = reverted();
    for (text, options, advice) in
        [("better", "", "put --replace"), ("bad", "--replace", "--allow-revert")]
    {
        let ran = take(&cluster, &cap, text, options);
        assert!(ran.code == 2 && ran.stderr.contains(advice), "{ran:?}");
    }
    let ran = put(&cluster, &cap, "bad", "out/new");
    assert!(ran.code == 2 && ran.stderr.contains("--allow-revert"), "{ran:?}");
    assert_eq!(
        [published(&cluster, "out/f"), published(&cluster, "out/new")],
        [Some(b"good".into()), None]
    );

    let ran = take(&cluster, &cap, "better", "--replace");
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!([text(&cluster, "reel/out/f"), text(&cluster, "reel/out/new")], ["better"; 2]);
    assert_current(&cluster);
    assert_eq!(take(&cluster, &cap, "best", "--wait").code, 0, "they are its own again");

    cluster.admin().ok("revert reel --to 2 --delete");
    let ran = take(&cluster, &cap, "best", "--replace --allow-revert");
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(published(&cluster, "out/new").unwrap(), b"best");
}

#[test]
fn a_name_that_a_revert_has_freed_needs_no_right_to_overwrite() {
    let (cluster, _) = reverted();
    let other = grant(&cluster, "99");
    assert_eq!(put(&cluster, &other, "other", "out/f --replace").code, 2);
    assert_eq!(put(&cluster, &other, "other", "out/new/below").code, 0);
    assert_eq!(text(&cluster, "reel/out/new/below"), "other");
    let kept = kept(&cluster.path("reel"), "replaced").into_keys();
    let mut kept = Vec::from_iter(kept.map(|it| fs::read_to_string(it).unwrap()));
    kept.sort();
    assert_eq!(kept, ["bad", "good"]);
}

#[test]
fn a_reverted_frame_is_not_named_as_left_and_hides_no_other_from_a_trim() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let [first, second] = [(); 2].map(|()| grant(&cluster, "99"));
    for frame in [1, 9, 2, 3, 4, 5, 6, 7, 8] {
        let cap = if frame == 1 { &second } else { &first };
        assert_eq!(put(&cluster, cap, "bad", &format!("r/f.000{frame}.exr --wait")).code, 0);
    }
    cluster.admin().ok("revert reel --to 3 --delete");
    write(cluster.path("take/f.0001.exr"), "good");
    let trim = format!("put {second} take --path r --trim r/f.####.exr");
    assert!(cluster.agent(1).refused(2, &trim).contains("f.0009.exr"));

    cluster.admin().ok("revert reel --to 2 --delete");
    let strong = grant(&cluster, "99 --overwrite");
    let ran = cluster.agent(1).run(&format!("put {strong} take --path r --replace"));
    assert!(ran.code == 0 && ran.stderr.is_empty(), "{ran:?}");
}

#[test]
fn the_owners_work_on_a_reverted_file_stays() {
    let (cluster, cap) = reverted();
    let refuse = |path: &str| {
        let ran = put(&cluster, &cap, "retake", &format!("{path} --replace --allow-revert"));
        assert_eq!(ran.code, 2, "{ran:?}");
    };
    for path in ["out/f", "out/new"] {
        let place = cluster.path("reel").join(path);
        write(&place, "fix");
        refuse(path);
        refuse(&format!("{path}/below"));
        assert_eq!(fs::read(&place).unwrap(), b"fix");
        write(&place, "bad");
    }
    let open = File::options().append(true).open(cluster.path("reel/out/new")).unwrap();
    refuse("out/new/below");
    drop(open);
    assert_eq!(take(&cluster, &cap, "retake", "--replace").code, 0);
    assert_current(&cluster);
}

/// `peer-1` is a second owner, with the copy `lap`.
fn with_a_second_owner() -> Cluster {
    let cluster = receiving(1);
    symlink("plate", cluster.path("reel/link")).unwrap();
    cluster.share(&[("a/deep/f", 5), ("b/f", 5), ("c/f", 5), ("file", 5), ("x", 99), ("y", 99)]);
    cluster.share(&[("1", 5), ("2", 5), ("3", 5), ("4", 5), ("5", 5)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.device("peer-1").ok("get reel lap --delete");
    cluster
}

#[test]
fn what_another_owner_has_deleted_gives_way_to_any_kind() {
    let cluster = with_a_second_owner();
    ["a", "b", "c"].iter().for_each(|it| fs::remove_dir_all(cluster.path("lap").join(it)).unwrap());
    ["link", "file"].iter().for_each(|it| fs::remove_file(cluster.path("lap").join(it)).unwrap());
    write(cluster.path("lap/file/theirs"), "theirs");
    cluster.device("peer-1").ok("share lap --name reel --delete");
    let ana = cluster.agent(1);
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    ana.ok("get reel ana --delete");
    for path in ["a", "c/hers", "link", "file/theirs"] {
        write(cluster.path("ana").join(path), "hers");
    }
    fs::create_dir(cluster.path("ana/b")).unwrap();

    write(cluster.path("reel/a/deep/draft"), "unshared");
    ana.refused(2, "submit ana");
    assert_eq!(text(&cluster, "reel/a/deep/draft"), "unshared");
    fs::remove_file(cluster.path("reel/a/deep/draft")).unwrap();
    ana.ok("submit ana");
    fs::remove_dir_all(cluster.path("ana/c")).unwrap();
    ana.ok("submit ana --delete");
    assert_current(&cluster);
    assert_same_folders(&cluster.path("ana"), &cluster.path("reel"));
}

/// The file is staged already, so only the commit finds out that its folder must be paid for.
#[test]
fn a_refused_edit_in_another_owners_new_folder_can_be_sent_again() {
    let (cluster, edit) = (with_a_second_owner(), "plates/take/f");
    write(cluster.path("lap").join(edit), "theirs");
    cluster.device("peer-1").ok("share lap --name reel");
    let ana = cluster.agent(1);
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    ana.ok("get reel ana --delete");
    write(cluster.path("reel/x"), "the owner's");
    cluster.admin().ok("share reel --name reel");
    [edit, "x"].iter().for_each(|it| write(cluster.path("ana").join(it), "hers"));

    ana.refused(2, "submit ana");
    assert_eq!(kept(&cluster.path("reel"), "staged").len(), 1);
    ana.ok("submit ana/plates");
    assert_eq!(text(&cluster, &format!("reel/{edit}")), "hers");
}

#[test]
fn a_deletion_in_another_owners_new_folder_leaves_that_folder_shared() {
    let cluster = with_a_second_owner();
    for path in ["emptied/deep/f", "above/gone/f", "gone/deep/f", "replaced/f"] {
        write(cluster.path("lap").join(path), path);
    }
    cluster.device("peer-1").ok("share lap --name reel");
    let (ana, at) = (cluster.agent(1), |path| cluster.path("ana").join(path));
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    ana.ok("get reel ana --delete");
    fs::remove_file(at("emptied/deep/f")).unwrap();
    for folder in ["above/gone", "gone", "replaced"] {
        fs::remove_dir_all(at(folder)).unwrap();
    }
    write(at("replaced"), "hers");

    ana.ok("submit ana --delete");
    assert_current(&cluster);
    assert_same_folders(&cluster.path("ana"), &cluster.path("reel"));
    fs::remove_dir(at("emptied/deep")).unwrap();
    write(at("emptied/deep"), "hers");
    ana.ok("submit ana --delete");
    assert_eq!(text(&cluster, "reel/emptied/deep"), "hers");
}

#[test]
fn a_file_that_has_left_by_an_exclude_is_not_taken_for_deleted() {
    let cluster = with_a_second_owner();
    let laptop = cluster.device("peer-1");
    laptop.ok("share lap --name reel --exclude f");
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    cluster.agent(1).ok("get reel ana --delete");
    fs::remove_dir(cluster.path("ana/b")).unwrap();
    write(cluster.path("ana/b"), "hers");
    cluster.agent(1).refused(2, "submit ana --delete");
    assert_eq!(fs::read(cluster.path("reel/b/f")).unwrap(), noise("b/f", 5));
}

#[test]
fn the_advice_to_a_folder_that_is_behind_works() {
    let (cluster, _) = reverted();
    let admin = cluster.admin();
    let told = admin.run("share reel --name reel").stderr;
    assert!(told.contains("`out/f`, `out/new`") && told.contains("move away"), "{told}");
    for name in ["f", "new"] {
        fs::rename(cluster.path("reel/out").join(name), cluster.path(name)).unwrap();
    }
    admin.ok("get reel reel --delete");
    assert_current(&cluster);
}
