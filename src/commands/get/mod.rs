//! `get`: downloads a version, or keeps a copy current.

mod report;
mod watch;

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::{Capability, Client, Existing, Extras, Inventory, KeptCopy};
use countdown_content::{Places, RECORD_FOLDER};
use countdown_mirror::adopted_copies;
use countdown_model::{Outcome, Refusal, Scope, SharePath, escape};
use countdown_publishing::Record;
use serde_json::json;
use tokio::time::sleep;

use self::report::{complete, downloading, note_absent, summary};
use self::watch::{RETRY, is_final, keep_current};
use crate::commands::scope::{Compare, Contents};
use crate::commands::served;
use crate::commands::served::{resolved, way_from};
use crate::context::Context;
use crate::daemon::stop_signal;
use crate::input::{Paths, Selection, shown};
use crate::lifetime::Lifetime;
use crate::output::counted;

#[derive(clap::Args)]
pub struct Get {
    /// The capability, or a share's name
    cap: String,
    /// The folder to write to. Files keep their paths in the share
    dest: PathBuf,
    #[command(flatten)]
    paths: Paths,
    /// Overwrite files in DEST that differ from the share's, even those that you made or changed. Files that you have shared from DEST are not spared
    #[arg(long)]
    replace: bool,
    /// Update what an earlier get wrote, and delete what of it the share no longer has. Your own work stays
    #[arg(long)]
    delete: bool,
    /// Keep running, and update the copy to each new version. Your own work stays. For a capability that follows
    #[arg(long, conflicts_with = "dry_run")]
    watch: bool,
    /// Take over a copy that was moved, has lost its record or is from release 0.4 or before. Files that are or were the share's count as written by get, and others in the way are renamed
    #[arg(long, conflicts_with_all = ["replace", "watch"])]
    adopt: bool,
    /// Print files, bytes and reads, and change nothing. Listing still costs a unit a page
    #[arg(long)]
    dry_run: bool,
}

impl Get {
    pub async fn run(mut self, context: &Context) -> Result<()> {
        let (asked, out) = (self.paths.read()?, context.out);
        if self.watch {
            // A relative path would stay with the working folder, if another takes that one's place.
            self.dest = std::path::absolute(&self.dest)?;
            return self.watch(context, &asked).await;
        }
        let (capability, mut copy, inventory) =
            self.prepare(context, &context.client()?, &asked).await?;
        if self.dry_run {
            inventory.unlisted.clone().map_or(Ok(()), Err)?;
            let doomed = if self.delete { copy.doomed(&capability).await? } else { Vec::new() };
            doomed.iter().for_each(|it| out.note(format_args!("would delete `{}`", escape(it))));
            return crate::commands::issue::print_plan(inventory.measure(), inventory.reads(), out);
        }

        let (stop, mut originals) = (stop_signal()?, Vec::new());
        let updated = if self.delete {
            originals = self.shared_files_missing_from(&capability, &inventory).await?;
            drop(inventory);
            copy.update(&capability, downloading(out), stop).await
        } else {
            copy.download(&capability, inventory, downloading(out), stop).await
        };
        let mut updated = complete(updated, &mut copy, self.adopt, out)?;
        let named = HashSet::<_>::from_iter(&updated.left);
        let places = Places::of(&self.dest);
        originals.retain(|it| {
            !named.contains(it)
                && it.parse().is_ok_and(|it| places.status(&it).is_ok_and(|it| !it.is_dir()))
        });
        if let Some(path) = originals.first() {
            out.note(format_args!(
                "{} left the share, such as `{}`. They stay, as they may be your originals; move \
                 them away to bring this folder up to date",
                counted(originals.len() as u64, "name"),
                escape(path)
            ));
        }
        updated.left.extend(originals);
        updated.shortfall.absent.iter().for_each(|item| note_absent(item, out));
        let has_changes = self.delete || !updated.deleted.is_empty() || !updated.kept.is_empty();
        let named = [&updated.untouched, &updated.reset, &updated.spared];
        let value = if has_changes || named.iter().any(|paths| !paths.is_empty()) {
            json!(updated)
        } else {
            json!(updated.progress)
        };
        out.result(&value, summary(&updated))
    }

