//! `run`: plays a scenario on this machine, alone or as one of many.
//!
//! The command itself only supervises. It starts the machine's parts, gives them one start time, and
//! reduces what they recorded. Machines take nothing from each other but the time, and how far all have come.

mod agent;
mod caps;
mod control;
mod daemon;
mod faults;
mod gaps;
mod gauges;
mod latecomers;
mod layout;
mod pace;
mod part;
mod pipe;
pub mod plain;
mod publish;
mod reader;
mod relays;
mod revoke;
mod samples;
mod seats;
mod setup;
pub mod shelf;
mod slowing;
mod stock;
mod tricks;

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use countdown_check::record::Fault;
use countdown_check::report::Verdict;
use countdown_check::scenario::Check;
use countdown_check::{Micros, NEVER, Plan, Record, Report, SECOND, SetUp, Step, Strain};
use futures::future::{try_join, try_join_all};
use serde::de::DeserializeOwned;

use self::layout::{
    Crew, Hosts, Layout, MEETING_PORT, PROBE_PORT, PartId, ROLL_PORT, listening_for,
};
use self::part::{Findings, LAST_ANSWER, result_file};
use self::seats::Seats;
use crate::cast::{Cast, LOGS};
use crate::host::clock::{Clock, uptime_us};
use crate::host::cores::Cores;
use crate::host::process::{Launch, Process};
use crate::host::scratch::{self, Folders, Scratch};
use crate::host::strain;
use crate::net::addresses::{Block, Loopback};
use crate::net::meeting::{self, Meeting};
use crate::net::roll::{Keeper, Member};
use crate::net::{probe, warming};
use crate::verdict::{self, Story};

/// More threads in one part mostly wake each other.
const MAX_THREADS: usize = 16;
/// Time for the parts to start their agents.
const LEAD_US: i64 = 300_000;
/// After the last answer is due: time for the last probes, and for other hosts to finish too.
const LINGER: u64 = 10 * SECOND;
/// Time to put range servers in the peers' places.
const CHANGE_OVER: u64 = 10 * SECOND;
/// In a queued run: time to measure the clocks once all machines are set up.
const CLOCKS_US: i64 = 2_000_000;
/// Added to that for each machine, since the slowest of many is slower.
const CLOCKS_EACH_US: i64 = 10_000;
/// In a queued run: the most steps of the set-up that wait for each other.
const STEPS_IN_A_ROW: u32 = 3;
/// In a queued run: once the load has begun, a machine that is this late is left behind.
const STRAGGLING_US: i64 = 20_000_000;

/// Play a scenario against the real product, check the record, and write the report
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    story: Story,
    /// Where to write report.json, report.html and time.md, or on many machines this one's summary
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Where to keep homes and files meanwhile; use a real disk
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    /// Also play the schedule against plain range servers [default: on one machine, if a timing check fails]
    #[arg(long)]
    control: bool,
    /// Play only this much of the schedule against them
    #[arg(long, value_name = "SECONDS", requires = "control")]
    control_for: Option<u32>,
    /// Begin at this second of the schedule. If that is not 0, the first two seconds are not timed
    #[arg(long, value_name = "SECONDS", requires = "control", default_value_t = 0)]
    control_from: u32,
    /// Keep the files and their hashes here for later runs, on the same disk as --scratch
    #[arg(long, value_name = "DIR")]
    shelf: Option<PathBuf>,
    /// Also keep this machine's whole record, for `reduce`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// The names or addresses of all machines, separated by commas
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires_all = ["index", "timing"])]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    index: Option<usize>,
    /// When the load begins, by the first machine's clock. Set-up must be over by then
    #[arg(long, value_name = "UNIX_SECONDS", requires = "hosts", group = "timing")]
    start: Option<u32>,
    /// Instead of --start: take each step as soon as all machines can. NUMBER tells queued runs apart
    #[arg(long, value_name = "NUMBER", requires = "hosts", group = "timing")]
    queued: Option<u32>,
    /// How long a queued run waits for all machines to begin, and for each step of the set-up
    #[arg(long, value_name = "SECONDS", requires = "queued", default_value_t = 120)]
    patience: u32,
    /// Send every other machine a datagram each 15 s, for networks that set paths up on demand
    #[arg(long, requires = "hosts")]
    warm_paths: bool,
}

