//! The scheduler by itself, against peers that serve one request at a time. Time passes a millisecond at a step.
//! `crates/client/tests` runs it with sockets, refusals and lies.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use countdown_model::distance::{Bounds, Millis};
use countdown_model::query::{Mirror, Role};
use countdown_model::read::{ToPeer, Units};
use countdown_model::{CapId, DeviceId, Refusal, Scope};
use countdown_scheduler::{
    Candidate, ConnectionId, Event, Frame, Manner, Output, ReadId, Reply, Scheduler, Wanted,
};

const LEAF: CapId = CapId([1; 8]);
const MIB: u32 = 1 << 20;
/// On-demand mirrors have no source for reads of this length.
const UNSOURCED: u32 = 404;
/// Reads of this length are another leaf's, which wait for units for ever.
const UNFUNDED: u32 = 402;

#[derive(Default)]
struct Peer {
    /// What each request takes. Long replies arrive evenly over this time.
    service_ms: u64,
    is_frozen: bool,
    /// It answers only pings, as when its disk hangs.
    is_hung: bool,
    /// It then says so of each request, and gives back those that are cancelled.
    tells_of_hang: bool,
    is_relayed: bool,
    /// It says after each reply that loss holds the connection back.
    is_lossy: bool,
    /// What its connections show.
    distance: Option<Duration>,
    fetches: bool,
    /// Its replies say that they waited for a unit, and that none is left.
    is_dry: bool,
    /// It holds its requests, and its pongs say that it cannot get units.
    is_cut_off: bool,
    /// How many of its next replies have waited for a unit for that reason.
    held: usize,
    refusal: Option<Refusal>,
    queue: VecDeque<Request>,
    /// With the millisecond in which each arrives.
    coming: VecDeque<(u64, Request)>,
    longest_queue: usize,
    requests: usize,
    connections: Vec<ConnectionId>,
    hints: Vec<ToPeer>,
}

/// Connection, id, bytes and milliseconds done. A ping has no id.
type Request = (ConnectionId, Option<u64>, u32, u64);
/// A read's number and its bytes.
type Payload = (usize, u32);

struct Reader {
    scheduler: Scheduler<Payload>,
    peers: Vec<Peer>,
    candidates: Vec<Candidate>,
    start: Instant,
    ms: u64,
    /// How long requests queue on their way, and how late each tick is.
    delay_ms: u64,
    lateness_ms: u64,
    /// The scheduler is not told how long replies will be, as at the first read of a file.
    hides_sizes: bool,
    open: BTreeMap<usize, ReadId>,
    /// When each read began, and its wait or its failure.
    reads: Vec<(u64, Option<Result<u64, Event>>)>,
}

