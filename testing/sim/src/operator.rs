//! The administrator who changes the group's members, one change at a time.
//!
//! It may be interrupted in the middle of a change. It then repeats that change later, or removes
//! the newcomer that it was adding.

use countdown_grantor::Grantor;
use countdown_model::{Outcome, Refusal};
use countdown_wire::Group;
use futures::FutureExt;
use tokio::task::JoinHandle;

use crate::machine::Enlistment;
use crate::world::World;

const RETRY_MS: u64 = 100;

/// Each names a grantor by its index among the machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Add(usize),
    Remove(usize),
    /// Removes a newcomer whose addition may not have begun.
    Abandon(usize),
}

/// A change that has been asked for and not yet acknowledged.
pub struct Pending {
    change: Change,
    group: Group,
    call: Option<JoinHandle<Result<(), Refusal>>>,
    call_at: u64,
    interrupt_at: Option<u64>,
}

impl Pending {
    fn subject(&self) -> usize {
        let (Change::Add(index) | Change::Remove(index) | Change::Abandon(index)) = self.change;
        index
    }

    pub fn removes(&self, index: usize) -> bool {
        [Change::Remove(index), Change::Abandon(index)].contains(&self.change)
    }
}

impl World {
    /// A change that keeps the group within one member of its founded size, unless one is pending.
    pub fn next_change(&self) -> Option<Change> {
        let members = self.grantors(Enlistment::Member).count();
        let add = self.grantors(Enlistment::Spare).next().map(Change::Add);
        let choices =
            [add.filter(|_| members <= self.size), self.removable_member().map(Change::Remove)];
        self.dice.pick_from(choices.into_iter().flatten()).filter(|_| self.pending.is_none())
    }

    /// One founder stays, so that a device which was away all the time can still find the group.
    pub fn removable_member(&self) -> Option<usize> {
        let members = self.grantors(Enlistment::Member);
        let founders = members.clone().filter(|&index| index < self.size).count();
        let may_go = |&index: &usize| index >= self.size || founders > 1;
        let enough = self.pending.is_none() && members.clone().count() >= self.size;
        self.dice.pick_from(members.filter(may_go)).filter(|_| enough)
    }

    pub fn begin_change(&mut self, change: Change, group: &Group, interrupt_at: Option<u64>) {
        tracing::info!(?change, ?interrupt_at, "changing the members");
        if let Change::Add(index) = change {
            self.machines[index].grantor_mut().enlistment = Enlistment::Member;
            self.machines[index].start();
        }
        let group = group.clone();
        self.pending = Some(Pending { change, group, call: None, call_at: 0, interrupt_at });
    }

    /// Takes the pending change one step further.
    pub fn operate(&mut self) {
        let Some(mut pending) = self.pending.take() else { return };
        if let Some(call) = pending.call.take_if(|call| call.is_finished()) {
            match call.now_or_never().and_then(Result::ok) {
                Some(Ok(())) => return self.on_changed(pending.change),
                // The addition never reached the log. The key is barred all the same.
                Some(Err(Refusal::NoSuchName(_)))
                    if matches!(pending.change, Change::Abandon(_)) =>
                {
                    return self.on_changed(pending.change);
                }
                Some(Err(refusal)) => self.on_change_refused(&mut pending, &refusal),
                None => {}
            }
        }
        if pending.interrupt_at.take_if(|at| *at <= self.now).is_some() {
            self.interrupt(&mut pending);
        }
        if pending.call.is_none() && pending.call_at <= self.now {
            let index = pending.subject();
            let (group, adding) = (pending.group.clone(), pending.change == Change::Add(index));
            let member = self.net.endpoint(self.machines[index].host);
            pending.call = Some(self.holders.runtime.spawn(async move {
                match adding {
                    true => countdown_grantor::add(&group, member).await.map(drop),
                    false => countdown_grantor::remove(&group, member.device).await,
                }
            }));
        }
        self.pending = Some(pending);
    }

    /// Adds again each member that is held back and cannot find the others by itself, as its status
    /// advises. A member that could find them gets no help.
    pub fn add_lost_members(&self, group: &Group) {
        let changing = |index| self.pending.as_ref().is_some_and(|it| it.subject() == index);
        let settled: Vec<_> =
            self.grantors(Enlistment::Member).filter(|it| !changing(*it)).collect();
        for index in self.grantors(Enlistment::Member) {
            let machine = &self.machines[index];
            let says_so = |it: &Grantor| it.status().trouble.is_some_and(|why| !why.is_empty());
            let is_held_back =
                machine.inspect(|it| it.ledger().is_none() && says_so(it)) == Some(true);
            let known = self.members_known_to(index);
            if is_held_back && !settled.iter().all(|member| known.contains(member)) {
                tracing::info!(host = machine.host, "a lost member is added again");
                self.checker.lock().tally.count("lost members added again", 1);
                let (group, member) = (group.clone(), self.net.endpoint(machine.host));
                self.holders
                    .runtime
                    .spawn(async move { countdown_grantor::add(&group, member).await });
            }
        }
    }

    /// The members that a grantor's stored roster leads to, directly or through theirs.
    fn members_known_to(&self, index: usize) -> Vec<usize> {
        let names = |from: usize, to: usize| {
            let endpoint = self.net.endpoint(self.machines[to].host);
            let roster = self.machines[from].home.roster.lock();
            roster.as_ref().is_some_and(|roster| roster.members.contains(&endpoint))
        };
        let mut known = vec![index];
        while let Some(next) = self
            .grantors(Enlistment::Member)
            .find(|to| !known.contains(to) && known.iter().any(|from| names(*from, *to)))
        {
            known.push(next);
        }
        known
    }

    fn interrupt(&self, pending: &mut Pending) {
        tracing::info!(change = ?pending.change, "the change is interrupted");
        self.checker.lock().tally.count("changes interrupted", 1);
        pending.call.take().inspect(JoinHandle::abort);
        pending.call_at = self.now + self.dice.scale(1_000);
        if let (Change::Add(index), true) = (pending.change, self.dice.one_in(3)) {
            pending.change = Change::Abandon(index);
        }
    }

    fn on_change_refused(&self, pending: &mut Pending, refusal: &Refusal) {
        tracing::info!(change = ?pending.change, %refusal, "the members did not change");
        pending.call_at = self.now + RETRY_MS;
        // The group has never heard of this key, so it can still be added.
        if let Change::Abandon(index) = pending.change
            && refusal.outcome() != Outcome::Unavailable
        {
            pending.change = Change::Add(index);
        }
    }

    fn on_changed(&mut self, change: Change) {
        tracing::info!(?change, "the members have changed");
        let (Change::Remove(index) | Change::Abandon(index)) = change else {
            return self.checker.lock().tally.count("grantors added", 1);
        };
        self.checker.lock().tally.count("grantors removed", 1);
        self.machines[index].grantor_mut().enlistment = Enlistment::Removed;
        self.history.on_removed(self.net.endpoint(self.machines[index].host).device);
        let forgotten = self.machines[index].is_up() && self.dice.one_in(3);
        if !forgotten || self.unsound_disks() > self.size / 2 {
            self.machines[index].switch_off();
        }
    }
}
