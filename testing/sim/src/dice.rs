//! The one source of chance.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Clones draw from one sequence.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<Xoshiro256PlusPlus>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))))
    }

    pub fn any(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn below(&self, limit: usize) -> usize {
        self.0.lock().random_range(..limit)
    }

    pub fn one_in(&self, times: usize) -> bool {
        self.below(times) == 0
    }

    pub fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn pick_from<T>(&self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }

    /// From 1 to `most`, with each doubling about as likely as the next.
    pub fn scale(&self, most: u64) -> u64 {
        let top = (2u64 << self.below(most.ilog2() as usize + 1)).min(most + 1);
        self.0.lock().random_range(top / 2..top)
    }

    pub fn wait(&self, most_ms: u64) -> Duration {
        Duration::from_millis(self.scale(most_ms))
    }
}
