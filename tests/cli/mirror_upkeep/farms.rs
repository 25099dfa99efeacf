//! Jobs that publish their own paths of one share do not fail or slow each other, nor stop a `prune`.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::common::{Cluster, MIB, Process, eventually, noise, write};

fn farm(mirrors: usize) -> Cluster {
    let cluster = Cluster::with(mirrors, 1);
    cluster.share(&[("plates/1", 10)]);
    (1..=mirrors)
        .for_each(|it| drop(cluster.admin().ok(&format!("mirror add reel --to peer-{it}"))));
    cluster
}

/// Renders a frame in the job's own folder, and returns the command that publishes it.
fn render(cluster: &Cluster, job: u32, frame: &str) -> String {
    write(cluster.path(format!("job-{job}/renders/sh{job}/1")), frame);
    format!("share job-{job} --name reel --path renders/sh{job}")
}

fn spawn(cluster: &Cluster, line: &str) -> Process {
    Process::spawn(cluster.admin().command(line).stdout(Stdio::null()))
}

fn await_version(cluster: &Cluster, number: u64) {
    eventually("it is published", || {
        (cluster.admin().json("shares")[0]["number"] == number).then_some(())
    });
}

fn read_from_the_mirror(cluster: &Cluster, path: &str) -> String {
    let cap = cluster.grant(9);
    cluster.stop("admin");
    cluster.agent(1).ok(&format!("cat {cap} {path}"))
}

#[test]
fn a_prune_waits_for_a_mirror_that_is_still_copying() {
    let cluster = farm(1);
    let admin = cluster.admin();
    admin.ok(&format!("{} --wait", render(&cluster, 1, "first")));
    fs::remove_dir_all(cluster.path("job-1")).unwrap();
    cluster.stop("peer-1");
    admin.ok(&format!("{} --allow-unmirrored", render(&cluster, 2, "second")));
    assert!(admin.refused(2, "prune reel --keep 1").contains("last copy"));

    let work = fs::File::open(cluster.path("homes/peer-1/library/shares/reel/lock")).unwrap();
    work.lock().unwrap();
    cluster.restart("peer-1");
    let mut prune = spawn(&cluster, "prune reel --keep 1");
    eventually("it is copying", || {
        (admin.json("mirror list")[0]["state"] == "copying").then_some(())
    });
    assert_eq!(prune.exit_code(), None);
    drop(work);
    assert_eq!(eventually("prune has ended", || prune.exit_code()), 0);
    assert_eq!(admin.json("versions reel").as_array().unwrap().len(), 1);
    assert_eq!(read_from_the_mirror(&cluster, "renders/sh1/1"), "first");
}

#[test]
fn a_wait_that_is_overtaken_fails_only_if_its_own_file_was_replaced() {
    for (later_job, code) in [(2, 0), (1, 6)] {
        let cluster = farm(1);
        // The mirror takes the offers, and can fetch nothing yet.
        cluster.stop("admin");
        let mut first = spawn(&cluster, &format!("{} --wait", render(&cluster, 1, "first")));
        await_version(&cluster, 2);
        cluster.admin().ok(&render(&cluster, later_job, "the later one"));
        cluster.restart("admin");
        assert_eq!(eventually("the wait has ended", || first.exit_code()), code);
        if code == 0 {
            fs::remove_dir_all(cluster.path("job-1")).unwrap();
            assert_eq!(read_from_the_mirror(&cluster, "renders/sh1/1"), "first");
        }
    }
}

#[test]
fn a_lost_frame_fails_only_the_waits_that_cover_it() {
    let cluster = farm(1);
    let admin = cluster.admin();
    cluster.stop("peer-1");
    admin.ok(&format!("{} --allow-unmirrored", render(&cluster, 1, "lost")));
    fs::remove_dir_all(cluster.path("job-1")).unwrap();
    cluster.restart("peer-1");
    admin.ok(&format!("{} --wait", render(&cluster, 2, "second")));
    admin.refused(6, "mirror add reel --to peer-1");

    fs::remove_dir_all(cluster.path("job-2")).unwrap();
    let cap = admin.ok("grant reel --to agent-1 --reads 9 --path renders/sh2");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} renders/sh2/1")), "second");
    cluster.stop("admin");
    assert_eq!(admin.run(&format!("{} --wait", render(&cluster, 3, "not served"))).code, 6);
}

