//! A mirror relies only on its own store and on adopted folders, and does not forget what it has there.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::common::{
    Cluster, MIB, Process, assert_same_folders, copy_folder, eventually, noise, write,
};
use crate::slow_disk::compiled;
use crate::true_copies::shell;

/// `peer-1` has two reels, which it fetched for a version that is no longer the newest.
fn show() -> Cluster {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("one/cut", MIB), ("two/cut", MIB)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    write(cluster.path("reel/notes"), "day 2");
    cluster.admin().ok("share reel --name reel --wait");
    cluster
}

fn lose_publisher(cluster: &Cluster) {
    cluster.stop("admin");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
}

#[track_caller]
fn assert_served(cluster: &Cluster, cap: &str) {
    let read = cluster.agent(1).once_available(&format!("cat {cap} one/cut"));
    assert!(read.stdout == noise("one/cut", MIB), "{}", read.stderr);
}

#[test]
fn a_mirror_that_has_published_once_still_keeps_a_copy_of_its_own() {
    let cluster = show();
    let admin = cluster.admin();
    admin.ok("owners reel --add peer-1");
    cluster.device("peer-1").ok("mirror export reel scratch");
    for folder in ["scratch", "reel"] {
        write(cluster.path(folder).join("fix"), "fix");
    }
    cluster.device("peer-1").ok("share scratch --name reel --allow-revert");
    write(cluster.path("reel/notes"), "day 3");
    admin.ok("share reel --name reel --wait --allow-revert");
    admin.ok("prune reel --keep 1");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
    let cap = cluster.grant(9);
    lose_publisher(&cluster);
    fs::remove_dir_all(cluster.path("scratch")).unwrap();
    assert_served(&cluster, &cap);
}

#[test]
fn a_mirror_whose_home_was_copied_uses_the_new_one_and_fetches_nothing() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(9));
    lose_publisher(&cluster);
    cluster.stop("peer-1");
    copy_folder(&cluster.path("homes/peer-1"), &cluster.path("homes/larger"));
    let _peer = cluster.device("larger").start("serve");
    admin.ok("mirror verify reel");
    admin.ok("prune reel --keep 1");
    admin.ok("mirror verify reel");
    fs::remove_dir_all(cluster.path("homes/peer-1")).unwrap();
    assert_served(&cluster, &cap);
}

#[test]
fn a_mirror_that_started_without_its_disk_finds_its_files_again() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(9));
    admin.ok("prune reel --keep 1");
    lose_publisher(&cluster);
    cluster.stop("peer-1");
    let (place, away) = (cluster.path("homes/peer-1/mirrors"), cluster.path("away"));
    fs::rename(&place, &away).unwrap();
    cluster.restart("peer-1");
    eventually("it fails", || (admin.json("mirror list")[0]["state"] == "failing").then_some(()));
    cluster.stop("peer-1");
    fs::remove_dir_all(&place).unwrap();
    std::os::unix::fs::symlink(away, place).unwrap();
    cluster.restart("peer-1");
    admin.ok("mirror verify reel");
    assert_served(&cluster, &cap);
}

#[test]
fn a_mirror_that_was_narrowed_and_pruned_can_be_widened_again() {
    let cluster = show();
    let (admin, cap) = (cluster.admin(), cluster.grant(9));
    admin.ok("prune reel --keep 1");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    admin.ok("mirror add reel --to peer-1 --path two");
    assert!(admin.refused(6, "prune reel --keep 1").contains("may be the last copy"));
    admin.ok("mirror add reel --to peer-1");
    assert_served(&cluster, &cap);
}

#[test]
fn a_note_of_damage_that_cannot_be_read_makes_every_file_suspect() {
    let cluster = show();
    cluster.stop("peer-1");
    rot(&cluster.object("peer-1", noise("one/cut", MIB)));
    write(cluster.path("homes/peer-1/library/shares/reel/withdrawn/emptied"), "");
    cluster.restart("peer-1");
    cluster.admin().ok("share reel --name reel --wait");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
}

#[test]
fn sharing_again_mends_a_damaged_folder_for_the_earlier_versions_too() {
    let cluster = Cluster::new();
    cluster.share(&[("one/cut", MIB), ("notes", 1)]);
    let old = cluster.grant(9);
    cluster.share(&[("notes", 2)]);
    cluster.stop("admin");
    let pack = cluster.path("homes/admin/library/shares/reel/0.folders");
    let mut bytes = fs::read(&pack).unwrap();
    let name = bytes.windows(3).position(|it| it == b"cut").unwrap();
    bytes[name] ^= 1;
    fs::write(pack, bytes).unwrap();
    cluster.restart("admin");
    cluster.admin().ok("share reel --name reel");
    cluster.admin().ok("prune reel --keep 1");
    assert_served(&cluster, &old);
}

