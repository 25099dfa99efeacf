//! `share --watch`: publishes a folder's changes as its files settle.

use std::time::{Duration, Instant};

use anyhow::Result;
use countdown_client::Client;
use countdown_content::{Library, Watched};
use countdown_mirror::ShareRecords;
use countdown_model::excludes::ShareExcludes;
use countdown_model::{Name, Outcome, Refusal, Scope, SharePath};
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

/// A watch that has begun to look at its folder.
struct Looking {
    watcher: Watcher,
    /// Those that `watcher` goes by, and when the group was last asked for them.
    excludes: ShareExcludes,
    asked_at: Instant,
}

impl Share {
    /// Ends only at a denial, or at bad usage. All else is tried again.
    pub(super) async fn watch(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        only: Option<Scope>,
    ) -> Result<()> {
        // Hashing cannot be interrupted, and needs no tidying up.
        let out = context.out;
        tokio::spawn(stop_signal()?.map(move |()| out.exit(Ok(()), false)));
        let watched = only.clone().unwrap_or_else(Scope::everything);
        let (mut backlog, mut told) = (Backlog::default(), Told::default());
        let (mut looking, mut root, mut is_first_try) = (None::<Looking>, None, true);
        backlog.add(vec![SharePath::root()]);
        loop {
            if let Some(changed) = backlog.due(Instant::now()) {
                let is_narrow = changed.iter().all(|path| watched.covers(path));
                let changes = Scope::new(changed, Vec::new()).ok().filter(|_| is_narrow);
                let attempt = async {
                    let looking = match &mut looking {
                        Some(looking) => looking,
                        None => {
                            looking.insert(self.look(context, client, library, &watched).await?)
                        }
                    };
                    let (watched, changes) =
                        (looking.watcher.watched(), root.map(|it| (it, changes)));
                    let round = Round { only: only.clone(), watched: Some(watched), changes };
                    self.publish(context, client, library, round).await
                };
                match attempt.await {
                    Ok(shared) => {
                        root = Some(shared.version.root);
                        backlog.published(shared.unfinished, Instant::now());
                    }
                    Err(error) if ends_a_watch(&error, is_first_try) => return Err(error),
                    Err(error) => {
                        context.out.note(format_args!("not published yet: {error:#}"));
                        backlog.failed(format!("{error:#}"), Instant::now());
                    }
                }
                if !std::mem::take(&mut is_first_try) {
                    tokio::time::sleep(PAUSE).await;
                }
            }
            let trouble = backlog.trouble(Instant::now());
            let trouble = trouble.or_else(|| looking.as_ref()?.watcher.trouble());
            told.update(trouble, client, &self.name, context.out).await;
            match &mut looking {
                Some(looking) => backlog.add(looking.changes(client, &self.name).await),
                None => tokio::time::sleep(PAUSE).await,
            }
        }
    }

    async fn look(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        watched: &Scope,
    ) -> Result<Looking> {
        ShareRecords::new(&context.home).review(client).await?;
        let excludes = self.start(context, client, library, true).await?.rules.published;
        let start = || Watcher::start(&self.folder, watched.clone(), excludes.patterns.clone());
        let watcher = block_in_place(start)?;
        // So that the files which were finished just before this are in the first version.
        tokio::time::sleep(Watched::QUIET).await;
        Ok(Looking { watcher, excludes, asked_at: Instant::now() })
    }
}

impl Looking {
    /// Waits a moment for changes.
    async fn changes(&mut self, client: &Client, name: &Name) -> Vec<SharePath> {
        if self.asked_at.elapsed() > EXCLUDES_INTERVAL {
            let now = client.basis(name.clone()).await.ok().and_then(|it| it.excludes);
            if let Some(now) = now.filter(|now| *now != self.excludes) {
                block_in_place(|| self.watcher.set_excludes(now.patterns.clone()));
                self.excludes = now;
            }
            self.asked_at = Instant::now();
        }
        self.watcher.changed(Instant::now() + PAUSE).await
    }
}

/// Bad input ends only the first try, when whoever gave it is still there to see that.
fn ends_a_watch(error: &anyhow::Error, is_first_try: bool) -> bool {
    match error.downcast_ref().map(Refusal::outcome) {
        Some(Outcome::Denied) => true,
        Some(Outcome::BadInput | Outcome::NotFound) => is_first_try || error.is::<Moved>(),
        _ => false,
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
