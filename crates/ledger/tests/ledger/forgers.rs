//! Seated peers that report vouchers which nobody wrote. They can serve what they like in any case,
//! but the ledger must keep its sums, read its own snapshot, and recover once they are gone.

use std::collections::BTreeMap;

use countdown_ledger::Ledger;
use countdown_model::Scope;
use countdown_model::command::Command;
use countdown_model::limits::WINDOW;
use countdown_model::refill::Report;
use countdown_model::ring::SeatWish;
use proptest::prelude::*;
use proptest::sample::select;

use crate::rings::{ask, in_ring};
use crate::world::*;

#[derive(Clone, Debug)]
enum Step {
    /// A line takes in `received`, and serves, returns and passes up to so many of what it has.
    Report {
        line: (usize, usize, u64),
        received: u64,
        given: [u64; 3],
        need: u64,
        seat: SeatWish,
    },
    /// Totals from nowhere, which the line does not keep.
    Babble {
        line: (usize, usize, u64),
        totals: [u64; 5],
        seat: SeatWish,
    },
    Restart {
        peer: usize,
        machine: u8,
    },
    Reappoint {
        peer: usize,
    },
    Revoke {
        leaf: usize,
    },
}

#[derive(Default)]
struct Line {
    granted: u64,
    received: u64,
    /// Served, returned and passed.
    given: [u64; 3],
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_forgery_upsets_the_ledger(
        count in select(vec![140, 300, 100_000]),
        steps in prop::collection::vec(step(), 1..150),
    ) {
        play(count, steps);
    }
}

fn step() -> impl Strategy<Value = Step> {
    let line = || (0..2usize, 0..2usize, 1..3u64);
    let units = || select(vec![0, 0, 0, 0, 1, 16, 48, 64, 65]);
    let awkward = || select(vec![0, 0, 1, 64, 1 << 61, 1 << 62, (1 << 62) + 1, u64::MAX]);
    let seat = || select(vec![ask(1), ask(2), SeatWish::Keep, SeatWish::Keep, SeatWish::None]);
    prop_oneof![
        100 => (line(), units(), [units(), units(), units()], units(), seat()).prop_map(
            |(line, received, given, need, seat)| Step::Report { line, received, given, need, seat }
        ),
        5 => (line(), prop::array::uniform5(awkward()), seat())
            .prop_map(|(line, totals, seat)| Step::Babble { line, totals, seat }),
        2 => (0..2usize, 0..2u8).prop_map(|(peer, machine)| Step::Restart { peer, machine }),
        1 => (0..2usize).prop_map(|peer| Step::Reappoint { peer }),
        1 => (0..2usize).prop_map(|leaf| Step::Revoke { leaf }),
    ]
}

fn play(count: u64, steps: Vec<Step>) {
    let mut world = World::new();
    let root = world.grant("ann", count);
    let leaves = [root, world.delegate(root, "bob", count, true)];
    let mut lines = BTreeMap::<(usize, usize, u64), Line>::new();
    for step in steps {
        match step {
            Step::Report { line: place @ (peer, leaf, id), received, given, need, seat } => {
                let line = lines.entry(place).or_default();
                // Only what a seat may report, or the ledger would refuse the line from here on.
                let seated = world.update(PEERS[peer], line.report(leaves[leaf], id, 0, ask(3)));
                let moves = u64::from(seated.seat != Default::default());
                line.granted = line.granted.max(seated.granted);
                line.received += moves * received.min(WINDOW.saturating_sub(line.held()));
                for (kind, units) in [given[0], given[1], moves * given[2]].into_iter().enumerate()
                {
                    line.given[kind] += units.min(line.held());
                }
                let update = world.update(PEERS[peer], line.report(leaves[leaf], id, need, seat));
                line.granted = line.granted.max(update.granted);
            }
            Step::Babble { line: (peer, leaf, line), totals, seat } => {
                let [served, returned, need, passed, received] = totals;
                let report = Report { line, ..report(leaves[leaf], served, returned, need) };
                world.update(PEERS[peer], in_ring(report, passed, received, seat));
            }
            Step::Restart { peer, machine } => {
                world.start(PEERS[peer], place(machine, 0, 0)).unwrap();
                lines.retain(|(other, ..), _| *other != peer);
            }
            Step::Reappoint { peer } => {
                let (share, peer) = (name("reel"), name(PEERS[peer]));
                world.ok("owner", Command::Dismiss { share: share.clone(), peer: peer.clone() });
                world.ok("owner", Command::Appoint { share, peer, scope: Scope::everything() });
            }
            Step::Revoke { leaf } => {
                let outstanding = world.show(leaves[leaf]).subtree_outstanding;
                assert_eq!(world.revoke(leaves[leaf]).outstanding, outstanding);
            }
        }
        let stored = bytes(&world.ledger);
        world.ledger = Ledger::read_from(&stored[..]).unwrap();
        assert!(bytes(&world.ledger) == stored);
    }
    PEERS.iter().for_each(|peer| drop(world.ok("admin", remove(peer, true))));
    let totals = world.ledger.totals();
    assert_eq!((totals.lines, totals.outstanding), (0, 0));
}

impl Line {
    fn held(&self) -> u64 {
        self.granted + self.received - self.given.iter().sum::<u64>()
    }

    fn report(&self, cap: countdown_model::CapId, line: u64, need: u64, seat: SeatWish) -> Report {
        let [served, returned, passed] = self.given;
        let totals = report(cap, served, returned + passed, self.granted + self.received + need);
        in_ring(Report { line, ..totals }, passed, self.received, seat)
    }
}
