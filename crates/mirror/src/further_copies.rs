//! The files of a mirror's [`tree`] that are no links to what it serves, so that no read checks them:
//! twins, and the copies that stand in where a file system allows no further link.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::LibraryError;
use countdown_host::deep;
use countdown_model::Hash;

use crate::copying::{hash_of, looks_like};
use crate::holding::Holding;
use crate::own_names::{TREE, TWINS};
use crate::tree;

/// Deletes the [`rotten`] ones. A whole update of the tree then makes them again.
pub(crate) fn drop_rotten(holding: &Holding, root: Hash) -> io::Result<()> {
    let rotten = rotten(holding, root)?;
    if !rotten.is_empty() {
        tree::distrust_copies(&holding.own.store)?;
    }
    rotten.iter().try_for_each(|file| deep::remove_file(file))
}

/// Those that lack their bytes on the disk. The tree is compared with the version `root`.
pub(crate) fn rotten(holding: &Holding, root: Hash) -> io::Result<Vec<PathBuf>> {
    let (folder, library, share) = (&holding.own.store, &holding.share.library, holding.share.id);
    let mut rotten = Vec::new();
    let mut check = |file: &Path, hash: Hash| {
        match hash_of(file, holding.gain) {
            Ok(found) if found == hash => {}
            Err(error) if error.kind() == ErrorKind::Interrupted => return Err(error),
            // An update has taken it meanwhile.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            _ => rotten.push(file.to_owned()),
        }
        Ok(())
    };
    for twin in fs::read_dir(folder.join(TWINS)).into_iter().flatten() {
        let twin = twin?;
        let hash = twin.file_name().to_str().and_then(|it| it.split('-').next()?.parse().ok());
        check(&twin.path(), hash.unwrap_or_default())?;
    }
    let entry_of = |file: &Path| -> Result<_, LibraryError> {
        let Some(path) = tree::path_in(folder, file) else { return Ok(None) };
        Ok(library.catalog(share, root)?.kind_of(&path)?.and_then(|kind| kind.file()))
    };
    deep::walk(&folder.join(TREE), |file, found| {
        if found.is_file()
            && found.nlink() == 1
            && let Ok(Some(entry)) = entry_of(file)
            && looks_like(found, entry)
        {
            check(file, entry.hash)?;
        }
        Ok(true)
    })?;
    Ok(rotten)
}
