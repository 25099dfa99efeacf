//! The budget, shared by all connections, and the task that carries its messages.

use std::pin::pin;
use std::time::Duration;

use countdown_budget::{Budget, Leaf, Taken, Time, Unit};
use countdown_content::Unserved;
use countdown_model::{CapId, Refusal};
use countdown_wire::{RefillEvent, RefillLink};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::named_versions::NamedVersions;
use crate::removals::Removals;

/// A read that waits for a unit: where it is kept, and whom to tell.
pub struct Waiter {
    pub slot: usize,
    pub mailbox: mpsc::UnboundedSender<Mail>,
}

/// The end of a wait. A unit in it belongs to whoever holds the mail.
pub enum Mail {
    Taken {
        slot: usize,
        taken: Taken,
    },
    /// A reply that had to come from the disk.
    Loaded {
        number: u64,
        body: Result<Vec<u8>, Unserved>,
    },
    /// The peer is about to stop.
    Leaving(Hold),
}

/// The stop waits until each of these is dropped.
pub type Hold = mpsc::Sender<std::convert::Infallible>;

impl Mail {
    pub fn into_unit(self) -> Option<Unit> {
        match self {
            Self::Taken { taken, .. } => taken.ok(),
            Self::Loaded { .. } | Self::Leaving(_) => None,
        }
    }
}

pub struct SharedBudget {
    locked: Mutex<Locked>,
    epoch: Instant,
    pump: Notify,
    closed: watch::Sender<Option<Refusal>>,
}

struct Locked {
    budget: Budget<Waiter>,
    /// When the pump will next look by itself.
    pump_at: Time,
}

struct Wait<'a> {
    mail: mpsc::UnboundedReceiver<Mail>,
    budget: &'a SharedBudget,
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.mail.close();
        if let Some(unit) = self.mail.try_recv().ok().and_then(Mail::into_unit) {
            self.budget.with(|budget, now| budget.put_back(now, unit));
        }
    }
}

impl SharedBudget {
    pub fn new(budget: Budget<Waiter>) -> Self {
        Self {
            locked: Mutex::new(Locked { budget, pump_at: Time::ZERO }),
            epoch: Instant::now(),
            pump: Notify::new(),
            closed: watch::Sender::new(None),
        }
    }

    /// Runs `action` on the budget, then wakes whoever it concerns.
    pub fn with<T>(&self, action: impl FnOnce(&mut Budget<Waiter>, Time) -> T) -> T {
        let mut locked = self.locked.lock();
        let now = self.epoch.elapsed();
        let result = action(&mut locked.budget, now);
        deliver(&mut locked.budget, now);
        if locked.budget.poll_timeout().is_some_and(|at| at < locked.pump_at) {
            locked.pump_at = Time::ZERO;
            self.pump.notify_one();
        }
        result
    }

    /// Waits for one unit. If the wait is given up, the unit goes back.
    pub async fn take(&self, leaf: Leaf) -> Taken {
        let (mailbox, mail) = mpsc::unbounded_channel();
        let mut wait = Wait { mail, budget: self };
        if let Some(taken) =
            self.with(|budget, now| budget.take(now, leaf, || Waiter { slot: 0, mailbox }))
        {
            return taken;
        }
        match wait.mail.recv().await {
            Some(Mail::Taken { taken, .. }) => taken,
            _ => Err(Refusal::NoPeer),
        }
    }

    /// Returns once the ledger has all that was served so far under the leaf for fetching `cap`.
    pub async fn report(&self, cap: CapId) {
        let Some(line) = self.with(|budget, now| budget.report_fetches(now, cap)) else { return };
        self.until(|budget| budget.has_reported(line)).await;
    }

    /// Returns once `is_done` holds. For rare waits, as it only looks now and then.
    pub async fn until(&self, is_done: impl Fn(&Budget<Waiter>) -> bool) {
        while !self.with(|budget, _| is_done(budget)) {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Returns once the ledger has closed the budget.
    pub async fn closed(&self) -> Refusal {
        let mut closed = self.closed.subscribe();
        let refusal = closed.wait_for(Option::is_some).await.map(|refusal| refusal.clone());
        refusal.ok().flatten().unwrap_or(Refusal::Superseded)
    }

    /// Feeds the budget its notices and its time, and sends its batches and checks.
    pub async fn pump(&self, mut link: RefillLink, removals: &Removals, versions: &NamedVersions) {
        let mut timer = pin!(sleep_until(self.epoch));
        // The budget has yet to learn the path.
        let mut event = Some(RefillEvent::Moved);
        loop {
            let wake = self.turn(event, &mut link, removals, versions).map(|at| self.epoch + at);
            if let Some(wake) = wake.filter(|wake| *wake != timer.deadline()) {
                timer.as_mut().reset(wake);
            }
            event = tokio::select! {
                biased;
                event = link.next() => Some(event),
                () = self.pump.notified() => None,
                () = &mut timer, if wake.is_some() => None,
            };
        }
    }

    fn turn(
        &self,
        mut first: Option<RefillEvent>,
        link: &mut RefillLink,
        removals: &Removals,
        versions: &NamedVersions,
    ) -> Option<Time> {
        let Locked { budget, pump_at } = &mut *self.locked.lock();
        let now = self.epoch.elapsed();
        while let Some(event) = first.take().or_else(|| link.try_next()) {
            match event {
                RefillEvent::Notice(notice) => {
                    removals.on_count(notice.removals);
                    versions.on_notice(&notice);
                    budget.handle_notice(now, notice);
                }
                RefillEvent::Checked(answer) => budget.handle_checked(now, answer),
                RefillEvent::Expect(cap, reader) => budget.expect(now, Leaf { cap, reader }),
                RefillEvent::Moved => budget.resynchronise(now, link.path()),
            }
        }
        deliver(budget, now);
        if let Some(check) = budget.poll_check(now) {
            link.check(check);
        }
        while let Some(batch) = budget.poll_batch(now) {
            link.send(batch);
        }
        deliver(budget, now);
        if let Some(refusal) = budget.closed() {
            self.closed.send_replace(Some(refusal.clone()));
        }
        let wake = budget.poll_timeout();
        *pump_at = wake.unwrap_or(Time::MAX);
        wake
    }
}

/// Tells each woken read. A unit whose reader has left goes back.
fn deliver(budget: &mut Budget<Waiter>, now: Time) {
    while let Some((Waiter { slot, mailbox }, taken)) = budget.poll_woken() {
        let undelivered = mailbox.send(Mail::Taken { slot, taken }).err();
        if let Some(unit) = undelivered.and_then(|mail| mail.0.into_unit()) {
            budget.put_back(now, unit);
        }
    }
}
