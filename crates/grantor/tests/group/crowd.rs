//! A cut of `scripts/many-hosts.py`: more refills than the leader's machine has packets for.
//!
//! The load is the same throughout. It grows for the leader's card, where each packet of a peer
//! stands for ever more. First the card has no limit, which shows what the load costs directly.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use countdown_budget::{Budget, Leaf, Taken, Time};
use countdown_grantor::{GrantorStats, Merging};
use countdown_model::{DeviceId, RunId};
use countdown_wire::{Network, RefillEvent, RefillLink};
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::card::Card;
use crate::cluster::*;
use crate::link::key;
use crate::mergers::take_members;
use crate::paused::Bed;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const PACKETS_A_SECOND: u32 = 75_000;
/// Sent directly, the load then needs two, four and eight times what the card passes.
const WEIGHTS: [u32; 3] = [6, 12, 24];
const PEERS: u8 = 56;
const READERS: usize = 200;
/// In each millisecond so many readers move to another peer, and make a burst of reads there.
const HOPS: usize = 10;
const BURST: u64 = 4;

struct Crowd {
    bed: Bed,
    card: Arc<Mutex<Card>>,
    reads: Arc<Mutex<Reads>>,
    waits: Waits,
    _tasks: JoinSet<()>,
}

type Waits = Arc<Mutex<Vec<Duration>>>;

#[derive(Clone, Copy, Debug, Default)]
struct Reads {
    asked: u64,
    served: u64,
    refused: u64,
}

/// What happened in one second.
#[derive(Debug)]
struct Counts {
    reads: Reads,
    /// Weighted, at the leader's card.
    packets: u64,
    batches: u64,
    merged_batches: u64,
    elections: u64,
}

enum Visit {
    Begins(Leaf),
    Ends(Leaf),
}

impl Crowd {
    async fn new(merging: Merging) -> Self {
        let (card, reads) = (Arc::<Mutex<Card>>::default(), Arc::default());
        let waits = Waits::default();
        let bed = Bed::with_card(merging, card.clone()).await;
        let (mut tasks, mut peers, mut leaves) = (JoinSet::new(), Vec::new(), Vec::new());
        for number in 0..PEERS {
            let (port, group) = bed.another_peer(DeviceId([100 + number; 32])).await;
            let (run, (peer, visits)) = (start_run(&group).await, unbounded_channel());
            tasks.spawn(serve(group.refills(), run, visits, Arc::clone(&reads), waits.clone()));
            tasks.spawn(take_members(port.listen("").await.unwrap(), group));
            peers.push(peer);
        }
        for _ in 0..READERS {
            leaves.push(Leaf { cap: grant(&bed.group).await, reader: bed.admin.device() });
        }
        tasks.spawn(hop(leaves, peers, Arc::clone(&reads)));
        {
            let mut card = card.lock();
            (card.owners, card.weight) = ([key(&bed, 0)].into(), WEIGHTS[0]);
            card.grantors = (0..3).map(|index| key(&bed, index)).collect();
        }
        sleep(SECOND).await;
        Self { bed, card, reads, waits, _tasks: tasks }
    }

    fn leader(&self) -> GrantorStats {
        self.bed.grantors[0].0.stats()
    }

    async fn count(&self) -> Counts {
        let latest_term = || self.bed.grantors.iter().map(|it| it.0.status().term).max().unwrap();
        let (before, term) = (self.leader(), latest_term());
        (*self.reads.lock(), self.card.lock().packets) = Default::default();
        sleep(SECOND).await;
        let after = self.leader();
        let counts = Counts {
            reads: *self.reads.lock(),
            packets: self.card.lock().packets,
            batches: after.refill_batches_total - before.refill_batches_total,
            merged_batches: after.merged_batches_total - before.merged_batches_total,
            elections: latest_term() - term,
        };
        println!("weight {}: {counts:?}", self.card.lock().weight);
        counts
    }

    /// Plays two seconds at `weight`, in which reads must be served, and returns the second one.
    async fn surge(&self, weight: u32) -> Counts {
        self.weigh(weight);
        let [onset, settled] = [self.count().await, self.count().await];
        for counts @ Counts { reads, elections, .. } in [&onset, &settled] {
            assert_eq!((reads.refused, *elections), (0, 0), "weight {weight}: {counts:?}");
            assert!(reads.served >= reads.asked * 8 / 10, "weight {weight}: {counts:?}");
        }
        settled
    }

