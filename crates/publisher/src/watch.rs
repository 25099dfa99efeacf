//! `share --watch`: publishes a folder's changes as its files settle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use countdown_client::Client;
use countdown_content::{Library, Watched};
use countdown_mirror::ShareRecords;
use countdown_model::excludes::ShareExcludes;
use countdown_model::{Hash, Name, Outcome, Refusal, Scope, SharePath};
use countdown_publishing::{Change, Hold, LastRecord, Proposal, Shared, Withheld};
use countdown_wire::Home;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::Share;
use super::links::Undecided;
use super::presence::{Presence, untroubled};
use super::round::Round;
use crate::context::Context;
use crate::watcher::{Backlog, PendingDeletions, Watcher};

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);
/// How often a watch asks whether an exclude has ended, so that it must watch more folders. A new
/// exclude does not wait for this, since every publication reads them.
const EXCLUDES_INTERVAL: Duration = Duration::from_secs(5);
/// A report is repeated, since it may have failed, or a plain `share` may have ended it.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);
/// How often a watch looks again at what it holds back. An owner's answer changes no file, so it has no event.
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// How long a watch that ends tries to tell the group so.
const FAREWELL: Duration = Duration::from_secs(1);

/// One run of `share --watch`.
pub(super) struct Watch<'a> {
    pub share: &'a Share,
    pub context: &'a Context,
    pub client: &'a Client,
    pub library: &'a Library,
    pub only: Option<Scope>,
}

/// What the log and the group were told of the watch's trouble.
#[derive(Default)]
struct Told {
    trouble: Option<String>,
    repeat_at: Option<Instant>,
}

/// What one attempt passes on to the next.
#[derive(Default)]
struct State {
    looking: Option<Looking>,
    /// The version that was published last.
    root: Option<Hash>,
    /// See [`Round::resumed`].
    resumed: Option<u64>,
    undecided: Undecided,
    last_record: LastRecord,
    deletions: PendingDeletions,
    /// See [`Proposal::held`].
    held: BTreeMap<SharePath, Hold>,
    /// When to look at those again.
    review_at: Option<Instant>,
}

/// A watch that has begun to look at its folder.
struct Looking {
    watcher: Watcher,
    /// Those that `watcher` goes by, and when the group was last asked for them.
    excludes: ShareExcludes,
    asked_at: Instant,
}

