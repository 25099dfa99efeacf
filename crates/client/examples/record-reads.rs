//! The reader of `scripts/fault-audit`: `record-reads HOME PATH PEER...`, with each peer as
//! `KEY@ADDR`. It reads random ranges of one file, and prints a JSON line for every reply from a peer
//! and for every finished read. Times are nanoseconds of `CLOCK_MONOTONIC`.
//!
//! A line `CAP TARGET BURST GAP_MS BYTES` on stdin sets the pace of one capability at one target, which
//! is a peer's index or `any`. A burst of 0 stops it. The program ends once stdin is closed and all its
//! reads have ended.
//!
//! If the line ends in ` versions`, the file is opened anew now and then, and each read names the root
//! that it was opened in. Peers are then also asked for nearby versions, whether or not they are named.

use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Capability, Client, Exchange, Options};
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{Hash, Refusal, SharePath};
use countdown_wire::{Home, Network, Tls};
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

/// Converts instants for other processes. Any error makes a read seem to have lasted longer.
#[derive(Clone, Copy)]
struct Clock {
    origin: Instant,
    earliest: Duration,
    latest: Duration,
}

impl Clock {
    fn new() -> Self {
        let now = || Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("it is positive");
        let (earliest, origin, latest) = (now(), Instant::now(), now());
        Self { origin, earliest, latest }
    }

    fn span(self, start: Instant, end: Instant) -> String {
        let start = (self.earliest + (start - self.origin)).as_nanos();
        let end = (self.latest + (end - self.origin)).as_nanos();
        format!(r#""start":{start},"end":{end}"#)
    }
}

/// One capability's reads at one target.
struct Lane {
    capability: Capability,
    network: Arc<Tls>,
    peer: Option<(usize, Endpoint)>,
    has_versions: bool,
    path: SharePath,
    size: u64,
    clock: Clock,
}

impl Lane {
    /// A refused lane slows down, but never gives up.
    async fn run(self, burst: usize, gap: Duration, mut replaced: oneshot::Receiver<()>) {
        let (mut rest, mut open) = (gap, None);
        loop {
            if self.has_versions && (open.is_none() || rest != gap || rand::random_ratio(1, 8)) {
                open = self.open().await.ok().or(open);
            }
            let (handle, root) = match &open {
                Some((handle, root)) => (handle, Some(*root)),
                None => (&self.capability, None),
            };
            let burst = if rest > gap + Duration::from_millis(200) { 1 } else { burst };
            let burst = if self.has_versions && root.is_none() { 0 } else { burst };
            let served =
                join_all((0..burst).map(|_| self.read(handle, root))).await.contains(&true);
            if let Some(version) = handle.version().filter(|_| rand::random_ratio(1, 8)) {
                let nearby = (version + rand::random_range(0..=6)).saturating_sub(3);
                let _ = timeout(Duration::from_secs(2), self.probe(nearby)).await;
            }
            let slower = (rest * 2).clamp(Duration::from_millis(20), Duration::from_secs(2));
            rest = if served { gap } else { slower };
            tokio::select! {
                biased;
                _ = &mut replaced => return,
                () = tokio::time::sleep(rest) => {}
            }
        }
    }

