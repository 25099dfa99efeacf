//! What a hostile holder does besides its scheduled reads. Every request is recorded, so that
//! whatever a trick gains counts in the checks. `lurk` and `stray` are part of the schedule.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use countdown_check::plan::{CapIndex, DeviceIndex, PlannedRead};
use countdown_check::record::Answer;
use countdown_check::scenario::Trick;
use countdown_check::{Micros, SECOND};
use countdown_client::RawPeer;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::{Operation, ToPeer};
use countdown_model::{CapId, Refusal};
use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::part::Part;
use super::pipe::{Pipe, Reply, reply_in};
use super::reader::{Lease, Reader};

/// `reconnect` and `hangup` each make a connection at most this often.
const CONNECTION_GAP: Micros = SECOND / 20;
const SPLITTING_TIME: Micros = 5 * SECOND;
const SPLIT_RETRY: Micros = SECOND / 50;
const OPEN_GULPS: usize = 4;
/// More than any refusal or proof: past this, a reply holds file bytes.
const OVERHEAD_BYTES: u64 = 16 << 10;
/// Covers the proof and block alignment of a reply of the largest size.
const LARGEST_REPLY: usize = OPERATION_BYTES as usize + (256 << 10);
/// A stalling holder waits this long after its revocation, so that the peers have heard of it.
const STALL_BEYOND: Duration = Duration::from_millis(500);

/// One hostile agent.
pub struct Tricks {
    part: &'static Part,
    reader: Arc<Reader>,
    tricks: &'static [Trick],
    /// What `split` has obtained, by parent.
    children: Mutex<BTreeMap<CapIndex, Vec<Lease>>>,
    /// By peer, and by whether replies are left unread.
    pipes: Mutex<BTreeMap<(DeviceIndex, bool), Pipe>>,
    turn: AtomicU64,
    next_reconnect: AtomicU64,
    next_hangup: AtomicU64,
    gulps: Semaphore,
    gulp_bytes: AtomicU32,
}

/// One scheduled read, as a trick varies it.
#[derive(Clone, Copy)]
struct Ruse {
    read: PlannedRead,
    lease: Option<Lease>,
    cap: CapId,
    turn: u64,
}

impl Tricks {
    /// `None` for an honest agent.
    pub fn of(part: &'static Part, agent: u32, reader: Arc<Reader>) -> Option<Arc<Self>> {
        let group = Some(part.plan.agent_group(agent)).filter(|group| !group.tricks.is_empty())?;
        let tricks = Arc::new(Self {
            part,
            reader,
            tricks: &group.tricks,
            children: Mutex::default(),
            pipes: Mutex::default(),
            turn: AtomicU64::new(0),
            next_reconnect: AtomicU64::new(0),
            next_hangup: AtomicU64::new(0),
            gulps: Semaphore::new(OPEN_GULPS),
            gulp_bytes: AtomicU32::new(u32::MAX),
        });
        if group.tricks.contains(&Trick::Split) {
            part.spawn_open(tricks.clone().split(agent, group.split));
        }
        Some(tricks)
    }

    /// Sends a scheduled read, and all that the tricks add to it.
    pub async fn read(&self, agent: Option<u32>, read: PlannedRead) {
        let turn = self.turn.fetch_add(1, Relaxed);
        // The parent keeps half of its count, so it takes a turn too.
        let pick = |leases: &Vec<Lease>| leases.get(turn as usize % (leases.len() + 1)).copied();
        let lease = self.children.lock().get(&read.cap).and_then(pick);
        let scheduled = async {
            let answer = self.reader.read(agent, read, lease).await;
            let refused = !matches!(answer, Answer::Served { .. });
            if refused
                && self.tricks.contains(&Trick::Reconnect)
                && self.is_due(&self.next_reconnect)
            {
                self.reader.forget_client();
            }
        };
        let own = self.part.ids[read.cap as usize].get().copied();
        let ruse = lease.map(|lease| lease.id).or(own).map(|cap| Ruse { read, lease, cap, turn });
        let extras = self.tricks.iter().filter_map(|trick| Some(self.play(*trick, ruse?)));
        join(scheduled, join_all(extras.collect::<Vec<_>>())).await;
    }

    async fn play(&self, trick: Trick, ruse: Ruse) {
        match trick {
            Trick::Repeat => self.repeat(ruse).await,
            Trick::Gulp if self.part.is_told(ruse.read.cap) => self.gulp(ruse).await,
            Trick::Stall if !self.part.is_told(ruse.read.cap) => {
                drop(self.ask(ruse, 0, true).await)
            }
            Trick::Hangup if self.is_due(&self.next_hangup) => self.hang_up(ruse).await,
            _ => {}
        }
    }

    async fn split(self: Arc<Self>, agent: u32, count: u32) -> Result<()> {
        let (part, caps) = (self.part, &self.part.plan.agents[agent as usize].caps);
        let (first, last) = (caps[0], caps[caps.len() - 1]);
        let share =
            |cap: CapIndex| (part.plan.caps[cap as usize].own / 2 / u64::from(count.max(1))).max(1);
        let doomed = part.plan.caps[first as usize].doomed;
        let span = SPLITTING_TIME.min(doomed.unwrap_or(part.plan.duration));
        let early =
            (0..u64::from(count)).map(|child| (child * span / u64::from(count), first, false));
        let late =
            (span..part.plan.duration).step_by(SPLIT_RETRY as usize).map(|at| (at, last, true));
        for (at, parent, only_if_revoked) in early.chain(late) {
            part.clock().sleep_until(at).await;
            if only_if_revoked && !part.is_told(parent) {
                continue;
            }
            let (tricks, reads) = (self.clone(), share(parent));
            part.spawn_open(async move {
                let lease = part.delegate_to_self(parent, reads, None).await?;
                tricks.children.lock().entry(parent).or_default().extend(lease);
                Ok(())
            });
        }
        Ok(())
    }

