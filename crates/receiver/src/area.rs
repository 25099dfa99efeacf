//! A receiver's records of one shared folder.
//!
//! ```text
//! .countdown/.received/SHARE-DEVICE/log              see `log.rs`
//! .countdown/.received/SHARE-DEVICE/disowned/CAP/KEY see `disowned.rs`
//! ```
//!
//! They travel with the folder, to its next receiver. Only if its top cannot be written are they in the home.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use countdown_content::RECORD_FOLDER;
use countdown_model::{CapId, DeviceId, Name};
use countdown_publishing::{RecordDir, folder_identity};

use crate::log::Log;

const RECEIVED: &str = ".received";

/// One device's area for one share. Only `make` makes it, so a missing disk shows.
#[derive(Clone, Debug)]
pub struct Area {
    /// The shared folder.
    pub top: PathBuf,
    pub(crate) share: Name,
    pub(crate) dir: PathBuf,
    /// For one in a home: that home, and what tells `top` from a bare mount point.
    apart: Option<(PathBuf, String)>,
}

impl Area {
    pub(crate) fn in_folder(top: &Path, share: &Name, device: DeviceId) -> Self {
        let dir = top.join(RECORD_FOLDER).join(RECEIVED).join(format!("{share}-{device:.8}"));
        Self { top: top.into(), share: share.clone(), dir, apart: None }
    }

    pub(crate) fn in_home(home: &Path, top: &Path, share: &Name, identity: String) -> Self {
        let dir = home.join("received").join(format!("{share}-{identity}"));
        Self { top: top.into(), share: share.clone(), dir, apart: Some((home.into(), identity)) }
    }

    /// Every device's area for `share` in `top`.
    pub(crate) fn all_in(top: &Path, share: &Name) -> impl Iterator<Item = Self> {
        let all =
            fs::read_dir(top.join(RECORD_FOLDER).join(RECEIVED)).into_iter().flatten().flatten();
        let is_for_share =
            |name: &str| name.rsplit_once('-').is_some_and(|it| it.0 == share.as_str());
        all.filter(move |it| is_for_share(&it.file_name().to_string_lossy())).map(|it| Self {
            top: top.into(),
            share: share.clone(),
            dir: it.path(),
            apart: None,
        })
    }

    /// The same, with the one that `home` may have.
    pub(crate) fn all_known(home: &Path, top: &Path, share: &Name) -> impl Iterator<Item = Self> {
        let top_itself = top.canonicalize().unwrap_or_else(|_| top.into());
        let own = Self::in_home(home, top, share, folder_identity(&top_itself));
        Self::all_in(top, share).chain(Some(own).filter(|it| it.dir.is_dir()))
    }

    /// Those of the other devices that receive the share into the same folder, or did.
    pub(crate) fn others(&self) -> impl Iterator<Item = Self> {
        Self::all_in(&self.top, &self.share).filter(|it| it.dir != self.dir)
    }

    /// The capabilities whose staged files may be committed, by the stored log.
    pub(crate) fn awaited_caps(&self) -> HashSet<CapId> {
        let caps = |log: Log| log.notes().steps().map(|it| it.cap).collect();
        Log::open(&self.dir).map(caps).unwrap_or_default()
    }

    /// Makes this area, and the folder in it to which `names` lead.
    pub(crate) fn make(&self, names: &[&str]) -> io::Result<RecordDir> {
        let base = self.apart.as_ref().map_or(&self.top, |(home, _)| home);
        let way = self.dir.strip_prefix(base).expect("an area is in its folder or its home");
        let way = way.iter().filter_map(|it| it.to_str());
        RecordDir::make(base, &Vec::from_iter(way.chain(names.iter().copied())))
    }

    pub(crate) fn exists(&self) -> bool {
        self.dir.is_dir() && self.apart.iter().all(|it| it.1 == folder_identity(&self.top))
    }
}
