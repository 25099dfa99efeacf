//! Random commands, and model peers whose messages are lost, repeated and reordered. Entries commit
//! late or never, deposed leaders carry on, and one peer may lie. The promises are judged by what the
//! honest peers really served, not by what the ledger says.

mod commands;
mod events;
mod teams;

use std::collections::VecDeque;
use std::iter::successors;

use countdown_allocator::Allocator;
use countdown_ledger::Ledger;
use countdown_model::limits::WINDOW;
use countdown_model::query::CapState;
use countdown_model::refill::{Advance, Batch, Epoch, LineTotals, Notice, Report};
use countdown_model::{RunId, Scope};
use proptest::prelude::*;
use proptest::sample::select;

use crate::peer::Peer;
use crate::world::*;
use commands::{Known, Pending};
use events::{Event, Lie, Order, Pace, Read, TeamOrder, event, event_with_teams};

const LIAR: &str = "liar";

#[derive(Clone)]
enum Message {
    /// For the leader of that epoch, or else for the present one.
    Up(&'static str, Option<Epoch>, Batch),
    Down(Notice),
}

struct History {
    world: World,
    deposed: Vec<Allocator>,
    caps: Vec<Known>,
    pending: VecDeque<Pending>,
    /// Every honest run that is alive, superseded or not, with its machine.
    runs: Vec<(Peer, u8)>,
    /// It never reports a unit as served, so the ledger's figure is the honest runs' alone.
    liar: Peer,
    /// Every advance that was ever sent.
    overheard: Vec<Advance>,
    network: Vec<Message>,
    /// Whether its later grants and delegations are of edit capabilities.
    edits: bool,
}

proptest! {
    #[test]
    fn no_history_breaks_a_promise_or_strands_a_unit(
        count in select(vec![300, 500, 1_000]),
        lies in any::<bool>(),
        slice in select(vec![1, 3, 2_048]),
        // About 250 are left without the busy ones.
        events in prop::collection::vec(event(), 1..266),
    ) {
        let plain = events.into_iter().filter(|it| !matches!(it, Event::Busy { .. }));
        History::new(count, lies, slice).play(plain, lies);
    }

    #[test]
    fn nor_does_one_with_reserves(
        count in select(vec![500, 2_000, 10_000]),
        lies in any::<bool>(),
        slice in select(vec![1, 3, 2_048]),
        events in prop::collection::vec(event(), 1..250),
    ) {
        History::new(count, lies, slice).play(events.into_iter(), lies);
    }

    #[test]
    fn nor_does_one_with_a_team(
        count in select(vec![300, 2_000, 10_000]),
        lies in any::<bool>(),
        slice in select(vec![1, 3, 2_048]),
        events in prop::collection::vec(event_with_teams(), 1..250),
    ) {
        let mut history = History::new(300, lies, slice);
        history.world.add_crew();
        let start = [TeamOrder::Grant { reads: count }, TeamOrder::Draw { cap: 2, member: "bob" }];
        history.play(start.map(Event::Team).into_iter().chain(events), lies);
    }

    #[test]
    fn nor_does_one_with_edit_capabilities(
        lies in any::<bool>(),
        slice in select(vec![3, 2_048]),
        events in prop::collection::vec(event_with_teams(), 1..120),
    ) {
        let mut history = History { edits: true, ..History::new(300, lies, slice) };
        history.world.add_crew();
        let start = [
            Event::Team(TeamOrder::Grant { reads: 300 }),
            Event::Command { order: Order::Grant { reads: 300 }, late: false },
        ];
        history.play(start.into_iter().chain(events), lies);
    }
}

#[test]
fn a_members_leaf_is_renewed_after_a_read_under_its_delegation() {
    let mut history = History::new(300, false, 3);
    history.world.add_crew();
    history.take(Event::Team(TeamOrder::Grant { reads: 300 }));
    let delegate = Order::Delegate { parent: 2, reads: 1, pooled: false };
    history.take(Event::Command { order: delegate, late: false });
    let child = history.caps.len() - 1;
    let read = Read { cap: child, reads: 1, spare: 0, give_back: false, loyal: false };
    assert_eq!((0..2).map(|_| history.read(1, read, Pace::Committed)).sum::<u64>(), 1);
    let renew = Order::Renew { cap: history.caps[child].parent.unwrap() };
    history.play([Event::Command { order: renew, late: false }].into_iter(), false);
}

impl History {
    fn play(mut self, events: impl Iterator<Item = Event>, lies: bool) {
        for event in events.filter(|it| lies || !matches!(it, Event::Lie { .. })) {
            self.take(event);
            self.answer_checks();
            self.check_promises();
            let stored = bytes(&self.world.ledger);
            self.world.ledger = Ledger::read_from(&stored[..]).unwrap();
            assert!(bytes(&self.world.ledger) == stored);
        }
        self.heal();
        self.drain();
    }

