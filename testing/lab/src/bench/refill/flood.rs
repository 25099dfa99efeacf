//! Agents that ask for their routes without pause, on a share laid out like the cooperative's.

use std::time::Instant;

use anyhow::{Result, bail};
use countdown_model::command::{Command, Issue, Version};
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::{CapId, Hash, Name, Scope, SharePath};
use countdown_wire::Group;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::bench::runs::start_run;
use crate::bench::{Bed, PLENTY, Span, Tally, on_cores};
use crate::cast::{in_bulk, issue, issued};
use crate::host::cores::Cores;

const SHARE: &str = "shots";
const MIRRORS: usize = 400;
const SHOTS: usize = 60_000;
const SHOTS_IN_A_JOB: usize = 40;

/// The links of each agent and of its depot, not yet connected, and its capability.
pub struct Flood(Vec<([Group; 2], CapId)>);

impl Flood {
    /// Starts the mirrors' runs, and gives each of `agents` a job.
    pub(super) async fn gather(bed: &Bed, agents: usize) -> Result<Self> {
        if agents == 0 {
            return Ok(Self(Vec::new()));
        }
        let share: Name = SHARE.parse()?;
        let version = Version { root: Hash::default(), files: 0, bytes: 0 };
        bed.admin.command(Command::Publish { share: share.clone(), version }).await?;
        let mirrors = bed.admit("mirror", MIRRORS).await?;
        in_bulk(mirrors.iter().enumerate().map(async |(index, peer)| {
            let holds = |shot: &usize| (index + 31 * shot) % MIRRORS < copies(*shot);
            let scope = Scope::parse((0..SHOTS).filter(holds).map(folder))?;
            let appoint = Command::Appoint { share: share.clone(), peer: peer.clone(), scope };
            bed.admin.command(appoint).await?;
            let (share, peer, scope) = (share.clone(), peer.clone(), Scope::everything());
            bed.admin
                .command(Command::AppointOnDemand { share, peer: peer.clone(), scope })
                .await?;
            // Nothing dials these mirrors.
            start_run(&bed.cast.link(peer.as_str(), &bed.roster), "127.0.0.1:0").await
        }))
        .await?;
        let agents = bed.admit("agent", agents).await?;
        let jobs = in_bulk(agents.iter().zip(mirrors.iter().cycle()).map(async |(name, depot)| {
            // Each tenfold range of shots is as popular as the next.
            let shot = || (SHOTS as f64).powf(rand::random()) as usize - 1;
            let scope = Some(Scope::parse((0..SHOTS_IN_A_JOB).map(|_| folder(shot())))?);
            let issue = Issue { scope, ..issue(vec![name.clone()], PLENTY, 1) };
            let grant = Command::Grant { share: share.clone(), issue, for_mirror: false };
            let link =
                |it: &Name| bed.cast.link(it.as_str(), &bed.roster).led_by(bed.admin.leader());
            Ok(([name, depot].map(link), issued(&bed.admin, grant).await?[0]))
        }));
        Ok(Self(jobs.await?))
    }

    /// Asks on `cores` until the span ends, and prints the answers' rate, size and wait.
    pub(super) async fn pour(self, span: Span, cores: Cores) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (done, outcome) = oneshot::channel();
        std::thread::spawn(move || done.send(on_cores(&cores, self.ask_all(span))));
        outcome.await?
    }

    async fn ask_all(self, span: Span) -> Result<()> {
        let started = Instant::now();
        let agents: JoinSet<_> =
            self.0.into_iter().map(|(links, cap)| ask(links, cap, span)).collect();
        let (mut firsts, mut waits, mut bytes) = (Tally::new(), Tally::new(), 0);
        for agent in agents.join_all().await {
            let (first, own, own_bytes) = agent?;
            firsts.record(first - started);
            waits.absorb(&own);
            bytes += own_bytes;
        }
        let (rate, each) = (waits.count() as f64 / span.seconds(), bytes / waits.count().max(1));
        println!("first routes {}", firsts.percentiles());
        println!("{rate:.0} routes/s bytes_each={each} {}", waits.percentiles());
        Ok(())
    }
}

/// Asks once as a holder does, and then as its mirrors do. Gives the time of the first answer, the
/// waits for those inside `span`, and their bytes.
async fn ask([own, depot]: [Group; 2], cap: CapId, span: Span) -> Result<(Instant, Tally, u64)> {
    let routes = |breadth| Query::Routes { cap, path: SharePath::root(), breadth };
    own.query(routes(Breadth::Brief)).await?;
    let (first, mut waits, mut bytes) = (Instant::now(), Tally::new(), 0);
    while Instant::now() < span.until {
        let asked = Instant::now();
        let Answer::Routes(routes) = depot.query(routes(Breadth::Usual)).await? else {
            bail!("the group gave the wrong kind of answer");
        };
        if span.contains(Instant::now()) {
            waits.record(asked.elapsed());
            bytes += postcard::to_stdvec(&routes)?.len() as u64;
        }
    }
    Ok((first, waits, bytes))
}

/// The mirrors of a shot, the first of which are the most wanted.
fn copies(shot: usize) -> usize {
    match shot {
        0..52 => 60,
        _ => 2 + shot % 2,
    }
}

fn folder(shot: usize) -> String {
    format!("plates/sh{shot:05}")
}