    /// The files that a destination which publishes has recorded, and that `inventory` lacks. The copy's own
    /// record knows only those that it has met.
    async fn shared_files_missing_from(
        &self,
        capability: &Capability,
        inventory: &Inventory,
    ) -> Result<Vec<String>> {
        if inventory.unlisted.is_some() || !self.dest.join(RECORD_FOLDER).is_dir() {
            return Ok(Vec::new());
        }
        let record = capability.base_record(&self.dest).await?.filter(|it| it.has_been_shared());
        let Some(record) = record else { return Ok(Vec::new()) };
        let held = capability.terms().await?.scope;
        let listed = inventory.scope.as_ref().unwrap_or(&held);
        let files = inventory.files.iter().map(|it| &it.0);
        let present = HashSet::<_>::from_iter(files.chain(inventory.links.iter().map(|it| &it.0)));
        // The download reports a record that cannot be used.
        let recorded = record.shared_files(listed).unwrap_or_default().into_iter();
        let missing =
            recorded.filter(|it| held.covers(it) && listed.covers(it) && !present.contains(it));
        Ok(missing.map(|it| it.as_str().into()).collect())
    }

    /// Like [`keep_current`], its start waits out whatever is not the fault of its command or capability.
    async fn watch(&self, context: &Context, asked: &Selection) -> Result<()> {
        let (lifetime, mut backoff) = (Lifetime::begin(&context.home)?, RETRY);
        let start = async {
            loop {
                let prepare = async {
                    let client = context.client()?;
                    Ok((self.prepare(context, &client, asked).await?, client))
                };
                match prepare.await {
                    Err(error) if !is_final(&error) => {
                        context.out.note(format_args!("the watch cannot start yet: {error:#}"));
                        sleep(backoff.next_delay()).await;
                    }
                    started => return started,
                }
            }
        };
        let ((version, copy, _), client) = tokio::select! {
            ended = lifetime.ended() => return ended,
            started = start => started?,
        };
        let lifetime = lifetime.while_new_enough_for(client.group());
        keep_current(copy, &self.dest, version, lifetime.over(), context.out).await?;
        lifetime.outcome()
    }

    /// Checks the command, and lists the newest version.
    async fn prepare(
        &self,
        context: &Context,
        client: &Client,
        asked: &Selection,
    ) -> Result<(Capability, KeptCopy, Inventory)> {
        let capability = context.naming(client).reader_of(&self.cap, asked.scope.as_ref()).await?;
        let (mut copy, updates) = (self.copy(asked.scope.clone()), self.delete || self.watch);
        let displaces = updates || self.replace || self.adopt;
        let capability = match displaces && copy.before_choosing(&capability).await? {
            true => capability.very_newest().await?,
            false => capability.fixed().await?,
        };
        if self.watch && capability.version().is_none() {
            let why = "this capability is pinned to one version, so --watch would see no other; ask for one that is granted with --follow";
            bail!(Refusal::BadInput(why.into()));
        }
        if self.delete {
            self.refuse_home(context)?;
        }
        if self.delete || self.watch || self.adopt {
            self.refuse_shared_folder(context, &capability).await?;
        }
        if displaces {
            copy.recognise(&capability).await?;
        } else {
            copy.recall_modes(&capability).await?;
        }
        let scope = Contents::Listed(capability.clone()).resolve(asked).await?;
        let listing = context.out.waiting("listing");
        let copy = copy.of_scope(scope.clone());
        // A watch waits for a granted path to come back, but one that was typed may be a mistake.
        let needs_paths = !self.watch || asked.scope.is_some();
        let (inventory, base, _) = tokio::try_join!(
            self.list_unless_cut(&capability, scope.as_ref(), needs_paths),
            capability.base_record(&self.dest),
            copy.share(&capability)
        )?;
        drop(listing);
        if let Some(record) = base.as_ref().filter(|_| asked.scope.is_none())
            && capability.terms().await?.scope.covers(&SharePath::root())
        {
            self.refuse_deleted_files(
                &record.clone().of_version(capability.version()),
                &inventory,
            )?;
        }
        let updates = updates && !self.replace && !self.adopt;
        let is_for_editing = updates && base.is_none() && capability.edits().await?;
        let mut copy = copy.recording(base).for_editing(is_for_editing);
        let (library, dest) = (context.home.library_dir(), self.dest.clone());
        let keeps_current = (self.delete || self.watch || self.adopt) && !self.replace;
        if keeps_current {
            copy = copy.of_a_publisher(library.is_dir());
        }
        // Other owners count on a mirror's copy, so it is not this user's to give up.
        let overlaps = |it: &PathBuf| way_from(it, &dest).or(way_from(&dest, it)).is_some();
        if keeps_current || (self.replace && adopted_copies(&context.home)?.iter().any(overlaps)) {
            let share = capability.terms().await?.share;
            let (client, runtime) = (client.clone(), tokio::runtime::Handle::current());
            copy = copy.sparing(move || {
                served::files_in(&dest, &library, (&client, &runtime), share)
                    .map_err(io::Error::other)
            });
        }
        Ok((capability, copy, inventory))
    }

