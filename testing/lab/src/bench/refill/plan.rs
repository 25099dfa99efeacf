//! The stages of one run of the benchmark, and what is counted in each.

use std::time::{Duration, Instant};

use crate::bench::{Span, Tally};

const WARM_UP: Duration = Duration::from_secs(1);
const SURGE: Duration = Duration::from_secs(10);
/// How long the group has to recover.
const CALM: Duration = Duration::from_secs(2);
/// A surge offers this many times the peak.
const OVERLOAD: f64 = 3.0;
/// The refills in flight while the peak is measured, which is all the lines of 5,000 leaves.
const PEAK_IN_FLIGHT: usize = 20_000;

/// The places of the stages that a surge reports on.
const BEFORE: usize = 1;
const PEAK: usize = 3;
const DURING: usize = 5;
const AFTER: usize = 7;

/// Stages that follow each other without a pause.
pub struct Plan {
    pub stages: Vec<Stage>,
    /// The one whose figures are printed last, and in which the trials take place.
    pub main: usize,
}

#[derive(Clone, Copy)]
pub struct Stage {
    pub span: Span,
    pub demand: Demand,
}

/// What one peer asks for. What it could not send by the end of the stage is dropped.
#[derive(Clone, Copy, PartialEq)]
pub enum Demand {
    /// So many refills a second fall due as a Poisson stream. Each is timed from then, however long
    /// it waits for a free line.
    Rate(f64),
    /// Up to so many lines ask again as soon as they are answered.
    Lines(usize),
    /// A rate of several times what the peer got at the peak.
    Surge,
}

/// What one or more peers saw in one stage.
pub struct Figures {
    pub waits: Tally,
    /// Those of the refills that advances met in full.
    pub advances: u64,
    /// Batches that were answered, and those of them that went through a merger.
    pub batches: u64,
    pub merged: u64,
    /// Answers that granted nothing.
    pub empty: u64,
    /// New connections.
    pub moves: u64,
}

impl Plan {
    /// One stage of `length`, after a warm-up.
    pub fn steady(demand: Demand, length: Duration) -> Self {
        Self::of(&[(demand, WARM_UP), (demand, length)], 1)
    }

    /// Measures the `usual` demand, the peak, a surge, and the usual demand again.
    pub fn surge(usual: Demand, length: Duration, peers: usize) -> Self {
        let (peak, calm) = (Demand::Lines(PEAK_IN_FLIGHT / peers), (usual, CALM));
        let before = [(usual, CALM), (usual, length), (peak, WARM_UP), (peak, length)];
        let rest = [calm, (Demand::Surge, SURGE), calm, (usual, length)];
        Self::of(&[before, rest].concat(), DURING)
    }

    pub fn span(&self) -> Span {
        self.stages[self.main].span
    }

    /// From the end of the first warm-up to the end.
    pub fn watched(&self) -> Span {
        Span { from: self.stages[1].span.from, ..self.stages[self.stages.len() - 1].span }
    }

    /// The demand of a stage, for a peer that has seen `figures` so far.
    pub fn demand(&self, stage: usize, figures: &[Figures]) -> Demand {
        match self.stages[stage].demand {
            Demand::Surge => Demand::Rate(OVERLOAD * self.rate(PEAK, figures).max(1.0)),
            demand => demand,
        }
    }

    /// Refills a second in one stage.
    pub fn rate(&self, stage: usize, figures: &[Figures]) -> f64 {
        figures[stage].waits.count() as f64 / self.stages[stage].span.seconds()
    }

    /// Prints how the surge compares with the other stages, if there was one.
    pub fn print_surge(&self, figures: &[Figures]) {
        if self.main != DURING {
            return;
        }
        for (name, stage) in [("before", BEFORE), ("peak", PEAK), ("after", AFTER)] {
            let (rate, waits) = (self.rate(stage, figures), figures[stage].waits.percentiles());
            let merged = figures[stage].merged_percent();
            println!("{name}: {rate:.0} refills/s {waits} merged_percent={merged}");
        }
        let (peak, during) = (self.rate(PEAK, figures), self.rate(DURING, figures));
        let (offered, percent) = (OVERLOAD * peak, 100.0 * during / peak);
        println!("surge: offered_per_s={offered:.0} percent_of_peak={percent:.0}");
    }

    fn of(stages: &[(Demand, Duration)], main: usize) -> Self {
        let mut until = Instant::now();
        let stage = |&(demand, length): &(Demand, Duration)| {
            let from = until;
            until += length;
            Stage { span: Span { from, until }, demand }
        };
        Self { stages: stages.iter().map(stage).collect(), main }
    }
}

impl Figures {
    pub fn new() -> Self {
        Self { waits: Tally::new(), advances: 0, batches: 0, merged: 0, empty: 0, moves: 0 }
    }

    pub fn merged_percent(&self) -> u64 {
        100 * self.merged / self.batches.max(1)
    }

    pub fn absorb(&mut self, other: &Self) {
        self.waits.absorb(&other.waits);
        self.advances += other.advances;
        self.batches += other.batches;
        self.merged += other.merged;
        self.empty += other.empty;
        self.moves += other.moves;
    }
}
