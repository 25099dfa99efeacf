//! All the lines of one run.

mod hearing;
mod reads;
mod sending;
mod unit;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet, VecDeque};
use std::time::Duration;

use countdown_model::{CapId, LineId, Refusal, RunId};
use foldhash::fast::FixedState;

pub use self::unit::{Taken, Unit};
use crate::checks::Checks;
use crate::exchange::Exchange;
use crate::line::{Leaf, Line, Lost};
use crate::memory::{LINE_BYTES, Memory, bytes_of};
use crate::pacer::Urgency;
use crate::pulse::Pulse;
use crate::{BudgetStats, Time};

/// Up to this many mirrors' lines report each second, as readers' do. In a large fleet every source has
/// hundreds, and their reports would be most of the leader's work. Whoever shows one asks for its report.
const MAX_TIMED_FETCHERS: usize = 32;

/// The budget of one run of a serving peer. `W` is whatever wakes a waiting read.
#[derive(Debug)]
pub struct Budget<W> {
    run: RunId,
    lines: HashMap<LineId, Line<W>, FixedState>,
    by_leaf: HashMap<Leaf, LineId, FixedState>,
    /// The lines by which mirrors fetch.
    fetching: HashSet<LineId, FixedState>,
    next_line: LineId,
    memory: Memory,
    revoked: [HashSet<CapId, FixedState>; 2],
    /// Why no read is served any more.
    closed: Option<Refusal>,
    /// The first batch of a closed run that has lately served. It ends the run's enrolment, without
    /// which a later leader would take the run's end for a death and forfeit the credit.
    last_batch: u64,
    /// The ledger has no record of the run.
    ended: bool,
    /// Lines to report, how soon, and whether the run must hear of that batch's commit.
    queue: VecDeque<LineId>,
    urgency: Urgency,
    confirm: bool,
    timers: BinaryHeap<Reverse<(Time, LineId)>>,
    exchange: Exchange,
    checks: Checks,
    pulse: Pulse,
    takes_reserves: bool,
    /// No reader is connected.
    is_deserted: bool,
    /// Reads that have no unit yet.
    waiting: usize,
    woken: VecDeque<(W, Taken)>,
    stats: BudgetStats,
}

impl<W> Budget<W> {
    /// An empty budget: a run never inherits a unit. `registering` is how long the run took to
    /// register, which is all that its first refill knows of the grantors.
    pub fn new(run: RunId, registering: Duration) -> Self {
        Self {
            run,
            lines: HashMap::default(),
            by_leaf: HashMap::default(),
            fetching: HashSet::default(),
            next_line: 0,
            memory: Memory::default(),
            revoked: Default::default(),
            closed: None,
            last_batch: 0,
            ended: false,
            queue: VecDeque::new(),
            // An empty batch finds the leader's epoch before any read waits for that.
            urgency: Urgency::Soon,
            confirm: false,
            timers: BinaryHeap::new(),
            exchange: Exchange::new(run, registering),
            checks: Checks::new(run, registering),
            pulse: Pulse::default(),
            takes_reserves: false,
            is_deserted: false,
            waiting: 0,
            woken: VecDeque::new(),
            stats: BudgetStats::default(),
        }
    }

    /// Asks for reserves too. The caller must then send what [`Self::poll_check`] gives.
    pub fn with_reserves(self) -> Self {
        Self { takes_reserves: true, ..self }
    }

    /// Has the line of the leaf for fetching `cap` report now, if the leader has yet to hear of a fetch.
    /// Gives that line, for [`Self::has_reported`].
    pub fn report_fetches(&mut self, now: Time, cap: CapId) -> Option<LineId> {
        let line = self.fetching.iter().map(|id| &self.lines[id]).find(|it| it.leaf.cap == cap)?;
        let id = *self.by_leaf.get(&Leaf { cap, reader: line.terms.as_ref()?.holder })?;
        self.change(now, id, Line::on_asked);
        if !self.has_reported(id) {
            (self.urgency, self.confirm) = (self.urgency.max(Urgency::Soon), true);
        }
        Some(id)
    }

    /// Whether the ledger has the report that [`Self::report_fetches`] asked of this line.
    pub fn has_reported(&self, id: LineId) -> bool {
        self.lines.get(&id).is_none_or(|line| line.has_reported(self.exchange.logged()))
    }