/// Changes a file's bytes, and leaves its size and time.
fn rot(file: &std::path::Path) {
    let found = file.metadata().unwrap();
    fs::write(file, vec![0; found.len() as usize]).unwrap();
    let file = fs::File::options().write(true).open(file).unwrap();
    file.set_modified(found.modified().unwrap()).unwrap();
}

#[test]
fn sharing_a_folder_of_an_earlier_version_leaves_that_version_its_files_in_the_store() {
    let cluster = Cluster::with(1, 1);
    let (admin, other) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("one/cut", MIB)]);
    let cap = cluster.grant(9);
    admin.ok("owners reel --add peer-1");
    copy_folder(&cluster.path("reel"), &cluster.path("work"));
    other.ok("share work --name reel");
    write(cluster.path("work/one/cut"), noise("recut", MIB));
    other.ok("share work --name reel --wait");
    admin.ok("mirror verify reel");

    assert!(admin.run("share reel --name reel").stderr.contains("behind at `one/cut`"));
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    admin.ok("share reel --name reel --wait --allow-revert");
    admin.ok("mirror remove reel --to peer-1");
    assert_served(&cluster, &cap);
    admin.ok("prune reel --keep 1");
    cluster.stop("admin");
    cluster.restart("admin");
    assert_served(&cluster, &cap);
}

fn serve_without_links(cluster: &Cluster) -> Process {
    let refuses = "#include <errno.h>\nint linkat() { errno = EPERM; return -1; }";
    let mut serve = cluster.device("peer-1").command("serve");
    Process::start(serve.env("LD_PRELOAD", compiled(cluster, refuses)))
}

#[test]
fn a_mirror_leaves_alone_what_its_user_has_in_the_folder_of_a_store() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    cluster.share(&[("cut", 100)]);
    write(cluster.path("disk/reel/newest/edit"), "the user's");
    shell(&cluster, "cp -a reel/cut disk/reel/cut; ln -s $PWD/disk homes/peer-1/mirrors");
    shell(&cluster, "cp -a disk/reel before");
    admin.ok("mirror add reel --to peer-1");
    assert_eq!(cluster.path("disk/reel/cut").metadata().unwrap().nlink(), 1);
    shell(&cluster, "for top in before disk/reel; do cp -a $top/newest $top/draft; done");
    cluster.share(&[("more", 9)]);
    shell(&cluster, "mv disk/reel/countdown-objects gone");
    admin.ok("share reel --name reel --wait");
    admin.ok("prune reel --keep 1");
    admin.ok("unshare reel");
    assert_same_folders(&cluster.path("before"), &cluster.path("disk/reel"));
}

