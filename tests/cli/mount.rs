//! The mount, read by real oiiotool, ffmpeg, diff and mmap.

mod dates;
mod hung_home;
mod names;
mod page_cache;
mod thin_link;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::{
    BINARY, Cluster, MIB, Process, Ran, assert_same_folders, eventually, noise, write,
};
use crate::true_copies::shell;

/// `agent-1`'s mount on `mnt`, in the foreground so that it ends with its test.
struct Mount<'a> {
    cluster: &'a Cluster,
    cap: String,
    process: Process,
}

impl<'a> Mount<'a> {
    fn start(cluster: &'a Cluster, reads: u64) -> Self {
        Self::of(cluster, cluster.grant(reads))
    }

    fn of(cluster: &'a Cluster, cap: String) -> Self {
        let process = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
        Self { cluster, cap, process }
    }

    fn path(&self, path: &str) -> PathBuf {
        self.cluster.path("mnt").join(path)
    }

    fn read(&self, path: &str) -> io::Result<Vec<u8>> {
        fs::read(self.path(path))
    }

    fn names(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.path(path))?;
        entries.map(|entry| Ok(entry?.file_name().into_string().unwrap())).collect()
    }

    fn served(&self) -> u64 {
        self.cluster.agent(1).settled(&self.cap)["served"].as_u64().unwrap()
    }

    fn revoke(&self) {
        self.cluster.admin().ok(&format!("revoke {}", self.cap));
    }
}

#[test]
fn the_mount_shows_in_df() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let mount = Mount::start(&cluster, 10);
    // With no file named, `df` leaves out what it takes for a pseudo filesystem.
    let df = Ran::of(cluster.command("df").args(["--type", "fuse.countdown"]), "");
    let listed = String::from_utf8(df.stdout).unwrap();
    assert!(listed.lines().any(|line| line.starts_with(&mount.cap)), "{listed}{}", df.stderr);
    assert_eq!(mount.served(), 0);
}

#[test]
fn the_mount_matches_its_source_and_cannot_be_written() {
    let cluster = Cluster::new();
    fs::create_dir_all(cluster.path("reel/empty folder")).unwrap();
    let sizes = [0, 1, 4095, 4096, 4097, MIB - 1, MIB, MIB + 1, 5 * MIB + 7];
    for size in sizes {
        write(cluster.path(format!("reel/a/b/{size}")), noise("sizes", size));
    }
    cluster.share(&[("esc\x1b[2J\nname", 3), ("100% #?\\", 4)]);
    let mount = Mount::start(&cluster, 100);
    assert_same_folders(&cluster.path("reel"), &mount.path(""));

    assert_eq!(errno(fs::write(mount.path("a/b/1"), "x")), Errno::ROFS);
    assert_eq!(errno(fs::create_dir(mount.path("new"))), Errno::ROFS);
    assert_eq!(errno(fs::remove_file(mount.path("a/b/1"))), Errno::ROFS);
    assert_eq!(errno(mount.read("a/missing")), Errno::NOENT);
    assert_eq!(errno(mount.read("a")), Errno::ISDIR);
}

#[test]
fn either_unicode_spelling_finds_the_same_file() {
    let cluster = Cluster::new();
    let (composed, decomposed) = ("caf\u{e9}/\u{e9}", "cafe\u{301}/e\u{301}");
    cluster.share(&[(decomposed, 10)]);
    let mount = Mount::start(&cluster, 1);
    for path in [decomposed, composed, decomposed] {
        assert_eq!(mount.read(path).unwrap(), noise(decomposed, 10));
    }
    let inode = |path| fs::metadata(mount.path(path)).unwrap().ino();
    assert_eq!(inode(composed), inode(decomposed));
}

