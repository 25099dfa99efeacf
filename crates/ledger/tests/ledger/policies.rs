//! A leader whose policy logs whatever it likes.

use countdown_ledger::{Ledger, Request, Steps};
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::LineTotals;
use countdown_model::{CapId, Scope};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde::Serialize;

use crate::world::*;

/// The slots of a leaf and a run, and a line's id.
type Line = (u32, u32, u64);

const LINE: Line = (0, 0, 1);

/// The stored form of a step. The ledger keeps its own type private.
#[derive(Clone, Debug, Serialize)]
enum Step {
    Command(Box<Request>),
    Batch { run: u32, sequence: u64 },
    Settle { line: Line, served: u64, returned: u64 },
    Grant { line: Line, reported: LineTotals, from_credit: u8, from_count: u8 },
    Claim { line: Line, before: LineTotals, units: u8 },
    AddCredit { leaf: u32, units: u8 },
    ReturnCredit { leaf: u32 },
    Enrol { run: u32, share: u32 },
    Unenrol { run: u32 },
    _Refused,
    Slice,
    _SealKeys,
    Reserve { line: Line, reported: LineTotals, units: u16, allowance: u8 },
    Narrow { line: Line, granted: u64, allowance: u8 },
}

#[derive(Clone, Debug)]
enum Event {
    Log(Step),
    /// One of [`Replica::commands`], for that capability and peer.
    Command([Index; 3]),
    Elect,
}

struct Replica {
    ledger: Ledger,
    position: u64,
    serial: u64,
}

proptest! {
    #[test]
    fn no_step_breaks_an_invariant_or_strands_a_unit(
        count in select(vec![3, 70, 1_000, 100_000]),
        slice in select(vec![1, 2_048]),
        events in prop::collection::vec(event(), 1..200),
    ) {
        let mut world = World::new();
        world.set_slice(slice);
        world.ok("owner", co_owner(true));
        let root = world.grant("ann", count + 1);
        world.ok("bob", Command::TopUp { cap: root, reads: count - 1 });
        let [reserved, pooled] = [false, true].map(|pooled| world.delegate(root, "ann", count, pooled));
        let caps = [root, reserved, pooled, world.delegate(pooled, "ann", count, true)];
        let mut replica = Replica::of(world);
        for event in events {
            match event {
                Event::Log(step) => replica.log(step),
                Event::Elect => replica.elect(),
                Event::Command([command, cap, peer]) => {
                    let commands = replica.commands(*cap.get(&caps), peer.get::<&str>(&PEERS));
                    let (by, command) = command.get(&commands).clone();
                    replica.log(Step::Command(Box::new(replica.request(by, command))));
                }
            }
            replica.ledger = Ledger::read_from(&bytes(&replica.ledger)[..]).unwrap();
        }
        replica.elect();
        for peer in PEERS {
            replica.position += 1;
            let done = replica.ledger.command(&replica.request("admin", remove(peer, true)));
            assert!(matches!(done, Ok(Done::Removed { .. })), "{done:?}");
        }
        replica.ledger.check().unwrap();
        let totals = replica.ledger.totals();
        prop_assert_eq!((totals.outstanding, totals.lines, totals.runs), (0, 0, 0));
    }
}

#[test]
fn a_step_that_asks_for_too_much_is_clamped_to_the_window_and_the_count() {
    for (count, window) in [(1_000, 64), (9, 9)] {
        let mut world = World::new();
        let cap = world.grant("ann", count);
        let mut replica = Replica::of(world);
        replica.log(Step::AddCredit { leaf: 0, units: 5 });
        let (line, reported) = ((0, 0, 1), LineTotals::default());
        replica.log(Step::Grant { line, reported, from_credit: 255, from_count: 255 });
        let view = view(&replica.ledger, cap);
        assert_eq!((view.units.outstanding, view.held_by[0].units), (window, window));
    }
}

