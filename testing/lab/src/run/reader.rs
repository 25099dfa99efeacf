//! A real client, and the record of every request that it sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use countdown_check::plan::{CapIndex, DeviceIndex, PlannedRead};
use countdown_check::record::{Answer, Read};
use countdown_check::{Micros, Record, Stage, Stages, Versions};
use countdown_client::{Capability, Client, Exchange, Options};
use countdown_model::group::Endpoint;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Waits;
use countdown_model::{CapId, DeviceId, Refusal, SharePath};
use countdown_wire::Network;
use futures::future::join_all;
use parking_lot::Mutex;

use super::part::Part;
use crate::net::roll::Tally;

const RETRY: Duration = Duration::from_millis(100);

/// A capability that is not in the plan, by its number in the record and its id.
#[derive(Clone, Copy)]
pub struct Lease {
    pub cap: CapIndex,
    pub id: CapId,
}

/// One holder's key in use on one device.
pub struct Reader {
    part: &'static Part,
    node: usize,
    pub network: Arc<dyn Network>,
    /// The client, and how often the device had crashed when it was made.
    client: Mutex<Option<(Client, u64)>>,
    log: Arc<Mutex<Log>>,
}

#[derive(Default)]
struct Log {
    /// Each is entered as unanswered before it is sent. Its position is its tag.
    reads: Vec<Read>,
    replies: Vec<Reply>,
    versions: Versions,
    /// The sender of the last reply. Replies come in bursts, so this spares most searches.
    last_peer: Option<(DeviceId, Option<DeviceIndex>)>,
    /// Since it was last taken.
    tally: Tally,
}

/// What one peer answered to one request of a read.
#[derive(Clone, Copy)]
struct Reply {
    tag: usize,
    peer: Option<DeviceIndex>,
    routed: Micros,
    connected: Micros,
    sent: Micros,
    ended: Micros,
    waits: Waits,
    /// [`Answer::Discarded`] if bytes came.
    answer: Answer,
    cache_miss: bool,
}

impl Reader {
    pub fn new(part: &'static Part, node: usize, keyholder: usize) -> Arc<Self> {
        let network = part.network(node, keyholder);
        let reader =
            Arc::new(Self { part, node, network, client: Mutex::default(), log: Arc::default() });
        part.readers.lock().push(reader.clone());
        reader
    }

    /// Sends one read, under `lease` if given, and records it. `agent` is `None` beyond the schedule.
    pub async fn read(
        &self,
        agent: Option<u32>,
        read: PlannedRead,
        lease: Option<Lease>,
    ) -> Answer {
        let part = self.part;
        if part.map.fabric.is_away(self.node) {
            self.miss(agent, &read, lease);
            return Answer::Unanswered;
        }
        let tag = self.enter(agent, &read, lease);
        let id = match lease {
            Some(lease) => lease.id,
            None => part.id(read.cap).await,
        };
        let has_capability = part.now();
        let capability = self.client().capability(id).tagged(tag as u64);
        let (path, length) = (&part.plan.files[read.file as usize].path, u64::from(read.length));
        // A client has no route to what is out of scope, but the peers must be seen to refuse it.
        let peer = read.peer.or_else(|| read.stray.then(|| part.plan.shot_of(read.file).keeper));
        let follows = part.plan.versions() > 1 && lease.is_none();
        let earlier = if follows { self.log.lock().versions.latest(read.cap) } else { 0 };
        // What is rare is boxed, since each read's task holds this whole future.
        let result = async {
            let capability = if part.plan.versions() > 1 {
                Box::pin(capability.fixed()).await?
            } else {
                capability
            };
            let bytes = match peer {
                Some(peer) => {
                    let peer = part.peer(peer);
                    Box::pin(read_pinned(&capability, &peer, path, read.offset, length)).await
                }
                None => capability.read(path, read.offset, length).await,
            };
            Ok::<_, Refusal>((bytes?, capability.version().unwrap_or(1)))
        };
        let (result, ended) = (result.await, part.now());
        let answer = match &result {
            Ok((bytes, version)) => part.plan.judge(read.file, *version, read.offset, bytes),
            Err(refusal) => refusal.into(),
        };
        // Any reply that the observer saw will set `reached`.
        let reached = matches!(answer, Answer::Unanswered | Answer::Served { .. });
        let (wait, mut log) = (ended.saturating_sub(read.at), self.log.lock());
        if let (true, Ok((_, version))) = (follows, result) {
            let sent = log.reads[tag].sent;
            log.versions.on_delivered(read.cap, version, sent);
            log.versions.went_back += u64::from(version < earlier);
        }
        let entry = &mut log.reads[tag];
        (entry.ended, entry.answer, entry.reached) = (ended, answer, reached);
        entry.stages.extend_to(Stage::Generator, entry.sent.saturating_sub(read.at));
        entry.stages.extend_to(Stage::Delegation, has_capability.saturating_sub(read.at));
        match answer {
            Answer::Revoked | Answer::Exhausted => {}
            Answer::Served { intact: true, .. } if wait < part.plan.give_up => {
                log.tally.waits.add(wait, 1);
            }
            _ => log.tally.missed += 1,
        }
        answer
    }