#[test]
fn nothing_outside_the_scope_or_the_share_is_shown() {
    let cluster = Cluster::new();
    write(cluster.path("secret"), "secret");
    fs::create_dir_all(cluster.path("reel/sh010")).unwrap();
    symlink(cluster.path("secret"), cluster.path("reel/sh010/link")).unwrap();
    cluster.share(&[("sh010/f", 1), ("sh020/f", 1)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 10 --path sh010");
    let mount = Mount::of(&cluster, cap);
    assert_eq!(errno(mount.read("sh020/f")), Errno::NOENT);
    assert_eq!(errno(mount.read("sh010/link")), Errno::NOENT);
    assert_eq!(mount.names("").unwrap(), ["sh010"]);
    assert_eq!(mount.names("sh010").unwrap(), ["f"]);
}

#[test]
fn inodes_outlast_a_version_and_dates_outlast_a_mount() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let stamp = |cap: String| {
        let mount = Mount::of(&cluster, cap);
        let metadata = fs::metadata(mount.path("f")).unwrap();
        (metadata.ino(), metadata.modified().unwrap())
    };
    let old = cluster.grant(10);
    let before = stamp(old.clone());
    assert_eq!(stamp(cluster.grant(10)), before);
    cluster.share(&[("other", 10)]);
    assert_eq!(stamp(cluster.grant(10)).0, before.0);
    assert_eq!(stamp(old), before);
}

/// Twenty files of one size, which the owner dated `year`, and a rule to copy each.
fn publish_take(cluster: &Cluster, take: &str, year: u32) {
    let names: Vec<String> = (0..20).map(|number| format!("f{number}")).collect();
    let all = String::from_iter(names.iter().map(|name| format!(" made/{name}")));
    write(cluster.path("Makefile"), format!("all:{all}\nmade/%: mnt/%\n\tcp -f $< $@\n"));
    for name in &names {
        write(cluster.path("reel").join(name), noise(&format!("{take} {name}"), 10));
    }
    shell(
        cluster,
        &format!("mkdir -p made; touch -d {year}-01-01 reel/*; rm -rf {year}; cp -r reel {year}"),
    );
    cluster.share(&[]);
}

#[test]
fn tools_that_keep_dates_copy_every_changed_file_even_one_that_was_changed_back() {
    let cluster = Cluster::new();
    for (take, year) in [("first", 2001), ("second", 2002), ("first", 2003)] {
        publish_take(&cluster, take, year);
        let _mount = Mount::start(&cluster, 100);
        shell(
            &cluster,
            "cp -afu mnt/. copied && rsync -rt mnt/ synced && chmod -R u+w copied synced",
        );
        for copy in ["copied", "synced"] {
            assert_same_folders(&cluster.path("reel"), &cluster.path(copy));
        }
    }
}

/// The owner's times are all older than the copies, and the last even goes back.
const TAKES: [(&str, u32); 3] = [("first", 2001), ("second", 2002), ("first", 2001)];

fn assert_newer_files_are_copied(cluster: &Cluster, year: u32) {
    shell(cluster, "cp -rfu mnt/. copied && make && chmod -R u+w copied");
    for copy in ["copied", "made"] {
        assert_same_folders(&cluster.path(year.to_string()), &cluster.path(copy));
    }
    shell(cluster, "make --question");
}

#[test]
fn make_misses_no_change_though_it_ran_after_that_was_published() {
    let cluster = Cluster::with(1, 1);
    let caps = TAKES.map(|(take, year)| {
        publish_take(&cluster, take, year);
        cluster.admin().ok("mirror add reel --to peer-1");
        (cluster.grant(100), year)
    });
    for (cap, year) in caps {
        let _mount = cluster.agent(1).start(&format!("mount {cap} mnt --foreground"));
        assert_newer_files_are_copied(&cluster, year);
    }
}

#[test]
fn make_misses_no_change_in_a_mount_that_follows() {
    let cluster = Cluster::new();
    cluster.share(&[("unchanged/f", 1)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 1000 --follow");
    let _background = Unmounts(&cluster, "mnt");
    cluster.agent(1).ok(&format!("mount {cap} mnt"));
    // The kernel keeps an open file's inode.
    let _open = File::open(cluster.path("mnt/unchanged/f")).unwrap();
    let date = |path| cluster.path(path).metadata().and_then(|it| it.modified()).ok();
    let unchanged = date("mnt/unchanged/f");
    for (take, year) in TAKES {
        publish_take(&cluster, take, year);
        let has_arrived = |name: &String| {
            fs::read(cluster.path("mnt").join(name)).ok()
                == Some(noise(&format!("{take} {name}"), 10))
        };
        let names: Vec<_> = (0..20).map(|number| format!("f{number}")).collect();
        eventually("the take is there", || names.iter().all(has_arrived).then_some(()));
        shell(&cluster, "cp -r reel/unchanged made");
        assert_newer_files_are_copied(&cluster, year);
    }
    assert_eq!(date("mnt/unchanged/f"), unchanged);
}

#[test]
fn small_reads_cost_a_unit_a_mib_and_a_probe_reads_nothing_ahead() {
    let cluster = Cluster::new();
    cluster.share(&[("a/b/movie", 30 * MIB + 1), ("a/b/probed", 30 * MIB)]);
    let mount = Mount::start(&cluster, 100);
    let mut copy = Vec::new();
    let file = BufReader::with_capacity(4096, File::open(mount.path("a/b/movie")).unwrap());
    file.split(0).for_each(|piece| copy.extend(piece.unwrap().into_iter().chain([0])));
    assert!(copy.starts_with(&noise("a/b/movie", 30 * MIB + 1)));
    assert_eq!(mount.served(), 31);

    let probed = File::open(mount.path("a/b/probed")).unwrap();
    for offset in [0, 29 * MIB, 10 * MIB] {
        probed.read_exact_at(&mut [0; 4096], offset as u64).unwrap();
    }
    assert_eq!(mount.served(), 34);
}

#[test]
fn random_tiles_of_a_texture_that_outgrows_the_memory_fit_in_two_passes() {
    const TILE: usize = 16 << 10;
    let (cluster, size) = (Cluster::new(), 64 * MIB);
    cluster.share(&[("texture", size)]);
    let cap = cluster.admin().ok("grant reel --to agent-1 --passes 2");
    let _background = Unmounts(&cluster, "mnt");
    // The default memory is half of a texture of 512 MiB.
    cluster.agent(1).ok(&format!("mount {cap} mnt --cache-mib 32"));
    let (texture, file) =
        (noise("texture", size), File::open(cluster.path("mnt/texture")).unwrap());
    let (tiles, mut tile) = (size / TILE, [0; TILE]);
    for start in (0..tiles / 3).map(|number| number * 1_571 % tiles * TILE) {
        file.read_exact_at(&mut tile, start as u64).unwrap();
        assert!(tile == texture[start..][..TILE]);
    }
    cluster.agent(1).ok("unmount mnt --check");
}

#[test]
fn small_files_cost_a_unit_each_and_looking_at_them_costs_a_listing() {
    let cluster = Cluster::new();
    let paths = |folder| (0..50).map(move |number| format!("{folder}/{number}"));
    for path in paths("read").chain(paths("seen")) {
        write(cluster.path("reel").join(&path), &path);
    }
    cluster.share(&[]);
    let mount = Mount::start(&cluster, 100);
    paths("read").for_each(|path| assert_eq!(mount.read(&path).unwrap(), path.as_bytes()));
    assert_eq!(mount.served(), 50);
    paths("seen").for_each(|path| assert!(mount.path(&path).is_file()));
    assert_eq!(mount.served(), 53);
}

#[test]
fn frames_in_a_row_are_read_ahead_within_what_they_may_cost() {
    let cluster = Cluster::new();
    let frames: Vec<String> = (1..=30).map(|frame| format!("p.{frame:04}.exr")).collect();
    cluster.share(&frames.iter().map(|frame| (frame.as_str(), 2 * MIB)).collect::<Vec<_>>());
    let mount = Mount::start(&cluster, 100);
    let read = |frame: &String| assert!(mount.read(frame).unwrap() == noise(frame, 2 * MIB));
    frames[..10].iter().for_each(read);
    let served = eventually("it has read ahead", || Some(mount.served()).filter(|&all| all > 20));
    assert!(served <= 32, "{served}");
    frames[10..].iter().for_each(read);
    assert_eq!(mount.served(), 60);
}

#[test]
fn one_of_100_000_frames_is_read_without_a_listing_and_all_are_listed_for_a_few_units() {
    let cluster = Cluster::new();
    fs::create_dir_all(cluster.path("reel/sh010")).unwrap();
    let names: Vec<String> = (1..=100_000).map(|frame| format!("p.{frame:06}.exr")).collect();
    for name in &names {
        File::create(cluster.path("reel/sh010").join(name)).unwrap();
    }
    cluster.share(&[("sh010/p.050000.exr", 10)]);
    let mount = Mount::start(&cluster, 100);
    assert_eq!(mount.read("sh010/p.050000.exr").unwrap().len(), 10);
    assert_eq!(mount.served(), 1);
    assert_eq!(mount.names("sh010").unwrap(), names);
    assert!(mount.served() <= 8);
}

#[test]
fn a_count_of_one_survives_a_typo_and_a_top_up_lets_the_mount_carry_on() {
    let cluster = Cluster::new();
    cluster.share(&[("a/one", 10), ("a/two", 3 * MIB)]);
    let mount = Mount::start(&cluster, 1);
    let top_up = |reads| cluster.admin().ok(&format!("top-up {} --reads {reads}", mount.cap));
    assert_eq!(errno(mount.read("a/typo")), Errno::NOENT);
    assert_eq!(mount.read("a/one").unwrap(), noise("a/one", 10));
    assert_eq!(errno(mount.read("a/two")), Errno::DQUOT);
    assert_eq!(errno(mount.names("a")), Errno::DQUOT);

    top_up(1);
    let mut file = eventually("the file opens", || File::open(mount.path("a/two")).ok());
    let mut copy = Vec::new();
    assert_eq!(errno(file.read_to_end(&mut copy)), Errno::DQUOT);
    top_up(2);
    eventually("the rest is read", || file.read_to_end(&mut copy).ok());
    assert!(copy == noise("a/two", 3 * MIB));
}

#[test]
fn a_revocation_mid_read_is_eacces_and_empties_the_page_cache() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 100 * MIB), ("cached", 10), ("closed", 10), ("empty", 0)]);
    revoke_mid_read(&Mount::start(&cluster, 1_000));
    let following = Mount::of(&cluster, crate::living::grant_following(&cluster, "--reads 1000"));
    revoke_mid_read(&following);
    assert_eq!(errno(following.read("empty")), Errno::ACCESS);
}