    /// Renews every allowance that a check could, since that lets peers serve the most.
    fn answer_checks(&mut self) {
        let ledger = &self.world.ledger;
        for (peer, _) in self.runs.iter_mut().filter(|(peer, _)| peer.recent > 0) {
            for known in &self.caps {
                let mut lines = ledger.caps()[ledger.caps().slot(known.id).unwrap()].lines().iter();
                match lines.any(|it| it.stopped && ledger.runs().serial(it.run) == peer.run) {
                    true => assert!(self.world.stops.covers(peer.run, 1), "no header named a stop"),
                    false => peer.renew(known.id),
                }
            }
        }
    }

    fn new(count: u64, lies: bool, slice: u32) -> Self {
        let mut world = World::new();
        world.set_slice(slice);
        world.add_peer(LIAR, Scope::everything());
        // Delegated capabilities are for the folder `a`, which p3 does not mirror.
        [("p2", "a"), ("p3", "b")].into_iter().for_each(|(peer, it)| world.appoint(peer, &[it]));
        let runs = PEERS.map(|name| (Peer::new(name, world.runs[name]), 0)).into();
        let liar = Peer::new(LIAR, world.runs[LIAR]);
        let (deposed, caps, pending, overheard, network) = Default::default();
        let mut history =
            Self { world, deposed, caps, pending, runs, liar, overheard, network, edits: false };
        history.announce();
        let child = Order::Delegate { parent: 0, reads: count, pooled: true };
        for order in [Order::Grant { reads: count }, child] {
            history.take(Event::Command { order, late: false });
        }
        // It begins with credit on both, and with every run enrolled.
        for (cap, reads) in [(0, 1), (1, 1), (0, 1), (1, 1), (0, 0), (1, 0)] {
            let read = Read { cap, reads, spare: 0, give_back: true, loyal: false };
            if lies {
                history.lie(read, Lie::None, Pace::Committed);
            }
            for run in 0..PEERS.len() {
                history.read(run, read, Pace::Committed);
            }
        }
        history
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Command { order, late } => {
                self.submit(order);
                if !late {
                    self.commit(usize::MAX);
                }
            }
            Event::Restart { run, crashed } => {
                self.commit(usize::MAX);
                let at = run.index(self.runs.len());
                let (name, fresh) = (self.runs[at].0.name, self.runs.len() as u8);
                let machine = if crashed { self.runs.remove(at).1 } else { fresh };
                let run = self.world.start(name, place(machine, 0, 0)).unwrap();
                self.runs.push((Peer::new(name, run), machine));
            }
            Event::Read { run, read, pace } => {
                self.read(run.index(self.runs.len()), read, pace);
            }
            Event::Busy { run, recent, depots, is_pressed } => {
                let (peer, _) = run.get_mut(&mut self.runs);
                (peer.recent, peer.depots, peer.is_pressed) = (recent, depots, is_pressed);
                peer.narrow(48 >> depots);
            }
            Event::Lie { read, lie, pace } => self.lie(read, lie, pace),
            Event::Deliver { message, copies } if !self.network.is_empty() => {
                let message = self.network.swap_remove(message.index(self.network.len()));
                self.network.extend((copies > 1).then(|| message.clone()));
                (copies > 0).then(|| self.deliver(message));
            }
            Event::Deliver { .. } => {}
            Event::Commit { entries } => self.commit(entries),
            Event::Elect { surviving, announced } => {
                // The entry that is still open may be lost even if all before it survive.
                self.commit_proposed(surviving);
                self.pending.clear();
                self.deposed.push(self.world.elect());
                if announced {
                    self.announce();
                }
            }
            Event::Team(order) => self.order_team(order),
            Event::ReleaseIdle => {
                for leader in self.deposed.iter_mut().chain([&mut self.world.leader]) {
                    leader.release_idle(&mut self.world.out);
                }
            }
        }
        self.world.check();
        self.network.extend(self.world.out.drain(..).map(|(_, notice)| Message::Down(notice)));
    }

