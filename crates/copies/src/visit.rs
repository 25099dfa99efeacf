//! What comes before and after one download into a user's folder.

use std::collections::HashSet;
use std::sync::Arc;

use countdown_content::Modified;
use countdown_model::{Refusal, SharePath};
use rustix::fs::fstatvfs;

use super::destination::Destination;
use super::disk::blocking;
use super::guard::Guard;
use super::shortfall::{Scopes, Shortfall};
use super::tidy::Tidy;
use crate::Inventory;

pub(super) struct Visit {
    pub to: Destination,
    pub guard: Arc<Guard>,
    pub scopes: Scopes,
    tidy: Option<Tidy>,
    /// The times of the folders that are written.
    dates: Vec<(SharePath, Modified)>,
    clashes: Vec<Vec<SharePath>>,
    dead_links: Vec<(SharePath, String)>,
}

impl Visit {
    pub fn new(mut to: Destination, guard: Guard, scopes: Scopes) -> Self {
        let guard = to.guard.insert(Arc::new(guard)).clone();
        let (tidy, dates, clashes, dead_links) = Default::default();
        Self { to, guard, scopes, tidy, dates, clashes, dead_links }
    }

    /// Makes room, and takes out of `inventory` what cannot be written. `names` are all that the
    /// version has in the folders that are written to.
    pub async fn begin(
        mut self,
        inventory: &mut Inventory,
        names: Vec<SharePath>,
        mut tidy: Tidy,
    ) -> Result<Self, Refusal> {
        let mut rest = std::mem::take(inventory);
        let begun = blocking(move || {
            let to = &self.to;
            to.respell(&rest)?;
            // Another download may yet resume from its working files, so they go only for room.
            let room =
                fstatvfs(&to.top).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
            if room < rest.bytes() {
                tidy.within = Some(self.scopes.clone());
            }
            let wanted = rest.files.iter().map(|(path, entry)| to.partial_name(path, *entry));
            tidy.run(to, &self.guard, &wanted.collect());
            self.tidy = Some(tidy);
            self.clashes = to.clashes(names.iter());
            self.dead_links = to.withhold_dead_links(&mut rest, &self.scopes);
            let barred = self.clashes.iter().flatten().cloned().collect();
            to.skip_taken_names(&self.guard, &mut rest, barred)?;
            self.dates = rest.dates.clone();
            self.guard.note_disks(&to.shown);
            self.guard.save().map(|()| (self, rest))
        });
        (self, *inventory) = begun.await?;
        Ok(self)
    }

    /// Whether some name could not be written.
    pub fn is_held_up(&self) -> bool {
        !self.clashes.is_empty() || !self.guard.in_the_way.lock().is_empty()
    }

    /// Deletes the working files that were not needed after all, and dates the folders again.
    pub fn tidy_up(&self) -> Result<(), Refusal> {
        self.tidy.iter().for_each(|tidy| tidy.run(&self.to, &self.guard, &HashSet::new()));
        self.dates.iter().try_for_each(|(path, time)| self.to.date_folder(path, *time))
    }

    /// Records that what was displaced is gone, and adds to `shortfall` what was not written.
    pub async fn end(self, shortfall: Shortfall) -> Result<Shortfall, Refusal> {
        blocking(move || {
            self.guard.settle()?;
            self.guard.note_disks(&self.to.shown);
            self.guard.save()?;
            let in_the_way = std::mem::take(&mut *self.guard.in_the_way.lock());
            let (in_the_way, clashes) = (in_the_way.into_iter().collect(), self.clashes);
            let still_open = std::mem::take(&mut *self.guard.still_open.lock());
            Ok(Shortfall {
                in_the_way,
                still_open,
                clashes,
                dead_links: self.dead_links,
                ..shortfall
            })
        })
        .await
    }
}
