//! Carries out the [`plan`] for a mirror's earlier versions. Each is whole, is fetched, or does not count.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_client::Client;
use countdown_content::{Library, Pass, Suspects};
use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::{Appointment, Claim, Claims, Finding};
use countdown_model::{Hash, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;

use crate::blocking;
use crate::claims::{Look, find_damage, reported};
use crate::plan::{self, Failures, Lack, Want};
use crate::store::Store;

pub(crate) struct Earlier<'a> {
    pub client: &'a Client,
    pub home: &'a Home,
    pub library: &'a Arc<Library>,
    pub appointment: &'a Appointment,
    pub bytes_done: &'a Arc<AtomicU64>,
    pub failures: &'a Mutex<Failures>,
    /// Whether the newest version was just found whole, so that its files need no look.
    pub has_newest: bool,
}

impl Earlier<'_> {
    /// Tells the ledger which are not whole, and says whether there were any. With `may_verify` it
    /// reads them all, if that was asked for. Without `suspects` they were checked before, and only a
    /// folder that was adopted can have changed since.
    pub async fn check(
        &self,
        suspects: Option<Suspects>,
        may_verify: bool,
    ) -> Result<bool, Refusal> {
        if suspects.is_none()
            && Store(self.home).all_adopted(Some(&self.appointment.share))?.is_empty()
        {
            return Ok(false);
        }
        let all = self.client.claims(self.appointment.share.clone()).await?;
        let reads_all = may_verify && self.appointment.must_verify;
        if suspects.is_none() && !reads_all && self.is_latest_whole(&all).await? {
            return Ok(false);
        }
        let (suspects, mut has_found) = (suspects.unwrap_or_default(), false);
        let suspects = if reads_all { Suspects::everything() } else { suspects };
        for claims in all {
            let claims = reported(&claims, false);
            let (damaged, _) = self.find_damage(claims, suspects.clone()).await?;
            self.report_claims(damaged.iter().map(|it| (it, Finding::Damaged))).await?;
            has_found |= !damaged.is_empty();
        }
        Ok(has_found)
    }

    /// A file that has made way for the newest version was in that one, so the others need no look.
    async fn is_latest_whole(&self, all: &[Claims]) -> Result<bool, Refusal> {
        let claims = all.iter().flat_map(|of| of.versions.iter().map(move |it| (of, it)));
        let latest = claims.filter(|(_, it)| !it.is_damaged).max_by_key(|(_, it)| it.number);
        let Some((of, claim)) = latest else { return Ok(true) };
        let claims = Claims { scope: of.scope.clone(), versions: vec![*claim] };
        Ok(self.find_damage(claims, Suspects::default()).await?.0.is_empty())
    }

    /// Whether the ledger's newest version is whole, on a mirror to which it is an earlier one. Later
    /// versions may have given its files other times.
    pub async fn is_newest_whole(&self, suspects: Suspects) -> Result<bool, Refusal> {
        let Appointment { scope, newest: version, target, .. } = self.appointment.clone();
        let claim = Claim { number: target.version_number + 1, version, is_damaged: false };
        let claims = Claims { scope, versions: vec![claim] };
        Ok(self.find_damage(claims, suspects).await?.0.is_empty())
    }

    /// Fetches the granted versions that the mirror is not said to hold, and says whether one is worth
    /// another try. With `retries` it also turns to some that have failed before. `copy` leaves a
    /// capability for the version, which shows the ledger which paths the report is about.
    pub async fn take_up<Copying>(
        &self,
        retries: bool,
        copy: impl Fn(Want, Suspects) -> Copying,
    ) -> Result<bool, Refusal>
    where
        Copying: Future<Output = Result<(), Refusal>>,
    {
        let (mut failed, mut awaits_source) = (0, false);
        for want in self.queue(&[], Lack::Uncounted).await? {
            if self.failures.lock().is_due(&want, retries, failed) {
                let copied = copy(want.clone(), Suspects::default()).await;
                self.failures.lock().note(&want, &copied);
                failed += usize::from(copied.is_err());
                let finding = self.failures.lock().finding(&want, copied.is_ok(), true);
                let reported = self.report_claims(finding.map(|it| (&want.claim, it))).await;
                self.revoke_copies(|root| root == want.root()).await.and(reported)?;
            }
            awaits_source |= self.failures.lock().awaits_source(&want);
        }
        Ok(awaits_source)
    }

    /// Fetches what the damaged versions lack, and says whether one is worth another try. `copy` is also
    /// given the files to hash again. Another try reads nothing until a copy has succeeded.
    pub async fn repair<Copying>(
        &self,
        is_another_try: bool,
        copy: impl Fn(Want, Suspects) -> Copying,
    ) -> Result<bool, Refusal>
    where
        Copying: Future<Output = Result<(), Refusal>>,
    {
        let claims = self.client.claims(self.appointment.share.clone()).await?;
        let queue = self.queue(&claims, Lack::Damaged).await?;
        let (mut left, rotten) = match is_another_try {
            true => (queue.iter().map(Want::root).collect(), Suspects::default()),
            false => self.read(&queue).await?,
        };
        let (mut repaired, mut failed) = (Vec::new(), 0);
        for want in queue.iter().filter(|it| left.contains(&it.root())) {
            if self.failures.lock().is_due(want, true, failed) {
                let copied = copy(want.clone(), rotten.clone()).await;
                self.revoke_copies(|root| root == want.root()).await?;
                self.failures.lock().note(want, &copied);
                failed += usize::from(copied.is_err());
                repaired.extend(copied.is_ok().then(|| want.clone()));
            }
        }
        repaired.iter().for_each(|it| _ = left.remove(&it.root()));
        left.extend(self.read(&repaired).await?.0);

        let (library, share) = (Arc::clone(self.library), self.appointment.share_id);
        let recorded = HashSet::<Hash>::from_iter(blocking(move || library.versions(share)).await?);
        let finding = |it: &Want| {
            let (is_whole, is_recorded) =
                (!left.contains(&it.root()), recorded.contains(&it.root()));
            self.failures.lock().finding(it, is_whole, is_recorded)
        };
        let findings =
            Vec::from_iter(queue.iter().filter_map(|it| Some((&it.claim, finding(it)?))));
        if !findings.is_empty() {
            // With a capability, the ledger would take a repair for a copy of all the present paths.
            let roots = HashSet::<Hash>::from_iter(findings.iter().map(|it| it.0.version.root));
            self.revoke_copies(|root| roots.contains(&root)).await?;
        }
        self.report_claims(findings).await?;
        let failures = self.failures.lock();
        Ok(queue.iter().any(|it| left.contains(&it.root()) && failures.awaits_source(it)))
    }

    async fn queue(&self, claims: &[Claims], lack: Lack) -> Result<Vec<Want>, Refusal> {
        let Appointment { share, peer, scope, .. } = self.appointment;
        let granted = self.client.lacked_versions(share.clone(), peer.clone()).await?;
        Ok(self.failures.lock().queue(plan::wants(scope, claims, &granted), lack))
    }

    /// Those of `wants` that are not whole, and the files at fault. Rot leaves no other sign, so only
    /// reading shows that a version is whole again.
    async fn read(&self, wants: &[Want]) -> Result<(HashSet<Hash>, Suspects), Refusal> {
        let mut groups = Vec::<Claims>::new();
        for Want { claim, scope, .. } in wants {
            match groups.iter_mut().find(|it| it.scope == *scope) {
                Some(group) => group.versions.push(*claim),
                None => groups.push(Claims { scope: scope.clone(), versions: vec![*claim] }),
            }
        }
        let (mut roots, mut rotten) = (HashSet::new(), Suspects::default());
        for claims in groups {
            let (damaged, files) = self.find_damage(claims, Suspects::everything()).await?;
            roots.extend(damaged.iter().map(|it| it.version.root));
            rotten.add(&files);
        }
        Ok((roots, rotten))
    }

    async fn revoke_copies(&self, of: impl Fn(Hash) -> bool) -> Result<(), Refusal> {
        let held = self.client.copy_holdings(self.appointment.share_id).await?;
        for cap in held.into_iter().filter(|it| of(it.terms.root)) {
            self.client.revoke(cap.id).await?;
        }
        Ok(())
    }

    async fn find_damage(
        &self,
        claims: Claims,
        suspects: Suspects,
    ) -> Result<(Vec<Claim>, Suspects), Refusal> {
        let (Self { home, library, .. }, done) = (self, self.bytes_done.clone());
        let Appointment { share, share_id, newest, .. } = self.appointment;
        let checked = self.has_newest.then_some(newest.root);
        let look = Look { suspects, checked, pass: Pass::Fast };
        let progress = move |bytes| _ = done.fetch_add(bytes, Relaxed);
        find_damage((home, library), (share, *share_id), claims, look, progress).await
    }

    async fn report_claims(
        &self,
        findings: impl IntoIterator<Item = (&Claim, Finding)>,
    ) -> Result<(), Refusal> {
        let findings = findings.into_iter().map(|(claim, found)| (claim.version.root, found));
        for page in Vec::from_iter(findings).chunks(PAGE_ROWS) {
            self.client.report_claims(self.appointment.share.clone(), page.to_vec()).await?;
        }
        Ok(())
    }
}
