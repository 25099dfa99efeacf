//! Times the ledger alone at the target's sizes: `cargo run --release -p countdown-ledger --example time-ledger`.

#[allow(dead_code)]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::time::{Duration, Instant};

use countdown_ledger::Ledger;
use countdown_model::command::{Command, Issue};
use countdown_model::query::{AuditFilter, Breadth, Query};
use countdown_model::refill::{Batch, LineTotals, Report};
use countdown_model::{CapId, Scope};
use world::*;

const BUSY_PEERS: usize = 200;

fn main() {
    advances("whole", |_| Scope::everything());
    advances("partial", |peer| shots((0..200).map(|shot| peer % 25 * 200 + shot)));
    let mut world = World { checked: false, ..World::new() };
    (0..BUSY_PEERS).for_each(|peer| world.add_peer(&format!("busy{peer}"), Scope::everything()));
    timed("admit, appoint and start 30,000 peers", || {
        for peer in 0..30_000 {
            world.add_peer(&format!("m{peer}"), scope(&[&format!("shots/{}", peer % 5_000)]));
        }
    });
    let (_, leaves) = pool(&mut world, 5_000);
    refills(&mut world, &leaves, "refill, line stays open", 1);
    let (_, leaves) = pool(&mut world, 5_000);
    refills(&mut world, &leaves, "refill, line opens and closes in turn", 0);
    let (device, capabilities) = (name("owner"), Some(4_000_000));
    world.ok("admin", Command::SetLimits { device, capabilities, connections: None });
    timed("issue 1,000,000", || (0..100).for_each(|_| drop(pool(&mut world, 9_999))));
    println!("memory: {}", resident());

    for _ in 0..3 {
        let (root, leaves) = pool(&mut world, 10_000);
        for (peer, chunk) in leaves.chunks(leaves.len() / BUSY_PEERS).enumerate() {
            let peer = format!("busy{peer}");
            world.batch(
                &peer,
                world.runs[&peer],
                chunk.iter().map(|c| report(*c, 0, 0, 8)).collect(),
            );
        }
        timed("revoke 10,000 with a line each", || world.revoke(root));
    }
    let narrow = Issue { scope: Some(scope(&["shots/77", "shots/998"])), ..issue(&["bob"], 1) };
    let narrow = world.issued("owner", grant(narrow));
    let ask = |what, by, query| timed(what, || world.query(by, query).unwrap());
    ask("resolve 8 digits", "admin", Query::Resolve(leaves[0].to_string()[..8].into()));
    for path in ["shots/77/a.exr", "shots"] {
        let query =
            Query::Routes { cap: leaves[0], path: path.parse().unwrap(), breadth: Breadth::Usual };
        ask(
            if path == "shots" { "routes, 5,000 folders" } else { "routes, one file" },
            "bob",
            query,
        );
    }
    let query = Query::Routes { cap: narrow[0], path: Default::default(), breadth: Breadth::Usual };
    timed("routes, 2 folders of 5,000, 100 times", || {
        (0..100).for_each(|_| drop(world.query("bob", query.clone()).unwrap()))
    });
    timed("their table, 100 times", || {
        (0..100).for_each(|_| drop(world.ledger.route_table(key("bob"), narrow[0]).unwrap()))
    });
    ask(
        "audit, one page",
        "admin",
        Query::Audit { filter: AuditFilter::about(Some(leaves[0]), None), cursor: 0 },
    );

    let clone = timed("clone", || world.ledger.clone());
    let (_, leaves) = pool(&mut world, 5_000);
    refills(&mut world, &leaves, "refill beside a clone, among 1,000,000", 1);
    let stored = timed("write_to", || bytes(&clone));
    println!("snapshot: {} MiB", stored.len() >> 20);
    timed("read_from, with its check", || Ledger::read_from(&stored[..]).unwrap());
    timed("check", || clone.check().unwrap());
}

fn shots(numbers: impl Iterator<Item = usize>) -> Scope {
    Scope::parse(numbers.map(|number| format!("shots/{number}"))).unwrap()
}

