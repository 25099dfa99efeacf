//! Many readers at a few peers. Each peer sends everything through one queue, as on a full link or
//! processor, so pongs wait too. Time passes a millisecond at a step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use countdown_model::query::Role;
use countdown_model::read::{ToPeer, Units};
use countdown_model::{CapId, DeviceId, Refusal};
use countdown_scheduler::{
    Candidate, ConnectionId, Crowd, Event, Frame, Manner, Output, ReadId, Reply, Scheduler, Wanted,
};

const PEERS: usize = 6;
/// So all peers together serve 4,000 reads a second.
const REPLY_US: u64 = 1_500;
const PEAK: u64 = 1_000_000 * PEERS as u64 / REPLY_US;
const BURST: u64 = 4;

enum Message {
    Handshake,
    Reply(u64),
    Pong,
    Pace(CapId, Duration),
}

#[derive(Default)]
struct Peer {
    crowd: Crowd,
    /// The part of its time in which its host does not run it, in stalls of 20 to 200 ms.
    stolen_pct: u64,
    stalled_until_ms: u64,
    /// What a reply costs it.
    reply_us: u64,
    /// What each packet from a reader costs it, with the one that answers.
    packet_us: u64,
    served: u64,
    /// The millisecond and the job of its last packet.
    sent_to: Option<(u64, usize)>,
    /// Each with the microsecond in which it arrives, and its job.
    queue: VecDeque<(u64, usize, ConnectionId, Message)>,
}

struct Job {
    scheduler: Scheduler<usize>,
    candidates: Arc<[Candidate]>,
    /// When to look at each connection again.
    checks: BTreeMap<ConnectionId, Instant>,
    leaves: u64,
    /// Its part of the load.
    weight: u64,
    /// How long its answers queue on its own path, after they have left the peer.
    delay_ms: u64,
    /// Its path passes answers on only this often, as a tunnel that seldom gets a processor does.
    hold_ms: u64,
    /// With the millisecond in which each arrives.
    coming: VecDeque<(u64, ConnectionId, Message)>,
}

struct Read {
    id: ReadId,
    job: usize,
    began_ms: u64,
    wait_ms: Option<u64>,
}

struct Farm {
    peers: Vec<Peer>,
    jobs: Vec<Job>,
    reads: Vec<Read>,
    start: Instant,
    ms: u64,
    noise: u64,
    /// Every reply is then a refusal.
    is_revoked: bool,
}

impl Farm {
    fn new(jobs: usize) -> Self {
        let job = |index: usize| {
            let mut scheduler = Scheduler::new(99, 3);
            let peers = (0..PEERS as u8).map(|it| scheduler.add_peer(DeviceId([it; 32])));
            let candidate = |peer| Candidate { peer, role: Role::Copy, tier: 1, is_whole: true };
            let mut candidates = Vec::from_iter(peers.map(candidate));
            candidates.rotate_left(index % PEERS);
            let (candidates, checks) = (candidates.into(), BTreeMap::new());
            Job {
                scheduler,
                candidates,
                checks,
                leaves: 1,
                weight: 1,
                delay_ms: 0,
                hold_ms: 1,
                coming: VecDeque::new(),
            }
        };
        Self {
            peers: (0..PEERS).map(|_| Peer { reply_us: REPLY_US, ..Peer::default() }).collect(),
            jobs: (0..jobs).map(job).collect(),
            reads: Vec::new(),
            start: Instant::now(),
            ms: 0,
            noise: 1,
            is_revoked: false,
        }
    }

    fn now(&self) -> Instant {
        self.start + Duration::from_millis(self.ms)
    }

    fn draw(&mut self, below: u64) -> u64 {
        self.noise = self.noise.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        (self.noise >> 33) % below
    }

