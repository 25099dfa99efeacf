//! Tells the files that a disk has taken away, or hides, from files that the user has deleted.
//!
//! The record marks each mount point inside the copy. A mark follows the mount table only while none of the copy's
//! files below it is missing.

use std::collections::{BTreeSet, HashSet};
use std::iter::successors;
use std::path::Path;

use countdown_content::Places;
use countdown_host::mounts;
use countdown_model::SharePath;

use super::fetched::Fetched;
use super::marks::{Key, Mark};
use super::record::{Place, Record};

impl Fetched {
    /// The mount points that have come or gone, and below which the copy lacks something that it has had.
    pub fn disks_in_doubt(&self) -> BTreeSet<SharePath> {
        let record = self.record.lock();
        record.lacking_below(&record.changed_disks(self.places.top()), &self.places)
    }
}

impl Record {
    /// Brings the marks of the disks in the `copy`, whose top is canonical, up to date, but for those that are in doubt.
    pub fn note_disks(&mut self, copy: &Places) {
        let mut changed = self.changed_disks(copy.top());
        for place in self.lacking_below(&changed, copy) {
            changed.remove(&Mark::disk(place.as_str()).0);
        }
        for mark in changed.into_iter().map(Mark) {
            let change = if self.has(Place::of_disks(), mark) { Self::remove } else { Self::add };
            change(self, Place::of_disks(), mark);
        }
    }

    /// The marks of the disks that are mounted or marked, and not both.
    fn changed_disks(&self, top: &Path) -> HashSet<Key> {
        let places = mounts::within(top).into_iter();
        let places = places.filter_map(|it| it.place.to_str()?.parse::<SharePath>().ok());
        // Another disk at the top has another record.
        let mounted = places.filter(|it| !it.is_root()).map(|it| Mark::disk(it.as_str()).0);
        let marked = self.marks_at(Place::of_disks()).map(|it| it.1.0);
        &mounted.collect::<HashSet<_>>() ^ &marked.collect()
    }

    /// The places of those `disks` below which something is missing.
    fn lacking_below(&self, disks: &HashSet<Key>, copy: &Places) -> BTreeSet<SharePath> {
        let index = self.index().filter(|_| !disks.is_empty());
        let mut places = BTreeSet::new();
        for (path, _) in index.iter().flat_map(|it| it.read()).filter(|it| it.1.is_settled()) {
            let above = successors(path.parent(), SharePath::parent);
            let below =
                Vec::from_iter(above.filter(|it| disks.contains(&Mark::disk(it.as_str()).0)));
            if below.iter().any(|it| !places.contains(it))
                && self.knows(Place::of(&path, true))
                && copy.status(&path).is_err()
            {
                places.extend(below);
            }
        }
        places
    }
}
