//! Forgets revoked capabilities: their staged files, and which files were their own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_model::query::CapState;
use countdown_model::{CapId, Refusal};
use rustix::fs::{AtFlags, unlinkat};

use crate::disowned;
use crate::hidden::stager_of;
use crate::notes::Entry;
use crate::spot::names_in;
use crate::store::Store;

pub const INTERVAL: Duration = Duration::from_secs(2);
/// The most capabilities of each kind that one round asks the grantors about.
const QUESTIONS: usize = 16;

/// Those of this round's capabilities that are revoked. It touches no disk.
pub async fn find_revoked(store: &Store, client: &Client, round: usize) -> Vec<CapId> {
    let writers = BTreeSet::from_iter(store.log.notes().writers());
    // Those that have never committed come round sooner, as all that they sent is still staged.
    let mut others = BTreeSet::from_iter(store.log.notes().stagers());
    others.extend(store.paid_folders.lock().keys());
    others.extend(store.old_stagings.iter().map(|it| it.0));
    let mut revoked = Vec::new();
    for cap in slice(&(&others - &writers), round).into_iter().chain(slice(&writers, round)) {
        if is_revoked(client, cap).await {
            revoked.push(cap);
        }
    }
    revoked
}

pub async fn forget_all(store: &Arc<Store>, revoked: Vec<CapId>) {
    for cap in revoked {
        let store = store.clone();
        store.disk().wait_for(move || forget(&store, cap)).await.ok();
    }
}

/// False also if the grantors do not answer.
pub async fn is_revoked(client: &Client, cap: CapId) -> bool {
    match client.show(cap).await {
        Ok(view) => view.state == CapState::Revoked,
        Err(refusal) => matches!(refusal, Refusal::Revoked | Refusal::UnknownCapability),
    }
}

/// The group accepts no more of a revoked capability. So a version has one of its staged files only if a log
/// has a step for that by now. That may be the log of another receiver in the same folder.
fn forget(store: &Store, cap: CapId) -> io::Result<()> {
    let has_steps = store.log.notes().steps().any(|it| it.cap == cap)
        || store.area.others().any(|it| it.awaited_caps().contains(&cap));
    if has_steps || store.log.notes().old_notes().next().is_some() || !store.area.exists() {
        return Ok(());
    }
    for (_, old) in store.old_stagings.iter().filter(|it| it.0 == cap) {
        std::fs::remove_dir_all(old).ok();
    }
    store.paid_folders.lock().remove(&cap);
    let folders = store.log.notes().folders_staged_in(cap).cloned();
    if folders.is_none() && store.log.notes().writers().all(|it| it != cap) {
        return Ok(());
    }
    let delete_staged = || {
        for folder in folders.iter().flatten().flat_map(|it| store.layout.open(it)) {
            for name in names_in(&folder).iter().flatten().filter(|it| stager_of(it) == Some(cap)) {
                unlinkat(&folder, name, AtFlags::empty()).ok();
            }
        }
    };
    delete_staged();
    disowned::forget(&store.area, cap);
    store.log.record(vec![Entry::Revoked(cap)])?;
    // The last units of its window may have made more.
    delete_staged();
    Ok(())
}

fn slice(all: &BTreeSet<CapId>, round: usize) -> Vec<CapId> {
    let first = round % all.len().div_ceil(QUESTIONS).max(1) * QUESTIONS;
    all.iter().skip(first).take(QUESTIONS).copied().collect()
}
