//! Adds and removes a share's owners.

use std::collections::BTreeSet;

use countdown_model::command::Done;
use countdown_model::limits::OWNERS;
use countdown_model::{Name, Refusal, Scope, ShareId};
use countdown_tables::{DeviceRef, Slot};

use crate::call::Call;
use crate::capabilities::reach::Reach;
use crate::sharing::owners::Kept;
use crate::state::Ledger;

impl Ledger {
    /// Safe to repeat.
    pub(crate) fn change_owners(
        &mut self,
        call: &mut Call,
        name: &Name,
        add: &[Name],
        remove: &[Name],
        keep_grants: bool,
    ) -> Result<Done, Refusal> {
        let share = if self.devices[call.by].admin {
            self.shares.named(name)?
        } else {
            self.owned_share(call.by, name, "change its owners")?
        };
        let added: BTreeSet<_> =
            add.iter().map(|name| self.devices.member(name)).collect::<Result<_, _>>()?;
        let removed: BTreeSet<_> =
            remove.iter().map(|name| self.devices.named(name)).collect::<Result<_, _>>()?;
        if let Some(&both) = added.intersection(&removed).next() {
            let both = &self.devices[both].name;
            return Err(Refusal::BadInput(format!(
                "`{both}` is both added and removed; choose one"
            )));
        }
        let staying = self.shares[share].owners.iter().filter(|owner| !removed.contains(owner));
        let owners = staying.chain(&added).collect::<BTreeSet<_>>().len();
        if owners == 0 {
            return Err(Refusal::BadInput(format!("`{name}` would have no owner; add another")));
        }
        if owners > OWNERS {
            return Err(Refusal::over_limit("owners of a share", OWNERS));
        }
        added.iter().for_each(|device| self.add_owner(call, share, *device));
        // While it was no owner, a publisher may have been dismissed, or left out of a restore.
        let publisher = self.shares[share].publisher;
        if added.contains(&publisher)
            && !self.answers_for(share, publisher)
            && !self.replays_format5()
        {
            self.set_appointment(share, publisher, Some(Scope::everything()));
            self.on_reappointed(publisher, share, call.effects);
        }
        if !self.replays_format5() && !removed.is_empty() {
            let mut lapsed = Reach::default();
            for &device in &removed {
                // A publisher may have the only copy, and fetches nothing. The next publication dismisses it.
                if self.shares[share].is_owner(device) && self.shares[share].publisher != device {
                    self.end_appointments(call, share, device);
                }
                let kept = if keep_grants { Kept::All } else { Kept::Pinned };
                self.end_ownership(call, share, device, kept, &mut lapsed);
            }
            // An owner that leaves by itself hands its mirrors over.
            for &device in &removed {
                if !keep_grants && device != call.by {
                    self.end_mirrors_given_by(call, share, device, &mut lapsed);
                }
            }
            self.pass_on_charges(share, Some(call.by));
            // So that a repeat tells what is still out.
            let debtors = removed.iter().flat_map(|device| self.debtors_of(*device));
            lapsed.lowered.extend(debtors.filter(|slot| self.caps[*slot].share == share));
            let former_mirrors = |ledger: &Self| ledger.busy_leaves_of_former_mirrors(share);
            return Ok(Done::Revoked(self.end_reach(call, lapsed, former_mirrors)));
        }
        for device in removed {
            if self.shares[share].is_owner(device) && !self.replays_format4() {
                self.end_new_versions(call, share, device);
            }
            self.set_owner(call, share, device, false);
        }
        Ok(Done::Ok)
    }

    /// So that a repeat tells what is still out.
    fn busy_leaves_of_former_mirrors(&self, share: ShareId) -> Vec<Slot> {
        self.busy_leaves(self.shares.grants_of(share, 0), |slot| {
            let cap = &self.caps[slot];
            cap.share == share
                && cap.for_mirror
                && self.caps.is_revoked(slot)
                && !self.answers_for(share, cap.holder)
        })
    }

    /// The rule of format 5. Ends both ways in which `device` gets a share's later versions without asking an owner.
    fn end_new_versions(&mut self, call: &mut Call, share: ShareId, device: DeviceRef) {
        // A publisher may have the only copy, and fetches nothing. The next publication dismisses it.
        if self.shares[share].publisher != device {
            self.dismiss_peer(call, share, device);
        }
        let follows = |slot: &Slot| self.caps[*slot].share == share && self.caps[*slot].follows();
        self.revoke_all(call, self.caps.held_by(device, 0).filter(follows).collect());
    }
}
