//! Which name a call on the mount is for, and what it is told of a refusal.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::fs::{Dir, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::Signal;

use super::{Mount, errno};
use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, noise, skip};
use crate::living::grant_following;
use crate::one_version::{await_name, mirrored, publish};
use crate::true_copies::shell;

#[test]
fn a_hard_linked_file_is_read_under_the_name_that_was_opened() {
    let cluster = Cluster::new();
    cluster.share(&[("incoming", 3 * MIB)]);
    publish(&cluster, "ln incoming plate");
    let mount = Mount::start(&cluster, 100);
    shell(&cluster, "ls -l mnt; rm reel/incoming");
    assert!(mount.read("plate").unwrap() == noise("incoming", 3 * MIB));
}

#[test]
fn the_check_knows_which_name_of_a_hard_linked_file_was_read() {
    let cluster = mirrored(&[("default", 9)]);
    for (read_first, code) in [("show", 7), ("default", 0)] {
        publish(&cluster, "rm -f next; ln -f default show");
        let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
        shell(&cluster, &format!("ls -l mnt; cat mnt/{read_first} > /dev/null"));
        publish(&cluster, "rm show; echo newer | tee show next");
        await_name(&cluster, "mnt/next");
        assert_eq!(mount.read("show").unwrap(), b"newer\n");
        assert_eq!(cluster.agent(1).run("unmount mnt --check").code, code);
    }
}

#[test]
fn the_check_passes_a_job_that_fits_a_version_between_its_first_and_last() {
    let cluster = mirrored(&[("scene", 9), ("texture", 9), ("lut", 9)]);
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    mount.read("scene").unwrap();
    for (changed, read) in [("texture", "texture"), ("scene", "lut")] {
        publish(&cluster, &format!("echo 2 | tee {changed} new-{changed}"));
        await_name(&cluster, &format!("mnt/new-{changed}"));
        mount.read(read).unwrap();
    }
    cluster.agent(1).ok("unmount mnt --check");
}

