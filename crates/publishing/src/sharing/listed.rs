//! Stores a version that peers have listed, so that a device which is no mirror can build on it.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use countdown_content::store::{Held, Row, Run, StoredVersion, Target};
use countdown_content::{Kind, LibraryError};
use countdown_model::SharePath;

use super::reading::{Builder, OpenFolder};

/// A share's newest version, which this device does not have.
#[derive(Debug)]
pub enum Listed {
    /// All its paths, and the last name of each that is spelled in another Unicode form.
    Paths(BTreeMap<SharePath, Kind>, BTreeMap<SharePath, Box<str>>),
    /// It cannot be listed, and is to be replaced as if it were empty.
    Gone,
}

/// The tree has this device's salts. Its files have the copies that the `earlier` versions have of them.
pub(super) fn store(
    listed: &Listed,
    (run, key): (&Run, &[u8; 32]),
    earlier: &[StoredVersion],
) -> Result<Option<StoredVersion>, LibraryError> {
    let Listed::Paths(paths, spellings) = listed else { return Ok(None) };
    let spelled = |path: &SharePath| spellings.get(path).map_or(path.name(), |it| it).to_owned();
    let mut folders = BTreeMap::from([(SharePath::root(), OpenFolder::default())]);
    for (path, kind) in paths {
        let (target, held) = match kind {
            Kind::Folder(modified) => {
                folders.entry(path.clone()).or_default().modified = *modified;
                continue;
            }
            Kind::Link(link) => (Target::Link(link.clone()), Held::Nothing),
            Kind::File(file) => {
                let mut copies = earlier.iter().filter_map(|it| it.copy_of(path).ok()?);
                let copy = copies.find(|it| it.entry.content() == file.content());
                (Target::File(*file), copy.map_or(Held::Nothing, |it| Held::File(it.spot)))
            }
        };
        let row = Row::new(path.name(), &spelled(path), target);
        folders.entry(path.parent().unwrap_or_default()).or_default().rows.push((row, held));
    }
    let all = folders.keys().flat_map(|path| successors(Some(path.clone()), SharePath::parent));
    for path in BTreeSet::from_iter(all) {
        let Some(above) = path.parent() else { continue };
        folders.entry(above).or_default().below.push((path.clone(), spelled(&path)));
    }
    let mut builder = Builder::new(&run.share_dir, key)?;
    let top = builder.store(folders.into_iter().collect(), earlier.first())?;
    builder.writer.commit()?;
    let tree = StoredVersion::unnamed(run.share_dir.clone(), top.root, top.address);
    tree.map(Some).map_err(LibraryError::store(&run.share_dir.dir))
}
