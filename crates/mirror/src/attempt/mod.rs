//! One attempt to bring one copy up to date. It may be cut off anywhere and made again.

mod caps;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use countdown_client::{Capability, Inventory};
use countdown_content::{Adopted, Adoption, FileEntry, Manifest, Pass, Progress, Suspects};
use countdown_model::command::Version;
use countdown_model::limits::COUNT;
use countdown_model::mirror::{Appointment, Claim, CopyReport, CopyState, Missing, UNNUMBERED};
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;
use tokio::time::sleep;

use self::caps::HeldCap;
use crate::allowance::Allowance;
use crate::earlier::Earlier;
use crate::freeing::{self, Freeing};
use crate::gathering::Gathering;
use crate::granted::GrantedFiles;
use crate::plan::{Failures, Want};
use crate::store::Store;
use crate::tended::{EarlierWork, Ended, Seen};
use crate::{
    Freed, Replicator, blocking, deep, further_copies, later_work, local, manifests, tree,
    while_awaited,
};

/// How often a mirror that is at work tells the ledger how far it has come.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A download takes several times the memory of its list, so a long list is fetched in parts.
const FILES_PER_DOWNLOAD: usize = 16_384;

pub(crate) struct Attempt<'a> {
    replicator: &'a Replicator,
    appointment: &'a Appointment,
    /// What is known to be missing of the newest version.
    missing: Mutex<Option<Missing>>,
    bytes_done: Arc<AtomicU64>,
    /// The report that the ledger has.
    reported: Mutex<Option<CopyReport>>,
    /// This device's capabilities for copying the share.
    caps: Mutex<Vec<HeldCap>>,
    seen: Mutex<Seen>,
    /// The files of earlier versions that were found damaged.
    rotten: Suspects,
    failures: Arc<Mutex<Failures>>,
}

/// Where to look for files.
enum Folder {
    Adopted(PathBuf),
    Fetched(PathBuf),
}

impl<'a> Attempt<'a> {
    pub fn new(replicator: &'a Replicator, appointment: &'a Appointment) -> Self {
        let unfinished = appointment.current_report().filter(|_| !appointment.is_complete());
        Self {
            replicator,
            appointment,
            missing: Mutex::new(unfinished.and_then(|report| report.missing)),
            bytes_done: Arc::default(),
            reported: Mutex::new(appointment.report.clone()),
            caps: Mutex::default(),
            rotten: Suspects::default(),
            failures: replicator.failures(appointment.share_id),
            seen: Mutex::new(Seen {
                checked: appointment.target.revision,
                // Until the ledger has been asked.
                awaits_source: true,
                ..Seen::default()
            }),
        }
    }

    /// Works only on the folders that differ from what was `seen`.
    pub fn build_on(&mut self, seen: Seen) {
        if seen.looked_at.is_some() {
            *self.seen.get_mut() = seen;
        }
    }

    /// Checks the files, fetches what is missing, and reports the result. `moved_on` completes when
    /// the ledger has a later target, for which the copying of granted versions makes way.
    pub async fn run(
        &self,
        earlier: EarlierWork,
        moved_on: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let result = self.with_reports(self.copy_all(earlier, moved_on)).await;
        // The ledger takes a failure that says nothing of missing files for a loss.
        let is_unknown = result.is_err() && self.missing.lock().is_none();
        if is_unknown && self.replicator.holds_newest(self.appointment).await {
            *self.missing.lock() = Some(Missing::default());
        }
        // Again, for what the copy was built on.
        let is_due = result.is_ok() && !self.appointment.ended;
        let freed =
            if is_due { self.with_reports(self.prune()).await } else { Ok(Freed::default()) };
        let pruned = freed.and_then(|it| freeing::require_all_gone(self.appointment, it));
        let state = match (&result, &pruned) {
            (Ok(()), Ok(())) => CopyState::Complete,
            (Ok(()), Err(why)) => CopyState::Unpruned(format!("it cannot free its disk: {why}")),
            (Err(refusal), _) => CopyState::Failed(refusal.to_string()),
        };
        result.and(pruned).and(self.report(state).await)
    }

