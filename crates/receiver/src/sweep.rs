//! Forgets revoked capabilities: their staged files, and which files were their own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::Library;
use countdown_mirror::{HiddenFile, Past, Reach, Verdict};
use countdown_model::history::cover;
use countdown_model::query::CapState;
use countdown_model::{CapId, Refusal};
use countdown_wire::Home;

use crate::disowned;
use crate::hidden::{look_at, stager_of};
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

pub async fn forget_all(store: &Arc<Store>, device: (&Client, &Home), revoked: Vec<CapId>) {
    for cap in revoked {
        forget(store, device, cap).await.ok();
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
/// has a step for that by now, or has lost it. That may be the log of another receiver in the same folder.
async fn forget(store: &Arc<Store>, device: (&Client, &Home), cap: CapId) -> Result<(), Refusal> {
    let own = store.clone();
    let Some(folders) = store.disk().wait_for(move || Ok(begin_to_forget(&own, cap))).await? else {
        return Ok(());
    };
    delete_staged(store, device, cap, &folders).await?;
    let own = store.clone();
    store
        .disk()
        .wait_for(move || {
            disowned::forget(&own.area, cap);
            own.log.record(vec![Entry::Revoked(cap)])
        })
        .await?;
    // The last units of its window may have made more.
    delete_staged(store, device, cap, &folders).await
}

/// The folders in which `cap` has staged files. `None` if it is forgotten already, or cannot be yet.
fn begin_to_forget(store: &Store, cap: CapId) -> Option<BTreeSet<String>> {
    let has_steps = store.log.notes().steps().any(|it| it.cap == cap)
        || store.area.others().any(|it| it.awaited_caps().contains(&cap));
    if has_steps || store.log.notes().old_notes().next().is_some() || !store.area.exists() {
        return None;
    }
    for (_, old) in store.old_stagings.iter().filter(|it| it.0 == cap) {
        std::fs::remove_dir_all(old).ok();
    }
    store.paid_folders.lock().remove(&cap);
    let notes = store.log.notes();
    let has_written = || notes.writers().any(|it| it == cap);
    notes.folders_staged_in(cap).cloned().or_else(|| has_written().then(BTreeSet::new))
}

/// A file that a version may need is left to a prune.
async fn delete_staged(
    store: &Arc<Store>,
    (client, home): (&Client, &Home),
    cap: CapId,
    folders: &BTreeSet<String>,
) -> Result<(), Refusal> {
    let (own, listed) = (store.clone(), folders.clone());
    let list = move || Ok(Vec::from_iter(listed.iter().flat_map(|it| staged_in(&own, it, cap))));
    let files = store.disk().wait_for(list).await?;
    if files.is_empty() {
        return Ok(());
    }
    let library = home.library_dir();
    let library =
        store.disk().wait_for(move || Library::open(library).map_err(io::Error::other)).await?;
    let share = client.share(store.area.share.clone()).await?;
    let reach = Reach::Recent(cover(folders.iter().map(|it| it.parse().unwrap_or_default())));
    let verdict = Verdict::on(files, (client, library.into()), &share, reach).await?;
    verdict.count_on_folder(store.area.top.clone()).await.delete_spare().await;
    Ok(())
}

fn staged_in(store: &Store, folder: &str, cap: CapId) -> Vec<HiddenFile> {
    let names = store.layout.open(folder).and_then(|it| names_in(&it)).unwrap_or_default();
    let own = names.iter().filter(|it| stager_of(it) == Some(cap));
    own.filter_map(|it| look_at(store.area.top.join(folder).join(it), Past::Staged)).collect()
}

fn slice(all: &BTreeSet<CapId>, round: usize) -> Vec<CapId> {
    let first = round % all.len().div_ceil(QUESTIONS).max(1) * QUESTIONS;
    all.iter().skip(first).take(QUESTIONS).copied().collect()
}
