//! Pushes that one command or batch causes, gathered into one notice for each run.

use std::collections::BTreeMap;

use countdown_model::limits::BATCH_LINES;
use countdown_model::refill::{Notice, Update, Verdict};
use countdown_model::{DeviceId, LineId};

use crate::Ledger;
use crate::lines::LineRef;
use crate::table::Slot;

#[derive(Default)]
pub struct Outbox {
    /// By run, leaf and line. A line's latest update replaces its earlier ones.
    pub updates: BTreeMap<(Slot, Slot, LineId), Update>,
    /// Word to runs that they must stop, or that a device was removed.
    pub stops: Vec<(DeviceId, Notice)>,
}

impl Ledger {
    /// Tells a line's run what the line should do next.
    pub(crate) fn push(&self, at: LineRef, verdict: Verdict, outbox: &mut Outbox) {
        let line = self.line(at);
        let update = Update {
            cap: self.caps.id(at.leaf),
            line: line.id,
            granted: line.granted,
            share: 0,
            verdict,
            terms: None,
        };
        outbox.updates.insert((line.run, at.leaf, line.id), update);
    }

    pub(crate) fn deliver(&self, outbox: Outbox, out: &mut Vec<(DeviceId, Notice)>) {
        out.extend(outbox.stops);
        let mut pushes = outbox.updates.into_iter().peekable();
        while let Some(((slot, ..), first)) = pushes.next() {
            let mut updates = vec![first];
            while updates.len() < BATCH_LINES
                && let Some((_, update)) = pushes.next_if(|((next, ..), _)| *next == slot)
            {
                updates.push(update);
            }
            // The same command may have gone on to end the run.
            if let Some(run) = self.runs.get(slot) {
                let (id, superseded) = (self.runs.serial(slot), run.superseded);
                let notice = Notice { run: id, answers: None, superseded, updates };
                out.push((self.devices[run.device].key, notice));
            }
        }
    }
}
