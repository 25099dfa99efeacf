//! Many readers at a few peers. Each peer sends everything through one queue, as on a full link or
//! processor, so pongs wait too. Time passes a millisecond at a step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use countdown_model::query::Role;
use countdown_model::read::{ToPeer, Units};
use countdown_model::{CapId, DeviceId};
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
    Rivals(u8),
}

#[derive(Default)]
struct Peer {
    crowd: Crowd,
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
    requests: usize,
    start: Instant,
    ms: u64,
    noise: u64,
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
            Job { scheduler, candidates, checks, leaves: 1, weight: 1 }
        };
        Self {
            peers: (0..PEERS).map(|_| Peer::default()).collect(),
            jobs: (0..jobs).map(job).collect(),
            reads: Vec::new(),
            requests: 0,
            start: Instant::now(),
            ms: 0,
            noise: 1,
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
            for job in 0..self.jobs.len() {
                let (due, gap) = (rate * self.jobs[job].weight, 1_000 * BURST * weights);
                (0..(due + self.draw(gap)) / gap).for_each(|_| self.burst(job));
                self.run(job);
            }
            (0..PEERS).for_each(|peer| self.deliver(peer));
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
            let free_at = peer.queue.back().map_or(0, |it| it.0).max(1_000 * self.ms);
            let cost = if matches!(message, Message::Reply(_)) { REPLY_US } else { 10 };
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
                    self.requests += 1;
                    peer.crowd.on_reading(device, now);
                    send(peer, id, Message::Reply(request));
                }
                Frame::Message(ToPeer::Ping) => send(peer, id, Message::Pong),
                Frame::Message(ToPeer::Late { cap }) => {
                    let rivals = peer.crowd.on_late(device, *cap, now);
                    send(peer, id, Message::Rivals(rivals));
                }
                Frame::Message(_) => {}
            });
            checks.remove(&id);
            checks.extend(scheduler.check(id, now).map(|at| (id, at)));
        }
    }

    fn deliver(&mut self, peer: usize) {
        let (now, queue) = (self.now(), &mut self.peers[peer].queue);
        while let Some((_, job, to, message)) = queue.pop_front_if(|it| it.0 <= 1_000 * self.ms) {
            let Job { scheduler, checks, .. } = &mut self.jobs[job];
            checks.insert(to, now);
            scheduler.on_bytes(to, 1, true, now);
            match message {
                Message::Handshake => scheduler.on_connected(to, false, now),
                Message::Pong => scheduler.on_pong(to, false, false, now),
                Message::Rivals(leaves) => scheduler.on_rivals(to, leaves.into(), now),
                Message::Reply(request) => {
                    let units = Units { left: 16, waited: false };
                    let reply = Reply::Served { bytes: 1_000, units, was_fetched: false };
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
fn trial() {
    for (jobs, times) in [(6, 2), (30, 2), (100, 2), (100, 4)] {
        let mut farm = Farm::new(jobs);
        farm.offer(2_000, PEAK * 7 / 10);
        let mut queue = vec![];
        for _ in 0..12 {
            farm.offer(500, PEAK * times);
            queue.push(farm.peers[0].queue.back().map_or(0, |it| it.0 / 1000 - farm.ms));
        }
        farm.offer(5_000, PEAK / 2);
        let pct = (2..13).map(|s| {
            let (q, all) = farm.in_time(|it| it.began_ms / 1000 == s);
            100 * q / all.min(PEAK)
        });
        println!(
            "{jobs}x{times}: {:?} dup {} queue {queue:?}",
            Vec::from_iter(pct),
            farm.requests - farm.reads.iter().filter(|it| it.wait_ms.is_some()).count()
        );
    }
}
