//! Disks that really fill up: each is a small tmpfs in a user namespace.

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use crate::common::{
    BINARY, Cluster, MIB, Process, Ran, Sandbox, assert_same_folders, copy_folder, eventually,
    write,
};

#[test]
fn get_empties_no_disk_that_is_mounted_in_its_destination() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(10);
    // An extra folder of the user's is no fault. One that has a file's name is.
    let cases = [("swept", "extra", "--delete", 0), ("replaced", "f", "--replace", 2)];
    for (copy, folder, option, code) in cases {
        fs::create_dir_all(cluster.path(copy).join(folder)).unwrap();
        let disk = Disk::mount(&cluster, &format!("{copy}/{folder}/disk"));
        fs::write(disk.outside.join("work"), "mine").unwrap();
        let ran = Ran::of(&mut disk.command("agent-1", &format!("get {cap} {copy} {option}")), "");
        assert_eq!(ran.code, code, "{}", ran.stderr);
        assert_eq!(fs::read(disk.outside.join("work")).unwrap(), b"mine");
    }
}

#[test]
fn a_receiver_with_a_full_disk_says_so_stops_spending_and_resumes_for_no_extra_unit() {
    let cluster = Cluster::new();
    let names: Vec<String> = (0..20).map(|number| format!("{number}.exr")).collect();
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 2 * MIB))));
    let (cap, disk) = (cluster.grant(1 + 40), Disk::mount(&cluster, "disk"));
    let get = || Ran::of(&mut disk.command("agent-1", &format!("get {cap} disk/out")), "");
    disk.leave(9 * MIB as u64);
    let full = get();
    assert!(full.code == 1 && full.stderr.contains("the disk is full"), "{full:?}");
    assert!(cluster.agent(1).settled(&cap)["served"].as_u64().unwrap() <= 1 + 8);

    disk.empty();
    assert_eq!(get().code, 0);
    assert_same_folders(&cluster.path("reel"), &disk.outside.join("out"));
}

#[test]
fn a_grantor_with_a_full_disk_says_so_acknowledges_nothing_and_carries_on_with_room() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (cap, admin, agent) = (cluster.grant(100), cluster.admin(), cluster.agent(1));
    let disk = Disk::mount(&cluster, "homes/small");
    cluster.stop("grantor-1");
    copy_folder(&cluster.path("homes/grantor-1/."), &disk.outside);
    let _grantor = Process::start(&mut disk.command("small", "grantor run"));
    let parent = admin.ok("grant reel --to admin --reads 2000 --leaves 2000");
    write(cluster.path("paths"), String::from_iter((0..2000).map(|n| format!("{n:0100}\n"))));
    let grant = &format!("delegate {parent} --to agent-2 --reads 1 --paths-from paths");
    cluster.kill("grantor-2");
    assert_eq!(admin.once_available(grant).code, 0);

    // The log has room set aside, which entries of 200 KB soon use up.
    disk.leave(0);
    let mut acknowledged = Vec::new();
    while let ran = admin.run(grant)
        && ran.code != 6
    {
        assert!(ran.code == 0 && acknowledged.len() < 1000, "{ran:?}");
        acknowledged.push(String::from_utf8(ran.stdout).unwrap());
    }
    agent.refused(6, &format!("cat {cap} f"));
    eventually("status names the cause", || {
        String::from_utf8(admin.run("status").stdout).unwrap().contains("No space").then_some(())
    });

    disk.empty();
    assert_eq!(agent.once_available(&format!("cat {cap} f")).code, 0);
    // Now the grantor that was full is the only one that can know of those grants.
    cluster.kill("grantor-3");
    cluster.restart("grantor-2");
    let held = String::from_utf8(cluster.agent(2).once_available("caps").stdout).unwrap();
    assert!(acknowledged.iter().all(|id| held.contains(id.trim())));
}

