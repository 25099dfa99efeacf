//! Carries out the [`plan`] for a mirror's earlier versions. Each is whole, is fetched, or does not count.

use countdown_content::Files;
use countdown_model::limits::{COUNT, PAGE_ROWS};
use countdown_model::mirror::{Appointment, Claim, Claims, Finding, UNNUMBERED};
use countdown_model::{Hash, Outcome, Refusal};

use super::Attempt;
use crate::disk_limit::DiskLimit;
use crate::names::Names;
use crate::plan::{self, Failures, Lack, Want};
use crate::store::Store;

impl Attempt<'_> {
    /// Checks and repairs the earlier versions, and copies the granted ones that the mirror lacks.
    pub(super) async fn tend_earlier(
        &self,
        (has_newest, may_fetch): (bool, bool),
        moved_on: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        let is_away = Store(&self.share.home).require_in_reach(&self.share.name).is_err();
        let may_fetch = may_fetch && !is_away;
        let (client, Appointment { share, peer, scope, .. }) =
            (&self.replicator.client, self.appointment);
        let owes_check = self.memory.lock().owes_check;
        let reads = self.must_read() && (has_newest || owes_check);
        let retries = owes_check || reads || self.memory.lock().is_retry_due;
        // A file in an adopted folder may have made way for the newest version's.
        let checks = owes_check || reads || Store(&self.share.home).adopted(share)?.is_some();
        // Until the ledger has been asked.
        let awaited = std::mem::replace(&mut self.memory.lock().awaits_source, true) && !retries;
        let mut claims = Vec::new();
        if checks || retries {
            claims = client.claims(share.clone()).await?;
        }
        let has_found = checks && self.check(&mut claims, reads).await?;
        if has_newest && may_fetch {
            let whole = claims.iter().flat_map(|it| &it.versions).filter(|it| !it.is_damaged);
            self.name_in_store(whole.map(|it| it.version.root).collect()).await?;
        }
        if reads {
            self.memory.lock().failures = Failures::default();
        }
        let granted = client.lacked_versions(share.clone(), peer.clone()).await?;
        let wants = plan::wants(scope, &claims, &granted);
        let round = |lack, retries| self.round(wants.clone(), lack, (retries, reads, may_fetch));
        // A first repair makes way for no new version, or a busy share would never have it. What it
        // needs may be in a working folder, and about to be overwritten.
        let is_urgent = owes_check || reads || has_found;
        let awaited = if is_urgent { round(Lack::Damaged, true).await? } else { awaited };
        let rest = async {
            let damaged = !is_urgent && retries && round(Lack::Damaged, true).await?;
            Ok::<_, Refusal>((may_fetch && round(Lack::Uncounted, retries).await?) || damaged)
        };
        // Nor does a first copy of these paths, as its report tells the owner that another mirror can go.
        let is_first =
            owes_check && claims.iter().all(|it| it.scope != *scope || it.versions.is_empty());
        let awaits_source = tokio::select! {
            biased;
            () = moved_on, if !reads && !is_first => true,
            awaits_source = rest => awaits_source?,
        };
        let mut memory = self.memory.lock();
        memory.awaits_source = awaited || awaits_source;
        // A look without the disk says nothing of it, so the first attempt that has it looks again.
        (memory.owes_check, memory.is_retry_due) = (is_away, false);
        memory.damaged_records.remove(&Hash::default());
        drop(memory);
        // The check has not seen a loss that was found after it, so that leaves another owed.
        self.heed_losses();
        Ok(())
    }

    /// Marks those of `all` that are not whole as damaged, also in the ledger. False if there are none.
    async fn check(&self, all: &mut [Claims], reads: bool) -> Result<bool, Refusal> {
        if !self.memory.lock().owes_check {
            self.memory.lock().survey = Default::default();
        }
        let mut findings = Vec::new();
        for Claims { scope, versions } in all {
            for claim in versions.iter_mut().filter(|it| !it.is_damaged) {
                let root = claim.version.root;
                claim.is_damaged = self.look(root, scope, reads).await? != Some(Files::new());
                findings.extend(claim.is_damaged.then_some((root, Finding::Damaged)));
            }
        }
        self.report_claims(&findings).await.map(|()| !findings.is_empty())
    }

    /// Fetches the `wants` with this `lack` that are due, and says whether one is worth another try.
    async fn round(
        &self,
        wants: Vec<Want>,
        lack: Lack,
        (retries, reads, may_fetch): (bool, bool, bool),
    ) -> Result<bool, Refusal> {
        let (mut failed, mut awaits_source) = (0, false);
        let queue = self.memory.lock().failures.queue(wants, lack);
        for want in queue {
            let root = want.root();
            // One fetch mends every version that has the file.
            let is_there =
                retries && self.look(root, &want.scope, false).await? == Some(Files::new());
            if is_there || self.memory.lock().failures.is_due(&want, retries, failed) {
                let copied = self.copy_earlier(&want, (is_there, reads, may_fetch)).await;
                failed += usize::from(copied.is_err());
                let is_recorded = self.replicator.has_version(self.share.id, root).await;
                let finding = self.memory.lock().failures.note(&want, &copied, is_recorded);
                // With a capability, the ledger takes a finding to be about all the present paths.
                self.revoke(|it| it.root == root && lack == Lack::Damaged).await?;
                let reported = self.report_claims(finding.map(|it| (root, it)).as_slice()).await;
                self.revoke(|it| it.root == root).await.and(reported)?;
            }
            awaits_source |= self.memory.lock().failures.awaits_source(&want);
        }
        Ok(awaits_source)
    }

    /// Copies what still exists of the version. An owner serves in place, so some files may be gone
    /// for good. The caller revokes the capability.
    async fn copy_earlier(
        &self,
        want: &Want,
        (is_there, reads, may_fetch): (bool, bool, bool),
    ) -> Result<(), Refusal> {
        let Want { claim: Claim { number, mut version, .. }, ref scope, lack, .. } = *want;
        // Rot leaves no other sign, so only reading shows that damage is over.
        let is_repair = lack == Lack::Damaged;
        if is_repair
            && is_there
            && self.look(version.root, scope, true).await? == Some(Files::new())
        {
            return Ok(());
        } else if !may_fetch {
            return Err(Refusal::NoPeer);
        } else if number == UNNUMBERED {
            // Its size is unknown, and the count only has to be enough.
            version.files = COUNT;
        }
        // Asked first, since a source that starts meanwhile is in neither the routes nor a later answer.
        let capability = self.capability(version).await?;
        let stopped = capability.why_not_here().await;
        let mut copied = self.bring(version, scope, reads).await;
        if copied.is_ok() && (reads || is_repair) {
            copied = self.bring_verified(version, scope).await;
        }
        let why = match copied {
            Ok(()) => return self.name_in_store(vec![version.root]).await,
            Err(Refusal::NotHere) if stopped == Refusal::NotHere => capability.why_not_here().await,
            Err(Refusal::NotHere) => stopped,
            Err(why) if why.outcome() == Outcome::Replaced && stopped != Refusal::NotHere => {
                stopped
            }
            Err(why) => why,
        };
        let (share, version) = (&self.share.name, version.root);
        tracing::warn!(%share, %version, "cannot get all of an earlier version: {why}");
        Err(why)
    }

    /// So that the store alone can export these earlier versions.
    async fn name_in_store(&self, mut roots: Vec<Hash>) -> Result<(), Refusal> {
        roots.retain(|it| *it != self.appointment.newest.root);
        if roots.is_empty() {
            return Ok(());
        }
        let room = DiskLimit::new(&self.share.home, self.appointment).room();
        self.work(move |it| {
            let share = (&*it.share.library, &it.share.name, it.share.id);
            Names(&it.own).add_earlier(share, &roots, &room);
            Ok(())
        })
        .await
    }

    async fn report_claims(&self, findings: &[(Hash, Finding)]) -> Result<(), Refusal> {
        for page in findings.chunks(PAGE_ROWS) {
            self.replicator.client.report_claims(self.share.name.clone(), page.to_vec()).await?;
        }
        Ok(())
    }
}
