//! How many units a guest gets. It can cost only time.

use std::time::Duration;

/// The most that one guest holds of a leaf. If it falls silent, the others have the rest.
pub const MAX_LOAN: u64 = 32;
/// A working peer has one line on a leaf, briefly two.
pub const LINES_PER_GUEST: usize = 4;
/// Free units that are kept for reads that wait. Spare units come only from the rest.
const KEPT_FOR_NEEDS: u64 = 16;
/// When guests have held a leaf's units for this long while others waited, those go to the leader.
pub const STUCK: Duration = Duration::from_millis(100);

/// How many of the `wanted` spare units a guest gets, when `free` are left.
pub fn spare(wanted: u64, free: u64) -> u64 {
    wanted.min(free.saturating_sub(KEPT_FOR_NEEDS))
}
