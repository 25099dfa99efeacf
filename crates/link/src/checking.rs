//! Which grantor gets a serving peer's checks.
//!
//! The grantors take turns, in the link's own random order, so each has an equal share of all peers.
//! A grantor that still owes an answer loses its turn and is passed over. Any answer makes up for all
//! earlier ones, so a grantor that stalls then costs a busy peer only the time between two checks.
//! The leader has the batches too, so it is passed over while it asks for a wider gap than any other.

use std::time::{Duration, Instant};

use countdown_model::DeviceId;

use crate::grantors::Grantors;
use crate::path::Path;

/// Within a turn each check acknowledges the last answer, which would otherwise cost a packet.
const TURN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Checking {
    /// Whose turn it is, and since when.
    turn: Option<(DeviceId, Instant)>,
    /// When the leader was last asked. Its gap is believed for a turn.
    leader_asked_at: Option<Instant>,
}

impl Checking {
    /// The grantor for the check `number`, if the link has any connection.
    pub fn choose(
        &mut self,
        now: Instant,
        grantors: &mut Grantors,
        number: u64,
        is_retry: bool,
    ) -> Option<DeviceId> {
        for late in grantors.paths_mut().filter(|it| is_retry && it.owed_check.is_some()) {
            late.check_gap_us = u32::MAX;
        }
        let may_spare = !is_retry && self.leader_asked_at.is_some_and(|at| now < at + TURN);
        let gaps = grantors.paths().filter(|it| may_spare && !it.leads()).map(|it| it.check_gap_us);
        let widest = gaps.max().unwrap_or(u32::MAX);
        let last =
            grantors.paths().position(|it| self.turn.is_some_and(|turn| turn.0 == it.device));
        let goes_on = !is_retry && self.turn.is_some_and(|(_, since)| now < since + TURN);
        let order = |(at, path): &(usize, &mut Path)| {
            let is_spared = path.leads() && path.check_gap_us > widest;
            let has_turn = goes_on && Some(*at) == last;
            (is_spared, path.owed_check, !has_turn, Some(*at) <= last)
        };
        let (at, path) = grantors.paths_mut().enumerate().min_by_key(order)?;
        if !goes_on || Some(at) != last {
            self.turn = Some((path.device, now));
        }
        if path.leads() {
            self.leader_asked_at = Some(now);
        }
        path.owed_check = Some(number);
        Some(path.device)
    }
}
