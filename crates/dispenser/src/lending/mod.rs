//! One run of a dispenser. No I/O and no clock: messages and the time go in, and messages are polled out.

mod guests;
mod leaves;
mod loan;
mod policy;

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_budget::{Budget, Time};
use countdown_model::dispense::{GuestChanges, Loss, Visitor};
use countdown_model::limits::WINDOW;
use countdown_model::refill::{Batch, Notice, Update};
use countdown_model::{CapId, DeviceId, Refusal, RunId};

use guests::{Guests, News};
use leaves::{Lent, leaf};

/// Batches for the leader are at least this far apart.
const PACE: Duration = Duration::from_millis(2);
/// And at most this far, since the leader retires a dispenser that is silent.
const HEARTBEAT: Duration = Duration::from_millis(100);

/// Lends the units of its own [`Budget`] to guests.
#[derive(Debug)]
pub struct Lender {
    guests: Guests,
    leaves: BTreeMap<CapId, Lent>,
    /// Forfeits that the ledger may not know of.
    losses: Vec<Loss>,
    /// It lends no more, and waits for its loans.
    is_draining: bool,
    /// A notice of the leader may have been lost.
    wants_list: bool,
    last_notice: (u64, u64),
    /// When the next batch may leave, and when the next heartbeat is due.
    paced_until: Time,
    heartbeat_at: Time,
    /// Only a heartbeat changes the guests, so that strangers cannot make work for the leader.
    changes_are_due: bool,
    /// What guests have yet to be told.
    updates: Vec<(Visitor, Update)>,
    notices: Vec<(Visitor, Notice)>,
    budget: Budget<CapId>,
}

impl Lender {
    /// `registering` is how long the run took to register.
    pub fn new(run: RunId, registering: Duration) -> Self {
        let (guests, leaves, losses, is_draining, wants_list, last_notice) = Default::default();
        let (paced_until, heartbeat_at, updates, notices) = Default::default();
        Self {
            guests,
            leaves,
            losses,
            is_draining,
            wants_list,
            last_notice,
            paced_until,
            heartbeat_at,
            changes_are_due: false,
            updates,
            notices,
            budget: Budget::for_lending(run, registering),
        }
    }

    /// Takes in a batch of a peer that has shown the key `by`.
    pub fn handle_batch(&mut self, now: Time, by: DeviceId, batch: &Batch) {
        let visitor = (batch.run, by);
        let Some(guest) = self.guests.on_batch(now, visitor).filter(|it| it.is_listed) else {
            return;
        };
        if batch.epoch != guest.epoch {
            return self.greet(visitor);
        }
        if batch.sequence <= guest.sequence {
            return;
        }
        guest.sequence = batch.sequence;
        batch.reports.iter().for_each(|report| self.report(now, visitor, report));
        self.serve_woken(now);
        self.send_updates(Some((visitor, batch.sequence)));
    }

    /// A peer has connected. If it is not enrolled, it applies.
    pub fn handle_visit(&mut self, now: Time, visitor: Visitor) {
        self.guests.on_batch(now, visitor);
    }

    pub fn is_enrolled(&self, visitor: Visitor) -> bool {
        self.guests.get(visitor).is_some_and(|guest| guest.is_listed)
    }

    /// Takes in a notice of the leader.
    pub fn handle_notice(&mut self, now: Time, mut notice: Notice) {
        let (epoch, serial) = self.last_notice;
        self.wants_list |= (notice.epoch, notice.serial) > (epoch, serial + 1);
        let is_news = (notice.epoch, notice.serial) > self.last_notice;
        self.last_notice = self.last_notice.max((notice.epoch, notice.serial));
        let list = notice.guests.take().filter(|_| notice.run == self.budget.run());
        let verdicts: Vec<_> =
            notice.updates.iter().filter(|_| is_news).map(|it| (it.cap, it.verdict)).collect();
        self.budget.handle_notice(now, notice);
        if let Some(list) = list {
            self.wants_list = false;
            for news in self.guests.on_list(now, &list) {
                match news {
                    News::Gone(guest) => self.forfeit(now, guest),
                    News::Changed(guest) => {
                        self.greet(guest);
                        self.decline_unwelcome(Some(guest));
                    }
                }
            }
        }
        self.serve_woken(now);
        verdicts.into_iter().for_each(|(cap, verdict)| self.pass_on(cap, verdict));
        self.send_updates(None);
    }

