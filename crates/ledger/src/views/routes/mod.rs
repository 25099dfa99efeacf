//! Answers a query for routes: which few peers a capability should read from.

mod clipping;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};
use std::hash::BuildHasher;
use std::iter::from_fn;

use countdown_catalogue::devices::Records;
use countdown_catalogue::held::HeldVersions;
use countdown_catalogue::mirrors::{Item, Kind, Mirrors, Peers};
use countdown_catalogue::on_demand::Appointed;
use countdown_catalogue::pages::{ANSWER_BYTES, encoded_size};
use countdown_catalogue::receivers::Receivers;
use countdown_catalogue::shares::Share;
use countdown_counts::Cap;
use countdown_model::distance::Bounds;
use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::{NEWEST, Named};
use countdown_model::group::Endpoint;
use countdown_model::limits::{SCOPE_ITEMS, WINDOW};
use countdown_model::query::{Breadth, Mirror, Role, Routes};
use countdown_model::refill::Terms;
use countdown_model::writing::Rights;
use countdown_model::{CapId, DeviceId, Effort, Name, Refusal, Scope, SharePath};
use countdown_tables::DeviceRef;
use foldhash::quality::FixedState;

use self::clipping::{STEPS_PER_SEARCH, ScopeClipper, clip};
use crate::state::Ledger;

/// The full copies that are usually named for one folder, file or frame range, besides the publisher.
const PEERS_PER_ITEM: usize = 32;
/// The same behind on-demand mirrors. Each of a job's mirrors asks for these. With fewer, a lost rack
/// could take them all.
const SOURCES_PER_ITEM: usize = 8;
/// The same in a brief answer, for a reader that loses those mirrors and the grantors.
const FALLBACKS_PER_ITEM: usize = 2;
const WIDE_PEERS_PER_ITEM: usize = 256;
/// In an answer about a folder or a file, a longer scope is clipped to that.
const SHORT_SCOPE_BYTES: usize = 4 << 10;
/// Most on-demand mirrors named for one of those. A reader needs one, a second, and some choice.
const ON_DEMAND_PER_ITEM: usize = 6;
/// Peers are named by their least distance, in steps of this many milliseconds. It is finer than a
/// site, since two sites may be about as far from the grantor. Each site's zones still share a step.
const DISTANCE_STEP: u16 = 3;
/// No more peers are named for what lies below the path once an answer has this many.
const PEERS_PER_ANSWER: usize = 512;
/// Most items below the path that one answer looks at. Each of a scope's may meet a few.
const ITEMS_PER_ANSWER: usize = 4 * SCOPE_ITEMS;
/// A smaller count is often exact, and could not spare what a peer's crash would forfeit.
const AMPLE_READS: u64 = 4 * WINDOW;

/// All that one capability's routes depend on. It takes little to copy and shares no page that
/// refills change, so the ledger can move on while the routes are worked out.
pub struct RouteTable {
    cap: CapId,
    /// Picks the on-demand mirrors that are named.
    on_demand_spread: u64,
    /// The mirror that asks, unless the holder does.
    mirror: Option<DeviceId>,
    on_demand: Appointed,
    on_demand_index: Mirrors,
    copies_index: Mirrors,
    terms: Terms,
    published_unix_ms: u64,
    named: Option<Named>,
    is_revoked: bool,
    windows: u32,
    /// The device that asks keeps a full copy of some of the share.
    asker_has_copy: bool,
    /// Its holder asked, no peer has units of it, and its count would not miss a few.
    pub may_refill_early: bool,
    share: Share,
    held: HeldVersions,
    receivers: Receivers,
    devices: Records,
    relays: Vec<Endpoint>,
}

/// Gives a peer's distance from the device that asks.
type Distance<'a> = &'a dyn Fn(DeviceId) -> Bounds;

