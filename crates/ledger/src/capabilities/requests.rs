//! A grant or a delegation works once its sender has learned the result, and is otherwise revoked by name.

use countdown_model::command::{Command, Done, PROVISIONAL, RequestId, RequestName};
use countdown_model::{CapId, Refusal};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// Revokes what the caller's `request` has issued, and has any later copy of it refused.
    pub(crate) fn revoke_request(
        &mut self,
        call: &mut Call,
        RequestName(nonce): RequestName,
    ) -> Result<Done, Refusal> {
        let (by, nonce) = (call.by, nonce.get());
        let mut slots = Vec::new();
        for slot in self.issued_by_request.of(by, nonce) {
            // Its sender may have stopped being an owner, and still answers for what it never confirmed.
            match self.is_provisional(slot) {
                true => slots.push(slot),
                false => slots.extend(self.with_replacements(by, self.caps.id(slot))?),
            }
        }
        let under_way = self.bulk_issues.count();
        self.bulk_issues.0.retain(|issue| (issue.by, issue.nonce) != (by, nonce));
        if self.bulk_issues.count() < under_way {
            self.requests.replace(by, nonce, Err(Refusal::Revoked));
        }
        // A copy that comes after this result is forgotten has too old a floor.
        let id = RequestId { floor: call.position, nonce };
        if self.requests.recall(by, id).is_none() {
            self.requests.remember(by, id, call.position, Err(Refusal::Revoked));
        }
        Ok(Done::Revoked(self.revoke_all(call, slots)))
    }

    /// Notes that `caps` were issued by this request, which outlasts the memory of its result.
    pub(crate) fn note_issued(&mut self, by: DeviceRef, nonce: u64, caps: &[CapId]) {
        let slots = caps.iter().filter_map(|id| self.caps.slot(*id).ok());
        for slot in Vec::from_iter(slots.flat_map(|it| self.with_other_half(it))) {
            self.issued_by_request.insert(by, nonce, slot);
            if nonce & PROVISIONAL != 0 && self.caps[slot].holder != by && !self.replays_format7() {
                self.provisional.insert(slot);
            }
        }
    }

    /// Safe to repeat. What was revoked meanwhile stays revoked.
    pub(crate) fn confirm_request(&mut self, call: &mut Call, RequestName(nonce): RequestName) {
        for slot in self.issued_by_request.of(call.by, nonce.get()) {
            call.effects.freed.extend(self.provisional.remove(&slot));
        }
    }

    /// Whether the capability waits for its issuer's confirmation. It gets no unit meanwhile, nothing
    /// derives from it, and its holder is not told of it.
    pub fn is_provisional(&self, slot: Slot) -> bool {
        self.provisional.contains(&slot)
    }

    pub(crate) fn require_not_provisional(&self, slot: Slot) -> Result<(), Refusal> {
        if self.is_provisional(slot) { Err(Refusal::Unconfirmed) } else { Ok(()) }
    }
}

/// Whether it can be revoked by its name. A mirror finds its own capabilities again without one.
pub fn is_revocable(command: &Command) -> bool {
    use Command::{Grant, GrantLookup, GrantVersion};
    matches!(command, Grant { for_mirror: false, .. } | GrantVersion { .. } | GrantLookup { .. })
        || matches!(command, Command::GrantEdit { .. })
        || command.delegation().is_some()
}
