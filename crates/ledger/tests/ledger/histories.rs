//! Random commands, and model peers whose messages are lost, repeated and reordered. The promises
//! are judged by what the peers really served, not by what the ledger says.

use std::collections::BTreeMap;

use countdown_ledger::Ledger;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::WINDOW;
use countdown_model::query::CapState;
use countdown_model::refill::{Batch, Notice, Report};
use countdown_model::{CapId, RunId, Scope};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::world::*;

#[derive(Clone, Debug)]
enum Step {
    Grant {
        reads: u64,
    },
    Delegate {
        parent: Index,
        reads: u64,
        pooled: bool,
    },
    TopUp {
        cap: Index,
        reads: u64,
    },
    Renew {
        cap: Index,
    },
    Revoke {
        cap: Index,
    },
    Reappoint {
        peer: Index,
    },
    Restart {
        run: Index,
        crashed: bool,
    },
    /// Reads arrive, the run serves what it can, and it reports.
    Read {
        run: Index,
        cap: Index,
        reads: u64,
        spare: u64,
        give_back: bool,
        at_once: bool,
    },
    /// A message arrives `copies` times, of which any second one stays in the network.
    Deliver {
        message: Index,
        copies: u8,
    },
}

#[derive(Clone)]
enum Message {
    Up(&'static str, Batch),
    Down(Notice),
}

/// What the issuers and the peers know of a capability.
struct Known {
    id: CapId,
    parent: Option<usize>,
    count: u64,
    /// Under it and all derived from it.
    served: u64,
    /// The most that `served` may reach, by the receipt of its revocation.
    bound: Option<u64>,
}

#[derive(Default)]
struct Line {
    granted: u64,
    served: u64,
    returned: u64,
}

struct Run {
    peer: &'static str,
    id: RunId,
    machine: u8,
    sequence: u64,
    /// By the capability's place in [`History::caps`], which is also the line's id.
    lines: BTreeMap<usize, Line>,
}

struct History {
    world: World,
    caps: Vec<Known>,
    /// Every run that is alive, superseded or not. None heeds a verdict: each spends all it gets.
    runs: Vec<Run>,
    network: Vec<Message>,
}

proptest! {
    #[test]
    fn no_history_breaks_a_promise_or_strands_a_unit(
        steps in prop::collection::vec(step(), 1..150),
    ) {
        let mut history = History::new();
        for step in steps {
            history.take(step);
            history.check_promises();
            let stored = bytes(&history.world.ledger);
            history.world.ledger = Ledger::read_from(&stored[..]).unwrap();
            prop_assert!(bytes(&history.world.ledger) == stored);
        }
        history.heal_and_drain();
    }
}

fn step() -> impl Strategy<Value = Step> {
    let (index, flag) = (any::<Index>, any::<bool>);
    let reads = || prop_oneof![1..4u64, 1..80u64, 63..66u64];
    prop_oneof![
        1 => reads().prop_map(|reads| Step::Grant { reads }),
        4 => (index(), reads(), flag())
            .prop_map(|(parent, reads, pooled)| Step::Delegate { parent, reads, pooled }),
        2 => (index(), reads()).prop_map(|(cap, reads)| Step::TopUp { cap, reads }),
        1 => index().prop_map(|cap| Step::Renew { cap }),
        1 => index().prop_map(|cap| Step::Revoke { cap }),
        1 => index().prop_map(|peer| Step::Reappoint { peer }),
        1 => (index(), flag()).prop_map(|(run, crashed)| Step::Restart { run, crashed }),
        40 => (index(), index(), reads(), 0..64u64, prop::bool::weighted(0.2), flag()).prop_map(
            |(run, cap, reads, spare, give_back, at_once)| {
                Step::Read { run, cap, reads, spare, give_back, at_once }
            }
        ),
        40 => (index(), prop::sample::select(vec![0, 1, 1, 1, 2]))
            .prop_map(|(message, copies)| Step::Deliver { message, copies }),
    ]
}

impl Line {
    fn unspent(&self) -> u64 {
        self.granted - self.served - self.returned
    }
}

impl History {
    fn new() -> Self {
        let world = World::new();
        let runs = PEERS.map(|peer| Run::new(peer, world.runs[peer], 0)).into();
        let mut history = Self { world, caps: Vec::new(), runs, network: Vec::new() };
        history.take(Step::Grant { reads: 300 });
        history
    }

