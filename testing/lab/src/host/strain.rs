//! How hard the whole machine works, from the kernel's counters.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use countdown_check::{Micros, SECOND, Step, Strain};

use super::clock::{Clock, uptime_us};

/// The kernel's counters at one moment.
struct Reading {
    totals: Strain,
    /// By interface. A tunnel's bytes are also another's, so they are not added up.
    bytes_sent: BTreeMap<String, u64>,
}

/// Measures each second of `span`, and returns when that is over.
pub async fn each_second(clock: Clock, span: Range<Micros>) -> Result<Vec<Strain>> {
    let mut readings = Vec::new();
    for at in span.clone().step_by(SECOND as usize).chain([span.end]) {
        clock.sleep_until(at).await;
        readings.push(Reading::now()?);
    }
    Ok(readings.windows(2).map(|pair| pair[1].since(&pair[0])).collect())
}

/// Takes a step of the set-up, and measures it. Its end is given as an uptime.
pub async fn of_step<T>(work: u64, step: impl Future<Output = Result<T>>) -> Result<(T, Step)> {
    let before = Reading::now()?;
    let outcome = step.await?;
    Ok((outcome, Step { ended: uptime_us(), work, strain: Reading::now()?.since(&before) }))
}

impl Reading {
    fn now() -> Result<Self> {
        // Not every kernel has all of these files.
        let read = |name: &str| fs::read_to_string(format!("/proc/{name}")).unwrap_or_default();
        let totals = parse(&read("stat"), &read("net/snmp"));
        let (memory, pressure) = (read("vmstat"), read("pressure/cpu"));
        let totals = Strain {
            disk_kib: number_after(&memory, "pgpgin ") + number_after(&memory, "pgpgout "),
            crowded_ms: number_after(&pressure, "total=") / 1_000,
            elapsed_ms: uptime_us() as u64 / 1_000,
            ..totals.context("cannot read the kernel's counters")?
        };
        let interfaces = read("net/dev");
        let sent = interfaces.lines().filter_map(|line| {
            let (name, counters) = line.split_once(':')?;
            Some((name.into(), counters.split_whitespace().nth(8)?.parse().ok()?))
        });
        Ok(Self { totals, bytes_sent: sent.collect() })
    }

    fn since(&self, earlier: &Self) -> Strain {
        let sent = self
            .bytes_sent
            .iter()
            .filter_map(|(name, bytes)| bytes.checked_sub(*earlier.bytes_sent.get(name)?));
        Strain { kib_sent: sent.max().unwrap_or(0) >> 10, ..self.totals.since(earlier.totals) }
    }
}

fn number_after(text: &str, label: &str) -> u64 {
    let word = text.split_once(label).and_then(|(_, rest)| rest.split_whitespace().next());
    word.and_then(|word| word.parse().ok()).unwrap_or(0)
}

/// The totals since the machine started.
fn parse(stat: &str, snmp: &str) -> Option<Strain> {
    // Later columns repeat parts of these eight.
    let columns = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    let ticks: [u64; 8] = columns.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let ([_, _, kernel, idle, disk, hard, soft, stolen], all) = (ticks, ticks.iter().sum());
    let counters = [
        ("Tcp:", "InSegs"),
        ("Tcp:", "OutSegs"),
        ("Udp:", "InDatagrams"),
        ("Udp:", "OutDatagrams"),
    ];
    let packets = counters.into_iter().map(|(protocol, name)| {
        let mut rows = snmp.lines().filter(|row| row.starts_with(protocol));
        let mut pairs = rows.next()?.split(' ').zip(rows.next()?.split(' '));
        pairs.find(|pair| pair.0 == name)?.1.parse::<u64>().ok()
    });
    let packets = packets.sum::<Option<u64>>()?;
    let (busy, interrupts) = (all - idle - disk - stolen, hard + soft);
    Some(Strain { all, busy, stolen, kernel, interrupts, disk, packets, ..Strain::default() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_not_busy_time_and_packets_count_both_ways() {
        let stat = "cpu  10 1 5 70 4 0 2 8 3 0\ncpu0 5 0 2 35 2 0 1 4 1 0\n";
        let snmp = "Tcp: MaxConn InSegs OutSegs\nTcp: -1 100 20\n\
                    Udp: InDatagrams NoPorts OutDatagrams\nUdp: 3 9 4\nUdpLite: InDatagrams\nUdpLite: 9";
        let Strain { all, busy, stolen, kernel, interrupts, disk, packets, .. } =
            parse(stat, snmp).unwrap();
        assert_eq!(
            [all, busy, stolen, kernel, interrupts, disk, packets],
            [100, 18, 8, 5, 2, 4, 127]
        );
    }
}
