//! The folders that a home has shared under each name, so that `receive` need not be told.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use countdown_model::Name;
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    folders: BTreeSet<PathBuf>,
}

/// A failure only means that `receive` asks for the folder.
pub(super) fn remember(home: &Home, share: &Name, folder: &Path) {
    let mut folders = shared_folders(home, share);
    if folder.canonicalize().is_ok_and(|folder| folders.insert(folder)) {
        home.save(&file_of(share), &Stored { folders }).ok();
    }
}

/// Only those that are still there.
pub fn shared_folders(home: &Home, share: &Name) -> BTreeSet<PathBuf> {
    let Stored { mut folders } = home.load(&file_of(share)).ok().flatten().unwrap_or_default();
    folders.retain(|folder| folder.is_dir());
    folders
}

fn file_of(share: &Name) -> String {
    format!("folders-{share}.json")
}
