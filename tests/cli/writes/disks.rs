//! Disks inside a folder. A [`Disk`] is mounted for its own commands, and is missing for all others.

use std::fs;

use super::{grant, published, put, receiving};
use crate::common::{BINARY, Cluster, Process, Ran, copy_folder, skip, write};
use crate::full_disk::Disk;

const SHARE: &str = "share reel --name reel";

/// `reel` has so many plates that the loss of its renders is no shrinking.
fn with_plates(peers: usize) -> Cluster {
    let cluster = receiving(peers);
    (0..9).for_each(|at| write(cluster.path(format!("reel/plates/{at}")), format!("plate {at}")));
    cluster.admin().ok(SHARE);
    cluster
}

#[track_caller]
fn ok(disk: &Disk, device: &str, line: &str) {
    let ran = disk.run(device, line);
    assert_eq!(ran.code, 0, "`{line}`: {}", ran.stderr);
}

fn shared_render_disk(cluster: &Cluster) -> Disk<'_> {
    let disk = Disk::mount(cluster, "reel/renders");
    ["a", "b", "c"].iter().for_each(|name| write(disk.outside.join(name), name));
    ok(&disk, "admin", SHARE);
    disk
}

#[test]
fn nothing_but_allow_shrink_makes_a_folder_forget_its_disk() {
    let cluster = with_plates(0);
    let (_disk, admin, cap) =
        (shared_render_disk(&cluster), cluster.admin(), grant(&cluster, "99"));
    let assert_is_missed = |after: &str| {
        assert!(admin.refused(2, SHARE).contains("a disk was mounted"), "after {after}");
        assert_eq!(put(&cluster, &cap, "x", "renders/new").code, 6, "after {after}");
    };
    ["d", "e", "f"].iter().for_each(|name| write(cluster.path("job/renders").join(name), name));
    admin.ok("share job --name reel --path renders");
    assert_is_missed("another folder's share");
    admin.ok("share reel --name reel --path plates --allow-shrink");
    assert_is_missed("--allow-shrink for another path");
    admin.refused(3, "share reel --name reel --path renders --path nothing --allow-shrink");
    assert_is_missed("a refused --allow-shrink");
    ["a", "b"].iter().for_each(|name| write(cluster.path("reel/renders").join(name), "again"));
    assert_is_missed("a render into the mount point");

    admin.ok(&format!("{SHARE} --allow-shrink"));
    assert_eq!(published(&cluster, "renders/c"), None);
    assert_eq!(put(&cluster, &cap, "x", "renders/new").code, 0);
}

#[test]
fn a_disk_is_missed_by_another_device_a_copy_and_a_folder_that_lost_its_record() {
    let cluster = with_plates(1);
    let (disk, admin) = (shared_render_disk(&cluster), cluster.admin());
    admin.ok("owners reel --add peer-1");
    cluster.device("peer-1").refused(2, SHARE);
    copy_folder(&cluster.path("reel"), &cluster.path("copy"));
    admin.refused(2, "share copy --name reel");
    fs::remove_dir_all(cluster.path("reel/.countdown")).unwrap();
    admin.refused(2, SHARE);

    // A copy that has the disk's files needs no disk.
    copy_folder(&disk.outside.join("."), &cluster.path("copy/renders"));
    fs::remove_file(cluster.path("copy/renders/c")).unwrap();
    admin.ok("share copy --name reel");
    admin.ok("receive reel --folder copy");
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "x", "renders/new").code, 0);
    assert_eq!(published(&cluster, "renders/c"), None);
}

#[test]
fn get_records_the_disks_that_it_fills() {
    let cluster = with_plates(1);
    cluster.share(&[("renders/a", 1), ("renders/b", 1)]);
    cluster.admin().ok("owners reel --add peer-1");
    let reads = cluster.admin().ok("grant reel --to peer-1 --reads 99");
    let disk = Disk::mount(&cluster, "copy/renders");
    ok(&disk, "peer-1", &format!("get {reads} copy"));
    cluster.device("peer-1").refused(2, "share copy --name reel");
    fs::remove_file(disk.outside.join("a")).unwrap();
    ok(&disk, "peer-1", "share copy --name reel");
}

