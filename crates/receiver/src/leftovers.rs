//! What a receiver that is not running has left undone in a folder, for an owner's `share` to finish.

use std::io;
use std::path::Path;

use countdown_model::{DeviceId, GroupId, Name, SharePath};
use countdown_wire::Home;

use crate::area::Area;
use crate::owner::Hashes;
use crate::settling::{Settled, settle};
use crate::store::Store;
use crate::{old_notes, placing};

/// Those of one receiver. Use it in the folder's turn.
pub struct Leftovers(Store);

impl Leftovers {
    /// Those of each receiver that has some.
    pub fn all_in(home: &Home, group: GroupId, folder: &Path, share: &Name) -> Vec<Self> {
        let stores =
            Area::all_known(home.path(), folder, share).flat_map(|it| Store::open(group, it));
        stores.map(Self).filter(|it| !it.paths().is_empty()).collect()
    }

    pub fn are_of(&self, device: DeviceId) -> bool {
        let Area { top, share, dir, .. } = &self.0.area;
        !dir.starts_with(top) || Area::in_folder(top, share, device).dir == *dir
    }

    pub fn paths(&self) -> Vec<SharePath> {
        self.0.log.notes().unsettled().into_iter().collect()
    }

    /// Whether an earlier release may have given real names to files that were never committed.
    pub fn may_be_unconfirmed(&self) -> bool {
        self.0.log.notes().old_notes().next().is_some()
    }

    /// Gives the committed files their names. `shared` is what the newest version has at [`Self::paths`], if that
    /// is known. The group may yet accept a version of the receiver's, unless that `is_lost`.
    ///
    /// Returns the unconfirmed files of earlier releases, which it has taken out of the folder.
    pub fn settle(self, shared: Option<&Hashes>, is_lost: bool) -> io::Result<Vec<SharePath>> {
        let store = &self.0;
        let taken_back = old_notes::settle(store, shared)?;
        let intents = Vec::from_iter(store.log.notes().intents().cloned());
        for intent in intents {
            let Settled { placed, remaining, fault } = settle(store, &intent, shared, is_lost)?;
            if is_lost {
                placing::conclude(store, &intent, &placed, remaining)?;
            }
            fault.map_or(Ok(()), Err)?;
        }
        Ok(taken_back)
    }
}
