//! Peers, dispensers and the real allocator in virtual time. Peers are numbered from 0, and the
//! dispensers follow them.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_budget::{Leaf, Supply, Time, Unit};
use countdown_dispenser::Lender;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{DeviceId, Refusal, RunId};

use crate::grantor::Grantor;

/// One way between a peer and a dispenser, and between either and the leader.
pub const HOP: Duration = Duration::from_micros(600);
const TO_LEADER: Duration = Duration::from_micros(1_200);
const REPLY: Duration = Duration::from_micros(100);
/// An entry leaves this often.
const ENTRY: Duration = Duration::from_millis(1);
const ROLL_CALL: Duration = Duration::from_millis(100);

pub struct Homes {
    pub now: Time,
    pub grantor: Grantor,
    pub peers: Vec<Supply<Time>>,
    pub lenders: Vec<Lender>,
    pub runs: Vec<RunId>,
    /// These nodes take no step, and what is sent to them is lost.
    pub silent: Vec<usize>,
    pub commit: Duration,
    /// For each read that got a unit: when it came, and how long it waited.
    pub waits: Vec<(Time, Duration)>,
    pub refusals: Vec<Refusal>,
    pub batches_to_leader: u64,
    events: BTreeMap<(Time, u64), Event>,
    /// When each node is next woken.
    timers: BTreeMap<usize, Time>,
    count: u64,
    last_commit: Time,
}

pub enum Event {
    /// So many reads arrive together.
    Read(usize, Leaf, usize),
    Release(usize, Leaf),
    Replied(usize, Unit),
    /// From a node, to a dispenser or else the leader.
    Batch(usize, Option<usize>, Batch),
    /// To a node, from a dispenser or else the leader.
    Notice(usize, Option<RunId>, Notice),
    Wake(usize),
    Propose,
    Commit,
    CallRoll,
}

