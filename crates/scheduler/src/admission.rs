//! How many of a leaf's reads a peer gets at once, and the order in which the rest leave.
//!
//! A request that waits in a peer's queue is served no sooner than one that waits here, where it can
//! still be moved, passed or refused for free. So a leaf keeps open only what the peer serves in a short
//! time, or a window's worth if that is more. While the peer lags, its readers divide one such window
//! between them. `journal/admission.md` has the designs and their figures.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use countdown_model::limits::READS_IN_FLIGHT;

use crate::read::ReadId;
use crate::timing::{CROWDED, MAX_BACKLOG, MAX_QUEUED, PEER_QUEUE, PING_AFTER, TICK};

/// The requests that a leaf may have open however slow its replies are, as its path may be at fault.
pub const OPEN_READS: usize = 64;

/// How a peer's queue looks to one reader.
pub struct Load {
    /// The round trip with empty queues.
    pub path: Duration,
    /// What answers take beyond that. Waits for units and fetches do not count.
    pub lag: Duration,
    /// How many leaves share the queue, if the peer has lately said. See [`crate::Crowd`].
    pub rivals: Option<usize>,
    /// The reader's own process is short of processor time.
    pub is_starved: bool,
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
    has_lasted: bool,
    /// The same for [`MAX_BACKLOG`], with more reads than are served in that time.
    pub is_overloaded: bool,
}

impl Load {
    /// Whether the peer should be asked for its rivals.
    pub fn lags(&self) -> bool {
        self.lag > PING_AFTER
    }

    /// A leaf's part of its window at each of its `homes`. It falls as soon as the peer lags, since the
    /// peer's word of its rivals must come through the same queue.
    fn least_open(&self, homes: u8) -> usize {
        let ample = OPEN_READS / usize::from(homes);
        let by_lag = ample as f64 * PING_AFTER.div_duration_f64(self.lag).powi(2);
        let share = OPEN_READS / self.rivals.unwrap_or(OPEN_READS).max(1);
        (by_lag as usize).max(share).clamp(1, ample)
    }

    /// The wait at the peer to aim for.
    fn target(&self) -> Duration {
        match self.rivals {
            Some(2..) if self.lags() => PEER_QUEUE / 2,
            // The queue is the reader's own, and fewer requests would only make it fall behind.
            _ if self.is_starved => CROWDED,
            _ => PEER_QUEUE,
        }
    }
}

impl Gate {
    /// How many requests may be open.
    pub fn limit(&self, load: &Load, homes: u8, now: Instant) -> usize {
        let spans = (load.path + load.target()).div_duration_f64(CROWDED);
        let by_rate = f64::from(self.lately_served(now)) * spans;
        READS_IN_FLIGHT.min(by_rate as usize).max(load.least_open(homes))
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
            self.has_lasted |= now >= began + MAX_QUEUED;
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
