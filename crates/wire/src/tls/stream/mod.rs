//! A TLS connection on rustls's unbuffered interface.
//!
//! rustls still frames, seals and opens every record, and updates the keys. This gives it the bytes
//! where the socket put them: its buffered interface would copy them first, 4 KiB at a time.
//! See journal/cost-of-a-read.md.

mod buffers;
mod side;

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::CommonState;
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use buffers::{Incoming, with_write_buffer};
use side::Side;

/// How much is encrypted for one write. With TLS's overhead it just fits two of the kernel's 64 KiB
/// segments; the sliver of a third costs a quarter of the rate.
const WRITE_BYTES: usize = 130_000;

pub struct TlsStream<S, T> {
    socket: S,
    tls: T,
    incoming: Incoming,
    /// What was opened, and did not fit the reader's buffer.
    opened: Bytes,
    /// What was sealed, and the socket has not taken. A flush ends only when all of it has left.
    unsent: Vec<u8>,
    sent: usize,
    /// rustls may have read more than the bytes that it has finished with.
    is_midway: bool,
    has_ended: bool,
    /// After this, rustls must be given nothing more.
    failure: Option<rustls::Error>,
}

enum Task<'a, 'b> {
    /// Open one record into this.
    Open(&'a mut ReadBuf<'b>),
    /// Seal the first into the second.
    Seal(&'a [u8], &'a mut [u8]),
}

/// Where [`TlsStream::advance`] stopped.
enum Stop {
    Opened,
    /// With the length of the records.
    Sealed(usize),
    NeedsInput,
}

impl<S: AsyncRead + AsyncWrite + Unpin, T: Side> TlsStream<S, T> {
    pub async fn shake_hands(socket: S, tls: T) -> io::Result<Self> {
        let mut stream = Self {
            socket,
            tls,
            incoming: Incoming::default(),
            opened: Bytes::new(),
            unsent: Vec::new(),
            sent: 0,
            is_midway: false,
            has_ended: false,
            failure: None,
        };
        poll_fn(|context| stream.poll_handshake(context)).await?;
        Ok(stream)
    }

    pub fn state(&self) -> &CommonState {
        self.tls.state()
    }

    /// Rises by the bytes that come from the socket.
    pub fn received(&self) -> Arc<AtomicU64> {
        self.incoming.received.clone()
    }

