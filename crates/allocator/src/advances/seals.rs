//! The seal by which a later leader knows an advance, and the keys that make it.
//!
//! A successor needs the key, so keys are logged, and every grantor's disk and backup has them. They
//! are therefore replaced at every look for idle credit. Each comes from a secret that never leaves
//! this leader's memory, so an old key says nothing of a later one.

use std::collections::BTreeMap;
use std::fmt;

use countdown_ledger::{LineKey, SealKey, Step};
use countdown_model::refill::{Advance, Batch, Epoch, LineAdvance};
use countdown_model::{RunId, encode_into};
use countdown_tables::{Found, Slot};

use crate::draft::Draft;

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

    /// Logs a key for the first run to enrol. No advance that is not yet logged has an earlier one.
    pub fn start(&mut self, draft: &mut Draft) {
        let key = self.draw();
        (self.in_use, self.next) = (key, None);
        draft.log(&Step::SealKeys(Box::new([key; 2])));
    }

    /// Logs the next key, in place of the one before the present one. All that was sealed with that
    /// is earlier in the log, so it needs no claim wherever this step is replayed.
    pub fn rotate(&mut self, draft: &mut Draft) {
        if self.next.is_none() {
            let (in_use, next) = (self.in_use, self.draw());
            draft.log(&Step::SealKeys(Box::new([in_use, next])));
            self.next = Some((draft.outbox.serial(), next));
        }
    }
}

/// Logs the advances that an earlier leader gave the run, and did not live to commit.
pub fn book_claims(draft: &mut Draft, run: Slot, batch: &Batch) {
    let record = &draft.ledger.runs()[run];
    let epoch = record.enrolment.epoch;
    let is_due = |advance: &&Advance| {
        // Whole numbers, so that the time taken does not tell how many bytes were right.
        let shown = u128::from_le_bytes(advance.seal);
        let made = |key| u128::from_le_bytes(seal_of(key, epoch, batch.run, advance)) == shown;
        advance.sequence > record.sequence && draft.ledger.seal_keys(epoch).any(made)
    };
    let due = batch.claims.iter().filter(is_due).map(|it| ((it.sequence, it.part), it));
    for advance in due.collect::<BTreeMap<_, _>>().into_values() {
        for &LineAdvance { cap, line: id, before, units } in &advance.lines {
            if let Found::At(leaf) = draft.ledger.caps().find(cap) {
                let line = LineKey { leaf, run, id };
                // The renunciation that this advance came after may not have committed.
                draft.close_if_renounced(line, before);
                draft.log(&Step::Claim { line, before, units });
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
