//! Raft's log, vote and snapshot, kept in a [`Store`].

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use countdown_model::{DeviceId, Position};
use countdown_storage::{Condition, Disk, Register, Store};
use countdown_upgrade::Upgradable;
use countdown_wire::decode;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Entry, LogId, Membership, SnapshotFile, Types, Vote};
use crate::checks::rule::{StopIndex, StoredStops};
use crate::entry::Proposal;
use crate::recovery::rule::LogEnd;
use crate::recovery::starts::Starts;
use crate::recovery::vouching::LastWitness;
use crate::removals::{Removal, Removals};
use crate::state::{Head, State};

/// How much of the log is read at once. More fits a frame only if it is one entry.
const PAGE_BYTES: usize = 1 << 20;
/// A write that takes longer has held up every refill behind it, and is logged.
const SLOW_WRITE: Duration = Duration::from_millis(250);

/// Clones share one log.
#[derive(Clone)]
pub struct Log {
    pub store: Store,
    index: Arc<Mutex<Index>>,
    sync_time: Arc<Mutex<Duration>>,
    starts: watch::Sender<Starts>,
    writes: Writes,
}

/// When each write began that has yet to become durable, oldest first.
type Writes = Arc<Mutex<VecDeque<Instant>>>;

/// A write that is under way until this is dropped.
struct Writing(Writes);

/// What the snapshot and the entries say about the group's members, at one instant.
#[derive(Default)]
pub struct MemberHistory {
    /// `None` if the disk is empty.
    pub last: Option<LogId>,
    /// The snapshot's, and then each later one, committed or not.
    pub memberships: Vec<Membership>,
    /// False also where that is not known.
    pub latest_is_committed: bool,
    /// Committed or not.
    pub removals: Removals,
}

/// What is known of the entries without reading them.
#[derive(Default)]
struct Index {
    purged: Option<LogId>,
    /// The position at which each term's entries start.
    terms: BTreeMap<Position, u64>,
    memberships: BTreeMap<Position, Membership>,
    removals: BTreeMap<Position, Removal>,
    stops: StopIndex,
    end: Position,
    witnessed: bool,
    write_time: Duration,
    /// Why a member could not be sent the snapshot or an entry.
    unreadable: Option<String>,
    /// The position of the oldest snapshot of which a member has lately been sent a piece.
    oldest_sent: Option<Position>,
}

