//! One attempt to bring one copy up to date. It may be cut off anywhere and made again.

mod bring;
mod caps;
mod earlier;
mod reports;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_content::{Adopted, Pass, Progress, Survey, Whence};
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Missing};
use countdown_model::upkeep::Leave;
use countdown_model::{Hash, Refusal, SharePath};
use parking_lot::Mutex;

use self::caps::HeldCap;
use crate::gc::{self, Freed, Freeing};
use crate::holding::{Holding, LocalShare};
use crate::names::Names;
use crate::tended::{Ended, Memory};
use crate::{Replicator, ShareRecords, later_work, other_groups};

pub(crate) struct Attempt<'a> {
    replicator: &'a Replicator,
    appointment: &'a Appointment,
    share: LocalShare,
    memory: Mutex<Memory>,
    /// What is known to be missing of the newest version.
    missing: Mutex<Option<Missing>>,
    bytes_done: Arc<AtomicU64>,
    /// The report that the ledger has.
    reported: Mutex<Option<CopyReport>>,
    /// This device's capabilities for copying the share.
    caps: Mutex<Vec<HeldCap>>,
    /// What this attempt has read from the disk.
    reading: Arc<Mutex<Survey>>,
    /// The files that it has sought on this device in vain. Many versions may lack the same.
    sought: Arc<Mutex<HashSet<(SharePath, Hash)>>>,
}

impl<'a> Attempt<'a> {
    pub fn new(replicator: &'a Replicator, appointment: &'a Appointment, memory: Memory) -> Self {
        let unfinished = appointment.current_report().filter(|_| !appointment.is_complete());
        Self {
            replicator,
            appointment,
            share: replicator.local_share(&appointment.share, appointment.share_id),
            memory: Mutex::new(memory),
            missing: Mutex::new(unfinished.and_then(|report| report.missing)),
            bytes_done: Arc::default(),
            reported: Mutex::new(appointment.report.clone()),
            caps: Mutex::default(),
            reading: Arc::new(Mutex::new(Survey::reading(Pass::Fast))),
            sought: Arc::default(),
        }
    }

    /// Has it count the bytes of its work in `bytes_done`, where others can see them.
    pub fn counting_in(self, bytes_done: &Arc<AtomicU64>) -> Self {
        Self { bytes_done: bytes_done.clone(), ..self }
    }

    /// Checks the files, fetches what is missing, and reports the result. `moved_on` completes when
    /// the ledger has a later target, for which the copying of granted versions makes way.
    pub async fn run(&self, moved_on: impl Future<Output = ()>) -> Result<(), Refusal> {
        let Appointment { newest, scope, ended, .. } = self.appointment;
        let result = self.with_reports(self.copy_all(moved_on)).await;
        // The ledger takes a failure that says nothing of missing files for a loss.
        if result.is_err() && self.missing.lock().is_none() {
            self.survey(newest.root, scope, false).await.ok();
        }
        // Again, for what the copy was built on.
        let is_due = result.is_ok() && !ended;
        let freed =
            if is_due { self.with_reports(self.prune()).await } else { Ok(Freed::default()) };
        let pruned = freed.and_then(|it| gc::require_all_gone(self.appointment, it));
        if result.as_ref().is_err_and(holds_up_no_other_file)
            && !ended
            && let Err(why) = self.with_reports(self.prune_beside_lost_files()).await
        {
            tracing::warn!(share = %self.share.name, "cannot free its disk: {why}");
        }
        let state = match (&result, &pruned) {
            (Ok(()), Ok(())) => CopyState::Complete,
            (Ok(()), Err(why)) => CopyState::Unpruned(format!("it cannot free its disk: {why}")),
            (Err(refusal), _) => CopyState::Failed(refusal.to_string()),
        };
        result.and(pruned).and(self.report(state).await)
    }

    pub fn ended(self, has_succeeded: bool) -> Ended {
        let (memory, report) = (self.memory.into_inner(), self.reported.into_inner());
        Ended { has_succeeded, memory, report }
    }

