//! The figures on time, as the tables of `time.md` and as lines for a terminal.

use std::collections::BTreeMap;
use std::fmt;

use countdown_model::escape;

use super::{Finished, Stretch, Use};
use crate::{Report, Stage};

const USE: &str = "Computing % | System calls % | Interrupts % | Disk % | Stolen % | Idle % | \
                   Crowded % | Busy cores | Sent MB/s | Disk MB/s";

impl Report {
    /// The text of `time.md`.
    pub fn time_tables(&self) -> String {
        let table = |title: &str, head: &str, rows: fn(&Stretch) -> Vec<String>| {
            let rule = " --- |".repeat(head.split('|').count() + 1);
            let mut text = format!("\n## {title}\n\n| Stretch | {head} |\n|{rule}\n");
            for stretch in &self.figures.time {
                let name = escape(&stretch.name);
                text.extend(rows(stretch).iter().map(|row| format!("| {name} | {row} |\n")));
            }
            text
        };
        let stages = Stage::ALL.map(|stage| stage.to_string()).join(" | ");
        [
            format!("# Where the time went in {}\n", escape(&self.name)),
            table("Reads, in ms", &format!("Reads | All | {stages}"), reads),
            table("Finished, in s", "Machines | Half | 90% | All", finished),
            table("Machines", &format!("Role | Machines | {USE}"), machines),
            table("Programs, in cores", "Program | User | Kernel", programs),
            table("The last machines", &format!("Machine | At s | Work over mean | {USE}"), last),
            table(
                "The servers of the slowest 1%",
                &format!("Server | Their % | Work over mean | Speed | {USE}"),
                servers,
            ),
        ]
        .concat()
    }
}

impl Stretch {
    /// Leaves out the stages that took under a hundredth.
    pub(in crate::report) fn write_reads(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (reads, stages) in self.slices() {
            let all: f64 = stages.values().sum();
            let large = stages.iter().filter(|(_, ms)| **ms >= all / 100.0);
            let large = Vec::from_iter(large.map(|(stage, ms)| format!("{stage} {ms:.2}")));
            writeln!(
                f,
                "time in {}, {reads}: {all:.2} ms = {}",
                escape(&self.name),
                large.join(", ")
            )?;
        }
        Ok(())
    }

    fn slices(&self) -> impl Iterator<Item = (&str, &BTreeMap<Stage, f64>)> {
        self.reads.iter().flat_map(|it| {
            [
                ("typical", &it.typical),
                ("slowest 1%", &it.slowest_1_pct),
                ("slowest 0.1%", &it.slowest_tenth_pct),
            ]
        })
    }
}

fn reads(stretch: &Stretch) -> Vec<String> {
    let row = |(reads, stages): (&str, &BTreeMap<Stage, f64>)| {
        let cells = Vec::from_iter(stages.values().map(|ms| format!("{ms:.2}")));
        format!("{reads} | {:.2} | {}", stages.values().sum::<f64>(), cells.join(" | "))
    };
    stretch.slices().map(row).collect()
}

fn finished(stretch: &Stretch) -> Vec<String> {
    let row = |Finished { machines, half_s, most_s, all_s }| {
        format!("{machines} | {half_s:.3} | {most_s:.3} | {all_s:.3}")
    };
    stretch.finished.map(row).into_iter().collect()
}

fn machines(stretch: &Stretch) -> Vec<String> {
    let roles = stretch.machines.iter();
    roles.map(|(role, used)| format!("{} | {} | {used}", escape(role), used.machines)).collect()
}

fn programs(stretch: &Stretch) -> Vec<String> {
    let programs = stretch.programs.iter();
    programs.map(|(name, it)| format!("{name} | {:.2} | {:.2}", it.user, it.kernel)).collect()
}

fn last(stretch: &Stretch) -> Vec<String> {
    let rows = stretch.last.iter().map(|it| {
        let (role, at, work) = (escape(&it.role), it.finished_s, it.work_over_mean);
        format!("{} ({role}) | {at:.3} | {work:.2} | {}", it.machine, it.used)
    });
    rows.collect()
}

fn servers(stretch: &Stretch) -> Vec<String> {
    let rows = stretch.slow_servers.iter().map(|it| {
        let (name, share, work) = (escape(&it.name), it.slowest_reads_pct, it.work_over_mean);
        format!("{name} | {share:.1} | {work:.2} | {} | {}", it.speed, it.used)
    });
    rows.collect()
}

impl fmt::Display for Use {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shares = [
            self.computing_pct,
            self.kernel_pct,
            self.interrupts_pct,
            self.disk_pct,
            self.stolen_pct,
            self.idle_pct,
            self.crowded_pct,
        ];
        shares.iter().try_for_each(|percent| write!(f, "{percent:.0} | "))?;
        write!(f, "{:.2} | {:.1} | {:.1}", self.busy_cores, self.sent_mb_per_s, self.disk_mb_per_s)
    }
}
