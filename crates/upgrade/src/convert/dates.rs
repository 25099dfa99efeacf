//! Dates the versions that format 2 left undated, by the order in which they were granted.

use std::collections::BTreeMap;

use countdown_catalogue::shares::{Shares, next_date};
use countdown_counts::Cap;
use countdown_model::{Hash, ShareId};
use countdown_tables::Table;

use crate::format2 as old;
use crate::format2::audit::{AuditAction, Row};

/// A grant is always for the newest version, so a change of root between two grants is a step on.
pub(super) fn assign(old: &old::Ledger, caps: &mut Table<Cap>, shares: &mut Shares) {
    let mut latest = BTreeMap::<ShareId, (Hash, u64)>::new();
    let mut date = |share, root, at_unix_ms| {
        let (known, date) = latest.entry(share).or_insert((root, next_date(0, at_unix_ms)));
        if std::mem::replace(known, root) != root {
            *date = next_date(*date, at_unix_ms);
        }
        *date
    };
    let grants = old.caps.records().filter(|(_, cap)| cap.parent.is_none());
    let mut grants: Vec<_> =
        grants.map(|(slot, cap)| (first_issue(old, cap.audit_row), slot)).collect();
    grants.sort_unstable();
    for (issue, slot) in grants {
        let at_unix_ms = row(old, issue).map_or(0, |row| row.at_unix_ms);
        let cap = &mut caps[slot];
        cap.published_unix_ms = date(cap.share, cap.root, at_unix_ms);
    }
    let rows = old.audit.by_number.values().map(|slot| &old.audit.rows[*slot]);
    let publishes = rows.filter(|row| matches!(row.action, AuditAction::Published));
    let published: BTreeMap<_, _> = publishes.map(|row| (row.share, row.at_unix_ms)).collect();
    for id in 0..shares.count() {
        let share = &mut shares.all[id];
        let at_unix_ms = published.get(&Some(id)).copied().unwrap_or(0);
        share.published_unix_ms = date(id, share.newest.root, at_unix_ms);
    }
}

/// The row of the grant behind the row `issue`. A renewal keeps its predecessor's version, and
/// its row follows that of the predecessor's revocation.
fn first_issue(old: &old::Ledger, mut issue: u64) -> u64 {
    while row(old, issue).is_some_and(|row| matches!(row.action, AuditAction::Renewed))
        && let Some((_, earlier)) = row(old, issue - 1).and_then(|revoked| revoked.cap)
    {
        issue = earlier;
    }
    issue
}

fn row(old: &old::Ledger, number: u64) -> Option<&Row> {
    old.audit.by_number.get(&number).map(|slot| &old.audit.rows[*slot])
}

#[cfg(test)]
mod tests {
    use countdown_model::{DeviceId, GroupId, Name};

    use super::*;
    use crate::format2::messages::{Command, Issue, RequestId, Version};
    use countdown_counts::Scramble;

    #[test]
    fn old_grants_are_dated_in_the_order_of_their_versions_under_a_clock_that_stood_still() {
        let (group, key, name) =
            (GroupId([1; 16]), DeviceId([1; 32]), "a".parse::<Name>().unwrap());
        let mut old = old::Ledger {
            group,
            devices: Default::default(),
            shares: Default::default(),
            scopes: Default::default(),
            caps: old::caps::Caps {
                scramble: Scramble::of(group),
                table: Default::default(),
                by_parent: Default::default(),
                by_holder: Default::default(),
                by_id: Default::default(),
                revoked: Default::default(),
            },
            runs: Default::default(),
            queues: Default::default(),
            requests: Default::default(),
            audit: Default::default(),
            totals: old::Totals { _derived: [0; 8], refills: 0, served: 0, forfeited: 0 },
        };
        old.devices.admit(key, name.clone(), true, None);
        let publish = |root| {
            let version = Version { root: Hash([root; 32]), files: 1, bytes: 1 };
            Command::Publish { share: name.clone(), version }
        };
        let grant = || {
            let issue = Issue { to: vec![name.clone()], reads: 1, scope: None, leaves: None };
            Command::Grant { share: name.clone(), issue, for_mirror: false }
        };
        let apply = |old: &mut old::Ledger, command| {
            let at = old.audit.next_row;
            old.command(at, 0, key, RequestId { floor: at, nonce: at }, &command);
        };
        for command in [publish(1), grant(), publish(2), grant(), grant(), publish(1), grant()] {
            apply(&mut old, command);
        }
        let cap = old.caps.id(0);
        apply(&mut old, Command::Renew { cap });
        apply(&mut old, publish(3));

        let new = super::super::parts(&old);
        let step = |date| (date - next_date(0, 0)) / 2_000;
        let steps: Vec<_> =
            new.caps.records().map(|(_, cap)| step(cap.published_unix_ms)).collect();
        assert_eq!(steps, [0, 1, 1, 2, 0]);
        assert_eq!(step(new.shares[0].published_unix_ms), 3);
    }
}