impl Reader {
    fn new(depots: usize, role: Role, service_ms: &[u64]) -> Self {
        let mut scheduler = Scheduler::new(99, depots);
        let candidates = (0..service_ms.len() as u8).map(|it| Candidate {
            peer: scheduler.add_peer(DeviceId([it; 32])),
            role,
            tier: 1,
            is_whole: true,
        });
        let candidates = candidates.collect();
        let peers = service_ms.iter().map(|it| Peer { service_ms: *it, ..Peer::default() });
        let (peers, start) = (peers.collect(), Instant::now());
        Self {
            scheduler,
            peers,
            candidates,
            start,
            ms: 0,
            delay_ms: 0,
            lateness_ms: 0,
            hides_sizes: false,
            open: BTreeMap::new(),
            reads: Vec::new(),
        }
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.ms)
    }

    fn read(&mut self, manner: Manner, bytes: u32, folder: u64) {
        let (now, number) = (self.now(), self.reads.len());
        let (candidates, deadline) = (self.candidates.clone().into(), now + Duration::from_secs(9));
        let wanted = Wanted {
            leaf: if bytes == UNFUNDED { CapId([2; 8]) } else { LEAF },
            candidates,
            folder,
            bytes: if self.hides_sizes { 0 } else { bytes },
            is_long: bytes == MIB,
            manner,
            deadline,
        };
        self.open.insert(number, self.scheduler.submit(wanted, (number, bytes), now));
        self.reads.push((self.ms, None));
    }

    /// Starts a short read in one of 20 folders at every `gap_ms`, whatever the answers.
    fn offer(&mut self, for_ms: u64, gap_ms: u64) {
        for turn in 0..for_ms / gap_ms {
            self.read(Manner::Prompt, 1_000, (turn % 20).wrapping_mul(0x2545_f491_4f6c_dd1d));
            (0..gap_ms).for_each(|_| self.step());
        }
    }

    /// Keeps `depth` reads open until `count` have ended. Returns the time.
    fn work_through(&mut self, count: usize, depth: usize, manner: Manner, bytes: u32) -> u64 {
        for _ in 0..count {
            while self.open.len() >= depth {
                self.step();
            }
            self.read(manner, bytes, 0);
        }
        self.settle();
        self.ms
    }

    fn settle(&mut self) {
        while !self.open.is_empty() {
            self.step();
        }
    }

    fn step(&mut self) {
        self.ms += 1;
        let now = self.now();
        if self.ms.is_multiple_of(50 + self.lateness_ms) {
            self.scheduler.tick(now);
        }
        for output in Vec::from_iter(self.scheduler.outputs(now)) {
            match output {
                Output::Dial(id) => {
                    self.peers[id.peer.0].connections.push(id);
                    if !self.peers[id.peer.0].is_frozen {
                        if let Some(distance) = self.peers[id.peer.0].distance {
                            self.scheduler.on_distance(id, distance);
                        }
                        self.scheduler.on_connected(id, self.peers[id.peer.0].is_relayed, now);
                    }
                }
                Output::Wake(_) | Output::Tell(_, Event::Troubled) => {}
                Output::Tell((number, _), event) => self.end(number, Some(event)),
            }
        }
        for peer in &mut self.peers {
            for &to in &peer.connections {
                let (mut late, mut stalled, mut cancelled) = (None, Vec::new(), Vec::new());
                self.scheduler.check(to, now);
                self.scheduler.drain(to, now, |frame| match frame {
                    Frame::Request(_, (_, UNFUNDED)) => {}
                    Frame::Request(id, (_, bytes)) => {
                        peer.requests += 1;
                        stalled.extend((peer.is_hung && peer.tells_of_hang).then_some(id));
                        let request = (to, Some(id), *bytes, 0);
                        match self.delay_ms {
                            0 => peer.queue.push_back(request),
                            delay => peer.coming.push_back((self.ms + delay, request)),
                        }
                    }
                    Frame::Message(ToPeer::Ping) => peer.queue.push_back((to, None, 0, 0)),
                    Frame::Message(ToPeer::Late { cap }) => late = Some(*cap),
                    Frame::Message(ToPeer::Cancel { id }) if peer.tells_of_hang => {
                        cancelled.push(*id)
                    }
                    Frame::Message(hint) => peer.hints.push(hint.clone()),
                });
                stalled.into_iter().for_each(|id| self.scheduler.on_stalled(to, id, now));
                for id in cancelled {
                    peer.queue.retain(|it| it.1 != Some(id));
                    let refusal = Refusal::Unavailable("cancelled".into());
                    self.scheduler.on_reply(to, id, Reply::Refused(&refusal), now);
                }
                // `crowds.rs` has readers with rivals.
                if let Some(cap) = late.filter(|_| !peer.is_frozen) {
                    self.scheduler.on_pace(to, cap, Duration::ZERO, now);
                }
            }
            while let Some((_, request)) = peer.coming.pop_front_if(|it| it.0 <= self.ms) {
                peer.queue.push_back(request);
            }
            peer.longest_queue = peer.longest_queue.max(peer.queue.len());
        }
        (0..self.peers.len()).for_each(|peer| self.serve(peer));
    }

    fn serve(&mut self, index: usize) {
        let (now, peer) = (self.now(), &mut self.peers[index]);
        if peer.is_cut_off {
            peer.held = peer.queue.iter().filter(|it| it.1.is_some()).count();
        }
        let next =
            peer.queue.iter().position(|it| !(peer.is_cut_off || peer.is_hung) || it.1.is_none());
        let next = next.filter(|_| !peer.is_frozen).and_then(|at| peer.queue.remove(at));
        let Some((to, id, bytes, done)) = next else { return };
        let Some(id) = id else {
            self.scheduler.on_bytes(to, 1, true, now);
            self.scheduler.on_pong(to, peer.is_cut_off, false, now);
            return self.serve(index);
        };
        let is_whole = done + 1 >= peer.service_ms;
        if is_whole || bytes == MIB {
            self.scheduler.on_bytes(to, u64::from(bytes) / peer.service_ms, is_whole, now);
        }
        if !is_whole {
            return peer.queue.push_front((to, Some(id), bytes, done + 1));
        }
        let waited = peer.is_dry || peer.held > 0;
        peer.held = peer.held.saturating_sub(1);
        let units = Units { left: if peer.is_dry { 0 } else { 16 }, waited };
        let lacks = bytes == UNSOURCED && self.candidates[index].role == Role::OnDemand;
        let refusal = peer.refusal.clone().or(lacks.then_some(Refusal::NoPeer));
        let served = Reply::Served {
            bytes: bytes as usize,
            units,
            was_fetched: peer.fetches,
            disk: Duration::ZERO,
        };
        let reply = refusal.as_ref().map_or(served, Reply::Refused);
        let settled = self.scheduler.on_reply(to, id, reply, now).unwrap();
        if peer.is_lossy {
            self.scheduler.on_held_by_loss(to, now);
        }
        if settled.is_wanted && refusal == Some(Refusal::Exhausted) {
            self.end(settled.payload.0, Some(Event::Exhausted(to.peer)));
        } else if settled.is_wanted && refusal.is_some() {
            self.scheduler.resume(self.open[&settled.payload.0], now);
        } else if settled.is_wanted {
            self.end(settled.payload.0, None);
        }
    }

    fn end(&mut self, number: usize, failure: Option<Event>) {
        self.scheduler.finish(self.open.remove(&number).unwrap(), self.now());
        self.reads[number].1 = Some(failure.map_or(Ok(self.ms - self.reads[number].0), Err));
    }

    /// Of the reads that began from `since_ms` on, those that failed or took `limit_ms`.
    fn late(&self, since_ms: u64, limit_ms: u64) -> usize {
        let ends = self.reads.iter().filter(|it| it.0 >= since_ms).map(|it| it.1);
        ends.filter(|it| !matches!(it, Some(Ok(wait)) if *wait < limit_ms)).count()
    }

    fn requests(&self) -> Vec<usize> {
        self.peers.iter().map(|it| it.requests).collect()
    }
}

