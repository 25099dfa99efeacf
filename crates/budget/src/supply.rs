//! All of a run's budgets: one with the leader, and one with each dispenser.
//!
//! A leaf's reads take their units from its *home*, which every peer works out alike. A home refuses
//! no read: whatever it does not serve goes to the leader's budget, which has the last word.
//!
//! The promises rest on one thing here: the run tells the leader that it has cleared a retired
//! dispenser only when that budget is closed and holds nothing.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use countdown_model::dispense::{Followed, Homes};
use countdown_model::group::Endpoint;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{CapId, Refusal, RunId};
use foldhash::fast::FixedState;

use crate::{Budget, BudgetStats, Leaf, Taken, Time, Unit};

/// Leaves are dealt to homes in this many lots.
const LOTS: usize = 1_024;
/// A leaf that its home has declined goes to the leader for one to two times this long.
const DECLINED: Duration = Duration::from_millis(500);
/// What a new budget takes a dispenser's answer to need.
const FIRST_GUESS: Duration = Duration::from_millis(2);

/// The units of one run of a serving peer. `W` is whatever wakes a waiting read.
#[derive(Debug)]
pub struct Supply<W> {
    run: RunId,
    leader: Budget<W>,
    /// Those that serve, and retired ones whose last replies are still leaving.
    homes: Vec<Home<W>>,
    /// Each lot's place in `homes`. Empty if none serves.
    lots: Vec<usize>,
    followed: Followed,
    /// In two generations, and when the newer began.
    declined: [HashSet<CapId, FixedState>; 2],
    declined_since: Time,
    woken: VecDeque<(W, Taken)>,
    /// Of the homes that are gone.
    stats: BudgetStats,
}

#[derive(Debug)]
struct Home<W> {
    run: RunId,
    at: Endpoint,
    budget: Budget<(Leaf, W)>,
    link: Link,
    is_retired: bool,
    /// When its budget next needs attention.
    due: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Link {
    /// No read has needed it.
    Unused,
    Wanted,
    Dialling,
    /// It has yet to answer, or has fallen silent.
    Open,
    Answering,
}

impl<W> Supply<W> {
    /// See [`Budget::new`].
    pub fn new(run: RunId, registering: Duration) -> Self {
        let (homes, lots, followed, declined, declined_since, woken, stats) = Default::default();
        let leader = Budget::new(run, registering);
        Self { run, leader, homes, lots, followed, declined, declined_since, woken, stats }
    }

    /// See [`Budget::take`].
    pub fn take(&mut self, now: Time, leaf: Leaf, waiter: impl FnOnce() -> W) -> Option<Taken> {
        let Some(at) = self.home_for(now, leaf.cap) else {
            return self.leader.take(now, leaf, waiter);
        };
        let (home, mut waiter) = (Some(self.homes[at].run), Some(waiter));
        let mut wait = || waiter.take().expect("a read waits in one place")();
        match self.at_home(now, at, |budget| budget.take(now, leaf, || (leaf, wait())))? {
            Ok(unit) => Some(Ok(Unit { home, ..unit })),
            Err(_) => self.leader.take(now, leaf, wait),
        }
    }

    /// See [`Budget::announce`].
    pub fn announce(&mut self, now: Time, leaf: Leaf, reads: u8) -> bool {
        match self.home_for(now, leaf.cap) {
            Some(at) => self.at_home(now, at, |budget| budget.announce(now, leaf, reads)),
            None => self.leader.announce(now, leaf, reads),
        }
    }

    /// See [`Budget::release`].
    pub fn release(&mut self, now: Time, leaf: Leaf) {
        self.leader.release(now, leaf);
        if let Some(&at) = self.lots.get(lot_of(leaf.cap)) {
            self.at_home(now, at, |budget| budget.release(now, leaf));
        }
    }

    /// See [`Budget::spend`].
    pub fn spend(&mut self, now: Time, unit: Unit) {
        match self.lender_of(&unit) {
            Some(at) => self.at_home(now, at, |budget| budget.spend(now, unit)),
            None => self.leader.spend(now, unit),
        }
        self.clear_retired();
    }

    /// See [`Budget::put_back`].
    pub fn put_back(&mut self, now: Time, unit: Unit) {
        match self.lender_of(&unit) {
            Some(at) => self.at_home(now, at, |budget| budget.put_back(now, unit)),
            None => self.leader.put_back(now, unit),
        }
        self.clear_retired();
    }