impl Log {
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Condition)> {
        let (store, condition) = Store::open(disk).await?;
        let (index, sync_time, starts, writes) = Default::default();
        let log = Self { store, index, sync_time, starts, writes };
        match log.build_index(condition == Condition::Current).await {
            Ok(()) => Ok((log, condition)),
            Err(error) => log.store.close().await.and(Err(error)),
        }
    }

    /// Whether the disk is known to hold all that this replica ever acknowledged.
    pub fn witnessed(&self) -> bool {
        self.index.lock().witnessed
    }

    /// Declares that it does, for this start and those after it until the machine reboots.
    pub async fn witness(&self) -> io::Result<()> {
        let (started, here) = (Instant::now(), LastWitness::At(self.store.witness_place()));
        self.store.save(Register::LastWitness, encode(&here)?).await?;
        let write_time = started.elapsed();
        self.store.caught_up().await?;
        let mut index = self.index.lock();
        (index.witnessed, index.write_time) = (true, write_time);
        Ok(())
    }

    /// Whether the last witness is proven unable to bring back another copy of this folder.
    pub fn last_witness_is_gone(&self) -> io::Result<bool> {
        let last = match self.store.get(Register::LastWitness).filter(|it| !it.is_empty()) {
            Some(bytes) => decode(&bytes)?.0,
            None => LastWitness::Unrecorded,
        };
        Ok(last.is_gone(self.store.witness_place(), self.witnessed()))
    }

    /// Erases the witness here, and then records that there is none.
    pub async fn erase_witness(&self) -> io::Result<()> {
        self.store.erase_witness().await?;
        self.index.lock().witnessed = false;
        self.store.save(Register::LastWitness, encode(&LastWitness::Erased)?).await
    }

    /// What this replica knows of its own and the other members' starts.
    pub fn starts(&self) -> Starts {
        self.starts.borrow().clone()
    }

    /// Adds the starts that `from` knows, which are durable no later than any later write. Returns
    /// whether both it and `me` are on their newest start.
    pub fn hear(&self, me: DeviceId, from: DeviceId, theirs: &Starts) -> bool {
        self.learn_starts(theirs);
        let known = self.starts.borrow();
        known.is_current(me) && known.accepts(from, theirs)
    }

    /// Adds starts, which are durable no later than any later write.
    pub fn learn_starts(&self, theirs: &Starts) {
        self.starts.send_if_modified(|known| {
            let news = known.merge(theirs);
            if news {
                self.store.hint(Register::Starts, encode(known).expect("starts are plain data"));
            }
            news
        });
    }

    /// Changes the starts durably.
    pub async fn change_starts<T>(&self, change: impl FnOnce(&mut Starts) -> T) -> io::Result<T> {
        let mut result = None;
        self.starts.send_modify(|known| {
            result = Some(change(known));
            self.store.hint(Register::Starts, encode(known).expect("starts are plain data"));
        });
        self.store.flush_hints().await?;
        Ok(result.expect("the change was made"))
    }

    /// Returns once a newer start of `me` is known than the one that this log belongs to.
    pub async fn superseded(&self, me: DeviceId) {
        let _ = self.starts.subscribe().wait_for(|starts| starts.is_superseded(me)).await;
    }

    /// The position at which a majority was found to hold another ledger, if one ever was.
    pub fn outvoted_at(&self) -> io::Result<Option<Position>> {
        self.register(Register::Condemned)
    }

    /// Records that for as long as the data folder lasts.
    pub async fn save_outvoted(&self, at: Position) -> io::Result<()> {
        self.store.save(Register::Condemned, encode(&at)?).await
    }

    /// How long the latest timed write took to become durable.
    pub fn write_time(&self) -> Duration {
        self.index.lock().write_time
    }

    /// How long the disk takes for an append. It falls at once and rises slowly, since many an
    /// append also waits for the one before it.
    pub fn sync_time(&self) -> Duration {
        *self.sync_time.lock()
    }

    /// For how long the disk has owed its oldest entry or vote.
    pub fn write_owed_for(&self) -> Duration {
        self.writes.lock().front().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// The snapshot or an entry could not be read back, so a new snapshot should replace them.
    pub fn note_unreadable(&self, error: &io::Error) {
        self.index.lock().unreadable = Some(error.to_string());
    }

    /// What was noted since the last call.
    pub fn take_unreadable(&self) -> Option<String> {
        self.index.lock().unreadable.take()
    }

    /// A member is being sent the snapshot at `position`. Unless the entries after that are kept, a
    /// slow link would bring it one snapshot after another.
    pub fn note_sent(&self, position: Position) {
        let oldest = &mut self.index.lock().oldest_sent;
        *oldest = Some(position.min(oldest.unwrap_or(position)));
    }

    /// The oldest that was noted since the last call.
    pub fn take_oldest_sent(&self) -> Option<Position> {
        self.index.lock().oldest_sent.take()
    }

    /// The newest entry here that is known to be committed. The hint may have reached the disk ahead
    /// of the snapshot that it points into.
    pub fn committed(&self) -> io::Result<Option<LogId>> {
        Ok(self.register(Register::Committed)?.filter(|committed| self.covers(*committed)))
    }

    /// The installed snapshot's head. `None` if the disk is empty.
    pub fn head(&self) -> io::Result<Option<Head>> {
        self.store.snapshot().map(|snapshot| Head::decode(&snapshot.info().meta)).transpose()
    }

    /// The newest entry, flushed or not.
    pub fn last(&self) -> Option<LogId> {
        let index = self.index.lock();
        index.id_at(index.end.checked_sub(1)?)
    }

    pub fn id_at(&self, position: Position) -> Option<LogId> {
        self.index.lock().id_at(position)
    }

    /// Whether the log holds `id`, or has compacted its position.
    pub fn covers(&self, id: LogId) -> bool {
        let index = self.index.lock();
        index.purged.is_some_and(|purged| id.index < purged.index)
            || index.id_at(id.index) == Some(id)
    }

    pub fn member_history(&self) -> io::Result<MemberHistory> {
        let index = self.index.lock();
        let Some(Head { applied, membership, mut removals, .. }) = self.head()? else {
            return Ok(MemberHistory::default());
        };
        // A snapshot that was just installed may be ahead of the entries, or at odds with them.
        let end = if index.id_at(applied.index) == Some(applied) { index.end } else { 0 };
        let after = applied.index + 1..end.max(applied.index + 1);
        let logged = index.memberships.range(after.clone());
        let committed: Option<LogId> = self.register(Register::Committed)?;
        let committed = committed.filter(|id| index.id_at(id.index) == Some(*id));
        let latest = logged.clone().next_back().map(|(position, _)| *position);
        let mut memberships = vec![membership.membership().clone()];
        memberships.extend(logged.map(|(_, membership)| membership.clone()));
        index.removals.range(after.clone()).for_each(|(_, it)| removals.record(it.clone()));
        Ok(MemberHistory {
            last: Some(after.last().and_then(|last| index.id_at(last)).unwrap_or(applied)),
            memberships,
            latest_is_committed: latest <= committed.map(|id| id.index),
            removals,
        })
    }

    /// A trusted replica's reply in a round of checks. `None` once the store is closed, since the data
    /// folder may then have been opened again and have newer entries.
    pub fn stops_beyond(&self, base: Position) -> Option<StoredStops> {
        self.store.check().ok()?;
        let stops = self.index.lock().stops.beyond(base);
        Some(StoredStops { stops, starts: self.starts() })
    }

    /// The highest term stored.
    pub fn term(&self) -> io::Result<u64> {
        let vote: Option<Vote> = self.register(Register::Vote)?;
        Ok(vote.map_or(0, |vote| vote.leader_id.term))
    }

    /// Makes sure that `me` gives no new vote in `term`, or in the term of its newest entry.
    pub async fn take_as_voted(&mut self, term: u64, me: DeviceId) -> io::Result<()> {
        let term = self.last().map_or(term, |last| term.max(last.leader_id.term));
        if term > self.term()? { self.save_vote(&Vote::new(term, me)).await } else { Ok(()) }
    }

    /// The first entries of `range`, as many as fit one frame.
    pub async fn page(&self, range: Range<Position>) -> io::Result<Vec<Entry>> {
        let mut entries = self.store.read(range, PAGE_BYTES).await?;
        if entries.len() > 1 && entries.iter().map(|entry| entry.len()).sum::<usize>() > PAGE_BYTES
        {
            entries.pop();
        }
        entries.iter().map(|entry| Ok(decode(entry)?.0)).collect()
    }

    /// The state after the last entry, committed or not. `None` if the disk is empty.
    pub async fn replay(&self) -> io::Result<Option<State>> {
        let Some(snapshot) = self.store.snapshot() else { return Ok(None) };
        let mut state = load_state(&snapshot).await?;
        while let page = self.page(state.position() + 1..u64::MAX).await?
            && !page.is_empty()
        {
            page.iter().try_for_each(|entry| state.apply(entry).map(drop))?;
        }
        Ok(Some(state))
    }

    /// Writes a snapshot of `state` in the background, and installs it.
    pub async fn save_state(&self, state: State) -> io::Result<SnapshotFile> {
        if !state.ledger.is_upgraded() {
            return Err(io::Error::other("entries of an older format may still follow this state"));
        }
        let (position, head) = (state.position(), state.head.encode()?);
        let write = move |out: &mut dyn io::Write| state.ledger.write_to(out);
        let started = Instant::now();
        let snapshot = self.store.write_snapshot(position, head, write).await?;
        self.store.install(&snapshot).await?;
        log_if_long(
            &format!("writing a snapshot of {} MiB", snapshot.info().length >> 20),
            started,
        );
        Ok(snapshot)
    }

    /// Drops the entries if they do not lead up to the installed snapshot.
    pub async fn align_with_snapshot(&mut self) -> io::Result<()> {
        let Some(head) = self.head()?.filter(|head| !self.covers(head.applied)) else {
            return Ok(());
        };
        let purged = self.index.lock().purged;
        self.truncate_after(purged).await?;
        self.purge(head.applied).await
    }

    async fn build_index(&self, witnessed: bool) -> io::Result<()> {
        self.starts.send_replace(self.register(Register::Starts)?.unwrap_or_default());
        let purged: Option<LogId> = self.register(Register::Purged)?;
        let end = purged.map_or(0, |purged| purged.index + 1);
        let mut index = Index { purged, end, witnessed, ..Index::default() };
        index.stops.forget_through(purged.map_or(0, |purged| purged.index));
        while let page = self.page(index.end..Position::MAX).await?
            && !page.is_empty()
        {
            page.iter().for_each(|entry| index.push(entry));
        }
        *self.index.lock() = index;
        self.clone().align_with_snapshot().await
    }

    fn begin_write(&self) -> Writing {
        self.writes.lock().push_back(Instant::now());
        Writing(self.writes.clone())
    }

    fn register<T: DeserializeOwned>(&self, register: Register) -> io::Result<Option<T>> {
        self.store.get(register).map(|bytes| Ok(decode(&bytes)?.0)).transpose()
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        self.0.lock().pop_front();
    }
}

