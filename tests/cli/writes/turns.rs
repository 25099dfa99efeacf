//! What happens between a delivery's check and its publication.

use std::fs::{self, File};
use std::io::Write;

use countdown_client::Client;
use countdown_model::Refusal;
use countdown_model::command::{Command, Done};
use rustix::process::{Signal, kill_process};

use super::faults::{inject, put_until_killed};
use super::{grant, log_of, newest, published, put, receiving, served, staged_bytes};
use crate::common::{Cluster, MIB, Process, copy_folder, eventually, noise, pause, skip, write};

const FOLDERS_TURN: &str = "reel/.countdown/reel/turn";
/// A publication syncs this after it has logged its intent, and before it asks the grantors.
const BOUND: Option<&str> = Some("homes/admin/library/bound");
const STRACE: &str = "strace, and leave to attach it";

/// Holds a lock as a suspended command does.
fn hold(cluster: &Cluster, lock: &str) -> File {
    let file = File::create(cluster.path(lock)).unwrap();
    file.lock().unwrap();
    file
}

/// A `put` of `movie` that has begun, and the `strace` that slows it until it is dropped.
fn slow_put(cluster: &Cluster, cap: &str) -> Option<(Process, Process)> {
    write(cluster.path("movie"), noise("movie", 100 * MIB));
    let line = format!("put {cap} movie");
    let slow = inject(cluster, "pwrite64:delay_exit=200ms", None)?;
    let writer = Process::spawn(&mut cluster.agent(1).command(&line));
    eventually("some is staged", || (staged_bytes(cluster) > 0).then_some(()));
    Some((writer, slow))
}

#[test]
fn behind_a_suspended_command_put_and_share_exit_6_and_the_confirmed_take_stays() {
    let behind = |lock| {
        let cluster = receiving(0);
        let cap = grant(&cluster, "5");
        assert_eq!(put(&cluster, &cap, "one", "f").code, 0);
        let suspended = hold(&cluster, lock);
        let mut share = Process::spawn(&mut cluster.admin().command("share reel --name reel"));
        assert_eq!(put(&cluster, &cap, "two", "f").code, 6);
        assert_eq!(eventually("the share ends", || share.exit_code()), 6);
        assert_eq!(published(&cluster, "f").unwrap(), b"one");
        drop(suspended);
        assert_eq!(put(&cluster, &cap, "two", "f").code, 0);
        assert_eq!(served(&cluster, &cap), 2 + 2, "the wait cost no unit");
    };
    std::thread::scope(|threads| {
        threads.spawn(|| behind(FOLDERS_TURN));
        threads.spawn(|| behind("homes/admin/publishing/reel.lock"));
        behind("homes/admin/publishing-reel.lock");
    });
}

#[test]
fn a_refused_receive_leaves_the_folder_as_it_was() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("receive reel --path out");
    copy_folder(&cluster.path("reel"), &cluster.path("trial"));
    cluster.device("peer-1").ok("receive reel --folder trial --path comp");
    cluster.admin().refused(4, "receive reel --folder trial");
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "frame", "out/f").code, 0);
    assert!(cluster.path("reel/out/f").exists() && !cluster.path("trial/out").exists());
}

#[test]
fn a_put_that_is_under_way_follows_receive_to_a_new_folder_or_ends_with_it() {
    for (change, code) in [("--folder new", 0), ("--stop", 6)] {
        let cluster = receiving(0);
        copy_folder(&cluster.path("reel"), &cluster.path("new"));
        let Some((mut writer, slow)) = slow_put(&cluster, &grant(&cluster, "999")) else {
            return skip(STRACE);
        };
        cluster.admin().ok(&format!("receive reel {change}"));
        drop(slow);
        assert_eq!(eventually("the put ends", || writer.exit_code()), code);
        assert!(!cluster.path("reel/movie").exists());
        assert_eq!(cluster.path("new/movie").exists(), code == 0);
        assert_eq!(published(&cluster, "movie").is_some(), code == 0);
    }
}

