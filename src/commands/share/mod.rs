//! `share`: hashes a folder into the home's library, and publishes the version.

mod excludes;
mod publish;
mod reverts;
mod watch;

use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_content::Progress;
use countdown_mirror::{ShareRecords, is_a_mirrors_own};
use countdown_model::{Name, Refusal, Scope, SharePath};
use indicatif::ProgressBar;

use self::publish::Round;
use crate::context::Context;
use crate::input::{shown, with_whole_sequences};
use crate::output::number;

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
    /// Leave out what matches, as a line of `.countdownignore` does. May be repeated. It is added to
    /// the share's excludes, which hold for every owner
    #[arg(long = "exclude", value_name = "GLOB", value_parser = excludes::pattern)]
    excludes: Vec<String>,
    /// End one of the share's excludes, and publish what it left out. May be repeated
    #[arg(long = "unexclude", value_name = "GLOB")]
    unexcludes: Vec<String>,
    /// Publish what `.countdownignore` used to leave out, and no longer does
    #[arg(long)]
    allow_exposure: bool,
    /// Publish even if that undoes changes that another owner published
    #[arg(long)]
    allow_revert: bool,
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

impl Share {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, library) = (context.client()?, context.library()?);
        if is_a_mirrors_own(&context.home, &self.folder) {
            let folder = shown(&self.folder);
            bail!(Refusal::BadInput(format!(
                "`{folder}` is a mirror's own, and changes with its share; share a copy of it"
            )));
        }
        // After a restore this may publish, which must not happen in the middle of a publication.
        ShareRecords::new(&context.home).review(&client).await?;
        let only = self.only().await?;
        if self.watch {
            return self.watch(context, &client, &library, only).await;
        }
        self.publish(context, &client, &library, Round { only, ..Round::default() }).await.map(drop)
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
}

/// The first few of `paths`, for a message.
fn named(paths: &[SharePath]) -> String {
    const SHOWN: usize = 10;
    let first: Vec<_> = paths.iter().take(SHOWN).map(|path| format!("`{path}`")).collect();
    match paths.len().saturating_sub(SHOWN) {
        0 => first.join(", "),
        more => format!("{} and {} more", first.join(", "), number(more as u64)),
    }
}

/// Shows a library's progress on `bar`.
pub fn hashing(bar: ProgressBar) -> impl Fn(Progress) + Send + Sync {
    move |progress| {
        bar.set_length(progress.total_bytes);
        bar.set_position(progress.bytes);
    }
}
