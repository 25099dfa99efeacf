//! Who can read some paths of a share, and revoking all of those.
//!
//! A child's paths lie within its parent's. So whatever can read a path derives from a grant that
//! can, and revoking those grants leaves nothing out.

use std::hint::black_box;

use countdown_catalogue::roles::Role;
use countdown_counts::{Cap, Selection};
use countdown_model::command::{Done, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::oversight::{Access, GRANTS_PER_CALL, Listing, Reader};
use countdown_model::{CapId, Effort, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, ScopeRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

/// The work of one page, in records looked at and steps of comparing. It is done on a copy of the ledger.
pub const PAGE_WORK: usize = 1 << 24;
/// Records whose scopes are brought into the processor's cache together.
const WARMED: Slot = 64;
/// Most steps that comparing may take for what has no pages: one scope, a share's mirrors, or a receipt.
pub const STEPS_AT_ONCE: usize = 1 << 25;

/// Compares scopes with the wanted one, and keeps count of the work.
struct Comparer<'a> {
    ledger: &'a Ledger,
    wanted: &'a Scope,
    wants_all: bool,
    /// Records that were issued together share a scope, and are neighbours.
    last: Option<(ScopeRef, bool)>,
    work: usize,
}

impl<'a> Comparer<'a> {
    fn new(ledger: &'a Ledger, wanted: &'a Scope) -> Self {
        Self { ledger, wanted, wants_all: *wanted == Scope::everything(), last: None, work: 0 }
    }

    /// Reaching a record's first path is a chain of five cache misses. Taking each link for many
    /// records at once lets the misses overlap.
    fn warm(&self, share: ShareId, first: Slot) {
        let Ledger { caps, scopes, .. } = self.ledger;
        let records = (first..first + WARMED).filter_map(|slot| caps.get(slot));
        let live = Vec::from_iter(records.filter(|cap| cap.share == share && !cap.is_revoked()));
        if !self.wants_all {
            let scopes = Vec::from_iter(live.iter().filter_map(|cap| scopes.get(cap.scope)));
            let lists = Vec::from_iter(scopes.iter().map(|scope| scope.paths()));
            let paths = Vec::from_iter(lists.iter().filter_map(|it| Some(it.first()?.as_str())));
            black_box(paths.iter().filter_map(|path| path.bytes().next()).fold(0, |a, b| a ^ b));
        }
        black_box(live);
    }

    fn meets(&mut self, scope: ScopeRef, effort: &Effort) -> Result<bool, Refusal> {
        if self.wants_all {
            return Ok(true);
        }
        if let Some((_, meets)) = self.last.filter(|(last, _)| *last == scope) {
            return Ok(meets);
        }
        // A revoked record's paths may have been dropped, and it may have covered anything.
        let (own, before) = (self.ledger.scopes.get(scope), effort.steps());
        let meets = own.map_or(Ok(true), |own| own.meets_within(self.wanted, effort))?;
        self.work += effort.steps() - before;
        self.last = Some((scope, meets));
        Ok(meets)
    }
}

impl Ledger {
    /// Goes through the records in the order of their slots, which is the order in memory. A page
    /// may be empty and still have a next.
    pub(crate) fn access_page(
        &self,
        by: DeviceRef,
        name: &Name,
        wanted: &Scope,
        listing: Listing,
        first: Slot,
    ) -> Result<Access, Refusal> {
        let share = self.overseen_share(by, name, "see who can read it")?;
        let mut page =
            if first == 0 { self.standing_access(share, wanted)? } else { <_>::default() };
        let mut comparer = Comparer::new(self, wanted);
        for slot in first..self.caps.slots() {
            comparer.work += 1;
            if comparer.work > PAGE_WORK || page.capabilities.len() == PAGE_ROWS {
                page.next = Some(slot.into());
                break;
            }
            if slot % WARMED == 0 {
                comparer.warm(share, slot);
            }
            let Some(cap) = self.caps.get(slot).filter(|cap| cap.share == share) else { continue };
            if listing == Listing::Grants && cap.parent.is_some() {
                continue;
            }
            comparer.work += self.caps.fences().len();
            let reading = match listing {
                Listing::Grants => self.standing_for(slot),
                _ => (!self.caps.is_revoked(slot) || cap.window() > 0).then_some(slot),
            };
            if let Some(slot) = reading
                && comparer.meets(self.caps[slot].scope, &Effort::new(STEPS_AT_ONCE))?
            {
                page.count += 1;
                page.capabilities.extend((listing != Listing::None).then(|| self.reader(slot)));
            }
        }
        Ok(page)
    }

    /// Revokes these grants of a share, or all that it has.
    pub(crate) fn revoke_grants(
        &mut self,
        call: &mut Call,
        name: &Name,
        only: Option<&[CapId]>,
    ) -> Result<Done, Refusal> {
        let share = self.overseen_share(call.by, name, "revoke its capabilities")?;
        let selection = match only {
            None => Selection { shares: vec![share], ..self.selection(Vec::new()) },
            Some(ids) if ids.len() > GRANTS_PER_CALL => {
                return Err(Refusal::over_limit("grants in one revocation", GRANTS_PER_CALL));
            }
            Some(ids) => {
                // One that has no record any more was revoked long ago. Any may have been renewed.
                let slots = Vec::from_iter(ids.iter().filter_map(|id| self.last_replacement(*id)));
                if slots.iter().any(|slot| self.caps[*slot].share != share) {
                    return Err(Refusal::NotYours);
                }
                self.selection(self.with_forerunners(slots))
            }
        };
        Ok(Done::Revoked(self.revoke_selected(call, selection)))
    }

    /// What is still out under the revoked grants and pinned children that cover any of `wanted`.
    pub(crate) fn outstanding_in(
        &self,
        by: DeviceRef,
        name: &Name,
        wanted: &Scope,
    ) -> Result<Receipt, Refusal> {
        let share = self.overseen_share(by, name, "see who can read it")?;
        let is_revoked_top = |slot: &Slot| {
            let cap = &self.caps[*slot];
            (cap.parent.is_none() || pins(cap)) && self.caps.is_revoked(*slot)
        };
        // Only a following grant can have a child that pins a version of its own.
        let is_chosen = |slot| {
            let cap = &self.caps[slot];
            cap.share == share && cap.parent.is_none() && (cap.follows() || is_revoked_top(&slot))
        };
        let busy = self.busy_leaves(self.shares.grants_of(share, 0), is_chosen);
        let top = |leaf| self.caps.lineage(leaf).filter(is_revoked_top).last();
        let mut busy = Vec::from_iter(
            busy.into_iter().filter_map(|leaf| Some((self.caps[top(leaf)?].scope, leaf))),
        );
        busy.sort_unstable();
        let (mut comparer, effort) = (Comparer::new(self, wanted), &Effort::new(STEPS_AT_ONCE));
        let mut leaves = Vec::new();
        for (scope, leaf) in busy {
            leaves.extend(comparer.meets(scope, effort)?.then_some(leaf));
        }
        Ok(self.receipt(&leaves))
    }

    /// Those of `ids` that are live grants of the share, also through a renewal. An owner that has
    /// resigned may ask too, to learn what has ended with its role.
    pub(crate) fn live_grants_among(
        &self,
        by: DeviceRef,
        name: &Name,
        ids: &[CapId],
    ) -> Result<Vec<CapId>, Refusal> {
        let share = self.shares.named(name)?;
        let post = (Role::Owner(share), by);
        if self.roles.givers(post).next().is_none() && !self.role_chains.roots.contains(&post) {
            self.overseen_share(by, name, "see who can read it")?;
        }
        let is_live =
            |it| self.shares.grants.contains(&(share, it)) && self.is_live_or_renewing(it);
        Ok(ids
            .iter()
            .copied()
            .filter(|id| self.last_replacement(*id).is_some_and(is_live))
            .collect())
    }

    pub(crate) fn overseen_share(
        &self,
        by: DeviceRef,
        name: &Name,
        action: &str,
    ) -> Result<ShareId, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].is_owner(by) || self.devices[by].admin {
            return Ok(share);
        }
        Err(Refusal::Denied(format!(
            "only the owners of `{name}` and administrators may {action}; ask one"
        )))
    }

    /// The devices that need no grant.
    fn standing_access(&self, id: ShareId, wanted: &Scope) -> Result<Access, Refusal> {
        let (share, on_demand) = (&self.shares[id], self.on_demand.of(id));
        let appointed = share.appointments.iter().chain(&on_demand.appointments);
        let name = |device: &DeviceRef| self.devices[*device].name.clone();
        let (mut mirrors, effort) = (Vec::new(), &Effort::new(STEPS_AT_ONCE));
        for (peer, scope) in appointed {
            let is_mirror = !share.is_owner(*peer) && !self.devices[*peer].removed;
            mirrors.extend((is_mirror && scope.meets_within(wanted, effort)?).then(|| name(peer)));
        }
        mirrors.sort_unstable();
        mirrors.dedup();
        Ok(Access { owners: share.owners.iter().map(name).collect(), mirrors, ..Access::default() })
    }

    fn reader(&self, slot: Slot) -> Reader {
        let (cap, issuers) = (&self.caps[slot], &self.issuers);
        Reader {
            id: self.caps.id(slot),
            parent: cap.parent.map(|parent| self.caps.id(parent)),
            holder: self.devices[cap.holder].name.clone(),
            team: self.team_name_of(cap.holder),
            granted_by: issuers
                .of(slot)
                .map(|it| self.devices[issuers.answering_for(it)].name.clone()),
            state: self.cap_state(slot),
            follows: cap.follows(),
            writes: countdown_model::writing::Rights::of(cap.root),
            keeps: (pins(cap) && !cap.writes() && !cap.for_mirror && !self.caps.is_revoked(slot))
                .then_some(cap.root),
            reads_left: self.reads_left(slot),
            is_low: self.is_low(slot),
            served: cap.own_served(),
            label: self.links.label(self.caps.id(slot)).cloned(),
        }
    }
}

/// Whether it names a version, and does not take that from its parent.
fn pins(cap: &Cap) -> bool {
    !cap.follows() && !cap.inherits_version()
}