#[test]
fn a_mount_forgets_the_names_that_outgrow_its_memory_and_the_check_then_needs_one_version() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let names = Vec::from_iter((0..150).map(|number| format!("shot/f.{number}")));
    let cluster = mirrored(&Vec::from_iter(names.iter().map(|name| (&**name, 9))));
    // A limit that only the mount's own namespace shows, and that has room for 128 names.
    let small = r#"mount -t tmpfs none /sys/fs/cgroup; cd /sys/fs/cgroup; mkdir memory
        echo 262144 | tee memory.max > memory/memory.limit_in_bytes; cd "$OLDPWD"; exec "$@""#;
    for (is_small, is_changed, code) in [(false, true, 0), (true, false, 0), (true, true, 7)] {
        let cap = grant_following(&cluster, "--reads 1000");
        let mut unshare = cluster.command("unshare");
        unshare.args(["--mount", "sh", "-ec", if is_small { small } else { r#"exec "$@""# }, "sh"]);
        unshare.args([BINARY, "--home", "homes/agent-1", "mount", &cap, "mnt", "--foreground"]);
        let mount = Process::spawn(unshare.arg("--cache-mib=8"));
        let inside = |script: &str| {
            let mut nsenter = cluster.command("nsenter");
            nsenter.args([&format!("--target={}", mount.pid()), "--mount", "--wd"]);
            Ran::of(nsenter.args(["sh", "-ec", script, BINARY]), "")
        };
        let await_read = |path: &str| {
            eventually(path, || (inside(&format!("cat mnt/{path}")).code == 0).then_some(()))
        };
        await_read(&names[0]);
        assert_eq!(inside("cat mnt/shot/*").stdout.len(), 9 * names.len());
        if is_changed {
            publish(&cluster, &format!("echo new > {cap}"));
            await_read(&cap);
        }
        let ran = inside(r#""$0" --home homes/agent-1 unmount mnt --check"#);
        assert!(
            ran.code == code && ran.stderr.contains("too many names") == (code == 7),
            "{ran:?}"
        );
    }
}

#[test]
fn an_open_folder_that_a_version_takes_away_keeps_its_names() {
    let cluster = mirrored(&[("moved/f", 9), ("file/f", 9), ("stays/f", 9)]);
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    let open = |name| File::open(mount.path(name)).unwrap();
    let names = |folder: &File| {
        let mut entries = Dir::new(folder.try_clone().unwrap()).unwrap();
        entries.rewind();
        Vec::from_iter(entries.map(|it| it.unwrap().file_name().to_str().unwrap().to_owned()))
    };
    let (moved, file, stays) = (open("moved"), open("file"), open("stays"));
    publish(&cluster, "mv moved away; rm -r file; : > file; : > stays/g");
    await_name(&cluster, "mnt/away");
    assert_eq!(names(&stays), [".", "..", "f", "g"]);
    assert_eq!(names(&moved), [".", "..", "f"]);
    assert_eq!(names(&file), [".", "..", "f"]);
    assert_eq!(errno(mount.names("moved")), Errno::NOENT);
}

#[test]
fn a_job_outside_the_mounts_namespace_opens_a_descriptor_again_and_a_name_anew() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = mirrored(&[("f", 9)]);
    let (cap, home) = (grant_following(&cluster, "--reads 100"), cluster.path("homes/agent-1"));
    let mut unshare = cluster.command("unshare");
    unshare.args(["--pid", "--fork", "--kill-child", BINARY, "--home"]).arg(home);
    let _mount = Process::spawn(unshare.args(["mount", &cap, "mnt", "--foreground"]));
    // `unshare` passes on no signal.
    let _ends_it = super::Unmounts(&cluster, "mnt");
    await_name(&cluster, "mnt/f");
    let held = File::open(cluster.path("mnt/f")).unwrap();
    publish(&cluster, "echo newer | tee f next");
    await_name(&cluster, "mnt/next");
    assert_eq!(fs::read(cluster.path("mnt/f")).unwrap(), b"newer\n");
    assert_eq!(fs::read(format!("/proc/self/fd/{}", held.as_raw_fd())).unwrap(), noise("f", 9));
}

#[test]
fn a_refused_frame_is_forgotten_at_its_next_stat_whoever_looked_first() {
    let cluster = Cluster::new();
    cluster.share(&[("scene", 9), ("p.1.exr", 9), ("p.5.exr", 9)]);
    let mount = Mount::start(&cluster, 1);
    mount.read("scene").unwrap();
    assert_eq!(errno(mount.path("p.5.exr").metadata()), Errno::DQUOT);
    cluster.admin().ok(&format!("top-up {} --reads 100", mount.cap));
    shell(&cluster, "until ls -l mnt; do sleep 0.05; done");
    assert_eq!(errno(mount.read("p.1.exr")), Errno::DQUOT, "it has measured the sequence short");
    mount.path("p.5.exr").metadata().unwrap();
    assert_eq!(mount.read("p.1.exr").unwrap(), noise("p.1.exr", 9));
}

#[test]
fn readers_of_one_path_wait_out_an_outage_together() {
    const READERS: u32 = 16;
    let cluster = Cluster::with(1, 1);
    shell(&cluster, "mkdir -p reel/maps; truncate -s 3M reel/open; : > reel/maps/wood");
    let owner = cluster.device("peer-1");
    owner.ok("share reel --name reel");
    let mount = Mount::of(&cluster, owner.ok("grant reel --to agent-1 --reads 99"));
    let _open = File::open(mount.path("open")).unwrap();
    cluster.signal("peer-1", Signal::KILL);
    let (top, began) = (&mount.path(""), Instant::now());
    std::thread::scope(|scope| {
        for name in (0..READERS).flat_map(|_| ["maps/wood", "open"]) {
            scope.spawn(move || assert_eq!(errno(fs::read(top.join(name))), Errno::IO));
        }
    });
    // Each alone waits 3 s for the peer to restart.
    assert!(began.elapsed() < READERS * Duration::from_secs(2));
}

#[test]
fn a_folder_of_links_costs_one_listing() {
    let cluster = Cluster::new();
    cluster.share(&[("asset", 9)]);
    publish(&cluster, "mkdir shot; for name in a b c; do ln -s ../asset shot/$name; done");
    let mount = Mount::start(&cluster, 100);
    ["shot/a", "shot/b", "shot/c"].iter().for_each(|link| drop(mount.read(link).unwrap()));
    assert_eq!(mount.served(), 2);
}

#[test]
fn the_check_fails_a_mount_that_died_and_was_cleared() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 9)]);
    let die = || {
        Mount::start(&cluster, 10).process.kill();
        eventually("it is cleared", || fs::read_dir(cluster.path("mnt")).ok());
    };
    die();
    assert!(cluster.agent(1).refused(1, "unmount mnt --check").contains("had died"));
    cluster.agent(1).refused(2, "unmount mnt --check");
    die();
    assert!(Mount::start(&cluster, 10).process.stop());
    cluster.agent(1).refused(2, "unmount mnt --check");
}

