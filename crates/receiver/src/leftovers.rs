//! The files that a receiver has renamed into a folder, and has neither published nor taken back.

use std::io;
use std::path::Path;

use countdown_model::{DeviceId, Name, SharePath};

use crate::area::Area;
use crate::notes::{Entry, Note};
use crate::owner::Hashes;
use crate::spot::Spot;
use crate::store::Store;
use crate::whereabouts;

/// One receiver's deliveries that, as far as the folder knows, no writer has had confirmed. Their writers
/// may be revoked, so no publication but their receiver's may take them. Use it in the folder's turn.
pub struct Leftovers {
    store: Store,
    /// Each with where its file is now.
    files: Vec<(Note, SharePath)>,
}

impl Leftovers {
    /// Those of each receiver that has some.
    pub fn all_in(folder: &Path, share: &Name) -> Vec<Self> {
        let open = |dir| Store::open(share.clone(), Area { top: folder.into(), dir });
        Area::folders_in(folder, share)
            .flat_map(open)
            .map(Self::of)
            .filter(|it| !it.files.is_empty())
            .collect()
    }

    fn of(store: Store) -> Self {
        let notes = Vec::from_iter(store.log.notes().unsettled().cloned());
        let places = whereabouts::find(&store.area, &store.layout, &notes);
        let with_place = |note: Note| {
            let place = places.as_ref().map_or(Some(&note.path), |it| it.get(&note.path))?.clone();
            Some((note, place))
        };
        Self { files: notes.into_iter().filter_map(with_place).collect(), store }
    }

    pub fn are_of(&self, device: DeviceId) -> bool {
        Area::of(&self.store.area.top, &self.store.share, device).dir == self.store.area.dir
    }

    /// Where they were delivered.
    pub fn paths(&self) -> Vec<SharePath> {
        self.files.iter().map(|(note, _)| note.path.clone()).collect()
    }

    /// Where they are now.
    pub fn places(&self) -> impl Iterator<Item = SharePath> {
        self.files.iter().map(|(_, place)| place.clone())
    }

    /// Does what their receiver can no longer do: it takes back those that are not `shared`, and returns them.
    /// If the share's files are unknown, only retakes are taken back, as what they replaced is certain.
    pub fn settle(self, shared: Option<&Hashes>) -> io::Result<Vec<SharePath>> {
        let (mut entries, mut taken_back) = (Vec::new(), Vec::new());
        for (note, place) in self.files {
            let spot = Spot::find(&self.store.layout, &place)?;
            let stays = match shared {
                Some(shared) => shared.get(&note.path) == Some(&Some(note.content.hash)),
                None => !self
                    .store
                    .area
                    .on_disk(&spot.disk)?
                    .place_to_keep(&note.kept_as)?
                    .try_exists()?,
            };
            if !stays {
                self.store.take_back(&note, &place, false)?;
                self.store.tidy(&place);
                taken_back.push(place);
            }
            let Note { cap, path, content, is_a_repeat, .. } = note;
            entries.push(match stays && !is_a_repeat {
                true => Entry::Published { cap, path, content, modified: spot.modified() },
                false => Entry::Abandoned(path),
            });
        }
        self.store.sync_names(taken_back.iter().map(|it| (it.clone(), None)).collect())?;
        self.store.log.record(entries).map(|()| taken_back)
    }
}
