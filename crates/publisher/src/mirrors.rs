//! Sets the mirrors to work on a new version, and waits for them.

use anyhow::Result;
use countdown_client::Client;
use countdown_mirror::{Awaited, nudge, unreached, wait_for_files};
use countdown_model::Name;
use countdown_model::mirror::Appointment;
use countdown_model::words::counted;
use futures::future::join_all;
use indicatif::HumanBytes;

use crate::context::Output;

/// Returns when the mirrors hold the `awaited` files, and shows what is left meanwhile. Fails if one
/// has no mirror, since the caller may delete its own copy next.
pub async fn wait_for_mirrors(
    client: &Client,
    share: &Name,
    awaited: &Awaited,
    out: Output,
) -> Result<()> {
    let waiting = out.waiting("copying");
    Ok(wait_for_files(client, share, awaited, |it| waiting.set_message(left_to_copy(it))).await?)
}

/// What a wait for these `mirrors` shows.
pub fn left_to_copy(mirrors: &[Appointment]) -> String {
    let missing = mirrors.iter().filter_map(|mirror| mirror.current_report()?.missing);
    let peers = counted(mirrors.len() as u64, "mirror");
    match missing.map(|it| it.bytes).reduce(u64::saturating_add) {
        Some(bytes) => format!("to {peers}, {} to go", HumanBytes(bytes)),
        None => format!("to {peers}"),
    }
}

/// Asks the chosen mirrors that are behind to start now. Each would soon notice by itself, so no
/// failure here is an error.
pub async fn prompt_mirrors(
    client: &Client,
    share: &Name,
    chosen: impl Fn(&Name) -> bool,
    out: Output,
) {
    let mut mirrors = client.mirrors(share.clone()).await.unwrap_or_default();
    mirrors.retain(|mirror| chosen(&mirror.peer) && !mirror.is_complete());
    let nudges = join_all(mirrors.iter().map(|mirror| nudge(client, mirror))).await;
    for (mirror, _) in mirrors.iter().zip(nudges).filter(|(_, nudge)| nudge.is_err()) {
        out.note(format_args!("{} {}", mirror.peer, unreached(mirror.endpoint.as_ref(), "copy")));
    }
}