#[test]
fn a_silent_mirror_holds_up_no_publication() {
    let cluster = farm(2);
    cluster.pause("peer-2");
    let mut job = 0;
    // It used to cost each one a second, so one that is quicker will do.
    eventually("one is published within a second", || {
        job += 1;
        let (line, began) = (render(&cluster, job, "frame"), Instant::now());
        let mut share = spawn(&cluster, &line);
        await_version(&cluster, u64::from(job) + 1);
        let took = began.elapsed();
        assert_eq!(eventually("it has ended", || share.exit_code()), 0);
        (took < Duration::from_secs(1)).then_some(())
    });
}

#[test]
fn a_wait_fails_while_no_mirror_is_appointed_to_one_of_its_files() {
    let cluster = Cluster::with(2, 1);
    let admin = cluster.admin();
    cluster.share(&[("plates/1", 10)]);
    write(cluster.path("job-1/renders/sh1/2"), "second");
    let wait = format!("{} --wait", render(&cluster, 1, "first"));
    for (appointment, lacking) in [
        (None, "renders/sh1/1"),
        (Some("peer-1 --on-demand"), "renders/sh1/1"),
        (Some("peer-1 --path plates"), "renders/sh1/1"),
        (Some("peer-1 --path renders/sh1/1"), "renders/sh1/2"),
    ] {
        appointment.map(|it| admin.ok(&format!("mirror add reel --to {it}")));
        let ran = admin.run(&wait);
        assert!(ran.code == 6 && ran.stderr.contains(lacking), "{appointment:?}: {}", ran.stderr);
    }
    let whole = admin.run("share reel --name reel --wait");
    assert!(whole.code == 6 && whole.stderr.contains("no mirror copies"), "{}", whole.stderr);
    // Two mirrors may have the files between them.
    admin.ok("mirror add reel --to peer-2 --path renders/sh1/2");
    admin.ok(&wait);
    fs::remove_dir_all(cluster.path("job-1")).unwrap();
    assert_eq!(read_from_the_mirror(&cluster, "renders/sh1/2"), "second");
}

#[test]
fn a_stopped_mirror_of_other_paths_fails_no_wait() {
    let cluster = farm(2);
    cluster.admin().ok("mirror add reel --to peer-2 --path plates");
    cluster.stop("peer-2");
    cluster.admin().ok(&format!("{} --wait", render(&cluster, 1, "first")));
    fs::remove_dir_all(cluster.path("job-1")).unwrap();
    assert_eq!(read_from_the_mirror(&cluster, "renders/sh1/1"), "first");
}

#[test]
fn a_mirror_that_publishes_during_a_wait_still_fetches_and_confirms_its_files() {
    for (mirrors, has_source, code) in [(2, true, 0), (1, true, 0), (1, false, 6)] {
        let cluster = farm(mirrors);
        let admin = cluster.admin();
        admin.ok("owners reel --add peer-1");
        // The mirrors take the offer, and can fetch nothing yet.
        cluster.stop("admin");
        let mut first = spawn(&cluster, &format!("{} --wait", render(&cluster, 1, "first")));
        await_version(&cluster, 2);
        eventually("the mirrors have tried", || {
            let rows = admin.json("mirror list");
            rows.as_array().unwrap().iter().all(|it| it["state"] == "failing").then_some(())
        });
        let second = format!("{} --allow-unmirrored", render(&cluster, 2, "second"));
        cluster.device("peer-1").ok(&second);
        if has_source {
            cluster.restart("admin");
        }
        assert_eq!(eventually("the wait has ended", || first.exit_code()), code);
        if code == 0 {
            assert!(cluster.object("peer-1", "first").exists());
            fs::remove_dir_all(cluster.path("job-1")).unwrap();
            assert_eq!(read_from_the_mirror(&cluster, "renders/sh1/1"), "first");
        }
    }
}

#[test]
fn an_export_has_later_frames_though_one_is_lost() {
    let cluster = farm(1);
    let admin = cluster.admin();
    cluster.stop("peer-1");
    admin.ok(&format!("{} --allow-unmirrored", render(&cluster, 1, "lost")));
    fs::remove_dir_all(cluster.path("job-1")).unwrap();
    cluster.restart("peer-1");
    for (job, frame) in [(2, "second"), (3, "third")] {
        admin.ok(&format!("{} --wait", render(&cluster, job, frame)));
        let tree = cluster.export_what_is_there("peer-1", "reel");
        assert_eq!(fs::read_to_string(tree.join(format!("renders/sh{job}/1"))).unwrap(), frame);
    }
}