    /// A version that cannot be had, as when its owner has overwritten a file since, leaves the
    /// tree as it was. The next version builds on what did arrive.
    pub fn ended(self, has_succeeded: bool) -> Ended {
        let (root, checked) =
            (Some(self.appointment.newest.root), self.appointment.target.revision);
        let seen = self.seen.into_inner();
        let seen = if has_succeeded {
            Seen { looked_at: root, whole: root, checked, ..seen }
        } else {
            seen
        };
        Ended { has_succeeded, seen, report: self.reported.into_inner() }
    }

    /// Serves the newest version's files that `folder` has, and fetches only the manifest.
    pub async fn adopt(
        &self,
        folder: PathBuf,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Adopted, Refusal> {
        self.retract_complete().await?;
        self.require_not_ahead().await?;
        let manifest = self.manifest(self.appointment.newest).await;
        // `serve` may be at work, so this uses and revokes no capability but its own.
        self.revoke(|_| true).await?;
        self.look_in(Folder::Adopted(folder), &manifest?, progress).await
    }

    /// The newest version goes first: following capabilities read it, and its files are the next to
    /// be overwritten.
    async fn copy_all(
        &self,
        work: EarlierWork,
        moved_on: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let Appointment { share, newest, .. } = self.appointment;
        self.retract_complete().await?;
        self.replicator.record_share(share).await?;
        let suspects = self.suspects().await;
        if let Err(refusal) = self.finish_tree().await {
            tracing::warn!(%share, "its tree mixes two versions: {refusal}");
        }
        if let Err(refusal) = self.require_not_ahead().await {
            let earlier = self.earlier(false);
            if earlier.is_newest_whole(suspects.clone().unwrap_or_default()).await? {
                self.set_missing(newest.root, Missing::default());
            }
            earlier.check(suspects, work == EarlierWork::All).await?;
            if work != EarlierWork::None {
                // It may fetch nothing, but a version whose disk is back counts again.
                earlier.repair(false, |_, _| async { Err(Refusal::NoPeer) }).await?;
            }
            return Err(refusal);
        }
        if self.appointment.ended {
            return freeing::require_all_gone(self.appointment, self.prune().await?);
        }
        // First, since a full disk may be why it was asked for. If it fails, the copy goes on.
        self.prune().await.ok();
        self.find_caps().await?;
        let mut copied = self.copy_newest().await;
        while matches!(copied, Err(Refusal::LocalFault(_))) && self.make_room().await? {
            copied = self.copy_newest().await;
        }
        self.tend_earlier(copied.is_ok(), (suspects, work), moved_on).await?;
        copied?;
        self.replicator.stand_in.iter().for_each(|it| it.on_copied(self.appointment.share_id));
        self.revoke(|_| true).await
    }

    /// Checks and repairs the earlier versions, and copies the granted ones that the mirror lacks.
    async fn tend_earlier(
        &self,
        has_newest: bool,
        (suspects, work): (Option<Suspects>, EarlierWork),
        moved_on: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let (does_all, is_afresh) = (has_newest || work == EarlierWork::All, suspects.is_some());
        let is_verifying = has_newest && self.appointment.must_verify;
        if is_verifying {
            // Every granted version gets a try. It comes first, so that the check reads those too.
            *self.failures.lock() = Failures::default();
            self.take_up_granted(false).await?;
        }
        self.seen.lock().is_repair_due |= is_afresh;
        let has_found = self.earlier(has_newest).check(suspects, does_all).await?;
        self.seen.lock().awaits_source |= has_found;
        // It makes way for no new version, or a busy share would never have it. What it needs may be
        // in a working folder, and about to be overwritten.
        if has_newest && self.seen.lock().is_repair_due {
            let repaired = self.repair_earlier(true, false).await;
            self.seen.lock().is_repair_due = repaired.is_err();
            if is_verifying {
                repaired?;
            }
        } else if !has_newest && work != EarlierWork::None {
            // The newest may never be whole, as when its publisher is lost.
            self.repair_earlier(false, work == EarlierWork::AnotherTry).await.ok();
        }
        let retries = is_afresh && !is_verifying && (has_newest || work != EarlierWork::None);
        tokio::select! {
            biased;
            () = moved_on => {}
            _ = self.take_up_granted(retries) => {}
        }
        Ok(())
    }

    async fn require_not_ahead(&self) -> Result<(), Refusal> {
        let Replicator { client, home, library, .. } = self.replicator;
        later_work::require_not_ahead(client, home, library, self.appointment).await
    }

    /// What a check of the earlier versions should read. Ask before any copying, which clears the
    /// notes of withdrawn files. `None` if this attempt builds on one that has made the check.
    async fn suspects(&self) -> Option<Suspects> {
        let (library, share) = (self.replicator.library.clone(), self.appointment.share.clone());
        if self.seen.lock().looked_at.is_some() {
            return None;
        }
        Some(blocking(move || library.suspects(&share)).await.ok().flatten().unwrap_or_default())
    }

    fn earlier(&self, has_newest: bool) -> Earlier<'_> {
        let (Replicator { client, home, library, .. }, appointment) =
            (self.replicator, self.appointment);
        let Self { bytes_done, failures, .. } = self;
        Earlier { client, home, library, appointment, bytes_done, failures, has_newest }
    }

