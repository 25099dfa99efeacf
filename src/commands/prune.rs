//! `prune` and `unshare`: giving disk back, but never a share's last copy unasked.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{ShareRecords, Wanted, nudge, publisher_has_newest, wait_for_copies};
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::Appointment;
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Name, Refusal, Scope};
use futures::future::join_all;
use indicatif::HumanBytes;
use serde_json::json;
use tokio::task::block_in_place;

use super::on_demand;
use super::revoke::describe;
use crate::context::Context;
use crate::output::counted;

#[derive(clap::Args)]
pub struct Prune {
    /// The share
    share: Name,
    /// How many of the newest versions to keep, besides those that a live capability names
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MISSED_VERSIONS as u64))]
    keep: u64,
    /// List the versions that would go, and delete nothing
    #[arg(long)]
    dry_run: bool,
    /// Go ahead even if no peer would be left with a whole version
    #[arg(long)]
    last_copy: bool,
}

#[derive(clap::Args)]
pub struct Unshare {
    /// The share
    share: Name,
    /// Revoke its live capabilities, rather than refuse
    #[arg(long)]
    revoke: bool,
    /// Go ahead even if the mirrors have the only copy
    #[arg(long)]
    last_copy: bool,
}

impl Prune {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.share);
        let (share, kept) =
            tokio::try_join!(client.share(name.clone()), client.kept_versions(name.clone()))?;
        let number = |kept: &KeptVersion| kept.view.map(|view| view.number);
        let (staying, going): (Vec<&KeptVersion>, Vec<_>) = kept.iter().partition(|kept| {
            kept.grants > 0 || number(kept).is_none_or(|number| number + self.keep > share.number)
        });
        if self.dry_run && share.unconfirmed.is_some() {
            let why =
                format!("`{name}` was not shared since the restore, so nothing can be pruned");
            bail!(Refusal::Unavailable(why));
        }
        if !self.last_copy && share.unconfirmed.is_none() {
            let held = staying.iter().filter(|kept| kept.mirrors > 0).filter_map(|it| number(it));
            require_other_copy(context, &client, &share, &held.collect()).await?;
        }
        if self.dry_run {
            let mut going: Vec<u64> = going.into_iter().filter_map(number).collect();
            going.sort_unstable();
            let lines = going.iter().map(|number| format!("would delete version {number}"));
            let total = format!("would keep {}", counted(staying.len() as u64, "version"));
            let value = json!({"share": name, "kept": staying.len(), "would_delete": going});
            return context.out.lines(&value, lines.chain([total]));
        }
        client.prune(name.clone(), self.keep).await?;
        let caches = client.on_demand_mirrors(name.clone()).await?;
        on_demand::refresh(&client, &name, &caches, "free its disk", context.out).await;
        let freed = free(context, &client, &name).await?;
        let kept = client.kept_versions(name.clone()).await?.len() as u64;
        let text = format!("pruned {name} to {}; {freed}", counted(kept, "version"));
        let value = json!({"share": name, "kept": kept, "freed_bytes": freed.bytes, "mirrors": freed.mirrors});
        context.out.result(&value, text)
    }
}

impl Unshare {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.share);
        if !self.last_copy {
            let share = client.share(name.clone()).await?;
            require_other_copy(context, &client, &share, &BTreeSet::new()).await?;
        }
        let caches = client.on_demand_mirrors(name.clone()).await?;
        let receipt = client.unshare(name.clone(), self.revoke).await?;
        if receipt.revoked > 0 {
            context.out.note(describe(&receipt));
        }
        on_demand::refresh(&client, &name, &caches, "free its disk", context.out).await;
        let freed = free(context, &client, &name).await?;
        let value = json!({
            "share": name,
            "revoked": receipt.revoked,
            "outstanding": receipt.outstanding,
            "freed_bytes": freed.bytes,
            "mirrors": freed.mirrors,
        });
        context.out.result(&value, format_args!("unshared {name}; {freed}"))
    }
}

