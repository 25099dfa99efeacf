//! What the receiver knows of a shared folder beyond its names, so that no delivery has to find it out again.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use countdown_model::SharePath;
use parking_lot::Mutex;
use rustix::fs::Dir;

pub struct Layout {
    /// The shared folder.
    pub top: PathBuf,
    /// The folders that no rename enters from above, as XFS projects. Each has an area of its own.
    borders: Mutex<HashSet<PathBuf>>,
    /// For each folder that was listed: the names that its disk spells in another Unicode form than the share.
    spellings: Mutex<HashMap<PathBuf, HashMap<String, String>>>,
}

/// All folders are paths from the top, as the disk spells them.
impl Layout {
    pub fn of(top: &Path) -> Self {
        Self { top: top.into(), borders: Mutex::default(), spellings: Mutex::default() }
    }

    pub fn add_border(&self, folder: PathBuf) {
        self.borders.lock().insert(folder);
    }

    pub fn is_border(&self, folder: &Path) -> bool {
        self.borders.lock().contains(folder)
    }

    /// The other Unicode form in which the `open` `folder` has `name`. It lists a folder only once.
    pub fn other_spelling(
        &self,
        (folder, open): (&Path, &File),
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
