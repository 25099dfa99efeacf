//! `serve`: this device as a serving peer.

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, bail};
use countdown_client::Client;
use countdown_content::{Library, PieceCache};
use countdown_history::Historian;
use countdown_host::OwnThread;
use countdown_mirror::Replicator;
use countdown_model::Refusal;
use countdown_model::ways::{MAX_ADDRESSES, Ways};
use countdown_on_demand::OnDemand;
use countdown_peer::{Caller, Farewell, MachineLock, Peer, PeerConfig};
use countdown_publisher::{Deliveries, report_killed_watches};
use countdown_receiver::Receiver;
use countdown_wire::Standby;
use futures::StreamExt;
use futures::future::OptionFuture;
use serde_json::json;
use tokio::time::{MissedTickBehavior, interval};

use crate::context::Context;
use crate::daemon::{self, Listening};
use crate::input::{self, shown};
use crate::lifetime::Lifetime;
use crate::metrics;
use crate::read_log::ReadLog;

const STATS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Serve {
    /// Where to listen. Remembered [default: a free loopback port, and the group's relays]
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    listen: Option<String>,
    /// Where holders reach this peer, if that differs. Repeat it for several. Remembered
    #[arg(long, value_name = "ADDR", value_parser = daemon::address, requires = "listen")]
    advertise: Vec<String>,
    /// The most disk for what this peer fetches on demand [default: a quarter of what is free]
    #[arg(long, value_name = "SIZE", value_parser = input::size)]
    cache_size: Option<u64>,
    /// The most bytes a second for this peer's full copies [default: what delays no check]
    #[arg(long, value_name = "SIZE", value_parser = copy_rate)]
    copy_rate: Option<u64>,
    /// Serve Prometheus /metrics and /health here
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    metrics: Option<String>,
    /// Append a JSON line of counters to FILE four times a second
    #[arg(long, value_name = "FILE")]
    stats: Option<PathBuf>,
    /// Append JSON lines to FILE that say who read which file
    // Off by default: it grows without limit, and each file's first read waits for a sync. It is for
    // those who must account for each file. See journal/misbehaving-members.md.
    #[arg(long, value_name = "FILE")]
    read_log: Option<PathBuf>,
}

/// A copy that brings no block in a minute counts as stuck, and several may take turns.
fn copy_rate(text: &str) -> Result<u64, String> {
    match input::size(text)? {
        rate @ 250_000.. => Ok(rate),
        _ => Err("a copy needs at least 250KB a second".into()),
    }
}

impl Serve {
    pub async fn run(self, context: &Context) -> Result<()> {
        let lifetime = Lifetime::begin(&context.home)?;
        let (group, library) = (context.group()?, Arc::new(context.library()?));
        let lock = MachineLock::acquire(group.network().device())?;
        let stats_file = self.stats.map(|path| {
            let file = File::options().create(true).append(true).open(&path);
            file.with_context(|| format!("cannot write `{}`", shown(&path)))
        });
        let mut stats_file = stats_file.transpose()?;
        let scrapes = metrics::Listener::bind(self.metrics).await?;

        if self.advertise.len() > MAX_ADDRESSES {
            bail!(Refusal::over_limit("addresses of a peer", MAX_ADDRESSES));
        }
        let advertise = Some(self.advertise.join(" ")).filter(|all| !all.is_empty());
        let given = self.listen.map(|listen| Listening { listen, advertise });
        let listening = match given {
            None => context.home.load(daemon::PEER_FILE)?,
            given => given,
        };
        let ways = ways(listening.as_ref());
        let client = Client::new(group.clone());
        let cache = PieceCache::open(context.home.path().join("fetched"), self.cache_size)?;
        let on_demand = OnDemand::new(library.clone(), cache, client.clone());
        let source: Arc<dyn countdown_content::Source> = Arc::new(on_demand.clone());
        let (home, device) = (&context.home, group.network().device());
        let read_log = self.read_log.map(|path| ReadLog::open(path, source.clone(), home, device));
        let read_log = tokio::select! {
            ended = lifetime.ended() => return ended,
            opened = OptionFuture::from(read_log) => opened.transpose()?,
        };
        let config = PeerConfig {
            group: group.clone(),
            source: read_log.clone().map_or(source, |log| log),
            listen: listening.as_ref().map_or(daemon::LOOPBACK, |at| &at.listen).into(),
            advertise: Some(ways.to_string()),
            location: lock.location(),
        };
        let refills = OwnThread::start("refills")?;
        let start = async {
            Farewell::deliver_from(&context.home, &group).await;
            Peer::start_on(config, refills.handle()).await
        };
        let peer = tokio::select! {
            biased;
            ended = lifetime.ended() => return ended,
            peer = start => peer,
            never = scrapes.answer_while_starting() => match never {},
        };
        let ended = async |refusal: Refusal| -> Result<()> {
            if refusal == Refusal::Removed {
                on_demand.on_removed().await;
            }
            Err(refusal.into())
        };
        let peer = match peer {
            Ok(peer) => peer,
            Err(refusal) => return ended(refusal).await,
        };

        let receiver = start_receiver(context, &peer, &client, &library);
        let historian = Historian::new(client.clone(), library.clone(), peer.till());
        let serving = async {
            if let Some(Err(error)) = listening.map(|it| context.home.save(daemon::PEER_FILE, &it))
            {
                tracing::warn!("cannot remember its address; give it again next time: {error}");
            }
            let address = peer.address();
            context.out.result(&json!({"serving": address}), format_args!("serving {address}"))?;
            let replicator = Replicator::new(client.clone(), library.clone(), context.home.clone());
            let replicator = replicator.beside(on_demand.clone()).at_most(self.copy_rate);
            let standby = Standby::new(context.tls()?, peer.entrance());
            let page = async || {
                // It reads the withdrawn files again, and their disk may hang.
                let withdrawn =
                    if peer.disk_hangs() { None } else { replicator.withdrawn_files().await };
                metrics::of_peer(
                    &peer.stats(),
                    &on_demand.stats(),
                    withdrawn.map(|it| it.len()),
                    standby.relays(),
                    replicator.failures().len(),
                )
            };
            let health = async || {
                check_disks(&peer, &replicator)?;
                group.check_health().await.map_err(|why| why.to_string())
            };
            let nudged = async || {
                peer.nudged().await;
                on_demand.nudge();
            };
            let mirror = replicator.run(nudged);
            let stopped = async {
                let ended = lifetime.ended().await;
                peer.send_readers_away().await;
                ended
            };
            tokio::select! {
                biased;
                ended = stopped => ended,
                refusal = peer.ended() => ended(refusal).await,
                Some(failed) = OptionFuture::from(read_log.as_ref().map(ReadLog::keep)) => failed,
                never = record_stats(&peer, &on_demand, stats_file.as_mut()) => match never {},
                never = report_killed_watches(&context.home, &client) => match never {},
                never = receiver.run() => match never {},
                () = mirror => Ok(()),
                () = on_demand.run() => Ok(()),
                () = answer_callers(&peer, &replicator, &receiver, &historian) => Ok(()),
                () = standby.run(&group), if ways.relayed => Ok(()),
                () = scrapes.answer(page, health) => Ok(()),
            }
        };
        let result = serving.await;
        let last = stats_file.map_or(Ok(()), |mut file| write_stats(&peer, &on_demand, &mut file));
        if let Some(farewell) = peer.stop().await {
            farewell.keep_in(&context.home);
        }
        on_demand.stop().await;
        let logged = OptionFuture::from(read_log.map(ReadLog::close)).await;
        result.and(last).and(logged.unwrap_or(Ok(())))
    }
}

