//! What the audit trail's rows leave unsaid: who bore a name then, and which row completes a renewal.

use countdown_model::query::AuditAction;
use countdown_model::{Name, Position};
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::audit::Row;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TrailIndex {
    /// The rows of renewals, by the positions of their commands.
    renewals: imbl::OrdSet<(Position, u64)>,
    /// The devices and teams that lost their names to newer ones, by name and the trail's next row then.
    #[serde(deserialize_with = "countdown_tables::map")]
    bearers: imbl::OrdMap<(Name, u64), DeviceRef>,
}

impl TrailIndex {
    /// `row` has been added to the trail.
    pub fn recorded(&mut self, number: u64, row: &Row) {
        if row.action == AuditAction::Renewed {
            self.renewals.insert((row.position, number));
        }
    }

    /// `row` has been dropped from the trail.
    pub fn dropped(&mut self, number: u64, row: &Row) {
        if row.action == AuditAction::Renewed {
            self.renewals.remove(&(row.position, number));
        }
    }

    /// The rows of renewals from `number` on, whose commands were at `position`.
    pub fn renewals_after(&self, position: Position, number: u64) -> impl Iterator<Item = u64> {
        self.renewals.range((position, number)..=(position, u64::MAX)).map(|(_, number)| *number)
    }

    /// `device` had `name` in the rows before `number`.
    pub fn end_name(&mut self, name: Name, number: u64, device: DeviceRef) {
        self.bearers.insert((name, number), device);
    }

    /// Who had `name` at the row `number`, if it has lost that name since.
    pub fn former_bearer(&self, name: &Name, number: u64) -> Option<DeviceRef> {
        let ((next, _), device) = self.bearers.get_next(&(name.clone(), number + 1))?;
        (next == name).then_some(*device)
    }
}