#[test]
fn a_whole_mirror_passes_its_checks_on_a_disk_that_is_full_to_the_last_block() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/cut", 2 * MIB), ("notes", 9)]);
    let (admin, disk) = (cluster.admin(), Disk::mount(&cluster, "homes/small"));
    cluster.stop("peer-1");
    copy_folder(&cluster.path("homes/peer-1/."), &disk.outside);
    let peer = Process::start(&mut disk.command("small", "serve"));
    admin.ok("mirror add reel --to peer-1");
    // It may yet give back the blocks of records that it has replaced.
    drop(peer);
    disk.leave(0);
    let _peer = Process::start(&mut disk.command("small", "serve"));
    admin.ok("mirror verify reel");
    admin.ok("share reel --name reel --wait");
    write(cluster.path("reel/notes"), "more");
    assert!(admin.refused(6, "share reel --name reel").contains("No space"));
}

#[test]
fn a_mirror_with_a_full_disk_is_listed_as_failing_and_catches_up_by_itself() {
    let cluster = Cluster::with(1, 1);
    let names: Vec<String> = (0..10).map(|number| format!("{number}.exr")).collect();
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 2 * MIB))));
    let (admin, disk) = (cluster.admin(), Disk::mount(&cluster, "homes/small"));
    cluster.stop("peer-1");
    copy_folder(&cluster.path("homes/peer-1/."), &disk.outside);
    let _peer = Process::start(&mut disk.command("small", "serve"));
    disk.leave(9 * MIB as u64);

    let refusal = admin.refused(6, "mirror add reel --to peer-1");
    assert!(refusal.contains("disk is full") || refusal.contains("No space"), "{refusal}");
    let row = eventually("the mirror is listed as failing", || {
        Some(admin.json("mirror list")[0].take()).filter(|row| row["state"] == "failing")
    });
    assert!(row["missing_files"].as_u64().unwrap() >= 6 && row["reason"].is_string(), "{row}");
    // However its capability ends, the mirror does not give up.
    let held = Ran::of(&mut disk.command("small", "caps --json"), "");
    let held: serde_json::Value = serde_json::from_slice(&held.stdout).unwrap();
    admin.ok(&format!("revoke {}", held[0]["id"].as_str().unwrap()));

    disk.empty();
    cluster.await_copies();
    let cap = cluster.grant(100);
    cluster.stop("admin");
    cluster.agent(1).ok(&format!("get {cap} out"));
    assert_same_folders(&cluster.path("reel"), &cluster.path("out"));
}

#[test]
fn prune_makes_room_on_a_mirror_that_cannot_hold_two_versions() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, _peer)) = (cluster.admin(), small_mirror(&cluster));
    disk.leave(9 * MIB as u64);
    cluster.share(&[("shot", 21 * MIB)]);
    admin.ok("prune reel --keep 1");
    assert_same_folders(&cluster.path("reel"), &exported(&cluster, &disk, ""));
}

#[test]
fn a_full_mirror_keeps_the_only_whole_version_for_a_publisher_that_has_lost_its_files() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, peer)) = (cluster.admin(), small_mirror(&cluster));
    drop(peer);
    disk.leave(9 * MIB as u64);
    cluster.share_unmirrored(&[("shot", 21 * MIB)]);
    admin.refused(6, "prune reel --keep 1");
    fs::remove_dir_all(cluster.path("reel")).unwrap();
    let _peer = Process::start(&mut disk.command("small", "serve"));
    eventually("the mirror has tried", || {
        (admin.json("mirror list")[0]["state"] == "failing").then_some(())
    });
    let kept = fs::read(exported(&cluster, &disk, "--earlier-takes").join("shot")).unwrap();
    assert!(kept == crate::common::noise("shot", 20 * MIB));
}

#[test]
fn a_full_mirror_gives_up_its_copy_only_for_a_version_that_can_fit() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, _peer)) = (cluster.admin(), small_mirror(&cluster));
    let shot = || fs::read(exported(&cluster, &disk, "--earlier-takes").join("shot")).unwrap();
    disk.leave(9 * MIB as u64);
    cluster.share(&[("shot", 30 * MIB)]);
    admin.refused(6, "prune reel --keep 1");
    assert!(shot() == crate::common::noise("shot", 20 * MIB));

    cluster.share(&[("shot", 27 * MIB)]);
    admin.ok("prune reel --keep 1");
    assert!(shot() == crate::common::noise("shot", 27 * MIB));
}