    /// Plays two seconds at `weight`, and returns the mean and the p99 of the reads' waits.
    async fn waits(&self, weight: u32) -> [Duration; 2] {
        self.weigh(weight);
        self.waits.lock().clear();
        sleep(2 * SECOND).await;
        let mut waits = std::mem::take(&mut *self.waits.lock());
        waits.sort();
        [waits.iter().sum::<Duration>() / waits.len() as u32, waits[waits.len() * 99 / 100]]
    }

    fn weigh(&self, weight: u32) {
        let mut card = self.card.lock();
        (card.cost, card.weight) = (SECOND / PACKETS_A_SECOND, weight);
    }

    /// From now on the followers' cards have a limit too.
    fn pause_leader(&self, time: Duration) {
        let mut card = self.card.lock();
        card.owners = card.grantors.clone();
        card.stall(key(&self.bed, 0), time);
    }

    /// The packets that a second of the load takes while nothing holds it back, unweighted.
    async fn direct_packets(&self) -> u64 {
        let counts = self.count().await;
        assert_eq!((counts.merged_batches, self.leader().batch_gap_us), (0, 0));
        let packets = counts.packets / u64::from(WEIGHTS[0]);
        let most = packets * u64::from(WEIGHTS[2]);
        assert!(most > 6 * u64::from(PACKETS_A_SECOND), "the load is too light: {counts:?}");
        packets
    }
}

/// The readers keep their pace however long their reads wait.
async fn hop(leaves: Vec<Leaf>, peers: Vec<UnboundedSender<Visit>>, reads: Arc<Mutex<Reads>>) {
    let mut places = vec![0; leaves.len()];
    for turn in 0_usize.. {
        let draw = blake3::hash(&(turn as u64).to_le_bytes()).as_bytes()[0];
        let (reader, next) = (turn % leaves.len(), usize::from(draw) * peers.len() / 256);
        let last = std::mem::replace(&mut places[reader], next);
        peers[last].send(Visit::Ends(leaves[reader])).unwrap();
        peers[next].send(Visit::Begins(leaves[reader])).unwrap();
        reads.lock().asked += BURST;
        if turn % HOPS == 0 {
            sleep(MS).await;
        }
    }
}

/// A peer with no content: a read is served as soon as it has a unit.
async fn serve(
    mut link: RefillLink,
    run: RunId,
    mut visits: UnboundedReceiver<Visit>,
    reads: Arc<Mutex<Reads>>,
    waits: Waits,
) {
    let (start, mut budget) = (Instant::now(), Budget::new(run, 4 * MS));
    let mut timer = pin!(sleep_until(start));
    let finish = |budget: &mut Budget<Instant>, taken: Taken, asked: Instant| {
        waits.lock().push(asked.elapsed());
        let mut reads = reads.lock();
        match taken {
            Ok(unit) => {
                budget.spend(start.elapsed(), unit);
                reads.served += 1;
            }
            Err(_) => reads.refused += 1,
        }
    };
    budget.resynchronise(Time::ZERO, link.path());
    loop {
        let wake = budget.poll_timeout();
        wake.inspect(|at| timer.as_mut().reset(start + *at));
        tokio::select! {
            biased;
            event = link.next() => match event {
                RefillEvent::Notice(notice) => budget.handle_notice(start.elapsed(), notice),
                RefillEvent::Checked(_) => unreachable!("it sends no check"),
                RefillEvent::Expect(..) => unreachable!("it is no on-demand mirror"),
                RefillEvent::Moved => budget.resynchronise(start.elapsed(), link.path()),
            },
            Some(visit) = visits.recv() => match (visit, start.elapsed()) {
                (Visit::Ends(leaf), now) => budget.release(now, leaf),
                (Visit::Begins(leaf), now) => for _ in 0..BURST {
                    if let Some(taken) = budget.take(now, leaf, Instant::now) {
                        finish(&mut budget, taken, Instant::now());
                    }
                },
            },
            () = &mut timer, if wake.is_some() => {}
        }
        while let Some((asked, taken)) = budget.poll_woken() {
            finish(&mut budget, taken, asked);
        }
        std::iter::from_fn(|| budget.poll_batch(start.elapsed())).for_each(|it| link.send(it));
    }
}

