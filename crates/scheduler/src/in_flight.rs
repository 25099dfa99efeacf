//! The reads that one reader has in flight.

use crate::Depth;

#[derive(Default)]
pub struct InFlight {
    bytes: u64,
    reads: usize,
}

impl InFlight {
    /// Whether a link of this `depth` has a use for another read. One read always fits.
    pub fn has_room(&self, depth: Depth) -> bool {
        self.reads == 0 || (self.bytes < depth.bytes && self.reads < depth.reads)
    }

    pub fn add(&mut self, bytes: u64) {
        (self.bytes, self.reads) = (self.bytes + bytes, self.reads + 1);
    }

    pub fn remove(&mut self, bytes: u64) {
        (self.bytes, self.reads) = (self.bytes - bytes, self.reads - 1);
    }
}
