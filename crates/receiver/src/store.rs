//! One share's folder as deliveries see it: its area, its log, and who is at work where.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::PathBuf;

use countdown_model::{Name, SharePath};
use parking_lot::Mutex;

use crate::area::{Area, aside_of, group_in, name_to_keep};
use crate::disk::MISSING_DISK;
use crate::layout::Layout;
use crate::locks::Locks;
use crate::log::Log;
use crate::notes::Note;
use crate::owner::Owner;
use crate::rules::Replaceable;
use crate::spot::Spot;
use crate::staged::Staged;

/// All methods wait for the disk.
pub struct Store {
    pub share: Name,
    pub area: Area,
    pub layout: Layout,
    pub log: Log,
    /// A delivery holds its path from before its note until it is published or taken back.
    pub paths: Locks<SharePath>,
    pub staged: Locks<PathBuf>,
    /// The folders that deliveries have made, and that no version has yet.
    pub new_folders: Mutex<BTreeSet<SharePath>>,
}

impl Store {
    pub fn open(share: Name, area: Area) -> io::Result<Self> {
        let (log, mut new_folders) = (Log::open(&area.dir)?, BTreeSet::new());
        for note in log.notes().unsettled() {
            let is_new = |it: &SharePath| note.new_folder.iter().any(|first| it.is_within(first));
            new_folders.extend(
                std::iter::successors(note.path.parent(), SharePath::parent).take_while(is_new),
            );
        }
        let new_folders = Mutex::new(new_folders);
        let layout = Layout::of(&area.top);
        area.places_with_areas().for_each(|place| layout.add_border(place));
        Ok(Self {
            share,
            area,
            layout,
            log,
            paths: Locks::new(),
            staged: Locks::new(),
            new_folders,
        })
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

    /// Fails unless every disk on the way to `path` is there. A file in a bare mount point would be hidden
    /// when its disk is back.
    pub fn require_disks(&self, owner: &dyn Owner, path: &SharePath) -> io::Result<()> {
        self.require_disk()?;
        let missing = owner.missing_disk(&self.share, &self.area.top, path);
        let Some(place) = missing.map_err(io::Error::other)? else { return Ok(()) };
        let why = format!(
            "a disk was mounted on `{}`; mount it, or give it up with `countdown share --allow-shrink`",
            self.area.top.join(place.as_str()).display()
        );
        Err(io::Error::new(MISSING_DISK, why))
    }

    /// Syncs the folders of the `wanted` paths. Returns the paths that are there, with the noted file if any.
    pub fn sync_names(
        &self,
        wanted: Vec<(SharePath, Option<Note>)>,
    ) -> io::Result<HashSet<SharePath>> {
        self.require_disk()?;
        self.area.sync_replaced()?;
        let (mut synced, mut there) = (HashSet::new(), HashSet::new());
        for (path, note) in wanted {
            let spot =
                Spot::sync_way(&self.layout, &path, |it| synced.insert(it.as_os_str().to_owned()))?;
            if spot.inode().is_some() && note.is_none_or(|it| spot.is_file_of(&it)) {
                there.insert(path);
            }
        }
        Ok(there)
    }

    /// Undoes the noted rename of the file that is now `at` that path. No bytes are deleted. If its writer
    /// `may_resume`, the file is staged again.
    pub fn take_back(&self, note: &Note, at: &SharePath, may_resume: bool) -> io::Result<()> {
        let spot = Spot::find(&self.layout, at)?;
        // A revocation deletes what is staged, and a file that only has the same bytes may be the owner's.
        let may_resume = may_resume && spot.is_file_of(note);
        let area = self.area.on_disk(&spot.disk)?;
        let before = area.place_to_keep(&note.kept_as)?;
        let out = area.place_to_keep(&name_to_keep(
            &note.path,
            spot.is_private,
            group_in(&note.kept_as),
        ))?;
        if before.exists() { spot.put_back(&before, &out) } else { spot.move_out(&out) }?;
        let place =
            Staged::place_of(&area, note.staged_by.unwrap_or(note.cap), &note.path, note.content);
        if let Some(place) = self.staged.try_lock(&place).filter(|_| may_resume) {
            // After a failure, the writer sends the file again.
            Staged::take_in(&out, &place, spot.is_private).ok();
        }
        Ok(())
    }

    /// Whether the file that `note` was to replace may lie aside, as after a fault between two renames.
    pub fn may_lie_aside(&self, note: &Note) -> bool {
        let look = || {
            let area = self.area.on_disk(&Spot::find(&self.layout, &note.path)?.disk)?;
            aside_of(area.place_to_keep(&note.kept_as)?).try_exists()
        };
        note.replaceable != Replaceable::Nothing && look().unwrap_or(true)
    }

    pub fn make_folder(&self, spot: &Spot) -> io::Result<()> {
        spot.make_folder().map(|()| _ = self.new_folders.lock().insert(spot.reached.clone()))
    }

    /// After a delivery to `path` has failed: removes the new folders on its way that are empty.
    pub fn tidy(&self, path: &SharePath) {
        let is_new = |folder: &str| self.new_folders.lock().contains(folder);
        let Some(first) = path.lineage().find(|it| is_new(it)) else { return };
        let mut next = Spot::find(&self.layout, path).ok();
        while let Some(spot) = next.filter(|it| it.reached.as_str().len() >= first.len()) {
            if is_new(spot.reached.as_str()) && spot.remove_folder().is_ok() {
                self.new_folders.lock().remove(&spot.reached);
            }
            next = spot.folder_above();
        }
    }
}
