//! The command that is being applied, and what it leaves for the leader to follow up.

use countdown_catalogue::audit::Row;
use countdown_model::command::Done;
use countdown_model::query::AuditAction;
use countdown_model::refill::Stop;
use countdown_model::{Position, Refusal, RunId, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::state::slices::Cause;

/// The command being applied: who asked, when, and what it has caused.
pub struct Call<'a> {
    pub position: Position,
    pub at_unix_ms: u64,
    pub by: DeviceRef,
    pub effects: &'a mut Effects,
}

impl<'a> Call<'a> {
    /// An earlier command, carried on in a later entry.
    pub fn resumed(Cause { position, at_unix_ms, by }: Cause, effects: &'a mut Effects) -> Self {
        Self { position, at_unix_ms, by, effects }
    }

    pub fn cause(&self) -> Cause {
        Cause { position: self.position, at_unix_ms: self.at_unix_ms, by: self.by }
    }

    /// An audit row of this call, with no detail yet.
    pub fn row(&self, action: AuditAction) -> Row {
        Row {
            position: self.position,
            at_unix_ms: self.at_unix_ms,
            by: self.by,
            action,
            device: None,
            invitee: None,
            share: None,
            scope: None,
            cap: None,
            parent: None,
            units: 0,
            served: 0,
            used: false,
        }
    }
}

/// What steps have done that the leader must follow up.
#[derive(Clone, Default)]
pub struct Effects {
    pub result: Option<Result<Done, Refusal>>,
    /// Capabilities that have more free units, or more room in their window.
    pub freed: Vec<Slot>,
    pub revoked: Vec<Slot>,
    /// Lines that were stopped. The header of the step's entry must name them.
    pub stopped: Vec<Stop>,
    /// Shares that have a new version. The header of the step's entry must name them too.
    pub published: Vec<ShareId>,
    /// Leaves whose peers should give their spare units back.
    pub recalled: Vec<Slot>,
    /// A fence went up, so leaves that have no units out were revoked without being listed.
    pub fenced: bool,
    /// How many records were marked as revoked.
    pub marked: u64,
    /// Runs that must stop.
    pub superseded: Vec<RunId>,
    /// Runs whose appointment to a share has changed or ended.
    pub reappointed: Vec<(RunId, ShareId)>,
}

/// The result of a command that must be sent again, with the same id, until it has another.
pub fn unfinished() -> Refusal {
    Refusal::Unfinished
}

/// Whether a logged `refusal` says that. Format 8 and earlier had only these words for it.
pub(crate) fn is_unfinished(refusal: &Refusal) -> bool {
    const UNTIL_FORMAT_8: &str = "a large command is being finished; try again";
    match refusal {
        Refusal::Unavailable(words) => words == UNTIL_FORMAT_8,
        other => *other == Refusal::Unfinished,
    }
}
