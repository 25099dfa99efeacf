//! Taking office, applying commands, and handing entries to the log.

use countdown_ledger::{Ledger, Refused, Request, Step, Steps};
use countdown_model::Refusal;
use countdown_model::command::{Command, Done};
use countdown_tables::{Found, Slot};

use crate::advances::Advancer;
use crate::draft::Draft;
use crate::habits::Habits;
use crate::outbox::Out;
use crate::parking::Parking;
use crate::sharing::Sharing;
use crate::state::Allocator;
use crate::waiting::Waiting;

impl Allocator {
    /// Takes office with the ledger as [`Ledger::begin_epoch`] left it, once that is committed.
    /// The keys of its seals come from `secret`, which must be random and stored nowhere.
    pub fn new(ledger: Ledger, secret: [u8; 32]) -> Self {
        let mut allocator = Self {
            advancer: Advancer::new(secret),
            habits: Habits::default(),
            parking: Parking::default(),
            slice_in: None,
            waiting: Waiting::default(),
            sharing: Sharing::new(&ledger),
            kept_for_log: 0,
            draft: Draft::new(ledger),
        };
        allocator.log_slice(&mut Vec::new());
        allocator
    }

    /// Applies a command. Returns its result, and the serial of the entry that must commit before
    /// anyone may learn that.
    pub fn command(&mut self, request: Request, out: &mut Out) -> (u64, Result<Done, Refusal>) {
        let Request { position, by, id, .. } = request;
        let removals = self.draft.ledger.devices().removed.len();
        let result = self.draft.ledger.screen(&request).and_then(|()| {
            self.make_room_for(&request.command);
            let step = Step::Command(Box::new(request));
            self.draft.log(&step);
            let Step::Command(request) = step else { unreachable!("it was just made") };
            let result = self.draft.effects.result.take().expect("a command has a result");
            self.waiting.judge(&self.draft.ledger, &request, result)
        });
        if let Some(refusal) = result.as_ref().err().cloned() {
            self.draft.log(&Step::Refused(Box::new(Refused { position, by, id, refusal })));
        }
        if self.draft.ledger.devices().removed.len() > removals {
            self.draft.outbox.tell_removals(self.draft.ledger.devices().removed.len() as u64);
        }
        let serial = self.draft.outbox.serial();
        self.follow_up(out);
        (serial, result)
    }

    /// Gives back the credit of leaves, and ends the enrolment of runs, that have not asked since
    /// the last call. So only a run that fell silent just before a change of leader ties up credit.
    /// Also replaces the key of the seals, and offers parked lines the leftovers of their windows:
    /// those wait for the leaf's next report, which a silent peer never sends.
    pub fn release_idle(&mut self, out: &mut Out) {
        self.advancer.end_idle(&mut self.draft);
        self.habits.age();
        self.draft.effects.freed.extend(self.parking.all().map(|parked| parked.demand.line.leaf));
        self.draft.effects.freed.dedup();
        self.draft
            .outbox
            .forget_unless(|run| matches!(self.draft.ledger.runs().find(run), Found::At(_)));
        self.follow_up(out);
    }

    /// The next entry for the log.
    pub fn take_entry(&mut self) -> Option<Steps> {
        let steps = self.draft.take_entry()?;
        if !self.draft.outbox.has_entry() {
            self.sharing
                .on_level(&self.draft.ledger, std::mem::take(&mut self.draft.effects.marked));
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
        let serial = self.draft.outbox.on_commit(out);
        self.advancer.on_commit(serial);
        self.slice_in.take_if(|entry| *entry <= serial);
        self.log_slice(out);
    }

    /// Logs one slice for each commit, so that all else gets its turn in between.
    fn log_slice(&mut self, out: &mut Out) {
        if self.slice_in.is_none() && self.draft.ledger.has_slice() {
            self.draft.log(&Step::Slice);
            self.slice_in = Some(self.draft.outbox.serial());
            self.follow_up(out);
        }
    }

    /// Credit is only a cache, so it must not be the reason that a count has too little to pass on.
    /// Units that rest on peers are recalled too, though only a repeat of the command can have them.
    fn make_room_for(&mut self, command: &Command) {
        let caps = self.draft.ledger.caps();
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
        for leaf in
            count.filter(helps).map(|count| self.draft.ledger.pool(count)).unwrap_or_default()
        {
            self.draft.return_credit(leaf);
            self.recall(leaf);
        }
    }
}
