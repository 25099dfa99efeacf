//! Counted, verified reads a second from one real serving peer.
//!
//! With `--size`, the load mirrors the nginx baseline: 256 connections, random aligned ranges of 512
//! files, and as many requests in flight as h2load keeps. With `--rate` it is the design's typical
//! traffic. Every answer is verified against the share's root hash.

mod eviction;
mod reader;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use countdown_content::Library;
use countdown_model::command::Command;
use countdown_model::query::{Answer, Query};
use countdown_model::{CapId, SharePath, limits};
use countdown_wire::{Network, Tls};
use rayon::prelude::*;
use rustix::process::Signal;

use self::reader::{Load, Reader};
use super::{Bed, Common, GRANTORS, PLENTY, SHARE, Span, Tally};
use crate::cast::{in_bulk, issue, issued};
use crate::host::cores::Cores;

const CONNECTIONS: usize = 256;
const FILES: usize = 512;
/// So many that most short reads are the first of their leaf, which the peer must hash.
const COLD_FILES: usize = 2048;
const COLD: &str = "cold";
const FILE_BYTES: u32 = 2 << 20;
/// How long the last answers may take.
const DRAIN: Duration = Duration::from_secs(20);

/// Counted, verified reads a second from one serving peer, over 256 connections
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Saturate the peer with reads of this many bytes
    #[arg(long, value_name = "BYTES", required_unless_present = "rate", conflicts_with = "rate")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::OPERATION_BYTES)))]
    size: Option<u32>,
    /// Offer this many reads a second, of typical sizes and in bursts of 4
    #[arg(long, value_name = "READS", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Add this many connections that read without pause, and are not in the figures
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    bulk: u8,
    /// The bytes in each read of those connections
    #[arg(long, value_name = "BYTES", default_value_t = limits::OPERATION_BYTES)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::OPERATION_BYTES)))]
    bulk_size: u32,
    /// Read 4 GiB of files that are kept out of the page cache. With --bulk, only its connections do
    #[arg(long)]
    cold: bool,
    /// Cores for the serving peer
    #[arg(long, value_name = "LIST")]
    server_cores: Cores,
    /// Cores for the load and the three grantors
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    #[command(flatten)]
    common: Common,
}

impl Args {
    fn load(&self, connection: usize) -> Load {
        match self.size {
            _ if connection >= CONNECTIONS => Load::pipelined(self.bulk_size),
            // As many in flight as wrk keeps, which loads nginx in the same case.
            Some(size) if self.cold => Load::Saturate { size, depth: 1 },
            Some(size) => Load::pipelined(size),
            None => Load::Bursts { rate: f64::from(self.rate.unwrap_or(1)) / CONNECTIONS as f64 },
        }
    }
}

pub fn run(args: &Args) -> Result<()> {
    super::on_cores(&args.cores, measure(args))
}

