//! One attempt to bring one copy up to date. It may be cut off anywhere and made again.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use countdown_client::{Capability, Inventory};
use countdown_content::{Adopted, Manifest, Pass, Progress};
use countdown_model::command::Version;
use countdown_model::limits::{COUNT, OPEN_COPIES, OPERATION_BYTES};
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Missing};
use countdown_model::query::{CapState, CapView};
use countdown_model::{CapId, Hash, Refusal};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::store::Store;
use crate::tended::{Ended, Whole};
use crate::{Replicator, blocking, tree, while_awaited};

/// How often a mirror that is at work tells the ledger how far it has come.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The units that the largest manifest costs. A version does not say how large its own is.
const MAX_MANIFEST_READS: u64 = 8 << 10;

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
    /// The copy that it builds on, which the tree shows.
    earlier: Mutex<Option<Whole>>,
    /// The version that was looked at last. Its complete folders need no further look.
    looked_at: Mutex<Option<Hash>>,
}

#[derive(Clone, Copy)]
struct HeldCap {
    id: CapId,
    root: Hash,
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
            earlier: Mutex::default(),
            looked_at: Mutex::default(),
        }
    }

    /// Works only on the folders that differ from `earlier`.
    pub fn build_on(&mut self, earlier: Whole) {
        *self.earlier.get_mut() = Some(earlier);
        *self.looked_at.get_mut() = Some(earlier.root);
    }

    /// Checks the files, fetches what is missing, and reports the result.
    pub async fn run(&self) -> Result<(), Refusal> {
        let result = self.with_reports(self.copy_all()).await;
        let state = match &result {
            Ok(()) => CopyState::Complete,
            Err(refusal) => CopyState::Failed(refusal.to_string()),
        };
        result.and(self.report(state).await)
    }

    /// A version that cannot be had, as when its owner has overwritten a file since, leaves the
    /// earlier copy as it was.
    pub fn ended(self, has_succeeded: bool) -> Ended {
        let whole = Whole { root: self.appointment.newest.root, target: self.appointment.target };
        let whole = if has_succeeded { Some(whole) } else { self.earlier.into_inner() };
        Ended { has_succeeded, whole, report: self.reported.into_inner() }
    }

    /// Serves the newest version's files that `folder` has, and fetches only the manifest.
    pub async fn adopt(
        &self,
        folder: PathBuf,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Adopted, Refusal> {
        self.retract_complete().await?;
        let newest = self.appointment.newest;
        let manifest = self.manifest(newest.root, Some(newest)).await;
        // `serve` may be at work, so this uses and revokes no capability but its own.
        self.revoke(|_| true).await?;
        self.look_in(Folder::Adopted(folder), &manifest?, progress).await
    }

    /// Versions go oldest first, because each reuses the unchanged files of the one before.
    async fn copy_all(&self) -> Result<(), Refusal> {
        let Appointment { share, newest, missed, .. } = self.appointment;
        self.retract_complete().await?;
        self.replicator.record_share(share).await?;
        // First, since a full disk may be why it was asked for.
        self.prune().await?;
        if self.appointment.ended {
            return Ok(());
        }
        self.find_caps().await?;

        let mut earlier: Vec<_> = missed.iter().map(|it| (it.root, Some(*it))).collect();
        for cap in self.caps.lock().iter().rev() {
            if !earlier.iter().any(|(root, _)| *root == cap.root) {
                earlier.insert(0, (cap.root, None));
            }
        }
        // Copying that version again could give it other files than its tree has.
        if earlier.iter().any(|(root, _)| Some(*root) == *self.looked_at.lock()) {
            self.start_afresh();
        }
        // Taken now, as the ledger may have forgotten that version by the time that its turn comes.
        if missed.len() > 1 {
            self.capability(newest.root, Some(*newest)).await?;
        }
        for (root, version) in earlier.into_iter().filter(|(root, _)| *root != newest.root) {
            // An owner serves in place, so what it has overwritten since may be gone for good.
            if let Err(refusal) = self.copy(root, version).await {
                tracing::info!(%share, version = %root, "mirrored at most in part: {refusal}");
            }
        }
        self.copy(newest.root, Some(*newest)).await?;
        if !self.passes_a_look().await {
            self.start_afresh();
            self.copy(newest.root, Some(*newest)).await?;
        }
        // A copy passes only when a whole pass finds nothing, so a repair is checked as well.
        if self.appointment.must_verify && self.rehash().await? > 0 {
            self.start_afresh();
            self.copy(newest.root, Some(*newest)).await?;
            if self.rehash().await? > 0 {
                let fault = "its copy is damaged again just after a repair; check its disk";
                return Err(Refusal::LocalFault(fault.into()));
            }
        }
        self.revoke(|_| true).await?;
        self.update_tree().await?;
        // Again, for what the copy was built on.
        self.prune().await
    }

    /// Looks at the files that were passed over, if somebody has asked for that.
    async fn passes_a_look(&self) -> bool {
        let Appointment { share_id, scope, newest, asked, .. } = self.appointment.clone();
        let library = self.replicator.library.clone();
        let is_asked = self.earlier.lock().is_some_and(|earlier| earlier.target.revision < asked);
        !is_asked || blocking(move || library.holds(share_id, newest.root, &scope)).await
    }

    /// Has the rest of the attempt look at every file.
    fn start_afresh(&self) {
        (*self.earlier.lock(), *self.looked_at.lock()) = (None, None);
    }

    async fn prune(&self) -> Result<(), Refusal> {
        let Replicator { client, library, home } = self.replicator;
        let Appointment { share, share_id, must_prune, .. } = self.appointment;
        if *must_prune {
            let bytes = crate::prune(client, home, library.clone(), share, *share_id).await?;
            tracing::info!(%share, bytes, "pruned");
        }
        Ok(())
    }

    /// Makes the tree show the newest version, which must be whole.
    pub async fn update_tree(&self) -> Result<(), Refusal> {
        let Appointment { share, share_id, scope, newest, .. } = self.appointment.clone();
        let (library, store) = (self.replicator.library.clone(), Store(&self.replicator.home));
        let (fetched, folder) = (store.version(&share, newest.root)?, store.share(&share));
        // From here on the tree is no longer that version's.
        let since = self.earlier.lock().take().map(|earlier| earlier.root);
        let update = move || {
            let (manifest, catalog) = (
                library.manifest_for(share_id, newest.root, &scope, since)?,
                library.catalog(share_id, newest.root)?,
            );
            tree::update(&folder, &manifest, &scope, &catalog)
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

    /// Copies the version `root`. Without `version`, the ledger would grant no new capability.
    async fn copy(&self, root: Hash, version: Option<Version>) -> Result<(), Refusal> {
        let result = self.check_and_fetch(root, version).await;
        if result.as_ref().is_err_and(|refusal| !may_be_the_sources(refusal)) {
            self.start_afresh();
        }
        // Any other failure leaves a capability that the next attempt can use.
        if let Ok(()) | Err(Refusal::Exhausted | Refusal::WindowHeld(_)) = result {
            self.revoke(|cap| cap.root == root).await?;
        }
        result
    }

    async fn check_and_fetch(&self, root: Hash, version: Option<Version>) -> Result<(), Refusal> {
        let (share, store) = (&self.appointment.share, Store(&self.replicator.home));
        let manifest = self.manifest(root, version).await?;
        let folder = store.version(share, root)?;
        if let Some(copy) = store.adopted(share)?
            && let Err(refusal) = self.look_in(Folder::Adopted(copy), &manifest, drop).await
        {
            tracing::warn!(%share, "cannot use the adopted copy: {refusal}");
        }
        let mut files =
            self.look_in(Folder::Fetched(folder.clone()), &manifest, drop).await?.missing;
        // One copy serves all names of the same bytes.
        let mut contents = HashSet::new();
        files.retain(|(_, entry)| contents.insert(entry.content()));
        if files.is_empty() {
            return Ok(());
        }

        let inventory = Inventory { files, ..Inventory::default() };
        let before = self.bytes_done.load(Ordering::Relaxed);
        let progress = |so_far: &countdown_client::Progress| {
            self.bytes_done.store(before + so_far.bytes_done, Ordering::Relaxed);
            let (files, bytes) =
                (so_far.files - so_far.files_done, so_far.bytes - so_far.bytes_done);
            self.set_missing(root, Missing { files, bytes });
        };
        let capability = self.capability(root, version).await?;
        let fetched = capability.download_to_serve(&folder, inventory, progress).await;
        // Serve what did arrive, also if the rest did not.
        let found = self.look_in(Folder::Fetched(folder), &manifest, drop).await;
        fetched?;
        found?.missing.into_iter().next().map_or(Ok(()), |(path, _)| Err(Refusal::Corrupt(path)))
    }

    async fn manifest(&self, root: Hash, version: Option<Version>) -> Result<Manifest, Refusal> {
        let (library, share) = (self.replicator.library.clone(), self.appointment.share_id);
        let (scope, since) = (self.appointment.scope.clone(), *self.looked_at.lock());
        let stored = move || {
            library
                .manifest_for(share, root, &scope, since)
                .map_err(|_| library.earlier(share, &scope, since))
        };
        match blocking(stored).await {
            Ok(manifest) => Ok(manifest),
            Err(earlier) => self.capability(root, version).await?.manifest(earlier).await,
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
        let is_last = matches!(folder, Folder::Fetched(_));
        let adopt = move || match folder {
            Folder::Adopted(at) => library.adopt(&share, share_id, &manifest, &scope, at, progress),
            Folder::Fetched(at) => {
                library.adopt_downloads(&share, share_id, &manifest, &scope, at, progress)
            }
        };
        let adopted = blocking(adopt).await?;
        if is_last {
            *self.looked_at.lock() = Some(root);
        }
        let bytes = adopted.missing.iter().map(|(_, entry)| entry.size).sum();
        self.set_missing(root, Missing { files: adopted.missing.len() as u64, bytes });
        Ok(adopted)
    }

    /// Takes up the capabilities that earlier attempts left, and revokes those of no use.
    async fn find_caps(&self) -> Result<(), Refusal> {
        let (client, Appointment { share_id, scope, .. }) =
            (&self.replicator.client, self.appointment);
        let mut held = client.holdings().await?;
        held.retain(|cap| cap.terms.for_mirror && cap.terms.share == *share_id);
        let is_usable = |cap: &CapView| {
            cap.state == CapState::Live && cap.terms.scope.first_outside(scope).is_none()
        };
        for cap in held {
            // The ledger limits how many a mirror holds, and the newest version may need one more.
            if is_usable(&cap) && self.caps.lock().len() < OPEN_COPIES / 2 {
                self.caps.lock().push(HeldCap { id: cap.id, root: cap.terms.root });
            } else {
                client.revoke(cap.id).await?;
            }
        }
        Ok(())
    }

    /// A capability for `root`, granted now if none is held. It pays for one whole copy.
    async fn capability(
        &self,
        root: Hash,
        version: Option<Version>,
    ) -> Result<Capability, Refusal> {
        let client = &self.replicator.client;
        let held = self.caps.lock().iter().find(|cap| cap.root == root).copied();
        if let Some(cap) = held {
            return Ok(client.capability(cap.id));
        }
        let Version { files, bytes, .. } = version.ok_or(Refusal::Revoked)?;
        let blocks = bytes / u64::from(OPERATION_BYTES);
        let reads = COUNT.min(files.saturating_add(blocks + MAX_MANIFEST_READS));
        let id = client.grant_copy(self.appointment.share.clone(), root, reads).await?;
        self.caps.lock().push(HeldCap { id, root });
        Ok(client.capability(id))
    }

    async fn revoke(&self, which: impl Fn(&HeldCap) -> bool) -> Result<(), Refusal> {
        let chosen: Vec<_> = self.caps.lock().extract_if(.., |cap| which(cap)).collect();
        for cap in chosen {
            self.replicator.client.revoke(cap.id).await?;
        }
        Ok(())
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

/// Whether a failure to copy says nothing against what this device has.
fn may_be_the_sources(refusal: &Refusal) -> bool {
    refusal.concerns_one_file()
        || matches!(refusal, Refusal::NotHere | Refusal::NoPeer | Refusal::Denied(_))
}
