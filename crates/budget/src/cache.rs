//! All the lines of one run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::check::{Check, Checked};
use countdown_model::read::Units;
use countdown_model::refill::{Advance, Batch, Notice, Pace, RunStatus, Terms, Update};
use countdown_model::{CapId, LineId, Refusal, RunId, limits};
use foldhash::fast::FixedState;

use crate::account::Account;
use crate::checks::Checks;
use crate::exchange::{Exchange, Heard};
use crate::line::{Leaf, Line, Lost, Waiter};
use crate::memory::{LINE_BYTES, Memory, bytes_of};
use crate::pacer::Urgency;
use crate::pulse::Pulse;
use crate::stats::Via;
use crate::stock::PAUSE;
use crate::{BudgetStats, Time};

const MAX_LINES: usize = 1 << 18;
/// Up to this many mirrors' lines report each second, as readers' do. In a large fleet every source has
/// hundreds, and their reports would be most of the leader's work. Whoever shows one asks for its report.
const MAX_TIMED_FETCHERS: usize = 32;
/// Revocations are remembered in two generations of this size. Forgetting one costs a question.
const REVOKED_GENERATION: usize = 1 << 19;

/// The right to serve one operation. It stays in its leaf's window until it is settled.
#[derive(Debug)]
#[must_use = "a unit must be spent or put back"]
pub struct Unit {
    line: LineId,
    terms: Arc<Terms>,
    units: Units,
}

impl Unit {
    /// What the unit may be spent on. The reader is the holder named there.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// How its line stood when it was taken.
    pub fn units(&self) -> Units {
        self.units
    }

    fn take<W>(id: LineId, line: &mut Line<W>, waited: bool) -> Option<Self> {
        let terms = line.take()?;
        let behind = line.waiters.len().saturating_sub(1) as u64;
        let left = line.account.spendable().saturating_sub(behind).try_into().unwrap_or(u8::MAX);
        Some(Self { line: id, terms, units: Units { left, waited } })
    }
}

