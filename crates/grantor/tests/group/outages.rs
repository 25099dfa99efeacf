//! How long refills and commands stall when packets are dropped or grantors stop, on a paused clock.
//! Each hop takes a millisecond, and each durable write up to two.

use std::sync::Arc;
use std::time::Duration;

use countdown_grantor::Grantor;
use countdown_model::DeviceId;
use countdown_model::command::Command;
use countdown_storage::SimDrive;
use countdown_wire::{Group, Network};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::*;
use crate::link::{MAX_STALL, Peer, key};
use crate::paused::{Bed, Port};

const MS: Duration = Duration::from_millis(1);
/// They end at many points of TCP's back-off, and of every timer in the group.
const OUTAGES_MS: [u32; 10] = [130, 250, 470, 650, 900, 1_450, 2_100, 3_150, 3_400, 5_300];

/// The grantors, and a device with a peer's link and a command's.
struct World {
    bed: Bed,
    port: Port,
    /// The first leader's key, and then the followers'.
    keys: [DeviceId; 3],
    peer: Peer,
    commands: Group,
}

#[derive(Clone, Copy, Debug)]
enum Cut {
    BothWays,
    CannotHear,
    CannotSend,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Paused,
    CutOff,
    Killed,
    PowerCut,
}

type Restarted = Option<(Grantor, SimDrive)>;

impl World {
    async fn new() -> Self {
        let (bed, port) = crate::link::bed().await;
        bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(2 * MS));
        let commands = Group::new(Arc::new(port.clone()), bed.group.roster());
        assert!(is_live(&commands, bed.cap).await);
        let (keys, peer) = ([0, 1, 2].map(|at| key(&bed, at)), Peer::new(&bed, &port).await);
        Self { bed, port, keys, peer, commands }
    }

    /// Cuts the grantor `at` from the others, and perhaps from the device.
    fn cut(&self, at: usize, cut: Cut, from_device: bool) {
        let target = self.keys[at];
        let others = self.keys.into_iter().chain(from_device.then(|| self.port.device()));
        let pairs: Vec<_> = others
            .flat_map(|other| match cut {
                Cut::BothWays => vec![[other, target], [target, other]],
                Cut::CannotHear => vec![[other, target]],
                Cut::CannotSend => vec![[target, other]],
            })
            .collect();
        for port in [&self.bed.admin, &self.port] {
            port.conditions.send_modify(|now| now.cut.extend(&pairs));
        }
    }

    fn heal_after(&self, outage: Duration) -> impl Future<Output = ()> + use<> {
        let ports = [self.bed.admin.clone(), self.port.clone()];
        async move {
            sleep(outage).await;
            ports.iter().for_each(|port| port.conditions.send_modify(|now| now.cut.clear()));
        }
    }

    async fn stop(&mut self, at: usize) -> (DeviceId, SimDrive) {
        let index = (0..).find(|index| key(&self.bed, *index) == self.keys[at]).unwrap();
        let (grantor, drive) = self.bed.grantors.remove(index);
        grantor.stop().await;
        (self.keys[at], drive)
    }

    /// Strikes the grantor `key`, and returns what ends the fault.
    async fn strike(
        &mut self,
        key: DeviceId,
        fault: Fault,
    ) -> impl Future<Output = Restarted> + use<> {
        let at = self.keys.iter().position(|it| *it == key).unwrap();
        let ports = [self.bed.admin.clone(), self.port.clone()];
        match fault {
            Fault::Paused => ports
                .iter()
                .for_each(|it| it.conditions.send_modify(|now| _ = now.held.insert(key))),
            Fault::CutOff => self.cut(at, Cut::BothWays, true),
            Fault::Killed => {}
            Fault::PowerCut => {
                self.cut(at, Cut::BothWays, true);
                ports
                    .iter()
                    .for_each(|it| it.conditions.send_modify(|now| _ = now.dark.insert(key)));
            }
        }
        let stops = matches!(fault, Fault::Killed | Fault::PowerCut);
        let drive = if stops { Some(self.stop(at).await.1) } else { None };
        drive.iter().filter(|_| fault == Fault::PowerCut).for_each(SimDrive::power_loss);
        async move {
            for port in &ports {
                port.conditions.send_modify(|now| {
                    now.held.remove(&key);
                    now.dark.remove(&key);
                    let dark = &now.dark;
                    now.cut.retain(|ends| {
                        !ends.contains(&key) || ends.iter().any(|end| dark.contains(end))
                    });
                });
            }
            let drive = drive?;
            Some((ports[0].start_grantor(key, &drive).await, drive))
        }
    }

    /// The longest waits of `count` refills, and of as many commands beside them.
    async fn longest_of(&mut self, count: u32) -> [Duration; 2] {
        let commands = async {
            let mut longest = Duration::ZERO;
            for _ in 0..count {
                let asked = Instant::now();
                command(&self.commands, Command::TopUp { cap: self.bed.cap, reads: 1 }).await;
                longest = longest.max(asked.elapsed());
                sleep(10 * MS).await;
            }
            longest
        };
        tokio::join!(self.peer.longest_of(count), commands).into()
    }

    /// Its place in `keys`.
    fn leader(&self) -> usize {
        let leader = self.bed.grantors[0].0.status().leader;
        self.keys.iter().position(|key| Some(*key) == leader).unwrap()
    }

    fn term(&self) -> u64 {
        self.bed.grantors.iter().map(|(grantor, _)| grantor.status().term).max().unwrap()
    }
}