#[test]
fn a_second_grant_only_fills_the_window() {
    let (mut replica, cap) = Replica::with_leaf();
    (0..2).for_each(|_| replica.log(grant_step(0, 40)));
    assert_eq!((replica.units(cap), replica.ledger.totals().refills), ([936, 64, 0], 2));
}

#[test]
fn totals_that_go_back_or_pass_the_grant_settle_nothing() {
    for (served, returned) in [(1, 4), (4, 1), (6, 5)] {
        let (mut replica, cap) = Replica::with_leaf();
        replica.log(grant_step(0, 10));
        replica.log(Step::Settle { line: LINE, served: 2, returned: 2 });
        replica.log(Step::Settle { line: LINE, served, returned });
        assert_eq!(replica.units(cap), [992, 6, 2]);
    }
}

#[test]
fn a_leader_can_neither_grant_add_to_nor_return_an_earlier_leaders_credit() {
    let (mut replica, cap) = Replica::with_orphaned_credit();
    replica.log(Step::AddCredit { leaf: 0, units: 5 });
    replica.log(Step::ReturnCredit { leaf: 0 });
    replica.log(grant_step(5, 0));
    replica.log(Step::Unenrol { run: 0 });
    assert_eq!((replica.units(cap), replica.ledger.totals().lines), ([980, 20, 0], 0));
}

#[test]
fn a_claim_must_continue_its_line_and_come_from_a_run_that_owes_one() {
    let claim = |run, granted| {
        let before = LineTotals { granted, ..LineTotals::default() };
        Step::Claim { line: (0, run, 1), before, units: 3 }
    };
    let cases = [
        (vec![claim(1, 0)], 0),
        (vec![claim(0, 1)], 0),
        (vec![claim(0, 0), claim(0, 0)], 3),
        (vec![claim(0, 0), claim(0, 3)], 6),
    ];
    for (claims, booked) in cases {
        let (mut replica, cap) = Replica::with_orphaned_credit();
        claims.into_iter().for_each(|claim| replica.log(claim));
        replica.log(Step::Batch { run: 0, sequence: 1 });
        assert_eq!(replica.units(cap), [1_000 - booked, booked, 0]);
    }

    let (mut replica, _) = Replica::with_leaf();
    replica.log(Step::AddCredit { leaf: 0, units: 20 });
    replica.log(Step::Enrol { run: 0, share: 0 });
    replica.log(claim(0, 0));
    assert_eq!(replica.ledger.totals().lines, 0, "the present leader's credit was claimed");
}

#[test]
fn a_leader_keeps_its_credit_when_its_last_enrolment_ends() {
    let (mut replica, cap) = Replica::with_leaf();
    replica.log(Step::AddCredit { leaf: 0, units: 20 });
    replica.log(Step::Enrol { run: 0, share: 0 });
    replica.log(Step::Unenrol { run: 0 });
    assert_eq!(replica.units(cap), [980, 20, 0]);
    replica.elect();
    assert_eq!(replica.units(cap), [1_000, 0, 0]);
}

#[test]
fn steps_that_name_nothing_do_nothing() {
    let (mut replica, cap) = Replica::with_leaf();
    replica.log(Step::Batch { run: 9, sequence: 1 });
    replica.log(Step::Enrol { run: 9, share: 0 });
    replica.log(Step::Enrol { run: 0, share: 1 });
    replica.log(Step::Unenrol { run: 9 });
    replica.log(Step::AddCredit { leaf: 9, units: 1 });
    replica.log(Step::AddCredit { leaf: 0, units: 0 });
    replica.log(grant_step(0, 0));
    assert_eq!((replica.units(cap), replica.ledger.totals().refills), ([1_000, 0, 0], 0));
}