fn revoke_mid_read(mount: &Mount) {
    mount.read("closed").unwrap();
    let cached = File::open(mount.path("cached")).unwrap();
    cached.read_exact_at(&mut [0; 10], 0).unwrap();
    assert_eq!(mount.names("").unwrap().len(), 4);
    let (mut movie, mut copy) = (File::open(mount.path("movie")).unwrap(), vec![0; 5 * MIB]);
    movie.read_exact(&mut copy).unwrap();

    mount.revoke();
    assert_eq!(errno(movie.read_to_end(&mut copy)), Errno::ACCESS);
    assert!(noise("movie", 100 * MIB).starts_with(&copy));
    let refused = eventually("the page is dropped", || cached.read_at(&mut [0; 10], 0).err());
    assert_eq!(Errno::from_io_error(&refused), Some(Errno::ACCESS));
    assert_eq!(movie.metadata().unwrap().len(), 100 * MIB as u64);
    let refused = eventually("a closed file's page is dropped", || mount.read("closed").err());
    assert_eq!(Errno::from_io_error(&refused), Some(Errno::ACCESS));
    assert_eq!(errno(mount.names("")), Errno::ACCESS);
}

#[test]
fn a_mapped_file_is_whole_until_a_revocation_unmaps_it() {
    const SCRIPT: &str = "
import mmap, resource, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
source, file = open('reel/f', 'rb').read(), open('mnt/f', 'rb')
mapped = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
print(mapped[-5:] == source[-5:] and mapped[:] == source, flush=True)
for _ in range(2400):
    assert mapped[:4096] == source[:4096]
    time.sleep(0.05)";
    let cluster = Cluster::new();
    cluster.share(&[("f", 3 * MIB + 5)]);
    let mount = Mount::start(&cluster, 4);
    let mut python = cluster.command("python3");
    let mut python = python.args(["-c", SCRIPT]).stdout(Stdio::piped()).spawn().unwrap();
    let whole = BufReader::new(python.stdout.as_mut().unwrap()).lines().next();
    mount.revoke();
    let signal = std::os::unix::process::ExitStatusExt::signal(&python.wait().unwrap());
    assert_eq!((whole.unwrap().unwrap().as_str(), signal), ("True", Some(Signal::BUS.as_raw())));
}

