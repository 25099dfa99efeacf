//! Makes a folder's changes durable before a record names them.
//!
//! Otherwise a power cut could leave a file empty, missing or back in place, and the next publication would take
//! that for the user's change.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use countdown_host::durable;
use parking_lot::Mutex;

use crate::library::disk::{Tree, blames_the_path};
use crate::map_on_all_cores;

/// For more files and folders than this, their whole disks are synced. That waits for other programs'
/// writes too, but takes one call.
const ONE_BY_ONE: usize = 1024;

impl Tree {
    /// Syncs the `files` and the `folders`, which include those of the files. A failure comes with its path.
    pub fn sync<'a>(
        &self,
        mut files: Vec<&'a str>,
        folders: Vec<&'a str>,
    ) -> Result<(), (&'a str, io::Error)> {
        let by_disk = files.len() + folders.len() > ONE_BY_ONE;
        if by_disk {
            files.clear();
        }
        let disks = Mutex::new(HashSet::new());
        let sync = |file: File| {
            if !by_disk {
                return durable::sync_folder(&file);
            }
            let disk = file.metadata()?.dev();
            let is_first = disks.lock().insert(disk);
            if is_first { Ok(rustix::fs::syncfs(file)?) } else { Ok(()) }
        };
        let sync_at = |place| match self.entry(place) {
            // It has been replaced or leased meanwhile, so the next run reads it again.
            Err(error) if blames_the_path(&error) || error.kind() == io::ErrorKind::WouldBlock => {
                Ok(())
            }
            opened => opened.and_then(sync).map_err(|error| (place, error)),
        };
        map_on_all_cores(files.into_iter().chain(folders), sync_at).into_iter().collect()
    }
}
