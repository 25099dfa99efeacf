//! How `share` shows paths and progress.

use countdown_content::Progress;
use countdown_model::SharePath;
use indicatif::ProgressBar;

use crate::output::number;

/// The first few of `paths`, for a message.
pub(crate) fn named(paths: &[SharePath]) -> String {
    const SHOWN: usize = 10;
    let first: Vec<_> = paths.iter().take(SHOWN).map(|path| format!("`{path}`")).collect();
    match paths.len().saturating_sub(SHOWN) {
        0 => first.join(", "),
        more => format!("{} and {} more", first.join(", "), number(more as u64)),
    }
}

/// Shows a library's progress on `bar`.
pub fn hashing(bar: ProgressBar) -> impl Fn(Progress) + Send + Sync {
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.bytes);
    }
}
