//! Network cards that pass only so many packets a second, both ways together.
//!
//! Standard input is one TUN device, and standard output another. `scripts/many-hosts.py` starts it.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU32;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use parking_lot::Mutex;

/// Further packets are dropped. Each counts by its weight.
const QUEUE: usize = 16_384;

/// A packet, and when it leaves.
type Due = (Instant, Vec<u8>);
/// Until when a card is busy.
type Card = Arc<Mutex<Instant>>;

#[derive(Parser)]
struct Tunnel {
    /// Packets a second
    rate: NonZeroU32,
    /// Added to each packet, but only half of it between grantors, whose packets pass two cards
    delay_us: u64,
    /// How many packets each one of a device stands for
    weight: u32,
    /// With these, it is one grantor's card. Without, it passes packets between serving peers, and
    /// each peer that is dialled has a card of its own
    grantors: Vec<Ipv4Addr>,
}

fn main() -> Result<()> {
    let (tunnel, cards) = (Tunnel::parse(), Mutex::default());
    let inside = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let outside = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    thread::scope(|scope| {
        for (from, to) in [(&inside, &outside), (&outside, &inside)] {
            let (tunnel, cards) = (&tunnel, &cards);
            scope.spawn(move || tunnel.take_in(from, to, cards));
        }
    });
    Ok(())
}

impl Tunnel {
    fn take_in(
        &self,
        mut from: &File,
        to: &File,
        cards: &Mutex<HashMap<Option<SocketAddrV4>, Card>>,
    ) {
        let (mut packet, mut queues) = (vec![0; 1 << 16], HashMap::new());
        thread::scope(|scope| {
            while let Ok(length) = from.read(&mut packet) {
                let ends = ends_of(&packet);
                // Listeners have the lower ports.
                let dialled = ends.into_iter().min_by_key(|end| end.port());
                let owner = dialled.filter(|_| self.grantors.is_empty());
                let (card, queue) = queues.entry(owner).or_insert_with(|| {
                    let (queue, queued) = mpsc::sync_channel(QUEUE);
                    scope.spawn(move || pass_on(queued, to));
                    let idle = || Arc::new(Mutex::new(Instant::now()));
                    (cards.lock().entry(owner).or_insert_with(idle).clone(), queue)
                });
                self.queue(&packet[..length], ends, card, queue);
            }
            queues.clear();
        });
    }

    fn queue(&self, packet: &[u8], ends: [SocketAddrV4; 2], card: &Card, queue: &SyncSender<Due>) {
        let (weight, delay_us) = match ends.iter().all(|end| self.grantors.contains(end.ip())) {
            true => (1, self.delay_us / 2),
            false => (self.weight, self.delay_us),
        };
        let mut busy_until = card.lock();
        let cost = Duration::from_secs(weight.into()) / self.rate.get();
        let done = Instant::now().max(*busy_until) + cost;
        let has_room = done < Instant::now() + Duration::from_secs(QUEUE as u64) / self.rate.get();
        if has_room
            && queue.try_send((done + Duration::from_micros(delay_us), packet.to_vec())).is_ok()
        {
            *busy_until = done;
        }
    }
}

/// The source and destination of a TCP packet whose IPv4 header has no options.
fn ends_of(packet: &[u8]) -> [SocketAddrV4; 2] {
    let (addresses, ports) = (packet[12..20].as_chunks().0, packet[20..24].as_chunks().0);
    [0, 1].map(|end| {
        SocketAddrV4::new(Ipv4Addr::from(addresses[end]), u16::from_be_bytes(ports[end]))
    })
}

fn pass_on(queued: Receiver<Due>, mut to: &File) {
    for (due, packet) in queued {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        // A device that is down loses the packet.
        let _ = to.write(&packet);
    }
}
