//! A thin disk: ext4 on a loop device, whose sparse image lies in a pool that can run out. Writes
//! then succeed, their sync fails once, and Linux goes on showing bytes that the disk never got.
//!
//! Only root can make one. For others these tests are skipped.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;

use countdown_content::{OBJECTS, object_path};
use countdown_model::Hash;

use crate::common::{BINARY, Cluster, MIB, Process, Ran, Sandbox, eventually, noise, skip};

#[test]
fn a_download_that_is_run_again_after_a_failed_sync_leaves_the_right_bytes_on_the_disk() {
    let cluster = Cluster::new();
    let Some(disk) = ThinDisk::mount(&cluster, "disk") else { return };
    let files = [("large", 6 * MIB), ("small", 300_000)];
    cluster.share(&files);
    let get = format!("get {} disk/out", cluster.grant(100));
    disk.fill_pool();
    assert_eq!(disk.run("agent-1", &get).code, 1);

    disk.free_pool();
    let again = disk.run("agent-1", &get);
    assert_eq!(again.code, 0, "{again:?}");
    disk.mount_again();
    for (path, size) in files {
        assert!(disk.read(&format!("out/{path}")) == noise(path, size), "{path}");
    }
}

#[test]
fn a_download_does_not_count_a_file_that_only_the_page_cache_has() {
    let cluster = Cluster::new();
    let Some(disk) = ThinDisk::mount(&cluster, "disk") else { return };
    cluster.share(&[("f", 3 * MIB)]);
    disk.lose("f", &noise("f", 3 * MIB));
    let ran = disk.run("agent-1", &format!("get {} disk --replace", cluster.grant(100)));
    assert_eq!(ran.code, 0, "{ran:?}");
    disk.mount_again();
    assert!(disk.read("f") == noise("f", 3 * MIB));
}

#[test]
fn a_mirror_adopts_no_file_that_only_the_page_cache_has() {
    let cluster = Cluster::with(1, 1);
    let Some(disk) = ThinDisk::mount(&cluster, "disk") else { return };
    cluster.share(&[("f", 3 * MIB)]);
    cluster.stop("peer-1");
    cluster.admin().ok("mirror add reel --to peer-1 --no-wait");
    disk.lose("f", &noise("f", 3 * MIB));
    let ran = disk.run("peer-1", "mirror adopt reel disk");
    assert!(ran.stdout.starts_with(b"0 files held"), "{ran:?}");
}

#[test]
fn a_mirror_whose_sync_failed_is_complete_only_when_its_disk_has_the_bytes() {
    let cluster = Cluster::with(1, 1);
    let Some(disk) = ThinDisk::mount(&cluster, "homes/peer-1/mirrors") else { return };
    cluster.share(&[("f", 6 * MIB)]);
    cluster.stop("peer-1");
    let mut peer = Process::start(&mut disk.command("peer-1", "serve"));
    disk.fill_pool();
    cluster.admin().ok("mirror add reel --to peer-1 --no-wait");
    let state = || cluster.admin().json("mirror list")[0]["state"].take();
    eventually("the mirror has failed", || (state() == "failing").then_some(()));
    disk.free_pool();
    cluster.await_copies();

    peer.stop();
    disk.mount_again();
    assert!(disk.read(&copy_of(&noise("f", 6 * MIB))) == noise("f", 6 * MIB));
}

#[test]
fn a_mirror_finds_and_repairs_rot_under_its_page_cache_though_nobody_reads() {
    let cluster = Cluster::with(1, 1);
    let Some(disk) = ThinDisk::mount(&cluster, "homes/peer-1/mirrors") else { return };
    cluster.share(&[("f", 3 * MIB)]);
    cluster.stop("peer-1");
    let mut peer = Process::start(&mut disk.command("peer-1", "serve"));
    cluster.admin().ok("mirror add reel --to peer-1");
    let (copy, bytes) = (copy_of(&noise("f", 3 * MIB)), noise("f", 3 * MIB));
    let inode = || fs::metadata(disk.outside.join(&copy)).map(|it| it.ino()).unwrap();
    let rotten = inode();
    peer.stop();
    disk.rot(&bytes[2 * MIB..][..64]);

    let mut peer = Process::start(&mut disk.command("peer-1", "serve"));
    eventually("the copy is replaced", || (inode() != rotten).then_some(()));
    peer.stop();
    disk.mount_again();
    assert!(disk.read(&copy) == bytes);
}

