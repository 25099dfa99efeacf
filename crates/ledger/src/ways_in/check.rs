//! Every invariant, worked out from scratch.

use std::collections::BTreeMap;

use countdown_counts::{Cap, Subtree};
use countdown_model::Effort;
use countdown_model::fetching::ANY_LIVE;
use countdown_model::limits::{COUNT, RESERVE, WINDOW};
use countdown_model::query::Units;
use countdown_tables::{ScopeRef, Slot, ensure};

use crate::parallel::{MANY_RECORDS, side_by_side};
use crate::state::Ledger;
use crate::state::credit::{AwaitedClaims, Index};
use crate::units::credit::within;

impl Ledger {
    /// The open lines, but for those of mirrors' leaves for fetching. It looks at every capability.
    pub fn readers_lines(&self) -> usize {
        let readers = self.caps.records().filter(|(_, cap)| cap.root != ANY_LIVE);
        readers.map(|(_, cap)| cap.lines().len()).sum()
    }

    /// Checks that every unit is accounted for, that no window or limit on leaves is passed, and
    /// that the sums and indexes agree.
    pub fn check(&self) -> Result<(), String> {
        self.check_stored()?;
        ensure!(self.caps.derived == self.caps.derive(), "an index of capabilities is off");
        ensure!(self.serving == self.find_serving_runs(), "the serving runs are not indexed");
        ensure!(self.stopped == self.find_stopped_lines(), "the stopped lines are not indexed");
        Ok(())
    }

    /// What a snapshot must pass to be loaded: the same, but for the indexes that a load works out.
    pub fn check_stored(&self) -> Result<(), String> {
        let checks = [Self::check_records, Self::check_history];
        let is_long = self.audit.rows.count() > MANY_RECORDS;
        side_by_side(checks.map(|check| (is_long, move || check(self))))
    }

    fn check_records(&self) -> Result<(), String> {
        self.check_ranges()?;
        self.check_teams()?;
        ensure!(self.publishers_exist() && self.watches_exist(), "a publisher does not exist");
        ensure!(self.replacements.add_up(), "the replaced files are not indexed");
        ensure!(self.receivers_are_owners(), "a receiver is no owner");
        ensure!(self.enrolments_add_up(), "the enrolments are not indexed");
        let (mut lines, mut credited, mut outstanding, mut revoked) = (0, 0, 0, 0);
        let mut by_run = BTreeMap::<Slot, (u64, usize)>::new();
        for (slot, cap) in self.caps.records() {
            let checked = self.check_units(slot, cap).and_then(|()| self.check_lines(slot, cap));
            checked.map_err(|fault| format!("capability {}: {fault}", self.caps.id(slot)))?;
            lines += cap.lines().len() as u64;
            credited += usize::from(cap.credit().is_some());
            outstanding += cap.held();
            revoked += u64::from(cap.is_revoked());
            for line in cap.lines() {
                let (held, count) = by_run.entry(line.run).or_default();
                (*held, *count) = (*held + line.totals.held(), *count + 1);
            }
        }
        let totals = self.totals();
        let kept = (totals.lines, totals.outstanding, totals.revoked_records);
        ensure!(kept == (lines, outstanding, revoked), "the totals are off");
        ensure!(credited == self.credits.leaves.len(), "a leaf is listed for credit that it lacks");
        ensure!(self.claims_add_up(), "the awaited claims are not indexed");
        for (slot, run) in self.runs.iter() {
            let kept = (run.holding, run.leaves.iter().flatten().count());
            ensure!(kept == by_run.remove(&slot).unwrap_or_default(), "a run's sums are off");
            let device = &self.devices[run.device];
            let is_listed = device.runs.contains(&slot) || self.stand_ins.contains(slot);
            ensure!(is_listed, "a run is unknown to its device");
            let current = device.latest_run == Some(self.runs.serial(slot)) && !device.removed;
            // `require_release` supersedes even a device's latest run.
            let may_be_shut_out = self.required_release.is_some();
            ensure!(current || run.superseded, "a run serves beside its successor");
            ensure!(!current || !run.superseded || may_be_shut_out, "a run is superseded wrongly");
        }
        self.check_on_demand()?;
        ensure!(self.mirrors_are_indexed(), "the mirrors are not indexed");
        ensure!(self.owned_adds_up(), "what a device owns is miscounted");
        ensure!(self.owners_add_up(), "a share's owners or grants are not indexed");
        ensure!(self.issuers_are_sound(), "an issuer answers for no grant");
        ensure!(self.halves_agree(), "the halves of an edit capability disagree");
        ensure!(self.windows_are_sound(), "a further window is no child of its reader's leaf");
        ensure!(self.top_ups_are_sound(), "a top-up is of no capability");
        let mut issued = self.issued_by_request.capabilities();
        ensure!(issued.all(|it| self.caps.get(it).is_some()), "a request issued no capability");
        let is_unused = |cap: &Cap| !cap.may_have_served() && cap.children == 0;
        let mut provisional = self.provisional.iter().map(|it| self.caps.get(*it));
        ensure!(provisional.all(|it| it.is_some_and(is_unused)), "an unconfirmed loan is in use");
        let is_heir = |&(pool, leaf): &(Slot, Slot)| {
            self.caps.get(leaf).is_some_and(|it| it.parent == Some(pool) && !it.is_revoked())
        };
        ensure!(self.inherited_windows.0.keys().all(is_heir), "no leaf has an inherited window");
        ensure!(self.debts_are_sound(), "a count owes units that cannot come back");
        ensure!(
            self.following_is_sound(),
            "a following capability names no version, or a wrong one"
        );
        Ok(())
    }

