//! `share --watch`: publishes a folder's changes as its files settle.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, Watched};
use countdown_model::excludes::ShareExcludes;
use countdown_model::{Outcome, Refusal, Scope, SharePath};
use futures::FutureExt;
use tokio::task::block_in_place;

use super::Share;
use super::publish::Round;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::watcher::{Backlog, Watcher};

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);
/// How often a watch asks whether an exclude has ended, so that it must watch more folders. A new
/// exclude does not wait for this, since every publication reads them.
const EXCLUDES_INTERVAL: Duration = Duration::from_secs(5);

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
        let start = |excludes: &ShareExcludes| {
            block_in_place(|| {
                Watcher::start(&self.folder, watched.clone(), excludes.patterns.clone())
            })
        };
        let mut excludes = self.start(context, client, library, true).await?.rules.published;
        let (mut watcher, mut asked_at) = (start(&excludes)?, Instant::now());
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
            if asked_at.elapsed() > EXCLUDES_INTERVAL {
                let now = client.basis(self.name.clone()).await.ok().and_then(|it| it.excludes);
                if let Some(now) = now.filter(|now| *now != excludes)
                    && let Ok(restarted) = start(&now)
                {
                    (watcher, excludes) = (restarted, now);
                    backlog.add([SharePath::root()].into());
                }
                asked_at = Instant::now();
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