impl Homes {
    pub fn new(peers: u8, dispensers: u8) -> Self {
        let (mut grantor, commit) = (Grantor::new(), Duration::from_micros(4_500));
        let mut runs: Vec<_> = (0..peers).map(|index| grantor.add_peer(index)).collect();
        let supplies = runs.iter().map(|run| Supply::new(*run, commit)).collect();
        runs.extend((peers..peers + dispensers).map(|index| grantor.add_dispenser(index)));
        let lenders = runs[peers.into()..].iter().map(|run| Lender::new(*run, commit)).collect();
        let (now, silent, waits, refusals, events, timers, last_commit) = Default::default();
        let (peers, batches_to_leader, count) = (supplies, 0, 0);
        let mut homes = Self {
            now,
            grantor,
            peers,
            lenders,
            runs,
            silent,
            commit,
            waits,
            refusals,
            batches_to_leader,
            events,
            timers,
            count,
            last_commit,
        };
        (0..homes.runs.len()).for_each(|node| homes.poll(node));
        [Event::Propose, Event::CallRoll].into_iter().for_each(|it| homes.after(ENTRY, it));
        homes
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.count += 1;
        self.events.insert((self.now + delay, self.count), event);
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.happen(event);
            for (node, notice) in self.grantor.notices() {
                self.after(TO_LEADER, Event::Notice(node, None, notice));
            }
        }
        self.now = end;
    }

    /// A silent node carries on, with new connections.
    pub fn wake(&mut self, node: usize) {
        self.silent.retain(|other| *other != node);
        self.timers.remove(&node);
        match self.peers.get_mut(node) {
            Some(peer) => {
                let homes = self.runs.iter().copied().map(Some);
                homes.chain([None]).for_each(|to| peer.resynchronise(self.now, to, None));
            }
            None => self.lenders[node - self.peers.len()].resynchronise(self.now, None),
        }
        self.poll(node);
    }

    /// The wait that `share` of the reads since `from` stayed within.
    pub fn wait(&self, from: Time, share: f64) -> Duration {
        let mut waits: Vec<_> =
            self.waits.iter().filter(|it| it.0 >= from).map(|it| it.1).collect();
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * share) as usize]
    }

    fn happen(&mut self, event: Event) {
        let (now, first_lender) = (self.now, self.peers.len());
        let node = match event {
            Event::Read(node, ..) | Event::Release(node, _) | Event::Replied(node, _) => node,
            Event::Batch(_, Some(node), _) | Event::Notice(node, ..) | Event::Wake(node) => node,
            Event::Batch(from, None, batch) => return self.grantor.refill(from, &batch),
            Event::Propose => {
                self.grantor.pass_time(now);
                if self.grantor.propose() {
                    self.last_commit = self.last_commit.max(now + self.commit);
                    self.after(self.last_commit - now, Event::Commit);
                }
                return self.after(ENTRY, Event::Propose);
            }
            Event::Commit => {
                self.grantor.commit_one();
                return;
            }
            Event::CallRoll => {
                self.grantor.call_roll();
                return self.after(ROLL_CALL, Event::CallRoll);
            }
        };
        match event {
            _ if self.silent.contains(&node) => return,
            Event::Read(_, leaf, reads) => {
                for _ in 0..reads {
                    let taken = self.peers[node].take(now, leaf, || now);
                    taken.into_iter().for_each(|taken| self.answer(node, now, taken));
                }
            }
            Event::Release(_, leaf) => self.peers[node].release(now, leaf),
            Event::Replied(_, unit) => self.peers[node].spend(now, unit),
            Event::Batch(from, _, batch) => {
                let by = DeviceId([from as u8; 32]);
                self.lenders[node - first_lender].handle_batch(now, by, &batch);
            }
            Event::Notice(_, from, notice) => match self.peers.get_mut(node) {
                Some(peer) => peer.handle_notice(now, from, notice),
                None => self.lenders[node - first_lender].handle_notice(now, notice),
            },
            _ if self.timers.get(&node) == Some(&now) => drop(self.timers.remove(&node)),
            _ => return,
        }
        self.poll(node);
    }

    pub fn poll(&mut self, node: usize) {
        let (now, mut batches) = (self.now, Vec::new());
        let wake = if let Some(peer) = self.peers.get_mut(node) {
            while let Some((home, _)) = peer.poll_dial() {
                peer.resynchronise(now, Some(home), None);
            }
            batches.extend(std::iter::from_fn(|| peer.poll_batch(now)));
            while let Some((since, taken)) = self.peers[node].poll_woken() {
                self.answer(node, since, taken);
            }
            self.peers[node].poll_timeout()
        } else {
            let lender = &mut self.lenders[node - self.peers.len()];
            batches.extend(lender.poll_batch(now).map(|batch| (None, batch)));
            let (wake, from) = (lender.poll_timeout(), Some(self.runs[node]));
            for ((_, to), notice) in lender.drain_notices().collect::<Vec<_>>() {
                self.after(HOP, Event::Notice(to.0[0].into(), from, notice));
            }
            Some(wake)
        };
        for (to, batch) in batches {
            let to = to.map(|run| self.runs.iter().position(|it| *it == run).unwrap());
            self.batches_to_leader += u64::from(to.is_none());
            self.after(if to.is_some() { HOP } else { TO_LEADER }, Event::Batch(node, to, batch));
        }
        if let Some(wake) = wake.filter(|at| self.timers.get(&node).is_none_or(|set| at < set)) {
            assert!(wake > now, "node {node} would spin");
            self.timers.insert(node, wake);
            self.after(wake - now, Event::Wake(node));
        }
    }

    fn answer(&mut self, node: usize, since: Time, taken: Result<Unit, Refusal>) {
        match taken {
            Ok(unit) => {
                self.waits.push((since, self.now - since));
                self.after(REPLY, Event::Replied(node, unit));
            }
            Err(refusal) => self.refusals.push(refusal),
        }
    }
}
