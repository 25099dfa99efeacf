//! `shares`, `versions`, `prune` and `unshare`: what exists, and giving its disk back.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::{ShareRecords, Wanted, wait_for_copies};
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Name, Refusal};
use indicatif::HumanBytes;
use serde_json::json;

use super::revoke::describe;
use crate::context::Context;
use crate::output::{counted, number, table};

#[derive(clap::Args)]
pub struct Shares {}

#[derive(clap::Args)]
pub struct Versions {
    /// The share
    share: Name,
}

#[derive(clap::Args)]
pub struct Prune {
    /// The share
    share: Name,
    /// How many of the newest versions to keep, besides those that a live capability names
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MISSED_VERSIONS as u64))]
    keep: u64,
}

#[derive(clap::Args)]
pub struct Unshare {
    /// The share
    share: Name,
    /// Revoke its live capabilities, rather than refuse
    #[arg(long)]
    revoke: bool,
}

impl Shares {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut shares = context.client()?.visible_shares().await?;
        shares.retain(|share| !share.ended || !share.appointments.is_empty());
        shares.sort_by(|one, other| one.name.cmp(&other.name));
        let value = |share: &ShareView| {
            json!({
                "share": share.name,
                "number": share.number,
                "version": share.newest.root,
                "files": share.newest.files,
                "bytes": share.newest.bytes,
                "publisher": share.publisher,
                "owners": share.owners,
                "mirrors": share.appointments.iter().map(|(peer, _)| peer).collect::<Vec<_>>(),
                "unshared": share.ended,
            })
        };
        let row = |share: &ShareView| {
            vec![
                share.name.to_string(),
                if share.ended { "unshared".into() } else { share.number.to_string() },
                number(share.newest.files),
                HumanBytes(share.newest.bytes).to_string(),
                share.publisher.to_string(),
                number(share.appointments.len() as u64),
            ]
        };
        let heading = ["SHARE", "VERSION", "FILES", "SIZE", "PUBLISHER", "MIRRORS"];
        let values: Vec<_> = shares.iter().map(value).collect();
        context.out.lines(&values, table(&heading, shares.iter().map(row)))
    }
}

impl Versions {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut versions = context.client()?.kept_versions(self.share.clone()).await?;
        if versions.is_empty() {
            bail!(Refusal::NoSuchName(format!(
                "`{}` was unshared, and has no version",
                self.share
            )));
        }
        versions.sort_by_key(|kept| Reverse(kept.view.map(|view| view.number)));
        let value = |kept: &KeptVersion| {
            json!({
                "number": kept.view.map(|view| view.number),
                "version": kept.root,
                "files": kept.view.map(|view| view.version.files),
                "bytes": kept.view.map(|view| view.version.bytes),
                "mirrors": kept.mirrors,
                "grants": kept.grants,
            })
        };
        let row = |kept: &KeptVersion| {
            let known = kept.view.map(|view| {
                let size = HumanBytes(view.version.bytes).to_string();
                [view.number.to_string(), number(view.version.files), size]
            });
            let [place, files, size] = known.unwrap_or_else(|| ["-"; 3].map(String::from));
            let hash = format!("{:.16}", kept.root);
            vec![place, hash, files, size, number(kept.mirrors), number(kept.grants)]
        };
        let heading = ["VERSION", "HASH", "FILES", "SIZE", "MIRRORS", "GRANTS"];
        let values: Vec<_> = versions.iter().map(value).collect();
        context.out.lines(&values, table(&heading, versions.iter().map(row)))
    }
}

impl Prune {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.share);
        client.prune(name.clone(), self.keep).await?;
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
        let receipt = client.unshare(name.clone(), self.revoke).await?;
        if receipt.revoked > 0 {
            context.out.note(describe(&receipt));
        }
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