impl Ledger {
    /// The table of a capability that `by` or its team holds, or that it may fetch for.
    pub fn route_table(&self, by: DeviceId, cap: CapId) -> Result<RouteTable, Refusal> {
        let by = self.member(by)?;
        let cap = self.own_leaf(by, cap)?;
        let slot = self.caps.slot(cap)?;
        let Cap { holder, share, for_mirror, .. } = self.caps[slot];
        if holder != by && !self.may_fetch(share, by) {
            return Err(Refusal::NotYours);
        }
        // All mirrors are told of the same few, through which the publisher's files then pass.
        let on_demand_spread = if holder == by { u64::from_be_bytes(cap.0) } else { share.into() };
        // A full copy is made from full copies.
        let on_demand = if for_mirror { Appointed::default() } else { self.on_demand.of(share) };
        let on_demand_index = if for_mirror {
            Mirrors::default()
        } else {
            self.mirror_index.of(share, Kind::OnDemand)
        };
        let (terms, copies_index) = (self.terms(slot), self.mirror_index.of(share, Kind::Copy));
        let share = self.shares[terms.share].clone();
        let dated = self.caps.lineage(slot).find(|it| !self.caps[*it].inherits_version());
        let published_unix_ms = self.caps[dated.unwrap_or(slot)].published_unix_ms;
        let named = self.named(slot);
        Ok(RouteTable {
            cap,
            on_demand_spread,
            mirror: (holder != by).then(|| self.devices[by].key),
            on_demand,
            on_demand_index,
            copies_index,
            terms,
            published_unix_ms,
            named,
            is_revoked: self.caps.is_revoked(slot),
            windows: if holder == by { self.windows_allowed(slot) } else { 1 },
            asker_has_copy: share.appointments.contains_key(&by),
            may_refill_early: holder == by
                && self.caps[slot].lines().is_empty()
                && self.reads_left(slot) >= AMPLE_READS,
            share,
            held: self.held.clone(),
            receivers: self.receivers.clone(),
            devices: self.devices.records(),
            relays: self.relays(),
        })
    }
}

impl RouteTable {
    /// Some of the peers that are appointed to `path` and not running. It looks at every
    /// appointment, which is why [`Self::routes`] leaves them out.
    pub fn stopped_peers(&self, path: &SharePath) -> Vec<Name> {
        let (visible, effort) = (self.terms.scope.reveals(path), Effort::new(STEPS_PER_SEARCH));
        let writes = Rights::of(self.terms.root).is_some();
        let mirrors = self.share.appointments.iter().map(|(peer, scope)| (*peer, scope));
        let appointed = (self.receivers.of(self.terms.share).filter(|_| writes))
            .chain(mirrors.take_while(|_| !writes))
            .take_while(|_| visible && !effort.is_spent());
        let stopped = appointed.filter_map(|(peer, scope)| {
            let peer = &self.devices[peer];
            (peer.address.is_none() && !peer.removed && scope.reveals_counting(path, &effort))
                .then_some(peer)
        });
        stopped.take(PEERS_PER_ITEM).map(|peer| peer.name.clone()).collect()
    }

    /// The running peers at, above and below `path`, for a group that is all at one site.
    pub fn routes(self, path: &SharePath, breadth: Breadth) -> Routes {
        self.routes_by(path, breadth, &|_| Bounds::default())
    }