    fn take(&mut self, step: Step) {
        let caps = self.caps.len();
        match step {
            Step::Grant { reads } => {
                let issue = Issue { leaves: Some(6), ..issue(&["ann"], reads) };
                let id = self.world.issued("owner", grant(issue))[0];
                self.note(id, None, reads);
            }
            Step::Delegate { parent, reads, pooled } => {
                let (at, parent) = (parent.index(caps), parent.get(&self.caps).id);
                let command = Command::Delegate { parent, issue: issue(&["ann"], reads), pooled };
                if let Ok(Done::Issued(ids)) = self.world.ask("ann", command) {
                    self.note(ids[0], Some(at), reads);
                }
            }
            Step::TopUp { cap, reads } => {
                let known = cap.get_mut(&mut self.caps);
                if self.world.ask("owner", Command::TopUp { cap: known.id, reads }).is_ok() {
                    known.count += reads;
                }
            }
            Step::Renew { cap } => {
                let old = cap.get_mut(&mut self.caps);
                let renewed = self.world.ask("owner", Command::Renew { cap: old.id });
                if let Ok(Done::Renewed { cap, receipt }) = renewed {
                    old.bound = Some(old.served + receipt.outstanding);
                    let (parent, count) = (old.parent, self.world.show(cap).units.granted);
                    assert!(old.served + count <= old.count);
                    self.note(cap, parent, count);
                }
            }
            Step::Revoke { cap } => {
                let known = cap.get_mut(&mut self.caps);
                let worst_leak = self.world.show(known.id).worst_leak;
                let receipt = self.world.revoke(known.id);
                assert!(receipt.outstanding <= worst_leak);
                known.bound.get_or_insert(known.served + receipt.outstanding);
            }
            Step::Reappoint { peer } => {
                let (share, peer) = (name("reel"), name(PEERS[peer.index(PEERS.len())]));
                self.world
                    .ok("owner", Command::Dismiss { share: share.clone(), peer: peer.clone() });
                self.world
                    .ok("owner", Command::Appoint { share, peer, scope: Scope::everything() });
            }
            Step::Restart { run, crashed } => {
                let at = run.index(self.runs.len());
                let (peer, fresh) = (self.runs[at].peer, self.runs.len() as u8);
                let machine = if crashed { self.runs.remove(at).machine } else { fresh };
                let id = self.world.start(peer, place(machine, 0, 0)).unwrap();
                self.runs.push(Run::new(peer, id, machine));
            }
            Step::Read { run, cap, reads, spare, give_back, at_once } => {
                let run = run.index(self.runs.len());
                self.read(run, cap.index(caps), reads, spare, give_back);
                if at_once {
                    self.exchange();
                }
            }
            Step::Deliver { message, copies } if !self.network.is_empty() => {
                let message = self.network.swap_remove(message.index(self.network.len()));
                self.network.extend((copies > 1).then(|| message.clone()));
                (copies > 0).then(|| self.deliver(message));
            }
            Step::Deliver { .. } => {}
        }
        self.network.extend(self.world.out.drain(..).map(|(_, notice)| Message::Down(notice)));
    }

    fn note(&mut self, id: CapId, parent: Option<usize>, count: u64) {
        self.caps.push(Known { id, parent, count, served: 0, bound: None });
    }

    /// Sends a batch about `cap` and the run's next line, and returns how many reads were served.
    fn read(&mut self, run: usize, cap: usize, reads: u64, spare: u64, give_back: bool) -> u64 {
        let run = &mut self.runs[run];
        let line = run.lines.entry(cap).or_default();
        let served = reads.min(line.unspent());
        line.served += served;
        line.returned += if give_back { line.unspent() } else { 0 };
        let reports = run.lines.range(cap..).take(2).map(|(at, line)| {
            let need = line.granted + if *at == cap { reads - served } else { 0 };
            let totals = report(self.caps[*at].id, line.served, line.returned, need);
            Report { line: *at as u64, want: need + spare, ..totals }
        });
        run.sequence += 1;
        let (epoch, sequence, reports) =
            (self.world.leader.epoch(), run.sequence, reports.collect());
        let batch = Batch { run: run.id, epoch, sequence, reports, ..Batch::default() };
        self.network.push(Message::Up(run.peer, batch));
        let mut next = Some(cap);
        while let Some(at) = next {
            self.caps[at].served += served;
            next = self.caps[at].parent;
        }
        served
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Up(peer, batch) => self.world.apply(peer, &batch),
            Message::Down(notice) => {
                let Some(run) = self.runs.iter_mut().find(|run| run.id == notice.run) else {
                    return;
                };
                for update in notice.updates {
                    let line = run.lines.get_mut(&(update.line as usize)).expect("a known line");
                    line.granted = line.granted.max(update.granted);
                }
            }
        }
    }

    /// Delivers the newest batch, and all the notices that it causes.
    fn exchange(&mut self) {
        let batch = self.network.pop().expect("a batch");
        self.deliver(batch);
        for (_, notice) in std::mem::take(&mut self.world.out) {
            self.deliver(Message::Down(notice));
        }
    }

    fn check_promises(&self) {
        for (at, known) in self.caps.iter().enumerate() {
            let lines = self.runs.iter().filter_map(|run| run.lines.get(&at));
            assert!(lines.map(Line::unspent).sum::<u64>() <= WINDOW, "a window is overfull");
            assert!(known.bound.is_none_or(|bound| known.served <= bound), "promise 2");
            assert!(known.served <= known.count, "promise 3");
        }
    }

    /// Once every run has settled, one peer can spend all that is left of every live capability.
    fn heal_and_drain(&mut self) {
        // The first round finds lost grants and withdraws needs, and the second gives all back.
        for _ in 0..2 {
            for run in 0..self.runs.len() {
                for cap in self.runs[run].lines.keys().copied().collect::<Vec<_>>() {
                    self.read(run, cap, 0, 0, true);
                    self.exchange();
                }
            }
        }
        assert_eq!((self.world.ledger.totals().lines, self.world.leader.parked()), (0, 0));
        let run = self.runs.iter().position(|run| run.id == self.world.runs["p0"]).unwrap();
        for cap in 0..self.caps.len() {
            let mut idle_rounds = 0;
            while idle_rounds < 2 {
                idle_rounds =
                    if self.read(run, cap, 99, 0, false) > 0 { 0 } else { idle_rounds + 1 };
                self.exchange();
                self.check_promises();
            }
            assert_ne!(self.world.show(self.caps[cap].id).state, CapState::Live);
        }
        let totals = self.world.ledger.totals();
        let roots = self.caps.iter().filter(|known| known.parent.is_none());
        let served: u64 = roots.map(|known| known.served).sum();
        assert!((totals.served..=totals.served + totals.forfeited).contains(&served));
    }
}

impl Run {
    fn new(peer: &'static str, id: RunId, machine: u8) -> Self {
        Self { peer, id, machine, sequence: 0, lines: BTreeMap::new() }
    }
}
