//! Which grantor gets a serving peer's checks.
//!
//! A check takes the way to its grantor, and that grantor's way to a majority. The grantors by which
//! that is shortest take turns, in the link's own random order. A peer that stayed with one would keep
//! to that grantor's gap, and would stay longest where the gap is widest.
//!
//! Of those, a grantor that still owes an answer is passed over. Any answer makes up for all earlier ones,
//! so a grantor that stalls costs a busy peer only the time between two checks. Further grantors get
//! checks only while all the nearer ones are overdue.
//!
//! A peer that pulses takes no turns, as each packet on a resting connection costs a bare acknowledgment.

use std::time::Instant;

use countdown_model::DeviceId;
use countdown_model::distance::{SITE, is_further};

use crate::grantors::Grantors;
use crate::path::{OwedChecks, Path};

/// The grantor that got the last check.
#[derive(Default)]
pub struct Checking(Option<DeviceId>);

impl Checking {
    /// The grantor for the check `number`, if the link has any connection. It is the peer's `own`
    /// until that has been silent.
    pub fn choose(
        &mut self,
        now: Instant,
        grantors: &mut Grantors,
        own: Option<DeviceId>,
        number: u64,
    ) -> Option<DeviceId> {
        let way = |path: &Path| grantors.distances.of(path.device) + path.majority_distance;
        let is_overdue =
            |path: &Path| path.owed_checks.is_some_and(|it| now > it.since + 2 * way(path) + SITE);
        let shortest = grantors.paths().filter(|it| !is_overdue(it)).map(way).min();
        let is_long = |path: &Path| shortest.is_some_and(|it| is_further(way(path), it));
        let last = grantors.paths().position(|it| self.0 == Some(it.device));
        let turn = |(at, path): &(usize, &Path)| {
            let is_own = own == Some(path.device)
                && path.owed_checks.is_none_or(|it| now < it.since + path.patience());
            (!is_own, is_long(path), path.owed_checks.map(|it| it.latest), Some(*at) <= last)
        };
        let (next, _) = grantors.paths().enumerate().min_by_key(turn)?;
        let next = grantors.paths_mut().nth(next)?;
        let since = next.owed_checks.map_or(now, |it| it.since);
        (self.0, next.owed_checks) =
            (Some(next.device), Some(OwedChecks { latest: number, since }));
        self.0
    }
}
