//! What steady jobs cost the grantors, and how long their reads wait for units.
//!
//! The peers' budgets and links are the product's own, over real sockets. A read only takes its unit and
//! spends it, so a few cores can play the whole target's rate.

mod jobs;
mod peer;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::value_parser;
use countdown_budget::Leaf;
use countdown_model::Hash;
use countdown_model::command::{Command, Version};
use tokio::time::{sleep, sleep_until};

use super::segments::Segments;
use super::{Bed, Common, GRANTORS, PLENTY, SHARE, Span, Tally};
use crate::cast::{ADMIN, in_bulk, issue, issued};
use crate::host::cores::Cores;
use jobs::Jobs;
use peer::{Figures, Peer};

/// Lines take this long to get their reserves, and the grantors to find their gaps.
const WARM_UP: Duration = Duration::from_secs(4);
const REVOKE_EVERY: Duration = Duration::from_millis(50);

/// Steady reads that only take their units: their waits, and the grantors' packets
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Cores for the three grantors, split evenly if there are at least three
    #[arg(long, value_name = "LIST")]
    grantor_cores: Cores,
    /// Cores for the peers
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    /// Serving peers
    #[arg(long, value_name = "N", default_value_t = 400, value_parser = value_parser!(u16).range(4..=5_000))]
    peers: u16,
    /// Jobs, each with a leaf of its own
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u16).range(1..=5_000))]
    jobs: u16,
    /// Peers that each job reads from
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u8).range(1..=4))]
    depots: u8,
    /// Reads a second of all jobs together
    #[arg(long, value_name = "N", default_value_t = 1_600_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Have the peers make no checks, so that the log renews every allowance
    #[arg(long)]
    logged: bool,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: &Args) -> Result<()> {
    super::on_cores(&args.cores, measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let bed = Bed::start(&args.common, |index| args.grantor_cores.share(index, GRANTORS)).await?;
    let names = bed.admit("peer", args.peers.into()).await?;
    bed.publish(Version { root: Hash::default(), files: 0, bytes: 0 }, &names).await?;
    let leaves = grant(&bed, args.jobs.into()).await?;
    let link = |name: &str| bed.cast.link(name, &bed.roster);
    let peers =
        in_bulk(names.iter().map(|it| Peer::register(link(it.as_str()), args.logged))).await?;
    let jobs = Jobs::place(&leaves, peers.len(), args.depots, args.rate.into());

    let from = Instant::now() + WARM_UP;
    let span = Span { from, until: from + Duration::from_secs(args.common.seconds) };
    let work = |(peer, jobs): (Peer, Jobs)| tokio::spawn(peer.work(jobs, span));
    let tasks: Vec<_> = peers.into_iter().zip(jobs).map(work).collect();
    let grantors: Vec<_> = bed.grantors.iter().collect();
    let (busy, segments, revocations) = tokio::try_join!(
        async { Ok(span.busy_cores(&grantors).await) },
        Segments::during(span, &grantors),
        time_revocations(&bed, span),
    )?;
    let mut figures = Figures::new();
    for task in tasks {
        figures.absorb(&task.await??);
    }
    println!("cores busy: grantors {:.2?}, load {:.2}", &busy[..GRANTORS], busy[GRANTORS]);
    println!("{} revocations {}", revocations.count(), revocations.percentiles());
    segments.iter().for_each(|grantor| println!("{grantor}"));
    figures.print(span);
    ensure!(figures.refused == 0, "{} reads were refused", figures.refused);
    Ok(())
}

async fn grant(bed: &Bed, count: usize) -> Result<Vec<Leaf>> {
    in_bulk((0..count).map(async |_| {
        let issue = issue(vec![ADMIN.parse()?], PLENTY, 1);
        let grant = Command::Grant { share: SHARE.parse()?, issue, for_mirror: false };
        Ok(Leaf { cap: issued(&bed.admin, grant).await?[0], reader: bed.admin.network().device() })
    }))
    .await
}

async fn time_revocations(bed: &Bed, span: Span) -> Result<Tally> {
    let mut waits = Tally::new();
    sleep_until(span.from.into()).await;
    while Instant::now() < span.until {
        let (cap, asked) = (grant(bed, 1).await?[0].cap, Instant::now());
        bed.admin.command(Command::Revoke { cap }).await?;
        waits.record(asked.elapsed());
        sleep(REVOKE_EVERY).await;
    }
    Ok(waits)
}
