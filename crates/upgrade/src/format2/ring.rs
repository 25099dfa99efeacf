//! Units that passed between the seated lines of one leaf, in vouchers.
//!
//! Lines reported what they passed and received at different times, so in a ring their holdings
//! need not add up to the window. The window is still exact.

use countdown_model::Hash;
use countdown_tables::Slot;
use serde::Deserialize;

use super::Ledger;
use super::caps::{Cap, Settlement};
use super::lines::{Line, LineRef};
use super::messages::{RingReport, SeatWish, WINDOW};

const MOST_SEATS: usize = 32;
/// A count with less to spare than this gets no new seat, as its last units must be easy to recall.
const LEAST_SURPLUS: u64 = 2 * WINDOW;
/// Units that no line has, summed over the times that a line parked, before they are taken for lost.
const MOST_MISSED: u64 = 2 * WINDOW;

/// What the seated lines of one leaf share.
#[derive(Clone, Deserialize)]
pub struct Ring {
    _key: Hash,
    /// Every seat has been asked to leave, and no new one is given.
    dissolving: bool,
    /// A seated run has died, so units that no line has may have been served.
    tainted: bool,
    missed: u64,
    /// On a grant: lines of its tree have settled more than was out. The ring stays for good, empty,
    /// and no other forms in that tree.
    pub forged: bool,
}

/// A line's part in the ring, as last reported.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub struct Moved {
    pub seated: bool,
    /// Included in the line's `returned`.
    pub passed: u64,
    /// Included in the line's `granted`.
    pub received: u64,
}

impl Ring {
    fn new(key: Hash) -> Box<Self> {
        Box::new(Self { _key: key, dissolving: false, tainted: false, missed: 0, forged: false })
    }
}

impl Moved {
    /// The totals of a line that opens with this report.
    pub fn at_opening(report: &RingReport) -> Self {
        Self { seated: false, passed: report.passed, received: report.received }
    }
}

impl Cap {
    /// The part of the window that no line has reported. `None` if the lines claim more than all.
    pub fn in_transit(&self) -> Option<u64> {
        self.window.checked_sub(self.lines.iter().map(Line::held).sum())
    }

    /// The window, shared out over the lines. What is in transit goes to the first seat.
    pub fn holdings(&self) -> impl Iterator<Item = (&Line, u64)> {
        let (mut left, mut in_transit) = (self.window, self.in_transit().unwrap_or(0));
        self.lines.iter().map(move |line| {
            let extra = if line.moved.seated { std::mem::take(&mut in_transit) } else { 0 };
            let held = (line.held() + extra).min(left);
            left -= held;
            (line, held)
        })
    }
}

impl Ledger {
    /// Books what a seated line has passed and received, which leaves the window as it is.
    pub fn book_moves(&mut self, at: LineRef, passed: u64, received: u64) {
        let line = self.line_mut(at);
        line.granted += received;
        line.returned += passed;
        line.moved.received += received;
        line.moved.passed += passed;
        let run = line.run;
        self.runs[run].holding = self.runs[run].holding + received - passed;
    }

    /// Gives the line a seat if it asks and `may_sit`.
    pub fn offer_seat(&mut self, at: LineRef, wish: SeatWish, may_sit: bool) {
        let SeatWish::Ask(key) = wish else { return };
        if may_sit && !self.line(at).moved.seated && self.has_seat_for(at) {
            self.caps[at.leaf].ring.get_or_insert_with(|| Ring::new(key));
            self.line_mut(at).moved.seated = true;
        }
    }

    /// No new seat is given at `leaf`.
    pub fn dissolve_ring(&mut self, leaf: Slot) {
        self.caps[leaf].ring.iter_mut().for_each(|ring| ring.dissolving = true);
    }

    /// A line has parked on the window. If vouchers seem to be lost, this gets their units back.
    pub fn suspect_ring(&mut self, leaf: Slot) {
        if self.caps[leaf].ring.is_none() {
            return;
        }
        let in_transit = self.caps[leaf].in_transit().unwrap_or(0);
        let Some(ring) = &mut self.caps[leaf].ring else { return };
        ring.missed = if in_transit == 0 { 0 } else { (ring.missed + in_transit).min(MOST_MISSED) };
        if ring.missed == MOST_MISSED {
            self.dissolve_ring(leaf);
        }
    }

    /// Some seat has written vouchers for units that it did not have. The whole tree is barred, or
    /// the holder could delegate a new leaf and do it again.
    pub fn condemn_ring(&mut self, leaf: Slot) {
        self.dissolve_ring(leaf);
        let grant = self.grant_of(leaf);
        self.dissolve_ring(grant);
        let ring = self.caps[grant].ring.get_or_insert_with(|| Ring::new(Hash::default()));
        (ring.dissolving, ring.forged) = (true, true);
    }

    /// Empties the seat of a dead run. It may have passed on what it held, so that stays in the window.
    pub fn bury_seat(&mut self, at: LineRef) {
        self.book_moves(at, self.line(at).held(), 0);
        self.line_mut(at).moved.seated = false;
        self.caps[at.leaf].ring.iter_mut().for_each(|ring| ring.tainted = true);
    }

    /// Ends the ring if its last seat is empty. Says whether any line may be waiting for this.
    pub fn end_ring_if_empty(&mut self, leaf: Slot) -> bool {
        let cap = &self.caps[leaf];
        let Some(tainted) = cap.ring.as_ref().map(|ring| ring.tainted) else { return false };
        if cap.lines.iter().any(|line| line.moved.seated) {
            return false;
        }
        // Only forged vouchers leave lines with more than the window. The ring lasts until they settle.
        let Some(lost) = cap.in_transit() else {
            self.caps[leaf].ring.iter_mut().for_each(|ring| ring.dissolving = true);
            return false;
        };
        self.caps[leaf].ring.take_if(|ring| !ring.forged);
        let (returned, forfeited) = if tainted { (0, lost) } else { (lost, 0) };
        self.release(leaf, Settlement { served: 0, returned, forfeited })
    }

    /// The holder's own device gets no seat, as the key would let it write itself vouchers.
    fn has_seat_for(&self, at: LineRef) -> bool {
        let (cap, supply) = (&self.caps[at.leaf], self.caps.supply(at.leaf));
        cap.ring.as_ref().is_none_or(|ring| !ring.dissolving)
            && self.caps[self.grant_of(at.leaf)].ring.as_ref().is_none_or(|ring| !ring.forged)
            && self.runs[self.line(at).run].device != cap.holder
            && supply.surplus >= LEAST_SURPLUS
            && cap.lines.iter().filter(|line| line.moved.seated).count() < MOST_SEATS
    }

    fn grant_of(&self, leaf: Slot) -> Slot {
        self.caps.lineage(leaf).last().unwrap_or(leaf)
    }
}
