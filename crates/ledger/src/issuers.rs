//! Which device answers for each grant, so that its removal can end what it gave away.
//!
//! That is the device that granted it, or that device's heir. Renewing a grant does not change it.

use std::collections::BTreeMap;
use std::iter::successors;

use countdown_model::query::AuditAction;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::devices::DeviceRef;
use crate::table::Slot;

/// The grants of one device, live or revoked. A clone shares its pages, so it costs nothing.
pub type Grants = imbl::OrdSet<Slot>;

/// Only capabilities that have no parent are here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Issuers {
    #[serde(deserialize_with = "crate::snapshot::map")]
    by_grant: imbl::OrdMap<Slot, DeviceRef>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    by_issuer: imbl::OrdMap<DeviceRef, Grants>,
    /// Removed devices whose grants passed on, with the last device that they passed to.
    #[serde(deserialize_with = "crate::snapshot::map")]
    heirs: imbl::OrdMap<DeviceRef, DeviceRef>,
}

impl Issuers {
    pub fn of(&self, grant: Slot) -> Option<DeviceRef> {
        self.by_grant.get(&grant).copied()
    }

    pub fn set(&mut self, grant: Slot, issuer: DeviceRef) {
        self.forget(grant);
        self.by_grant.insert(grant, issuer);
        self.by_issuer.entry(issuer).or_default().insert(grant);
    }

    pub fn forget(&mut self, grant: Slot) {
        if let Some(issuer) = self.by_grant.remove(&grant) {
            self.by_issuer.entry(issuer).or_default().remove(&grant);
        }
    }
}

impl Ledger {
    /// The grants that `device` answers for go to `heir`, or else are returned to be revoked.
    pub(crate) fn pass_on_grants(
        &mut self,
        device: DeviceRef,
        heir: Option<DeviceRef>,
    ) -> Vec<Grants> {
        if self.replays_format3() || self.added.issuers.heirs.contains_key(&device) {
            return Vec::new();
        }
        let issuers = &mut self.added.issuers;
        let earlier = issuers.heirs.iter().filter(|(_, heir)| **heir == device);
        let all: Vec<_> = earlier.map(|(issuer, _)| *issuer).chain([device]).collect();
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
        let Issuers { by_grant, by_issuer, .. } = &self.added.issuers;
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
            self.added.issuers.set(grant, line.take(heirs.len() + 1).last().unwrap_or(row.by));
        }
    }
}
