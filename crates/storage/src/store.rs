//! The store, as its callers see it.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, oneshot};

use crate::disk::{closed, on_lane};
use crate::entries::Location;
use crate::flushing::{Shared, State, copy};
use crate::format::Record;
use crate::recovery::{Recovered, Repair, recover};
use crate::snapshot::Sink;
use crate::writer::Change;
use crate::{Condition, Disk, Incoming, Lane, Register, Snapshot, WitnessPlace};

/// [`Store::room`] waits while more than this many bytes are queued.
const MAX_QUEUED: usize = 16 << 20;

/// A log of entries, a few registers and a snapshot. Clones share one store.
///
/// A change is visible as soon as it is made, and becomes durable in the order of the calls: after
/// a crash the store holds some prefix of them, which includes all that were acknowledged. Changes
/// made during one sync share the next.
///
/// After a write fails, on a full disk for one, nothing more is acknowledged until the store is
/// opened again.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

/// A folder that has been read, and is not yet changed in any way.
pub struct Inspected {
    store: Store,
    repair: Repair,
}

impl Inspected {
    /// For reading alone. Close it to leave the folder and the witness as they were.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Cuts off a torn last write, and lets the store write.
    ///
    /// Unless the condition is [`Condition::Current`], the witness is erased, and stays so until
    /// [`Store::caught_up`].
    pub async fn open(self) -> io::Result<(Store, Condition)> {
        let Self { store, repair } = self;
        let (disk, condition) = (store.0.disk.clone(), repair.condition.clone());
        let writer = on_lane(&*store.0.disk, Lane::Long, move || repair.carry_out(disk)).await?;
        *store.0.writer.lock() = Some(writer);
        Ok((store, condition))
    }
}

impl Store {
    /// Reads the disk back, and [opens](Inspected::open) it.
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<(Self, Condition)> {
        Self::inspect(disk).await?.open().await
    }

    /// Reads the disk back, so that the caller can refuse what it does not understand.
    pub async fn inspect(disk: Arc<dyn Disk>) -> io::Result<Inspected> {
        let owned = disk.clone();
        let Recovered { entries, registers, snapshot, repair } =
            on_lane(&*disk, Lane::Long, move || recover(&owned)).await?;
        let state = State { entries, registers, snapshot, ..State::default() }.into();
        let shared =
            Shared { disk, state, writer: Mutex::default(), write_failure: SetOnce::new() };
        Ok(Inspected { store: Self(Arc::new(shared)), repair })
    }

    /// Declares that the store holds all that this replica ever acknowledged, or need not. From
    /// now on the witness follows it, so the next open in this boot finds it current.
    pub async fn caught_up(&self) -> io::Result<()> {
        self.set_witnessing(true).await
    }

    /// Erases the witness, so that it proves neither this folder nor any copy of it.
    pub async fn erase_witness(&self) -> io::Result<()> {
        self.set_witnessing(false).await
    }

    /// Where this store keeps its witness.
    pub fn witness_place(&self) -> WitnessPlace {
        self.0.disk.witness_place()
    }

    /// The indexes of the entries held.
    pub fn range(&self) -> Range<u64> {
        self.0.state.lock().entries.range()
    }

    /// The entries held within `range`, in order, up to the one that reaches `max_bytes`.
    /// Recent entries come from memory, without waiting.
    pub async fn read(&self, range: Range<u64>, max_bytes: usize) -> io::Result<Vec<Bytes>> {
        // A stopped store has dropped changes, so it may hold entries that were replaced.
        self.check()?;
        let found = self.0.state.lock().entries.locate(range, max_bytes);
        let in_memory = found.iter().all(Location::in_memory);
        let load = move || found.into_iter().map(Location::load).collect();
        if in_memory { load() } else { on_lane(&*self.0.disk, Lane::Short, load).await }
    }

    /// Adds entries with the next indexes (an empty log may start anywhere), and calls `flushed`
    /// once they and all earlier changes are durable. `flushed` must not block.
    pub fn append(
        &self,
        entries: impl IntoIterator<Item = (u64, Bytes)>,
        flushed: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        self.0.submit(Box::new(flushed), |state| {
            for (index, bytes) in entries {
                let serial = state.entries.push(index, bytes.clone())?;
                state.queue.bytes += bytes.len();
                state.queue.changes.push(Change::Entry { index, serial, bytes });
            }
            Ok(())
        });
    }

    /// Waits if the disk has fallen far behind. Call it before `append` to bound the queue.
    pub async fn room(&self) -> io::Result<()> {
        let full = self.0.state.lock().queue.bytes > MAX_QUEUED;
        if full { self.flush().await } else { Ok(()) }
    }

