//! Budgets and the real ledger, with every message, reply and tick in a test's hands. The promises
//! are checked at each step, against what the budgets really served.

use std::collections::VecDeque;
use std::time::Duration;

use countdown_budget::{Budget, Leaf, Taken, Time, Unit};
use countdown_model::check::{Check, Checked};
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::WINDOW;
use countdown_model::query::Units;
use countdown_model::refill::{Batch, Notice};
use countdown_model::{Refusal, RunId};

use crate::grantor::Grantor;
use crate::world::MS;

pub const PEERS: usize = 3;
/// More messages than this with no read and no time in between are a livelock.
const MAX_EXCHANGES: usize = 1_000;

pub struct Cluster {
    pub now: Time,
    pub grantor: Grantor,
    /// The root, then its pooled children.
    pub leaves: Vec<Known>,
    /// Every run that is alive. The first [`PEERS`] are each peer's latest.
    pub runs: Vec<Run>,
    pub network: VecDeque<Message>,
    /// The leader commits only when the test says so.
    pub lagging: bool,
    /// Advances that were shown to a leader.
    pub claims: usize,
    /// Checks that were answered.
    pub checks: usize,
    /// Every check is declined, though the log works.
    pub declines: bool,
    has_reserves: bool,
    crashes: u64,
    machines: u8,
}

pub struct Known {
    pub leaf: Leaf,
    pub count: u64,
    /// For the root, with its children's.
    pub served: u64,
    /// The most that `served` may reach, by the receipt of its revocation.
    pub bound: Option<u64>,
    pub refusals: Vec<Refusal>,
}

pub struct Run {
    /// A waiter is the number of its leaf.
    pub budget: Budget<usize>,
    /// Units whose replies have yet to leave.
    pub taken: Vec<(usize, Unit)>,
    /// Reads that have had neither a unit nor a refusal.
    pub waiting: usize,
    pub id: RunId,
    peer: u8,
    machine: u8,
}

#[derive(Clone, Debug)]
pub enum Message {
    Up(u8, Batch),
    Down(Notice),
    Check(u8, Check),
    Checked(Checked),
}

impl Cluster {
    pub fn new(count: u64, pooled: &[u64]) -> Self {
        Self::registered_in(MS, count, pooled)
    }

    /// A cluster whose runs took `time` to register, and have yet to find the leader.
    pub fn registered_in(time: Duration, count: u64, pooled: &[u64]) -> Self {
        let mut grantor = Grantor::new();
        let runs =
            (0..PEERS as u8).map(|peer| Run::new(grantor.add_peer(peer), peer, 0, time)).collect();
        let known = |leaf, count| Known { leaf, count, served: 0, bound: None, refusals: vec![] };
        let root = grantor.grant(count);
        let children = pooled.iter().map(|&count| known(pool(&mut grantor, root, count), count));
        let leaves = [known(root, count)].into_iter().chain(children).collect();
        let network = VecDeque::new();
        Self {
            now: Time::ZERO,
            grantor,
            leaves,
            runs,
            network,
            lagging: false,
            claims: 0,
            checks: 0,
            declines: false,
            has_reserves: false,
            crashes: 0,
            machines: 0,
        }
    }

    /// Its runs ask for reserves, and so do later ones.
    pub fn with_reserves(self) -> Self {
        let runs = self.runs.into_iter().map(Run::with_reserves).collect();
        Self { runs, has_reserves: true, ..self }
    }

    pub fn read(&mut self, run: usize, leaf: usize, reads: u64) {
        for _ in 0..reads {
            self.runs[run].waiting += 1;
            let taken = self.runs[run].budget.take(self.now, self.leaves[leaf].leaf, || leaf);
            taken.into_iter().for_each(|taken| self.on_taken(run, leaf, taken));
        }
    }

    /// The replies of all reads that have a unit leave.
    pub fn reply(&mut self, run: usize) {
        for (leaf, unit) in std::mem::take(&mut self.runs[run].taken) {
            self.runs[run].budget.spend(self.now, unit);
            self.leaves[0].served += 1;
            self.leaves[leaf].served += u64::from(leaf > 0);
        }
    }

    /// All reads that have a unit fail.
    pub fn fail(&mut self, run: usize) {
        let Run { budget, taken, .. } = &mut self.runs[run];
        taken.drain(..).for_each(|(_, unit)| budget.put_back(self.now, unit));
    }

    pub fn revoke(&mut self, leaf: usize) -> u64 {
        let windows = WINDOW * if leaf == 0 { self.leaves.len() as u64 } else { 1 };
        let known = &mut self.leaves[leaf];
        let (cap, before) = (known.leaf.cap, known.served);
        let done = self.grantor.by_owner(Command::Revoke { cap });
        // The revocation itself takes back the leader's credit.
        let outstanding = self.grantor.units(cap).outstanding;
        let Done::Revoked(receipt) = done else { panic!("{done:?}") };
        let least = if self.has_reserves { outstanding.min(1) } else { outstanding };
        let possible = least..=outstanding.min(windows);
        assert!(possible.contains(&receipt.outstanding), "{outstanding} are out: {receipt:?}");
        known.bound.get_or_insert(before + receipt.outstanding);
        receipt.outstanding
    }

