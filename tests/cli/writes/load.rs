//! A delivery costs what its own files cost. These tests count work, and time nothing.

use std::fs;

use countdown_model::delivery::{FromReceiver, PARTIAL_FILES, ToReceiver};
use rustix::process::{Resource, Rlimit, prlimit};

use super::faults::{inject, trace};
use super::hostile::{add, ask, file, writer};
use super::{grant, kept, names, put, receiving};
use crate::common::{Cluster, MIB, Process, eventually, skip, write};

const STRACE: &str = "strace, and leave to attach it";

/// How often the receiver makes the system `call`, on `path` if there is one, during `work`.
fn count(cluster: &Cluster, call: &str, path: Option<&str>, work: impl FnOnce()) -> Option<usize> {
    let mut strace = trace(cluster, &format!("trace={call}"), path, "calls")?;
    work();
    strace.stop();
    Some(fs::read_to_string(cluster.path("calls")).unwrap().matches(&format!("{call}(")).count())
}

fn limit_descriptors(cluster: &Cluster, most: u64) {
    let limit = Rlimit { current: Some(most), maximum: Some(most) };
    prlimit(Some(cluster.pid("admin")), Resource::Nofile, limit).unwrap();
}

#[test]
fn new_names_with_accents_do_not_each_list_their_folder() {
    let cluster = receiving(0);
    cluster.share(&[("shot/sce\u{300}ne.0", 5)]);
    (0..200).for_each(|at| write(cluster.path(format!("out/sc\u{e8}ne.{at}")), "x"));
    let line = format!("put {} out --path shot --replace", grant(&cluster, "999 --overwrite"));
    let deliver = || drop(cluster.agent(1).ok(&line));
    let Some(calls) = count(&cluster, "getdents64", Some("reel/shot"), deliver) else {
        return skip(STRACE);
    };
    assert!((1..200).contains(&calls), "{calls}");
    assert_eq!(names(&cluster, "reel/shot").len(), 200);
}

#[test]
fn a_deep_path_is_not_walked_from_the_top_for_each_folder_that_is_made() {
    const DEPTH: usize = 200;
    let cluster = receiving(0);
    for (top, writes, code) in [("made", 2 * DEPTH, 0), ("undone", DEPTH, 5)] {
        let (cap, path) =
            (grant(&cluster, &writes.to_string()), format!("{top}/{}f", "d/".repeat(DEPTH)));
        let deliver = || assert_eq!(put(&cluster, &cap, "x", &path).code, code);
        let Some(calls) = count(&cluster, "openat", None, deliver) else { return skip(STRACE) };
        assert!((DEPTH * usize::from(code == 0)..30 * DEPTH).contains(&calls), "{top}: {calls}");
        assert_eq!(cluster.path("reel").join(top).exists(), code == 0);
    }
}

#[test]
fn a_take_that_the_share_refuses_is_refused_at_once_and_holds_back_no_other_delivery() {
    let cluster = receiving(1);
    cluster.admin().ok("owners reel --add peer-1");
    let fill = |folder: &str| {
        (0..100).for_each(|at| write(cluster.path(format!("{folder}/{at}")), folder))
    };
    ["reel/deleted", "theirs/behind"].into_iter().for_each(fill);
    cluster.admin().ok("share reel --name reel");
    cluster.device("peer-1").ok("share theirs --name reel --path behind");
    fs::remove_dir_all(cluster.path("reel/deleted")).unwrap();
    write(cluster.path("new"), "new");
    for take in ["deleted", "behind"] {
        fill(&format!("out/{take}"));
        let lines = [format!("out/{take} --path {take}"), format!("new --path {take}/")];
        let lines = lines.map(|it| format!("put {} {it}", grant(&cluster, "999")));
        let turn = fs::File::create(cluster.path("homes/admin/publishing-reel.lock")).unwrap();
        let turn = countdown_host::Turn::take(turn).unwrap();
        let staged = || kept(&cluster.path("reel"), "staged").len();
        let deliver = || {
            let before = staged();
            let jobs = lines.map(|it| Process::spawn(&mut cluster.agent(1).command(&it)));
            eventually("all are staged", || (staged() == before + 101).then_some(()));
            drop(turn);
            assert_eq!(jobs.map(|mut job| eventually("the put ends", || job.exit_code())), [2, 0]);
        };
        // Each try to publish syncs the top folder once.
        let Some(tries) = count(&cluster, "fsync", Some("reel"), deliver) else {
            return skip(STRACE);
        };
        assert!((1..50).contains(&tries), "{take}: {tries}");
        assert_eq!(names(&cluster, &format!("reel/{take}")), ["new"]);
        // No peer may have the deleted files, and then the whole share cannot be granted.
        let cap =
            cluster.admin().ok(&format!("grant reel --to agent-1 --reads 99 --path {take}/new"));
        let read = cluster.agent(1).once_available(&format!("cat {cap} {take}/new"));
        assert_eq!(read.stdout, b"new", "{read:?}");
    }
}

