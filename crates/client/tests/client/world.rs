//! One grantor and some peers that do as a test tells them.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_client::{Capability, Client, Options};
use countdown_content::{MemorySource, Source, Unserved, Wait, check_gaps};
use countdown_model::absence::Question;
use countdown_model::command::{Done, Holding};
use countdown_model::following::Named;
use countdown_model::group::{Call, Endpoint, FromGrantor, Hello, Reply, Roster, ToGrantor};
use countdown_model::query::{
    Answer, Breadth, CapState, CapView, Mirror, Query, Role, Routes, Units,
};
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, GroupId, Refusal, Scope, SharePath};
use countdown_wire::{
    Connection, FrameWriter, Group, Identity, Listener, Network, async_trait, sign_finding,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::io::InspectWriter;

pub const MIB: u64 = 1 << 20;
pub const CAP: CapId = CapId([7; 8]);
const GRANTOR: u8 = 255;
const TICK: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub struct World(Arc<Shared>);

struct Shared {
    source: MemorySource,
    terms: Terms,
    state: Mutex<State>,
    /// The queue in front of the client's own link. Connections take turns at it.
    downlink: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub struct State {
    pub peers: Vec<Peer>,
    /// Peers that the grantor does not know of yet.
    pub hidden: BTreeSet<usize>,
    pub units: u64,
    pub revoked: bool,
    /// The peers take this capability for revoked, and no other.
    pub revoked_at_peers: Option<CapId>,
    /// The peers have units, but reach no grantor to sign what is missing.
    pub is_witness_away: bool,
    /// The member's leaf, if a team holds the capability. Peers take any other for revoked.
    pub leaf: Option<CapId>,
    /// What the routes of a grantor that lags call that leaf.
    pub leaf_in_routes: Option<CapId>,
    /// The version that the capability names, if it follows.
    pub version: Option<u64>,
    pub grantors_down: bool,
    /// The grantor answers only queries for routes, as one without a majority does.
    pub no_majority: bool,
    /// Bytes a millisecond that the client's own link carries from all peers together, if limited.
    pub downlink_speed: Option<usize>,
    /// Makes the grantor name only the peers that cover the path asked about, as for a share with
    /// too many mirrors for one answer.
    pub partial_routes: bool,
    /// A capability whose record has been collected.
    pub forgotten: Option<CapId>,
    pub route_queries: u64,
    pub status_queries: u64,
}

#[derive(Default)]
pub struct Peer {
    pub mood: Mood,
    pub appointed: Option<Scope>,
    /// By default it has a full copy.
    pub role: Option<Role>,
    /// Bytes a millisecond toward the client, if limited.
    pub speed: Option<usize>,
    /// Added to each handshake and each message toward it.
    pub distance: Duration,
    /// How long its machine takes to answer a dial, which it does even if the peer is paused.
    pub connects_in: Option<Duration>,
    pub dials: u64,
    pub open: u64,
    pub requests: Vec<Operation>,
    pub served: u64,
    pub cancels: u64,
    pub announced: u64,
    /// For each release, how many requests had come before it.
    pub releases: Vec<u64>,
    /// How many writes the client has made to it.
    pub writes: u64,
    /// It declines optional requests, which then do not count as requests.
    pub has_no_room: bool,
}

#[derive(Clone, Default, PartialEq)]
pub enum Mood {
    #[default]
    Well,
    Paused,
    Dead,
    /// Answers pings, while each request takes this long and cannot be cancelled.
    Slow(Duration),
    /// The same, and its pongs say that it is fetching.
    Fetching(Duration),
    /// Holds each request for two seconds, and then says that it is still fetching.
    SlowSource,
    /// Cut off from the grantors: answers pings, and holds each request in vain.
    Dark,
    Refusing(Refusal),
    Lying,
    /// Answers as if the capability had only these paths.
    Hiding(Scope),
    /// Ends the connection at each request.
    HangingUp,
}

pub fn path(text: &str) -> SharePath {
    text.parse().unwrap()
}

/// The contents of every test file of this size.
pub fn contents(size: u64) -> Bytes {
    let mut bytes = vec![0; size as usize];
    blake3::Hasher::new().update(&size.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub fn endpoint(index: usize) -> Endpoint {
    Endpoint { device: DeviceId([index as u8; 32]), address: index.to_string() }
}

impl World {
    pub fn new(peers: usize, files: &[(&str, u64)]) -> Self {
        Self::scoped(peers, files, Scope::everything())
    }

    pub fn scoped(peers: usize, files: &[(&str, u64)], scope: Scope) -> Self {
        let source = MemorySource::new();
        let files = files.iter().map(|(name, size)| (path(name), contents(*size)));
        let root = source.add(1, files).unwrap().root;
        let terms = Terms { holder: DeviceId::default(), share: 1, root, scope, for_mirror: true };
        let peers = (0..peers).map(|_| Peer::default()).collect();
        let state = Mutex::new(State { peers, units: u64::MAX, ..State::default() });
        Self(Arc::new(Shared { source, terms, state, downlink: Arc::default() }))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    pub fn client(&self, options: Options) -> Client {
        Client::with(Group::new(Arc::new(self.clone()), roster()), options)
    }

    /// The capability, as a client with nothing cached sees it.
    pub fn capability(&self) -> Capability {
        self.client(Options::default()).capability(CAP)
    }

    /// The peers' numbers, in the order that the client prefers them.
    pub async fn ranking(&self) -> Vec<usize> {
        let mirrors = self.capability().mirrors(&SharePath::root()).await.unwrap();
        mirrors.iter().map(|mirror| mirror.endpoint.address.parse().unwrap()).collect()
    }

    pub fn set(&self, peer: usize, mood: Mood) {
        self.state().peers[peer].mood = mood;
    }

    /// Lets nothing pass a limited downlink for `time`.
    pub async fn block_downlink(&self, time: Duration) {
        let _held = self.0.downlink.lock().await;
        sleep(time).await;
    }

    /// Units spent so far, on all peers.
    pub fn spent(&self) -> u64 {
        self.state().peers.iter().map(|peer| peer.served).sum()
    }

    fn mood(&self, peer: usize) -> Mood {
        self.state().peers[peer].mood.clone()
    }

    async fn run_grantor(self, mut connection: Connection) -> io::Result<()> {
        connection.reader.message::<Hello>().await?;
        connection
            .writer
            .send(&FromGrantor::Welcome { roster: roster(), position: 1, leader: None })
            .await?;
        loop {
            let reply = match connection.reader.message().await? {
                _ if self.state().grantors_down => return Ok(()),
                ToGrantor::Call { id, call: Call::Query(query) }
                    if self.state().no_majority && !matches!(query, Query::Routes { .. }) =>
                {
                    FromGrantor::Reply { id, position: 1, result: Err(Refusal::NoMajority) }
                }
                ToGrantor::Call { id, call: Call::Query(Query::Routes { cap, .. }) }
                    if self.state().forgotten == Some(cap) =>
                {
                    FromGrantor::Reply { id, position: 1, result: Err(Refusal::Revoked) }
                }
                ToGrantor::Call { id, call: Call::Command { .. } } => {
                    let result = Ok(Reply::Done(Done::Issued(vec![CAP])));
                    FromGrantor::Reply { id, position: 1, result }
                }
                ToGrantor::Call { id, call: Call::Query(query) } => {
                    let result = Ok(Reply::Answer(self.answer(query)));
                    FromGrantor::Reply { id, position: 1, result }
                }
                _ => FromGrantor::Pong { in_majority: true, in_step: false, leader: None },
            };
            connection.writer.send(&reply).await?;
        }
    }

    fn answer(&self, query: Query) -> Answer {
        let (mut state, terms) = (self.state(), self.0.terms.clone());
        let name = |index| format!("peer-{index}").parse().unwrap();
        if let Query::Routes { cap, path, breadth } = query {
            state.route_queries += 1;
            let known = state.peers.iter().enumerate().filter(|(i, _)| !state.hidden.contains(i));
            let mirrors = known.map(|(index, peer)| Mirror {
                role: peer.role.unwrap_or(Role::Copy),
                name: name(index),
                endpoint: endpoint(index),
                distance: Default::default(),
                scope: peer.appointed.clone().unwrap_or(terms.scope.clone()),
            });
            let is_covered = mirrors.clone().any(|it| it.role == Role::OnDemand);
            let (most, wider) = match breadth {
                Breadth::First | Breadth::Brief if is_covered => (2, Breadth::Usual),
                Breadth::First | Breadth::Brief | Breadth::Usual => (64, Breadth::Wide),
                _ => (usize::MAX, Breadth::All),
            };
            let copies = mirrors.clone().filter(|it| it.role == Role::Copy);
            let omitted = Vec::from_iter(copies.skip(most));
            let (mirrors, left_out): (Vec<_>, Vec<_>) = mirrors
                .filter(|mirror| !omitted.contains(mirror))
                .filter(|mirror| !state.partial_routes || mirror.scope.reveals(&path))
                .partition(|mirror| !state.partial_routes || mirror.scope.covers(&path));
            return Answer::Routes(Routes {
                leaf: state.leaf_in_routes.or(state.leaf).unwrap_or(cap),
                wider: (!omitted.is_empty()).then_some(wider),
                named: state.version.map(|number| Named {
                    share: terms.share,
                    number,
                    root: terms.root,
                    published_unix_ms: 0,
                }),
                is_revoked: state.revoked,
                windows: 1,
                terms,
                published_unix_ms: 0,
                mirrors,
                complete: left_out.is_empty(),
            });
        }
        if let Query::Origin(_) = query {
            let group = countdown_model::GroupId([1; 16]);
            return Answer::Origin(countdown_model::Origin { group, is_inherited: false });
        }
        if let Query::StoppedPeers { .. } = query {
            return Answer::Names(state.hidden.iter().copied().map(name).collect());
        }
        state.status_queries += 1;
        Answer::Capability(Box::new(CapView {
            follows: false,
            label: None,
            id: state.leaf.unwrap_or(CAP),
            parent: None,
            state: if state.revoked { CapState::Revoked } else { CapState::Live },
            holder: name(99),
            share: name(99),
            terms,
            pooled: false,
            drawn: false,
            leaves: 1,
            units: Units {
                free: state.units,
                served: state.peers.iter().map(|it| it.served).sum(),
                ..Units::default()
            },
            reads_left: 0,
            is_low: false,
            windows: 1,
            is_window: false,
            other_half: None,
            portion: None,
            subtree_served: 0,
            subtree_outstanding: 64,
            worst_leak: 64,
            held_by: vec![Holding { peer: name(9), device: DeviceId::default(), units: 64 }],
            pool_held_by: vec![name(8), name(9)],
        }))
    }

    async fn run_peer(&self, peer: usize, mut connection: Connection) -> io::Result<()> {
        let mut waiting: Vec<(Instant, u64, Operation)> = Vec::new();
        let mut declines = false;
        loop {
            let message = timeout(TICK, connection.reader.message()).await.ok().transpose()?;
            if message.is_some() {
                self.travel(peer).await;
            }
            self.stay_paused(peer).await;
            let delay = match self.mood(peer) {
                Mood::Dead => return Ok(()),
                Mood::Slow(delay) | Mood::Fetching(delay) => delay,
                Mood::SlowSource => Duration::from_secs(2),
                Mood::Dark => Duration::from_millis(1_500),
                _ => Duration::ZERO,
            };
            match message {
                Some(ToPeer::Optional) => declines = self.state().peers[peer].has_no_room,
                Some(ToPeer::Request { id, cap, .. } | ToPeer::RequestIn { id, cap, .. })
                    if self.is_revoked_at_peers(cap) =>
                {
                    connection.writer.push(&FromPeer::Refused { id, refusal: Refusal::Revoked })?;
                }
                Some(ToPeer::Request { id, .. }) if std::mem::take(&mut declines) => {
                    connection.writer.push(&FromPeer::Refused { id, refusal: Refusal::NotHere })?;
                }
                Some(
                    ToPeer::Request { id, operation, .. } | ToPeer::RequestIn { id, operation, .. },
                ) => {
                    self.state().peers[peer].requests.push(operation.clone());
                    if self.mood(peer) == Mood::HangingUp {
                        return Ok(());
                    }
                    waiting.push((Instant::now() + delay, id, operation));
                }
                Some(ToPeer::Ping) => {
                    let cut_off = self.mood(peer) == Mood::Dark;
                    connection.writer.push(&FromPeer::Pong {
                        cut_off,
                        is_fetching: matches!(self.mood(peer), Mood::Fetching(_))
                            && !waiting.is_empty(),
                        release: countdown_model::Release::THIS,
                        disk_hangs: false,
                    })?;
                }
                Some(ToPeer::Cancel { id }) => {
                    self.state().peers[peer].cancels += 1;
                    if self.mood(peer) == Mood::Dark {
                        waiting.retain(|(_, other, _)| *other != id);
                        let refusal = Refusal::Unavailable("cancelled".into());
                        connection.writer.push(&FromPeer::Refused { id, refusal })?;
                    }
                }
                Some(ToPeer::Release { .. }) => {
                    let peer = &mut self.state().peers[peer];
                    peer.releases.push(peer.requests.len() as u64);
                }
                Some(ToPeer::Late { cap }) => {
                    connection.writer.push(&FromPeer::Pace { cap, micros: 0 })?;
                }
                Some(ToPeer::Announce { .. }) => self.state().peers[peer].announced += 1,
                _ => {}
            }
            for (_, id, operation) in waiting.extract_if(.., |(due, ..)| *due <= Instant::now()) {
                self.reply(peer, id, &operation, &mut connection.writer)?;
            }
            connection.writer.flush().await?;
        }
    }

    fn is_revoked_at_peers(&self, cap: CapId) -> bool {
        let state = self.state();
        state.revoked_at_peers == Some(cap) || state.leaf.is_some_and(|leaf| leaf != cap)
    }

    fn reply(&self, peer: usize, id: u64, op: &Operation, out: &mut FrameWriter) -> io::Result<()> {
        let mood = self.mood(peer);
        let mut state = self.state();
        let served = out.push_with(
            &FromPeer::Served { id, units: Default::default(), waits: Default::default() },
            |body| match mood {
                Mood::Dark => Err(Refusal::NoMajority.into()),
                _ if state.is_witness_away && matches!(op, Operation::Missing { .. }) => {
                    Err(Refusal::NoMajority.into())
                }
                Mood::SlowSource => Err(Refusal::Fetching.into()),
                Mood::Refusing(refusal) => Err(refusal.into()),
                _ if state.revoked => Err(Refusal::Revoked.into()),
                _ if state.units == 0 => Err(Refusal::Exhausted.into()),
                _ => {
                    let mut terms = self.0.terms.clone();
                    if let Mood::Hiding(scope) = &mood {
                        terms.scope = scope.clone();
                    }
                    match (self.0.source.answer(&terms, op, Wait::Yes, body), op.clone()) {
                        (
                            Err(Unserved::Unwitnessed(proof)),
                            Operation::Missing { path, sought },
                        ) => {
                            let (root, finding) =
                                check_gaps(&terms.scope, &path, sought, &proof).unwrap();
                            let question = Question { scope: terms.scope, path, sought };
                            body.extend(sign_finding(&grantor(), root, &question, finding));
                            return Ok(());
                        }
                        (answered, _) => answered?,
                    }
                    *body.last_mut().unwrap() ^= u8::from(mood == Mood::Lying);
                    state.units -= 1;
                    state.peers[peer].served += 1;
                    Ok(())
                }
            },
        )?;
        let Err(unserved) = served else { return Ok(()) };
        let (refusal, proof) = Unserved::into_refusal(unserved);
        out.push_bytes(&FromPeer::Refused { id, refusal }, &proof)
    }

    async fn travel(&self, peer: usize) {
        let distance = self.state().peers[peer].distance;
        if !distance.is_zero() {
            sleep(distance).await;
        }
    }

    async fn stay_paused(&self, peer: usize) {
        while self.mood(peer) == Mood::Paused {
            sleep(TICK).await;
        }
    }
}

#[async_trait]
impl Network for World {
    fn device(&self) -> DeviceId {
        DeviceId::default()
    }

    async fn dial(&self, to: &Endpoint) -> io::Result<Connection> {
        let (mut near, far) = tokio::io::duplex(4 * MIB as usize);
        let (world, far) = (self.clone(), Connection::new(self.device(), far));
        let peer: usize = to.address.parse().unwrap();
        if peer == usize::from(GRANTOR) {
            if self.state().grantors_down {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            tokio::spawn(world.run_grantor(far));
            return Ok(Connection::new(to.device, near));
        }
        self.state().peers[peer].dials += 1;
        drop(self.0.downlink.lock().await);
        self.travel(peer).await;
        self.stay_paused(peer).await;
        if self.mood(peer) == Mood::Dead {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.state().peers[peer].open += 1;
        tokio::spawn(async move {
            world.run_peer(peer, far).await.ok();
            world.state().peers[peer].open -= 1;
        });
        if let Some(speed) = self.state().peers[peer].speed {
            near = throttled(near, speed, 20 * speed, Arc::default());
        }
        if let Some(speed) = self.state().downlink_speed {
            near = throttled(near, speed, 64 << 10, self.0.downlink.clone());
        }
        let (from_peer, to_peer) = tokio::io::split(near);
        let world = self.clone();
        let counted = InspectWriter::new(to_peer, move |_| world.state().peers[peer].writes += 1);
        Ok(Connection::new(to.device, tokio::io::join(from_peer, counted)))
    }

    async fn dial_watched(
        &self,
        to: &Endpoint,
        _: countdown_wire::Rank,
        has_socket: &std::sync::atomic::AtomicBool,
    ) -> io::Result<Connection> {
        let peer: usize = to.address.parse().unwrap();
        let connects_in = self.state().peers.get(peer).and_then(|it| it.connects_in);
        if let Some(time) = connects_in {
            sleep(time).await;
            has_socket.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        self.dial(to).await
    }

    async fn listen(&self, _: &str) -> io::Result<Listener> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

fn roster() -> Roster {
    Roster {
        group: GroupId::default(),
        members: vec![Endpoint { device: grantor().device(), ..endpoint(GRANTOR.into()) }],
    }
}

fn grantor() -> Identity {
    Identity::from_seed([GRANTOR; 32])
}

/// A stream that gets `speed` bytes a millisecond from `inner`, and up to `turn` bytes each time
/// that it is first in `queue`.
fn throttled(
    inner: DuplexStream,
    speed: usize,
    turn: usize,
    queue: Arc<tokio::sync::Mutex<()>>,
) -> DuplexStream {
    let (outer, middle) = tokio::io::duplex(MIB as usize);
    let (mut from_peer, mut to_peer) = tokio::io::split(inner);
    let (mut from_client, mut to_client) = tokio::io::split(middle);
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_peer).await });
    tokio::spawn(async move {
        let mut bytes = vec![0; turn];
        while let Ok(count @ 1..) = from_peer.read(&mut bytes).await {
            let _first = queue.lock().await;
            for packet in bytes[..count].chunks(20 * speed) {
                sleep(TICK * (packet.len() / speed) as u32).await;
                to_client.write_all(packet).await.ok();
            }
        }
    });
    outer
}
