//! Learns from cached listings what an earlier release has put in a folder.

use std::cell::LazyCell;
use std::sync::Arc;

use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use super::KeptCopy;
use crate::Remote;
use crate::disk::blocking;
use crate::known::Known;
use crate::marks::{Claim, Identity, Mark};
use crate::record::{Place, Record};
use crate::sending;

impl KeptCopy {
    /// Call it before the next download's version is chosen. That download then leaves alone whatever is
    /// delivered from the folder from now on. Gives whether the folder has submitted before, so that the version
    /// must be the group's very newest.
    pub async fn before_choosing(&mut self, capability: &impl Remote) -> Result<bool, Refusal> {
        if !self.destination.exists() {
            return Ok(false);
        }
        sending::settle_in(&self.destination, capability).await?;
        let record = self.take_up_record(capability).await?;
        let look = move || {
            let mut record = record.lock();
            Ok((record.refresh(), record.sending().is_some_and(|it| it.exists())))
        };
        let (clock, has_submitted) = blocking(look).await?;
        self.chosen_at = Some(clock);
        Ok(has_submitted)
    }

    /// The destination must exist.
    async fn take_up_record(
        &mut self,
        version: &impl Remote,
    ) -> Result<Arc<Mutex<Record>>, Refusal> {
        let record = self.record(version).await?;
        if self.record.replace(record.clone()).is_some_and(|last| !Arc::ptr_eq(&last, &record)) {
            // Another folder has taken the path.
            (self.known, self.chosen_at) = (Known::new(self.known.scope.clone()), None);
        }
        Ok(record)
    }

    /// If the folder has no record yet, notes which of its files match a listing that this device
    /// has cached, in case they are [adopted](Self::adopting). Listing a newer version overwrites
    /// those, so call this before anything else lists. [`Self::update`] calls it too.
    pub async fn recognise(&mut self, version: &impl Remote) -> Result<(), Refusal> {
        let top = Place::of(&SharePath::root(), false);
        if !self.destination.exists() {
            return Ok(());
        }
        sending::settle_in(&self.destination, version).await?;
        let record = self.take_up_record(version).await?;
        self.recall_modes_into(&record, version).await?;
        if record.lock().has(top, Mark::SEARCHED) {
            return Ok(());
        }
        let share = self.share(version).await?;
        let mut marks = version.earlier_marks(&self.destination, &self.known.scope, share).await?;
        blocking(move || {
            let mut record = record.lock();
            let others = LazyCell::new(|| record.of_other_shares());
            let is_another_shares = |(path, mark): &(SharePath, Mark)| {
                *mark == mark.unlabelled()
                    && others.claim(Place::of(path, false), *mark, Identity::default())
                        >= Claim::Found
            };
            marks.retain(|it| !is_another_shares(it));
            marks.iter().for_each(|(path, mark)| record.add(Place::of(path, false), *mark));
            record.add(top, Mark::SEARCHED);
            // Whatever needs the record tries again.
            record.save().ok();
            Ok(())
        })
        .await
    }

    /// The part of [`Self::recognise`] that a [download](Self::download) needs too. For most folders it
    /// asks the group nothing.
    pub async fn recall_modes(&self, version: &impl Remote) -> Result<(), Refusal> {
        sending::settle_in(&self.destination, version).await?;
        let places = version.cache_dir().zip(self.destination.canonicalize().ok());
        if places.is_some_and(|(cache_dir, top)| Record::any_lacks_modes(cache_dir, &top)) {
            self.recall_modes_into(&self.record(version).await?, version).await?;
        }
        Ok(())
    }

    async fn recall_modes_into(
        &self,
        record: &Arc<Mutex<Record>>,
        version: &impl Remote,
    ) -> Result<(), Refusal> {
        if !record.lock().lacks_modes() {
            return Ok(());
        }
        let modes = version.earlier_modes(&self.destination, &self.known.scope).await?;
        let record = record.clone();
        blocking(move || {
            let mut record = record.lock();
            record.recall_modes(modes);
            // Whatever needs the record tries again.
            record.save().ok();
            Ok(())
        })
        .await
    }
}
