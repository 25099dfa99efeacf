//! `demo`: measures what a fast reader still gets after a revocation.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::{Capability, Client};
use countdown_mirror::Awaited;
use countdown_model::command::Issue;
use countdown_model::{Name, Refusal, Scope, SharePath, limits};
use countdown_publishing::Sharing;
use futures::future::try_join_all;
use indicatif::HumanBytes;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Shape};
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::output::{counted, number, table};

const SHAPE: Shape = Shape { grantors: 3, peers: 2, agents: 1, relays: 0, caches: 0 };
const SHOTS: usize = 4;
const FRAMES: usize = 24;
const FRAME_BYTES: u64 = 256 << 10;
const READ_BYTES: u64 = 16 << 10;
/// Reads that the agent keeps in flight.
const READERS: usize = 16;
const GRANTED: u64 = 100_000_000;
const READING: Duration = Duration::from_secs(2);
const LEASE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Demo {}

#[derive(Serialize)]
struct Figures {
    reads_before: u64,
    reads_per_second: u64,
    revocation_ms: f64,
    /// The bound in the receipt.
    outstanding: u64,
    /// Reads that were sent after the acknowledgment, and served.
    leaked: u64,
    /// Reads that were under way at the acknowledgment, and served. Most had been paid for before.
    in_flight: u64,
    /// The measured rate times the length of a lease.
    lease_would_allow: u64,
}

impl Demo {
    pub async fn run(self, context: &Context) -> Result<()> {
        let stopped = stop_signal()?;
        let scratch = tempfile::Builder::new().prefix("countdown-demo-").tempdir()?;
        let folder = std::path::absolute(scratch.path())?;
        let mut cluster =
            Cluster::new(folder.clone(), Ipv4Addr::LOCALHOST, Some(folder.join("runtime")));
        let reel = folder.join("reel");
        let figures = tokio::select! {
            biased;
            () = stopped => Err(anyhow::anyhow!("the demo was interrupted")),
            figures = perform(&mut cluster, &reel, context) => figures,
        };
        cluster.stop().await;
        scratch.close()?;
        let figures = figures?;
        context.out.lines(&figures, figures.lines())
    }
}

impl Figures {
    fn lines(&self) -> Vec<String> {
        let reads =
            |count| format!("{} ({})", counted(count, "read"), HumanBytes(count * READ_BYTES));
        let (before, rate) = (number(self.reads_before), number(self.reads_per_second));
        let outstanding = format!("{} of at most {}", self.outstanding, limits::WINDOW);
        let rows = [
            ("Verified reads before the revocation", format!("{before}, at {rate} a second")),
            ("Revocation durable after", format!("{:.1} ms", self.revocation_ms)),
            ("Units outstanding, says the receipt", outstanding),
            ("Replies under way at that moment", reads(self.in_flight)),
            ("Leaked after the revocation", reads(self.leaked)),
            ("A 60 s lease would allow, at that rate", reads(self.lease_would_allow)),
        ];
        let rows = rows.map(|(label, figure)| vec![label.into(), figure]);
        table(&[], rows)
    }
}

async fn perform(cluster: &mut Cluster, reel: &Path, context: &Context) -> Result<Figures> {
    context.out.note("Starting 3 grantors and 3 serving peers");
    cluster.start(SHAPE, context).await?;
    let admin = context.at(cluster.home("admin"));
    let (owner, name): (Client, Name) = (admin.client()?, "reel".parse()?);

    context.out.note(format_args!("Sharing and mirroring a reel of {} frames", SHOTS * FRAMES));
    let frames = make_up(reel)?;
    publish(&admin, &owner, &name, reel).await?;

    context.out.note("Granting it to an agent, which reads as fast as it can");
    let issue =
        Issue { to: vec!["agent-1".parse()?], reads: GRANTED, scope: None, leaves: Some(1) };
    let id = owner.grant(name, issue).await?[0];
    let capability = context.at(cluster.home("agent-1")).client()?.capability(id);
    let readers = (0..READERS).map(|_| read_until_revoked(&capability, &frames));
    let began = Instant::now();
    let revocation = async {
        sleep(READING).await;
        context.out.note("Revoking");
        let asked = Instant::now();
        Ok((asked, owner.revoke(id).await?, Instant::now()))
    };
    let (reads, (asked, receipt, acknowledged)) =
        tokio::try_join!(try_join_all(readers), revocation)?;

    let count = |test: &dyn Fn(Instant, Instant) -> bool| {
        reads.iter().flatten().filter(|(sent, answered)| test(*sent, *answered)).count() as u64
    };
    let reads_before = count(&|_, answered| answered <= acknowledged);
    let reads_per_second = (reads_before as f64 / (acknowledged - began).as_secs_f64()) as u64;
    Ok(Figures {
        reads_before,
        reads_per_second,
        revocation_ms: (acknowledged - asked).as_secs_f64() * 1e3,
        outstanding: receipt.outstanding,
        leaked: count(&|sent, _| sent > acknowledged),
        in_flight: count(&|sent, answered| sent <= acknowledged && answered > acknowledged),
        lease_would_allow: (reads_per_second * LEASE.as_secs()).min(GRANTED - reads_before),
    })
}

/// Writes frames of noise, and returns their paths.
fn make_up(reel: &Path) -> Result<Vec<SharePath>> {
    let mut bytes = vec![0u8; FRAME_BYTES as usize];
    let mut frames = Vec::new();
    for shot in (1..=SHOTS).map(|shot| format!("sh{shot:02}0")) {
        fs::create_dir_all(reel.join(&shot))?;
        for frame in (1001..).take(FRAMES) {
            let path = format!("{shot}/plate.{frame}.exr");
            rand::fill(&mut bytes[..]);
            fs::write(reel.join(&path), &bytes)?;
            frames.push(path.parse()?);
        }
    }
    Ok(frames)
}

async fn publish(admin: &Context, owner: &Client, name: &Name, reel: &Path) -> Result<()> {
    let library = admin.library()?;
    let version = Sharing::new(&library).share(name, reel, drop)?.version;
    let id = owner.publish(name.clone(), version).await?;
    library.bind(name, version.root, id)?;
    for number in 1..=SHAPE.peers {
        owner.appoint(name.clone(), format!("peer-{number}").parse()?, Scope::everything()).await?;
    }
    let all = Awaited::all_of(
        reel,
        &library.catalog(id, version.root)?,
        version.root,
        Scope::everything(),
    )?;
    countdown_publisher::wait_for_mirrors(owner, name, &all, admin.publishing().out).await
}

/// Reads random ranges, and returns when each served one was sent and answered. The client's own
/// memory of a refusal stops no read: each goes to a peer, until every peer has refused.
async fn read_until_revoked(
    capability: &Capability,
    frames: &[SharePath],
) -> Result<Vec<(Instant, Instant)>> {
    let (mut served, mut greedy) = (Vec::new(), false);
    let mut peers = capability.mirrors(&frames[0]).await?;
    while let Some(peer) = peers.last() {
        let path = &frames[rand::random_range(0..frames.len())];
        let (offset, sent) = (rand::random_range(0..FRAME_BYTES - READ_BYTES), Instant::now());
        let read = if greedy {
            capability.read_from(&peer.endpoint, path, offset, READ_BYTES).await
        } else {
            capability.read(path, offset, READ_BYTES).await
        };
        match read {
            Ok(_) => served.push((sent, Instant::now())),
            Err(Refusal::Revoked) if greedy => drop(peers.pop()),
            Err(Refusal::Revoked) => greedy = true,
            Err(refusal) => bail!(refusal),
        }
    }
    Ok(served)
}