    /// The jobs ask for `rate` reads a second between them, whatever the answers.
    fn offer(&mut self, for_ms: u64, rate: u64) {
        let weights: u64 = self.jobs.iter().map(|it| it.weight).sum();
        for _ in 0..for_ms {
            self.ms += 1;
            for peer in 0..PEERS {
                let (pct, stall_ms) = (self.peers[peer].stolen_pct, 20 + self.draw(180));
                if self.ms >= self.peers[peer].stalled_until_ms
                    && self.draw(110 * (100 - pct)) < pct
                {
                    self.peers[peer].stalled_until_ms = self.ms + stall_ms;
                    self.peers[peer].queue.iter_mut().for_each(|it| it.0 += 1_000 * stall_ms);
                }
            }
            for job in 0..self.jobs.len() {
                let (due, gap) = (rate * self.jobs[job].weight, 1_000 * BURST * weights);
                (0..(due + self.draw(gap)) / gap).for_each(|_| self.burst(job));
                self.run(job);
            }
            for Peer { queue, served, .. } in &mut self.peers {
                while let Some((_, job, to, it)) = queue.pop_front_if(|it| it.0 <= 1_000 * self.ms)
                {
                    let job = &mut self.jobs[job];
                    *served += u64::from(matches!(it, Message::Reply(_)));
                    job.coming.push_back((
                        (self.ms + job.delay_ms).next_multiple_of(job.hold_ms),
                        to,
                        it,
                    ));
                }
            }
            (0..self.jobs.len()).for_each(|job| self.deliver(job));
        }
    }

    fn burst(&mut self, job: usize) {
        let (now, folder) = (self.now(), self.draw(10).wrapping_mul(0x2545_f491_4f6c_dd1d));
        let leaf = CapId(self.draw(self.jobs[job].leaves).to_le_bytes());
        let Job { scheduler, candidates, .. } = &mut self.jobs[job];
        for _ in 0..BURST {
            let wanted = Wanted {
                candidates: candidates.clone(),
                folder,
                bytes: 1_000,
                manner: Manner::Prompt,
                ..Wanted::test(leaf, candidates[0].peer, now + Duration::from_secs(9))
            };
            let id = scheduler.submit(wanted, self.reads.len(), now);
            self.reads.push(Read { id, job, began_ms: self.ms, wait_ms: None });
        }
    }

    fn run(&mut self, job: usize) {
        let (now, device) = (self.now(), DeviceId([job as u8; 32]));
        let Job { scheduler, checks, .. } = &mut self.jobs[job];
        if (self.ms + job as u64).is_multiple_of(50) {
            scheduler.tick(now);
        }
        let send = |peer: &mut Peer, to, message| {
            let free_at = peer
                .queue
                .back()
                .map_or(0, |it| it.0)
                .max(1_000 * self.ms.max(peer.stalled_until_ms));
            let cost = if matches!(message, Message::Reply(_)) { peer.reply_us } else { 10 };
            let shares_packet = peer.sent_to.replace((self.ms, job)) == Some((self.ms, job));
            let cost = cost + if shares_packet { 0 } else { peer.packet_us };
            peer.queue.push_back((free_at + cost, job, to, message));
        };
        let mut due = BTreeSet::from_iter(checks.iter().filter(|it| now >= *it.1).map(|it| *it.0));
        for output in Vec::from_iter(scheduler.outputs(now)) {
            match output {
                Output::Dial(id) => {
                    send(&mut self.peers[id.peer.0], id, Message::Handshake);
                    due.insert(id);
                }
                Output::Wake(id) => _ = due.insert(id),
                Output::Tell(_, Event::Troubled) => {}
                Output::Tell(read, _) => scheduler.finish(self.reads[read].id, now),
            }
        }
        for id in due {
            let peer = &mut self.peers[id.peer.0];
            scheduler.drain(id, now, |frame| match frame {
                Frame::Request(request, _) => {
                    peer.crowd.on_reading(device, peer.served, now);
                    send(peer, id, Message::Reply(request));
                }
                Frame::Message(ToPeer::Ping) => send(peer, id, Message::Pong),
                Frame::Message(ToPeer::Late { cap }) => {
                    let pace = peer.crowd.on_late(device, *cap, peer.served, now);
                    send(peer, id, Message::Pace(*cap, pace.unwrap_or_default()));
                }
                Frame::Message(_) => {}
            });
            checks.remove(&id);
            checks.extend(scheduler.check(id, now).map(|at| (id, at)));
        }
    }