    async fn open(&self) -> Result<(Capability, Hash), Refusal> {
        let start = Instant::now();
        let handle = self.capability.fixed().await?;
        let (cap, span) = (handle.id(), self.clock.span(start, Instant::now()));
        let root = handle.terms().await?.root;
        println!(r#"{{"kind":"open","cap":"{cap}",{span},"root":"{root}"}}"#);
        Ok((handle, root))
    }

    /// Asks for the start of the file in any version, which the client library would not do. A reply
    /// begins with the file's own bytes, so they show which version it is of.
    async fn probe(&self, version: u64) -> std::io::Result<()> {
        let Some((peer, endpoint)) = &self.peer else { return Ok(()) };
        let (cap, path, start) = (self.capability.id(), self.path.clone(), Instant::now());
        let operation = Operation::Read { path, offset: 0, length: 1, known_entry: true };
        let mut connection = self.network.dial(endpoint).await?;
        connection.writer.send(&ToPeer::RequestIn { id: 1, cap, operation, version }).await?;
        let frame = connection.reader.frame().await?;
        let (outcome, head) = match countdown_wire::decode(&frame)? {
            (FromPeer::Served { .. }, body) => (outcome(None), &body[..16]),
            (FromPeer::Refused { refusal, .. }, _) => (outcome(Some(&refusal)), &[][..]),
            _ => return Ok(()),
        };
        let span = self.clock.span(start, Instant::now());
        let found =
            format!(r#""peer":{peer},"outcome":"{outcome}","head":"{}""#, hex::encode(head));
        println!(r#"{{"kind":"reply","cap":"{cap}",{span},{found}}}"#);
        Ok(())
    }

    async fn read(&self, handle: &Capability, root: Option<Hash>) -> bool {
        let length =
            rand::random_range(1..if rand::random_ratio(1, 200) { 200_000 } else { 2_000 });
        let (offset, start) = (rand::random_range(0..self.size - length), Instant::now());
        let result = match &self.peer {
            Some((_, peer)) => handle.read_from(peer, &self.path, offset, length).await,
            None => handle.read(&self.path, offset, length).await,
        };
        let (cap, span) = (self.capability.id(), self.clock.span(start, Instant::now()));
        let (outcome, sum) = (outcome(result.as_ref().err()), result.as_deref().map_or(0, adler32));
        let root = root.map_or("null".into(), |root| format!(r#""{root}""#));
        let range = format!(r#""root":{root},"offset":{offset},"length":{length},"adler32":{sum}"#);
        let peer = self.peer.as_ref().map_or("null".into(), |(index, _)| index.to_string());
        let found = format!(r#""peer":{peer},"outcome":"{outcome}""#);
        println!(r#"{{"kind":"read","cap":"{cap}",{span},{range},{found}}}"#);
        result.is_ok()
    }
}

fn outcome(refusal: Option<&Refusal>) -> String {
    let name =
        |refusal| format!("{refusal:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    refusal.map_or("Served".into(), name)
}

/// A checksum that Python has, and that the product does not use.
fn adler32(bytes: &[u8]) -> u32 {
    let add =
        |(a, b), byte: &u8| ((a + u32::from(*byte)) % 65_521, (a + b + u32::from(*byte)) % 65_521);
    let (a, b) = bytes.iter().fold((1, 0), add);
    b << 16 | a
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [home, path, peers @ ..] = &words[..] else {
        return Err("usage: record-reads HOME PATH PEER...".into());
    };
    let (home, path) = (Home::new(home), path.parse::<SharePath>()?);
    let peers = peers.iter().map(|peer| peer.parse()).collect::<Result<Vec<Endpoint>, _>>()?;
    let (clock, known) = (Clock::new(), peers.clone());
    let observer = move |reply: &Exchange<'_>| {
        let peer = known.iter().position(|peer| peer.device == reply.peer).expect("a known peer");
        let (cap, span) = (reply.cap, clock.span(reply.sent_at, reply.answered_at));
        let outcome = outcome(reply.result.err());
        let found = format!(r#""peer":{peer},"outcome":"{outcome}","fetched":{}"#, reply.fetched);
        println!(r#"{{"kind":"reply","cap":"{cap}",{span},{found}}}"#);
    };
    let options = Options { observer: Some(Arc::new(observer)), ..Options::default() };
    let network = Arc::new(Tls::new(&home.identity()?));
    let client = Client::with(home.group(network.clone())?, options);

    let (mut lines, mut running, mut tasks) =
        (BufReader::new(stdin()).lines(), HashMap::new(), JoinSet::new());
    while let Some(line) = lines.next_line().await? {
        let has_versions = line.ends_with(" versions");
        let [cap, target, burst, gap, size, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err(format!("`{line}` is not CAP TARGET BURST GAP_MS BYTES").into());
        };
        let (replace, replaced) = oneshot::channel();
        running.insert(format!("{cap} {target}"), replace);
        let peer = target.parse().ok().map(|index: usize| (index, peers[index].clone()));
        let capability = client.capability(cap.parse()?);
        let (network, path, size) = (network.clone(), path.clone(), size.parse()?);
        let lane = Lane { capability, network, peer, has_versions, path, size, clock };
        if burst != "0" {
            tasks.spawn(lane.run(burst.parse()?, Duration::from_millis(gap.parse()?), replaced));
        }
    }
    drop(running);
    tasks.join_all().await;
    Ok(())
}