#[test]
fn a_light_leaf_has_one_depot_and_a_busy_one_tells_three() {
    let mut reader = Reader::new(3, Role::OnDemand, &[1; 5]);
    reader.offer(3_000, 100);
    assert_eq!(reader.requests(), [30, 0, 0, 0, 0]);
    assert!(reader.peers[0].hints.is_empty());
    reader.offer(3_000, 1);
    for (place, peer) in reader.peers.iter().enumerate() {
        assert_eq!(peer.requests > 300, place < 3, "{:?}", reader.requests());
        assert_eq!(
            peer.hints,
            Vec::from_iter((place < 3).then_some(ToPeer::Depots { cap: LEAF, depots: 3 }))
        );
    }
}

#[test]
fn a_folder_uses_two_depots_or_one_if_fetches_are_slow_or_three_if_units_are_short() {
    for (service_ms, is_dry, depots) in [(2, false, 2), (60, false, 1), (2, true, 3)] {
        let mut reader = Reader::new(3, Role::OnDemand, &[service_ms; 3]);
        reader.peers.iter_mut().for_each(|it| (it.is_dry, it.fetches) = (is_dry, depots == 1));
        reader.offer(2_000, 20);
        reader.settle();
        let before = reader.requests();
        reader.work_through(30, 12, Manner::Prompt, 1_000);
        let used = before.into_iter().zip(reader.requests()).filter(|(old, new)| old != new);
        assert_eq!(used.count(), depots);
    }
}

#[test]
fn a_copy_that_is_known_to_be_relayed_serves_only_while_the_direct_one_is_silent() {
    let mut reader = Reader::new(3, Role::Copy, &[5, 5]);
    reader.peers[0].is_relayed = true;
    let mut relayed = |is_frozen| {
        reader.peers[1].is_frozen = is_frozen;
        (0..100).for_each(|_| reader.step());
        reader.work_through(9, 3, Manner::Patient, MIB);
        std::mem::take(&mut reader.peers[0].requests)
    };
    assert!(relayed(false) <= 3);
    assert_eq!([false, true, false].map(relayed), [0, 9, 0]);
}

#[test]
fn a_frozen_depot_holds_up_only_the_few_reads_that_it_had_and_keeps_its_place() {
    for frozen in 0..3 {
        let mut reader = Reader::new(3, Role::OnDemand, &[1; 4]);
        reader.offer(1_000, 1);
        reader.peers[frozen].is_frozen = true;
        reader.offer(800, 1);
        reader.settle();
        assert!(reader.late(1_000, 10) <= 4, "{}", reader.late(1_000, 10));
        assert_eq!((reader.late(1_000, 90), reader.requests()[3]), (0, 0));
    }
}

#[test]
fn a_backlog_leaves_the_mirrors_whose_disks_hang() {
    let shapes =
        [(Manner::Download, MIB, 12), (Manner::Patient, MIB, 40), (Manner::Patient, 9, 300)];
    let hangs = [(1, 0), (2, 0), (3, 0), (1, 9_000), (3, 9_000)];
    for (manner, bytes, depth) in shapes {
        for (role, publisher_ms) in [(Role::Copy, 5), (Role::Copy, 250), (Role::OnDemand, 5)] {
            for (mirrors, after_ms) in hangs {
                let mut reader = Reader::new(3, role, &vec![150; mirrors + 1]);
                reader.candidates[mirrors].role = Role::Publisher;
                reader.peers[mirrors].service_ms = if bytes == MIB { publisher_ms } else { 5 };
                while reader.ms < after_ms + 20_000 {
                    let is_hung = reader.ms >= after_ms;
                    reader.peers[..mirrors].iter_mut().for_each(|it| it.is_hung = is_hung);
                    (reader.open.len()..depth).for_each(|_| reader.read(manner, bytes, 0));
                    reader.step();
                }
                reader.settle();
                let case = (manner, bytes, role, publisher_ms, mirrors, after_ms);
                assert_eq!(reader.late(0, u64::MAX), 0, "{case:?}");
            }
        }
    }
}

#[test]
fn a_backlog_at_peers_whose_disks_all_hang_ends_within_ten_seconds() {
    for peers in [1, 2, 5] {
        let mut reader = Reader::new(3, Role::Copy, &vec![20; peers]);
        (0..200).for_each(|_| reader.read(Manner::Download, MIB, 0));
        (0..500).for_each(|_| reader.step());
        reader.peers.iter_mut().for_each(|it| it.is_hung = true);
        reader.settle();
        assert!(reader.ms < 10_000, "{peers} peers: {} ms", reader.ms);
    }
}

