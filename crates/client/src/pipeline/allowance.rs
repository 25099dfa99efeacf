//! How many units a reader may risk beyond one for each block that it reads. Pure.
//!
//! A *stake* is a unit that was spent on a guess or on a part of a block. A guess's stake comes back
//! when its block is read. Stakes never pass a sixteenth of the count.
//!
//! Many processes may divide one pass, and each leaves its last guesses at further files unread. So
//! those stakes are earned by reading, and their sum is bounded however many processes there are.

use countdown_model::SharePath;

use crate::cache::{Lru, lru, trim};

/// One unit in this many may be at stake.
const UNITS_FOR_A_STAKE: u64 = 16;
/// The most stakes that are kept for guesses within open files, so that scattered reads cannot leave
/// a stream with none. As many again go to the scheduler, to ask twice for blocks that trickle.
const MAX_SET_ASIDE: u64 = 16;
/// Older guesses are forgotten, and their stakes lost.
const MAX_GUESSES: usize = 16_384;

/// What a unit is risked on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stake {
    /// A later block of a file that is being read.
    OpenFile,
    /// A block of a file that nobody has opened.
    NextFile,
    Part,
}

/// What became of a guess whose block has not been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Guessed {
    Staked(Stake),
    Refused,
}

pub(super) struct Allowance {
    /// The units that the capability has had for this reader, top-ups included.
    count: u64,
    spent: u64,
    staked: u64,
    staked_on_next_files: u64,
    /// By path and block.
    guesses: Lru<(SharePath, u64), Guessed>,
    was_short: bool,
}

impl Allowance {
    pub fn new() -> Self {
        let guesses = lru();
        Self { count: 0, spent: 0, staked: 0, staked_on_next_files: 0, guesses, was_short: false }
    }

    /// The group says that the capability has this many units.
    pub fn on_units_left(&mut self, units: u64) {
        (self.count, self.was_short) = (units.saturating_add(self.spent), false);
    }

    pub fn on_unit_spent(&mut self) {
        self.spent += 1;
    }

    /// Whether a larger count would have allowed more, since the group was last heard.
    pub fn was_short(&self) -> bool {
        self.was_short
    }

    /// The scheduler's part of the sixteenth.
    pub fn spare_units(&self) -> u64 {
        (self.sixteenth() / 4).min(MAX_SET_ASIDE)
    }

    /// The most that may be at stake on files that nobody has opened.
    pub fn earned(&self) -> u64 {
        self.spent.saturating_sub(self.staked) / (UNITS_FOR_A_STAKE - 1)
    }

    /// Takes a unit for `stake`, if one is left.
    pub fn take(&mut self, stake: Stake) -> bool {
        let set_aside = self.spare_units() * if stake == Stake::OpenFile { 1 } else { 2 };
        let is_left = self.staked + set_aside < self.sixteenth();
        let earned = self.earned();
        let is_taken = is_left && (stake != Stake::NextFile || self.staked_on_next_files < earned);
        self.was_short |= !is_left;
        self.staked += u64::from(is_taken);
        self.staked_on_next_files += u64::from(is_taken && stake == Stake::NextFile);
        is_taken
    }

    pub fn give_back(&mut self, stake: Stake) {
        self.staked -= 1;
        self.staked_on_next_files -= u64::from(stake == Stake::NextFile);
    }

    /// Like [`Self::take`], for a guess at `block`.
    pub fn guess(&mut self, block: (SharePath, u64), stake: Stake) -> bool {
        let is_taken = self.take(stake);
        if is_taken {
            self.guesses.put(block, Guessed::Staked(stake));
            trim(&mut self.guesses, MAX_GUESSES);
        }
        is_taken
    }

    pub fn guessed(&self, block: &(SharePath, u64)) -> Option<Guessed> {
        self.guesses.peek(block).copied()
    }

    /// A request that fails costs nothing.
    pub fn on_refused(&mut self, block: &(SharePath, u64)) {
        let before = self.guesses.peek_mut(block).map(|it| std::mem::replace(it, Guessed::Refused));
        if let Some(Guessed::Staked(stake)) = before {
            self.give_back(stake);
        }
    }

    /// A reader wants `block`. A guess at it was in vain unless it `is_there` or on its way.
    pub fn on_wanted(&mut self, block: &(SharePath, u64), is_there: bool) {
        if let (Some(Guessed::Staked(stake)), true) = (self.guesses.pop(block), is_there) {
            self.give_back(stake);
        }
    }

    fn sixteenth(&self) -> u64 {
        sixteenth(self.count.max(self.spent))
    }
}

/// The most of `units` that may be wasted.
pub(crate) fn sixteenth(units: u64) -> u64 {
    units / UNITS_FOR_A_STAKE
}

/// The count that pays for `reads` whole blocks, and for all the parts and guesses that it allows besides.
pub fn count_with_parts(reads: u64) -> u64 {
    reads.saturating_add(reads / (UNITS_FOR_A_STAKE - 1))
}
