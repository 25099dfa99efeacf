//! One share's folder as deliveries see it: its area, its log, and who is at work where.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use countdown_host::durable;
use countdown_model::delivery::Spelled;
use countdown_model::{CapId, GroupId};
use parking_lot::Mutex;

use crate::area::Area;
use crate::disk::{Disk, MISSING_DISK};
use crate::layout::Layout;
use crate::locks::Locks;
use crate::log::Log;
use crate::old_areas;
use crate::spot::Spot;

/// All methods wait for the disk.
pub struct Store {
    pub group: GroupId,
    pub area: Area,
    pub layout: Layout,
    pub log: Log,
    /// The names of the staged files that are being written, or given their real names.
    pub staged: Locks<String>,
    /// The new folders that each capability has paid for, and that no commit has made yet.
    pub paid_folders: Mutex<HashMap<CapId, HashSet<String>>>,
    /// See [`old_areas::stagings`].
    pub old_stagings: Vec<(CapId, PathBuf)>,
}

impl Store {
    pub fn open(group: GroupId, area: Area) -> io::Result<Self> {
        Ok(Self {
            group,
            layout: Layout::of(&area.top),
            log: Log::open(&area.dir)?,
            staged: Locks::new(),
            paid_folders: Mutex::default(),
            old_stagings: old_areas::stagings(&area),
            area,
        })
    }

    /// Where to run the other methods.
    pub fn disk(&self) -> Disk {
        Disk::of(&self.area.top)
    }

    pub fn require_disk(&self) -> io::Result<()> {
        if self.area.exists() {
            return Ok(());
        }
        let (share, top) = (&self.area.share, self.area.top.display());
        let why =
            format!("`{top}` is not ready; mount its disk, or run `countdown receive {share}`");
        Err(io::Error::new(MISSING_DISK, why))
    }

    pub fn has_paid_for(&self, cap: CapId, folder: &str) -> bool {
        self.paid_folders.lock().get(&cap).is_some_and(|paid| paid.contains(folder))
    }

    /// Makes the names on the way to `paths` durable.
    pub fn sync_folders_above(&self, paths: impl Iterator<Item = Spelled>) -> io::Result<()> {
        let (mut walked, mut synced) = (HashSet::new(), HashSet::new());
        for path in paths.filter(|it| walked.insert(it.path().parent())) {
            Spot::walk(&self.layout, &path, |spot| match synced.insert(spot.way.clone()) {
                true => durable::sync_folder(&spot.folder),
                false => Ok(()),
            })?;
        }
        Ok(())
    }
}