#[test]
fn earlier_stalls_keep_only_a_starved_reader_at_a_frozen_peer_for_long() {
    for (lateness_ms, is_late) in [(0, false), (20, true)] {
        let mut reader = Reader::new(1, Role::Copy, &[1; 2]);
        reader.lateness_ms = lateness_ms;
        for stall_ms in [0, 120, 200, 350] {
            for (is_frozen, for_ms) in [(true, stall_ms), (false, 400)] {
                reader.peers.iter_mut().for_each(|it| it.is_frozen = is_frozen && it.requests > 0);
                reader.offer(for_ms, 5);
            }
        }
        let frozen_at = reader.ms;
        reader.peers[0].is_frozen = true;
        reader.offer(500, 5);
        reader.settle();
        assert_eq!(reader.late(frozen_at, 200) > 0, is_late, "{lateness_ms}");
    }
}

#[test]
fn a_depot_that_lacks_the_grantors_for_a_moment_keeps_its_units_and_is_soon_read_again() {
    let mut reader = Reader::new(3, Role::OnDemand, &[1; 4]);
    reader.offer(1_000, 1);
    reader.peers[1].is_cut_off = true;
    reader.offer(700, 1);
    reader.peers[1].is_cut_off = false;
    let before = reader.requests()[1];
    reader.offer(300, 1);
    assert!(reader.requests()[1] > before);
    assert_eq!(reader.requests()[3], 0);
    assert!(!reader.peers[1].hints.contains(&ToPeer::Release { cap: LEAF }));
}

#[test]
fn a_depot_that_is_gone_is_replaced_only_after_half_a_minute() {
    let mut reader = Reader::new(3, Role::OnDemand, &[1; 4]);
    reader.offer(1_000, 5);
    reader.peers[0].is_frozen = true;
    reader.offer(29_000, 5);
    assert_eq!(reader.requests()[3], 0);
    reader.offer(2_000, 5);
    reader.settle();
    assert!(reader.requests()[3] > 0 && reader.late(0, 100) == 0);
}

#[test]
fn a_first_depot_hears_of_the_others_before_they_are_read() {
    for folder in 0..20 {
        let mut reader = Reader::new(3, Role::OnDemand, &[1; 3]);
        for _ in 0..30 {
            reader.read(Manner::Prompt, 1_000, folder);
            reader.settle();
        }
        assert_eq!(reader.peers[0].hints, [ToPeer::Depots { cap: LEAF, depots: 3 }]);
    }
}

#[test]
fn a_file_with_no_source_holds_up_no_other_and_finds_a_full_copy_if_there_is_one() {
    for role in [Role::OnDemand, Role::Copy] {
        let mut reader = Reader::new(3, Role::OnDemand, &[1, 1, 1, 60, 60, 1]);
        reader.candidates[5].role = role;
        reader.offer(1_000, 2);
        for _ in 0..100 {
            reader.read(Manner::Prompt, UNSOURCED, 0);
            reader.offer(20, 2);
        }
        reader.settle();
        let failed = reader.late(0, u64::MAX);
        assert_eq!(failed, if role == Role::Copy { 0 } else { 100 });
        assert!(reader.late(0, 20) <= 100 && reader.late(0, 200) == failed, "{role:?}");
    }
}

#[test]
fn a_leaf_whose_three_depots_are_overloaded_brings_no_further_mirror_into_it() {
    let mut reader = Reader::new(3, Role::OnDemand, &[5; 6]);
    reader.offer(4_000, 1);
    assert_eq!(reader.requests()[3..], [0; 3]);
}

#[test]
fn a_job_that_needs_two_mirrors_gets_them_even_with_one_depot() {
    let mut reader = Reader::new(1, Role::OnDemand, &[3; 6]);
    reader.offer(10_000, 2);
    reader.settle();
    assert_eq!(reader.late(0, 200), 0, "{:?}", reader.requests());
    assert_eq!(reader.requests()[4..], [0, 0]);
}

#[test]
fn overload_serves_what_the_peer_can_in_time_and_clears_within_two_seconds() {
    for (service_ms, gap_ms) in [(2, 1), (3, 1), (3, 2)] {
        let mut reader = Reader::new(1, Role::Copy, &[service_ms]);
        reader.offer(10_000, gap_ms);
        reader.settle();
        let in_time = (reader.reads.len() - reader.late(0, 80 * service_ms)) as u64;
        assert!(in_time >= 9_000 / service_ms, "{in_time} at {service_ms} and {gap_ms}");
        assert!(reader.ms <= 12_300 && reader.peers[0].longest_queue <= 70, "{}", reader.ms);
        assert!(reader.reads.iter().all(|it| matches!(it.1, Some(Ok(_) | Err(Event::Shed)))));
    }
}

#[test]
fn a_reader_keeps_up_when_its_path_or_its_own_machine_slows_down() {
    for (delay_ms, lateness_ms) in [(90, 0), (200, 20)] {
        let mut reader = Reader::new(1, Role::Copy, &[1]);
        reader.offer(1_000, 1);
        (reader.delay_ms, reader.lateness_ms) = (delay_ms, lateness_ms);
        reader.offer(8_000, 1);
        reader.settle();
        assert_eq!((reader.late(0, u64::MAX), reader.late(0, 1_000)), (0, 0), "{delay_ms}");
    }
}

#[test]
fn a_quick_peer_that_names_an_endless_pace_holds_up_no_read() {
    let mut reader = Reader::new(1, Role::Copy, &[2]);
    reader.offer(100, 5);
    reader.scheduler.on_pace(reader.peers[0].connections[0], LEAF, Duration::MAX, reader.now());
    reader.offer(3_000, 5);
    reader.settle();
    assert_eq!(reader.late(0, 50), 0);
}

