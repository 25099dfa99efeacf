//! The record that a flawless cluster would leave, for tests to spoil.

use std::collections::BTreeMap;

use countdown_check::plan::{Action, CapIndex, Node};
use countdown_check::record::{Answer, Fault, FaultKind, Read, RefillSample, Refilled, Revocation};
use countdown_check::report::Verdict;
use countdown_check::scenario::Check;
use countdown_check::{Micros, Plan, Record, Report, SECOND, Scenario, Size, Summary};

/// Capabilities of [`SCENARIO`]. Two agents share each leaf, so its reads span machines.
pub const VENDOR: CapIndex = 1;
pub const REVOKED: CapIndex = 2;
pub const KEPT: CapIndex = 4;
pub const TIGHT: CapIndex = 5;
pub const ACKNOWLEDGED: Micros = 5 * SECOND + 3_000;
pub const MACHINES: u32 = 3;

pub const SCENARIO: &str = r#"
name = "<b>planted</b>"
duration_s = 10
warmup_s = 1
give_up_ms = 500
sites = [{ name = "here" }]
grantors = { sites = ["here", "here", "here"] }
devices = [{ name = "servers", count = 3, site = "here" }, { name = "farm", count = 4, site = "here" }]
files = [{ name = "reel", shots = 8, per_shot = 2, size_kib = [[300, 1]], on = "servers", copies = 3 }]
caps = [
  { name = "show", holder = "servers" },
  { name = "vendor", parent = "show" },
  { name = "task", parent = "vendor", count = 2, shots = 4, budget_x = 2.0 },
  { name = "kept", parent = "show", shots = 4, budget_x = 2.0 },
  { name = "tight", parent = "show", shots = 4, budget = 2000 },
]
agents = [
  { name = "vendor", count = 4, on = "farm", caps = "task", rate = [150, 250], peer = "rotate", read_kib = [[18, 1]] },
  { name = "staff", count = 4, on = "farm", caps = ["kept", "tight"], rate = [150, 250], peer = "rotate", read_kib = [[18, 1]] },
]
events = [{ at_s = 5, do = "revoke", target = "vendor" }]
[pass]
checks = [
  "revocation_stays", "revoke_acks", "leak_bound", "count_bound", "no_reuse", "bytes_match",
  "refuse_without_majority", "scope_holds", "refill_wait", "entitled_served", "not_stranded",
]
must_see = ["reads_after_revoke", "exhaustion"]
"#;

pub struct Run {
    pub plan: Plan,
    /// Reads are in order of time.
    pub record: Record,
}

impl Run {
    pub fn perfect() -> Self {
        Self::of(SCENARIO, Size::Small)
    }

    pub fn of(scenario: &str, size: Size) -> Self {
        let plan = Plan::draw(Scenario::parse(scenario, size).unwrap()).unwrap();
        let mut record = Record::default();
        for event in &plan.events {
            let Action::Revoke(caps) = &event.action else { continue };
            record.revocations.extend(caps.iter().map(|&cap| {
                let (sent, acknowledged) = (event.at, Some(event.at + 3_000));
                Revocation { cap, by: None, sent, acknowledged, outstanding: 128 }
            }));
        }
        let agents = 0..plan.agents.len() as u32;
        let mut due: Vec<_> =
            agents.flat_map(|a| plan.reads(a).map(move |read| (a, read))).collect();
        due.sort_by_key(|(_, read)| read.at);
        let mut spent: BTreeMap<CapIndex, u64> = BTreeMap::new();
        for (agent, read) in due {
            let (cap, spent) = (&plan.caps[read.cap as usize], spent.entry(read.cap).or_default());
            let answer = match cap.doomed {
                Some(at) if read.at > at + 1_000 => Answer::Revoked,
                _ if *spent >= cap.supply => Answer::Exhausted,
                _ => Answer::Served { bytes: read.length, intact: true },
            };
            *spent += answer.units();
            record.reads.push(Read {
                agent: Some(agent),
                cap: read.cap,
                file: read.file,
                offset: read.offset,
                length: read.length,
                peer: read.peer.or(Some(plan.shot_of(read.file).keeper)),
                scheduled: read.at,
                sent: read.at + 50,
                ended: read.at + 300 + read.offset % 700,
                reached: true,
                told: false,
                cache_miss: false,
                answer,
                stages: Default::default(),
            });
        }
        record.refills.extend((0..plan.duration / SECOND).map(|second| {
            let (from, to) = (second * SECOND, (second + 1) * SECOND);
            let advances = Refilled { count: 80, reads: 160, waits: vec![(500, 80)] };
            let logged = Refilled { count: 20, reads: 40, waits: vec![(2_000, 20)] };
            RefillSample {
                peer: 0,
                from,
                to,
                batches: 100,
                advances,
                logged,
                checks: Refilled::default(),
            }
        }));
        Self { plan, record }
    }