    fn deliver(&mut self, job: usize) {
        let (now, Job { scheduler, checks, coming, .. }) = (self.now(), &mut self.jobs[job]);
        while let Some((_, to, message)) = coming.pop_front_if(|it| it.0 <= self.ms) {
            checks.insert(to, now);
            scheduler.on_bytes(to, 1, true, now);
            match message {
                Message::Handshake => scheduler.on_connected(to, false, now),
                Message::Pong => scheduler.on_pong(to, false, false, now),
                Message::Pace(cap, pace) => scheduler.on_pace(to, cap, pace, now),
                Message::Reply(request) => {
                    let units = Units { left: 16, waited: false };
                    let reply = Reply::Served {
                        bytes: 1_000,
                        units,
                        was_fetched: false,
                        disk: Duration::ZERO,
                    };
                    let refusal = Reply::Refused(&Refusal::Revoked);
                    let reply = if self.is_revoked { refusal } else { reply };
                    let settled = scheduler.on_reply(to, request, reply, now);
                    if let Some(settled) = settled.filter(|it| it.is_wanted) {
                        let read = &mut self.reads[settled.payload];
                        read.wait_ms = Some(self.ms - read.began_ms);
                        scheduler.finish(read.id, now);
                    }
                }
            }
        }
    }

    /// Of the reads that `counts` picks, how many were served within 200 ms, and how many there were.
    fn in_time(&self, counts: impl Fn(&Read) -> bool) -> (u64, u64) {
        let reads = self.reads.iter().filter(|it| counts(it));
        let is_quick = |it: &Read| it.wait_ms.is_some_and(|ms| ms < 200);
        reads.fold((0, 0), |(quick, all), it| (quick + u64::from(is_quick(it)), all + 1))
    }
}

#[test]
fn most_of_the_peak_is_served_in_time_by_few_busy_jobs_and_by_many_light_ones() {
    for (jobs, times, least_pct) in
        [(6, 2, 95), (6, 4, 95), (30, 2, 95), (100, 2, 95), (100, 4, 90)]
    {
        let mut farm = Farm::new(jobs);
        farm.offer(2_000, PEAK * 7 / 10);
        farm.offer(4_500, PEAK * times);
        let pct = 100 * farm.in_time(|it| (3_000..6_000).contains(&it.began_ms)).0 / (3 * PEAK);
        assert!(pct >= least_pct, "{jobs} jobs at {times} times the peak: {pct}%");
    }
}

#[test]
fn the_leaves_of_one_process_are_a_crowd_too() {
    let mut farm = Farm::new(1);
    farm.jobs[0].leaves = 30;
    farm.offer(2_000, PEAK * 7 / 10);
    farm.offer(4_500, PEAK * 2);
    let served = farm.in_time(|it| (3_000..6_000).contains(&it.began_ms)).0;
    // They all have the same depots, which are half of the peers.
    assert!(served >= 3 * PEAK / 2 * 85 / 100, "{served}");
}

#[test]
fn a_job_within_its_share_is_in_time_beside_jobs_that_ask_for_far_more() {
    let mut farm = Farm::new(12);
    farm.jobs[6..].iter_mut().for_each(|it| it.weight = 40);
    farm.offer(2_000, PEAK / 2);
    farm.offer(4_500, PEAK * 4);
    let (quick, all) = farm.in_time(|it| it.job < 6 && (3_000..6_000).contains(&it.began_ms));
    assert!(1_000 * quick >= 995 * all, "{quick} of {all}");
}

