//! Forgets revoked capabilities: their staged files, and which files were their own.

use std::time::Duration;

use countdown_client::Client;
use countdown_model::query::CapState;
use countdown_model::{CapId, Refusal};

use crate::inbox::Inbox;
use crate::notes::Entry;
use crate::{disk, disowned};

pub const INTERVAL: Duration = Duration::from_secs(2);
/// The most capabilities of each kind that one round asks the grantors about.
const QUESTIONS: usize = 16;

pub async fn once<T>(inbox: &Inbox<T>, client: &Client, round: usize) {
    let area = inbox.store.area.clone();
    let mut stagers = disk::wait_for(move || Ok(area.stagers())).await.unwrap_or_default();
    stagers.sort_unstable();
    let writers = Vec::from_iter(inbox.store.log.notes().writers());
    for cap in slice(&stagers, round).chain(slice(&writers, round)) {
        if is_revoked(client, cap).await {
            let area = inbox.store.area.clone();
            let delete = move || {
                area.delete_staged(cap);
                disowned::forget(&area, cap);
            };
            tokio::task::spawn_blocking(delete).await.ok();
            inbox.log.submit(Entry::Revoked(cap)).await.ok();
        }
    }
}

/// False also if the grantors do not answer.
pub async fn is_revoked(client: &Client, cap: CapId) -> bool {
    match client.show(cap).await {
        Ok(view) => view.state == CapState::Revoked,
        Err(refusal) => matches!(refusal, Refusal::Revoked | Refusal::UnknownCapability),
    }
}

fn slice(all: &[CapId], round: usize) -> impl Iterator<Item = CapId> {
    let mut slices = all.chunks(QUESTIONS);
    slices.nth(round % slices.len().max(1)).into_iter().flatten().copied()
}