/// Work in the background holds nothing up by itself, but may explain a stall that is logged beside it.
pub fn log_if_long(work: &str, started: Instant) {
    if started.elapsed() > SLOW_WRITE {
        tracing::info!("{work} took {:.0?} in the background", started.elapsed());
    }
}

pub fn end_of(id: LogId) -> LogEnd {
    LogEnd { term: id.leader_id.term, position: id.index }
}

/// Reads a snapshot back, in the background.
pub async fn load_state(snapshot: &SnapshotFile) -> io::Result<State> {
    let head = Head::decode(&snapshot.info().meta)?;
    Ok(State { head, ledger: snapshot.read(|input| Upgradable::read_from(input)).await? })
}

impl Index {
    fn push(&mut self, entry: &Entry) {
        let LogId { leader_id, index: position } = entry.log_id;
        if self.terms.last_key_value().is_none_or(|(_, term)| *term != leader_id.term) {
            self.terms.insert(position, leader_id.term);
        }
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.insert(position, membership.clone());
            self.stops.add_membership(position);
        }
        if let EntryPayload::Normal(Proposal::Stopping(stops, _)) = &entry.payload {
            self.stops.add_stops(position, stops.clone());
        }
        if let EntryPayload::Normal(Proposal::Removal(removal)) = &entry.payload {
            self.removals.insert(position, removal.clone());
        }
        self.end = position + 1;
    }

    fn id_at(&self, position: Position) -> Option<LogId> {
        if let Some(purged) = self.purged.filter(|purged| position <= purged.index) {
            return (position == purged.index).then_some(purged);
        }
        let (_, &term) = self.terms.range(..=position).next_back()?;
        (position < self.end).then(|| LogId::new_term_index(term, position))
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => Position::MAX,
        };
        let entries = self.store.read(start..end, usize::MAX).await?;
        entries.iter().map(|entry| Ok(decode(entry)?.0)).collect()
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.page(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        self.register(Register::Vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.index.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (started, _writing) = (Instant::now(), self.begin_write());
        self.store.save(Register::Vote, encode(vote)?).await?;
        self.index.lock().write_time = started.elapsed();
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        if let Some(committed) = committed {
            self.store.hint(Register::Committed, encode(&committed)?);
        }
        Ok(())
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        self.committed()
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.store.room().await?;
        let entries: Vec<_> = entries.into_iter().collect();
        let encoded = entries.iter().map(|entry| Ok((entry.log_id.index, encode(entry)?.into())));
        let encoded = encoded.collect::<io::Result<Vec<_>>>()?;
        let mut index = self.index.lock();
        entries.iter().for_each(|entry| index.push(entry));
        let (started, sync_time) = (Instant::now(), self.sync_time.clone());
        let writing = self.begin_write();
        self.store.append(encoded, move |result| {
            drop(writing);
            flushed.io_completed(result);
            let (took, mut usual) = (started.elapsed(), sync_time.lock());
            *usual = took.min((7 * *usual + took) / 8);
            if took > SLOW_WRITE {
                tracing::warn!("the disk took {took:.0?} to store an entry");
            }
        });
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        let mut index = self.index.lock();
        index.terms.split_off(&from);
        index.memberships.split_off(&from);
        index.removals.split_off(&from);
        index.stops.truncate(from);
        index.end = index.end.min(from);
        self.store.truncate(from);
        Ok(())
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        let mut index = self.index.lock();
        let next = through.index + 1;
        let first = index.id_at(next).map(|first| (next, first.leader_id.term));
        index.terms = index.terms.split_off(&next);
        index.terms.extend(first);
        index.memberships = index.memberships.split_off(&next);
        index.removals = index.removals.split_off(&next);
        index.stops.forget_through(through.index);
        (index.purged, index.end) = (Some(through), index.end.max(next));
        self.store.purge(through.index, encode(&through)?);
        Ok(())
    }
}

fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use countdown_model::group::Roster;
    use countdown_storage::SimDrive;

    use super::*;

    const OLD_LEDGER: &[u8] =
        include_bytes!("../../../ledger/tests/ledger/stored/removed-owner.ledger");

    /// A snapshot holds the converted ledger, on which the old log's tail could not be replayed.
    #[tokio::test]
    async fn no_snapshot_is_written_before_the_entry_that_upgrades_the_ledger() -> io::Result<()> {
        let ledger = Upgradable::read_from(OLD_LEDGER)?;
        let roster = Roster { group: ledger.group(), members: Vec::new() };
        let head = State::genesis(&roster, (*ledger).clone())?.head;
        let mut state = State { head, ledger };
        let (log, _) = Log::open(SimDrive::new(1).mount()).await?;
        let entry = |index, payload| Entry { log_id: LogId::new_term_index(1, index), payload };

        state.apply(&entry(1, EntryPayload::Blank))?;
        assert!(log.save_state(state.clone()).await.is_err());
        assert!(log.head()?.is_none());

        state.apply(&entry(
            2,
            EntryPayload::Normal(Proposal::Epoch { token: 0, at_unix_ms: 0, format: 7 }),
        ))?;
        log.save_state(state).await?;
        assert_eq!(log.head()?.map(|head| head.applied.index), Some(2));
        Ok(())
    }
}
