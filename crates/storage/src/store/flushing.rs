//! The jobs that take the queue to the disk, and acknowledge its calls.

use std::{io, mem};

use tokio::time::Instant;

use super::{State, Store, copy};
use crate::Lane;
use crate::previews::{self, Preview, Previews, Turn};
use crate::writer::Sealed;

impl Store {
    /// Lets entries be acknowledged from files that release 0.7 does not read. Call it only once no
    /// such program can open this folder again.
    pub fn allow_previews(&self) {
        let mut state = self.0.state.lock();
        if state.previews.is_some() || state.failure.is_some() || self.0.disk.sizes().preview == 0 {
            return;
        }
        state.previews = Some(Previews::default());
        drop(state);
        for (track, lane) in Lane::PREVIEWS.into_iter().enumerate() {
            // A track that fails costs only time.
            self.on(lane, move |this| {
                if let Ok(file) =
                    this.check().and_then(|()| previews::prepare(&*this.0.disk, track))
                    && let Some(previews) = &mut this.0.state.lock().previews
                {
                    previews.on_free(track, file, None);
                }
            });
        }
    }

    pub(super) fn on(&self, lane: Lane, job: impl FnOnce(&Self) + Send + 'static) {
        let this = self.clone();
        self.0.disk.run(lane, Box::new(move || job(&this)));
    }

    pub(super) fn write_queue(&self) {
        let mut state = self.0.state.lock();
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
        let seal = || self.0.writer.lock().seal(changes).map_err(|error| self.fail(error));
        let sealed = self.check().and_then(|()| seal());
        let began = Instant::now();
        if !has_previews {
            return self.write(sealed, through, began);
        }
        let lead = sealed.iter().flatten().find_map(|it| self.0.writer.lock().lead_of(it));
        if let Some(((salt, mark), previews)) = lead.zip(self.0.state.lock().previews.as_mut()) {
            previews.on_frame(salt, mark, through, began);
        }
        self.on(Lane::Log, move |this| this.write(sealed, through, began));
        let mut state = self.0.state.lock();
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
            let written = self.0.writer.lock().write(sealed).map_err(|error| self.fail(error))?;
            let mut state = self.0.state.lock();
            for (index, serial, place) in written {
                state.entries.written(index, serial, place);
            }
            state.entries.evict(self.0.disk.sizes().cache);
            state.previews.iter_mut().for_each(|it| it.on_frame_synced(began.elapsed()));
            Ok(())
        });
        let in_order = self.0.acknowledging.lock();
        self.answer(through, &result);
        drop(in_order);
        self.acknowledge_preview();
    }

    /// Has a track write the calls that the log's sync has missed, if one is free.
    pub(super) fn offer_preview(&self) {
        let mut state = self.0.state.lock();
        let (through, is_for_log) = (state.calls(), state.queue.is_for_log);
        let previews = state.previews.as_mut().filter(|_| !is_for_log);
        if let Some(turn) = previews.and_then(|it| it.next_turn(through, Instant::now())) {
            drop(state);
            self.on(Lane::PREVIEWS[turn.track], move |this| this.preview(turn));
        }
    }

    fn preview(&self, turn: Turn) {
        self.0.disk.pause(turn.wait);
        let made = self.write_preview(&turn);
        if let Some(previews) = &mut self.0.state.lock().previews {
            previews.on_free(turn.track, turn.file, made);
        }
        self.acknowledge_preview();
        self.offer_preview();
    }

    fn write_preview(&self, turn: &Turn) -> Option<Preview> {
        let (most, mut state) = (self.0.disk.sizes().preview, self.0.state.lock());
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
        let _in_order = self.0.acknowledging.lock();
        let state = self.0.state.lock();
        let previews = state.previews.as_ref().filter(|_| state.failure.is_none());
        let preview = previews.and_then(|it| it.durable_beyond(state.acknowledged));
        drop(state);
        if let Some(Preview { previous, mark, through }) = preview
            && self.0.witness.on_preview(previous, mark)
        {
            self.answer(through, &Ok(()));
        }
    }

    /// Answers those of the calls up to `through` that still wait.
    fn answer(&self, through: u64, result: &io::Result<()>) {
        let mut state = self.0.state.lock();
        let count = through.saturating_sub(state.acknowledged);
        state.acknowledged += count;
        let waiting = Vec::from_iter(state.waiting.drain(..count as usize));
        drop(state);
        waiting.into_iter().for_each(|flushed| flushed(result.as_ref().copied().map_err(copy)));
    }

    fn fail(&self, error: io::Error) -> io::Error {
        let text = format!("cannot write the grantor's log: {error}");
        let mut state = self.0.state.lock();
        let failure = state.failure.insert(io::Error::new(error.kind(), text));
        self.0.write_failure.set(copy(failure)).ok();
        copy(failure)
    }
}

impl State {
    /// How many calls there have been.
    fn calls(&self) -> u64 {
        self.acknowledged + self.waiting.len() as u64
    }
}
