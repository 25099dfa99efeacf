//! How many of a leaf's reads a peer gets at once, and the order in which the rest leave.
//!
//! A request that waits in a peer's queue is served no sooner than one that waits here, where it can
//! still be moved, passed or refused for free. So a leaf keeps open only what the peer serves in a short
//! time, or a window's worth if that is more. While the peer lags, its readers divide one such window
//! between them. `journal/admission.md` has the designs and their figures.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use countdown_model::limits::READS_IN_FLIGHT;

use crate::knob;
use crate::read::ReadId;
use crate::timing::{CROWDED, MAX_BACKLOG, MAX_QUEUED, MAX_STALL, PEER_QUEUE, TICK};

/// The requests that a leaf may have open however slow its replies are, as its path may be at fault.
pub const OPEN_READS: usize = 64;

/// Spaces a leaf's short reads at a peer that has a crowd.
#[derive(Default)]
pub struct Pacer {
    /// The time between reads at a fair share, if the peer's last word was of a crowd.
    pub pace: Option<Duration>,
    /// The reads that it had earned when it last sent one, and that time.
    earned: (f64, Option<Instant>),
    /// How many more reads may join those that it has just sent, so that a burst shares its packets.
    pub batch: u8,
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
    /// Such a run has lasted for [`MAX_QUEUED`], and the backlog has not cleared since.
    pub has_lasted: bool,
    /// The same for [`MAX_BACKLOG`], with more reads than are served in that time.
    pub is_overloaded: bool,
}

impl Pacer {
    /// How long until a read may leave, at a peer whose last answer had this `lag`.
    pub fn rest(&self, lag: Duration, now: Instant) -> Duration {
        match (self.pace, self.earned) {
            (Some(pace), (earned @ ..0.0, Some(at))) if self.batch == 0 => {
                at + Self::gap(pace, lag).mul_f64(-earned).min(MAX_STALL.mul_f64(knob("REST", 1.0)))
                    - now
            }
            _ => Duration::ZERO,
        }
    }

    /// Whether the peer has room to spare, for a read that is late anyway.
    pub fn has_spare(&self, lag: Duration, now: Instant) -> bool {
        let gap = |pace| Self::gap(pace, lag.mul_f64(knob("SPARE", 4.0))).min(MAX_STALL);
        self.pace.zip(self.earned.1).is_none_or(|(pace, at)| now >= at + gap(pace))
    }

    pub fn on_sent(&mut self, lag: Duration, now: Instant) {
        let (Some(pace), (earned, Some(at))) = (self.pace, self.earned) else {
            return self.earned = (0.0, Some(now));
        };
        let most = MAX_STALL.div_duration_f64(pace) * knob("DEPTH", 0.25);
        let earned = most.min(earned + (now - at).div_duration_f64(Self::gap(pace, lag)));
        let batch = knob("BATCH", 8.0);
        self.batch = if earned >= 0.0 { batch as u8 - 1 } else { self.batch.saturating_sub(1) };
        self.earned = ((earned - 1.0).max(-batch), Some(now));
    }

    /// The fair pace at a lag of a [`TICK`], and far quicker below that.
    fn gap(pace: Duration, lag: Duration) -> Duration {
        pace.mul_f64(
            (lag.as_secs_f64() * 1e3 / knob("TARGET", 50.0))
                .powf(knob("POWER", 2.0))
                .min(knob("CAP", 4.0)),
        )
    }
}

impl Gate {
    /// How many requests may be open. A reader that `is_starved` of processor time has a queue of
    /// its own, and fewer requests would only make it fall behind.
    pub fn limit(
        &self,
        path: Duration,
        lag: Duration,
        is_starved: bool,
        homes: u8,
        now: Instant,
    ) -> usize {
        let time = path + if is_starved { CROWDED } else { PEER_QUEUE.mul_f64(knob("QUEUE", 1.0)) };
        let by_rate = f64::from(self.lately_served(now)) * time.div_duration_f64(CROWDED);
        let ample = OPEN_READS / usize::from(homes);
        let by_lag = ample as f64 * (knob("FALL", 20.0) / 1e3 / lag.as_secs_f64()).powi(2);
        (by_rate as usize)
            .clamp((by_lag as usize).clamp(knob("FLOOR", 1.0) as usize, ample), READS_IN_FLIGHT)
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
    /// goes first, in turn with the oldest patient one.
    pub fn next(&self, is_growing: bool) -> Option<ReadId> {
        let patient = self.patient.first();
        if !is_growing {
            return patient.into_iter().chain(self.prompt.first()).min().copied();
        }
        let prompt = self.prompt.last();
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
            self.has_lasted |= now >= began + MAX_STALL.mul_f64(knob("LAST", 0.25));
            self.is_overloaded |= now >= began + MAX_BACKLOG
                && (now - began) * self.reads as u32 > MAX_BACKLOG * served;
        }
    }

    /// No read waits for room.
    pub fn on_cleared(&mut self) {
        *self = Self { reads: self.reads, ..Self::default() };
    }

    pub fn is_growing(&self, now: Instant) -> bool {
        self.has_lasted || self.current_run(now).is_some_and(|(began, last)| last >= began + TICK)
    }

    fn current_run(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.run.filter(|(_, last)| now < *last + MAX_QUEUED / 4)
    }
}