#[test]
fn unshare_frees_a_mirror_that_cannot_make_even_an_empty_file() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, _peer)) = (cluster.admin(), small_mirror(&cluster));
    disk.leave(0);
    let filled =
        (0..).find(|number| fs::write(disk.outside.join(format!("{number}")), "").is_err());
    assert!(filled < Some(2000));
    admin.ok("unshare reel");
    assert!(!disk.outside.join("mirrors/reel").exists());
}

#[test]
fn a_mirror_starts_on_a_full_disk_and_keeps_its_claim_to_a_version_that_it_cannot_check() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, peer)) = (cluster.admin(), small_mirror(&cluster));
    let cap = cluster.grant(100);
    drop(peer);
    fs::write(disk.outside.join("stats"), "").unwrap();
    // A check needs no block, but it does need this empty file.
    fs::remove_file(disk.outside.join("library/shares/reel/lock")).unwrap();
    disk.leave(0);
    assert!((0..2000).any(|number| fs::write(disk.outside.join(format!("{number}")), "").is_err()));
    let _peer = Process::start(&mut disk.command("small", "serve --stats homes/small/stats"));
    assert_eq!(admin.run("share reel --name reel --wait").code, 6);
    cluster.share_unmirrored(&[("shot", 20 * MIB + 1)]);
    admin.ok("grant reel --to agent-1 --reads 1 --version 1");
    let shot = cluster.agent(1).bytes(&format!("cat {cap} shot"));
    assert!(shot == crate::common::noise("shot", 20 * MIB));
}

#[test]
fn a_grantor_starts_on_a_full_disk_and_rejoins() {
    let cluster = Cluster::new();
    let disk = Disk::mount(&cluster, "homes/small");
    cluster.stop("grantor-1");
    copy_folder(&cluster.path("homes/grantor-1/."), &disk.outside);
    disk.leave(0);
    let _grantor = Process::start(&mut disk.command("small", "grantor run"));
    disk.empty();
    eventually("the group is whole", || (cluster.admin().run("status").code == 0).then_some(()));
    cluster.kill("grantor-2");
    assert_eq!(cluster.admin().once_available("invite newcomer").code, 0);
}

#[test]
fn a_cache_that_cannot_be_deleted_is_named_and_goes_later() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("shot", MIB)]);
    cluster.stop("peer-1");
    let (admin, disk) = (cluster.admin(), Disk::mount(&cluster, "homes/peer-1/fetched"));
    let peer = Process::start(&mut disk.command("peer-1", "serve"));
    admin.ok("mirror add reel --to peer-1 --on-demand");
    let (cap, files) = (cluster.grant(1000), || fs::read_dir(&disk.outside).unwrap().count());
    eventually("it has cached the shot", || {
        cluster.agent(1).bytes(&format!("cat {cap} shot"));
        (files() > 0).then_some(())
    });
    drop(peer);
    disk.remount("ro");
    let _peer = Process::start(&mut disk.command("peer-1", "serve"));
    let ran = admin.run("mirror remove reel --to peer-1");
    assert!(ran.stderr.contains("peer-1 has yet to delete what it holds"), "{ran:?}");
    disk.remount("rw");
    eventually("the cache is empty", || (files() == 0).then_some(()));
}

#[test]
fn prune_makes_room_where_not_even_the_next_record_fits_and_keeps_the_unchanged_files() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, _peer)) = (cluster.admin(), small_mirror(&cluster));
    cluster.share(&[("plate", MIB)]);
    admin.ok("prune reel --keep 1");
    let object = cluster.object("small", crate::common::noise("plate", MIB));
    let object = disk.outside.join(object.strip_prefix(cluster.path("homes/small")).unwrap());
    let inode = || object.metadata().unwrap().ino();
    let plate = inode();
    disk.leave(0);
    write(cluster.path("reel/shot"), vec![1; 19 * MIB]);
    admin.run("share reel --name reel --allow-unmirrored");
    let mut prune = Process::spawn(&mut admin.command("prune reel --keep 1"));
    assert_eq!(eventually("prune has ended", || prune.exit_code()), 0);
    assert_same_folders(&cluster.path("reel"), &exported(&cluster, &disk, ""));
    assert_eq!(inode(), plate);
}

