//! The simulated network. Like TCP, a connection delivers in order or not at all; so frames are
//! lost with their connection, and reordered between connections.

mod merging;
mod socket;
mod tap;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_wire::Network;
use futures::channel::mpsc::UnboundedSender;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checker::Checker;
use crate::dice::Dice;
pub use merging::Meddling;
use merging::Seats;
use tap::{Overheard, Tap};

/// A machine's number on the network.
pub type HostId = usize;
/// One process of a serving peer: its host, and how many came before it there.
pub type PeerRun = (HostId, u64);
type LinkId = u64;

/// The two ends of a link.
const DIALER: usize = 0;
const ACCEPTOR: usize = 1;
const PACKET_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub struct Net(Arc<Mutex<Wires>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Grantor,
    Peer,
    Holder,
    Liar,
    /// The checker hears nothing of its connections.
    #[cfg(test)]
    Unwatched,
}

/// A fault that lasts. Each may be applied several times over, and ends with its last removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Nothing passes from the first host to the second. It is sent again afterwards, as by TCP.
    Cut(HostId, HostId),
    /// Nothing passes on one connection, and neither end is told.
    Stall(LinkId),
    /// What the host sends takes up to this many milliseconds longer.
    Delay(HostId, u64),
    /// Earlier refills, notices, news and commands are sent again among later frames, on every connection.
    Repeat,
    /// Some of the peer's replies have a wrong bit.
    Lie(HostId),
    /// The peer spoils some of the frames that it passes on as a merger.
    Meddle(HostId, Meddling),
    /// What the peer passes on as a merger takes up to this many milliseconds longer.
    Dawdle(HostId, u64),
    /// The host has no power, and so does not even refuse a connection.
    Dark(HostId),
}

struct Wires {
    now: u64,
    dice: Dice,
    checker: Arc<Mutex<Checker>>,
    latency: u64,
    /// Puts hosts at sites. See [`Net::claim_sites`].
    sites: Option<u64>,
    /// How many unread bytes of replies make a peer's flush wait.
    reply_buffer: usize,
    hosts: Vec<Host>,
    troubles: Vec<Trouble>,
    links: BTreeMap<LinkId, Link>,
    next_link: LinkId,
    /// The ends that have packets on their way to them.
    awaiting: BTreeSet<(LinkId, usize)>,
    trace: u64,
    overheard: Overheard,
    seats: Seats,
}

struct Host {
    device: DeviceId,
    kind: Kind,
    listener: Option<UnboundedSender<LinkId>>,
    /// How many of its processes have ended.
    run: u64,
    /// Those that it has sent or been sent. A long write counts as several.
    packets: u64,
}

struct Link {
    ends: [End; 2],
    tap: Tap,
}

#[derive(Default)]
struct End {
    host: HostId,
    /// Packets on their way here, each with its earliest arrival.
    coming: VecDeque<(u64, Packet)>,
    arrived: VecDeque<Bytes>,
    /// Bytes that are coming or have arrived.
    unread: usize,
    connected: bool,
    /// `UnexpectedEof` after a clean close.
    ended: Option<ErrorKind>,
    /// Its socket no longer exists.
    gone: bool,
    reader: Option<Waker>,
    /// The other end, waiting for `unread` to fall.
    flusher: Option<Waker>,
}

enum Packet {
    Open,
    Accept,
    Data(Bytes),
    Close,
    Reset,
}

impl Net {
    /// A packet takes up to `latency` milliseconds longer than one step.
    pub fn new(dice: Dice, latency: u64, checker: Arc<Mutex<Checker>>) -> Self {
        Self(Arc::new(Mutex::new(Wires {
            now: 0,
            latency,
            sites: None,
            reply_buffer: dice.pick(&[500, 4_000, 64_000]),
            dice,
            checker,
            hosts: Vec::new(),
            troubles: Vec::new(),
            links: BTreeMap::new(),
            next_link: 0,
            awaiting: BTreeSet::new(),
            trace: 0,
            overheard: Overheard::default(),
            seats: Seats::default(),
        })))
    }

    /// Has connections tell of distances, as if the hosts were at three sites. Packets take no longer
    /// for that, so every choice that follows from a distance is a wrong one.
    pub fn claim_sites(&self, seed: u64) {
        self.0.lock().sites = Some(seed);
    }

    fn distance(&self, ends: [HostId; 2]) -> Option<Duration> {
        let seed = self.0.lock().sites?;
        let place =
            |host: HostId| [0, 20, 100][xxh3_64_with_seed(&[host as u8], seed) as usize % 3];
        Some(Duration::from_millis(u64::abs_diff(place(ends[0]), place(ends[1]))))
    }