/// The arguments of one part, which only `run` starts.
#[derive(Debug, clap::Args)]
pub struct PartArgs {
    #[command(flatten)]
    story: Story,
    #[command(flatten)]
    folders: Folders,
    #[arg(long, conflicts_with = "hosts")]
    block: Option<u8>,
    #[arg(long, value_delimiter = ',', required_unless_present = "block")]
    hosts: Vec<IpAddr>,
    #[arg(long)]
    shelf: Option<PathBuf>,
    /// All the cores of a run on one machine.
    #[arg(long)]
    cores: Option<Cores>,
    #[arg(long)]
    host: usize,
    #[arg(long)]
    number: usize,
    #[arg(long, action = clap::ArgAction::Set)]
    rejoin: bool,
    /// Seconds for each step of the set-up.
    #[arg(long)]
    patience: Option<u64>,
}

/// One machine's share of a run. The fields are dropped in order: processes before folders.
struct Machine<'a> {
    args: &'a Args,
    plan: &'a Plan,
    hosts: Hosts,
    index: usize,
    /// On many machines: when the load begins, by this one's wall clock.
    agreed: Option<i64>,
    /// In a queued run. `agreed` is then only the limit for the set-up.
    meeting: Option<Meeting>,
    /// The machine lost power during the load, and comes back with what its disk kept.
    rejoin: bool,
    drawn: Step,
    parts: Vec<Process>,
    scratch: Scratch,
}

/// Returns whether the run passed.
pub async fn run(args: &Args) -> Result<bool> {
    let (index, loopback) =
        (args.index.unwrap_or(0), args.hosts.is_empty().then(Loopback::claim).transpose()?);
    let hosts = match &loopback {
        Some(loopback) => Hosts::One(loopback.block()),
        None => Hosts::Many(args.hosts.iter().map(|host| resolve(host)).collect::<Result<_>>()?),
    };
    ensure!(index < args.hosts.len().max(1), "--index must be less than the number of --hosts");
    let meeting = args.meeting(&hosts, index).await?;
    let set_up_us = i64::from(args.patience) * i64::from(STEPS_IN_A_ROW) * SECOND as i64;
    let agreed = args.start.map(uptime_at).transpose()?;
    let agreed = agreed.or(meeting.as_ref().map(|_| uptime_us() + set_up_us));
    if let (true, Hosts::Many(hosts)) = (args.warm_paths, &hosts) {
        warming::keep_warm(hosts.clone(), index, ROLL_PORT)?;
    }
    // With no start ahead, nobody is waited for.
    let ahead = agreed.filter(|origin| *origin >= uptime_us());
    let keep = || {
        let machines = if ahead.is_some() { args.hosts.len() } else { 0 };
        Keeper::start(listening_for(hosts.roll()), machines, ahead.unwrap_or(0))
    };
    let keeper = (index + 1 >= args.hosts.len()).then(keep).transpose();
    let keeper = keeper.with_context(|| format!("cannot listen on {}", hosts.roll()))?;
    let member = ahead.map(|origin| Member::join(hosts.roll(), index, origin)).transpose()?;
    let outcome = take_part(args, hosts, agreed, meeting, member.as_ref()).await;
    if let (Err(error), Some(member)) = (&outcome, member) {
        member.fail(error);
    }
    if let Some((keeper, _)) = keeper {
        keeper.linger();
        std::thread::sleep(args.queued.map_or(Duration::ZERO, |_| meeting::FAREWELL));
    }
    outcome
}

impl Args {
    /// In a queued run, returns once no machine is still busy with the run before.
    async fn meeting(&self, hosts: &Hosts, index: usize) -> Result<Option<Meeting>> {
        let Some(run) = self.queued else { return Ok(None) };
        let last = SocketAddr::new(hosts.roll().ip(), MEETING_PORT);
        if index + 1 == self.hosts.len() {
            let hosted = meeting::host(listening_for(last), run, self.hosts.len());
            hosted.with_context(|| format!("cannot listen on {last}"))?;
        }
        let patience = Duration::from_secs(self.patience.into());
        let mut meeting = Meeting::at(last, run, index, patience).await?;
        meeting.meet().await.context("not every machine began")?;
        Ok(Some(meeting))
    }
}

