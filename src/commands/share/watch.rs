//! `share --watch`: publishes a folder's changes as its files settle.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::Library;
use countdown_model::{Backoff, Outcome, Refusal, Scope};
use futures::FutureExt;
use tokio::task::block_in_place;

use super::Share;
use super::publish::Round;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::watcher::Watcher;

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);
/// How long `--watch` waits to try again after a failure, unless something changes.
const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

impl Share {
    pub(super) async fn watch(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        only: Option<Scope>,
    ) -> Result<()> {
        // Hashing cannot be interrupted, and needs no tidying up.
        tokio::spawn(stop_signal()?.map(|()| std::process::exit(0)));
        let watched = only.clone().unwrap_or_else(Scope::everything);
        let mut watcher = block_in_place(|| {
            Watcher::start(&self.folder, watched.clone(), self.excludes.clone())
        })?;
        let first = Round { only: only.clone(), unsettled: Some(BTreeSet::new()), changes: None };
        let mut root = self.publish(context, client, library, first).await?;
        let (mut changed, mut backoff, mut retry) = (BTreeSet::new(), RETRY, None);
        loop {
            changed.extend(watcher.settled(retry).await?);
            let is_narrow = changed.iter().all(|path| watched.covers(path));
            let changes = Scope::new(changed.iter().cloned().collect(), Vec::new())
                .ok()
                .filter(|_| is_narrow);
            let (unsettled, changes) = (Some(watcher.unsettled()), Some((root, changes)));
            match self
                .publish(context, client, library, Round { only: only.clone(), unsettled, changes })
                .await
            {
                Ok(published) => {
                    (root, backoff, retry) = (published, RETRY, None);
                    changed.clear();
                }
                Err(error) => match error.downcast::<Refusal>()? {
                    refusal if refusal.outcome() == Outcome::Denied => bail!(refusal),
                    refusal => {
                        context.out.note(format_args!("not published yet: {refusal}"));
                        retry = Some(Instant::now() + backoff.next_delay());
                    }
                },
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
