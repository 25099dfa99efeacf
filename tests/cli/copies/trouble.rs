//! Trouble at one name is that name's alone, and is reported.

use rustix::process::{Signal, kill_process};

use super::shared;
use crate::common::{BINARY, Cluster, MIB, Process, Ran, eventually, pause};
use crate::living::{await_line, publish, watch};
use crate::true_copies::shell;

#[test]
fn nothing_is_deleted_while_a_name_is_in_the_way() {
    let (cluster, get) = shared("mkdir wip; : > wip/1");
    let _watching = watch(&cluster, &format!("{} --delete", &get[4..]));
    await_line(&cluster, "version 2:");
    shell(&cluster, ": > out/final");
    publish(&cluster, "mv wip final");
    await_line(&cluster, "version 3 is not complete");
    shell(&cluster, "test -f out/wip/1; rm out/final");
    await_line(&cluster, "version 3:");
    shell(&cluster, "diff -r -x .countdown reel out");
}

#[test]
fn a_watch_outlasts_a_link_at_an_empty_folder_and_sees_an_edit_that_keeps_size_and_time() {
    let (cluster, get) = shared("mkdir renders; echo 1 > frame");
    let _watching = watch(&cluster, &get[4..]);
    await_line(&cluster, "version 2:");
    shell(
        &cluster,
        "cd out; rmdir renders; ln -s .. renders; echo 2 > frame; touch -r ../reel/frame frame",
    );
    publish(&cluster, ": > new");
    assert!(await_line(&cluster, "version 3 is not complete").contains("`frame` (and 1 more)"));
    shell(&cluster, "cd out; test -f new; rm renders frame");
    await_line(&cluster, "version 3:");
}

#[test]
fn a_bad_file_stops_no_hard_link() {
    let (cluster, get) = shared("echo held > 1; ln 1 2");
    shell(&cluster, "echo overwritten > reel/keep");
    cluster.agent(1).refused(7, &get);
    assert_eq!(shell(&cluster, "cat out/1 out/2"), "held\nheld\n");
}

#[test]
fn a_file_with_a_second_name_gets_its_executable_bit() {
    let (cluster, get) = shared("true");
    cluster.agent(1).ok(&get);
    publish(&cluster, "chmod +x keep; ln ../out/keep ../backup");
    cluster.agent(1).ok(&get);
    shell(&cluster, "test -x out/keep; test ! -x backup");
}

#[test]
fn a_link_that_leads_out_through_another_is_named_by_grant_and_fails_get() {
    let (cluster, get) =
        shared("mkdir v3; : > v3/tex; : > v3/hdr; ln -s v3 now; ln -s now/tex tex");
    let paths = "--path tex now v3/hdr";
    let granted = cluster.admin().run(&format!("grant reel --to agent-1 --reads 9 {paths}"));
    assert!(granted.code == 0 && granted.stderr.contains("`tex` to `v3/tex`"), "{granted:?}");
    assert!(cluster.agent(1).refused(3, &format!("{get} {paths}")).contains("`v3/tex`"));
    cluster.agent(1).ok(&format!("{get} {paths} v3/tex"));
}

#[test]
fn an_update_needs_its_record_and_a_download_says_that_it_has_none() {
    let (cluster, get) = shared("true");
    shell(&cluster, "mkdir -p homes/agent-1/cache; : > homes/agent-1/cache/copies");
    assert!(cluster.agent(1).refused(1, &format!("{get} --delete")).contains("cannot be saved"));
    let plain = cluster.agent(1).run(&get);
    assert!(plain.code == 0 && plain.stderr.contains("cannot be saved"), "{plain:?}");
}

#[test]
fn a_deep_chain_of_folders_is_deleted() {
    let (cluster, get) = shared(&format!("mkdir -p {}", "d/".repeat(1500)));
    cluster.agent(1).ok(&get);
    publish(&cluster, "rm -r d");
    cluster.agent(1).ok(&format!("{get} --delete"));
    assert!(!cluster.path("out/d").exists());
}

#[test]
fn a_get_gives_up_on_a_file_that_a_stopped_one_holds() {
    let (cluster, _) = shared("head -c 3000000 /dev/urandom > movie");
    let get = format!("get {} out --path movie", cluster.grant(2));
    cluster.agent(1).refused(5, &get);
    let part = std::fs::File::open(cluster.path(shell(&cluster, "ls out/.*.part").trim())).unwrap();
    part.lock().unwrap();
    let mut second = Process::spawn(&mut cluster.agent(1).command(&get));
    assert_eq!(eventually("it gives up", || second.exit_code()), 6);
}

