//! Brings a copy to a new version.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use countdown_content::{FileEntry, Places};
use countdown_model::{Refusal, Scope, SharePath};

use super::opening::Purpose;
use super::{Extras, KeptCopy, Updated};
use crate::Progress;
use crate::destination::Done;
use crate::disk::blocking;
use crate::download::stopped;
use crate::drift::drifted;
use crate::index::State;
use crate::known::{Changed, Known};
use crate::marks::{Claim, Identity, Mark};
use crate::record::{Place, Record};
use crate::reuse::{LocalCopy, copy_all};
use crate::shortfall::{Scopes, Shortfall};
use crate::sweep::Sweep;
use crate::tidy::Tidy;
use crate::visit::Visit;
use crate::{Inventory, Remote};

impl KeptCopy {
    /// Downloads `version`, which is a fixed handle of the same capability each
    /// time. It fails once `stop` has completed and the blocks in flight are stored.
    /// After a failure, call it again with
    /// that version or a later one.
    pub async fn update(
        &mut self,
        version: &impl Remote,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        let result = self.try_to_update(version, report, stop).await;
        self.after(result).await
    }

    async fn try_to_update(
        &mut self,
        version: &impl Remote,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Updated, Refusal> {
        self.recognise(version).await?;
        let (top, scope) = (self.destination.clone(), self.known.scope.clone());
        let (folders, checked) = (self.known.folders.clone(), self.known.checked.clone());
        let drift = blocking(move || Ok(drifted(&top, &scope, &folders, &checked.lock())));
        self.known.doubt(drift.await?);
        let (changed, inventory) = self.known.compare(version).await?;
        let (absent, shortfall) = self.absent(&self.scopes(version).await?, &changed)?;
        let (visit, progress) = self.fetch(version, &changed, inventory, report, stop).await?;

        // What has not arrived may be at a name that would be deleted.
        let must_wait = self.extras == Extras::Delete && visit.is_held_up();
        let sweep = self.sweep(&visit, absent).filter(|_| !must_wait);
        let folders = changed.clone();
        let swept = blocking(move || sweep.map_or(Ok(()), |it| it.run(&folders, true))).await;
        self.note_base(&visit.to, (Vec::new(), None), Arc::default(), swept.is_ok()).await?;
        let (scopes, is_swept) = (visit.scopes.clone(), self.extras == Extras::Delete);
        let passed_over = std::mem::take(&mut *visit.guard.passed_over.lock());
        let visit = blocking(move || swept.and_then(|()| visit.tidy_up()).map(|()| visit));
        let shortfall = visit.await?.end(shortfall).await?;
        self.abandoned.clear();
        self.adopts &= must_wait;
        let unswept = Vec::from_iter(changed.iter().filter(|_| must_wait).map(|it| it.0.clone()));
        self.known.folders.extend(changed);
        if is_swept && !self.has_succeeded {
            self.forget_what_both_lack(version, scopes).await?;
        }
        self.has_passed_over = !passed_over.is_empty();
        self.known.doubt(unswept.into_iter().chain(passed_over));
        let dead_links = shortfall.dead_links.iter().map(|(link, _)| link);
        let unwritten = shortfall.in_the_way.iter().chain(shortfall.clashes.iter().flatten());
        self.known.doubt(unwritten.chain(dead_links).chain(&shortfall.still_open).cloned());
        self.drop_old_listings(version).await?;
        Ok(self.updated(progress, shortfall))
    }

    /// A file that the user has moved away, and that has left the share too, is no longer the copy's. One that is
    /// made there later is new.
    async fn forget_what_both_lack(
        &self,
        version: &impl Remote,
        scopes: Scopes,
    ) -> Result<(), Refusal> {
        let (record, top) = (self.record(version).await?, Places::of(&self.destination));
        let known = Known { folders: self.known.folders.clone(), ..Known::new(scopes.asked) };
        blocking(move || {
            let mut record = record.lock();
            for (path, row) in record.index().map(|it| it.read()).unwrap_or_default() {
                let place = Place::of(&path, false);
                let was_a_folder = matches!(row.state, State::Folder | State::Leaving)
                    && record.claim(place, Mark::FOLDER, Identity::default()) >= Claim::Found;
                let is_there = || top.status(&path).is_ok_and(|it| it.is_dir() == was_a_folder);
                if known.scope.covers(&path)
                    && scopes.held.covers(&path)
                    && known.lacks(&path, was_a_folder)
                    && !is_there()
                {
                    record.forget(place, was_a_folder, row.is_settled());
                }
            }
            record.save()
        })
        .await
    }

    /// What an update to `version` would delete. It changes nothing.
    pub async fn doomed(&self, version: &impl Remote) -> Result<Vec<String>, Refusal> {
        if !self.destination.exists() {
            return Ok(Vec::new());
        }
        let (changed, inventory) = self.known.compare(version).await?;
        let visit = self.look(version, Purpose::Look, &inventory, Arc::default()).await?;
        let sweep = self.sweep(&visit, self.absent(&visit.scopes, &changed)?.0);
        blocking(move || sweep.map_or(Ok(()), |sweep| sweep.run(&changed, false))).await?;
        let mut doomed = std::mem::take(&mut visit.guard.changes.lock().deleted);
        doomed.sort();
        Ok(doomed)
    }

    /// Brings the files of `inventory`, from other names in the copy if it can.
    async fn fetch(
        &mut self,
        version: &impl Remote,
        changed: &Changed,
        mut inventory: Inventory,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<(Visit, Progress), Refusal> {
        if self.is_for_editing && self.destination.exists() {
            let (record, top) = (self.record(version).await?, Places::of(&self.destination));
            let held = version.terms().await?.scope;
            let narrow = move || {
                let mut record = record.lock();
                record.refresh();
                let is_there = |path: &SharePath| top.status(path).is_ok();
                if record.is_new() && inventory.files.iter().any(|it| is_there(&it.0)) {
                    record.doubt_all_in(top.top(), &held);
                }
                Ok(without_unchanged(inventory, &record, &top))
            };
            inventory = blocking(narrow).await?;
        }
        let (mut wanted, mut spellings) = (inventory.files.clone(), inventory.spellings.clone());
        let mut sources = self.known.holding(&wanted, FileEntry::content, &mut spellings);
        self.known.keep_only(changed, &Done::new());
        // The download copies a further name of a hard-linked file from the one that comes first.
        let mut linked = wanted.clone();
        linked.retain(|(_, file)| file.attributes.hard_linked);
        let first_names = self.known.holding(&linked, |file| *file, &mut inventory.spellings);
        inventory.files.splice(..0, first_names.iter().map(|(file, path)| (path.clone(), *file)));
        let visit = self.visit(version, Purpose::Update, &inventory).await?;
        let tidy = Tidy {
            folders: changed.iter().map(|(path, _)| path.clone()).collect(),
            live: self.known.folders.keys().cloned().collect(),
            within: (self.extras == Extras::Delete && inventory.unlisted.is_none())
                .then(|| visit.scopes.clone()),
            abandoned: self.abandoned.clone(),
        };
        let names = self.known.names_in(changed);
        let mut visit = visit.begin(&mut inventory, names, tidy).await?;
        let allowed: HashSet<_> = inventory.files.iter().map(|(path, _)| path).collect();
        wanted.retain(|(path, _)| allowed.contains(path));
        if !self.has_succeeded {
            // Only the record knows what earlier processes have written.
            let (to, guard, files) = (visit.to.clone(), visit.guard.clone(), wanted.clone());
            let search =
                move || Ok((to.recorded_sources(&guard, &files, &mut spellings), spellings));
            let recorded;
            (recorded, spellings) = blocking(search).await?;
            sources.extend(recorded);
        }
        let (done, mut stop) = (visit.to.note_done(), pin!(stop));
        let (mut from, to) = (visit.to.clone(), visit.to.clone());
        from.spellings = Arc::new(spellings);
        tokio::select! {
            biased;
            () = &mut stop => return Err(stopped()),
            copied = copy_all(from, to.clone(), copies(&wanted, &sources, &first_names)) => copied?,
        }
        let progress = self.download_to(version, (&to, &done), inventory, report, stop).await;
        let done = done.lock();
        self.known.on_checked(&done);
        let progress = progress.inspect_err(|_| {
            self.known.keep_only(changed, &done);
            let failed = wanted.iter().filter(|(path, _)| !done.contains_key(path));
            self.abandoned.extend(failed.map(|(path, entry)| to.partial_name(path, *entry)));
        })?;
        Ok((visit, progress))
    }

    fn absent(
        &self,
        scopes: &Scopes,
        changed: &Changed,
    ) -> Result<(Vec<Scope>, Shortfall), Refusal> {
        scopes.absent(self.known.paths_in(scopes.parents(), changed).iter())
    }

    fn sweep(&self, visit: &Visit, absent: Vec<Scope>) -> Option<Sweep> {
        let (destination, guard) = (visit.to.clone(), visit.guard.clone());
        let scopes = visit.scopes.clone();
        (self.extras == Extras::Delete).then_some(Sweep { destination, guard, scopes, absent })
    }

    /// Deletes the cached listings of folders that are gone. A copy of everything knows all the
    /// folders that there are, so at first it also deletes those that went while it was not running.
    async fn drop_old_listings(&mut self, version: &impl Remote) -> Result<(), Refusal> {
        let is_first = !std::mem::replace(&mut self.has_succeeded, true);
        let keep = is_first && self.known.scope == Scope::everything();
        let gone = std::mem::take(&mut self.known.gone);
        let paths = if keep { self.known.folders.keys().cloned().collect() } else { gone };
        if version.cache_dir().is_none() || paths.is_empty() {
            return Ok(());
        }
        let version = version.clone();
        blocking(move || {
            version.thin_listings(&paths, keep);
            Ok(())
        })
        .await
    }
}

/// Leaves out the files that are there, and of which the copy last had the same bytes and mode.
fn without_unchanged(mut inventory: Inventory, record: &Record, top: &Places) -> Inventory {
    let index = record.index().map(|it| it.read()).unwrap_or_default();
    inventory.files.retain(|(path, file)| {
        let (place, content) = (Place::of(path, false), Mark::file(file.hash).content());
        let is_unchanged =
            index.get(path).is_some_and(|it| it.is_settled() && it.content == content)
                && record.knows(place)
                && record.doubts_at(place).next().is_none()
                && !record.is_arriving(place)
                && record.marks_at(place).all(|(_, mark, _)| mark.content() == content)
                && record.has(place.of_mode(), Mark::EXECUTABLE) == file.attributes.executable;
        !(is_unchanged && top.status(path).is_ok_and(|it| it.is_file()))
    });
    inventory
}

/// The `wanted` files that can be copied from another name, but for hard-linked files' further names.
fn copies(
    wanted: &[(SharePath, FileEntry)],
    sources: &HashMap<(u64, countdown_model::Hash), SharePath>,
    first_names: &HashMap<FileEntry, SharePath>,
) -> Vec<LocalCopy> {
    let mut linked: HashSet<FileEntry> = first_names.keys().copied().collect();
    let unlinked = wanted.iter().filter(|(_, it)| !it.attributes.hard_linked || linked.insert(*it));
    let copy = |(to, entry): &(SharePath, FileEntry)| {
        let from = sources.get(&entry.content()).filter(|from| *from != to)?;
        Some(LocalCopy { from: from.clone(), to: to.clone(), entry: *entry })
    };
    unlinked.filter_map(copy).collect()
}