    /// Adds a machine that holds `device`'s key.
    pub fn add_host(&self, kind: Kind, device: DeviceId) -> HostId {
        let hosts = &mut self.0.lock().hosts;
        hosts.push(Host { device, kind, listener: None, run: 0, packets: 0 });
        hosts.len() - 1
    }

    #[cfg(test)]
    pub fn run_of(&self, host: HostId) -> PeerRun {
        (host, self.0.lock().hosts[host].run)
    }

    pub fn hosts(&self) -> usize {
        self.0.lock().hosts.len()
    }

    pub fn endpoint(&self, host: HostId) -> Endpoint {
        Endpoint { device: self.0.lock().hosts[host].device, address: address(host) }
    }

    /// The network as `host` sees it.
    pub fn port(&self, host: HostId) -> Arc<dyn Network> {
        Arc::new(socket::Port { net: self.clone(), host })
    }

    /// The host's packets since the last call.
    #[cfg(test)]
    pub fn take_packets(&self, host: HostId) -> u64 {
        std::mem::take(&mut self.0.lock().hosts[host].packets)
    }

    #[cfg(test)]
    pub fn set_reply_buffer(&self, bytes: usize) {
        self.0.lock().reply_buffer = bytes;
    }

    pub fn trace(&self) -> u64 {
        self.0.lock().trace
    }

    /// Some of the latest messages that honest devices have sent to grantors.
    pub fn overheard(&self) -> Vec<Vec<u8>> {
        self.0.lock().overheard.0.iter().flatten().cloned().collect()
    }

    /// Whether `host` has a merger's connection to a leader.
    pub fn is_merging(&self, host: HostId) -> bool {
        self.0.lock().links.values().any(|Link { ends, tap }| {
            let is_open = ends.iter().all(|end| !end.gone);
            is_open && ends[DIALER].host == host && tap.leg().is_some_and(|it| it.merger == DIALER)
        })
    }

    pub fn begin(&self, trouble: Trouble) {
        self.0.lock().troubles.push(trouble);
    }

    pub fn end(&self, trouble: Trouble) {
        let troubles = &mut self.0.lock().troubles;
        if let Some(at) = troubles.iter().position(|other| *other == trouble) {
            troubles.swap_remove(at);
        }
    }

    /// Some open connection, and by preference one that has packets in flight.
    pub fn pick_link(&self) -> Option<LinkId> {
        let wires = self.0.lock();
        let open = |id: &LinkId| wires.links[id].ends.iter().all(|end| !end.gone);
        let busy = wires.awaiting.iter().map(|(id, _)| *id).filter(open);
        wires
            .dice
            .pick_from(busy)
            .or_else(|| wires.dice.pick_from(wires.links.keys().copied().filter(open)))
    }

    /// Breaks a connection, losing some of what is in flight.
    pub fn reset(&self, link: LinkId) {
        let mut wires = self.0.lock();
        for end in [DIALER, ACCEPTOR] {
            wires.lose_tail(link, end);
            wires.send(link, end, Packet::Reset);
        }
    }

    /// Breaks every connection from `host` to a grantor.
    pub fn reset_links_to_grantors(&self, host: HostId) {
        let wires = self.0.lock();
        let is_one = |Link { ends: [from, to], .. }: &Link| {
            from.host == host && wires.hosts[to.host].kind == Kind::Grantor
        };
        let links = Vec::from_iter(wires.links.iter().filter(|it| is_one(it.1)).map(|it| *it.0));
        drop(wires);
        links.into_iter().for_each(|link| self.reset(link));
    }

    /// Closes the sockets of a process that has ended. With no power, nobody is told.
    pub fn unplug(&self, host: HostId, power: bool) {
        let mut wires = self.0.lock();
        let Host { listener, run, .. } = &mut wires.hosts[host];
        (*listener, *run) = (None, *run + 1);
        let ended = (host, *run - 1);
        wires.checker.lock().on_run_ended(ended);
        let sockets = |(&id, link): (&LinkId, &Link)| {
            let exists = |end: usize| end == DIALER || link.ends[end].connected;
            let end = link.ends.iter().position(|end| end.host == host && !end.gone);
            end.filter(|&end| exists(end)).map(|end| (id, end))
        };
        for (link, end) in wires.links.iter().filter_map(sockets).collect::<Vec<_>>() {
            if !power {
                wires.lose_tail(link, 1 - end);
            }
            wires.close(link, end, power);
        }
    }

