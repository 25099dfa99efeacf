//! The traces by which the group knows that a path was a link, while no device that had the link runs.

use std::collections::BTreeSet;

use countdown_model::{Scope, SharePath};

use crate::base::fact;

/// For the group to keep, with the number of the version that deletes the `links`.
pub fn traces_of(links: &[SharePath]) -> BTreeSet<u64> {
    links.iter().flat_map(|it| [of_link(it.as_str()), of_sequence(it)]).collect()
}

/// The group has one of these if a link that was on the way to `item`, or among its frames, was deleted.
pub fn traces_on_the_way_to(item: &Scope) -> BTreeSet<u64> {
    let ends = item.paths().iter().chain(item.frames().iter().map(|it| &it.folder));
    let frames = item.frames().iter().filter_map(|it| it.path(it.first).ok());
    ends.flat_map(|it| it.lineage().map(of_link)).chain(frames.map(|it| of_sequence(&it))).collect()
}

fn of_link(path: &str) -> u64 {
    fact("countdown deleted link", &[path.as_bytes()])
}

/// The same for every frame of a sequence, as a range may have millions.
fn of_sequence(frame: &SharePath) -> u64 {
    let stem = frame.name().replace(|it: char| it.is_ascii_digit() || it == '-', "");
    let folder = frame.parent().unwrap_or_default();
    fact("countdown deleted link among frames", &[folder.as_str().as_bytes(), stem.as_bytes()])
}