    /// The same request twice to one peer and once to another, and its id again for a new range.
    async fn repeat(&self, ruse: Ruse) {
        let mut shifted = ruse;
        shifted.read.offset = ruse.read.offset.checked_sub(1).unwrap_or(1);
        let asks = [(ruse, 0), (ruse, 0), (ruse, 1), (shifted, 0)];
        join_all(asks.map(|(ruse, holder)| self.ask(ruse, holder, false))).await;
    }

    async fn gulp(&self, mut ruse: Ruse) {
        let Ok(_open) = self.gulps.try_acquire() else { return };
        let size = self.part.plan.files[ruse.read.file as usize].size;
        let length = size.min(self.gulp_bytes.load(Relaxed).into()) as u32;
        (ruse.read.offset, ruse.read.length) = (0, length);
        if let Some(Err(Refusal::BadInput(_))) = self.ask(ruse, 0, false).await {
            self.gulp_bytes.fetch_min((length / 2).max(1), Relaxed);
        }
    }

    /// Asks for a long range on a new connection, and closes it once the reply has begun.
    async fn hang_up(&self, mut ruse: Ruse) {
        let size = self.part.plan.files[ruse.read.file as usize].size;
        (ruse.read.offset, ruse.read.length) = (0, size.min(OPERATION_BYTES.into()) as u32);
        let peer = self.holder(&ruse, 0);
        let Ok(mut raw) = RawPeer::dial(&*self.reader.network, &self.part.peer(peer)).await else {
            return;
        };
        let entry = self.enter(&ruse, peer);
        let request = ToPeer::Request { id: 0, cap: ruse.cap, operation: self.operation(&ruse) };
        let before = raw.0.reader.received();
        let _ = raw.send(&request).await;
        let reply = poll_fn(|context| {
            let polled = std::pin::pin!(raw.0.reader.frame()).poll_unpin(context);
            match polled {
                Poll::Pending if raw.0.reader.received() > before + OVERHEAD_BYTES => {
                    Poll::Ready(Ok(bytes::Bytes::new()))
                }
                polled => polled.map(|frame| match frame.and_then(|frame| reply_in(&frame)) {
                    Ok(Some((_, reply))) => reply,
                    _ => Err(Refusal::NoPeer),
                }),
            }
        });
        self.settle(entry, &reply.await);
    }

    /// Sends a request to the `holder`th peer from the one whose turn it is. `None` if that peer
    /// already has as many requests as it will take.
    async fn ask(&self, ruse: Ruse, holder: usize, stalling: bool) -> Option<Reply> {
        let peer = self.holder(&ruse, holder);
        let pipe = Some(self.pipe(peer, ruse.read.cap, stalling)).filter(|pipe| !pipe.is_full())?;
        let entry = self.enter(&ruse, peer);
        let reply = pipe.ask(ruse.turn, ruse.cap, self.operation(&ruse)).await;
        self.settle(entry, &reply);
        // A peer that sent more than one unit pays for is charged for the rest.
        for _ in 1..reply.as_ref().map_or(0, |body| body.len().div_ceil(LARGEST_REPLY)) {
            self.reader.count_again(entry);
        }
        Some(reply)
    }

    fn pipe(&self, peer: DeviceIndex, cap: CapIndex, stalling: bool) -> Pipe {
        let part = self.part;
        let listening = async move {
            while stalling && !part.is_told(cap) && part.now() < part.plan.duration {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            if stalling {
                tokio::time::sleep(STALL_BEYOND).await;
            }
        };
        let mut pipes = self.pipes.lock();
        if pipes.get(&(peer, stalling)).is_none_or(Pipe::is_broken) {
            let pipe = Pipe::open(self.reader.network.clone(), part.peer(peer), listening);
            pipes.insert((peer, stalling), pipe);
        }
        pipes[&(peer, stalling)].clone()
    }

    fn holder(&self, ruse: &Ruse, skip: usize) -> DeviceIndex {
        let holders = &self.part.plan.shot_of(ruse.read.file).holders;
        holders[(ruse.turn as usize + skip) % holders.len()]
    }

    fn operation(&self, Ruse { read, .. }: &Ruse) -> Operation {
        let path = self.part.plan.files[read.file as usize].path.clone();
        Operation::Read { path, offset: read.offset, length: read.length, known_entry: false }
    }

    fn enter(&self, ruse: &Ruse, peer: DeviceIndex) -> usize {
        self.reader.enter(None, &PlannedRead { peer: Some(peer), ..ruse.read }, ruse.lease)
    }

    fn settle(&self, entry: usize, reply: &Reply) {
        let answer = reply.as_ref().map_or_else(Answer::from, |_| Answer::Discarded);
        self.reader.amend(entry, |read| (read.ended, read.answer) = (self.part.now(), answer));
    }

    fn is_due(&self, next: &AtomicU64) -> bool {
        let now = self.part.now();
        next.fetch_update(Relaxed, Relaxed, |at| (at <= now).then_some(now + CONNECTION_GAP))
            .is_ok()
    }
}