/// The worst stalls of each case. All are printed before any fails the test.
#[derive(Default)]
struct Stalls(Vec<(String, [Duration; 2])>);

impl Stalls {
    fn add(&mut self, case: String, waits: [Duration; 2], outage: Duration) {
        let stalls = waits.map(|wait| wait.saturating_sub(outage));
        match self.0.last_mut().filter(|(last, _)| *last == case) {
            Some((_, worst)) => *worst = [0, 1].map(|kind| worst[kind].max(stalls[kind])),
            None => self.0.push((case, stalls)),
        }
    }

    fn check(self) {
        for (case, [refill, command]) in &self.0 {
            println!("{case}: a refill stalls {refill:?}, a command {command:?}");
        }
        assert!(self.0.iter().flat_map(|(_, stalls)| stalls).all(|stall| *stall <= MAX_STALL));
    }
}

#[tokio::test(start_paused = true)]
async fn no_cut_of_one_grantor_stalls_for_250_ms_when_it_begins_or_heals() {
    let mut stalls = Stalls::default();
    for (at, role) in ["leader", "follower", "follower"].into_iter().enumerate() {
        for cut in [Cut::BothWays, Cut::CannotHear, Cut::CannotSend] {
            for (from_device, outage) in [(false, 470), (false, 1_450), (true, 470), (true, 1_450)]
            {
                let mut world = World::new().await;
                let term = world.term();
                world.cut(at, cut, from_device);
                let heal = world.heal_after(outage * MS);
                let (waits, ()) = tokio::join!(world.longest_of(150), heal);
                stalls.add(format!("{role} {at} {cut:?}"), waits, Duration::ZERO);
                assert_eq!(world.term() - term, u64::from(at == 0), "{role} {cut:?}");
            }
        }
    }
    stalls.check();
}

#[tokio::test(start_paused = true)]
async fn work_resumes_within_250_ms_of_a_heal_that_brings_the_majority_back() {
    let mut stalls = Stalls::default();
    for pair in [[0, 1], [1, 2]] {
        for (cut, from_device) in [Cut::BothWays, Cut::CannotHear, Cut::CannotSend]
            .into_iter()
            .flat_map(|cut| [(cut, false), (cut, true)])
        {
            for outage in OUTAGES_MS.map(|ms| ms * MS) {
                let mut world = World::new().await;
                pair.into_iter().for_each(|at| world.cut(at, cut, from_device));
                let heal = world.heal_after(outage);
                let (waits, ()) = tokio::join!(world.longest_of(20), heal);
                stalls.add(format!("{pair:?} {cut:?}, device too: {from_device}"), waits, outage);
            }
        }
    }
    stalls.check();
}