    /// The same with each peer's `distance` from the asker. The nearest are named first.
    pub fn routes_by(self, path: &SharePath, breadth: Breadth, distance: Distance) -> Routes {
        let on_demand = Pool {
            appointments: &self.on_demand.appointments,
            index: &self.on_demand_index,
            table: &self,
            distance,
            spread: self.on_demand_spread,
            most: ON_DEMAND_PER_ITEM,
            only_holders: false,
            is_on_demand: true,
        };
        let copies = Pool {
            appointments: &self.share.appointments,
            index: &self.copies_index,
            // A mirror is told of the same sources for all its readers, as each costs it a line.
            spread: (self.mirror)
                .map_or(u64::from_be_bytes(self.cap.0), |it| FixedState::default().hash_one(it)),
            is_on_demand: false,
            ..on_demand
        };
        let mut answer = Naming::default();
        let (mut complete, mut wider) = (true, None);
        if self.terms.root == ANY_LIVE {
            // The mirror that sent the read has asked the copies at its own site already. A full copy
            // asks only the publisher for another mirror, so every chain of fetches ends.
            let copies = Pool { most: SOURCES_PER_ITEM, ..copies };
            if !self.asker_has_copy {
                complete = self.name(&copies, path, &mut answer);
                answer.mirrors.retain(|it| it.role == Role::Copy && it.distance.is_far());
                complete |= answer.mirrors.is_empty();
            }
            answer.mirrors.extend(self.publisher(distance));
        } else if Rights::of(self.terms.root).is_some() {
            answer.mirrors.extend(self.running_receivers(distance));
        } else {
            let named_all = self.name(&on_demand, path, &mut answer);
            let is_covered = answer.mirrors.iter().any(|it| it.scope == self.terms.scope);
            let (most, next) = match breadth {
                Breadth::First | Breadth::Brief if is_covered => {
                    (FALLBACKS_PER_ITEM, Some(Breadth::Usual))
                }
                Breadth::Usual if is_covered => (SOURCES_PER_ITEM, Some(Breadth::Wide)),
                Breadth::First | Breadth::Brief | Breadth::Usual => {
                    (PEERS_PER_ITEM, Some(Breadth::Wide))
                }
                Breadth::Wide => (WIDE_PEERS_PER_ITEM, Some(Breadth::All)),
                Breadth::All => (usize::MAX, None),
            };
            let copies = Pool { most, only_holders: breadth <= Breadth::Usual, ..copies };
            complete = self.name(&copies, path, &mut answer) && named_all;
            wider = next.filter(|_| answer.omits_copies);
        }
        let Self { terms, published_unix_ms, named, is_revoked, windows, .. } = self;
        Routes {
            leaf: self.cap,
            terms,
            published_unix_ms,
            named,
            is_revoked,
            windows,
            mirrors: answer.mirrors,
            complete,
            wider,
        }
    }

    /// It never fetches, so any mirror may wait for it.
    fn publisher(&self, distance: Distance) -> Option<Mirror> {
        self.share.appointments.get(&self.share.publisher)?;
        self.with_folder(self.share.publisher, self.terms.scope.clone(), distance)
    }

    /// A peer that serves `scope` from the shared folder, if it is running.
    fn with_folder(&self, peer: DeviceRef, scope: Scope, distance: Distance) -> Option<Mirror> {
        let device = &self.devices[peer];
        let endpoint = device.endpoint(&self.relays)?;
        let (name, distance) = (device.name.clone(), distance(device.key));
        Some(Mirror { name, endpoint, scope, role: Role::Publisher, distance })
    }

    /// All those of a write capability's paths. Each has the folder, as a publisher does.
    fn running_receivers(&self, distance: Distance) -> impl Iterator<Item = Mirror> {
        let effort = Effort::new(STEPS_PER_SEARCH);
        self.receivers.of(self.terms.share).filter_map(move |(peer, scope)| {
            self.with_folder(peer, clip(scope, &self.terms.scope, &effort)?, distance)
        })
    }

