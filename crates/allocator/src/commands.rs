//! Taking office, applying commands, and handing entries to the log.

use std::time::Duration;

use countdown_ledger::{Ledger, Refused, Request, Step, Steps, unfinished};
use countdown_model::command::Done;
use countdown_model::refill::Stops;
use countdown_model::{MIN_SILENCE, Refusal};
use countdown_tables::{Found, Slot};

use crate::advances::Advancer;
use crate::draft::Draft;
use crate::habits::Habits;
use crate::outbox::Out;
use crate::parking::Parking;
use crate::sharing::Sharing;
use crate::state::Allocator;
use crate::waiting::Waiting;
use crate::wanted::Wanted;

/// The holders of a larger grant are unlikely to read all at once.
const MOST_BORN_WITH_CREDIT: usize = 16;

impl Allocator {
    /// How often to call [`Self::offer_leftovers`]: as late as a healthy peer's report can be.
    pub const LEFTOVERS: Duration = MIN_SILENCE;

    /// Takes office with the ledger as [`Ledger::begin_epoch`] left it, once that is committed.
    /// The keys of its seals come from `secret`, which must be random and stored nowhere.
    pub fn new(ledger: Ledger, secret: [u8; 32]) -> Self {
        let mut allocator = Self {
            advancer: Advancer::new(secret),
            habits: Habits::default(),
            parking: Parking::default(),
            leftovers: Default::default(),
            slice_in: None,
            waiting: Waiting::default(),
            wanted: Wanted::default(),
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
        let removals = self.draft.ledger.devices().removals();
        let result = self.draft.ledger.screen(&request).and_then(|()| {
            if self.waits_for_reserves(&request) {
                return Err(unfinished());
            }
            let drawn = self.draft.ledger.set_aside_by(&request).unwrap_or_default();
            // Credit is only a cache, so it must not be why a count has too little to pass on.
            for leaf in Vec::from_iter(drawn.iter().flat_map(|it| self.leaves_that_hold(*it))) {
                self.draft.return_credit(leaf);
            }
            let step = Step::Command(Box::new(request));
            self.draft.log(&step);
            let Step::Command(request) = step else { unreachable!("it was just made") };
            let result = self.draft.effects.result.take().expect("a command has a result");
            let born = self.draft.ledger.made_usable_by(&request, &result, MOST_BORN_WITH_CREDIT);
            born.into_iter().for_each(|leaf| self.credit_at_birth(leaf));
            let mut waits = false;
            for drawn in drawn {
                waits |= self.waits_for_peers(&request, drawn, &result);
            }
            let result = self.waiting.judge(&self.draft.ledger, &request, result);
            if waits { Err(unfinished()) } else { result }
        });
        if let Some(refusal) = result.as_ref().err().cloned() {
            self.draft.log(&Step::Refused(Box::new(Refused { position, by, id, refusal })));
        }
        if self.draft.ledger.devices().removals() > removals {
            self.draft.outbox.tell_removals(self.draft.ledger.devices().removals());
        }
        let serial = self.draft.outbox.serial();
        self.follow_up(out);
        (serial, result)
    }

    /// Gives back idle credit, and ends the enrolment of runs that have been silent since the last
    /// call. So only a run that fell silent just before a change of leader ties up credit.
    /// Also replaces the key of the seals, ages waiting commands, and looks at every parked line, as
    /// another leaf may have used up a ceiling above it.
    pub fn release_idle(&mut self, out: &mut Out) {
        self.advancer.end_idle(&mut self.draft);
        self.habits.age();
        self.wanted.on_tick();
        self.draft.effects.freed.extend(self.parking.all().map(|parked| parked.demand.line.leaf));
        self.draft.effects.freed.dedup();
        self.draft
            .outbox
            .forget_unless(|run| matches!(self.draft.ledger.runs().find(run), Found::At(_)));
        self.follow_up(out);
    }

    /// Offers parked lines the remainders that have been kept back since before the last call. Those
    /// wait for the leaf's next report, which a silent peer never sends.
    pub fn offer_leftovers(&mut self, out: &mut Out) {
        self.leftovers.swap(0, 1);
        self.draft.effects.freed.extend(std::mem::take(&mut self.leftovers[0]));
        self.follow_up(out);
    }

    /// The next entry for the log, after the lines that it stops. Those go in its header.
    pub fn take_entry(&mut self) -> Option<(Stops, Steps)> {
        let entry = self.draft.take_entry()?;
        if !self.draft.outbox.has_entry() {
            self.sharing
                .on_level(&self.draft.ledger, std::mem::take(&mut self.draft.effects.marked));
        }
        Some(entry)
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

    /// The leaves that have units of `count` out, if it has `units` with those and not without.
    fn leaves_that_hold(&self, (count, units): (Slot, u64)) -> Vec<Slot> {
        let ledger = &self.draft.ledger;
        let lacking = units.saturating_sub(ledger.caps()[count].units().free);
        let helps = lacking > 0 && lacking <= ledger.units_returning_to(count);
        if helps { ledger.leaves_returning_to(count) } else { Vec::new() }
    }

    /// A renewal hands on only free units. So it first recalls reserves, and says whether it waits.
    fn waits_for_reserves(&mut self, request: &Request) -> bool {
        let Some((top, leaves)) = self.draft.ledger.reserves_lost_by(request) else { return false };
        self.recall_for(request, top, leaves)
    }

    /// Whether the command lacked only units that peers may yet give back. It then recalls them.
    fn waits_for_peers(
        &mut self,
        request: &Request,
        drawn @ (count, _): (Slot, u64),
        result: &Result<Done, Refusal>,
    ) -> bool {
        let lacks = matches!(result, Err(Refusal::TooFewLeft { .. }));
        let leaves = if lacks { self.leaves_that_hold(drawn) } else { Vec::new() };
        self.recall_for(request, count, leaves)
    }

    /// Whether the command waits for what `leaves` hold of `count`. The first to wait recalls that.
    fn recall_for(&mut self, request: &Request, count: Slot, leaves: Vec<Slot>) -> bool {
        let is_recalled = self.wanted.contains(count);
        let waits = !leaves.is_empty() && self.wanted.wait(count, request);
        if !waits {
            self.wanted.end(count, request);
        } else if !is_recalled {
            leaves.into_iter().for_each(|leaf| self.recall(leaf));
        }
        waits
    }
}
