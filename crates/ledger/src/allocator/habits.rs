//! Whether a leaf keeps to one peer or hops among several. It can cost only time.
//!
//! A leaf that stays does best with its spare units at its peer. One that hops does best with them at
//! the leader, as credit. A window is too small for both. See `journal/resting-units.md`.

use std::collections::HashMap;

use countdown_model::RunId;
use foldhash::fast::FixedState;

use super::parking::LineRequest;
use crate::caps::Cap;
use crate::table::Slot;

/// A leaf hops from this many moves on. One move is a failover, and two are a stray read.
const MOVES_OF_A_HOPPER: u8 = 3;

/// What a request shows of its leaf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Habit {
    Stays,
    /// It gets credit.
    Hops,
    Unknown,
}

/// The leaves that have lately asked for units.
#[derive(Clone, Debug, Default)]
pub struct Habits(HashMap<Slot, Trail, FixedState>);

#[derive(Clone, Debug)]
struct Trail {
    /// The run that asked last.
    run: RunId,
    moves: u8,
    /// It has not moved since the last [`Habits::age`].
    is_old: bool,
}

impl Habit {
    pub fn of(gets_credit: bool) -> Self {
        if gets_credit { Self::Hops } else { Self::Unknown }
    }
}

impl Habits {
    /// Notes a request for units of `leaf`, and says whether spare ones are to rest at its run. A run
    /// that wants none leaves room for credit.
    pub fn on_ask(&mut self, leaf: &Cap, request: &LineRequest) -> bool {
        if leaf.fetches() {
            return true;
        }
        let new = Trail { run: request.run, moves: 0, is_old: false };
        let trail = self.0.entry(request.line.leaf).or_insert(new.clone());
        if trail.run != request.run {
            *trail = Trail { moves: (trail.moves + 1).min(MOVES_OF_A_HOPPER), ..new };
        }
        trail.moves < MOVES_OF_A_HOPPER && request.want > request.need
    }

    /// Forgets the leaves that have not moved since the last call.
    pub fn age(&mut self) {
        self.0.retain(|_, trail| !std::mem::replace(&mut trail.is_old, true));
    }
}
