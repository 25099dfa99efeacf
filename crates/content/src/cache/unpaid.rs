//! Records that no read has paid for yet.

use std::sync::Arc;

use super::index::Index;
use super::record::Record;

/// What one fetch brought. It is served from memory, and evicts nothing. The part that has not been
/// [paid for](super::PieceCache::pay) leaves the cache when this is dropped.
pub struct Unpaid {
    pub(super) index: Arc<Index>,
    pub(super) records: Vec<Arc<Record>>,
}

impl Unpaid {
    /// Whether any of it is still held and unpaid.
    pub fn remains(&self) -> bool {
        self.records.iter().any(|record| self.index.is_unpaid(record))
    }
}

impl Drop for Unpaid {
    fn drop(&mut self) {
        self.records.iter().for_each(|record| self.index.forget_if_unpaid(record));
    }
}
