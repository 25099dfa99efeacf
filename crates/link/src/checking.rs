//! Which grantor gets a serving peer's checks.
//!
//! Each check goes to the next grantor, in the link's own random order. A peer that stayed with one
//! would keep to that grantor's gap, and would stay longest where the gap is widest.
//!
//! A grantor that still owes an answer is passed over. Any answer makes up for all earlier ones, so a
//! grantor that stalls costs a busy peer only the time between two checks.

use countdown_model::DeviceId;

use crate::grantors::Grantors;

/// The grantor that got the last check.
#[derive(Default)]
pub struct Checking(Option<DeviceId>);

impl Checking {
    /// The grantor for the check `number`, if the link has any connection.
    pub fn choose(&mut self, grantors: &mut Grantors, number: u64) -> Option<DeviceId> {
        let last = grantors.paths().position(|it| self.0 == Some(it.device));
        let paths = grantors.paths_mut().enumerate();
        let (_, next) = paths.min_by_key(|(at, it)| (it.owed_check, Some(*at) <= last))?;
        (self.0, next.owed_check) = (Some(next.device), Some(number));
        self.0
    }
}