/// On many machines, only one that comes back during the load is no `member` of the roll.
async fn take_part(
    args: &Args,
    hosts: Hosts,
    agreed: Option<i64>,
    meeting: Option<Meeting>,
    member: Option<&Member>,
) -> Result<bool> {
    let (plan, drawn) = strain::of_step(1, async { args.story.plan() }).await?;
    // It is read again after the load, but a mistake in it should not cost the run.
    args.story.outside_faults(&plan)?;
    let is_within = Micros::from(args.control_from) * SECOND < plan.duration;
    ensure!(is_within, "--control-from must be below the scenario's duration_s");
    std::fs::create_dir_all(&args.out)
        .with_context(|| format!("cannot make {}", args.out.display()))?;
    let (index, rejoin) = (args.index.unwrap_or(0), agreed.is_some() && member.is_none());
    let named = args.start.map(|start| Folders::named(&args.scratch, &format!("{start}-{index}")));
    let scratch = match named.transpose()? {
        None => Scratch::under(&args.scratch)?,
        Some(folders) if rejoin => {
            ensure!(folders.disk.is_dir(), "--start has passed; give a time after set-up will end");
            Scratch::adopt(folders)?
        }
        Some(folders) => Scratch::create(folders)?,
    };
    let parts = Vec::new();
    let mut machine =
        Machine { args, plan: &plan, hosts, index, agreed, meeting, rejoin, drawn, parts, scratch };
    let outcome = match member {
        None => machine.play(|| ()).await,
        Some(member) => tokio::select! {
            biased;
            why = member.called_off() => Err(why),
            outcome = machine.play(|| member.ready()) => outcome,
        },
    };
    let logs = machine.scratch.folders.disk.join(LOGS);
    if logs.exists()
        && (!matches!(outcome, Ok(true)) || std::env::var_os("COUNTDOWN_LOG").is_some())
    {
        scratch::copy(&logs, &args.out.join(LOGS))?;
    }
    outcome
}

pub async fn run_part(args: PartArgs) -> Result<()> {
    let plan = args.story.plan()?;
    let hosts = args.block.map_or(Hosts::Many(args.hosts), |block| Hosts::One(Block(block)));
    let (layout, cast) =
        (Layout::new(&plan, &hosts)?, Cast::new(plan.scenario.seed, args.folders)?);
    let seats = Seats::new(&plan, args.cores);
    part::play(
        plan,
        (layout, seats),
        PartId { host: args.host, number: args.number },
        cast,
        args.shelf,
        (args.rejoin, args.patience.map(Duration::from_secs)),
    )
    .await
}

/// The faults of a plan that the lab applies, as scheduled: for machines that see only their own.
pub fn scheduled_faults(plan: &Plan) -> Vec<Fault> {
    /// Covers timers, clock error, and the time that a kill or a restart takes.
    const EDGE: u64 = SECOND / 4;
    let mut faults = plan.scheduled_faults(EDGE);
    faults.retain(|fault| !gaps::is_skipped_everywhere(&fault.kind));
    faults
}

