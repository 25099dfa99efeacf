//! Counted, verified reads a second from one real serving peer.
//!
//! With `--size`, the load mirrors the nginx baseline: 256 connections, random aligned ranges of 512
//! files, and as many requests in flight as h2load keeps. With `--rate` it is the design's typical
//! traffic. With `--cache-mib` the peer is an on-demand mirror of a second one. Every answer is verified
//! against the share's root hash.

mod eviction;
mod reader;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use countdown_content::{Library, OBJECTS, object_path};
use countdown_model::command::Command;
use countdown_model::group::Endpoint;
use countdown_model::query::{Answer, Query};
use countdown_model::{CapId, Scope, SharePath, limits};
use countdown_publishing::Sharing;
use countdown_wire::{Network, Tls};
use rayon::prelude::*;
use rustix::process::Signal;

use self::reader::{FILE_BYTES, Load, Reader, Sizes, Totals};
use super::{Bed, Common, GRANTORS, PLENTY, SHARE, Span, Tally};
use crate::cast::{in_bulk, issue, issued};
use crate::host::cores::Cores;
use crate::host::process::Process;

const CONNECTIONS: usize = 256;
const FILES: usize = 512;
/// So many that most short reads are the first of their leaf, which the peer must hash.
const COLD_FILES: usize = 2048;
const COLD: &str = "cold";
/// How long the last answers may take.
const DRAIN: Duration = Duration::from_secs(20);

/// Counted, verified reads a second from one serving peer, over 256 connections
#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("load").required(true)))]
pub struct Args {
    /// Saturate the peer with reads of this many bytes
    #[arg(long, value_name = "BYTES", group = "load")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::OPERATION_BYTES)))]
    size: Option<u32>,
    /// Start those reads at any byte, not at multiples of 4096
    #[arg(long, requires = "size")]
    unaligned: bool,
    /// Saturate the peer with unaligned reads of typical sizes
    #[arg(long, group = "load")]
    typical: bool,
    /// Keep this many saturating reads in flight on each connection
    #[arg(long, value_name = "READS", conflicts_with = "rate")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=32))]
    depth: Option<u8>,
    /// Offer this many reads a second, of typical sizes and in bursts of 4
    #[arg(long, value_name = "READS", group = "load")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Read through an on-demand mirror with a cache of this size. The files take 1024
    #[arg(long, value_name = "MIB", conflicts_with = "cold")]
    cache_mib: Option<u32>,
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
    /// Cores for the load, the three grantors and a mirror's source
    #[arg(long, value_name = "LIST")]
    cores: Cores,
    #[command(flatten)]
    common: Common,
}

