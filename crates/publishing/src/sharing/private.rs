//! Keeps a device's own data out of every version, whatever path leads to it.

use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use countdown_content::store::{Item, Run, Scan};
use countdown_content::{FileEntry, LibraryError, Unshareable};

/// The name of the key in any device's home, and a word that every such file has.
const KEY_NAME: &str = "device.key";
const KEY_MARK: &str = "\"ed25519_seed\"";
const KEY_MAX_BYTES: u64 = 4096;

/// Fails if the scan has entered one of the `private` folders, under any name.
pub(super) fn require_no_folder(
    run: &Run,
    scan: &Scan,
    private: &[PathBuf],
) -> Result<(), LibraryError> {
    let private = private.iter().filter_map(|place| place.metadata().ok());
    let private: Vec<_> = private.map(|it| (it.dev(), it.ino())).collect();
    match scan.folders.iter().any(|folder| private.contains(&folder.device_and_inode)) {
        true => Err(LibraryError::HoldsLibrary(run.folder.to_path_buf())),
        false => Ok(()),
    }
}

/// Makes unshareable each hashed file that has the bytes of a `private` file, or is any device's key.
pub(super) fn take_out_keys(run: &Run, scan: &mut Scan, private: &[PathBuf]) {
    let private = private.iter().filter_map(|place| fs::read(place).ok());
    let private: Vec<_> = private.map(|bytes| FileEntry::of(&bytes).content()).collect();
    for item in scan.folders.iter_mut().flat_map(|folder| &mut folder.items) {
        let Some(copy) = &item.copy else { continue };
        if private.contains(&copy.entry.content()) || may_be_a_key(run, item) {
            item.copy = None;
            let place = run.folder.join(item.on_disk());
            scan.unshareable.push(Unshareable::new(place, "it is a device's private key"));
        }
    }
}

fn may_be_a_key(run: &Run, item: &Item) -> bool {
    if item.path.name() != KEY_NAME {
        return false;
    }
    let (file, mut bytes) = (run.tree.entry(item.on_disk()), Vec::new());
    file.and_then(|file| file.take(KEY_MAX_BYTES).read_to_end(&mut bytes)).is_err()
        || bytes.windows(KEY_MARK.len()).any(|it| it == KEY_MARK.as_bytes())
}
