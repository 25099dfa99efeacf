//! The benchmarks. Each prints its figure as the first word of its last line.

pub mod fleet;
pub mod hop;
pub mod refill;
mod runs;
mod segments;
pub mod serve;
pub mod steady;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use countdown_client::Client;
use countdown_model::command::Version;
use countdown_model::group::Roster;
use countdown_model::{Name, Scope, ShareId};
use countdown_wire::Group;
use hdrhistogram::Histogram;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::cast::{ADMIN, Cast, in_bulk};
use crate::host::cores::Cores;
use crate::host::process::{self, Launch, Process};
use crate::host::scratch::Scratch;
use crate::net::addresses::Loopback;

const GRANTORS: usize = 3;
const SHARE: &str = "bench";
/// More than any benchmark can spend.
const PLENTY: u64 = 1 << 40;

/// Options that all benchmarks take.
#[derive(Debug, clap::Args)]
pub struct Common {
    /// Seconds to measure, after one of warm-up
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Where to keep files meanwhile; use a real disk
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
}

/// A founded group of real grantors. The fields are dropped in order: processes before folders.
struct Bed {
    grantors: Vec<Process>,
    launches: Vec<Launch>,
    cast: Cast,
    roster: Roster,
    admin: Group,
    loopback: Loopback,
    _scratch: Scratch,
}

/// The time that counts.
#[derive(Clone, Copy)]
struct Span {
    from: Instant,
    until: Instant,
}

/// Waits, in microseconds, of what was completed inside the [`Span`].
struct Tally(Histogram<u64>);

impl Bed {
    async fn start(common: &Common, cores_of: impl Fn(usize) -> Cores) -> Result<Self> {
        let (scratch, loopback) = (Scratch::under(&common.scratch)?, Loopback::claim()?);
        let cast = Cast::new(rand::random(), scratch.folders.clone())?;
        let (mut grantors, mut launches, mut members) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..GRANTORS {
            let (name, address) = (format!("grantor-{index}"), loopback.block().address(index));
            cast.furnish(&name, None)?;
            let mut launch = cast.grantor(&name, address);
            launch.cores = Some(cores_of(index));
            let mut grantor = launch.start()?;
            grantor.expect("listening").await?;
            grantors.push(grantor);
            launches.push(launch);
            members.push(cast.endpoint(&name, address));
        }
        let roster = cast.roster(members);
        let admin = cast.link(ADMIN, &roster);
        cast.found(&admin).await?;
        Ok(Self { grantors, launches, cast, roster, admin, loopback, _scratch: scratch })
    }

    async fn admit(&self, group: &str, count: usize) -> Result<Vec<Name>> {
        in_bulk((0..count).map(|index| async move {
            let name = format!("{group}-{index}");
            self.cast.admit(&self.admin, &name).await?;
            Ok(name.parse()?)
        }))
        .await
    }

    /// Publishes the one share and appoints `peers` to all of it.
    async fn publish(&self, version: Version, peers: &[Name]) -> Result<ShareId> {
        let (admin, share) = (Client::new(self.admin.clone()), SHARE.parse::<Name>()?);
        let id = admin.publish(share.clone(), version).await?;
        in_bulk(peers.iter().map(|peer| async {
            Ok(admin.appoint(share.clone(), peer.clone(), Scope::everything()).await?)
        }))
        .await?;
        Ok(id)
    }
}

impl Span {
    fn after_warm_up(common: &Common) -> Self {
        let from = Instant::now() + Duration::from_secs(1);
        Self { from, until: from + Duration::from_secs(common.seconds) }
    }

    fn contains(&self, instant: Instant) -> bool {
        (self.from..self.until).contains(&instant)
    }

    fn seconds(&self) -> f64 {
        (self.until - self.from).as_secs_f64()
    }

    /// Cores kept busy during the span by each of `processes`, and last by the lab itself.
    async fn busy_cores(&self, processes: &[&Process]) -> Vec<f64> {
        let sample = || -> Vec<Duration> {
            let others = processes.iter().map(|process| process.cpu_time());
            others.chain([process::cpu_time_of(std::process::id())]).collect()
        };
        tokio::time::sleep_until(self.from.into()).await;
        let before = sample();
        tokio::time::sleep_until(self.until.into()).await;
        let spent = sample().into_iter().zip(before).map(|(now, then)| now.saturating_sub(then));
        spent.map(|spent| spent.as_secs_f64() / self.seconds()).collect()
    }
}

impl Tally {
    fn new() -> Self {
        Self(Histogram::new(3).expect("three digits are a valid precision"))
    }

    fn record(&mut self, wait: Duration) {
        self.0.record(wait.as_micros() as u64).expect("the histogram grows as needed");
    }

    fn absorb(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    fn count(&self) -> u64 {
        self.0.len()
    }

    fn longest_ms(&self) -> f64 {
        self.0.max() as f64 / 1e3
    }

    fn percentiles(&self) -> String {
        let ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        format!("p50_ms={:.2} p99_ms={:.2} p999_ms={:.2}", ms(0.5), ms(0.99), ms(0.999))
    }
}

fn typical_length(random: &mut SmallRng) -> u32 {
    match random.random_range(0..100) {
        0..25 => random.random_range(1..=4 << 10),
        25..90 => random.random_range(4 << 10..=32 << 10),
        90..99 => random.random_range(32 << 10..=256 << 10),
        _ => 1 << 20,
    }
}

/// Runs `benchmark` with one thread on each of `cores`.
fn on_cores(cores: &Cores, benchmark: impl Future<Output = Result<()>>) -> Result<()> {
    cores.pin()?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(cores.count()).enable_all().build()?.block_on(benchmark)
}
