//! From a scenario file to a plan, and from records to the report: `plan`, `reduce` and `merge`.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use countdown_check::record::Fault;
use countdown_check::{Plan, Record, Report, Scenario, Size, Summary};

const RECORD_HEADER: &[u8] = b"countdown record 7\n";

/// What was, or is to be, played.
#[derive(Debug, clap::Args)]
pub struct Story {
    /// The scenario
    file: PathBuf,
    /// `small` or `full`
    #[arg(long, default_value = "small")]
    size: Size,
    /// In place of the file's own `scale`: the factor on every number that it writes as `scaled`
    #[arg(long, value_name = "FACTOR")]
    scale: Option<f64>,
    /// In place of the file's own seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// In place of the file's own `fsync_ms`: milliseconds added to each of the grantors' syncs
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    fsync_ms: Option<f64>,
    /// Leave out the file's `on_demand_gib`, so that each server has only its own copies
    #[arg(long)]
    no_on_demand: bool,
    /// Sets a key of the file's `[pass]`, such as `settle_s=0` or `targets.stall_ms=250`; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    pass: Vec<String>,
    /// Faults applied from outside the lab; the same list for every machine and for `merge`
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
}

/// Make one machine's summary again from its record, as for another list of faults
#[derive(Debug, clap::Args)]
pub struct ReduceArgs {
    #[command(flatten)]
    story: Story,
    /// What `run --record` kept
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// Check the summaries of a run on many machines, and write the report
#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    #[command(flatten)]
    story: Story,
    /// Every machine's summary
    #[arg(required = true)]
    summaries: Vec<PathBuf>,
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Story {
    pub fn plan(&self) -> Result<Plan> {
        let draw = || {
            let mut scenario = Scenario::parse_with(
                &fs::read_to_string(&self.file)?,
                self.size,
                self.scale,
                &self.pass,
            )?;
            scenario.seed = self.seed.unwrap_or(scenario.seed);
            scenario.grantors.fsync_ms = self.fsync_ms.unwrap_or(scenario.grantors.fsync_ms);
            for group in scenario.devices.iter_mut().filter(|_| self.no_on_demand) {
                group.on_demand_gib = None;
            }
            anyhow::Ok(Plan::draw(scenario)?)
        };
        draw().with_context(|| self.file.display().to_string())
    }

    pub fn outside_faults(&self, plan: &Plan) -> Result<Vec<Fault>> {
        let Some(file) = &self.faults else { return Ok(Vec::new()) };
        let parse = || anyhow::Ok(Fault::parse_list(plan, &fs::read_to_string(file)?)?);
        parse().with_context(|| file.display().to_string())
    }

    /// The last arguments of a command that is to draw the same plan.
    pub fn arguments(&self) -> Vec<OsString> {
        let size = if self.size == Size::Full { "--size=full" } else { "--size=small" };
        let seed = self.seed.map(|seed| format!("--seed={seed}").into());
        let fsync = self.fsync_ms.map(|ms| format!("--fsync-ms={ms}").into());
        seed.into_iter()
            .chain(fsync)
            .chain(self.no_on_demand.then(|| "--no-on-demand".into()))
            .chain(self.scale.map(|scale| format!("--scale={scale}").into()))
            .chain(self.pass.iter().map(|setting| format!("--pass={setting}").into()))
            .chain([size.into(), "--".into(), self.file.clone().into()])
            .collect()
    }

    /// The faults that every machine of many can know.
    fn common_faults(&self, plan: &Plan) -> Result<Vec<Fault>> {
        Ok([crate::run::scheduled_faults(plan), self.outside_faults(plan)?].concat())
    }
}

/// Prints what a scenario needs: a line for each machine, in the order of `--hosts`.
pub fn describe(story: &Story) -> Result<()> {
    let plan = story.plan()?;
    ensure!(plan.unplayable.is_empty(), "{}: {}", story.file.display(), plan.unplayable.join("; "));
    let mut tenants = vec![(0, "", 0); plan.machines.len()];
    let grantors = plan.grantors.iter().map(|it| (it.machine, it.site, "grantors"));
    let group = |index: usize| plan.scenario.devices[index].name.as_str();
    let devices = plan.devices.iter().map(|it| (it.machine, it.site, group(it.group)));
    for (machine, site, group) in grantors.chain(devices) {
        let tenant = &mut tenants[machine as usize];
        *tenant = (site, group, tenant.2 + 1);
    }
    println!("machine\tcores\tMiB\tdevices\tsite\tgroup");
    for (index, (machine, (site, group, count))) in plan.machines.iter().zip(tenants).enumerate() {
        let site = countdown_model::escape(&plan.scenario.sites[site].name);
        let group = if plan.machines.len() == 1 { "all" } else { group };
        println!("{index}\t{}\t{}\t{count}\t{site}\t{group}", machine.cores, machine.bytes >> 20);
    }
    Ok(())
}

pub fn reduce(args: &ReduceArgs) -> Result<()> {
    let load = || {
        let bytes = fs::read(&args.record)?;
        let body = bytes.strip_prefix(RECORD_HEADER).context("unknown format or version")?;
        anyhow::Ok(postcard::from_bytes(body)?)
    };
    let record = load().with_context(|| args.record.display().to_string())?;
    write_summary(&args.story, &args.story.plan()?, &record, &args.out)
}

/// Returns whether the run passed.
pub fn merge(args: &MergeArgs) -> Result<bool> {
    let plan = args.story.plan()?;
    let summaries = args.summaries.iter().map(|file| {
        let load = || anyhow::Ok(Summary::decode(&fs::read(file)?)?);
        load().with_context(|| file.display().to_string())
    });
    let summaries = summaries.collect::<Result<Vec<_>>>()?;
    publish(&Report::new(&plan, &summaries, &args.story.common_faults(&plan)?)?, &args.out)
}

pub fn save_record(file: &Path, record: &Record) -> Result<()> {
    write(file, postcard::to_extend(record, RECORD_HEADER.to_vec())?)
}

pub fn write_summary(story: &Story, plan: &Plan, record: &Record, out: &Path) -> Result<()> {
    let summary = Summary::reduce(plan, record, &story.common_faults(plan)?)?;
    write(&out.join(format!("summary-{}.bin", record.machine)), summary.encode())
}

/// The report on a run that one record covers.
pub fn report_of(plan: &Plan, record: &Record, faults: &[Fault]) -> Result<Report> {
    Ok(Report::new(plan, &[Summary::reduce(plan, record, faults)?], faults)?)
}

/// Writes and prints the report, and returns whether the run passed.
pub fn publish(report: &Report, out: &Path) -> Result<bool> {
    write(&out.join("report.json"), report.json())?;
    write(&out.join("report.html"), report.html())?;
    write(&out.join("time.md"), report.time_tables())?;
    println!("{report}");
    Ok(report.passed())
}

fn milliseconds(text: &str) -> Result<f64, &'static str> {
    let within = text.parse().ok().filter(|ms| (0.0..=60_000.0).contains(ms));
    within.ok_or("expected a number from 0 to 60000")
}

fn write(file: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let written =
        file.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(file, contents));
    written.with_context(|| format!("cannot write {}", file.display()))
}
