//! Whether a run that is enrolled for some paths may be advanced the credit of a leaf.
//!
//! A needless "yes" only makes the credit wait for that run after a change of leader. So this gives
//! one wherever the exact answer would take long.

use countdown_model::{Effort, Frames, Scope, SharePath};

/// The most steps for one pair of scopes.
const STEPS_PER_PAIR: usize = 1 << 13;
/// Scopes with more pairs of an item and a frame range are not compared.
const FRAME_PAIRS: usize = 1 << 16;

/// Says yes wherever [`met_in_format5`] did, so that no advance of an earlier release goes unclaimed.
pub fn may_meet(enrolled: &Scope, leaf: &Scope, effort: &Effort) -> bool {
    if effort.is_spent() || has_too_many_frames(enrolled, leaf) {
        return true;
    }
    let own = Effort::new(STEPS_PER_PAIR);
    let meets = enrolled.meets_within(leaf, &own).unwrap_or(true);
    effort.include(&own);
    meets
}

/// The rule of formats 4 and 5, which took two patterns to meet only if they had the same text.
pub fn met_in_format5(enrolled: &Scope, leaf: &Scope) -> bool {
    let (few, many) =
        if enrolled.size() <= leaf.size() { (enrolled, leaf) } else { (leaf, enrolled) };
    let in_range = |range: &Frames| {
        let holds = |path: &SharePath| path.is_within(&range.folder) && few.covers(path);
        let overlaps = |own: &Frames| few.covers(&own.folder) || overlap(own, range);
        many.reveals(&range.folder)
            && (many.covers(&range.folder)
                || many.paths().iter().any(holds)
                || many.frames().iter().any(overlaps))
    };
    has_too_many_frames(few, many)
        || few.paths().iter().any(|path| many.reveals(path))
        || few.frames().iter().any(in_range)
}

fn has_too_many_frames(one: &Scope, other: &Scope) -> bool {
    one.size() * other.frames().len() + one.frames().len() * other.size() > FRAME_PAIRS
}

fn overlap(one: &Frames, other: &Frames) -> bool {
    // Different paddings spell the same name only for numbers that need neither.
    let least = match one.width.max(other.width) {
        digits if digits > 1 && one.width != other.width => {
            10u32.checked_pow(u32::from(digits) - 1)
        }
        _ => Some(0),
    };
    (&one.folder, &one.prefix, &one.suffix) == (&other.folder, &other.prefix, &other.suffix)
        && least.is_some_and(|it| it.max(one.first).max(other.first) <= one.last.min(other.last))
}
