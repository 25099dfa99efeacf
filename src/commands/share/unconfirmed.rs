//! Keeps an owner's `share` from publishing deliveries that were never confirmed.

use std::collections::BTreeSet;

use countdown_client::Client;
use countdown_model::{Name, Refusal, SharePath};
use countdown_receiver::{Leftovers, disown_replaced_files};
use tokio::task::block_in_place;

use super::Share;
use super::hashes::newest_hashes;
use super::wording::named;
use crate::context::Context;
use crate::output::Output;

impl Share {
    /// The deliveries that a receiver has left in the folder. Also tells the receivers which of their
    /// confirmed files have been replaced there.
    pub(super) fn unconfirmed(&self, is_noted: bool, out: Output) -> BTreeSet<SharePath> {
        block_in_place(|| disown_replaced_files(&self.folder, &self.name));
        let all = block_in_place(|| Leftovers::all_in(&self.folder, &self.name));
        let paths = BTreeSet::from_iter(all.iter().flat_map(Leftovers::places));
        if !paths.is_empty() && is_noted {
            out.note(format_args!(
                "left out {}, whose delivery was never confirmed; the receiver's `serve` settles that, or a `share` once that device is no owner",
                named(&Vec::from_iter(paths.iter().cloned()))
            ));
        }
        paths
    }
}

/// Settles the deliveries in `folder` whose receivers are no longer owners. If the caller `replaces_all`
/// of a version that no peer has, it settles those of every receiver. Call it in the folder's turn.
pub async fn settle_for_lost_receivers(
    context: &Context,
    client: &Client,
    (name, folder): (&Name, &std::path::Path),
    replaces_all: bool,
) -> Result<(), Refusal> {
    for leftovers in block_in_place(|| Leftovers::all_in(folder, name)) {
        let owners = match client.share(name.clone()).await {
            Err(Refusal::NoSuchName(_)) => return Ok(()),
            share => share?.owners,
        };
        let devices = client.devices(false).await?;
        let is_another = |owner| {
            devices.iter().any(|it| it.name == owner && !it.removed && !leftovers.are_of(it.id))
        };
        let is_lost = owners.into_iter().all(is_another);
        if !is_lost && !replaces_all {
            continue;
        }
        let shared = match newest_hashes(context, client, name, &leftovers.paths()).await {
            Ok(shared) if is_lost => Some(shared),
            Err(_) if replaces_all => None,
            _ => continue,
        };
        match block_in_place(|| leftovers.settle(shared.as_ref())) {
            Ok(taken_back) if taken_back.is_empty() => {}
            Ok(taken_back) => context.out.note(format_args!(
                "took back the last delivery of {}, which a lost receiver left unconfirmed; it is kept in \
                 `.countdown/.received`",
                named(&taken_back)
            )),
            Err(error) => context.out.note(format_args!("cannot settle a lost receiver's deliveries: {error}")),
        }
    }
    Ok(())
}
