//! All the lines of one run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::refill::{Batch, Notice, Terms};
use countdown_model::{CapId, DeviceId, LineId, Refusal, RunId, limits};
use foldhash::fast::FixedState;

use crate::line::{Line, Urgency};
use crate::pacer::Pacer;
use crate::{BudgetStats, Policy, Time};

const MOST_LINES: usize = 1 << 18;
/// Revocations are remembered in two generations of this size. Forgetting one costs a question.
const REVOKED_GENERATION: usize = 1 << 19;
/// How long a report that nobody waits for may wait for company.
const SETTLE_DELAY: Duration = Duration::from_millis(10);

/// A capability, and the device that asks under it. Only the holder's line ever gets units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Leaf {
    pub cap: CapId,
    pub reader: DeviceId,
}

/// The right to serve one operation. It stays in its leaf's window until it is settled.
#[derive(Debug)]
#[must_use = "a unit must be spent or put back"]
pub struct Unit {
    line: LineId,
    terms: Arc<Terms>,
}

impl Unit {
    /// What the unit may be spent on. The reader is the holder named there.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }
}

/// A unit, or the reason that there is none.
pub type Taken = Result<Unit, Refusal>;

/// The budget of one run of a serving peer. `W` is whatever wakes a waiting read.
#[derive(Debug)]
pub struct Budget<W> {
    run: RunId,
    policy: Policy,
    lines: HashMap<LineId, Line<W>, FixedState>,
    by_leaf: HashMap<Leaf, LineId, FixedState>,
    next_line: LineId,
    revoked: [HashSet<CapId, FixedState>; 2],
    /// Why no read is served any more.
    closed: Option<Refusal>,
    /// Lines to report, and by when.
    queue: VecDeque<LineId>,
    send_at: Option<Time>,
    timers: BinaryHeap<Reverse<(Time, LineId)>>,
    pacer: Pacer,
    woken: VecDeque<(W, Taken)>,
    stats: BudgetStats,
}

impl<W> Budget<W> {
    /// An empty budget: a run never inherits a unit.
    pub fn new(run: RunId, policy: Policy) -> Self {
        Self {
            run,
            policy,
            lines: HashMap::default(),
            by_leaf: HashMap::default(),
            next_line: 0,
            revoked: Default::default(),
            closed: None,
            queue: VecDeque::new(),
            send_at: None,
            timers: BinaryHeap::new(),
            pacer: Pacer::default(),
            woken: VecDeque::new(),
            stats: BudgetStats::default(),
        }
    }

    /// How long the run took to register, which is all that its first refill knows of its distance.
    pub fn on_registered(&mut self, took: Duration) {
        self.pacer.on_commit(took);
    }

    /// A unit for one read. If it has to wait, this returns `None`, and what `waiter` makes comes
    /// out of [`Self::poll_woken`] exactly once.
    pub fn take(&mut self, now: Time, leaf: Leaf, waiter: impl FnOnce() -> W) -> Option<Taken> {
        let (id, line) = match self.line_for(leaf) {
            Ok(found) => found,
            Err(refusal) => return Some(Err(refusal)),
        };
        line.demand.on_read(now);
        let taken = match line.take() {
            Some(terms) => Some(Ok(Unit { line: id, terms })),
            None => line.standing_refusal().map(Err),
        };
        if taken.is_none() {
            line.waiters.push_back((now, waiter()));
            self.stats.waited += 1;
        }
        self.review(now, id);
        taken
    }

    /// The reader expects to make about `reads` reads here soon. Returns whether it is already known
    /// to hold the capability.
    pub fn announce(&mut self, now: Time, leaf: Leaf, reads: u8) -> bool {
        let Ok((id, line)) = self.line_for(leaf) else { return false };
        line.demand.on_announcement(now, reads);
        let known = line.terms.is_some();
        self.review(now, id);
        known
    }

