//! One publication: makes a version of the folder, tells the group, and reports it.

use std::path::Path;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, LibraryError, Loss, ShareOptions, Shared, Watched};
use countdown_mirror::{ShareRecords, Wanted, hold_off_pruning};
use countdown_model::command::Version;
use countdown_model::query::{DeviceView, ShareView};
use countdown_model::ways::Ways;
use countdown_model::{Hash, Name, Refusal, Scope};
use indicatif::HumanBytes;
use serde_json::json;
use tokio::task::block_in_place;

use super::{Excludes, Share, hashing};
use crate::commands::mirror;
use crate::commands::scope::not_an_owner;
use crate::context::Context;
use crate::input::shown;
use crate::output::{Output, counted, number};
use crate::reach;

/// What one publication looks at.
#[derive(Default)]
pub(super) struct Round {
    pub only: Option<Scope>,
    /// Under `--watch`, what it has seen of the files that were written lately.
    pub watched: Option<Watched>,
    /// The version that `--watch` published last, and all that has changed since.
    pub changes: Option<(Hash, Option<Scope>)>,
}

impl Share {
    /// Returns the version, and what was not taken into it.
    pub(super) async fn publish(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        round: Round,
    ) -> Result<Shared> {
        let unpruned = hold_off_pruning(&context.home, &self.name).await?;
        let last = round.changes.as_ref().map(|(root, _)| *root);
        let (myself, earlier) = self.standing(client, last.is_some()).await?;
        let newest = earlier.as_ref().filter(|share| !share.ended).map(|share| share.newest);
        let shared = self.make_version(context, library, newest, round)?;
        let version = shared.version;
        if last == Some(version.root) && newest == Some(version) {
            return Ok(shared);
        }
        self.announce(context, client, library, &myself.name, earlier.as_ref(), version).await?;
        drop(unpruned);
        if last.is_none() {
            warn_if_unreachable(client, &myself, context.out).await;
        }
        self.report(client, &shared, context.out).await?;
        if self.wait {
            mirror::wait(client, &self.name, Wanted::Version(version.root), context.out).await?;
        } else {
            mirror::prompt(client, &self.name, |_| true, context.out).await;
        }
        Ok(shared)
    }

    /// This device, and the share if it exists. Fails if this device may not publish it.
    async fn standing(
        &self,
        client: &Client,
        is_watching: bool,
    ) -> Result<(DeviceView, Option<ShareView>)> {
        let name = &self.name;
        let (myself, share) = tokio::join!(client.myself(), client.share(name.clone()));
        let myself = myself?;
        match share {
            Ok(share) if !share.owners.contains(&myself.name) => bail!(not_an_owner(name)),
            Ok(share) if share.ended && is_watching => {
                bail!(Refusal::Denied(format!("`{name}` was unshared, so it is watched no longer")))
            }
            Ok(share) => Ok((myself, Some(share))),
            Err(Refusal::NoSuchName(_)) => Ok((myself, None)),
            Err(refusal) => bail!(refusal),
        }
    }

    /// Hashes the folder into the library, and names what it left out.
    fn make_version(
        &self,
        context: &Context,
        library: &Library,
        newest: Option<Version>,
        round: Round,
    ) -> Result<Shared> {
        let progress = hashing(context.out.progress("hashing"));
        let (last, changes) = round.changes.unzip();
        // After somebody else's version, the changes are not all that differs.
        let changes = changes.flatten().filter(|_| last == newest.map(|newest| newest.root));
        let options = ShareOptions {
            newest,
            only: changes.or(round.only),
            watched: round.watched,
            excludes: self.excludes.clone(),
            skip_unshareable: self.skip_unshareable,
            allow_shrink: self.allow_shrink,
        };
        let shared =
            block_in_place(|| library.share_with(&self.name, &self.folder, &options, &progress));
        drop(progress);
        let shared = shared.map_err(|error| self.refusal(error, context.out))?;
        if let Some(item) = shared.unmatched.as_ref().filter(|_| last.is_none()) {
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
        Ok(shared)
    }

    /// Starts serving `version`, and makes it the share's newest.
    async fn announce(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        myself: &Name,
        earlier: Option<&ShareView>,
        version: Version,
    ) -> Result<()> {
        let name = &self.name;
        let creator = earlier.map_or(myself, |share| &share.creator);
        let bind = async |id| {
            ShareRecords::new(&context.home).record(client, name, id, creator).await?;
            library.bind(name, version.root, id).map_err(Refusal::from)
        };
        let Some(share) = earlier else {
            // A new share gets its number by being published. It has no mirror or holder yet.
            return Ok(bind(client.publish(name.clone(), version).await?).await?);
        };
        // Publishing comes last, so that no kill leaves a newest version that nobody serves.
        bind(share.id).await?;
        let is_new = (share.newest, &share.publisher) != (version, myself);
        if is_new || share.ended || share.unconfirmed.is_some() {
            client.publish(name.clone(), version).await?;
        }
        if self.wait && !share.appointments.is_empty() {
            client.check_copies(name.clone()).await?;
        }
        Ok(())
    }

    async fn report(&self, client: &Client, shared: &Shared, out: Output) -> Result<()> {
        let (name, version) = (&self.name, shared.version);
        if version.files == 0 {
            let folder = shown(&self.folder);
            out.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
        }
        let kept = client.kept_versions(name.clone()).await?;
        let place = kept.iter().find(|it| it.root == version.root).and_then(|it| it.view);
        let place = place.map(|view| view.number);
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
        out.result(&value, text)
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
    let holds =
        |now, before| format!("`{}` holds {now}, but a recent version has {before}", shown(folder));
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

async fn warn_if_unreachable(client: &Client, myself: &DeviceView, out: Output) {
    if !reach::answers(client.group(), myself).await {
        out.note("this device is not serving; run `countdown serve` so it can be read");
    } else if reach::outside_ways(client.group(), myself) == Ways::default() {
        out.note("no other machine can reach this device; `countdown status` says why");
    }
}
