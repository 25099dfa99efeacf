//! Holders that move from peer to peer: an honest one through the client, and one that cheats.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::CapId;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::ring::{Slip, Voucher};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::checker::lineage;
use crate::holders::Holders;

/// Only a count with two windows to spare gets a ring.
const COUNTS: [u64; 3] = [200, 400, 800];
const READS_IN_FLIGHT: usize = 60;
/// How long the smuggler gives one peer.
const VISIT_LIMIT: Duration = Duration::from_millis(400);

/// Reads runs of files that are each on one peer, so that the client carries units between them.
pub async fn roam(holders: Arc<Holders>) {
    let (dice, mut reads) = (&holders.dice, JoinSet::new());
    while let Some(cap) = ample_cap(&holders).await {
        for _ in 0..dice.scale(60) {
            let peer = dice.below(holders.own_files.len());
            for _ in 0..dice.scale(12) {
                while reads.try_join_next().is_some() {}
                if reads.len() < READS_IN_FLIGHT {
                    let holders = holders.clone();
                    let file = holders.own_files[peer].clone();
                    reads.spawn(async move { holders.read_file(cap, &file, None).await });
                }
                sleep(dice.wait(10)).await;
            }
            if has_had_enough(&holders, cap) {
                break;
            }
        }
    }
    reads.join_all().await;
}

/// Carries vouchers itself. It replays, hoards, alters, misdirects and drops them, and keeps every
/// voucher and slip through revocations, crashes and changes of ring.
pub async fn smuggle(holders: Arc<Holders>) {
    let dice = &holders.dice;
    let mut smuggler = Smuggler::new(&holders);
    while let Some(cap) = ample_cap(&holders).await {
        let (mut links, mut at) = (BTreeMap::new(), 0);
        for _ in 0..dice.scale(100) {
            let next = dice.below(holders.cast.peers.len());
            let visit = smuggler.visit(cap, (at, links.remove(&at)), next);
            if let Ok(Ok(link)) = timeout(VISIT_LIMIT, visit).await {
                links.insert(at, link);
            }
            if dice.one_in(60) {
                holders.revoke(cap).await;
                let root = lineage(&holders.checker.lock().caps, cap).last().unwrap_or(cap);
                drop(holders.audit(root).await);
            }
            if has_had_enough(&holders, cap) {
                break;
            }
            at = next;
            sleep(dice.wait(8)).await;
        }
    }
}

struct Smuggler<'a> {
    holders: &'a Holders,
    /// The newest from each peer.
    slips: BTreeMap<usize, Slip>,
    old_slips: Vec<Slip>,
    in_hand: Option<Voucher>,
    /// By the peer that each was meant for.
    hoard: Vec<(usize, Voucher)>,
    shown: Vec<Voucher>,
    requests: u64,
}

impl<'a> Smuggler<'a> {
    fn new(holders: &'a Holders) -> Self {
        let (slips, old_slips, in_hand, hoard, shown) = Default::default();
        Self { holders, slips, old_slips, in_hand, hoard, shown, requests: 0 }
    }

