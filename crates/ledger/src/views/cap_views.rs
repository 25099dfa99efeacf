//! Answers questions about capabilities.

use std::iter::successors;

use countdown_catalogue::pages::page;
use countdown_model::limits::{DEFAULT_LEAVES, LOW_PART};
use countdown_model::query::{CapState, CapView, Page, Reach};
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, ShareId, escape};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::state::Ledger;

/// Most capabilities that one question looks at.
const IDS_SEARCHED: usize = 20_000;

impl Ledger {
    pub(crate) fn full_view(&self, by: DeviceRef, id: CapId) -> Result<CapView, Refusal> {
        let slot = self.visible(by, id)?;
        let held_by = self.receipt(&self.busy_leaves_under(slot)).held_by;
        let is_dry = |count: &Slot| self.caps[*count].units().free == 0;
        let dry = self.caps.drawn_on(slot).skip(1).find(is_dry);
        let pool = dry.map(|count| self.leaves_returning_to(count)).unwrap_or_default();
        let holders = self.receipt(&pool).held_by.into_iter().filter(|held| held.units > 0);
        let pool_held_by = holders.map(|held| held.peer).collect();
        let view = CapView { held_by, pool_held_by, ..self.cap_view(slot) };
        let has_lost_it = !self.may_revoke(by, slot) && !self.may_draw_on(by, slot);
        Ok(if has_lost_it {
            CapView { state: CapState::Revoked, reads_left: 0, ..view }
        } else {
            view
        })
    }

    /// Whoever may revoke a team's capability sees it live, though its own leaf has ended.
    pub(crate) fn own_leaf_view(&self, by: DeviceRef, id: CapId) -> Result<CapView, Refusal> {
        let (view, leaf) = (self.full_view(by, id)?, self.own_leaf(by, id)?);
        if self.caps.is_revoked(self.caps.slot(leaf)?) {
            return Err(Refusal::Revoked);
        }
        Ok(CapView { id: leaf, portion: self.portion(self.caps.slot(leaf)?), ..view })
    }

    /// See [`CapView::portion`]. It grows with what `leaf` has read.
    fn portion(&self, leaf: Slot) -> Option<u64> {
        let own = self.caps[leaf].units();
        let of_count = |count: Slot| {
            let (cap, units) = (&self.caps[count], self.caps[count].units());
            let left = units.free + units.outstanding;
            match self.teams.all.get(&cap.holder).map(|team| u64::from(team.size())) {
                Some(0 | 1) => left + units.served,
                // Half goes by heads and half by work, so all portions add up to the count.
                Some(members) => ((left + units.served) / members + own.served) / 2,
                None => {
                    // A ceiling above the count says nothing of how many jobs are to follow.
                    let is_open = own.free + own.outstanding > left;
                    let expected = if is_open { DEFAULT_LEAVES.into() } else { 1 };
                    own.served + left / cap.subtree().live.saturating_sub(1).max(expected)
                }
            }
        };
        self.caps.drawn_on(leaf).skip(1).map(of_count).min()
    }

    pub(crate) fn holdings(&self, by: DeviceRef, first: Slot) -> Page<CapView> {
        let mut held = self.held_with_team(by, first);
        let live = held.by_ref().take(IDS_SEARCHED).filter(|slot| match self.is_pool(*slot) {
            true => self.may_draw_on(by, *slot),
            false => !self.caps.is_revoked(*slot) && self.drawn_from(*slot).is_none(),
        });
        let usable = live.filter(|it| !self.is_provisional(*it) && self.widened_by(*it).is_none());
        let mut page = page(usable.map(|slot| (slot.into(), self.cap_view(slot))));
        page.next = page.next.or_else(|| held.next().map(u64::from));
        page
    }

    /// The records of `device` and of its team, in slots from `first` on.
    fn held_with_team(&self, device: DeviceRef, first: Slot) -> impl Iterator<Item = Slot> {
        let mut own = self.caps.held_by(device, first).peekable();
        let team = self.active_team(device).into_iter();
        let mut teams = team.flat_map(move |team| self.caps.held_by(team, first)).peekable();
        std::iter::from_fn(move || {
            teams.next_if(|slot| own.peek().is_none_or(|it| slot < it)).or_else(|| own.next())
        })
    }

    /// Nothing else that is granted to a mirror can make this long.
    pub(crate) fn copy_holdings(
        &self,
        by: DeviceRef,
        share: ShareId,
        first: Slot,
    ) -> Page<CapView> {
        let held = self.held_for_mirroring(share, by).skip_while(|slot| *slot < first);
        let live = held.filter(|slot| !self.caps[*slot].fetches() && !self.caps.is_revoked(*slot));
        page(live.map(|slot| (slot.into(), self.cap_view(slot))))
    }

    pub(crate) fn visible(&self, by: DeviceRef, id: CapId) -> Result<Slot, Refusal> {
        let slot = self.caps.slot(id)?;
        if self.may_revoke(by, slot) || self.is_pool_of(by, slot) {
            return Ok(slot);
        }
        Err(if self.is_or_was_pool_of(by, slot) { Refusal::Revoked } else { Refusal::NotYours })
    }