#[test]
fn a_surge_of_a_third_beyond_the_peer_refuses_nothing() {
    let mut reader = Reader::new(1, Role::Copy, &[4]);
    reader.offer(8_000, 3);
    reader.offer(4_000, 6);
    reader.settle();
    assert_eq!(reader.late(0, u64::MAX), 0);
}

#[test]
fn a_peer_that_crawls_for_three_seconds_has_nothing_refused() {
    let mut reader = Reader::new(1, Role::Copy, &[40]);
    reader.offer(3_000, 2);
    reader.peers[0].service_ms = 1;
    reader.offer(4_000, 2);
    reader.settle();
    assert_eq!((reader.late(0, u64::MAX), reader.late(3_200, 200)), (0, 0));
}

#[test]
fn no_read_starves_in_a_backlog_that_grows_slowly() {
    let mut reader = Reader::new(1, Role::Copy, &[11]);
    reader.offer(30_000, 10);
    reader.settle();
    assert_eq!(reader.late(0, 10_000), 0);
}

#[test]
fn replies_to_another_leaf_put_off_no_deadline() {
    let mut reader = Reader::new(1, Role::Copy, &[5]);
    (0..1_000).for_each(|_| reader.read(Manner::Patient, UNFUNDED, 0));
    reader.offer(9_100, 6);
    assert!(reader.reads[..1_000].iter().all(|it| it.1 == Some(Err(Event::Expired))));
}

#[test]
fn callers_that_block_are_served_in_order_beside_an_overload() {
    let (mut reader, mut patient) = (Reader::new(1, Role::Copy, &[3]), Vec::new());
    reader.offer(3_000, 1);
    for _ in 0..1_000 {
        patient.push(reader.reads.len());
        reader.read(Manner::Patient, 1_000, 0);
    }
    reader.offer(7_000, 1);
    assert!(patient.iter().map(|it| reader.reads[*it].1.unwrap().unwrap()).is_sorted());
}

#[test]
fn a_long_list_of_work_is_no_overload_however_slow_the_peer() {
    for depth in [300, 1_000] {
        let mut reader = Reader::new(1, Role::Copy, &[30]);
        assert!(reader.work_through(1_000, depth, Manner::Prompt, 1_000) > 30_000);
        assert_eq!((reader.late(0, u64::MAX), reader.requests()[0]), (0, 1_000));
    }
}

#[test]
fn a_backlog_at_a_peer_that_stops_ends_within_ten_seconds() {
    let mut reader = Reader::new(1, Role::Copy, &[30]);
    (0..1_000).for_each(|_| reader.read(Manner::Patient, 1_000, 0));
    (0..12_000).for_each(|_| reader.step());
    reader.peers[0].is_frozen = true;
    reader.settle();
    assert!((17_000..22_000).contains(&reader.ms), "{}", reader.ms);
    assert_eq!(reader.reads[999].1, Some(Err(Event::Expired)));
}

#[test]
fn a_backlog_loses_the_time_that_it_had_earned_once_the_window_is_held_elsewhere() {
    let mut reader = Reader::new(1, Role::Copy, &[30]);
    (0..1_000).for_each(|_| reader.read(Manner::Prompt, 1_000, 0));
    (0..6_000).for_each(|_| reader.step());
    reader.peers[0].refusal = Some(Refusal::WindowHeld(Vec::new()));
    reader.settle();
    assert_eq!(reader.ms, 9_000);
}

#[test]
fn a_backlog_that_had_got_on_earns_no_last_chance_once_every_peer_turns_it_away() {
    let mut reader = Reader::new(1, Role::Copy, &[30, 1]);
    reader.peers[1].refusal = Some(Refusal::NoMajority);
    (0..300).for_each(|_| reader.read(Manner::Patient, 1_000, 0));
    (0..3_000).for_each(|_| reader.step());
    (reader.peers[0].service_ms, reader.peers[0].refusal) = (1, Some(Refusal::NoMajority));
    reader.settle();
    assert!((9_000..10_000).contains(&reader.ms), "{}", reader.ms);
}

#[test]
fn a_rare_slow_fetch_does_not_keep_a_stream_of_hits_to_one_depot() {
    let mut reader = Reader::new(3, Role::OnDemand, &[65; 3]);
    reader.peers[0].fetches = true;
    reader.work_through(1, 1, Manner::Prompt, 1_000);
    reader.peers.iter_mut().for_each(|it| (it.service_ms, it.fetches) = (1, false));
    let took = reader.work_through(600, 12, Manner::Prompt, 1_000);
    assert!(took < 450, "{took}");
}

#[test]
fn reads_leave_a_disk_that_is_said_to_hang_unless_it_has_the_only_copy() {
    for copies in [1, 2] {
        let mut reader = Reader::new(1, Role::Copy, &vec![1; copies]);
        (reader.peers[0].is_hung, reader.peers[0].tells_of_hang) = (true, true);
        reader.offer(7_000, 125);
        reader.peers[0].is_hung = false;
        reader.settle();
        assert_eq!(reader.late(0, if copies == 1 { u64::MAX } else { 100 }), 0);
    }
}

