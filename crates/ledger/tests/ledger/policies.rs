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
        count in select(vec![3, 70, 1_000]),
        events in prop::collection::vec(event(), 1..200),
    ) {
        let mut world = World::new();
        let root = world.grant("ann", 2 * count);
        let [reserved, pooled] = [false, true].map(|pooled| world.delegate(root, "ann", count, pooled));
        let caps = [root, reserved, pooled, world.delegate(pooled, "ann", count, true)];
        let mut replica = Replica { ledger: world.ledger, position: world.position, serial: 0 };
        replica.elect();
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
        let mut replica = Replica { ledger: world.ledger, position: world.position, serial: 0 };
        replica.elect();
        replica.log(Step::AddCredit { leaf: 0, units: 5 });
        let (line, reported) = ((0, 0, 1), LineTotals::default());
        replica.log(Step::Grant { line, reported, from_credit: 255, from_count: 255 });
        let view = view(&replica.ledger, cap);
        assert_eq!((view.units.outstanding, view.held_by[0].units), (window, window));
    }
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
    ]
}

impl Replica {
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
