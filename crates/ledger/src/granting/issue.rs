//! Issuing capabilities and adding to their counts: grant, delegate and top-up.

use countdown_catalogue::editions::Edition;
use countdown_counts::Cap;
use countdown_model::command::{Done, Issue};
use countdown_model::limits::{COUNT, DEFAULT_LEAVES, DEPTH, HOLDERS_PER_CALL, WINDOW};
use countdown_model::query::AuditAction;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Effort, FrameKind, Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::state::Ledger;

/// Children that have passed every check.
pub(crate) struct Delegation {
    parent: Slot,
    holders: Vec<DeviceRef>,
    scope: Option<Scope>,
    units: u64,
    pooled: bool,
    leaves: u32,
}

impl Ledger {
    pub(crate) fn grant_version(
        &mut self,
        call: &Call,
        name: &Name,
        edition: Edition,
        issue: &Issue,
        for_mirror: bool,
    ) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        let effort = &self.effort();
        let issue = &match for_mirror || self.replays_format8() {
            true => issue.clone(),
            false => with_kind(issue, FrameKind::Files)?,
        };
        let is_copy = for_mirror && self.is_own_repair(call.by, share, issue, effort)?;
        if is_copy {
            self.require_room_for_repair(share, call.by)?;
        } else {
            self.owned_share(call.by, name, "grant it, though a holder may delegate")?;
        }
        self.require_shared(share)?;
        let grant = |ledger: &mut Self| {
            let holders = ledger.holders(call.by, share, issue, is_copy)?;
            ledger.grant_to(call, (share, edition), issue, holders, for_mirror)
        };
        if for_mirror { grant(self) } else { self.granting((share, call.by), grant) }
    }

    /// The caller may grant the share to these holders.
    pub(crate) fn grant_to(
        &mut self,
        call: &Call,
        (share, edition): (ShareId, Edition),
        issue: &Issue,
        holders: Vec<DeviceRef>,
        for_mirror: bool,
    ) -> Result<Done, Refusal> {
        let effort = &self.effort();
        let everything = Scope::everything();
        let scope = issue.scope.as_ref().unwrap_or(&everything);
        // A grant that was sent while an appointment was being narrowed must not widen it again.
        if for_mirror
            && let Some(peer) = self.shares.first_unappointed(share, &holders, scope, effort)?
        {
            let (peer, name) = (&self.devices[peer].name, &self.shares[share].name);
            let fault = format!("`{peer}` does not serve those paths of `{name}`; appoint it");
            return Err(Refusal::Denied(fault));
        }
        let writes = Rights::of(edition.version.root).is_some();
        if !for_mirror && !writes && !self.replays_format3() {
            self.require_held(share, edition, scope, effort)?;
        }
        Ok(self.issue_grants(call, (share, edition), issue, holders, for_mirror))
    }

    /// Every check has passed.
    pub(crate) fn issue_grants(
        &mut self,
        call: &Call,
        (share, edition): (ShareId, Edition),
        issue: &Issue,
        holders: Vec<DeviceRef>,
        for_mirror: bool,
    ) -> Done {
        let scope = &issue.scope.clone().unwrap_or_else(Scope::everything);
        let model = Cap {
            share,
            root: edition.version.root,
            published_unix_ms: edition.published_unix_ms,
            scope: self.scopes.intern(call.by, scope),
            for_mirror,
            leaves: issue.leaves.unwrap_or(DEFAULT_LEAVES),
            ..Cap::default()
        };
        let is_marked = for_mirror && !self.replays_format8() && holders == [call.by];
        let action = if is_marked { AuditAction::GrantedCopy } else { AuditAction::Granted };
        self.issue_to_all(call, action, model, issue.reads, holders)
    }

    pub(crate) fn delegate(
        &mut self,
        call: &Call,
        parent: CapId,
        issue: &Issue,
        pooled: bool,
        pin: bool,
    ) -> Result<Done, Refusal> {
        let allowed = self.allow_delegation(call.by, parent, issue, pooled)?;
        Ok(self.issue_children(call, allowed, pin))
    }

    pub(crate) fn allow_delegation(
        &self,
        by: DeviceRef,
        parent: CapId,
        issue: &Issue,
        pooled: bool,
    ) -> Result<Delegation, Refusal> {
        let parent = self.own_leaf(by, parent)?;
        let slot = self.live(parent, |slot| self.caps[slot].holder == by)?;
        self.require_not_provisional(slot)?;
        let holders = self.holders(by, self.caps[slot].share, issue, false)?;
        self.require_within_team(slot, &holders)?;
        let parent = &self.caps[slot];
        if parent.fetches() {
            return Err(Refusal::Denied("a mirror's right to fetch cannot be delegated".into()));
        }
        if self.caps.lineage(slot).count() >= DEPTH {
            return Err(Refusal::over_limit("levels of delegation", DEPTH));
        }
        let scope = issue.scope.as_ref().map(|it| self.scope_of_child(parent, it)).transpose()?;
        let most = self.stated_leaves(slot);
        let leaves = issue.leaves.unwrap_or(DEFAULT_LEAVES.min(most));
        if leaves > most {
            let fault =
                format!("the parent's limit on leaves is {most}; ask for no more than that");
            return Err(Refusal::Denied(fault));
        }
        let count = self.count_for_children(slot).filter(|_| !pooled);
        if let Some(count) = count {
            self.require_free(count, issue.reads.saturating_mul(holders.len() as u64))?;
        }
        self.require_leaves(slot, WINDOW * self.leaves_needed_by(&issue.to), 0)?;
        let (units, pooled) = (issue.reads, count.is_none());
        Ok(Delegation { parent: slot, holders, scope, units, pooled, leaves })
    }

    pub(crate) fn issue_children(&mut self, call: &Call, allowed: Delegation, pin: bool) -> Done {
        let Delegation { parent: slot, holders, scope, units, pooled, leaves } = allowed;
        let (parent, pinned) = (&self.caps[slot], self.named(slot).filter(|_| pin));
        let model = Cap {
            parent: Some(slot),
            share: parent.share,
            root: pinned.map_or(parent.root, |version| version.root),
            published_unix_ms: pinned.map_or(0, |version| version.published_unix_ms),
            scope: scope.map_or(parent.scope, |scope| self.scopes.intern(call.by, &scope)),
            pooled,
            leaves,
            ..Cap::default()
        };
        self.issue_to_all(call, AuditAction::Delegated, model, units, holders)
    }

    fn scope_of_child(&self, parent: &Cap, asked: &Scope) -> Result<Scope, Refusal> {
        let (held, effort) = (&self.scopes[parent.scope], &self.effort());
        if self.replays_format8() {
            return held.require_within(asked, effort).map(|()| asked.clone());
        }
        match Rights::of(parent.root) {
            // A writer's frames were files before a scope could say so.
            Some(_) => held.stated_as(FrameKind::Files)?.delegated(asked, effort),
            None => held.delegated(asked, effort),
        }
    }

    /// The count from which a child of `parent` takes its units, unless all its children are pooled.
    /// A member's leaf stands for its team's capability.
    pub(crate) fn count_for_children(&self, parent: Slot) -> Option<Slot> {
        let count = self.drawn_from(parent).filter(|_| !self.replays_format7()).unwrap_or(parent);
        (!self.caps[count].pooled).then_some(count)
    }

    /// One for each holder, and one for each present member of those that are teams.
    pub(crate) fn leaves_needed_by(&self, holders: &[Name]) -> u64 {
        let teams = holders.iter().filter(|it| it.is_team() && !self.replays_format7());
        let teams = teams.filter_map(|name| self.teams.all.get(&self.devices.holder(name).ok()?));
        holders.len() as u64 + teams.map(|team| u64::from(team.size())).sum::<u64>()
    }

    /// Takes the units from the parent. A root's are new, and a pooled one's ceiling just rises.
    pub(crate) fn top_up(
        &mut self,
        call: &mut Call,
        id: CapId,
        reads: u64,
    ) -> Result<Done, Refusal> {
        let slot = self.open_to_top_up(call.by, id)?;
        check_count(reads)?;
        check_count(self.caps[slot].units().granted + reads)?;
        if let Some(count) = self.caps.reserved_from(slot) {
            self.require_free(count, reads)?;
        }
        self.caps.add_units(slot, reads);
        self.note_top_up(call.by, slot, reads, 0);
        let units = self.caps[slot].units();
        self.topped_up_to.0.insert(slot, units.free + units.outstanding);
        let is_stopped =
            || self.busy_leaves_under(slot).iter().any(|it| self.has_stopped_line(*it));
        if self.debts.of(slot) > 0 && !(self.replays_format7() && is_stopped()) {
            self.topped_up_in_debt.insert(slot);
        }
        self.record(self.row_about(call, AuditAction::ToppedUp, slot, reads));
        call.effects.freed.push(slot);
        Ok(Done::Ok)
    }

    /// Raises the limit on leaves, up to the parent's. It also tops up, unless `reads` is 0.
    pub(crate) fn add_leaves(
        &mut self,
        call: &mut Call,
        id: CapId,
        more: u32,
        reads: u64,
    ) -> Result<Done, Refusal> {
        let slot = self.open_to_top_up(call.by, id)?;
        let (parent, leaves) = (self.caps[slot].parent, self.stated_leaves(slot));
        // A parent's limit may have been lowered since its child got its own.
        let room = parent.map_or(u32::MAX, |it| self.stated_leaves(it)).saturating_sub(leaves);
        if more == 0 {
            return Err(Refusal::BadInput("add at least one leaf".into()));
        } else if more > room {
            return Err(Refusal::Denied(format!(
                "its limit on leaves is {leaves}, and can rise by at most {room}; add no more, or \
                 have its parent's limit raised first"
            )));
        } else if reads > 0 {
            self.top_up(call, id, reads)?;
        }
        self.caps.raise_limit_on_leaves(slot, more);
        if !self.replays_format6() {
            self.note_top_up(call.by, slot, 0, more);
        }
        self.record(self.row_about(call, AuditAction::LeavesAdded, slot, more.into()));
        Ok(Done::Ok)
    }

    pub(crate) fn open_to_top_up(&self, by: DeviceRef, id: CapId) -> Result<Slot, Refusal> {
        let slot = self.live(id, |slot| self.may_revoke(by, slot))?;
        if !self.is_issuer_side(by, slot) {
            let fault = "only the share's owners or the holder of an ancestor may top up; ask them";
            return Err(Refusal::Denied(fault.into()));
        }
        self.require_no_window(slot, "top that up instead")?;
        if let Some(pool) = self.drawn_from(slot) {
            let pool = self.caps.id(pool);
            let fault = format!("this is a member's leaf of {pool}; top that up instead");
            return Err(Refusal::BadInput(fault));
        }
        Ok(slot)
    }

    /// Checks what every issue must satisfy, and finds its holders.
    pub(crate) fn holders(
        &self,
        by: DeviceRef,
        share: ShareId,
        issue: &Issue,
        is_copy: bool,
    ) -> Result<Vec<DeviceRef>, Refusal> {
        check_count(issue.reads)?;
        if issue.leaves == Some(0) {
            return Err(Refusal::BadInput("the limit on leaves must be at least 1".into()));
        }
        if issue.to.is_empty() {
            return Err(Refusal::BadInput("name at least one holder".into()));
        }
        if issue.to.len() > HOLDERS_PER_CALL {
            return Err(Refusal::over_limit("holders in one call", HOLDERS_PER_CALL));
        }
        if !(is_copy && self.has_room_for_copy(share, by)) {
            self.require_room_for_capabilities(share, issue.to.len())?;
        }
        issue.scope.iter().try_for_each(|scope| self.scopes.require_room(by, scope))?;
        issue.to.iter().map(|name| self.devices.holder(name)).collect()
    }

    /// A mirror may fetch again what it is appointed to hold, but may pass that on to nobody.
    fn is_own_repair(
        &self,
        by: DeviceRef,
        share: ShareId,
        issue: &Issue,
        effort: &Effort,
    ) -> Result<bool, Refusal> {
        let is_own = issue.leaves == Some(1) && issue.to == [self.devices[by].name.clone()];
        let wanted = issue.scope.as_ref().filter(|_| is_own);
        wanted.map_or(Ok(false), |wanted| self.shares.is_appointed_to(share, by, wanted, effort))
    }

    fn require_free(&self, parent: Slot, asked: u64) -> Result<(), Refusal> {
        let free = self.caps[parent].units().free;
        if asked <= free { Ok(()) } else { Err(Refusal::TooFewLeft { asked, free }) }
    }
}

/// `issue`, with `kind` for the sequences that have none.
pub(crate) fn with_kind(issue: &Issue, kind: FrameKind) -> Result<Issue, Refusal> {
    let scope = issue.scope.as_ref().map(|it| it.stated_as(kind)).transpose()?;
    Ok(Issue { scope, ..issue.clone() })
}

pub(crate) fn check_count(reads: u64) -> Result<(), Refusal> {
    if (1..=COUNT).contains(&reads) {
        return Ok(());
    }
    Err(Refusal::BadInput(format!("a count must be from 1 to {COUNT}")))
}
