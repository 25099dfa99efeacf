//! Keeps the witness at the last frame or preview that may have been acknowledged.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Disk;
use crate::format::Mark;

pub(crate) struct Witness {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
}

struct State {
    is_kept: bool,
    /// The log's last durable frame.
    frame: Mark,
    /// That, or a durable preview of the next.
    latest: Mark,
}

impl Witness {
    pub fn new(disk: Arc<dyn Disk>, frame: Mark, is_kept: bool) -> Self {
        Self { disk, state: Mutex::new(State { is_kept, frame, latest: frame }) }
    }

    pub fn keep(&self, is_kept: bool) -> io::Result<()> {
        let mut state = self.state.lock();
        state.is_kept = is_kept;
        self.disk.set_witness(is_kept.then(|| state.latest.to_bytes()))
    }

    pub fn on_frame(&self, frame: Mark) -> io::Result<()> {
        let mut state = self.state.lock();
        state.frame = frame;
        self.advance(&mut state, frame)
    }

    /// Says whether the preview may be acknowledged, as the log is durable up to `previous` and no further.
    pub fn on_preview(&self, previous: Mark, preview: Mark) -> bool {
        let mut state = self.state.lock();
        state.frame == previous && self.advance(&mut state, preview).is_ok()
    }

    fn advance(&self, state: &mut State, to: Mark) -> io::Result<()> {
        state.latest = to;
        if state.is_kept { self.disk.set_witness(Some(to.to_bytes())) } else { Ok(()) }
    }
}
