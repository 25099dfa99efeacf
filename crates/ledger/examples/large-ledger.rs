//! The longest that a leader holds its ledger, and its memory, with a million capabilities:
//! `cargo run --release -p countdown-ledger --example large-ledger -- CASE`.
//!
//! The cases are `subtree`, `renew`, `holder`, `remove`, `share`, `grant`, `access` and `churn`.
//! Each capability has a
//! scope of its own. The memory is that of a leader: its allocator and its replica. Times are the
//! thread's CPU time, so that a busy machine changes them little.

#[allow(dead_code)]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::collections::VecDeque;
use std::time::Duration;

use countdown_ledger::unfinished;
use countdown_model::CapId;
use countdown_model::command::{Command, Issue};
use countdown_model::oversight::Listing;
use countdown_model::query::{Answer, Query};
use rustix::time::{ClockId, clock_gettime};
use world::*;

const CAPABILITIES: usize = 1_000_000;
/// One in this many has a line open.
const BUSY_EVERY: usize = 500;

fn main() {
    let case = std::env::args().nth(1).unwrap_or_default();
    let mut world = World { checked: false, ..World::new() };
    let (device, capabilities) = (name("owner"), Some(4_000_000));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    let roomy = Issue { leaves: Some(4_000_000), ..issue(&["ann"], 1 << 40) };
    let root = world.issued("owner", grant(roomy))[0];
    if case == "churn" {
        return churn(&mut world, root);
    }
    let start = cpu_time();
    for number in 0..CAPABILITIES {
        let cap = delegate(&mut world, root, number);
        if number % BUSY_EVERY == 0 {
            world.refill("p0", report(cap, 0, 0, 8));
        }
    }
    println!("issued one by one in {:.1?}; {}", cpu_time() - start, memory());
    if case == "access" {
        return [".", "shots/77", "shots/77/plates/p.####.exr@1-9"]
            .iter()
            .for_each(|it| time_access(&world, it));
    }
    let (by, command) = match &*case {
        "subtree" => ("owner", Command::Revoke { cap: root }),
        "renew" => ("owner", Command::Renew { cap: root }),
        "holder" => ("owner", Command::RevokeHolder { holder: name("bob") }),
        "remove" => ("admin", remove("bob", false)),
        "share" => ("owner", Command::RevokeGrants { share: name("reel"), only: None }),
        "grant" => ("owner", grant(issue(&["cy"; 20_000], 1))),
        _ => {
            return eprintln!(
                "name a case: subtree, renew, holder, remove, share, grant, access or churn"
            );
        }
    };
    time_holds(&mut world, by, &command);
}

fn delegate(world: &mut World, parent: CapId, number: usize) -> CapId {
    let scope = Some(scope(&[&format!("shots/{number}/plates")]));
    let issue = Issue { scope, ..issue(&["bob"], 1_000) };
    let cap = world.issued("ann", Command::Delegate { parent, issue, pooled: true })[0];
    discard(world);
    cap
}

/// As a grantor does.
fn discard(world: &mut World) {
    world.replaced.take().map(|ledger| std::thread::spawn(move || drop(ledger)));
}

/// A hold is the leader's decision on the command, or one commit: its replay and the next slice.
fn time_holds(world: &mut World, by: &str, command: &Command) {
    let (id, start, mut holds) = (world.next_request(), cpu_time(), Vec::new());
    let mut answered = None;
    while answered.is_none() || world.leader.has_entry() {
        if answered.is_none() && !world.ledger.is_under_way(key(by), id) {
            let (command, began) = (command.clone(), cpu_time());
            let result = world.submit(by, id, command).1;
            holds.push(cpu_time() - began);
            answered = (result != Err(unfinished())).then(|| (result.unwrap(), cpu_time() - start));
        }
        let began = cpu_time();
        world.propose();
        world.commit_one();
        holds.push(cpu_time() - began);
        world.out.clear();
        discard(world);
    }
    let (first, all) = (holds[0], holds.iter().sum::<Duration>());
    holds.sort();
    let at = |percent: usize| holds[(holds.len() - 1) * percent / 100];
    println!(
        "the command held {first:.1?}, and was answered after {:.1?}; {} holds, {all:.1?} in all: \
         p90 {:.1?}, p99 {:.1?}, longest {:.1?}; {}",
        answered.map(|(_, after)| after).unwrap_or_default(),
        holds.len(),
        at(90),
        at(99),
        at(100),
        memory()
    );
}

/// Asks as `countdown access` does: it lists one page, and counts the rest. A grantor holds its ledger
/// only to copy it.
fn time_access(world: &World, path: &str) {
    let start = cpu_time();
    let (mut next, mut list, mut count, mut holds) = (Some(0), Listing::All, 0, Vec::new());
    while let Some(cursor) = next {
        let query = Query::Access { share: name("reel"), scope: scope(&[path]), list, cursor };
        let began = cpu_time();
        let copy = world.ledger.clone();
        holds.push(cpu_time() - began);
        let Ok(Answer::Access(page)) = copy.query(key("owner"), &query) else { return };
        (next, count) = (page.next, count + page.count);
        list = if count < 1_000 { Listing::All } else { Listing::None };
    }
    let (all, longest) = (cpu_time() - start, holds.iter().max().copied().unwrap_or_default());
    println!("{path}: {count} found in {all:.1?}; {} holds, longest {longest:.1?}", holds.len());
}

/// 2,000 jobs at a time. Each is delegated, serves a read and is revoked.
fn churn(world: &mut World, root: CapId) {
    let mut running = VecDeque::new();
    for job in 1..=3 * CAPABILITIES {
        let cap = delegate(world, root, job);
        world.refill("p0", report(cap, 0, 0, 1));
        world.refill("p0", report(cap, 1, 0, 0));
        running.push_back(cap);
        if running.len() > 2_000 {
            running.pop_front().map(|cap| world.revoke(cap));
        }
        world.out.clear();
        if job % 250_000 == 0 {
            println!("{job} jobs: {}", memory());
        }
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    kib.map_or("memory unknown on this system".into(), |kib| format!("{} MiB", kib >> 10))
}
