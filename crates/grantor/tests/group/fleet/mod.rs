//! The target's jobs against real grantors, links and budgets, on a paused clock and a noisy network.

mod jobs;
pub mod noise;
mod world;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use world::Fleet;

use crate::link::key;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const SURGE: f64 = 1.46;
const LATE_MS: u128 = 200;

/// What happened in some seconds. The counts from `refills` on are for each of them.
#[derive(Default)]
pub struct Figures {
    seconds: u32,
    /// How many reads took each number of milliseconds, and how many waited for a unit.
    waits: BTreeMap<u128, u64>,
    waited: u64,
    refills: u64,
    reports: u64,
    batches: u64,
    checks: u64,
    /// The first leader's, and the followers'.
    packets: [u64; 3],
}

impl Figures {
    fn count(&mut self, took: Duration, waited: bool) {
        *self.waits.entry(took.as_millis()).or_default() += 1;
        self.waited += u64::from(waited);
    }

    fn reads(&self) -> u64 {
        self.waits.values().sum()
    }

    fn percent(&self, count: u64) -> f64 {
        100.0 * count as f64 / self.reads() as f64
    }

    fn percent_late(&self) -> f64 {
        self.percent(self.waits.range(LATE_MS..).map(|(_, reads)| reads).sum())
    }

    fn refills_for_100_reads(&self) -> f64 {
        self.percent(self.refills * u64::from(self.seconds))
    }

    fn percentile_ms(&self, percent: f64) -> u128 {
        let mut below = 0;
        let reaches = |(_, reads): &(_, &u64)| {
            below += **reads;
            self.percent(below) >= percent
        };
        self.waits.iter().find(reaches).map_or(0, |(ms, _)| *ms)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, reports, batches, checks, packets, .. } = self;
        write!(
            f,
            "{}k reads/s, {:?} ms, {:.2}% waited, {:.3}% late, {:.2} refills for 100; {reports} \
             reports, {batches} batches, {checks} checks, {:?}k packets",
            self.reads() / u64::from(*seconds) / 1_000,
            [50.0, 99.0, 99.9].map(|percent| self.percentile_ms(percent)),
            self.percent(self.waited),
            self.percent_late(),
            self.refills_for_100_reads(),
            packets.map(|it| it / 1_000),
        )
    }
}

#[tokio::test(start_paused = true)]
async fn trial() {
    let env = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let starved: Vec<usize> = env("STARVED", "1")
        .chars()
        .filter_map(|it| it.to_digit(10))
        .map(|it| it as usize)
        .collect();
    let mut fleet = Fleet::new(
        env("PEERS", "400").parse().unwrap(),
        &starved,
        env("SEED", "1").parse().unwrap(),
    )
    .await;
    for step in env("PLAY", "11222S").chars() {
        match step {
            'S' => drop(fleet.play(2, SURGE).await),
            'p' => fleet.card.lock().stall(key(&fleet.bed, 0), 300 * MS),
            'b' => drop(fleet.card.lock().noise.as_mut().unwrap().deciding(3_000_000)),
            'd' => fleet.bed.grantors.iter().for_each(|it| it.1.set_exact_latency(150 * MS)),
            'q' => fleet.bed.grantors.iter().for_each(|it| it.1.set_exact_latency(MS)),
            _ => drop(fleet.play(step.to_digit(10).unwrap(), 1.0).await),
        }
    }
}
