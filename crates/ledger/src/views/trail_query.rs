//! Searching the audit trail. A capability's trail takes in all that replaced it, and all that was
//! derived from those.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::iter::successors;

use countdown_catalogue::audit::Row;
use countdown_catalogue::pages::page;
use countdown_model::limits::DEPTH;
use countdown_model::query::{AuditAction, AuditFilter, AuditRecord, Page};
use countdown_model::{CapId, Name, Refusal, ShareId};
use countdown_tables::{DeviceRef, Found};

use crate::rules::fates::Link;
use crate::state::Ledger;

/// About the most rows and ancestors that one question looks at, so that a narrow filter does not
/// hold up the group.
const MOST_LOOKED_AT: usize = 20_000;

/// One question.
struct Search<'a> {
    ledger: &'a Ledger,
    by: DeviceRef,
    /// A capability and its replacements.
    caps: Option<BTreeSet<CapId>>,
    device: Option<&'a Name>,
    /// That device, if it has joined.
    joined: Option<DeviceRef>,
    share: Option<ShareId>,
    since_unix_ms: u64,
    hides_mirrors: bool,
    looked_at: Cell<usize>,
}

impl Ledger {
    /// A page may be empty and still have a next.
    pub(crate) fn audit_page(
        &self,
        by: DeviceRef,
        filter: &AuditFilter,
        cursor: u64,
    ) -> Result<Page<AuditRecord>, Refusal> {
        let AuditFilter { cap, ref device, ref share, since_unix_ms, hides_mirrors } = *filter;
        // The trail also has the ids of the groups that this one was restored from.
        if cap.is_some_and(|id| self.caps.find(id) == Found::NeverIssued && self.link(id).is_none())
        {
            return Err(Refusal::UnknownCapability);
        }
        let search = Search {
            ledger: self,
            by,
            caps: cap.map(|cap| successors(Some(cap), |id| self.replacement_of(*id)).collect()),
            device: device.as_ref(),
            joined: device.as_ref().and_then(|name| self.devices.holder_named(name).ok()),
            share: share.as_ref().map(|name| self.shares.named(name)).transpose()?,
            since_unix_ms,
            hides_mirrors,
            looked_at: Cell::new(0),
        };
        // Nothing was derived from a capability before its issue.
        let issue = cap.and_then(|id| self.link(id)).map_or(0, |link| link.issue);
        let mut rows = self.audit.rows_from(cursor.max(issue)).peekable();
        let searched = std::iter::from_fn(|| rows.next_if(|_| search.may_go_on()));
        let found = searched.map(|(number, row)| (number, search.records(number, &row)));
        let Page { rows: found, next } =
            page(found.filter(|(_, it)| it.iter().any(Option::is_some)));
        Ok(Page {
            rows: found.into_iter().flatten().flatten().collect(),
            next: next.or_else(|| rows.next().map(|(number, _)| number)),
        })
    }

    /// A renewal is forgotten with its capabilities' records, and by a restore. Its rows then tell.
    fn replacement_of(&self, id: CapId) -> Option<CapId> {
        let known = self.renewals.onward(id).nth(1);
        if known.is_some() || self.caps.slot(id).is_ok() {
            return known;
        }
        let number = self.fates.of(id)?.revocation?;
        let command = |row: &Row| (row.position, row.at_unix_ms, row.by, row.device, row.parent);
        let revocation = command(&self.audit.row(number)?);
        // Rows of other commands come between the two if the renewal took several entries.
        let later = self.trail_index.renewals_after(revocation.0, number);
        let renewal =
            later.filter_map(|it| self.audit.row(it)).find(|it| command(it) == revocation);
        Some(renewal?.cap?.0)
    }

    /// The present name of the device or team that `row` has only a name for.
    fn named_in(&self, number: u64, row: &Row) -> Option<Name> {
        let name = row.invitee.as_ref()?;
        let bearer = self.trail_index.former_bearer(name, number);
        Some(bearer.map_or_else(|| name.clone(), |it| self.name_in_trail(it)))
    }

    /// Whether `row` tells what a mirror has done with a grant to itself. Releases up to 0.7 did not mark
    /// such a grant, so only its record shows that, for as long as it has one.
    fn is_a_mirrors_own(&self, row: &Row) -> bool {
        use AuditAction::{GrantedCopy, GrantedFetches};
        let Some((id, issue)) = row.cap.filter(|_| row.device == Some(row.by)) else {
            return false;
        };
        self.audit.row(issue).is_some_and(|it| matches!(it.action, GrantedCopy | GrantedFetches))
            || self.caps.slot(id).is_ok_and(|slot| self.caps[slot].for_mirror)
    }

    fn author(&self, number: u64, row: &Row) -> Option<DeviceRef> {
        (!self.unlogged.of_upgrade.contains(&number)).then_some(row.by)
    }

