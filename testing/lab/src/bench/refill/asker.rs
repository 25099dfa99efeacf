//! One peer's side of the refill protocol, with no reads behind it.
//!
//! The accounts and the conversation are the product's own. Only the demand and the pace are not.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use countdown_budget::{Account, Exchange, Heard};
use countdown_model::command::{Command, Done, RunLocation};
use countdown_model::limits::BATCH_LINES;
use countdown_model::refill::{Advance, Batch, Notice, Report, RunStatus, Update, Verdict};
use countdown_model::{CapId, Hash, RunId};
use countdown_wire::{Group, RefillEvent, RefillLink};

use crate::bench::{Span, Tally};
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
    /// It takes advances, and a batch is in flight until it is answered. Otherwise until it is logged.
    near: bool,
    /// The batches up to this one are no longer in flight.
    landed: u64,
    max_in_flight: u64,
    /// The first `asking` lines ask for refills. The rest hold a unit each until it is revoked.
    lines: Vec<Line>,
    asking: usize,
    idle: VecDeque<usize>,
    /// Lines for the next batch.
    queue: VecDeque<usize>,
    /// That batch must leave now, even if it is empty.
    urgent: bool,
    /// When refills count.
    span: Option<Span>,
    /// When the group had a leader again after an outage.
    elected: Arc<OnceLock<Instant>>,
    outcome: Outcome,
}

/// What one or more peers saw.
pub struct Outcome {
    pub waits: Tally,
    /// Of the refills that were due before the [`RUSH`] ended, timed from the election at the earliest.
    pub after_election: Tally,
    /// Those of the refills that advances met in full.
    pub advances: u64,
    /// Batches answered inside the span.
    pub batches: u64,
    /// Answers that granted nothing.
    pub empty: u64,
    /// New connections inside the span.
    pub moves: u64,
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
        let (waits, after_election) = (Tally::new(), Tally::new());
        Self { waits, after_election, advances: 0, batches: 0, empty: 0, moves: 0, served: 0 }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.waits.absorb(&other.waits);
        self.after_election.absorb(&other.after_election);
        self.advances += other.advances;
        self.batches += other.batches;
        self.empty += other.empty;
        self.moves += other.moves;
        self.served += other.served;
    }
}

