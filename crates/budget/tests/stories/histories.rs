//! Random histories of a reader that moves about, a network that loses, repeats and reorders, and
//! peers that crash, are superseded and are dismissed. In some, leaders also commit late and fall.

use std::panic::catch_unwind;

use countdown_model::Refusal;
use countdown_model::command::Command;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, PEERS};
use crate::world::MS;

const SEEDS: u64 = 1_500;

/// What becomes of the peers' checks.
#[derive(Clone, Copy, PartialEq)]
enum Checks {
    /// The peers take no reserves.
    Unused,
    Answered,
    Declined,
}

#[derive(Clone, Copy, PartialEq)]
enum Leaders {
    Sound,
    /// They commit late and fall.
    Fall,
    /// They also keep no credit until the share is busy.
    FallAndWait,
}

struct History {
    cluster: Cluster,
    dice: Xoshiro256PlusPlus,
    /// One step in this many leaves its messages on the network, and two may be rare events.
    calm: usize,
    /// The reader names its depots, where it would otherwise hop.
    has_depots: bool,
    favourite: usize,
    /// Where each leaf is read now.
    at: Vec<usize>,
}

#[test]
fn no_history_breaks_a_promise_or_strands_a_unit() {
    play_all(Leaders::Sound, Checks::Unused);
}

#[test]
fn nor_does_one_whose_leaders_lag_and_fall() {
    let claims = play_all(Leaders::Fall, Checks::Unused);
    let with_claims = claims.iter().filter(|(claims, _)| *claims > 0).count();
    println!("{with_claims} of {} histories have claims", claims.len());
    assert!(with_claims >= claims.len() / 4);
}

#[test]
fn nor_does_one_whose_share_turns_busy_and_quiet() {
    let claims = play_all(Leaders::FallAndWait, Checks::Unused);
    let with_claims = claims.iter().filter(|(claims, _)| *claims > 0).count();
    println!("{with_claims} of {} histories have claims", claims.len());
    assert!(with_claims >= claims.len() / 50);
}

#[test]
fn nor_does_one_with_reserves() {
    play_with_reserves(Checks::Answered);
}

#[test]
fn nor_does_one_whose_reserves_only_the_log_renews() {
    play_with_reserves(Checks::Declined);
}

fn play_with_reserves(checks: Checks) {
    let histories = play_all(Leaders::Fall, checks);
    let with_checks = histories.iter().filter(|(_, checks)| *checks > 0).count();
    println!("{with_checks} of {} histories have checks", histories.len());
    assert!(with_checks >= histories.len() / 4);
}

/// Returns how many advances each history showed to a later leader, and its checks before it healed.
fn play_all(leaders: Leaders, checks: Checks) -> Vec<(usize, usize)> {
    let seeds = std::env::var("COUNTDOWN_HISTORIES").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    // Their larger counts take three times as long to drain.
    let seeds = if checks == Checks::Unused { seeds } else { seeds / 3 };
    let play = |seed| catch_unwind(|| History::play(seed, leaders, checks));
    (0..seeds).map(|seed| play(seed).unwrap_or_else(|_| panic!("seed {seed}"))).collect()
}

impl History {
    fn play(seed: u64, leaders: Leaders, checks: Checks) -> (usize, usize) {
        let leaders_fall = leaders != Leaders::Sound;
        let mut history = Self::new(seed, leaders_fall, checks != Checks::Unused);
        if leaders == Leaders::FallAndWait {
            history.cluster.grantor.end_eagerness();
        }
        history.cluster.declines = checks == Checks::Declined;
        for _ in 0..history.pick(&[100, 300, 600]) {
            history.step();
            if leaders_fall {
                history.lead();
            }
            if history.below(history.calm) > 0 {
                history.cluster.exchange();
            }
            history.cluster.poll();
        }
        let checks = history.cluster.checks;
        history.heal();
        if history.below(2) == 0 {
            history.idle();
        }
        history.drain();
        history.idle();
        (history.cluster.claims, checks)
    }

    fn new(seed: u64, leaders_fall: bool, has_reserves: bool) -> Self {
        let mut dice = Xoshiro256PlusPlus::seed_from_u64(seed);
        let counts = if leaders_fall { [250, 600, 800, 1_200] } else { [150, 250, 400, 800] };
        let count = counts[dice.random_range(..4usize)] * if has_reserves { 2 } else { 1 };
        let pooled = &[600, 200][..dice.random_range(..3usize)];
        let (mut cluster, calm) = (Cluster::new(count, pooled), dice.random_range(1..9));
        cluster.lagging = leaders_fall;
        let cluster = if has_reserves { cluster.with_reserves() } else { cluster };
        Self { cluster, dice, calm, has_depots: has_reserves, favourite: 0, at: vec![0; 3] }
    }

