//! Budgets and the real ledger, joined by links with a fixed delay, on a made-up clock.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_allocator::Allocator;
use countdown_budget::{Budget, Leaf, Taken, Time};
use countdown_model::check::Checked;
use countdown_model::command::{Command, Done};
use countdown_model::query::Units;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{Refusal, RunId};

use crate::grantor::Grantor;

pub const MS: Duration = Duration::from_millis(1);
/// The leader has ended a silent run's enrolment after this long.
pub const IDLE: Duration = Duration::from_secs(2);
/// An idle line has reported after the first of these, and given back its units after the second.
pub const PAUSED: Duration = Duration::from_millis(1_270);
pub const QUIET: Duration = Duration::from_millis(10_270);
const TICK: Duration = Duration::from_micros(250);

pub struct World {
    pub now: Time,
    pub leaf: Leaf,
    pub peers: Vec<Peer>,
    /// How long each read waited, or why it was refused.
    pub results: Vec<Result<Duration, Refusal>>,
    /// How long an entry takes to commit, or `None` while the leader has no majority.
    pub commit_time: Option<Duration>,
    pub one_way: Duration,
    grantor: Grantor,
    /// When each uncommitted entry went into the log.
    commits: VecDeque<Time>,
    next_offer: Time,
    /// When a read last began or ended.
    last_read: Time,
}

pub struct Peer {
    pub budget: Budget<Time>,
    /// Loses every batch that it sends.
    pub mute: bool,
    /// Loses every notice that is sent to it.
    pub deaf: bool,
    pub checks_to_lose: u64,
    /// Its checks go to a grantor that reaches no majority.
    pub is_declined: bool,
    /// Every notice that was sent to it.
    pub history: Vec<Notice>,
    up: VecDeque<(Time, Batch)>,
    down: VecDeque<(Time, Notice)>,
    answers: VecDeque<(Time, Checked)>,
}

impl World {
    /// One capability of `count` reads, whose share `peers` peers serve. They have found the leader.
    pub fn new(peers: u8, count: u64, round_trip: Duration) -> Self {
        Self::of(peers, count, round_trip, |run| Budget::new(run, round_trip))
    }

    /// The same, with peers that make checks. One takes two round trips.
    pub fn with_reserves(peers: u8, count: u64, round_trip: Duration) -> Self {
        Self::of(peers, count, round_trip, |run| Budget::new(run, round_trip).with_reserves())
    }

    fn of(
        peers: u8,
        count: u64,
        round_trip: Duration,
        budget: impl Fn(RunId) -> Budget<Time>,
    ) -> Self {
        let mut grantor = Grantor::new();
        let peers = (0..peers).map(|index| Peer::new(budget(grantor.add_peer(index)))).collect();
        let leaf = grantor.grant(count);
        let (now, one_way, commit_time) = (Time::ZERO, round_trip / 2, Some(Duration::ZERO));
        let (results, commits, next_offer, last_read) = Default::default();
        let mut world = Self {
            now,
            leaf,
            peers,
            results,
            commit_time,
            grantor,
            one_way,
            commits,
            next_offer,
            last_read,
        };
        world.pass(3 * round_trip);
        world
    }

    pub fn by_owner(&mut self, command: Command) -> Done {
        let done = self.grantor.by_owner(command);
        self.commits.clear();
        self.post();
        done
    }

    /// Returns the command that takes the top-up back.
    pub fn top_up_by_another_owner(&mut self, reads: u64) -> Command {
        self.grantor.top_up_by_another_owner(self.leaf.cap, reads)
    }

    /// A new leader takes over. Its peers have yet to notice.
    pub fn elect(&mut self) {
        self.commits.clear();
        self.grantor.elect();
    }

    /// The peer's link has a new connection, and what was on the old one is lost.
    pub fn reconnect(&mut self, peer: usize) {
        let Peer { budget, up, down, .. } = &mut self.peers[peer];
        up.clear();
        down.clear();
        budget.resynchronise(self.now, None);
    }

    /// The device's next start sends the last batches of its closed run.
    pub fn send_last_batches(&mut self, peer: usize) {
        let Peer { budget, up, mute, .. } = &mut self.peers[peer];
        up.extend(budget.last_batches(self.now).into_iter().map(|batch| (self.now, batch)));
        *mute = true;
    }

    pub fn read(&mut self, peer: usize) {
        let now = self.now;
        self.last_read = now;
        if let Some(taken) = self.peers[peer].budget.take(now, self.leaf, || now) {
            self.finish(peer, now, taken);
        }
    }

    /// The leaf counts as one that hops, for the next second or two.
    pub fn hop(&mut self) {
        self.grantor.hop(self.leaf);
    }

    /// From now on the reads are made under a new capability.
    pub fn another_leaf(&mut self, count: u64) {
        self.leaf = self.grantor.grant(count);
    }

    /// From now on the reads are the fetches of `peer`.
    pub fn become_mirror(&mut self, peer: u8) {
        self.leaf = self.grantor.grant_fetches(peer);
    }

    /// Like [`Self::become_mirror`], for a peer that only fetches.
    pub fn become_new_mirror(&mut self, peer: u8) {
        self.grantor.add_peer(peer);
        self.become_mirror(peer);
    }

