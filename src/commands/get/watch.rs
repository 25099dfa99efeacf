//! `get --watch`: brings a copy from version to version.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::{Capability, KeptCopy};
use countdown_model::{Backoff, Outcome, Refusal};
use futures::FutureExt;
use serde_json::json;
use tokio::time::sleep;

use super::report::{complete, downloading, note_absent, summary};
use crate::output::Output;

/// How long `--watch` waits to try again after a failure, unless a version comes first.
pub(super) const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

/// Whether a watch that meets `error` at its start was refused, or given something wrong.
pub(super) fn is_final(error: &anyhow::Error) -> bool {
    let outcome = error.downcast_ref().map(Refusal::outcome);
    matches!(outcome, Some(Outcome::Denied | Outcome::BadInput | Outcome::NotFound))
}

/// Ends well when it is stopped, and otherwise only at a failure that waiting cannot mend.
pub(super) async fn keep_current(
    mut copy: KeptCopy,
    dest: &Path,
    mut version: Capability,
    stop: impl Future<Output = ()>,
    out: Output,
) -> Result<()> {
    let (stop, mut backoff, mut absent) = (stop.shared(), RETRY, Vec::new());
    loop {
        let adopts = copy.is_adopting();
        let update = async {
            if copy.before_choosing(&version).await? {
                version = tokio::select! {
                    () = stop.clone() => version.clone(),
                    newest = version.very_newest() => newest?,
                };
            }
            copy.update(&version, downloading(out), stop.clone()).await
        };
        let updated = update.await;
        let number = version.version().unwrap_or_default();
        let retry = match complete(updated, &mut copy, adopts, out) {
            Err(_) if stop.peek().is_some() => return Ok(()),
            Err(refusal) if refusal.outcome() == Outcome::Denied => bail!(refusal),
            // Once there is a folder, the trouble is at some name in it, and the user can mend that.
            Err(refusal) if refusal.outcome() == Outcome::BadInput && !dest.is_dir() => {
                bail!(refusal)
            }
            Ok(updated) => {
                let newly_absent =
                    updated.shortfall.absent.iter().filter(|it| !absent.contains(*it));
                newly_absent.for_each(|item| note_absent(item, out));
                let mut value = json!(updated);
                value["version"] = number.into();
                out.result(&value, format_args!("version {number}: {}", summary(&updated)))?;
                absent = updated.shortfall.absent;
                backoff.reset();
                copy.has_passed_over().then_some(Duration::ZERO)
            }
            Err(refusal) => {
                out.note(format_args!("version {number} is not complete yet: {refusal}"));
                Some(backoff.next_delay())
            }
        };
        tokio::select! {
            biased;
            () = stop.clone() => return Ok(()),
            newer = version.newer() => version = newer?,
            () = sleep(retry.unwrap_or_default()), if retry.is_some() => {}
        }
    }
}
