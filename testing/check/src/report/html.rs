//! `report.html`: one file, with no script and nothing to fetch.

use super::plot::{Line, Scale, plot, text};
use super::{Figures, Quantiles, Report, Verdict};

/// Most rows in a table. `report.json` has them all.
const ROWS: usize = 40;

impl Report {
    /// The text of `report.html`.
    pub fn html(&self) -> String {
        let (name, figures) = (text(&self.name), &self.figures);
        let caveats: String = self
            .caveats()
            .map(|(label, why)| format!("<li><b>{label}:</b> {}", text(why)))
            .collect();
        format!(
            "<!doctype html><html lang='en'><meta charset='utf-8'>\
             <meta name='viewport' content='width=device-width'><title>{name}</title><style>{}</style>\
             <h1>{name} {}</h1><p class='note'>Seed {}, {} s, merged from {} summaries, clock error {} ms.\
             <p>{}<ul>{caveats}</ul><h2>Checks</h2>{}<h2>Over time</h2>\
             <p class='note'>Grey is the warm-up, red bands are faults, and triangles are acknowledged \
             revocations. A miss is an infinite wait, drawn along the top.{}\
             <h2>Figures</h2>{}{}{}</html>\n",
            include_str!("report.css"),
            badge(self.verdict()),
            self.seed,
            figures.duration_s,
            figures.machines,
            figures.clock_error_ms,
            self.about.lines().map(text).collect::<Vec<_>>().join(" "),
            self.checks_table(),
            plots(figures),
            totals(figures),
            waits(figures),
            events(figures),
        )
    }

    fn checks_table(&self) -> String {
        let rows = self.checks.iter().map(|(check, verdict)| {
            let detail = &self.details[check];
            let idle = if detail.exercised { "" } else { "<i>Not exercised:</i> " };
            let wrongs: String =
                detail.wrongs.iter().map(|wrong| format!("<br><b>{}</b>", text(wrong))).collect();
            vec![
                check.to_string(),
                badge(*verdict),
                format!("{idle}{}{wrongs}", text(&detail.evidence)),
            ]
        });
        table("", &["Check", "Verdict", "Evidence"], rows)
    }
}

fn plots(figures: &Figures) -> String {
    fn timed(waits: &Quantiles, value: f64) -> Option<f64> {
        (waits.count > 0).then_some(value)
    }
    let wait: &[Line] = &[
        ("p50", |step| timed(&step.wait_ms, step.wait_ms.p50)),
        ("p99", |step| timed(&step.wait_ms, step.wait_ms.p99)),
        ("p99.9", |step| timed(&step.wait_ms, step.wait_ms.p999)),
    ];
    let rate: &[Line] = &[
        ("served", |step| Some(step.served_per_s)),
        ("scheduled", |step| Some(step.scheduled_per_s)),
        ("missed", |step| Some(step.misses_per_s)),
        ("refills", |step| Some(step.refills_per_s)),
    ];
    let refill: &[Line] = &[
        ("p50", |step| timed(&step.refill_wait_ms, step.refill_wait_ms.p50)),
        ("p99", |step| timed(&step.refill_wait_ms, step.refill_wait_ms.p99)),
    ];
    let leak: &[Line] = &[("all leaves", |step| Some(step.leaked as f64))];
    [
        plot(figures, "Wait of entitled reads (ms)", Scale::Log, wait),
        plot(figures, "Reads a second", Scale::Linear, rate),
        plot(figures, "Wait for a refill (ms)", Scale::Log, refill),
        plot(figures, "Reads served after revocation, so far", Scale::Linear, leak),
    ]
    .concat()
}

fn totals(figures: &Figures) -> String {
    let Figures { leak, refills, .. } = figures;
    let causes: String =
        figures.misses_by_cause.iter().map(|(cause, count)| format!("; {count} {cause}")).collect();
    let rows = [
        (
            "Served",
            format!("{:.0} reads/s, {:.1} MB/s", figures.reads_per_s, figures.bytes_per_s / 1e6),
        ),
        (
            "Misses",
            format!(
                "{}, in {:.1}% of jobs{causes}",
                figures.misses,
                figures.jobs_with_a_miss * 100.0
            ),
        ),
        ("Late or refused, with a mirror and a majority in reach", figures.in_reach.to_string()),
        (
            "Refills",
            format!("{:.0}/s, {:.1} reads for each", refills.per_s, refills.reads_per_refill),
        ),
        (
            "Leak",
            format!(
                "{}{} reads and {} bytes, at most {} reads to a leaf; {} ended after the acknowledgment, \
                 the last by {:.1} ms",
                if leak.lower_bounds { "at least " } else { "" },
                leak.total,
                leak.bytes,
                leak.max_per_leaf,
                leak.ended_after,
                leak.last_ms
            ),
        ),
        ("Lost budget", format!("{} units", figures.lost_budget)),
    ];
    let cores = figures.per_core.iter().map(|(role, core)| {
        let numbers = [format!("{:.2}", core.cores_used), format!("{:.0}", core.reads_per_s)];
        [vec![role.to_string()], numbers.into(), vec![format!("{:.1}", core.bytes_per_s / 1e6)]]
            .concat()
    });
    table("", &[], rows.into_iter().map(|(name, value)| vec![name.into(), value]))
        + &table("numbers", &["CPU", "Cores used", "Reads/s a core", "MB/s a core"], cores)
}

