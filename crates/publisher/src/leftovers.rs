//! Finishes what receivers have left undone in a folder, so that no `share` sees half of a delivery.

use std::path::Path;

use countdown_client::Client;
use countdown_model::{Name, Refusal};
use countdown_receiver::{Leftovers, disown_replaced_files};
use tokio::task::block_in_place;

use super::hashes::newest_hashes;
use super::wording::named;
use crate::context::Context;

/// Call it in the folder's turn. If the caller `replaces_all` of the newest version, no peer need have that.
/// It also tells the receivers which of their files have been replaced there.
pub async fn settle_deliveries(
    context: &Context,
    client: &Client,
    (name, folder): (&Name, &Path),
    replaces_all: bool,
) -> Result<(), Refusal> {
    let (home, group) = (&context.home, client.group().roster().group);
    block_in_place(|| disown_replaced_files(home, folder, name));
    for leftovers in block_in_place(|| Leftovers::all_in(home, group, folder, name)) {
        let (paths, must_settle) = (leftovers.paths(), leftovers.may_be_unconfirmed());
        let unsettled = |why: &dyn std::fmt::Display| {
            format!(
                "cannot settle the last delivery of {}: {why}; start its receiver",
                named(&paths)
            )
        };
        let (shared, is_lost) = match client.share(name.clone()).await {
            Err(Refusal::NoSuchName(_)) => (None, false),
            share => {
                let (owners, devices) = (share?.owners, client.devices(false).await?);
                let is_another = |owner| {
                    devices
                        .iter()
                        .any(|it| it.name == owner && !it.removed && !leftovers.are_of(it.id))
                };
                let shared = match newest_hashes(context, client, name, &paths).await {
                    Err(why) if must_settle && !replaces_all => {
                        return Err(Refusal::Unavailable(unsettled(&why)));
                    }
                    shared => shared.ok(),
                };
                let is_lost =
                    owners.into_iter().all(is_another) && (shared.is_some() || replaces_all);
                (shared, is_lost)
            }
        };
        match block_in_place(|| leftovers.settle(shared.as_ref(), is_lost)) {
            Ok(taken_back) if taken_back.is_empty() => {}
            Ok(taken_back) => context.out.note(format_args!(
                "took back the last delivery of {}, which an earlier release left unconfirmed; it is kept in \
                 `.countdown/.received`",
                named(&taken_back)
            )),
            Err(error) if must_settle => return Err(Refusal::LocalFault(unsettled(&error))),
            Err(error) => context.out.note(unsettled(&error)),
        }
    }
    Ok(())
}
