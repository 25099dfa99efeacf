//! The caller's side: a device's own addresses first, and then its relays.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_model::relay::{ANSWER_LIMIT, FromRelay, ToRelay};
use countdown_model::ways::Ways;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::meeting::Meeting;
use super::race::{Hope, race_with_repeats};
use crate::{Connection, Rank, Tls};

/// How long a device's own addresses have to take a socket before a relay is called.
const HEAD_START: Duration = Duration::from_millis(100);
/// The further time for the handshake, if one did. A peer that is merely busy must get no calls on
/// top, but another LAN may have another machine at that address.
const HANDSHAKE_START: Duration = Duration::from_secs(1);
/// A call takes seven one-way trips between sites, so this spares the next relay up to 55 ms.
const RELAY_STAGGER: Duration = Duration::from_millis(400);
const REMEMBERED_DEVICES: usize = 4_096;

/// The relay that last carried a connection to each device. A reader dials again when a connection
/// has stalled or broken, so that relay then comes after the next, whatever it did wrong.
#[derive(Default)]
pub struct Dialer(Mutex<BTreeMap<DeviceId, DeviceId>>);

impl Dialer {
    /// Connects to `to` by any of its ways.
    pub async fn dial(
        &self,
        tls: &Tls,
        to: &Endpoint,
        rank: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        let Ways { direct, relays, .. } = Ways::of(&to.address);
        let direct = tls.dial_directly(&direct, to.device, rank, has_socket);
        if relays.is_empty() {
            return direct.await;
        }
        // Its addresses did not answer last time, and a reader is waiting.
        let was_relayed = self.0.lock().contains_key(&to.device);
        let head_start = async {
            if was_relayed {
                return;
            }
            sleep(HEAD_START).await;
            if has_socket.load(Relaxed) {
                sleep(HANDSHAKE_START).await;
            }
        };
        let call = || self.call_relays(tls, relays.clone(), to.device, has_socket);
        let (mut direct, started) = (pin!(direct), Instant::now());
        let (mut pause, mut error) = (head_start.boxed(), None);
        // A router drops a dial without a word, so the relays are called for as long as that waits.
        loop {
            tokio::select! {
                biased;
                dialled = &mut direct => return match (dialled, error) {
                    (Err(_), Some(error)) => Err(error),
                    (Err(error), None) if error.kind() != io::ErrorKind::ResourceBusy => call().await,
                    (dialled, _) => dialled,
                },
                () = pause => {}
            }
            let mut called = pin!(call());
            tokio::select! {
                biased;
                called = &mut called => match called {
                    Err(failed) => error = Some(failed),
                    connection => return connection,
                },
                dialled = &mut direct => return match dialled {
                    Err(_) => called.await,
                    connection => connection,
                },
            }
            pause = sleep(started.elapsed() / 2).boxed();
        }
    }

    async fn call_relays(
        &self,
        tls: &Tls,
        mut relays: Vec<Endpoint>,
        device: DeviceId,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        let last = self.0.lock().remove(&device);
        if let Some(place) = relays.windows(2).position(|pair| Some(pair[0].device) == last) {
            relays.swap(place, place + 1);
        }
        let call = |place: usize, hope| {
            let relay = &relays[place];
            async move {
                let connection = call(tls, relay, device, hope, has_socket).await?;
                Ok((relay.device, connection))
            }
        };
        let (relay, connection) = race_with_repeats(relays.len(), call, RELAY_STAGGER).await?;
        if connection.is_relayed() {
            let mut carriers = self.0.lock();
            if carriers.len() >= REMEMBERED_DEVICES {
                carriers.pop_first();
            }
            carriers.insert(device, relay);
        }
        Ok(connection)
    }
}

/// A relay's word that the device is busy counts as an answer of its machine.
async fn call(
    tls: &Tls,
    relay: &Endpoint,
    device: DeviceId,
    hope: Hope,
    has_socket: &AtomicBool,
) -> io::Result<Connection> {
    let mut leg = tls.dial_leg(relay).await?;
    let meeting = Meeting::open(tls, &leg)?;
    leg.send(&ToRelay::Call(device, tls.local(&leg)?)).await?;
    let theirs = loop {
        match leg.message(2 * ANSWER_LIMIT).await? {
            FromRelay::Calling(theirs) => break theirs,
            FromRelay::Busy => has_socket.store(true, Relaxed),
            FromRelay::Closing(reason) => return Err(io::Error::other(reason)),
            _ => return Err(io::Error::other("the relay did not answer the call")),
        }
    };
    let own = tls.clone();
    let handshake = move |tcp| {
        let tls = own.clone();
        async move { tls.dial_over_socket(tcp, device, Rank::Device).await }
    };
    let mut direct = meeting.connections(&theirs, handshake.clone());
    let mut connection = tokio::select! {
        biased;
        Some(connection) = direct.next() => return Ok(connection),
        relayed = handshake(leg.into_socket()) => match relayed {
            Ok(connection) => connection,
            Err(error) => {
                // The meeting may yet succeed, but it takes seconds to fail.
                drop(hope);
                return direct.next().await.ok_or(error);
            }
        },
    };
    let (mut found, shortcut) = oneshot::channel();
    (connection.call.is_relayed, connection.call.shortcut) = (true, Some(shortcut));
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = found.closed() => {}
            direct = direct.next() => if let Some(direct) = direct {
                let _ = found.send(direct);
            },
        }
    });
    Ok(connection)
}