    /// Like [`Self::list`], but an update passes over what the destination has and the
    /// version lacks. That is no mistake in the command. The update names it once the rest is done.
    async fn list_unless_cut(
        &self,
        version: &Capability,
        scope: Option<&Scope>,
        needs_paths: bool,
    ) -> Result<Inventory, Refusal> {
        let listed = self.list(version, scope, needs_paths).await;
        let is_absent = listed.as_ref().is_err_and(|it| it.outcome() == Outcome::NotFound);
        let updates = (self.delete || self.watch) && !self.dry_run;
        let Some(scope) = scope.filter(|_| is_absent && updates) else { return listed };
        match version.without_cut(scope, &self.dest).await? {
            Some(rest) => self.list(version, Some(&rest), needs_paths).await,
            None => listed,
        }
    }

    async fn list(
        &self,
        version: &Capability,
        scope: Option<&Scope>,
        needs_paths: bool,
    ) -> Result<Inventory, Refusal> {
        // Listing from the top is what `--passes` paid for. Named files would cost a unit each.
        let held = version.terms().await?.scope;
        let inventory = version.walk_available(scope.filter(|scope| **scope != held)).await?;
        if needs_paths {
            self.copy(scope.cloned()).require_paths(version, &inventory).await?;
        }
        Ok(inventory)
    }

    fn copy(&self, scope: Option<Scope>) -> KeptCopy {
        let extras = if self.delete { Extras::Delete } else { Extras::Keep };
        let edits = if self.replace { Existing::Replace } else { Existing::Refuse };
        KeptCopy::new(self.dest.clone(), scope, extras).with_edits(edits).adopting(self.adopt)
    }

    /// The whole of an earlier version may be fetched in the hope of catching up. That must not bring what
    /// the folder has deleted back into the share.
    fn refuse_deleted_files(&self, record: &Record, inventory: &Inventory) -> Result<(), Refusal> {
        // The download reports a record that cannot be used.
        let deleted = record.deleted_since().unwrap_or_default();
        let places = Places::of(&self.dest);
        let is_absent = |path: &SharePath| places.status(path).is_err();
        let paths =
            inventory.files.iter().map(|it| &it.0).chain(inventory.links.iter().map(|it| &it.0));
        let paths = Vec::from_iter(paths.filter(|it| deleted.contains(*it) && is_absent(it)));
        let Some(first) = paths.first() else { return Ok(()) };
        Err(Refusal::BadInput(format!(
            "nothing was fetched, as this version has {} that this folder has deleted, such as \
             `{first}`, which `share` would publish again; catch up with a capability that has \
             --follow, or name what is to come back with --path",
            counted(paths.len() as u64, "file")
        )))
    }

    fn refuse_home(&self, context: &Context) -> Result<(), Refusal> {
        if way_from(&self.dest, context.home.path()).is_some() {
            return Err(Refusal::BadInput(format!(
                "`{}` holds this device's own data; choose another destination for --delete",
                shown(&self.dest)
            )));
        }
        Ok(())
    }

    /// The originals have the share's bytes, so a copy would put other versions in their place.
    /// A folder that is behind may fetch the newest version once.
    async fn refuse_shared_folder(&self, context: &Context, capability: &Capability) -> Result<()> {
        if !resolved(&self.dest).exists() || !context.home.library_dir().is_dir() {
            return Ok(());
        }
        let (library, terms) = (context.library()?, capability.terms().await?);
        if !self.watch && !self.adopt {
            let record = capability.base_record(&self.dest).await?;
            if record.is_some_and(|it| it.is_behind(terms.root)) {
                return Ok(());
            }
        }
        let newest = library.newest(terms.share).ok().flatten().map(|version| version.root);
        let roots = [terms.root].into_iter().chain(newest.filter(|root| *root != terms.root));
        let mut catalogs = roots.flat_map(|root| library.catalog(terms.share, root));
        let mut ways = BTreeMap::new();
        let mut is_in_dest = |(top, path): (Arc<Path>, PathBuf)| {
            let way = ways.entry(top.clone()).or_insert_with(|| way_from(&top, &self.dest));
            way.as_ref().is_some_and(|way| path.starts_with(way))
        };
        if catalogs.any(|catalog| catalog.copies().any(&mut is_in_dest)) {
            bail!(Refusal::BadInput(format!(
                "this device serves the share from `{}`, so --delete, --watch and --adopt would \
                 change the originals; choose another destination",
                shown(&self.dest)
            )));
        }
        Ok(())
    }
}