    /// What the other checks take for granted: references lead somewhere, and no sum overflows.
    fn check_ranges(&self) -> Result<(), &'static str> {
        ensure!(self.devices.is_sound(), "a list has a hole");
        ensure!(self.caps.is_sound() && self.runs.is_sound(), "a table is miscounted");
        let devices = self.devices.count();
        ensure!(self.runs.iter().all(|(_, run)| run.device < devices), "a run has no device");
        let mut sum = 0u128;
        for (_, cap) in self.caps.records() {
            ensure!(cap.holder < devices && cap.share < self.shares.count(), "a name is missing");
            let Units { granted, free, delegated, outstanding, served, forfeited, returned } =
                cap.units();
            let parts = [free, delegated, outstanding, served, forfeited, returned];
            let others = [
                cap.delegated_to_collected(),
                cap.own_served(),
                cap.subtree().served,
                cap.beyond_windows(),
            ];
            let in_range = parts.iter().chain(&others).all(|part| *part <= granted);
            ensure!(in_range && granted <= COUNT, "a count is out of range");
            let Subtree { live, outstanding, revoked_outstanding, .. } = cap.subtree();
            let small = [cap.window(), live, outstanding, revoked_outstanding];
            sum += small.into_iter().map(u128::from).sum::<u128>();
            for line in cap.lines() {
                let possible = line.totals.settled() <= line.totals.granted.min(u64::MAX - RESERVE);
                let most_beyond = line.totals.held().saturating_sub(1).min(RESERVE - WINDOW);
                ensure!(u64::from(line.beyond) <= most_beyond, "a line's reserve is impossible");
                ensure!(possible && line.part() <= WINDOW, "a line's totals are impossible");
            }
        }
        ensure!(sum <= COUNT.into(), "a subtree's sums are out of range");
        Ok(())
    }

    fn check_units(&self, slot: Slot, cap: &Cap) -> Result<(), &'static str> {
        let Units { granted, free, delegated, outstanding, served, forfeited, returned } =
            cap.units();
        let sum = free + delegated + outstanding + served + forfeited + returned;
        ensure!(granted == sum, "its units do not add up to its count");
        ensure!(if cap.is_revoked() { free == 0 } else { returned == 0 }, "units are misplaced");
        ensure!(cap.parent.is_none_or(|it| self.caps.get(it).is_some()), "its parent is missing");
        let is_removed = self.devices[cap.holder].removed;
        ensure!(!is_removed || self.caps.is_revoked(slot), "its holder was removed");

        let mut subtree = Subtree {
            live: u64::from(!cap.is_revoked()),
            served: cap.own_served(),
            outstanding: cap.window(),
            revoked_outstanding: if cap.is_revoked() { cap.window() } else { 0 },
        };
        let (mut reserved, mut drawn) = (cap.delegated_to_collected(), cap.held());
        let mut beyond_windows = cap.held() - cap.window();
        let (mut drawn_and_served, mut children) = (cap.own_served(), 0);
        for child in (cap.children > 0).then(|| self.caps.children(slot, 0)).into_iter().flatten() {
            if self.is_pool(slot) {
                reserved += self.set_aside_under(child);
            }
            let child = self.caps.get(child).ok_or("a child is missing")?;
            ensure!(child.parent == Some(slot), "a child has another parent");
            ensure!(child.is_revoked() || !cap.is_revoked(), "a child outlived its revocation");
            let may_reserve = || self.count_for_children(slot).is_some();
            ensure!(child.pooled || may_reserve(), "a child has units that a pool cannot give");
            if child.pooled {
                drawn += child.units().outstanding;
                beyond_windows += child.beyond_windows();
                drawn_and_served += child.units().served;
            } else if !cap.pooled {
                reserved += child.units().granted - child.units().returned;
            }
            subtree.live += child.subtree().live;
            subtree.served += child.subtree().served;
            subtree.outstanding += child.subtree().outstanding;
            subtree.revoked_outstanding += child.subtree().revoked_outstanding;
            children += 1;
        }
        ensure!(children == cap.children, "its children are miscounted");
        ensure!(reserved == delegated, "its children do not have what it delegated");
        ensure!(drawn == outstanding, "peers do not hold what it has outstanding");
        ensure!(beyond_windows == cap.beyond_windows(), "its reserves are miscounted");
        // Collected descendants are no longer there to be added up.
        ensure!(drawn_and_served <= served, "more was served than it knows");
        subtree.served = subtree.served.max(cap.subtree().served);
        ensure!(subtree == cap.subtree(), "its subtree's sums are off");
        ensure!(subtree.served + subtree.outstanding <= granted, "its count is overdrawn");
        let has_room = self.leaves_in_use(slot) <= self.stated_leaves(slot).into();
        ensure!(has_room, "it has too many leaves");
        Ok(())
    }

    /// What the children of a member's `leaf` have of their team's count.
    fn set_aside_under(&self, leaf: Slot) -> u64 {
        let children = self.caps.children(leaf, 0).filter_map(|it| self.caps.get(it));
        children.filter(|it| !it.pooled).map(|it| it.units().granted - it.units().returned).sum()
    }

    fn check_lines(&self, slot: Slot, cap: &Cap) -> Result<(), &'static str> {
        let mut window = 0;
        for line in cap.lines() {
            ensure!(line.totals.held() > 0, "a settled line is still open");
            let run = self.runs.get(line.run).ok_or("a line outlived its run")?;
            ensure!(run.leaves.get(line.entry as usize) == Some(&Some(slot)), "a line is unlisted");
            let may_go_on = || self.may_reserve(slot) && !self.caps.is_revoked(slot);
            ensure!(line.beyond == 0 || line.stopped || may_go_on(), "a reserve was not stopped");
            window += line.part();
        }
        if let Some(credit) = cap.credit() {
            let listed = self.credits.leaves.contains(&(cap.share, credit.epoch, slot));
            ensure!(listed && credit.units <= WINDOW, "its credit is unlisted or too large");
            let is_claimant = |run| {
                let is_awaited = self.claims.awaited.contains(&(run, cap.share, slot));
                (is_awaited && self.uncompared.contains(&slot))
                    || self.may_have_credit(run, slot, &Effort::unlimited())
            };
            let is_spare = credit.units > 0 && self.caps.is_revoked(slot);
            let is_own = credit.epoch == self.epoch() && !cap.is_revoked() && !is_spare;
            let may_be_claimed = credit.epoch < self.epoch()
                && within(&self.credits.enrolled, cap.share, credit.epoch).any(is_claimant);
            ensure!(is_own || may_be_claimed, "its credit is stranded");
            window += credit.units;
        }
        ensure!(window == cap.window(), "its window is miscounted");
        ensure!(window <= WINDOW, "its window is overfull");
        let is_narrowed = |inherited| inherited == 0 || inherited <= WINDOW.saturating_sub(window);
        ensure!(is_narrowed(self.inherited_window(slot)), "it has no room for what it inherited");
        Ok(())
    }

    fn enrolments_add_up(&self) -> bool {
        let enrolled = self.runs.iter().flat_map(|(slot, run)| {
            run.enrolment.shares.iter().map(move |share| (*share, run.enrolment.epoch, slot))
        });
        Index::from_iter(enrolled) == self.credits.enrolled
    }

    fn check_history(&self) -> Result<(), String> {
        let (mut holds, mut all_exist) = (vec![(0, 0); self.scopes.table.slots() as usize], true);
        let mut hold = |scope: ScopeRef, live: bool| match holds.get_mut(scope as usize) {
            Some((holds, users)) => (*holds, *users) = (*holds + 1, *users + u64::from(live)),
            None => all_exist = false,
        };
        self.caps.records().for_each(|(_, cap)| hold(cap.scope, !cap.is_revoked()));
        let is_sound =
            self.audit.is_sound(|row| row.scope.into_iter().for_each(|it| hold(it, false)));
        ensure!(is_sound && self.scopes.is_sound(), "the history is miscounted");
        let held = (0..).zip(holds).filter(|(_, (holds, _))| *holds > 0);
        ensure!(all_exist && self.scopes.holds().eq(held), "a scope's holds are miscounted");
        Ok(())
    }

    /// Whether the indexes name only what exists, and each leaf waits for a run that can free it.
    pub(crate) fn claims_add_up(&self) -> bool {
        let AwaitedClaims { paths, awaited, lost, .. } = &self.claims;
        let old_credit = |leaf| {
            let cap = self.caps.get(leaf)?;
            Some((cap.share, cap.credit().filter(|it| it.epoch < self.epoch())?.epoch))
        };
        let is_enrolled = |key| self.credits.enrolled.contains(&key);
        paths.keys().copied().all(is_enrolled)
            && lost.iter().chain(&self.uncompared).all(|leaf| old_credit(*leaf).is_some())
            && awaited.iter().all(|&(run, listed, leaf)| {
                old_credit(leaf).is_some_and(|(share, epoch)| {
                    share == listed && is_enrolled((share, epoch, run))
                })
            })
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::command::{Command, Issue, RequestId, RunLocation, Version};
    use countdown_model::{DeviceId, GroupId, Hash, Name, Scope};

    use super::*;
    use crate::Request;

    #[test]
    fn credit_may_wait_for_a_run_of_other_paths_only_if_the_two_were_not_compared() {
        let (by, name, hash) = (DeviceId([1; 32]), "a".parse::<Name>().unwrap(), Hash([1; 32]));
        let mut ledger = Ledger::found(GroupId([1; 16]), by, name.clone());
        let scope = |path| Scope::parse([path]).unwrap();
        let issue =
            Issue { to: vec![name.clone()], reads: 9, scope: Some(scope("x")), leaves: None };
        let location = RunLocation { machine: hash, boot: hash, lock: hash };
        let commands = [
            Command::Publish {
                share: name.clone(),
                version: Version { root: hash, files: 1, bytes: 1 },
            },
            Command::Grant { share: name, issue, for_mirror: false },
            Command::StartRun { previous: None, location, address: "127.0.0.1:1".into() },
        ];
        for (position, command) in (1..).zip(commands) {
            let id = RequestId { floor: 0, nonce: position };
            ledger.command(&Request { position, at_unix_ms: 0, by, id, command }).unwrap();
        }
        let (run, share, leaf) = (0, 0, 0);
        ledger.enrol(run, share);
        ledger.add_credit(leaf, 1);
        ledger.claims.paths.insert((share, ledger.epoch(), run), scope("y"));
        ledger.orphan_credit(9);
        ledger.claims.awaited.insert((run, share, leaf));
        assert!(ledger.check().unwrap_err().contains("stranded"));
        ledger.uncompared.insert(leaf);
        ledger.check().unwrap();
    }
}
