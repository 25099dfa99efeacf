//! Plays a fleet of runs that obey the leader's orders, and some that do not.

use std::collections::BTreeSet;

use super::*;

const STEP: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);
const NOBODY: [RunId; 0] = [];

struct Fleet {
    seating: Seating,
    now: Instant,
    is_crowded: bool,
    /// The runs that send batches, each with how many reports they hold.
    busy: BTreeMap<RunId, usize>,
    /// Each sends in one step of this many.
    every: u64,
    steps: u64,
    /// Mergers that have connected, and those that will in the next step.
    mergers: BTreeSet<RunId>,
    appointed: Vec<Peer>,
    seats: BTreeMap<RunId, RunId>,
    /// Runs that as mergers pass nothing on, do so late, or never connect.
    dead: BTreeSet<RunId>,
    slow: BTreeSet<RunId>,
    absent: BTreeSet<RunId>,
    /// Runs that report a delay wherever they sit, and that leave every seat.
    grumblers: BTreeSet<RunId>,
    leavers: BTreeSet<RunId>,
    /// Runs that sent through the last leader's mergers.
    inherited: BTreeSet<RunId>,
    orders: Vec<Order>,
}

/// The runs 1, 1001 and 2001 are of one device.
fn peer(run: RunId) -> Peer {
    Peer { run, device: DeviceId([(run % 1_000) as u8; 32]) }
}

impl Fleet {
    fn new(mode: Merging, size: u64) -> Self {
        let (mergers, appointed, seats, dead, slow, absent, grumblers, leavers, orders) =
            Default::default();
        Self {
            seating: Seating::new(mode),
            now: Instant::now(),
            is_crowded: false,
            busy: (0..size).map(|run| (run, 1 + run as usize)).collect(),
            every: 1,
            steps: 0,
            mergers,
            appointed,
            seats,
            dead,
            slow,
            absent,
            grumblers,
            leavers,
            inherited: BTreeSet::new(),
            orders,
        }
    }

    fn seated(size: u64) -> Self {
        let mut fleet = Self::new(Merging::Always, size);
        fleet.play(SECOND);
        fleet.assert_all_seated();
        fleet
    }

    /// Returns the orders that were given meanwhile.
    fn play(&mut self, span: Duration) -> Vec<Order> {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
        std::mem::take(&mut self.orders)
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        for peer in self.appointed.drain(..).filter(|it| !self.absent.contains(&it.run)) {
            assert!(self.seating.on_linked(peer));
            self.mergers.insert(peer.run);
        }
        for (&run, &reports) in self.busy.iter().filter(|_| self.steps.is_multiple_of(self.every)) {
            let works =
                |merger: &&RunId| !self.dead.contains(merger) && !self.leavers.contains(&run);
            let merger = self.seats.get(&run).filter(works);
            let is_late =
                merger.is_some_and(|it| self.slow.contains(it)) || self.grumblers.contains(&run);
            let delay = Duration::from_millis(if is_late { 40 } else { 1 });
            let arrival = Arrival {
                was_merged: self.steps == 1 && self.inherited.contains(&run),
                from: peer(run),
                is_near: true,
                is_merged: merger.is_some(),
                delay,
                reports,
            };
            self.seating.on_batch(self.now, arrival);
        }
        let is_crowded = self.seating.inherits_crowd() || self.is_crowded;
        for order in self.seating.review(self.now, is_crowded) {
            self.orders.push(order);
            match order {
                Order::Appoint(peer) => self.appointed.push(peer),
                Order::Retire(merger) => self.hang_up(merger),
                Order::Seat { member, merger } => {
                    assert!(self.mergers.contains(&merger.run));
                    assert_eq!(self.seats.insert(member.run, merger.run), None);
                }
                Order::Unseat { member, merger } => {
                    assert_eq!(self.seats.remove(&member), Some(merger));
                }
            }
        }
    }

    fn hang_up(&mut self, merger: RunId) {
        self.mergers.remove(&merger);
        self.seats.retain(|_, at| *at != merger);
    }

    fn members_of(&self, merger: RunId) -> Vec<RunId> {
        self.seats.iter().filter(|(_, at)| **at == merger).map(|(run, _)| *run).collect()
    }

    fn assert_all_seated(&self) {
        assert!(self.busy.keys().all(|run| self.seats.contains_key(run)), "{:?}", self.seats);
        assert!(self.mergers.iter().all(|it| self.members_of(*it).len() <= MEMBERS));
    }
}

fn retired(orders: &[Order]) -> Vec<RunId> {
    orders
        .iter()
        .filter_map(|it| if let Order::Retire(run) = it { Some(*run) } else { None })
        .collect()
}

#[test]
fn the_runs_that_serve_least_merge_and_all_get_seats_that_last() {
    for size in [2, 5, 16, 17, 200] {
        let mut fleet = Fleet::seated(size);
        assert!(fleet.mergers.iter().copied().eq(0..fleet.mergers.len() as u64));
        assert!(fleet.mergers.len() > 1 && fleet.mergers.len() <= 2 + size as usize / 4);
        assert_eq!(fleet.play(60 * SECOND), []);
    }
}