    /// Delivers what is due.
    pub fn step(&self, now: u64) {
        let mut wires = self.0.lock();
        wires.now = now;
        for (link, end) in wires.awaiting.iter().copied().collect::<Vec<_>>() {
            while let Some(packet) = wires.next_due(link, end) {
                wires.arrive(link, end, packet);
            }
        }
    }
}

impl Wires {
    fn open(&mut self, from: HostId, to: HostId) -> LinkId {
        let ends = [from, to].map(|host| End { host, ..End::default() });
        let tap = Tap::between(self.hosts[from].kind, self.hosts[to].kind);
        self.next_link += 1;
        self.links.insert(self.next_link, Link { ends, tap });
        self.send(self.next_link, ACCEPTOR, Packet::Open);
        self.next_link
    }

    fn send(&mut self, id: LinkId, to: usize, packet: Packet) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let sender = link.ends[1 - to].host;
        let merges = link.tap.leg().is_some_and(|leg| leg.merger != to);
        let delay = |trouble: &Trouble| match *trouble {
            Trouble::Delay(host, most) if host == sender => most,
            Trouble::Dawdle(host, most) if host == sender && merges => {
                self.checker.lock().tally.count("mergers: packets delayed", 1);
                most
            }
            _ => 0,
        };
        let most = self.latency + self.troubles.iter().map(delay).sum::<u64>();
        let at = self.now + self.dice.below(most as usize + 1) as u64;
        if let Packet::Data(bytes) = &packet {
            link.ends[to].unread += bytes.len();
            for end in &link.ends {
                self.hosts[end.host].packets += bytes.len().div_ceil(PACKET_BYTES) as u64;
            }
            self.trace = xxh3_64_with_seed(bytes, self.trace ^ id << 32 ^ at << 1 ^ to as u64);
        }
        link.ends[to].coming.push_back((at, packet));
        self.awaiting.insert((id, to));
    }

    fn next_due(&mut self, id: LinkId, to: usize) -> Option<Packet> {
        let ends = &mut self.links.get_mut(&id)?.ends;
        let (sender, receiver) = (ends[1 - to].host, ends[to].host);
        let Some(&(at, _)) = ends[to].coming.front() else {
            self.awaiting.remove(&(id, to));
            return None;
        };
        let walls = [Trouble::Cut(sender, receiver), Trouble::Stall(id), Trouble::Dark(receiver)];
        if at > self.now || self.troubles.iter().any(|trouble| walls.contains(trouble)) {
            return None;
        }
        ends[to].coming.pop_front().map(|(_, packet)| packet)
    }

    fn arrive(&mut self, id: LinkId, at: usize, packet: Packet) {
        let Some(link) = self.links.get_mut(&id) else { return };
        let end = &mut link.ends[at];
        match packet {
            Packet::Open => {
                let Host { listener, run, .. } = &self.hosts[end.host];
                link.tap.run = (end.host, *run);
                end.connected = listener.as_ref().is_some_and(|to| to.unbounded_send(id).is_ok());
                if !end.connected {
                    self.close(id, at, true);
                }
                return;
            }
            Packet::Data(_) if end.gone => return self.send(id, 1 - at, Packet::Reset),
            // A reset can overtake the opening, and then no socket is ever made.
            Packet::Reset | Packet::Close if at == ACCEPTOR && !end.connected => {
                return self.close(id, at, false);
            }
            Packet::Reset => {
                end.ended = Some(ErrorKind::ConnectionReset);
                wake(&mut link.ends[1 - at].flusher);
            }
            _ if end.ended.is_some() => {}
            Packet::Accept => end.connected = true,
            Packet::Data(bytes) => end.arrived.push_back(bytes),
            Packet::Close => end.ended = Some(ErrorKind::UnexpectedEof),
        }
        wake(&mut link.ends[at].reader);
    }

    fn lose_tail(&mut self, id: LinkId, to: usize) {
        if let Some(link) = self.links.get_mut(&id) {
            let coming = &mut link.ends[to].coming;
            coming.truncate(self.dice.below(coming.len() + 1));
        }
    }

    fn close(&mut self, id: LinkId, at: usize, tell: bool) {
        let Some(link) = self.links.get_mut(&id).filter(|link| !link.ends[at].gone) else { return };
        link.ends[at].gone = true;
        if link.ends[1 - at].gone {
            self.links.remove(&id);
            self.awaiting.retain(|(link, _)| *link != id);
        } else if tell {
            let clean = link.ends[at].arrived.is_empty();
            self.send(id, 1 - at, if clean { Packet::Close } else { Packet::Reset });
        }
    }
}

fn address(host: HostId) -> String {
    format!("host-{host}:1")
}

fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}
