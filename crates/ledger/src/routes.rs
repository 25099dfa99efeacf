//! Answers a query for routes: which few peers a capability should read from.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use countdown_catalogue::devices::Device;
use countdown_catalogue::mirrors::{Item, Kind, Mirrors, Peers};
use countdown_catalogue::on_demand::Appointed;
use countdown_catalogue::pages::{ANSWER_BYTES, encoded_size};
use countdown_catalogue::shares::Share;
use countdown_counts::Cap;
use countdown_model::fetching::ANY_LIVE;
use countdown_model::following::Named;
use countdown_model::group::Endpoint;
use countdown_model::query::{Mirror, Role, Routes};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, Effort, Frames, Name, Refusal, Scope, SharePath};
use countdown_tables::{DeviceRef, Paged, Slot};
use foldhash::quality::FixedState;

use crate::state::Ledger;

/// Most peers named for one folder, file or frame range.
const PEERS_PER_ITEM: usize = 32;
/// Most on-demand mirrors named for one of those. A reader needs one, a second, and some choice.
const ON_DEMAND_PER_ITEM: usize = 6;
/// No more peers are named for what lies below the path once an answer has this many.
const PEERS_PER_ANSWER: usize = 512;
/// Most items below the path that one answer looks at.
const ITEMS_PER_ANSWER: usize = 4_096;
/// Most steps for each part of one answer, during which other queries wait.
const STEPS_PER_SEARCH: usize = 1 << 22;

/// All that one capability's routes depend on. It takes little to copy and shares no page that
/// refills change, so the ledger can move on while the routes are worked out.
pub struct RouteTable {
    cap: CapId,
    /// Picks the on-demand mirrors that are named.
    on_demand_spread: u64,
    on_demand: Appointed,
    on_demand_index: Mirrors,
    copies_index: Mirrors,
    terms: Terms,
    published_unix_ms: u64,
    named: Option<Named>,
    share: Share,
    devices: Paged<Device>,
    relays: Vec<Endpoint>,
}

/// A path or else a frame range, and the peers that are appointed to it, in order.
type Holders = (Result<SharePath, Frames>, Peers);

/// Clips appointments to one capability's scope.
///
/// A job names a few shots and a mirror holds hundreds, so comparing the two lists for each mirror
/// would be most of an answer's work. The index already says who holds the few items that matter.
struct ScopeClipper<'a> {
    allowed: &'a Scope,
    /// Every item that may meet `allowed`, unless there are more than the bits of a key below.
    items: Option<Vec<Holders>>,
    /// By which of the items a peer holds.
    clipped: BTreeMap<u128, Option<Scope>>,
    effort: Effort,
}

impl Ledger {
    /// The table of a capability that `by` holds, or that it may fetch for.
    pub fn route_table(&self, by: DeviceId, cap: CapId) -> Result<RouteTable, Refusal> {
        let (by, slot) = (self.member(by)?, self.caps.slot(cap)?);
        let Cap { holder, share, for_mirror, .. } = self.caps[slot];
        if holder != by && !self.may_fetch(share, by) {
            return Err(Refusal::NotYours);
        }
        // All mirrors are told of the same few, through which the publisher's files then pass.
        let on_demand_spread = if holder == by { u64::from_be_bytes(cap.0) } else { share.into() };
        // A full copy is made from full copies.
        let on_demand =
            if for_mirror { Appointed::default() } else { self.format5.on_demand.of(share) };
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
            on_demand,
            on_demand_index,
            copies_index,
            terms,
            published_unix_ms,
            named,
            share,
            devices: self.devices.records(),
            relays: self.relays(),
        })
    }

    pub fn terms(&self, slot: Slot) -> Terms {
        let cap = &self.caps[slot];
        Terms {
            holder: self.devices[cap.holder].key,
            share: cap.share,
            root: cap.root,
            scope: self.scopes[cap.scope].clone(),
            for_mirror: cap.for_mirror,
        }
    }
}

