//! Compares window policies on the traffic of `scenarios/speed/peak.toml`, with the real budget and
//! ledger on a made-up clock. Reads and messages cost no CPU, so the figures are not timings.
//!
//! `cargo run --release -p countdown-budget --example sweep [WORD...]` prints the rows whose
//! headings have every word.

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
/// Reports and pushes a second that stalled grantors can handle for each agent, once they are back.
const REPORT_CAPACITIES: [u32; 3] = [400, 250, 150];

struct Case {
    name: String,
    run: f64,
    burst: u32,
    setting: Setting,
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let mut cases = cases();
    cases.retain(|case| words.iter().all(|word| case.heading().split(' ').any(|own| own == word)));
    println!("{:38} waited    p95    p99  p99.9 refills reports batches  leak starved", "");
    for some in cases.chunks(std::thread::available_parallelism().map_or(1, usize::from)) {
        std::thread::scope(|scope| {
            let rows: Vec<_> = some.iter().map(|case| scope.spawn(|| case.row())).collect();
            rows.into_iter().for_each(|row| println!("{}", row.join().expect("a case panicked")));
        });
    }
}

fn cases() -> Vec<Case> {
    let mut cases = Vec::new();
    let mut add = |name: &str, run, burst, setting| {
        cases.push(Case { name: name.into(), run, burst, setting });
    };
    for round_trip in [2, 6, 20, 40].map(Duration::from_millis) {
        let adaptive = Setting { round_trip, ..Setting::default() };
        let lead = Some(round_trip + Duration::from_millis(8));
        for (run, burst) in RUNS.into_iter().flat_map(|run| [1, 4, 16].map(|burst| (run, burst))) {
            add("no-cache", run, burst, Setting { policy: Policy::NoCache, ..adaptive });
            add("adaptive", run, burst, adaptive);
            add("announced", run, burst, Setting { lead, ..adaptive });
        }
    }
    let near = Setting { round_trip: Duration::from_millis(2), ..Setting::default() };
    for each in CAPACITIES {
        let batch_cost = Duration::from_secs(1) / (each * PEERS);
        add(&format!("adaptive busy {each}"), RUNS[0], 4, Setting { batch_cost, ..near });
    }
    for each in REPORT_CAPACITIES {
        let (report_cost, stall) = (Duration::from_secs(1) / (each * 2 * PEERS), true);
        add(&format!("adaptive stall {each}"), RUNS[1], 4, Setting { report_cost, stall, ..near });
    }
    cases
}

impl Case {
    fn heading(&self) -> String {
        let Self { name, run, burst, setting } = self;
        format!("{}ms run{run} burst{burst} {name}", setting.round_trip.as_millis())
    }

    fn row(&self) -> String {
        let text = include_str!("../../../../scenarios/speed/peak.toml");
        let mut scenario = Scenario::parse(text, Size::Small).expect("the scenario is valid");
        (scenario.agents[0].run, scenario.agents[0].burst) = (self.run, self.burst);
        (scenario.devices[0].count, scenario.duration_s) = (PEERS, 9.0);
        (scenario.agents[0].count, scenario.caps[1].count) = (2 * PEERS, 2 * PEERS);
        let plan = Plan::draw(scenario).expect("the scenario can be planned");
        let calm = Rig::play(&plan, self.setting);
        let dark = Rig::play(&plan, Setting { dark: true, ..self.setting });
        let per_read = |count: u64| count as f64 / calm.stats.served as f64;
        format!(
            "{:38}{:6.1}% {:6.1} {:6.1} {:6.1} {:7.3} {:7.3} {:7.3} {:5.1} {:7}{}",
            self.heading(),
            100.0 * per_read(calm.stats.waited),
            calm.waits.quantile_ms(0.95),
            calm.waits.quantile_ms(0.99),
            calm.waits.quantile_ms(0.999),
            per_read(calm.stats.refills),
            per_read(calm.stats.reports),
            per_read(calm.stats.batches),
            calm.leak,
            dark.starved,
            calm.backlog.map_or(String::new(), |time| format!("  backlog for {time:.2?}")),
        )
    }
}
