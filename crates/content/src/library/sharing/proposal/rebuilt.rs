//! What a folder may replace after its files were deleted and made again.

use super::{Comparison, Remade, old_bases};
use crate::base::{Origin, Recorded, Sides, Standing, State};
use crate::library::run::Run;
use crate::library::stored_version::StoredVersion;

impl Comparison<'_> {
    /// A new directory at the last folder's path is its rebuild only if that folder was deleted, and it has
    /// every name or some file with the same bytes. Otherwise it is a new folder, such as the next task's.
    pub(super) fn drop_another_folders_base(&mut self) {
        let is_the_same = |it: &Sides| {
            let kept = it.folder.filter(|_| it.folder == it.recorded.had);
            kept.is_some_and(|it| it != State::Folder && !it.is_empty_file())
        };
        let is_another = match self.remade {
            Some(Remade::Elsewhere) => true,
            Some(Remade::Folder) => {
                self.paths.values().any(Sides::is_lost) && !self.paths.values().any(is_the_same)
            }
            _ => false,
        };
        // With no new work the base stays, so that the run is refused for what it has lost.
        if !is_another || self.is_fresh || !self.has_new_work() {
            return;
        }
        self.paths.values_mut().for_each(|it| it.recorded = Recorded::default());
        self.imported.clear();
        self.corrected.clear();
        (self.remade, self.has_base, self.head.origin) = (None, false, Origin::default());
        self.doubt = self.head.origin.doubt(self.publishing.untraced, |_| false);
    }

    /// A rebuild may undo its device's edits, as the folder could with its record. An old copy must not: that
    /// has a file with an earlier date, or lacks one that came later.
    pub(super) fn let_a_rebuild_go_back(&mut self, run: &Run, newest: Option<&StoredVersion>) {
        if matches!(self.remade, Some(Remade::Files | Remade::Folder))
            && !self.paths.values().any(Sides::is_lost)
            && newest.is_some_and(|it| !old_bases::is_an_older_copy(&run.folder, it))
        {
            for sides in self.paths.values_mut().filter(|it| it.recorded.had.is_some()) {
                sides.recorded.seen_in =
                    if sides.folder == sides.newest { 0 } else { self.publishing.number };
            }
        }
    }

    /// A file that the folder makes again may replace the one that the share has kept for it.
    pub(super) fn add_retakes(&mut self) {
        for (path, row) in &self.former {
            let sides = self.paths.get_mut(path);
            if let Some(sides) = sides.filter(|it| it.folder.is_some() && it.newest == row.had) {
                sides.recorded = Recorded { standing: Standing::Sure, ..*row };
                self.corrected.insert(path.clone(), sides.recorded);
            }
        }
    }
}
