//! Which units the leader may tell a run of before it has logged that. The promises rest on this.
//!
//! An advance must come from credit that is committed, and go to a run whose enrolment is committed.
//! Then the credit covers it in whatever part of the leader's log survives.

use std::collections::HashMap;
use std::fmt;

use countdown_model::refill::{Advance, Epoch, LineAdvance};
use countdown_model::{RunId, ShareId};
use foldhash::fast::FixedState;

use crate::table::Slot;

#[derive(Clone)]
pub struct Dispenser {
    key: [u8; 32],
    /// The serial of the last entry that has committed.
    committed: u64,
    leaves: HashMap<Slot, Leaf, FixedState>,
    runs: HashMap<RunId, Run, FixedState>,
}

/// A leaf that has lately asked for units.
#[derive(Clone, Debug, Default)]
struct Leaf {
    /// Additions to its credit, with the entries that hold them. Older ones have committed.
    top_ups: Vec<(u64, u64)>,
    idle: bool,
}

/// A run that is enrolled for these shares, by these entries.
#[derive(Clone, Debug, Default)]
struct Run {
    shares: Vec<(ShareId, u64)>,
    idle: bool,
}

/// Leaves out the key.
impl fmt::Debug for Dispenser {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.committed, &self.leaves, &self.runs).fmt(f)
    }
}

impl Dispenser {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, committed: 0, leaves: HashMap::default(), runs: HashMap::default() }
    }

    pub fn on_commit(&mut self, serial: u64) {
        self.committed = serial;
    }

    /// Notes that `leaf` asks for units. Returns whether it had done so lately.
    pub fn on_ask(&mut self, leaf: Slot) -> bool {
        let known = self.leaves.get_mut(&leaf).map(|leaf| leaf.idle = false).is_some();
        known || self.leaves.insert(leaf, Leaf::default()).is_some()
    }

    /// Whether [`Self::take_idle`] will return `leaf` once it stops asking.
    pub fn watches(&self, leaf: Slot) -> bool {
        self.leaves.contains_key(&leaf)
    }

    pub fn on_top_up(&mut self, leaf: Slot, serial: u64, units: u64) {
        let top_ups = &mut self.leaves.entry(leaf).or_default().top_ups;
        top_ups.retain(|(serial, _)| *serial > self.committed);
        top_ups.push((serial, units));
    }

    /// The committed part of the leaf's `credit`. The oldest units are the first to leave it.
    pub fn committed_credit(&self, leaf: Slot, credit: u64) -> u64 {
        credit.saturating_sub(self.pending(leaf).map(|(_, units)| units).sum())
    }

    /// The serial of the entry whose commit leaves `units` of the leaf's `credit` committed.
    pub fn entry_covering(&self, leaf: Slot, credit: u64, units: u64) -> u64 {
        let mut later = 0;
        let needed = self.pending(leaf).rev().find(|(_, added)| {
            later += added;
            later + units > credit
        });
        needed.map_or(self.committed, |(serial, _)| serial)
    }

    /// Whether the run's enrolment for `share` has committed, or `None` if it has none.
    pub fn enrolment(&mut self, run: RunId, share: ShareId) -> Option<bool> {
        let run = self.runs.get_mut(&run)?;
        run.idle = false;
        let (_, serial) = run.shares.iter().find(|(enrolled, _)| *enrolled == share)?;
        Some(*serial <= self.committed)
    }

    pub fn on_enrolled(&mut self, run: RunId, share: ShareId, serial: u64) {
        self.runs.entry(run).or_default().shares.push((share, serial));
    }

    /// Returns whether the run was enrolled. The caller must then end its enrolment.
    pub fn forget_run(&mut self, run: RunId) -> bool {
        self.runs.remove(&run).is_some()
    }

    /// Forgets the leaves and runs that have not asked since the last call, and returns them in
    /// order. The caller must end their credit and their enrolment.
    pub fn take_idle(&mut self) -> (Vec<Slot>, Vec<RunId>) {
        let leaves = self.leaves.extract_if(|_, leaf| std::mem::replace(&mut leaf.idle, true));
        let runs = self.runs.extract_if(|_, run| std::mem::replace(&mut run.idle, true));
        let mut idle = (Vec::from_iter(leaves.map(|it| it.0)), Vec::from_iter(runs.map(|it| it.0)));
        idle.0.sort_unstable();
        idle.1.sort_unstable();
        idle
    }

    /// `number` is the batch's sequence and the advance's part.
    pub fn seal(
        &self,
        run: (Epoch, RunId),
        number: (u64, u64),
        lines: Vec<LineAdvance>,
    ) -> Advance {
        let advance = Advance { sequence: number.0, part: number.1, lines, seal: [0; 16] };
        Advance { seal: self.seal_of(run, &advance), ..advance }
    }

    /// Whether the leader of that epoch gave `advance` to that run.
    pub fn is_genuine(&self, run: (Epoch, RunId), advance: &Advance) -> bool {
        // One comparison of whole numbers, whose time does not tell how many bytes were right.
        u128::from_le_bytes(self.seal_of(run, advance)) == u128::from_le_bytes(advance.seal)
    }

    fn seal_of(&self, run: (Epoch, RunId), advance: &Advance) -> [u8; 16] {
        let sealed = (run, advance.sequence, advance.part, &advance.lines);
        let bytes = postcard::to_stdvec(&sealed).expect("numbers encode");
        *blake3::keyed_hash(&self.key, &bytes).as_bytes().first_chunk().expect("32 bytes")
    }

    /// The leaf's top-ups that have not committed, oldest first.
    fn pending(&self, leaf: Slot) -> impl DoubleEndedIterator<Item = (u64, u64)> {
        let top_ups = self.leaves.get(&leaf).map_or(&[][..], |leaf| &leaf.top_ups);
        top_ups.iter().copied().filter(|(serial, _)| *serial > self.committed)
    }
}
