//! `status`: asks every grantor about itself, so it also works with no majority.

use std::cmp::Reverse;

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Problem;
use countdown_model::command::Holding;
use countdown_model::group::{Endpoint, ReplicaStatus, Role};
use countdown_model::query::DeviceView;
use countdown_model::ways::Ways;
use countdown_model::{DeviceId, GroupId, Name, Position, Refusal, escape};
use countdown_wire::{Group, Tls};
use futures::future::{OptionFuture, join_all};
use serde::Serialize;

use super::shares::TroubledWatch;
use super::upgrades::Progress;
use crate::context::Context;
use crate::output::{counted, number, table, word};
use crate::reach::{self, OwnReach, Path, Pong};

/// Most peers that are probed. Those that hold the most units come first.
const PROBES: usize = 256;
/// The grantors are not asked at the same instant, so a smaller difference means nothing.
const LAGGING_ENTRIES: u64 = 1_000;

const NO_BBR: &str = "It may not use BBR, so it sends to other sites more slowly if packets are lost. \
                      To allow that, run `sudo modprobe tcp_bbr`.";

#[derive(clap::Args)]
pub struct Status {}

#[derive(Serialize)]
struct Report {
    group: GroupId,
    majority: bool,
    leader: Option<DeviceId>,
    grantors: Vec<GrantorRow>,
    /// Empty with no majority.
    #[serde(flatten)]
    peers: Peers,
    /// Files of this device that no longer match their hashes.
    withdrawn: Vec<Problem>,
    upgrade: Progress,
}

#[derive(Default, Serialize)]
struct Peers {
    peers: Vec<PeerRow>,
    relays: Vec<RelayRow>,
    /// If it serves.
    this_device: Option<OwnReach>,
    /// Of the shares that this device owns, or of all for an administrator.
    troubled_watches: Vec<TroubledWatch>,
}

#[derive(Serialize)]
struct RelayRow {
    name: Name,
    address: String,
    state: &'static str,
}

#[derive(Serialize)]
struct GrantorRow {
    key: DeviceId,
    address: String,
    /// A [`Role`], or `unreachable`.
    state: String,
    term: Option<u64>,
    applied: Option<Position>,
    version: Option<String>,
    trouble: Option<String>,
}

#[derive(Serialize)]
struct PeerRow {
    name: Name,
    address: Option<String>,
    state: PeerState,
    path: Option<Path>,
    /// The round trip from here, if it is at another site.
    distance_ms: Option<u128>,
    version: Option<String>,
    holding: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum PeerState {
    Silent,
    /// It listens only on loopback, and has no relay.
    Unreachable,
    /// It answers, but cannot reach the grantors, so it gets no units.
    CutOff,
    /// It answers, but some read has waited for one of its disks for seconds.
    DiskHangs,
    Serving,
    Stopped,
    NotProbed,
}

impl Status {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (group, tls) = (context.group()?, context.tls()?);
        let mut members = group.roster().members;
        let mut answers = ask(&group, &members).await;
        let led = answers.iter().flatten().any(|status| status.leader.is_some());
        let electing = 2 * answers.iter().flatten().count() > members.len();
        let peers =
            if led || electing { peers(&group, &tls).await } else { Err(Refusal::NoMajority) };
        let mut claims = leaders(&members, &answers);
        // The group may also have come back while it was asked for its peers.
        if group.roster().members != members || (peers.is_ok() && !led) {
            members = group.roster().members;
            answers = ask(&group, &members).await;
            claims.extend(leaders(&members, &answers));
        }