#[test]
fn a_sleeping_peer_is_eio_and_the_mount_recovers_when_it_wakes() {
    let cluster = Cluster::with(1, 1);
    write(cluster.path("reel/f"), noise("f", 4 * MIB));
    cluster.device("peer-1").ok("share reel --name reel");
    let mount =
        Mount::of(&cluster, cluster.device("peer-1").ok("grant reel --to agent-1 --reads 99"));
    let file = File::open(mount.path("f")).unwrap();
    cluster.pause("peer-1");
    let asleep = file.read_at(&mut [0; 10], 2 * MIB as u64);
    cluster.signal("peer-1", Signal::CONT);
    assert_eq!(errno(asleep), Errno::IO);
    assert!(eventually("the peer is back", || mount.read("f").ok()) == noise("f", 4 * MIB));
}

/// Older kernels detach a folder whose look-up fails, with all that is mounted below it.
#[test]
fn an_outage_fails_the_files_in_a_known_folder_and_not_the_folder() {
    let cluster = Cluster::with(1, 1);
    let (owner, scene) = (cluster.device("peer-1"), "seq/shot/work/scene");
    write(cluster.path("reel").join(scene), "scene");
    owner.ok("share reel --name reel");
    let mount = Mount::of(&cluster, owner.ok("grant reel --to agent-1 --reads 99 --follow"));
    mount.read(scene).unwrap();
    write(cluster.path("reel/later"), "new");
    owner.ok("share reel --name reel");
    eventually("the mount has moved on", || mount.read("later").ok());
    cluster.stop("peer-1");
    assert!(fs::metadata(mount.path("seq/shot/work")).unwrap().is_dir());
    assert_eq!(errno(mount.read(scene)), Errno::IO);

    cluster.restart("peer-1");
    assert_eq!(eventually("the peer is back", || mount.read(scene).ok()), b"scene");
}

