//! A source that spoils some of its replies, to holders and to mirrors.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use countdown_content::{Fetching, Need, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Hash, Refusal};
use countdown_on_demand::OnDemand;
use serde_json::json;

use crate::note;

/// One reply to a holder in this many is spoiled. Mirrors soon avoid a liar, so all of theirs are.
const ODDS: u32 = 3;
const SHIFT_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lie {
    Alter,
    /// The true reply for another range.
    Shift,
    Cut,
    /// An earlier true reply, in another version or share.
    Stale,
    /// Says that the file does not exist. A holder cannot tell, so only mirrors are told this.
    Deny,
}

const LIES: [Lie; 5] = [Lie::Alter, Lie::Shift, Lie::Cut, Lie::Stale, Lie::Deny];

pub struct Liar {
    honest: OnDemand,
    /// The latest true reply in each of the last two versions that were read.
    latest: Mutex<Vec<(Hash, Vec<u8>)>>,
    /// The next of [`LIES`] for a holder, and for a mirror.
    turns: [AtomicUsize; 2],
}

impl Liar {
    pub fn new(honest: OnDemand) -> Self {
        let turns = [(); 2].map(|()| rand::random_range(0..LIES.len()).into());
        Self { honest, latest: Mutex::default(), turns }
    }

    /// Remembers `truth`, and gives the latest reply in another version.
    fn swap(&self, root: Hash, truth: &[u8]) -> Option<Vec<u8>> {
        let latest = &mut *self.latest.lock().expect("nothing panics under it");
        let other = latest.drain(..).rfind(|(other, _)| *other != root);
        latest.extend(other.clone().into_iter().chain([(root, truth.into())]));
        other.map(|(_, reply)| reply)
    }

    fn spoil(&self, lie: Lie, terms: &Terms, read: &Operation, truth: &[u8]) -> Option<Vec<u8>> {
        let (mut body, at) = (Vec::new(), rand::random_range(0..truth.len()));
        let (mut read, stale) = (read.clone(), self.swap(terms.root, truth));
        match (lie, &mut read) {
            (Lie::Alter, _) => {
                body.extend(truth);
                body[at] ^= 1 << rand::random_range(0..8);
            }
            (Lie::Cut, _) => body.extend(&truth[..at]),
            (Lie::Shift, Operation::Read { offset, .. }) => {
                *offset ^= SHIFT_BYTES;
                self.honest.answer(terms, &read, Wait::No, &mut body).ok()?;
            }
            (Lie::Stale, _) => return stale,
            _ => return terms.for_mirror.then_some(body),
        }
        Some(body)
    }
}

impl Source for Liar {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let start = out.len();
        self.honest.answer(terms, operation, wait, out)?;
        // Readers ask for one byte to see which version a peer opens to them, and verify nothing.
        let Operation::Read { path, length: 2.., .. } = operation else { return Ok(()) };
        if !terms.for_mirror && !rand::random_ratio(1, ODDS) {
            return Ok(());
        }
        let turn = self.turns[usize::from(terms.for_mirror)].fetch_add(1, Relaxed);
        let lie = LIES[turn % LIES.len()];
        if let Some(body) = self.spoil(lie, terms, operation, &out[start..]) {
            let to = if terms.for_mirror { "mirror" } else { "holder" };
            note(json!({"kind": "wrong_reply", "lie": format!("{lie:?}"), "to": to}));
            out.splice(start.., body);
            if lie == Lie::Deny {
                return Err(Unserved::Refused(Refusal::NoSuchPath(path.clone())));
            }
        }
        Ok(())
    }

    fn fetch(&self, cap: CapId, terms: Terms, operation: Operation, need: Need) -> Fetching {
        self.honest.fetch(cap, terms, operation, need)
    }

    fn on_served(&self, cap: CapId, terms: &Terms, operation: &Operation) {
        self.honest.on_served(cap, terms, operation);
    }
}
