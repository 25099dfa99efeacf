//! `share`: hashes a folder into the home's library, and publishes the version.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, LibraryError, Loss, Progress, ShareOptions};
use countdown_mirror::{ShareRecords, Wanted, hold_off_pruning, is_a_mirrors_own};
use countdown_model::ways::Ways;
use countdown_model::{Backoff, Hash, Name, Outcome, Refusal, Scope, SharePath};
use futures::FutureExt;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;
use tokio::task::block_in_place;

use super::mirror;
use super::scope::not_an_owner;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::input::{shown, with_whole_sequences};
use crate::output::{Output, counted, number};
use crate::reach;
use crate::watcher::Watcher;

#[derive(clap::Args)]
pub struct Share {
    /// The folder. It is read in place and never changed
    folder: PathBuf,
    /// What to call the share
    #[arg(long, value_name = "SHARE")]
    name: Name,
    /// Return only when every mirror has checked that it holds this version
    #[arg(long)]
    wait: bool,
    /// Publish even if the folder has lost a disk, or over half of its files or bytes
    #[arg(long)]
    allow_shrink: bool,
    /// Leave out what matches, as a line of `.countdownignore` does. May be repeated. Remembered
    /// for the share, until `--exclude` is given again
    #[arg(long = "exclude", value_name = "GLOB")]
    excludes: Vec<String>,
    /// Look only at this file, folder or frame range, and keep the rest as it is. May be repeated
    #[arg(long = "path", value_name = "P")]
    paths: Vec<String>,
    /// Name and leave out what cannot be shared, rather than refuse
    #[arg(long)]
    skip_unshareable: bool,
    /// Keep running, and publish changes as files settle
    #[arg(long, conflicts_with = "wait")]
    watch: bool,
}

/// What a home remembers of `--exclude` for one share.
#[derive(serde::Serialize, serde::Deserialize)]
struct Excludes {
    patterns: Vec<String>,
}

/// The least time between two versions under `--watch`, so that a burst of files makes few.
const PAUSE: Duration = Duration::from_millis(500);
/// How long `--watch` waits to try again after a failure, unless something changes.
const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

/// What one publication looks at.
#[derive(Default)]
struct Round {
    only: Option<Scope>,
    /// Under `--watch`, the files that are being written.
    unsettled: Option<BTreeSet<SharePath>>,
    /// The version that `--watch` published last, and all that has changed since.
    changes: Option<(Hash, Option<Scope>)>,
}

impl Share {
    pub async fn run(mut self, context: &Context) -> Result<()> {
        let (client, library) = (context.client()?, context.library()?);
        if self.excludes.is_empty() {
            let remembered = context.home.load(&self.excludes_file())?;
            self.excludes = remembered.map(|Excludes { patterns }| patterns).unwrap_or_default();
        }
        if is_a_mirrors_own(&context.home, &self.folder) {
            let folder = shown(&self.folder);
            bail!(Refusal::BadInput(format!(
                "`{folder}` is a mirror's own, and changes with its share; share a copy of it"
            )));
        }
        let only = self.only().await?;
        if self.watch {
            return self.watch(context, &client, &library, only).await;
        }
        self.publish(context, &client, &library, Round { only, ..Round::default() }).await.map(drop)
    }

    fn excludes_file(&self) -> String {
        format!("excludes-{}.json", self.name)
    }

