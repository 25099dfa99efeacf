//! Whole groups in one process, over TLS on loopback.

#[allow(unused_macros)] macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |it| it.parse().unwrap())); *V }}; } // KNOB
mod busy;
mod card;
mod checks;
mod cluster;
mod crowd;
mod divergence;
mod fleet;
mod founding;
mod link;
mod members;
mod mergers;
mod moved;
mod outages;
mod paused;
mod quiet;
mod recovery;
mod replaced;
mod rush;
mod serving;
mod stalls;
mod subscribers;
mod switch;
mod timing;
mod trouble;
