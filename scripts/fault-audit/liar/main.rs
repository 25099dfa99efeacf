//! The dishonest devices of `scripts/fault-audit`. They are built of the product's own parts, so the
//! product has no hook for them.
//!
//! - `liar frames HOME IP:PORT CACHE_BYTES` is a serving peer that lies as a merger.
//! - `liar bytes HOME IP:PORT CACHE_BYTES` is one that lies in its replies.
//! - `liar greed HOME NAME SHARE ROOT PEER...` is a mirror that never stops fetching.
//!
//! Each prints a JSON line for what it does. Times are nanoseconds of `CLOCK_MONOTONIC`.

mod greed;
mod merger;
mod replies;

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::{Library, PieceCache, Source};
use countdown_on_demand::OnDemand;
use countdown_peer::{MachineLock, Peer, PeerConfig};
use countdown_wire::{Home, Network, Tls};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

type Outcome = Result<(), Box<dyn Error>>;

fn now() -> u64 {
    let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).expect("it is positive");
    now.as_nanos() as u64
}

fn note(mut line: Value) {
    line["at"] = json!(now());
    println!("{line}");
}

/// Stops cleanly on SIGTERM.
async fn serve(spoils_frames: bool, home: Home, listen: &str, cache_bytes: u64) -> Outcome {
    let mut stop = signal(SignalKind::terminate())?;
    let tls =
        Arc::new(Tls::new(&home.identity()?).dialing_from(listen.parse::<SocketAddr>()?.ip()));
    let lock = MachineLock::acquire(tls.device())?;
    let network: Arc<dyn Network> =
        if spoils_frames { Arc::new(merger::Liar::new(tls)) } else { tls };
    let (group, library) = (home.group(network)?, Arc::new(Library::open(home.library_dir())?));
    let cache = PieceCache::open(home.path().join("fetched"), Some(cache_bytes))?;
    let honest = OnDemand::new(library, cache, Client::new(group.clone()));
    let source: Arc<dyn Source> = match spoils_frames {
        true => Arc::new(honest.clone()),
        false => Arc::new(replies::Liar::new(honest.clone())),
    };
    let (listen, location) = (listen.into(), lock.location());
    let peer = Peer::start(PeerConfig { group, source, listen, advertise: None, location }).await?;
    tokio::select! {
        _ = stop.recv() => {}
        () = honest.run() => {}
    }
    peer.stop().await;
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Outcome {
    let words: Vec<String> = std::env::args().skip(1).collect();
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        [how @ ("frames" | "bytes"), home, listen, cache_bytes] => {
            serve(how == "frames", Home::new(home), listen, cache_bytes.parse()?).await
        }
        ["greed", home, name, share, root, ref peers @ ..] => {
            let peers = peers.iter().map(|peer| peer.parse()).collect::<Result<_, _>>()?;
            greed::run(Home::new(home), name, share.parse()?, root.parse()?, peers).await
        }
        _ => Err("see the top of scripts/fault-audit/liar/main.rs for the usage".into()),
    }
}