#[test]
fn a_revocation_reaches_each_of_thousands_of_cached_files() {
    let (cluster, names) = (Cluster::new(), Vec::from_iter((0..3_000).map(|it| format!("f.{it}"))));
    cluster.share(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 9))));
    let mount = Mount::start(&cluster, 9_999);
    assert!(names.iter().all(|name| mount.read(name).is_ok()));
    mount.revoke();
    eventually("none is read", || names.iter().all(|name| mount.read(name).is_err()).then_some(()));
}

#[test]
fn a_file_that_changed_at_its_only_peer_is_eio() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10), ("gone", 10)]);
    let mount = Mount::start(&cluster, 10);
    let mut source = File::options().write(true).open(cluster.path("reel/f")).unwrap();
    source.write_all(b"rot").unwrap();
    fs::remove_file(cluster.path("reel/gone")).unwrap();
    assert_eq!(errno(mount.read("f")), Errno::IO);
    assert_eq!(errno(mount.read("gone")), Errno::IO);
}

#[test]
fn the_command_returns_when_mounted_and_a_killed_mount_clears_itself() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (cap, agent) = (cluster.grant(10), cluster.agent(1));
    let _background = Unmounts(&cluster, "mnt");
    let mount = || {
        let pid = agent.json(&format!("mount {cap} mnt"))["pid"].as_i64().unwrap();
        assert_eq!(fs::read(cluster.path("mnt/f")).unwrap(), noise("f", 10));
        Pid::from_raw(pid as i32).unwrap()
    };
    let is_bare = || fs::read_dir(cluster.path("mnt")).is_ok_and(|names| names.count() == 0);

    let pid = mount();
    assert!(agent.refused(2, &format!("mount {cap} mnt")).contains("is mounted there"));
    kill_process(pid, Signal::KILL).unwrap();
    eventually("the folder is bare", || is_bare().then_some(()));
    mount();
    agent.ok("unmount mnt/");
    assert!(is_bare());
    agent.refused(2, "unmount mnt");
}

