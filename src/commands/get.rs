//! `get`: downloads a version, or keeps a copy current.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::{Capability, Existing, Extras, KeptCopy, Progress, Updated};
use countdown_model::{Backoff, Outcome, Refusal, escape};
use futures::FutureExt;
use indicatif::HumanBytes;
use serde_json::json;
use tokio::time::sleep;

use super::scope::Contents;
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::input::{Paths, shown};
use crate::output::{Output, counted};

/// How long `--watch` waits to try again after a failure, unless a version comes first.
const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));

#[derive(clap::Args)]
pub struct Get {
    /// The capability
    cap: String,
    /// The folder to write to. Files keep their paths in the share
    dest: PathBuf,
    #[command(flatten)]
    paths: Paths,
    /// Replace whatever in DEST differs from the share, rather than refuse
    #[arg(long)]
    replace: bool,
    /// Like --replace, and then delete what the share does not have, under the paths that are fetched
    #[arg(long)]
    delete: bool,
    /// Like --replace, and keep running to fetch each new version. For a capability that follows
    #[arg(long, conflicts_with = "dry_run")]
    watch: bool,
    /// Print files, bytes and reads, and change nothing. Listing still costs a unit a page
    #[arg(long)]
    dry_run: bool,
}

impl Get {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (asked, out) = (self.paths.read()?, context.out);
        let capability = context.capability(&self.cap).await?.fixed().await?;
        self.check(context, &capability)?;
        let mut scope = Contents::Listed(capability.clone()).resolve(&asked).await?;
        // Listing from the top is what `--passes` paid for. Named files would cost a unit each.
        let held = capability.terms().await?.scope;
        scope.take_if(|scope| *scope == held);
        let listing = out.waiting("listing");
        // This also refuses a mistyped path, for which `--delete` would empty its namesake.
        let inventory = capability.walk(scope.as_ref()).await?;
        drop(listing);
        let extras = if self.delete { Extras::Delete } else { Extras::Keep };
        let mut copy = KeptCopy::new(self.dest.clone(), scope, extras);
        if self.dry_run {
            let doomed = if self.delete { copy.doomed(&capability).await? } else { Vec::new() };
            doomed.iter().for_each(|it| out.note(format_args!("would delete `{}`", escape(it))));
            return super::issue::print_plan(inventory.measure(), inventory.reads(), out);
        }

        let stop = stop_signal()?;
        if self.watch {
            drop(inventory);
            return watch(copy, capability, stop, out).await;
        }
        if self.delete {
            drop(inventory);
            let updated = copy.update(&capability, downloading(out), stop).await?;
            return out.result(&updated, summary(&updated));
        }
        let existing = if self.replace { Existing::Replace } else { Existing::Refuse };
        let progress = capability
            .download_until(&self.dest, inventory, existing, downloading(out), stop)
            .await?;
        out.result(&progress, summary(&Updated { progress, deleted: Vec::new() }))
    }

    fn check(&self, context: &Context, capability: &Capability) -> Result<(), Refusal> {
        if self.watch && capability.version().is_none() {
            let why = "this capability is pinned to one version, so --watch would see no other; ask for one that is granted with --follow";
            return Err(Refusal::BadInput(why.into()));
        }
        if self.delete
            && let (Ok(home), Ok(dest)) =
                (context.home.path().canonicalize(), self.dest.canonicalize())
            && home.starts_with(dest)
        {
            return Err(Refusal::BadInput(format!(
                "`{}` holds this device's own data, which --delete would remove; choose another destination",
                shown(&self.dest)
            )));
        }
        Ok(())
    }
}

/// Ends well when it is stopped, and otherwise only at a failure that waiting cannot mend.
async fn watch(
    mut copy: KeptCopy,
    mut version: Capability,
    stop: impl Future<Output = ()>,
    out: Output,
) -> Result<()> {
    let (stop, mut backoff) = (stop.shared(), RETRY);
    loop {
        let number = version.version().unwrap_or_default();
        let updated = copy.update(&version, downloading(out), stop.clone()).await;
        let retry = match updated {
            Ok(updated) => {
                let mut value = json!(updated);
                value["version"] = number.into();
                out.result(&value, format_args!("version {number}: {}", summary(&updated)))?;
                backoff.reset();
                None
            }
            Err(_) if stop.peek().is_some() => return Ok(()),
            Err(refusal) if matches!(refusal.outcome(), Outcome::Denied | Outcome::BadInput) => {
                bail!(refusal)
            }
            Err(refusal) => {
                out.note(format_args!("version {number} is not complete yet: {refusal}"));
                Some(backoff.next_delay())
            }
        };
        tokio::select! {
            biased;
            () = stop.clone() => return Ok(()),
            newer = version.newer() => version = newer?,
            () = sleep(retry.unwrap_or_default()), if retry.is_some() => {}
        }
    }
}

fn downloading(out: Output) -> impl FnMut(&Progress) {
    let bar = out.progress("downloading");
    move |so_far| {
        bar.set_length(so_far.bytes);
        bar.set_position(so_far.bytes_done);
    }
}

fn summary(Updated { progress, deleted }: &Updated) -> String {
    let (files, bytes) = (counted(progress.files, "file"), HumanBytes(progress.bytes));
    let fetched = format!("{files}, {bytes}; fetched {}", HumanBytes(progress.bytes_fetched));
    match deleted.len() as u64 {
        0 => fetched,
        names => format!("{fetched}; deleted {}", counted(names, "name")),
    }
}