    fn commit(&mut self, entries: usize) {
        self.world.propose();
        self.commit_proposed(entries);
    }

    fn commit_proposed(&mut self, entries: usize) {
        for _ in 0..entries.min(self.world.uncommitted.len()) {
            let serial = self.world.uncommitted[0].serial;
            self.world.commit_one();
            while let Some(pending) = self.pending.pop_front_if(|it| it.serial <= serial) {
                self.acknowledge(pending);
            }
        }
    }

    fn announce(&mut self) {
        let epoch = self.world.leader.epoch();
        for peer in self.runs.iter_mut().map(|(peer, _)| peer).chain([&mut self.liar]) {
            peer.hear(&Notice { run: peer.run, epoch, ..Notice::default() });
        }
    }

    /// Sends a batch about the capability and the run's next line. Returns how many reads were served.
    fn read(&mut self, run: usize, read: Read, pace: Pace) -> u64 {
        let at = read.cap % self.caps.len();
        let (peer, cap) = (&mut self.runs[run].0, self.caps[at].id);
        let served = peer.serve(cap, read.reads);
        if read.give_back {
            peer.give_back(cap);
        }
        let mut reports = vec![peer.report(cap, read.reads - served, read.spare)];
        let next = peer.lines.range(cap..).nth(1).map(|(next, _)| *next);
        reports.extend(next.map(|next| peer.report(next, 0, read.spare)));
        let message = Message::Up(peer.name, read.loyal.then_some(peer.epoch), peer.batch(reports));
        for at in self.lineage(at) {
            self.caps[at].served += served;
        }
        self.send(message, pace);
        served
    }

    fn lie(&mut self, read: Read, lie: Lie, pace: Pace) {
        let (liar, cap) = (&mut self.liar, self.caps[read.cap % self.caps.len()].id);
        if let Lie::Totals(granted) = lie {
            liar.lines.insert(cap, LineTotals { granted, served: 0, returned: granted });
        } else if read.give_back {
            liar.give_back(cap);
        }
        let reports = vec![liar.report(cap, read.reads, read.spare)];
        let mut batch = liar.batch(reports);
        let claims = &mut batch.claims;
        match lie {
            Lie::Withhold(claim) if !claims.is_empty() => {
                drop(claims.remove(claim.index(claims.len())))
            }
            Lie::Repeat => claims.extend(claims.clone()),
            Lie::Reverse => claims.reverse(),
            Lie::Inflate => {
                claims.iter_mut().flat_map(|claim| &mut claim.lines).for_each(|it| it.units = 64);
            }
            Lie::Renumber => {
                for mut claim in claims.clone() {
                    claim.sequence += 1_000;
                    claim.lines.iter_mut().for_each(|part| part.line += claim.sequence);
                    claims.push(claim);
                }
            }
            Lie::ClaimAll => {
                claims.extend(self.overheard.clone());
                claims.sort_by_key(|claim| claim.sequence);
            }
            Lie::None | Lie::Withhold(_) | Lie::Totals(_) => {}
        }
        self.send(Message::Up(LIAR, read.loyal.then_some(batch.epoch), batch), pace);
    }