/// What the mirror on a small disk exports with these `options`.
fn exported(cluster: &Cluster, disk: &Disk, options: &str) -> std::path::PathBuf {
    fs::remove_dir_all(cluster.path("exported")).ok();
    let ran = disk.run("small", format!("mirror export reel exported {options}").trim_end());
    assert_eq!(ran.code, 0, "{ran:?}");
    cluster.path("exported")
}

#[test]
fn equal_frames_with_other_times_take_a_mirror_no_more_room() {
    let cluster = Cluster::with(1, 1);
    let (admin, (disk, _peer)) = (cluster.admin(), small_mirror(&cluster));
    disk.leave(9 * MIB as u64);
    for frame in 0..20 {
        let mut file = fs::File::create(cluster.path(format!("reel/hold.{frame}"))).unwrap();
        file.write_all(&[7; MIB]).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(1_700_000_000 + frame)).unwrap();
    }
    admin.ok("share reel --name reel --wait");
    assert_same_folders(&cluster.path("reel"), &exported(&cluster, &disk, ""));
}

/// Has `peer-1` mirror a shot of 20 MiB onto a small disk.
fn small_mirror(cluster: &Cluster) -> (Disk<'_>, Process) {
    cluster.share(&[("shot", 20 * MIB)]);
    let disk = Disk::mount(cluster, "homes/small");
    cluster.stop("peer-1");
    copy_folder(&cluster.path("homes/peer-1/."), &disk.outside);
    let peer = Process::start(&mut disk.command("small", "serve"));
    cluster.admin().ok("mirror add reel --to peer-1");
    (disk, peer)
}

/// 64 MiB, mounted for the commands that it runs.
pub struct Disk<'a> {
    sandbox: &'a Sandbox,
    /// Keeps the namespace.
    holder: Process,
    /// The way in from outside.
    pub outside: PathBuf,
}

impl<'a> Disk<'a> {
    pub fn mount(sandbox: &'a Sandbox, at: &str) -> Self {
        Self::mount_as(sandbox, "-t tmpfs -o size=64m,nr_inodes=2000 small", at)
    }

    /// `how` is the arguments of `mount`.
    pub fn mount_as(sandbox: &'a Sandbox, how: &str, at: &str) -> Self {
        fs::create_dir_all(sandbox.path(at)).unwrap();
        let script = &format!(r#"mount {how} "$0" && echo && exec sleep 600"#);
        let holder =
            Process::start(sandbox.command("unshare").args(["-Urm", "sh", "-c", script, at]));
        let outside = format!("/proc/{}/cwd/{at}", holder.pid()).into();
        Self { sandbox, holder, outside }
    }

    pub fn command(&self, device: &str, line: &str) -> Command {
        let mut command = self.enter();
        command.args([BINARY, "--home", &format!("homes/{device}")]).args(line.split(' '));
        command
    }

    pub fn run(&self, device: &str, line: &str) -> Ran {
        Ran::of(&mut self.command(device, line), "")
    }

    fn remount(&self, option: &str) {
        let at = self.outside.iter().skip(4).collect::<PathBuf>();
        let mut mount = self.enter();
        mount.args(["mount", "-o", &format!("remount,bind,{option}")]).arg(at);
        assert!(mount.status().unwrap().success());
    }

    pub fn enter(&self) -> Command {
        let mut command = self.sandbox.command("nsenter");
        let holder = self.holder.pid().to_string();
        command.args(["--target", &holder, "--user", "--mount", "--wd", "--preserve-credentials"]);
        command
    }

    /// Fills all but `bytes`.
    pub fn leave(&self, bytes: u64) {
        let path = self.outside.join("filler");
        fs::write(&path, vec![1; 65 * MIB]).unwrap_err();
        let filler = fs::File::options().write(true).open(path).unwrap();
        filler.set_len(filler.metadata().unwrap().len() - bytes).unwrap();
    }

    pub fn empty(&self) {
        fs::remove_file(self.outside.join("filler")).unwrap();
    }
}
