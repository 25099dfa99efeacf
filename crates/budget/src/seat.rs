//! A line's place in its leaf's ring. See [`countdown_model::ring`].
//!
//! The promises rest on two rules here: a slip is honoured once, and a line that has reported leaving
//! its seat uses that seat's key no more.

use countdown_model::ring::{SeatWish, SeatWord, Slip, Voucher};
use countdown_model::{Hash, RunId};

/// One for each process that reads under the leaf. The oldest makes way.
const OPEN_SLIPS: usize = 4;

/// Makes the keys and serials of one run.
#[derive(Clone)]
pub struct Mint {
    secret: Hash,
    made: u64,
}

#[derive(Clone, Debug, Default)]
pub enum Seat {
    #[default]
    None,
    /// Every report from the batch `since` on has asked, so their answers speak of this seat.
    Asking {
        key: Hash,
        since: Option<u64>,
    },
    Taken {
        key: Hash,
        ring: u64,
        slips: Vec<Slip>,
    },
}

impl Mint {
    pub fn new(secret: Hash) -> Self {
        Self { secret, made: 0 }
    }

    fn serial(&mut self) -> u64 {
        self.made += 1;
        self.made
    }

    fn key(&mut self) -> Hash {
        let serial = self.serial();
        Hash(hash(self.secret, &[serial]).into())
    }
}

impl std::fmt::Debug for Mint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Mint").field("made", &self.made).finish_non_exhaustive()
    }
}

impl Seat {
    /// Asks for a seat with the line's next report.
    pub fn ask(&mut self, mint: &mut Mint) {
        if self.is_none() {
            *self = Self::Asking { key: mint.key(), since: None };
        }
    }

    pub fn is_none(&self) -> bool {
        matches!(self, Self::None)
    }

    /// What the batch `sequence` says.
    pub fn wish(&mut self, sequence: u64) -> SeatWish {
        match self {
            Self::None => SeatWish::None,
            Self::Asking { key, since } => {
                since.get_or_insert(sequence);
                SeatWish::Ask(*key)
            }
            Self::Taken { .. } => SeatWish::Keep,
        }
    }

    /// Takes in the ledger's word. Returns whether it has turned the wish for a seat down.
    pub fn on_word(&mut self, word: SeatWord, answers: Option<u64>) -> bool {
        let asked =
            matches!(self, Self::Asking { since: Some(since), .. } if Some(*since) <= answers);
        match word {
            SeatWord::Key(key) if asked => {
                let name: [u8; 32] = hash(*key, &[]).into();
                let ring = u64::from_le_bytes(std::array::from_fn(|index| name[index]));
                *self = Self::Taken { key: *key, ring, slips: Vec::new() };
            }
            SeatWord::None if asked => {
                *self = Self::None;
                return true;
            }
            SeatWord::Leave => *self = Self::None,
            SeatWord::Key(_) | SeatWord::None => {}
        }
        false
    }

    pub fn issue_slip(&mut self, run: RunId, mint: &mut Mint) -> Option<Slip> {
        let Self::Taken { ring, slips, .. } = self else { return None };
        if slips.len() == OPEN_SLIPS {
            slips.remove(0);
        }
        slips.push(Slip { ring: *ring, run, serial: mint.serial() });
        slips.last().copied()
    }

    /// Fills in a slip of this ring. The caller must give up the units.
    pub fn sign(&self, slip: Slip, units: u8) -> Option<Voucher> {
        let Self::Taken { key, ring, .. } = self else { return None };
        (slip.ring == *ring).then(|| Voucher {
            slip,
            units,
            seal: Hash(seal(*key, slip, units).into()),
        })
    }

    /// Whether the voucher is good. It never is again.
    #[must_use]
    pub fn honour(&mut self, voucher: &Voucher) -> bool {
        let Self::Taken { key, slips, .. } = self else { return false };
        let Some(open) = slips.iter().position(|slip| *slip == voucher.slip) else { return false };
        // This comparison takes constant time.
        let good = seal(*key, voucher.slip, voucher.units) == voucher.seal.0;
        if good {
            slips.remove(open);
        }
        good
    }
}

fn seal(key: Hash, slip: Slip, units: u8) -> blake3::Hash {
    hash(key, &[slip.run, slip.serial, units.into()])
}

fn hash(key: Hash, words: &[u64]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_keyed(&key.0);
    words.iter().for_each(|word| _ = hasher.update(&word.to_le_bytes()));
    hasher.finalize()
}
