//! How many of a leaf's reads a peer gets at once, and the order in which the rest leave.
//!
//! A request that waits in a peer's queue is served no sooner than one that waits here, where it can
//! still be moved, passed or refused for free. So a leaf keeps open only what the peer serves in a short
//! time, or a window's worth if that is more. In a crowd it also keeps to the pace that the peer names.
//! `journal/pacing-a-crowd.md` has the designs and their figures.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use countdown_model::limits::READS_IN_FLIGHT;

use crate::read::ReadId;
use crate::timing::{CROWDED, MAX_BACKLOG, MAX_QUEUED, MAX_STALL, PEER_QUEUE, PING_AFTER, TICK};

/// The requests that a leaf may have open however slow its replies are, as its path may be at fault.
pub const OPEN_READS: usize = 64;

/// So many reads may leave together, whatever the pace. A packet can cost a peer more than a read.
const BATCH: u8 = 4;

/// What a peer has told a leaf of its crowd, and the spacing of short reads that follows.
#[derive(Default)]
pub struct Pacer {
    /// The time between reads at a fair share, if the peer's last word was of a crowd.
    pub pace: Option<Duration>,
    /// When it last said that it has none.
    pub cleared_at: Option<Instant>,
    /// The reads that the leaf had earned when it last sent one, and that time. A batch may overdraw.
    earned: (f64, Option<Instant>),
    /// How many more may join the batch that has had no reply yet.
    batch: u8,
    /// The peer's lag at this leaf's last reply. With a shared one, all of a process's leaves would send at once.
    lag: Duration,
}

/// One leaf's short reads at one peer, or its long ones. The two never wait for each other.
#[derive(Default)]
pub struct Gate {
    pub open: usize,
    pub open_bytes: u64,
    /// The replies in the last span of [`CROWDED`], and in the one that began then.
    served: ([u32; 2], Option<Instant>),
    /// The reads that wait unsent, by their manner.
    pub prompt: BTreeSet<ReadId>,
    pub patient: BTreeSet<ReadId>,
    pub is_patients_turn: bool,
}

/// Tells overload from a long list of work. A caller that waits for answers before it asks for more
/// has a backlog of constant length. Only one that does not wait has a backlog that keeps growing.
#[derive(Default)]
pub struct Growth {
    /// The prompt reads that have not ended.
    pub reads: usize,
    most_reads: usize,
    /// When the present run of new highs began, and its latest.
    run: Option<(Instant, Instant)>,
    /// The reads that have been served since it began.
    pub served: u32,
    /// The longest run since the backlog last cleared.
    longest: Duration,
    /// One has lasted for [`MAX_BACKLOG`], with more reads than are served in that time.
    pub is_overloaded: bool,
}

impl Pacer {
    /// The requests that the leaf may have open at each of its `depots`, however few are served. That
    /// falls as soon as answers `lag`, since the peer's word must come through the same queue.
    pub fn least_open(&self, lag: Duration, depots: u8, now: Instant) -> usize {
        let ample = OPEN_READS / usize::from(depots);
        if self.cleared_at.is_some_and(|at| now < at + MAX_STALL) {
            return ample;
        }
        let by_lag = ample as f64 * PING_AFTER.div_duration_f64(lag).powi(2);
        let share = self.pace.map_or(0.0, |pace| PEER_QUEUE.div_duration_f64(pace));
        (by_lag.max(share) as usize).clamp(2, ample)
    }

    pub fn on_served(&mut self, lag: Duration) {
        (self.lag, self.batch) = (lag, 0);
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.batch > 0 || self.earned_by(now) >= 0.0
    }

    /// Whether the peer has room even for a read that is late anyway.
    pub fn has_spare(&self, now: Instant) -> bool {
        self.pace
            .zip(self.earned.1)
            .is_none_or(|(pace, at)| now >= at + spacing(pace, 4 * self.lag, 16.0))
    }