impl Asker {
    pub async fn register(
        group: Group,
        caps: Vec<CapId>,
        max_in_flight: u64,
        near: bool,
    ) -> Result<Self> {
        let started = Instant::now();
        let run = start_run(&group).await?;
        Ok(Self {
            link: group.refills(),
            exchange: Exchange::new(run, started.elapsed()),
            started,
            near,
            landed: 0,
            max_in_flight,
            asking: caps.len(),
            idle: (0..caps.len()).collect(),
            lines: caps.into_iter().map(|cap| Line { cap, ..Line::default() }).collect(),
            queue: VecDeque::new(),
            urgent: false,
            span: None,
            elected: Arc::default(),
            outcome: Outcome::new(),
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

    /// With a `mean_gap`, refills fall due as a Poisson stream and are timed from then, however
    /// long they wait for a free line. Without, each line asks again as soon as it is answered.
    pub async fn work(
        mut self,
        span: Span,
        mean_gap: Option<Duration>,
        elected: Arc<OnceLock<Instant>>,
    ) -> Result<Outcome> {
        let gap = |mean: Duration| mean.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        let (mut alarm, mut next_due) = (Alarm::new()?, Instant::now());
        next_due += mean_gap.map_or(Duration::ZERO, gap);
        (self.span, self.elected) = (Some(span), elected);
        while let now = Instant::now()
            && now < span.until
        {
            while self.has_room() && next_due <= now && self.queue.len() < BATCH_LINES {
                self.ask(mean_gap.map_or(now, |_| next_due));
                next_due += mean_gap.map_or(Duration::ZERO, gap);
            }
            self.send(!self.near);
            let has_room = self.has_room();
            tokio::select! {
                biased;
                heard = self.listen(span.until) => heard?,
                fired = alarm.sleep_until(next_due), if has_room => fired?,
            }
        }
        self.until_logged().await?;
        self.outcome.served = self.lines.iter().map(|line| line.account.totals().served).sum();
        Ok(self.outcome)
    }

    /// Returns once every refill has come, and the ledger has every report.
    async fn until_logged(&mut self) -> Result<()> {
        let limit = Instant::now() + DRAIN;
        self.urgent = true;
        loop {
            self.send(true);
            let logged = self.exchange.logged();
            if self.lines.iter().all(|line| line.is_done(logged)) {
                return Ok(());
            }
            ensure!(Instant::now() < limit, "the group stopped answering refills");
            self.listen(limit).await?;
        }
    }

    fn has_room(&self) -> bool {
        let in_flight = self.exchange.next_sequence() - 1 - self.landed;
        in_flight < self.max_in_flight && !self.idle.is_empty()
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
        self.urgent |= !self.lines[index].is_met() || self.queue.len() >= BATCH_LINES;
    }

    fn send(&mut self, confirm: bool) {
        while self.urgent {
            let sequence = self.exchange.next_sequence();
            let report = |index: usize| {
                let line = &mut self.lines[index];
                (line.queued, line.reported_in) = (false, sequence);
                let (cap, totals, need) = (line.cap, line.account.totals(), line.need);
                Report { cap, line: index as u64, totals, need, want: need, reader: None }
            };
            let reports = self.queue.drain(..self.queue.len().min(BATCH_LINES)).map(report);
            let batch =
                self.exchange.send(self.started.elapsed(), reports.collect(), confirm, false);
            self.link.send(Batch { near: self.near, ..batch });
            self.urgent = !self.queue.is_empty();
        }
    }

    /// Takes in all that has arrived, waiting up to `limit` for the first. Cancel-safe.
    async fn listen(&mut self, limit: Instant) -> Result<()> {
        let probe = self.exchange.pacer.probe_at(self.idle.len() < self.asking);
        let wake = probe.map_or(limit, |at| limit.min(self.started + at));
        let mut event = tokio::time::timeout_at(wake.into(), self.link.next()).await.ok();
        if event.is_none() && wake < limit {
            // The answer to one more batch shows whether anything was lost.
            self.exchange.pacer.on_probe();
            self.urgent = true;
        }
        while let Some(heard) = event {
            match heard {
                RefillEvent::Notice(notice) => self.hear(&notice)?,
                RefillEvent::Moved => {
                    self.outcome.moves += u64::from(self.counts(Instant::now()));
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
            Heard::AfterGap => self.report_again(),
            Heard::Next => {}
        }
        self.exchange.on_logged(now - self.started, notice.logged);
        let answered = notice.answers.filter(|_| self.near).unwrap_or(0);
        self.landed = self.landed.max(notice.logged).max(answered);
        self.outcome.batches += u64::from(notice.answers.is_some() && self.counts(now));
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
        (self.landed, self.urgent) = (self.exchange.next_sequence() - 1, true);
    }

    fn take_advance(&mut self, now: Instant, advance: &Advance) {
        let kept = self.exchange.keep(advance);
        for part in &advance.lines {
            let index = part.line as usize;
            if kept && self.lines[index].account.take_advance(part) {
                self.outcome.advances += u64::from(self.finish(now, index));
            } else {
                // The leader answers a report that lacks a grant with the committed total.
                self.enqueue(index);
            }
        }
    }

    fn take_update(&mut self, now: Instant, update: &Update) -> Result<()> {
        let index = update.line as usize;
        let account = &mut self.lines[index].account;
        account.credit(update.granted);
        match update.verdict {
            Verdict::Revoked if index >= self.asking && account.free() > 0 => {
                account.give_back();
                self.enqueue(index);
            }
            Verdict::Revoked if index >= self.asking => {}
            Verdict::Parked => self.outcome.empty += u64::from(account.free() == 0),
            Verdict::Open | Verdict::Recall => {}
            verdict => bail!("a refill was refused: {verdict:?}"),
        }
        self.finish(now, index);
        Ok(())
    }

    /// Ends a line's refill if its units have come. Returns whether that refill counts.
    fn finish(&mut self, now: Instant, index: usize) -> bool {
        let line = &mut self.lines[index];
        let is_met = line.is_met();
        let Some(due) = line.due.take_if(|_| is_met) else { return false };
        self.idle.push_back(index);
        if let Some(&elected) = self.elected.get().filter(|elected| due < **elected + RUSH) {
            self.outcome.after_election.record(now - due.max(elected));
        }
        self.counts(now).then(|| self.outcome.waits.record(now - due)).is_some()
    }

    fn counts(&self, now: Instant) -> bool {
        self.span.is_some_and(|span| span.contains(now))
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

/// Registers the device as a serving peer.
pub async fn start_run(group: &Group) -> Result<RunId> {
    let here = Hash(group.network().device().0);
    let location = RunLocation { machine: here, boot: here, lock: here };
    // Nothing reads from these peers, so nothing dials the address.
    let start = Command::StartRun { previous: None, location, address: "127.0.0.1:0".into() };
    match group.command(start).await? {
        Done::Started(run) => Ok(run),
        _ => bail!("the group gave the wrong kind of answer"),
    }
}