    fn audit_record(&self, number: u64, row: &Row) -> AuditRecord {
        let (served, outstanding) =
            row.cap.map_or((0, 0), |(id, issue)| match self.caps.slot(id) {
                Ok(slot) => (self.caps[slot].own_served(), self.caps[slot].held()),
                Err(_) => (self.audit.row(issue).map_or(0, |issue| issue.served), 0),
            });
        let cap = row.cap.map(|(id, _)| id);
        let name = |device| self.name_in_trail(device);
        let named = self.named_in(number, row);
        let team = named.as_ref().filter(|it| it.is_team()).map(Name::without_team);
        let (invitee, peer) = match row.action {
            AuditAction::Allowed | AuditAction::Denied => (None, named),
            _ => (named, None),
        };
        let of_link = self.link_rows.get(number);
        AuditRecord {
            number,
            position: row.position,
            at_unix_ms: row.at_unix_ms,
            by: self.author(number, row).map(name),
            action: match row.action {
                AuditAction::GrantedCopy => AuditAction::Granted,
                action => action,
            },
            device: row.device.map(name).or(invitee),
            team: team.or_else(|| self.team_name_of(row.device?)),
            peer,
            share: row.share.map(|share| self.shares[share].name.clone()),
            cap,
            parent: row.parent,
            revoked_with: None,
            scope: row.scope.map(|scope| self.scopes[scope].clone()),
            writes: self.write_rows.0.get(&number).copied(),
            units: row.units,
            served,
            forfeited: cap.map_or(0, |id| self.fates.forfeited(id)),
            outstanding,
            label: of_link.map(|it| &it.label).or_else(|| self.links.label(cap?)).cloned(),
            sent: of_link.and_then(|it| it.sent.clone().map(Box::new)),
        }
    }
}

impl Search<'_> {
    fn may_go_on(&self) -> bool {
        self.looked_at.update(|count| count + 1);
        self.looked_at.get() <= MOST_LOOKED_AT
    }

    /// The row's capability, and then its ancestors.
    fn lineage(&self, row: &Row) -> impl Iterator<Item = Link> {
        let links = successors(Link::of(row), |link| self.ledger.link(link.parent?));
        links.take(DEPTH).inspect(|link| {
            self.looked_at.update(|count| count + usize::from(link.parent.is_some()));
        })
    }

    /// What is shown for `row`: its own record, and one for a revocation from above. Each leader has its
    /// own clock, so the rows are not in the order of their times.
    fn records(&self, number: u64, row: &Row) -> [Option<AuditRecord>; 2] {
        if self.share.is_some_and(|share| row.share != Some(share)) || !self.shows(number, row) {
            return [None, None];
        }
        if self.hides_mirrors && self.ledger.is_a_mirrors_own(row) {
            return [None, None];
        }
        let is_recent = row.at_unix_ms >= self.since_unix_ms;
        let may_hide_ancestors =
            self.caps.is_some() || self.device.is_some() || !self.ledger.devices[self.by].admin;
        [
            is_recent.then(|| self.ledger.audit_record(number, row)),
            may_hide_ancestors.then(|| self.revocation_from_above(number, row)).flatten(),
        ]
    }

    fn shows(&self, number: u64, row: &Row) -> bool {
        let is_under = |tops: &BTreeSet<CapId>| {
            let mut lineage = self.lineage(row).flat_map(|link| [Some(link.id), link.parent]);
            lineage.any(|id| id.is_some_and(|id| tops.contains(&id)))
        };
        self.caps.as_ref().is_none_or(is_under)
            && (self.device.is_none()
                || self.device == self.ledger.named_in(number, row).as_ref()
                || self.joined.is_some_and(|device| self.involves(device, number, row)))
            && self.may_see(number, row)
    }

    fn involves(&self, device: DeviceRef, number: u64, row: &Row) -> bool {
        let Ledger { caps, issuers, audit, renewals, .. } = self.ledger;
        // A team stands for its members too.
        let is_meant = |it: DeviceRef| it == device || self.ledger.teams.of(it) == Some(device);
        let granted = |link: Link| {
            // A renewal does not change who granted it. The trail knows that once the record is gone.
            let first = self.ledger.link(renewals.place(link.id).0).unwrap_or(link);
            let issuer = caps.slot(link.id).ok().and_then(|slot| issuers.of(slot));
            let issuer = issuer.or_else(|| Some(audit.row(first.issue)?.by));
            link.parent.is_none()
                && issuer.is_some_and(|it| is_meant(it) || is_meant(issuers.answering_for(it)))
        };
        self.ledger.author(number, row).is_some_and(is_meant)
            || row.device.is_some_and(is_meant)
            || self.lineage(row).any(|link| link.holder.is_some_and(is_meant) || granted(link))
    }

    fn may_see(&self, number: u64, row: &Row) -> bool {
        let Self { ledger, by, .. } = *self;
        ledger.devices[by].admin
            || row.by == by
            || row.device == Some(by)
            || (matches!(row.action, AuditAction::Allowed | AuditAction::Denied)
                && ledger.named_in(number, row).as_ref() == Some(&ledger.devices[by].name))
            || row.share.is_some_and(|share| ledger.shares[share].is_owner(by))
            || self.lineage(row).any(|link| link.holder == Some(by))
    }

    /// One row records the revocation of a whole subtree. If `row` is the issue of a capability that
    /// ended by such a row, which the search does not show, this stands in for it. It tells nothing
    /// of the ancestor but its id.
    fn revocation_from_above(&self, number: u64, row: &Row) -> Option<AuditRecord> {
        let ledger = self.ledger;
        row.cap.filter(|(_, issue)| *issue == number)?;
        let revocation = |link: Link| Some((link.id, ledger.fates.of(link.id)?.revocation?));
        let (top, number) = self.lineage(row).find_map(revocation)?;
        let above = ledger
            .audit
            .row(number)
            .filter(|above| above.at_unix_ms >= self.since_unix_ms && !self.shows(number, above))?;
        let Row { position, at_unix_ms, by, .. } = above;
        let action = AuditAction::Revoked;
        let own = Row { position, at_unix_ms, by, action, units: 0, ..row.clone() };
        Some(AuditRecord { revoked_with: Some(top), ..ledger.audit_record(number, &own) })
    }
}