    pub(crate) fn reach(&self, by: DeviceRef, holder: DeviceRef, first: Slot) -> Page<Reach> {
        let (mut reach, mut held) = (Reach::default(), self.held_with_team(holder, first));
        for slot in held.by_ref().take(IDS_SEARCHED) {
            if self.may_revoke(by, slot) {
                reach.within += 1;
            } else if self.caps[slot].holder == holder || self.may_draw_on(holder, slot) {
                reach.beyond += u64::from(self.caps[slot].in_force());
            }
        }
        Page { rows: vec![reach], next: held.next().map(u64::from) }
    }

    pub(crate) fn resolve(&self, by: DeviceRef, prefix: &str) -> Result<CapId, Refusal> {
        let padded = |digit: &str| {
            let text = format!("{prefix}{}", digit.repeat(16usize.saturating_sub(prefix.len())));
            text.parse::<CapId>().ok().filter(|_| !prefix.is_empty())
        };
        let (Some(first), Some(last)) = (padded("0"), padded("f")) else {
            let shown: String = prefix.chars().take(32).collect();
            return Err(Refusal::BadInput(format!(
                "`{}` is not a capability id (up to 16 hex digits); `countdown caps` lists yours",
                escape(&shown)
            )));
        };
        if first == last {
            return self.visible(by, first).map(|_| first);
        }
        let mut ids =
            self.caps.ids_between(u64::from_be_bytes(first.0), u64::from_be_bytes(last.0));
        let searched = ids.by_ref().take(IDS_SEARCHED);
        let found: Vec<_> = searched.filter(|id| self.visible(by, *id).is_ok()).take(2).collect();
        match (&found[..], ids.next()) {
            ([id], None) => Ok(*id),
            ([], None) => Err(Refusal::UnknownCapability),
            _ => Err(Refusal::BadInput(format!(
                "several capabilities start with `{prefix}`; type more of the id"
            ))),
        }
    }

    /// Depth first. A cursor is the id of the next capability.
    pub(crate) fn tree(&self, top: Slot, cursor: u64) -> Result<Page<CapView>, Refusal> {
        let start = match self.caps.find(CapId(cursor.to_be_bytes())) {
            _ if cursor == 0 => top,
            Found::At(slot) if self.caps.lineage(slot).any(|above| above == top) => slot,
            _ => return Err(Refusal::Unavailable("the tree has changed; list it again".into())),
        };
        let after = |slot: &Slot| {
            let mut below_top = self.caps.lineage(*slot).take_while(|above| *above != top);
            let sibling = |of: Slot| self.caps.children(self.caps[of].parent?, of + 1).next();
            self.caps.children(*slot, 0).next().or_else(|| below_top.find_map(sibling))
        };
        let views = successors(Some(start), after).map(|slot| self.cap_view(slot));
        Ok(page(views.map(|view| (u64::from_be_bytes(view.id.0), view))))
    }

    pub fn terms(&self, slot: Slot) -> Terms {
        let cap = &self.caps[slot];
        Terms {
            holder: self.devices[cap.holder].key,
            share: cap.share,
            root: cap.root,
            scope: self.scopes[cap.scope].clone(),
            for_mirror: cap.for_mirror,
        }
    }

    /// A pooled capability has no more than any count that it draws on.
    pub(crate) fn reads_left(&self, slot: Slot) -> u64 {
        if self.caps.is_revoked(slot) {
            return self.caps[slot].window();
        }
        // What other leaves of a pool have out may come back to it.
        let counts = self.caps.drawn_on(slot).map(|count| self.caps[count].units());
        counts.map(|units| units.free + units.outstanding).min().unwrap_or(0)
    }

    /// Whether a count that it draws on is down to a tenth of what that had after its latest top-up.
    pub(crate) fn is_low(&self, slot: Slot) -> bool {
        let is_low = |count: Slot| {
            let units = self.caps[count].units();
            units.free + units.outstanding <= self.count_when_full(count) / LOW_PART
        };
        !self.caps.is_revoked(slot) && self.caps.drawn_on(slot).any(is_low)
    }

    fn cap_view(&self, slot: Slot) -> CapView {
        let cap = &self.caps[slot];
        CapView {
            id: self.caps.id(slot),
            parent: cap.parent.map(|parent| self.caps.id(parent)),
            state: self.cap_state(slot),
            holder: self.devices[cap.holder].name.clone(),
            share: self.shares[cap.share].name.clone(),
            terms: Terms {
                root: self.named(slot).map_or(cap.root, |it| it.root),
                ..self.terms(slot)
            },
            follows: cap.follows(),
            pooled: cap.pooled,
            drawn: self.drawn_from(slot).is_some(),
            leaves: self.stated_leaves(slot),
            windows: self.windows_allowed(slot),
            is_window: self.widened_by(slot).is_some(),
            units: cap.units(),
            reads_left: self.reads_left(slot),
            is_low: self.is_low(slot),
            other_half: self.other_half(slot).map(|it| self.caps.id(it)),
            portion: None,
            subtree_served: cap.subtree().served,
            subtree_outstanding: cap.subtree().outstanding,
            worst_leak: cap.subtree().worst_leak(),
            held_by: Vec::new(),
            pool_held_by: Vec::new(),
            label: self.links.label(self.caps.id(slot)).cloned(),
        }
    }
}