    /// Serves the newest version's files that `folder` has, and fetches only the manifest.
    pub async fn adopt(
        &self,
        folder: PathBuf,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Adopted, Refusal> {
        let Appointment { newest, scope, .. } = self.appointment.clone();
        self.retract_complete().await?;
        self.require_not_ahead().await?;
        let lacking = match self.survey(newest.root, &scope, false).await? {
            Some(lacking) => Ok(lacking),
            None => self.record(newest, &scope).await,
        };
        // `serve` may be at work, so this uses and revokes no capability but its own.
        self.revoke(|_| true).await?;
        self.work(move |it| {
            let mut missing = lacking?;
            it.mirrored.set_newest(newest.root)?;
            it.mirrored.take_in(&mut missing, Whence::Folder(&folder), &progress)?;
            let all = it.share.library.catalog(it.share.id, newest.root)?.measure(&scope)?;
            Ok(Adopted { files: all.files - missing.len() as u64, missing })
        })
        .await
    }

    /// The newest version goes first: following capabilities read it, and its files are the next to
    /// be overwritten.
    async fn copy_all(&self, moved_on: impl Future<Output = ()>) -> Result<(), Refusal> {
        let Appointment { share, share_id, newest, scope, ended, .. } = self.appointment;
        self.replicator.record_share(share).await?;
        if *ended {
            let client = &self.replicator.client;
            crate::later_work::require_unshared_since_restore(client, self.appointment).await?;
            gc::require_all_gone(self.appointment, self.prune().await?)?;
            return self
                .work(|it| other_groups::require_no_other(&it.share.home, &it.share.name))
                .await;
        }
        self.prepare().await?;
        if let Err(refusal) = self.require_not_ahead().await {
            self.look(newest.root, scope, false).await?;
            // It may fetch nothing, but a version whose disk is back counts again.
            return self.tend_earlier((false, false), moved_on).await.and(Err(refusal));
        }
        // First, since a full disk may be why it was asked for. If it fails, the copy goes on.
        if let Ok(Some(freeing)) = self.freeing().await {
            freeing.prune_before_copying().await.ok();
        }
        self.find_caps().await?;
        let mut copied = self.copy_newest().await;
        while matches!(copied, Err(Refusal::LocalFault(_))) && self.make_room().await? {
            copied = self.copy_newest().await;
        }
        self.tend_earlier((copied.is_ok(), true), moved_on).await?;
        copied?;
        // An earlier version has shown a loss, which may be the newest's too.
        if self.memory.lock().doubts_newest {
            self.copy_newest().await?;
        }
        self.replicator.stand_in.iter().for_each(|it| it.on_copied(*share_id));
        self.revoke(|_| true).await
    }

    /// Takes up what reads have withdrawn, and what an earlier run or release has left half done.
    async fn prepare(&self) -> Result<(), Refusal> {
        let owes_check = self.memory.lock().owes_check;
        if owes_check {
            self.work(|it| it.prepare()).await?;
        }
        let damaged = self.work(|it| Ok(it.mirrored.take_notes()?)).await?;
        self.memory.lock().damaged_records.extend(damaged);
        self.heed_losses();
        Ok(())
    }

    /// A lost file may be in any version.
    fn heed_losses(&self) {
        let (mut memory, losses) =
            (self.memory.lock(), self.share.library.losses(&self.share.name));
        if std::mem::replace(&mut memory.losses, losses) != losses {
            (memory.owes_check, memory.doubts_newest) = (true, true);
        }
    }

    async fn require_not_ahead(&self) -> Result<(), Refusal> {
        later_work::require_not_ahead(&self.replicator.client, &self.share, self.appointment).await
    }

    /// Whether to read every file from the disk. A note that cannot be read may be about any of them.
    fn must_read(&self) -> bool {
        self.appointment.must_verify
            || self.memory.lock().damaged_records.contains(&Hash::default())
    }

    async fn copy_newest(&self) -> Result<(), Refusal> {
        let Appointment { newest, scope, .. } = self.appointment.clone();
        // A copy that fails is tried every minute, and reading it may take hours.
        let reads = self.must_read() && self.memory.lock().owes_check;
        if reads {
            self.work(move |it| {
                Names(&it.own).drop_if_damaged(newest.root);
                Ok(())
            })
            .await?;
        }
        let mut copied = self.bring(newest, &scope, reads).await;
        if copied.is_ok() && self.must_read() {
            copied = self.bring_verified(newest, &scope).await;
        }
        self.heed_losses();
        // Any other failure leaves a capability that the next attempt can use.
        if let Ok(()) | Err(Refusal::Exhausted | Refusal::WindowHeld(_)) = copied {
            self.revoke(|_| true).await?;
        }
        copied?;
        let appointment = self.appointment.clone();
        self.work(move |it| {
            // A full disk gets it later.
            it.mirrored.set_completed(newest.root, &scope).ok();
            later_work::keep_later_work(it.share, &appointment)
        })
        .await?;
        self.memory.lock().doubts_newest = false;
        Ok(())
    }

    async fn prune(&self) -> Result<Freed, Refusal> {
        let Some(freeing) = self.freeing().await? else { return Ok(Freed::default()) };
        freeing.prune().await
    }

    /// Finishes a prune though the newest version lacks files that nobody can give. Their earlier takes
    /// then go, which takes leave to delete a last copy.
    async fn prune_beside_lost_files(&self) -> Result<(), Refusal> {
        let (permits, to) = (&self.replicator.permits, self.appointment);
        if !to.must_prune
            || permits.given(to) != Leave::LastCopy
            || permits.has_pruned(to.share_id, to.asked)
        {
            return Ok(());
        }
        let has_later_work =
            !ShareRecords::new(&self.share.home).unknown_versions(&to.share)?.is_empty();
        let lacking = self.survey(to.newest.root, &to.scope, false).await?;
        if !has_later_work && lacking.is_some_and(|it| !it.is_empty()) {
            gc::require_all_gone(to, self.prune().await?)?;
            permits.note_pruned(to);
        }
        Ok(())
    }

    /// False if nothing went.
    async fn make_room(&self) -> Result<bool, Refusal> {
        let Some(freeing) = self.freeing().await? else { return Ok(false) };
        let Appointment { newest, scope, .. } = self.appointment.clone();
        let stored = move |it: &Holding| {
            Ok(it.share.library.manifest_for(it.share.id, newest.root, &scope, None)?)
        };
        match self.work(stored).await {
            Ok(manifest) => freeing.make_room(manifest, true).await,
            Err(_) => {
                let manifest = self.fetch_manifest(newest, Some(self.appointment.scope.clone()));
                freeing.make_room(manifest.await?, false).await
            }
        }
    }

    /// `None` unless an owner has asked for a deletion.
    async fn freeing(&self) -> Result<Option<Freeing<'_>>, Refusal> {
        let Replicator { client, permits, .. } = self.replicator;
        if !self.appointment.must_prune {
            return Ok(None);
        }
        Freeing::new(client, &self.share, permits, self.appointment).await.map(Some)
    }

    async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Holding) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let done = self.bytes_done.clone();
        self.share.work(move |bytes| _ = done.fetch_add(bytes, Relaxed), work).await
    }
}

/// Whether a copy has failed only for files that nobody can give.
fn holds_up_no_other_file(failure: &Refusal) -> bool {
    failure.concerns_one_file() || *failure == Refusal::NotHere
}
