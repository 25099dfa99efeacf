//! Dispensers, and who may have their units. See [`countdown_model::dispense`].
//!
//! Each start of a dispenser is a run, whose lines hold what it has and what it has lent. Unlike a
//! peer's, its death does not show that those units can no longer be spent. So a line of a retired
//! dispenser is forfeited only once no guest is left that may have borrowed from it.

use std::collections::BTreeSet;

use countdown_model::command::{Done, RunLocation};
use countdown_model::dispense::{GuestList, Homes};
use countdown_model::group::Endpoint;
use countdown_model::limits::{DISPENSERS, GUEST_SHARES, GUESTS};
use countdown_model::{Hash, Name, Refusal, RunId, ShareId};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::command::Call;
use crate::devices::DeviceRef;
use crate::steps::Effects;
use crate::table::Slot;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Dispensers {
    /// The invitations whose devices may dispense.
    invitations: imbl::OrdSet<Hash>,
    /// Of the list of those that serve.
    version: u64,
    #[serde(deserialize_with = "crate::snapshot::map")]
    runs: imbl::OrdMap<Slot, Incarnation>,
}

/// One run of a dispenser.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Incarnation {
    /// The first version that lacks it.
    retired_in: Option<u64>,
    #[serde(deserialize_with = "crate::snapshot::map")]
    guests: imbl::OrdMap<Slot, Enrolment>,
}

/// What a guest may have borrowed.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Enrolment {
    shares: BTreeSet<ShareId>,
    /// What it still owed when it was released.
    leaves: Vec<Slot>,
}

/// What the log holds about dispensers, besides commands and ordinary refills.
#[derive(Debug, Serialize, Deserialize)]
pub enum Change {
    /// For the shares that the guest serves, in addition to any earlier ones.
    Enrol {
        guest: Slot,
    },
    /// The guest can spend no unit of this dispenser's, except those of `leaves`.
    Release {
        guest: Slot,
        leaves: Vec<Slot>,
    },
    Retire,
}

/// Changes.
impl Ledger {
    pub(crate) fn invite_dispenser(
        &mut self,
        call: &Call,
        name: &Name,
        secret_hash: Hash,
    ) -> Result<Done, Refusal> {
        let done = self.invite(call, name, secret_hash, false)?;
        self.added.dispensers.invitations.insert(secret_hash);
        Ok(done)
    }

    pub(crate) fn start_dispenser(
        &mut self,
        call: &mut Call,
        previous: Option<RunId>,
        location: RunLocation,
        address: &str,
    ) -> Result<Done, Refusal> {
        if !self.may_dispense(call.by) {
            let fault = "this device is not a dispenser; join with an invitation from \
                         `countdown invite NAME --dispenser`";
            return Err(Refusal::Denied(fault.into()));
        }
        let others = self.serving_dispensers().filter(|run| self.runs[*run].device != call.by);
        if others.count() >= DISPENSERS {
            return Err(Refusal::over_limit("dispensers in a group", DISPENSERS));
        }
        let started = self.start_run(call, previous, location, address)?;
        let run = *self.devices[call.by].runs.last().expect("it has just started one");
        self.added.dispensers.runs.insert(run, Incarnation::default());
        self.added.dispensers.version += 1;
        call.effects.homes_changed = true;
        Ok(started)
    }

    pub(crate) fn change_dispenser(&mut self, run: Slot, change: &Change, effects: &mut Effects) {
        let Some(incarnation) = self.added.dispensers.runs.get(&run) else { return };
        let is_serving = incarnation.retired_in.is_none();
        match *change {
            Change::Enrol { guest } if is_serving && self.runs.get(guest).is_some() => {
                let known = incarnation.guests.get(&guest);
                let has_room = known.is_some() || incarnation.guests.len() < GUESTS;
                let mut enrolment = known.cloned().unwrap_or_default();
                let room = GUEST_SHARES - enrolment.shares.len();
                let served = self.shares.served_by(self.runs[guest].device, 0);
                let new = served.filter(|share| !enrolment.shares.contains(share)).take(room);
                let new: Vec<_> = new.filter(|share| self.may_serve(guest, *share)).collect();
                if has_room && !new.is_empty() && !self.is_dispenser(guest) {
                    enrolment.shares.extend(new);
                    self.added.dispensers.runs[&run].guests.insert(guest, enrolment);
                }
            }
            Change::Release { guest, ref leaves } if incarnation.guests.contains_key(&guest) => {
                self.release_guest(run, guest, leaves.clone(), effects);
                self.forget_run_if_done(guest);
            }
            Change::Retire if is_serving => {
                self.set_address(self.runs[run].device, None);
                self.supersede(run, effects);
                self.close_unborrowed(run, effects);
            }
            _ => {}
        }
    }

    /// A run has been superseded.
    pub(crate) fn retire_if_dispenser(&mut self, run: Slot, effects: &mut Effects) {
        let Dispensers { version, runs, .. } = &mut self.added.dispensers;
        if let Some(incarnation) = runs.get_mut(&run).filter(|it| it.retired_in.is_none()) {
            *version += 1;
            incarnation.retired_in = Some(*version);
            effects.homes_changed = true;
        }
    }

