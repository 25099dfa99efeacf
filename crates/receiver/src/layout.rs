//! What the receiver knows of a shared folder beyond its names, so that no delivery has to find it out again.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::Places;
use countdown_model::CapId;
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, ResolveFlags};

use crate::fitness::require_fit;

pub struct Layout {
    /// The shared folder.
    pub top: PathBuf,
    /// The disks that have passed their trial.
    fit: Mutex<HashSet<u64>>,
    /// Forgotten for each connection and each turn, as the owner may have added names.
    pub places: Places,
}

/// All folders are paths from the top, as the disk spells them.
impl Layout {
    pub fn of(top: &Path) -> Self {
        Self { top: top.into(), fit: Mutex::default(), places: Places::of(top) }
    }

    /// It follows no link.
    pub fn open(&self, folder: &str) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let (top, folder) = (File::open(&self.top)?, if folder.is_empty() { "." } else { folder });
        Ok(rustix::fs::openat2(top, folder, flags, Mode::empty(), resolve)?.into())
    }

    /// Tries each disk once.
    pub fn require_fit(&self, folder: &File, cap: CapId) -> io::Result<()> {
        let (disk, mut fit) = (folder.metadata()?.dev(), self.fit.lock());
        if !fit.contains(&disk) {
            require_fit(folder, cap)?;
            fit.insert(disk);
        }
        Ok(())
    }
}
