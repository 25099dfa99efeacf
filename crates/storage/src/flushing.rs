//! What the store holds in memory, and the job that takes its queue to the disk and answers its calls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{io, mem};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::disk::closed;
use crate::entries::Entries;
use crate::format::Record;
use crate::writer::{Change, Writer};
use crate::{Disk, Lane, Register, Snapshot};

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub state: Mutex<State>,
    /// Locked only on the log's lane, once it is there. A store that is only inspected has none.
    pub writer: Mutex<Option<Writer>>,
    pub write_failure: SetOnce<io::Error>,
}

pub(crate) type Flushed = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
pub(crate) struct State {
    pub entries: Entries,
    pub registers: BTreeMap<Register, Vec<u8>>,
    pub snapshot: Option<Snapshot>,
    pub queue: Queue,
    /// The calls that the next frame will answer.
    pub waiting: Vec<Flushed>,
    /// Whether a job that will take the queue is waiting on the log's lane.
    pub scheduled: bool,
    pub failure: Option<io::Error>,
}

#[derive(Default)]
pub(crate) struct Queue {
    pub changes: Vec<Change>,
    pub bytes: usize,
    pub hints: BTreeMap<Register, Vec<u8>>,
}

impl Shared {
    pub fn submit(
        self: &Arc<Self>,
        flushed: Flushed,
        change: impl FnOnce(&mut State) -> io::Result<()>,
    ) {
        let mut state = self.state.lock();
        if state.failure.is_none() {
            state.failure = change(&mut state).err();
        }
        if let Some(error) = state.failure.as_ref().map(copy) {
            drop(state);
            return flushed(Err(error));
        }
        state.waiting.push(flushed);
        let is_scheduled = mem::replace(&mut state.scheduled, true);
        drop(state);
        if !is_scheduled {
            let this = self.clone();
            self.disk.run(Lane::Log, Box::new(move || this.write_queue()));
        }
    }

    pub fn check(&self) -> io::Result<()> {
        self.state.lock().failure.as_ref().map_or(Ok(()), |error| Err(copy(error)))
    }

    /// The only place that acknowledges a change. The frame has every hint that was given before it.
    fn write_queue(&self) {
        let mut state = self.state.lock();
        state.scheduled = false;
        let waiting = mem::take(&mut state.waiting);
        let queue = &mut state.queue;
        if !queue.changes.is_empty() {
            queue.take_hints();
        }
        queue.bytes = 0;
        let changes = mem::take(&mut queue.changes);
        drop(state);
        let result = self.check().and_then(|()| self.write(changes));
        waiting.into_iter().for_each(|flushed| flushed(result.as_ref().copied().map_err(copy)));
    }

    fn write(&self, changes: Vec<Change>) -> io::Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let written = self.writer.lock().as_mut().ok_or_else(closed)?.write(changes);
        let written = written.map_err(|error| self.fail(error))?;
        let mut state = self.state.lock();
        for (index, serial, place) in written {
            state.entries.written(index, serial, place);
        }
        state.entries.evict(self.disk.sizes().cache);
        Ok(())
    }

    fn fail(&self, error: io::Error) -> io::Error {
        let text = format!("cannot write the grantor's log: {error}");
        let mut state = self.state.lock();
        let failure = state.failure.insert(io::Error::new(error.kind(), text));
        self.write_failure.set(copy(failure)).ok();
        copy(failure)
    }
}

impl State {
    pub fn set(&mut self, register: Register, value: Vec<u8>) {
        self.registers.insert(register, value.clone());
        self.queue.hints.remove(&register);
        self.queue.push(Record::Set(register, value));
    }
}

impl Queue {
    pub fn push(&mut self, record: Record) {
        self.changes.push(Change::Other(record));
    }

    pub fn take_hints(&mut self) {
        for (register, value) in mem::take(&mut self.hints) {
            self.push(Record::Set(register, value));
        }
    }
}

pub(crate) fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}
