//! `share --watch`: publishes a folder's changes as its files settle.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, Watched};
use countdown_model::{Name, Outcome, Refusal, Scope};
use futures::FutureExt;
use tokio::task::block_in_place;

use super::Share;
use super::publish::Round;
use super::reverts::Moved;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::output::Output;
use crate::watcher::{Backlog, Watcher};

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);
/// How often a watch asks whether an exclude has ended, so that it must watch more folders. A new
/// exclude does not wait for this, since every publication reads them.
const EXCLUDES_INTERVAL: Duration = Duration::from_secs(5);
/// A report is repeated, since it may have failed, or a plain `share` may have ended it.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

/// What the log and the group were told of the watch's trouble.
#[derive(Default)]
struct Told {
    trouble: Option<String>,
    repeat_at: Option<Instant>,
}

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
        let mut excludes = self.start(context, client, library, true).await?.rules.published;
        let start = || Watcher::start(&self.folder, watched.clone(), excludes.patterns.clone());
        let (watcher, mut asked_at) = (block_in_place(start)?, Instant::now());
        // So that the files which were finished just before this are in the first version.
        tokio::time::sleep(Watched::QUIET).await;
        let first = Round { only: only.clone(), watched: Some(watcher.watched()), changes: None };
        let shared = self.publish(context, client, library, first).await?;
        let (mut root, mut backlog) = (shared.version.root, Backlog::default());
        backlog.published(shared.unfinished, Instant::now());
        let mut told = Told::default();
        loop {
            let trouble = backlog.trouble(Instant::now()).or_else(|| watcher.trouble());
            told.update(trouble, client, &self.name, context.out).await;
            if asked_at.elapsed() > EXCLUDES_INTERVAL {
                let now = client.basis(self.name.clone()).await.ok().and_then(|it| it.excludes);
                if let Some(now) = now.filter(|now| *now != excludes) {
                    block_in_place(|| watcher.set_excludes(now.patterns.clone()));
                    excludes = now;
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
                Err(error) if error.is::<Moved>() => return Err(error),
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

impl Told {
    async fn update(&mut self, trouble: Option<String>, client: &Client, name: &Name, out: Output) {
        if trouble != self.trouble {
            let news = trouble.as_deref().unwrap_or("is no longer in trouble");
            out.note(format_args!("the watch {news}"));
            *self = Self { trouble, repeat_at: Some(Instant::now()) };
        }
        if self.repeat_at.is_some_and(|at| at <= Instant::now()) {
            let has_failed = client.report_watch(name.clone(), self.trouble.clone()).await.is_err();
            let must_repeat = has_failed || self.trouble.is_some();
            self.repeat_at = must_repeat.then(|| Instant::now() + REPORT_INTERVAL);
        }
    }
}
