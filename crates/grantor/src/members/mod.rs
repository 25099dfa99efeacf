//! How grantors talk to each other.

pub mod change;
mod link;
pub mod protocol;
pub mod server;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::{Endpoint, Role, Roster};
use countdown_model::{DeviceId, GroupId};
use countdown_wire::{Group, Network};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;

pub use link::{Link, RETRY};
use protocol::{Opening, Positions, Request, Response};

use crate::recovery::rule::{self, LogEnd, Report, Trust};
use crate::recovery::starts::Starts;

const SURVEY_LIMIT: Duration = Duration::from_secs(1);
/// For a survey whose answers each wait for a write.
const STORING_LIMIT: Duration = Duration::from_secs(10);

/// The grantors whose keys this one accepts, and its links to them.
pub struct Members {
    pub network: Arc<dyn Network>,
    pub group: GroupId,
    /// Whether one of them has said that this grantor has a tombstone.
    pub removed: watch::Sender<bool>,
    /// Held while this grantor leads a change of members.
    changing: tokio::sync::Mutex<()>,
    addresses: Mutex<BTreeMap<DeviceId, String>>,
    links: Mutex<BTreeMap<(Endpoint, Channel), Link>>,
    /// Where the links of [`Channel::Beacons`] run.
    beacons: Handle,
}

/// Each has a connection of its own, so that a vote or a revocation never waits behind bulk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Also carries rounds of checks. Both its ends answer at once. So its round trip is the network's.
    Beacons,
    Control,
    Log,
    Refills,
}

impl Members {
    pub fn new(network: Arc<dyn Network>, beacons: &Handle, roster: &Roster) -> Arc<Self> {
        let (removed, changing, addresses, links) = Default::default();
        let (group, beacons) = (roster.group, beacons.clone());
        let members = Self { network, group, removed, changing, addresses, links, beacons };
        members.learn(roster.members.clone());
        Arc::new(members)
    }

    pub fn me(&self) -> DeviceId {
        self.network.device()
    }

    pub fn contains(&self, device: DeviceId) -> bool {
        self.addresses.lock().contains_key(&device)
    }

    pub fn endpoint(&self, device: DeviceId) -> Option<Endpoint> {
        Some(Endpoint { device, address: self.addresses.lock().get(&device)?.clone() })
    }

    /// Forgets every grantor but `members`, and connects to those ahead of need.
    pub fn set(&self, members: Vec<Endpoint>) {
        self.links.lock().retain(|(endpoint, _), _| members.contains(endpoint));
        for member in members.iter().filter(|member| member.device != self.me()) {
            for channel in [Channel::Beacons, Channel::Control, Channel::Log, Channel::Refills] {
                self.link_to(member, channel);
            }
        }
        *self.addresses.lock() = members.into_iter().map(|m| (m.device, m.address)).collect();
    }

    /// The link to a member.
    pub fn link(&self, device: DeviceId, channel: Channel) -> Option<Link> {
        Some(self.link_to(&self.endpoint(device)?, channel))
    }

    pub fn link_to(&self, endpoint: &Endpoint, channel: Channel) -> Link {
        let beacons =
            (channel != Channel::Beacons).then(|| self.link_to(endpoint, Channel::Beacons));
        let (opening, thread) = match channel {
            Channel::Beacons => (Opening::Beacons(self.group), self.beacons.clone()),
            _ => (Opening::Calls(self.group), Handle::current()),
        };
        let open = || Link::open(self.network.clone(), opening, endpoint.clone(), &thread, beacons);
        self.links.lock().entry((endpoint.clone(), channel)).or_insert_with(open).clone()
    }

    /// Asks a member. `None` if it is out of reach.
    pub async fn call(&self, to: DeviceId, channel: Channel, request: Request) -> Option<Response> {
        self.link(to, channel)?.call(request).await
    }