#[test]
fn no_step_draws_on_a_revoked_leaf_that_the_sweep_has_yet_to_reach() {
    let mut world = World::new();
    world.set_slice(1);
    let root = world.grant("ann", 1_000);
    (0..4).for_each(|_| _ = world.delegate(root, "ann", 10, false));
    let mut replica = Replica::of(world);
    replica.log(Step::Command(Box::new(replica.request("owner", Command::Revoke { cap: root }))));
    assert_eq!(replica.ledger.sweeps(), 1);
    replica.log(grant_step(0, 5));
    replica.log(Step::AddCredit { leaf: 0, units: 5 });
    assert_eq!(replica.ledger.totals().outstanding, 0);
}

#[test]
fn a_reserve_is_clamped_and_never_lowers_a_lines_part() {
    let (mut replica, cap) = Replica::with_leaf();
    let mut reserve = |line, units, allowance| {
        replica.log(Step::Reserve { line, reported: LineTotals::default(), units, allowance });
        (replica.units(cap)[1], view(&replica.ledger, cap).subtree_outstanding)
    };
    assert_eq!(reserve(LINE, 50, 0), (0, 0));
    assert_eq!(reserve(LINE, 50, 40), (50, 40));
    assert_eq!(reserve(LINE, 0, 50), (50, 40));
    assert_eq!(reserve(LINE, u16::MAX, 1), (950 / 8, 40));
    assert_eq!(reserve((0, 1, 1), 30, 255), (950 / 8 + 30, 64));
    assert_eq!(reserve((0, 2, 1), 30, 1), (950 / 8 + 30, 64));
}

#[test]
fn a_part_is_lowered_only_if_its_peer_knows_the_latest_grant_and_it_has_a_reserve() {
    let (mut replica, cap) = Replica::with_leaf();
    let (plain, reported) = ((0, 1, 1), LineTotals::default());
    replica.log(Step::Reserve { line: LINE, reported, units: 100, allowance: 40 });
    replica.log(Step::Reserve { line: plain, reported, units: 20, allowance: 20 });
    let mut narrow = |line, granted, allowance| {
        replica.log(Step::Narrow { line, granted, allowance });
        (replica.units(cap)[1], view(&replica.ledger, cap).subtree_outstanding)
    };
    for (line, granted, allowance) in
        [(LINE, 99, 10), (LINE, 100, 0), (LINE, 100, 44), (plain, 20, 5)]
    {
        assert_eq!(narrow(line, granted, allowance), (120, 60));
    }
    assert_eq!(narrow(LINE, 100, 10), (120, 30));
}

fn co_owner(is_added: bool) -> Command {
    let (add, remove) = [name("bob")].into_iter().partition(|_| is_added);
    Command::ChangeOwners { share: name("reel"), add, remove }
}

fn grant_step(from_credit: u8, from_count: u8) -> Step {
    Step::Grant { line: LINE, reported: LineTotals::default(), from_credit, from_count }
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        30 => step().prop_map(Event::Log),
        2 => any::<[Index; 3]>().prop_map(Event::Command),
        2 => Just(Event::Elect),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let slot = || prop_oneof![12 => 0..4u32, 2 => 4..8u32, 1 => Just(u32::MAX)];
    let line = || (slot(), slot(), 0..2u64);
    let units = || select(vec![0, 1, 2, 3, 63, 64, 65, 255]);
    let huge = || select(vec![1 << 62, (1 << 62) + 1, u64::MAX]);
    let total = || prop_oneof![8 => 0..4u64, 2 => 0..70u64, 1 => huge()];
    let totals =
        || {
            let any = [total(), total(), total()]
                .prop_map(|[granted, served, returned]| LineTotals { granted, served, returned });
            prop_oneof![Just(LineTotals::default()), any]
        };
    prop_oneof![
        1 => (slot(), total()).prop_map(|(run, sequence)| Step::Batch { run, sequence }),
        4 => (line(), total(), total())
            .prop_map(|(line, served, returned)| Step::Settle { line, served, returned }),
        3 => (line(), totals(), units(), units()).prop_map(
            |(line, reported, from_credit, from_count)| {
                Step::Grant { line, reported, from_credit, from_count }
            }
        ),
        3 => (line(), totals(), units())
            .prop_map(|(line, before, units)| Step::Claim { line, before, units }),
        3 => (slot(), units()).prop_map(|(leaf, units)| Step::AddCredit { leaf, units }),
        1 => slot().prop_map(|leaf| Step::ReturnCredit { leaf }),
        2 => (slot(), select(vec![0, 0, 0, 1, u32::MAX]))
            .prop_map(|(run, share)| Step::Enrol { run, share }),
        1 => slot().prop_map(|run| Step::Unenrol { run }),
        1 => Just(Step::Slice),
        2 => (line(), select(vec![1, 3, 70, 71, 73, u64::MAX]), units())
            .prop_map(|(line, granted, allowance)| Step::Narrow { line, granted, allowance }),
        4 => (line(), totals(), select(vec![0, 1, 3, 70, 1_024, u16::MAX]), units()).prop_map(
            |(line, reported, units, allowance)| Step::Reserve { line, reported, units, allowance }
        ),
    ]
}