async fn measure(args: &Args) -> Result<()> {
    let bed = Bed::start(&args.common, |_| args.cores.clone()).await?;
    let servers = bed.admit("server", 1).await?;
    let name = servers[0].as_str();
    let (home, folder) = (bed.cast.furnish(name, Some(&bed.roster))?, bed.cast.folder("files"));
    let files = |kind, count| write_files(&folder, kind, count);
    let paths =
        if args.cold && args.bulk == 0 { files(COLD, COLD_FILES) } else { files("", FILES) }?;
    let bulk_paths =
        if args.cold && args.bulk > 0 { files(COLD, COLD_FILES)? } else { paths.clone() };
    let (library, share) = (Library::open(home.library_dir())?, SHARE.parse()?);
    let version = library.share(&share, &folder, |_| {})?.version;
    library.bind(&share, version.root, bed.publish(version, &servers).await?)?;
    let holders = bed.admit("holder", CONNECTIONS + usize::from(args.bulk)).await?;
    let each = issue(holders.clone(), PLENTY, 1);
    let caps = issued(&bed.admin, Command::Grant { share, issue: each, for_mirror: false }).await?;

    let address = bed.loopback.block().address(GRANTORS);
    let mut launch = bed.cast.server(name, address, address);
    launch.cores = Some(args.server_cores.clone());
    let mut server = launch.start()?;
    server.expect("serving").await?;
    let endpoint = bed.cast.endpoint(name, address);
    let readers =
        in_bulk(holders.iter().zip(&caps).enumerate().map(async |(index, (holder, &cap))| {
            let paths = if index < CONNECTIONS { &paths } else { &bulk_paths };
            let connection = Tls::new(&bed.cast.identity(holder.as_str())).dial(&endpoint).await?;
            let cold =
                (args.cold && (args.bulk == 0 || index >= CONNECTIONS)).then(|| folder.clone());
            Ok(Reader::new(connection, cap, version.root, paths.clone(), cold))
        }))
        .await?;

    if args.cold {
        eviction::evict_all(&folder.join(COLD))?;
        eviction::evict_all(&home.library_dir())?;
    }
    let (span, pid) = (Span::after_warm_up(&args.common), server.pid().context("the peer ended")?);
    let disk_bytes = args.cold.then(|| tokio::spawn(eviction::disk_bytes_during(span, pid)));
    let work = |(index, reader): (_, Reader)| tokio::spawn(reader.work(args.load(index), span));
    let tasks: Vec<_> = readers.into_iter().enumerate().map(work).collect();
    let processes: Vec<_> = bed.grantors.iter().chain([&server]).collect();
    let busy = span.busy_cores(&processes).await;
    let (mut tally, mut bulk, mut served) = (Tally::new(), Tally::new(), 0);
    for (index, task) in tasks.into_iter().enumerate() {
        let reader = tokio::time::timeout_at((span.until + DRAIN).into(), task).await;
        let reader = reader.context("the peer stopped answering")???;
        if index < CONNECTIONS { &mut tally } else { &mut bulk }.absorb(&reader.tally);
        served += reader.sent;
    }
    if let Some(disk_bytes) = disk_bytes {
        let reads = if args.bulk > 0 { &bulk } else { &tally }.count() as f64;
        println!("disk bytes a read: {:.0}", disk_bytes.await?? as f64 / reads);
    }
    // A peer that stops cleanly reports everything, so the ledger must then agree exactly.
    server.signal(Signal::TERM);
    server.finish().await?;
    let counted = counted(&bed, &caps).await?;
    ensure!(counted == served, "{served} reads were served but the ledger counted {counted}");

    let (grantors, server, load) = (&busy[..GRANTORS], busy[GRANTORS], busy[GRANTORS + 1]);
    println!("cores busy: server {server:.2}, grantors {grantors:.2?}, load {load:.2}");
    let rate = tally.count() as f64 / span.seconds();
    if args.bulk > 0 {
        let reads = bulk.count() as f64 / span.seconds();
        println!(
            "bulk: {:.0} MiB/s, {reads:.0} reads/s",
            reads * f64::from(args.bulk_size >> 10) / 1024.0
        );
    } else {
        println!("cpu_us a read: server {:.2}, load {:.2}", server * 1e6 / rate, load * 1e6 / rate);
    }
    let size = args.size.map_or("typical".into(), |size| size.to_string());
    println!("{rate:.0} reads/s {} size={size}", tally.percentiles());
    Ok(())
}

/// Fills `folder` in `top`, and gives the paths from `top`.
fn write_files(top: &Path, folder: &str, count: usize) -> Result<Arc<[SharePath]>> {
    std::fs::create_dir_all(top.join(folder))?;
    let write = |index: usize| {
        let mut bytes = vec![0; FILE_BYTES as usize];
        rand::fill(&mut bytes[..]);
        let path = top.join(folder).join(index.to_string());
        std::fs::write(&path, bytes)?;
        // Otherwise it would be written back during the run, in the way of the grantors' logs.
        std::fs::File::open(path)?.sync_all()?;
        Ok(format!("{folder}/{index}").parse()?)
    };
    Ok((0..count).into_par_iter().map(write).collect::<Result<Vec<_>>>()?.into())
}

async fn counted(bed: &Bed, caps: &[CapId]) -> Result<u64> {
    let served = in_bulk(caps.iter().map(|&cap| async move {
        match bed.admin.query(Query::Capability(cap)).await? {
            Answer::Capability(view) => Ok(view.units.served),
            _ => bail!("the group gave the wrong kind of answer"),
        }
    }));
    Ok(served.await?.iter().sum())
}