    /// Whether the grantors have owed an answer for so long that a mirror may do better.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.exchange.pacer.is_cut_off(now)
    }

    /// Whether `leaf` can be served for now with no word from the leader: it has units here, and
    /// they are within its allowance, or checks are being answered.
    pub fn can_serve(&self, now: Time, leaf: Leaf) -> bool {
        let line = self.by_leaf.get(&leaf).and_then(|id| self.lines.get(id));
        line.is_some_and(|Line { account, .. }| {
            account.spendable() > 0 || (account.free() > 0 && !self.checks.is_cut_off(now))
        })
    }

    /// Refuses all reads from now on, and gives everything back.
    pub fn close(&mut self, now: Time, refusal: Refusal) {
        if self.closed.is_some() {
            return;
        }
        for id in self.line_ids() {
            self.refuse_waiters(id, &refusal, u64::MAX);
            self.change(now, id, Line::bar);
        }
        self.closed = Some(refusal);
        self.last_batch = if self.lines.is_empty() { 0 } else { self.exchange.next_sequence() };
        self.urgency = self.urgency.max(Urgency::Soon);
    }

    /// Why the budget was closed, if it was.
    pub fn closed(&self) -> Option<&Refusal> {
        self.closed.as_ref()
    }

    /// Whether the ledger has confirmed that the run holds nothing.
    pub fn is_settled(&self) -> bool {
        self.is_logged(Line::is_settled)
    }

    /// Whether ending the run would forfeit only the units of operations that are still under way.
    pub fn has_given_back(&self) -> bool {
        self.is_logged(Line::has_given_back)
    }

    fn is_logged(&self, fact: fn(&Line<W>, u64) -> bool) -> bool {
        let logged = self.exchange.logged();
        self.ended
            || (self.last_batch <= logged && self.lines.values().all(|line| fact(line, logged)))
    }

    pub fn stats(&self) -> &BudgetStats {
        &self.stats
    }

    /// Units in this run's hands: free, or set aside for a reply.
    pub fn holding(&self) -> u64 {
        self.lines.values().map(|line| line.account.totals().held()).sum()
    }

    /// Those of them that it could spend without hearing from a majority again, or more.
    pub fn in_windows(&self) -> u64 {
        self.lines.values().map(|line| line.account.in_window()).sum()
    }

    fn change<T>(&mut self, now: Time, id: LineId, change: impl FnOnce(&mut Line<W>) -> T) {
        self.lines.get_mut(&id).map(change);
        self.review(now, id);
    }

    /// Follows up any change to a line: wakes reads, gives back, queues a report, sets its timer.
    fn review(&mut self, now: Time, id: LineId) {
        let path = self.exchange.pacer.path();
        let Some(line) = self.lines.get_mut(&id) else { return };
        while !line.waiters.is_empty()
            && let Some(unit) = Unit::take(id, line, true)
            && let Some(waiter) = line.waiters.pop_front()
        {
            self.waiting -= 1;
            self.woken.push_back((waiter.waker, Ok(unit)));
        }
        line.shed(now, path);
        if line.demand.fetches {
            self.fetching.insert(id);
            line.is_timed = self.fetching.len() <= MAX_TIMED_FETCHERS;
        }
        if line.gains_from_check() {
            self.checks.is_due |= line.needs_check();
            if !std::mem::replace(&mut line.listed, true) {
                self.checks.lines.push(id);
            }
        }
        let mut urgency = line.urgency(now, path);
        if self.checks.are_failing() {
            urgency = urgency.max(line.urgency_of_renewal());
        }
        if urgency > Urgency::None && !std::mem::replace(&mut line.queued, true) {
            self.queue.push_back(id);
        }
        self.urgency = self.urgency.max(urgency);
        let wake = line.wake_at(now, &self.exchange.pacer);
        if line.timer.is_none_or(|set| wake < set) {
            line.timer = Some(wake);
            self.timers.push(Reverse((wake, id)));
        }
    }

    fn run_timers(&mut self, now: Time) {
        while let Some(&Reverse((at, id))) = self.timers.peek().filter(|next| next.0.0 <= now) {
            self.timers.pop();
            let Some(line) = self.lines.get_mut(&id).filter(|line| line.timer == Some(at)) else {
                continue;
            };
            line.timer = None;
            while let Some((waiter, refusal)) = line.pop_overdue(now, &self.exchange) {
                self.waiting -= 1;
                self.stats.timed_out += 1;
                self.woken.push_back((waiter, Err(refusal)));
            }
            if line.is_disused(now) && !line.queued {
                if self.ended || line.is_settled(self.exchange.logged()) {
                    self.by_leaf.remove(&line.leaf);
                    let terms = line.terms.as_deref().map_or(0, bytes_of);
                    self.memory.discharge(line.leaf.reader, LINE_BYTES + terms);
                    self.lines.remove(&id);
                    self.fetching.remove(&id);
                } else {
                    (self.urgency, self.confirm) = (self.urgency.max(Urgency::Soon), true);
                }
            }
            self.review(now, id);
        }
    }

    /// Reports the lines to which it matters what was `lost`, which finds any grant that went astray.
    /// The batch leaves even if it is empty, since a new leader waits for the run's claims.
    fn report_again(&mut self, now: Time, lost: Lost) {
        let logged = self.exchange.logged();
        for id in self.line_ids() {
            self.change(now, id, |line| line.doubt(logged, lost));
        }
        self.urgency = self.urgency.max(Urgency::Soon);
    }

    /// Refuses the reads that came before the batch `up_to` left. The line asks again for the rest.
    fn refuse_waiters(&mut self, id: LineId, refusal: &Refusal, up_to: u64) {
        let Some(line) = self.lines.get_mut(&id) else { return };
        while let Some(waiter) = line.waiters.pop_front_if(|waiter| waiter.batch <= up_to) {
            self.waiting -= 1;
            self.woken.push_back((waiter.waker, Err(refusal.clone())));
        }
    }

    /// In order, so that a simulation replays.
    fn line_ids(&self) -> Vec<LineId> {
        let mut ids: Vec<LineId> = self.lines.keys().copied().collect();
        ids.sort_unstable();
        ids
    }
}