    async fn watch(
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

    /// Returns the root of the version.
    async fn publish(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: Round,
    ) -> Result<Hash> {
        let name = self.name.clone();
        let unpruned = hold_off_pruning(&context.home, &name).await?;
        let (myself, earlier) = tokio::join!(client.myself(), client.share(name.clone()));
        let myself = myself?;
        let earlier = match earlier {
            Ok(share) if !share.owners.contains(&myself.name) => bail!(not_an_owner(&name)),
            Ok(share) if share.ended && round.changes.is_some() => {
                bail!(Refusal::Denied(format!("`{name}` was unshared, so it is watched no longer")))
            }
            Ok(share) => Some(share),
            Err(Refusal::NoSuchName(_)) => None,
            Err(refusal) => bail!(refusal),
        };

        let progress = hashing(context.out.progress("hashing"));
        let newest = earlier.as_ref().filter(|share| !share.ended).map(|share| share.newest);
        let (last, changes) = round.changes.unzip();
        // After somebody else's version, the changes are not all that differs.
        let changes = changes.flatten().filter(|_| last == newest.map(|newest| newest.root));
        let options = ShareOptions {
            newest,
            only: changes.or(round.only),
            unsettled: round.unsettled,
            excludes: self.excludes.clone(),
            skip_unshareable: self.skip_unshareable,
            allow_shrink: self.allow_shrink,
        };
        let shared =
            block_in_place(|| library.share_with(&name, &self.folder, &options, &progress));
        drop(progress);
        let shared = shared.map_err(|error| self.refusal(error, context.out))?;
        if let Some(item) = shared.unmatched.filter(|_| last.is_none()) {
            let why =
                format!("`{item}` matches nothing in the folder or the share; check its spelling");
            bail!(Refusal::NoSuchName(why));
        }
        // Before publishing, so that no later run can publish what this one has left out.
        if last.is_none() && !self.excludes.is_empty() {
            context
                .home
                .save(&self.excludes_file(), &Excludes { patterns: self.excludes.clone() })?;
        }
        for skipped in &shared.skipped {
            context.out.note(format_args!("skipped {skipped}"));
        }
        for left_out in &shared.left_out {
            context.out.note(format_args!("left out `{}`: it is {}", left_out.path, left_out.what));
        }
        let version = shared.version;
        if last == Some(version.root) && newest == Some(version) {
            return Ok(version.root);
        }
        if version.files == 0 {
            let folder = shown(&self.folder);
            context.out.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
        }
        let creator = earlier.as_ref().map_or(&myself.name, |share| &share.creator);
        let bind = async |id| {
            ShareRecords::new(&context.home).record(client, &name, id, creator).await?;
            library.bind(&name, version.root, id).map_err(Refusal::from)
        };
        match &earlier {
            // Publishing comes last, so that no kill leaves a newest version that nobody serves.
            Some(share) => {
                bind(share.id).await?;
                let is_new = (share.newest, &share.publisher) != (version, &myself.name);
                if is_new || share.ended || share.unconfirmed.is_some() {
                    client.publish(name.clone(), version).await?;
                }
                if self.wait && !share.appointments.is_empty() {
                    client.check_copies(name.clone()).await?;
                }
            }
            // A new share gets its number by being published. It has no mirror or holder yet.
            None => bind(client.publish(name.clone(), version).await?).await?,
        }
        drop(unpruned);
        let kept = client.kept_versions(name.clone()).await?;
        let place = kept.iter().find(|it| it.root == version.root).and_then(|it| it.view);
        let place = place.map(|view| view.number);
        if last.is_none() && !reach::answers(client.group(), &myself).await {
            context.out.note("this device is not serving; run `countdown serve` so it can be read");
        } else if last.is_none() && reach::outside_ways(client.group(), &myself) == Ways::default()
        {
            context.out.note("no other machine can reach this device; `countdown status` says why");
        }
        let value = json!({
            "share": name,
            "number": place,
            "version": version.root,
            "files": version.files,
            "bytes": version.bytes,
            "hashed_bytes": shared.hashed_bytes,
            "left_out": shared.left_out.iter().map(|one| &one.path).collect::<Vec<_>>(),
            "skipped": shared.skipped.iter().map(|one| one.path.to_string_lossy()).collect::<Vec<_>>(),
        });
        let (files, bytes) = (counted(version.files, "file"), HumanBytes(version.bytes));
        // Another owner may have pruned it already.
        let place = place.map_or(String::new(), |place| format!("{place}, "));
        let text =
            format!("shared {name}: {files}, {bytes}, version {place}hash {:.16}", version.root);
        context.out.result(&value, text)?;
        if self.wait {
            mirror::wait(client, &name, Wanted::Version(version.root), context.out).await?;
        } else {
            mirror::prompt(client, &name, |_| true, context.out).await;
        }
        Ok(version.root)
    }

    async fn only(&self) -> Result<Option<Scope>, Refusal> {
        if self.paths.is_empty() {
            return Ok(None);
        }
        let exists =
            async |path: &SharePath| Ok(self.folder.join(path.as_str()).symlink_metadata().is_ok());
        with_whole_sequences(&Scope::parse(&self.paths)?, &Scope::everything(), exists)
            .await
            .map(Some)
    }

    fn refusal(&self, error: LibraryError, out: Output) -> Refusal {
        match error {
            LibraryError::Shrunk(loss) => shrunk(&self.folder, loss),
            LibraryError::Unshareable(all) => {
                all.iter().for_each(|one| out.note(format_args!("cannot share {one}")));
                let others = if all.len() > 1 {
                    format!(", and {} more", number(all.len() as u64 - 1))
                } else {
                    String::new()
                };
                Refusal::BadInput(format!(
                    "nothing was published because of {}{others}; mend what is named, leave it out with \
                     --exclude or `.countdownignore`, or add --skip-unshareable",
                    all[0]
                ))
            }
            other => other.into(),
        }
    }
}

fn shrunk(folder: &Path, loss: Loss) -> Refusal {
    let holds = |now, before| {
        format!("`{}` holds {now}, but the newest version has {before}", shown(folder))
    };
    let loss = match loss {
        Loss::Files { before, now } => holds(counted(now, "file"), number(before)),
        Loss::Bytes { before, now } => {
            holds(HumanBytes(now).to_string(), HumanBytes(before).to_string())
        }
        Loss::Disk(path) => format!(
            "a disk was mounted on `{}`, and its files are gone",
            shown(&folder.join(path.as_str()))
        ),
    };
    Refusal::BadInput(format!(
        "{loss}, so nothing was published; check that every disk in the folder is mounted, or add \
         --allow-shrink"
    ))
}

/// Shows a library's progress on `bar`.
pub fn hashing(bar: ProgressBar) -> impl Fn(Progress) + Send + Sync {
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.bytes);
    }
}