    /// Records a read that is never sent.
    pub fn miss(&self, agent: Option<u32>, read: &PlannedRead, lease: Option<Lease>) {
        self.amend(self.enter(agent, read, lease), |read| read.reached = false);
    }

    /// After the load: reads again under each capability that last found its window held. That tells
    /// a window that was slow to come back from one that is lost.
    pub async fn read_starved_again(&self) {
        let starved = {
            let log = self.log.lock();
            last_starved(&log.reads, &log.replies)
        };
        let planned =
            starved.into_iter().filter(|it| (it.cap as usize) < self.part.plan.caps.len());
        join_all(planned.map(|Read { cap, file, offset, length, peer, .. }| async move {
            let (at, stray) = (self.part.now(), false);
            let read = PlannedRead { at, cap, file, offset, length, peer, stray };
            while let Answer::Starved
            | Answer::NoMajority
            | Answer::Overloaded
            | Answer::Unanswered = self.read(None, read, None).await
            {
                tokio::time::sleep(RETRY).await;
            }
        }))
        .await;
    }

    /// Says that `reads` reads like `first` will follow. It is a hint, so a failure is not recorded.
    pub async fn announce(&self, first: &PlannedRead, reads: u8) {
        let (id, file) =
            (self.part.id(first.cap).await, &self.part.plan.files[first.file as usize]);
        self.client().capability(id).announce(&file.path, reads).await.ok();
    }

    /// Records a request that is about to be sent, and returns its place for [`Self::amend`].
    pub fn enter(&self, agent: Option<u32>, read: &PlannedRead, lease: Option<Lease>) -> usize {
        let PlannedRead { at, cap, file, offset, length, peer, .. } = *read;
        let (told, sent) = (self.part.is_told(cap), self.part.now());
        let Log { reads, tally, .. } = &mut *self.log.lock();
        tally.sent += 1;
        reads.push(Read {
            agent,
            cap: lease.map_or(cap, |lease| lease.cap),
            file,
            offset,
            length,
            peer,
            scheduled: at,
            sent,
            ended: sent,
            reached: true,
            told,
            cache_miss: false,
            answer: Answer::Unanswered,
            stages: Stages::default(),
        });
        reads.len() - 1
    }

    pub fn amend(&self, tag: usize, change: impl FnOnce(&mut Read)) {
        change(&mut self.log.lock().reads[tag]);
    }

    pub fn count_again(&self, tag: usize) {
        self.log.lock().reads.extend_from_within(tag..=tag);
    }

