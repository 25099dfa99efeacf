//! Where a mirror's files are: those that it fetched, and those that it was told of.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use countdown_content::{Library, STORES, has_stores};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::copying::link_all;
use crate::own_names::OwnNames;
use crate::{disks, local, twice};

const COPIES: &str = "copies";
/// Held while that file is changed, as each share has a task of its own.
static EDITING: Mutex<()> = Mutex::new(());

pub(crate) struct Store<'a>(pub &'a Home);

/// The folders in which to look for a share's files before fetching them.
#[derive(Default, Serialize, Deserialize)]
struct Copies {
    folders: BTreeMap<Name, PathBuf>,
    /// Those that were adopted before. The files that were found in them still count.
    #[serde(default)]
    earlier: BTreeSet<(Name, PathBuf)>,
    /// The shares whose folder was adopted as a second copy. Releases before 0.8 did not say.
    #[serde(default)]
    apart: BTreeSet<Name>,
}

/// Whether `folder` lies among the copies in `home` or in another, where a mirror deletes what it
/// does not know.
pub fn is_a_mirrors_own(home: &Home, folder: &Path) -> bool {
    let (top, Ok(folder)) = (Store(home).top().canonicalize(), folder.canonicalize()) else {
        return false;
    };
    top.is_ok_and(|top| folder.starts_with(top)) || folder.ancestors().any(has_stores)
}

/// The folders that the device has adopted as second copies.
pub fn adopted_copies(home: &Home) -> Result<Vec<PathBuf>, Refusal> {
    let Copies { folders, apart, .. } = Store(home).copies()?;
    Ok(folders.into_iter().filter(|it| apart.contains(&it.0)).map(|it| it.1).collect())
}

/// The folder with what the device has fetched of `share`, if it is or was a mirror of that.
pub fn fetched_folder(home: &Home, share: &Name) -> Option<PathBuf> {
    Some(Store(home).share(share)).filter(|folder| folder.exists())
}

impl Store<'_> {
    /// The folder that holds all that was fetched of a share.
    pub fn share(&self, share: &Name) -> PathBuf {
        Library::store_in(self.0.path(), share)
    }

    /// That folder, or the one that holds it. See [`crate::groups`].
    pub fn place_of(&self, share: &Name) -> PathBuf {
        self.top().join(share.as_str())
    }

    /// What this device has made in that folder.
    pub fn own_names(&self, share: &Name) -> OwnNames {
        OwnNames::new(self.0, share, self.share(share))
    }

    /// Refuses while the disk of the share's store is away.
    pub fn require_in_reach(&self, share: &Name) -> Result<(), Refusal> {
        disks::require_present(self.0, &self.top(), &self.place_of(share)).map_err(local)
    }

    /// The same, unless that disk is known to have no store of the share.
    pub fn require_in_reach_if_any(&self, share: &Name) -> Result<(), Refusal> {
        let reached = self.require_in_reach(share);
        let has_none = || !self.place_of(share).exists() && disks::has_no_store(self.0, share);
        reached.or_else(|why| if has_none() { Ok(()) } else { Err(why) })
    }

    pub fn adopted(&self, share: &Name) -> Result<Option<PathBuf>, Refusal> {
        Ok(self.copies()?.folders.remove(share))
    }

    /// The folders that were ever adopted for `share`, or without it for any.
    pub fn all_adopted(&self, share: Option<&Name>) -> Result<Vec<PathBuf>, Refusal> {
        let Copies { folders, earlier, .. } = self.copies()?;
        let all = folders.into_iter().chain(earlier);
        Ok(all.filter(|(name, _)| share.is_none_or(|it| it == name)).map(|(_, it)| it).collect())
    }

    pub fn set_adopted(&self, share: &Name, folder: Option<PathBuf>) -> Result<(), Refusal> {
        self.edit_copies(|copies| {
            copies.earlier.extend(copies.folders.remove_entry(share));
            copies.earlier.retain(|(name, _)| name != share || folder.is_some());
            copies.folders.extend(folder.map(|folder| (share.clone(), folder)));
            true
        })
    }

    /// Whether the adopted folder is meant to be a second copy, and not the shared folder itself.
    pub fn is_adopted_apart(&self, share: &Name) -> Result<bool, Refusal> {
        let Copies { folders, apart, .. } = self.copies()?;
        Ok(folders.contains_key(share) && apart.contains(share))
    }

    pub fn set_adopted_apart(&self, share: &Name, is_apart: bool) -> Result<(), Refusal> {
        self.edit_copies(|it| {
            if is_apart { it.apart.insert(share.clone()) } else { it.apart.remove(share) }
        })
    }

    /// Has the place that an adopted `folder` now leads to count too. It waits for that disk.
    pub fn follow_adopted(&self, share: &Name, folder: &Path) -> Result<(), Refusal> {
        let Some(place) = folder.canonicalize().ok().filter(|place| place != folder) else {
            return Ok(());
        };
        self.edit_copies(|it| {
            !is_a_mirrors_own(self.0, &place) && it.earlier.insert((share.clone(), place))
        })
    }

    /// `edit` says whether it has changed anything.
    fn edit_copies(&self, edit: impl FnOnce(&mut Copies) -> bool) -> Result<(), Refusal> {
        let _alone = EDITING.lock();
        let mut copies = self.copies()?;
        if edit(&mut copies) { twice::save(self.0, COPIES, &copies).map_err(local) } else { Ok(()) }
    }

    /// Durably gives all that was fetched of `share` second names, in a folder that nothing deletes
    /// and that is named after `root`. Returns that folder. Safe to kill and to repeat.
    pub fn link_aside(&self, share: &Name, root: Hash) -> io::Result<PathBuf> {
        let aside = self.top().join(format!("{share} set aside {root:.16}"));
        fs::create_dir_all(self.share(share))?;
        link_all(&self.own_names(share).list()?, &aside, true).map(|()| aside)
    }

    fn copies(&self) -> Result<Copies, Refusal> {
        match twice::load(self.0, COPIES) {
            // The files that are served from such folders are then copied into the store.
            Err(error) if twice::is_lost(&error) => {
                tracing::warn!("has forgotten its adopted folders ({error}); adopt them again");
                twice::save(self.0, COPIES, &Copies::default()).ok();
                Ok(Copies::default())
            }
            loaded => Ok(loaded.map_err(local)?.unwrap_or_default()),
        }
    }

    pub fn top(&self) -> PathBuf {
        self.0.path().join(STORES)
    }
}
