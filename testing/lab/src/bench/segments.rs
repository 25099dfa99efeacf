//! The TCP segments that each grantor passes, by kind, from the kernel's counts for its sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Instant;

use anyhow::{Context, Result};
use tokio::process::Command;
use tokio::time::sleep_until;

use super::Span;
use crate::host::process::Process;

/// Segments a second, in and out together: those with data, and bare acknowledgments.
#[derive(Clone, Copy, Default)]
pub struct Segments {
    with_devices: [f64; 2],
    with_grantors: [f64; 2],
}

/// By the two ends' addresses, the own one first.
type Sockets = BTreeMap<(String, String), Socket>;

struct Socket {
    grantor: usize,
    segments: [f64; 2],
}

impl Segments {
    /// Those of each of `grantors`. A socket that has closed is missed, so it stops well before the load.
    pub async fn during(span: Span, grantors: &[&Process]) -> Result<Vec<Self>> {
        let (before, from) = sockets_at(span.from, grantors).await?;
        let (after, until) =
            sockets_at(span.until - (span.until - span.from) / 4, grantors).await?;
        let own: BTreeSet<_> = after.keys().map(|(own, _)| own).collect();
        let mut all = vec![Self::default(); grantors.len()];
        for (ends, Socket { grantor, segments }) in &after {
            let (Self { with_devices, with_grantors }, earlier) =
                (&mut all[*grantor], before.get(ends));
            let sums = if own.contains(&ends.1) { with_grantors } else { with_devices };
            for (kind, sum) in sums.iter_mut().enumerate() {
                let new = segments[kind] - earlier.map_or(0.0, |it| it.segments[kind]);
                *sum += new / (until - from).as_secs_f64();
            }
        }
        Ok(all)
    }
}

impl fmt::Display for Segments {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { with_devices: [devices, device_acks], with_grantors: [grantors, grantor_acks] } =
            self;
        write!(
            f,
            "{:.0} segments/s at a grantor: devices={devices:.0} device_acks={device_acks:.0} \
             grantors={grantors:.0} grantor_acks={grantor_acks:.0}",
            devices + device_acks + grantors + grantor_acks
        )
    }
}

async fn sockets_at(time: Instant, grantors: &[&Process]) -> Result<(Sockets, Instant)> {
    sleep_until(time.into()).await;
    let listed = Command::new("ss").arg("-tinpHO").output().await;
    let listed = listed.context("cannot run `ss`; install iproute2")?.stdout;
    let pids: Vec<_> = grantors.iter().map(|it| it.pid().map(|pid| pid.as_raw_pid())).collect();
    let socket = |line: &str| {
        let words: Vec<_> = line.split([' ', ',', '\t']).filter(|it| !it.is_empty()).collect();
        let value = |name| words.iter().find_map(|word| word.strip_prefix(name));
        let sum = |names: [&'static str; 2]| -> f64 {
            names.into_iter().filter_map(|name| value(name)?.parse::<f64>().ok()).sum()
        };
        let pid = value("pid=")?.parse().ok()?;
        let grantor = pids.iter().position(|it| *it == Some(pid))?;
        let data = sum(["data_segs_in:", "data_segs_out:"]);
        let segments = [data, sum(["segs_in:", "segs_out:"]) - data];
        Some(((words.get(3)?.to_string(), words.get(4)?.to_string()), Socket { grantor, segments }))
    };
    Ok((String::from_utf8_lossy(&listed).lines().filter_map(socket).collect(), Instant::now()))
}
