//! How many units a line gets, and how much credit a leaf keeps.
//!
//! Only the leader runs this, and the log holds its answers, so it can change with any release.

use std::time::Duration;

use countdown_model::limits::{RESTING, WINDOW};

/// The end of the window that is kept for a second peer, and for waiting reads while a leaf hops.
const LAST_UNITS: u64 = WINDOW - RESTING;
/// Fewer peers than this never hold a whole window between them.
pub const MIN_HOLDERS: u64 = 4;
/// Every grant costs a report, and comes back whole. Handing out each remainder would grind a
/// backlogged leaf's window into single units, and the grantors would never catch up.
pub const MIN_LEFTOVER: u64 = 24;
/// Committed credit that is kept for reads that wait. Spare units come only from the rest.
const CREDIT_FOR_NEEDS: u64 = 24;
/// The end of the window that credit never takes. If the leader falls and a peer stays silent, the
/// leaf carries on with these.
const BEYOND_CREDIT: u64 = 8;
/// A fast reader that refills through the log needs this many units for each second of a sync: 800
/// reads a second, for two syncs, and half as much again to work off an election.
const LOGGED_UNITS_A_SECOND: f64 = 2_400.0;
/// A count with less to spare would miss units that rest at the wrong peer, and earns no reserve. So
/// its leaf relies on credit, even at a depot.
const AMPLE: u64 = 4 * WINDOW;

/// What a line is to its leaf.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Visit {
    /// The leaf's spare units rest there.
    Depot,
    /// The leaf reads there beside its depot, so the line gets only what reads wait for.
    Side,
    /// The leaf has no depot, so its spare units rest at the leader as credit.
    #[default]
    Hop,
}

/// One line's request, and all that the rule may know. The leader's own credit counts as free.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ask {
    /// More units that waiting reads need.
    pub need: u64,
    /// More units that the line would like, `need` included.
    pub want: u64,
    /// All that it would like to be able to spend at once.
    pub stock: u64,
    /// What the line's run holds of the leaf's window.
    pub held: u64,
    /// What all runs hold of that window, or may hold.
    pub window: u64,
    /// The leaf's lines, this one included.
    pub lines: u64,
    /// The leaf's other lines that are parked, up to [`MIN_HOLDERS`].
    pub rivals: u64,
    /// What the counts have free.
    pub free: u64,
    /// By how much the counts have more free than outstanding.
    pub surplus: u64,
    pub visit: Visit,
    /// The line's [`share`], if it is at one of several depots.
    pub share: Option<u64>,
    /// Its reads need more than that.
    pub is_pressed: bool,
    /// Some line is parked for these units.
    pub contended: bool,
    /// A parked line has just had units, whose return will bring another chance.
    pub leftover: bool,
    /// The leaf's committed credit, if it has credit and the line's run may have advances.
    pub advanceable: Option<u64>,
    /// What credit must leave of the window because the disks are slow. See [`kept_for_log`].
    pub kept_for_log: u64,
}

/// The answer to an [`Ask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amounts {
    pub units: u64,
    /// The credit that the leaf should then have. What it has beyond that is left to drain.
    pub credit: u64,
}

/// The answer to an [`Ask`] of a busy depot whose run makes checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reserve {
    pub units: u64,
    pub allowance: u64,
}

impl Ask {
    /// The most of the window that the line's run may hold while no read waits there.
    fn most_stocked(self) -> u64 {
        max_stocked(self.window - self.held).min(self.share.unwrap_or(RESTING))
    }

    /// The allowance that is due to a line with a reserve. Depots that are pressed may have nearly all
    /// of the window between them.
    fn allowance(self) -> u64 {
        let left = (WINDOW - (self.window - self.held)).saturating_sub(MIN_HOLDERS);
        let pressed = self.share.filter(|_| self.is_pressed).map_or(0, |it| widest(it).min(left));
        self.most_stocked().max(pressed).min(self.stock).max(self.held)
    }
}

/// The most that one run may hold beside `others` while no read waits there. If it falls silent, a
/// quarter of what it could have had is left.
fn max_stocked(others: u64) -> u64 {
    (WINDOW - others) * RESTING / WINDOW
}

/// The same while reads wait. They may have the last units, which a fast reader needs, less a unit for
/// each peer that the leaf's `lines` are short of. So it outlasts three silent peers: they keep 48, 14 and 1.
/// A unit is kept for each of its `rivals` too, since a line that has waited may have fallen silent meanwhile.
fn max_held(others: u64, lines: u64, rivals: u64) -> u64 {
    let (left, kept) = (WINDOW - others, MIN_HOLDERS.saturating_sub(lines.max(2)).max(rivals));
    max_stocked(others).max(left.min(LAST_UNITS).saturating_sub(kept)).max(left.min(1))
}