    /// The next read starts with no connections and no caches.
    pub fn forget_client(&self) {
        *self.client.lock() = None;
    }

    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.log.lock().tally)
    }

    pub fn hand_over(&self, record: &mut Record) {
        let log = self.log.lock();
        record.reads.extend(reconcile(log.reads.clone(), &log.replies));
        record.versions.absorb(&log.versions);
    }

    fn client(&self) -> Client {
        let crashes = self.part.nodes[self.node].crashes.load(Relaxed);
        let mut client = self.client.lock();
        client.take_if(|(_, made_after)| *made_after != crashes);
        client.get_or_insert_with(|| (self.fresh_client(), crashes)).0.clone()
    }

    fn fresh_client(&self) -> Client {
        let (part, log) = (self.part, self.log.clone());
        let observer = move |exchange: &Exchange<'_>| {
            let mut log = log.lock();
            let find =
                || part.map.nodes.get(&exchange.peer).and_then(|it| part.layout.device_at(*it));
            log.last_peer.take_if(|(device, _)| *device != exchange.peer);
            let reply = Reply {
                tag: exchange.tag as usize,
                peer: log.last_peer.get_or_insert_with(|| (exchange.peer, find())).1,
                routed: part.clock().at(exchange.routed_at.into_std()),
                connected: part.clock().at(exchange.connected_at.into_std()),
                waits: exchange.waits,
                sent: part.clock().at(exchange.sent_at.into_std()),
                ended: part.now(),
                answer: exchange.result.map_or_else(Answer::from, |_| Answer::Discarded),
                cache_miss: exchange.fetched || exchange.result == Err(&Refusal::NotHere),
            };
            log.replies.push(reply);
        };
        let options = Options { observer: Some(Arc::new(observer)), ..Options::default() };
        Client::with(part.link_over(self.network.clone()), options)
    }
}

impl Reply {
    /// Divides the rest of a read's wait into stages, by the reply that ended it.
    fn explain(&self, read: &mut Read, first_sent: Micros) {
        let ends = [
            (Stage::Routes, self.routed.min(first_sent)),
            (Stage::Dial, self.connected.min(first_sent)),
            (Stage::Queue, first_sent),
            (Stage::OtherPeers, self.sent),
            (Stage::Network, self.ended),
            (Stage::Verify, read.ended),
        ];
        for (stage, end) in ends {
            read.stages.extend_to(stage, end.saturating_sub(read.scheduled));
        }
        let Waits { units, fetch, disk, turn } = self.waits;
        for (stage, micros) in
            [(Stage::Units, units), (Stage::Fetch, fetch), (Stage::Disk, disk), (Stage::Turn, turn)]
        {
            read.stages.shift(Stage::Network, stage, micros);
        }
    }
}

/// For each capability, the last read that found its window held at any peer, unless one that was
/// sent later settled the matter.
fn last_starved(reads: &[Read], replies: &[Reply]) -> Vec<Read> {
    let own = reads.iter().map(|read| (read.sent, read.answer, read));
    let heard = replies.iter().map(|reply| (reply.sent, reply.answer, &reads[reply.tag]));
    let mut last = BTreeMap::new();
    let mut answers: Vec<_> = own.chain(heard).collect();
    answers.sort_by_key(|(sent, ..)| *sent);
    for (_, answer, read) in answers {
        match answer {
            Answer::Starved => last.insert(read.cap, *read),
            Answer::Served { .. } | Answer::Exhausted | Answer::Revoked => last.remove(&read.cap),
            _ => None,
        };
    }
    last.into_values().collect()
}

/// Reads from one peer only. A peer refuses a request longer than one operation, so it is split.
async fn read_pinned(
    capability: &Capability,
    peer: &Endpoint,
    path: &SharePath,
    offset: u64,
    length: u64,
) -> Result<Bytes, Refusal> {
    let most = u64::from(OPERATION_BYTES);
    if length <= most {
        return capability.read_from(peer, path, offset, length).await;
    }
    let parts = (0..length)
        .step_by(most as usize)
        .map(|skip| capability.read_from(peer, path, offset + skip, most.min(length - skip)));
    let parts: Result<Vec<Bytes>, Refusal> = join_all(parts).await.into_iter().collect();
    Ok(parts?.concat().into())
}