    /// Whether the grantors have owed an answer for so long that a mirror may do better.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.pacer.is_cut_off(now)
    }

    /// The unit's reply has been handed to the network, or its connection ended part way.
    pub fn spend(&mut self, now: Time, unit: Unit) {
        let line = self.lines.get_mut(&unit.line).expect("a line with a unit out is kept");
        line.account.serve();
        line.on_progress(now);
        self.stats.served += 1;
        self.review(now, unit.line);
    }

    /// No byte was sent for this unit.
    pub fn put_back(&mut self, now: Time, unit: Unit) {
        let line = self.lines.get_mut(&unit.line).expect("a line with a unit out is kept");
        line.account.put_back();
        self.review(now, unit.line);
    }

    /// Takes in a notice. One that is late, repeated or meant for another run adds nothing.
    pub fn handle_notice(&mut self, now: Time, notice: Notice) {
        if notice.run != self.run {
            return;
        }
        if notice.superseded {
            self.close(now, Refusal::Superseded);
        }
        for update in notice.updates {
            let id = update.line;
            let Some(line) = self.lines.get_mut(&id).filter(|line| line.leaf.cap == update.cap)
            else {
                continue;
            };
            // No ledger overfills a window, so this update is damaged. The line's timers ask again.
            if update.granted > line.account.settled() + limits::WINDOW {
                continue;
            }
            if update.granted > line.account.granted() {
                self.stats.refills += 1;
                if let Some((since, _)) = line.waiters.front() {
                    self.stats.refill_wait.record(now.saturating_sub(*since));
                }
            }
            let cap = update.cap;
            let refusal = line.on_update(now, update, notice.answers);
            if self.closed.is_some() || self.revoked.iter().any(|set| set.contains(&cap)) {
                line.bar();
            }
            if let Some(refusal) = refusal {
                self.wake_waiters(id);
                self.refuse_waiters(id, &refusal);
                if refusal == Refusal::Revoked {
                    self.remember_revoked(cap);
                }
            }
            self.review(now, id);
        }
        if let Some(sequence) = notice.answers {
            for id in self.pacer.on_answer(now, sequence) {
                self.doubt(now, id, Some(sequence));
            }
        }
    }

    /// Messages may have been lost: every line that the ledger might know is reported again, which
    /// finds any grant that went astray.
    pub fn resynchronise(&mut self, now: Time) {
        self.pacer.forget_in_flight();
        for id in self.line_ids() {
            self.doubt(now, id, None);
        }
        // Even an empty batch, since a grantor pushes only to runs that it has had one from.
        self.send_at = Some(now);
    }

    /// Refuses all reads from now on, and gives everything back.
    pub fn close(&mut self, now: Time, refusal: Refusal) {
        if self.closed.is_some() {
            return;
        }
        for id in self.line_ids() {
            self.lines.entry(id).and_modify(Line::bar);
            self.refuse_waiters(id, &refusal);
            self.review(now, id);
        }
        self.closed = Some(refusal);
    }

    /// Why the budget was closed, if it was.
    pub fn closed(&self) -> Option<&Refusal> {
        self.closed.as_ref()
    }

    /// Whether the ledger has confirmed that the run holds nothing.
    pub fn is_settled(&self) -> bool {
        self.lines.values().all(Line::is_settled)
    }

    /// Does what has fallen due, and returns a batch if one should be sent now.
    pub fn poll_batch(&mut self, now: Time) -> Option<Batch> {
        self.run_timers(now);
        if self.batch_at()? > now {
            return None;
        }
        let sequence = self.pacer.next_sequence();
        let ids: Vec<LineId> =
            self.queue.drain(..self.queue.len().min(limits::BATCH_LINES)).collect();
        let mut reports = Vec::with_capacity(ids.len());
        for &id in &ids {
            let line = self.lines.get_mut(&id).expect("a queued line is kept");
            line.queued = false;
            reports.push(line.report(id, sequence, self.policy, self.pacer.round_trip()));
        }
        self.send_at = self.send_at.filter(|_| !self.queue.is_empty());
        self.pacer.on_send(now, ids);
        self.stats.batches += 1;
        self.stats.reports += reports.len() as u64;
        Some(Batch { run: self.run, sequence, reports })
    }

    /// The next read whose wait is over.
    pub fn poll_woken(&mut self) -> Option<(W, Taken)> {
        self.woken.pop_front()
    }

    /// When to call [`Self::poll_batch`] next. Any other call may bring that forward.
    pub fn poll_timeout(&self) -> Option<Time> {
        let timer = self.timers.peek().map(|Reverse((at, _))| *at);
        [self.batch_at(), self.pacer.retry_at(), timer].into_iter().flatten().min()
    }

    pub fn stats(&self) -> &BudgetStats {
        &self.stats
    }

    /// Units in this run's hands: free, or set aside for a reply.
    pub fn holding(&self) -> u64 {
        self.lines.values().map(|line| line.account.free() + line.account.taken()).sum()
    }

    fn batch_at(&self) -> Option<Time> {
        Some(self.send_at?.max(self.pacer.ready_at()?))
    }

    fn line_for(&mut self, leaf: Leaf) -> Result<(LineId, &mut Line<W>), Refusal> {
        if let Some(refusal) = &self.closed {
            return Err(refusal.clone());
        }
        if self.revoked.iter().any(|set| set.contains(&leaf.cap)) {
            return Err(Refusal::Revoked);
        }
        let id = match self.by_leaf.get(&leaf) {
            Some(&id) => id,
            None if self.lines.len() >= MOST_LINES => {
                return Err(Refusal::Unavailable(format!(
                    "the peer is serving {MOST_LINES} capabilities, its limit; try later"
                )));
            }
            None => {
                self.next_line += 1;
                self.by_leaf.insert(leaf, self.next_line);
                self.next_line
            }
        };
        Ok((id, self.lines.entry(id).or_insert_with(|| Line::new(leaf))))
    }

    /// Follows up any change to a line: wakes reads, gives back, queues a report, sets its timer.
    fn review(&mut self, now: Time, id: LineId) {
        let round_trip = self.pacer.round_trip();
        let Some(line) = self.lines.get_mut(&id) else { return };
        hand_out(id, line, &mut self.woken);
        line.mind_distance(now, &self.pacer);
        line.shed(now, round_trip);
        let urgency = line.urgency(now, self.policy, round_trip);
        if urgency > Urgency::None && !std::mem::replace(&mut line.queued, true) {
            self.queue.push_back(id);
        }
        let send_at = match urgency {
            Urgency::None | Urgency::Along => None,
            Urgency::Soon => Some(now + SETTLE_DELAY),
            Urgency::Now => Some(now),
        };
        if let Some(at) = send_at {
            self.send_at = Some(self.send_at.map_or(at, |earlier| earlier.min(at)));
        }
        let wake = line.wake_at(now, &self.pacer);
        if line.timer.is_none_or(|set| wake < set) {
            line.timer = Some(wake);
            self.timers.push(Reverse((wake, id)));
        }
    }

    fn run_timers(&mut self, now: Time) {
        if self.pacer.retry_at().is_some_and(|at| at <= now) {
            self.resynchronise(now);
        }
        while let Some(&Reverse((at, id))) = self.timers.peek().filter(|next| next.0.0 <= now) {
            self.timers.pop();
            let Some(line) = self.lines.get_mut(&id).filter(|line| line.timer == Some(at)) else {
                continue;
            };
            line.timer = None;
            while let Some((waiter, refusal)) = line.pop_overdue(now, &self.pacer) {
                self.stats.timed_out += 1;
                self.woken.push_back((waiter, Err(refusal)));
            }
            if line.may_be_forgotten(now) {
                self.by_leaf.remove(&line.leaf);
                self.lines.remove(&id);
            }
            self.review(now, id);
        }
    }

    fn doubt(&mut self, now: Time, id: LineId, before: Option<u64>) {
        self.lines.entry(id).and_modify(|line| line.doubt(before));
        self.review(now, id);
    }

    fn wake_waiters(&mut self, id: LineId) {
        self.lines.entry(id).and_modify(|line| hand_out(id, line, &mut self.woken));
    }

    fn refuse_waiters(&mut self, id: LineId, refusal: &Refusal) {
        let waiters = self.lines.get_mut(&id).into_iter().flat_map(|line| line.waiters.drain(..));
        self.woken.extend(waiters.map(|(_, waiter)| (waiter, Err(refusal.clone()))));
    }

    fn remember_revoked(&mut self, cap: CapId) {
        if self.revoked[0].len() >= REVOKED_GENERATION {
            self.revoked[1] = std::mem::take(&mut self.revoked[0]);
        }
        self.revoked[0].insert(cap);
    }

    /// In order, so that a simulation replays.
    fn line_ids(&self) -> Vec<LineId> {
        let mut ids: Vec<LineId> = self.lines.keys().copied().collect();
        ids.sort_unstable();
        ids
    }
}

/// Gives the line's free units to its waiting reads, oldest first.
fn hand_out<W>(id: LineId, line: &mut Line<W>, woken: &mut VecDeque<(W, Taken)>) {
    while !line.waiters.is_empty()
        && let Some(terms) = line.take()
        && let Some((_, waiter)) = line.waiters.pop_front()
    {
        woken.push_back((waiter, Ok(Unit { line: id, terms })));
    }
}
