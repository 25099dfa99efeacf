//! Finds the owner's unshared work among the files that deliveries would replace or delete.

use countdown_content::store::{Run, Status, StoredVersion};
use countdown_model::delivery::Spelled;
use countdown_model::{Hash, SharePath};

use super::Comparison;
use crate::base::{Recorded, State};

impl Comparison<'_> {
    /// Those of the folder's `files` whose bytes neither its record nor the newest version has at their paths.
    /// One that cannot be read is among them.
    pub fn unshared_among(
        &self,
        run: &Run,
        files: &[(Spelled, Option<Hash>)],
        newest: Option<&StoredVersion>,
    ) -> Vec<SharePath> {
        let last = self.head.last.filter(|_| !files.is_empty()).and_then(|it| run.version(it));
        let is_published = |(spelled, known): &(Spelled, Option<Hash>)| {
            let (path, sides) = (spelled.path(), self.paths.get(spelled.path())?);
            let published = [sides.recorded.had, sides.base(), sides.newest];
            // A disk may set the executable bit as it likes.
            let is_one = |hash| {
                [false, true].iter().any(|it| published.contains(&Some(State::of_file(hash, *it))))
            };
            let file = run.tree.entry(spelled.text()).ok()?;
            let status = Status::uncached(&file).ok()?;
            // Rot leaves the stamp, so a retake still mends a rotten file.
            let mut copies = last.iter().chain(newest).filter_map(|it| it.copy_of(path).ok()?);
            let hash =
                || Some(Hash(blake3::Hasher::new().update_reader(&file).ok()?.finalize().into()));
            Some(
                copies.any(|it| status.is_stamped(it.spot.stamp) && is_one(it.entry.hash))
                    || is_one(known.or_else(hash)?),
            )
        };
        files
            .iter()
            .filter(|it| is_published(it) != Some(true))
            .map(|it| it.0.path().clone())
            .collect()
    }

    /// Makes the newest version the base at these paths, where a delivery replaces what the folder has. Returns
    /// those at which that is neither its base nor the newest version's.
    pub fn catch_up_at(&mut self, paths: &[(SharePath, Option<State>)]) -> Vec<SharePath> {
        let mut unshared = Vec::new();
        for (path, had) in paths {
            let sides = self.paths.entry(path.clone()).or_default();
            if ![sides.base(), sides.newest].contains(had) {
                unshared.push(path.clone());
            }
            sides.recorded =
                Recorded { seen_in: self.publishing.number, ..Recorded::settled(sides.newest) };
            self.corrected.insert(path.clone(), sides.recorded);
        }
        unshared
    }
}
