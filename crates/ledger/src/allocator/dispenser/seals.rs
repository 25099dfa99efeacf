//! The seal by which a later leader knows an advance, and the keys that make it.
//!
//! A successor needs the key, so keys are logged, and every grantor's disk and backup has them. They
//! are therefore replaced at every look for idle credit. Each comes from a secret that never leaves
//! this leader's memory, so an old key says nothing of a later one.

use std::collections::BTreeMap;
use std::fmt;

use countdown_model::refill::{Advance, Batch, Epoch, LineAdvance};
use countdown_model::{RunId, encode_into};
use countdown_tables::{Found, Slot};

use crate::allocator::Allocator;
use crate::state::credit::SealKey;
use crate::steps::{LineKey, Step};

#[derive(Clone)]
pub struct Keys {
    secret: [u8; 32],
    drawn: u64,
    in_use: SealKey,
    /// The key that takes over when this entry commits.
    next: Option<(u64, SealKey)>,
}

/// Leaves out the secrets.
impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.drawn, self.next.map(|(entry, _)| entry)).fmt(f)
    }
}

impl Keys {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, drawn: 0, in_use: SealKey::default(), next: None }
    }

    pub fn on_commit(&mut self, serial: u64) {
        if let Some((_, key)) = self.next.take_if(|(entry, _)| *entry <= serial) {
            self.in_use = key;
        }
    }

    pub fn sealer(&self, epoch: Epoch, run: RunId) -> impl Fn(Advance) -> Advance + use<> {
        let key = self.in_use;
        move |advance| Advance { seal: seal_of(&key, epoch, run, &advance), ..advance }
    }

    fn draw(&mut self) -> SealKey {
        self.drawn += 1;
        blake3::keyed_hash(&self.secret, &self.drawn.to_le_bytes()).into()
    }
}

impl Allocator {
    /// Logs a key for the first run to enrol. No advance that is not yet logged has an earlier one.
    pub(super) fn start_key(&mut self) {
        let keys = &mut self.dispenser.keys;
        let key = keys.draw();
        (keys.in_use, keys.next) = (key, None);
        self.log(&Step::SealKeys(Box::new([key; 2])));
    }

    /// Logs the next key, in place of the one before the present one. All that was sealed with that
    /// is earlier in the log, so it needs no claim wherever this step is replayed.
    pub(super) fn rotate_key(&mut self) {
        let keys = &mut self.dispenser.keys;
        if keys.next.is_none() {
            let (in_use, next) = (keys.in_use, keys.draw());
            self.log(&Step::SealKeys(Box::new([in_use, next])));
            self.dispenser.keys.next = Some((self.outbox.serial(), next));
        }
    }

    /// Logs the advances that an earlier leader gave the run, and did not live to commit.
    pub(super) fn book_claims(&mut self, run: Slot, batch: &Batch) {
        let record = &self.ledger.runs[run];
        let epoch = record.enrolment.epoch;
        let is_due = |advance: &&Advance| {
            // Whole numbers, so that the time taken does not tell how many bytes were right.
            let shown = u128::from_le_bytes(advance.seal);
            let made = |key| u128::from_le_bytes(seal_of(key, epoch, batch.run, advance)) == shown;
            advance.sequence > record.sequence && self.ledger.seal_keys(epoch).any(made)
        };
        let due = batch.claims.iter().filter(is_due).map(|it| ((it.sequence, it.part), it));
        for advance in due.collect::<BTreeMap<_, _>>().into_values() {
            for &LineAdvance { cap, line: id, before, units } in &advance.lines {
                if let Found::At(leaf) = self.ledger.caps.find(cap) {
                    let line = LineKey { leaf, run, id };
                    // The renunciation that this advance came after may not have committed.
                    self.close_if_renounced(line, before);
                    self.log(&Step::Claim { line, before, units });
                }
            }
        }
    }
}

fn seal_of(key: &SealKey, epoch: Epoch, run: RunId, advance: &Advance) -> [u8; 16] {
    let sealed = (epoch, run, advance.sequence, advance.part, &advance.lines);
    let mut bytes = Vec::with_capacity(32 + size_of_val(&advance.lines[..]));
    encode_into(&mut bytes, &sealed).expect("numbers encode");
    *blake3::keyed_hash(key, &bytes).as_bytes().first_chunk().expect("32 bytes")
}