    /// Delegates `reads` as a grantor does, with 20 ms and a call of `meanwhile` between tries.
    pub fn delegate(&mut self, reads: u64, meanwhile: impl Fn(&mut Self)) -> Result<Done, Refusal> {
        let request = self.grantor.delegation(self.leaf.cap, reads);
        loop {
            match self.grantor.send(request.clone()) {
                Err(refusal) if refusal == countdown_ledger::unfinished() => meanwhile(self),
                result => return result,
            }
            self.pass(20 * MS);
        }
    }

    /// The reader leaves every peer.
    pub fn leave(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.budget.release(self.now, self.leaf));
    }

    /// Has `peer` granted `units`, after which nothing reaches it or comes from it.
    pub fn pin(&mut self, peer: usize, units: u64) {
        self.peers[peer].deaf = true;
        (0..units).for_each(|_| self.read(peer));
        self.pass(5 * MS);
        self.peers[peer].mute = true;
    }

    /// Reads on `peer` at an even `rate` a second.
    pub fn stream(&mut self, peer: usize, rate: u32, reads: usize) {
        for _ in 0..reads {
            self.read(peer);
            self.pass(Duration::from_secs(1) / rate);
        }
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            (0..self.peers.len()).for_each(|peer| self.step(peer));
            self.now = (self.now + TICK).min(end);
        }
        let may_have_credit = self.now < self.last_read + QUIET || !self.commits.is_empty();
        assert!(may_have_credit || self.credit() == 0, "an idle leaf has credit");
    }

    pub fn served(&self) -> usize {
        self.results.iter().filter(|result| result.is_ok()).count()
    }

    /// The present leader's credit counts as free here. [`Self::pass`] checks that it ends.
    pub fn units(&self) -> Units {
        let (units, credit) = (self.grantor.units(self.leaf.cap), self.credit());
        Units { free: units.free + credit, outstanding: units.outstanding - credit, ..units }
    }

    /// The outstanding units, less the leader's credit.
    pub fn credit(&self) -> u64 {
        let ledger = &self.grantor.ledger;
        ledger.own_credit(ledger.caps().slot(self.leaf.cap).unwrap()).unwrap_or(0)
    }

    pub fn on_peers(&self) -> u64 {
        self.grantor.on_lines(self.leaf.cap)
    }

    fn step(&mut self, index: usize) {
        let now = self.now;
        let peer = &mut self.peers[index];
        while let Some((_, notice)) = peer.down.pop_front_if(|(at, _)| *at <= now) {
            peer.budget.handle_notice(now, notice);
        }
        while let Some((_, answer)) = peer.answers.pop_front_if(|(at, _)| *at <= now) {
            peer.budget.handle_checked(now, answer);
        }
        while peer.budget.poll_timeout().is_some_and(|at| at <= now) {
            if let Some(check) = peer.budget.poll_check(now) {
                let mut answer = self.grantor.check(index, check);
                answer.stopped.take_if(|_| peer.is_declined);
                match peer.checks_to_lose.checked_sub(1) {
                    Some(rest) => peer.checks_to_lose = rest,
                    None => peer.answers.push_back((now + 4 * self.one_way, answer)),
                }
            }
            let batch = peer.budget.poll_batch(now).filter(|_| !peer.mute);
            peer.up.extend(batch.map(|batch| (now + self.one_way, batch)));
        }
        while let Some((_, batch)) = peer.up.pop_front_if(|(at, _)| *at <= now) {
            self.grantor.refill(index, &batch);
        }
        self.lead();
        self.post();
        while let Some((since, taken)) = self.peers[index].budget.poll_woken() {
            self.finish(index, since, taken);
        }
    }

    fn lead(&mut self) {
        self.grantor.pass_time(self.now);
        if self.now >= self.next_offer {
            self.next_offer = self.now + Allocator::LEFTOVERS;
            self.grantor.offer_leftovers();
        }
        while self.grantor.propose() {
            self.commits.push_back(self.now);
        }
        let due = |since: &mut Time| self.commit_time.is_some_and(|time| *since + time <= self.now);
        while self.commits.pop_front_if(due).is_some() {
            self.grantor.commit_one();
        }
    }

    fn finish(&mut self, peer: usize, since: Time, taken: Taken) {
        self.last_read = self.now;
        let spent = taken.map(|unit| self.peers[peer].budget.spend(self.now, unit));
        self.results.push(spent.map(|()| self.now - since));
    }

    fn post(&mut self) {
        for (index, notice) in self.grantor.notices() {
            let peer = &mut self.peers[index];
            peer.history.push(notice.clone());
            if !peer.deaf {
                peer.down.push_back((self.now + self.one_way, notice));
            }
        }
    }
}

impl Peer {
    fn new(budget: Budget<Time>) -> Self {
        Self {
            budget,
            mute: false,
            deaf: false,
            checks_to_lose: 0,
            is_declined: false,
            history: Vec::new(),
            up: VecDeque::new(),
            down: VecDeque::new(),
            answers: VecDeque::new(),
        }
    }
}