#[test]
fn the_short_files_of_a_farm_share_a_bounded_number_of_descriptors() {
    let cluster = receiving(0);
    (0..32).for_each(|at| write(cluster.path(format!("out/{at}")), "x"));
    let lines = Vec::from_iter(
        (0..24).map(|job| format!("put {} out --path {job}", grant(&cluster, "99"))),
    );
    // The first file on a disk waits for that disk's trial.
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "x", "first").code, 0);
    limit_descriptors(&cluster, 560);
    let Some(stall) = inject(&cluster, "fsync:delay_enter=600s", None) else { return skip(STRACE) };
    let mut jobs =
        Vec::from_iter(lines.iter().map(|it| Process::spawn(&mut cluster.agent(1).command(it))));
    let staged = || kept(&cluster.path("reel"), "staged").len();
    eventually("the receiver has all that it takes", || (staged() >= 256).then_some(()));
    // Time for a receiver with no bound to run out.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(staged(), 256);
    drop(stall);
    jobs.iter_mut().for_each(|job| assert_eq!(eventually("the put ends", || job.exit_code()), 0));
}

#[tokio::test]
async fn so_do_its_long_files() {
    let cluster = receiving(0);
    let (cap, long) = (grant(&cluster, "999"), vec![0; MIB + 1]);
    let ToReceiver::Add { action, .. } = file("f", &long) else { unreachable!() };
    limit_descriptors(&cluster, 440);
    let begin_all = async |job| {
        let mut peer = writer(&cluster, &cap).await;
        for id in 0..PARTIAL_FILES as u64 {
            let answer =
                ask(&mut peer, add(id, &format!("{job}-{id}"), action), &long[..MIB]).await;
            assert_eq!(answer, Some(FromReceiver::More { id, offset: MIB as u64 }));
        }
        peer
    };
    futures::future::join_all((0..28).map(begin_all)).await;
}

#[test]
fn a_receiver_that_takes_long_to_admit_a_writer_is_not_taken_for_dead() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "9");
    write(cluster.path("f"), "frame");
    let Some(stall) = inject(&cluster, "read:delay_enter=600s", Some("homes/admin/receiving.json"))
    else {
        return skip(STRACE);
    };
    let mut job = Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f")));
    // A writer gives a silent receiver two tries of 8 s.
    std::thread::sleep(std::time::Duration::from_secs(20));
    assert!(job.is_running() && !cluster.path("reel/f").exists());
    drop(stall);
    assert_eq!(eventually("the put ends", || job.exit_code()), 0);
}

#[test]
fn jobs_that_wait_together_are_each_answered_for_their_own_files_and_ask_for_no_check() {
    let cluster = receiving(2);
    let admin = cluster.admin();
    cluster.share(&[("up/old", 1), ("down/old", 1)]);
    admin.ok("mirror add reel --to peer-1 --path up");
    admin.ok("mirror add reel --to peer-2 --path down");
    ["peer-1", "peer-2"].iter().for_each(|it| cluster.stop(it));
    let cap = grant(&cluster, "999");
    // No mirror can ever get this frame.
    assert_eq!(put(&cluster, &cap, "bad", "up/bad").code, 0);
    fs::remove_file(cluster.path("reel/up/bad")).unwrap();
    cluster.restart("peer-1");
    let revisions = || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let mirrors = runtime.block_on(async {
            countdown_client::Client::open(&admin.home)
                .unwrap()
                .mirrors("reel".parse().unwrap())
                .await
        });
        Vec::from_iter(mirrors.unwrap().iter().map(|it| it.target.revision))
    };
    write(cluster.path("good"), "good");
    let put_all = || {
        let kinds = [("up", 0), ("down", 6), ("unmirrored", 6)].repeat(4).into_iter().enumerate();
        let jobs = Vec::from_iter(kinds.map(|(job, (folder, code))| {
            let line = format!("put {cap} good --path {folder}/{job} --wait");
            (Process::spawn(&mut cluster.agent(1).command(&line)), code)
        }));
        for (mut job, code) in jobs {
            assert_eq!(eventually("the put ends", || job.exit_code()), code);
        }
    };
    put_all();
    // The same files make no new version.
    let before = revisions();
    put_all();
    cluster.agent(1).ok(&format!("put {cap} good --path up/0 --wait"));
    assert_eq!(revisions(), before, "a revision with no version is a check of all files");
}
