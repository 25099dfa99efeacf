//! Deletes the files that deliveries have replaced.

use std::{fs, io};

use countdown_model::GroupId;

use crate::area::Area;
use crate::log::Log;
use crate::{hidden, old_areas};

impl Area {
    /// Deletes only those of `group`. See [`old_areas::all_replaced`] for `is_restored`. Returns their bytes.
    pub fn prune(&self, group: GroupId, is_restored: bool) -> io::Result<u64> {
        if !self.exists() {
            return Ok(0);
        }
        let mut replaced = hidden::all_replaced(&self.top, group, &self.share);
        // An earlier release's unconfirmed retake may yet have to make way for one of those.
        if Log::open(&self.dir)?.notes().old_notes().next().is_none() {
            replaced.extend(old_areas::all_replaced(self, group, is_restored));
        }
        let delete = |file| {
            let size = fs::symlink_metadata(&file).map_or(0, |it| it.len());
            fs::remove_file(file).map_or(0, |()| size)
        };
        Ok(replaced.into_iter().map(delete).sum())
    }
}
