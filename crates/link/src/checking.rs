//! Which grantor gets a serving peer's checks.
//!
//! The grantors take turns, in the link's own random order, so each has an equal share of all peers.
//! A late check ends a turn at once, and a grantor that still owes an answer is passed over.

use std::time::{Duration, Instant};

use countdown_model::DeviceId;

use crate::grantors::Grantors;

/// Within a turn each check acknowledges the last answer, which would otherwise cost a packet.
const TURN: Duration = Duration::from_secs(1);

/// Whose turn it is, and since when.
#[derive(Default)]
pub struct Checking(Option<(DeviceId, Instant)>);

#[derive(Default)]
pub struct Record { pub owed: std::collections::VecDeque<(u64, Instant)>, pub answered: u64, pub sent: Option<Instant>, pub gap: Duration, pub took: Duration, pub usual: Duration }

impl Checking {
    /// The grantor for the check `number`, if the link has any connection.
    pub fn choose(
        &mut self,
        now: Instant,
        grantors: &mut Grantors,
        number: u64,
        is_retry: bool,
    ) -> Option<DeviceId> {
        let mode = knob!("ROUTE",3);
        if mode == 6 {
            let cur = self.0;
            let path = grantors.paths_mut().min_by_key(|it| {
                let c = &it.checks;
                let mine = cur.is_some_and(|t| t.0 == it.device);
                let owed = c.owed.front().map_or(Duration::ZERO, |o| now - o.1);
                let known = c.sent.is_some_and(|at| now < at + TURN);
                let t = (if known {c.usual} else {Duration::ZERO}).max(owed);
                if mine { t * knob!("STICK",6) as u32 / 8 } else { t }
            })?;
            path.checks.owed.push_back((number, now));
            path.checks.sent = Some(now);
            self.0 = Some((path.device, now));
            return Some(path.device);
        }
        if mode >= 2 {
            let answered = grantors.paths().map(|it| it.checks.answered).max()?;
            let path = grantors.paths_mut().min_by_key(|it| {
                let c = &it.checks;
                let due = c.sent.map_or(now, |at| (at + c.gap).max(now));
                let over = c.owed.front().is_some_and(|o| o.0 < answered || is_retry);
                let latest = c.owed.back().map(|it| it.0);
                match mode {
                    2 => (latest.filter(|_| over), due, latest, Duration::ZERO, c.sent),
                    3 => (latest.filter(|_| over), due, latest, c.took, c.sent),
                    5 => (latest.filter(|_| over), if it.leads() {now + TURN} else {due}, latest, c.took, c.sent),
                    _ => (latest, due, latest, c.took, c.sent),
                }
            })?;
            path.checks.owed.push_back((number, now));
            path.checks.sent = Some(now);
            return Some(path.device);
        }
        let last = grantors.paths().position(|it| self.0.is_some_and(|turn| turn.0 == it.device));
        let goes_on = mode == 0 && !is_retry && self.0.is_some_and(|(_, since)| now < since + TURN);
        let path = match last.filter(|_| goes_on) {
            Some(last) => grantors.paths_mut().nth(last)?,
            None => {
                let paths = grantors.paths_mut().enumerate();
                let (_, next) = paths.min_by_key(|(at, it)| (it.owed_check, Some(*at) <= last))?;
                self.0 = Some((next.device, now));
                next
            }
        };
        path.owed_check = Some(number);
        Some(path.device)
    }
}