/// Gives each read the peer whose reply decided it, and makes every other reply a read of its own,
/// so that the record has each unit that was spent exactly once.
fn reconcile(mut reads: Vec<Read>, replies: &[Reply]) -> Vec<Read> {
    // How many more replies each read's own answer stands for.
    let mut claims = BTreeMap::new();
    let mut others = Vec::new();
    let mut first_sent = vec![Micros::MAX; reads.len()];
    replies.iter().for_each(|it| first_sent[it.tag] = first_sent[it.tag].min(it.sent));
    for reply in replies.iter().rev() {
        let read = &mut reads[reply.tag];
        read.reached = true;
        read.cache_miss |= reply.cache_miss;
        let served = matches!(read.answer, Answer::Served { .. });
        let expected = if served { Answer::Discarded } else { read.answer };
        let whole = read.answer.units().max(1);
        let left = claims.entry(reply.tag).or_insert(whole);
        if *left > 0 && reply.answer == expected && reply.ended <= read.ended {
            if *left == whole {
                reply.explain(read, first_sent[reply.tag]);
            }
            *left -= 1;
            read.peer = reply.peer;
            if read.length <= OPERATION_BYTES {
                read.sent = read.sent.max(reply.sent);
            }
        } else {
            let Reply { peer, sent, ended, answer, .. } = *reply;
            others.push(Read { agent: None, peer, sent, ended, answer, ..*read });
        }
    }
    reads.append(&mut others);
    reads
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(length: u32, answer: Answer) -> Read {
        Read {
            agent: Some(0),
            cap: 0,
            file: 0,
            offset: 0,
            length,
            peer: None,
            scheduled: 0,
            sent: 1,
            ended: 50,
            reached: false,
            told: false,
            cache_miss: false,
            answer,
            stages: Stages::default(),
        }
    }

    fn reply(peer: DeviceIndex, sent: Micros, ended: Micros, answer: Answer) -> Reply {
        let (routed, connected, waits) = Default::default();
        let (tag, peer) = (0, Some(peer));
        Reply { tag, peer, routed, connected, sent, ended, waits, answer, cache_miss: false }
    }

    #[test]
    fn a_reads_stages_add_up_to_its_wait_whatever_its_peer_says() {
        let waits = Waits { units: 4, fetch: 0, disk: u32::MAX, turn: 0 };
        let last = Reply { routed: 3, connected: 5, waits, ..reply(7, 30, 49, Answer::Discarded) };
        let replies = [reply(3, 9, 20, Answer::Overloaded), last];
        let reads = reconcile(vec![read(10, Answer::Served { bytes: 10, intact: true })], &replies);
        let stages = Stage::ALL.map(|stage| reads[0].stages[stage]);
        assert_eq!(stages, [0, 0, 3, 2, 4, 21, 0, 4, 0, 15, 0, 1]);
    }

    #[test]
    fn a_late_reply_from_an_abandoned_peer_is_a_second_unit() {
        let served = Answer::Served { bytes: 10, intact: true };
        let replies = [reply(7, 30, 49, Answer::Discarded), reply(3, 2, 900, Answer::Discarded)];
        let reads = reconcile(vec![read(10, served)], &replies);
        let seen: Vec<_> = reads.iter().map(|it| (it.agent, it.peer, it.sent, it.answer)).collect();
        assert_eq!(seen, [(Some(0), Some(7), 30, served), (None, Some(3), 2, Answer::Discarded)]);
    }

    #[test]
    fn a_long_read_counts_each_operation_once_whether_or_not_it_ends_well() {
        let length = 2 * OPERATION_BYTES + 1;
        let units = |answer, replies: &[Reply]| -> u64 {
            reconcile(vec![read(length, answer)], replies).iter().map(|it| it.answer.units()).sum()
        };
        let (paid, refused) = (reply(1, 2, 9, Answer::Discarded), reply(1, 2, 9, Answer::Revoked));
        assert_eq!(units(Answer::Served { bytes: length, intact: true }, &[paid; 3]), 3);
        assert_eq!(units(Answer::Revoked, &[paid, paid, refused]), 2);
    }
}
