//! Mirrors: peers that serve another device's share.
//!
//! There is no copying protocol, and nobody sends a mirror orders. Its [`Replicator`] reads its
//! appointments from the ledger, grants itself a counted capability for each version that it
//! lacks, downloads as any holder would, and reports to the ledger how far it has come. An owner
//! that needs the copies calls [`wait_for_copies`] or [`wait_for_files`], which watch those reports.

mod aside;
mod attempt;
mod awaited;
mod calls;
mod claims;
mod copying;
mod disk_limit;
mod disks;
mod export;
mod former_links;
mod gc;
mod groups;
mod holding;
mod last_work;
mod later_work;
mod laying_out;
mod manifests;
mod names;
mod offers;
mod old_tree;
mod other_groups;
mod own_names;
mod permits;
mod plan;
mod records;
mod replicator;
mod reverting;
mod scrub;
mod second_copy;
mod store;
#[cfg(test)]
mod stories;
mod tended;
mod tree_names;
mod turns;
mod twice;
mod unasked;
mod unheld;
mod unsynced;
mod upkeep;
mod wait;
mod withdrawn;

use std::ops::ControlFlow;
use std::sync::Arc;

use countdown_model::Refusal;

pub use claims::check_former_copy;
pub use export::{Export, Exported, Lost};
pub use former_links::ask_where_links_led;
pub use gc::{Freed, HiddenFile, Past, Reach, Verdict, forget, hold_off_pruning, prune};
pub use last_work::{LastPublished, ask_for_last_work};
pub use later_work::{
    ask_one_for_later_work, ask_what_is_set_aside, find_later_work, find_other_groups,
    has_names_of_later_work,
};
pub use offers::{OtherOffers, SilentMirrors, offer};
pub use other_groups::{describe_other_groups, in_stores, other_groups_folders};
pub use records::ShareRecords;
pub use replicator::{Holdings, Replicator};
pub use reverting::{fetch_manifest, held_by_no_peer};
pub use store::{adopted_copies, fetched_folder, is_a_mirrors_own};
pub use unheld::held_nowhere;
pub use upkeep::{ask_for_missing_manifests, ask_what_is_held, verify_former_copy};
pub use wait::{
    Awaited, Wanted, find_unmirrored, nudge, require_second_copies, require_unshare_heard,
    unreached, wait_for_copies, wait_for_files, wait_for_version,
};
pub use withdrawn::WithdrawnList;

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Like [`blocking`], for long work. Its argument says to break off once nobody awaits the result.
async fn while_awaited<T: Send + 'static>(
    work: impl FnOnce(&(dyn Fn() -> ControlFlow<()> + Sync)) -> T + Send + 'static,
) -> T {
    let waiter = Arc::new(());
    let seen = Arc::downgrade(&waiter);
    let awaited = move || match seen.strong_count() {
        0 => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    blocking(move || work(&awaited)).await
}

fn local(error: std::io::Error) -> Refusal {
    Refusal::LocalFault(format!("the device's home cannot be used: {error}"))
}