impl Args {
    fn load(&self, connection: usize) -> Load {
        let sizes = match (self.size, self.rate) {
            _ if connection >= CONNECTIONS => {
                return Load::saturating(Sizes::Aligned(self.bulk_size), None);
            }
            (_, Some(rate)) => return Load::Bursts { rate: f64::from(rate) / CONNECTIONS as f64 },
            (Some(size), _) if self.unaligned => Sizes::Unaligned(size),
            (Some(size), _) => Sizes::Aligned(size),
            (None, None) => Sizes::Typical,
        };
        // wrk, which loads nginx with cold files, keeps one read in flight.
        Load::saturating(sizes, self.depth.or(self.cold.then_some(1)))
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
    let version = Sharing::new(&library).share(&share, &folder, |_| {})?.version;
    let share_id = bed.publish(version, &servers).await?;
    library.bind(&share, version.root, share_id)?;
    let objects = Library::store_in(home.path(), &share).join(OBJECTS);
    let holders = bed.admit("holder", CONNECTIONS + usize::from(args.bulk)).await?;
    let each = issue(holders.clone(), PLENTY, 1);
    let caps = issued(&bed.admin, Command::Grant { share, issue: each, for_mirror: false }).await?;

    let (server, endpoint, _source) = start_servers(args, &bed, name).await?;
    let mut readers =
        in_bulk(holders.iter().zip(&caps).enumerate().map(async |(index, (holder, &cap))| {
            let paths = if index < CONNECTIONS { &paths } else { &bulk_paths };
            let connection = Tls::new(&bed.cast.identity(holder.as_str())).dial(&endpoint).await?;
            let cold =
                (args.cold && (args.bulk == 0 || index >= CONNECTIONS)).then(|| objects.clone());
            Ok(Reader::new(connection, cap, version.root, paths.clone(), cold))
        }))
        .await?;

    if args.cache_mib.is_some() {
        readers.iter_mut().for_each(|reader| reader.is_at_mirror = true);
        readers[0].read_every_file().await?;
        // Otherwise the cache would be written back during the run.
        rustix::fs::syncfs(std::fs::File::open(&folder)?)?;
    }
    if args.cold {
        let catalog = library.catalog(share_id, version.root)?;
        for path in if args.bulk > 0 { &bulk_paths } else { &paths }.iter() {
            let entry =
                catalog.kind_of(path)?.and_then(|it| it.file()).context("a file is gone")?;
            eviction::evict_all(&objects.join(object_path(entry.hash).as_str()))?;
        }
        eviction::evict_all(&home.library_dir())?;
    }
    let (span, pid) = (Span::after_warm_up(&args.common), server.pid().context("the peer ended")?);
    let disk_bytes = args.cold.then(|| tokio::spawn(eviction::disk_bytes_during(span, pid)));
    let work = |(index, reader): (_, Reader)| tokio::spawn(reader.work(args.load(index), span));
    let tasks: Vec<_> = readers.into_iter().enumerate().map(work).collect();
    let processes: Vec<_> = bed.grantors.iter().chain([&server]).collect();
    let busy = span.busy_cores(&processes).await;
    let (mut tally, mut bulk, mut served) = (Tally::new(), Tally::new(), 0);
    let mut totals = Totals::default();
    for (index, task) in tasks.into_iter().enumerate() {
        let reader = tokio::time::timeout_at((span.until + DRAIN).into(), task).await;
        let reader = reader.context("the peer stopped answering")???;
        if index < CONNECTIONS { &mut tally } else { &mut bulk }.absorb(&reader.tally);
        served += reader.served;
        totals.absorb(&reader.totals);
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
    let padding = totals.reply_bytes as f64 / totals.useful_bytes as f64;
    println!("reply bytes for each useful one: {padding:.3}");
    if args.cache_mib.is_some() {
        let missed = 100.0 * totals.fetched as f64 / (tally.count() + bulk.count()) as f64;
        println!(
            "{missed:.1}% of reads were fetched; {} more were left to a full copy",
            totals.left
        );
    }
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

/// Returns the peer to measure and its endpoint. If it is a mirror, also its source, the `publisher`.
async fn start_servers(
    args: &Args,
    bed: &Bed,
    publisher: &str,
) -> Result<(Process, Endpoint, Option<Process>)> {
    let start = async |name: &str, index, cores: &Cores, options: &[String]| {
        let address = bed.loopback.block().address(GRANTORS + index);
        let mut launch = bed.cast.server(name, address, address);
        launch.arguments.extend(options.iter().map(Into::into));
        launch.cores = Some(cores.clone());
        let mut server = launch.start()?;
        server.expect("serving").await?;
        bed.cast.await_copies(&bed.admin, name).await?;
        anyhow::Ok((server, bed.cast.endpoint(name, address)))
    };
    let Some(mib) = args.cache_mib else {
        let (server, endpoint) = start(publisher, 0, &args.server_cores, &[]).await?;
        return Ok((server, endpoint, None));
    };
    let (source, _) = start(publisher, 0, &args.cores, &[]).await?;
    let name = bed.admit("mirror", 1).await?.remove(0);
    bed.cast.furnish(name.as_str(), Some(&bed.roster))?;
    let (share, peer, scope) = (SHARE.parse()?, name.clone(), Scope::everything());
    bed.admin.command(Command::AppointOnDemand { share, peer, scope }).await?;
    let options = [format!("--cache-size={mib}MiB")];
    let (mirror, endpoint) = start(name.as_str(), 1, &args.server_cores, &options).await?;
    Ok((mirror, endpoint, Some(source)))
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
