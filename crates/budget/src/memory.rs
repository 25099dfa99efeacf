//! Divides the memory for lines and their terms among the devices that read.

use std::collections::HashMap;

use countdown_model::limits::{PEER_TERMS_BYTES, READER_TERMS_BYTES};
use countdown_model::refill::Terms;
use countdown_model::{DeviceId, Refusal};
use foldhash::fast::FixedState;

/// About what a line takes without its terms.
pub const LINE_BYTES: usize = 256;
/// A device that has less than this gets more even when the peer's memory is used up, so that a few
/// greedy ones keep no newcomer out.
const RESERVE_BYTES: usize = 16 << 10;

/// What each reader's lines take.
#[derive(Debug, Default)]
pub struct Memory {
    by_reader: HashMap<DeviceId, usize, FixedState>,
    total: usize,
}

impl Memory {
    /// Refuses a reader that has used up its part. The last thing that it was given may pass that.
    pub fn require_room(&self, reader: DeviceId) -> Result<(), Refusal> {
        let own = self.by_reader.get(&reader).copied().unwrap_or(0);
        let limit = if self.total < PEER_TERMS_BYTES { READER_TERMS_BYTES } else { RESERVE_BYTES };
        if own < limit {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!(
            "the capabilities that this device has lately used fill its quota of {} KiB at the \
             peer; use fewer at a time, or name folders in place of files",
            limit >> 10
        )))
    }

    pub fn charge(&mut self, reader: DeviceId, bytes: usize) {
        *self.by_reader.entry(reader).or_default() += bytes;
        self.total += bytes;
    }

    pub fn discharge(&mut self, reader: DeviceId, bytes: usize) {
        let own = self.by_reader.entry(reader).or_default();
        *own -= bytes;
        self.total -= bytes;
        if *own == 0 {
            self.by_reader.remove(&reader);
        }
    }
}

/// About what `terms` take.
pub fn bytes_of(terms: &Terms) -> usize {
    let paths = terms.scope.paths().iter().map(|path| 32 + path.as_str().len());
    let frames = terms.scope.frames().iter();
    let frames =
        frames.map(|it| 128 + it.folder.as_str().len() + it.prefix.len() + it.suffix.len());
    128 + paths.chain(frames).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_readers_stop_at_their_quotas_and_leave_a_reserve_for_a_newcomer() {
        let (mut memory, device) = (Memory::default(), |number| DeviceId([number; 32]));
        for greedy in (0..100).map(device) {
            while memory.require_room(greedy).is_ok() {
                memory.charge(greedy, 1 << 10);
            }
        }
        assert_eq!(memory.by_reader[&device(0)], READER_TERMS_BYTES);
        assert!(memory.total <= PEER_TERMS_BYTES + 100 * RESERVE_BYTES);
        memory.require_room(device(200)).unwrap();
        memory.require_room(device(99)).unwrap_err();
        memory.discharge(device(0), READER_TERMS_BYTES);
        memory.require_room(device(99)).unwrap();
    }
}
