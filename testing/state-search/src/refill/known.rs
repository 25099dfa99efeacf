//! Makes large production values cheap to compare, and their steps cheap to repeat.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;

/// A shared value that is compared by a 128-bit hash of its content.
pub struct Known<T> {
    pub print: u128,
    value: Arc<T>,
}

/// The results of a deterministic step, by the prints of its state and its input.
pub struct Memo<T>(Mutex<BTreeMap<(u128, u128), T>>);

impl<T> Known<T> {
    pub fn new(value: T, content: &[u8]) -> Self {
        let hash = blake3::hash(content);
        let print = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        Self { print, value: Arc::new(value) }
    }

    /// For a value whose debug text shows all of it.
    pub fn plain(value: T) -> Self
    where
        T: fmt::Debug,
    {
        let text = format!("{value:?}");
        Self::new(value, text.as_bytes())
    }
}

impl<T: Clone> Memo<T> {
    pub fn get(&self, state: u128, input: u128, step: impl FnOnce() -> T) -> T {
        self.0.lock().entry((state, input)).or_insert_with(step).clone()
    }
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Clone for Known<T> {
    fn clone(&self) -> Self {
        Self { print: self.print, value: self.value.clone() }
    }
}

impl<T> Deref for Known<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> PartialEq for Known<T> {
    fn eq(&self, other: &Self) -> bool {
        self.print == other.print
    }
}

impl<T> Hash for Known<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.print.hash(hasher);
    }
}

impl<T: fmt::Debug> fmt::Debug for Known<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.value)
    }
}