    /// Takes in a notice of the leader, or of the dispenser `from`.
    pub fn handle_notice(&mut self, now: Time, from: Option<RunId>, mut notice: Notice) {
        let Some(from) = from else {
            let homes = notice.homes.take().filter(|_| notice.run == self.run);
            self.leader.handle_notice(now, notice);
            if let Some(refusal) = self.leader.closed().cloned() {
                self.close(now, refusal);
            }
            return homes.into_iter().for_each(|homes| self.follow(now, &homes));
        };
        if let Some(at) = self.serving(from) {
            self.homes[at].link = Link::Answering;
            self.at_home(now, at, |budget| budget.handle_notice(now, notice));
        }
    }

    /// There is a new connection to the grantors, or to the dispenser `to`. See [`Budget::resynchronise`].
    pub fn resynchronise(&mut self, now: Time, to: Option<RunId>, path: Option<Duration>) {
        let Some(to) = to else { return self.leader.resynchronise(now, path) };
        if let Some(at) = self.serving(to) {
            self.homes[at].link = Link::Open;
            self.at_home(now, at, |budget| budget.resynchronise(now, path));
        }
    }

    /// The connection to a dispenser has ended, or could not be made.
    pub fn on_hang_up(&mut self, now: Time, home: RunId) {
        if let Some(at) = self.serving(home) {
            let is_needed = !self.homes[at].budget.is_settled();
            self.homes[at].link = if is_needed { Link::Wanted } else { Link::Unused };
            self.at_home(now, at, |budget| budget.refuse_waiting(now, &Refusal::NoPeer));
        }
    }

    /// A dispenser to connect to. [`Self::resynchronise`] or [`Self::on_hang_up`] must follow.
    pub fn poll_dial(&mut self) -> Option<(RunId, Endpoint)> {
        let home = self.homes.iter_mut().find(|home| home.link == Link::Wanted)?;
        home.link = Link::Dialling;
        Some((home.run, home.at.clone()))
    }

    /// Whether a connection to that dispenser is of any use.
    pub fn needs(&self, home: RunId) -> bool {
        self.serving(home).is_some()
    }

    /// See [`Budget::poll_batch`]. A batch comes with its dispenser, unless it is for the leader.
    pub fn poll_batch(&mut self, now: Time) -> Option<(Option<RunId>, Batch)> {
        for at in 0..self.homes.len() {
            let home = &mut self.homes[at];
            if home.due.is_none_or(|due| due > now) {
                continue;
            }
            if home.link == Link::Answering && home.budget.is_cut_off(now) {
                home.link = Link::Open;
                home.budget.refuse_waiting(now, &Refusal::NoPeer);
            }
            let (run, is_open) = (home.run, matches!(home.link, Link::Open | Link::Answering));
            // Without a connection it is lost, as it would be on one that breaks.
            let batch = self.at_home(now, at, |budget| budget.poll_batch(now));
            if let Some(batch) = batch.filter(|_| is_open) {
                return Some((Some(run), batch));
            }
        }
        Some((None, Batch { homes: self.followed, ..self.leader.poll_batch(now)? }))
    }

    /// See [`Budget::poll_woken`].
    pub fn poll_woken(&mut self) -> Option<(W, Taken)> {
        self.woken.pop_front().or_else(|| self.leader.poll_woken())
    }

    /// When to call [`Self::poll_dial`] and [`Self::poll_batch`] next.
    pub fn poll_timeout(&self) -> Option<Time> {
        let due =
            |home: &Home<W>| if home.link == Link::Wanted { Some(Time::ZERO) } else { home.due };
        self.homes.iter().filter_map(due).chain(self.leader.poll_timeout()).min()
    }

    /// See [`Budget::close`].
    pub fn close(&mut self, now: Time, refusal: Refusal) {
        self.leader.close(now, refusal.clone());
        for at in 0..self.homes.len() {
            self.at_home(now, at, |budget| budget.close(now, refusal.clone()));
        }
    }

    /// The budget with the leader, which knows whether the run may go on.
    pub fn with_leader(&self) -> &Budget<W> {
        &self.leader
    }

    /// Whether the ledger and every dispenser have confirmed that the run holds nothing.
    pub fn is_settled(&self) -> bool {
        let is_settled = |home: &Home<W>| home.link == Link::Unused || home.budget.is_settled();
        self.leader.is_settled() && self.homes.iter().all(is_settled)
    }

    /// See [`Budget::holding`].
    pub fn holding(&self) -> u64 {
        self.leader.holding() + self.homes.iter().map(|home| home.budget.holding()).sum::<u64>()
    }