    fn poll_handshake(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            if self.opened.is_empty() {
                self.advance(context, Task::Open(&mut ReadBuf::new(&mut [])))?;
            }
            ready!(self.poll_send(context))?;
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            if !self.state().is_handshaking() {
                self.incoming.release();
                return Poll::Ready(Ok(()));
            }
            if self.has_ended || ready!(self.incoming.poll_fill(&mut self.socket, context))? == 0 {
                let reason = "the other end hung up during the handshake";
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, reason)));
            }
        }
    }

    /// Runs rustls until it has done `task`, or cannot. If it fails, the other end is told why.
    fn advance(&mut self, context: &mut Context, task: Task) -> io::Result<Stop> {
        let failure = match &self.failure {
            Some(failure) => failure.clone(),
            None => match self.try_advance(task) {
                Ok(stop) => return Ok(stop),
                Err(failure) => {
                    self.queue_alert();
                    let _best_effort = self.poll_send(context);
                    self.failure.insert(failure).clone()
                }
            },
        };
        Err(io::Error::new(io::ErrorKind::InvalidData, failure))
    }

    fn try_advance(&mut self, mut task: Task) -> Result<Stop, rustls::Error> {
        loop {
            // A write opens no records, as it has nowhere to put them.
            let input = match task {
                Task::Seal(..) if !self.is_midway => &mut [],
                _ => self.incoming.unread(),
            };
            let is_reading = !input.is_empty();
            let UnbufferedStatus { mut discard, state } = self.tls.process(input);
            let mut stop = None;
            match (state?, &mut task) {
                (ConnectionState::ReadTraffic(mut traffic), Task::Open(to)) => {
                    let record = traffic.next_record().expect("rustls has announced one")?;
                    let fits = record.payload.len().min(to.remaining());
                    to.put_slice(&record.payload[..fits]);
                    self.opened = Bytes::copy_from_slice(&record.payload[fits..]);
                    (discard, stop) = (discard + record.discard, Some(Stop::Opened));
                }
                (ConnectionState::WriteTraffic(mut traffic), Task::Seal(plain, to)) => {
                    stop = Some(Stop::Sealed(traffic.encrypt(plain, to).map_err(general)?));
                }
                (ConnectionState::EncodeTlsData(data), _) => encode(data, &mut self.unsent)?,
                (ConnectionState::TransmitTlsData(data), _) => data.done(),
                (ConnectionState::PeerClosed, _) => self.has_ended = true,
                (ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_), _) => {
                    stop = Some(Stop::NeedsInput);
                }
                (state, _) => return Err(general(format_args!("unexpected state {state:?}"))),
            }
            self.incoming.discard(discard);
            if let Some(stop) = stop {
                self.is_midway = is_reading && !matches!(stop, Stop::Opened);
                return Ok(stop);
            }
        }
    }

    fn queue_alert(&mut self) {
        while self.tls.state().wants_write()
            && let Ok(ConnectionState::EncodeTlsData(data)) = self.tls.process(&mut []).state
            && encode(data, &mut self.unsent).is_ok()
        {}
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.sent += write_now(&mut self.socket, context, &self.unsent[self.sent..])?;
        if self.sent < self.unsent.len() {
            return Poll::Pending;
        }
        (self.unsent, self.sent) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    fn seal_and_send(
        &mut self,
        context: &mut Context,
        plain: &[u8],
        room: &mut [u8],
    ) -> io::Result<()> {
        let Stop::Sealed(length) = self.advance(context, Task::Seal(plain, room))? else {
            return Err(io::ErrorKind::NotConnected.into());
        };
        let mut sealed = &room[..length];
        if self.poll_send(context)?.is_ready() {
            sealed.advance(write_now(&mut self.socket, context, sealed)?);
        }
        self.unsent.extend_from_slice(sealed);
        Ok(())
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, T: Side> AsyncRead for TlsStream<S, T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        to: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (this, room) = (self.get_mut(), to.remaining());
        if !this.opened.is_empty() {
            to.put_slice(&this.opened[..this.opened.len().min(room)]);
            this.opened = this.opened.slice(room - to.remaining()..);
        }
        while to.remaining() > 0 {
            let has_some = to.remaining() < room;
            if !this.incoming.is_empty() || this.failure.is_some() {
                match this.advance(context, Task::Open(to)) {
                    Ok(Stop::Opened) => continue,
                    // The next read reports it.
                    Err(_) if has_some => break,
                    Err(error) => return Poll::Ready(Err(error)),
                    Ok(_) => {}
                }
            }
            if has_some || this.has_ended {
                this.incoming.release();
                break;
            }
            this.has_ended = ready!(this.incoming.poll_fill(&mut this.socket, context))? == 0;
        }
        if this.incoming.is_empty() {
            this.incoming.release();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, T: Side> AsyncWrite for TlsStream<S, T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let (this, plain) = (self.get_mut(), &bytes[..bytes.len().min(WRITE_BYTES)]);
        ready!(this.poll_send(context))?;
        with_write_buffer(|room| this.seal_and_send(context, plain, room))?;
        Poll::Ready(Ok(plain.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    /// Sends no closing alert: a frame that is cut short shows by its length.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// Returns how much `socket` takes without waiting. If that is not all, the task is woken for more.
fn write_now(
    socket: &mut (impl AsyncWrite + Unpin),
    context: &mut Context,
    bytes: &[u8],
) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match Pin::new(&mut *socket).poll_write(context, &bytes[written..])? {
            Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
            Poll::Ready(count) => written += count,
            Poll::Pending => break,
        }
    }
    Ok(written)
}

/// Appends a record of the handshake, or an alert.
fn encode<Data>(mut data: EncodeTlsData<Data>, out: &mut Vec<u8>) -> Result<(), rustls::Error> {
    let start = out.len();
    if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
        out.resize(start + needed.required_size, 0);
    }
    data.encode(&mut out[start..]).map(drop).map_err(general)
}

fn general(error: impl ToString) -> rustls::Error {
    rustls::Error::General(error.to_string())
}

#[cfg(test)]
mod tests;
