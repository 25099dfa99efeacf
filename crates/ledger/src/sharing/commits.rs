//! Publishes a version with what made it. Writers' deliveries are published only while their capabilities live.

use std::collections::BTreeSet;

use countdown_catalogue::authors::Authored;
use countdown_model::command::Done;
use countdown_model::delivery::require_short_message;
use countdown_model::history::{Cause, Touched};
use countdown_model::writing::{Commit, DELIVERIES_PER_VERSION, Delivery, DeliveryName, Fate};
use countdown_model::{Hash, Name, Refusal, ShareId, SharePath};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

/// A receiver opens at most so many versions to find who changed a path. Their names fit a frame.
const SUSPECTS: usize = 100;

impl Ledger {
    /// A revocation and a commit have their order in the log, so nothing is published after its writer's end.
    pub(crate) fn commit(&mut self, call: &mut Call, commit: &Commit) -> Result<Done, Refusal> {
        let Commit { share: name, basis, version, excludes, replaced, deliveries, .. } = commit;
        if !commit.touched.is_within_limits() {
            return Err(Refusal::over_limit("paths in a version's filter", Touched::MOST_PATHS));
        }
        let authors = self.authors_of_deliveries(call.by, name, deliveries)?;
        let names = self.unused_names(deliveries)?;
        let before = self.shares.named(name).map_or(0, |share| self.newest_number(share));
        let made = (*version, commit.has_only_part);
        let done = self.publish_changes(call, name, basis, made, excludes, replaced)?;
        let share = self.shares.named(name)?;
        let number = self.newest_number(share);
        if let Some(it) =
            self.changes.versions.get_mut(&(share, number)).filter(|_| number > before)
        {
            it.touched = commit.touched.clone();
            it.cause = commit.reverts_to.map_or(Cause::Shared, Cause::RevertedTo);
            if !authors.is_empty() {
                it.cause = Cause::Delivered;
                self.authors.add(share, number, authors);
            }
        }
        for (writer, name, fate) in names {
            self.delivery_names.add(writer, name, fate);
        }
        Ok(done)
    }

    fn authors_of_deliveries(
        &self,
        by: DeviceRef,
        name: &Name,
        deliveries: &[Delivery],
    ) -> Result<Vec<Authored>, Refusal> {
        if deliveries.is_empty() {
            return Ok(Vec::new());
        }
        if deliveries.len() > DELIVERIES_PER_VERSION {
            return Err(Refusal::over_limit("deliveries in a version", DELIVERIES_PER_VERSION));
        }
        let share = self.owned_share(by, name, "publish a version of it")?;
        if !self.receivers.0.contains_key(&(share, by)) {
            return Err(Refusal::NotHere);
        }
        deliveries.iter().map(|it| self.with_author(share, it)).collect()
    }

    /// A delivery goes on after its writer has died, so the answer also bars one that is still on its way.
    pub(crate) fn settle_delivery(&mut self, by: DeviceRef, name: DeliveryName) -> Done {
        Done::Settled(self.delivery_names.settle(by, name))
    }

    /// The names of those `deliveries` that have one, each with its writer and its fate to come.
    fn unused_names(
        &self,
        deliveries: &[Delivery],
    ) -> Result<Vec<(DeviceRef, DeliveryName, Fate)>, Refusal> {
        let mut names = Vec::new();
        for &Delivery { cap, name, has_repeats, .. } in deliveries {
            let Some(name) = name else { continue };
            let writer = self.caps[self.caps.slot(cap)?].holder;
            if self.delivery_names.fate(writer, name).is_some() {
                let why = "this delivery is already published, or its writer has given it up";
                return Err(Refusal::BadInput(why.into()));
            }
            names.push((writer, name, Fate::Published { has_repeats }));
        }
        Ok(names)
    }

    pub(crate) fn authors_of(
        &self,
        by: DeviceRef,
        name: &Name,
        number: u64,
    ) -> Result<Vec<Authored>, Refusal> {
        let share = self.owned_share(by, name, "see who delivered its versions")?;
        Ok(self.authors.of(share, number).into())
    }

    /// A delivery changes only what lies within its common folder. An owner's version may change anything.
    pub(crate) fn suspects(
        &self,
        by: DeviceRef,
        name: &Name,
        path: &SharePath,
    ) -> Result<Vec<(Hash, Vec<Name>)>, Refusal> {
        let share = self.owned_share(by, name, "see who delivered its versions")?;
        let history = self.following.histories.get(&share).into_iter().flatten();
        let makers = |number: u64| match self.authors.of(share, number) {
            [] if self.authors.may_have_forgotten(share, number) => None,
            [] => Some(vec![self.publication(share, number)?.by]),
            all => {
                let near = all.iter().filter(|it| path.is_within(&it.1.within));
                Some(BTreeSet::from_iter(near.map(|it| it.0.clone())).into_iter().collect())
            }
        };
        let earlier = history.rev().skip(1).map(|it| it.version);
        let all = earlier.map_while(|it| Some((it.root, makers(it.number + 1)?)));
        Ok(all.filter(|it| !it.1.is_empty()).take(SUSPECTS).collect())
    }

    fn with_author(&self, share: ShareId, delivery: &Delivery) -> Result<Authored, Refusal> {
        require_short_message(&delivery.message)?;
        let writes_here = |slot| self.caps[slot].share == share && self.caps[slot].writes();
        let holder = self.caps[self.live(delivery.cap, writes_here)?].holder;
        Ok((self.devices[holder].name.clone(), delivery.clone()))
    }
}
