//! The report as a few lines for a terminal.

use std::fmt;

use countdown_model::escape;
use serde::Serialize;

use super::{Figures, InReach, Quantiles, Ratios, Report, Verdict};

/// The summary names at most this many faults. `report.json` has them all.
const WORST_FAULTS: usize = 8;

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (check, verdict) in &self.checks {
            let detail = &self.details[check];
            let idle = if detail.exercised { "" } else { "(not exercised) " };
            writeln!(f, "{verdict}  {check:<23}  {idle}{}", escape(&detail.evidence))?;
            detail.wrongs.iter().try_for_each(|wrong| writeln!(f, "      ! {}", escape(wrong)))?;
        }
        self.caveats().try_for_each(|(label, text)| writeln!(f, "{label}: {}", escape(text)))?;
        if self.figures.warmup_misses > 0 {
            writeln!(f, "missed in the warm-up: {}", self.figures.warmup_misses)?;
        }
        write_waits(f, &self.figures)?;
        write_stalls(f, &self.figures)?;
        writeln!(f, "{}", self.figures.group)?;
        self.figures.phases.iter().try_for_each(|phase| writeln!(f, "{phase}"))?;
        self.figures.time.iter().try_for_each(|stretch| stretch.write_reads(f))?;
        let Figures { reads_per_s, misses, wait_ms, refills, leak, .. } = &self.figures;
        writeln!(
            f,
            "{reads_per_s:.0} reads/s, {misses} misses; wait p50 {:.2} ms, p99 {:.2}, p99.9 {:.2}, \
             longest {:.0}; {:.0} refills/s, p99 {:.2} ms; leak {}, at most {} to a leaf",
            wait_ms.p50,
            wait_ms.p99,
            wait_ms.p999,
            wait_ms.longest,
            refills.per_s,
            refills.p99_ms,
            leak.total,
            leak.max_per_leaf
        )?;
        write!(f, "{} (seed {}): {}", escape(&self.name), self.seed, self.verdict())
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p50 {:.2} ms, p99 {:.2}, p99.9 {:.2}", self.p50, self.p99, self.p999)
    }
}

impl fmt::Display for InReach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reads, late, refused, late_or_refused_pct, longest_stall_ms, .. } = self;
        let stuck = self.stuck_windows;
        write!(
            f,
            "{late_or_refused_pct:.3}% of {reads} reads ({late} late, {refused} refused); longest \
             stall {longest_stall_ms:.0} ms; windows on silent peers: {} reads, {} spells, {} leaves",
            stuck.reads, stuck.spells, stuck.leaves
        )
    }
}

fn write_stalls(f: &mut fmt::Formatter<'_>, figures: &Figures) -> fmt::Result {
    writeln!(f, "late or refused with a mirror and a majority in reach: {}", figures.in_reach)?;
    if let Some(percent) = figures.in_reach.late_beyond_plain_pct {
        writeln!(f, "  of the reads that a plain server delivered in time: {percent:.3}%")?;
    }
    let mut faults = Vec::from_iter(&figures.faults);
    // One event that strikes many peers is a fault for each.
    faults.dedup_by_key(|it| (it.longest_stall_ms, it.late_or_refused));
    faults.sort_by(|a, b| b.longest_stall_ms.total_cmp(&a.longest_stall_ms));
    faults.into_iter().take(WORST_FAULTS).try_for_each(|it| {
        let (name, at, stall) = (escape(&it.fault), it.from_s, it.longest_stall_ms);
        let reads = it.late_or_refused;
        writeln!(
            f,
            "  around {name} at {at:.1} s: longest stall {stall:.0} ms, {reads} late or refused"
        )
    })
}

/// What the reads' waits are made of, and what they are judged against.
fn write_waits(f: &mut fmt::Formatter<'_>, figures: &Figures) -> fmt::Result {
    let probes = [
        ("generator late by", figures.generator_late_ms),
        ("round trip r", figures.round_trip_ms),
        ("durable write f", figures.sync_ms),
        ("first reads of new jobs", figures.new_job_ms),
        ("the same from the call to delegate", figures.job_start_ms),
        ("after each first burst", figures.after_first_burst_ms),
        ("the same, if due after the delegation", figures.after_delegation_ms),
        ("revocations", figures.revoke_wait_ms),
    ];
    let first_second = figures.first_second_ms.map(|waits| ("first second in step", waits));
    for (name, waits) in probes.into_iter().chain(first_second).filter(|it| it.1.count > 0) {
        writeln!(f, "{name}: {waits}")?;
    }
    let refills = &figures.refills;
    for (name, kind) in [
        ("advances", refills.advances),
        ("logged refills", refills.logged),
        ("checks", refills.checks),
    ] {
        let (rate, percent) = (kind.per_s, kind.share_of_reads * 100.0);
        writeln!(f, "{name}: {}; {rate:.0}/s, awaited by {percent:.2}% of reads", kind.wait_ms)?;
    }
    writeln!(f, "reads up to 64 KiB: {}", figures.wait_ms_up_to_64_kib)?;
    let controls = [
        (
            ", up to 64 KiB",
            figures.control_wait_ms_up_to_64_kib,
            figures.times_control_up_to_64_kib,
        ),
        (
            ", after each first burst",
            figures.control_after_first_burst_ms,
            figures.times_control_after_first_burst,
        ),
        ("", figures.control_wait_ms, figures.times_control),
    ];
    for (sizes, plain, times) in controls {
        if let Some((plain, Ratios { p50, p99, p999 })) = plain.zip(times) {
            writeln!(f, "plain server{sizes}: {plain}; ours are {p50:.2}x, {p99:.2}x, {p999:.2}x")?;
        }
    }
    Ok(())
}