#[test]
fn a_job_whose_own_path_slows_down_is_not_taken_for_one_of_a_crowd() {
    let mut farm = Farm::new(100);
    farm.jobs[0].weight = 10;
    farm.offer(2_000, PEAK / 2);
    farm.jobs[0].delay_ms = 150;
    farm.offer(5_000, PEAK / 2);
    let (quick, all) = farm.in_time(|it| it.job == 0 && (4_000..6_000).contains(&it.began_ms));
    assert!(100 * quick >= 99 * all, "{quick} of {all}");
}

#[test]
fn peers_that_stall_and_are_not_full_build_up_no_backlog() {
    for jobs in [12, 60] {
        let mut farm = Farm::new(jobs);
        farm.jobs.iter_mut().for_each(|it| it.delay_ms = 4);
        farm.peers.iter_mut().for_each(|it| (it.stolen_pct, it.reply_us) = (30, 300));
        farm.offer(10_000, 9_600);
        let (quick, all) = farm.in_time(|it| (2_000..9_000).contains(&it.began_ms));
        assert!(100 * quick >= 98 * all, "{jobs} jobs: {quick} of {all}");
    }
}

#[test]
fn a_crowd_keeps_its_bursts_together_where_packets_cost_more_than_reads() {
    let mut farm = Farm::new(100);
    farm.peers.iter_mut().for_each(|it| (it.reply_us, it.packet_us) = (REPLY_US / 3, REPLY_US));
    farm.offer(2_000, PEAK * 7 / 10);
    farm.offer(4_500, PEAK * 4);
    let served = farm.in_time(|it| (3_000..6_000).contains(&it.began_ms)).0;
    // With a packet for each read, they could serve only three quarters of the peak.
    assert!(served >= 3 * PEAK, "{served}");
}

#[test]
fn the_backlog_of_an_overload_keeps_few_of_the_later_reads_waiting() {
    let mut farm = Farm::new(100);
    farm.offer(1_000, PEAK / 2);
    farm.offer(2_000, PEAK * 2);
    farm.offer(3_500, PEAK / 2);
    let (quick, all) = farm.in_time(|it| (3_000..6_000).contains(&it.began_ms));
    assert!(100 * quick >= 90 * all, "{quick} of {all}");
    farm.offer(6_000, 0);
    assert!(farm.reads.iter().all(|it| it.wait_ms.is_some()));
}

#[test]
fn busy_jobs_whose_paths_keep_stalling_wait_only_for_the_stalls() {
    for (stalled, hold_ms) in [(1, 150), (1, 300), (12, 150), (12, 300)] {
        let mut farm = Farm::new(12);
        farm.peers.iter_mut().for_each(|it| it.reply_us = 100);
        farm.offer(2_000, 9_600);
        farm.jobs[..stalled].iter_mut().for_each(|it| it.hold_ms = hold_ms);
        farm.offer(8_000, 9_600);
        let reads =
            farm.reads.iter().filter(|it| it.job == 0 && (4_000..8_000).contains(&it.began_ms));
        let mut waits = Vec::from_iter(reads.map(|it| it.wait_ms.unwrap_or(u64::MAX)));
        waits.sort();
        let p99 = waits[waits.len() * 99 / 100];
        assert!(p99 <= hold_ms * 3 / 2, "{stalled} jobs, {hold_ms} ms: {p99}");
    }
}

#[test]
fn the_backlog_of_a_revoked_crowd_is_refused_as_fast_as_the_peers_can() {
    let mut farm = Farm::new(100);
    farm.offer(1_000, PEAK / 2);
    farm.offer(2_000, PEAK * 2);
    farm.is_revoked = true;
    // The backlog is two seconds' work.
    farm.offer(3_000, 0);
    let waiting = farm.reads.iter().filter(|it| it.wait_ms.is_none()).count();
    assert!(waiting == 0, "{waiting} reads still wait");
}