#[test]
fn a_file_that_changes_behind_the_pieces_that_were_sent_is_not_delivered() {
    let grow = |file: File| file.set_len(101 * MIB as u64);
    let rewrite_header = |mut file: File| {
        let time = file.metadata()?.modified()?;
        file.write_all(b"header").and_then(|()| file.set_modified(time))
    };
    let touch = |file: File| file.set_modified(std::time::UNIX_EPOCH);
    for (change, code) in [(grow as fn(_) -> _, 2), (rewrite_header, 2), (touch, 0)] {
        let cluster = receiving(0);
        let Some((mut writer, slow)) = slow_put(&cluster, &grant(&cluster, "999")) else {
            return skip(STRACE);
        };
        change(File::options().write(true).open(cluster.path("movie")).unwrap()).unwrap();
        drop(slow);
        assert_eq!(eventually("the put ends", || writer.exit_code()), code);
        assert_eq!(cluster.path("reel/movie").exists(), code == 0);
    }
}

#[test]
fn a_delivery_that_cannot_be_published_leaves_no_name_and_its_repeat_is_free() {
    let cluster = receiving(0);
    let [cap, revoked] = ["99", "99"].map(|it| grant(&cluster, it));
    assert_eq!(put(&cluster, &cap, "one", "f").code, 0);
    let Some(fault) = inject(&cluster, "fsync:error=ENOSPC", BOUND) else { return skip(STRACE) };
    assert_eq!(put(&cluster, &cap, "two", "f").code, 6);
    assert_eq!(put(&cluster, &revoked, "bad", "new/g").code, 6);
    cluster.admin().ok(&format!("revoke {revoked} --wait"));
    drop(fault);
    assert_eq!(published(&cluster, "f").unwrap(), b"one");
    assert_eq!(put(&cluster, &cap, "two", "f").code, 0);
    assert_eq!(served(&cluster, &cap), 2 + 2);
    cluster.admin().ok("share reel --name reel");
    assert!(published(&cluster, "new/g").is_none() && !cluster.path("reel/new").exists());
}

#[test]
fn a_revocation_stops_a_version_that_is_made_already_but_not_the_other_deliveries_in_it() {
    let cluster = receiving(0);
    let caps = ["99", "99"].map(|it| grant(&cluster, it));
    write(cluster.path("f"), "frame");
    let turn =
        countdown_host::Turn::take(File::create(cluster.path(FOLDERS_TURN)).unwrap()).unwrap();
    let start =
        |cap| Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f --path {cap}")));
    let writers = caps.each_ref().map(start);
    eventually("both are staged", || (staged_bytes(&cluster) == 10).then_some(()));
    let Some(stall) = inject(&cluster, "fsync:delay_enter=600s", BOUND) else {
        return skip(STRACE);
    };
    drop(turn);
    let log = || fs::read_to_string(log_of(&cluster)).ok();
    let is_intended = |cap: &&String| log().unwrap().contains(&format!("\"path\":\"{cap}\""));
    let revoked = eventually("a version is made", || caps.iter().find(is_intended));
    cluster.admin().ok(&format!("revoke {revoked} --wait"));
    drop(stall);
    for (cap, mut writer) in caps.iter().zip(writers) {
        let (code, is_kept) = (eventually("the put ends", || writer.exit_code()), cap != revoked);
        assert_eq!(code, if is_kept { 0 } else { 4 });
        assert_eq!(
            [published(&cluster, cap).is_some(), cluster.path("reel").join(cap).exists()],
            [is_kept; 2]
        );
    }
}

#[test]
fn neither_a_share_nor_a_restart_publishes_what_a_killed_receiver_had_not_committed() {
    for (path, before) in [("new/f", None), ("retake", Some(b"one".to_vec()))] {
        let cluster = receiving(0);
        let cap = grant(&cluster, "99");
        assert_eq!(put(&cluster, &cap, "one", "retake").code, 0);
        let Some(strace) = inject(&cluster, "fsync:signal=KILL", BOUND) else {
            return skip(STRACE);
        };
        write(cluster.path("bad"), "bad");
        put_until_killed(&cluster, strace, &format!("put {cap} bad --path {path}"));
        cluster.admin().ok(&format!("revoke {cap}"));

        write(cluster.path("reel/own"), "the owner's");
        copy_folder(&cluster.path("reel"), &cluster.path("copy"));
        for folder in ["copy", "reel"] {
            cluster.admin().ok(&format!("share {folder} --name reel"));
        }
        cluster.restart("admin");
        eventually("it is swept", || (staged_bytes(&cluster) == 0).then_some(()));
        cluster.admin().ok("share reel --name reel");
        assert_eq!(fs::read(cluster.path("reel").join(path)).ok(), before);
        assert_eq!(published(&cluster, path), before);
        assert!(published(&cluster, "own").is_some() && !cluster.path("reel/new").exists());
    }
}

