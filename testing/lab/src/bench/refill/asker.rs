//! One peer's side of the refill protocol, with no reads behind it.
//!
//! The accounts, the conversation, the pace and the work as a merger are the product's own.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use countdown_budget::{Account, Exchange, Heard, Urgency};
use countdown_model::CapId;
use countdown_model::limits::BATCH_LINES;
use countdown_model::refill::{Advance, Batch, Notice, Pace, Report, RunStatus, Update, Verdict};
use countdown_wire::{Group, RefillEvent, RefillLink};
use tokio::task::JoinSet;

use super::plan::{Demand, Figures, Plan};
use crate::bench::Tally;
use crate::bench::runs::{adopt_members, start_run};
use crate::host::clock::Alarm;

/// Units asked for in one refill. A leaf's lines together stay well inside its window.
const UNITS: u64 = 8;
/// How long the last answers may take.
const DRAIN: Duration = Duration::from_secs(10);
/// A crowd takes about this long to return after an outage.
const RUSH: Duration = Duration::from_secs(5);

pub struct Asker {
    link: RefillLink,
    exchange: Exchange,
    started: Instant,
    /// It takes advances if the leader is near. Otherwise it never says so.
    takes_advances: bool,
    /// The batches up to this one are answered, and the most that may not be, if the pacer allows as many.
    answered: u64,
    max_in_flight: u64,
    /// The first `asking` lines ask for refills. The rest hold a unit each until it is revoked.
    lines: Vec<Line>,
    asking: usize,
    idle: VecDeque<usize>,
    /// Lines for the next batch.
    queue: VecDeque<usize>,
    /// How soon that batch should leave, even if it is empty.
    urgency: Urgency,
    /// When the group had a leader again after an outage.
    elected: Arc<OnceLock<Instant>>,
    outcome: Outcome,
    _listener: JoinSet<()>,
}

/// What one or more peers saw.
pub struct Outcome {
    /// For each stage that has begun.
    pub stages: Vec<Figures>,
    /// Of the refills that were due before the [`RUSH`] ended, timed from the election at the earliest.
    pub after_election: Tally,
    /// What the ledger was told has been served.
    pub served: u64,
}

#[derive(Default)]
struct Line {
    cap: CapId,
    account: Account,
    /// The granted total that it last asked for.
    need: u64,
    /// When the refill under way was due.
    due: Option<Instant>,
    /// The batch of its last report.
    reported_in: u64,
    queued: bool,
}

impl Outcome {
    pub fn new() -> Self {
        Self { stages: Vec::new(), after_election: Tally::new(), served: 0 }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.stages.resize_with(other.stages.len(), Figures::new);
        self.stages.iter_mut().zip(&other.stages).for_each(|(own, other)| own.absorb(other));
        self.after_election.absorb(&other.after_election);
        self.served += other.served;
    }
}

impl Asker {
    pub async fn register(
        group: Group,
        caps: Vec<CapId>,
        max_in_flight: u64,
        takes_advances: bool,
    ) -> Result<Self> {
        let (listener, started) = (group.network().listen("127.0.0.1:0").await?, Instant::now());
        let run = start_run(&group, listener.address()).await?;
        Ok(Self {
            link: group.refills(),
            exchange: Exchange::new(run, started.elapsed()),
            started,
            takes_advances,
            answered: 0,
            max_in_flight,
            asking: caps.len(),
            idle: (0..caps.len()).collect(),
            lines: caps.into_iter().map(|cap| Line { cap, ..Line::default() }).collect(),
            queue: VecDeque::new(),
            urgency: Urgency::None,
            elected: Arc::default(),
            outcome: Outcome::new(),
            _listener: JoinSet::from_iter([adopt_members(listener, group)]),
        })
    }

    /// Takes one unit of each of `caps`, to keep until it is revoked.
    pub async fn hold(&mut self, caps: &[CapId]) -> Result<()> {
        for &cap in caps {
            self.lines.push(Line { cap, need: 1, ..Line::default() });
            self.enqueue(self.lines.len() - 1);
        }
        self.until_logged().await
    }

    pub async fn work(
        mut self,
        plan: Arc<Plan>,
        elected: Arc<OnceLock<Instant>>,
    ) -> Result<Outcome> {
        let mut alarm = Alarm::new()?;
        self.elected = elected;
        for (index, stage) in plan.stages.iter().enumerate() {
            let demand = plan.demand(index, &self.outcome.stages);
            self.outcome.stages.push(Figures::new());
            self.meet(demand, stage.span.until, &mut alarm).await?;
        }
        // What comes after the last stage does not count.
        self.outcome.stages.push(Figures::new());
        self.until_logged().await?;
        self.outcome.served = self.lines.iter().map(|line| line.account.totals().served).sum();
        Ok(self.outcome)
    }

