//! Finding out who reads a share, stopping them, and limiting what a device may take.

use std::collections::BTreeSet;

use countdown_model::command::{Command, Receipt};
use countdown_model::consent::Consent;
use countdown_model::oversight::{
    Access, GRANTS_PER_CALL, Limits, Listing, Meter, Reader, TopUpView, Usage,
};
use countdown_model::query::{Answer, Page, Query};
use countdown_model::{Hash, Name, Refusal, Scope};

use crate::queries::{ask, ask_all};
use crate::{Client, unexpected};

impl Client {
    /// Who can read any of `scope`. It lists the first `most` capabilities, and counts them all.
    /// For the share's owners and administrators.
    pub async fn access(&self, share: Name, scope: Scope, most: usize) -> Result<Access, Refusal> {
        let listing = |listed| if listed < most { Listing::All } else { Listing::None };
        let mut access = self.search_access(&share, &scope, listing).await?;
        access.capabilities.truncate(most);
        Ok(access)
    }

    /// Revokes every grant of `share` that covers any of `scope`, and all that derives from those.
    /// Safe to repeat. For the share's owners and administrators.
    ///
    /// The whole share is revoked in one step. For part of it, the grants are first looked up, so
    /// one that an owner makes meanwhile may stay. One that is renewed meanwhile does not.
    pub async fn revoke_share(&self, share: Name, scope: Scope) -> Result<Receipt, Refusal> {
        if scope == Scope::everything() {
            return self.revoking(Command::RevokeGrants { share, only: None }).await;
        }
        let found = self.search_access(&share, &scope, |_| Listing::Grants).await?;
        let revoked = self.revoke_listed(&share, &found.capabilities).await?;
        // Grants that were revoked earlier may have units out too.
        Ok(Receipt { revoked, ..self.outstanding_in(share, scope).await? })
    }

    /// Revokes the grants and children that pin the version `root`, and cover any of `scope`. Returns
    /// how many capabilities that ended.
    pub async fn revoke_pinned(
        &self,
        share: &Name,
        root: Hash,
        scope: &Scope,
    ) -> Result<u64, Refusal> {
        let mut found = self.search_access(share, scope, |_| Listing::All).await?.capabilities;
        found.retain(|it| it.keeps == Some(root));
        self.revoke_listed(share, &found).await
    }

    /// Revokes these capabilities of `share`, and gives how many that ended.
    pub async fn revoke_listed(&self, share: &Name, all: &[Reader]) -> Result<u64, Refusal> {
        let mut revoked = 0;
        for some in all.chunks(GRANTS_PER_CALL) {
            let (share, only) = (share.clone(), Some(some.iter().map(|it| it.id).collect()));
            revoked += self.revoking(Command::RevokeGrants { share, only }).await?.revoked;
        }
        Ok(revoked)
    }

    /// The live grants of `share` that `devices` answer for. For the share's owners and administrators.
    pub async fn grants_by(&self, share: Name, devices: &[Name]) -> Result<Vec<Reader>, Refusal> {
        let all = self.search_access(&share, &Scope::everything(), |_| Listing::Grants).await?;
        let is_theirs = |it: &Reader| it.granted_by.as_ref().is_some_and(|by| devices.contains(by));
        let mut seen = BTreeSet::new();
        Ok(all.capabilities.into_iter().filter(|it| is_theirs(it) && seen.insert(it.id)).collect())
    }

    /// Those of `grants` that are still live. A device may ask this after it has resigned as an owner.
    pub async fn still_live(
        &self,
        share: Name,
        mut grants: Vec<Reader>,
    ) -> Result<Vec<Reader>, Refusal> {
        let mut live = BTreeSet::new();
        for some in grants.chunks(GRANTS_PER_CALL) {
            let (share, ids) = (share.clone(), some.iter().map(|it| it.id).collect());
            live.extend(ask!(self.group(), Query::LiveGrants { share, ids }, Grants)?);
        }
        grants.retain(|it| live.contains(&it.id));
        Ok(grants)
    }

