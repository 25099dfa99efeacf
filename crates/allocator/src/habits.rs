//! Whether a leaf keeps to a few peers or hops among many. It can cost only time.
//!
//! A leaf that stays does best with its spare units at its peer, its *depot*. One that hops does best
//! with them at the leader, as credit. A window is too small for both. See `journal/resting-units.md`.
//!
//! A reader with several depots says so. One depot has to be told from a hop by the reports.

use std::collections::HashMap;

use countdown_counts::Cap;
use countdown_ledger::Ledger;
use countdown_model::RunId;
use countdown_model::limits::{RESTING, WINDOW};
use countdown_tables::Slot;
use foldhash::fast::FixedState;

use crate::parking::LineRequest;
use crate::policy::{self, Visit};

/// A leaf hops from this many moves on. One move is a new depot, and two are a stray read.
const MOVES_OF_A_HOPPER: u8 = 3;
/// A depot's lead at first, and at most. So a silent one is replaced after a window of reads.
const LEADS: [u64; 2] = [WINDOW / 4, WINDOW];
/// Moves, and leaves that no longer report, are forgotten at this many calls of [`Habits::age`].
const MAX_AGE: u8 = 2;
/// A leaf has no more depots than this, whatever a peer says.
const MAX_DEPOTS: usize = 8;

/// The leaves that have lately asked for units.
#[derive(Clone, Debug, Default)]
pub struct Habits(HashMap<Slot, Trail, FixedState>);

#[derive(Clone, Debug)]
struct Trail {
    /// The run that the leaf last moved to.
    run: RunId,
    /// By how many reads that run is ahead of all others together. It is the depot until it falls
    /// behind, or wants no spare units.
    lead: Option<u64>,
    /// The leaf does better there with no credit: the run could take none, is busy enough for a
    /// reserve, or has every file. Until then each new run may be just a stop on the way.
    has_settled: bool,
    moves: u8,
    /// The ages of the last move and of the last report.
    moved: u8,
    heard: u8,
    /// The runs that have lately reported as one of several depots, in the order of their last reports.
    depots: Vec<Depot>,
}

#[derive(Clone, Debug)]
struct Depot {
    run: RunId,
    /// The age of its last report.
    heard: u8,
}

impl Trail {
    fn visit(&self, run: RunId) -> Visit {
        let is_depot = match self.depots[..] {
            [] if self.lead.is_none() || self.moves == MOVES_OF_A_HOPPER => return Visit::Hop,
            [] if !self.has_settled => return Visit::Hop,
            [] => self.run == run,
            _ => self.depots.iter().any(|depot| depot.run == run),
        };
        if is_depot { Visit::Depot } else { Visit::Side }
    }
}

impl Habits {
    /// Notes a line's report of `served` more reads, which `asks` for more units or only settles.
    pub fn on_report(
        &mut self,
        ledger: &Ledger,
        request: &LineRequest,
        served: u64,
        asks: bool,
    ) -> Visit {
        let leaf = &ledger.caps()[request.line.leaf];
        if leaf.fetches() {
            return Visit::Depot;
        }
        let (run, lead) = (request.run, (request.want > request.need).then_some(LEADS[0]));
        let (has_settled, moves, moved, heard, depots) = Default::default();
        let new = Trail { run, lead, has_settled, moves, moved, heard, depots };
        let trail = match asks || request.depots > 1 {
            true => Some(self.0.entry(request.line.leaf).or_insert(new.clone())),
            false => self.0.get_mut(&request.line.leaf),
        };
        let Some(trail) = trail else { return Visit::Hop };
        trail.heard = 0;
        trail.depots.retain(|depot| depot.run != run);
        if request.depots > 1 {
            trail.depots.push(Depot { run, heard: 0 });
            // A silent depot never passes on that its reader has replaced it.
            let named = usize::from(request.depots).min(MAX_DEPOTS);
            trail.depots.drain(..trail.depots.len().saturating_sub(named));
            // Whichever depot is left alone later is then the only one at once.
            (trail.lead, trail.moves, trail.has_settled) = (None, 0, true);
        }
        if !trail.depots.is_empty() {
            return trail.visit(run);
        }
        trail.lead = match trail.run == run {
            true => lead.map(|first| (trail.lead.unwrap_or(first) + served).min(LEADS[1])),
            false => trail.lead.and_then(|lead| lead.checked_sub(served)),
        };
        if asks && trail.run != run && trail.lead.is_none() {
            *trail = Trail { moves: (trail.moves + 1).min(MOVES_OF_A_HOPPER), ..new };
        }
        if trail.run == run && !trail.has_settled {
            trail.has_settled = !request.near
                || u64::from(request.recent) > RESTING
                || ledger.serves_on_demand(request.line.run, leaf.share);
        }
        trail.visit(run)
    }

    pub fn is_depot(&self, request: &LineRequest, leaf: &Cap) -> bool {
        let trail = self.0.get(&request.line.leaf);
        leaf.fetches() || trail.is_some_and(|trail| trail.visit(request.run) == Visit::Depot)
    }

    /// The part of the window that is due to the line, if its run is one of several depots. They divide
    /// what other runs leave, as those may be silent for good.
    pub fn share(&self, request: &LineRequest, ledger: &Ledger) -> Option<u64> {
        let depots = &(request.depots > 1).then(|| self.0.get(&request.line.leaf))??.depots;
        let find = |run| depots.iter().find(|depot| depot.run == run);
        find(request.run)?;
        let mut others = ledger.inherited_window(request.line.leaf);
        let mut named = usize::from(request.depots).min(MAX_DEPOTS);
        for line in ledger.caps()[request.line.leaf].lines() {
            if find(ledger.runs().serial(line.run)).is_none() {
                // It may be a depot that is not being read, and then needs no share beside its part.
                (others, named) = (others + line.part(), named.saturating_sub(1));
            }
        }
        Some(policy::share(others, depots.len().max(named) as u64))
    }

    pub fn age(&mut self) {
        self.0.retain(|_, trail| {
            (trail.moved, trail.heard) = ((trail.moved + 1).min(MAX_AGE), trail.heard + 1);
            if trail.moved == MAX_AGE {
                trail.moves = 0;
            }
            trail.depots.iter_mut().for_each(|depot| depot.heard += 1);
            trail.depots.retain(|depot| depot.heard < MAX_AGE);
            trail.heard < MAX_AGE
        });
    }
}
