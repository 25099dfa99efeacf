//! A delivery replaces or deletes only published bytes, and the receiver's `share` does not undo it.

use std::fs::{self, File};
use std::io::Write;

use super::faults::{inject, put_until_killed};
use super::{grant, names, published, put, receiving};
use crate::common::{Cluster, Process, Ran, eventually, skip, write};
use crate::full_disk::Disk;
use crate::true_copies::shell;

const SHARE: &str = "share reel --name reel";

fn text(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.path(path)).unwrap()
}

/// Delivers the frames `1..=last` to `out`.
fn take(cluster: &Cluster, cap: &str, (name, last): (&str, u32), options: &str) -> Ran {
    (1..=last)
        .for_each(|at| write(cluster.path(format!("{name}/f.{at}.exr")), format!("{name} {at}")));
    cluster.agent(1).run(format!("put {cap} {name} --path out {options}").trim_end())
}

#[test]
fn no_option_replaces_or_deletes_what_the_owner_has_not_shared() {
    let cluster = receiving(0);
    let [first, cap] = ["999", "999 --overwrite"].map(|it| grant(&cluster, it));
    assert_eq!(take(&cluster, &first, ("one", 3), "").code, 0);
    for (frame, fix, options) in [
        (1, "a fix", "--replace"),
        (2, "a longer fix", "--replace --allow-revert"),
        (3, "a fix of a frame that is trimmed", "--replace --trim out/f.#.exr"),
        (4, "a new frame", "--replace --trim out/f.#.exr"),
    ] {
        let path = &format!("reel/out/f.{frame}.exr");
        write(cluster.path(path), fix);
        let ran = take(&cluster, &cap, (&format!("retake{frame}"), 2), options);
        assert!(ran.code == 2 && ran.stderr.contains("unshared"), "{ran:?}");
        assert_eq!(text(&cluster, path), fix);
        cluster.admin().ok(SHARE);
        let ran = take(&cluster, &cap, (&format!("retake{frame}"), 2), options);
        assert_eq!(ran.code, 0, "once it is shared: {ran:?}");
    }
    write(cluster.path("reel/draft"), "a draft");
    for options in ["--replace".into(), format!("--if {}", blake3::hash(b"a draft"))] {
        assert_eq!(put(&cluster, &cap, "other", &format!("draft {options}")).code, 2);
    }
    assert_eq!(text(&cluster, "reel/draft"), "a draft");
}

#[test]
fn a_new_date_mode_or_inode_is_no_unshared_work() {
    let cluster = receiving(0);
    let [first, cap] = ["99", "99 --overwrite"].map(|it| grant(&cluster, it));
    assert_eq!(take(&cluster, &first, ("one", 3), "").code, 0);
    shell(&cluster, "cd reel/out; touch f.1.exr; chmod +x f.2.exr; cp f.3.exr t; mv t f.3.exr");
    let ran = take(&cluster, &cap, ("retake", 3), "--replace");
    assert_eq!(ran.code, 0, "{ran:?}");
}

#[test]
fn a_file_that_is_open_for_writing_keeps_its_name() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    assert_eq!(take(&cluster, &cap, ("one", 2), "").code, 0);
    let mut editor = File::options().write(true).open(cluster.path("reel/out/f.2.exr")).unwrap();
    for (retake, options) in [(("longer", 3), ""), (("shorter", 1), "--trim out/f.#.exr")] {
        let ran = take(&cluster, &cap, retake, options);
        assert!(ran.code == 2 && ran.stderr.contains("is writing `out/f.2.exr`"), "{ran:?}");
    }
    editor.write_all(b"a fix").unwrap();
    assert_eq!(text(&cluster, "reel/out/f.2.exr"), "a fix");
    assert_eq!(published(&cluster, "out/f.1.exr").unwrap(), b"one 1");
}

#[test]
fn an_edit_is_its_members_own_and_a_plain_put_is_the_teams() {
    let cluster = receiving(0);
    let (admin, ana, ben) = (cluster.admin(), cluster.agent(1), cluster.agent(2));
    for line in ["team add comp", "team member comp agent-1", "team member comp agent-2"] {
        admin.ok(line);
    }
    admin.ok("grant reel --to team:comp --edit --reads 1k --writes 1k");
    ana.ok("get reel ana --delete");
    ["ana/plate", "ana/new"].iter().for_each(|it| write(cluster.path(it), "her work"));
    ana.ok("submit ana");
    ["his", "hers"].iter().for_each(|it| write(cluster.path(it), it));
    ana.ok("put reel hers --path plate");
    for path in ["plate", "new"] {
        ben.refused(2, &format!("put reel his --path {path}"));
    }
    ana.ok("put reel hers --path frame");
    ben.ok("put reel his --path frame");
    let now = ["reel/plate", "reel/new", "reel/frame"].map(|it| text(&cluster, it));
    assert_eq!(now, ["hers", "her work", "his"]);
}

