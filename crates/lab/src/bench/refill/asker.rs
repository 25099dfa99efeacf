//! One peer's side of the refill protocol, with no reads behind it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use countdown_model::command::{Command, Done, RunLocation};
use countdown_model::limits::BATCH_LINES;
use countdown_model::refill::{Batch, Epoch, LineTotals, Notice, Report, Update, Verdict};
use countdown_model::{CapId, Hash, RunId};
use countdown_wire::{Group, RefillEvent, RefillLink};

use crate::bench::{Span, Tally};
use crate::host::clock::Alarm;

/// Units asked for in one refill. A leaf's lines together stay well inside its window.
const UNITS: u64 = 8;
/// How long the last answers may take.
const DRAIN: Duration = Duration::from_secs(10);
/// The id of every line that only holds a unit until its capability is revoked.
const HELD: u64 = 1 << 20;

pub struct Asker {
    link: RefillLink,
    run: RunId,
    epoch: Epoch,
    sequence: u64,
    /// Batches that are not yet logged.
    unanswered: usize,
    most_unanswered: usize,
    lines: Vec<Line>,
    idle: VecDeque<usize>,
    /// Revoked units, which go back with the next batch.
    giving_back: Vec<Report>,
    pub outcome: Outcome,
}

/// What one or more peers saw.
pub struct Outcome {
    pub waits: Tally,
    /// Batches answered inside the span.
    pub batches: u64,
    /// Answers that granted nothing.
    pub empty: u64,
    /// New connections inside the span.
    pub moves: u64,
    /// What the ledger was told has been served.
    pub served: u64,
}

struct Line {
    cap: CapId,
    granted: u64,
    /// What the ledger was last told has been served.
    served: u64,
    /// When the refill under way was due.
    due: Option<Instant>,
}

impl Outcome {
    pub fn new() -> Self {
        Self { waits: Tally::new(), batches: 0, empty: 0, moves: 0, served: 0 }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.waits.absorb(&other.waits);
        self.batches += other.batches;
        self.empty += other.empty;
        self.moves += other.moves;
        self.served += other.served;
    }
}

impl Asker {
    pub async fn register(group: Group, caps: Vec<CapId>, most_unanswered: usize) -> Result<Self> {
        let run = start_run(&group).await?;
        let line = |cap| Line { cap, granted: 0, served: 0, due: None };
        Ok(Self {
            link: group.refills(),
            run,
            epoch: 0,
            sequence: 0,
            unanswered: 0,
            most_unanswered,
            idle: (0..caps.len()).collect(),
            lines: caps.into_iter().map(line).collect(),
            giving_back: Vec::new(),
            outcome: Outcome::new(),
        })
    }

    /// Takes one unit of each of `caps`, to keep until it is revoked.
    pub async fn hold(&mut self, caps: &[CapId]) {
        for caps in caps.chunks(BATCH_LINES) {
            loop {
                self.send_reports(caps.iter().map(|cap| held(*cap, 0)).collect());
                if self.is_logged().await {
                    break;
                }
            }
        }
        self.unanswered = 0;
    }

    /// Waits for the last batch to be logged, or else to be lost.
    async fn is_logged(&mut self) -> bool {
        while let RefillEvent::Notice(notice) = self.link.next().await {
            if notice.epoch > self.epoch || notice.logged == self.sequence {
                return std::mem::replace(&mut self.epoch, notice.epoch) == notice.epoch;
            }
        }
        false
    }