#[test]
fn a_misled_process_is_refused_a_frame_whoever_has_put_it_in_the_page_cache() {
    let cluster = Cluster::new();
    cluster.share(&[("p.1.exr", 9), ("p.2.exr", 9), ("p.5.exr", 9)]);
    let mount = Mount::start(&cluster, 2);
    mount.read("p.1.exr").unwrap();
    mount.path("p.2.exr").metadata().unwrap();
    assert_eq!(errno(mount.path("p.5.exr").metadata()), Errno::DQUOT);
    for frame in ["p.1.exr", "p.2.exr", "p.1.exr"] {
        shell(&cluster, &format!("cmp mnt/{frame} reel/{frame}"));
        assert_eq!(errno(mount.read(frame)), Errno::DQUOT, "{frame}");
    }
}

#[test]
fn an_open_file_is_read_from_its_publisher_after_a_rename() {
    let cluster = Cluster::with(0, 1);
    let names = ["wip/deep/cut", "take", "gone"];
    cluster.share(&names.map(|it| (it, 3 * MIB)));
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    // After a listing, `open` reads nothing. So the publisher has no descriptor that outlasts the name.
    shell(&cluster, "ls -R mnt");
    let files = names.map(|it| File::open(mount.path(it)).unwrap());
    publish(&cluster, "mv wip final; mv take take.old; echo new > take; rm gone");
    let read = files.map(|mut file| {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok().map(|_| bytes)
    });
    assert!(read == [Some(noise(names[0], 3 * MIB)), Some(noise(names[1], 3 * MIB)), None]);
}

#[test]
fn a_file_that_was_begun_is_read_to_its_end_after_a_rename() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("wip/cut", 9_000_000)]);
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    let (mut file, mut bytes) = (File::open(mount.path("wip/cut")).unwrap(), vec![0; 10]);
    file.read_exact(&mut bytes).unwrap();
    publish(&cluster, "mv wip final");
    eventually("the publisher has closed the file", || {
        let open = fs::read_dir(format!("/proc/{}/fd", cluster.pid("admin"))).unwrap().flatten();
        open.flat_map(|it| fs::read_link(it.path())).all(|it| !it.ends_with("cut")).then_some(())
    });
    file.read_to_end(&mut bytes).unwrap();
    assert!(bytes == noise("wip/cut", 9_000_000));
}

#[test]
fn a_file_that_nobody_has_open_keeps_its_inode_through_a_snapshot() {
    let cluster = mirrored(&[("plate", 9)]);
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    // The mount never hears of this. It only keeps a kernel that is short of memory from forgetting.
    let _known = rustix::fs::open(mount.path("plate"), OFlags::PATH, Mode::empty()).unwrap();
    let before = fs::metadata(mount.path("plate")).unwrap().ino();
    publish(&cluster, "ln plate ../snapshot; echo > new");
    await_name(&cluster, "mnt/new");
    assert_eq!(fs::metadata(mount.path("plate")).unwrap().ino(), before);
    // An `open` asks the mount, whatever the kernel has cached.
    assert_eq!(File::open(mount.path("plate")).unwrap().metadata().unwrap().ino(), before);
}

#[test]
fn a_file_keeps_its_inode_while_it_gains_and_loses_names() {
    let cluster = mirrored(&[("plate", 9)]);
    let mount = Mount::of(&cluster, grant_following(&cluster, "--reads 100"));
    let status = |name| fs::metadata(mount.path(name)).unwrap();
    // It keeps the kernel from forgetting the inode.
    let open = File::open(mount.path("plate")).unwrap();
    let before = open.metadata().unwrap().ino();
    let change = |line, sign| {
        publish(&cluster, &format!("{line}; echo > {sign}"));
        await_name(&cluster, &format!("mnt/{sign}"));
        // An `open` asks the mount, whatever the kernel has cached.
        File::open(mount.path("plate")).unwrap().metadata().unwrap().ino()
    };
    assert_eq!(change("ln plate ../snapshot", "gained"), before);
    assert_eq!(change("rm ../snapshot", "lost"), before);
    assert_eq!(change("ln plate twin", "linked"), before);
    assert_ne!(status("twin").ino(), before);
}