    async fn meet(&mut self, demand: Demand, until: Instant, alarm: &mut Alarm) -> Result<()> {
        let (rate, spare) = match demand {
            Demand::Rate(rate) => (Some(rate), 0),
            Demand::Lines(most) => (None, self.asking.saturating_sub(most)),
            Demand::Surge => unreachable!("the plan gives its rate"),
        };
        let gap = |rate: f64| Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / rate);
        let mut next_due = Instant::now() + rate.map_or(Duration::ZERO, gap);
        while let now = Instant::now()
            && now < until
        {
            while self.idle.len() > spare && next_due <= now {
                self.ask(rate.map_or(now, |_| next_due));
                next_due += rate.map_or(Duration::ZERO, gap);
            }
            self.send(false);
            // Refills that fall due while no batch can leave are made up for when one can.
            let is_free = self.idle.len() > spare
                && self.urgency < Urgency::Now
                && self.ready_at(Urgency::Now).is_some();
            tokio::select! {
                biased;
                heard = self.listen(until) => heard?,
                fired = alarm.sleep_until(next_due), if is_free => fired?,
            }
        }
        Ok(())
    }

    /// Returns once every refill has come, and the ledger has every report.
    async fn until_logged(&mut self) -> Result<()> {
        let limit = Instant::now() + DRAIN;
        self.urgency = Urgency::Now;
        loop {
            self.send(true);
            let logged = self.exchange.logged();
            if self.urgency == Urgency::None && self.lines.iter().all(|line| line.is_done(logged)) {
                return Ok(());
            }
            ensure!(Instant::now() < limit, "the group stopped answering refills");
            self.listen(limit).await?;
        }
    }

    /// The earliest time for a batch of this urgency, unless an answer has to come first.
    fn ready_at(&self, urgency: Urgency) -> Option<Instant> {
        let in_flight = self.exchange.next_sequence() - 1 - self.answered;
        let at = self.exchange.pacer.ready_at(urgency).filter(|_| in_flight < self.max_in_flight);
        Some(self.started + at?)
    }

    fn probe_at(&self) -> Option<Instant> {
        Some(self.started + self.exchange.pacer.probe_at(self.idle.len() < self.asking)?)
    }

    /// Spends all of an idle line's units, and asks for more.
    fn ask(&mut self, due: Instant) {
        let index = self.idle.pop_front().expect("there is room");
        let line = &mut self.lines[index];
        while line.account.take() {
            line.account.serve();
        }
        (line.need, line.due) = (line.account.used() + UNITS, Some(due));
        self.enqueue(index);
    }

    fn enqueue(&mut self, index: usize) {
        if !std::mem::replace(&mut self.lines[index].queued, true) {
            self.queue.push_back(index);
        }
        // Revoked units wait for the next refill's batch, unless they fill one.
        if !self.lines[index].is_met() || self.queue.len() >= BATCH_LINES {
            self.urgency = Urgency::Now;
        }
    }

    /// Sends the batches that are due, or one as a probe, whose answer shows whether anything was lost.
    fn send(&mut self, confirm: bool) {
        loop {
            let now = Instant::now();
            let [is_ready, probes] = [self.ready_at(self.urgency), self.probe_at()]
                .map(|at| at.is_some_and(|at| at <= now));
            match (is_ready, probes) {
                (false, false) => return,
                (false, true) => self.exchange.pacer.on_probe(),
                _ => {}
            }
            let sequence = self.exchange.next_sequence();
            let report = |index: usize| {
                let line = &mut self.lines[index];
                (line.queued, line.reported_in) = (false, sequence);
                let (cap, totals, need) = (line.cap, line.account.totals(), line.need);
                Report { cap, line: index as u64, totals, need, want: need, ..Report::default() }
            };
            let reports = self.queue.drain(..self.queue.len().min(BATCH_LINES)).map(report);
            let confirm = confirm || !is_ready;
            let batch = self.exchange.send(now - self.started, reports.collect(), confirm, false);
            self.link.send(Batch { near: batch.near && self.takes_advances, ..batch });
            if self.queue.is_empty() {
                self.urgency = Urgency::None;
            }
        }
    }

    /// Takes in all that has arrived. It waits for the first until `limit`, or until a batch is due.
    /// Cancel-safe.
    async fn listen(&mut self, limit: Instant) -> Result<()> {
        let due = [self.ready_at(self.urgency), self.probe_at()];
        let wake = due.into_iter().flatten().fold(limit, Instant::min);
        let mut event = tokio::time::timeout_at(wake.into(), self.link.next()).await.ok();
        while let Some(heard) = event {
            match heard {
                RefillEvent::Notice(notice) => self.hear(&notice)?,
                RefillEvent::Checked(_) => unreachable!("it sends no check"),
                RefillEvent::Expect(..) => unreachable!("it is no on-demand mirror"),
                RefillEvent::Moved => {
                    self.count(|figures| figures.moves += 1);
                    self.exchange.pacer.on_new_connection(self.link.path());
                    self.report_again();
                }
            }
            event = self.link.try_next();
        }
        Ok(())
    }

    fn hear(&mut self, notice: &Notice) -> Result<()> {
        ensure!(notice.status == RunStatus::Serving, "a peer's run is {:?}", notice.status);
        let now = Instant::now();
        match self.exchange.hear(now - self.started, notice) {
            Heard::Stale => return Ok(()),
            Heard::AfterLoss => self.report_again(),
            Heard::Next => {}
        }
        self.exchange.on_logged(now - self.started, notice.logged);
        if let Some(answered) = notice.answers {
            self.answered = self.answered.max(answered);
            self.count(|figures| {
                figures.batches += 1;
                figures.merged += u64::from(notice.pace == Pace::Merged);
            });
        }
        notice.advance.iter().for_each(|advance| self.take_advance(now, advance));
        notice.updates.iter().try_for_each(|update| self.take_update(now, update))
    }

    /// Reports every line whose last report, or the answer to it, may have been lost. A batch leaves
    /// in any case, since a new leader waits for the run's claims.
    fn report_again(&mut self) {
        for index in 0..self.lines.len() {
            let line = &self.lines[index];
            let may_be_revoked = index >= self.asking && line.account.free() > 0;
            if !line.is_done(self.exchange.logged()) || may_be_revoked {
                self.enqueue(index);
            }
        }
        (self.answered, self.urgency) = (self.exchange.next_sequence() - 1, Urgency::Now);
    }

    fn take_advance(&mut self, now: Instant, advance: &Advance) {
        let kept = self.exchange.keep(advance);
        for part in &advance.lines {
            let index = part.line as usize;
            if kept && self.lines[index].account.take_advance(part) {
                let is_done = self.finish(now, index);
                self.count(|figures| figures.advances += u64::from(is_done));
            } else {
                // The leader answers a report that lacks a grant with the committed total.
                self.enqueue(index);
            }
        }
    }

    fn take_update(&mut self, now: Instant, update: &Update) -> Result<()> {
        let index = update.line as usize;
        let account = &mut self.lines[index].account;
        account.credit(update);
        match update.verdict {
            Verdict::Revoked if index >= self.asking && account.free() > 0 => {
                account.give_back();
                self.enqueue(index);
            }
            Verdict::Revoked if index >= self.asking => {}
            Verdict::Parked if account.free() == 0 => self.count(|figures| figures.empty += 1),
            Verdict::Open | Verdict::Parked | Verdict::Recall => {}
            verdict => bail!("a refill was refused: {verdict:?}"),
        }
        self.finish(now, index);
        Ok(())
    }

    /// Ends a line's refill if its units have come. Returns whether they have.
    fn finish(&mut self, now: Instant, index: usize) -> bool {
        let line = &mut self.lines[index];
        let is_met = line.is_met();
        let Some(due) = line.due.take_if(|_| is_met) else { return false };
        self.idle.push_back(index);
        if let Some(&elected) = self.elected.get().filter(|elected| due < **elected + RUSH) {
            self.outcome.after_election.record(now - due.max(elected));
        }
        self.count(|figures| figures.waits.record(now - due));
        true
    }

    /// Changes the figures of the present stage, if the first has begun.
    fn count(&mut self, change: impl FnOnce(&mut Figures)) {
        self.outcome.stages.last_mut().map(change);
    }
}

impl Line {
    fn is_met(&self) -> bool {
        self.account.totals().granted >= self.need
    }

    /// Whether it has its units, and its last report is among the `logged` batches.
    fn is_done(&self, logged: u64) -> bool {
        self.is_met() && self.reported_in <= logged
    }
}
