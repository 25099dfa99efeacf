//! Which mirrors a command waits for.

use countdown_client::Client;
use countdown_mirror::{nudge, unreached};
use countdown_model::Name;
use countdown_model::mirror::Appointment;
use futures::future::join_all;

use crate::output::Output;

/// Those of `mirrors` that a command waits for. It passes over, with a note, each that keeps a copy only
/// because it has published, and does not answer. That one will do its `task` later.
pub async fn worth_awaiting(
    client: &Client,
    mirrors: &[Appointment],
    task: &str,
    out: Output,
) -> Vec<Name> {
    let judge = async |it: &Appointment| {
        if it.is_deliberate || it.ended || nudge(client, it).await.is_ok() {
            return Some(it.peer.clone());
        }
        out.note(format_args!("{} {}", it.peer, unreached(it.endpoint.as_ref(), task)));
        None
    };
    join_all(mirrors.iter().map(judge)).await.into_iter().flatten().collect()
}
