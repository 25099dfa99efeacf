//! The earlier versions that a mirror is said to hold. Each is whole, is repaired, or stops counting.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use countdown_client::Client;
use countdown_content::{Library, Pass, Suspects};
use countdown_model::mirror::{Appointment, Claim, Claims, Finding};
use countdown_model::{Hash, Outcome, Refusal};
use countdown_wire::Home;

use crate::blocking;
use crate::claims::{Look, find_damage, reported};
use crate::store::Store;

/// After so many repairs have failed, an attempt tries no more. One lost file can be in every version.
const MOST_FAILURES: usize = 8;

/// False if every peer that may have the version was asked, and lacks it.
pub(crate) fn may_pass(failure: &Refusal) -> bool {
    !matches!(failure, Refusal::NotHere | Refusal::Unreadable(_))
        && !matches!(failure.outcome(), Outcome::Corrupt | Outcome::Replaced | Outcome::Denied)
}

pub(crate) struct Earlier<'a> {
    pub client: &'a Client,
    pub home: &'a Home,
    pub library: &'a Arc<Library>,
    pub appointment: &'a Appointment,
    pub bytes_done: &'a Arc<AtomicU64>,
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

    /// Fetches what the damaged versions lack, and says whether one is worth another try.
    /// `copy` is given an appointment with the claim's paths and the files to hash again. The
    /// outer error ends the repair. Another try reads nothing until a copy has succeeded.
    /// `release` revokes the mirror's capabilities for some versions. With one of those, the ledger would
    /// take a repair for a copy of all the paths that it is now appointed to.
    pub async fn repair<Copying, Releasing>(
        &self,
        is_another_try: bool,
        copy: impl Fn(Appointment, Claim, Suspects) -> Copying,
        release: impl Fn(HashSet<Hash>) -> Releasing,
    ) -> Result<bool, Refusal>
    where
        Copying: Future<Output = Result<Result<(), Refusal>, Refusal>>,
        Releasing: Future<Output = Result<(), Refusal>>,
    {
        let (Self { client, library, .. }, mut failures) = (self, 0);
        let mut awaited = HashSet::new();
        for claims in client.claims(self.appointment.share.clone()).await? {
            let Claims { scope, versions } = reported(&claims, true);
            if versions.is_empty() {
                continue;
            }
            // Rot leaves no other sign, so only reading shows that one is whole again.
            let read = |versions| {
                let claims = Claims { scope: scope.clone(), versions };
                self.find_damage(claims, Suspects::everything())
            };
            let (mut damaged, rotten) = match is_another_try {
                true => (versions.clone(), Suspects::default()),
                false => read(versions.clone()).await?,
            };
            damaged.sort_by_key(|it| Reverse(it.number));
            let appointment = Appointment { scope: scope.clone(), ..self.appointment.clone() };
            let (mut repaired, mut left) = (Vec::new(), Vec::new());
            for claim in damaged {
                let mut copied = None;
                if failures < MOST_FAILURES {
                    copied = Some(copy(appointment.clone(), claim, rotten.clone()).await?);
                }
                if copied == Some(Ok(())) {
                    repaired.push(claim);
                    continue;
                }
                failures += 1;
                left.push(claim);
                if copied.and_then(Result::err).is_some_and(|why| may_pass(&why)) {
                    awaited.insert(claim.version.root);
                }
            }
            left.extend(read(repaired).await?.0);

            let left = HashSet::<Hash>::from_iter(left.iter().map(|it| it.version.root));
            let (library, share) = (Arc::clone(library), self.appointment.share_id);
            let stored =
                HashSet::<Hash>::from_iter(blocking(move || library.versions(share)).await?);
            let finding = |it: &Claim| match left.contains(&it.version.root) {
                true if awaited.contains(&it.version.root) => None,
                true => (!stored.contains(&it.version.root)).then_some(Finding::Gone),
                false => Some(Finding::Whole),
            };
            let roots = versions.iter().map(|it| it.version.root);
            release(roots.filter(|root| !left.contains(root)).collect()).await?;
            self.report_claims(versions.iter().filter_map(|it| Some((it, finding(it)?)))).await?;
        }
        Ok(!awaited.is_empty())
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
        findings: impl Iterator<Item = (&Claim, Finding)>,
    ) -> Result<(), Refusal> {
        let findings = Vec::from_iter(findings.map(|(claim, found)| (claim.version.root, found)));
        if findings.is_empty() {
            return Ok(());
        }
        self.client.report_claims(self.appointment.share.clone(), findings).await
    }
}