#[test]
fn a_get_displaces_nothing_that_the_folder_has_published_since_its_version() {
    for is_delivered in [true, false] {
        let cluster = receiving(1);
        let admin = cluster.admin();
        admin.ok("mirror add reel --to peer-1");
        admin.ok("share reel --name reel --wait");
        let reads = admin.ok("grant reel --to admin --reads 99 --follow");
        let plate = fs::read(cluster.path("reel/plate")).unwrap();
        write(cluster.path("reel/plate"), "a slip");
        let turn = hold(&cluster, FOLDERS_TURN);
        let mut get = Process::spawn(&mut admin.command(&format!("get {reads} reel --replace")));
        eventually("the get waits to rename", || {
            let mut open = fs::read_dir(format!("/proc/{}/fd", get.pid())).unwrap().flatten();
            open.find(|it| fs::read_link(it.path()).is_ok_and(|it| it.ends_with(FOLDERS_TURN)))
        });
        pause(get.pid());
        drop(turn);
        let cap = grant(&cluster, "9 --overwrite");
        if is_delivered {
            write(cluster.path("reel/plate"), plate);
            assert_eq!(put(&cluster, &cap, "retake", "plate --replace").code, 0);
        } else {
            write(cluster.path("reel/plate"), "retake");
            admin.ok("share reel --name reel");
        }
        kill_process(get.pid(), Signal::CONT).unwrap();
        assert_eq!(eventually("the get ends", || get.exit_code()), 2);
        assert_eq!(fs::read(cluster.path("reel/plate")).unwrap(), b"retake");

        admin.ok("share reel --name reel --wait");
        write(cluster.path("reel/plate"), "another slip");
        admin.ok(&format!("get {reads} reel --replace"));
        assert_eq!(fs::read(cluster.path("reel/plate")).unwrap(), b"retake");
        assert_eq!(put(&cluster, &cap, "final", "plate --replace").code, 0);
    }
}

#[test]
fn the_folders_own_path_on_disk_is_no_path_to_deliver_to() {
    let cluster = receiving(0);
    let (cap, top) = (grant(&cluster, "99"), cluster.path("reel").canonicalize().unwrap());
    let ran = put(&cluster, &cap, "frame", &format!("{}/sh1/f", top.display()));
    assert!(ran.code == 2 && ran.stderr.contains("top of the share"), "{ran:?}");
    assert_eq!(fs::read_dir(&top).unwrap().count(), ["plate", ".countdown"].len());
    assert_eq!(put(&cluster, &cap, "frame", "reel/f").code, 0);
}

#[test]
fn a_members_put_outlasts_the_renewal_of_its_leaf_but_not_its_revocation() {
    for (change, code) in [("renew", 0), ("revoke", 4)] {
        let cluster = receiving(0);
        let admin = cluster.admin();
        admin.ok("team add farm");
        admin.ok("team member farm agent-1");
        let cap = admin.ok("grant reel --to team:farm --writes 999");
        let Some((mut writer, slow)) = slow_put(&cluster, &cap) else { return skip(STRACE) };
        let staged = super::kept(&cluster.path("reel"), "staged").pop_first().unwrap().0;
        let leaf = staged.to_str().unwrap().rsplit('-').next().unwrap();
        admin.ok(&format!("{change} {leaf}"));
        drop(slow);
        assert_eq!(eventually("the put ends", || writer.exit_code()), code);
    }
}

#[test]
fn a_put_outlasts_the_long_turn_of_a_user_who_may_only_read_the_folder() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = receiving(0);
    let (cap, lock) = (grant(&cluster, "9"), File::open(cluster.path(FOLDERS_TURN)).unwrap());
    lock.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644)).unwrap();
    let as_a_reader = || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(2005)).unwrap();
        countdown_host::Turn::take(lock).unwrap()
    };
    let turn = std::thread::spawn(as_a_reader).join().unwrap();
    write(cluster.path("f"), "frame");
    let mut writer = Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f")));
    eventually("it is staged", || (staged_bytes(&cluster) > 0).then_some(()));
    // A waiter gives up on a silent holder after 30 s.
    std::thread::sleep(std::time::Duration::from_secs(33));
    drop(turn);
    assert_eq!(eventually("the put ends", || writer.exit_code()), 0);
}

