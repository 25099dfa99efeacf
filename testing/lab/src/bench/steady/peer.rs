//! One peer's budget and link, with reads that end as soon as they have their unit.

use std::time::Instant;

use anyhow::Result;
use countdown_budget::{Budget, BudgetStats, Taken};
use countdown_wire::{Group, RefillEvent, RefillLink};
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use super::jobs::Jobs;
use crate::bench::runs::{adopt_members, start_run};
use crate::bench::{Span, Tally};

pub struct Peer {
    link: RefillLink,
    /// A read that waits is known by when it arrived.
    budget: Budget<Instant>,
    started: Instant,
    figures: Figures,
    _listener: JoinSet<()>,
}

/// What one or more peers saw.
pub struct Figures {
    waits: Tally,
    pub refused: u64,
    /// In the order of [`counts`].
    counts: [u64; 7],
}

fn counts(it: &BudgetStats) -> [u64; 7] {
    [
        it.waited,
        it.waited_for_check,
        it.refills,
        it.reports,
        it.batches,
        it.checks,
        it.checks_retried,
    ]
}

impl Peer {
    pub async fn register(group: Group, is_logged: bool) -> Result<Self> {
        let (listener, started) = (group.network().listen("127.0.0.1:0").await?, Instant::now());
        let budget = Budget::new(start_run(&group, listener.address()).await?, started.elapsed());
        Ok(Self {
            link: group.refills(),
            budget: if is_logged { budget } else { budget.with_reserves() },
            started,
            figures: Figures::new(),
            _listener: JoinSet::from_iter([adopt_members(listener, group)]),
        })
    }

    pub async fn work(mut self, mut jobs: Jobs, span: Span) -> Result<Figures> {
        self.budget.resynchronise(self.started.elapsed(), self.link.path());
        self.serve(&mut jobs, span.from).await;
        self.figures = Figures::new();
        let before = counts(self.budget.stats());
        self.serve(&mut jobs, span.until).await;
        let after = counts(self.budget.stats());
        Ok(Figures { counts: std::array::from_fn(|it| after[it] - before[it]), ..self.figures })
    }

    async fn serve(&mut self, jobs: &mut Jobs, until: Instant) {
        let mut event = None;
        while let now = Instant::now()
            && (now < until || event.is_some())
        {
            self.turn(now, event, jobs);
            let due = [jobs.next_due(), self.budget.poll_timeout().map(|at| self.started + at)];
            let wake = due.into_iter().flatten().fold(until, Instant::min);
            event = timeout_at(wake.into(), self.link.next()).await.ok();
        }
    }

    fn turn(&mut self, now: Instant, mut first: Option<RefillEvent>, jobs: &mut Jobs) {
        let time = now - self.started;
        while let Some(event) = first.take().or_else(|| self.link.try_next()) {
            match event {
                RefillEvent::Notice(notice) => self.budget.handle_notice(time, notice),
                RefillEvent::Checked(answer) => self.budget.handle_checked(time, answer),
                RefillEvent::Expect(..) => unreachable!("it is no on-demand mirror"),
                RefillEvent::Moved => self.budget.resynchronise(time, self.link.path()),
            }
        }
        self.finish_woken(now);
        while let Some((leaf, reads)) = jobs.take_burst(now) {
            for _ in 0..reads {
                if let Some(taken) = self.budget.take(time, leaf, || now) {
                    self.finish(now, now, taken);
                }
            }
            self.budget.set_depots(time, leaf, jobs.depots);
        }
        if let Some(check) = self.budget.poll_check(time) {
            self.link.check(check);
        }
        while let Some(batch) = self.budget.poll_batch(time) {
            self.link.send(batch);
        }
        self.finish_woken(now);
    }

    fn finish_woken(&mut self, now: Instant) {
        while let Some((arrived, taken)) = self.budget.poll_woken() {
            self.finish(now, arrived, taken);
        }
    }

    fn finish(&mut self, now: Instant, arrived: Instant, taken: Taken) {
        self.figures.waits.record(now - arrived);
        match taken {
            Ok(unit) => self.budget.spend(now - self.started, unit),
            Err(_) => self.figures.refused += 1,
        }
    }
}

impl Figures {
    pub fn new() -> Self {
        Self { waits: Tally::new(), refused: 0, counts: [0; _] }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.waits.absorb(&other.waits);
        self.refused += other.refused;
        self.counts.iter_mut().zip(other.counts).for_each(|(own, other)| *own += other);
    }

    pub fn print(&self, span: Span) {
        let [waited, for_check, refills, reports, batches, checks, retried] =
            self.counts.map(|count| count as f64 / span.seconds());
        let reads = self.waits.count() as f64 / span.seconds();
        let [waited, for_check, refills] =
            [waited, for_check, refills].map(|it| 100.0 * it / reads);
        println!(
            "per_s: checks={checks:.0} retried={retried:.0} batches={batches:.0} \
             reports={reports:.0}; logged refills_per_100_reads={refills:.2}"
        );
        let waits = self.waits.percentiles();
        println!("{reads:.0} reads/s {waits} waited_percent={waited:.2} for_check={for_check:.2}");
    }
}
