//! Grants and delegates edit capabilities. See [`countdown_model::writing`].
//!
//! Each function makes both halves or neither, so it checks both before it changes anything.

use countdown_catalogue::editions::Edition;
use countdown_model::command::{Done, Issue, Version};
use countdown_model::limits::EDITS_PER_CALL;
use countdown_model::writing::OVERWRITES;
use countdown_model::{CapId, FrameKind, Name, Refusal};

use crate::call::Call;
use crate::granting::issue::{check_count, with_kind};
use crate::state::Ledger;

impl Ledger {
    pub(crate) fn grant_edit(
        &mut self,
        call: &Call,
        name: &Name,
        issue: &Issue,
        writes: u64,
    ) -> Result<Done, Refusal> {
        let share = self.owned_share(call.by, name, "grant it, though a holder may delegate")?;
        let writing = with_kind(&self.writing_half(issue, writes)?, FrameKind::Files)?;
        self.granting((share, call.by), |ledger| {
            let holders = ledger.holders(call.by, share, &writing, false)?;
            ledger.require_room_for_capabilities(share, 2 * holders.len())?;
            let readers = ledger.grant_following(call, name, issue)?;
            let newest = ledger.newest_edition(share);
            let edition =
                Edition { version: Version { root: OVERWRITES, ..newest.version }, ..newest };
            let writers = ledger.issue_grants(call, (share, edition), &writing, holders, false);
            Ok(ledger.pair_all(readers, &writers))
        })
    }

    pub(crate) fn delegate_edit(
        &mut self,
        call: &Call,
        parent: CapId,
        (issue, writes): (&Issue, u64),
        pooled: bool,
    ) -> Result<Done, Refusal> {
        let writing = self.writing_half(issue, writes)?;
        let parent = self.own_leaf(call.by, parent)?;
        let slot = self.live(parent, |slot| self.caps[slot].holder == call.by)?;
        let [reads, writes] = self.halves(slot).ok_or_else(|| {
            Refusal::Denied("this capability does not edit; ask its issuer for --edit".into())
        })?;
        let readers = self.allow_delegation(call.by, self.caps.id(reads), issue, pooled)?;
        let writers = self.allow_delegation(call.by, self.caps.id(writes), &writing, pooled)?;
        self.require_room_for_capabilities(self.caps[slot].share, 2 * issue.to.len())?;
        let readers = self.issue_children(call, readers, false);
        let writers = self.issue_children(call, writers, false);
        Ok(self.pair_all(readers, &writers))
    }

    /// The two halves are made in one entry, so they cannot be made in slices.
    fn writing_half(&self, issue: &Issue, writes: u64) -> Result<Issue, Refusal> {
        let most = EDITS_PER_CALL.min(self.holders_in_slice());
        if issue.to.len() > most {
            return Err(Refusal::over_limit("holders of edit capabilities in one call", most));
        }
        check_count(writes)?;
        Ok(Issue { reads: writes, ..issue.clone() })
    }

    fn pair_all(&mut self, readers: Done, writers: &Done) -> Done {
        if let (Done::Issued(readers), Done::Issued(writers)) = (&readers, writers) {
            readers.iter().zip(writers).for_each(|(reads, writes)| self.pair(*reads, *writes));
        }
        readers
    }
}
