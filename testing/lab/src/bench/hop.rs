//! The processor time of real clients and peers, when agents hop between shots as a farm's do.
//!
//! The work is fixed and the loop is closed, so a busy machine makes it last longer but cost little
//! more. The clients have one thread, and the peers share another.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use countdown_client::{Capability, Client};
use countdown_content::{Library, Source};
use countdown_host::OwnThread;
use countdown_model::command::{Command, Issue, RunLocation};
use countdown_model::{Hash, Name, Scope, SharePath};
use countdown_peer::{Peer, PeerConfig};
use countdown_publishing::Sharing;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::JoinSet;

use super::{Bed, Common, GRANTORS, PLENTY, SHARE, typical_length};
use crate::cast::{in_bulk, issue, issued};
use crate::host::cores::Cores;

const PEERS: usize = 56;
const SHOTS: usize = 333;
const COPIES: usize = 6;
const SHOTS_IN_A_JOB: usize = 70;
const AGENTS: usize = 16;
/// An agent reads 550 times a second, in bursts of 4 to 16.
const BURSTS_A_SECOND: u64 = 55;

/// Processor time of a read and of a cold start, for agents that hop over 56 peers
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Read typical sizes instead of 1 KiB
    #[arg(long)]
    typical: bool,
    /// Cores for everything
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    #[command(flatten)]
    common: Common,
}

/// A file, and the bytes that every read of it is compared with.
struct File {
    path: SharePath,
    bytes: Vec<u8>,
}

struct Agent {
    job: Capability,
    files: Vec<Arc<File>>,
    typical: bool,
    random: SmallRng,
}

pub fn run(args: &Args) -> Result<()> {
    args.cores.pin()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let bed = Bed::start(&args.common, |_| args.cores.clone()).await?;
    let (mut random, share) = (SmallRng::seed_from_u64(1), SHARE.parse::<Name>()?);
    let shots = write_shots(&bed, args.typical)?;
    let library = Library::open(bed.cast.folder("library"))?;
    let version = Sharing::new(&library).share(&share, bed.cast.folder("files"), |_| {})?.version;
    library.bind(&share, version.root, bed.publish(version, &[]).await?)?;
    let thread = OwnThread::start("peers")?;
    let _peers = start_peers(&bed, &thread, Arc::new(library), &mut random).await?;

    let mut agents = Vec::new();
    for holder in bed.admit("agent", AGENTS).await? {
        let own = index::sample(&mut random, SHOTS, SHOTS_IN_A_JOB).into_vec();
        let client = Client::new(bed.cast.link(holder.as_str(), &bed.roster));
        let scope = Some(Scope::parse(own.iter().copied().map(shot_name))?);
        let issue = Issue { scope, ..issue(vec![holder], PLENTY, 1) };
        let grant = Command::Grant { share: share.clone(), issue, for_mirror: false };
        agents.push(Agent {
            job: client.capability(issued(&bed.admin, grant).await?[0]),
            files: own.iter().flat_map(|shot| shots[*shot].clone()).collect(),
            typical: args.typical,
            random: SmallRng::seed_from_u64(random.random()),
        });
    }

    let (_, [client, peers]) = play(&mut agents, BURSTS_A_SECOND).await?;
    let ms = |spent: Duration| spent.as_secs_f64() * 1e3 / AGENTS as f64;
    println!("cpu_ms an agent's first second: client {:.1}, peers {:.1}", ms(client), ms(peers));
    let (reads, [client, peers]) = play(&mut agents, args.common.seconds * BURSTS_A_SECOND).await?;
    let us = |spent: Duration| spent.as_secs_f64() * 1e6 / reads as f64;
    println!("{:.2} cpu_us a read at the client, {:.2} at the peers", us(client), us(peers));
    Ok(())
}

/// Returns the number of reads, and the processor time of the clients and of the peers.
async fn play(agents: &mut [Agent], bursts: u64) -> Result<(u64, [Duration; 2])> {
    let spent = || {
        let clock = |id| Duration::try_from(clock_gettime(id)).expect("it is not negative");
        let own = clock(ClockId::ThreadCPUTime);
        [own, clock(ClockId::ProcessCPUTime).saturating_sub(own)]
    };
    let before = spent();
    let reads = try_join_all(agents.iter_mut().map(|agent| agent.hop(bursts))).await?;
    let after = spent();
    Ok((reads.iter().sum(), [0, 1].map(|who| after[who].saturating_sub(before[who]))))
}

impl Agent {
    /// Each burst is of another file, and each read is a task, as in a scenario.
    async fn hop(&mut self, bursts: u64) -> Result<u64> {
        let (mut reads, mut burst) = (0, JoinSet::new());
        for _ in 0..bursts {
            let file = self.files.choose(&mut self.random).expect("a job has files");
            for _ in 0..self.random.random_range(4..=16) {
                let length = if self.typical { typical_length(&mut self.random) } else { 1024 };
                let offset = self.random.random_range(0..=file.bytes.len() - length as usize);
                let (job, file) = (self.job.clone(), file.clone());
                burst.spawn(async move {
                    let bytes = job.read(&file.path, offset as u64, length.into()).await?;
                    ensure!(bytes == file.bytes[offset..][..length as usize], "wrong bytes came");
                    Ok(())
                });
            }
            while let Some(read) = burst.join_next().await {
                read??;
                reads += 1;
            }
        }
        Ok(reads)
    }
}

fn shot_name(shot: usize) -> String {
    format!("plates/sh{shot:04}")
}

fn write_shots(bed: &Bed, typical: bool) -> Result<Vec<Vec<Arc<File>>>> {
    let (top, (frames, size)) =
        (bed.cast.folder("files"), if typical { (1, 1_100 << 10) } else { (4, 64 << 10) });
    let write = |shot, frame| {
        let path: SharePath = format!("{}/plate.{frame:04}.exr", shot_name(shot)).parse()?;
        let mut bytes = vec![0; size];
        rand::fill(&mut bytes[..]);
        std::fs::create_dir_all(top.join(shot_name(shot)))?;
        std::fs::write(top.join(path.as_str()), &bytes)?;
        Ok(Arc::new(File { path, bytes }))
    };
    (0..SHOTS).map(|shot| (0..frames).map(|frame| write(shot, frame)).collect()).collect()
}

async fn start_peers(
    bed: &Bed,
    thread: &OwnThread,
    source: Arc<dyn Source>,
    random: &mut SmallRng,
) -> Result<Vec<Peer>> {
    let mut held = vec![Vec::new(); PEERS];
    for shot in 0..SHOTS {
        for peer in index::sample(random, PEERS, COPIES) {
            held[peer].push(shot_name(shot));
        }
    }
    let (admin, names) = (Client::new(bed.admin.clone()), bed.admit("server", PEERS).await?);
    in_bulk(names.iter().enumerate().map(async |(index, name)| {
        admin.appoint(SHARE.parse()?, name.clone(), Scope::parse(&held[index])?).await?;
        let here = Hash(bed.cast.identity(name.as_str()).device().0);
        let config = PeerConfig {
            group: bed.cast.link(name.as_str(), &bed.roster),
            source: source.clone(),
            listen: bed.loopback.block().address(GRANTORS + index).to_string(),
            advertise: None,
            location: RunLocation { machine: here, boot: here, lock: here },
        };
        Ok(thread.handle().spawn(Peer::start(config)).await??)
    }))
    .await
}
