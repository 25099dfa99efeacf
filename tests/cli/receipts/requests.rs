//! A delegation whose lender never learned its id never works, and does not stay live.

use std::fs::{self, File};
use std::io::{PipeReader, PipeWriter, Write};
use std::time::{Duration, Instant};

use countdown_client::Client;
use countdown_model::Refusal;
use countdown_model::command::{Command, Done, Issue};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::Signal;

use crate::common::{Cluster, Process, eventually, write};

const GRANTORS: [&str; 3] = ["grantor-1", "grantor-2", "grantor-3"];

/// `agent-1` holds nine reads. Also returns that capability, and the command that lends them all.
fn lender() -> (Cluster, String, String) {
    let cluster = Cluster::with(0, 2);
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(9);
    let lend = format!("delegate {cap} --to agent-2 --reads 9");
    (cluster, cap, lend)
}

fn stored_requests(cluster: &Cluster) -> Vec<String> {
    let entries = fs::read_dir(cluster.agent(1).home.join("requests")).into_iter().flatten();
    let names = entries.map(|it| it.unwrap().file_name().into_string().unwrap());
    names.filter(|it| !it.starts_with('.')).collect()
}

/// Also those that wait for a confirmation.
fn live_loans(cluster: &Cluster) -> usize {
    let access = cluster.admin().once_available("access reel --json").stdout;
    let access: serde_json::Value = serde_json::from_slice(&access).unwrap();
    let all = access["capabilities"].as_array().unwrap().iter();
    let states = all.filter(|it| it["holder"] == "agent-2").map(|it| &it["state"]);
    states.filter(|it| *it == "live" || *it == "unconfirmed").count()
}

/// The borrower is not told of the one loan, and cannot use its id either.
fn assert_loan_gives_nothing(cluster: &Cluster) {
    let (borrower, access) = (cluster.agent(2), cluster.admin().json("access reel"));
    let mut all = access["capabilities"].as_array().unwrap().iter();
    let loan = all.find(|it| it["holder"] == "agent-2").unwrap()["id"].as_str().unwrap();
    assert_eq!(borrower.json("caps"), serde_json::json!([]));
    assert_eq!(borrower.json(&format!("show {loan}"))["state"], "unconfirmed");
    for line in [format!("delegate {loan} --to agent-2 --reads 1"), format!("cat {loan} f")] {
        let said = borrower.refused(6, &line);
        assert!(said.contains("has not finished"), "{said}");
    }
}

/// Has a copy of the lender's delegation reach the grantors. Whether a real one does is a race.
fn deliver(cluster: &Cluster, cap: &str, request: &str) -> Result<Done, Refusal> {
    let issue = Issue { to: vec!["agent-2".parse()?], reads: 9, scope: None, leaves: None };
    let command = Command::Delegate { parent: cap.parse()?, issue, pooled: false };
    let (runtime, name) = (tokio::runtime::Runtime::new().unwrap(), request.parse()?);
    eventually("the grantors decide", || {
        let result = runtime.block_on(async {
            Client::open(cluster.agent(1).home)?.group().named_command(name, command.clone()).await
        });
        Some(result).filter(|it| !it.as_ref().is_err_and(Refusal::is_undecided))
    })
}

/// Returns the request that the error names.
fn fail_to_lend(cluster: &Cluster, lend: &str) -> String {
    GRANTORS[1..].iter().for_each(|it| cluster.pause(it));
    let said = cluster.agent(1).refused(6, lend);
    GRANTORS[1..].iter().for_each(|it| cluster.signal(it, Signal::CONT));
    let request = &said.split("--request ").nth(1).unwrap_or_else(|| panic!("{said}"))[..16];
    assert_eq!(stored_requests(cluster), [request]);
    request.into()
}

/// A command that prints its ids to this stops between their issue and their confirmation.
fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut full) = std::io::pipe().unwrap();
    fcntl_setfl(&full, OFlags::NONBLOCK).unwrap();
    while full.write(b"\n").is_ok() {}
    fcntl_setfl(&full, OFlags::empty()).unwrap();
    (reader, full)
}