impl RouteTable {
    /// Some of the peers that are appointed to `path` and not running. It looks at every
    /// appointment, which is why [`Self::routes`] leaves them out.
    pub fn stopped_peers(&self, path: &SharePath) -> Vec<Name> {
        let (visible, effort) = (self.terms.scope.reveals(path), Effort::new(STEPS_PER_SEARCH));
        let appointed =
            self.share.appointments.iter().take_while(|_| visible && !effort.is_spent());
        let stopped = appointed.filter_map(|(peer, scope)| {
            let peer = &self.devices[*peer];
            (peer.address.is_none() && !peer.removed && scope.reveals_counting(path, &effort))
                .then_some(peer)
        });
        stopped.take(PEERS_PER_ITEM).map(|peer| peer.name.clone()).collect()
    }

    /// The running peers at, above and below `path`.
    pub fn routes(self, path: &SharePath, brief: bool) -> Routes {
        let on_demand = Pool {
            appointments: &self.on_demand.appointments,
            index: &self.on_demand_index,
            devices: &self.devices,
            spread: self.on_demand_spread,
            is_on_demand: true,
        };
        let copies = Pool {
            appointments: &self.share.appointments,
            index: &self.copies_index,
            devices: &self.devices,
            spread: u64::from_be_bytes(self.cap.0),
            is_on_demand: false,
        };
        let (mut mirrors, mut omits_copies) = (Vec::new(), false);
        let complete = if self.terms.root == ANY_LIVE {
            mirrors.extend(self.publisher());
            true
        } else {
            let named_all = self.name(&on_demand, path, &mut mirrors);
            omits_copies = brief && mirrors.iter().any(|it| it.scope == self.terms.scope);
            omits_copies || (self.name(&copies, path, &mut mirrors) && named_all)
        };
        let Self { terms, published_unix_ms, named, .. } = self;
        Routes { terms, published_unix_ms, named, mirrors, complete, omits_copies }
    }

    /// What one mirror fetches for another comes only from here. The publisher never fetches, so no
    /// two mirrors can wait for each other.
    fn publisher(&self) -> Option<Mirror> {
        self.share.appointments.get(&self.share.publisher)?;
        let (device, scope) = (&self.devices[self.share.publisher], self.terms.scope.clone());
        let endpoint = device.endpoint(&self.relays)?;
        Some(Mirror { name: device.name.clone(), endpoint, scope, role: Role::Publisher })
    }

    /// Adds some of `pool` for each item at, above and below `path`. Says whether no item was left out.
    fn name(&self, pool: &Pool, path: &SharePath, mirrors: &mut Vec<Mirror>) -> bool {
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
        let mut clipper = ScopeClipper::new(scope, all_near.then_some(near));
        let (must_name, mut seen) = (covering.len(), BTreeSet::new());
        let mut bytes: usize = mirrors.iter().map(encoded_size).sum();
        let items = covering.into_iter().chain(visible(path, &searching));
        for (index, ((at, _), peers)) in items.enumerate() {
            let enough = seen.len() >= PEERS_PER_ANSWER || index >= must_name + ITEMS_PER_ANSWER;
            if index >= must_name && (enough || searching.is_spent()) {
                return false;
            }
            if !SharePath::canonical(at).is_ok_and(|at| scope.reveals_counting(&at, &searching)) {
                continue;
            }
            searching.add(peers.len(), 0);
            for peer in pool.some_of(peers).filter(|peer| seen.insert(*peer)) {
                let device = &self.devices[peer];
                let scope = clipper.clip(peer, || &pool.appointments[&peer]);
                let (Some(scope), Some(endpoint)) = (scope, device.endpoint(&self.relays)) else {
                    continue;
                };
                let role = match peer == self.share.publisher {
                    true => Role::Publisher,
                    false if pool.is_on_demand => Role::OnDemand,
                    false => Role::Copy,
                };
                let mirror = Mirror { name: device.name.clone(), endpoint, scope, role };
                bytes += encoded_size(&mirror);
                if bytes > ANSWER_BYTES {
                    return false;
                }
                mirrors.push(mirror);
            }
        }
        !searching.is_spent()
    }
}