#[test]
fn a_mount_that_is_stopped_after_unmount_ends_well_and_leaves_its_successor() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let lingering = || {
        let mount = Mount::start(&cluster, 10);
        let open = File::open(mount.path("f")).unwrap();
        cluster.agent(1).ok("unmount mnt");
        (mount, open)
    };
    let (mut first, _open) = lingering();
    assert!(first.process.stop());
    let (mut second, _open) = lingering();
    let mut third = Mount::start(&cluster, 10);
    assert!(second.process.stop());
    assert_eq!(third.read("f").unwrap(), noise("f", 10));
    assert!(third.process.stop());
    assert_eq!(third.names("").unwrap(), [""; 0]);
}

#[test]
fn unmount_runs_no_program_of_the_share_that_is_on_the_path() {
    let cluster = Cluster::new();
    for name in ["umount", "fusermount3"] {
        write(cluster.path("reel").join(name), "#!/bin/sh\nexit 1\n");
    }
    crate::true_copies::shell(&cluster, "chmod +x reel/*");
    cluster.share(&[]);
    let mount = Mount::start(&cluster, 10);
    let ran = Ran::of(cluster.agent(1).command("unmount mnt").env("PATH", mount.path("")), "");
    assert_eq!((ran.code, mount.names("").unwrap().len()), (0, 0), "{ran:?}");
}

#[test]
fn a_mount_that_died_with_its_janitor_is_replaced_or_unmounted() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let kill_both = |mut mount: Mount| {
        assert_eq!(mount.read("f").unwrap(), noise("f", 10));
        kill_process(janitor_of(mount.process.pid()), Signal::KILL).unwrap();
        mount.process.kill();
        assert_eq!(errno(mount.names("")), Errno::NOTCONN);
    };
    kill_both(Mount::start(&cluster, 10));
    kill_both(Mount::start(&cluster, 10));
    cluster.agent(1).ok("unmount mnt/");
    assert_eq!(fs::read_dir(cluster.path("mnt")).unwrap().count(), 0);
}

#[test]
fn a_mount_that_cannot_work_is_refused_with_its_reason() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 10)]);
    let (cap, agent) = (cluster.grant(10), cluster.agent(1));
    assert!(agent.refused(2, &format!("mount {cap} reel")).contains("would hide"));
    assert!(agent.refused(2, &format!("mount {cap} reel/f")).contains("not a folder"));
    agent.refused(2, "unmount reel");
    cluster.agent(2).refused(4, &format!("mount {cap} mnt"));
    cluster.admin().ok(&format!("revoke {cap}"));
    assert!(agent.refused(4, &format!("mount {cap} mnt")).contains("revoked"));
    assert!(!cluster.path("mnt").exists());
}

