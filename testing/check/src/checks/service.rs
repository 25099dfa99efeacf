//! The checks on what readers get: the right bytes, and soon enough.

use super::{Finding, Run};
use crate::report::{Figures, Quantiles, Ratios};
use crate::summary::{Count, Gate, Wait, is_accountable};

/// The bound on a refill's wait at p99.
const REFILL_MS: f64 = 200.0;
/// The load generator may be this late at p99.
const LATENESS_MS: f64 = 5.0;

impl Run<'_> {
    pub(super) fn bytes_match(&self) -> Finding {
        let mut finding = Finding::default();
        self.blame(&mut finding, Count::WrongBytes, "reads delivered wrong or too few bytes");
        let (delivered, damaged) =
            (self.totals.count(Count::Delivered), self.totals.count(Count::CorruptAsked));
        let evidence =
            format!("{delivered} ranges were compared; {damaged} reads asked a peer for bad bytes");
        finding.with(delivered > 0, evidence)
    }

    pub(super) fn refill_wait(&self) -> Finding {
        let (mut finding, mut evidence, mut timed) = (Finding::default(), Vec::new(), 0);
        for (name, kind) in
            [("refills", Wait::Refill as fn(Gate) -> Wait), ("first reads", Wait::FirstRead)]
        {
            let gated = self.totals.waits(|wait| wait == kind(Gate::Gated));
            let unexcused =
                self.totals.waits(|wait| [Gate::Gated, Gate::Settling].map(kind).contains(&wait));
            let (p99, count) = (gated.quantile_ms(0.99), gated.count());
            if p99 > REFILL_MS {
                finding.wrong(format!("{name} waited {p99:.1} ms at p99"));
            }
            timed += count;
            let without = unexcused.quantile_ms(0.99);
            evidence.push(format!(
                "{count} {name}, p99 {p99:.1} ms ({without:.1} with no settling time)"
            ));
        }
        finding.with(timed > 0, evidence.join("; "))
    }

    pub(super) fn entitled_served(&self) -> Finding {
        let (mut finding, mut evidence) = (Finding::default(), Vec::new());
        for (index, group) in self.plan.scenario.agents.iter().enumerate() {
            let gated = self.totals.waits(|wait| wait == Wait::Group(index));
            let settling = self.totals.waits(|wait| wait == Wait::GroupSettling(index));
            let (name, missed, count) = (&group.name, gated.misses(), gated.count());
            if missed * 100 > count {
                finding.wrong(format!("{name} missed {missed} of {count} entitled reads"));
            }
            let (all_missed, all) = (missed + settling.misses(), count + settling.count());
            if all > 0 {
                evidence.push(format!("{name} missed {missed} of {count} ({all_missed} of {all} with no settling time)"));
            }
        }
        finding.with(!evidence.is_empty(), evidence.join("; "))
    }

    pub(super) fn targets(&self, figures: &Figures) -> Finding {
        let (marks, in_reach) = (&self.plan.scenario.pass.targets, &figures.in_reach);
        let slowest =
            figures.wait_ms_by_group.iter().map(|(_, waits)| waits.p99).fold(0.0, f64::max);
        let first_second = figures.first_second_ms.map_or(f64::INFINITY, |waits| waits.p99);
        let times_plain = |ratio: fn(Ratios) -> f64| {
            figures.times_control_up_to_64_kib.map_or(f64::INFINITY, ratio)
        };
        let floors = [
            ("reads a second", marks.reads_a_second, figures.reads_per_s),
            ("refills a second", marks.refills_a_second, figures.refills.per_s),
        ];
        let ceilings = [
            ("ms at p99", marks.wait_p99_ms, figures.wait_ms_up_to_64_kib.p99),
            ("ms at p99.9", marks.wait_p999_ms, figures.wait_ms_up_to_64_kib.p999),
            ("times the plain p99", marks.times_plain_p99, times_plain(|it| it.p99)),
            ("times the plain p99.9", marks.times_plain_p999, times_plain(|it| it.p999)),
            ("ms at p99 for a new job", marks.new_job_p99_ms, figures.new_job_ms.p99),
            ("ms at p99 for a job's start", marks.job_start_p99_ms, figures.job_start_ms.p99),
            (
                "times the plain p99 after each first burst",
                marks.after_first_burst_times_plain_p99,
                figures.times_control_after_first_burst.map_or(f64::INFINITY, |it| it.p99),
            ),
            ("ms at p99 in the slowest group", marks.group_p99_ms, slowest),
            ("ms at p99 in the first second", marks.first_second_p99_ms, first_second),
            ("ms for a refill at p99", marks.refill_p99_ms, figures.refills.p99_ms),
            ("ms for a revocation at p99", marks.revoke_p99_ms, figures.revoke_wait_ms.p99),
            ("elections", marks.elections, figures.group.elections as f64),
            ("failed commands", marks.failed_commands, figures.group.failed_commands()),
            ("% late or refused", marks.late_or_refused_pct, in_reach.late_or_refused_pct),
            (
                "% late or refused where a plain server is in time",
                marks.late_beyond_plain_pct,
                in_reach.late_beyond_plain_pct.unwrap_or(f64::INFINITY),
            ),
            ("ms in the longest stall", marks.stall_ms, in_reach.longest_stall_ms),
            (
                "% refused for a stuck window",
                marks.stuck_window_pct,
                in_reach.stuck_windows.reads_pct,
            ),
        ];
        let all = floors.map(|row| (row, true)).into_iter().chain(ceilings.map(|row| (row, false)));
        let all = all.map(|((name, mark, figure), floor)| ((name.to_owned(), mark, figure), floor));
        let (mut finding, mut evidence) = (Finding::default(), Vec::new());
        for ((name, mark, figure), floor) in
            all.chain(self.phase_marks(figures).map(|it| (it, false)))
        {
            let Some(mark) = mark else { continue };
            let decimals = if mark < 10.0 { 3 } else { 1 };
            evidence.push(format!("{figure:.decimals$} {name}"));
            if if floor { figure < mark } else { figure > mark } {
                finding.wrong(format!("{figure:.decimals$} {name}, against a target of {mark}"));
            }
        }
        finding.with(!evidence.is_empty(), evidence.join("; "))
    }

    /// The name, the pass mark and the figure of everything that a phase can set a ceiling on.
    fn phase_marks(&self, figures: &Figures) -> impl Iterator<Item = (String, Option<f64>, f64)> {
        let scenario = &self.plan.scenario;
        scenario.phases.iter().zip(&figures.phases).flat_map(|(phase, found)| {
            let (marks, waits) = (&phase.targets, found.readers.wait_ms);
            let plain = scenario.pass.plain.first().and_then(|first| found.plain.get(first));
            // A plain server that missed as many reads is no measure.
            let plain = plain.map(|plain| plain.wait_ms).filter(|plain| plain.p99.is_finite());
            let times = |ours: Quantiles| plain.map(|plain| ours.over(plain));
            let hits = times(found.readers.hit_wait_ms).map_or(f64::INFINITY, |it| it.p99);
            let times = |ratio: fn(Ratios) -> f64| times(waits).map_or(f64::INFINITY, ratio);
            let busiest = found.server_mb_per_s.busiest_over_mean;
            let rows = [
                ("ms at p99", marks.wait_p99_ms, waits.p99),
                ("% late", marks.late_pct, found.readers.late_pct),
                ("times the plain p50", marks.times_plain_p50, times(|it| it.p50)),
                ("times the plain p99", marks.times_plain_p99, times(|it| it.p99)),
                ("times the plain p99 for hits", marks.hits_times_plain_p99, hits),
                ("% waited for units", marks.waited_for_units_pct, found.waited_for_units_pct),
                ("refills a 100 reads", marks.refills_per_100_reads, found.refills_per_100_reads),
                ("times the mean server's bytes", marks.busiest_over_mean, busiest),
            ];
            // A phase with no entitled read has shown nothing.
            let floor = if found.readers.reads == 0 { f64::INFINITY } else { 0.0 };
            rows.map(|(name, mark, figure)| {
                (format!("{name} in {}", phase.name), mark, figure.max(floor))
            })
        })
    }

    /// Reasons why a timing check that failed says nothing about the product.
    pub fn timing_doubts(&self) -> Vec<String> {
        let mut doubts = Vec::new();
        let late = self.totals.waits(|wait| wait == Wait::Lateness).quantile_ms(0.99);
        if late > LATENESS_MS {
            doubts.push(format!("the load generator ran {late:.1} ms late at p99"));
        }
        // The lateness of such agents is not counted above.
        if self.plan.scenario.agents.iter().any(|group| group.own_cores.is_some())
            && self.parts.iter().any(|part| part.strains.is_starved())
        {
            doubts.push("the host starved the cores that the agents were to have".into());
        }
        let control =
            self.totals.waits(|wait| matches!(wait, Wait::ControlSmall | Wait::ControlLarge));
        if control.misses() * 100 > control.count() {
            let (missed, count) = (control.misses(), control.count());
            doubts.push(format!(
                "a plain range server missed {missed} of {count} reads of the same schedule"
            ));
        }
        doubts
    }

    /// Reasons why no check that passed says anything: the record is not that of the whole plan.
    pub fn holes(&self) -> Vec<String> {
        let agents = (0..)
            .zip(&self.plan.agents)
            .filter(|(index, _)| is_accountable(self.plan, &self.world, *index));
        let (due, found) = (
            agents.map(|(_, agent)| agent.reads).sum::<u64>(),
            self.totals.count(Count::Accountable),
        );
        if found < due {
            vec![format!("the record holds only {found} of {due} scheduled reads")]
        } else if self.totals.count(Count::Requests) == 0 {
            vec!["the record holds no reads".into()]
        } else {
            Vec::new()
        }
    }
}