/// A share's peers of one kind.
struct Pool<'a> {
    appointments: &'a imbl::OrdMap<DeviceRef, Scope>,
    /// It also has peers that are stopped, or no longer appointed.
    index: &'a Mirrors,
    devices: &'a Paged<Device>,
    spread: u64,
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
        self.devices[peer].address.is_some() && self.appointments.contains_key(&peer)
    }

    /// Some of the running `peers`, picked by `spread`, so that capabilities favour different ones.
    fn some_of(&self, peers: &Peers) -> impl Iterator<Item = DeviceRef> + use<> {
        let most = if self.is_on_demand { ON_DEMAND_PER_ITEM } else { PEERS_PER_ITEM };
        // Rendezvous hashing. A stretch of neighbours would favour those that joined after a gap.
        let order = |peer: &DeviceRef| FixedState::with_seed(self.spread).hash_one(peer);
        let running = peers.iter().filter(|peer| self.is_running(**peer));
        let mut some = Vec::from_iter(running.map(|peer| (order(peer), *peer)));
        if some.len() > most {
            some.select_nth_unstable(most);
            some.truncate(most);
        }
        some.into_iter().map(|(_, peer)| peer)
    }
}

impl<'a> ScopeClipper<'a> {
    fn new(allowed: &'a Scope, items: Option<Vec<(&'a Item, &'a Peers)>>) -> Self {
        let holders = |((at, range), peers): (&Item, &Peers)| {
            let item = match range {
                Some(range) => Err(range.clone()),
                None => Ok(SharePath::canonical(at).ok()?),
            };
            Some((item, peers.clone()))
        };
        let items =
            items.map(|all| BTreeMap::from_iter(all).into_iter().filter_map(holders).collect());
        Self { allowed, items, clipped: BTreeMap::new(), effort: Effort::new(STEPS_PER_SEARCH) }
    }

    fn clip(&mut self, peer: DeviceRef, appointed: impl FnOnce() -> &'a Scope) -> Option<Scope> {
        let Self { allowed, items, clipped, effort } = self;
        if allowed.paths().first().is_some_and(SharePath::is_root) {
            return Some(appointed().clone());
        }
        let Some(items) = items else { return clip(appointed(), allowed, effort) };
        let holds = |(bit, (_, peers)): (usize, &Holders)| {
            u128::from(peers.binary_search(&peer).is_ok()) << bit
        };
        let key: u128 = items.iter().enumerate().map(holds).sum();
        let narrowed = || {
            let (mut paths, mut frames) = (Vec::new(), Vec::new());
            for (_, (item, _)) in items.iter().enumerate().filter(|(bit, _)| key >> bit & 1 == 1) {
                match item {
                    Ok(path) => paths.push(path.clone()),
                    Err(range) => frames.push(range.clone()),
                }
            }
            clip(&Scope::new(paths, frames).ok()?, allowed, effort)
        };
        clipped.entry(key).or_insert_with(narrowed).clone()
    }
}

/// What both scopes cover, if anything. Once `effort` is spent it is all that is allowed, and the
/// client learns the rest by asking.
fn clip(appointed: &Scope, allowed: &Scope, effort: &Effort) -> Option<Scope> {
    let common = match appointed.includes_within(allowed, effort) {
        Ok(false) => appointed.common_within(allowed, effort).ok(),
        _ => None,
    };
    let Some((paths, frames)) = common else { return Some(allowed.clone()) };
    if paths.is_empty() && frames.is_empty() {
        return None;
    }
    // If the common part takes too many items to spell, the client learns the rest by asking.
    Some(Scope::new(paths, frames).unwrap_or_else(|_| allowed.clone()))
}
