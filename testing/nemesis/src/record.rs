//! The record of reads, and its clock. Its lines are:
//!
//! ```text
//! X cap peer sent answered outcome [version]      one reply from one peer
//! F cap peer sent answered outcome                the same, for the free proof that a listing is unchanged
//! R reader cap start end outcome folder file offset length got crc stamp version way      one call of the library
//! W cap start end peer...                         the peers that a "window held" names
//! Q cap peer count                                at the end: how many requests left for that peer
//! J start end                                     a 5 ms sleep that took over 25: the machine was busy
//! ```

use std::fs::File;
use std::io::{BufWriter, Write};
use std::sync::{LazyLock, Mutex, OnceLock};

use countdown_model::Refusal;
use tokio::time::Instant;

pub static LOG: OnceLock<Mutex<BufWriter<File>>> = OnceLock::new();
pub static EPOCH: LazyLock<(Instant, u64)> = LazyLock::new(|| {
    // Instant is CLOCK_MONOTONIC too. Of a few tries, keep the pair that was read closest together.
    let pair = |_| {
        let (before, t) =
            (Instant::now(), rustix::time::clock_gettime(rustix::time::ClockId::Monotonic));
        (before.elapsed(), before, t.tv_sec as u64 * 1_000_000 + t.tv_nsec as u64 / 1_000)
    };
    (0..20).map(pair).min().map(|(_, at, micros)| (at, micros)).unwrap()
});

pub fn micros(at: Instant) -> u64 {
    EPOCH.1 + (at - EPOCH.0).as_micros() as u64
}

pub fn now() -> u64 {
    micros(Instant::now())
}

pub fn log(line: String) {
    writeln!(LOG.get().unwrap().lock().unwrap(), "{line}").unwrap();
}

/// The variant's name, or `ok`.
pub fn outcome(refusal: Option<&Refusal>) -> String {
    refusal.map_or("ok".into(), |r| {
        format!("{r:?}").chars().take_while(|c| c.is_alphabetic()).collect()
    })
}
