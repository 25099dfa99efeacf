//! How `share` shows paths and progress.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Once;

use countdown_content::{DEFAULT_SETTLE, Kind, Progress};
use countdown_model::SharePath;
use countdown_model::words::some_of;
use indicatif::ProgressBar;

use super::Share;
use crate::context::Output;

/// A version's paths, and what each is.
pub(super) type Entries = BTreeMap<SharePath, Kind>;

/// The first few of `paths`, for a message.
pub(crate) fn named(paths: &[SharePath]) -> String {
    some_of(paths)
}

/// The nearest comes first.
pub(super) fn folders_above(path: &SharePath) -> impl Iterator<Item = SharePath> {
    successors(path.parent(), SharePath::parent)
}

/// Leaves out each folder that has another of `paths` in it.
pub(super) fn deepest(mut paths: Vec<SharePath>) -> Vec<SharePath> {
    let above: BTreeSet<_> = paths.iter().flat_map(folders_above).collect();
    paths.retain(|path| !above.contains(path));
    paths
}

/// Shows a library's progress on `bar`.
pub fn hashing(bar: ProgressBar) -> impl Fn(Progress) + Send + Sync {
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.bytes);
    }
}

impl Share {
    /// Shows the hashing, and says once why files have to rest, unless the owner chose for how long.
    pub(super) fn progress(&self, out: Output) -> impl Fn(Progress) + Send + Sync {
        static TOLD: Once = Once::new();
        let (show, is_default) = (hashing(out.progress("hashing")), self.settle.is_none());
        move |progress| {
            show(progress);
            if progress.awaits_rest && is_default {
                TOLD.call_once(|| {
                    out.note(format_args!(
                        "some files must rest for {} s once closed, as the kernel cannot say who is \
                         writing them; run on their disk's machine with CAP_LEASE, or give a shorter \
                         --settle",
                        DEFAULT_SETTLE.as_secs()
                    ));
                });
            }
        }
    }
}
