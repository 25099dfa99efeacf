//! What the log holds: commands, and the amounts that a leader has decided on.
//!
//! No policy takes part in replaying these. A step that asks for too much is clamped, and one that
//! names something that does not exist does nothing.

use std::io;

use countdown_model::command::{Command, Done, RequestId};
use countdown_model::refill::{Epoch, LineTotals};
use countdown_model::{DeviceId, Position, Refusal, RunId, ShareId};
use countdown_tables::Slot;
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::credit::SealKey;
use crate::lines::{LineKey, WARMED_TOGETHER};

/// The steps of one log entry. They count only if every earlier entry of their epoch came before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Steps {
    pub epoch: Epoch,
    /// Counts the epoch's entries from 1.
    pub serial: u64,
    pub encoded: bytes::Bytes,
}

/// A device's command, as the leader takes it in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Later than every position that was committed when the command was sent.
    pub position: Position,
    /// Only dates audit rows and versions.
    pub at_unix_ms: u64,
    pub by: DeviceId,
    pub id: RequestId,
    pub command: Command,
}

/// The leader's answer to a request that it refused.
#[derive(Debug, Serialize, Deserialize)]
pub struct Refused {
    pub position: Position,
    pub by: DeviceId,
    pub id: RequestId,
    pub refusal: Refusal,
}

/// New variants go at the end, since this is the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub enum Step {
    Command(Box<Request>),
    /// The run has made all its claims, and the steps of this batch follow.
    Batch {
        run: Slot,
        sequence: u64,
    },
    Settle {
        line: LineKey,
        served: u64,
        returned: u64,
    },
    /// `reported` is only used to open the line.
    Grant {
        line: LineKey,
        reported: LineTotals,
        from_credit: u8,
        from_count: u8,
    },
    /// An advance of an earlier leader, whose seal the present one has checked.
    Claim {
        line: LineKey,
        before: LineTotals,
        units: u8,
    },
    AddCredit {
        leaf: Slot,
        units: u8,
    },
    ReturnCredit {
        leaf: Slot,
    },
    Enrol {
        run: Slot,
        share: ShareId,
    },
    /// The leader that enrolled the run advances it no more.
    Unenrol {
        run: Slot,
    },
    /// Follows its command, or stands alone if the leader would not log that.
    Refused(Box<Refused>),
    /// The next slice of a large revocation, and of a grant or delegation to many holders.
    Slice,
    /// The keys that this epoch's advances may have until they are logged.
    SealKeys(Box<[SealKey; 2]>),
}

/// What steps have done that the leader must follow up.
#[derive(Clone, Default)]
pub struct Effects {
    pub result: Option<Result<Done, Refusal>>,
    /// Capabilities that have more free units, or more room in their window.
    pub freed: Vec<Slot>,
    pub revoked: Vec<Slot>,
    /// A fence went up, so leaves that have no units out were revoked without being listed.
    pub fenced: bool,
    /// How many records were marked as revoked.
    pub marked: u64,
    /// Runs that must stop.
    pub superseded: Vec<RunId>,
    /// Runs whose appointment to a share has changed or ended.
    pub reappointed: Vec<(RunId, ShareId)>,
}

impl Step {
    /// The leaf of a step that refills are made of.
    fn leaf(&self) -> Option<Slot> {
        match self {
            Self::Settle { line, .. } | Self::Grant { line, .. } => Some(line.leaf),
            _ => None,
        }
    }
}

impl Ledger {
    /// Whether `steps` are the next of the present epoch. Others must be left out.
    pub fn is_next(&self, steps: &Steps) -> bool {
        (steps.epoch, steps.serial) == (self.epoch(), self.last_entry + 1)
    }

    /// Applies a committed entry, if it [is next](Self::is_next). Fails if this release cannot read
    /// all of it, and then the ledger must not be carried on from.
    pub fn replay(&mut self, steps: &Steps) -> io::Result<()> {
        if !self.is_next(steps) {
            return Ok(());
        }
        self.last_entry = steps.serial;
        let (mut rest, mut effects) = (&steps.encoded[..], Effects::default());
        let mut next = Vec::new();
        while !rest.is_empty() {
            while !rest.is_empty() && next.len() < WARMED_TOGETHER {
                let step;
                (step, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                next.push(step);
            }
            self.warm(next.iter().filter_map(Step::leaf));
            next.drain(..).for_each(|step| self.apply(&step, &mut effects));
        }
        Ok(())
    }

    pub(crate) fn apply(&mut self, step: &Step, effects: &mut Effects) {
        match *step {
            Step::Command(ref request) => effects.result = Some(self.execute(request, effects)),
            Step::Refused(ref refused) => self.remember_refusal(refused),
            Step::Batch { run, sequence } if self.runs.get(run).is_some() => {
                self.runs[run].sequence = sequence.max(self.runs[run].sequence);
                if self.owes_claims(run) {
                    self.unenrol(run, false, effects);
                    self.forget_run_if_done(run);
                }
            }
            Step::Settle { line, served, returned } => {
                if let Some(at) = self.find_line(line) {
                    let settlement = self.caps.settle(at, served, returned);
                    self.on_settled(at, settlement);
                    self.forget_run_if_done(line.run);
                }
            }
            Step::Grant { line, reported, from_credit, from_count } => {
                self.add_to_line(line, reported, |ledger, at| {
                    let (epoch, caps) = (ledger.epoch(), &mut ledger.caps);
                    let drawn = caps.grant(at, from_count.into());
                    let units = drawn + caps.grant_from_credit(at, epoch, from_credit.into());
                    ledger.totals.outstanding += drawn;
                    ledger.totals.refills += u64::from(units > 0);
                    units
                });
            }
            Step::Claim { line, before, units } => self.add_to_line(line, before, |ledger, at| {
                let epoch = ledger.runs[line.run].enrolment.epoch;
                let continues = ledger.line(at).totals.granted == before.granted;
                let is_due = ledger.owes_claims(line.run)
                    && (ledger.replays_format3() || ledger.may_have_credit(line.run, line.leaf));
                let units = if continues && is_due { units } else { 0 };
                ledger.caps.grant_from_credit(at, epoch, units.into())
            }),
            Step::AddCredit { leaf, units } => self.add_credit(leaf, units.into()),
            Step::ReturnCredit { leaf } => self.return_credit(leaf, effects),
            Step::Enrol { run, share } if share < self.shares.count() => self.enrol(run, share),
            Step::Unenrol { run } if self.runs.get(run).is_some() && !self.owes_claims(run) => {
                self.unenrol(run, false, effects);
            }
            Step::Slice => self.do_slice(effects),
            Step::SealKeys(ref keys) => self.set_seal_keys(**keys),
            Step::Batch { .. } | Step::Enrol { .. } | Step::Unenrol { .. } => {}
        }
    }
}
