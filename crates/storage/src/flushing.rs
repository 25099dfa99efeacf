//! What the store holds in memory, and the jobs that take its queue to the disk and answer its calls.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::{io, mem};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::entries::Entries;
use crate::format::Record;
use crate::previews::{self, Preview, Previews, Turn};
use crate::witness::Witness;
use crate::writer::{Change, Sealed, Writer};
use crate::{Disk, Lane, Register, Snapshot};

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub state: Mutex<State>,
    /// Locked only on the log's lane.
    pub writer: Mutex<Writer>,
    pub witness: Arc<Witness>,
    /// Held while calls are acknowledged, which keeps them and the witness in order.
    pub acknowledging: Mutex<()>,
    pub write_failure: SetOnce<io::Error>,
}

pub(crate) type Flushed = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Default)]
pub(crate) struct State {
    pub entries: Entries,
    pub registers: BTreeMap<Register, Vec<u8>>,
    pub snapshot: Option<Snapshot>,
    pub queue: Queue,
    /// The calls that are not acknowledged, and how many were before them.
    pub waiting: VecDeque<Flushed>,
    pub acknowledged: u64,
    pub previews: Option<Previews>,
    /// Whether a job that will take the queue is waiting on the log's lane.
    pub scheduled: bool,
    pub failure: Option<io::Error>,
}

#[derive(Default)]
pub(crate) struct Queue {
    pub changes: Vec<Change>,
    pub bytes: usize,
    /// Some call waits for the log itself, so no preview may stand in for it.
    pub is_for_log: bool,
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
        state.waiting.push_back(flushed);
        let is_scheduled = mem::replace(&mut state.scheduled, true);
        drop(state);
        if !is_scheduled {
            self.on(Lane::Log, Self::write_queue);
        }
        self.offer_preview();
    }

    pub fn check(&self) -> io::Result<()> {
        self.state.lock().failure.as_ref().map_or(Ok(()), |error| Err(copy(error)))
    }

    pub fn allow_previews(self: &Arc<Self>) {
        let mut state = self.state.lock();
        if state.previews.is_some() || state.failure.is_some() || self.disk.sizes().preview == 0 {
            return;
        }
        state.previews = Some(Previews::default());
        drop(state);
        for (track, lane) in Lane::PREVIEWS.into_iter().enumerate() {
            // A track that fails costs only time.
            self.on(lane, move |this| {
                if let Ok(file) = this.check().and_then(|()| previews::prepare(&*this.disk, track))
                    && let Some(previews) = &mut this.state.lock().previews
                {
                    previews.on_free(track, file, None);
                }
            });
        }
    }

    fn on(self: &Arc<Self>, lane: Lane, job: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let this = self.clone();
        self.disk.run(lane, Box::new(move || job(&this)));
    }

    fn write_queue(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let (through, has_previews) = (state.calls(), state.previews.is_some());
        // Nothing may come between the two jobs of a frame.
        state.scheduled = has_previews;
        let queue = &mut state.queue;
        if !queue.changes.is_empty() {
            queue.take_hints();
        }
        (queue.bytes, queue.is_for_log) = (0, false);
        let changes = mem::take(&mut queue.changes);
        drop(state);
        let seal = || self.writer.lock().seal(changes).map_err(|error| self.fail(error));
        let sealed = self.check().and_then(|()| seal());
        let began = Instant::now();
        if !has_previews {
            return self.write(sealed, through, began);
        }
        let lead = sealed.iter().flatten().find_map(|it| self.writer.lock().lead_of(it));
        if let Some(((salt, mark), previews)) = lead.zip(self.state.lock().previews.as_mut()) {
            previews.on_frame(salt, mark, through, began);
        }
        self.on(Lane::Log, move |this| this.write(sealed, through, began));
        let mut state = self.state.lock();
        state.scheduled = state.calls() > through;
        if state.scheduled {
            drop(state);
            self.on(Lane::Log, Self::write_queue);
            self.offer_preview();
        }
    }

    /// Makes a frame durable, and answers the calls up to `through`.
    fn write(&self, sealed: io::Result<Option<Sealed>>, through: u64, began: Instant) {
        let result = self.check().and(sealed).and_then(|sealed| {
            let Some(sealed) = sealed else { return Ok(()) };
            let written = self.writer.lock().write(sealed).map_err(|error| self.fail(error))?;
            let mut state = self.state.lock();
            for (index, serial, place) in written {
                state.entries.written(index, serial, place);
            }
            state.entries.evict(self.disk.sizes().cache);
            state.previews.iter_mut().for_each(|it| it.on_frame_synced(began.elapsed()));
            Ok(())
        });
        let in_order = self.acknowledging.lock();
        self.answer(through, &result);
        drop(in_order);
        self.acknowledge_preview();
    }

    /// Has a track write the calls that the log's sync has missed, if one is free.
    fn offer_preview(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let (through, is_for_log) = (state.calls(), state.queue.is_for_log);
        let previews = state.previews.as_mut().filter(|_| !is_for_log);
        if let Some(turn) = previews.and_then(|it| it.next_turn(through, Instant::now())) {
            drop(state);
            self.on(Lane::PREVIEWS[turn.track], move |this| this.preview(turn));
        }
    }

    fn preview(self: &Arc<Self>, turn: Turn) {
        self.disk.pause(turn.wait);
        let made = self.write_preview(&turn);
        if let Some(previews) = &mut self.state.lock().previews {
            previews.on_free(turn.track, turn.file, made);
        }
        self.acknowledge_preview();
        self.offer_preview();
    }

    fn write_preview(&self, turn: &Turn) -> Option<Preview> {
        let (most, mut state) = (self.disk.sizes().preview, self.state.lock());
        if state.failure.is_some() || state.queue.is_for_log {
            return None;
        }
        let (through, frame) = (state.calls(), previews::encode(&state.queue.changes, most)?);
        let lead = state.previews.as_mut()?.begin(turn, through, Instant::now())?;
        drop(state);
        let mark = previews::write(&*turn.file, most, lead, frame).ok()?;
        Some(Preview { previous: lead.1, mark, through })
    }

    fn acknowledge_preview(&self) {
        let _in_order = self.acknowledging.lock();
        let state = self.state.lock();
        let previews = state.previews.as_ref().filter(|_| state.failure.is_none());
        let preview = previews.and_then(|it| it.durable_beyond(state.acknowledged));
        drop(state);
        if let Some(Preview { previous, mark, through }) = preview
            && self.witness.on_preview(previous, mark)
        {
            self.answer(through, &Ok(()));
        }
    }

    /// Answers those of the calls up to `through` that still wait.
    fn answer(&self, through: u64, result: &io::Result<()>) {
        let mut state = self.state.lock();
        let count = through.saturating_sub(state.acknowledged);
        state.acknowledged += count;
        let waiting = Vec::from_iter(state.waiting.drain(..count as usize));
        drop(state);
        waiting.into_iter().for_each(|flushed| flushed(result.as_ref().copied().map_err(copy)));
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
    /// How many calls there have been.
    fn calls(&self) -> u64 {
        self.acknowledged + self.waiting.len() as u64
    }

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