    /// With a `mean_gap`, refills fall due as a Poisson stream and are timed from then, however
    /// long they wait for a free line. Without, each line asks again as soon as it is answered.
    pub async fn work(mut self, span: Span, mean_gap: Option<Duration>) -> Result<Outcome> {
        let gap = |mean: Duration| mean.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        let (mut alarm, mut next_due) = (Alarm::new()?, Instant::now());
        next_due += mean_gap.map_or(Duration::ZERO, gap);
        loop {
            let now = Instant::now();
            let over = now >= span.until;
            if over && self.idle.len() == self.lines.len() {
                self.outcome.served = self.lines.iter().map(|line| line.served).sum();
                return Ok(self.outcome);
            }
            ensure!(now < span.until + DRAIN, "the group stopped answering refills");
            let mut fresh = Vec::new();
            while !over && self.has_room() && next_due <= now && fresh.len() < BATCH_LINES {
                let index = self.idle.pop_front().expect("there is room");
                let line = &mut self.lines[index];
                (line.served, line.due) = (line.granted, Some(mean_gap.map_or(now, |_| next_due)));
                next_due += mean_gap.map_or(Duration::ZERO, gap);
                fresh.push(index);
            }
            self.send(&fresh);
            let wake = if over || !self.has_room() { span.until + DRAIN } else { next_due };
            let mut event = tokio::select! {
                biased;
                event = self.link.next() => Some(event),
                fired = alarm.sleep_until(if over { wake } else { wake.min(span.until) }),
                    if mean_gap.is_some() || over => fired.map(|()| None)?,
                () = tokio::time::sleep_until(span.until.into()), if !over => None,
            };
            while let Some(heard) = event {
                self.hear(heard, span)?;
                event = self.link.try_next();
            }
        }
    }

    fn has_room(&self) -> bool {
        self.unanswered < self.most_unanswered && !self.idle.is_empty()
    }

    fn send(&mut self, lines: &[usize]) {
        if lines.is_empty() {
            return;
        }
        let report = |&index: &usize| {
            let Line { cap, served, .. } = self.lines[index];
            let (line, need) = (index as u64, served + UNITS);
            let totals = LineTotals { granted: served, served, returned: 0 };
            Report { cap, line, totals, need, want: need, reader: None }
        };
        let mut reports: Vec<_> = lines.iter().map(report).collect();
        let kept = self.giving_back.len().saturating_sub(BATCH_LINES - reports.len());
        reports.extend(self.giving_back.drain(kept..));
        self.send_reports(reports);
    }

    fn send_reports(&mut self, reports: Vec<Report>) {
        self.sequence += 1;
        self.unanswered += 1;
        let Self { run, epoch, sequence, .. } = *self;
        self.link.send(Batch { run, epoch, sequence, confirm: true, reports, ..Batch::default() });
    }

    fn hear(&mut self, event: RefillEvent, span: Span) -> Result<()> {
        match event {
            RefillEvent::Notice(notice) if notice.epoch > self.epoch => self.epoch = notice.epoch,
            RefillEvent::Notice(notice) => return self.credit(&notice, span),
            RefillEvent::Moved => self.outcome.moves += u64::from(span.contains(Instant::now())),
        }
        self.unanswered = 0;
        let waiting = (0..self.lines.len()).filter(|&at| self.lines[at].due.is_some());
        waiting.collect::<Vec<_>>().chunks(BATCH_LINES).for_each(|lines| self.send(lines));
        Ok(())
    }

    fn credit(&mut self, notice: &Notice, span: Span) -> Result<()> {
        let now = Instant::now();
        self.unanswered = self.unanswered.min((self.sequence - notice.logged) as usize);
        self.outcome.batches += u64::from(notice.answers.is_some() && span.contains(now));
        for update in &notice.updates {
            if let Update { line: HELD, cap, verdict, .. } = *update {
                let pushed = verdict == Verdict::Revoked && update.granted > 0;
                self.giving_back.extend(pushed.then(|| held(cap, 1)));
                continue;
            }
            let (index, verdict) = (update.line as usize, update.verdict);
            let open = matches!(verdict, Verdict::Open | Verdict::Parked | Verdict::Recall);
            ensure!(open, "a refill was refused: {verdict:?}");
            let line = &mut self.lines[index];
            line.granted = line.granted.max(update.granted);
            if line.granted == line.served {
                self.outcome.empty += 1;
            } else if let Some(due) = line.due.take() {
                self.idle.push_back(index);
                if span.contains(now) {
                    self.outcome.waits.record(now - due);
                }
            }
        }
        Ok(())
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

fn held(cap: CapId, returned: u64) -> Report {
    let totals = LineTotals { granted: returned, served: 0, returned };
    Report { cap, line: HELD, totals, need: 1, want: 1, reader: None }
}