#[test]
fn a_watch_that_starts_in_an_outage_waits() {
    let (cluster, get) = shared("true");
    let away = ["grantor-1", "grantor-2"];
    away.iter().for_each(|grantor| cluster.stop(grantor));
    let mut stopped = watch(&cluster, &get[4..]);
    await_line(&cluster, "the watch cannot start yet");
    assert!(stopped.stop());
    let _watching = watch(&cluster, &get[4..]);
    await_line(&cluster, "the watch cannot start yet");
    away.iter().for_each(|grantor| cluster.restart(grantor));
    await_line(&cluster, "version 1:");
    cluster.agent(1).refused(3, &format!("{get} --watch --path typo"));
}

#[test]
fn a_watch_whose_output_is_gone_goes_on() {
    let (cluster, get) = shared("true");
    let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let _watching =
        Process::spawn(cluster.agent(1).command(&format!("{get} --watch")).stdout(full));
    for take in ["1", "2", "3"] {
        publish(&cluster, &format!(": > {take}"));
        eventually("it is copied", || cluster.path("out").join(take).exists().then_some(()));
    }
}

#[test]
fn gets_that_run_together_turn_links_into_folders_and_back() {
    let (cluster, get) = shared("true");
    let kinds = ["ln -s keep sh$n", "mkdir sh$n; echo frame > sh$n/frame"];
    for make in kinds.iter().cycle().take(16) {
        publish(&cluster, &format!("rm -rf sh*; for n in $(seq 30); do {make}; done"));
        let start = |_| cluster.agent(1).command(&format!("{get} --delete")).spawn().unwrap();
        let ended = [(); 4].map(start).map(|mut get| get.wait().unwrap().code());
        assert_eq!(ended, [Some(0); 4]);
        shell(&cluster, "diff -r -x .countdown --no-dereference reel out >&2");
    }
}

#[test]
fn a_get_whose_working_file_was_deleted_does_not_name_that_of_another() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("movie", 3 * MIB)]);
    let (agent, cap) = (cluster.agent(1), cluster.grant(99));
    agent.ok(&format!("ls {cap}"));
    cluster.pause("admin");
    let mut first = Process::spawn(&mut agent.command(&format!("get {cap} out")));
    let has_begun = || shell(&cluster, "ls out/.*.blocks || true").contains("blocks");
    eventually("it has begun", || has_begun().then_some(()));
    pause(first.pid());
    cluster.signal("admin", Signal::CONT);
    shell(&cluster, "rm out/.countdown-*");
    let few = cluster.grant(2);
    agent.refused(5, &format!("get {few} out"));
    kill_process(first.pid(), Signal::CONT).unwrap();
    assert_eq!(eventually("it ends", || first.exit_code()), 2);
    assert!(!cluster.path("out/movie").exists());
    agent.ok(&format!("get {cap} out"));
    shell(&cluster, "diff -r -x .countdown reel out");
}

#[test]
fn a_get_that_runs_out_of_descriptors_says_so() {
    let (cluster, get) = shared("for it in $(seq 200); do echo $it > $it; done");
    let agent = cluster.agent(1);
    // With the listing cached, its files are open before it dials.
    agent.ok(&format!("ls {}", get.split(' ').nth(1).unwrap()));
    for limit in [40, 48, 64, 96] {
        let line = format!("ulimit -n {limit}; {BINARY} --home homes/agent-1 {get}{limit}");
        let ran = Ran::of(cluster.command("sh").args(["-c", &line]), "");
        assert!(
            ran.code == 0 || (ran.code == 1 && ran.stderr.contains("open")),
            "{limit}: {ran:?}"
        );
        agent.ok(&format!("{get}{limit}"));
        shell(&cluster, &format!("diff -r -x .countdown reel out{limit}"));
    }
}

#[test]
fn a_watch_of_its_working_folder_goes_on_in_one_that_takes_its_place() {
    let (cluster, get) = shared("mkdir ../out");
    let mut watch = cluster.agent(1).command(&get.replace(" out", " . --watch"));
    let _watching = Process::start(watch.current_dir(cluster.path("out")));
    publish(&cluster, "mv ../out ../old; mkdir -p ../out; : > new");
    eventually("it is copied", || cluster.path("out/new").exists().then_some(()));
}
