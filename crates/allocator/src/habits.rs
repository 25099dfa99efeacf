//! Whether a leaf keeps to one peer or hops among several. It can cost only time.
//!
//! A leaf that stays does best with its spare units at its peer, its *home*. One that hops does best
//! with them at the leader, as credit. A window is too small for both. See `journal/resting-units.md`.

use std::collections::HashMap;

use countdown_counts::Cap;
use countdown_model::RunId;
use countdown_model::limits::WINDOW;
use countdown_tables::Slot;
use foldhash::fast::FixedState;

use crate::parking::LineRequest;
use crate::policy::Visit;

/// A leaf hops from this many moves on. One move is a new home, and two are a stray read.
const MOVES_OF_A_HOPPER: u8 = 3;
/// A home's lead at first, and at most. So a silent one is replaced after a window of reads.
const LEADS: [u64; 2] = [WINDOW / 4, WINDOW];
/// Moves, and leaves that no longer report, are forgotten at this many calls of [`Habits::age`].
const MAX_AGE: u8 = 2;

/// The leaves that have lately asked for units.
#[derive(Clone, Debug, Default)]
pub struct Habits(HashMap<Slot, Trail, FixedState>);

#[derive(Clone, Debug)]
struct Trail {
    /// The run that the leaf last moved to.
    run: RunId,
    /// By how many reads that run is ahead of all others together. It is the home until it falls
    /// behind, or wants no spare units.
    lead: Option<u64>,
    moves: u8,
    /// The ages of the last move and of the last report.
    moved: u8,
    heard: u8,
}

impl Habits {
    /// Notes a line's report of `served` more reads, which `asks` for more units or only settles.
    pub fn on_report(
        &mut self,
        leaf: &Cap,
        request: &LineRequest,
        served: u64,
        asks: bool,
    ) -> Visit {
        if leaf.fetches() {
            return Visit::Home;
        }
        let (run, lead) = (request.run, (request.want > request.need).then_some(LEADS[0]));
        let new = Trail { run, lead, moves: 0, moved: 0, heard: 0 };
        let trail = match asks {
            true => Some(self.0.entry(request.line.leaf).or_insert(new.clone())),
            false => self.0.get_mut(&request.line.leaf),
        };
        let Some(trail) = trail else { return Visit::Hop };
        trail.heard = 0;
        trail.lead = match trail.run == run {
            true => lead.map(|first| (trail.lead.unwrap_or(first) + served).min(LEADS[1])),
            false => trail.lead.and_then(|lead| lead.checked_sub(served)),
        };
        if asks && trail.run != run && trail.lead.is_none() {
            *trail = Trail { moves: (trail.moves + 1).min(MOVES_OF_A_HOPPER), ..new };
        }
        match trail.lead.is_some() && trail.moves < MOVES_OF_A_HOPPER {
            true if trail.run == run => Visit::Home,
            true => Visit::Side,
            false => Visit::Hop,
        }
    }

    pub fn age(&mut self) {
        self.0.retain(|_, trail| {
            (trail.moved, trail.heard) = ((trail.moved + 1).min(MAX_AGE), trail.heard + 1);
            if trail.moved == MAX_AGE {
                trail.moves = 0;
            }
            trail.heard < MAX_AGE
        });
    }
}
