//! Refills a second on one hot pooled capability, and what disturbs them.
//!
//! Each of 200 registered peers keeps lines for its share of 5,000 leaves. A refill reports all of
//! a line's units as served and asks for more; it counts once those have come.

mod asker;
mod bystanders;
pub mod crowd;
mod flood;
mod plan;
mod trials;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::value_parser;
use countdown_model::command::{Command, Issue, Version};
use countdown_model::query::{Answer, Query};
use countdown_model::{CapId, Hash, Name, Scope};
use countdown_wire::Group;
use futures::future::try_join_all;

use super::segments::Segments;
use super::{Bed, Common, GRANTORS, PLENTY, SHARE, Span};
use crate::cast::{in_bulk, issue, issued};
use crate::host::cores::Cores;
use asker::{Asker, Outcome};
use crowd::Crowd;
use flood::Flood;
use plan::{Demand, Figures, Plan};
use trials::Fault;

const HOLDERS: usize = 5_000;
/// Peers that each leaf is read at.
const SPREAD: usize = 4;
/// Capabilities derived from each one that `--revocations` revokes.
const DERIVED: usize = 10_000;
/// Links that `--own-scopes` sends its commands over. Each has only so many in flight.
const LINKS: usize = 8;
/// The holders in one command of `--making`.
const TEAM: usize = 40;

/// Refills a second, from 200 peers, for 5,000 leaves of one pooled capability
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Cores for the three grantors, split evenly if there are at least three
    #[arg(long, value_name = "LIST")]
    grantor_cores: Cores,
    /// Cores for the load
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    /// Offer this many refills a second, in an open loop [default: as many as are answered]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    /// Between two stages at `--rate`, find the peak and then offer three times that for 10 s
    #[arg(long, requires = "rate", conflicts_with = "fault")]
    surge: bool,
    /// Peers that ask
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u16).range(4..=5_000))]
    peers: u16,
    /// Leaves that they ask for; with `--surge` 50,000
    #[arg(long, value_name = "N", default_value_t = 5_000, default_value_if("surge", "true", "50000"), value_parser = value_parser!(u32).range(1_250..=1_000_000))]
    leaves: u32,
    /// Batches that a peer may leave unanswered [default: as many as `serve` does]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    in_flight: Option<u8>,
    /// Let the peers take advances, and count those too. This is the default
    #[arg(long)]
    advances: bool,
    /// Have the peers say that they are far away, so that they get no advances and no mergers
    #[arg(long, conflicts_with = "advances")]
    logged: bool,
    /// Further live capabilities, which nobody reads
    #[arg(long, value_name = "N", default_value_t = 0)]
    capabilities: u32,
    /// Give each of those a scope of its own, and so a command of its own
    #[arg(long, requires = "capabilities")]
    own_scopes: bool,
    /// Meanwhile make this many further capabilities, 40 to a command
    #[arg(long, value_name = "N", default_value_t = 0)]
    making: u32,
    /// Meanwhile revoke all of `--capabilities` with one command
    #[arg(long, requires = "capabilities")]
    revoke_all: bool,
    /// Meanwhile revoke this many trees of 10,000 capabilities, each with a unit out on a peer;
    /// with `--surge` 5
    #[arg(long, value_name = "N", default_value_t = 0, default_value_if("surge", "true", "5"))]
    revocations: u8,
    /// What to do to a grantor
    #[arg(long, requires_if("outage", "crowd"))]
    fault: Option<Fault>,
    #[command(flatten)]
    crowd: crowd::Args,
    /// Meanwhile this many agents ask for their routes, each again as soon as it is answered
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=4_000))]
    routes: u16,
    /// Cores for the crowd and for those agents [default: those of the load]
    #[arg(long, value_name = "LIST")]
    crowd_cores: Option<Cores>,
    #[command(flatten)]
    common: Common,
}

/// The device that holds every tree's top.
struct Lender {
    name: Name,
    link: Group,
    holders: Vec<Name>,
}

/// A capability and its pooled children.
struct Tree {
    top: CapId,
    leaves: Vec<CapId>,
}

