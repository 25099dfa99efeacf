//! How hard the whole machine works, from the kernel's counters.

use std::fs;
use std::ops::Range;

use anyhow::{Context, Result};
use countdown_check::{Micros, SECOND, Strain};

use super::clock::Clock;

/// Measures each second of `span`, and returns when that is over.
pub async fn each_second(clock: Clock, span: Range<Micros>) -> Result<Vec<Strain>> {
    let mut totals = Vec::new();
    for at in span.clone().step_by(SECOND as usize).chain([span.end]) {
        clock.sleep_until(at).await;
        let (stat, snmp) =
            (fs::read_to_string("/proc/stat")?, fs::read_to_string("/proc/net/snmp")?);
        totals.push(parse(&stat, &snmp).context("cannot read the kernel's counters")?);
    }
    Ok(totals.windows(2).map(|pair| pair[1].since(pair[0])).collect())
}

/// The totals since the machine started.
fn parse(stat: &str, snmp: &str) -> Option<Strain> {
    // Later columns repeat parts of these eight.
    let columns = stat.split_whitespace().skip(1).take(8).map(|ticks| ticks.parse().ok());
    let ticks: [u64; 8] = columns.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let ([_, _, _, idle, io_wait, _, _, stolen], all) = (ticks, ticks.iter().sum());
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
    Some(Strain { all, busy: all - idle - io_wait - stolen, stolen, packets })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_not_busy_time_and_packets_count_both_ways() {
        let stat = "cpu  10 1 5 70 4 0 2 8 3 0\ncpu0 5 0 2 35 2 0 1 4 1 0\n";
        let snmp = "Tcp: MaxConn InSegs OutSegs\nTcp: -1 100 20\n\
                    Udp: InDatagrams NoPorts OutDatagrams\nUdp: 3 9 4\nUdpLite: InDatagrams\nUdpLite: 9";
        assert_eq!(parse(stat, snmp), Some(Strain { all: 100, busy: 18, stolen: 8, packets: 127 }));
    }
}
