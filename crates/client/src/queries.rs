//! A typed method for each question to the ledger. All are free, and paging is hidden.

use std::collections::{BTreeSet, HashSet};

use countdown_model::command::Receipt;
use countdown_model::excludes::Basis;
use countdown_model::fetching::{Fetchable, OnDemandMirror};
use countdown_model::group::Endpoint;
use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::{Appointment, Claim, Claims};
use countdown_model::query::{
    Answer, Appointee, CapView, DeviceView, KeptVersion, Page, Query, Reach, Replacement,
    ShareView, UnheldShare, VersionView,
};
use countdown_model::relay::RelayView;
use countdown_model::upkeep::Authority;
use countdown_model::{CapId, Name, Origin, Refusal, Scope, ShareId, SharePath};
use countdown_wire::Group;

use crate::{Client, unexpected};

/// Asks the group, and takes the answer out of the variant that belongs to the question.
macro_rules! ask {
    ($group:expr, $query:expr, $variant:ident) => {
        match $group.query($query).await? {
            Answer::$variant(answer) => Ok(answer),
            _ => Err(unexpected()),
        }
    };
}

/// Like [`ask`], for every page in turn. A last argument changes each row as it arrives.
macro_rules! ask_all {
    ($group:expr, |$cursor:ident| $query:expr, $variant:ident $(, $each:expr)?) => {{
        let (mut all, mut next) = (Vec::new(), Some(0));
        while let Some($cursor) = next {
            let page: Page<_> = ask!($group, $query, $variant)?;
            all.extend(page.rows.into_iter()$(.map($each))?);
            next = page.next;
        }
        Ok(all)
    }};
}

pub(crate) use {ask, ask_all};

/// Each row arrives with a copy of its scope. Equal ones are kept once, as the grantors keep them.
#[derive(Default)]
pub(crate) struct SharedScopes(HashSet<Scope>);

impl SharedScopes {
    pub fn share(&mut self, scope: Scope) -> Scope {
        self.0.get(&scope).cloned().unwrap_or_else(|| {
            self.0.insert(scope.clone());
            scope
        })
    }
}

impl Client {
    /// The capability whose id is or starts with `text`. A whole id is taken at its word.
    pub async fn resolve(&self, text: &str) -> Result<CapId, Refusal> {
        match text.parse() {
            Ok(id) => Ok(id),
            Err(_) => ask!(self.group(), Query::Resolve(text.to_ascii_lowercase()), Resolved),
        }
    }

    /// A share's on-demand mirrors. Only owners and administrators see other devices.
    pub async fn on_demand_mirrors(&self, share: Name) -> Result<Vec<OnDemandMirror>, Refusal> {
        ask_all!(self.group(), |cursor| Query::OnDemand { share: share.clone(), cursor }, OnDemand)
    }

    /// How the device with the key `device` stands to `share`.
    pub async fn authority(
        &self,
        share: Name,
        device: countdown_model::DeviceId,
    ) -> Result<Authority, Refusal> {
        ask!(self.group(), Query::Authority { share, device }, Authority)
    }

