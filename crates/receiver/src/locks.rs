//! Locks on keys, which nobody waits for.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

pub struct Locks<K>(Arc<Mutex<BTreeSet<K>>>);

/// Held until it is dropped.
pub struct Lock<K: Ord> {
    held: Arc<Mutex<BTreeSet<K>>>,
    pub key: K,
}

impl<K: Ord + Clone> Locks<K> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    pub fn try_lock(&self, key: &K) -> Option<Lock<K>> {
        let is_free = self.0.lock().insert(key.clone());
        is_free.then(|| Lock { held: self.0.clone(), key: key.clone() })
    }
}

impl<K: Ord> Drop for Lock<K> {
    fn drop(&mut self) {
        self.held.lock().remove(&self.key);
    }
}
