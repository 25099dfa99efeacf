//! Brings a version's files into the store. It is the same for the newest and for any other.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;

use countdown_content::{Files, Hashes, Manifest, Whence, object_path};
use countdown_host::heap;
use countdown_model::command::Version;
use countdown_model::mirror::{Appointment, Missing};
use countdown_model::{Hash, Refusal, Scope};
use tokio::sync::Notify;

use super::Attempt;
use crate::disk_limit::{DiskLimit, HoleGuard};
use crate::holding::Holding;
use crate::names::Names;
use crate::{WithdrawnList, blocking, local, manifests, unasked};

/// A download takes several times the memory of its list, so a long list is fetched in parts.
const FILES_PER_DOWNLOAD: usize = 16_384;

impl Attempt<'_> {
    /// Succeeds once the mirror holds `scope` of `version`. If it `reads`, it relies on no copy that
    /// this attempt has not read.
    pub(super) async fn bring(
        &self,
        version: Version,
        scope: &Scope,
        reads: bool,
    ) -> Result<(), Refusal> {
        let (root, is_newest) = (version.root, version.root == self.appointment.newest.root);
        let mut found = self.look(root, scope, reads).await?;
        if found.is_none() {
            self.record(version, scope).await?;
            found = self.look(root, scope, reads).await?;
        }
        let (mut lacking, paths) = (found.ok_or_else(unreadable_record)?, scope.clone());
        if is_newest && !self.take_as_newest(paths).await? {
            lacking = self.look(root, scope, reads).await?.ok_or_else(unreadable_record)?;
        }
        if is_newest {
            let paths = scope.clone();
            lacking.extend(
                self.work(move |it| Ok(it.mirrored.borrowed(root, &paths, it.gain)?)).await?,
            );
        }
        if lacking.is_empty() {
            return Ok(());
        }
        let stored = self.store(version, lacking, false).await;
        let left = self.survey(root, scope, false).await?.ok_or_else(unreadable_record)?;
        stored.and(left.into_iter().next().map_or(Ok(()), |(path, _)| Err(Refusal::Corrupt(path))))
    }

    /// See [`Holding::take_as_newest`]. The store gets the version's names too.
    async fn take_as_newest(&self, scope: Scope) -> Result<bool, Refusal> {
        let Appointment { newest: Version { root, .. }, target, .. } = *self.appointment;
        let number = (self.replicator.client.group().roster().group, target.version_number);
        let room = DiskLimit::new(&self.share.home, self.appointment).room();
        self.work(move |it| {
            let is_sound = it.take_as_newest(root, &scope)?;
            Names(&it.own).add((&it.share.library, &it.share.name, it.share.id), root, &room);
            Names(&it.own).set_number(root, number);
            Ok(is_sound)
        })
        .await
    }

    /// Brings just those of `files` that the newest version has, and reports nothing. If the copy
    /// `is_apart`, it goes into the store even where an adopted folder has the file.
    pub async fn bring_files(&self, mut files: Files, is_apart: bool) -> Result<(), Refusal> {
        let newest = self.appointment.newest;
        self.replicator.record_share(&self.share.name).await?;
        let gather = move |it: &Holding| {
            let (version, mut lacking) =
                (it.share.library.catalog(it.share.id, newest.root)?, Files::new());
            files.sort_by(|one, other| one.0.cmp(&other.0));
            for (path, wanted) in files {
                let entry = version.kind_of(&path)?.and_then(|it| it.file());
                lacking.extend(entry.filter(|it| it.hash == wanted.hash).map(|it| (path, it)));
            }
            let ready = if is_apart {
                unasked::require_room_apart(it, &lacking)
            } else {
                it.gather(&mut lacking)
            };
            ready.map(|()| lacking)
        };
        let lacking = self.work(gather).await?;
        let stored =
            if lacking.is_empty() { Ok(()) } else { self.store(newest, lacking, true).await };
        self.revoke(|_| true).await.and(stored)
    }

    /// Makes objects of the `lacking` files of `version`, from this device's folders or from other peers.
    /// They `are_awaited` if somebody has asked for just those.
    async fn store(
        &self,
        version: Version,
        mut lacking: Files,
        are_awaited: bool,
    ) -> Result<(), Refusal> {
        let (root, is_unasked) = (version.root, !self.appointment.is_deliberate);
        let disk_limit = DiskLimit::new(&self.share.home, self.appointment);
        disk_limit.charge(&self.replicator.client).await?;
        let asked_part = self.appointment.asked_part.clone();
        let copy_in = move |it: &Holding| {
            it.claim(root).and_then(|()| it.own.mark_version(root).map_err(local))?;
            disk_limit.require_to_fetch(&it.own.objects(), &lacking)?;
            let mut room = Ok(());
            if is_unasked {
                let mut chosen = lacking.clone();
                room = match are_awaited {
                    true => unasked::require_room(it, &chosen).inspect_err(|_| chosen.clear()),
                    false => unasked::select(it, &mut chosen, version.bytes),
                };
                let chosen = HashSet::<_>::from_iter(chosen.into_iter().map(|it| it.0));
                let is_asked = |path: &_| asked_part.as_ref().is_some_and(|it| it.covers(path));
                lacking.retain(|(path, _)| chosen.contains(path) || is_asked(path));
            }
            it.copy_in(&mut lacking).map(|()| (lacking, room))
        };
        let (lacking, room) = self.work(copy_in).await?;
        if lacking.is_empty() { room } else { self.fetch(version, lacking).await.and(room) }
    }

    /// A copy passes only when a whole pass finds nothing, so a repair is read as well.
    pub(super) async fn bring_verified(
        &self,
        version: Version,
        scope: &Scope,
    ) -> Result<(), Refusal> {
        self.bring(version, scope, true).await?;
        if self.survey(version.root, scope, true).await? == Some(Files::new()) {
            return Ok(());
        }
        let fault = "its copy is damaged again just after a repair; check its disk";
        Err(Refusal::LocalFault(fault.into()))
    }

    /// [`Self::survey`], less the files that then turn up on this device.
    pub(super) async fn look(
        &self,
        root: Hash,
        scope: &Scope,
        reads: bool,
    ) -> Result<Option<Files>, Refusal> {
        let mut lacking = match self.survey(root, scope, reads).await? {
            Some(lacking) if !lacking.is_empty() => lacking,
            found => return Ok(found),
        };
        let (sought, is_newest) = (self.sought.clone(), root == self.appointment.newest.root);
        let gather = move |it: &Holding| {
            let mut sought = sought.lock();
            let mut known: Files =
                lacking.extract_if(.., |it| sought.contains(&(it.0.clone(), it.1.hash))).collect();
            it.gather(&mut lacking)?;
            // A first copy lacks every file.
            sought
                .extend(lacking.iter().filter(|_| !is_newest).map(|it| (it.0.clone(), it.1.hash)));
            lacking.append(&mut known);
            lacking.sort_by(|one, other| one.0.cmp(&other.0));
            Ok(lacking)
        };
        let lacking = self.work(gather).await?;
        self.note_lacking(root, &lacking).await.map(|()| Some(lacking))
    }

    /// The files that the mirror lacks in `scope` of a version. `None` if that has no sound record.
    pub(super) async fn survey(
        &self,
        root: Hash,
        scope: &Scope,
        reads: bool,
    ) -> Result<Option<Files>, Refusal> {
        if self.memory.lock().damaged_records.contains(&root) {
            return Ok(None);
        }
        let survey = if reads { self.reading.clone() } else { self.memory.lock().survey.clone() };
        let scope = scope.clone();
        let found = self.work(move |it| it.lacking(root, &scope, &mut survey.lock())).await?;
        if let Some(lacking) = &found {
            self.note_lacking(root, lacking).await?;
        }
        Ok(found)
    }

    /// Fetches and stores the version's manifest, and returns the files that the mirror lacks.
    pub(super) async fn record(&self, version: Version, scope: &Scope) -> Result<Files, Refusal> {
        let (root, client) = (version.root, &self.replicator.client);
        let is_repair = self.replicator.has_version(self.share.id, root).await;
        // The folders that it has from an earlier version are read only if some record is damaged.
        for loaded in [None, Some(Scope::everything())].into_iter().skip(is_repair.into()) {
            let manifest = self.fetch_manifest(version, loaded.clone()).await?;
            if loaded.is_none() {
                let disk_limit = DiskLimit::new(&self.share.home, self.appointment);
                disk_limit.require_to_record(client, &manifest).await?;
                self.copy_withdrawals(root).await?;
            }
            self.work(move |it| it.record(&manifest)).await?;
            self.memory.lock().damaged_records.remove(&root);
            if let Some(lacking) = self.survey(root, scope, false).await? {
                return Ok(lacking);
            }
        }
        Err(unreadable_record())
    }

    /// Whoever holds the newest version can tell what was withdrawn before it.
    async fn copy_withdrawals(&self, root: Hash) -> Result<(), Refusal> {
        let (client, home) = (&self.replicator.client, &self.share.home);
        let Appointment { share, newest, publisher, .. } = self.appointment;
        if root != newest.root {
            return Ok(());
        }
        let (view, holders) =
            tokio::try_join!(client.share(share.clone()), client.manifest_holders(share.clone()))?;
        let peers = publisher.iter().cloned().chain(holders).collect();
        let (list, disk_limit) =
            (WithdrawnList::of(home, share, &view.creator), DiskLimit::new(home, self.appointment));
        list.copy_from_holder(client, peers, (share, root), disk_limit.room()).await
    }

    /// See [`countdown_content::Library::earlier`] for `loaded`.
    pub(super) async fn fetch_manifest(
        &self,
        version: Version,
        loaded: Option<Scope>,
    ) -> Result<Manifest, Refusal> {
        let earlier = self.work(|it| Ok(it.share.library.earlier(it.share.id, loaded))).await?;
        let refusal = match self.capability(version).await?.manifest(earlier.clone()).await {
            Err(refusal) if version.root == self.appointment.newest.root => refusal,
            result => return result,
        };
        // A capability leads only to the peers of its own paths.
        let (client, share) = (&self.replicator.client, &self.share.name);
        manifests::ask_mirrors(client, share, version.root, earlier).await.ok_or(refusal)
    }

    /// A file with no good copy fails it only after the others are done.
    async fn fetch(&self, version: Version, mut files: Files) -> Result<(), Refusal> {
        // One copy serves all names of the same bytes. No read would check the hash of an empty file.
        let (mut hashes, empty) = (Hashes::default(), Hash(blake3::hash(&[]).into()));
        files.retain(|(_, it)| (it.size > 0 || it.hash == empty) && hashes.insert(it.hash));
        let (root, bytes) = (version.root, files.iter().map(|(_, entry)| entry.size).sum());
        let (mut left, mut skipped) = (Missing { files: files.len() as u64, bytes }, Ok(()));
        let Appointment { share_id, newest, newest_in_use, .. } = *self.appointment;
        let (capability, is_in_use) =
            (self.capability(version).await?, newest_in_use && root == newest.root);
        let capability = match &self.replicator.stand_in {
            Some(it) => capability.alongside(it.beside_copy((share_id, root), bytes, is_in_use)),
            None => capability,
        };
        let capability = capability.paced(self.replicator.pace.clone());
        for batch in files.chunks(FILES_PER_DOWNLOAD).map(<[_]>::to_vec) {
            let places =
                move |it: &Holding| Ok((it.own.objects(), it.earlier_takes(root, &batch), batch));
            let (objects, takes, mut batch) = self.work(places).await?;
            let (disk_limit, wanted) =
                (DiskLimit::new(&self.share.home, self.appointment), batch.clone());
            let guard =
                self.work(move |it| disk_limit.guard_holes(&it.own.objects(), &wanted)).await?;
            let gained = Notify::new();
            let (before, lacked) = (self.bytes_done.load(Relaxed), left);
            let progress = |so_far: &countdown_client::Progress| {
                self.bytes_done.store(before + so_far.bytes_done, Relaxed);
                left.files = lacked.files.saturating_sub(so_far.files_done);
                left.bytes = lacked.bytes.saturating_sub(so_far.bytes_done);
                self.set_missing(root, left);
                gained.notify_one();
            };
            let fetched = tokio::select! {
                biased;
                refusal = passes_limit(guard, &gained) => Err(refusal),
                fetched = capability.download_by_hash(&objects, &batch, takes, object_path, progress) => fetched,
            };
            // Serve what did arrive, also if the rest did not.
            let taken = self
                .work(move |it| {
                    if batch.len() == FILES_PER_DOWNLOAD {
                        heap::give_back_freed_memory();
                    }
                    it.take_in(&mut batch, Whence::Downloaded)
                })
                .await;
            match fetched {
                Err(refusal) if !refusal.concerns_one_file() => return Err(refusal),
                fetched => skipped = taken.map(|()| skipped.and(fetched.map(drop)))?,
            }
        }
        skipped
    }
}

/// Completes if `guard` refuses. It is asked each time that a download has `gained`.
async fn passes_limit(guard: Option<HoleGuard>, gained: &Notify) -> Refusal {
    let Some(mut guard) = guard else { return std::future::pending().await };
    loop {
        gained.notified().await;
        match blocking(move || guard.check().map(|()| guard)).await {
            Ok(back) => guard = back,
            Err(refusal) => return refusal,
        }
    }
}

fn unreadable_record() -> Refusal {
    Refusal::LocalFault("it cannot read a record that it has just stored; check its disk".into())
}