#[test]
fn merging_begins_with_a_crowd_and_ends_when_the_load_does() {
    let mut never = Fleet { is_crowded: true, ..Fleet::new(Merging::Never, 250) };
    let mut fleet = Fleet::new(Merging::WhenCrowded, 250);
    assert_eq!([never.play(SECOND), fleet.play(SECOND)], [[], []]);
    fleet.is_crowded = true;
    fleet.play(SECOND);
    fleet.assert_all_seated();
    fleet.is_crowded = false;
    fleet.busy.retain(|run, _| *run < 4);
    fleet.play(60 * SECOND);
    assert!(fleet.mergers.is_empty() && fleet.seats.is_empty());
    assert_eq!(fleet.play(60 * SECOND), []);
}

#[test]
fn only_an_appointed_run_may_connect_and_only_once() {
    let mut fleet = Fleet::new(Merging::Always, 5);
    fleet.step();
    let appointed = fleet.appointed[0];
    assert!(!fleet.seating.on_linked(peer(4)) && !fleet.seating.on_linked(peer(9)));
    assert!(!fleet.seating.on_linked(Peer { device: peer(4).device, ..appointed }));
    assert!(fleet.seating.on_linked(appointed) && !fleet.seating.on_linked(appointed));
}

#[test]
fn a_merger_that_never_connects_is_replaced() {
    let mut fleet = Fleet { absent: [0].into(), ..Fleet::new(Merging::Always, 40) };
    assert_eq!(retired(&fleet.play(2 * SECOND)), [0]);
    fleet.assert_all_seated();
}

#[test]
fn a_dead_or_slow_merger_is_replaced_and_no_other() {
    for (size, every, is_dead) in [8, 100]
        .into_iter()
        .flat_map(|size| [(size, 1, true), (size, 1, false), (size, 5, true), (size, 5, false)])
    {
        let mut fleet = Fleet { every, ..Fleet::seated(size) };
        for _ in 0..3 {
            let merger = *fleet.mergers.first().unwrap();
            if is_dead { &mut fleet.dead } else { &mut fleet.slow }.insert(merger);
            let case = format!("{size} runs, a batch in {every} steps, dead: {is_dead}");
            assert_eq!(retired(&fleet.play(3 * SECOND / 2)), [merger], "{case}");
            assert_eq!(retired(&fleet.play(3 * SECOND)), NOBODY, "{case}");
            fleet.assert_all_seated();
        }
    }
}

#[test]
fn a_device_that_failed_as_a_merger_gains_no_post_by_a_new_run() {
    let mut fleet = Fleet::seated(8);
    fleet.busy.remove(&0);
    fleet.busy.insert(1_000, 0);
    fleet.seating.on_failure(fleet.now, 0);
    fleet.hang_up(0);
    fleet.play(5 * SECOND);
    assert_eq!(fleet.mergers, [1, 2].into());
}

#[test]
fn a_merger_that_was_left_long_ago_can_merge_again() {
    let mut fleet = Fleet { dead: [0].into(), ..Fleet::seated(8) };
    assert_eq!(retired(&fleet.play(SECOND)), [0]);
    fleet.dead.clear();
    fleet.play(600 * SECOND);
    fleet.seating.on_failure(fleet.now, 1);
    fleet.hang_up(1);
    assert_eq!(retired(&fleet.play(5 * SECOND)), NOBODY);
    assert!(fleet.mergers.contains(&0));
}

#[test]
fn one_member_cannot_have_a_merger_replaced_and_is_seated_ever_less_often() {
    let mut fleet = Fleet { grumblers: [20].into(), leavers: [21].into(), ..Fleet::seated(40) };
    let (first, later) = (fleet.play(60 * SECOND), fleet.play(60 * SECOND));
    assert_eq!([retired(&first), retired(&later)], [[], NOBODY]);
    assert!(later.len() < first.len() / 2, "{later:?}");
}

#[test]
fn runs_that_have_gone_are_forgotten() {
    let mut fleet = Fleet::seated(100);
    fleet.busy.clear();
    fleet.play(60 * SECOND);
    assert!(fleet.seats.is_empty() && fleet.mergers.is_empty() && fleet.seating.runs.is_empty());
}

#[test]
fn idle_runs_that_greet_a_new_leader_get_neither_seats_nor_posts() {
    let mut fleet = Fleet::new(Merging::WhenCrowded, 20);
    fleet.is_crowded = true;
    fleet.play(SECOND);
    fleet.assert_all_seated();
    fleet.busy.extend((100..600).map(|run| (run, 0)));
    let mut orders = fleet.play(3 * STEP);
    fleet.busy.retain(|run, _| *run < 100);
    orders.extend(fleet.play(SECOND));
    assert_eq!(orders, []);
}

#[test]
fn a_new_leader_seats_the_last_ones_crowd_at_once_but_not_a_few_who_say_so() {
    let [mut crowd, mut few] = [40, MEMBERS as u64 - 1].map(|inherited| Fleet {
        inherited: (0..inherited).collect(),
        ..Fleet::new(Merging::WhenCrowded, 40)
    });
    crowd.play(2 * STEP);
    crowd.assert_all_seated();
    assert_eq!(few.play(SECOND), []);
}
