//! The leader's side of the refill protocol. See [`countdown_model::refill`].
//!
//! The allocator keeps a copy of the ledger that runs ahead of the log. It decides on each request as
//! that arrives, applies the resulting steps to its copy, and hands them out for the log. Nothing
//! that it keeps is replicated: a new leader starts empty, and the peers tell it what they need.

mod batches;
mod check;
mod dispenser;
mod grants;
mod habits;
mod outbox;
mod parking;
mod policy;
mod sharing;
mod waiting;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use countdown_model::command::{Command, Done};
use countdown_model::refill::{Epoch, RunStatus, Update, Verdict};
use countdown_model::{DeviceId, Refusal, RunId};
use countdown_tables::{Found, Slot};

use crate::call::Effects;
use crate::state::Ledger;
use crate::steps::{LineKey, Refused, Request, Step, Steps};

use dispenser::Dispenser;
use habits::Habits;
use outbox::{Out, Pending};
use parking::Parking;
use sharing::Sharing;
use waiting::Waiting;

#[derive(Clone)]
pub struct Allocator {
    ledger: Ledger,
    outbox: Pending,
    dispenser: Dispenser,
    habits: Habits,
    parking: Parking,
    /// What has yet to be followed up.
    effects: Effects,
    /// The entry that holds the latest slice of a large command, until that commits.
    slice_in: Option<u64>,
    waiting: Waiting,
    sharing: Sharing,
    kept_for_log: u64,
}

/// Shows all but the ledger.
impl fmt::Debug for Allocator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.outbox, &self.dispenser, &self.habits, &self.parking).fmt(f)
    }
}

impl Allocator {
    /// Takes office with the ledger as [`Ledger::begin_epoch`] left it, once that is committed.
    /// The keys of its seals come from `secret`, which must be random and stored nowhere.
    pub fn new(ledger: Ledger, secret: [u8; 32]) -> Self {
        let mut allocator = Self {
            outbox: Pending::new(ledger.epoch(), ledger.devices.removed.len() as u64),
            dispenser: Dispenser::new(secret),
            habits: Habits::default(),
            parking: Parking::default(),
            effects: Effects::default(),
            slice_in: None,
            waiting: Waiting::default(),
            sharing: Sharing::new(&ledger),
            kept_for_log: 0,
            ledger,
        };
        allocator.log_slice(&mut Vec::new());
        allocator
    }

    pub fn epoch(&self) -> Epoch {
        self.ledger.epoch()
    }

    /// The slower the disks are, the less of a window becomes credit.
    pub fn set_sync_time(&mut self, sync: Duration) {
        self.kept_for_log = policy::kept_for_log(sync);
    }

    /// Applies a command. Returns its result, and the serial of the entry that must commit before
    /// anyone may learn that.
    pub fn command(&mut self, request: Request, out: &mut Out) -> (u64, Result<Done, Refusal>) {
        let Request { position, by, id, .. } = request;
        let removals = self.ledger.devices.removed.len();
        let result = self.ledger.screen(&request).and_then(|()| {
            self.make_room_for(&request.command);
            let step = Step::Command(Box::new(request));
            self.log(&step);
            let Step::Command(request) = step else { unreachable!("it was just made") };
            let result = self.effects.result.take().expect("a command has a result");
            self.waiting.judge(&self.ledger, &request, result)
        });
        if let Some(refusal) = result.as_ref().err().cloned() {
            self.log(&Step::Refused(Box::new(Refused { position, by, id, refusal })));
        }
        if self.ledger.devices.removed.len() > removals {
            self.outbox.tell_removals(self.ledger.devices.removed.len() as u64);
        }
        let serial = self.outbox.serial();
        self.follow_up(out);
        (serial, result)
    }

    /// Gives back the credit of leaves, and ends the enrolment of runs, that have not asked since
    /// the last call. So only a run that fell silent just before a change of leader ties up credit.
    /// Also replaces the key of the seals, and offers parked lines the leftovers of their windows:
    /// those wait for the leaf's next report, which a silent peer never sends.
    pub fn release_idle(&mut self, out: &mut Out) {
        self.end_idle();
        self.habits.age();
        self.effects.freed.extend(self.parking.all().map(|parked| parked.demand.line.leaf));
        self.effects.freed.dedup();
        self.outbox.forget_unless(|run| matches!(self.ledger.runs.find(run), Found::At(_)));
        self.follow_up(out);
    }

    /// Whether `run` has not ended, and is the run of the device `by`.
    pub fn knows(&self, by: DeviceId, run: RunId) -> bool {
        self.ledger.run_of(by, run).is_some()
    }

    /// Whether a notice may yet leave for `run`, which is the run of the device `by`.
    pub fn may_notify(&self, by: DeviceId, run: RunId) -> bool {
        self.outbox.reaches(by, run)
    }

    /// Whether [`Self::take_entry`] has one.
    pub fn has_entry(&self) -> bool {
        self.outbox.has_entry()
    }

    /// The next entry for the log.
    pub fn take_entry(&mut self) -> Option<Steps> {
        let steps = self.outbox.take_entry()?;
        self.ledger.last_entry = steps.serial;
        if !self.outbox.has_entry() {
            self.sharing.on_level(&self.ledger, std::mem::take(&mut self.effects.marked));
        }
        Some(steps)
    }