    fn step(&mut self) {
        let (run, leaf) =
            (self.below(self.cluster.runs.len()), self.below(self.cluster.leaves.len()));
        // Spare units pile up only while one leaf is read for a while, a few reads at a time.
        if self.below(15) == 0 {
            self.favourite = leaf;
        }
        let (leaf, flag) = (self.favourite, self.below(2) == 0);
        let reads = if self.below(20) == 0 { 70 } else { self.pick(&[1, 1, 2, 3, 8]) };
        let kinds = if self.below(self.calm) < 2 { 400 } else { 384 };
        match self.below(kinds) {
            0..50 => self.cluster.read(self.at[leaf], leaf, reads),
            50..60 => self.cluster.read(run, leaf, reads),
            60..110 => self.cluster.reply(run),
            110..120 => self.cluster.fail(run),
            120..135 => self.at[leaf] = run,
            135..240 => self.at[leaf] = (self.at[leaf] + 1 + usize::from(flag)) % PEERS,
            240..340 => self.meddle(),
            340..384 => {
                let time = self.pick(&[1, 1, 1, 1, 1, 3, 3, 3, 12, 12, 110, 300]);
                self.cluster.now += time * MS;
            }
            384 => self.cluster.now += 11_000 * MS,
            385..388 => self.cluster.runs[run].budget.resynchronise(self.cluster.now, None),
            388..391 => self.cluster.restart(run % PEERS, flag || self.cluster.runs.len() > 5),
            391..393 => {
                self.cluster.grantor.appoint((run % PEERS) as u8, false);
                if flag {
                    self.cluster.exchange();
                }
                self.cluster.grantor.appoint((run % PEERS) as u8, true);
            }
            393 => drop(self.cluster.revoke(leaf)),
            394 if [0, leaf].iter().all(|leaf| self.cluster.leaves[*leaf].bound.is_none()) => {
                let known = &mut self.cluster.leaves[leaf];
                known.count += 150;
                self.cluster.grantor.by_owner(Command::TopUp { cap: known.leaf.cap, reads: 150 });
            }
            _ => self.cluster.grantor.reload_ledger(),
        }
    }

    /// The leader gets on with its log or falls, or a reader leaves a peer or shows that it hops.
    fn lead(&mut self) {
        let (run, kind) = (self.below(self.cluster.runs.len()), self.below(100));
        let Cluster { grantor, runs, leaves, now, .. } = &mut self.cluster;
        match kind {
            0..20 => drop(grantor.propose()),
            20..40 => drop(grantor.commit_one()),
            40..55 => grantor.commit(),
            55..57 => grantor.elect(),
            57..62 => runs[run].budget.resynchronise(*now, None),
            62..66 => runs[run].budget.release(*now, leaves[self.favourite].leaf),
            66..89 if self.has_depots => {
                runs[run].budget.set_depots(*now, leaves[self.favourite].leaf, PEERS as u8);
            }
            66..90 => leaves.iter().for_each(|known| grantor.hop(known.leaf)),
            _ => {}
        }
    }

    /// Loses, repeats or delivers any one message.
    fn meddle(&mut self) {
        let at = self.below(self.cluster.network.len().max(1));
        let Some(message) = self.cluster.network.remove(at) else { return };
        match self.below(5) {
            0 => return,
            1 => self.cluster.network.push_back(message.clone()),
            _ => {}
        }
        self.cluster.deliver(message);
    }

    /// A fence after a revocation must not have to wait for lines to time out.
    fn heal(&mut self) {
        let cluster = &mut self.cluster;
        cluster.lagging = false;
        cluster.runs.iter_mut().for_each(|run| run.budget.resynchronise(cluster.now, None));
        cluster.pass(50 * MS);
        for leaf in (0..cluster.leaves.len()).filter(|leaf| cluster.leaves[*leaf].bound.is_some()) {
            assert_eq!(cluster.units(leaf).outstanding, 0, "a revoked leaf has units out");
        }
        cluster.pass(2_000 * MS);
        assert!(cluster.runs.iter().all(|run| run.waiting == 0), "a read still waits");
    }

    fn idle(&mut self) {
        self.cluster.pass(11_000 * MS);
        assert_eq!(self.cluster.grantor.ledger.totals().lines, 0, "a line is left open");
        assert_eq!(self.cluster.grantor.ledger.totals().outstanding, 0, "credit is left");
        // A peer asks for word of the last commit only when it is about to forget the line.
        self.cluster.pass(10_000 * MS);
        assert!(self.cluster.runs.iter().all(|run| run.budget.is_settled()));
        assert_eq!(self.cluster.grantor.ledger.totals().outstanding, 0, "credit is left");
    }

    /// One peer can spend all that is left under the root, though the holder keeps every line warm.
    fn drain(&mut self) {
        let run = self.below(PEERS);
        let cluster = &mut self.cluster;
        cluster.leaves[0].refusals.clear();
        while cluster.leaves[0].refusals.is_empty() {
            for run in &mut cluster.runs {
                for known in &cluster.leaves[1..] {
                    run.budget.announce(cluster.now, known.leaf, 0);
                }
            }
            cluster.read(run, 0, 20);
            cluster.pass(600 * MS);
        }
        let root = &cluster.leaves[0];
        let end = if root.bound.is_some() { Refusal::Revoked } else { Refusal::Exhausted };
        assert_eq!(root.refusals[0], end);
        assert_eq!(cluster.units(0).free, 0);
    }

    fn below(&mut self, limit: usize) -> usize {
        self.dice.random_range(..limit)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }
}
