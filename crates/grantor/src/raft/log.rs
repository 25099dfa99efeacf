//! Raft's log, vote and snapshot, kept in a [`Store`].

mod index;
mod room;
mod trust;
mod writes;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use countdown_ledger::snapshot::Envelope;
use countdown_ledger::{FORMAT, Ledger};
use countdown_model::{Backoff, DeviceId, Position};
use countdown_storage::{Condition, Disk, Register, Store};
use countdown_upgrade::Upgradable;
use countdown_wire::decode;
use openraft::EntryPayload;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Entry, LogId, SnapshotFile, Vote};
use crate::checks::rule::StoredStops;
use crate::entry::Proposal;
use crate::recovery::rule::{LogEnd, memberships_in_force};
use crate::recovery::starts::Starts;
use crate::recovery::vouching::LastWitness;
use crate::state::{Head, State, unreadable};
use index::Index;
pub use index::MemberHistory;
pub use room::lacks_room;

/// How much of the log is read at once. More fits a frame only if it is one entry.
const PAGE_BYTES: usize = 1 << 20;
/// A write that takes longer has held up every refill behind it, and is logged.
const SLOW_WRITE: Duration = Duration::from_millis(250);

/// Clones share one log.
#[derive(Clone)]
pub struct Log {
    pub store: Store,
    index: Arc<Mutex<Index>>,
    disk: Arc<Mutex<DiskState>>,
    starts: watch::Sender<Starts>,
}

/// What this process has found out about its disk.
#[derive(Default)]
struct DiskState {
    witnessed: bool,
    write_time: Duration,
    sync_time: Duration,
    /// When each write began that has yet to become durable, oldest first.
    writes: VecDeque<Instant>,
    /// Why a member could not be sent the snapshot or an entry.
    unreadable: Option<String>,
    /// Until the next snapshot is installed.
    snapshot_failure: Option<SnapshotFailure>,
}

struct SnapshotFailure {
    trouble: String,
    retry: Backoff,
}