    /// The reads under `cap` that were sent after `from`.
    pub fn reads(&mut self, cap: CapIndex, from: Micros) -> impl Iterator<Item = &mut Read> {
        self.record.reads.iter_mut().filter(move |read| read.cap == cap && read.sent > from)
    }

    /// Answers every read that was open during these seconds, and that `chosen` takes, otherwise.
    pub fn spoil(&mut self, seconds: (u64, u64), chosen: impl Fn(&Read) -> bool, answer: Answer) {
        let during =
            |read: &Read| read.ended >= seconds.0 * SECOND && read.scheduled <= seconds.1 * SECOND;
        let reads = self.record.reads.iter_mut().filter(|read| during(read) && chosen(read));
        reads.for_each(|read| read.answer = answer);
    }

    /// Lets reads of the tight capability use what spoiled reads left of its count, but for `lost`.
    pub fn use_up_all_but(&mut self, lost: usize) {
        let used = self.plan.caps[TIGHT as usize].supply as usize - lost;
        let served = self.reads(TIGHT, 0).filter(|read| read.answer.units() > 0).count();
        let refused = self.reads(TIGHT, 0).filter(|read| read.answer == Answer::Exhausted);
        refused.take(used.saturating_sub(served)).for_each(serve);
        let served = self.reads(TIGHT, 0).filter(|read| read.answer.units() > 0);
        served.skip(used).for_each(|read| read.answer = Answer::Exhausted);
    }

    /// Each agent that reads under `cap` does so once more, when the load is over.
    pub fn read_after_load(&mut self, cap: CapIndex, answer: Answer) {
        let at = self.plan.duration + SECOND;
        let last: BTreeMap<_, _> = self.reads(cap, 0).map(|read| (read.agent, *read)).collect();
        let again = |read| Read { scheduled: at, sent: at, ended: at + 500, answer, ..read };
        self.record.reads.extend(last.into_values().map(again));
    }

    pub fn fault(&mut self, kind: FaultKind, targets: &[Node], seconds: (u64, u64)) {
        let (start, end) = (seconds.0 * SECOND, Some(seconds.1 * SECOND));
        self.record.faults.push(Fault::around(kind, targets.to_vec(), start, end, 0));
    }

    /// Machine 0 has all but the reads, which are dealt out by agent.
    pub fn split(&self, machines: u32) -> Vec<Record> {
        let empty =
            |machine| Record { machine, clock_error: self.record.clock_error, ..Record::default() };
        let mut parts: Vec<Record> = (0..machines).map(empty).collect();
        parts[0].absorb(Record { reads: Vec::new(), ..self.record.clone() });
        for read in &self.record.reads {
            parts[(read.agent.unwrap_or(0) % machines) as usize].reads.push(*read);
        }
        parts
    }

    pub fn summaries(&self, machines: u32) -> Vec<Summary> {
        let reduce =
            |part| Summary::reduce(&self.plan, part, &self.record.faults).unwrap().encode();
        self.split(machines).iter().map(|part| Summary::decode(&reduce(part)).unwrap()).collect()
    }

    pub fn report_on(&self, machines: u32) -> Report {
        Report::new(&self.plan, &self.summaries(machines), &self.record.faults).unwrap()
    }

    /// The report, which must not depend on how the record is spread over machines.
    pub fn report(&self) -> Report {
        let (one, many) = (self.report_on(1), self.report_on(MACHINES));
        assert_eq!(one.checks, many.checks, "{one}\n{many}");
        assert_eq!(one.figures.leak.total, many.figures.leak.total);
        one
    }

    /// Asserts that exactly these checks fail, and that all others pass.
    #[track_caller]
    pub fn fails(&self, expected: &[Check]) -> Report {
        let report = self.report();
        for (check, verdict) in &report.checks {
            let due = if expected.contains(check) { Verdict::Fail } else { Verdict::Pass };
            assert_eq!(*verdict, due, "{check} in\n{report}");
        }
        assert_eq!(report.passed(), expected.is_empty());
        report
    }
}

pub fn serve(read: &mut Read) {
    read.answer = Answer::Served { bytes: read.length, intact: true };
}