    /// Removes the entries at `from` and after. Durable with the next acknowledged change.
    pub fn truncate(&self, from: u64) {
        self.0.submit(Box::new(drop), |state| {
            state.entries.truncate(from);
            state.queue.push(Record::Truncate { from });
            Ok(())
        });
    }

    /// Removes the entries up to and including `through`, which may be past the last, and sets
    /// [`Register::Purged`] to `mark` in the same step. Durable with the next acknowledged change.
    pub fn purge(&self, through: u64, mark: Vec<u8>) {
        self.0.submit(Box::new(drop), |state| {
            state.entries.purge(through);
            state.queue.push(Record::Purge { through });
            state.set(Register::Purged, mark);
            Ok(())
        });
    }

    /// A register's value.
    pub fn get(&self, register: Register) -> Option<Vec<u8>> {
        self.0.state.lock().registers.get(&register).cloned()
    }

    /// Sets a register durably.
    pub async fn save(&self, register: Register, value: Vec<u8>) -> io::Result<()> {
        self.durably(|state| state.set(register, value)).await
    }

    /// Sets a register at no cost: it is written along with the next change, if there is one.
    pub fn hint(&self, register: Register, value: Vec<u8>) {
        let mut state = self.0.state.lock();
        state.registers.insert(register, value.clone());
        state.queue.hints.insert(register, value);
    }

    /// Waits until every earlier change is durable.
    pub async fn flush(&self) -> io::Result<()> {
        self.durably(|_| ()).await
    }

    /// Like [`Store::flush`], and writes the hints too.
    pub async fn flush_hints(&self) -> io::Result<()> {
        self.durably(|state| state.queue.take_hints()).await
    }

    /// The installed snapshot.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.0.state.lock().snapshot.clone()
    }

    /// Writes a snapshot in the background, from what `write` produces. It is not yet installed.
    pub async fn write_snapshot(
        &self,
        index: u64,
        meta: Vec<u8>,
        write: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Snapshot> {
        let disk = self.0.disk.clone();
        on_lane(&*self.0.disk, Lane::Long, move || {
            let mut sink = Sink::create(disk)?;
            write(&mut sink)?;
            sink.finish(index, meta)
        })
        .await
    }

    /// Does long `work` where snapshots are written, so that it holds up no commit.
    pub async fn in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        on_lane(&*self.0.disk, Lane::Long, work).await
    }

    /// Starts to receive a snapshot from another replica.
    pub async fn receive_snapshot(&self) -> io::Result<Incoming> {
        Incoming::begin(self.0.disk.clone()).await
    }

    /// Makes `snapshot` the installed one, atomically and durably, unless that has a higher index.
    pub async fn install(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut replaced = None;
        self.durably(|state| {
            let stands = |old: &Snapshot| {
                old.info().index > snapshot.info().index || old.name() == snapshot.name()
            };
            if !state.snapshot.as_ref().is_some_and(stands) {
                let (file, info) = (snapshot.name().to_owned(), snapshot.info().clone());
                state.queue.push(Record::Snapshot { file, info });
                snapshot.keep(true);
                replaced = state.snapshot.replace(snapshot.clone());
            }
        })
        .await?;
        if let Some(replaced) = replaced {
            replaced.keep(false);
        }
        Ok(())
    }

    /// Fails with the error that stopped the store, if one has.
    pub fn check(&self) -> io::Result<()> {
        self.0.check()
    }

    /// Returns once a write has failed, whoever asked for it. The store must then be opened again.
    pub async fn failed(&self) -> io::Error {
        copy(self.0.write_failure.wait().await)
    }

    /// Writes what is queued, hints included, and lets another process have the folder.
    pub async fn close(&self) -> io::Result<()> {
        let flushed = self.flush_hints().await;
        self.0.state.lock().failure.get_or_insert_with(closed);
        for lane in Lane::ALL {
            // This fails only if the disk is released already.
            let _ = on_lane(&*self.0.disk, lane, || Ok(())).await;
        }
        self.0.disk.release();
        flushed
    }

    async fn set_witnessing(&self, witnessing: bool) -> io::Result<()> {
        self.flush().await?;
        let this = self.clone();
        on_lane(&*self.0.disk, Lane::Log, move || {
            this.check()?;
            this.0.writer.lock().as_mut().ok_or_else(closed)?.set_witnessing(witnessing)
        })
        .await
    }

    async fn durably(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.0.submit(Box::new(move |result| drop(sender.send(result))), |state| {
            change(state);
            Ok(())
        });
        receiver.await.map_err(|_| closed())?
    }
}