#[test]
fn a_share_is_not_published_without_a_disk_that_was_mounted_inside_it_however_small() {
    let cluster = Cluster::new();
    cluster.share(&[("a", MIB), ("b", MIB), ("c", MIB)]);
    let Some(disk) = ThinDisk::mount(&cluster, "reel/plates") else { return };
    fs::write(disk.outside.join("frame"), "small").unwrap();
    assert_eq!(disk.run("admin", "share reel --name reel").code, 0);

    // Outside the namespace it is not mounted.
    let refusal = cluster.admin().refused(2, "share reel --name reel");
    assert!(refusal.contains("reel/plates"), "{refusal}");
    cluster.admin().ok("share reel --name reel --allow-shrink");
    cluster.admin().ok("share reel --name reel");
}

/// The path of a mirror's copy, below its `mirrors` folder.
fn copy_of(bytes: &[u8]) -> String {
    format!("reel/{OBJECTS}/{}", object_path(Hash(blake3::hash(bytes).into())))
}

/// 128 MiB, mounted for the commands that it runs.
struct ThinDisk<'a> {
    sandbox: &'a Sandbox,
    at: &'a str,
    /// Keeps the namespace. The loop device goes with it.
    holder: Process,
    /// The way in from outside.
    outside: PathBuf,
}

impl<'a> ThinDisk<'a> {
    fn mount(sandbox: &'a Sandbox, at: &'a str) -> Option<Self> {
        if fs::File::options().write(true).open("/dev/loop-control").is_err() {
            skip("root and loop devices");
            return None;
        }
        // The file system's own blocks are all written first, so that only data can fail.
        let script = r#"mkdir -p pool "$0" && mount -t tmpfs -o size=96m pool pool &&
            truncate -s 128m pool/image &&
            mkfs.ext4 -q -b 4096 -N 256 -J size=4 -E nodiscard pool/image &&
            dd if=pool/image of=pool/image bs=1M count=1 conv=notrunc status=none &&
            journal=$(debugfs -R 'bmap <8> 0' pool/image 2>/dev/null) &&
            dd if=pool/image of=pool/image bs=4k skip=$journal seek=$journal count=1024 conv=notrunc status=none &&
            mount -o loop pool/image "$0" && echo && exec sleep 600"#;
        let holder =
            Process::start(sandbox.command("unshare").args(["-m", "sh", "-c", script, at]));
        let outside = format!("/proc/{}/cwd/{at}", holder.pid()).into();
        Some(Self { sandbox, at, holder, outside })
    }

    fn command(&self, device: &str, line: &str) -> Command {
        let mut command = self.inside(BINARY);
        command.args(["--home", &format!("homes/{device}")]).args(line.split(' '));
        command
    }

    fn run(&self, device: &str, line: &str) -> Ran {
        Ran::of(&mut self.command(device, line), "")
    }

    fn read(&self, path: &str) -> Vec<u8> {
        fs::read(self.outside.join(path)).unwrap()
    }

    fn fill_pool(&self) {
        fs::write(self.pool("filler"), vec![1; 97 * MIB]).unwrap_err();
    }

    fn free_pool(&self) {
        fs::remove_file(self.pool("filler")).unwrap();
    }

    /// Writes a file as another program might, whose sync fails.
    fn lose(&self, path: &str, bytes: &[u8]) {
        self.fill_pool();
        fs::write(self.outside.join(path), bytes).unwrap();
        fs::File::open(self.outside.join(path)).unwrap().sync_all().unwrap_err();
        self.free_pool();
    }

    /// Changes the block that starts with `bytes`, behind the file system's back.
    fn rot(&self, bytes: &[u8]) {
        let image = fs::read(self.pool("image")).unwrap();
        let block = image.chunks(4096).position(|block| block.starts_with(bytes)).unwrap();
        let image = fs::File::options().write(true).open(self.pool("image")).unwrap();
        image.write_all_at(b"rot", block as u64 * 4096).unwrap();
    }

    /// A clean unmount, which empties the page cache.
    fn mount_again(&self) {
        let script = r#"umount "$0" && mount -o loop pool/image "$0""#;
        assert!(self.inside("sh").args(["-c", script, self.at]).status().unwrap().success());
    }

    fn inside(&self, program: &str) -> Command {
        let mut command = self.sandbox.command("nsenter");
        command.args(["--target", &self.holder.pid().to_string(), "--mount", "--wd", program]);
        command
    }

    fn pool(&self, name: &str) -> PathBuf {
        format!("/proc/{}/cwd/pool/{name}", self.holder.pid()).into()
    }
}