pub fn run(args: &Args) -> Result<()> {
    super::on_cores(&args.cores, measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let mut bed =
        Bed::start(&args.common, |index| args.grantor_cores.share(index, GRANTORS)).await?;
    let peers = bed.admit("peer", args.peers.into()).await?;
    bed.publish(Version { root: Hash::default(), files: 0, bytes: 0 }, &peers).await?;
    let lender = Lender::admit(&bed).await?;
    let hot = lender.grow(&bed, args.leaves as usize, false).await?;
    let started = Instant::now();
    let idle = lender.grow(&bed, args.capabilities as usize, args.own_scopes).await?;
    if args.capabilities > 0 {
        println!("issue_s={:.1}", started.elapsed().as_secs_f64());
    }
    let mut doomed = Vec::new();
    for _ in 0..args.revocations {
        doomed.push(lender.grow(&bed, DERIVED, false).await?);
    }
    let askers = in_bulk(peers.iter().enumerate().map(async |(index, name)| {
        let stride = peers.len() / SPREAD;
        let own = hot.leaves.iter().skip(index % stride).step_by(stride).copied().collect();
        let link = bed.cast.link(name.as_str(), &bed.roster);
        let in_flight = args.in_flight.map_or(u64::MAX, u64::from);
        let mut asker = Asker::register(link, own, in_flight, !args.logged).await?;
        let held =
            doomed.iter().flat_map(|tree| tree.leaves.iter().skip(index).step_by(peers.len()));
        asker.hold(&held.copied().collect::<Vec<_>>()).await?;
        Ok(asker)
    }))
    .await?;
    let crowd_cores = args.crowd_cores.as_ref().unwrap_or(&args.cores);
    let crowd = Crowd::gather(&bed, &args.crowd, crowd_cores).await?;
    let flood = Flood::gather(&bed, args.routes.into()).await?;

    let each = |rate: u64| Demand::Rate(rate as f64 / peers.len() as f64);
    let demand = args.rate.map_or(Demand::Lines(usize::MAX), each);
    let length = Duration::from_secs(args.common.seconds);
    let plan = Arc::new(match args.surge {
        true => Plan::surge(demand, length, peers.len()),
        false => Plan::steady(demand, length),
    });
    let (span, elected) = (plan.span(), Arc::new(OnceLock::new()));
    let work = |asker: Asker| tokio::spawn(asker.work(plan.clone(), elected.clone()));
    let tasks: Vec<_> = askers.into_iter().map(work).collect();
    let grantors: Vec<_> = bed.grantors.iter().collect();
    let (busy, segments, .., _restarted) = tokio::try_join!(
        async { Ok(span.busy_cores(&grantors).await) },
        Segments::during(span, &grantors),
        trials::observe(&bed, plan.watched(), args.fault),
        trials::revoke(&bed, span, &doomed),
        trials::revoke_idle(&bed, span, args.revoke_all.then_some(&idle)),
        lender.keep_making(&bed, span, args.making as usize),
        flood.pour(span, crowd_cores.clone()),
        crowd.rush(&bed, span, (args.fault == Some(Fault::Outage)).then_some(&*elected)),
    )?;
    let mut outcome = Outcome::new();
    for task in tasks {
        outcome.absorb(&task.await??);
    }
    let memory: Vec<_> = bed.grantors.iter().map(|grantor| grantor.peak_memory()).collect();
    if args.fault == Some(Fault::Restart) {
        trials::restart(&mut bed).await?;
    }
    let Answer::Capability(pool) = bed.admin.query(Query::Capability(hot.top)).await? else {
        bail!("the group gave the wrong kind of answer");
    };
    let (counted, served) = (pool.subtree_served, outcome.served);
    ensure!(counted == served, "peers reported {served} reads but the ledger counted {counted}");
    segments.iter().for_each(|grantor| println!("{grantor}"));
    plan.print_surge(&outcome.stages);
    if outcome.after_election.count() > 0 {
        println!("from the election on {}", outcome.after_election.percentiles());
    }
    print_figures(&outcome.stages[plan.main], span, &busy, &memory);
    Ok(())
}

fn print_figures(figures: &Figures, span: Span, busy: &[f64], memory: &[u64]) {
    let Figures { waits, advances, batches, empty, moves, .. } = figures;
    let (grantors, load) = (&busy[..GRANTORS], busy[GRANTORS]);
    println!("cores busy: grantors {grantors:.2?}, load {load:.2}; peak MiB {memory:?}");
    let merged = figures.merged_percent();
    let [rate, batches] = [waits.count(), *batches].map(|count| count as f64 / span.seconds());
    let busiest = grantors.iter().copied().fold(0.0, f64::max) * 1e6;
    println!("the busiest's cpu_us: batch={:.2} refill={:.3}", busiest / batches, busiest / rate);
    let (cost, longest) = (grantors.iter().sum::<f64>() * 1e6 / batches, waits.longest_ms());
    println!(
        "{batches:.0} batches/s merged_percent={merged} cpu_us_each={cost:.1} moves={moves} \
         longest_ms={longest:.1}"
    );
    let (waits, advances) = (waits.percentiles(), *advances as f64 / span.seconds());
    println!("{rate:.0} refills/s {waits} granted_nothing={empty} advances_per_s={advances:.0}");
}

impl Lender {
    async fn admit(bed: &Bed) -> Result<Self> {
        let name = bed.admit("lender", 1).await?.remove(0);
        let link = bed.cast.link(name.as_str(), &bed.roster);
        Ok(Self { name, link, holders: bed.admit("holder", HOLDERS).await? })
    }

    /// The leaves go to the holders in turn.
    async fn grow(&self, bed: &Bed, count: usize, own_scopes: bool) -> Result<Tree> {
        let all = issue(vec![self.name.clone()], PLENTY, count as u32 + 1);
        let grant = Command::Grant { share: SHARE.parse()?, issue: all, for_mirror: false };
        let mut tree = Tree { top: issued(&bed.admin, grant).await?[0], leaves: Vec::new() };
        if own_scopes {
            let parts = (0..LINKS).map(|part| self.delegate_each(bed, tree.top, part, count));
            tree.leaves = try_join_all(parts).await?.concat();
        }
        while tree.leaves.len() < count {
            let to = self.holders.iter().take(count - tree.leaves.len()).cloned().collect();
            let each =
                Command::Delegate { parent: tree.top, issue: issue(to, PLENTY, 1), pooled: true };
            tree.leaves.extend(issued(&self.link, each).await?);
        }
        Ok(tree)
    }

    /// Makes `count` leaves from the start of `span`, a team at a time, and prints how that went.
    async fn keep_making(&self, bed: &Bed, span: Span, count: usize) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let all = issue(vec![self.name.clone()], PLENTY, count as u32 + 1);
        let grant = Command::Grant { share: SHARE.parse()?, issue: all, for_mirror: false };
        let parent = issued(&bed.admin, grant).await?[0];
        let links = [(); LINKS].map(|()| bed.cast.link(self.name.as_str(), &bed.roster));
        tokio::time::sleep_until(span.from.into()).await;
        let teams = self.holders.chunks(TEAM).cycle().zip(0..count / TEAM);
        let outcomes = in_bulk(teams.map(async |(team, number)| {
            let scope = Some(Scope::parse([format!("shots/{number}/plates")])?);
            let issue = Issue { scope, ..issue(team.to_vec(), 100, 1) };
            let delegate = Command::Delegate { parent, issue, pooled: false };
            Ok(u32::from(links[number % LINKS].command(delegate).await.is_err()))
        }));
        let failed: u32 = outcomes.await?.iter().sum();
        println!("making_s={:.1} failed={failed}", span.from.elapsed().as_secs_f64());
        Ok(())
    }

    /// Makes its `part` of `count` leaves over a link of its own, each with a scope of its own.
    async fn delegate_each(
        &self,
        bed: &Bed,
        parent: CapId,
        part: usize,
        count: usize,
    ) -> Result<Vec<CapId>> {
        let link = bed.cast.link(self.name.as_str(), &bed.roster);
        in_bulk((part..count).step_by(LINKS).map(async |number| {
            let scope = Some(Scope::parse([format!("shots/{number}/plates")])?);
            let to = vec![self.holders[number % HOLDERS].clone()];
            let issue = Issue { scope, ..issue(to, PLENTY, 1) };
            Ok(issued(&link, Command::Delegate { parent, issue, pooled: true }).await?[0])
        }))
        .await
    }
}