    /// The link to the grantors has a new connection. See [`Budget::resynchronise`].
    pub fn resynchronise(&mut self, now: Time, path: Option<Duration>) {
        self.wants_list = true;
        self.budget.resynchronise(now, path);
    }

    /// Does what has fallen due, and returns a batch for the leader if one should be sent now.
    pub fn poll_batch(&mut self, now: Time) -> Option<Batch> {
        if now < self.paced_until {
            return None;
        }
        if now >= self.heartbeat_at {
            (self.heartbeat_at, self.changes_are_due) = (now + HEARTBEAT, true);
            self.decline_stuck(now);
            self.budget.hurry();
        }
        let batch = self.budget.poll_batch(now);
        self.serve_woken(now);
        self.send_updates(None);
        let batch = batch?;
        self.paced_until = now + PACE;
        let changes = self.changes(now, &batch);
        let guests = (changes != GuestChanges::default()).then(|| Box::new(changes));
        Some(Batch { near: false, guests, ..batch })
    }

    /// The notices for guests.
    pub fn drain_notices(&mut self) -> impl Iterator<Item = (Visitor, Notice)> {
        self.notices.drain(..)
    }

    /// When to call [`Self::poll_batch`] next. Any other call may bring that forward.
    pub fn poll_timeout(&self) -> Time {
        let due = self.budget.poll_timeout().unwrap_or(Time::MAX);
        due.min(self.heartbeat_at).max(self.paced_until)
    }

    /// Lends no more, asks for all loans, and gives everything back to the ledger.
    pub fn drain(&mut self, now: Time) {
        self.is_draining = true;
        self.budget.close(now, Refusal::NoPeer);
        self.serve_woken(now);
        self.decline_unwelcome(None);
        self.send_updates(None);
    }

    /// The run's own units, those that it has lent included.
    pub fn budget(&self) -> &Budget<CapId> {
        &self.budget
    }

    fn changes(&mut self, now: Time, batch: &Batch) -> GuestChanges {
        let mut changes = GuestChanges::default();
        if std::mem::take(&mut self.changes_are_due) {
            let owed_by = |guest| {
                let owed = self.leaves.iter().filter(|(_, lent)| lent.is_owed_by(guest));
                owed.map(|(cap, _)| *cap).collect()
            };
            changes = self.guests.changes(now, batch.sequence, owed_by);
            changes.wants_list |= self.wants_list;
        }
        // A line cannot get a whole window further until the ledger has passed the loss.
        self.losses.retain(|loss| {
            let line = self.budget.totals(leaf(loss.cap));
            line.is_some_and(|(id, it)| id == loss.line && it.served <= loss.served + WINDOW)
        });
        let is_reported = |loss: &&Loss| batch.reports.iter().any(|it| it.line == loss.line);
        changes.losses.extend(self.losses.iter().filter(is_reported));
        changes
    }

    /// Tells a guest the epoch of its conversation, so that it reports every line.
    fn greet(&mut self, visitor: Visitor) {
        let epoch = self.guests.get(visitor).map(|guest| guest.epoch);
        let notice = epoch.map(|epoch| Notice { run: visitor.0, epoch, ..Notice::default() });
        self.notices.extend(notice.map(|notice| (visitor, notice)));
    }

    /// Makes one notice for each guest that has updates, or whose batch is `answered`.
    fn send_updates(&mut self, mut answered: Option<(Visitor, u64)>) {
        self.updates.sort_by_key(|(guest, _)| *guest);
        let mut updates = self.updates.drain(..).peekable();
        while let Some(visitor) = updates.peek().map(|it| it.0).or(answered.map(|it| it.0)) {
            let own = std::iter::from_fn(|| updates.next_if(|it| it.0 == visitor));
            let updates = own.map(|(_, update)| update).collect();
            let answers = answered.take_if(|it| it.0 == visitor).map(|(_, sequence)| sequence);
            let notice = self.guests.get_mut(visitor).map(|guest| guest.notice(visitor));
            self.notices.extend(notice.map(|it| (visitor, Notice { answers, updates, ..it })));
        }
    }
}
