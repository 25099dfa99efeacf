//! A grantor's home moves to another machine, played by another runtime folder, while a member is down.

use std::fs;
use std::process::Command;

use crate::common::{Cluster, Process, Ran, copy_folder, eventually, noise};

#[test]
fn the_old_machine_cannot_undo_a_revocation_after_a_vouched_move() {
    let (cluster, cap, moved) = after_a_vouched_move();
    cluster.admin().ok(&format!("revoke {cap} --wait"));
    drop(moved);
    assert_old_machine_undoes_nothing(&cluster, &cap);
}

#[test]
fn nor_can_it_once_the_moved_grantor_was_replaced_by_a_new_key() {
    let (cluster, cap, moved) = after_a_vouched_move();
    let admin = cluster.admin();
    let founder = admin.ok("id");
    let newcomer = cluster.device("grantor-4").start(&format!("grantor run --founder {founder}"));
    admin.ok(&newcomer.first_line.replace("listening", "grantor add"));
    admin.ok(&format!("grantor remove {}", cluster.device("moved").ok("id")));
    admin.ok(&format!("revoke {cap} --wait"));
    drop((moved, newcomer));
    assert_old_machine_undoes_nothing(&cluster, &cap);
}

#[test]
fn a_move_is_prepared_only_for_a_stopped_grantor() {
    let cluster = Cluster::new();
    let why = cluster.admin().refused(2, "grantor prepare-move");
    assert!(why.contains("has no grantor"), "{why}");
    let running = cluster.device("grantor-1").run("grantor prepare-move");
    assert!(running.code != 0 && running.stderr.contains("stop it first"), "{}", running.stderr);
    cluster.device("grantor-1").refused(2, "grantor run --witness-gone");
}

/// Gives a live capability and the moved grantor 1, which works with grantor 2. Grantor 3 is down.
fn after_a_vouched_move() -> (Cluster, String, Process) {
    let cluster = Cluster::new();
    cluster.share(&[("f", 100)]);
    let cap = cluster.grant(10);
    cluster.stop("grantor-3");
    cluster.stop("grantor-1");
    let (old, new) = (cluster.path("homes/grantor-1"), cluster.path("homes/moved"));

    copy_folder(&old, &new);
    let unprepared = Process::start(&mut on_new_machine(&cluster, "grantor run --vouch"));
    wait_for_status(&cluster, &["`--vouch` is not enough", "prepare-move"]);
    drop(unprepared);
    let elsewhere = Ran::of(&mut on_new_machine(&cluster, "grantor prepare-move"), "");
    assert!(
        elsewhere.code == 2 && elsewhere.stderr.contains("is not here"),
        "{}",
        elsewhere.stderr
    );

    fs::remove_dir_all(&new).unwrap();
    cluster.device("grantor-1").ok("grantor prepare-move");
    copy_folder(&old, &new);
    let moved = Process::start(&mut on_new_machine(&cluster, "grantor run --vouch"));
    assert_eq!(cluster.agent(1).once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
    (cluster, cap, moved)
}

/// Only the old machine and grantor 3 run, and neither has heard of the revocation.
fn assert_old_machine_undoes_nothing(cluster: &Cluster, cap: &str) {
    cluster.kill("grantor-2");
    // A peer remembers a revocation for as long as it runs, and a device how far the log had come.
    cluster.kill("admin");
    cluster.restart("grantor-1");
    cluster.restart("grantor-3");
    fs::remove_file(cluster.path("homes/agent-1/seen.json")).unwrap();
    wait_for_status(cluster, &["does not vote until it has heard from"]);
    cluster.agent(1).refused(6, &format!("show {cap}"));

    cluster.restart("grantor-2");
    cluster.restart("admin");
    assert_eq!(cluster.agent(1).once_available(&format!("cat {cap} f")).code, 4);
}

fn on_new_machine(cluster: &Cluster, line: &str) -> Command {
    let mut command = cluster.device("moved").command(line);
    command.env("COUNTDOWN_RUNTIME_DIR", cluster.path("new-runtime"));
    command
}

/// Asks as a device that knows only the founders.
fn wait_for_status(cluster: &Cluster, texts: &[&str]) {
    eventually(texts[0], || {
        let status = String::from_utf8(cluster.agent(2).run("status").stdout).unwrap();
        texts.iter().all(|text| status.contains(text)).then_some(())
    });
}
