//! Records the files that a version replaces, and tells owners of them.

use countdown_model::command::Done;
use countdown_model::limits::TRACES_PER_CALL;
use countdown_model::query::Replacement;
use countdown_model::{Name, Refusal, ShareId};
use countdown_tables::DeviceRef;

use crate::state::Ledger;

impl Ledger {
    /// For a share that `by` has just published. Until then, `untraced` was its [`Self::last_untraced`].
    pub(crate) fn note_replaced(
        &mut self,
        by: DeviceRef,
        share: ShareId,
        traces: &[u64],
        untraced: u64,
    ) {
        let number = self.newest_number(share);
        // A full list may have been cut short.
        self.untraced
            .0
            .insert(share, if traces.len() < TRACES_PER_CALL { untraced } else { number });
        for trace in traces {
            self.add_trace(by, (share, *trace), number);
        }
    }

    /// A trace may be of the version that `by` is about to publish. It displaces only an earlier one.
    pub(crate) fn add_traces(
        &mut self,
        by: DeviceRef,
        name: &Name,
        traces: &[(u64, u64)],
    ) -> Result<Done, Refusal> {
        require_few_traces(traces)?;
        let share = self.owned_share(by, name, "publish a version of it")?;
        let next = self.newest_number(share).saturating_add(1);
        for &(trace, number) in traces {
            let (file, number) = ((share, trace), number.min(next));
            if self.replacements.of(file).is_none_or(|(_, known)| known < number) {
                self.add_trace(by, file, number);
            }
        }
        Ok(Done::Ok)
    }

    fn add_trace(&mut self, by: DeviceRef, file: (ShareId, u64), number: u64) {
        if let Some((share, number)) = self.replacements.add(by, file, number) {
            self.untraced.0.insert(share, number.max(self.last_untraced(share)));
        }
    }

    /// The number of the last version that may have replaced files of which there is no trace.
    pub(crate) fn last_untraced(&self, share: ShareId) -> u64 {
        self.untraced.0.get(&share).copied().unwrap_or_else(|| self.newest_number(share))
    }

    /// A trace confirms a guess at a file's path and content, so only those may ask who can list a version.
    pub(crate) fn replacements_of(
        &self,
        by: DeviceRef,
        name: &Name,
        traces: &[u64],
    ) -> Result<Vec<Replacement>, Refusal> {
        require_few_traces(traces)?;
        let share = self.overseen_share(by, name, "ask what its versions replaced")?;
        let find = |&trace: &u64| {
            let (publisher, number) = self.replacements.of((share, trace))?;
            Some(Replacement { trace, number, is_own: publisher == by })
        };
        Ok(traces.iter().filter_map(find).collect())
    }
}

pub(crate) fn require_few_traces<T>(traces: &[T]) -> Result<(), Refusal> {
    match traces.len() > TRACES_PER_CALL {
        true => Err(Refusal::over_limit("traces of files in one call", TRACES_PER_CALL)),
        false => Ok(()),
    }
}