#[test]
fn a_conflict_that_one_receivers_folder_does_not_show_publishes_nothing_at_the_other() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("a/plate", 9), ("a/other", 9), ("b/comp", 9), ("b/other", 9)]);
    let (admin, peer, ana) = (cluster.admin(), cluster.device("peer-1"), cluster.agent(1));
    admin.ok("owners reel --add peer-1");
    peer.ok("get reel second --delete");
    admin.ok("receive reel --path a");
    peer.ok("receive reel --path b --folder second");
    admin.ok("grant reel --to agent-1 --edit --reads 1k --writes 1k");
    ana.ok("get reel ana --delete");
    write(cluster.path("reel/b/comp"), "the owner's change");
    admin.ok(SHARE);
    shell(&cluster, "cd ana; mv a/plate b; echo hers > b/comp");
    let told = ana.refused(2, "submit ana --delete");
    assert!(told.contains("has changed `b/comp`"), "{told}");
    assert_eq!(names(&cluster, "reel/a"), ["other", "plate"]);
    ana.ok("submit ana/a/plate ana/b/plate --delete");
    assert_eq!(names(&cluster, "second/b"), ["comp", "other", "plate"]);
}

#[test]
fn a_frame_that_two_reverts_have_put_back_is_no_longer_its_writers() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let [cap, strong] = ["99", "99 --overwrite"].map(|it| grant(&cluster, it));
    assert_eq!(put(&cluster, &cap, "chosen", "f --wait").code, 0);
    cluster.admin().ok("revert reel --to 1 --delete");
    cluster.admin().ok("revert reel --to 2");
    assert_eq!(put(&cluster, &cap, "late", "f").code, 2);
    assert_eq!(published(&cluster, "f").unwrap(), b"chosen");
    assert_eq!(put(&cluster, &strong, "meant", "f --replace").code, 0);
    for text in ["one", "two", "one", "three"] {
        assert_eq!(put(&cluster, &cap, text, "g").code, 0, "it may go back and forth itself");
    }
}

#[test]
fn a_delivery_that_is_reverted_while_its_receiver_is_dead_leaves_the_folder_merely_behind() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = grant(&cluster, "99");
    assert_eq!(take(&cluster, &cap, ("good", 3), "--wait").code, 0);
    let Some(strace) = inject(&cluster, "renameat2:signal=KILL:when=3", None) else {
        return skip("strace, and leave to attach it");
    };
    (1..=4).for_each(|at| write(cluster.path(format!("bad/f.{at}.exr")), "bad"));
    put_until_killed(&cluster, strace, &format!("put {cap} bad --path out"));
    cluster.admin().ok("revert reel --to 2 --delete");
    cluster.restart("admin");
    eventually("it is settled", || cluster.path("reel/out/f.4.exr").exists().then_some(()));
    write(cluster.path("reel/notes"), "other work");
    let ran = cluster.admin().run(SHARE);
    assert!(ran.code == 0 && ran.stderr.contains("behind"), "{ran:?}");
    assert_eq!(published(&cluster, "out/f.1.exr").unwrap(), b"good 1");
    assert_eq!(published(&cluster, "out/f.4.exr"), None);
}

#[test]
fn old_frames_undo_no_retake_from_the_receivers_folder_or_from_their_writers() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99 --overwrite");
    assert_eq!(take(&cluster, &cap, ("one", 3), "--replace").code, 0);
    shell(&cluster, "cp -a reel/out yesterday");
    assert_eq!(take(&cluster, &cap, ("two", 2), "--replace --trim out/f.#.exr").code, 0);
    let ran = take(&cluster, &cap, ("one", 3), "--replace");
    assert!(ran.code == 2 && ran.stderr.contains("--allow-revert"), "{ran:?}");
    for frame in ["out/f.1.exr", "out/f.3.exr"] {
        shell(&cluster, &format!("cp -p yesterday/{} reel/out", &frame[4..]));
        assert!(cluster.admin().refused(2, SHARE).contains(frame));
        cluster.admin().ok(&format!("{SHARE} --allow-revert --path {frame}"));
    }
    for text in ["a fix", "another", "a fix"] {
        write(cluster.path("reel/out/f.2.exr"), text);
        cluster.admin().ok(SHARE);
    }
}

#[test]
fn a_disk_that_is_mounted_while_the_receiver_runs_takes_no_delivery_while_it_is_away() {
    let cluster = receiving(0);
    let (cap, host) = (grant(&cluster, "99"), Disk::mount(&cluster, "elsewhere"));
    fs::create_dir(cluster.path("reel/renders")).unwrap();
    cluster.stop("admin");
    let mut serve = Process::start(&mut host.command("admin", "serve"));
    assert!(
        host.enter()
            .args(["mount", "-t", "tmpfs", "disk", "reel/renders"])
            .status()
            .unwrap()
            .success()
    );
    let is_recorded =
        || cluster.command("grep").args(["-rqa", "renders", "reel/.countdown/reel"]).status();
    eventually("it is recorded", || is_recorded().unwrap().success().then_some(()));
    serve.stop();
    cluster.restart("admin");
    let ran = put(&cluster, &cap, "frame", "renders/f");
    assert!(ran.code == 6 && ran.stderr.contains("not mounted"), "{ran:?}");
}
