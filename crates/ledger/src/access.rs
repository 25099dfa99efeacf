//! Who can read some paths of a share, and revoking all of those.
//!
//! A child's paths lie within its parent's. So whatever can read a path derives from a grant that
//! can, and revoking those grants leaves nothing out.

use std::hint::black_box;

use countdown_counts::Selection;
use countdown_model::command::{Done, Receipt};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::oversight::{Access, GRANTS_PER_CALL, Listing, Reader};
use countdown_model::{CapId, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, ScopeRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

/// The work of one page, in records looked at. It is done on a copy of the ledger.
const PAGE_WORK: usize = 1 << 24;
/// Records whose scopes are brought into the processor's cache together.
const WARMED: Slot = 64;
/// Comparing two scopes takes about as long as looking at this many records, for each item.
const WORK_PER_ITEM: usize = 2;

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

    fn meets(&mut self, scope: ScopeRef) -> bool {
        if self.wants_all {
            return true;
        }
        if let Some((_, meets)) = self.last.filter(|(last, _)| *last == scope) {
            return meets;
        }
        // A revoked record's paths may have been dropped, and it may have covered anything.
        let meets = self.ledger.scopes.get(scope).is_none_or(|own| {
            let size = |it: &Scope| it.paths().len() + it.frames().len();
            let ranges = own.frames().len().max(self.wanted.frames().len());
            self.work += WORK_PER_ITEM * size(own).min(size(self.wanted)) * (1 + ranges);
            own.meets(self.wanted)
        });
        self.last = Some((scope, meets));
        meets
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
            if first == 0 { self.standing_access(share, wanted) } else { <_>::default() };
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
            let is_revoked = self.caps.is_revoked(slot);
            let can_read = !is_revoked || (cap.window() > 0 && listing != Listing::Grants);
            if can_read && comparer.meets(cap.scope) {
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
                // One that has no record any more was revoked long ago.
                let slots = Vec::from_iter(ids.iter().filter_map(|id| self.caps.slot(*id).ok()));
                if slots.iter().any(|slot| self.caps[*slot].share != share) {
                    return Err(Refusal::NotYours);
                }
                self.selection(slots)
            }
        };
        Ok(Done::Revoked(self.revoke_selected(call, selection)))
    }

    /// What is still out under the revoked grants that cover any of `wanted`.
    pub(crate) fn outstanding_in(
        &self,
        by: DeviceRef,
        name: &Name,
        wanted: &Scope,
    ) -> Result<Receipt, Refusal> {
        let share = self.overseen_share(by, name, "see who can read it")?;
        let is_chosen = |slot| {
            let cap = &self.caps[slot];
            cap.share == share && cap.parent.is_none() && self.caps.is_revoked(slot)
        };
        let mut leaves = self.busy_leaves(self.shares.grants_of(share, 0), is_chosen);
        let mut comparer = Comparer::new(self, wanted);
        leaves.retain(|leaf| {
            let grant = self.caps.lineage(*leaf).last().unwrap_or(*leaf);
            comparer.meets(self.caps[grant].scope)
        });
        Ok(self.receipt(&leaves))
    }

    fn overseen_share(&self, by: DeviceRef, name: &Name, action: &str) -> Result<ShareId, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].is_owner(by) || self.devices[by].admin {
            return Ok(share);
        }
        Err(Refusal::Denied(format!(
            "only the owners of `{name}` and administrators may {action}; ask one"
        )))
    }

    /// The devices that need no grant.
    fn standing_access(&self, id: ShareId, wanted: &Scope) -> Access {
        let (share, on_demand) = (&self.shares[id], self.format5.on_demand.of(id));
        let appointed = share.appointments.iter().chain(&on_demand.appointments);
        let mirrors = appointed.filter(|(peer, scope)| {
            !share.is_owner(**peer) && !self.devices[**peer].removed && scope.meets(wanted)
        });
        let name = |device: &DeviceRef| self.devices[*device].name.clone();
        let mut mirrors = Vec::from_iter(mirrors.map(|(peer, _)| name(peer)));
        mirrors.sort_unstable();
        mirrors.dedup();
        Access { owners: share.owners.iter().map(name).collect(), mirrors, ..Access::default() }
    }

    fn reader(&self, slot: Slot) -> Reader {
        let cap = &self.caps[slot];
        // What other leaves of a pool have out may come back to it.
        let counts = self.caps.drawn_on(slot).map(|count| self.caps[count].units());
        let left = counts.map(|units| units.free + units.outstanding).min().unwrap_or(0);
        Reader {
            id: self.caps.id(slot),
            parent: cap.parent.map(|parent| self.caps.id(parent)),
            holder: self.devices[cap.holder].name.clone(),
            state: self.cap_state(slot),
            follows: cap.follows(),
            reads_left: if self.caps.is_revoked(slot) { cap.window() } else { left },
            served: cap.own_served(),
        }
    }
}