#[test]
fn oiiotool_and_ffmpeg_read_sequences_and_movies() {
    let cluster = Cluster::new();
    make_frames(&cluster, "sh010", 24);
    output(tool(
        &cluster,
        "ffmpeg -v error -start_number 1001 -i reel/sh010/plate.%04d.exr reel/clip.mov",
    ));
    cluster.share(&[]);
    let mount = Mount::start(&cluster, 100);
    for line in [
        "ffmpeg -v error -start_number 1001 -i FROM/sh010/plate.%04d.exr -f md5 -",
        "ffmpeg -v error -ss 0.5 -i FROM/clip.mov -f md5 -",
        "oiiotool FROM/sh010/plate.#.exr --printstats",
    ] {
        let from = |folder| output(tool(&cluster, &line.replace("FROM", folder)));
        assert_eq!(from("mnt"), from("reel"), "{line}");
    }
    assert_eq!(mount.served(), 24 + 1 + 1, "the frames, their listing and the movie");

    mount.revoke();
    eventually("the mount knows", || mount.names("").err());
    assert_ne!(
        Ran::of(&mut tool(&cluster, "oiiotool mnt/sh010/plate.1001.exr --printstats"), "").code,
        0
    );
}

#[test]
fn a_count_that_runs_out_is_not_taken_for_the_end_of_a_sequence() {
    let cluster = Cluster::new();
    make_frames(&cluster, "sh010", 40);
    cluster.share(&[]);
    let _mount = Mount::start(&cluster, 12);
    let probe = "ffprobe -v error -show_entries stream=duration_ts -start_number 1001 mnt/sh010/plate.%04d.exr";
    assert!(output(tool(&cluster, probe)).contains("duration_ts=40"));
    let transcode =
        "ffmpeg -v error -xerror -start_number 1001 -i mnt/sh010/plate.%04d.exr -f null -";
    assert_ne!(Ran::of(&mut tool(&cluster, transcode), "").code, 0);
}

#[test]
fn forty_shots_are_transcoded_until_a_revocation_that_the_receipt_and_the_audit_trail_show() {
    const FRAMES: usize = 60;
    let cluster = Cluster::new();
    make_frames(&cluster, "sh01", FRAMES);
    for shot in 2..=45 {
        let copy = cluster.path(format!("reel/sh{shot:02}"));
        crate::common::copy_folder(&cluster.path("reel/sh01"), &copy);
    }
    cluster.share(&[]);
    write(cluster.path("shots"), (1..=40).map(|shot| format!("sh{shot:02}\n")).collect::<String>());
    let admin = cluster.admin();
    let mount =
        Mount::of(&cluster, admin.ok("grant reel --to agent-1 --paths-from shots --passes 1"));
    let shots = mount.names("").unwrap();
    assert_eq!(shots.len(), 40);
    let transcode = |shot: &str, to: &str| {
        // By default it would read 5 MB to learn the format, which is a whole shot of these frames.
        let options = "-v error -xerror -threads 1 -probesize 32 -start_number 1001";
        tool(&cluster, &format!("ffmpeg {options} -i mnt/{shot}/plate.%04d.exr {to}"))
    };

    for shot in &shots[..20] {
        output(transcode(shot, &format!("{shot}.mov")));
    }
    let count = output(tool(&cluster, "ffprobe -v error -show_entries stream=nb_frames sh20.mov"));
    assert!(count.contains(&format!("nb_frames={FRAMES}")));
    // It cannot run ahead of a pipe that nobody reads.
    let mut running = transcode(&shots[20], "-f rawvideo -");
    let mut running = running.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    running.stdout.as_mut().unwrap().read_exact(&mut [0; 4096]).unwrap();
    let receipt = admin.json(&format!("revoke {} --wait", mount.cap));
    let ended = running.wait_with_output().unwrap();
    assert!(!ended.status.success() && !ended.stderr.is_empty());
    assert_ne!(Ran::of(&mut transcode(&shots[21], "late.mov"), "").code, 0);

    assert!(receipt["outstanding_at_revocation"].as_u64().unwrap() <= 64);
    assert_eq!(receipt["outstanding"], 0);
    let (served, shot) = (mount.served(), FRAMES as u64 + 1);
    assert!((1 + 20 * shot..1 + 21 * shot).contains(&served), "{served}");
    let trail = admin.ok(&format!("audit {}", mount.cap)).replace(',', "");
    for fact in ["granted", "agent-1", "revoked", &format!("{served} served")] {
        assert!(trail.contains(fact), "{fact}: {trail}");
    }
}

