//! How many units a reader may risk beyond one for each block that it reads.
//!
//! A *stake* is a unit that was spent on a guess, on a part of a block, or on fetching a block again.
//! A guess's stake comes back when its block is read. The stakes of all the device's processes never
//! pass a sixteenth of the count, and they add them up in a [`StakeLog`]. Of a count that other devices
//! draw on too, only this device's [portion](CapView::portion) counts.
//!
//! A process that cannot write one knows nothing of the others, which may be dividing a pass with it.
//! It earns its guesses at further files by reading, which bounds their sum too. So does a pooled child
//! whose ceiling is above its parent's count, since any number of such jobs may follow it.

use countdown_model::SharePath;
use countdown_model::query::CapView;

use super::stake_log::StakeLog;
use crate::cache::{Lru, lru, trim};

/// One unit in this many may be at stake.
const UNITS_FOR_A_STAKE: u64 = 16;
/// The most stakes that go to the scheduler, to ask twice for blocks that trickle.
const MAX_SPARE_UNITS: u64 = 16;
/// Older guesses are forgotten, and their stakes lost.
const MAX_GUESSES: usize = 16_384;

/// What a unit is risked on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stake {
    /// A later block of a file that is being read.
    OpenFile,
    /// A block of a file that nobody has opened.
    NextFile,
    /// A further fetch in a block that is read: for a part of it, or because it left the cache too soon.
    Repeat,
    /// A listing that is needed only if peers drop the reader's version.
    Outline,
}

/// What became of a guess whose block has not been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Guessed {
    Staked(Stake),
    Refused,
}

pub(super) struct Stakes {
    log: Option<StakeLog>,
    /// The units that the capability has had for its readers, top-ups included.
    count: u64,
    /// The most of those that are this device's.
    portion: u64,
    /// Its ceiling is above what the count that it draws on has left.
    is_open_ended: bool,
    /// Those that are yet to be spent, as far as this process knows.
    left: u64,
    spent: u64,
    staked: u64,
    staked_on_next_files: u64,
    /// By path and block.
    guesses: Lru<(SharePath, u64), Guessed>,
}

impl Stakes {
    pub fn new(log: Option<StakeLog>) -> Self {
        Self {
            log,
            count: 0,
            portion: u64::MAX,
            is_open_ended: false,
            left: 0,
            spent: 0,
            staked: 0,
            staked_on_next_files: 0,
            guesses: lru(),
        }
    }

    pub fn on_status(&mut self, CapView { units, portion, reads_left, .. }: &CapView) {
        let used = if self.log.is_some() { units.served } else { self.spent };
        self.left = units.free + units.outstanding;
        self.count = self.left.saturating_add(used);
        self.portion = portion.unwrap_or(u64::MAX);
        self.is_open_ended = portion.is_some() && *reads_left < self.left;
    }

    pub fn on_unit_spent(&mut self) {
        (self.spent, self.left) = (self.spent + 1, self.left.saturating_sub(1));
    }

    /// The scheduler's part of the sixteenth.
    pub fn spare_units(&self) -> u64 {
        (sixteenth(self.left.saturating_add(self.spent).min(self.portion)) / 4).min(MAX_SPARE_UNITS)
    }

    pub fn units_left(&self) -> u64 {
        self.left
    }

    /// How many guesses of any kind could be at stake at once.
    pub fn most_guesses(&self) -> u64 {
        self.most(Stake::NextFile)
    }

    /// Takes a unit for `stake`, if one is left.
    pub fn take(&mut self, stake: Stake) -> bool {
        if stake == Stake::NextFile && self.staked_on_next_files >= self.earned() {
            return false;
        }
        let most = self.most(stake);
        let is_taken = self.staked < most
            && match self.log.as_ref().map(|log| log.raise_to(self.staked + 1, most)) {
                Some(Ok(is_left)) => is_left,
                Some(Err(error)) => {
                    tracing::warn!(%error, "read-ahead is not recorded, so it will be shorter");
                    self.log = None;
                    false
                }
                None => true,
            };
        self.staked += u64::from(is_taken);
        self.staked_on_next_files += u64::from(is_taken && stake == Stake::NextFile);
        is_taken
    }

    /// The stakes that are left for blocks that the disk loses. The log is on that disk, so this goes by
    /// the process's own.
    pub fn losable_blocks(&self) -> u64 {
        self.most(Stake::Repeat).saturating_sub(self.staked)
    }

    pub fn on_block_lost(&mut self) {
        self.staked += 1;
    }

    /// Another capability may have paid for the path when the stake was taken.
    pub fn give_back(&mut self, stake: Stake) {
        self.staked = self.staked.saturating_sub(1);
        self.staked_on_next_files -= u64::from(stake == Stake::NextFile);
        self.log.iter().for_each(|log| log.lower_to(self.staked));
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

    /// A quarter is only for guesses within open files, so that nothing else can leave a stream with none.
    /// Outlines leave half of the rest.
    fn most(&self, stake: Stake) -> u64 {
        let for_streams = if stake == Stake::OpenFile { 0 } else { self.sixteenth() / 4 };
        let most = self.sixteenth().saturating_sub(self.spare_units() + for_streams);
        if stake == Stake::Outline { most.div_ceil(2) } else { most }
    }

    /// The most that this process may have at stake on files that nobody has opened.
    pub fn earned(&self) -> u64 {
        let blocks_read = self.spent.saturating_sub(self.staked);
        let earned = blocks_read / (UNITS_FOR_A_STAKE - 1);
        match (self.is_open_ended, &self.log) {
            // Each such job also pays for a listing of its own, out of the same margin.
            (true, _) => earned / 2,
            (false, Some(_)) => u64::MAX,
            (false, None) => earned,
        }
    }

    fn sixteenth(&self) -> u64 {
        sixteenth(self.count.max(self.spent).min(self.portion))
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