impl Watch<'_> {
    /// Ends only at a denial, or at bad usage. All else is tried again.
    pub async fn run(
        &self,
        stopped: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        let Self { share, context, client, .. } = *self;
        let presence = Presence::begin(&context.home, &share.name);
        let presence = Arc::new(presence.context("cannot note the watch in the home")?);
        let leave = || {
            let (home, client, name) = (context.home.clone(), client.clone(), share.name.clone());
            let presence = presence.clone();
            async move {
                presence.end();
                timeout(FAREWELL, withdraw(&home, &client, name)).await.ok();
            }
        };
        // Hashing cannot be interrupted, and needs no tidying up.
        let (out, on_end) = (context.out, leave());
        tokio::spawn(async move {
            let ended = stopped.await;
            on_end.await;
            out.exit(ended)
        });
        let ended = self.keep_publishing().await;
        leave().await;
        ended
    }

    async fn keep_publishing(&self) -> Result<()> {
        let Self { share, context, client, .. } = *self;
        let settle = Duration::from_secs(share.settle.unwrap_or(0));
        let (mut backlog, mut told) = (Backlog::default(), Told::default());
        let (mut state, mut is_first_try) = (State::default(), true);
        backlog.add(vec![SharePath::root()]);
        loop {
            if state.review_at.is_some_and(|at| at <= Instant::now()) {
                // Each look at a rotten file reads all of it, and its answer has an event.
                let others = state.held.iter().filter(|it| !it.1.is_about_rot());
                backlog.add(others.map(|it| it.0.clone()).collect());
                state.review_at = None;
            }
            if let Some(changed) = backlog.due(Instant::now()) {
                match self.attempt(changed, &mut state).await {
                    Ok((unfinished, rested)) => {
                        backlog.published(unfinished, rested, Instant::now())
                    }
                    Err(error) if ends_a_watch(&error, is_first_try) => return Err(error),
                    Err(error) => {
                        backlog.add(block_in_place(|| self.note_links(&state)));
                        context.out.note(format_args!("not published yet: {error:#}"));
                        backlog.failed(format!("{error:#}"), Instant::now());
                    }
                }
                if !std::mem::take(&mut is_first_try) {
                    tokio::time::sleep(PAUSE).await;
                }
            }
            let trouble = backlog.trouble(settle, Instant::now()).or_else(|| state.trouble());
            told.update(trouble, context, client, &share.name).await;
            match &mut state.looking {
                Some(looking) => backlog.add(looking.changes(client, &share.name).await),
                None => tokio::time::sleep(PAUSE).await,
            }
        }
    }

    fn watched(&self) -> Scope {
        self.only.clone().unwrap_or_else(Scope::everything)
    }

    /// Publishes what has `changed`. Returns the files to come back for, and when the first of them
    /// will have rested.
    async fn attempt(
        &self,
        mut changed: Vec<SharePath>,
        state: &mut State,
    ) -> Result<(BTreeSet<SharePath>, Option<Instant>)> {
        let Self { share, context, client, library, ref only } = *self;
        let watched = self.watched();
        // A renamed file is known for rotten only beside its old name.
        let rotten = Vec::from_iter(state.held.iter().filter(|it| it.1.is_about_rot()));
        if rotten.iter().any(|(path, _)| changed.iter().any(|it| path.is_within(it))) {
            changed.extend(rotten.into_iter().map(|it| it.0.clone()));
        }
        let is_narrow = changed.iter().all(|path| watched.covers(path));
        let changes = Scope::new(changed, Vec::new()).ok().filter(|_| is_narrow);
        let looking = match &mut state.looking {
            Some(looking) => looking,
            None => state.looking.insert(self.look(&watched).await?),
        };
        let mut seen = looking.watcher.watched();
        seen.has_published = state.root.is_some();
        let round = Round {
            is_dry_run: false,
            silent_mirrors: None,
            only: only.clone(),
            deletions: share
                .deletions(only, state.root.map(|_| state.deletions.due(Instant::now()))),
            watched: Some(seen.clone()),
            changes: state.root.map(|it| (it, changes.clone())),
            resumed: state.resumed,
            undecided: state.undecided.clone(),
            last_record: state.last_record.clone(),
            delivered: None,
            turn: None,
        };
        let Shared { version, mut unfinished, proposal, .. } =
            share.publish(context, client, library, round).await?;
        state.root = Some(version.root);
        if state.resumed.is_none() {
            state.resumed = client.share(share.name.clone()).await.ok().map(|it| it.resumed);
        }
        // These wait for an owner, whose decision makes the watch look at everything.
        let (_, withheld) = Withheld::split(&looking.excludes.patterns);
        unfinished.retain(|path| !withheld.0.contains_key(path));
        let rested = seen.keep_only(&unfinished);
        let Proposal { merge, put_off, held, .. } = proposal.expect("a published version has one");
        state.held.retain(|path, _| changes.as_ref().is_some_and(|it| !it.covers(path)));
        state.held.extend(held);
        if !state.held.is_empty() {
            state.review_at.get_or_insert(Instant::now() + REVIEW_INTERVAL);
        }
        unfinished.extend(put_off.iter().cloned());
        let has_added_files = merge.changes.iter().any(Change::is_an_addition);
        let due = state.deletions.update(put_off, has_added_files, Instant::now());
        Ok((unfinished, rested.into_iter().chain(due).min()))
    }

    fn note_links(&self, state: &State) -> Vec<SharePath> {
        let patterns =
            state.looking.as_ref().map_or(&self.share.excludes, |it| &it.excludes.patterns);
        let noted = self.share.note_links(&self.context.home, patterns, &self.watched());
        noted.unwrap_or_else(|error| {
            self.context.out.note(format_args!("cannot note where links lead: {error:#}"));
            Vec::new()
        })
    }

    async fn look(&self, watched: &Scope) -> Result<Looking> {
        let Self { share, context, client, library, .. } = *self;
        ShareRecords::new(&context.home).review(client).await?;
        let excludes = share.start(context, client, library, true).await?.rules.published;
        let start = || Watcher::start(&share.folder, watched.clone(), excludes.patterns.clone());
        let watcher = block_in_place(start)?;
        // So that the files which were finished just before this are in the first version.
        tokio::time::sleep(Watched::QUIET).await;
        Ok(Looking { watcher, excludes, asked_at: Instant::now() })
    }
}

impl State {
    fn trouble(&self) -> Option<String> {
        let undecided = self.undecided.lock().expect("no holder panics").clone();
        let held = || super::questions::about(&self.held);
        undecided.or_else(|| self.looking.as_ref()?.watcher.trouble()).or_else(held)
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

/// Tells the group that this device watches the share no longer. A report of trouble stays.
async fn withdraw(home: &Home, client: &Client, name: Name) -> Result<(), Refusal> {
    let (myself, share) = tokio::try_join!(client.myself(), client.share(name.clone()))?;
    let own = share.watch_troubles.iter().find(|it| it.device == myself.name);
    if own.is_some_and(|it| it.why.is_empty()) && untroubled(home, &name).is_none() {
        client.report_watch(name, None).await?;
    }
    Ok(())
}

/// Bad input ends only the first try, when whoever gave it is still there to see that.
fn ends_a_watch(error: &anyhow::Error, is_first_try: bool) -> bool {
    match error.downcast_ref().map(Refusal::outcome) {
        Some(Outcome::Denied) => true,
        Some(Outcome::BadInput | Outcome::NotFound) => is_first_try,
        _ => false,
    }
}

impl Told {
    async fn update(
        &mut self,
        trouble: Option<String>,
        context: &Context,
        client: &Client,
        name: &Name,
    ) {
        if trouble != self.trouble {
            let news = trouble.as_deref().unwrap_or("is no longer in trouble");
            context.out.note(format_args!("the watch {news}"));
            *self = Self { trouble, repeat_at: Some(Instant::now()) };
        }
        if self.repeat_at.is_some_and(|at| at <= Instant::now()) {
            let report = self.trouble.clone().or_else(|| untroubled(&context.home, name));
            let has_failed = client.report_watch(name.clone(), report).await.is_err();
            let must_repeat = has_failed || self.trouble.is_some();
            self.repeat_at = must_repeat.then(|| Instant::now() + REPORT_INTERVAL);
        }
    }
}
