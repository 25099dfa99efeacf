//! Compares window policies on the traffic of `scenarios/speed/peak.toml`, with the real budget and
//! ledger on a made-up clock. Reads and messages cost no CPU, so the figures are not timings.
//!
//! `cargo run --release -p countdown-budget --example sweep [BURST]`

#[path = "../../tests/stories/grantor.rs"]
mod grantor;
mod rig;

use std::time::Duration;

use countdown_budget::Policy;
use countdown_check::{Plan, Scenario, Size};
use rig::{Rig, Setting};

/// Two agents to a peer, as in the whole cooperative.
const PEERS: u32 = 64;
/// Reads before an agent moves to another file, on average.
const RUNS: [f64; 3] = [10.0, 20.0, 400.0];
/// Batches a second that busy grantors can take from each peer.
const CAPACITIES: [u32; 3] = [150, 100, 70];

fn main() {
    let mut cases = Vec::new();
    for round_trip in [2, 6, 20, 40].map(Duration::from_millis) {
        let (batch_cost, policy) = (Duration::ZERO, Policy::Adaptive);
        let adaptive =
            Setting { round_trip, batch_cost, policy, lead: None, carried: false, dark: false };
        let carried = Setting { carried: true, ..adaptive };
        let no_cache = Setting { policy: Policy::NoCache, ..adaptive };
        let announced = Setting { lead: Some(round_trip + Duration::from_millis(8)), ..adaptive };
        for (run, burst) in RUNS.into_iter().flat_map(|run| [1, 4, 16].map(|burst| (run, burst))) {
            cases.extend([no_cache, adaptive, announced, carried].map(|side| (run, burst, side)));
        }
    }
    let near = cases[1].2;
    for batch_cost in CAPACITIES.map(|each| Duration::from_secs(1) / (each * PEERS)) {
        cases.push((RUNS[0], 4, Setting { batch_cost, ..near }));
    }
    if let Some(only) = std::env::args().nth(1) {
        cases.retain(|(_, burst, _)| burst.to_string() == only);
    }
    println!(
        "rtt run burst policy     waited    p95    p99  p99.9 refills reports batches  leak starved"
    );
    std::thread::scope(|scope| {
        let rows =
            cases.iter().map(|&(run, burst, case)| scope.spawn(move || row(run, burst, case)));
        for row in rows.collect::<Vec<_>>() {
            println!("{}", row.join().expect("a case panicked"));
        }
    });
}

fn row(run: f64, burst: u32, setting: Setting) -> String {
    let text = include_str!("../../../../scenarios/speed/peak.toml");
    let mut scenario = Scenario::parse(text, Size::Small).expect("the scenario is valid");
    (scenario.agents[0].run, scenario.agents[0].burst) = (run, burst);
    (scenario.devices[0].count, scenario.duration_s) = (PEERS, 9.0);
    (scenario.agents[0].count, scenario.caps[1].count) = (2 * PEERS, 2 * PEERS);
    let plan = Plan::draw(scenario).expect("the scenario can be planned");
    let calm = Rig::play(&plan, setting);
    let dark = Rig::play(&plan, Setting { dark: true, ..setting });
    let name = match setting {
        Setting { lead: Some(_), .. } => "announced",
        Setting { policy: Policy::NoCache, .. } => "no cache",
        Setting { carried: true, .. } => "carried",
        _ if setting.batch_cost.is_zero() => "adaptive",
        _ => "busy",
    };
    let per_read = |count: u64| count as f64 / calm.stats.served as f64;
    format!(
        "{:3} {run:3} {burst:5} {name:9} {:6.1}% {:6.1} {:6.1} {:6.1} {:7.3} {:7.3} {:7.3} {:5.1} {:7}",
        setting.round_trip.as_millis(),
        100.0 * per_read(calm.stats.waited),
        calm.waits.quantile_ms(0.95),
        calm.waits.quantile_ms(0.99),
        calm.waits.quantile_ms(0.999),
        per_read(calm.stats.refills),
        per_read(calm.stats.reports),
        per_read(calm.stats.batches),
        calm.leak,
        dark.starved,
    )
}