    fn send(&mut self, message: Message, pace: Pace) {
        if pace == Pace::Sent {
            return self.network.push(message);
        }
        self.deliver(message);
        if pace == Pace::Committed {
            self.commit(usize::MAX);
        }
        for (_, notice) in std::mem::take(&mut self.world.out) {
            self.deliver(Message::Down(notice));
        }
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Up(by, to, batch) => {
                let deposed = self.deposed.iter_mut().find(|leader| Some(leader.epoch()) == to);
                let leader = deposed.unwrap_or(&mut self.world.leader);
                let is_known = batch.epoch == leader.epoch() && leader.knows(key(by), batch.run);
                let is_fresh = leader.refill(key(by), &batch, &mut self.world.out);
                leader.check().unwrap();
                if is_known && is_fresh && by != LIAR {
                    for report in &batch.reports {
                        match batch.checks {
                            true => check_reserve_booked(leader.ledger(), batch.run, report),
                            false => check_booked(leader.ledger(), by, report),
                        }
                    }
                }
            }
            Message::Down(notice) => {
                self.overheard.extend(notice.advance.clone());
                self.runs.iter_mut().for_each(|(peer, _)| peer.hear(&notice));
                self.liar.hear(&notice);
            }
        }
    }

    fn lineage(&self, at: usize) -> Vec<usize> {
        successors(Some(at), |at| self.caps[*at].parent).collect()
    }

    fn check_promises(&self) {
        let mut under = vec![(0, 0); self.caps.len()];
        for (at, known) in self.caps.iter().enumerate() {
            let unspent: u64 = self.runs.iter().map(|(peer, _)| peer.unspent(known.id)).sum();
            let spendable: u64 = self.runs.iter().map(|(peer, _)| peer.spendable(known.id)).sum();
            let mut plain = self.runs.iter().filter(|(peer, _)| peer.recent == 0);
            assert!(
                plain.all(|it| it.0.spendable(known.id) == it.0.unspent(known.id)),
                "a plain grant needs a check"
            );
            assert!(spendable <= WINDOW, "a window is overfull");
            for at in self.lineage(at) {
                under[at] = (under[at].0 + unspent, under[at].1 + spendable);
            }
        }
        for (known, (unspent, spendable)) in self.caps.iter().zip(under) {
            let committed = self.world.show(known.id).subtree_outstanding;
            assert!(spendable <= committed, "peers have units that no committed window holds");
            assert!(known.bound.is_none_or(|bound| known.served + spendable <= bound), "promise 2");
            assert!(known.served + unspent <= known.count, "promise 3");
        }
        let totals = self.world.ledger.totals();
        let charged = totals.served + totals.forfeited + totals.outstanding;
        assert!(self.served() <= charged, "units that were served have become free");
    }

    /// Once every honest run has settled and the liar is gone, no unit is out.
    fn heal(&mut self) {
        self.commit(usize::MAX);
        self.world.commit();
        self.world.ok("admin", remove(LIAR, true));
        self.announce();
        // The first round finds lost grants and withdraws needs, and the second gives all back.
        for _ in 0..2 {
            for run in 0..self.runs.len() {
                for cap in 0..self.caps.len() {
                    let read = Read { cap, reads: 0, spare: 0, give_back: true, loyal: false };
                    self.read(run, read, Pace::Committed);
                }
            }
        }
        self.check_promises();
        (0..2).for_each(|_| self.take(Event::ReleaseIdle));
        self.commit(usize::MAX);
        let totals = self.world.ledger.totals();
        assert_eq!((totals.lines, totals.outstanding, self.world.leader.parked()), (0, 0, 0));
    }

    /// One peer can spend all that is left of every live capability.
    fn drain(&mut self) {
        let run = self.runs.iter().position(|(peer, _)| peer.run == self.world.runs["p0"]).unwrap();
        for cap in 0..self.caps.len() {
            let read = Read { cap, reads: 99, spare: 0, give_back: false, loyal: false };
            let mut idle_rounds = 0;
            while idle_rounds < 2 {
                let served = self.read(run, read, Pace::Committed);
                self.answer_checks();
                idle_rounds = if served > 0 { 0 } else { idle_rounds + 1 };
                self.check_promises();
            }
            assert_ne!(self.world.show(self.caps[cap].id).state, CapState::Live);
        }
        let totals = self.world.ledger.totals();
        assert!((totals.served..=totals.served + totals.forfeited).contains(&self.served()));
    }

    fn served(&self) -> u64 {
        self.caps.iter().filter(|known| known.parent.is_none()).map(|known| known.served).sum()
    }
}

/// A leader that has taken in an honest report has all of the line's units down to that peer.
fn check_booked(ledger: &Ledger, peer: &str, report: &Report) {
    if report.totals.held() > 0 {
        let held_by = view(ledger, report.cap).held_by;
        let booked = held_by.iter().find(|held| held.device == key(peer));
        assert!(booked.is_some_and(|it| it.units >= report.totals.held()), "a claim fell short");
    }
}

/// The same for a run that makes checks, of whose reserve a view shows only the allowance.
fn check_reserve_booked(ledger: &Ledger, run: RunId, report: &Report) {
    if report.totals.held() > 0 {
        let lines = ledger.caps()[ledger.caps().slot(report.cap).unwrap()].lines().iter();
        let own = lines.filter(|it| ledger.runs().serial(it.run) == run);
        let booked: u64 = own.map(|it| it.totals.held()).sum();
        assert!(booked >= report.totals.held(), "a claim fell short");
    }
}