    /// Now and then, a ledger that equals one which has just replayed `steps`. The replica should
    /// use it in place of its own, so that the two share their memory again.
    pub fn take_copy(&mut self, steps: &Steps) -> Option<Ledger> {
        self.sharing.take(steps)
    }

    /// The oldest entry that was taken has committed, and [was next](Ledger::is_next).
    pub fn on_commit(&mut self, out: &mut Out) {
        let serial = self.outbox.on_commit(out);
        self.dispenser.on_commit(serial);
        self.slice_in.take_if(|entry| *entry <= serial);
        self.log_slice(out);
    }

    /// Roughly how much waits for a commit. The caller bounds it, by taking no more requests.
    pub fn uncommitted_bytes(&self) -> usize {
        self.outbox.uncommitted_bytes()
    }

    /// Lines that wait for units to come back.
    pub fn parked(&self) -> usize {
        self.parking.count()
    }

    /// The ledger with every entry applied, committed or not.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The only way in which the allocator changes its ledger.
    fn log(&mut self, step: &Step) {
        self.outbox.push(step);
        self.ledger.apply(step, &mut self.effects);
    }

    /// Logs one slice for each commit, so that all else gets its turn in between.
    fn log_slice(&mut self, out: &mut Out) {
        if self.slice_in.is_none() && self.ledger.has_slice() {
            self.log(&Step::Slice);
            self.slice_in = Some(self.outbox.serial());
            self.follow_up(out);
        }
    }

    /// Credit is only a cache, so it must not be the reason that a count has too little to pass on.
    fn make_room_for(&mut self, command: &Command) {
        let caps = &self.ledger.caps;
        let (count, units) = match command {
            Command::Delegate { parent, issue, pooled: false }
            | Command::DelegatePinned { parent, issue, pooled: false } => {
                (caps.slot(*parent).ok(), issue.reads.saturating_mul(issue.to.len() as u64))
            }
            Command::TopUp { cap, reads } => {
                (caps.slot(*cap).ok().and_then(|slot| caps[slot].parent), *reads)
            }
            _ => return,
        };
        let helps = |count: &Slot| {
            let own = caps[*count].units();
            (own.free + 1..=own.free + own.outstanding).contains(&units)
        };
        for leaf in count.filter(helps).map(|count| self.ledger.pool(count)).unwrap_or_default() {
            self.return_credit(leaf);
        }
    }

    /// Tells lines and runs what has happened to them, and lets parked lines have what was freed.
    fn follow_up(&mut self, out: &mut Out) {
        if std::mem::take(&mut self.effects.fenced) {
            let parked = self.parking.all().map(|parked| parked.demand.line.leaf);
            self.effects.revoked.extend(parked.filter(|leaf| self.ledger.caps.is_revoked(*leaf)));
            self.effects.revoked.sort_unstable();
            self.effects.revoked.dedup();
        }
        for leaf in std::mem::take(&mut self.effects.revoked) {
            // A renewal may have collected the record already.
            let lines = self.ledger.caps.get(leaf).into_iter().flat_map(|cap| cap.lines());
            let open = lines.map(|line| LineKey { leaf, run: line.run, id: line.id });
            let lines = open.chain(self.parking.lines_of(leaf)).collect();
            self.turn_away(lines, Verdict::Revoked);
        }
        for (run, share) in std::mem::take(&mut self.effects.reappointed) {
            let Found::At(slot) = self.ledger.runs.find(run) else { continue };
            if self.dispenser.is_enrolled(run, share) {
                self.unenrol(run);
            }
            if self.ledger.may_serve(slot, share) {
                continue;
            }
            let mut lines = BTreeSet::from_iter(self.ledger.lines_of(slot));
            lines.extend(self.parking.lines_of_run(run));
            let cap = |line: &LineKey| &self.ledger.caps[line.leaf];
            lines
                .retain(|line| cap(line).share == share && !self.ledger.caps.is_revoked(line.leaf));
            self.turn_away(lines, Verdict::NotAppointed);
        }
        for run in std::mem::take(&mut self.effects.superseded) {
            self.outbox.after_commit(run).status = RunStatus::Superseded;
            for line in self.parking.lines_of_run(run) {
                self.parking.remove(line);
            }
        }
        self.wake_freed();
        self.outbox.flush(out);
    }

    /// Tells lines that they get no more units, and why.
    fn turn_away(&mut self, lines: BTreeSet<LineKey>, verdict: Verdict) {
        for line in lines {
            let parked = self.parking.remove(line).map(|parked| parked.demand.run);
            let update = self.update(line, verdict);
            self.outbox.after_commit(parked.unwrap_or(self.run_id(line))).updates.push(update);
        }
    }

    /// An update that names the line's total, and so must wait for a commit.
    fn update(&self, line: LineKey, verdict: Verdict) -> Update {
        let granted = self.ledger.line_totals(line, Default::default()).granted;
        Update { cap: self.ledger.caps.id(line.leaf), line: line.id, granted, verdict, terms: None }
    }

    fn run_id(&self, line: LineKey) -> RunId {
        self.ledger.runs.serial(line.run)
    }
}
