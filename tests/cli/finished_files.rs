//! Which files are finished: the kernel's answer, or else a rest. Only root can run the tests that
//! need another user's file.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Signal, kill_process};

use crate::common::{BINARY, Cluster, Process, eventually, pause, skip, write};
use crate::true_copies::shell;
use crate::watching::{
    WATCH, await_bytes, await_note, catch_up, finish, half_written, in_namespace, published, show,
};

const SHARE: &str = "share reel --name reel";

/// A share whose file `cut` is another user's, and has 3 bytes.
fn with_anothers_cut() -> Option<Cluster> {
    if !rustix::process::geteuid().is_root() {
        skip("root, to make another user's file");
        return None;
    }
    let cluster = Cluster::new();
    show(&cluster);
    shell(&cluster, "printf cut > reel/cut; chown nobody reel/cut");
    cluster.admin().ok(SHARE);
    Some(cluster)
}

/// Gets no lease on the files of `nobody`. Its notes go to `told`.
fn without_leases(cluster: &Cluster, line: &str) -> Command {
    let mut command = cluster.command("setpriv");
    command.args(["--bounding-set", "-lease,-setuid", BINARY, "--home", "homes/admin"]);
    command.args(line.split(' ')).stderr(File::create(cluster.path("told")).unwrap());
    command
}

fn open_cut(cluster: &Cluster) -> File {
    File::options().write(true).open(cluster.path("reel/cut")).unwrap()
}

