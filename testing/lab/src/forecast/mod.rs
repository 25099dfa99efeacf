//! The waits that the refill protocol alone would cause, on machines with no noise.
//!
//! A scenario's reads meet the real budgets and the real allocator on a made-up clock. Links, disks,
//! mergers and serving are only delays and queues. The scenario's faults and revocations are left out.

mod leader;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use countdown_budget::{BudgetStats, Time};
use countdown_check::{Histogram, Micros, Plan};

use crate::verdict::Story;
use world::World;

const LATE: Duration = Duration::from_millis(200);

/// Work out a scenario's waits from the refill protocol alone, on a made-up clock
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    story: Story,
    /// Stop after this many seconds of the scenario
    #[arg(long)]
    seconds: Option<u64>,
    /// Microseconds from one machine to another, at the least
    #[arg(long, default_value_t = 600)]
    one_way_us: u64,
    /// The mean of a random extra on each message
    #[arg(long, default_value_t = 150)]
    jitter_us: u64,
    /// Peers for each merger; with 0 they send to the leader
    #[arg(long, default_value_t = 16)]
    members: usize,
    /// Nanoseconds that the leader spends on each report and each notice
    #[arg(long, default_value_t = 500)]
    report_ns: u64,
    /// Microseconds that a peer spends on each read
    #[arg(long, default_value_t = 15)]
    read_us: u64,
    /// How fast a peer sends, in MB a second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    send_mb: u64,
    /// Pause the leader for a second, from this second on
    #[arg(long)]
    pause_at: Option<u64>,
    /// Every peer is an on-demand mirror, so each capability reads at one
    #[arg(long)]
    stay: bool,
    /// With `--stay`, it reads at so many. Each burst goes to either of two that its shot prefers
    #[arg(long, default_value_t = 1, requires = "stay")]
    depots: u8,
    /// Peers make no checks, so every refill is logged
    #[arg(long)]
    no_reserves: bool,
    /// The least microseconds between a peer's checks
    #[arg(long, default_value_t = 0)]
    check_gap_us: u32,
    /// With `--stay`, the percentage of reads that go to a full copy beside that one
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    spills: u32,
    /// The percentage of bursts that their peer has to fetch
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    misses: u32,
    /// Stop some peers for good at this second
    #[arg(long)]
    freeze_at: Option<u64>,
    /// How many peers stop
    #[arg(long, default_value_t = 1)]
    frozen: usize,
    /// Milliseconds until their readers leave them
    #[arg(long, default_value_t = 60)]
    notice_ms: u64,
}

/// Requests after the warm-up, and how often one found no unit.
#[derive(Default)]
struct Tally {
    count: u64,
    waited: u64,
}

impl Tally {
    fn percent_waited(&self) -> f64 {
        100.0 * self.waited as f64 / self.count.max(1) as f64
    }
}

/// The waits of reads, from their arrival at a peer until their reply has left.
#[derive(Default)]
struct Waits {
    ours: Histogram,
    /// At the same peers, if they counted nothing.
    plain: Histogram,
    by_second: BTreeMap<u64, Histogram>,
    /// Those of `ours` that were served in good time.
    timely: u64,
}

impl Waits {
    /// `waited` is `None` for a refusal.
    fn add(&mut self, plan: &Plan, arrived: Time, waited: Option<Duration>) {
        let second = self.by_second.entry(arrived.as_secs()).or_default();
        let counts = micros(arrived) >= plan.warmup;
        self.timely += u64::from(counts && waited.is_some_and(|waited| waited < LATE));
        for histogram in [second].into_iter().chain(counts.then_some(&mut self.ours)) {
            match waited.map(micros).filter(|waited| *waited < plan.give_up) {
                Some(waited) => histogram.add(waited, 1),
                None => histogram.add_misses(1),
            }
        }
    }
}

pub fn run(args: &Args) -> Result<()> {
    let plan = args.story.plan()?;
    let end = args.seconds.map_or(Duration::MAX, Duration::from_secs);
    let end = end.min(Duration::from_micros(plan.duration));
    let mut world = World::new(&plan, args)?;
    world.play_until(end);

    let rate = |figure: fn(&BudgetStats) -> u64| {
        world.stats().map(figure).sum::<u64>() as f64 / end.as_secs_f64()
    };
    let reads = rate(|it| it.served);
    println!(
        "each second: {reads:.0} reads and fetches, {:.0} batches, {:.0} reports, {:.0} refills, {:.0} notices, {:.0} checks",
        rate(|it| it.batches),
        rate(|it| it.reports),
        rate(|it| it.refills),
        world.notices as f64 / end.as_secs_f64(),
        rate(|it| it.checks),
    );
    println!(
        "reads that waited: {:.1}% for an advance, {:.2}% for the log, {:.2}% for a check",
        100.0 * rate(|it| it.waited_for_advance) / reads,
        100.0 * rate(|it| it.waited_for_log) / reads,
        100.0 * rate(|it| it.waited_for_check) / reads,
    );
    let Waits { ours, plain, by_second, timely } = &world.waits;
    println!(
        "after the warm-up: {:.2}% of reads and {:.2}% of fetches waited for a unit; {:.3}% were late",
        world.reads.percent_waited(),
        world.fetches.percent_waited(),
        100.0 - 100.0 * *timely as f64 / plain.count().max(1) as f64,
    );
    let p99s = by_second.values().map(|waits| format!("{:.0}", waits.quantile_ms(0.99)));
    println!("p99 in each second: {}", p99s.collect::<Vec<_>>().join(" "));
    for (name, waits) in [("plain", plain), ("counted", ours)] {
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| waits.quantile_ms(share));
        let missed = waits.misses();
        println!("{name}: p50 {p50:.2} ms, p99 {p99:.2}, p99.9 {p999:.2}; {missed} missed");
    }
    Ok(())
}

fn micros(time: Duration) -> Micros {
    time.as_micros() as Micros
}
