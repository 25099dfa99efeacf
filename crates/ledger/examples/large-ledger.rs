//! The longest that a leader holds its ledger, and its memory, with a million capabilities:
//! `cargo run --release -p countdown-ledger --example large-ledger -- CASE`.
//!
//! The cases are `subtree`, `renew`, `holder`, `remove`, `grant` and `churn`. Each capability has a
//! scope of its own. The memory is that of a leader: its allocator and its replica.

#[allow(dead_code)]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use countdown_ledger::unfinished;
use countdown_model::CapId;
use countdown_model::command::{Command, Issue};
use world::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CAPABILITIES: usize = 1_000_000;
/// One in this many has a line open.
const BUSY_EVERY: usize = 500;

fn main() {
    let case = std::env::args().nth(1).unwrap_or_default();
    let mut world = World { checked: false, ..World::new() };
    let roomy = Issue { leaves: Some(4_000_000), ..issue(&["ann"], 1 << 40) };
    let root = world.issued("owner", grant(roomy))[0];
    if case == "churn" {
        return churn(&mut world, root);
    }
    let start = Instant::now();
    for number in 0..CAPABILITIES {
        let cap = delegate(&mut world, root, number);
        if number % BUSY_EVERY == 0 {
            world.refill("p0", report(cap, 0, 0, 8));
        }
    }
    println!("issued one by one in {:.1?}; {}", start.elapsed(), memory());
    let (by, command) = match &*case {
        "subtree" => ("owner", Command::Revoke { cap: root }),
        "renew" => ("owner", Command::Renew { cap: root }),
        "holder" => ("owner", Command::RevokeHolder { holder: name("bob") }),
        "remove" => ("admin", remove("bob", false)),
        "grant" => ("owner", grant(issue(&["cy"; 20_000], 1))),
        _ => return eprintln!("name a case: subtree, renew, holder, remove, grant or churn"),
    };
    time_holds(&mut world, by, &command);
}

fn delegate(world: &mut World, parent: CapId, number: usize) -> CapId {
    let scope = Some(scope(&[&format!("shots/{number}/plates")]));
    let issue = Issue { scope, ..issue(&["bob"], 1_000) };
    let cap = world.issued("ann", Command::Delegate { parent, issue, pooled: true })[0];
    world.replaced = None;
    cap
}

/// A hold is the leader's decision on the command, or one commit: its replay and the next slice.
fn time_holds(world: &mut World, by: &str, command: &Command) {
    let (id, start, mut holds) = (world.next_request(), Instant::now(), Vec::new());
    let mut answered = None;
    while answered.is_none() || world.leader.has_entry() {
        if answered.is_none() {
            let began = Instant::now();
            let result = world.submit(by, id, command.clone()).1;
            holds.push(began.elapsed());
            answered = (result != Err(unfinished())).then(|| (result.unwrap(), start.elapsed()));
        }
        let began = Instant::now();
        world.propose();
        world.commit_one();
        holds.push(began.elapsed());
        // A grantor frees this on another thread.
        (world.replaced, world.out) = Default::default();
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

/// 2,000 jobs at a time. Each is delegated, serves a read and is revoked.
fn churn(world: &mut World, root: CapId) {
    let mut running = VecDeque::new();
    for job in 1..=5 * CAPABILITIES {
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

fn memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.trim().strip_suffix(" kB")?.parse::<u64>().ok());
    kib.map_or("memory unknown on this system".into(), |kib| format!("{} MiB", kib >> 10))
}