    /// Ends the enrolments of a run that is dead.
    pub(crate) fn release_everywhere(&mut self, guest: Slot, effects: &mut Effects) {
        for host in self.hosts_of(guest).collect::<Vec<_>>() {
            effects.guests_changed.push(self.runs.serial(host));
            self.release_guest(host, guest, Vec::new(), effects);
        }
    }

    /// Forfeits those lines of a retired dispenser that no guest may have borrowed from. It cannot
    /// spend a unit itself, so it need not be dead.
    pub(crate) fn close_unborrowed(&mut self, run: Slot, effects: &mut Effects) {
        let retired = self.added.dispensers.runs.get(&run).filter(|it| it.retired_in.is_some());
        let Some(Incarnation { guests, .. }) = retired else { return };
        let mut lines = self.lines_of(run);
        lines.retain(|line| {
            let share = self.caps[line.leaf].share;
            !guests.values().any(|it| it.shares.contains(&share) || it.leaves.contains(&line.leaf))
        });
        self.forfeit_lines(lines, effects);
        self.forget_run_if_done(run);
    }

    /// A run is forgotten. A dispenser that has no line has lent nothing, so its guests are free.
    pub(crate) fn forget_if_dispenser(&mut self, run: Slot) {
        let guests = self.added.dispensers.runs.remove(&run).map(|it| it.guests);
        guests.iter().flat_map(|it| it.keys()).for_each(|guest| self.forget_run_if_done(*guest));
    }

    fn release_guest(&mut self, run: Slot, guest: Slot, leaves: Vec<Slot>, effects: &mut Effects) {
        let guests = &mut self.added.dispensers.runs[&run].guests;
        if leaves.is_empty() {
            guests.remove(&guest);
        } else {
            guests.insert(guest, Enrolment { shares: BTreeSet::new(), leaves });
        }
        self.close_unborrowed(run, effects);
    }
}

/// Questions.
impl Ledger {
    pub(crate) fn may_dispense(&self, device: DeviceRef) -> bool {
        let invitation = self.devices[device].invitation;
        invitation.is_some_and(|hash| self.added.dispensers.invitations.contains(&hash))
    }

    pub(crate) fn is_dispenser(&self, run: Slot) -> bool {
        self.added.dispensers.runs.contains_key(&run)
    }

    pub(crate) fn serving_dispensers(&self) -> impl Iterator<Item = Slot> {
        let serving = self.added.dispensers.runs.iter().filter(|(_, it)| it.retired_in.is_none());
        serving.map(|(run, _)| *run)
    }

    /// The dispensers where `guest` is enrolled.
    pub(crate) fn hosts_of(&self, guest: Slot) -> impl Iterator<Item = Slot> {
        let runs = self.added.dispensers.runs.iter();
        runs.filter(move |(_, it)| it.guests.contains_key(&guest)).map(|(run, _)| *run)
    }

    /// The dispensers that were retired by `version`, and still wait for `guest`.
    pub(crate) fn retired_hosts_of(&self, guest: Slot, version: u64) -> Vec<Slot> {
        let retired = self.added.dispensers.runs.iter().filter(|(_, it)| {
            it.retired_in.is_some_and(|at| at <= version) && it.guests.contains_key(&guest)
        });
        retired.map(|(run, _)| *run).collect()
    }

    /// The guests of all dispensers, or of the retired ones.
    pub(crate) fn guests(&self, of_retired: bool) -> BTreeSet<Slot> {
        let runs = self.added.dispensers.runs.values();
        let chosen = runs.filter(|it| !of_retired || it.retired_in.is_some());
        chosen.flat_map(|it| it.guests.keys().copied()).collect()
    }

    pub(crate) fn homes_version(&self) -> u64 {
        self.added.dispensers.version
    }

    /// The dispensers that are serving.
    pub fn homes(&self) -> Homes {
        let home = |run| {
            let device = &self.devices[self.runs[run].device];
            let at = Endpoint { device: device.key, address: device.address.clone()? };
            Some((self.runs.serial(run), at))
        };
        let serving = self.serving_dispensers().filter_map(home).collect();
        Homes { version: self.homes_version(), serving }
    }

    pub(crate) fn guest_list(&self, run: Slot) -> GuestList {
        let listed = |(&guest, enrolment): (&Slot, &Enrolment)| {
            let shares = enrolment.shares.iter().filter(|share| self.may_serve(guest, **share));
            let key = self.devices[self.runs[guest].device].key;
            ((self.runs.serial(guest), key), shares.copied().collect())
        };
        let guests = self.added.dispensers.runs[&run].guests.iter().map(listed).collect();
        GuestList { as_of: self.runs[run].sequence, guests }
    }

    pub(crate) fn dispensers_add_up(&self) -> bool {
        self.added.dispensers.runs.iter().all(|(run, Incarnation { retired_in, guests })| {
            let is_sound = |(guest, it): (&Slot, &Enrolment)| {
                self.runs.get(*guest).is_some() && it.shares.len() <= GUEST_SHARES
            };
            self.runs.get(*run).is_some_and(|run| run.superseded == retired_in.is_some())
                && guests.iter().all(is_sound)
        })
    }
}