    /// A dispenser's loans count as advances.
    pub fn stats(&self) -> BudgetStats {
        let mut stats = self.leader.stats().clone();
        stats.add_loans(&self.stats);
        self.homes.iter().for_each(|home| stats.add_loans(home.budget.stats()));
        stats
    }

    /// The leaf's home, if that should be asked.
    fn home_for(&mut self, now: Time, cap: CapId) -> Option<usize> {
        let at = *self.lots.get(lot_of(cap)).filter(|_| self.leader.closed().is_none())?;
        self.age_declined(now);
        let link = &mut self.homes[at].link;
        *link = if *link == Link::Unused { Link::Wanted } else { *link };
        let is_declined = self.declined.iter().any(|caps| caps.contains(&cap));
        (*link == Link::Answering && !is_declined).then_some(at)
    }

    fn age_declined(&mut self, now: Time) {
        if now >= self.declined_since + DECLINED {
            let newer = std::mem::take(&mut self.declined[0]);
            let is_recent = now < self.declined_since + 2 * DECLINED;
            self.declined[1] = if is_recent { newer } else { HashSet::default() };
            self.declined_since = now;
        }
    }

    /// Runs `action` on a home's budget, and takes the reads that it refuses to the leader's.
    fn at_home<T>(
        &mut self,
        now: Time,
        at: usize,
        action: impl FnOnce(&mut Budget<(Leaf, W)>) -> T,
    ) -> T {
        let home = &mut self.homes[at];
        let result = action(&mut home.budget);
        while let Some(((leaf, waiter), taken)) = home.budget.poll_woken() {
            let mut waiter = Some(waiter);
            let taken = match taken {
                Ok(unit) => Some(Ok(Unit { home: Some(home.run), ..unit })),
                Err(refusal) => {
                    self.declined[0].extend((refusal != Refusal::NoPeer).then_some(leaf.cap));
                    self.leader.take(now, leaf, || waiter.take().expect("it is made once"))
                }
            };
            self.woken.extend(waiter.zip(taken));
        }
        let silent_at = home.budget.cut_off_at().filter(|_| home.link == Link::Answering);
        let due = home.budget.poll_timeout().into_iter().chain(silent_at).min();
        home.due = due.filter(|_| home.link != Link::Unused);
        result
    }

    fn serving(&self, run: RunId) -> Option<usize> {
        self.homes.iter().position(|home| home.run == run && !home.is_retired)
    }

    fn lender_of(&self, unit: &Unit) -> Option<usize> {
        let run = unit.home?;
        Some(self.homes.iter().position(|it| it.run == run).expect("a home outlasts its units"))
    }

    fn follow(&mut self, now: Time, homes: &Homes) {
        if homes.version <= self.followed.heard {
            return;
        }
        self.followed.heard = homes.version;
        for at in 0..self.homes.len() {
            let home = &mut self.homes[at];
            if homes.serving.iter().all(|(run, _)| *run != home.run) {
                (home.is_retired, home.link) = (true, Link::Unused);
                self.at_home(now, at, |budget| budget.close(now, Refusal::NoPeer));
            }
        }
        for (run, at) in &homes.serving {
            if self.serving(*run).is_none() {
                let (budget, link) = (Budget::new(self.run, FIRST_GUESS), Link::Unused);
                let (run, at) = (*run, at.clone());
                self.homes.push(Home { run, at, budget, link, is_retired: false, due: None });
            }
        }
        // The retired ones go last, so that clearing them moves no lot.
        self.homes.sort_by_key(|home| home.is_retired);
        let serving = &self.homes[..homes.serving.len()];
        let home_of = |lot| (0..serving.len()).max_by_key(|at| claim(&serving[*at].at, lot));
        self.lots = (0..LOTS).filter_map(home_of).collect();
        self.clear_retired();
    }

    fn clear_retired(&mut self) {
        if self.followed.cleared == self.followed.heard {
            return;
        }
        let mut was_guest = false;
        for home in self.homes.extract_if(.., |it| it.is_retired && it.budget.holding() == 0) {
            self.stats.add_loans(home.budget.stats());
            was_guest = true;
        }
        if self.homes.iter().all(|home| !home.is_retired) {
            self.followed.cleared = self.followed.heard;
            was_guest.then(|| self.leader.hurry());
        }
    }
}

/// Peers agree on these two only while they run the same release. Otherwise it costs time.
fn lot_of(cap: CapId) -> usize {
    FixedState::default().hash_one(cap) as usize % LOTS
}

/// The highest claim wins a lot, so a dispenser that comes or goes moves only its own.
fn claim(home: &Endpoint, lot: usize) -> u64 {
    FixedState::default().hash_one((home.device, lot as u64))
}