    /// Starts a new run of `peer`: after a crash, or elsewhere while the old one lives on.
    pub fn restart(&mut self, peer: usize, crashed: bool) {
        self.machines += u8::from(!crashed);
        let machine = if crashed { self.runs[peer].machine } else { self.machines };
        let id = self.grantor.start(peer as u8, Some(self.runs[peer].id), machine);
        let new = Run::new(id, peer as u8, machine, MS);
        let new = if self.has_reserves { new.with_reserves() } else { new };
        let old = std::mem::replace(&mut self.runs[peer], new);
        self.runs.extend((!crashed).then_some(old));
        self.crashes += u64::from(crashed);
    }

    pub fn units(&self, leaf: usize) -> Units {
        self.grantor.units(self.leaves[leaf].leaf.cap)
    }

    /// Puts all that is due on the network, and checks the promises.
    pub fn poll(&mut self) {
        self.grantor.pass_time(self.now);
        if !self.lagging {
            self.grantor.commit();
        }
        for run in 0..self.runs.len() {
            while let Some(batch) = self.runs[run].budget.poll_batch(self.now) {
                self.network.push_back(Message::Up(self.runs[run].peer, batch));
            }
            if let Some(check) = self.runs[run].budget.poll_check(self.now) {
                self.network.push_back(Message::Check(self.runs[run].peer, check));
            }
            while let Some((leaf, taken)) = self.runs[run].budget.poll_woken() {
                self.on_taken(run, leaf, taken);
            }
            let next = self.runs[run].budget.poll_timeout();
            assert!(next.is_none_or(|at| at > self.now), "a peer would spin");
        }
        self.network.extend(self.grantor.notices().map(|(_, notice)| Message::Down(notice)));
        self.check_promises();
    }

    pub fn deliver(&mut self, message: Message) {
        match message {
            Message::Up(peer, batch) => {
                self.claims += batch.claims.len();
                // Most batches are heartbeats, which leave the ledger as it is.
                if batch.confirm || !(batch.reports.is_empty() && batch.claims.is_empty()) {
                    self.grantor.reload_ledger();
                }
                self.grantor.refill(peer.into(), &batch);
            }
            Message::Check(peer, check) => {
                self.checks += 1;
                let mut answer = self.grantor.check(peer.into(), check);
                answer.stopped.take_if(|_| self.declines);
                self.network.push_back(Message::Checked(answer));
            }
            Message::Checked(answer) => {
                if let Some(run) = self.runs.iter_mut().find(|run| run.id == answer.run) {
                    run.budget.handle_checked(self.now, answer);
                }
            }
            Message::Down(notice) => {
                let run = self.runs.iter_mut().find(|run| run.id == notice.run);
                run.into_iter().for_each(|run| run.budget.handle_notice(self.now, notice.clone()));
            }
        }
        self.poll();
    }

    /// Delivers every message in order, until none is left.
    pub fn exchange(&mut self) {
        self.poll();
        for exchanges in 0.. {
            let Some(message) = self.network.pop_front() else { return };
            assert!(exchanges < MAX_EXCHANGES, "messages never end, such as {message:?}");
            self.deliver(message);
        }
    }

    /// Lets time pass with every message and every reply on time.
    pub fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.exchange();
            (0..self.runs.len()).for_each(|run| self.reply(run));
            self.exchange();
            let busy = self.runs.iter().any(|run| !run.taken.is_empty()).then_some(self.now);
            let timers = self.runs.iter().filter_map(|run| run.budget.poll_timeout());
            let next = timers.chain(busy).fold(end.min(self.grantor.next_tick), Time::min);
            self.now = next.max(self.now + Duration::from_millis(1));
        }
        self.exchange();
    }

    fn on_taken(&mut self, run: usize, leaf: usize, taken: Taken) {
        self.runs[run].waiting -= 1;
        match taken {
            Ok(unit) => self.runs[run].taken.push((leaf, unit)),
            Err(refusal) => self.leaves[leaf].refusals.push(refusal),
        }
    }

    fn check_promises(&self) {
        for known in &self.leaves {
            assert!(known.bound.is_none_or(|bound| known.served <= bound), "promise 2");
            assert!(known.served <= known.count, "promise 3");
        }
        let totals = self.grantor.ledger.totals();
        let holding: u64 = self.runs.iter().map(|run| run.budget.holding()).sum();
        assert!(holding <= totals.outstanding, "peers hold units that are in no window");
        let (served, spent) = (self.leaves[0].served, totals.served + totals.forfeited);
        assert!(served + holding <= spent + totals.outstanding, "a unit was served and is free");
        assert!(totals.served <= served, "more is booked than was served");
        let windows = WINDOW * self.leaves.len() as u64;
        let in_windows: u64 = self.runs.iter().map(|run| run.budget.in_windows()).sum();
        assert!(in_windows <= windows, "peers could spend more than the windows");
        let beyond = if self.has_reserves { self.leaves[0].count / 8 } else { 0 };
        let most = self.crashes * (windows + beyond);
        assert!(totals.forfeited <= most, "a crash has cost more than a reserve");
    }
}

impl Run {
    fn new(id: RunId, peer: u8, machine: u8, registering: Duration) -> Self {
        Self { budget: Budget::new(id, registering), taken: vec![], waiting: 0, id, peer, machine }
    }

    fn with_reserves(self) -> Self {
        Self { budget: self.budget.with_reserves(), ..self }
    }
}

fn pool(grantor: &mut Grantor, parent: Leaf, reads: u64) -> Leaf {
    let issue = Issue { to: vec!["owner".parse().unwrap()], reads, scope: None, leaves: None };
    match grantor.by_owner(Command::Delegate { parent: parent.cap, issue, pooled: true }) {
        Done::Issued(caps) => Leaf { cap: caps[0], ..parent },
        other => panic!("{other:?}"),
    }
}