/// Returns what the commands said.
fn run_until_nothing_is_stored(cluster: &Cluster) -> String {
    let mut said = String::new();
    eventually("the request is revoked", || {
        said += &cluster.agent(1).run("caps").stderr;
        stored_requests(cluster).is_empty().then_some(())
    });
    said
}

#[test]
fn a_failed_delegation_is_revoked_by_the_lenders_next_command_whenever_it_arrives() {
    let (cluster, cap, lend) = lender();
    let request = fail_to_lend(&cluster, &lend);
    deliver(&cluster, &cap, &request).unwrap();
    assert_eq!(live_loans(&cluster), 1);
    assert_loan_gives_nothing(&cluster);
    assert!(run_until_nothing_is_stored(&cluster).contains(&request));
    assert_eq!(live_loans(&cluster), 0);

    let request = fail_to_lend(&cluster, &lend);
    run_until_nothing_is_stored(&cluster);
    let _ = deliver(&cluster, &cap, &request);
    assert_eq!(live_loans(&cluster), 0);
}

#[test]
fn a_delegation_is_stored_under_the_name_by_which_the_grantors_know_it() {
    let (cluster, _, lend) = lender();
    let request = eventually("a delegation outlasts a pause of the grantors", || {
        run_until_nothing_is_stored(&cluster);
        GRANTORS.iter().for_each(|it| cluster.pause(it));
        let mut lending = Process::spawn(&mut cluster.agent(1).command(&lend));
        let request = eventually("it is stored", || stored_requests(&cluster).pop());
        GRANTORS.iter().for_each(|it| cluster.signal(it, Signal::CONT));
        (eventually("it ends", || lending.exit_code()) == 0).then_some(request)
    });
    cluster.agent(1).ok("caps");
    assert_eq!(live_loans(&cluster), 1);
    assert_eq!(cluster.agent(1).json(&format!("revoke --request {request} --wait"))["revoked"], 1);
    cluster.agent(1).refused(2, "revoke --request 12");
}

#[test]
fn a_delegation_is_left_alone_until_its_sender_dies_and_then_gives_way_to_the_next() {
    let (cluster, cap, lend) = lender();
    let (lender, request) = (cluster.agent(1), "00000000000000ab");
    let record = lender.home.join("requests").join(request);
    write(&record, "");
    let sender = File::open(&record).unwrap();
    sender.lock().unwrap();
    deliver(&cluster, &cap, request).unwrap();
    lender.refused(5, &lend);
    sender.unlock().unwrap();
    let second = lender.ok(&lend);
    assert_eq!((live_loans(&cluster), stored_requests(&cluster).len()), (1, 0));
    cluster.agent(2).bytes(&format!("cat {second} f"));
}

#[test]
fn a_home_that_cannot_store_a_request_still_lends() {
    let (cluster, _, lend) = lender();
    write(cluster.agent(1).home.join("requests"), "no folder");
    cluster.agent(1).ok(&lend);
    assert_eq!(live_loans(&cluster), 1);
}

#[test]
fn commands_at_the_same_time_revoke_none_of_each_others_delegations() {
    let (cluster, ..) = lender();
    let cap = cluster.admin().ok("grant reel --to agent-1 --reads 99 --leaves 99");
    let lend = format!("delegate {cap} --to agent-2 --reads 1");
    std::thread::scope(|scope| {
        for mut command in [(); 6].map(|()| cluster.agent(1).command(&lend)) {
            scope.spawn(move || {
                (0..8).for_each(|_| assert!(command.output().unwrap().status.success()));
            });
        }
    });
    assert_eq!((live_loans(&cluster), stored_requests(&cluster).len()), (48, 0));
}

#[test]
fn a_delegation_that_is_killed_before_it_has_printed_the_id_is_revoked() {
    let (cluster, _, lend) = lender();
    let (_reader, full) = full_pipe();
    let mut lending = Process::spawn(cluster.agent(1).command(&lend).stdout(full));
    eventually("it is issued", || (live_loans(&cluster) == 1).then_some(()));
    cluster.agent(1).ok("caps");
    assert_eq!(live_loans(&cluster), 1);
    lending.kill();
    assert_loan_gives_nothing(&cluster);
    run_until_nothing_is_stored(&cluster);
    assert_eq!(live_loans(&cluster), 0);
}