#[test]
fn an_empty_disk_that_share_or_receive_saw_takes_no_delivery_while_it_is_away() {
    for sighting in [SHARE, "receive reel"] {
        let cluster = receiving(0);
        let cap = grant(&cluster, "99");
        ok(&Disk::mount(&cluster, "reel/renders"), "admin", sighting);
        let scratch = Disk::mount(&cluster, "job/out");
        write(scratch.outside.join("f"), "f");
        ok(&scratch, "admin", "share job --name reel --path out");
        cluster.admin().ok(SHARE);
        assert_eq!(put(&cluster, &cap, "x", "renders/f").code, 6, "after {sighting}");
        assert_eq!(put(&cluster, &cap, "x", "out/g").code, 0, "that disk is another folder's");
    }
}

#[test]
fn a_disk_that_gets_its_files_after_it_was_first_seen_is_missed() {
    let cluster = with_plates(0);
    cluster.share(&[("renders/a", 9)]);
    fs::rename(cluster.path("reel/renders/a"), cluster.path("a")).unwrap();
    let disk = Disk::mount(&cluster, "reel/renders");
    ok(&disk, "admin", "receive reel");
    fs::copy(cluster.path("a"), disk.outside.join("a")).unwrap();
    ok(&disk, "admin", "receive reel");
    assert!(cluster.admin().refused(2, SHARE).contains("a disk was mounted"));
}

#[test]
fn a_delivery_that_a_new_disk_hides_is_not_deleted() {
    let cluster = with_plates(0);
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "frame", "renders/f").code, 0);
    let disk = Disk::mount(&cluster, "reel/renders");
    for _ in 0..2 {
        let ran = disk.run("admin", SHARE);
        assert!(ran.code == 2 && ran.stderr.contains("hides files"), "{ran:?}");
        ok(&disk, "admin", "receive reel");
    }
    write(disk.outside.join("f"), "frame");
    ok(&disk, "admin", SHARE);
}

#[test]
fn a_folder_that_no_rename_enters_takes_a_take_and_its_retake() {
    let cluster = Cluster::with(0, 1);
    cluster.stop("admin");
    // `sh1/renders` is an XFS project. The disk goes with the namespace of the receiver.
    let prepare = "truncate -s 320M image && mkfs.xfs -q image && mkdir reel && mount -o loop image reel && \
                   mkdir -p reel/sh1/renders && xfs_io -c 'chproj 7' -c 'chattr +P' reel/sh1/renders";
    let alone = |script: &str| {
        let mut command = cluster.command("unshare");
        command.args(["--mount", "sh", "-c", &format!("PATH=$PATH:/usr/sbin; {script}"), BINARY]);
        command
    };
    if Ran::of(&mut alone(&format!("{prepare} && umount reel")), "").code != 0 {
        return skip("root, loop devices and xfsprogs");
    }
    let serve = "mount -o loop image reel && exec $0 --home homes/admin serve";
    let serve = Process::start(&mut alone(serve));
    let top = format!("/proc/{}/cwd", serve.pid());
    let beside = |line: &str| {
        let mut command = cluster.command("nsenter");
        command.args([
            "--mount",
            "--wd",
            "--target",
            &serve.pid().to_string(),
            BINARY,
            "--home",
            "homes/admin",
        ]);
        let ran = Ran::of(command.args(line.split(' ')), "");
        assert_eq!(ran.code, 0, "{line}: {}", ran.stderr);
    };
    [SHARE, "receive reel"].into_iter().for_each(beside);
    let cap = grant(&cluster, "5");
    for text in ["one", "two"] {
        let ran = put(&cluster, &cap, text, "sh1/renders/v1/f");
        assert_eq!(ran.code, 0, "{}", ran.stderr);
        assert_eq!(published(&cluster, "sh1/renders/v1/f").unwrap(), text.as_bytes());
    }
    beside(SHARE);
    assert_eq!(cluster.admin().json("shares")[0]["files"], 1);
    let names = |folder| fs::read_dir(format!("{top}/reel/{folder}")).unwrap().count();
    assert_eq!(["sh1", "sh1/renders", "sh1/renders/v1"].map(names), [1, 1, 2]);
}
