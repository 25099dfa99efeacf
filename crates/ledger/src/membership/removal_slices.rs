//! Removals that have more roles to judge than one entry has time for.
//!
//! The group carries them on by itself, a slice in each [`Step::Slice`](crate::Step::Slice), so they end
//! even if their sender dies. The command is answered after the last slice, with one receipt for all.

use countdown_model::Refusal;
use countdown_model::command::{Done, Receipt, RequestId};
use countdown_tables::DeviceRef;

use crate::call::{Call, Effects, unfinished};
use crate::capabilities::reach::Reach;
use crate::state::Ledger;
use crate::state::slices::OpenRemoval;

/// Every refill is checked against every fence, so a removal pauses while it has this many sweeps.
const SWEEPS_PER_REMOVAL: usize = 8;

impl Ledger {
    /// Leaves to later slices the roles that still rest on `leavers`. The command named the first of those.
    pub(crate) fn continue_removal(
        &mut self,
        call: &Call,
        leavers: &[DeviceRef],
        remover: Option<DeviceRef>,
        revoked: u64,
    ) {
        let (cause, subject) = (call.cause(), leavers[0]);
        let leavers = Vec::from_iter(leavers.iter().copied().filter(|it| self.has_reviews(*it)));
        if !leavers.is_empty() && !self.replays_format7() {
            self.removals.push_back(OpenRemoval {
                cause,
                subject,
                remover,
                leavers,
                revoked,
                owed: None,
            });
        }
    }

    /// For a command that has just left a removal open: keeps `done` back until that is over.
    pub(crate) fn answer_after_removal(
        &mut self,
        id: RequestId,
        done: Done,
    ) -> Result<Done, Refusal> {
        self.removals.back_mut().expect("a removal is open").owed = Some((id.nonce, done));
        Err(unfinished())
    }

    /// Does one slice of the removal whose turn it is.
    pub(crate) fn removal_slice(&mut self, effects: &mut Effects) {
        let Some(mut removal) = self.removals.pop_front() else { return };
        while removal.leavers.pop_if(|it| !self.has_reviews(*it)).is_some() {}
        let mut sweeps = self.sweeps.pending.iter().filter(|it| it.cause() == removal.cause);
        match removal.leavers.last() {
            None if sweeps.all(|it| it.counted) => return self.conclude_removal(removal),
            Some(&leaver) if sweeps.count() < SWEEPS_PER_REMOVAL => {
                let (call, mut reach) =
                    (&mut Call::resumed(removal.cause, effects), Reach::default());
                self.review_roles(call, leaver, self.present_remover(&removal), &mut reach);
                removal.revoked += self.end_reach_of(call, removal.subject, reach);
            }
            _ => {}
        }
        self.removals.push_back(removal);
    }

    /// The remover may have been removed since. The group must keep an administrator all the same.
    fn present_remover(
        &self,
        &OpenRemoval { remover, subject, .. }: &OpenRemoval,
    ) -> Option<DeviceRef> {
        let is_admin = |it: &DeviceRef| self.devices[*it].admin && !self.devices[*it].removed;
        remover.filter(is_admin).or_else(|| match self.backed_admin(None) {
            Some(_) => None,
            None => self.remaining_admin(subject, subject),
        })
    }

    fn conclude_removal(&mut self, OpenRemoval { cause, subject, revoked, owed, .. }: OpenRemoval) {
        let Some((nonce, mut done)) = owed else { return };
        if let Some(receipt) = done.receipt_mut() {
            *receipt = Receipt { revoked, ..self.outstanding_for(subject, |_| true) };
        }
        if let Done::Left(left) = &mut done {
            left.roles = self.appointees_page(subject, 0);
        }
        self.requests.replace(cause.by, nonce, Ok(done));
    }

    fn has_reviews(&self, leaver: DeviceRef) -> bool {
        self.role_chains.reviews_of(leaver).next().is_some()
    }
}
