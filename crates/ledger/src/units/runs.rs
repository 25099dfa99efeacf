//! Runs of serving peers: starting, superseding, ending and forfeiting.

use countdown_model::command::{Done, RunLocation};
use countdown_model::limits::RUNS_HOLDING;
use countdown_model::{DeviceId, Refusal, Release, RunId};
use countdown_tables::{DeviceRef, Found, Slot};

use crate::call::{Call, Effects};
use crate::rules::quotas::within;
use crate::state::Ledger;
use crate::state::credit::Enrolment;
use crate::state::runs::{Run, ServingRuns};

/// A DNS name of 253 bytes, a colon and a port.
pub const ADDRESS_BYTES: usize = 259;

impl Ledger {
    /// The run `id`, if it is `key`'s and has not ended.
    pub fn run_of(&self, key: DeviceId, id: RunId) -> Option<Slot> {
        let Found::At(run) = self.runs.find(id) else { return None };
        let is_own = self.devices[self.runs[run].device].key == key;
        (is_own && !self.stand_ins.contains(run)).then_some(run)
    }

    /// The runs whose checks may be answered.
    pub fn serving_runs(&self) -> &ServingRuns {
        &self.serving
    }

    /// Works that index out from the runs.
    pub(crate) fn find_serving_runs(&self) -> ServingRuns {
        let serving = self.runs.iter().filter(|(_, run)| !run.superseded);
        ServingRuns(
            serving
                .map(|(slot, run)| (self.runs.serial(slot), self.devices[run.device].key))
                .collect(),
        )
    }

    /// Where the run `id` listens, if it is `key`'s and is serving.
    pub fn address_of(&self, key: DeviceId, id: RunId) -> Option<&str> {
        let run = Some(&self.runs[self.run_of(key, id)?]).filter(|run| !run.superseded)?;
        self.devices[run.device].address.as_deref()
    }

    pub(crate) fn start_run(
        &mut self,
        call: &mut Call,
        previous: Option<RunId>,
        location: RunLocation,
        address: &str,
        release: Option<Release>,
    ) -> Result<Done, Refusal> {
        release.unwrap_or(Release::UNSTATED).meets(self.required_release)?;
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
        let staying = earlier
            .filter(|old| old.may_hold_units() && !old.location.is_proven_dead_by(&location));
        within(staying.count() as u64 + 1, RUNS_HOLDING, || {
            format!(
                "{RUNS_HOLDING} earlier runs of this device may still hold units, which is the \
                 limit; have an administrator remove it with `--destroyed`, and join anew"
            )
        })?;
        // The new run takes its slot first, so that no push for an old run can reach it.
        let run = self.runs.insert(Run {
            device: call.by,
            location,
            superseded: false,
            sequence: 0,
            holding: 0,
            leaves: Vec::new(),
            vacant: Vec::new(),
            enrolment: Enrolment::default(),
        });
        self.stop_runs(call.by, |old| old.location.is_proven_dead_by(&location), call.effects);
        let id = self.runs.serial(run);
        let device = &mut self.devices[call.by];
        device.runs.push(run);
        device.latest_run = Some(id);
        self.serving.0.insert(id, device.key);
        self.run_releases.extend(release.map(|release| (id, release)));
        self.set_address(call.by, Some(address.into()));
        Ok(Done::Started(id))
    }

    pub(crate) fn end_run(&mut self, call: &mut Call, id: RunId) -> Done {
        if let Some(run) = self.run_of(self.devices[call.by].key, id) {
            if !self.runs[run].superseded {
                self.set_address(call.by, None);
            }
            self.supersede(run, call.effects);
            self.forfeit(run, call.effects);
        }
        Done::Ok
    }

    /// Supersedes every run of `device`, and forfeits what the dead ones hold. Returns that sum.
    pub(crate) fn stop_runs(
        &mut self,
        device: DeviceRef,
        is_dead: impl Fn(&Run) -> bool,
        effects: &mut Effects,
    ) -> u64 {
        let runs = self.devices[device].runs.clone();
        runs.iter().for_each(|run| self.supersede(*run, effects));
        let mut forfeited = 0;
        for stand_in in self.drop_dead_runs(device, &is_dead) {
            forfeited += self.runs[stand_in].holding;
            self.forfeit(stand_in, effects);
        }
        for run in runs {
            if is_dead(&self.runs[run]) {
                forfeited += self.runs[run].holding;
                self.forfeit(run, effects);
            } else {
                self.forget_run_if_done(run);
            }
        }
        forfeited
    }

    /// A superseded run with no line left is as good as ended: both are only ever told to stop.
    pub(crate) fn forget_run_if_done(&mut self, slot: Slot) {
        let run = &self.runs[slot];
        if run.superseded && !run.may_hold_units() {
            let device = self.runs.remove(slot).device;
            self.devices[device].runs.retain(|other| *other != slot);
        }
    }

    fn supersede(&mut self, run: Slot, effects: &mut Effects) {
        if !std::mem::replace(&mut self.runs[run].superseded, true) {
            self.serving.0.remove(&self.runs.serial(run));
            self.run_releases.remove(&self.runs.serial(run));
            effects.superseded.push(self.runs.serial(run));
        }
        if !self.owes_claims(run) {
            self.unenrol(run, false, effects);
        }
    }

    /// Ends a superseded run that can serve no more.
    fn forfeit(&mut self, run: Slot, effects: &mut Effects) {
        for line in self.lines_of(run) {
            let at = self.find_line(line).expect("a run lists only open lines");
            let settlement = self.caps.forfeit(at);
            self.on_settled(at, settlement, effects);
            effects.freed.push(line.leaf);
        }
        self.unenrol(run, true, effects);
        self.forget_run_if_done(run);
    }
}
