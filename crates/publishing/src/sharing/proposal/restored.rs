//! What the first publication in a restored group makes of the versions that the backup lacks.

use countdown_content::Wait;
use countdown_content::store::{Fault, Node, StoredVersion};
use countdown_model::lineage::descends;
use countdown_model::{Hash, Scope, SharePath};

use super::{Comparison, Publishing};
use crate::base::{Head, State, trace_of};

/// The root and number of the version that the record equals, if that is the backup's newest or was built on it.
/// Numbers compare only within one group, so the record's history must pass through the group that was backed up.
/// A restore by release 0.6 did not record that group, so there the home must have gone from one version to the other.
pub(super) fn folders_version(head: &Head, publishing: &Publishing) -> Option<(Hash, u64)> {
    let group = head.group.filter(|it| publishing.is_restored && *it != publishing.group)?;
    let (root, number) = head.equals?;
    let earlier = head.shared.iter().flat_map(|it| it.history.iter().copied());
    let is_built_on_it = match publishing.ancestors.is_empty() {
        true => publishing.homes_newest == Some(root) && number >= publishing.number,
        false => descends(&Vec::from_iter(earlier.chain([(group, number)])), &publishing.ancestors),
    };
    head.equals.filter(|_| is_built_on_it)
}

impl Comparison<'_> {
    /// The version that the run builds on in place of the backup's, as it would have with no restore.
    pub fn continued_version(&self) -> Option<Hash> {
        self.ahead.filter(|_| self.is_in_step).map(|(root, _)| root)
    }

    /// Marks the files of the folder, or else of the share, that a lost version withdrew. A folder that has
    /// seen that version may have put the file back.
    pub(super) fn add_withdrawals_since_backup(&mut self) {
        let (publishing, agreed_until) = (self.publishing, self.agreed_until());
        if publishing.withdrawn_since_backup.is_empty() {
            return;
        }
        for (path, sides) in &mut self.paths {
            let Some(state) = sides.folder.or(sides.newest) else { continue };
            let seen_in = match (sides.folder, sides.recorded.had) {
                (None, _) if sides.base() != sides.newest => 0,
                (_, Some(_)) => sides.recorded.seen_in.max(agreed_until),
                (_, None) => sides.recorded.seen_in,
            };
            sides.is_withdrawn |= publishing.was_withdrawn_after(seen_in, path, state);
        }
    }

    /// The files and links of `newest` that a lost version withdrew, and that a run of `only` does not look at.
    pub fn withdrawn_outside(
        &self,
        only: &Scope,
        newest: &StoredVersion,
    ) -> Result<Vec<SharePath>, Fault> {
        let (mut found, everything) = (Vec::new(), Scope::everything());
        if self.publishing.withdrawn_since_backup.is_empty() || only.covers(&SharePath::root()) {
            return Ok(found);
        }
        let built_on = self.continued_version().map_or(0, |_| self.agreed_until());
        for visit in newest.top(Wait::Yes)?.walk(&everything) {
            for (path, row) in visit?.shown.into_iter().filter(|it| !only.reveals(&it.0)) {
                let state = State::of(&row.target.kind());
                if self.publishing.was_withdrawn_after(built_on, &path, state) {
                    found.push(path);
                }
            }
        }
        Ok(found)
    }

    fn agreed_until(&self) -> u64 {
        let equals = self.head.equals.filter(|_| self.is_fresh).or(self.ahead);
        equals.map_or(0, |(_, number)| number)
    }
}

impl Publishing {
    fn was_withdrawn_after(&self, number: u64, path: &SharePath, state: State) -> bool {
        let last = trace_of(path, state).and_then(|it| self.withdrawn_since_backup.get(&it));
        last.is_some_and(|it| *it > number)
    }
}
