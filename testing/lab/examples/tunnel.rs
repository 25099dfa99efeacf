//! A machine's network card that passes only so many packets a second, both ways together.
//!
//! Standard input is one TUN device, and standard output another. `scripts/many-hosts.py` starts it.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use parking_lot::Mutex;

/// Further packets are dropped.
const QUEUE: usize = 16_384;
const IPV4_ADDRESSES: Range<usize> = 12..20;

/// A packet, and when it leaves.
type Due = (Instant, Vec<u8>);

#[derive(Parser)]
struct Card {
    /// Packets a second
    rate: NonZeroU32,
    /// Added to each packet, but only half of it between grantors, whose packets pass two cards
    delay_us: u64,
    /// How many packets each one of a device stands for
    weight: u32,
    grantors: Vec<Ipv4Addr>,
}

fn main() -> Result<()> {
    let (card, busy_until) = (Card::parse(), Mutex::new(Instant::now()));
    let inside = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let outside = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    thread::scope(|scope| {
        for (from, to) in [(&inside, &outside), (&outside, &inside)] {
            let (queue, queued) = mpsc::sync_channel(QUEUE);
            scope.spawn(|| card.take_in(from, queue, &busy_until));
            scope.spawn(move || pass_on(queued, to));
        }
    });
    Ok(())
}

impl Card {
    fn take_in(&self, mut from: &File, queue: SyncSender<Due>, busy_until: &Mutex<Instant>) {
        let mut packet = vec![0; 1 << 16];
        while let Ok(length) = from.read(&mut packet) {
            let (weight, delay_us) = match self.is_between_grantors(&packet) {
                true => (1, self.delay_us / 2),
                false => (self.weight, self.delay_us),
            };
            let mut busy_until = busy_until.lock();
            let cost = Duration::from_secs(weight.into()) / self.rate.get();
            let done = Instant::now().max(*busy_until) + cost;
            let due = done + Duration::from_micros(delay_us);
            if queue.try_send((due, packet[..length].to_vec())).is_ok() {
                *busy_until = done;
            }
        }
    }

    fn is_between_grantors(&self, packet: &[u8]) -> bool {
        let (addresses, _) = packet[IPV4_ADDRESSES].as_chunks::<4>();
        addresses.iter().all(|address| self.grantors.contains(&Ipv4Addr::from(*address)))
    }
}

fn pass_on(queued: Receiver<Due>, mut to: &File) {
    for (due, packet) in queued {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        // A device that is down loses the packet.
        let _ = to.write(&packet);
    }
}