impl Log {
    /// A folder of a later release is refused as `Unsupported`, and stays as it was.
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Condition)> {
        let inspected = Store::inspect(disk).await?;
        let (index, disk, starts) = Default::default();
        let mut log = Self { store: inspected.store().clone(), index, disk, starts };
        let open = async {
            log.check_format().await?;
            log.build_index().await?;
            let (_, condition) = inspected.open().await?;
            log.disk.lock().witnessed = condition == Condition::Current;
            log.align_with_snapshot().await.map(|()| condition)
        };
        match open.await {
            Ok(condition) => Ok((log, condition)),
            Err(error) => log.store.close().await.and(Err(error)),
        }
    }

    /// What this replica knows of its own and the other members' starts.
    pub fn starts(&self) -> Starts {
        self.starts.borrow().clone()
    }

    /// How long the latest timed write took to become durable.
    pub fn write_time(&self) -> Duration {
        self.disk.lock().write_time
    }

    /// How long the disk takes for an append. It falls at once and rises slowly, since many an
    /// append also waits for the one before it.
    pub fn sync_time(&self) -> Duration {
        self.disk.lock().sync_time
    }

    /// For how long the disk has owed its oldest entry or vote.
    pub fn write_owed_for(&self) -> Duration {
        self.disk.lock().writes.front().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// The snapshot or an entry could not be read back, so a new snapshot should replace them.
    pub fn note_unreadable(&self, error: &io::Error) {
        self.disk.lock().unreadable = Some(error.to_string());
    }

    /// What was noted since the last call.
    pub fn take_unreadable(&self) -> Option<String> {
        self.disk.lock().unreadable.take()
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
        let Some(head) = self.head()? else { return Ok(MemberHistory::default()) };
        Ok(index.member_history(head, self.register(Register::Committed)?))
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
        entries.iter().map(|entry| decode_stored(entry)).collect()
    }

    /// A page for another member. A sole voter first stores a change of members. If it lost that, it would
    /// go on committing alone, while the other's log said that it could not.
    pub async fn page_to_send(&self, range: Range<Position>) -> io::Result<Vec<Entry>> {
        let page = self.page(range).await?;
        if page.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_))) {
            let MemberHistory { memberships, latest_is_committed, .. } = self.member_history()?;
            let in_force = memberships_in_force(&memberships, latest_is_committed);
            if in_force.iter().any(|it| it.voter_ids().count() == 1) {
                self.store.flush().await?;
            }
        }
        Ok(page)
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
        self.install(&snapshot).await?;
        log_if_long(
            &format!("writing a snapshot of {} MiB", snapshot.info().length >> 20),
            started,
        );
        Ok(snapshot)
    }

    /// What the folder records of the last witness that proved it.
    pub fn last_witness(&self) -> io::Result<LastWitness> {
        match self.store.get(Register::LastWitness).filter(|it| !it.is_empty()) {
            Some(bytes) => decode_stored(&bytes),
            None => Ok(LastWitness::Unrecorded),
        }
    }

    /// Installs a snapshot, which ends any trouble with storing one.
    pub async fn install(&self, snapshot: &SnapshotFile) -> io::Result<()> {
        self.store.install(snapshot).await?;
        if self.disk.lock().snapshot_failure.take().is_some() {
            tracing::info!("this grantor has stored a snapshot again");
        }
        Ok(())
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

    /// Looks at all that names a format, but for the entries.
    async fn check_format(&self) -> io::Result<()> {
        self.head()?;
        self.last_witness()?;
        let Some(snapshot) = self.store.snapshot() else { return Ok(()) };
        match Envelope::read_from(&snapshot.chunk(0, 64).await?[..]) {
            Ok(later) if later.version > FORMAT.into() => Ledger::from_envelope(later).map(drop),
            _ => Ok(()),
        }
    }

    async fn build_index(&self) -> io::Result<()> {
        self.starts.send_replace(self.register(Register::Starts)?.unwrap_or_default());
        let mut index = Index::default();
        self.register(Register::Purged)?.into_iter().for_each(|purged| index.purge(purged));
        while let page = self.page(index.end..Position::MAX).await?
            && !page.is_empty()
        {
            for entry in &page {
                if let EntryPayload::Normal(Proposal::Epoch { format, .. }) = entry.payload
                    && format > FORMAT
                {
                    return Err(unreadable(entry.log_id.index));
                }
                index.push(entry);
            }
        }
        *self.index.lock() = index;
        Ok(())
    }

    fn register<T: DeserializeOwned>(&self, register: Register) -> io::Result<Option<T>> {
        self.store.get(register).map(|bytes| decode_stored(&bytes)).transpose()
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

/// The store has checked the bytes, so those that make no sense are of a later release.
fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let why = "the data folder has a format that is unknown to this release; upgrade Countdown";
    Ok(decode(bytes).map_err(|_| io::Error::new(io::ErrorKind::Unsupported, why))?.0)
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

    #[tokio::test]
    async fn a_folder_of_a_later_release_is_refused_unchanged() -> io::Result<()> {
        let ledger = Upgradable::read_from(OLD_LEDGER)?;
        let roster = Roster { group: ledger.group(), members: Vec::new() };
        let head = State::genesis(&roster, (*ledger).clone())?.head.encode()?;
        let later_ledger = [&b"CDLEDGER"[..], &u32::from(FORMAT + 1).to_le_bytes()].concat();
        let epoch = Proposal::Epoch { token: 0, at_unix_ms: 0, format: FORMAT + 1 };
        let (log_id, payload) = (LogId::new_term_index(1, 1), EntryPayload::Normal(epoch));
        let epoch = encode(&Entry { log_id, payload })?;
        for what in ["head", "ledger", "epoch", "entry", "witness"] {
            let drive = SimDrive::new(1);
            let (store, _) = Store::open(drive.mount()).await?;
            let head = if what == "head" { vec![99] } else { head.clone() };
            let bytes = if what == "ledger" { later_ledger.clone() } else { OLD_LEDGER.into() };
            let write = move |out: &mut dyn io::Write| out.write_all(&bytes);
            store.install(&store.write_snapshot(0, head, write).await?).await?;
            match what {
                "epoch" => store.append([(1, epoch.clone().into())], drop),
                "entry" => store.append([(1, vec![99; 9].into())], drop),
                "witness" => store.save(Register::LastWitness, vec![99]).await?,
                _ => {}
            }
            store.caught_up().await?;
            store.close().await?;

            let before = (drive.image().0, drive.mount().witness()?);
            let refusal = Log::open(drive.mount()).await.err().map(|error| error.kind());
            assert_eq!(refusal, Some(io::ErrorKind::Unsupported), "{what}");
            assert!((drive.image().0, drive.mount().witness()?) == before, "{what}");
        }
        Ok(())
    }
}