impl Machine<'_> {
    /// Returns whether all went well.
    async fn play(&mut self, on_ready: impl Fn()) -> Result<bool> {
        let layout = Layout::new(self.plan, &self.hosts)?;
        let first = SocketAddr::new(layout.places[0].address.ip(), PROBE_PORT);
        let (mut agreed, is_first) = (self.agreed, self.index == 0);
        let answer_probes = |agreed: Option<i64>| {
            let answering =
                agreed.filter(|_| is_first).map(|at| probe::answer(listening_for(first), at));
            answering.transpose().context("cannot answer clock probes")
        };
        answer_probes(agreed.filter(|_| self.meeting.is_none()))?;
        for number in 0..layout.parts[self.index].len() {
            self.parts.push(self.launch(number, &layout.parts[self.index])?.start()?);
        }
        let began = uptime_us();
        self.all_print("ready").await?;
        if let Some(meeting) = &mut self.meeting {
            on_ready();
            // The roll calls the run off if a machine fails or is late, and says why.
            let clocks_us = CLOCKS_US + CLOCKS_EACH_US * self.args.hosts.len() as i64;
            let limit = agreed.map_or(0, |limit| limit + STRAGGLING_US - uptime_us());
            let met = meeting.meet_those_left(Duration::from_micros(limit.max(0) as u64)).await;
            agreed = Some(met + clocks_us);
            answer_probes(agreed)?;
            meeting.meet_those_left(Duration::from_micros(clocks_us as u64 / 2)).await;
        }
        let follows = agreed.is_some() && self.index > 0;
        let measure = || follows.then(|| probe::ask(first).ok()).flatten();
        let before = measure();
        ensure!(
            !follows || self.rejoin || before.is_some(),
            "{first} does not answer clock probes"
        );
        let origin = before.map(|it| it.uptime_us).or(agreed).unwrap_or(uptime_us() + LEAD_US);
        eprintln!(
            "set up in {:.1} s, in {} lab processes",
            (uptime_us() - began) as f64 / 1e6,
            self.parts.len()
        );
        let late = (uptime_us() - origin) as f64 / 1e6;
        ensure!(
            late < 0.0 || self.rejoin,
            "set-up ended {late:.1} s after --start; give a later one"
        );
        eprintln!("the load starts in {:.3} s", -late);
        self.tell_all(&origin.to_string()).await?;
        on_ready();
        let strain = self.all_done(origin, 0..self.plan.duration).await?;

        let (mut record, casualties) = self.gather(&layout)?;
        record.strains.load = strain;
        record.strains.set_up.insert(SetUp::DrawPlan, self.drawn);
        record.strains.set_up.values_mut().for_each(|step| step.ended -= origin);
        let after = measure();
        let errors =
            before.iter().chain(&after).map(|it| it.error_us + it.uptime_us.abs_diff(origin));
        record.clock_error += errors.max().unwrap_or(0);
        let lacks = [
            (follows && before.and(after).is_none(), "measured its clock error at most once"),
            (
                self.rejoin,
                "came back during the load: it lost its record, and played no more events",
            ),
        ];
        for (_, gap) in lacks.into_iter().filter(|(applies, _)| *applies) {
            record.gaps.push(format!("machine {} {gap}", self.index));
        }
        let passed = match agreed {
            None => self.judge(&mut record).await?,
            Some(_) => self.summarise(&mut record, origin).await?,
        };
        if let Some(file) = &self.args.record {
            verdict::save_record(file, &record)?;
        }
        try_join_all(self.parts.drain(..).map(Process::finish)).await?;
        casualties.iter().for_each(|casualty| eprintln!("error: {casualty}"));
        Ok(passed && casualties.is_empty())
    }

    /// On one machine the faults are known exactly, and the report is made at once.
    async fn judge(&mut self, record: &mut Record) -> Result<bool> {
        let mut faults = self.args.story.outside_faults(self.plan)?;
        faults.extend(record.shared_faults());
        let mut report = verdict::report_of(self.plan, record, &faults)?;
        if self.wants_control() || is_failed_by_timing(&report) {
            self.control(record, None).await?;
            report = verdict::report_of(self.plan, record, &faults)?;
        }
        verdict::publish(&report, &self.args.out)
    }

    async fn summarise(&mut self, record: &mut Record, origin: i64) -> Result<bool> {
        let end = self.plan.duration + self.plan.give_up.max(LAST_ANSWER) + LINGER;
        let ended = self.wait_for_others(origin + end as i64).await;
        let played = match self.wants_control() {
            true => self.control(record, Some(ended)).await,
            false => Ok(()),
        };
        // The load's record is worth having, whatever became of the control run.
        verdict::write_summary(&self.args.story, self.plan, record, &self.args.out)?;
        played.map(|()| true)
    }

    /// Returns when all machines have come as far, which the schedule allows until the uptime `due`.
    async fn wait_for_others(&mut self, due: i64) -> i64 {
        if let Some(meeting) = &mut self.meeting {
            let limit = (due + STRAGGLING_US - uptime_us()).max(0) as u64;
            return meeting.meet_those_left(Duration::from_micros(limit)).await;
        }
        Clock::starting_at(due).sleep_until(0).await;
        due
    }

    /// Plays each control run. On many machines the first is changed over to at the uptime `from`.
    async fn control(&mut self, record: &mut Record, mut from: Option<i64>) -> Result<()> {
        let start = Micros::from(self.args.control_from) * SECOND;
        let length = self.args.control_for.map_or(NEVER, |seconds| Micros::from(seconds) * SECOND);
        let played = start..(start + length).min(self.plan.duration);
        for &plain in &self.plan.scenario.pass.plain {
            eprintln!("playing the schedule against plain range servers ({plain})");
            let run = control::Run { plain, played: played.clone() };
            self.tell_all(&serde_json::to_string(&run)?).await?;
            self.all_print("ready").await?;
            let ready = match from {
                Some(from) => self.wait_for_others(from + CHANGE_OVER as i64).await,
                None => uptime_us(),
            };
            let origin = ready + LEAD_US - start as i64;
            self.tell_all(&origin.to_string()).await?;
            record.strains.control.extend(self.all_done(origin, played.clone()).await?);
            self.results("control")?.iter().for_each(|part| record.control.merge(part));
            if let Some(from) = &mut from {
                // The other machines' reads may be open until then.
                *from =
                    self.wait_for_others(origin + (played.end + self.plan.give_up) as i64).await;
            }
        }
        Ok(())
    }

    fn wants_control(&self) -> bool {
        self.args.control || self.plan.scenario.pass.targets.late_beyond_plain_pct.is_some()
    }

    fn gather(&self, layout: &Layout) -> Result<(Record, Vec<String>)> {
        let (mut record, mut casualties) = (Record::default(), Vec::new());
        for mut findings in self.results::<Findings>("findings")? {
            record.absorb(findings.record);
            casualties.append(&mut findings.casualties);
        }
        record.machine = self.index as u32;
        // The parts share one clock, but each rounds its reading of the origin.
        record.clock_error = if self.parts.len() > 1 { 2 } else { 0 };
        record.gaps.extend(gaps::of(self.plan, layout).into_iter().chain(casualties.clone()));
        Ok((record, casualties))
    }

    fn results<T: DeserializeOwned>(&self, kind: &str) -> Result<Vec<T>> {
        let read = |number| {
            let bytes = std::fs::read(self.scratch.folders.disk.join(result_file(kind, number)))?;
            Ok(postcard::from_bytes(&bytes)?)
        };
        (0..self.parts.len()).map(read).collect()
    }

    async fn all_print(&mut self, word: &str) -> Result<()> {
        try_join_all(self.parts.iter_mut().map(|part| part.expect(word))).await.map(drop)
    }

    /// Waits for the parts to play `span`. Gives this machine's strain meanwhile.
    async fn all_done(&mut self, origin: i64, span: Range<Micros>) -> Result<Vec<Strain>> {
        let strain = strain::each_second(Clock::starting_at(origin), span);
        Ok(try_join(self.all_print("done"), strain).await?.1)
    }

    async fn tell_all(&mut self, line: &str) -> Result<()> {
        try_join_all(self.parts.iter_mut().map(|part| part.tell(line))).await.map(drop)
    }

    fn launch(&self, number: usize, crews: &[Crew]) -> Result<Launch> {
        let all = matches!(self.hosts, Hosts::One(_)).then(Cores::allowed).transpose()?;
        let (seats, crew) = (Seats::new(self.plan, all.clone()), crews[number]);
        let (cores, own) = (seats.of_crew(crew), seats.own(crew));
        let available = std::thread::available_parallelism()?.get();
        let count = cores.as_ref().map_or(available, |cores| cores.count().min(available));
        let sharing = crews.iter().filter(|it| seats.own(**it) == own).count();
        let threads = (count / sharing).clamp(if own.is_some() { 1 } else { 2 }, MAX_THREADS);
        let Folders { disk, memory } = &self.scratch.folders;
        let (flag, hosts) = match &self.hosts {
            Hosts::One(block) => ("--block", block.0.to_string()),
            Hosts::Many(hosts) => {
                ("--hosts", Vec::from_iter(hosts.iter().map(IpAddr::to_string)).join(","))
            }
        };
        let options: [(&str, OsString); 6] = [
            (flag, hosts.into()),
            ("--rejoin", self.rejoin.to_string().into()),
            ("--disk", disk.into()),
            ("--memory", memory.into()),
            ("--host", self.index.to_string().into()),
            ("--number", number.to_string().into()),
        ];
        let shelf = self.args.shelf.iter().map(|shelf| ("--shelf", shelf.into()));
        let all = all.map(|cores| ("--cores", cores.to_string().into()));
        let patience =
            self.args.queued.map(|_| ("--patience", self.args.patience.to_string().into()));
        let options = options
            .into_iter()
            .chain(shelf)
            .chain(patience)
            .chain(all)
            .flat_map(|(flag, value)| [flag.into(), value]);
        let arguments =
            ["part".into()].into_iter().chain(options).chain(self.args.story.arguments());
        Ok(Launch {
            program: std::env::current_exe()?,
            arguments: arguments.collect(),
            environment: vec![("TOKIO_WORKER_THREADS", threads.to_string().into())],
            cores,
            ..Launch::default()
        })
    }
}

fn is_failed_by_timing(report: &Report) -> bool {
    let timing = [Check::RevokeAcks, Check::RefillWait, Check::EntitledServed];
    timing.iter().any(|check| report.checks.get(check) == Some(&Verdict::Fail))
}

fn resolve(host: &str) -> Result<IpAddr> {
    let addresses = (host, 0).to_socket_addrs().into_iter().flatten();
    let address = addresses.map(|address| address.ip()).find(IpAddr::is_ipv4);
    address.with_context(|| format!("`{}` has no IPv4 address", countdown_model::escape(host)))
}

fn uptime_at(unix_seconds: u32) -> Result<i64> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64;
    let ahead = i64::from(unix_seconds) * 1_000_000 - now;
    Ok(uptime_us() + ahead)
}
