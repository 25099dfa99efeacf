//! Grants and delegations to more holders than one entry has time for.
//!
//! The records are made a slice for each entry, with no units, so nothing can be read under them.
//! The last entry gives all of them their units at once. If the command could no longer succeed by
//! then, they are revoked and the command is forgotten, so that its repeat is judged afresh.
//!
//! A record that is revoked meanwhile counts as issued and then revoked, and gets no units. Otherwise
//! any one holder could undo the command for all.

use countdown_counts::Cap;
use countdown_model::CapId;
use countdown_model::command::Done;
use countdown_model::limits::WINDOW;
use countdown_model::query::AuditAction;
use countdown_tables::{DeviceRef, Slot};

use crate::call::{Call, Effects};
use crate::state::Ledger;
use crate::state::slices::BulkIssue;

/// Making a record takes as long as revoking this many.
const RECORDS_PER_ISSUE: usize = 4;

impl Ledger {
    /// Most holders that one entry issues to.
    pub(crate) fn holders_in_slice(&self) -> usize {
        self.slice().div_ceil(RECORDS_PER_ISSUE)
    }

    /// Issues to `holders`, or begins to. Everything has been checked.
    pub(crate) fn issue_to_all(
        &mut self,
        call: &Call,
        action: AuditAction,
        model: Cap,
        reads: u64,
        holders: Vec<DeviceRef>,
    ) -> Done {
        if holders.len() <= self.holders_in_slice() {
            return Done::Issued(self.issue(call, action, &model, reads, &holders));
        }
        // The issue goes on only while a record is live, so that must not be up to one holder.
        let first = if self.replays_format4() { 1 } else { self.holders_in_slice() };
        let made = self.make_records(call, action, &model, reads, &holders[..first]);
        let Call { position, at_unix_ms, by, .. } = *call;
        let issue =
            BulkIssue { position, at_unix_ms, by, nonce: 0, action, model, reads, holders, made };
        self.bulk_issues.0.push_back(issue);
        Done::Issued(Vec::new())
    }

    /// Does one slice of the issue whose turn it is.
    pub(crate) fn issue_slice(&mut self, effects: &mut Effects) {
        let Some(mut issue) = self.bulk_issues.0.pop_front() else { return };
        let BulkIssue { position, at_unix_ms, by, nonce, action, reads, .. } = issue;
        let call = &mut Call { position, at_unix_ms, by, effects };
        let left = &issue.holders[issue.made.len()..];
        let next = &left[..left.len().min(self.holders_in_slice())];
        let live =
            || issue.made.iter().copied().filter(|id| self.live_slot(*id).is_some()).collect();
        let funded: Option<Vec<_>> = next.is_empty().then(live);
        if let Some(funded) = funded.filter(|funded| self.may_finish(&issue, funded)) {
            self.give_units(&funded, reads);
            self.requests.replace(by, nonce, Ok(Done::Issued(issue.made)));
        } else if !next.is_empty() && self.may_go_on(&issue, next) {
            let made = self.make_records(call, action, &issue.model, reads, next);
            self.note_issued(by, nonce, &made);
            issue.made.extend(made);
            self.bulk_issues.0.push_back(issue);
        } else {
            self.revoke_all(call, issue.made.iter().filter_map(|id| self.live_slot(*id)).collect());
            self.requests.forget(by, nonce);
        }
    }

    fn may_go_on(&self, issue: &BulkIssue, holders: &[DeviceRef]) -> bool {
        let Cap { parent, share, scope, for_mirror, .. } = issue.model;
        let are_appointed = || {
            self.shares.first_unappointed(share, holders, &self.scopes[scope], &self.effort())
                == Ok(None)
        };
        let has_leaves = |parent| self.require_leaves(parent, WINDOW * holders.len() as u64, 0);
        let anchors = if self.replays_format4() { &issue.made[..1] } else { &issue.made };
        // While a record is live, so is the parent, and the scope and the version are kept.
        anchors.iter().any(|id| self.live_slot(*id).is_some())
            && (parent.is_some() || self.shares[share].is_owner(issue.by))
            && parent.is_none_or(|parent| has_leaves(parent).is_ok())
            && parent.is_none_or(|parent| self.require_within_team(parent, holders).is_ok())
            && self.require_room_for_capabilities(share, holders.len()).is_ok()
            && holders.iter().all(|holder| !self.devices[*holder].removed)
            && (!for_mirror || are_appointed())
    }

    fn may_finish(&self, issue: &BulkIssue, funded: &[CapId]) -> bool {
        let units = issue.reads.saturating_mul(funded.len() as u64);
        self.may_go_on(issue, &[])
            && (funded.len() == issue.made.len() || !self.replays_format4())
            && self.paying_for(issue).is_none_or(|count| units <= self.caps[count].units().free)
    }

    /// The free units of `count` that delegations under way will take in their last entries.
    pub fn promised_units(&self, count: Slot) -> u64 {
        let paid = self.bulk_issues.0.iter().filter(|it| self.paying_for(it) == Some(count));
        paid.fold(0, |sum, it| sum.saturating_add(it.reads * it.holders.len() as u64))
    }

    /// Whether a grant or a delegation is under way.
    #[inline]
    pub fn is_issuing(&self) -> bool {
        !self.bulk_issues.0.is_empty()
    }

    fn paying_for(&self, issue: &BulkIssue) -> Option<Slot> {
        // A parent that was revoked meanwhile may have lost its record.
        let parent = issue.model.parent.filter(|it| self.caps.get(*it).is_some())?;
        (!issue.model.pooled).then(|| self.caps.fund(parent))
    }

    fn live_slot(&self, id: CapId) -> Option<Slot> {
        self.live(id, |_| true).ok()
    }
}
