//! `share`: hashes a folder into the home's library, and publishes the version.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Catalog, Progress};
use countdown_mirror::{Order, Titles};
use countdown_model::{Name, Refusal, Scope};
use futures::future::try_join_all;
use indicatif::{HumanBytes, ProgressBar};
use serde_json::json;
use tokio::task::block_in_place;

use super::{mirror, status};
use crate::context::Context;
use crate::input::shown;
use crate::output::{Output, counted, number};

#[derive(clap::Args)]
pub struct Share {
    /// The folder. It is read in place and never changed
    folder: PathBuf,
    /// What to call the share
    #[arg(long, value_name = "SHARE")]
    name: Name,
    /// Return only when every mirror has the new version
    #[arg(long)]
    wait: bool,
    /// Publish even if the folder has lost over half of its files
    #[arg(long)]
    allow_shrink: bool,
}

impl Share {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, library, name) = (context.client()?, context.library()?, self.name);
        let (myself, earlier) = tokio::join!(client.myself(), client.share(name.clone()));
        let myself = myself?;
        let earlier = match earlier {
            Ok(share) if !share.owners.contains(&myself.name) => bail!(not_the_owner(&name)),
            Ok(share) => Some(share),
            Err(Refusal::NoSuchName(_)) => None,
            Err(refusal) => bail!(refusal),
        };

        let progress = hashing(context.out.progress("hashing"));
        let before = earlier.as_ref().map_or(0, |share| share.newest.files);
        let accept = |files| {
            if self.allow_shrink { Ok(()) } else { check_shrink(&self.folder, before, files) }
        };
        let shared = block_in_place(|| library.share_if(&name, &self.folder, &progress, accept));
        drop(progress);
        let shared = shared.map_err(Refusal::from)?;
        for left_out in &shared.left_out {
            context.out.note(format_args!("left out `{}`: it is {}", left_out.path, left_out.what));
        }
        let version = shared.version;
        if version.files == 0 {
            let folder = shown(&self.folder);
            context.out.note(format_args!("`{folder}` holds no file; is its disk mounted?"));
        }
        let id = match &earlier {
            Some(unchanged)
                if (unchanged.newest, &unchanged.publisher) == (version, &myself.name) =>
            {
                unchanged.id
            }
            _ => client.publish(name.clone(), version).await?,
        };
        let creator = earlier.as_ref().map_or(&myself.name, |share| &share.creator);
        Titles::new(&context.home).record(&client, &name, id, creator).await?;
        library.bind(&name, version.root, id).map_err(Refusal::from)?;

        let mut mirrors = Vec::new();
        if earlier.is_some_and(|share| share.newest != version) {
            mirrors = client.share(name.clone()).await?.appointments;
        }
        let mut orders = Vec::new();
        if !mirrors.is_empty() {
            let catalog = library.catalog(id, version.root).map_err(Refusal::from)?;
            let place = |(peer, scope)| Order::place(&client, &name, &catalog, peer, scope);
            orders = try_join_all(mirrors.into_iter().map(place)).await?;
        }
        if !status::answers(client.group(), &myself).await {
            context.out.note("this device is not serving; run `countdown serve` so it can be read");
        }
        let value = json!({
            "share": name,
            "version": version.root,
            "files": version.files,
            "bytes": version.bytes,
            "hashed_bytes": shared.hashed_bytes,
            "left_out": shared.left_out.iter().map(|one| &one.path).collect::<Vec<_>>(),
        });
        let (files, bytes) = (counted(version.files, "file"), HumanBytes(version.bytes));
        let text = format!("shared {name}: {files}, {bytes}, version {:.16}", version.root);
        context.out.result(&value, text)?;
        mirror::follow(&client, &orders, self.wait, context.out).await
    }
}

/// Refuses a folder that has lost over half of its files, as one does when its disk is not mounted.
fn check_shrink(folder: &Path, before: u64, now: u64) -> Result<(), Refusal> {
    if 2 * now >= before {
        return Ok(());
    }
    Err(Refusal::BadInput(format!(
        "`{}` holds {}, but the newest version has {}, so nothing was published; check that its \
         disk is mounted, or add --allow-shrink",
        shown(folder),
        counted(now, "file"),
        number(before)
    )))
}

/// The catalog of the newest version of a share that this device owns.
pub async fn own_catalog(context: &Context, client: &Client, name: &Name) -> Result<Catalog> {
    let (share, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    if !share.owners.contains(&myself.name) {
        bail!(not_the_owner(name));
    }
    Ok(context.library()?.catalog(share.id, share.newest.root).map_err(Refusal::from)?)
}

/// Refuses a scope with an item that matches nothing, and notes frames that are missing.
pub fn check_scope(catalog: &Catalog, scope: &Scope, out: Output) -> Result<(), Refusal> {
    if let Some(item) = catalog.first_unmatched(scope)? {
        let why = format!("`{item}` matches nothing in the share; check its spelling");
        return Err(Refusal::NoSuchName(why));
    }
    if let Ok(frames) = Scope::new(Vec::new(), scope.frames().to_vec()) {
        let named = frames.frames().iter().map(|range| u64::from(range.last - range.first) + 1);
        let (named, found) = (named.sum(), catalog.measure(&frames)?.files);
        if found < named {
            out.note(format!("only {} of the {} exist", number(found), counted(named, "frame")));
        }
    }
    Ok(())
}

/// Shows a library's progress on `bar`.
pub fn hashing(bar: ProgressBar) -> impl Fn(Progress) + Send + Sync {
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.bytes);
    }
}

fn not_the_owner(share: &Name) -> Refusal {
    Refusal::Denied(format!(
        "the share `{share}` belongs to other devices; `countdown owners {share}` lists them"
    ))
}
