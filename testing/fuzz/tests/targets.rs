//! Runs every target on its seeds, and on mutations drawn from a fixed seed.

use countdown_fuzz::TARGETS;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const MUTATIONS: usize = 5_000;

#[test]
fn every_seed_gets_past_its_parser() {
    for target in TARGETS {
        let seeds = (target.seeds)();
        assert!(!seeds.is_empty(), "{}", target.name);
        assert!(seeds.iter().all(|seed| (target.run)(seed)), "{}", target.name);
    }
}

#[test]
fn no_mutation_of_a_seed_finds_a_fault_and_some_are_refused() {
    let mut random = StdRng::seed_from_u64(1);
    for target in TARGETS {
        let seeds = (target.seeds)();
        let inputs = seeds.iter().cycle().take(MUTATIONS).map(|seed| mutate(seed, &mut random));
        assert!(inputs.filter(|input| !(target.run)(input)).count() > 0, "{}", target.name);
    }
}

fn mutate(seed: &[u8], random: &mut StdRng) -> Vec<u8> {
    const LARGEST_NUMBER: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
    let mut input = seed.to_vec();
    let at = random.random_range(0..input.len());
    match random.random_range(0..5) {
        0 => input[at] ^= 1 << random.random_range(0..8),
        1 => input[at] = random.random(),
        2 => input.truncate(at),
        3 => input.insert(at, random.random()),
        _ => drop(input.splice(at..=at, LARGEST_NUMBER)),
    }
    input
}
