//! The simulation, over as many seeds as this machine can afford.

use countdown_sim::{Fault, run, sweep};

const SEEDS_PER_CORE: u64 = 100;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn every_promise_holds_and_every_unit_is_spendable_whatever_the_seed() {
    let asked = std::env::var("COUNTDOWN_SIM_SEEDS").ok();
    let asked = asked.map(|count| count.parse().expect("COUNTDOWN_SIM_SEEDS is a number"));
    let sweep = sweep(0..asked.unwrap_or(SEEDS_PER_CORE * cores() as u64), cores());
    println!("{sweep}");
    assert!(sweep.failures.is_empty(), "see testing/docs/simulation.md to replay a seed");
    if sweep.seeds < SEEDS_PER_CORE {
        return;
    }
    // A simulation in which nothing happens would pass too.
    assert!(sweep.tally.faults.keys().eq(&Fault::ALL));
    for event in [
        "advances",
        "advances claimed",
        "caches: dismissed",
        "caches: fetches served",
        "caches: fetches spoiled",
        "caches: misses served",
        "checks: declined",
        "checks: named a stop",
        "checks: passed",
        "deaths just after a receipt",
        "frames repeated",
        "changes interrupted",
        "grantors added",
        "grantors removed",
        "lies: absurd needs",
        "lies: absurd totals",
        "lies: advances invented",
        "lies: another run's lines",
        "lies: another's capability read",
        "lies: another's seat or post",
        "lies: answers to holders",
        "lies: checks",
        "lies: false claims",
        "lies: malformed frames",
        "lies: others' messages replayed",
        "lies: own messages replayed",
        "lies: runs started or ended",
        "lies: totals that shrink",
        "lies: totals too high",
        "mergers: advances",
        "mergers: batches answered",
        "mergers: crashed",
        "mergers: cut off",
        "mergers: failed with the leader",
        "mergers: frames altered",
        "mergers: frames dropped",
        "mergers: frames misrouted",
        "mergers: frames reordered",
        "mergers: frames repeated",
        "mergers: frames replayed",
        "mergers: packets delayed",
        "mergers: paused",
        "old machines started",
        "refused: corrupt",
        "renewals",
        "restarts in mid-sweep",
        "served after a revocation",
        "served with no majority",
        "top-ups",
        "units forfeited",
        "versions: followed",
        "versions: heard in time",
        "versions: late at a mirror",
        "versions: published",
        "versions: served to followers",
    ] {
        assert!(sweep.tally.events.get(event).is_some_and(|&times| times > 0), "no {event}");
    }
}

/// Each of these once failed: see journal/simulation.md. They have other histories by now.
#[test]
fn seeds_that_found_bugs_pass() {
    let seeds =
        [114, 184, 418, 324, 2080, 3156, 3569, 3759, 4149, 4300, 4454, 4940, 4451, 1295, 3879];
    let sweep = sweep(seeds.into_iter(), cores());
    assert!(sweep.failures.is_empty(), "{sweep}");
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "RUSTFLAGS has replaced .cargo/config.toml's flags")]
fn a_seed_replays_byte_for_byte() {
    let runs = || (0..12).map(run).collect::<Vec<_>>();
    let elsewhere = std::thread::spawn(runs);
    let here = runs();
    assert_eq!(here, elsewhere.join().unwrap());
    assert_ne!(here[0].trace, here[1].trace);
}
