//! Gives one reader several windows, so that it can read faster than one allows at its distance.
//!
//! The issuer says how many. The holder opens the further ones when it needs them. Each is a pooled child
//! like any other, so counts, the limit on leaves and revocations need no rule for them.

use countdown_counts::Cap;
use countdown_model::command::{Done, Issue};
use countdown_model::limits::{COUNT, PAGE_ROWS, WINDOWS};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Refusal};
use countdown_tables::Slot;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn add_windows(
        &mut self,
        call: &Call,
        caps: &[CapId],
        more: u32,
    ) -> Result<Done, Refusal> {
        if caps.len() > PAGE_ROWS {
            return Err(Refusal::over_limit("capabilities in one call", PAGE_ROWS));
        }
        let mut raised = std::collections::BTreeMap::new();
        for id in caps {
            let slot = self.open_to_top_up(call.by, *id)?;
            let (cap, leaves) = (&self.caps[slot], self.stated_leaves(slot));
            let windows = self.windows_allowed(slot).saturating_add(more);
            if more == 0 || cap.writes() || cap.for_mirror {
                let fault = "add at least one window, to a capability that a holder reads under";
                return Err(Refusal::BadInput(fault.into()));
            } else if windows > WINDOWS {
                return Err(Refusal::over_limit("windows of a capability", WINDOWS as usize));
            } else if windows > leaves {
                return Err(Refusal::Denied(format!(
                    "{windows} windows need as many leaves, and its limit on leaves is {leaves}; \
                     raise that with `--leaves`"
                )));
            }
            raised.insert(slot, windows);
        }
        for (slot, windows) in raised {
            self.allowed_windows.0.insert(slot, windows);
            self.note_added_windows(call.by, slot, more);
            self.record(self.row_about(call, AuditAction::WindowsAdded, slot, more.into()));
        }
        Ok(Done::Ok)
    }

    /// Opens as many of the allowed windows as the limit on leaves and the quotas have room for.
    pub(crate) fn open_windows(&mut self, call: &Call, id: CapId) -> Result<Done, Refusal> {
        let id = self.own_leaf(call.by, id)?;
        let leaf = self.live(id, |slot| self.caps[slot].holder == call.by)?;
        let to = vec![self.devices[call.by].name.clone()];
        let issue = Issue { to, reads: COUNT, scope: None, leaves: Some(1) };
        let mut open = Vec::from_iter(self.further_windows_of(leaf).map(|it| self.caps.id(it)));
        while open.len() + 1 < self.windows_allowed(leaf) as usize {
            match self.allow_delegation(call.by, id, &issue, true) {
                Err(refusal) if open.is_empty() => return Err(refusal),
                Err(_) => break,
                Ok(_) => open.push(self.open_window(call, leaf)),
            }
        }
        Ok(Done::Issued(open))
    }

    fn open_window(&mut self, call: &Call, leaf: Slot) -> CapId {
        let Cap { share, root, scope, .. } = self.caps[leaf];
        let parent = Some(leaf);
        let model = Cap { parent, share, root, scope, pooled: true, leaves: 1, ..Cap::default() };
        let id = self.issue(call, AuditAction::WindowOpened, &model, COUNT, &[call.by])[0];
        self.further_windows.insert((leaf, self.caps.likely_slot(id)));
        id
    }
}