/// The part of the window for each of `depots`, while other runs hold `others`. Together they get what
/// one would, so a leaf carries on even if all fall silent. The parts are even, as a reader turns to
/// another depot sooner than a part could follow. See `journal/units-at-several-homes.md`.
pub fn share(others: u64, depots: u64) -> u64 {
    (max_stocked(others) / depots).max(1)
}

/// The most of the window that a depot with this `share` may keep.
fn widest(share: u64) -> u64 {
    share + share / 4
}

/// The part of the window to which a depot should keep, if it holds too much.
pub fn trim(Ask { share, held, need, .. }: Ask) -> Option<u8> {
    share.filter(|share| need == 0 && held > widest(*share)).map(|share| share as u8)
}

/// The units that a leaf needs to carry on through the log, should a peer fall with the leader and
/// hold up its credit. It binds from syncs of 7 ms. See `journal/a-leader-and-a-peer.md`.
pub fn kept_for_log(sync: Duration) -> u64 {
    ((sync.as_secs_f64() * LOGGED_UNITS_A_SECOND) as u64).min(WINDOW - CREDIT_FOR_NEEDS)
}

/// How much of the need the window allows.
pub fn room(Ask { window, held, need, lines, rivals, .. }: Ask, leftover: bool) -> u64 {
    let room = max_held(window - held, lines, rivals).saturating_sub(held);
    if leftover && room < need.min(MIN_LEFTOVER) { 0 } else { room.min(need) }
}

/// Tops a depot's line up from `held` units to its `recent` reads, as far as the counts allow:
/// `largest` tells that for an allowance. A line that would get no more than that gets a plain grant.
pub fn reserve(ask: Ask, held: u64, recent: u64, largest: impl Fn(u64) -> u64) -> Option<Reserve> {
    let allowance = ask.allowance();
    let is_narrow = allowance * 3 >= ask.held * 4;
    // Only a grant carries an allowance, so a full reserve takes one more unit for it.
    let wanted = if is_narrow && recent > allowance { recent.max(held + 1) } else { recent };
    let target = wanted.min(largest(allowance)).min(held + ask.surplus / 2);
    let units = target.saturating_sub(held);
    // A line with a reserve is never parked, so nothing would recall the rest of its share.
    let has_room = allowance * 4 >= ask.share.unwrap_or(RESTING);
    let is_due = ask.need > 0 || units * 4 >= target || is_narrow;
    (target > allowance && units >= ask.need.max(1) && has_room && is_due && trim(ask).is_none())
        .then_some(Reserve { units, allowance })
}

pub fn allow(ask: Ask) -> Amounts {
    let needed = room(ask, ask.contended && ask.leftover).min(ask.free);
    if ask.contended || needed < ask.need {
        return Amounts { units: needed, credit: 0 };
    }
    let spare = spare(ask, needed);
    Amounts { units: needed + spare, credit: credit(ask, needed, spare) }
}

/// What a line gets beyond the `needed` units.
fn spare(ask: Ask, needed: u64) -> u64 {
    // Spare units never put more of a count out on peers than stays free, so they taper to none.
    let by_count = (ask.surplus / 2).saturating_sub(needed);
    let by_run = ask.most_stocked().saturating_sub(ask.held + needed);
    let wanted = ask.want.saturating_sub(needed).min(by_count).min(by_run);
    // Spare units that wait for the log would hold up every advance to the line behind them.
    let by_credit =
        ask.advanceable.map_or(wanted, |it| it.saturating_sub(needed + CREDIT_FOR_NEEDS));
    let most = match (ask.visit, ask.surplus >= AMPLE) {
        (Visit::Side, _) => 0,
        (Visit::Depot, true) => wanted,
        (Visit::Depot, false) => by_credit,
        (Visit::Hop, false) if ask.advanceable.is_some() => 0,
        (Visit::Hop, _) => {
            let by_window = RESTING.saturating_sub(ask.window + needed);
            let by_share = (RESTING / ask.lines).max(1).saturating_sub(ask.held + needed);
            by_window.min(by_share).min(by_credit)
        }
    };
    wanted.min(most)
}

/// The credit that a leaf should have once a line has got these units. It never brings what is out
/// beyond half of what the count has left, which [`most_forfeited`] relies on.
///
/// [`most_forfeited`]: countdown_model::limits::most_forfeited
pub fn credit(ask: Ask, needed: u64, spare: u64) -> u64 {
    let most_out = match ask.visit {
        Visit::Hop => WINDOW - BEYOND_CREDIT,
        Visit::Depot | Visit::Side if ask.surplus < AMPLE => RESTING,
        Visit::Depot | Visit::Side => 0,
    };
    let by_window = most_out.saturating_sub(ask.window + needed + spare);
    let by_count = (ask.surplus / 2).saturating_sub(needed + spare);
    by_window.min(by_count).min(RESTING).min(WINDOW - ask.kept_for_log)
}
