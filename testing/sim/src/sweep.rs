//! Many seeds, on many threads.

use std::collections::BTreeMap;
use std::{fmt, thread};

use parking_lot::Mutex;

use crate::{Tally, run};

/// What a number of seeds did together.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many ran.
    pub seeds: u64,
    /// Those that failed, and how.
    pub failures: BTreeMap<u64, String>,
    /// The sum of their tallies.
    pub tally: Tally,
}

/// Simulates each of `seeds`. The result does not depend on `threads`.
pub fn sweep(seeds: impl Iterator<Item = u64> + Send, threads: usize) -> Sweep {
    let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Sweep::default()));
    let next = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let run = run(seed);
                    let mut sweep = sweep.lock();
                    sweep.seeds += 1;
                    sweep.failures.extend(run.failure.map(|failure| (seed, failure)));
                    sweep.tally.merge(run.tally);
                }
            });
        }
    });
    sweep.into_inner()
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { faults, events, worst_leak } = &self.tally;
        faults.iter().try_for_each(|(fault, times)| writeln!(f, "{times:>12} {fault:?}"))?;
        events.iter().try_for_each(|(event, times)| writeln!(f, "{times:>12} {event}"))?;
        self.failures.iter().try_for_each(|(seed, how)| writeln!(f, "seed {seed} failed {how}"))?;
        let (seeds, failed, faults) = (self.seeds, self.failures.len(), self.tally.total_faults());
        write!(f, "{seeds} seeds, {faults} faults, worst leak {worst_leak}, {failed} failed")
    }
}

/// Plays `story` in a few seeds on each core. All must pass.
#[cfg(test)]
pub fn storms(story: fn(&mut crate::World) -> crate::Checked) -> Tally {
    const SEEDS_PER_CORE: usize = 6;
    let play = move |seed| {
        let mut world = crate::World::new(seed as u64);
        assert_eq!(crate::process::catching_panics(|| story(&mut world)), Ok(()), "seed {seed}");
        world.checker.lock().tally.clone()
    };
    let (cores, mut tally) =
        (thread::available_parallelism().map_or(1, usize::from), Tally::default());
    thread::scope(|scope| {
        let seeds = |core| (core..cores * SEEDS_PER_CORE).step_by(cores);
        let players = Vec::from_iter(
            (0..cores).map(seeds).map(|own| scope.spawn(move || Vec::from_iter(own.map(play)))),
        );
        players.into_iter().flat_map(|it| it.join().unwrap()).for_each(|it| tally.merge(it));
    });
    println!("{tally:?}");
    tally
}