/// Takes away a background mount on this folder if its test fails.
pub struct Unmounts<'a>(pub &'a Cluster, pub &'a str);

impl Drop for Unmounts<'_> {
    fn drop(&mut self) {
        self.0.admin().run(&format!("unmount {}", self.1));
    }
}

#[track_caller]
fn errno<T>(result: io::Result<T>) -> Errno {
    Errno::from_io_error(&result.err().expect("it should fail")).unwrap()
}

/// The shell that unmounts after a mount's death. The mount may also have started the cache's purge.
pub fn janitor_of(parent: Pid) -> Pid {
    let parent = format!("\nPPid:\t{}\n", parent.as_raw_nonzero());
    let child = fs::read_dir("/proc").unwrap().flatten().find(|process| {
        let text = |file| fs::read_to_string(process.path().join(file)).unwrap_or_default();
        text("status").contains(&parent) && text("cmdline").contains("\0unmounter\0")
    });
    Pid::from_raw(child.unwrap().file_name().to_str().unwrap().parse().unwrap()).unwrap()
}

/// Real EXR files, `plate.1001.exr` on.
pub fn make_frames(cluster: &Cluster, shot: &str, frames: usize) {
    fs::create_dir_all(cluster.path("reel").join(shot)).unwrap();
    let source = format!("-f lavfi -i testsrc2=size=128x72 -frames:v {frames} -compression zip16");
    let to = format!("-start_number 1001 reel/{shot}/plate.%04d.exr");
    output(tool(cluster, &format!("ffmpeg -v error {source} {to}")));
}

fn tool(cluster: &Cluster, line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = cluster.command(words.next().unwrap());
    command.args(words);
    command
}

#[track_caller]
fn output(mut command: Command) -> String {
    let ran = Ran::of(&mut command, "");
    assert_eq!(ran.code, 0, "{command:?}: {}", ran.stderr);
    String::from_utf8(ran.stdout).unwrap()
}

#[test]
fn of_mounts_that_start_together_on_one_folder_one_succeeds() {
    let cluster = Cluster::new();
    cluster.share(&[("f", 9)]);
    let (agent, cap, _background) =
        (cluster.agent(1), cluster.grant(99), Unmounts(&cluster, "mnt"));
    let line = format!("mount {cap} mnt");
    for _ in 0..10 {
        let started = [(); 4].map(|()| agent.command(&line).spawn().unwrap());
        let mut codes = started.map(|mut it| it.wait().unwrap().code().unwrap());
        codes.sort();
        while agent.run("unmount mnt").code == 0 {}
        assert_eq!(codes, [0, 2, 2, 2]);
    }
    shell(&cluster, &format!("flock mnt {BINARY} --home homes/agent-1 {line}; cmp mnt/f reel/f"));
}

#[test]
fn a_pinned_mount_is_not_asked_about_a_cached_file() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/p.1.exr", 9)]);
    let mount = Mount::start(&cluster, 1);
    let cat = || Ran::of(cluster.command("timeout").args(["60", "cat", "mnt/sh010/p.1.exr"]), "");
    assert_eq!(cat().code, 0);
    crate::common::pause(mount.process.pid());
    assert_eq!(cat().stdout, noise("sh010/p.1.exr", 9));
}
