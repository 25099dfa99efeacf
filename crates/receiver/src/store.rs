//! One share's folder as deliveries see it: its area, its log, and who is at work where.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use countdown_model::{Name, SharePath};
use parking_lot::Mutex;

use crate::area::{Area, name_to_keep};
use crate::disk::MISSING_DISK;
use crate::locks::Locks;
use crate::log::Log;
use crate::notes::Note;
use crate::rules::Found;
use crate::spot::Spot;

/// All methods wait for the disk.
pub struct Store {
    pub share: Name,
    pub area: Area,
    pub log: Log,
    /// A delivery holds its path from before its note until it is published or taken back.
    pub paths: Locks<SharePath>,
    pub staged: Locks<PathBuf>,
    /// The folders that deliveries have made, and that no version has yet.
    pub new_folders: Mutex<BTreeSet<SharePath>>,
}

impl Store {
    pub fn open(share: Name, area: Area) -> io::Result<Self> {
        let (log, new_folders) = (Log::open(area.dir.join("log"))?, Mutex::default());
        Ok(Self { share, area, log, paths: Locks::new(), staged: Locks::new(), new_folders })
    }

    pub fn require_disk(&self) -> io::Result<()> {
        if self.area.exists() {
            return Ok(());
        }
        let (share, top) = (&self.share, self.area.top.display());
        let why =
            format!("`{top}` is not ready; mount its disk, or run `countdown receive {share}`");
        Err(io::Error::new(MISSING_DISK, why))
    }

    /// Files in a bare mount point would be hidden when the disk is back, and then pass for deleted.
    pub fn require_inner_disk(&self, place: &SharePath) -> io::Result<()> {
        if Spot::find(&self.area.top, place)?.is_a_mount()? {
            return Ok(());
        }
        let place = self.area.top.join(place.as_str());
        let why = format!(
            "a disk was mounted on `{}`; mount it, or share the whole folder without it",
            place.display()
        );
        Err(io::Error::new(MISSING_DISK, why))
    }

    /// Undoes the noted rename, if the path still has that very file. No bytes are deleted.
    pub fn take_back(&self, note: &Note) -> io::Result<()> {
        let spot = Spot::find(&self.area.top, &note.path)?;
        if spot.inode() != Some(note.inode)
            || spot.found(|_| true, &mut None)? != Found::File(Some(note.content))
        {
            return Ok(());
        }
        let replaced = self.area.on_disk(&spot.disk)?.replaced();
        let (before, refused) =
            (replaced.join(&note.kept_as), replaced.join(name_to_keep(&note.path)));
        if before.exists() { spot.replace(&before, &refused) } else { spot.move_out(&refused) }?;
        Spot::sync_way(&self.area.top, &note.path, |_| true).map(drop)
    }

    /// After a delivery to `path` has failed: removes the new folders on its way that are empty.
    pub fn tidy(&self, path: &SharePath) {
        for folder in std::iter::successors(Some(path.clone()), SharePath::parent) {
            let remove = || {
                Spot::find(&self.area.top, &folder)
                    .map(|it| it.is_last && it.remove_folder().is_ok())
            };
            if self.new_folders.lock().contains(&folder) && remove().unwrap_or(false) {
                self.new_folders.lock().remove(&folder);
            }
        }
    }
}