impl Replica {
    fn of(world: World) -> Self {
        let mut replica = Self { ledger: world.ledger, position: world.position, serial: 0 };
        replica.elect();
        replica
    }

    /// The leaf has 1,000 units, and is in slot 0.
    fn with_leaf() -> (Self, CapId) {
        let mut world = World::new();
        let cap = world.grant("ann", 1_000);
        (Self::of(world), cap)
    }

    /// The run in slot 0 may claim 20 of its units.
    fn with_orphaned_credit() -> (Self, CapId) {
        let (mut replica, cap) = Self::with_leaf();
        replica.log(Step::AddCredit { leaf: 0, units: 20 });
        replica.log(Step::Enrol { run: 0, share: 0 });
        replica.elect();
        (replica, cap)
    }

    /// The free, outstanding and served units, if all adds up.
    fn units(&self, cap: CapId) -> [u64; 3] {
        self.ledger.check().unwrap();
        let units = view(&self.ledger, cap).units;
        [units.free, units.outstanding, units.served]
    }

    fn elect(&mut self) {
        (self.position, self.serial) = (self.position + 1, 0);
        self.ledger.begin_epoch(self.position);
    }

    fn log(&mut self, step: Step) {
        (self.position, self.serial) = (self.position + 1, self.serial + 1);
        let encoded = postcard::to_stdvec(&step).unwrap().into();
        let steps = Steps { epoch: self.ledger.epoch(), serial: self.serial, encoded };
        assert!(self.ledger.is_next(&steps));
        self.ledger.replay(&steps).unwrap();
    }

    fn request(&self, by: &str, command: Command) -> Request {
        let id = RequestId { floor: self.position, nonce: self.position };
        Request { position: self.position + 1, at_unix_ms: 0, by: key(by), id, command }
    }

    fn commands(&self, cap: CapId, peer: &'static str) -> Vec<(&'static str, Command)> {
        let previous = latest_run(&self.ledger, peer);
        let (share, scope) = (name("reel"), Scope::everything());
        vec![
            ("owner", Command::Revoke { cap }),
            ("owner", Command::Renew { cap }),
            ("owner", co_owner(false)),
            ("owner", Command::TopUp { cap, reads: 9 }),
            ("ann", Command::Delegate { parent: cap, issue: issue(&["ann"], 2), pooled: false }),
            ("owner", Command::Dismiss { share: share.clone(), peer: name(peer) }),
            ("owner", Command::Appoint { share, peer: name(peer), scope }),
            ("admin", remove(peer, false)),
            (peer, Command::EndRun { run: previous.unwrap_or(0) }),
            (peer, start(peer, previous, place(0, 0, 0))),
            (peer, start(peer, previous, place(1, 0, 0))),
        ]
    }
}

fn latest_run(ledger: &Ledger, peer: &str) -> Option<u64> {
    let Ok(Answer::Device(device)) = ledger.query(key(peer), &Query::Myself) else { return None };
    device.run
}
