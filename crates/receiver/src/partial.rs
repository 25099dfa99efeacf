//! One connection's files that still lack pieces, of which only some are open.
//!
//! A closed file has no descriptor and no lock, so a repeat from another node can go on with it. Its own
//! writer can too, if it is first. The price is that the file is read once more when it is whole.

use std::collections::HashMap;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::staged::{Closed, Staged};

/// The partial files that all connections may have open, beyond one each. Nobody waits for one of these, as
/// the pieces that would free it may be behind the waiter in its socket.
static FURTHER_OPEN: Semaphore = Semaphore::const_new(256);

pub enum Part {
    Open(Box<Staged>),
    Closed(Closed),
}

/// By their requests' ids. `T` is what else the connection keeps of a request.
pub struct PartialFiles<T> {
    open: HashMap<u64, (T, Box<Staged>)>,
    closed: HashMap<u64, (T, Closed)>,
    further: Vec<SemaphorePermit<'static>>,
}

impl<T> PartialFiles<T> {
    pub fn new() -> Self {
        Self { open: HashMap::new(), closed: HashMap::new(), further: Vec::new() }
    }

    pub fn count(&self) -> usize {
        self.open.len() + self.closed.len()
    }

    pub fn is_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    /// Closes the others, if the receiver has too many open.
    pub fn insert(&mut self, id: u64, request: T, staged: Box<Staged>) {
        self.further.truncate(self.open.len());
        if self.further.len() < self.open.len() {
            match FURTHER_OPEN.try_acquire() {
                Ok(permit) => self.further.push(permit),
                Err(_) => self.close_all(),
            }
        }
        self.open.insert(id, (request, staged));
    }

    pub fn remove(&mut self, id: u64) -> Option<(T, Part)> {
        let open = self.open.remove(&id).map(|(request, it)| (request, Part::Open(it)));
        self.further.truncate(self.open.len());
        open.or_else(|| self.closed.remove(&id).map(|(request, it)| (request, Part::Closed(it))))
    }

    pub fn close_all(&mut self) {
        self.closed
            .extend(self.open.drain().map(|(id, (request, it))| (id, (request, it.close()))));
        self.further.clear();
    }
}