    /// Adds some of `pool` for each item at, above and below `path`. Says whether no item was left out.
    fn name(&self, pool: &Pool, path: &SharePath, answer: &mut Naming) -> bool {
        let scope = &self.terms.scope;
        let (top, searching, narrowing) =
            (SharePath::root(), Effort::new(STEPS_PER_SEARCH), Effort::new(STEPS_PER_SEARCH));
        let covering = pool.covering(path, &searching);
        // On-demand mirrors of the whole share are all that a reader needs of that kind.
        let whole = pool.covering(&top, &searching);
        let suffices = pool.is_on_demand && !whole.is_empty();
        let visible = |path, effort| {
            let items = (!suffices).then(|| pool.index.visible(path, scope, effort));
            items.into_iter().flatten().filter(move |(_, peers)| pool.has_running(peers, effort))
        };
        let covering = if suffices { whole.clone() } else { covering };
        let near = whole.into_iter().chain(visible(&top, &narrowing));
        let near: Vec<_> = near.take(u128::BITS as usize + 1).collect();
        let all_near = near.len() <= u128::BITS as usize && !narrowing.is_spent();
        let mut clipper = ScopeClipper::new(scope, all_near.then_some(&near[..]));
        let (must_name, mut seen) = (covering.len(), HashSet::<_, FixedState>::default());
        // Full copies always have room, and the publisher comes first.
        let room = if pool.is_on_demand { ANSWER_BYTES / 2 } else { ANSWER_BYTES };
        if !pool.is_on_demand
            && scope.reveals(path)
            && let Some(publisher) = self.publisher(pool.distance)
        {
            seen.insert(self.share.publisher);
            answer.mirrors.push(publisher);
        }
        // A question about the top folder is about the very items that were just found.
        let found = (all_near && path.is_root()).then(|| near[must_name..].iter().copied());
        let searched = found.is_none().then(|| visible(path, &searching));
        let below = found.into_iter().flatten().chain(searched.into_iter().flatten());
        let items = covering.into_iter().chain(below);
        for (index, ((at, _), peers)) in items.enumerate() {
            let enough = seen.len() >= PEERS_PER_ANSWER || index >= must_name + ITEMS_PER_ANSWER;
            if index >= must_name && (enough || searching.is_spent()) {
                return false;
            }
            if !SharePath::canonical(at).is_ok_and(|at| scope.reveals_counting(&at, &searching)) {
                continue;
            }
            searching.add(peers.len(), 0);
            let (some, omits) = pool.some_of(peers, &searching);
            answer.omits_copies |= omits && !pool.is_on_demand;
            for peer in some.into_iter().filter(|peer| seen.insert(*peer)) {
                let device = &self.devices[peer];
                let scope = clipper.clip(peer, || &pool.appointments[&peer]);
                let scope = scope.and_then(|it| self.shortened(it, path, &searching));
                let (Some(scope), Some(endpoint)) = (scope, device.endpoint(&self.relays)) else {
                    continue;
                };
                let role = match peer == self.share.publisher {
                    true => Role::Publisher,
                    false if pool.is_on_demand => Role::OnDemand,
                    false => Role::Copy,
                };
                let (name, distance) = (device.name.clone(), (pool.distance)(device.key));
                let mirror = Mirror { name, endpoint, scope, role, distance };
                let is_spent = index >= must_name && searching.is_spent();
                if is_spent || !answer.add(mirror, &self.terms.scope, room, &searching) {
                    return false;
                }
            }
        }
        !searching.is_spent()
    }

    /// Leaves what is outside `path` out of a long scope, so that a deeper answer is a shorter one.
    fn shortened(&self, scope: Scope, path: &SharePath, effort: &Effort) -> Option<Scope> {
        if path.is_root() || scope.encoded_bytes() <= SHORT_SCOPE_BYTES || scope == self.terms.scope
        {
            return Some(scope);
        }
        if scope.covers_counting(path, effort) || scope.frame_above(path).is_some() {
            return Scope::new(vec![path.clone()], Vec::new()).ok();
        }
        effort.add(scope.size(), scope.encoded_bytes() / scope.size());
        let paths = scope.paths().iter().filter(|it| it.is_within(path));
        let frames = scope.frames().iter().filter(|it| it.folder.is_within(path));
        Scope::new(paths.cloned().collect(), frames.cloned().collect()).ok()
    }
}

/// The peers of an answer so far.
#[derive(Default)]
struct Naming {
    mirrors: Vec<Mirror>,
    /// Theirs, other than the capability's own.
    scopes: HashSet<Scope, FixedState>,
    bytes: usize,
    omits_copies: bool,
}

impl Naming {
    /// Says whether `mirror` fits in `room`, in which each scope counts once.
    fn add(&mut self, mirror: Mirror, allowed: &Scope, room: usize, effort: &Effort) -> bool {
        let Mirror { name, endpoint, scope, role, distance } = &mirror;
        let mut bytes =
            self.bytes + encoded_size(&(name, endpoint, Some(u32::MAX), role, distance));
        let is_other = scope != allowed;
        if is_other {
            effort.add(scope.size(), scope.encoded_bytes() / scope.size());
            bytes += if self.scopes.contains(scope) { 0 } else { scope.encoded_bytes() };
        }
        if bytes > room {
            return false;
        }
        self.scopes.extend(is_other.then(|| scope.clone()));
        self.mirrors.push(mirror);
        self.bytes = bytes;
        true
    }
}

