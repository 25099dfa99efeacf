//! What the caches in this crate are made of: bounded maps, and work that callers share.

use std::future::Future;
use std::hash::Hash;

use countdown_model::Refusal;
use foldhash::fast::FixedState;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

/// Forgets what was used least recently. Its hasher is fixed, so that simulations replay.
pub(crate) type Lru<K, V> = lru::LruCache<K, V, FixedState>;

/// A result that any number of callers can wait for.
pub(crate) type Flight<T> = Shared<BoxFuture<'static, Result<T, Refusal>>>;

/// A cache that is bounded by the weight of its values, and shares the fetch of each.
pub(crate) struct Weighted<K, V, Fetched = V> {
    ready: Lru<K, (V, usize)>,
    pub fetching: Lru<K, Flight<Fetched>>,
    weight: usize,
    max_weight: usize,
}

/// An empty cache that takes no memory until it is used. [`trim`] bounds it.
pub(crate) fn lru<K: Hash + Eq, V>() -> Lru<K, V> {
    Lru::unbounded_with_hasher(FixedState::default())
}

/// Forgets all but the `most` latest entries.
pub(crate) fn trim<K: Hash + Eq, V>(cache: &mut Lru<K, V>, most: usize) {
    while cache.len() > most {
        cache.pop_lru();
    }
}

/// Runs `work` to its end even if nobody waits, so that what it paid for is kept.
pub(crate) fn launch<T: Clone + Send + 'static>(
    work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
) -> Flight<T> {
    tokio::spawn(work).map(|joined| joined.map_err(interrupted)?).boxed().shared()
}

pub(crate) fn interrupted(error: tokio::task::JoinError) -> Refusal {
    Refusal::Unavailable(format!("the work was interrupted ({error}); try again"))
}

impl<K: Hash + Eq, V: Clone, Fetched> Weighted<K, V, Fetched> {
    pub fn new(max_weight: usize) -> Self {
        Self { ready: lru(), fetching: lru(), weight: 0, max_weight }
    }

    pub fn get(&mut self, key: &K) -> Option<V> {
        self.ready.get(key).map(|(value, _)| value.clone())
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, weight) = self.ready.pop(key)?;
        self.weight -= weight;
        Some(value)
    }

    /// Gives what has to go. The newest value stays even if it alone is too heavy.
    pub fn keep(&mut self, key: K, value: V, weight: usize) -> Vec<(K, V)> {
        self.weight += weight;
        self.weight -= self.ready.put(key, (value, weight)).map_or(0, |(_, old)| old);
        std::iter::from_fn(|| self.pop_beyond(self.max_weight)).collect()
    }

    /// Takes out the oldest value if all weigh over `max_weight`, but never the newest.
    pub fn pop_beyond(&mut self, max_weight: usize) -> Option<(K, V)> {
        let is_over = self.weight > max_weight && self.ready.len() > 1;
        let (key, (value, weight)) = is_over.then(|| self.ready.pop_lru())??;
        self.weight -= weight;
        Some((key, value))
    }

    pub fn len(&self) -> usize {
        self.ready.len()
    }

    pub fn max_weight(&self) -> usize {
        self.max_weight
    }

    pub fn clear(&mut self) {
        self.ready.clear();
        self.weight = 0;
    }
}
