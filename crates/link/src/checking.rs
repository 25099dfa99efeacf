//! Which grantor gets a serving peer's checks.
//!
//! The grantors take turns, in the link's own random order, so each has an equal share of all peers.
//! A grantor that still owes an answer loses its turn and is passed over. Any answer makes up for all
//! earlier ones, so a grantor that stalls then costs a busy peer only the time between two checks.

use std::time::{Duration, Instant};

use countdown_model::DeviceId;

use crate::grantors::Grantors;

/// Within a turn each check acknowledges the last answer, which would otherwise cost a packet.
const TURN: Duration = Duration::from_secs(1);

/// Whose turn it is, and since when.
#[derive(Default)]
pub struct Checking(Option<(DeviceId, Instant)>);

impl Checking {
    /// The grantor for the check `number`, if the link has any connection.
    pub fn choose(
        &mut self,
        now: Instant,
        grantors: &mut Grantors,
        number: u64,
        is_retry: bool,
    ) -> Option<DeviceId> {
        let last = grantors.paths().position(|it| self.0.is_some_and(|turn| turn.0 == it.device));
        let owes = last.and_then(|at| grantors.paths().nth(at)?.owed_check).is_some();
        let goes_on = crate::knob!("ROTATE", 0) == 0 && !is_retry && !owes && self.0.is_some_and(|(_, since)| now < since + TURN);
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