    /// The [items](Scope::apart) of `scope` that no grant of `share` names, live or revoked, and whether
    /// the share has a live grant. For its owners and administrators.
    pub async fn not_granted(
        &self,
        share: Name,
        scope: Scope,
    ) -> Result<(Vec<Scope>, bool), Refusal> {
        self.not_named(share, scope, true).await
    }

    /// Those that no grant of reads names. Unlike a writer's path, such a grant's was once in the share.
    pub async fn not_granted_for_reading(
        &self,
        share: Name,
        scope: Scope,
    ) -> Result<Vec<Scope>, Refusal> {
        Ok(self.not_named(share, scope, false).await?.0)
    }

    async fn not_named(
        &self,
        share: Name,
        scope: Scope,
        counts_writers: bool,
    ) -> Result<(Vec<Scope>, bool), Refusal> {
        let (mut named, mut has_live_grants, mut next) = (BTreeSet::new(), false, Some(0));
        while let Some(cursor) = next {
            let query = Query::Spelling {
                share: share.clone(),
                scope: scope.clone(),
                counts_writers,
                cursor,
            };
            let page = ask!(self.group(), query, Spelling)?;
            named.extend(page.named);
            (has_live_grants, next) = (has_live_grants || page.has_live_grants, page.next);
        }
        let others = (0..).zip(scope.apart()).filter(|(place, _)| !named.contains(place));
        Ok((others.map(|(_, item)| item).collect(), has_live_grants))
    }

    /// What `device` added, as an owner, to capabilities that others had issued and the caller may revoke.
    pub async fn top_ups_by(&self, device: Name) -> Result<Vec<TopUpView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::TopUps { device: device.clone(), cursor }, TopUps)
    }

    /// The totals of the capabilities that may be reading now and that this device may revoke, some
    /// more than once. An administrator also gets those of all devices.
    pub async fn meters(&self) -> Result<Vec<Meter>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Meters { cursor }, Meters)
    }

    /// What each device has read of each share. For administrators.
    pub async fn usage(&self) -> Result<Vec<Usage>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Usage { cursor }, Usage)
    }

    /// The quotas of `device`. For itself and administrators.
    pub async fn limits(&self, device: Name) -> Result<Limits, Refusal> {
        ask!(self.group(), Query::Limits(device), Limits)
    }

    /// Changes the quotas that are given. For administrators.
    pub async fn set_limits(
        &self,
        device: Name,
        capabilities: Option<u64>,
        connections: Option<u64>,
    ) -> Result<(), Refusal> {
        let command = Command::SetLimits { device, capabilities, connections };
        self.group().command(command).await.map(drop)
    }

    /// Says whether `peer` will mirror for `owners`, or without them for everyone. The receipt is for
    /// the appointments that this ends. For that peer and administrators.
    pub async fn set_consent(
        &self,
        peer: Name,
        owners: Option<Vec<Name>>,
        consent: Consent,
    ) -> Result<Receipt, Refusal> {
        self.revoking(Command::SetConsent { peer, owners, consent }).await
    }

    /// `listing` is told how many are listed so far.
    async fn search_access(
        &self,
        share: &Name,
        scope: &Scope,
        listing: impl Fn(usize) -> Listing,
    ) -> Result<Access, Refusal> {
        let mut all = Access { next: Some(0), ..Access::default() };
        while let Some(cursor) = all.next {
            let (share, scope, list) =
                (share.clone(), scope.clone(), listing(all.capabilities.len()));
            let page = ask!(self.group(), Query::Access { share, scope, list, cursor }, Access)?;
            all.owners.extend(page.owners);
            all.mirrors.extend(page.mirrors);
            all.capabilities.extend(page.capabilities);
            (all.count, all.next) = (all.count + page.count, page.next);
        }
        Ok(all)
    }
}