    /// Only tries again to get the earlier versions that no source could give. The copy was `seen` whole.
    pub async fn try_earlier_again(self, seen: Seen, moved_on: impl Future<Output = ()>) -> Ended {
        *self.seen.lock() = seen;
        let work = async {
            self.repair_earlier(true, true).await?;
            self.take_up_granted(true).await
        };
        tokio::select! {
            biased;
            () = moved_on => {}
            tried = work => if let Err(why) = tried {
                tracing::warn!(share = %self.appointment.share, "cannot repair: {why}");
            }
        }
        Ended {
            has_succeeded: true,
            seen: self.seen.into_inner(),
            report: self.reported.into_inner(),
        }
    }

    async fn repair_earlier(&self, has_newest: bool, is_another_try: bool) -> Result<(), Refusal> {
        let copy = |want, rotten| self.copy_earlier(want, rotten);
        let awaits_source = self.earlier(has_newest).repair(is_another_try, copy).await;
        self.seen.lock().awaits_source = awaits_source != Ok(false);
        awaits_source.map(drop)
    }

    async fn take_up_granted(&self, retries: bool) -> Result<(), Refusal> {
        let copy = |want, rotten| self.copy_earlier(want, rotten);
        let awaits_source = self.earlier(false).take_up(retries, copy).await;
        self.seen.lock().awaits_source |= awaits_source != Ok(false);
        awaits_source.map(drop)
    }

    /// Copies what still exists of the version. An owner serves in place, so some files may be gone
    /// for good. The caller revokes the capability.
    async fn copy_earlier(&self, want: Want, rotten: Suspects) -> Result<(), Refusal> {
        let Want { claim: Claim { number, mut version, .. }, scope, .. } = want;
        if number == UNNUMBERED {
            // Its size is unknown, and the count only has to be enough.
            version.files = COUNT;
        }
        let appointment = Appointment { scope, ..self.appointment.clone() };
        let bytes_done = self.bytes_done.clone();
        let attempt = Attempt { bytes_done, rotten, ..Attempt::new(self.replicator, &appointment) };
        let copy = async {
            // Asked first, since a source that starts meanwhile is in neither the routes nor a later answer.
            let stopped = attempt.capability(version).await?.why_not_here().await;
            match attempt.check_and_fetch(version).await {
                Err(Refusal::NotHere) => Err(stopped),
                copied => copied,
            }
        };
        copy.await.inspect_err(|why| {
            let (share, version) = (&appointment.share, version.root);
            tracing::warn!(%share, %version, "cannot get all of an earlier version: {why}");
        })
    }

    async fn copy_newest(&self) -> Result<(), Refusal> {
        self.copy().await?;
        if !self.passes_a_look().await {
            self.start_afresh();
            self.copy().await?;
        }
        // A copy passes only when a whole pass finds nothing, so a repair is checked as well.
        if self.appointment.must_verify && self.rehash().await? > 0 {
            self.start_afresh();
            self.copy().await?;
            if self.rehash().await? > 0 {
                let fault = "its copy is damaged again just after a repair; check its disk";
                return Err(Refusal::LocalFault(fault.into()));
            }
        }
        if self.appointment.must_verify {
            self.drop_rotten_copies().await?;
        }
        self.update_tree().await
    }

