//! Says which version a mirror's [`crate::tree`] shows. It is the name of an empty file, so that changing
//! it takes no room, and works on a disk that has no symbolic links.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use countdown_host::durable;
use countdown_model::Hash;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Label {
    Shows(Hash),
    /// The tree may mix this version with an earlier one.
    Updating(Hash),
}

impl Label {
    /// That of the store `folder`. A tree of release 0.4 has none. One that was copied in several
    /// passes may have several, which say nothing.
    pub fn of(folder: &Path) -> Option<Self> {
        if let [only] = Self::all(folder)[..] { Some(only) } else { None }
    }

    pub fn shown(self) -> Option<Hash> {
        if let Self::Shows(root) = self { Some(root) } else { None }
    }

    fn all(folder: &Path) -> Vec<Self> {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter_map(|entry| Self::named(entry.file_name().to_str()?)).collect()
    }

    pub fn named(name: &str) -> Option<Self> {
        match name.split_once('-')? {
            ("shows", root) => root.parse().ok().map(Self::Shows),
            ("updating", root) => root.parse().ok().map(Self::Updating),
            _ => None,
        }
    }

    /// Takes the place of any other.
    pub fn put(self, folder: &Path) -> io::Result<()> {
        let (all, place) = (Self::all(folder), self.place(folder));
        if all == [self] {
            return Ok(());
        }
        let mut others = all.iter().filter(|it| **it != self);
        let put = match all.is_empty() {
            true => File::create(place).map(drop),
            false => others.try_for_each(|other| fs::rename(other.place(folder), &place)),
        };
        match put {
            // Nor can the tree change.
            Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => Ok(()),
            // If a crash loses the other, the update is only made again.
            Ok(()) if matches!(self, Self::Updating(_)) => durable::sync_path(folder),
            put => put,
        }
    }

    pub fn remove(folder: &Path) -> io::Result<()> {
        Self::all(folder).iter().try_for_each(|label| fs::remove_file(label.place(folder)))
    }

    fn place(self, folder: &Path) -> PathBuf {
        folder.join(match self {
            Self::Shows(root) => format!("shows-{root}"),
            Self::Updating(root) => format!("updating-{root}"),
        })
    }
}
