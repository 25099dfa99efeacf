//! Finds the files that a receiver has renamed into a folder, and has neither published nor taken back.

use std::collections::BTreeSet;
use std::path::Path;

use countdown_model::{Name, SharePath};

use crate::area::Area;
use crate::layout::Layout;
use crate::log::Log;
use crate::spot::Spot;

/// The deliveries in `folder` that no writer has had confirmed, as when their receiver was stopped. Their
/// writers may be revoked, so no publication but their receiver's may take them. Call it in the folder's turn.
pub fn unconfirmed_in(folder: &Path, share: &Name) -> BTreeSet<SharePath> {
    let (mut paths, layout) = (BTreeSet::new(), Layout::of(folder));
    for log in Area::folders_in(folder, share).flat_map(Log::open) {
        for note in log.notes().unsettled() {
            let is_there = Spot::find(&layout, &note.path).and_then(|it| it.holds(note));
            paths.extend(is_there.unwrap_or(true).then(|| note.path.clone()));
        }
    }
    paths
}