/// A file that was overwritten cannot be read, so this goes by the listing.
#[track_caller]
fn assert_cut_stays_as_it_was(cluster: &Cluster) {
    // The last version is later than any look at the events so far.
    (0..3).for_each(|_| catch_up(cluster));
    let listed = cluster.agent(1).json(&format!("ls {} cut", cluster.grant(9)));
    assert!(listed.to_string().contains(r#""size":3"#), "{listed}");
}

#[test]
fn no_close_finishes_a_file_whenever_its_open_came() {
    let Some(cluster) = with_anothers_cut() else { return };
    let (mut cut, before_the_watch) = (open_cut(&cluster), open_cut(&cluster));
    let _watch = Process::start(&mut without_leases(&cluster, WATCH));
    let before_the_write = open_cut(&cluster);
    cut.write_all(b"half").unwrap();
    for other in [before_the_watch, before_the_write] {
        drop(other);
        assert_cut_stays_as_it_was(&cluster);
    }
    shell(&cluster, "touch reel/cut; cat reel/cut");
    assert_cut_stays_as_it_was(&cluster);
    finish(cut);
    await_bytes(&cluster, "cut", "half and half");
}

#[test]
fn two_opens_that_the_kernel_tells_as_one_do_not_finish_a_file() {
    let Some(cluster) = with_anothers_cut() else { return };
    let watch = Process::start(&mut without_leases(&cluster, WATCH));
    pause(watch.pid());
    let (other, mut cut) = (open_cut(&cluster), open_cut(&cluster));
    cut.write_all(b"half").unwrap();
    drop(other);
    kill_process(watch.pid(), Signal::CONT).unwrap();
    assert_cut_stays_as_it_was(&cluster);
    await_note(&cluster, "with CAP_LEASE, or give a shorter --settle");
}

#[test]
fn the_root_of_a_container_gets_no_lease_whatever_its_capabilities_say() {
    let Some(cluster) = with_anothers_cut() else { return };
    let _watch = Process::start(&mut in_namespace(&cluster, &format!("exec \"$@\" {WATCH}")));
    let other = open_cut(&cluster);
    catch_up(&cluster);
    let cut = half_written(&cluster, "reel/cut");
    catch_up(&cluster);
    drop(other);
    assert_cut_stays_as_it_was(&cluster);
    finish(cut);
    await_bytes(&cluster, "cut", "half and half");
}

#[test]
fn a_file_that_is_never_closed_is_published_as_soon_as_it_has_rested_for_a_stated_time() {
    let Some(cluster) = with_anothers_cut() else { return };
    let _watch = Process::start(&mut without_leases(&cluster, &format!("{WATCH} --settle 60")));
    let _reader = File::open(cluster.path("reel/cut")).unwrap();
    let script = "import os
os.truncate('reel/cut', 2)
os.fchown(os.open('reel/lock', os.O_CREAT | os.O_RDONLY), 4321, 4321)";
    write(cluster.path("shorten.py"), script);
    let began = Instant::now();
    shell(&cluster, "python3 shorten.py");
    await_bytes(&cluster, "cut", "cu");
    await_bytes(&cluster, "lock", "");
    assert!((59..70).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

#[test]
fn with_no_option_a_file_that_was_never_written_rests_for_a_minute() {
    let Some(cluster) = with_anothers_cut() else { return };
    let _watch = Process::start(&mut without_leases(&cluster, WATCH));
    let script = "import os
os.fchown(os.open('reel/lock', os.O_CREAT | os.O_RDONLY), 4321, 4321)";
    write(cluster.path("lock.py"), script);
    let began = Instant::now();
    shell(&cluster, "python3 lock.py");
    await_bytes(&cluster, "lock", "");
    assert!((59..70).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

/// From its namespace the watch sees no writer in `/proc`, so it has only the events.
#[test]
fn an_unclosed_write_outlasts_the_rest_but_saves_and_new_dates_do_not() {
    let Some(cluster) = with_anothers_cut() else { return };
    shell(&cluster, "cd reel; printf old > busy; printf old > dated; chown nobody busy dated");
    cluster.admin().ok(SHARE);
    let _watch = Process::start(&mut in_namespace(&cluster, &format!("exec \"$@\" {WATCH}")));
    let [cut, frame] = ["reel/cut", "reel/frame.tmp"].map(|path| half_written(&cluster, path));
    shell(&cluster, "chown nobody reel/frame.tmp; mv reel/frame.tmp reel/frame");
    catch_up(&cluster);
    // With these options it opens no file, and raises the event of a write.
    shell(&cluster, "printf new > reel/dated; touch -c -m -d yesterday reel/dated");
    eventually("a save is published", || {
        write(cluster.path("reel/busy"), "saved");
        std::thread::sleep(Duration::from_secs(1));
        let listed = cluster.agent(1).json(&format!("ls {} busy", cluster.grant(9)));
        listed.to_string().contains(r#""size":5"#).then_some(())
    });
    await_bytes(&cluster, "dated", "new");
    assert_cut_stays_as_it_was(&cluster);
    assert_eq!(published(&cluster, "frame"), None);
    drop((cut, frame));
}

#[test]
fn a_writer_that_can_be_seen_holds_its_file_back_whatever_time_is_stated() {
    let Some(cluster) = with_anothers_cut() else { return };
    let (cut, _reader) = (half_written(&cluster, "reel/cut"), File::open(cluster.path("reel/cut")));
    let share =
        || without_leases(&cluster, &format!("{SHARE} --settle 0")).status().unwrap().code();
    assert_eq!(share(), Some(2));
    await_note(&cluster, "cut`: it is still being written");
    finish(cut);
    assert_eq!(share(), Some(0));
    assert_eq!(published(&cluster, "cut").unwrap(), "half and half");
}

#[test]
fn the_stated_time_holds_wherever_a_file_comes_from_and_whatever_its_date() {
    let Some(cluster) = with_anothers_cut() else { return };
    fs::create_dir(cluster.path("reel/old")).unwrap();
    let _watch = Process::start(&mut without_leases(&cluster, &format!("{WATCH} --settle 30")));
    let [seen, unseen] = ["reel/old/f.tmp", "outside/f"].map(|path| half_written(&cluster, path));
    shell(
        &cluster,
        "chown nobody reel/old/f.tmp outside/f; touch -d yesterday outside/done; chown nobody outside/done
        mv outside reel/moved-in; mv reel/old reel/renamed; mv reel/renamed/f.tmp reel/renamed/f; sleep 4",
    );
    catch_up(&cluster);
    let paths = ["renamed/f", "moved-in/f"];
    assert_eq!(paths.map(|path| published(&cluster, path)), [None, None]);
    assert_eq!(published(&cluster, "moved-in/done"), None, "a writer can set any date");
    [seen, unseen].into_iter().for_each(finish);
    paths.iter().for_each(|path| await_bytes(&cluster, path, "half and half"));
    await_bytes(&cluster, "moved-in/done", "");
}

/// Writes on to `frame` whenever `share` has waited for longer than a writer is given to finish.
fn refuses_once_the_writer_goes_on(cluster: &Cluster, mut share: Command, frame: &mut File) {
    let mut share = share.spawn().unwrap();
    await_note(cluster, "must rest for 60 s");
    let status = eventually("it has ended", || {
        std::thread::sleep(Duration::from_secs(4));
        frame.write_all(b".").unwrap();
        share.try_wait().unwrap()
    });
    assert_eq!(status.code(), Some(2));
    await_note(cluster, "frame`: it is still being written");
    assert_eq!(published(cluster, "frame"), None);
}

#[test]
fn a_plain_share_waits_for_another_users_fresh_file_and_refuses_one_that_grows() {
    let Some(cluster) = with_anothers_cut() else { return };
    let mut frame = half_written(&cluster, "reel/frame");
    shell(&cluster, "chown nobody reel/frame; touch -d yesterday reel/frame");
    refuses_once_the_writer_goes_on(&cluster, without_leases(&cluster, SHARE), &mut frame);
    drop(frame);
    for (take, options) in [("one", " --settle 4"), ("two", "")] {
        write(cluster.path("reel/frame"), take);
        assert!(without_leases(&cluster, &format!("{SHARE}{options}")).status().unwrap().success());
        assert_eq!(published(&cluster, "frame").unwrap(), take);
    }
}

#[test]
fn a_lease_is_not_believed_on_a_fuse_disk() {
    let cluster = Cluster::new();
    show(&cluster);
    let mut frame = half_written(&cluster, "reel/frame");
    let script = format!(
        "mv reel disk; mkdir reel; bindfs --no-allow-other disk reel; trap 'umount -l reel' EXIT
        \"$@\" {SHARE} 2> told"
    );
    refuses_once_the_writer_goes_on(&cluster, in_namespace(&cluster, &script), &mut frame);
}

#[test]
fn a_published_file_need_not_rest_again_for_a_new_name_or_mode() {
    let Some(cluster) = with_anothers_cut() else { return };
    for change in ["chmod +x reel/cut", "mv reel/cut reel/final"] {
        shell(&cluster, change);
        assert!(without_leases(&cluster, SHARE).status().unwrap().success());
        assert_eq!(fs::read_to_string(cluster.path("told")).unwrap(), "");
    }
    assert_eq!(published(&cluster, "final").unwrap(), "cut");
}

#[test]
fn an_open_file_follows_a_rename_only_with_the_bytes_that_were_published() {
    let cluster = Cluster::new();
    show(&cluster);
    shell(&cluster, "mkdir reel/old; cd reel/old; printf db > db; printf one > take; touch done");
    let _watch = cluster.admin().start(WATCH);
    let open = |path| File::options().write(true).open(cluster.path(path)).unwrap();
    let (_db, mut take) = (open("reel/old/db"), open("reel/old/take"));
    let date = take.metadata().unwrap().modified().unwrap();
    take.write_all(b"t").unwrap();
    take.set_modified(date).unwrap();
    shell(&cluster, "mv reel/old reel/new");
    await_bytes(&cluster, "new/done", "");
    assert_eq!(published(&cluster, "new/db").unwrap(), "db");
    assert_eq!(published(&cluster, "new/take"), None);

    shell(&cluster, "mv reel/new/db reel/db");
    catch_up(&cluster);
    assert_eq!(published(&cluster, "db").unwrap(), "db");
}
