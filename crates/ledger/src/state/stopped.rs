//! The stopped lines, by run.

use countdown_model::{LineId, RunId};
use countdown_tables::Slot;

/// An index of the open lines that are stopped. It is not stored, and a clone copies nothing.
///
/// Each has its leaf too, since a lying peer may give lines of several leaves one id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoppedLines(pub(crate) imbl::OrdSet<(RunId, LineId, Slot)>);

impl StoppedLines {
    /// Those of one run, in order.
    pub fn of(&self, run: RunId) -> impl Iterator<Item = LineId> {
        self.0.range((run, 0, 0)..=(run, LineId::MAX, Slot::MAX)).map(|(_, line, _)| *line)
    }
}
