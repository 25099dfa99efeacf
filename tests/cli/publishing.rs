//! What `share` will and will not make the newest version.

mod accents;
mod held_files;
mod locked_records;
mod ordinary_work;
mod putting_back;

use std::fs;

use crate::common::{Cluster, Process, eventually, noise, skip, write};
use crate::true_copies::shell;

#[test]
fn a_folder_whose_disk_is_gone_is_not_published_and_the_last_version_is_served_as_it_was() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 10), ("b", 10)]);
    let admin = cluster.admin();
    let before = admin.json("share reel --name reel");

    fs::rename(cluster.path("reel"), cluster.path("unmounted")).unwrap();
    fs::create_dir(cluster.path("reel")).unwrap();
    let refusal = admin.refused(2, "share reel --name reel");
    assert!(refusal.contains("is new to the share") && refusal.contains("its disk"), "{refusal}");

    fs::rename(cluster.path("unmounted"), cluster.path("reel")).unwrap();
    let cap = cluster.grant(10);
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} a")), noise("a", 10));
    assert_eq!(admin.json("share reel --name reel"), before, "nothing is hashed again");
}

#[test]
fn losing_over_half_of_the_files_needs_allow_shrink() {
    let cluster = Cluster::new();
    cluster.share(&["a", "b", "c", "d", "e", "f"].map(|name| (name, 10)));
    let admin = cluster.admin();
    let remove = |name| fs::remove_file(cluster.path("reel").join(name)).unwrap();

    ["d", "e", "f"].into_iter().for_each(remove);
    assert_eq!(admin.json("share reel --name reel")["files"], 3, "exactly half");
    ["b", "c"].into_iter().for_each(remove);
    admin.refused(2, "share reel --name reel");
    assert_eq!(admin.json("share reel --name reel --allow-shrink")["files"], 1);
    remove("a");
    admin.refused(2, "share reel --name reel");
    assert_eq!(admin.json("share reel --name reel --allow-shrink")["files"], 0);
}

#[test]
fn losing_over_half_a_shot_at_a_time_needs_allow_shrink_once() {
    let cluster = Cluster::new();
    cluster.share(&["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"].map(|name| (name, 10)));
    let share_without = |shot: u8| {
        fs::remove_file(cluster.path(format!("reel/{shot}"))).unwrap();
        cluster.admin().run("share reel --name reel")
    };
    assert_eq!([0, 1, 2, 3, 4].map(|shot| share_without(shot).code), [0; 5]);
    let refused = share_without(5);
    assert!(refused.code == 2 && refused.stderr.contains("version has 10"), "{refused:?}");
    cluster.admin().ok("share reel --name reel --allow-shrink");
    assert_eq!([6, 7, 8].map(|shot| share_without(shot).code), [0, 0, 2]);
}

#[test]
fn losing_over_half_of_the_bytes_needs_allow_shrink_unless_their_files_are_still_there() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 10), ("b", 10), ("plates/large", 9000)]);
    let admin = cluster.admin();
    fs::rename(cluster.path("reel/plates"), cluster.path("unmounted")).unwrap();
    fs::create_dir(cluster.path("reel/plates")).unwrap();
    write(cluster.path("reel/new"), "as many files as before");
    let refusal = admin.refused(2, "share reel --name reel");
    assert!(refusal.contains("KiB") && refusal.contains("--allow-shrink"), "{refusal}");

    fs::rename(cluster.path("unmounted"), cluster.path("reel/renamed")).unwrap();
    admin.ok("share reel --name reel");
    write(cluster.path("reel/renamed/large"), "edited");
    admin.ok("share reel --name reel");
}

#[test]
fn root_stores_nothing_in_another_users_home() {
    let cluster = Cluster::new();
    cluster.share(&[("a", 10)]);
    let (admin, nobody) = (cluster.admin(), 65534);
    if std::os::unix::fs::chown(admin.home.join("device.key"), Some(nobody), None).is_err() {
        return skip("root");
    }
    write(cluster.path("reel/b"), "new");
    let stored = || fs::read_dir(admin.home.join("library/bound")).unwrap().count();
    let before = stored();
    for line in ["share reel --name reel --wait", "mirror adopt reel reel", "status"] {
        let refusal = admin.refused(2, line);
        assert!(refusal.contains("sudo -u '#65534'"), "{refusal}");
    }
    assert_eq!(stored(), before);
}

#[test]
fn a_new_share_may_start_empty_and_says_so() {
    let cluster = Cluster::new();
    fs::create_dir(cluster.path("reel")).unwrap();
    let ran = cluster.admin().run("share reel --name reel");
    assert!(ran.code == 0 && ran.stderr.contains("holds no file"), "{ran:?}");
}

#[test]
fn files_that_are_skipped_are_not_lost() {
    let cluster = Cluster::new();
    cluster.share(&["a", "b", "c"].map(|name| (name, 10)));
    let _writers = ["reel/a", "reel/b"].map(|path| fs::File::create(cluster.path(path)).unwrap());
    let line = "share reel --name reel --skip-unshareable";
    assert_eq!(cluster.admin().json(line)["files"], 3);
    assert_eq!(cluster.admin().json(&format!("{line} --allow-shrink"))["files"], 3);
}

#[test]
fn the_losses_of_several_owners_add_up() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&["0", "1", "2", "3", "4", "5", "6", "7", "8", "9"].map(|name| (name, 10)));
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    admin.ok("owners reel --add peer-1");
    shell(&cluster, "rm reel/[0-3]");
    admin.ok("share reel --name reel");
    other.ok("share reel --name reel");
    shell(&cluster, "rm reel/[45]");
    assert!(other.refused(2, "share reel --name reel").contains("version has 10"));
}

#[test]
fn a_share_that_waits_for_another_says_so() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 9)]);
    let turn = fs::File::create(cluster.path("homes/admin/publishing-reel.lock")).unwrap();
    turn.lock().unwrap();
    let told = fs::File::create(cluster.path("told")).unwrap();
    let mut share = Process::spawn(cluster.admin().command("share reel --name reel").stderr(told));
    eventually("it says why it waits", || {
        let told = fs::read_to_string(cluster.path("told")).unwrap();
        told.contains("another `share`").then_some(())
    });
    turn.unlock().unwrap();
    assert_eq!(eventually("it ends", || share.exit_code()), 0);
}