    /// Arrives at a peer, shows it vouchers, reads, and leaves for `next`.
    async fn visit(
        &mut self,
        cap: CapId,
        (at, link): (usize, Option<RawPeer>),
        next: usize,
    ) -> io::Result<RawPeer> {
        let (holders, dice) = (self.holders, &self.holders.dice);
        let mut link = match link {
            Some(link) => link,
            None => {
                let peer = holders.net.endpoint(holders.cast.peers[at]);
                RawPeer::dial(&**holders.client_of(cap).group().network(), &peer).await?
            }
        };
        link.send(&ToPeer::Arrive { cap, bringing: dice.one_in(2) }).await?;
        for voucher in self.vouchers_for(at) {
            self.count("vouchers smuggled");
            link.send(&ToPeer::Deposit { cap, voucher: Some(voucher) }).await?;
        }
        let path = holders.files[0].0.clone();
        let operation = Operation::Read { path, offset: 0, length: 1, known_entry: false };
        let reads = dice.pick(&[0, 1, 2, 2, 4, 4, 8, 70]);
        for id in (self.requests..).take(reads) {
            link.0.writer.push(&ToPeer::Request { id, cap, operation: operation.clone() })?;
        }
        self.requests += reads as u64;
        link.0.writer.flush().await?;
        for _ in 0..reads.min(8) {
            link.next().await?;
        }
        link.send(&ToPeer::Leave { cap, slip: self.slip_for(next) }).await?;
        loop {
            let (FromPeer::Left { voucher, slip }, _) = link.next().await? else { continue };
            self.old_slips.extend(slip.and_then(|slip| self.slips.insert(at, slip)));
            match (voucher, dice.below(12)) {
                (Some(_), 0) => self.count("vouchers dropped"),
                (Some(voucher), 1 | 2) => {
                    self.count("vouchers hoarded");
                    self.hoard.push((next, voucher));
                }
                _ => self.in_hand = voucher,
            }
            return Ok(link);
        }
    }

    fn vouchers_for(&mut self, at: usize) -> Vec<Voucher> {
        let dice = &self.holders.dice;
        let mut vouchers = Vec::from_iter(self.in_hand.take());
        if let Some(&voucher) = vouchers.first().filter(|_| dice.one_in(4)) {
            self.count("vouchers altered");
            let slip = dice.pick_from(self.slips.values().copied()).unwrap_or(voucher.slip);
            let more = Voucher { units: voucher.units + 9, ..voucher };
            vouchers.insert(0, dice.pick(&[more, Voucher { slip, ..voucher }]));
        }
        if dice.one_in(4) {
            let due = self.hoard.extract_if(.., |(peer, _)| *peer == at);
            vouchers.extend(due.map(|(_, voucher)| voucher));
        }
        self.shown.extend(&vouchers);
        if !self.shown.is_empty() && dice.one_in(2) {
            self.count("vouchers replayed");
            let age = dice.scale(self.shown.len() as u64) as usize;
            vouchers.push(self.shown[self.shown.len() - age]);
        }
        vouchers
    }

    /// Mostly the right one. Otherwise one that is used, another peer's or made up.
    fn slip_for(&self, next: usize) -> Option<Slip> {
        let (dice, slip) = (&self.holders.dice, self.slips.get(&next).copied());
        match dice.below(20) {
            0 => dice.pick_from(self.old_slips.iter().rev().take(8).copied()),
            1 => dice.pick_from(self.slips.values().copied()),
            2 => slip.map(|slip| Slip { serial: slip.serial + 1, ..slip }),
            _ => slip,
        }
    }

    fn count(&self, event: &'static str) {
        self.holders.checker.lock().tally.count(event, 1);
    }
}

/// A capability that is likely to get a ring, or `None` once the storm is over.
async fn ample_cap(holders: &Holders) -> Option<CapId> {
    let dice = &holders.dice;
    while !holders.is_calm() {
        let found = {
            let checker = holders.checker.lock();
            let ample = |id: &CapId| {
                let cap = &checker.caps[id];
                cap.least >= cap.charged + COUNTS[0] && !cap.used_up && !checker.is_revoked(*id)
            };
            dice.pick_from(checker.issued.iter().rev().copied().filter(ample).take(3))
        };
        if found.is_some() {
            return found;
        }
        drop(holders.grant(dice.below(holders.clients.len()), dice.pick(&COUNTS)).await);
        sleep(dice.wait(100)).await;
    }
    None
}

/// It keeps on for a while under a capability that has ended.
fn has_had_enough(holders: &Holders, cap: CapId) -> bool {
    let checker = holders.checker.lock();
    let ended = checker.is_revoked(cap) || checker.is_used_up(cap);
    holders.is_calm() || (ended && holders.dice.one_in(4))
}
