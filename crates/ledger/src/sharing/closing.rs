//! Ends all of a share's appointments, a slice for each entry.
//!
//! The command revokes the share's grants at once. Until the last appointment has ended, commands
//! that would grant, appoint or publish wait, so the mirrors that are left can get nothing.

use countdown_model::ShareId;
use countdown_model::command::Command;

use crate::call::{Call, Effects};
use crate::state::Ledger;
use crate::state::slices::{Closing, Ends};

/// Ending an appointment takes as long as revoking this many records.
const RECORDS_PER_APPOINTMENT: usize = 8;

impl Ledger {
    /// Ends these appointments of each share, or begins to. The caller must revoke their grants.
    pub(crate) fn close_shares(&mut self, call: &mut Call, shares: &[ShareId], ends: Ends) {
        let Call { position, at_unix_ms, by, .. } = *call;
        let mut room = self.appointments_in_slice();
        for &share in shares {
            let ends = self.closings.0.get(&share).map_or(ends, |it| it.ends.max(ends));
            if !self.end_some(call, share, ends, &mut room) {
                self.closings.0.insert(share, Closing { position, at_unix_ms, by, ends });
            }
        }
    }

    pub(crate) fn closing_slice(&mut self, effects: &mut Effects) {
        let mut room = self.appointments_in_slice();
        while let Some(&(share, closing)) = self.closings.0.get_min() {
            let Closing { position, at_unix_ms, by, ends } = closing;
            let call = &mut Call { position, at_unix_ms, by, effects };
            if !self.end_some(call, share, ends, &mut room) {
                return;
            }
            self.closings.0.remove(&share);
        }
    }

    /// Earlier formats ended any number in one entry.
    pub(crate) fn appointments_in_slice(&self) -> usize {
        if self.replays_format5() {
            usize::MAX
        } else {
            self.slice().div_ceil(RECORDS_PER_APPOINTMENT)
        }
    }

    /// Whether `command` must wait until its share has closed.
    pub(crate) fn waits_for_closing(&self, command: &Command) -> bool {
        use Command::*;
        if let Commit(commit) = command {
            return self.shares.named(&commit.share).is_ok_and(|share| self.is_closing(share));
        }
        let (Publish { share, .. }
        | PublishOn { share, .. }
        | PublishPart { share, .. }
        | PublishChanges { share, .. }
        | Appoint { share, .. }
        | AppointOnDemand { share, .. }
        | Grant { share, .. }
        | GrantVersion { share, .. }
        | GrantLookup { share, .. }
        | GrantCopy { share, .. }
        | GrantFetches { share, .. }) = command
        else {
            return false;
        };
        self.shares.named(share).is_ok_and(|share| self.is_closing(share))
    }

    /// Ends as many as there is `room` for. Returns whether none is left.
    fn end_some(&mut self, call: &mut Call, share: ShareId, ends: Ends, room: &mut usize) -> bool {
        let (record, cached) = (&self.shares[share], self.on_demand.of(share).appointments);
        let cached = cached.keys().map(|peer| (*peer, true));
        let copies = record.appointments.keys().take_while(|_| ends >= Ends::Mirrors);
        let copies = copies.filter(|peer| ends == Ends::All || **peer != record.publisher);
        let mut all = cached.chain(copies.map(|peer| (*peer, false)));
        let now = Vec::from_iter(all.by_ref().take(*room));
        let is_over = all.next().is_none();
        *room -= now.len();
        for (peer, is_on_demand) in now {
            match is_on_demand {
                true => self.end_on_demand(call, share, peer),
                false => self.end_appointment(call, share, peer),
            }
        }
        is_over
    }
}
