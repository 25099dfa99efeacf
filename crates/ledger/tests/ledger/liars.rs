//! A peer that reports whatever it likes. It is trusted with its own units alone, so nothing that it
//! says may free an honest peer's units, or let that peer have more than a count or a window.

use countdown_ledger::Ledger;
use countdown_model::limits::WINDOW;
use countdown_model::refill::Report;
use proptest::prelude::*;
use proptest::sample::select;

use crate::world::*;

const HONEST: &str = PEERS[0];
const LIAR: &str = PEERS[1];

#[derive(Clone, Debug)]
enum Step {
    /// The honest peer serves up to so many of its units, and needs so many more.
    Serve {
        leaf: usize,
        served: u64,
        need: u64,
    },
    Lie {
        leaf: usize,
        line: u64,
        totals: [u64; 4],
    },
    RestartLiar {
        machine: u8,
    },
    Revoke {
        leaf: usize,
    },
}

/// The honest peer's totals for one leaf.
#[derive(Clone, Copy, Default)]
struct Line {
    granted: u64,
    served: u64,
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn no_lie_frees_or_grants_units_beyond_a_count_or_a_window(
        count in select(vec![70, 300, 100_000]),
        steps in prop::collection::vec(step(), 1..150),
    ) {
        play(count, steps);
    }
}

fn step() -> impl Strategy<Value = Step> {
    let units = || select(vec![0, 1, 16, 48, 64, 65]);
    let huge = select(vec![1 << 61, 1 << 62, (1 << 62) + 1, u64::MAX]);
    let total = prop_oneof![5 => units(), 3 => 0..200u64, 1 => huge];
    prop_oneof![
        40 => (0..2usize, units(), units())
            .prop_map(|(leaf, served, need)| Step::Serve { leaf, served, need }),
        60 => (0..2usize, 1..4u64, prop::array::uniform4(total))
            .prop_map(|(leaf, line, totals)| Step::Lie { leaf, line, totals }),
        2 => (0..2u8).prop_map(|machine| Step::RestartLiar { machine }),
        1 => (0..2usize).prop_map(|leaf| Step::Revoke { leaf }),
    ]
}

fn play(count: u64, steps: Vec<Step>) {
    let mut world = World::new();
    let root = world.grant("ann", count);
    let leaves = [root, world.delegate(root, "bob", count, true)];
    let mut lines = [Line::default(); 2];
    for step in steps {
        match step {
            Step::Serve { leaf, served, need } => {
                let line = &mut lines[leaf];
                line.served = (line.served + served).min(line.granted);
                let report = report(leaves[leaf], line.served, 0, line.served + need);
                line.granted = line.granted.max(world.update(HONEST, report).granted);
            }
            Step::Lie { leaf, line, totals: [served, returned, need, want] } => {
                let report = report(leaves[leaf], served, returned, need);
                world.update(LIAR, Report { line, want, ..report });
            }
            Step::RestartLiar { machine } => drop(world.start(LIAR, place(machine, 0, 0)).unwrap()),
            Step::Revoke { leaf } => drop(world.revoke(leaves[leaf])),
        }
        hear_pushes(&mut world, leaves[1], &mut lines);
        let held = lines.map(|line| line.granted - line.served);
        assert!(held.iter().all(|held| *held <= WINDOW), "promise 2");
        assert!(lines[0].granted + lines[1].granted <= count, "promise 3");
        assert_eq!(held_by_honest(&world, root), held[0] + held[1], "a lie has moved its units");
        world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
    }
    world.ok("admin", remove(LIAR, true));
    assert_eq!(world.ledger.totals().outstanding, held_by_honest(&world, root));
}

fn hear_pushes(world: &mut World, child: countdown_model::CapId, lines: &mut [Line; 2]) {
    let notices = world.out.drain(..).filter(|(to, _)| *to == key(HONEST));
    for update in notices.flat_map(|(_, notice)| notice.updates) {
        let line = &mut lines[usize::from(update.cap == child)];
        line.granted = line.granted.max(update.granted);
    }
}

fn held_by_honest(world: &World, root: countdown_model::CapId) -> u64 {
    let held_by = world.show(root).held_by;
    held_by.iter().find(|held| held.device == key(HONEST)).map_or(0, |held| held.units)
}
