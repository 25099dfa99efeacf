//! Counts the work of comparing paths, so that a request can be held to a limit with no clock.

use std::cell::Cell;
use std::cmp::Ordering;

use crate::Refusal;

/// Comparing this many bytes counts as one more step.
const BYTES_PER_STEP: usize = 128;

#[cfg(debug_assertions)]
thread_local!(static TAKEN: Cell<usize> = const { Cell::new(0) });

/// The steps that all efforts have counted on this thread, so that tests can bound work.
#[cfg(debug_assertions)]
pub fn steps_taken() -> usize {
    TAKEN.get()
}

/// The steps that one request has taken. A step is one comparison of two short texts.
///
/// It is looked at between items, so a comparison passes its limit by the work of at most one.
/// Replicas refuse a command by these counts, so they are part of the ledger's format.
pub struct Effort {
    steps: Cell<usize>,
    limit: usize,
}

impl Effort {
    pub fn new(limit: usize) -> Self {
        Self { steps: Cell::new(0), limit }
    }

    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    /// The result of `work`, however many steps that takes.
    pub fn in_full<T>(work: impl FnOnce(&Self) -> Result<T, Refusal>) -> T {
        work(&Self::unlimited()).expect("no count passes the largest number")
    }

    pub fn steps(&self) -> usize {
        self.steps.get()
    }

    pub fn is_spent(&self) -> bool {
        self.steps() > self.limit
    }

    /// Refuses once the limit is spent.
    pub fn check(&self) -> Result<(), Refusal> {
        if !self.is_spent() {
            return Ok(());
        }
        Err(Refusal::BadInput(format!(
            "comparing these paths takes too many steps: the limit is {}; name fewer at a time, or \
             name folders in place of files",
            self.limit
        )))
    }

    /// Counts `comparisons` of texts that have up to `bytes`.
    #[inline]
    pub fn add(&self, comparisons: usize, bytes: usize) {
        let steps = comparisons.saturating_mul(1 + bytes / BYTES_PER_STEP);
        self.steps.set(self.steps().saturating_add(steps));
        #[cfg(debug_assertions)]
        TAKEN.set(TAKEN.get().wrapping_add(steps));
    }

    /// Counts the steps of a part of the work, which had a limit of its own.
    pub fn include(&self, part: &Self) {
        self.steps.set(self.steps().saturating_add(part.steps()));
    }

    /// Counts one binary search among `items`.
    #[inline]
    pub fn add_search(&self, items: usize, bytes: usize) {
        self.add((usize::BITS - items.leading_zeros()) as usize, bytes);
    }

    /// Whether `holds` for any of `items`, unless the limit ends before the answer is known.
    pub(crate) fn any<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut holds: impl FnMut(T) -> Result<bool, Refusal>,
    ) -> Result<bool, Refusal> {
        for item in items {
            self.check()?;
            if holds(item)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Splits `sorted` at its first item that is not `before`.
    #[inline]
    pub(crate) fn split<'a, T>(
        &self,
        sorted: &'a [T],
        bytes: usize,
        before: impl FnMut(&T) -> bool,
    ) -> (&'a [T], &'a [T]) {
        self.add_search(sorted.len(), bytes);
        sorted.split_at(sorted.partition_point(before))
    }

    /// The stretch of `sorted` that `place` calls equal.
    pub(crate) fn find<'a, T>(
        &self,
        sorted: &'a [T],
        bytes: usize,
        place: impl Fn(&T) -> Ordering,
    ) -> &'a [T] {
        let (_, rest) = self.split(sorted, bytes, |item| place(item).is_lt());
        match rest.first().map(&place) {
            Some(Ordering::Equal) => self.split(rest, bytes, |item| place(item).is_eq()).0,
            _ => &[],
        }
    }
}