#[tokio::test(start_paused = true)]
async fn work_resumes_within_250_ms_of_a_restart_that_brings_the_majority_back() {
    let mut stalls = Stalls::default();
    for (down, returning) in [(&[1, 2][..], 1), (&[0, 1], 1), (&[0, 1, 2], 2), (&[0, 1, 2], 3)] {
        for outage in OUTAGES_MS.map(|ms| ms * MS) {
            let (mut world, mut stopped) = (World::new().await, Vec::new());
            for at in down {
                stopped.push(world.stop(*at).await);
            }
            let network = world.bed.admin.clone();
            let restart = async {
                sleep(outage).await;
                let start = async |(key, drive): &(_, _)| network.start_grantor(*key, drive).await;
                join_all(stopped[..returning].iter().map(start)).await
            };
            let (waits, _running) = tokio::join!(world.longest_of(20), restart);
            stalls.add(format!("{returning} of {down:?} return"), waits, outage);
        }
    }
    stalls.check();
}

/// Machines boot at different speeds, and the first to return dial the others in vain.
#[tokio::test(start_paused = true)]
async fn work_resumes_within_250_ms_of_the_last_return_from_a_power_cut() {
    let mut stalls = Stalls::default();
    for apart in [0, 30, 170, 450, 950, 1_700].map(|ms| ms * MS) {
        for outage in OUTAGES_MS.map(|ms| ms * MS).into_iter().take(7) {
            let (mut world, mut ends) = (World::new().await, Vec::new());
            for key in world.keys {
                ends.push(world.strike(key, Fault::PowerCut).await);
            }
            ends.rotate_left(outage.as_millis() as usize % 3);
            let returns = ends.into_iter().zip(0..).map(|(end, turn)| async move {
                sleep(outage + turn * apart).await;
                end.await
            });
            let (waits, _running) = tokio::join!(world.longest_of(20), join_all(returns));
            stalls.add(format!("they return {apart:?} apart"), waits, outage + 2 * apart);
        }
    }
    stalls.check();
}

/// The switch boots last, so every grantor's first dials take as long as it does.
#[tokio::test(start_paused = true)]
async fn work_resumes_within_250_ms_of_the_networks_return_after_a_power_cut() {
    let mut stalls = Stalls::default();
    for outage in OUTAGES_MS.map(|ms| ms * MS) {
        let (mut world, mut ends) = (World::new().await, Vec::new());
        for key in world.keys {
            ends.push(world.strike(key, Fault::PowerCut).await);
        }
        let running: Vec<_> = join_all(ends).await.into_iter().flatten().collect();
        // The first in turn to campaign has the quickest disk, so its first pre-vote comes too early.
        for (grantor, drive) in &running {
            let is_first = Some(&grantor.endpoint().device) == world.keys.iter().min();
            drive.set_exact_latency(if is_first { MS } else { 5 * MS });
        }
        (0..3).for_each(|at| world.cut(at, Cut::BothWays, true));
        let heal = world.heal_after(outage);
        let (waits, ()) = tokio::join!(world.longest_of(20), heal);
        stalls.add("the network returns last".into(), waits, outage);
    }
    stalls.check();
}

/// The second falls just after the first is back at work, so a majority is always up. If the first
/// `lags`, only the third can be elected.
#[tokio::test(start_paused = true)]
async fn the_second_of_two_leaders_in_a_row_stalls_for_at_most_250_ms() {
    use Fault::*;
    let mut stalls = Stalls::default();
    for first in [Paused, CutOff, Killed, PowerCut] {
        for (second, lags) in [(Paused, false), (Paused, true), (Killed, true)] {
            for (outage, rest) in [
                (250, 100),
                (900, 100),
                (1_450, 300),
                (1_900, 100),
                (3_400, 150),
                (4_500, 100),
                (4_900, 200),
            ] {
                let mut world = World::new().await;
                let end = world.strike(world.keys[0], first).await;
                let end = async {
                    sleep(outage * MS).await;
                    let restarted = end.await;
                    sleep(rest * MS).await;
                    restarted
                };
                let (_, restarted) = tokio::join!(world.longest_of(outage / 40), end);
                world.bed.grantors.extend(restarted);
                if lags {
                    let way = [world.keys[world.leader()], world.keys[0]];
                    world.bed.admin.conditions.send_modify(|now| _ = now.cut.insert(way));
                    world.longest_of(1).await;
                }
                let _never = world.strike(world.keys[world.leader()], second).await;
                let waits = world.longest_of(20).await;
                stalls.add(
                    format!("{first:?}, then {second:?}, lags: {lags}"),
                    waits,
                    Duration::ZERO,
                );
            }
        }
    }
    stalls.check();
}