    async fn drop_rotten_copies(&self) -> Result<(), Refusal> {
        let Appointment { share, share_id, newest, .. } = self.appointment;
        let (folder, version) =
            (Store(&self.replicator.home).share(share), (*share_id, newest.root));
        let (library, bytes_done) = (self.replicator.library.clone(), self.bytes_done.clone());
        let dropped = while_awaited(move |awaited| {
            let rotten = further_copies::rotten(&folder, &library, version, |bytes| {
                bytes_done.fetch_add(bytes, Ordering::Relaxed);
                awaited()
            })?;
            if !rotten.is_empty() {
                tree::distrust_copies(&folder)?;
            }
            rotten.iter().try_for_each(|file| deep::remove_file(file))
        });
        dropped.await.map_err(local)
    }

    /// Looks at the files that were passed over, if somebody has asked for that.
    async fn passes_a_look(&self) -> bool {
        let is_asked = self.seen.lock().checked < self.appointment.asked;
        !is_asked || self.replicator.holds_newest(self.appointment).await
    }

    /// Has the rest of the attempt look at every file.
    fn start_afresh(&self) {
        let (mut seen, checked) = (self.seen.lock(), self.appointment.target.revision);
        *seen = Seen { checked, looked_at: None, whole: None, ..*seen };
    }

    async fn prune(&self) -> Result<Freed, Refusal> {
        let Some(freeing) = self.freeing().await? else { return Ok(Freed::default()) };
        freeing.prune().await
    }

    /// False if nothing went.
    async fn make_room(&self) -> Result<bool, Refusal> {
        let Some(freeing) = self.freeing().await? else { return Ok(false) };
        self.start_afresh();
        let Appointment { share_id, newest, .. } = *self.appointment;
        let is_stored = self.replicator.has_version(share_id, newest.root).await;
        freeing.make_room(self.manifest(newest).await?, is_stored).await
    }

