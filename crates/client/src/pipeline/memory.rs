//! Divides a cache's memory between the blocks that are on their way, lent to replies, and stored.
//!
//! Fetches and loans may each take half. The store has what they leave.

use std::sync::{Arc, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::BLOCK_BYTES;

/// A small block keeps the rest of its receive buffer alive.
pub(super) const MIN_WEIGHT: usize = 64 << 10;

pub(super) struct Memory {
    pub most_bytes: usize,
    /// Each has a permit for every [`MIN_WEIGHT`] of its half.
    fetches: Arc<Semaphore>,
    loans: Arc<Semaphore>,
    half: usize,
    /// Each call of [`Self::loan`] holds a clone while it waits.
    waiters: Arc<()>,
}

/// Room for one fetch, until it is dropped.
pub(super) type Room = OwnedSemaphorePermit;

/// Counts blocks that a reader holds against their cache's memory, until it is dropped.
pub struct Loan {
    _permit: OwnedSemaphorePermit,
    waiters: Weak<()>,
}

impl Loan {
    /// Whether another reader is waiting for a loan.
    pub fn is_awaited(&self) -> bool {
        self.waiters.strong_count() > 1
    }
}

impl Memory {
    pub fn new(most_bytes: usize) -> Self {
        let half = (most_bytes / 2).max(BLOCK_BYTES as usize) / MIN_WEIGHT;
        let [fetches, loans] = [(); 2].map(|()| Arc::new(Semaphore::new(half)));
        Self { most_bytes, fetches, loans, half, waiters: Arc::default() }
    }

    /// The bytes that the store may hold now.
    pub fn left_for_store(&self) -> usize {
        let free = self.fetches.available_permits() + self.loans.available_permits();
        self.most_bytes.saturating_sub((2 * self.half - free) * MIN_WEIGHT)
    }

    /// `None` also while others wait for room.
    pub fn try_room(&self, bytes: u64) -> Option<Room> {
        self.fetches.clone().try_acquire_many_owned(permits(bytes)).ok()
    }

    pub async fn room(&self, bytes: u64) -> Room {
        self.fetches.clone().acquire_many_owned(permits(bytes)).await.expect("it is never closed")
    }

    /// It leaves half of the room for loans to [`Self::loan`], as a reader may pause for good.
    pub fn try_loan(&self, bytes: u64) -> Option<Loan> {
        let permit = self.loans.clone().try_acquire_many_owned(permits(bytes)).ok()?;
        (self.loans.available_permits() >= self.half / 2).then(|| self.lend(permit))
    }

    pub async fn loan(&self, bytes: u64) -> Loan {
        let wanted = permits(bytes.min((self.half / 2 * MIN_WEIGHT) as u64));
        let _waiting = self.waiters.clone();
        let permit = self.loans.clone().acquire_many_owned(wanted).await;
        self.lend(permit.expect("it is never closed"))
    }

    fn lend(&self, permit: OwnedSemaphorePermit) -> Loan {
        Loan { _permit: permit, waiters: Arc::downgrade(&self.waiters) }
    }
}

fn permits(bytes: u64) -> u32 {
    bytes.div_ceil(MIN_WEIGHT as u64).clamp(1, u32::MAX.into()) as u32
}
