//! Paces the filling of a leaf's on-demand mirrors.
//!
//! A short read that misses costs the servers many times what it costs at a full copy. While misses are
//! quick, that is spare time well spent. As they slow down, fewer of the reads that may miss go to the
//! mirrors at once, and then only one now and then. The others go to full copies.
//! `journal/filling-mirrors.md` has the measurements.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::read::ReadId;
use crate::timing::{MAX_QUEUED, SLOW_MISS};

/// A folder is warm after this many hits in a row. Reads of the others may miss.
const WARM_HITS: u8 = 8;
/// More folders than this are forgotten, and then count as cold.
const MAX_FOLDERS: usize = 1_024;

#[derive(Default)]
pub struct Filling {
    /// The folders that have lately missed, each with its hits since then.
    cold: BTreeMap<u64, u8>,
    /// The reads that are at mirrors and may cause a fetch, and since when. Those of cold folders are marked.
    open: BTreeMap<ReadId, (Instant, bool)>,
    missed_at: Option<Instant>,
}

impl Filling {
    pub fn is_cold(&self, folder: u64) -> bool {
        self.cold.contains_key(&folder)
    }

    /// How long the oldest open read has waited.
    pub fn longest_wait(&self, now: Instant) -> Duration {
        self.open.first_key_value().map_or(Duration::ZERO, |(_, (since, _))| now - *since)
    }

    /// Whether another read in `folder` may cause a fetch, while a miss takes `miss`. The room falls with
    /// the square of that time, so that a crowd of leaves adds little to it. Less than one place is a pause.
    pub fn has_room(&self, folder: u64, miss: Duration, now: Instant) -> bool {
        let places = SLOW_MISS.div_duration_f64(miss).powi(2);
        if places >= 1.0 {
            return !self.is_cold(folder)
                || self.open.values().filter(|it| it.1).count() < places as usize;
        }
        self.open.is_empty()
            && self.missed_at.is_none_or(|at| now >= at + MAX_QUEUED.min(miss.div_f64(places)))
    }

    pub fn enter(&mut self, read: ReadId, folder: u64, now: Instant) {
        self.open.insert(read, (now, self.is_cold(folder)));
    }

    pub fn leave(&mut self, read: ReadId) {
        self.open.remove(&read);
    }

    pub fn on_served(&mut self, folder: u64, was_fetched: bool, now: Instant) {
        if was_fetched {
            self.on_lacking(folder);
            self.missed_at = Some(now);
        } else if let Some(hits) = self.cold.remove(&folder).filter(|it| *it < WARM_HITS) {
            self.cold.insert(folder, hits + 1);
        }
    }

    pub fn on_lacking(&mut self, folder: u64) {
        if self.cold.len() > MAX_FOLDERS {
            self.cold.pop_first();
        }
        self.cold.insert(folder, 0);
    }
}