#[test]
fn a_flood_under_a_used_up_count_is_told_so_and_no_read_after_a_top_up_is() {
    let mut reader = Reader::new(1, Role::Copy, &[1]);
    (reader.delay_ms, reader.peers[0].refusal) = (200, Some(Refusal::Exhausted));
    reader.offer(6_000, 1);
    assert!(reader.open.len() < 600, "{} wait", reader.open.len());
    let mut ends = reader.reads.iter().filter_map(|it| it.1);
    assert!(ends.all(|it| matches!(it, Err(Event::Exhausted(_)))));

    // One more refusal was already on its way at the top-up.
    while reader.peers[0].queue.iter().all(|it| it.1.is_none()) {
        reader.peers[0].is_frozen = true;
        reader.step();
    }
    reader.peers[0].is_frozen = false;
    let topped_up = reader.ms;
    (0..100).for_each(|_| reader.read(Manner::Prompt, 1_000, 0));
    reader.step();
    reader.peers[0].refusal = None;
    reader.settle();
    assert_eq!(reader.late(topped_up, u64::MAX), 0);
}

#[test]
fn a_slow_mirror_gets_two_blocks_of_a_download_which_are_repeated_only_with_spare_units() {
    for (spare_units, requests, times) in [(0, 64, 8_000..8_100), (9, 66, 0..1_000)] {
        let mut reader = Reader::new(1, Role::Copy, &[4_000, 8]);
        reader.scheduler.set_spare_units(LEAF, spare_units);
        let took = reader.work_through(64, 16, Manner::Download, MIB);
        assert!(times.contains(&took), "{took}");
        assert_eq!(reader.requests(), [2, requests - 2]);
    }
}

#[test]
fn first_reads_of_files_leave_a_mirror_that_trickles() {
    let mut reader = Reader::new(1, Role::Copy, &[4_000, 8]);
    (reader.candidates[0].role, reader.hides_sizes) = (Role::OnDemand, true);
    reader.work_through(12, 1, Manner::Patient, MIB);
    assert_eq!(reader.requests(), [1, 11]);
}

#[test]
fn long_reads_get_three_connections_on_a_wide_link_and_one_on_a_thin_one() {
    for (service_ms, connections, depth_mib) in [(8, 3, 8), (1_500, 1, 2)] {
        let mut reader = Reader::new(1, Role::Copy, &[service_ms]);
        reader.work_through(40, 8, Manner::Patient, MIB);
        assert_eq!(reader.peers[0].connections.len(), connections);
        assert_eq!(reader.scheduler.depth(LEAF).bytes >> 20, depth_mib);
    }
}

#[test]
fn a_stream_adds_a_second_mirror_to_shorten_its_queue_but_never_the_publisher() {
    for (role, is_used) in [(Role::Copy, true), (Role::Publisher, false)] {
        let mut reader = Reader::new(1, Role::Copy, &[40, 40]);
        reader.candidates[1].role = role;
        reader.work_through(100, 8, Manner::Patient, MIB);
        let requests = reader.requests()[1];
        assert!(if is_used { requests > 40 } else { requests == 0 }, "{role:?}: {requests}");
    }
}

#[test]
fn one_early_reply_ahead_of_a_read_does_not_put_off_its_deadline() {
    let mut reader = Reader::new(1, Role::Copy, &[3_000]);
    (0..2).for_each(|_| reader.read(Manner::Prompt, 1_000, 0));
    // Its pings are lost, so that the path does not seem crowded.
    while reader.open.len() == 2 {
        reader.peers[0].queue.retain(|it| it.1.is_some());
        reader.step();
    }
    reader.peers[0].is_frozen = true;
    reader.settle();
    assert_eq!((reader.ms, reader.reads[1].1), (9_000, Some(Err(Event::Expired))));
}

/// A reader with one read, whose dial the frozen peer's machine has answered only after a second.
fn after_a_slow_dial() -> (Reader, ConnectionId) {
    let mut reader = Reader::new(1, Role::Copy, &[1]);
    reader.peers[0].is_frozen = true;
    reader.read(Manner::Prompt, 1_000, 0);
    (0..1_000).for_each(|_| reader.step());
    let connection = reader.peers[0].connections[0];
    reader.scheduler.on_socket(connection, reader.now());
    assert!(reader.scheduler.is_excused(connection.peer, reader.now()));
    (reader, connection)
}

#[test]
fn a_slow_dial_excuses_no_silence_that_follows_a_quick_round_trip() {
    let (mut reader, connection) = after_a_slow_dial();
    reader.peers[0].is_frozen = false;
    reader.scheduler.on_connected(connection, false, reader.now());
    reader.settle();
    reader.peers[0].is_frozen = true;
    reader.read(Manner::Prompt, 1_000, 0);
    reader.settle();
    assert!(reader.ms < reader.reads[1].0 + 10_000, "{}", reader.ms);
}

/// When a read ends that is never answered. After a cut of 8 s, the kernel's repeat of a dial gets through.
fn end_after_a_late_socket(handshake_ms: u64, round_trip_ms: u64) -> u64 {
    let mut reader = Reader::new(1, Role::Copy, &[1]);
    reader.peers[0].is_frozen = true;
    reader.read(Manner::Test, UNFUNDED, 0);
    (0..8_000).for_each(|_| reader.step());
    let connection = reader.peers[0].connections[0];
    reader.scheduler.on_socket(connection, reader.now());
    (0..handshake_ms).for_each(|_| reader.step());
    reader.scheduler.on_connected(connection, false, reader.now());
    (0..round_trip_ms).for_each(|_| reader.step());
    reader.peers[0].is_frozen = false;
    reader.step();
    reader.peers[0].is_frozen = true;
    reader.settle();
    reader.ms
}