    /// The round trip to the farthest member that answers.
    pub fn round_trip(&self) -> Duration {
        let links = self.links.lock();
        let beacons = links.iter().filter(|((_, channel), _)| *channel == Channel::Beacons);
        beacons.filter_map(|(_, link)| link.round_trip()).max().unwrap_or_default()
    }

    /// Asks every other member about its disk, and learns of the members that a log newer than
    /// `own` names. Each first stores the starts in `announced`, if there are any.
    pub async fn survey(
        &self,
        own: Option<LogEnd>,
        announced: Option<&Starts>,
    ) -> BTreeMap<DeviceId, Report> {
        let limit = if announced.is_some() { STORING_LIMIT } else { SURVEY_LIMIT };
        let others = self.others().into_iter().map(|device| async move {
            Some((device, timeout(limit, self.report_of(device, announced)).await.ok()??))
        });
        let reports: BTreeMap<_, _> = join_all(others).await.into_iter().flatten().collect();
        let newer = reports.values().filter(|report| report.last > own);
        if let Some(newest) = newer.max_by_key(|report| report.last) {
            self.learn(rule::awaited([newest]));
        }
        reports
    }

    /// How far each other member has come, if it answers.
    pub async fn positions(&self) -> Vec<(DeviceId, Positions)> {
        let ask = async |member| Some((member, self.positions_of(member).await?));
        join_all(self.others().into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    pub async fn positions_of(&self, member: DeviceId) -> Option<Positions> {
        match timeout(SURVEY_LIMIT, self.call(member, Channel::Control, Request::Positions)).await {
            Ok(Some(Response::Positions(positions))) => Some(positions),
            _ => None,
        }
    }

    /// The address of `device`, if a trusted replica answers there whose start `known` accepts.
    pub async fn at_work(&self, device: DeviceId, known: &Starts) -> Option<String> {
        self.link(device, Channel::Beacons)?.round_trip()?;
        let asked = self.call(device, Channel::Control, Request::Report(None));
        let Response::Report(report) = timeout(SURVEY_LIMIT, asked).await.ok()?? else {
            return None;
        };
        let works = report.trust != Trust::Recovering && known.accepts(device, &report.starts);
        Some(self.endpoint(device).filter(|_| works)?.address)
    }

    async fn report_of(&self, device: DeviceId, announced: Option<&Starts>) -> Option<Report> {
        match self.call(device, Channel::Control, Request::Report(announced.cloned())).await {
            Some(Response::Report(report)) => Some(report),
            Some(Response::Removed) => {
                self.removed.send_replace(true);
                None
            }
            Some(_) => None,
            // It may not know that this grantor is a member.
            None => {
                let (to, opening) = (self.endpoint(device)?, Opening::Report(self.group));
                let mut connection = protocol::open(&*self.network, &to, opening).await.ok()?;
                connection.writer.send(&announced).await.ok()?;
                protocol::answer(&mut connection).await.ok()
            }
        }
    }

    /// This member's address, if what answers there leads. For a grantor that is held back, that is
    /// another copy of its home. It asks as a device would, since a member's hang-up starts an election.
    pub async fn leading_twin(&self) -> Option<String> {
        let own = self.endpoint(self.me())?;
        let group =
            Group::new(self.network.clone(), Roster { group: self.group, members: Vec::new() });
        (group.status_of(&own).await.ok()?.role == Role::Leader).then_some(own.address)
    }

    pub fn others(&self) -> Vec<DeviceId> {
        self.addresses.lock().keys().copied().filter(|device| *device != self.me()).collect()
    }

    /// Like [`Self::learn`], but changes no address that is known already.
    pub fn introduce(&self, mut members: Vec<Endpoint>) {
        members.retain(|member| !self.contains(member.device));
        self.learn(members);
    }

    pub fn learn(&self, members: Vec<Endpoint>) {
        self.addresses.lock().extend(members.into_iter().map(|m| (m.device, m.address)));
    }
}