#[test]
fn a_read_while_the_disk_is_away_does_not_outlast_its_return() {
    let cluster = Cluster::with(1, 1);
    shell(&cluster, "mkdir -p disk/mirrors; ln -s ../../disk/mirrors homes/peer-1/mirrors");
    // The slate stays untouched, so the folder does not count as emptied.
    cluster.share(&[("one/cut", MIB), ("one/notes", 9), ("slate", 9)]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = cluster.grant(99);
    fs::remove_file(cluster.path("reel/one/notes")).unwrap();
    write(cluster.path("reel/one/cut"), noise("recut", MIB));
    cluster.admin().ok("share reel --name reel --wait");
    shell(&cluster, "mv disk unmounted");
    cluster.agent(1).refused(6, &format!("cat {cap} one/cut"));
    shell(&cluster, "mv unmounted disk");
    cluster.admin().ok("mirror verify reel");
    assert_served(&cluster, &cap);

    // It comes back at another place, and a file is read that is not open.
    shell(&cluster, "mv disk other; ln -sfn ../../other/mirrors homes/peer-1/mirrors");
    cluster.stop("admin");
    assert_eq!(cluster.agent(1).bytes(&format!("cat {cap} one/notes")), noise("one/notes", 9));
}

#[test]
fn a_store_that_release_0_4_pruned_down_to_its_tree_is_still_the_mirrors() {
    for line in ["share reel --name reel --wait", "unshare reel"] {
        let cluster = show();
        cluster.stop("peer-1");
        shell(&cluster, "rm -r homes/peer-1/mirrors/reel; mkdir homes/peer-1/mirrors/reel");
        shell(
            &cluster,
            "cp -a reel homes/peer-1/mirrors/reel/newest; rm -r homes/peer-1/mirrors/reel/newest/.countdown",
        );
        let before =
            cluster.path("homes/peer-1/mirrors/reel/newest/notes").metadata().unwrap().ino();
        cluster.restart("peer-1");
        cluster.admin().ok(line);
        let object = cluster.object("peer-1", "day 2").metadata().ok().map(|it| it.ino());
        assert_eq!(object, (line != "unshare reel").then_some(before));
        assert_eq!(cluster.path("homes/peer-1/mirrors/reel").exists(), object.is_some());
    }
}

#[test]
fn a_file_that_was_deleted_while_open_on_a_fuse_disk_is_not_taken_into_a_version() {
    let cluster = Cluster::with(1, 0);
    cluster.share(&[("cut", 100), (".nfs-mounts", 9)]);
    let folder = cluster.path(format!("homes/peer-1/mirrors/reel/{:064}", 0));
    let (hidden, plain) = (folder.join(".fuse_hidden0000000a00000001"), folder.join(".nfs-mounts"));
    write(&hidden, noise("cut", 100));
    write(&plain, noise(".nfs-mounts", 9));
    cluster.stop("peer-1");
    let _peer = serve_without_links(&cluster);
    cluster.admin().ok("mirror add reel --to peer-1");
    assert!(hidden.exists(), "the disk would delete it under its new name");
    assert!(!plain.exists(), "a name that only begins alike is taken");
}

#[test]
fn a_draft_of_release_0_4_is_deleted_only_where_it_cannot_be_the_users() {
    for is_linked in [false, true] {
        let cluster = Cluster::with(1, 0);
        cluster.share(&[("cut", 100)]);
        if is_linked {
            shell(&cluster, "mkdir disk; ln -s $PWD/disk homes/peer-1/mirrors");
        }
        let store = cluster.path("homes/peer-1/mirrors/reel");
        write(store.join("draft-2"), "draft");
        fs::create_dir(store.join("a".repeat(64))).unwrap();
        cluster.admin().ok("mirror add reel --to peer-1");
        assert_eq!(store.join("draft-2").exists(), is_linked);
    }
}

#[test]
fn a_mirror_that_starts_without_its_disk_refuses_reads_until_that_is_back() {
    let cluster = show();
    let cap = cluster.grant(99);
    lose_publisher(&cluster);
    cluster.stop("peer-1");
    shell(&cluster, "mkdir unmounted; mv homes/peer-1/mirrors unmounted");
    shell(&cluster, "ln -s ../../disk/mirrors homes/peer-1/mirrors");
    cluster.restart("peer-1");
    cluster.agent(1).refused(6, &format!("cat {cap} one/cut"));
    shell(&cluster, "mv unmounted disk");
    cluster.admin().ok("mirror verify reel");
    assert_served(&cluster, &cap);
}

/// `peer-1` has its store behind a link, and laid out as by release 0.4.
fn old_store_behind_a_link() -> Cluster {
    let cluster = show();
    cluster.admin().ok("prune reel --keep 1");
    cluster.stop("peer-1");
    shell(&cluster, "mv homes/peer-1/mirrors disk; ln -s $PWD/disk homes/peer-1/mirrors");
    shell(&cluster, "rm homes/peer-1/library/shares/reel/inventory");
    let root = cluster.admin().json("versions reel")[0]["version"].take();
    let old = format!(
        "cd disk/reel; cp -a ../../reel newest; rm -r newest/.countdown; cp -al newest {root}"
    );
    shell(&cluster, &format!("{old}; rm -r .countdown-store countdown-objects *.txt"));
    cluster
}

#[test]
fn a_users_folder_that_is_named_as_a_version_stays() {
    for has_newest in [false, true] {
        let cluster = Cluster::with(1, 0);
        let admin = cluster.admin();
        let own = |name: &str| {
            for top in ["disk/reel", "before"] {
                write(cluster.path(top).join(name).join("work"), "own");
            }
        };
        cluster.share(&[("cut", 100)]);
        own(&"a".repeat(64));
        own("known to me");
        shell(&cluster, "ln -s $PWD/disk homes/peer-1/mirrors");
        if has_newest {
            own("newest");
        }
        admin.ok("mirror add reel --to peer-1");
        own(&"b".repeat(64));
        cluster.share(&[("cut", 101)]);
        admin.ok("prune reel --keep 1");
        admin.ok("unshare reel");
        assert_same_folders(&cluster.path("before"), &cluster.path("disk/reel"));
        assert!(shell(&cluster, "ls disk") == "reel\n", "a copy was set aside");
    }
}

#[test]
fn a_store_of_release_0_4_behind_a_link_is_used_and_freed() {
    let cluster = old_store_behind_a_link();
    let (admin, cut) = (cluster.admin(), cluster.path("disk/reel/newest/one/cut"));
    let before = cut.metadata().unwrap().ino();
    cluster.restart("peer-1");
    cluster.share(&[("notes", 9)]);
    admin.ok("prune reel --keep 1");
    assert_eq!(cluster.object("peer-1", noise("one/cut", MIB)).metadata().unwrap().ino(), before);
    admin.ok("unshare reel");
    assert_eq!(shell(&cluster, "ls disk"), "");
}

#[test]
fn such_a_store_is_freed_though_its_disk_takes_no_mark() {
    let cluster = old_store_behind_a_link();
    let full = r#"#include <errno.h>
        #include <fcntl.h>
        #include <string.h>
        #include <sys/stat.h>
        int mkdir(const char *path, mode_t mode) {
            errno = ENOSPC;
            return strstr(path, ".countdown-store") ? -1 : mkdirat(AT_FDCWD, path, mode);
        }"#;
    let mut serve = cluster.device("peer-1").command("serve");
    let _peer = Process::start(serve.env("LD_PRELOAD", compiled(&cluster, full)));
    cluster.admin().ok("mirror verify reel");
    assert!(!cluster.path("disk/reel/.countdown-store").exists());
    cluster.admin().ok("unshare reel");
    assert_eq!(shell(&cluster, "ls disk"), "");
}

#[test]
fn a_lone_tree_behind_a_link_is_set_aside_and_the_mirror_goes_on() {
    let cluster = old_store_behind_a_link();
    shell(&cluster, "rm -r disk/reel/[0-9a-f]*; cp -a disk/reel/newest before");
    write(cluster.path("reel/notes"), "day 3");
    cluster.restart("peer-1");
    cluster.admin().ok("share reel --name reel --wait");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));
    cluster.admin().ok("unshare reel");
    shell(&cluster, "mv disk/reel/'newest set aside '* aside; rmdir disk/reel");
    assert_same_folders(&cluster.path("before"), &cluster.path("aside"));
}

