//! How many of a leaf's reads a peer gets at once, and the order in which the rest leave.
//!
//! A request that waits in a peer's queue is served no sooner than one that waits here, where it can
//! still be moved, passed or refused for free. So a gate opens while replies are prompt, and closes
//! while they are not. `journal/admission.md` has the designs and their figures.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use countdown_model::limits::READS_IN_FLIGHT;

use crate::read::ReadId;
use crate::timing::{MAX_BACKLOG, MAX_QUEUED, TICK};

/// One leaf's short reads at one peer, or its long ones. The two never wait for each other.
#[derive(Default)]
pub struct Gate {
    pub open: usize,
    pub open_bytes: u64,
    /// How many may be open.
    limit: f64,
    /// The replies in the span that began then.
    served: Option<(Instant, u32)>,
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

impl Gate {
    pub fn has_room(&self, least: usize) -> bool {
        self.open < least.max(self.limit as usize)
    }

    /// A reply has taken `delay` beyond its path's round trip. In a round trip the limit at most
    /// doubles or halves, toward the `target`. It also gains one read, so that rivals come to equal shares.
    pub fn on_served(&mut self, delay: Duration, target: Duration, least: usize) {
        let slack = (target.as_secs_f64() - delay.as_secs_f64()) / target.max(delay).as_secs_f64();
        self.limit = self.limit.max(least as f64);
        if slack < 0.0 {
            self.limit = self.limit.min(2.0 * self.open as f64) + slack / 2.0 + 1.0 / self.limit;
        } else if self.waiting() > 0 {
            self.limit = (self.limit + slack).min(READS_IN_FLIGHT as f64);
        }
    }

    pub fn count_served(&mut self, time: Duration, now: Instant) {
        let (began, served) = self.served.get_or_insert((now, 0));
        let span = now - *began;
        if span >= Duration::from_millis(knob!("SPAN", 250)) {
            self.limit = (f64::from(*served) * time.div_duration_f64(span)
                + knob!("PLUS", 100) as f64 / 100.0)
                .min(1024.0);
            (*began, *served) = (now, 0);
        }
        *served += 1;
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