        let leader = members.iter().zip(&answers).filter_map(|(member, answer)| {
            let status = answer.as_ref().ok().filter(|status| status.role == Role::Leader)?;
            Some((status.term, member.device))
        });
        let leader = leader.max().map(|(_, device)| device).filter(|_| peers.is_ok());
        let newest = answers.iter().flatten().map(|status| status.applied).max().unwrap_or(0);
        let differs = answers.iter().flatten().any(|status| status.ledger_differs);
        let stalled = answers.iter().flatten().any(|status| status.stalled);
        // A silent grantor would hold up the question about contacts too.
        let client = (peers.is_ok() && answers.iter().all(Result::is_ok))
            .then(|| Client::new(group.clone()));
        let upgrade =
            Progress::of(&Vec::from_iter(answers.iter().flatten()), client.as_ref()).await;
        let mut refusals = answers.iter().filter_map(|answer| answer.as_ref().err());
        let incompatible = refusals.find(|it| matches!(it, Refusal::Incompatible(_))).cloned();
        let rows = members.into_iter().zip(answers);
        let failure = peers.as_ref().err().map(|refusal| incompatible.unwrap_or(refusal.clone()));
        let serves = context.home.library_dir().exists();
        let report = Report {
            group: group.roster().group,
            upgrade,
            majority: peers.is_ok(),
            leader,
            grantors: rows
                .map(|(member, answer)| GrantorRow::new(member, answer, newest))
                .collect(),
            peers: peers.unwrap_or_default(),
            withdrawn: if serves { context.library()?.problems()? } else { Vec::new() },
        };
        context.out.lines(&report, report.lines())?;
        if let Some([one, other]) = rivals(&claims) {
            Err(Refusal::Unavailable(format!(
                "the grantors {one:.16} and {other:.16} lead different groups of members, so one of \
                 them may be unaware of a revocation; if this stays so, stop every grantor that \
                 was removed or was started from an old copy of its home"
            )))?;
        }
        if differs {
            let fault = "the grantors' ledgers differ; do as the grantor's line above says";
            Err(Refusal::Unavailable(fault.into()))?;
        }
        if stalled {
            let fault = "the leader cannot commit; do as the grantor's line above says";
            Err(Refusal::Unavailable(fault.into()))?;
        }
        match failure {
            None => Ok(()),
            Some(Refusal::NoMajority) => Err(Refusal::Unavailable(
                "the grantors have no majority; bring back those that are unreachable".into(),
            ))?,
            Some(refusal) => Err(refusal)?,
        }
    }
}

impl Report {
    fn lines(&self) -> Vec<String> {
        let grantors = self.grantors.iter().map(|row| {
            vec![
                format!("{:.16}", row.key),
                escape(&row.address).into(),
                row.state.clone(),
                row.applied.map_or("-".into(), number),
                row.version.clone().unwrap_or("-".into()),
                row.trouble.clone().unwrap_or_default(),
            ]
        });
        let Peers { peers, relays, this_device, troubled_watches } = &self.peers;
        let peer_rows = peers.iter().map(|row| {
            let address = escape(row.address.as_deref().unwrap_or("-")).into();
            let path = row.path.map_or("-".into(), word);
            let path = row.distance_ms.map_or(path.clone(), |ms| format!("{path}, {ms} ms"));
            let version = row.version.clone().unwrap_or("-".into());
            vec![row.name.to_string(), address, word(row.state), number(row.holding), path, version]
        });
        let relay_rows = relays
            .iter()
            .map(|row| vec![row.name.to_string(), escape(&row.address).into(), row.state.into()]);
        let mut lines = table(&["GRANTOR", "ADDRESS", "STATE", "APPLIED", "VERSION"], grantors);
        if !relays.is_empty() {
            lines.push(String::new());
            lines.extend(table(&["RELAY", "ADDRESS", "STATE"], relay_rows));
        }
        if !peers.is_empty() {
            lines.push(String::new());
            lines.extend(table(
                &["PEER", "ADDRESS", "STATE", "UNITS HELD", "PATH", "VERSION"],
                peer_rows,
            ));
        }
        lines.extend(this_device.iter().flat_map(|reach| [String::new(), reach.describe()]));
        let has_far_peers = peers.iter().any(|row| row.distance_ms.is_some());
        if this_device.is_some() && has_far_peers && countdown_wire::lacks_bbr() {
            lines.push(NO_BBR.into());
        }
        lines.extend(self.upgrade.lines());
        if !self.withdrawn.is_empty() || !troubled_watches.is_empty() {
            lines.push(String::new());
            lines.extend(troubled_watches.iter().map(TroubledWatch::to_string));
            lines.extend(self.withdrawn.iter().map(Problem::to_string));
        }
        lines
    }
}

impl GrantorRow {
    fn new(member: Endpoint, answer: Result<ReplicaStatus, Refusal>, newest: Position) -> Self {
        let Endpoint { device: key, address } = member;
        match answer {
            Ok(ReplicaStatus { role, term, applied, trouble, release, .. }) => {
                let behind = newest - applied;
                let lag = format!("lagging by {}", counted(behind, "position"));
                let trouble = trouble.or((behind > LAGGING_ENTRIES).then_some(lag));
                let (term, applied) = (Some(term), Some(applied));
                let version = Some(release.to_string());
                Self { key, address, state: word(role), term, applied, version, trouble }
            }
            Err(refusal) => {
                let (state, trouble) = ("unreachable".into(), Some(refusal.to_string()));
                Self { key, address, state, term: None, applied: None, version: None, trouble }
            }
        }
    }
}