    /// `None` unless an owner has asked for a deletion.
    async fn freeing(&self) -> Result<Option<Freeing<'_>>, Refusal> {
        let (Replicator { client, home, library, permits, .. }, appointment) =
            (self.replicator, self.appointment);
        if !appointment.must_prune {
            return Ok(None);
        }
        let share = (&appointment.share, appointment.share_id);
        let granted = GrantedFiles::find((client, home, library), share).await?;
        Ok(Some(Freeing { client, home, library, permits, appointment, granted }))
    }

    /// Makes the tree show the newest version, which must be whole.
    pub async fn update_tree(&self) -> Result<(), Refusal> {
        let Replicator { home, library, .. } = self.replicator;
        Store(home).require_in_reach(&self.appointment.share)?;
        later_work::keep_later_work(home, library, self.appointment).await?;
        self.show_in_tree(self.appointment.newest.root).await
    }

    /// Carries on with an update of the tree that was cut off, as the newest version may never be whole.
    async fn finish_tree(&self) -> Result<(), Refusal> {
        let Appointment { share, newest, .. } = self.appointment;
        let folder = Store(&self.replicator.home).share(share);
        let Some(root) = blocking(move || tree::unfinished(&folder)).await else { return Ok(()) };
        let then = Appointment { newest: Version { root, ..*newest }, ..self.appointment.clone() };
        if !self.replicator.holds_newest(&then).await {
            return Err(Refusal::Unavailable("it lacks a part of the later one".into()));
        }
        self.start_afresh();
        self.show_in_tree(root).await
    }

    async fn show_in_tree(&self, root: Hash) -> Result<(), Refusal> {
        let Appointment { share, share_id, scope, .. } = self.appointment.clone();
        let (library, store) = (self.replicator.library.clone(), Store(&self.replicator.home));
        let (fetched, folder) = (store.version(&share, root)?, store.share(&share));
        // From here on the tree is no longer that version's.
        let since = self.seen.lock().whole.take();
        // Its user may have moved it away. With an adopted folder there is none to miss.
        let has_adopted = store.adopted(&share)?.is_some();
        let since = since.filter(|_| match tree::exists(&folder) {
            true => tree::has_record(&folder),
            false => has_adopted,
        });
        let Appointment { newest, target, .. } = self.appointment;
        let record = tree::record(&folder, &share, self.replicator.client.group().roster().group)
            .of_version((newest.root == root).then_some(target.version_number));
        let bytes_done = self.bytes_done.clone();
        let allowance = Allowance::new(&self.replicator.home, self.appointment);
        let update = move || {
            let manifest = library.manifest_for(share_id, root, &scope, since)?;
            let catalog = &|root| library.catalog(share_id, root);
            let progress = |bytes| _ = bytes_done.fetch_add(bytes, Ordering::Relaxed);
            tree::update(&folder, &manifest, &scope, (&allowance, &record), catalog, &progress)
                .map(|touched| touched.then_some(manifest))
        };
        let Some(manifest) = blocking(update).await? else { return Ok(()) };
        let missing = self.look_in(Folder::Fetched(fetched), &manifest, drop).await?.missing;
        missing.into_iter().next().map_or(Ok(()), |(path, _)| Err(Refusal::Corrupt(path)))
    }

    /// Hashes the newest version from the disk, and returns how many failures that found.
    async fn rehash(&self) -> Result<u64, Refusal> {
        let (library, bytes_done) = (self.replicator.library.clone(), self.bytes_done.clone());
        let (share, root) = (self.appointment.share_id, self.appointment.newest.root);
        while_awaited(move |awaited| {
            library.rehash(share, root, Pass::Fast, |bytes| {
                bytes_done.fetch_add(bytes, Ordering::Relaxed);
                awaited()
            })
        })
        .await
    }

    /// One pass at the newest version.
    async fn copy(&self) -> Result<(), Refusal> {
        let result = self.check_and_fetch(self.appointment.newest).await;
        if result.as_ref().is_err_and(|refusal| !may_be_the_sources(refusal)) {
            self.start_afresh();
        }
        // Any other failure leaves a capability that the next attempt can use.
        if let Ok(()) | Err(Refusal::Exhausted | Refusal::WindowHeld(_)) = result {
            self.revoke(|_| true).await?;
        }
        result
    }

    async fn check_and_fetch(&self, version: Version) -> Result<(), Refusal> {
        let (share, store, root) =
            (&self.appointment.share, Store(&self.replicator.home), version.root);
        let is_afresh = self.seen.lock().looked_at.is_none();
        let manifest = self.manifest(version).await?;
        self.require_room_to_record(&manifest).await?;
        let folder = store.version(share, root)?;
        if let Some(copy) = store.adopted(share)?
            && let Err(refusal) = self.look_in(Folder::Adopted(copy), &manifest, drop).await
        {
            tracing::warn!(%share, "cannot use the adopted copy: {refusal}");
        }
        let look = || self.look_in(Folder::Fetched(folder.clone()), &manifest, drop);
        let mut found = look().await?;
        // A prune may have left files for a missed version.
        let is_earlier = root != self.appointment.newest.root;
        if (is_afresh || is_earlier) && self.link_orphans(&folder, &found.missing).await {
            found = look().await?;
        }
        let mut files = one_name_each(found.missing);
        if files.is_empty() {
            return Ok(());
        }
        let allowance = Allowance::new(&self.replicator.home, self.appointment);
        allowance.require_to_fetch(&self.replicator.client, root, &files).await?;
        if is_afresh || is_earlier {
            let (gathering, own) = (Gathering::new(&folder, &files), store.own_names(share));
            found.strays.extend(blocking(move || gathering.doubtful_strays(&own)).await);
        }
        if !found.strays.is_empty() {
            let (gathering, done) = (Gathering::new(&folder, &files), self.bytes_done.clone());
            let progress = move |bytes| _ = done.fetch_add(bytes, Ordering::Relaxed);
            // What this fails to copy is fetched, which tells of a full disk too.
            blocking(move || gathering.copy_strays(found.strays, &progress)).await.ok();
            files = one_name_each(look().await?.missing);
        }
        if files.is_empty() {
            return Ok(());
        }
        let capability = self.capability(version).await?;
        let fetched = self.fetch(&capability, root, files, &folder).await;
        // Serve what did arrive, also if the rest did not.
        let mut found = look().await;
        if let (Err(Refusal::NoPeer | Refusal::NotHere), Ok(lacking)) = (&fetched, &found)
            && self.link_orphans(&folder, &lacking.missing).await
        {
            found = look().await;
        }
        if is_earlier && fetched == Err(Refusal::NotHere) {
            return Err(capability.why_not_here().await);
        }
        fetched?;
        found?.missing.into_iter().next().map_or(Ok(()), |(path, _)| Err(Refusal::Corrupt(path)))
    }

    async fn require_room_to_record(&self, manifest: &Manifest) -> Result<(), Refusal> {
        let Replicator { client, home, .. } = self.replicator;
        if self.replicator.has_version(self.appointment.share_id, manifest.root()).await {
            return Ok(());
        }
        Allowance::new(home, self.appointment).require_to_record(client, manifest).await
    }

    /// It goes through the whole store, so it is not done for each new version.
    async fn link_orphans(&self, folder: &Path, files: &[(SharePath, FileEntry)]) -> bool {
        let (library, share) = (self.replicator.library.clone(), self.appointment.share_id);
        let gathering = Gathering::new(folder, files);
        let store = Store(&self.replicator.home).own_names(&self.appointment.share);
        let link = move || gathering.link_orphans(&store, &library, share);
        !files.is_empty() && blocking(link).await.unwrap_or(false)
    }

    /// A file with no good copy fails it only after the others are done.
    async fn fetch(
        &self,
        capability: &Capability,
        root: Hash,
        files: Vec<(SharePath, FileEntry)>,
        folder: &Path,
    ) -> Result<(), Refusal> {
        let bytes = files.iter().map(|(_, entry)| entry.size).sum();
        let (mut left, mut skipped) = (Missing { files: files.len() as u64, bytes }, Ok(()));
        let Appointment { share_id, newest, newest_in_use, .. } = *self.appointment;
        let is_in_use = newest_in_use && root == newest.root;
        let capability = match &self.replicator.stand_in {
            Some(it) => capability.alongside(it.beside_copy((share_id, root), bytes, is_in_use)),
            None => capability.clone(),
        };
        for batch in files.chunks(FILES_PER_DOWNLOAD) {
            let inventory = Inventory { files: batch.to_vec(), ..Inventory::default() };
            let (before, lacked) = (self.bytes_done.load(Ordering::Relaxed), left);
            let progress = |so_far: &countdown_client::Progress| {
                self.bytes_done.store(before + so_far.bytes_done, Ordering::Relaxed);
                left.files = lacked.files.saturating_sub(so_far.files_done);
                left.bytes = lacked.bytes.saturating_sub(so_far.bytes_done);
                self.set_missing(root, left);
            };
            match capability.download_to_serve(folder, inventory, progress).await {
                Err(refusal) if !refusal.concerns_one_file() => return Err(refusal),
                fetched => skipped = skipped.and(fetched.map(drop)),
            }
        }
        skipped
    }

    async fn manifest(&self, version: Version) -> Result<Manifest, Refusal> {
        let root = version.root;
        let (library, share) = (self.replicator.library.clone(), self.appointment.share_id);
        let (scope, since) = (self.appointment.scope.clone(), self.seen.lock().looked_at);
        let stored = move || {
            library
                .manifest_for(share, root, &scope, since)
                .map_err(|_| library.earlier(share, &scope, since))
        };
        match blocking(stored).await {
            Ok(manifest) => Ok(manifest),
            Err(earlier) => {
                let capability = self.capability(version).await?;
                let refusal = match capability.manifest(earlier.clone()).await {
                    Err(refusal) if root == self.appointment.newest.root => refusal,
                    result => return result,
                };
                // A capability leads only to the peers of its own paths.
                let (client, share) = (&self.replicator.client, &self.appointment.share);
                manifests::ask_mirrors(client, share, root, earlier).await.ok_or(refusal)
            }
        }
    }

    async fn look_in(
        &self,
        folder: Folder,
        manifest: &Manifest,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Adopted, Refusal> {
        let Appointment { share, share_id, scope, .. } = self.appointment.clone();
        let (library, root) = (self.replicator.library.clone(), manifest.root());
        let (manifest, bytes_done) = (manifest.clone(), self.bytes_done.clone());
        let before = bytes_done.load(Ordering::Relaxed);
        let progress = move |so_far: Progress| {
            bytes_done.fetch_max(before + so_far.bytes, Ordering::Relaxed);
            progress(so_far);
        };
        let is_earlier = root != self.appointment.newest.root;
        let (is_downloaded, at) = match folder {
            Folder::Adopted(at) => (false, at),
            Folder::Fetched(at) => (true, at),
        };
        let home = self.replicator.home.clone();
        let suspects = self.rotten.clone();
        let adopt = move || {
            if !is_downloaded {
                Store(&home).follow_adopted(&share, &at)?;
            }
            let adopted = Store(&home).all_adopted(Some(&share))?;
            let (name, manifest, scope) = (&share, &manifest, &scope);
            let (share, adopted, suspects) = (share_id, Some(&*adopted), &suspects);
            let adoption = Adoption {
                name,
                share,
                manifest,
                scope,
                is_downloaded,
                is_earlier,
                adopted,
                suspects,
            };
            library.take_up(adoption, at, progress).map_err(Refusal::from)
        };
        let adopted = blocking(adopt).await?;
        if is_downloaded && !is_earlier {
            // A folder with files that do not count looks complete.
            let may_have_strays = !adopted.missing.is_empty() && !adopted.strays.is_empty();
            self.seen.lock().looked_at = Some(root).filter(|_| !may_have_strays);
        }
        let bytes = adopted.missing.iter().map(|(_, entry)| entry.size).sum();
        self.set_missing(root, Missing { files: adopted.missing.len() as u64, bytes });
        Ok(adopted)
    }

    fn set_missing(&self, root: Hash, missing: Missing) {
        if root == self.appointment.newest.root {
            *self.missing.lock() = Some(missing);
        }
    }

    /// A check drops bad files from the library and clears their notes. If the ledger still said
    /// "complete", a kill just then would leave no sign anywhere that they are missing.
    async fn retract_complete(&self) -> Result<(), Refusal> {
        if self.appointment.is_complete() { self.report_progress().await } else { Ok(()) }
    }

    /// Does `work`, and reports now and then while it lasts.
    async fn with_reports<T>(&self, work: impl Future<Output = T>) -> T {
        let reports = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                // The next report makes up for one that is lost.
                let _ = self.report_progress().await;
            }
        };
        tokio::select! {
            biased;
            result = work => result,
            never = reports => never,
        }
    }

    async fn report_progress(&self) -> Result<(), Refusal> {
        self.report(CopyState::Copying { bytes_done: self.bytes_done.load(Ordering::Relaxed) })
            .await
    }

    /// Sends nothing if the ledger knows it already, so a failure that repeats fills no log.
    async fn report(&self, state: CopyState) -> Result<(), Refusal> {
        let Appointment { share, target, .. } = self.appointment;
        let report = CopyReport { target: *target, state, missing: *self.missing.lock() };
        if self.reported.lock().take().as_ref() != Some(&report) {
            self.replicator.client.report_copy(share.clone(), report.clone()).await?;
        }
        *self.reported.lock() = Some(report);
        Ok(())
    }
}

/// One copy serves all names of the same bytes.
fn one_name_each(mut files: Vec<(SharePath, FileEntry)>) -> Vec<(SharePath, FileEntry)> {
    files.sort_unstable_by(|a, b| (a.1.content(), &a.0).cmp(&(b.1.content(), &b.0)));
    files.dedup_by_key(|(_, entry)| entry.content());
    files.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
    files
}

/// Whether a failure to copy says nothing against what this device has.
fn may_be_the_sources(refusal: &Refusal) -> bool {
    refusal.concerns_one_file()
        || matches!(refusal, Refusal::NotHere | Refusal::NoPeer | Refusal::Denied(_))
}