#[tokio::test(start_paused = true)]
async fn the_gap_alone_keeps_a_crowded_leader_in_office_and_reads_served() {
    let crowd = Crowd::new(Merging::Never).await;
    crowd.direct_packets().await;
    let [twice, more @ ..] = WEIGHTS;
    // A card that is never idle has a standing queue, in which the group's own packets wait too.
    let counts = crowd.surge(twice).await;
    assert!(counts.packets <= u64::from(PACKETS_A_SECOND) * 97 / 100, "{counts:?}");
    // Now even the widest gap fills the card.
    for weight in more {
        assert_eq!(crowd.surge(weight).await.merged_batches, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn mergers_come_by_themselves_and_save_a_crowded_leader_most_packets() {
    let crowd = Crowd::new(Merging::default()).await;
    let direct = crowd.direct_packets().await;
    for weight in WEIGHTS {
        let counts = crowd.surge(weight).await;
        let Counts { reads, batches, merged_batches, packets, .. } = counts;
        assert!(crowd.leader().mergers > 1 && merged_batches > batches * 9 / 10, "{counts:?}");
        assert!(reads.served >= reads.asked * 99 / 100, "{counts:?}");
        assert!(packets / u64::from(weight) <= direct / 4, "{counts:?} against {direct}");
    }
}

#[tokio::test(start_paused = true)]
async fn mergers_come_even_if_a_sudden_surge_leaves_each_peer_few_answers() {
    let crowd = Crowd::new(Merging::default()).await;
    crowd.weigh(32);
    // The load is over ten times the card's.
    let onset = crowd.count().await;
    assert_eq!((onset.reads.refused, onset.elections), (0, 0), "{onset:?}");
    let counts = crowd.surge(32).await;
    assert!(counts.merged_batches > counts.batches * 9 / 10, "{counts:?}");
    assert!(counts.reads.served >= counts.reads.asked * 99 / 100, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_crowded_leaders_successor_has_mergers_soon_and_works_off_the_backlog() {
    let crowd = Crowd::new(Merging::default()).await;
    crowd.surge(WEIGHTS[1]).await;
    crowd.pause_leader(2 * SECOND);
    *crowd.reads.lock() = Reads::default();
    sleep(SECOND / 2).await;
    let reads = *crowd.reads.lock();
    assert!(reads.refused == 0 && reads.served >= reads.asked * 95 / 100, "{reads:?}");
    let mergers = crowd.bed.grantors[1..].iter().map(|(grantor, _)| grantor.stats().mergers);
    assert_eq!(mergers.max(), Some(4));
}

#[tokio::test(start_paused = true)]
async fn a_crowded_leaders_successor_paces_the_crowd_from_its_first_batches() {
    let crowd = Crowd::new(Merging::default()).await;
    crowd.surge(WEIGHTS[1]).await;
    crowd.pause_leader(3 * SECOND);
    // An interval that has to grow from nothing gives 40 and 320 ms.
    let [mean, p99] = crowd.waits(WEIGHTS[1]).await;
    assert!(mean <= 35 * MS && p99 <= 300 * MS, "{mean:?}, {p99:?}");
}

#[tokio::test(start_paused = true)]
async fn notices_that_wait_for_an_answers_packet_keep_a_backlog_from_growing() {
    let crowd = Crowd::new(Merging::Never).await;
    crowd.waits(32).await;
    let [_, p99] = crowd.waits(32).await;
    assert!(p99 <= 200 * MS, "{p99:?}");
}

/// An open bug: see `journal/bugs/late-reads.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "reads were late")]
async fn a_leader_that_falls_under_ten_times_its_packets_makes_no_read_late() {
    let crowd = Crowd::new(Merging::default()).await;
    crowd.surge(WEIGHTS[1]).await;
    crowd.pause_leader(3 * SECOND);
    let [_, p99] = crowd.waits(32).await;
    assert!(p99 <= 200 * MS, "reads were late: {p99:?}");
}
