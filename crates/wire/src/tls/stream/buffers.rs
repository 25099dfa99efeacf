//! The buffers between TLS and a socket. A connection that waits holds only the bytes that it must.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

/// Holds one write with its overhead, or what one read takes from the socket.
const BUFFER_BYTES: usize = 128 << 10;
/// The most that may arrive without completing a record or a message of the handshake.
const MAX_INCOMPLETE_BYTES: usize = 64 << 10;

thread_local! {
    /// The connections of a thread take turns with these, which so stay in the processor's cache.
    static READ_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    static WRITE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The bytes from the socket that rustls has not finished with.
#[derive(Default)]
pub struct Incoming {
    /// The thread's buffer, or else just those bytes.
    buffer: Vec<u8>,
    unread: Range<usize>,
    pub received: Arc<AtomicU64>,
}

impl Incoming {
    pub fn unread(&mut self) -> &mut [u8] {
        &mut self.buffer[self.unread.clone()]
    }

    pub fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn discard(&mut self, count: usize) {
        self.unread.start += count;
    }

    /// Reads from `socket`, and returns how much came. While it waits it holds only its own bytes.
    pub fn poll_fill(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context,
    ) -> Poll<io::Result<usize>> {
        let held = self.unread.len();
        if held > MAX_INCOMPLETE_BYTES {
            let reason = "a message of the handshake is too long";
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, reason)));
        }
        self.release();
        let mut buffer = or_new(READ_BUFFER.take());
        let mut room = ReadBuf::new(&mut buffer[held..]);
        let outcome = Pin::new(socket).poll_read(context, &mut room);
        let count = room.filled().len();
        if count == 0 {
            READ_BUFFER.set(buffer);
        } else {
            buffer[..held].copy_from_slice(&self.buffer[self.unread.clone()]);
            (self.buffer, self.unread) = (buffer, 0..held + count);
            self.received.fetch_add(count as u64, Relaxed);
        }
        outcome.map_ok(|()| count)
    }

    /// Gives the thread its buffer back.
    pub fn release(&mut self) {
        if self.buffer.len() == BUFFER_BYTES {
            let own = self.buffer[self.unread.clone()].to_vec();
            self.unread = 0..own.len();
            READ_BUFFER.set(std::mem::replace(&mut self.buffer, own));
        }
    }
}

/// Lends `write` the thread's buffer for sealed records.
pub fn with_write_buffer<T>(write: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = or_new(WRITE_BUFFER.take());
    let outcome = write(&mut buffer);
    WRITE_BUFFER.set(buffer);
    outcome
}

fn or_new(spare: Vec<u8>) -> Vec<u8> {
    if spare.is_empty() { vec![0; BUFFER_BYTES] } else { spare }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_that_waits_holds_only_its_unread_bytes() {
        let ((mut near, mut far), mut incoming) = (tokio::io::duplex(99), Incoming::default());
        let context = &mut Context::from_waker(Waker::noop());
        near.write_all(b"one two").await.unwrap();
        assert!(incoming.poll_fill(&mut far, context).is_ready());
        incoming.discard(4);
        assert!(incoming.poll_fill(&mut far, context).is_pending());
        assert_eq!(incoming.buffer.capacity(), 3);
        near.write_all(b" three").await.unwrap();
        assert!(incoming.poll_fill(&mut far, context).is_ready());
        assert_eq!(incoming.unread(), b"two three");
    }
}
