//! When batches and checks leave, and what they hold.

use std::cmp::Reverse;

use countdown_model::check::Check;
use countdown_model::limits;
use countdown_model::refill::Batch;

use super::Budget;
use crate::Time;
use crate::line::{Line, Lost};
use crate::pacer::Urgency;
use crate::stock::PAUSE;

impl<W> Budget<W> {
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

    /// When to call [`Self::poll_batch`] and [`Self::poll_check`] next. Any other call may bring
    /// that forward.
    pub fn poll_timeout(&self) -> Option<Time> {
        let timer = self.timers.peek().map(|Reverse((at, _))| *at);
        self.send_times(false).into_iter().chain([timer, self.check_at()]).flatten().min()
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
}
