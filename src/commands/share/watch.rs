//! `share --watch`: publishes a folder's changes as its files settle.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, Watched};
use countdown_model::{Outcome, Refusal, Scope};
use futures::FutureExt;
use tokio::task::block_in_place;

use super::Share;
use super::publish::Round;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::watcher::{Backlog, Watcher};

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);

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
        let start = || Watcher::start(&self.folder, watched.clone(), self.excludes.clone());
        let watcher = block_in_place(start)?;
        // So that the files which were finished just before this are in the first version.
        tokio::time::sleep(Watched::QUIET).await;
        let first = Round { only: only.clone(), watched: Some(watcher.watched()), changes: None };
        let shared = self.publish(context, client, library, first).await?;
        let (mut root, mut backlog) = (shared.version.root, Backlog::default());
        backlog.published(shared.unfinished, Instant::now());
        let mut told = None;
        loop {
            let trouble = backlog.trouble(Instant::now()).or_else(|| watcher.trouble());
            if trouble != told {
                context.out.note(trouble.as_deref().unwrap_or("the watch is well again"));
                told = trouble;
            }
            backlog.add(watcher.changed(Instant::now() + PAUSE).await);
            let Some(changed) = backlog.due(Instant::now()) else { continue };
            let is_narrow = changed.iter().all(|path| watched.covers(path));
            let changes = Scope::new(changed, Vec::new()).ok().filter(|_| is_narrow);
            let (watched, changes) = (Some(watcher.watched()), Some((root, changes)));
            let round = Round { only: only.clone(), watched, changes };
            match self.publish(context, client, library, round).await {
                Ok(shared) => {
                    root = shared.version.root;
                    backlog.published(shared.unfinished, Instant::now());
                }
                Err(error) => match error.downcast::<Refusal>()? {
                    refusal if refusal.outcome() == Outcome::Denied => bail!(refusal),
                    refusal => {
                        context.out.note(format_args!("not published yet: {refusal}"));
                        backlog.failed(refusal.to_string(), Instant::now());
                    }
                },
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