    pub fn on_sent(&mut self, now: Instant) {
        let earned = self.earned_by(now);
        self.batch = if earned >= 0.0 { BATCH } else { self.batch }.saturating_sub(1);
        self.earned = (earned - 1.0, Some(now));
    }

    fn earned_by(&self, now: Instant) -> f64 {
        let (Some(pace), (earned, Some(at))) = (self.pace, self.earned) else { return 0.0 };
        let since = (now - at).div_duration_f64(spacing(pace, self.lag, 2.0));
        CROWDED.div_duration_f64(pace).min(earned.max(-f64::from(BATCH)) + since)
    }
}

/// The time between reads. It is the fair `pace` at a lag of a [`TICK`], and at `most` so many times that.
/// It is far shorter at less, so that what some leave unused goes to the others.
fn spacing(pace: Duration, lag: Duration, most: f64) -> Duration {
    pace.mul_f64(lag.div_duration_f64(TICK).powi(2).min(most)).min(MAX_STALL / 2)
}

impl Gate {
    /// How many requests are served in `time`, at the recent rate.
    pub fn served_in(&self, time: Duration, now: Instant) -> usize {
        let spans = time.div_duration_f64(CROWDED);
        READS_IN_FLIGHT.min((f64::from(self.lately_served(now)) * spans) as usize)
    }

    pub fn on_served(&mut self, now: Instant) {
        if self.served.1.is_none_or(|at| now >= at + CROWDED) {
            self.served = ([self.lately_served(now), 0], Some(now));
        }
        self.served.0[1] += 1;
    }

    /// The replies of the last whole span, or of the present one if those are already more.
    fn lately_served(&self, now: Instant) -> u32 {
        match self.served {
            ([last, this], Some(at)) if now < at + CROWDED => last.max(this),
            ([_, this], Some(at)) if now < at + 2 * CROWDED => this,
            _ => 0,
        }
    }

    pub fn waiting(&self) -> usize {
        self.prompt.len() + self.patient.len()
    }

    /// The oldest. But while the backlog grows the oldest prompt reads will be late anyway, so the newest
    /// goes first if it `may_leave`, in turn with the oldest patient one.
    pub fn next(&self, is_growing: bool, may_leave: impl Fn(&&ReadId) -> bool) -> Option<ReadId> {
        let patient = self.patient.first();
        if !is_growing {
            return patient.into_iter().chain(self.prompt.first()).min().copied();
        }
        let prompt = self.prompt.last().filter(may_leave);
        if self.is_patients_turn { patient.or(prompt) } else { prompt.or(patient) }.copied()
    }

    pub fn newest(&self) -> Option<ReadId> {
        self.patient.last().max(self.prompt.last()).copied()
    }
}

impl Growth {
    /// A prompt read has had to wait for room.
    pub fn on_queued(&mut self, now: Instant) {
        if self.reads > self.most_reads {
            let (began, served) = self.current_run(now).map_or((now, 0), |it| (it.0, self.served));
            (self.most_reads, self.run, self.served) = (self.reads, Some((began, now)), served);
            self.longest = self.longest.max(now - began);
            self.is_overloaded |= now >= began + MAX_BACKLOG
                && (now - began) * self.reads as u32 > MAX_BACKLOG * served;
        }
    }

    /// No read waits for room.
    pub fn on_cleared(&mut self) {
        *self = Self { reads: self.reads, ..Self::default() };
    }

    /// Whether the backlog has grown for longer than a host stalls.
    pub fn has_lasted(&self) -> bool {
        self.longest >= MAX_STALL / 2
    }

    pub fn is_growing(&self, now: Instant) -> bool {
        self.longest >= MAX_QUEUED
            || self.current_run(now).is_some_and(|(began, last)| last >= began + TICK)
    }

    fn current_run(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.run.filter(|(_, last)| now < *last + MAX_QUEUED / 4)
    }
}
