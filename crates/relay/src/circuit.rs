//! Passes one call's bytes between its two sockets.
//!
//! A byte leaves one socket only when the other has taken it. So the relay holds none itself, and a
//! holder that stops reading fills only the kernel's buffers, whose sizes are fixed.
//!
//! Members take turns, whatever the number of their calls. Bytes count against the caller.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::Either;
use rustix::net::{RecvFlags, Shutdown, recv, shutdown};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};

use crate::stats::Count;

/// The most that one turn passes on.
const TURN_BYTES: usize = 128 << 10;
/// Under a limit on the rate, a turn lasts about this long, so that short replies wait little.
const TURN_TIME: Duration = Duration::from_millis(2);
const MIN_TURN_BYTES: usize = 4 << 10;
/// How much unused time the pacer makes up for. Timers are late by up to a millisecond.
const SLACK: Duration = Duration::from_millis(10);
/// After one end has closed, the other has this long to take the rest and do the same.
const CLOSING_LIMIT: Duration = Duration::from_secs(10);

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; TURN_BYTES]);
}

/// A member's calls queue here, in order, and only the first goes on to compete with other members.
pub type Turns = tokio::sync::Mutex<()>;

/// Keeps all calls together within a rate.
pub struct Pacer {
    bytes_per_second: Option<NonZeroU64>,
    /// When the bytes so far will have left, at that rate.
    busy_until: parking_lot::Mutex<Instant>,
}

/// Carries bytes both ways until the call ends. `on_heard` is told of those that `called` sends.
pub async fn carry(
    [caller, called]: &[TcpStream; 2],
    [up, down]: &[Turns; 2],
    pacer: &Pacer,
    bytes: &Count,
    on_heard: impl Fn(),
) -> io::Result<()> {
    let on_down = |count| {
        bytes.add(count);
        on_heard();
    };
    let mut up = std::pin::pin!(pass(caller, called, up, pacer, |count| bytes.add(count)));
    let mut down = std::pin::pin!(pass(called, caller, down, pacer, on_down));
    // Both ways are polled in one task, and each yields after a turn, so neither starves.
    let rest = tokio::select! {
        biased;
        ended = &mut up => ended.map(|()| Either::Left(down))?,
        ended = &mut down => ended.map(|()| Either::Right(up))?,
    };
    timeout(CLOSING_LIMIT, rest).await?
}

async fn pass(
    from: &TcpStream,
    to: &TcpStream,
    turns: &Turns,
    pacer: &Pacer,
    on_bytes: impl Fn(u64),
) -> io::Result<()> {
    loop {
        // A call that cannot move holds no turn.
        from.readable().await?;
        to.writable().await?;
        let _turn = turns.lock().await;
        match step(from, to, pacer.turn_bytes()) {
            Ok(0) => return Ok(shutdown(to, Shutdown::Write)?),
            Ok(count) => {
                on_bytes(count as u64);
                pacer.rest_after(count).await;
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

/// Copies what has arrived, and then discards as much of it as `to` took.
fn step(from: &TcpStream, to: &TcpStream, limit: usize) -> io::Result<usize> {
    BUFFER.with_borrow_mut(|buffer| {
        let peek = || Ok(recv(from, &mut buffer[..limit], RecvFlags::PEEK)?.0);
        let arrived = from.try_io(Interest::READABLE, peek)?;
        if arrived == 0 {
            return Ok(0);
        }
        let taken = to.try_write(&buffer[..arrived])?;
        match recv(from, &mut buffer[..taken], RecvFlags::TRUNC)? {
            (_, discarded) if discarded == taken => Ok(taken),
            _ => Err(io::Error::other("bytes that had arrived are gone")),
        }
    })
}

impl Pacer {
    pub fn new(bytes_per_second: Option<NonZeroU64>) -> Self {
        Self { bytes_per_second, busy_until: Instant::now().into() }
    }

    fn turn_bytes(&self) -> usize {
        let in_time = |rate: NonZeroU64| (rate.get() as f64 * TURN_TIME.as_secs_f64()) as usize;
        self.bytes_per_second.map_or(TURN_BYTES, in_time).clamp(MIN_TURN_BYTES, TURN_BYTES)
    }

    /// Returns when the members that were waiting have had their turns.
    async fn rest_after(&self, bytes: usize) {
        let now = Instant::now();
        let until = self.bytes_per_second.map(|rate| {
            let mut until = self.busy_until.lock();
            let start = now.checked_sub(SLACK).map_or(*until, |earliest| earliest.max(*until));
            *until = start + Duration::from_secs_f64(bytes as f64 / rate.get() as f64);
            *until
        });
        match until {
            Some(until) if until > now => sleep_until(until).await,
            _ => yield_now().await,
        }
    }
}
