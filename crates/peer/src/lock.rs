//! Proof, for the next run on this machine, that this one is dead.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_host::{RuntimeFile, machine};
use countdown_model::command::RunLocation;
use countdown_model::{DeviceId, Hash};

/// The file starts with a random token. One that replaces a deleted file has a name after that.
const TOKEN_BYTES: usize = 16;

/// A lock on one device's right to serve from this machine, kept outside the device's home. The
/// kernel frees it when the process ends, but not when it is paused. Hold it while the peer runs.
pub struct MachineLock {
    location: RunLocation,
    _file: RuntimeFile,
}

impl MachineLock {
    /// Fails with `WouldBlock` while another run of `device` lives on this machine.
    pub fn acquire(device: DeviceId) -> io::Result<Self> {
        Self::at(&machine::runtime_folder()?.join(format!("peer-{device}.lock")))
    }

    /// What the run tells the ledger.
    pub fn location(&self) -> RunLocation {
        self.location
    }

    fn at(path: &Path) -> io::Result<Self> {
        let file = RuntimeFile::lock(path, keep_name).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => io::Error::new(
                ErrorKind::WouldBlock,
                "this device is already serving on this machine; stop that process first",
            ),
            _ => error,
        })?;
        if file.read()?.0.is_empty() {
            file.write(&rand::random::<[u8; TOKEN_BYTES]>())?;
        }
        let (contents, metadata) = file.read()?;
        let (lock, boot) = (name(&contents, &metadata), machine::boot_id()?);
        // A machine with no lasting id counts as another machine after each boot.
        let machine = machine::machine_id().unwrap_or(boot);
        Ok(Self { location: RunLocation { machine, boot, lock }, _file: file })
    }
}

/// A copy of the file is another lock, since the old run may still hold the first. So the name
/// mixes the token with where the file is, and then with whatever follows the token.
fn name(contents: &[u8], file: &Metadata) -> Hash {
    let (token, offset) = contents.split_at(TOKEN_BYTES.min(contents.len()));
    let place = [file.dev(), file.ino()].map(u64::to_le_bytes);
    let mut name: [u8; 32] = blake3::hash(&[token, place.as_flattened()].concat()).into();
    name.iter_mut().zip(offset).for_each(|(byte, offset)| *byte ^= offset);
    Hash(name)
}

/// The contents that give `new`, and no other file, the name of the deleted file `old`. Only the
/// run that holds a name hands it on, so whoever next locks `new` has outlived that run.
fn keep_name(contents: Vec<u8>, old: &Metadata, new: &Metadata) -> Vec<u8> {
    let token = rand::random::<[u8; TOKEN_BYTES]>();
    let offset = name(&[&token[..], &name(&contents, old).0].concat(), new);
    [&token[..], &offset.0].concat()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn name_at(path: &Path) -> Hash {
        MachineLock::at(path).unwrap().location().lock
    }

    #[test]
    fn only_the_same_lock_taken_again_proves_a_run_dead() {
        let folder = tempfile::tempdir().unwrap();
        let [path, copy] = ["lock", "copy"].map(|name| folder.path().join(name));
        let first = MachineLock::at(&path).unwrap();
        let held = first.location();
        assert_eq!(MachineLock::at(&path).err().unwrap().kind(), ErrorKind::WouldBlock);
        fs::copy(&path, &copy).unwrap();
        assert_ne!(name_at(&copy), held.lock);
        drop(first);
        assert_eq!(MachineLock::at(&path).unwrap().location(), held);

        fs::remove_file(&path).unwrap();
        assert_ne!(name_at(&path), held.lock);
    }

    #[test]
    fn a_lock_that_is_deleted_under_its_run_keeps_its_name_and_no_other_file_gets_it() {
        let folder = tempfile::tempdir().unwrap();
        let [path, moved, copy] = ["lock", "moved", "copy"].map(|name| folder.path().join(name));
        let run = MachineLock::at(&path).unwrap();
        let held = run.location().lock;
        fs::rename(&path, &moved).unwrap();
        drop(run);
        fs::copy(&path, &copy).unwrap();
        assert_eq!(name_at(&path), held);
        assert_ne!(name_at(&moved), held);
        assert_ne!(name_at(&copy), held);
    }
}
