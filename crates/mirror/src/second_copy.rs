//! Asks whether a mirror holds some files now, in a copy that is not the original. A count in the ledger is no answer.

use std::collections::HashSet;

use countdown_client::Client;
use countdown_model::Refusal;
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::AwaitedFile;

pub(crate) use crate::awaited::Apart;
use crate::awaited::ask_which_are_lacking;

/// Those of `files` that `mirror` does not serve from a copy which is `apart`. With `None`, any of its copies counts.
/// If it `stores`, it first copies those that it has only in an adopted folder.
pub(crate) async fn lacking_second_copy<'a>(
    client: &Client,
    mirror: &Appointment,
    apart: Option<Apart<'_>>,
    stores: bool,
    files: &[&'a AwaitedFile],
) -> Result<Vec<&'a AwaitedFile>, Refusal> {
    let (mut held, mut rest): (Vec<_>, Vec<_>) =
        files.iter().partition(|it| mirror.scope.covers(&it.path));
    if held.is_empty() {
        return Ok(rest);
    }
    let mut lacking = held.clone();
    ask_which_are_lacking(client, mirror, (true, false), None, &mut lacking).await?;
    let unheld = HashSet::<_>::from_iter(lacking.iter().copied());
    held.retain(|it| !unheld.contains(it));
    rest.append(&mut lacking);
    if apart.is_some() && !held.is_empty() {
        ask_which_are_lacking(client, mirror, (true, stores), apart, &mut held).await?;
        rest.append(&mut held);
    }
    Ok(rest)
}