/// The kernel may send a dead receiver's last packet again. The grantors know a copy by its name alone.
#[tokio::test]
async fn a_late_copy_of_a_commit_is_refused_once_the_receiver_has_given_it_up() {
    for fault in ["fsync:error=ENOSPC", "fsync:signal=KILL"] {
        let cluster = receiving(0);
        let (cap, admin) = (grant(&cluster, "99"), Client::open(&cluster.admin().home).unwrap());
        let last_intent = || {
            let log = fs::read_to_string(log_of(&cluster)).unwrap();
            let line = log.lines().rfind(|it| it.starts_with("{\"intended\""))?;
            Some(serde_json::from_str::<serde_json::Value>(line).ok()?["intended"].take())
        };
        let send_a_copy = async |mut intent: serde_json::Value| {
            let (name, share) =
                (serde_json::from_value(intent["request"].take()), "reel".parse().unwrap());
            admin
                .group()
                .named_command(name.unwrap(), Command::Receive { share, scope: None })
                .await
        };
        assert_eq!(put(&cluster, &cap, "one", "f").code, 0);
        assert!(matches!(send_a_copy(last_intent().unwrap()).await, Ok(Done::Published(_))));

        let Some(strace) = inject(&cluster, fault, BOUND) else { return skip(STRACE) };
        write(cluster.path("f"), "two");
        if fault.ends_with("KILL") {
            put_until_killed(&cluster, strace, &format!("put {cap} f"));
        } else {
            cluster.agent(1).refused(6, &format!("put {cap} f"));
            cluster.kill("admin");
        }
        let intent = last_intent().unwrap();
        cluster.restart("admin");
        let is_given_up = || last_intent().is_none_or(|it| it["steps"] == serde_json::json!([]));
        eventually("it is given up", || is_given_up().then_some(()));
        assert_eq!(send_a_copy(intent).await, Err(Refusal::Revoked), "{fault}");
        assert_eq!(fs::read(cluster.path("reel/f")).unwrap(), b"one");
    }
}

#[test]
fn a_writer_is_told_of_its_revocation_if_its_files_are_swept_away_as_they_are_published() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "9");
    write(cluster.path("f"), "frame");
    // A publication takes this after it has judged the delivery, and before it looks at the files.
    let library = hold(&cluster, "homes/admin/library/shares/reel/lock");
    let mut writer = Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f")));
    let waiter = format!(" {} ", cluster.pid("admin"));
    eventually("the receiver waits for its library", || {
        let locks = fs::read_to_string("/proc/locks").unwrap();
        locks.lines().any(|it| it.contains("->") && it.contains(&waiter)).then_some(())
    });
    cluster.admin().ok(&format!("revoke {cap}"));
    eventually("its file is swept away", || (staged_bytes(&cluster) == 0).then_some(()));
    drop(library);
    assert_eq!(eventually("the put ends", || writer.exit_code()), 4);
}

#[test]
fn a_pinned_get_replaces_a_slip_but_no_later_delivery() {
    for holder in ["admin", "agent-1"] {
        let cluster = receiving(1);
        let (reader, read) = (cluster.device(holder), |name| fs::read(cluster.path(name)).unwrap());
        let cap = grant(&cluster, "9 --overwrite");
        assert_eq!(put(&cluster, &cap, "take", "shot").code, 0);
        let pinned = cluster.admin().ok(&format!("grant reel --to {holder} --reads 99"));
        let get = format!("get {pinned} reel --replace");
        cluster.admin().ok("mirror add reel --to peer-1");
        write(cluster.path("reel/shot"), "a slip");
        reader.ok(&get);
        assert_eq!(read("reel/shot"), b"take");

        assert_eq!(put(&cluster, &cap, "retake", "shot --replace").code, 0);
        let ran = reader.run(&get);
        assert!(ran.code == 2 && ran.stderr.contains("later work"), "{ran:?}");
        assert_eq!(read("reel/shot"), b"retake");
        fs::remove_file(cluster.path("reel/shot")).unwrap();
        reader.ok(&get);
        assert_eq!(read("reel/shot"), b"take");
    }
}