/// A cut must not teach the followers so much patience that the next failure takes longer.
#[tokio::test(start_paused = true)]
async fn one_failure_does_not_slow_the_answer_to_the_next() {
    let (mut world, mut stalls) = (World::new().await, Stalls::default());
    for round in 0..20 {
        let leader = world.leader();
        world.cut((leader + [1, 0, 0, 2, 0][round % 5]) % 3, Cut::BothWays, false);
        let heal = world.heal_after(600 * MS);
        let (waits, ()) = tokio::join!(world.longest_of(100), heal);
        stalls.add("a cut every two seconds".into(), waits, Duration::ZERO);
    }
    stalls.check();
}

#[tokio::test(start_paused = true)]
async fn neither_slow_disks_nor_short_pauses_cause_an_election() {
    let mut world = World::new().await;
    let (term, network) = (world.term(), world.bed.admin.conditions.clone());
    for latency in [50, 400, 1_500] {
        world.bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(latency * MS));
        world.peer.longest_of(5).await;
    }
    // The leader's pauses grow, as under a rising load. Followers may pause for any time.
    let leader = [40, 50, 50, 60, 70, 80, 90, 100, 100].map(|ms| (0..1, ms));
    for (paused, ms) in leader.into_iter().chain([(1..2, 500), (2..3, 4_000)]) {
        network.send_modify(|now| now.held = world.keys[paused].iter().copied().collect());
        sleep(ms * MS).await;
        network.send_modify(|now| now.held.clear());
        sleep(200 * MS).await;
    }
    assert_eq!(world.term(), term);
}

/// A pre-vote, a vote, the new leader's first two entries and the refill's own.
#[tokio::test(start_paused = true)]
async fn distance_and_slow_disks_add_only_a_few_round_trips_and_writes() {
    for (round_trip, write) in [(2, 2), (40, 2), (150, 2), (2, 20), (2, 100)] {
        let (mut world, round_trip, write) = (World::new().await, round_trip * MS, write * MS);
        world.bed.admin.conditions.send_modify(|now| now.delay = round_trip / 2);
        world.bed.grantors.iter().for_each(|(_, drive)| drive.set_latency(write));
        sleep(10_000 * MS).await;
        world.longest_of(10).await;
        let leader = world.leader();
        world.cut(leader, Cut::BothWays, true);
        let stall = world.peer.longest_of(1).await;
        println!("{round_trip:?} apart, writes of up to {write:?}: a refill stalls {stall:?}");
        assert!(stall <= MAX_STALL + 8 * (round_trip + write), "{stall:?}");
    }
}

/// Whichever is first in turn to campaign, and however long the log is. One round trip each goes to
/// the first pre-vote, the second, the vote, the follower's word of what it lacks, those entries and
/// the epoch. The refill takes two more.
#[tokio::test(start_paused = true)]
async fn a_follower_that_lags_costs_an_election_two_round_trips() {
    let round_trip = 40 * MS;
    for lagging in [1, 2] {
        let mut world = World::new().await;
        world.longest_of(500).await;
        world.bed.admin.conditions.send_modify(|now| now.delay = round_trip / 2);
        sleep(10_000 * MS).await;
        let way = [world.keys[0], world.keys[lagging]];
        world.bed.admin.conditions.send_modify(|now| _ = now.cut.insert(way));
        world.longest_of(1).await;
        let _never = world.strike(world.keys[0], Fault::Paused).await;
        let stall = world.peer.longest_of(1).await;
        println!("follower {lagging} lags: a refill stalls {stall:?}");
        assert!(stall <= 70 * MS + 8 * round_trip, "{stall:?}");
    }
}