#[test]
fn an_overtaken_wait_succeeds_though_the_mirror_missed_its_offer() {
    let cluster = farm(1);
    let admin = cluster.admin();
    admin.ok("mirror allow admin --bytes 1 --on peer-1");
    let line = format!("{} --allow-unmirrored --wait", render(&cluster, 1, "first"));
    let mut wait = admin.start(&line);
    crate::common::pause(wait.pid());
    admin.ok(&format!("{} --allow-unmirrored", render(&cluster, 2, "second")));
    admin.ok("mirror allow admin --bytes 1GiB --on peer-1");
    admin.ok("mirror add reel --to peer-1");
    rustix::process::kill_process(wait.pid(), rustix::process::Signal::CONT).unwrap();
    assert_eq!(eventually("the wait has ended", || wait.exit_code()), 0);
}

#[test]
fn prunes_do_not_grow_a_mirrors_memory() {
    let cluster = Cluster::with(1, 0);
    (0..20_000)
        .for_each(|it| write(cluster.path(format!("reel/sh{}/{it}", it / 500)), it.to_string()));
    cluster.share(&[]);
    cluster.admin().ok("mirror add reel --to peer-1");
    let resident_after = |job: u32| {
        cluster.admin().ok(&format!("{} --wait", render(&cluster, job, &format!("frame {job}"))));
        cluster.admin().ok("prune reel --keep 1");
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid("peer-1"))).unwrap();
        let kib = status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap();
        kib.parse::<u64>().unwrap() >> 10
    };
    let mib = Vec::from_iter((0..8).map(resident_after));
    assert!(mib[7] <= mib[0] + 100, "{mib:?}");
}

#[test]
fn a_small_change_to_a_large_file_costs_a_mirror_and_a_reader_few_reads_and_no_change_costs_more_than_all()
 {
    let cluster = farm(1);
    let (admin, mut cut) = (cluster.admin(), noise("cut", 64 * MIB + 5));
    let publish_and_get = |cut: &[u8], reads: u64| {
        write(cluster.path("reel/cut"), cut);
        admin.ok("share reel --name reel --wait");
        let cap = admin.ok(&format!("grant reel --to agent-1 --path cut --reads {reads}"));
        cluster.agent(1).ok(&format!("get {cap} copy --delete"));
        for copy in [cluster.path("copy/cut"), cluster.object("peer-1", cut)] {
            assert!(fs::read(copy).unwrap() == cut);
        }
    };
    publish_and_get(&cut, 66);
    cut[40 * MIB - 9..][..MIB].fill(0);
    cut.extend(b"appended");
    write(cluster.path("reel/cut"), &cut);
    let read_by_publisher = || {
        let io = fs::read_to_string(format!("/proc/{}/io", cluster.pid("admin"))).unwrap();
        io.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
    };
    let before = read_by_publisher();
    admin.ok("share reel --name reel --wait");
    assert!(read_by_publisher() - before < 8 * MIB);
    publish_and_get(&cut, 20);

    // Only the pieces that a search samples stay.
    let mut other = noise("other", cut.len());
    other[16 * MIB..17 * MIB].copy_from_slice(&cut[16 * MIB..17 * MIB]);
    publish_and_get(&other, 66);
}

#[test]
fn a_wait_for_some_paths_has_the_mirror_look_at_other_folders_only_if_it_has_lost_one_of_those() {
    let cluster = farm(1);
    let (admin, line) = (cluster.admin(), format!("{} --wait", render(&cluster, 1, "first")));
    let plate = cluster.object("peer-1", noise("plates/1", 10));
    fs::remove_file(&plate).unwrap();
    admin.ok(&line);
    assert!(!plate.exists());
    cluster.stored("peer-1", "first").iter().for_each(|it| fs::remove_file(it).unwrap());
    admin.ok(&line);
    assert!(cluster.object("peer-1", "first").exists() && plate.exists());
}

#[test]
fn prunes_succeed_while_two_owners_publish_without_a_pause() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("mirror add reel --to peer-2");
    let is_over = &std::sync::OnceLock::new();
    let pruned = std::thread::scope(|threads| {
        for owner in ["admin", "peer-1"] {
            let folder = cluster.path(format!("{owner}/{owner}"));
            let mut share =
                cluster.device(owner).command(&format!("share {owner} --name reel --path {owner}"));
            threads.spawn(move || {
                for frame in (0..2_000).take_while(|_| is_over.get().is_none()) {
                    write(folder.join(frame.to_string()), format!("{owner}{frame}"));
                    let shared = share.output().unwrap();
                    assert!(shared.status.success(), "{shared:?}");
                }
            });
        }
        let pruned = Vec::from_iter((0..12).map(|_| cluster.admin().run("prune reel --keep 1")));
        is_over.get_or_init(|| ());
        pruned
    });
    assert!(pruned.iter().all(|it| it.code == 0), "{pruned:?}");
}