/// The monitoring port shows no names, so it leaves those to other tools.
fn check_disks(peer: &Peer, replicator: &Replicator) -> Result<(), String> {
    if peer.disk_hangs() {
        return Err("a disk does not answer".into());
    }
    if replicator.failures().iter().any(|it| matches!(it, Refusal::LocalFault(_))) {
        return Err("it cannot store a copy; `countdown mirror list` says why".into());
    }
    Ok(())
}

/// A peer cannot tell who can dial it, so it also stands by at a relay, unless it was told to keep
/// to this machine.
fn ways(listening: Option<&Listening>) -> Ways {
    let advertised = listening.and_then(|at| at.advertise.as_deref()).unwrap_or_default();
    let is_local = listening.is_some_and(|at| daemon::is_loopback(&at.listen));
    Ways { relayed: !is_local, ..Ways::of(advertised) }
}

fn start_receiver(
    context: &Context,
    peer: &Peer,
    client: &Client,
    library: &Arc<Library>,
) -> Arc<Receiver> {
    let (context, client, library) = (context.clone(), client.clone(), library.clone());
    let home = context.home.clone();
    Receiver::start(
        peer,
        client.clone(),
        home,
        Arc::new(Deliveries {
            context: context.publishing(),
            client,
            library,
            silent_mirrors: <_>::default(),
        }),
    )
}

async fn answer_callers(
    peer: &Peer,
    replicator: &Replicator,
    receiver: &Arc<Receiver>,
    historian: &Arc<Historian>,
) {
    let mut callers = peer.callers().expect("nothing else takes them");
    let callers = futures::stream::poll_fn(|context| callers.poll_recv(context));
    let callers = callers.filter_map(|it| std::future::ready(historian.clone().take_call(it)));
    let callers = callers.filter_map(|it| receiver.clone().take_call(it));
    replicator.answer(callers.map(|it: Caller| (it.connection, it.share, it.request))).await;
}

async fn record_stats(peer: &Peer, on_demand: &OnDemand, file: Option<&mut File>) -> Infallible {
    let Some(file) = file else { return std::future::pending().await };
    let mut ticks = interval(STATS_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut is_failing = false;
    loop {
        ticks.tick().await;
        let written = write_stats(peer, on_demand, file);
        is_failing = written
            .inspect_err(|error| {
                if !is_failing {
                    tracing::warn!("{error:#}")
                }
            })
            .is_err();
    }
}

fn write_stats(peer: &Peer, on_demand: &OnDemand, file: &mut File) -> Result<()> {
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let line = format!(
        "{}\n",
        json!({"unix_ms": unix_ms, "stats": peer.stats(), "cache": on_demand.stats()})
    );
    file.write_all(line.as_bytes()).context("cannot write the stats file")
}
