//! Passes the grants of a removed device to its heir, or has them revoked.

use std::collections::BTreeMap;
use std::iter::successors;

use countdown_catalogue::issuers::{Grants, Issuers};
use countdown_catalogue::roles::Tie;
use countdown_model::query::AuditAction;
use countdown_tables::{DeviceRef, Slot};

use crate::state::Ledger;

impl Ledger {
    /// Says who answers for `grant`, or that its record is about to go.
    pub(crate) fn set_issuer(&mut self, grant: Slot, issuer: Option<DeviceRef>) {
        let pinned = (!self.replays_format7()).then_some(Tie::Pinned);
        let (cap, tied) = (&self.caps[grant], &mut self.tied_grants.0);
        let key = |issuer| match cap {
            _ if cap.for_mirror => None,
            _ if cap.holder == issuer => Some((issuer, cap.share, Tie::Own)),
            _ if cap.is_open_ended() => Some((issuer, cap.share, Tie::Follows)),
            _ => pinned.map(|tie| (issuer, cap.share, tie)),
        };
        if let Some(key) = self.issuers.of(grant).and_then(key)
            && let Some(grants) = tied.get_mut(&key)
        {
            grants.remove(&grant);
            if grants.is_empty() {
                tied.remove(&key);
            }
        }
        if let Some(key) = issuer.and_then(key) {
            tied.entry(key).or_default().insert(grant);
        }
        match issuer {
            Some(issuer) => self.issuers.set(grant, issuer),
            None => self.issuers.forget(grant),
        }
    }

    pub(crate) fn index_tied_grants(&mut self) {
        for (grant, issuer) in self.issuers.by_grant.clone() {
            self.set_issuer(grant, Some(issuer));
        }
    }

    /// The grants that `device` answers for go to `heir`, or else are returned to be revoked.
    pub(crate) fn pass_on_grants(
        &mut self,
        device: DeviceRef,
        heir: Option<DeviceRef>,
    ) -> Vec<Grants> {
        if self.replays_format3() || self.issuers.heirs.contains_key(&device) {
            return Vec::new();
        }
        let issuers = &mut self.issuers;
        let all = issuers.answered_for_by(device);
        let Some(heir) = heir else {
            return all
                .iter()
                .filter_map(|issuer| issuers.by_issuer.get(issuer).cloned())
                .collect();
        };
        issuers.heirs.extend(all.into_iter().map(|issuer| (issuer, heir)));
        Vec::new()
    }

    /// Whether every entry names a grant that has a record.
    pub(crate) fn issuers_are_sound(&self) -> bool {
        let Issuers { by_grant, by_issuer, .. } = &self.issuers;
        let is_sound = |(issuer, grant): (DeviceRef, Slot)| {
            by_grant.get(&grant) == Some(&issuer)
                && self.caps.get(grant).is_some_and(|cap| cap.parent.is_none())
        };
        let mut all =
            by_issuer.iter().flat_map(|(issuer, own)| own.iter().map(|it| (*issuer, *it)));
        by_grant.len() == by_issuer.values().map(Grants::len).sum::<usize>() && all.all(is_sound)
    }

    /// Format 3 named issuers and heirs only in the audit trail.
    pub(crate) fn index_issuers(&mut self) {
        let rows = || self.audit.rows_from(0).map(|(_, row)| row);
        let mut heirs = BTreeMap::new();
        // Only a removal takes a share from one owner and then gives it to another.
        for (left, came) in rows().zip(rows().skip(1)) {
            if (left.action, came.action) == (AuditAction::OwnerRemoved, AuditAction::OwnerAdded)
                && (left.position, left.share) == (came.position, came.share)
                && let (Some(left), Some(heir)) = (left.device, came.device)
            {
                heirs.insert((came.share, left), heir);
            }
        }
        for &(share, grant) in &self.shares.grants {
            let Some(row) = self.audit.row(self.caps[grant].audit_row) else { continue };
            let line = successors(Some(row.by), |last| heirs.get(&(Some(share), *last)).copied());
            self.issuers.set(grant, line.take(heirs.len() + 1).last().unwrap_or(row.by));
        }
    }
}