#[test]
fn a_late_socket_earns_a_read_more_time_only_if_the_path_stays_slow() {
    for (round_trip_ms, ends) in [(1, 9_000..10_000), (600, 30_000..40_000)] {
        let end = end_after_a_late_socket(60, round_trip_ms);
        assert!(ends.contains(&end), "{end}");
    }
}

/// An open bug: see `journal/bugs/losses-after-a-cut-prolong-a-read.md`.
#[test]
#[should_panic(expected = "it ended after 107")]
fn packets_that_are_lost_after_a_cut_earn_a_read_no_more_time() {
    let end = end_after_a_late_socket(1_700, 1);
    assert!(end <= 10_000, "it ended after {end} ms");
}

#[test]
fn a_dial_that_fails_at_once_ends_an_excuse_and_one_that_times_out_does_not() {
    for (dial_ms, is_excused) in [(1, false), (5_000, true)] {
        let (mut reader, first) = after_a_slow_dial();
        reader.scheduler.on_closed(first, true, reader.now());
        while reader.peers[0].connections.len() == 1 {
            reader.step();
        }
        (0..dial_ms).for_each(|_| reader.step());
        reader.scheduler.on_closed(reader.peers[0].connections[1], true, reader.now());
        assert_eq!(reader.scheduler.is_excused(first.peer, reader.now()), is_excused);
    }
}

#[test]
fn news_reviews_no_more_of_thousands_of_reads_than_of_ten_and_a_tick_an_eighth() {
    // A tick also looks at 32 at each end, of which 8 have their turn anyway.
    for (reads, reviews) in [(10, (10, 40 * 8)), (5_000, (5_000 / 8 + 64 - 8, 40 * 8))] {
        let mut reader = Reader::new(1, Role::Copy, &[1]);
        reader.peers[0].is_frozen = true;
        (0..reads).for_each(|_| reader.read(Manner::Patient, 1_000, 0));
        // Until each has had its turn, and is stranded.
        (0..500).for_each(|_| reader.step());
        for _ in 0..40 {
            reader.scheduler.on_grantors_seen(reader.now());
            reader.step();
        }
        assert_eq!(reader.scheduler.reviews(), reviews);
        reader.peers[0].is_frozen = false;
        reader.scheduler.on_connected(reader.peers[0].connections[0], false, reader.now());
        reader.settle();
        assert_eq!(reader.late(0, u64::MAX), 0);
    }
}

#[test]
fn the_reads_that_sat_out_an_outage_follow_the_first_that_is_served_at_once() {
    let mut reader = Reader::new(1, Role::Copy, &[1]);
    reader.peers[0].refusal = Some(Refusal::NoMajority);
    reader.offer(3_000, 1);
    reader.peers[0].refusal = None;
    while reader.open.len() == 3_000 {
        reader.step();
    }
    (0..10).for_each(|_| reader.step());
    assert!(reader.open.len() <= 2_990, "{} wait", reader.open.len());
}

/// A reader that is `own` milliseconds from its grantor. Each peer has its role, its distance from
/// that grantor, and its true one from the reader.
fn reader_among_sites(own: u16, peers: &[(Role, u16, u64)]) -> Reader {
    let mut reader = Reader::new(4, Role::Copy, &vec![1; peers.len()]);
    for (at, &(role, from_grantor, distance)) in peers.iter().enumerate() {
        reader.candidates[at].role = role;
        reader.peers[at].distance = Some(Duration::from_millis(distance));
        let named = Mirror {
            name: "peer".parse().unwrap(),
            endpoint: Default::default(),
            scope: Scope::everything(),
            role,
            distance: Bounds::between(Millis(own), Millis(from_grantor)),
        };
        reader.scheduler.on_named(reader.candidates[at].peer, &named);
    }
    reader
}

fn requests_by_peer(reader: &Reader) -> Vec<usize> {
    reader.peers.iter().map(|it| it.requests).collect()
}

#[test]
fn no_read_of_any_kind_leaves_a_site_that_can_serve_it() {
    let studio = [(Role::OnDemand, 20, 20), (Role::Copy, 0, 0)];
    let no_mirror = [(Role::OnDemand, 20, 20), (Role::Publisher, 0, 0)];
    let cloud = [(Role::OnDemand, 0, 20), (Role::OnDemand, 20, 1)];
    for (own, peers) in [(0, studio), (0, no_mirror), (20, cloud)] {
        for (manner, bytes) in
            [(Manner::Prompt, 1_000), (Manner::Patient, MIB), (Manner::Download, MIB)]
        {
            let mut reader = reader_among_sites(own, &peers);
            reader.work_through(200, 32, manner, bytes);
            assert_eq!(requests_by_peer(&reader), [0, 200], "{peers:?}, {manner:?}");
            assert!(reader.peers[0].connections.is_empty());
        }
    }
}

