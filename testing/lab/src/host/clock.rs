//! The machine's monotonic clock, which all its processes share, and precise waiting.

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

/// Microseconds since the machine started. Unlike an [`Instant`], it can be sent to another process.
pub fn uptime_us() -> i64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec * 1_000_000 + now.tv_nsec / 1_000
}

/// Microseconds since the load began; zero before that.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    /// The clock that reads zero when [`uptime_us`] reads `origin_us`.
    pub fn starting_at(origin_us: i64) -> Self {
        // Being descheduled between the two readings would shift the origin, so take the tightest.
        let readings = (0..8).map(|_| {
            let (before, uptime) = (Instant::now(), uptime_us());
            (before.elapsed(), before, origin_us - uptime)
        });
        let (_, now, ahead_us) = readings.min().expect("there are eight readings");
        let distance = Duration::from_micros(ahead_us.unsigned_abs());
        Self { origin: if ahead_us >= 0 { now + distance } else { now - distance } }
    }

    pub fn now(&self) -> u64 {
        self.at(Instant::now())
    }

    pub fn at(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.origin).as_micros() as u64
    }

    pub fn instant(&self, time_us: u64) -> Instant {
        self.origin + Duration::from_micros(time_us)
    }

    /// Up to 2 ms late, like every tokio timer.
    pub async fn sleep_until(&self, time_us: u64) {
        tokio::time::sleep_until(self.instant(time_us).into()).await;
    }
}

/// What an agent waits on.
pub enum Alarm {
    /// Fires within microseconds, for two system calls and an interrupt each time.
    Own(Receiver),
    /// Tokio's timer, which is up to 2 ms late but wakes all who are due at once.
    Shared,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // To tokio, the reading end of a pipe is any file that can become readable.
        Receiver::from_owned_fd_unchecked(timer).map(Self::Own)
    }

    /// Cancel-safe.
    pub async fn sleep_until(&mut self, instant: Instant) -> io::Result<()> {
        loop {
            let left = instant.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Ok(());
            }
            let Self::Own(timer) = self else {
                tokio::time::sleep_until(instant.into()).await;
                return Ok(());
            };
            let it_value = left.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Default::default() };
            // Setting it also clears the last expiry, so it never needs to be read.
            timerfd_settime(&*timer, TimerfdTimerFlags::empty(), &once)?;
            timer.readable().await?;
            let _ = timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        }
    }
}
