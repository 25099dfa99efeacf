//! How many units a line gets.

use super::messages::WINDOW;

/// The end of the window that only waiting reads may use.
const RESERVE: u64 = 16;
/// Every grant costs a report, and comes back whole. Handing out each remainder would grind a
/// backlogged leaf's window into single units, and the grantors would never catch up.
pub const LEAST_LEFTOVER: u64 = 24;

/// One line's request, and all that the rule may know.
#[derive(Clone, Copy)]
pub struct Ask {
    /// More units that waiting reads need.
    pub need: u64,
    /// More units that the line would like, `need` included.
    pub want: u64,
    /// What the line's run holds of the leaf.
    pub held: u64,
    /// What all runs hold of the leaf.
    pub window: u64,
    /// The leaf's lines, this one included.
    pub lines: u64,
    /// What the counts have free.
    pub free: u64,
    /// By how much the counts have more free than outstanding.
    pub surplus: u64,
    /// Some line is parked for these units.
    pub contended: bool,
    /// A parked line has just had units, whose return will bring another chance.
    pub leftover: bool,
}

/// The most that one run may hold. If it falls silent, a quarter of what it could have had is left.
fn most_held(window: u64, held: u64) -> u64 {
    let left_by_others = WINDOW - (window - held);
    (left_by_others * 3 / 4).max(left_by_others.min(1))
}

/// How much of a `need` the window allows.
pub fn room(window: u64, held: u64, need: u64, leftover: bool) -> u64 {
    let room = most_held(window, held).saturating_sub(held);
    if leftover && room < need.min(LEAST_LEFTOVER) { 0 } else { room.min(need) }
}

pub fn allow(ask: Ask) -> u64 {
    let needed = room(ask.window, ask.held, ask.need, ask.contended && ask.leftover).min(ask.free);
    if ask.contended || needed < ask.need {
        return needed;
    }

    let by_window = (WINDOW - RESERVE).saturating_sub(ask.window + needed);
    // Spare units never put more of a count out on peers than stays free, so they taper to none.
    let by_count = (ask.surplus / 2).saturating_sub(needed);
    let held = ask.held + needed;
    let fair = ((WINDOW - RESERVE) / ask.lines.max(1)).max(1);
    let share = fair.min(most_held(ask.window, ask.held)).min(held + by_window.min(by_count));
    let spare = ask.want.saturating_sub(needed).min(share.saturating_sub(held));
    needed + spare
}
