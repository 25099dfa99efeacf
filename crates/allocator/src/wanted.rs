//! Commands that lack units which rest on peers. They wait for them, as a parked line does.
//!
//! Meanwhile the count is contended: its lines are recalled, and get no spare units.

use std::collections::BTreeMap;

use countdown_ledger::Request;
use countdown_model::DeviceId;
use countdown_tables::Slot;

/// A command waits for this many of the leader's ticks at most, as a silent peer gives nothing back.
const TICKS_TO_WAIT: u8 = 3;
/// A sender that has not come for its refusal by then has given up.
const TICKS_KEPT: u8 = 10;
/// Any further command is refused at once.
const MAX_ROWS: usize = 4_096;

/// How many ticks each waiting command has seen, by its count, sender and nonce.
#[derive(Clone, Default)]
pub struct Wanted(BTreeMap<(Slot, DeviceId, u64), u8>);

impl Wanted {
    /// Whether `request` should wait, or go on waiting, for units of `count`.
    pub fn wait(&mut self, count: Slot, request: &Request) -> bool {
        let key = (count, request.by, request.id.nonce);
        (self.0.len() < MAX_ROWS || self.0.contains_key(&key))
            && *self.0.entry(key).or_default() < TICKS_TO_WAIT
    }

    pub fn end(&mut self, count: Slot, request: &Request) {
        self.0.remove(&(count, request.by, request.id.nonce));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a command waits for units of `count`.
    pub fn contains(&self, count: Slot) -> bool {
        let rows = self.0.range((count, DeviceId::default(), 0)..);
        rows.take_while(|(key, _)| key.0 == count).any(|(_, ticks)| *ticks < TICKS_TO_WAIT)
    }

    pub fn on_tick(&mut self) {
        self.0.retain(|_, ticks| {
            *ticks += 1;
            *ticks < TICKS_KEPT
        });
    }
}