async fn ask(group: &Group, members: &[Endpoint]) -> Vec<Result<ReplicaStatus, Refusal>> {
    join_all(members.iter().map(|member| group.status_of(member))).await
}

/// A leader, and the voters according to a grantor that is it or follows it.
type Claim = (DeviceId, Vec<DeviceId>);

fn leaders(members: &[Endpoint], answers: &[Result<ReplicaStatus, Refusal>]) -> Vec<Claim> {
    let claim = |(member, answer): (&Endpoint, &Result<ReplicaStatus, _>)| {
        let status = answer.as_ref().ok()?;
        let itself = (status.role == Role::Leader).then_some(member.device);
        Some((itself.or(status.leader)?, status.voters.clone()))
    };
    members.iter().zip(answers).filter_map(claim).collect()
}

/// Two leaders of different voters. Of the same voters, only one can commit.
fn rivals(claims: &[Claim]) -> Option<[DeviceId; 2]> {
    let mut pairs = claims.iter().flat_map(|one| claims.iter().map(move |other| (one, other)));
    pairs.find(|(one, other)| one.0 != other.0 && one.1 != other.1).map(|(a, b)| [a.0, b.0])
}

/// Peers in trouble first, and then by the units that they hold.
async fn peers(group: &Group, tls: &Tls) -> Result<Peers, Refusal> {
    let client = Client::new(group.clone());
    let (mut peers, relays, shares) =
        tokio::try_join!(client.devices(true), client.relays(), client.visible_shares())?;
    peers.retain(|peer| !peer.removed || peer.holding > 0);
    peers.sort_by_key(|peer| (Reverse(peer.holding), peer.address.is_none()));
    let rows = peers.iter().enumerate().map(async |(rank, peer)| {
        let (state, pong) = match peer.address {
            None if peer.holding == 0 => (PeerState::Stopped, None),
            _ if rank >= PROBES => (PeerState::NotProbed, None),
            _ => probe(group, peer).await,
        };
        let DeviceView { name, address, holding, .. } = peer.clone();
        let version = pong.as_ref().map(|pong| pong.release.to_string());
        let distance_ms = pong.as_ref().and_then(Pong::far_ms);
        let path = OptionFuture::from(pong.map(Pong::path)).await;
        PeerRow { name, address, state, path, distance_ms, version, holding }
    });
    let relay_rows = relays.iter().map(async |relay| {
        let state = if reach::is_relaying(tls, relay).await { "relaying" } else { "unreachable" };
        RelayRow { name: relay.name.clone(), address: relay.endpoint.address.clone(), state }
    });
    let own = async {
        let myself = peers.iter().find(|peer| peer.id == group.network().device())?;
        OwnReach::find(group, myself, &relays).await
    };
    let (mut peers, relays, this_device) = tokio::join!(join_all(rows), join_all(relay_rows), own);
    peers.sort_by_key(|row| row.state);
    let is_absent = |device: &Name| {
        let is_gone = |it| matches!(it, PeerState::Silent | PeerState::CutOff | PeerState::Stopped);
        peers.iter().find(|row| row.name == *device).is_none_or(|row| is_gone(row.state))
    };
    let watches = shares.iter().flat_map(|share| TroubledWatch::with_absent(share, is_absent));
    let troubled_watches = watches.collect();
    Ok(Peers { peers, relays, this_device, troubled_watches })
}

/// Those of the peers in `held_by` that answer, and reach the grantors.
pub async fn serving_among(client: &Client, held_by: &[Holding]) -> Vec<Name> {
    let mut peers = client.devices(true).await.unwrap_or_default();
    peers.retain(|peer| held_by.iter().take(PROBES).any(|it| it.device == peer.id));
    let probed = peers.into_iter().map(async |peer| {
        matches!(probe(client.group(), &peer).await.0, PeerState::Serving).then_some(peer.name)
    });
    join_all(probed).await.into_iter().flatten().collect()
}

async fn probe(group: &Group, peer: &DeviceView) -> (PeerState, Option<Pong>) {
    let ways = reach::outside_ways(group, peer);
    if peer.address.is_some() && ways == Ways::default() {
        return (PeerState::Unreachable, None);
    }
    match reach::ping(group, peer.id, &ways).await {
        Some(pong) if pong.cut_off => (PeerState::CutOff, Some(pong)),
        Some(pong) if pong.disk_hangs => (PeerState::DiskHangs, Some(pong)),
        Some(pong) => (PeerState::Serving, Some(pong)),
        None => (PeerState::Silent, None),
    }
}