fn waits(figures: &Figures) -> String {
    let mut rows = vec![("All entitled reads".to_string(), figures.wait_ms)];
    rows.extend(
        figures.wait_ms_by_group.iter().map(|(name, waits)| (format!("Agents: {name}"), *waits)),
    );
    rows.extend(
        figures.wait_ms_by_size.iter().map(|(size, waits)| (format!("Reads {size}"), *waits)),
    );
    let phases = figures.phases.iter();
    rows.extend(phases.map(|it| (format!("Phase {}, up to 64 KiB", it.name), it.readers.wait_ms)));
    rows.extend(
        figures.worst_second.map(|(at, waits)| (format!("Worst second (from {at} s)"), waits)),
    );
    rows.extend(figures.control_wait_ms.map(|waits| ("Plain range server".into(), waits)));
    rows.push(("All reads up to 64 KiB".into(), figures.wait_ms_up_to_64_kib));
    let plain = figures.control_wait_ms_up_to_64_kib;
    rows.extend(plain.map(|waits| ("Plain range server, up to 64 KiB".into(), waits)));
    rows.extend(figures.first_second_ms.map(|waits| ("First second in step".into(), waits)));
    let others = [
        ("First reads", figures.first_read_ms),
        ("First reads of new jobs", figures.new_job_ms),
        ("Refills", figures.refills.wait_ms),
        ("Refills: advances", figures.refills.advances.wait_ms),
        ("Refills: logged", figures.refills.logged.wait_ms),
        ("Checks", figures.refills.checks.wait_ms),
        ("Refills at far or lossy peers", figures.refills.far_wait_ms),
        ("Revocations", figures.revoke_wait_ms),
        ("Round trip to the leader", figures.round_trip_ms),
        ("Durable write", figures.sync_ms),
        ("Lateness of the load generator", figures.generator_late_ms),
    ];
    rows.extend(others.map(|(name, waits)| (name.into(), waits)));
    let ms = |wait: f64| if wait.is_finite() { format!("{wait:.2}") } else { "miss".into() };
    let rows = rows.into_iter().filter(|(_, waits)| waits.count > 0).map(|(name, waits)| {
        vec![text(&name), waits.count.to_string(), ms(waits.p50), ms(waits.p99), ms(waits.p999)]
    });
    table("numbers", &["Wait (ms)", "Count", "p50", "p99", "p99.9"], rows)
}

fn events(figures: &Figures) -> String {
    let mut revocations: Vec<_> = figures.revocations.iter().collect();
    revocations.sort_by_key(|revoked| std::cmp::Reverse((revoked.leaked, revoked.receipt)));
    let revocations = revocations.into_iter().map(|revoked| {
        let counts =
            [revoked.served_in_between, revoked.receipt, revoked.leaked, revoked.ended_after];
        let times = [revoked.acknowledged_s, revoked.wait_ms].map(|time| format!("{time:.2}"));
        [
            vec![text(&revoked.capability)],
            times.into(),
            counts.map(|count| count.to_string()).into(),
        ]
        .concat()
    });
    let faults = figures.faults.iter().map(|fault| {
        let until = fault.until_s.map_or("the end".into(), |until| format!("{until:.2}"));
        vec![
            text(&fault.fault),
            format!("{:.2}", fault.from_s),
            until,
            format!("{:.0}", fault.recovery_ms),
            format!("{:.0}", fault.longest_stall_ms),
            fault.late_or_refused.to_string(),
        ]
    });
    let head = [
        "Revocation",
        "At (s)",
        "Wait (ms)",
        "Served meanwhile",
        "Receipt",
        "Leaked",
        "Ended after",
    ];
    table("numbers", &head, revocations)
        + &table(
            "numbers",
            &[
                "Fault",
                "From (s)",
                "Until (s)",
                "Recovery (ms)",
                "Longest stall (ms)",
                "Late or refused",
            ],
            faults,
        )
}

/// Cells are HTML. With no rows there is no table.
fn table(class: &str, head: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let rows: Vec<String> = rows.map(|cells| format!("<tr><td>{}", cells.join("<td>"))).collect();
    if rows.is_empty() {
        return String::new();
    }
    let head: String = head.iter().map(|cell| format!("<th>{cell}")).collect();
    let more = match rows.len().saturating_sub(ROWS) {
        0 => String::new(),
        more => format!("<p class='note'>{more} more are in report.json."),
    };
    format!(
        "<table class='{class}'><tr>{head}{}</table>{more}",
        rows[..rows.len().min(ROWS)].concat()
    )
}

fn badge(verdict: Verdict) -> String {
    format!("<span class='{verdict}'>{verdict}</span>")
}