    /// What this device may fetch as a mirror.
    pub async fn fetchable(&self) -> Result<Vec<Fetchable>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Fetchable { cursor }, Fetchable)
    }

    /// A capability as it stands.
    pub async fn show(&self, cap: CapId) -> Result<CapView, Refusal> {
        show(self.group(), cap).await
    }

    /// The live capabilities that this device holds.
    pub async fn holdings(&self) -> Result<Vec<CapView>, Refusal> {
        self.capabilities(|cursor| Query::Holdings { cursor }).await
    }

    /// The live capabilities that this device has for making its copy of `share`.
    pub async fn copy_holdings(&self, share: ShareId) -> Result<Vec<CapView>, Refusal> {
        self.capabilities(|cursor| Query::CopyHoldings { share, cursor }).await
    }

    /// A capability and all that derives from it, each parent before its children.
    pub async fn tree(&self, cap: CapId) -> Result<Vec<CapView>, Refusal> {
        self.capabilities(|cursor| Query::Tree { cap, cursor }).await
    }

    async fn capabilities(&self, query: impl Fn(u64) -> Query) -> Result<Vec<CapView>, Refusal> {
        let mut scopes = SharedScopes::default();
        ask_all!(self.group(), |cursor| query(cursor), Capabilities, |mut cap: CapView| {
            cap.terms.scope = scopes.share(cap.terms.scope);
            cap
        })
    }

    /// What is still out on peers under the revoked capabilities of `holder`.
    pub async fn outstanding_for(&self, holder: Name) -> Result<Receipt, Refusal> {
        ask!(self.group(), Query::OutstandingFor(holder), Outstanding)
    }

    /// What is out on peers under `cap`, and under the revoked capabilities that replaced it.
    pub async fn outstanding_under(&self, cap: CapId) -> Result<Receipt, Refusal> {
        ask!(self.group(), Query::OutstandingUnder(cap), Outstanding)
    }

    /// What is still out on peers under the revoked grants of `share` that cover any of `scope`.
    pub async fn outstanding_in(&self, share: Name, scope: Scope) -> Result<Receipt, Refusal> {
        ask!(self.group(), Query::OutstandingIn { share, scope }, Outstanding)
    }

    /// How many capabilities of `holder` this device may revoke, and how many it may not.
    pub async fn reach_over(&self, holder: Name) -> Result<Reach, Refusal> {
        let query = |cursor| Query::ReachOver { holder: holder.clone(), cursor };
        let parts: Result<_, Refusal> = ask_all!(self.group(), |cursor| query(cursor), Reach);
        Ok(parts?.iter().fold(Reach::default(), |sum, part| Reach {
            within: sum.within + part.within,
            beyond: sum.beyond + part.beyond,
        }))
    }

    /// A share as it stands.
    pub async fn share(&self, name: Name) -> Result<ShareView, Refusal> {
        ask!(self.group(), Query::Share(name), Share)
    }

    /// Where the share with this number has it from.
    pub async fn origin(&self, share: ShareId) -> Result<Origin, Refusal> {
        origin(self.group(), share).await
    }

    /// The earlier versions of a share that this mirror is said to have held.
    pub async fn claims(&self, share: Name) -> Result<Vec<Claims>, Refusal> {
        let mut all: Vec<Claims> = Vec::new();
        loop {
            let after = all.last().and_then(|it| Some(it.versions.last()?.version.root));
            match ask!(self.group(), Query::Claims { share: share.clone(), after }, Claims)? {
                Some(page) => all.push(page),
                None => return Ok(all),
            }
        }
    }

    /// The earlier versions of a share that holders' live capabilities name, and that the mirror `peer`
    /// does not hold with all of its paths. For that mirror, the share's owners and administrators.
    pub async fn lacked_versions(&self, share: Name, peer: Name) -> Result<Vec<Claim>, Refusal> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let query = Query::Lacked { share: share.clone(), peer: peer.clone(), after };
            let page = ask!(self.group(), query, Lacked)?;
            all.extend(page.versions);
            after = page.next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    /// A few other mirrors that have the manifest of a share's newest version. For its mirrors.
    pub async fn manifest_holders(&self, share: Name) -> Result<Vec<Endpoint>, Refusal> {
        ask!(self.group(), Query::ManifestHolders(share), Endpoints)
    }

    /// What the share's next version must build on. For owners.
    pub async fn basis(&self, share: Name) -> Result<Basis, Refusal> {
        ask!(self.group(), Query::Basis(share), Basis)
    }

    /// Those of `traces` that a version of the share has replaced. For owners.
    pub async fn replacements(
        &self,
        share: &Name,
        traces: &[u64],
    ) -> Result<Vec<Replacement>, Refusal> {
        let mut all = Vec::new();
        for traces in traces.chunks(countdown_model::limits::TRACES_PER_CALL) {
            let query = Query::Replacements { share: share.clone(), traces: traces.into() };
            let found: Result<_, Refusal> = ask!(self.group(), query, Replacements);
            all.extend(found?);
        }
        Ok(all)
    }

    /// A share's newest version, and the earlier ones that a peer holds, newest first. For owners.
    pub async fn versions(&self, share: Name) -> Result<Vec<VersionView>, Refusal> {
        ask!(self.group(), Query::Versions(share), Versions)
    }

    /// The versions of a share that no device may delete. None if the share has ended.
    pub async fn kept_versions(&self, share: Name) -> Result<Vec<KeptVersion>, Refusal> {
        let mut all: Vec<KeptVersion> = Vec::new();
        loop {
            let query =
                Query::KeptVersions { share: share.clone(), after: all.last().map(|it| it.root) };
            let page = ask!(self.group(), query, KeptVersions)?;
            let is_last = page.len() < PAGE_ROWS;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// The shares that `device` published or mirrored, and whose newest version no peer holds
    /// whole. For administrators.
    pub async fn unheld_shares(&self, device: Name) -> Result<Vec<UnheldShare>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Unheld { device: device.clone(), cursor }, Unheld)
    }

    /// The administrators, owners and mirrors that `device` made, and what its removal made of them.
    /// For administrators.
    pub async fn appointees(&self, device: Name) -> Result<Vec<Appointee>, Refusal> {
        let query = |cursor| Query::Appointees { device: device.clone(), cursor };
        let found: Result<_, Refusal> = ask_all!(self.group(), |cursor| query(cursor), Appointees);
        Ok(BTreeSet::from_iter(found?).into_iter().collect())
    }

    /// The shares that this device owns or is appointed to.
    pub async fn shares(&self) -> Result<Vec<ShareView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Shares { cursor }, Shares)
    }

    /// Like [`Self::shares`], but an administrator gets every share of the group.
    pub async fn visible_shares(&self) -> Result<Vec<ShareView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::VisibleShares { cursor }, Shares)
    }

    /// A share's mirrors and how far behind each is. Only owners and administrators see them all.
    pub async fn mirrors(&self, share: Name) -> Result<Vec<Appointment>, Refusal> {
        self.appointments_to(share, false).await
    }

    /// The same with the publisher, which is a mirror as soon as another owner publishes.
    pub async fn mirrors_and_publisher(&self, share: Name) -> Result<Vec<Appointment>, Refusal> {
        self.appointments_to(share, true).await
    }

    async fn appointments_to(
        &self,
        share: Name,
        with_publisher: bool,
    ) -> Result<Vec<Appointment>, Refusal> {
        let group = self.group();
        ask_all!(
            group,
            |cursor| Query::Mirrors { share: share.clone(), with_publisher, cursor },
            Appointments
        )
    }

    /// What this device mirrors.
    pub async fn appointments(&self) -> Result<Vec<Appointment>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Appointments { cursor }, Appointments)
    }

    /// This device as the group knows it.
    pub async fn myself(&self) -> Result<DeviceView, Refusal> {
        ask!(self.group(), Query::Myself, Device)
    }

    /// A device, removed or not. For administrators, and the managers of its team.
    pub async fn device(&self, name: Name) -> Result<DeviceView, Refusal> {
        ask!(self.group(), Query::Device(name), Device)
    }

    /// The relays that have started and were not removed, running or not.
    pub async fn relays(&self) -> Result<Vec<RelayView>, Refusal> {
        ask!(self.group(), Query::Relays, Relays)
    }

    /// The devices that this one may see, or only the serving peers among them.
    pub async fn devices(&self, only_peers: bool) -> Result<Vec<DeviceView>, Refusal> {
        ask_all!(self.group(), |cursor| Query::Devices { only_peers, cursor }, Devices)
    }
}

pub(crate) async fn origin(group: &Group, share: ShareId) -> Result<Origin, Refusal> {
    ask!(group, Query::Origin(share), Origin)
}

pub(crate) async fn show(group: &Group, cap: CapId) -> Result<CapView, Refusal> {
    ask!(group, Query::Capability(cap), Capability).map(|view| *view)
}

pub(crate) async fn stopped_peers(
    group: &Group,
    cap: CapId,
    path: SharePath,
) -> Result<Vec<Name>, Refusal> {
    ask!(group, Query::StoppedPeers { cap, path }, Names)
}