#[test]
fn a_delegation_whose_id_cannot_be_written_can_be_repeated() {
    let (cluster, _, lend) = lender();
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(cluster.agent(1).command(&lend).stdout(full).status().unwrap().code(), Some(1));
    let second = cluster.agent(1).ok(&lend);
    assert_eq!(live_loans(&cluster), 1);
    cluster.agent(2).bytes(&format!("cat {second} f"));
}

#[test]
fn a_look_up_that_is_killed_leaves_no_grant() {
    let (cluster, ..) = lender();
    let owner = cluster.agent(1);
    cluster.admin().ok("owners reel --add agent-1");
    let live = || cluster.admin().json("access reel")["count"].as_u64().unwrap();
    let before = live();
    cluster.pause("admin");
    let mut looking = Process::spawn(&mut owner.command("access reel f"));
    eventually("it has granted itself the share", || (live() > before).then_some(()));
    looking.kill();
    run_until_nothing_is_stored(&cluster);
    assert_eq!(live(), before);
}

#[test]
fn a_delegation_that_can_store_neither_its_name_nor_its_id_is_revoked_at_once() {
    let (cluster, _, lend) = lender();
    write(cluster.agent(1).home.join("requests"), "no folder");
    let full = File::options().write(true).open("/dev/full").unwrap();
    assert_eq!(cluster.agent(1).command(&lend).stdout(full).status().unwrap().code(), Some(1));
    assert_eq!(live_loans(&cluster), 0);
}

#[test]
fn a_members_first_use_of_its_teams_grant_waits_for_the_confirmation() {
    let (cluster, ..) = lender();
    cluster.admin().ok("team add crew");
    cluster.admin().ok("team member crew agent-2");
    let ((mut reader, full), member) = (full_pipe(), cluster.agent(2));
    let grant = "grant reel --to team:crew --reads 9";
    let mut granting = Process::spawn(cluster.admin().command(grant).stdout(full));
    let cap = eventually("it is issued", || {
        let access = cluster.admin().json("access reel");
        let mut all = access["capabilities"].as_array()?.iter();
        Some(all.find(|it| it["holder"] == "team:crew")?["id"].as_str()?.to_owned())
    });
    let uses = [format!("cat {cap} f"), format!("delegate {cap} --to agent-2 --reads 1")];
    for line in &uses {
        // Load can only lengthen this, while a confirmation in the middle of the wait could come too late.
        let started = Instant::now();
        assert!(member.refused(6, line).contains("has not finished"));
        assert!(started.elapsed() >= Duration::from_millis(1_500));
    }
    std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
    assert_eq!(eventually("it ends", || granting.exit_code()), 0);
    uses.iter().for_each(|line| _ = member.bytes(line));
}

#[test]
fn a_command_of_several_requests_that_is_killed_at_its_last_step_leaves_none() {
    let (cluster, cap, _) = lender();
    let (folder, aside) = (cluster.agent(1).home.join("requests"), cluster.path("aside"));
    fs::create_dir(&aside).unwrap();
    let lend_thrice = async {
        let client = Client::open(cluster.agent(1).home)?;
        for _ in 0..3 {
            let issue = Issue { to: vec!["agent-2".parse()?], reads: 3, scope: None, leaves: None };
            client.delegate(cap.parse()?, issue, false).await?;
        }
        for name in stored_requests(&cluster) {
            fs::hard_link(folder.join(&name), aside.join(name)).unwrap();
        }
        Ok::<_, Refusal>(())
    };
    tokio::runtime::Runtime::new().unwrap().block_on(Client::provisionally(lend_thrice)).unwrap();
    cluster.agent(1).ok("caps");
    assert_eq!(live_loans(&cluster), 3);

    // The file that went last comes back.
    let files = fs::read_dir(aside).unwrap().map(Result::unwrap);
    let last = files.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::rename(last.path(), folder.join(last.file_name())).unwrap();
    run_until_nothing_is_stored(&cluster);
    assert_eq!(live_loans(&cluster), 0);
}
