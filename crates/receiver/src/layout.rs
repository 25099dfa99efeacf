//! What the receiver knows of a shared folder beyond its names, so that no delivery has to find it out again.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_model::{CapId, SharePath};
use parking_lot::Mutex;
use rustix::fs::{Dir, Mode, OFlags, ResolveFlags};

use crate::fitness::require_fit;

pub struct Layout {
    /// The shared folder.
    pub top: PathBuf,
    /// The disks that have passed their trial.
    fit: Mutex<HashSet<u64>>,
    /// For each folder that was listed: the names that its disk spells in another Unicode form than the share.
    spellings: Mutex<HashMap<String, HashMap<String, String>>>,
}

/// All folders are paths from the top, as the disk spells them.
impl Layout {
    pub fn of(top: &Path) -> Self {
        Self { top: top.into(), fit: Mutex::default(), spellings: Mutex::default() }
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

    /// The other Unicode form in which the `open` `folder` has `name`. It lists a folder only once.
    pub fn other_spelling(
        &self,
        (folder, open): (&str, &File),
        name: &str,
    ) -> io::Result<Option<String>> {
        let mut spellings = self.spellings.lock();
        if !spellings.contains_key(folder) {
            spellings.insert(folder.into(), other_spellings(open)?);
        }
        Ok(spellings[folder].get(name).cloned())
    }

    /// Has each folder listed anew, as its owner may have added names.
    pub fn forget_spellings(&self) {
        *self.spellings.lock() = HashMap::new();
    }
}

fn other_spellings(folder: &File) -> io::Result<HashMap<String, String>> {
    let mut others = HashMap::new();
    for entry in Dir::read_from(folder)? {
        if let Ok(spelled) = entry?.file_name().to_str()
            && let Ok(name) = spelled.parse::<SharePath>()
            && name.as_str() != spelled
        {
            others.insert(name.as_str().into(), spelled.into());
        }
    }
    Ok(others)
}
