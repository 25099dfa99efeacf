//! Runs of serving peers: starting, superseding, ending and forfeiting.

use countdown_model::{DeviceId, RunId, ShareId};
use countdown_tables::{Found, Slot};
use serde::Deserialize;

use super::caps::Settlement;
use super::devices::DeviceRef;
use super::lines::LineRef;
use super::messages::{Done, RUNS_HOLDING, Refusal, Whereabouts};
use super::quotas::within;
use super::{Call, Ledger};

/// A DNS name of 253 bytes, a colon and a port.
const ADDRESS_BYTES: usize = 259;

/// A run that has not ended. Its [`RunId`] is its serial in the table of runs.
#[derive(Clone, Deserialize)]
pub struct Run {
    pub device: DeviceRef,
    pub whereabouts: Whereabouts,
    /// It may settle its lines, but gets no more units.
    pub superseded: bool,
    /// The highest batch applied.
    pub sequence: u64,
    pub holding: u64,
    /// The leaf of each of its lines, by the line's `entry`.
    pub leaves: Vec<Option<Slot>>,
    pub vacant: Vec<u32>,
}

impl Run {
    pub fn add_line(&mut self, leaf: Slot) -> u32 {
        let entry = self.vacant.pop().unwrap_or_else(|| {
            self.leaves.push(None);
            self.leaves.len() as u32 - 1
        });
        self.leaves[entry as usize] = Some(leaf);
        entry
    }

    pub fn remove_line(&mut self, entry: u32) {
        self.leaves[entry as usize] = None;
        self.vacant.push(entry);
    }

    pub fn open_lines(&self) -> usize {
        self.leaves.len() - self.vacant.len()
    }

    fn is_proven_dead_by(&self, newer: &Whereabouts) -> bool {
        let own = &self.whereabouts;
        own.machine == newer.machine && (own.boot != newer.boot || own.lock == newer.lock)
    }
}

impl Ledger {
    /// The run `id`, if it is `key`'s and has not ended.
    pub fn run_of(&self, key: DeviceId, id: RunId) -> Option<Slot> {
        let Found::At(run) = self.runs.find(id) else { return None };
        (self.devices[self.runs[run].device].key == key).then_some(run)
    }

    /// Whether the run may get units for `share`.
    pub fn may_serve(&self, run: Slot, share: ShareId) -> bool {
        let Run { superseded, device, .. } = self.runs[run];
        !superseded && self.shares.appointment(share, device).is_some()
    }

    pub fn start_run(
        &mut self,
        call: &Call,
        previous: Option<RunId>,
        whereabouts: Whereabouts,
        address: &str,
    ) -> Result<Done, Refusal> {
        if address.len() > ADDRESS_BYTES {
            return Err(Refusal::over_limit("bytes in an address", ADDRESS_BYTES));
        }
        if self.devices[call.by].latest_run != previous {
            return Err(Refusal::Superseded);
        }
        if !self.runs.has_room(1) {
            return Err(Refusal::Unavailable("the group has no room for another run".into()));
        }
        let earlier = self.devices[call.by].runs.iter().map(|run| &self.runs[*run]);
        let staying =
            earlier.filter(|old| old.open_lines() > 0 && !old.is_proven_dead_by(&whereabouts));
        within(staying.count() as u64 + 1, RUNS_HOLDING, || {
            format!(
                "{RUNS_HOLDING} earlier runs of this device may still hold units, which is the \
                 limit; have an administrator remove it with `--destroyed`, and join anew"
            )
        })?;
        // The new run takes its slot first.
        let run = self.runs.insert(Run {
            device: call.by,
            whereabouts,
            superseded: false,
            sequence: 0,
            holding: 0,
            leaves: Vec::new(),
            vacant: Vec::new(),
        });
        self.stop_runs(call.by, |old| old.is_proven_dead_by(&whereabouts));
        let id = self.runs.serial(run);
        let device = &mut self.devices[call.by];
        device.runs.push(run);
        device.latest_run = Some(id);
        self.devices[call.by].address = Some(address.into());
        Ok(Done::Started(id))
    }

    pub fn end_run(&mut self, call: &Call, id: RunId) -> Done {
        if let Some(run) = self.run_of(self.devices[call.by].key, id) {
            if !self.runs[run].superseded {
                self.devices[call.by].address = None;
            }
            self.supersede(run);
            self.forfeit(run);
        }
        Done::Ok
    }

    /// Supersedes every run of `device`, and forfeits what the dead ones hold. Returns that sum.
    pub fn stop_runs(&mut self, device: DeviceRef, is_dead: impl Fn(&Run) -> bool) -> u64 {
        let runs = self.devices[device].runs.clone();
        for &run in &runs {
            if !self.runs[run].superseded {
                self.supersede(run);
            }
        }
        let mut forfeited = 0;
        for run in runs {
            if is_dead(&self.runs[run]) {
                forfeited += self.runs[run].holding;
                self.forfeit(run);
            } else {
                self.forget_run_if_done(run);
            }
        }
        forfeited
    }

    /// Asks `device` to give back what it holds of a share that it no longer serves.
    pub fn withdraw(&mut self, device: DeviceRef, share: ShareId) {
        for run in self.devices[device].runs.clone() {
            self.for_each_line(run, |ledger, at| {
                if ledger.caps[at.leaf].share == share && !ledger.caps[at.leaf].revoked {
                    ledger.change_key(at);
                    ledger.turn_away(at);
                }
            });
        }
    }

    /// A superseded run with no line left is as good as ended: both are only ever told to stop.
    pub fn forget_run_if_done(&mut self, slot: Slot) {
        let run = &self.runs[slot];
        if run.superseded && run.open_lines() == 0 {
            let device = self.runs.remove(slot).device;
            self.devices[device].runs.retain(|other| *other != slot);
        }
    }

    fn supersede(&mut self, run: Slot) {
        self.runs[run].superseded = true;
        self.for_each_line(run, |ledger, at| {
            ledger.change_key(at);
            if ledger.line(at).parked.is_some() {
                ledger.turn_away(at);
            }
        });
    }

    /// Ends a superseded run that can serve no more.
    fn forfeit(&mut self, run: Slot) {
        self.for_each_line(run, |ledger, at| {
            if ledger.line(at).moved.seated {
                ledger.bury_seat(at);
            }
            let forfeited = ledger.line(at).held();
            let mut awaited = ledger.settle(at, Settlement { forfeited, ..Default::default() });
            ledger.close_if_settled(at);
            awaited |= ledger.end_ring_if_empty(at.leaf);
            if awaited {
                ledger.wake(at.leaf);
            }
        });
        self.forget_run_if_done(run);
    }

    /// The line's run is no longer trusted, so nor is a key that it knows.
    fn change_key(&mut self, at: LineRef) {
        if self.line(at).moved.seated {
            self.dissolve_ring(at.leaf);
        }
    }

    fn for_each_line(&mut self, run: Slot, mut visit: impl FnMut(&mut Self, LineRef)) {
        for entry in 0..self.runs[run].leaves.len() as u32 {
            if let Some(leaf) = self.runs[run].leaves[entry as usize] {
                let at = self.find_line(leaf, |line| line.run == run && line.entry == entry);
                visit(self, at.expect("a run lists only open lines"));
            }
        }
    }
}