#[test]
fn a_device_leaves_alone_another_mirrors_store_but_may_begin_with_a_copy_of_it() {
    let cluster = Cluster::with(2, 1);
    let admin = cluster.admin();
    shell(&cluster, "mkdir disk");
    shell(&cluster, "for it in admin peer-1 peer-2; do ln -s $PWD/disk homes/$it/mirrors; done");
    cluster.share(&[("one/cut", MIB), ("two/cut", MIB)]);
    admin.ok("mirror add reel --to peer-1");
    cluster.share(&[("notes", 9)]);
    admin.ok("prune reel --keep 1");
    let refusal = admin.refused(6, "mirror add reel --to peer-2 --path two");
    assert!(refusal.contains("another device's"), "{refusal}");
    assert_same_folders(&cluster.path("reel"), &cluster.export("peer-1", "reel"));

    let cap = cluster.grant(9);
    lose_publisher(&cluster);
    shell(&cluster, "rm homes/peer-2/mirrors; cp -a disk homes/peer-2/mirrors");
    admin.ok("mirror add reel --to peer-2");
    cluster.stop("peer-1");
    assert_served(&cluster, &cap);
}

#[test]
fn a_store_whose_inodes_have_changed_is_its_keepers_until_the_mark_is_deleted() {
    let cluster = Cluster::with(2, 1);
    let admin = cluster.admin();
    shell(&cluster, "mkdir disk; for it in 1 2; do ln -s $PWD/disk homes/peer-$it/mirrors; done");
    cluster.share(&[("one/cut", MIB), ("two/cut", MIB)]);
    admin.ok("mirror add reel --to peer-1");
    cluster.stop("peer-1");
    // As when exFAT is mounted again.
    shell(&cluster, "mv disk before; cp -a before disk");
    let refusal = admin.refused(6, "mirror add reel --to peer-2");
    assert!(refusal.contains("another device's") && refusal.contains("store/of-"), "{refusal}");
    cluster.restart("peer-1");
    admin.ok("mirror verify reel --on peer-1");

    let cap = cluster.grant(9);
    lose_publisher(&cluster);
    shell(&cluster, "cp -a disk copy; rm copy/reel/.countdown-store/of-*");
    shell(&cluster, "ln -sfn $PWD/copy homes/peer-2/mirrors");
    admin.ok("mirror add reel --to peer-2");
    cluster.stop("peer-1");
    assert_served(&cluster, &cap);
}

