//! The order in which writers connected. It does no I/O.
//!
//! A delivery goes on after its writer has died, so it can end after the retry. It must not replace
//! the retry's file then. A writer that still lives dials again, which makes it the later one.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use countdown_model::SharePath;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Arrivals(Arc<Mutex<Order>>);

/// One connection's place in the order. Each of its deliveries keeps this.
pub struct Arrival {
    number: u64,
    order: Arc<Mutex<Order>>,
}

#[derive(Default)]
struct Order {
    last: u64,
    at_work: BTreeSet<u64>,
    /// The latest connection that has delivered each path. It matters while an earlier one is at work.
    delivered: HashMap<SharePath, u64>,
    /// How many paths the last pruning left. The next waits until they have doubled.
    kept: usize,
}

impl Arrivals {
    pub fn next(&self) -> Arrival {
        let mut order = self.0.lock();
        order.last += 1;
        let number = order.last;
        order.at_work.insert(number);
        Arrival { number, order: self.0.clone() }
    }
}

impl Arrival {
    pub fn has_delivered(&self, path: &SharePath) {
        let mut order = self.order.lock();
        let latest = order.delivered.entry(path.clone()).or_default();
        *latest = self.number.max(*latest);
    }

    pub fn is_overtaken_at(&self, path: &SharePath) -> bool {
        self.order.lock().delivered.get(path).is_some_and(|&latest| latest > self.number)
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        let Order { at_work, delivered, kept, .. } = &mut *self.order.lock();
        at_work.remove(&self.number);
        if at_work.is_empty() || delivered.len() > 2 * *kept {
            delivered.retain(|_, latest| at_work.first().is_some_and(|first| first < latest));
            delivered.shrink_to_fit();
            *kept = delivered.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_remembered_for_as_long_as_an_earlier_connection_is_at_work() {
        let (arrivals, path) = (Arrivals::default(), "f".parse().unwrap());
        let [first, second, third] = std::array::from_fn(|_| arrivals.next());
        second.has_delivered(&path);
        first.has_delivered(&path);
        drop(second);
        assert!(first.is_overtaken_at(&path) && !third.is_overtaken_at(&path));
        drop((first, third));
        assert!(arrivals.0.lock().delivered.is_empty());
    }
}