#[test]
fn dials_tell_apart_sites_that_are_equally_far_from_the_grantor() {
    let other_cloud = (Role::OnDemand, 40, 20);
    let near_publisher = [(Role::OnDemand, 0, 40), (Role::Copy, 0, 40), (Role::Publisher, 40, 0)];
    for peers in [[other_cloud, other_cloud, (Role::OnDemand, 40, 0)], near_publisher] {
        let mut reader = reader_among_sites(40, &peers);
        reader.offer(1_000, 5);
        assert!(reader.peers[2].requests >= 198, "{:?}", requests_by_peer(&reader));
    }
}

#[test]
fn a_slow_handshake_with_the_grantor_does_not_keep_a_busy_job_to_its_first_peer() {
    for own in [0, 20] {
        let mut reader = reader_among_sites(own, &[(Role::OnDemand, 0, 1); 3]);
        reader.offer(100, 20);
        reader.work_through(600, 32, Manner::Prompt, 1_000);
        let requests = requests_by_peer(&reader);
        assert!(!requests.contains(&0), "{requests:?} after a handshake of {own} ms");
    }
}

#[test]
fn reads_leave_their_site_while_it_is_silent_and_come_back() {
    let mut reader = reader_among_sites(0, &[(Role::OnDemand, 20, 20), (Role::Copy, 0, 0)]);
    reader.offer(500, 5);
    reader.peers[1].is_frozen = true;
    reader.offer(500, 5);
    reader.peers[1].is_frozen = false;
    reader.offer(500, 5);
    let far = reader.peers[0].requests;
    reader.offer(500, 5);
    reader.settle();
    assert_eq!((reader.late(0, u64::MAX), reader.peers[0].requests), (0, far));
    assert!(far >= 100);
}

#[test]
fn a_dial_to_a_far_site_has_its_two_round_trips_before_the_peer_counts_as_silent() {
    let mut reader = reader_among_sites(0, &[(Role::Copy, 80, 80)]);
    reader.peers[0].is_frozen = true;
    reader.read(Manner::Prompt, 1_000, 0);
    while reader.scheduler.silent_since(reader.candidates[0].peer).is_none() {
        reader.step();
    }
    assert!((200..220).contains(&reader.ms), "{}", reader.ms);
}

#[test]
fn a_far_path_on_which_loss_holds_each_connection_back_gets_more_of_them() {
    let connections = |distance, is_lossy| {
        let mut reader = reader_among_sites(0, &[(Role::Copy, distance as u16, distance)]);
        (reader.peers[0].service_ms, reader.peers[0].is_lossy) = (700, is_lossy);
        reader.work_through(40, 24, Manner::Download, MIB);
        reader.peers[0].connections.len()
    };
    assert_eq!([0, 10, 40].map(|it| connections(it, false)), [1; 3], "these are thin links");
    assert!(connections(0, true) == 1 && connections(40, true) >= 32);
}

#[test]
fn a_leaf_knows_whether_its_window_or_its_peer_holds_it_back() {
    for is_dry in [false, true] {
        let mut reader = Reader::new(1, Role::Copy, &[2]);
        reader.peers[0].is_dry = is_dry;
        reader.offer(500, 1);
        assert_eq!(reader.scheduler.is_held_by_window(LEAF), is_dry);
    }
}

#[test]
fn a_leaf_leaves_a_stopping_peer_and_returns_only_once_the_next_has_prepared() {
    let mut reader = Reader::new(3, Role::Copy, &[1; 2]);
    let prepare = vec![ToPeer::Depots { cap: LEAF, depots: 2 }, ToPeer::Prepare { cap: LEAF }];
    reader.offer(500, 100);
    let stopping = reader.peers[0].connections[0];
    reader.scheduler.on_leaving(stopping, reader.now());
    reader.step();
    assert_eq!(reader.peers[1].hints, prepare, "before the next read");
    reader.offer(300, 100);
    assert_eq!((reader.requests(), reader.peers[0].hints.len()), (vec![8, 0], 0));

    reader.scheduler.on_prepared(reader.peers[1].connections[0], LEAF, 4);
    reader.offer(300, 100);
    assert_eq!(reader.requests(), [8, 3]);
    assert_eq!(reader.peers[0].hints, [ToPeer::Moved, ToPeer::Release { cap: LEAF }]);

    reader.peers[0].hints.clear();
    reader.scheduler.on_closed(stopping, true, reader.now());
    reader.offer(500, 100);
    assert_eq!((reader.requests(), &reader.peers[0].hints), (vec![8, 8], &prepare));
    reader.scheduler.on_prepared(reader.peers[0].connections[1], LEAF, 4);
    reader.offer(300, 100);
    assert_eq!((reader.requests(), reader.late(0, 5)), (vec![11, 8], 0));
}

#[test]
fn a_reader_with_no_other_peer_does_not_hold_up_a_stop_and_is_served_until_then() {
    let mut reader = Reader::new(3, Role::Copy, &[1]);
    reader.offer(200, 100);
    reader.scheduler.on_leaving(reader.peers[0].connections[0], reader.now());
    reader.offer(200, 100);
    assert_eq!(reader.peers[0].hints[0], ToPeer::Moved);
    assert_eq!((reader.requests(), reader.late(0, 5)), (vec![4], 0));
}