/// Refuses to take a mirror's latest whole version, unless the publisher has the newest or a mirror
/// that answers keeps the same paths in a version that is no older. Mirrors keep those in `staying`.
async fn require_other_copy(
    context: &Context,
    client: &Client,
    share: &ShareView,
    staying: &BTreeSet<u64>,
) -> Result<()> {
    let (mirrors, myself) = tokio::try_join!(client.mirrors(share.name.clone()), client.myself())?;
    // Then the ledger refuses, or there is nothing more to lose.
    if !share.owners.contains(&myself.name) || share.ended {
        return Ok(());
    }
    let latest = |mirror: &Appointment| {
        (mirror.target.version_number + 1).saturating_sub(mirror.versions_behind)
    };
    let (keeping, mut losing): (Vec<_>, Vec<_>) =
        mirrors.iter().partition(|mirror| staying.contains(&latest(mirror)));
    let Some(first) = losing.first() else { return Ok(()) };
    let (has_newest, lack) = if share.publisher == myself.name {
        let (library, all) = (context.library()?, Scope::everything());
        let holds = block_in_place(|| library.holds(share.id, first.newest.root, &all));
        (holds, "this device's folder no longer has the newest version's files".into())
    } else {
        let answer = publisher_has_newest(client, first).await;
        let lack = match &answer {
            Ok(_) => "no longer has the newest version's files",
            Err(Refusal::NoPeer) => "is not serving",
            Err(_) => "has not confirmed that it has the newest version",
        };
        (answer == Ok(true), format!("its publisher, `{}`, {lack}", share.publisher))
    };
    if has_newest {
        return Ok(());
    }
    let probes = keeping.into_iter().map(async |it| nudge(client, it).await.ok().map(|()| it));
    for other in join_all(probes).await.into_iter().flatten() {
        losing.retain(|it| {
            latest(other) < latest(it) || other.scope.first_outside(&it.scope).is_some()
        });
    }
    let Some(last) = losing.first() else { return Ok(()) };
    bail!(Refusal::BadInput(format!(
        "`{}` may have the last copy of `{}`, as {lack}; nothing was deleted. Share it again first, \
         or add --last-copy",
        last.peer, share.name
    )))
}

struct Freed {
    /// By this command. What this device has as a mirror is not counted.
    bytes: u64,
    mirrors: Vec<Name>,
}

impl std::fmt::Display for Freed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "freed {} in this device's library", HumanBytes(self.bytes))?;
        match self.mirrors.len() as u64 {
            0 => Ok(()),
            mirrors => write!(f, ", and the copies on {}", counted(mirrors, "mirror")),
        }
    }
}

/// Deletes what the ledger no longer keeps, here and on the mirrors.
async fn free(context: &Context, client: &Client, name: &Name) -> Result<Freed> {
    let (share, mirrors, myself) = tokio::try_join!(
        client.share(name.clone()),
        client.mirrors(name.clone()),
        client.myself()
    )?;
    let mirrors: Vec<Name> = mirrors.into_iter().map(|mirror| mirror.peer).collect();
    let _waiting = context.out.waiting("freeing");
    let free_here = async || -> Result<u64> {
        // A mirror's `serve` does it, since that may be fetching into the same folders.
        if mirrors.contains(&myself.name) {
            return Ok(0);
        }
        ShareRecords::new(&context.home).record(client, name, share.id, &share.creator).await?;
        let library = Arc::new(context.library()?);
        Ok(countdown_mirror::prune(client, &context.home, library, name, share.id).await?)
    };
    let mut bytes = free_here().await?;
    if share.publisher != myself.name {
        let publisher = &share.publisher;
        context.out.note(format_args!("to free the library of {publisher}, run this there too"));
    }
    wait_for_copies(client, name, Wanted::Pruned(&mirrors), |_| ()).await?;
    // Again, for the versions that were kept only because a mirror was copying them.
    if !mirrors.is_empty() {
        bytes += free_here().await?;
    }
    Ok(Freed { bytes, mirrors })
}