#[test]
fn a_version_stops_counting_once_its_adopted_file_has_made_way_for_the_next() {
    for length in [100, 101] {
        let cluster = Cluster::with(1, 1);
        let admin = cluster.admin();
        cluster.share(&[("cut", 100), ("notes", 9)]);
        copy_folder(&cluster.path("reel"), &cluster.path("adopted"));
        cluster.device("peer-1").ok("mirror adopt reel adopted");
        admin.ok("mirror add reel --to peer-1");
        write(cluster.path("reel/more"), "more");
        admin.ok("share reel --name reel --wait");
        assert_eq!(admin.json("versions reel")[1]["mirrors"], 1);

        for top in ["reel", "adopted"] {
            write(cluster.path(top).join("cut"), noise("recut", length));
        }
        admin.ok("share reel --name reel --wait");
        let versions = admin.json("versions reel");
        assert_eq!([&versions[1]["mirrors"], &versions[2]["mirrors"]], [0, 0]);
        assert_ne!(admin.run("grant reel --to agent-1 --reads 9 --version 2").code, 0);
    }
}

#[test]
fn a_folder_that_a_link_leads_to_takes_one_share_and_outlasts_it() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    shell(&cluster, "mkdir disk homes/peer-1/mirrors");
    shell(&cluster, "for it in reel other; do ln -s $PWD/disk homes/peer-1/mirrors/$it; done");
    cluster.share(&[("cut", 100)]);
    write(cluster.path("other/cut"), "other");
    admin.ok("share other --name other");
    admin.ok("mirror add reel --to peer-1");
    assert!(admin.refused(6, "mirror add other --to peer-1").contains("another share's"));
    admin.ok("unshare reel");
    admin.ok("mirror add other --to peer-1");
    assert_same_folders(&cluster.path("other"), &cluster.export("peer-1", "other"));
}

#[test]
fn a_mirror_copies_what_it_lacks_from_a_folder_that_may_not_be_its_own() {
    let cluster = Cluster::with(1, 0);
    cluster.share(&[("cut", 100)]);
    cluster.stop("admin");
    let file = cluster.path("disk/reel").join("a".repeat(64)).join("cut");
    write(&file, noise("cut", 100));
    shell(&cluster, "ln -s $PWD/disk homes/peer-1/mirrors; mv reel/cut away");
    cluster.restart("admin");
    cluster.admin().ok("mirror add reel --to peer-1");
    assert_eq!(fs::read(cluster.export("peer-1", "reel").join("cut")).unwrap(), noise("cut", 100));
    assert_eq!(file.metadata().unwrap().nlink(), 1);
}

#[test]
fn an_export_publishes_its_own_changes_and_undoes_no_later_work() {
    let cluster = Cluster::with(1, 0);
    let (admin, server) = (cluster.admin(), cluster.device("peer-1"));
    cluster.share(&[("a/cut", 10), ("a/old/deep/take", 11), ("b/notes", 12), ("b/spare", 13)]);
    admin.ok("mirror add reel --to peer-1");
    admin.ok("owners reel --add peer-1");
    // The mirror looks only at `a` for this one.
    shell(&cluster, "rm -r reel/a/old; echo second > reel/a/cut");
    admin.ok("share reel --name reel --wait");
    server.ok("mirror export reel work");
    shell(&cluster, "mkdir -p reel/a/old/deep; echo again > reel/a/old/deep/take");
    shell(&cluster, "echo third > reel/a/cut");
    admin.ok("share reel --name reel --wait");

    shell(&cluster, "echo mine > work/b/notes; rm work/b/spare");
    server.ok("share work --name reel --wait");
    shell(&cluster, "cp -a work/b/notes reel/b/notes; rm reel/b/spare");
    assert_same_folders(&cluster.path("reel"), &cluster.export("admin", "reel"));
}