/// A unit, or the reason that there is none.
pub type Taken = Result<Unit, Refusal>;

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

    /// A unit for one read. If it has to wait, this returns `None`, and what `waiter` makes comes
    /// out of [`Self::poll_woken`] exactly once.
    pub fn take(&mut self, now: Time, leaf: Leaf, waiter: impl FnOnce() -> W) -> Option<Taken> {
        self.take_for(now, leaf, waiter, true)
    }

    /// The same, for a read that has had a unit and put it back. It says nothing new of the reader.
    pub fn take_again(
        &mut self,
        now: Time,
        leaf: Leaf,
        waiter: impl FnOnce() -> W,
    ) -> Option<Taken> {
        self.take_for(now, leaf, waiter, false)
    }

    fn take_for(
        &mut self,
        now: Time,
        leaf: Leaf,
        waiter: impl FnOnce() -> W,
        is_new: bool,
    ) -> Option<Taken> {
        let batch = self.exchange.next_sequence();
        let (id, line) = match self.line_for(leaf) {
            Ok(found) => found,
            Err(refusal) => return Some(Err(refusal)),
        };
        if is_new {
            line.on_read(now);
        }
        let taken = Unit::take(id, line, false).map(Ok);
        if taken.is_none() {
            line.waiters.push_back(Waiter { since: now, batch, waker: waiter() });
            self.waiting += 1;
            self.stats.waited += 1;
        }
        self.review(now, id);
        taken
    }

    /// Ends the wait of the read that `is_it` picks, unless that is over. Returns whether it did.
    pub fn withdraw(&mut self, now: Time, leaf: Leaf, is_it: impl Fn(&W) -> bool) -> bool {
        let Some(&id) = self.by_leaf.get(&leaf) else { return false };
        let waiters = self.lines.get_mut(&id).map(|line| &mut line.waiters);
        let found = waiters.and_then(|all| all.remove(all.iter().position(|it| is_it(&it.waker))?));
        self.waiting -= usize::from(found.is_some());
        self.review(now, id);
        found.is_some()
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

    /// The reader or a grantor says that the reader is on its way here, so its stay begins now.
    pub fn expect(&mut self, now: Time, leaf: Leaf) {
        let Ok((id, line)) = self.line_for(leaf) else { return };
        line.demand.on_expected(now);
        self.review(now, id);
    }

    /// The reader spreads its reads over `depots` peers, of which this is one.
    pub fn set_depots(&mut self, now: Time, leaf: Leaf, depots: u8) {
        let Ok((id, line)) = self.line_for(leaf) else { return };
        line.demand.on_announcement(now, 0);
        self.lines.entry(id).and_modify(|line| line.set_depots(depots, &self.exchange));
        if depots > 1 && self.takes_reserves {
            self.pulse.on_busy(now);
        }
        self.review(now, id);
    }

    /// The reader has moved to another peer, which needs the units that are spare here.
    pub fn release(&mut self, now: Time, leaf: Leaf) {
        if let Some(&id) = self.by_leaf.get(&leaf) {
            self.change(now, id, Line::on_release);
        }
    }

    /// While no reader is connected the run sends no heartbeat, so its enrolment and idle credit end.
    pub fn set_deserted(&mut self, is_deserted: bool) {
        self.is_deserted = is_deserted;
    }

    /// A read was refused because its file has no source.
    pub fn on_no_source(&mut self, now: Time, leaf: Leaf) {
        if let Some(&id) = self.by_leaf.get(&leaf) {
            self.change(now, id, Line::on_no_source);
        }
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

    /// The unit's reply has been handed to the network, or its connection ended part way.
    pub fn spend(&mut self, now: Time, unit: Unit) {
        self.stats.served += 1;
        self.change(now, unit.line, |line| line.on_served(now));
    }

    /// No byte was sent for this unit.
    pub fn put_back(&mut self, now: Time, unit: Unit) {
        self.change(now, unit.line, |line| line.account.put_back());
    }

    /// [`Self::put_back`], with no [`Self::take_again`] to follow. So this unit earns no reserve.
    pub fn give_up(&mut self, now: Time, unit: Unit) {
        self.change(now, unit.line, |line| {
            line.account.put_back();
            line.demand.recent.forget_one();
        });
    }

    /// Takes in a notice. One that is late, repeated or meant for another run adds nothing.
    pub fn handle_notice(&mut self, now: Time, notice: Notice) {
        if notice.run == self.run && notice.status > RunStatus::Serving {
            self.ended |= notice.status == RunStatus::Ended;
            self.close(now, Refusal::Superseded);
        }
        match self.exchange.hear(now, &notice) {
            Heard::Stale => return,
            Heard::AfterLoss => self.report_again(now, Lost::Notices),
            Heard::Next => {}
        }
        self.exchange.on_logged(now, notice.logged);
        if matches!(notice.pace, Pace::Crowded { .. }) && self.exchange.pacer.is_near() {
            self.pulse.on_crowd(now);
        }
        // The advance comes first, so that a line whose reads it serves can obey a recall.
        notice.advance.into_iter().for_each(|advance| self.take_advance(now, &advance));
        notice.updates.into_iter().for_each(|update| self.take_update(now, update));
    }

    /// Takes in the answer to a check. One that is repeated or was overtaken adds nothing.
    pub fn handle_checked(&mut self, now: Time, answer: Checked) {
        if answer.run == self.run && answer.stopped.is_some() {
            self.exchange.pacer.on_checked(now);
            let gap = Duration::from_micros(answer.gap_us.into());
            if gap >= Pace::COSTLY && self.exchange.pacer.is_near() {
                self.pulse.on_crowd(now);
            }
        }
        for (id, served) in self.checks.on_answer(now, answer) {
            let Some(line) = self.lines.get(&id) else { continue };
            self.add_units(now, line.leaf.cap, id, Via::Check, |account| account.renew(served));
            self.review(now, id);
        }
    }

    /// Returns a check if one should be sent now.
    pub fn poll_check(&mut self, now: Time) -> Option<Check> {
        self.check_at().filter(|at| *at <= now)?;
        let mut totals = Vec::new();
        self.checks.lines.retain(|id| {
            let Some(line) = self.lines.get_mut(id) else { return false };
            totals.extend(line.on_check().map(|served| (*id, served)));
            line.listed
        });
        if !totals.is_empty() {
            self.pulse.on_busy(now);
        }
        let is_in_doubt = self.in_doubt_at().is_some_and(|at| at <= now);
        let (check, is_retry) = self.checks.send(now, totals, is_in_doubt)?;
        self.stats.checks += 1;
        self.stats.checks_retried += u64::from(is_retry);
        Some(check)
    }

    /// The link to the grantors has a new connection, so messages may have been lost. `path` is its
    /// quickest round trip, if that is known.
    pub fn resynchronise(&mut self, now: Time, path: Option<Duration>) {
        self.exchange.pacer.on_new_connection(path);
        self.report_again(now, Lost::Notices);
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

    /// Does what has fallen due, and returns a batch if one should be sent now.
    pub fn poll_batch(&mut self, now: Time) -> Option<Batch> {
        self.run_timers(now);
        if self.checks.begin_to_fail(now) {
            self.checks.lines.clone().into_iter().for_each(|id| self.review(now, id));
        }
        let has_company = self.checks.beat().0 == now;
        let [ready, probe] = self.send_times(has_company).map(|at| at.is_some_and(|at| at <= now));
        if !ready {
            probe.then(|| self.exchange.pacer.on_probe())?;
            self.confirm = true;
        }
        let renounces = self.exchange.pacer.is_silent(now);
        if renounces {
            self.report_again(now, Lost::Batches);
        }
        Some(self.next_batch(now, self.exchange.pacer.most_reports(), renounces))
    }

    /// The batches that settle a closed run under any leader, however late they come. The run
    /// must send no other after them. They charge the operations that are still under way, so
    /// they may be sent only once those can have no further effect.
    pub fn last_batches(&mut self, now: Time) -> Vec<Batch> {
        assert!(self.closed.is_some(), "only a run that serves no more has last totals");
        // A line renounces the grants that it has not heard of only if it holds nothing.
        for Line { account, .. } in self.lines.values_mut() {
            (0..account.taken()).for_each(|_| account.serve());
        }
        self.report_again(now, Lost::Notices);
        let count = self.queue.len().div_ceil(limits::BATCH_LINES).max(1);
        let batches = (0..count).map(|_| self.next_batch(now, limits::BATCH_LINES, true)).collect();
        // A unit that is settled from now on finds no line, and so is not settled twice.
        self.lines.clear();
        self.by_leaf.clear();
        self.fetching.clear();
        batches
    }

    /// Reports the first lines of the queue, `most` at most.
    fn next_batch(&mut self, now: Time, most: usize, renounces: bool) -> Batch {
        let (sequence, path) = (self.exchange.next_sequence(), self.exchange.pacer.path());
        let ids = self.queue.drain(..self.queue.len().min(most));
        let (mut heard_all, renews) = (true, self.checks.are_failing());
        let report = |id| {
            let line = self.lines.get_mut(&id).expect("a queued line is kept");
            line.queued = false;
            heard_all &= !line.is_in_doubt();
            line.report(now, id, sequence, path, renounces, renews)
        };
        let reports: Vec<_> = ids.map(report).collect();
        let confirm = self.confirm || self.closed.is_some();
        if self.queue.is_empty() {
            (self.urgency, self.confirm) = (Urgency::None, false);
        }
        self.stats.batches += 1;
        self.stats.reports += reports.len() as u64;
        self.exchange.pacer.pulses = self.pulse.is_on(now);
        let batch = self.exchange.send(now, reports, confirm, renounces);
        let (checked, gap) = self.checks.beat();
        let answers_wait = batch.pulses && !gap.is_zero() && now < checked + PAUSE;
        Batch {
            delay_us: batch.delay_us.filter(|_| !answers_wait),
            closed: self.closed.is_some(),
            heard_all,
            checks: self.takes_reserves,
            renews,
            ..batch
        }
    }

    /// The next read whose wait is over.
    pub fn poll_woken(&mut self) -> Option<(W, Taken)> {
        self.woken.pop_front()
    }

    /// When to call [`Self::poll_batch`] and [`Self::poll_check`] next. Any other call may bring
    /// that forward.
    pub fn poll_timeout(&self) -> Option<Time> {
        let timer = self.timers.peek().map(|Reverse((at, _))| *at);
        self.send_times(false).into_iter().chain([timer, self.check_at()]).flatten().min()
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

    fn check_at(&self) -> Option<Time> {
        self.checks.send_at(self.in_doubt_at())
    }

    fn in_doubt_at(&self) -> Option<Time> {
        self.exchange.pacer.in_doubt_at().filter(|_| self.takes_reserves && self.waiting > 0)
    }

    /// When a batch is due for what is queued, and when one is due as a probe. While the run pulses,
    /// the first waits until a check may leave, unless it `has_company` in one that has just left.
    fn send_times(&self, has_company: bool) -> [Option<Time>; 2] {
        let pacer = &self.exchange.pacer;
        let expects_reads =
            self.lines.len() > self.fetching.len() && !self.is_deserted && self.closed.is_none();
        let ready = pacer.ready_at(self.urgency).or(pacer.heartbeat_at().filter(|_| expects_reads));
        let (checked, gap) = self.checks.beat();
        let waits = !has_company && self.pulse.is_on(checked);
        let ready = ready.map(|at| if waits { at.max(checked + gap) } else { at });
        let times = [ready, pacer.probe_at(self.waiting > 0)];
        times.map(|at| at.filter(|_| !self.ended))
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
            None if self.lines.len() >= MAX_LINES => {
                return Err(Refusal::Unavailable(format!(
                    "the peer is serving {MAX_LINES} capabilities, its limit; try later"
                )));
            }
            None => {
                self.memory.require_room(leaf.reader)?;
                self.memory.charge(leaf.reader, LINE_BYTES);
                self.next_line += 1;
                self.by_leaf.insert(leaf, self.next_line);
                self.next_line
            }
        };
        Ok((id, self.lines.entry(id).or_insert_with(|| Line::new(leaf))))
    }

    fn take_advance(&mut self, now: Time, advance: &Advance) {
        let kept = self.exchange.keep(advance);
        for part in &advance.lines {
            let mut taken = false;
            let take = |account: &mut Account| taken = kept && account.take_advance(part);
            self.add_units(now, part.cap, part.line, Via::Advance, take);
            self.change(now, part.line, |line| (!taken).then(|| line.on_missed_grant()));
        }
    }

    fn take_update(&mut self, now: Time, mut update: Update) {
        let (cap, id) = (update.cap, update.line);
        self.add_units(now, cap, id, Via::Log, |it| it.credit(&update));
        let Some(line) = self.lines.get_mut(&id).filter(|line| line.leaf.cap == cap) else {
            return;
        };
        let mut no_room = None;
        if let Some(terms) = update.terms.as_ref().filter(|_| line.terms.is_none()) {
            no_room = self.memory.require_room(line.leaf.reader).err();
            match no_room {
                None => self.memory.charge(line.leaf.reader, bytes_of(terms)),
                Some(_) => update.terms = None,
            }
        }
        let refused = line.on_update(now, update, &self.exchange);
        // Its units are of no use without the terms.
        no_room.iter().for_each(|_| line.bar());
        if let Some((refusal, up_to)) = no_room.map(|it| (it, u64::MAX)).or(refused) {
            self.review(now, id);
            self.refuse_waiters(id, &refusal, up_to);
            if refusal == Refusal::Revoked {
                self.remember_revoked(cap);
            }
        }
        self.review(now, id);
    }

    /// Lets `add` raise the account of a line, if that is a line of `cap`.
    fn add_units(
        &mut self,
        now: Time,
        cap: CapId,
        id: LineId,
        via: Via,
        add: impl FnOnce(&mut Account),
    ) {
        let Some(line) = self.lines.get_mut(&id).filter(|line| line.leaf.cap == cap) else {
            return;
        };
        let (before, spendable) = (line.account.totals().granted, line.account.spendable());
        add(&mut line.account);
        // A new line's reads may have had their units already, and wait only for the terms.
        let reads =
            line.account.spendable().min(line.waiters.len() as u64).saturating_sub(spendable);
        if let Some(first) = line.waiters.front().filter(|_| reads > 0) {
            self.stats.on_wait_ended(via, reads, now.saturating_sub(first.since));
        }
        if line.account.totals().granted > before {
            self.stats.refills += 1;
            self.stats.advances += u64::from(via == Via::Advance);
            if self.closed.is_none() && !self.revoked.iter().any(|set| set.contains(&cap)) {
                line.on_units(now);
            }
        }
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
