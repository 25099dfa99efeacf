//! Fetches blocks that nobody has asked for yet.

use countdown_model::SharePath;

use crate::BLOCK_BYTES;
use crate::cache::Flight;
use crate::pipeline::forecast::Limits;
use crate::pipeline::stakes::{Guessed, Stake};
use crate::pipeline::store::Block;

use super::{BlockReader, length_of};

impl BlockReader {
    pub(in crate::pipeline) fn limits(&self, path: &SharePath) -> Limits {
        let (depth, room) = (self.1.payer(path).depth(), self.most_bytes() as u64 / 2);
        let mut store = self.0.store.lock();
        let stakes = store.stakes.of(path);
        Limits {
            depth,
            room,
            next_blocks: stakes.earned(),
            units_left: stakes.units_left(),
            guesses: stakes.most_guesses(),
        }
    }

    /// Starts to fetch a block that nobody has asked for. False if no later block should be tried.
    pub(in crate::pipeline) fn guess(&self, block: (SharePath, u64), stake: Stake) -> bool {
        let (path, index) = (&block.0, block.1);
        let entry = self.1.cached_kind(path).and_then(|kind| kind.ok()?.file());
        // A file that this version has yet to prove is most likely as it was in the last.
        let likely =
            entry.or_else(|| self.1.payer(path).earlier_listings()?.get(path)?.0.kind().file());
        let (key, store) = (self.key(path, entry, index), &mut *self.0.store.lock());
        match store.stakes.guessed(&block) {
            Some(Guessed::Refused) => return false,
            _ if store.has(&self.key(path, likely, index)) => return true,
            Some(Guessed::Staked(_)) => return true,
            None if self.flight_of(store, &key).is_some() => return true,
            None => {}
        }
        if entry.is_none() && index > 0 {
            if let Some(first) = self.flight_of(store, &self.key(path, None, 0)) {
                tokio::spawn(self.clone().guess_once_sized(first, block, stake));
            }
            return true;
        }
        let room = self.0.memory.try_room(length_of(entry, index));
        let room = room.filter(|_| store.stakes.of(&key.0).guess(block, stake));
        room.map(|room| drop(self.launch(store, &key, entry, Some(room)))).is_some()
    }

    async fn guess_once_sized(self, first: Flight<Block>, block: (SharePath, u64), stake: Stake) {
        if first.await.is_ok_and(|first| block.1 * BLOCK_BYTES < first.entry.size) {
            self.guess(block, stake);
        }
    }
}