#[test]
fn two_receivers_that_overtake_each_other_confirm_every_delivery() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    cluster.admin().ok("receive reel --path a");
    write(cluster.path("theirs/b/first"), "first");
    cluster.device("peer-1").ok("share theirs --name reel --path b");
    cluster.device("peer-1").ok("receive reel --path b");
    let cap = grant(&cluster, "999");
    for take in 0..20 {
        write(cluster.path("f"), format!("take {take}"));
        let start =
            |to| Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f --path {to}")));
        for mut job in ["a/f", "b/f"].map(start) {
            assert_eq!(eventually("the put ends", || job.exit_code()), 0, "take {take}");
        }
    }
    assert_eq!(["a/f", "b/f"].map(|it| published(&cluster, it).unwrap()), [b"take 19"; 2]);
}

#[test]
fn a_slow_receiver_serves_its_confirmed_file_in_the_version_that_another_has_just_published() {
    let cluster = Cluster::with(2, 1);
    cluster.share(&[("b/plate", 10)]);
    let admin = cluster.admin();
    admin.ok("owners reel --add peer-1");
    admin.ok("mirror add reel --to peer-2 --path b");
    admin.ok("receive reel");
    cluster.stop("peer-1");
    let reads = admin.ok("grant reel --to agent-1 --reads 99 --follow");
    // No other device ever has this one.
    assert_eq!(put(&cluster, &grant(&cluster, "9"), "frame", "a/f").code, 0);
    let Some(_slow) = inject(&cluster, "fsync:delay_enter=3s", Some("homes/admin/library")) else {
        return skip(STRACE);
    };
    write(cluster.path("theirs/b/f"), "theirs");
    let mut other = Process::spawn(
        &mut cluster.device("peer-1").command("share theirs --name reel --path b/f"),
    );
    let before = newest(&cluster);
    eventually("it is published", || {
        (newest(&cluster) > before || !other.is_running()).then_some(())
    });
    assert_eq!(cluster.agent(1).bytes(&format!("cat {reads} a/f")), b"frame");
    assert_eq!(eventually("the share ends", || other.exit_code()), 0);
}

#[test]
fn a_version_that_comes_between_a_commit_and_its_names_keeps_those_files_served() {
    for call in ["renameat2", "fsync"] {
        let cluster = receiving(1);
        let admin = cluster.admin();
        admin.ok("owners reel --add peer-1");
        cluster.stop("peer-1");
        let (cap, before) = (grant(&cluster, "9"), newest(&cluster));
        let reads = admin.ok("grant reel --to agent-1 --reads 99 --follow");
        write(cluster.path("f"), "frame");
        // Nothing touches this folder before the commit.
        let Some(stall) = inject(&cluster, &format!("{call}:delay_enter=600s"), Some("reel/a"))
        else {
            return skip(STRACE);
        };
        let mut writer =
            Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f --path a/f")));
        let is_due =
            || newest(&cluster) > before && cluster.path("reel/a/f").exists() == (call == "fsync");
        eventually("it is committed", || is_due().then_some(()));
        // It has a new row in the same folder, so the receiver cannot reuse its own record of that.
        write(cluster.path("theirs/a/g"), "theirs");
        cluster.device("peer-1").ok("share theirs --name reel --path a/g");
        let read = || cluster.agent(1).bytes(&format!("cat {reads} a/f"));
        assert!(read() == b"frame" && writer.is_running(), "{call}");
        drop(stall);
        assert_eq!(eventually("the put ends", || writer.exit_code()), 0);
        admin.ok("share reel --name reel");
        assert_eq!(read(), b"frame", "{call}");
    }
}

#[test]
fn a_retake_waits_for_the_file_that_its_killed_forerunner_is_still_naming() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "9");
    let start = |take: &str| {
        write(cluster.path("f"), take);
        Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} f --path a/f")))
    };
    let Some(stall) = inject(&cluster, "fsync:delay_enter=600s", Some("reel/a")) else {
        return skip(STRACE);
    };
    let mut first = start("one");
    eventually("it has its name", || cluster.path("reel/a/f").exists().then_some(()));
    first.kill();
    let mut second = start("two");
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(stall);
    assert_eq!(eventually("the put ends", || second.exit_code()), 0);
    assert_eq!(published(&cluster, "a/f").unwrap(), b"two");
    assert_eq!(served(&cluster, &cap), 1 + 2 + 2, "the folder and two takes, but not the wait");
}