/// A share's peers of one kind.
struct Pool<'a> {
    appointments: &'a imbl::OrdMap<DeviceRef, Scope>,
    /// It also has peers that are stopped, or no longer appointed.
    index: &'a Mirrors,
    table: &'a RouteTable,
    distance: Distance<'a>,
    spread: u64,
    /// For one item.
    most: usize,
    /// Where some peer has reported an earlier version that the capability is for, no other is named.
    only_holders: bool,
    is_on_demand: bool,
}

impl Pool<'_> {
    /// The items that cover all of `path` and have a running peer, nearest first.
    fn covering<'a>(&'a self, path: &'a SharePath, effort: &Effort) -> Vec<(&'a Item, &'a Peers)> {
        let mut items = self.index.covering(path, effort);
        items.retain(|(_, peers)| self.has_running(peers, effort));
        items
    }

    fn has_running(&self, peers: &Peers, effort: &Effort) -> bool {
        peers.iter().inspect(|_| effort.add(1, 0)).any(|peer| self.is_running(*peer))
    }

    fn is_running(&self, peer: DeviceRef) -> bool {
        self.table.devices[peer].address.is_some() && self.appointments.contains_key(&peer)
    }

    /// Some of the running `peers`, and whether there are more. Those that hold the capability's
    /// version come first, then the nearest. `spread` picks among equals, so that capabilities favour different ones.
    fn some_of(&self, peers: &Peers, effort: &Effort) -> (Vec<DeviceRef>, bool) {
        let RouteTable { terms, share, held, .. } = self.table;
        let is_earlier = !self.is_on_demand && ![share.newest.root, NEWEST].contains(&terms.root);
        let asks_held = is_earlier || (!self.is_on_demand && peers.len() > self.most);
        let lacks = |peer: DeviceRef| {
            effort.add_search(held.0.len(), 0);
            !held.0.get(&(terms.share, peer)).is_some_and(|copy| copy.has(terms.root))
        };
        let is_mirror = |peer: &DeviceRef| self.is_on_demand || *peer != share.publisher;
        let mirrors = peers.iter().copied().filter(is_mirror);
        if !is_earlier && peers.len() <= self.most {
            return (mirrors.filter(|it| self.is_running(*it)).collect(), false);
        }
        // What takes a search is asked only of the first few, as a hot item has hundreds.
        let mut ranked = self.ranked(mirrors).filter(|it| self.is_running(*it));
        let (mut some, mut lacking) = (Vec::new(), Vec::new());
        while some.len() < self.most
            && let Some(peer) = ranked.next()
        {
            if asks_held && lacks(peer) { &mut lacking } else { &mut some }.push(peer);
        }
        let names_lacking = !(is_earlier && self.only_holders) || some.is_empty();
        let room = if names_lacking { self.most - some.len() } else { 0 };
        let omits = lacking.len() > room || ranked.next().is_some();
        some.extend(lacking.into_iter().take(room));
        some.sort_unstable();
        (some, omits)
    }

    /// The nearest first, in steps from the nearest that runs.
    fn ranked(&self, peers: impl Iterator<Item = DeviceRef>) -> impl Iterator<Item = DeviceRef> {
        let distance = |peer| (self.distance)(self.table.devices[peer].key).between_sites().0;
        let peers = Vec::from_iter(peers.map(|peer| (distance(peer), peer)));
        let nearer = |least, &(distance, peer): &(u16, _)| {
            if distance < least && self.is_running(peer) { distance } else { least }
        };
        let nearest = peers.iter().fold(u16::MAX, nearer);
        // Rendezvous hashing. A stretch of neighbours would favour those that joined after a gap.
        let hasher = FixedState::with_seed(self.spread);
        let rank = |(distance, peer): (u16, DeviceRef)| {
            Reverse((distance.saturating_sub(nearest) / DISTANCE_STEP, hasher.hash_one(peer), peer))
        };
        let mut heap = BinaryHeap::from_iter(peers.into_iter().map(rank));
        from_fn(move || heap.pop().map(|Reverse((.., peer))| peer))
    }
}