/// 2,000 leaves each hop over 40 of 1,000 peers. Then the leader falls, and every peer claims.
fn advances(mirrors: &str, appointment: impl Fn(usize) -> Scope) {
    const ROUNDS: usize = 400;
    let mut world = World { checked: false, ..World::new() };
    let peers: Vec<_> = (0..1_000).map(|peer| format!("m{peer}")).collect();
    peers.iter().zip(0..).for_each(|(name, peer)| world.add_peer(name, appointment(peer)));
    let leaf = |leaf: usize| {
        let scope = Some(shots((0..3).map(|shot| leaf % 25 * 200 + leaf / 25 + shot)));
        world.issued("owner", grant(Issue { scope, ..issue(&["bob"], 1 << 40) }))[0]
    };
    let leaves: Vec<_> = (0..2_000).map(leaf).collect();
    let (mut deciding, mut advanced, mut out) = (Duration::ZERO, 0, Vec::new());
    for round in 0..ROUNDS {
        for (index, peer) in peers.iter().enumerate() {
            let visit = |back: usize, served, need| {
                let (leaves, line) = (&leaves, (round + 1 - back) as u64);
                let first = (index + 25 * (40 - line as usize % 40)) % 1_000;
                let totals = LineTotals { granted: served, served, returned: 0 };
                [first, first + 1_000].map(|at| Report {
                    line,
                    totals,
                    ..report(leaves[at], 0, 0, need)
                })
            };
            let reports = [visit(1, 8, 8), visit(0, 0, 8)].concat();
            let batch = Batch { near: true, ..world.next_batch(world.runs[peer], reports) };
            let (by, start) = (key(peer), Instant::now());
            world.leader.refill(by, &batch, &mut out);
            deciding += start.elapsed();
            advanced += out.drain(..).flat_map(|it| it.1.advance).flat_map(|it| it.lines).count();
        }
        world.commit();
        world.out.clear();
    }
    let (visits, each) = (ROUNDS * leaves.len(), deciding / (2 * ROUNDS * leaves.len()) as u32);
    println!(
        "{mirrors} mirrors: {each:?} a report to decide ({advanced} of {visits} visits advanced)"
    );
    timed("  a new epoch", || world.elect());
    timed("  all claims, at the leader and a replica", || {
        for peer in (0..1_000).map(|turn| &peers[turn * 389 % 1_000]) {
            world.batch(peer, world.runs[peer], Vec::new());
        }
    });
}

fn pool(world: &mut World, leaves: usize) -> (CapId, Vec<CapId>) {
    let root = grant(Issue { leaves: Some(20_000), ..issue(&["ann"], 1 << 40) });
    let parent = world.issued("owner", root)[0];
    let issue = issue(&vec!["bob"; leaves], 1 << 40);
    (parent, world.issued("ann", Command::Delegate { parent, issue, pooled: true }))
}

/// Each peer reports on its own leaves. A line that keeps no unit back closes every other round.
fn refills(world: &mut World, leaves: &[CapId], what: &str, kept_back: u64) {
    const ROUNDS: u64 = 400;
    let (mut deciding, mut replaying, mut out) = (Duration::ZERO, Duration::ZERO, Vec::new());
    let (before, mut granted) = (world.ledger.totals().refills, 0);
    for round in 0..ROUNDS {
        let (served, need) = match kept_back {
            0 => (round.div_ceil(2) * 8, (round / 2 + 1) * 8),
            _ => (round * 8, round * 8 + 8 + kept_back),
        };
        let totals =
            LineTotals { granted: std::mem::replace(&mut granted, need), served, returned: 0 };
        for index in 0..BUSY_PEERS {
            let peer = format!("busy{index}");
            let own = leaves.iter().skip(index).step_by(BUSY_PEERS);
            let reports = own.map(|cap| Report { totals, ..report(*cap, 0, 0, need) });
            let batch = world.next_batch(world.runs[&peer], reports.collect());
            let (by, start) = (key(&peer), Instant::now());
            world.leader.refill(by, &batch, &mut out);
            out.clear();
            deciding += start.elapsed();
        }
        let start = Instant::now();
        world.commit();
        world.out.clear();
        replaying += start.elapsed();
    }
    let reports = ROUNDS * leaves.len() as u64;
    let granting = world.ledger.totals().refills - before;
    let [deciding, replaying] = [deciding, replaying].map(|spent| spent / reports as u32);
    println!(
        "{what}: {deciding:?} a report to decide, {replaying:?} to replay and answer \
         ({granting} of {reports} got units)"
    );
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{what}: {:.2?}", start.elapsed());
    result
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let figure = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    figure.map_or("unknown on this system", str::trim).into()
}
