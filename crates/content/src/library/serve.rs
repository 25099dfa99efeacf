//! Answers from the library's files, through two caches that all libraries in a process share.

use std::sync::Arc;

use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Refusal, SharePath};

use super::open_versions::{FILES, Key};
use super::served_file::MAX_TREE_MEMORY;
use super::stored_version::StoredVersion;
use super::{Library, LibraryError, problems, quick_open};
use crate::fault::Fault;
use crate::range::Blocks;
use crate::source::{self, Admitted, Wanted};
use crate::verified_tree::VerifiedTree;
use crate::{Source, Unserved, Wait};

impl Source for Library {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        // A page of a listing takes milliseconds even from memory, too long for a thread of reads.
        if wait == Wait::No && !matches!(operation, Operation::Read { .. }) {
            return Err(Unserved::WouldBlock);
        }
        let key = Key { library: self.serial, share: terms.share, root: terms.root };
        let admitted = Admitted::new(terms, operation)?;
        if wait == Wait::No
            && let Some(answered) = answer_again(key, &admitted, out)
        {
            return answered;
        }
        let answer = |out: &mut Vec<u8>| {
            let version = self.version(key, wait)?;
            let read =
                |wanted: &Wanted, out: &mut Vec<u8>| self.read(key, &version, wanted, wait, out);
            source::answer(version.top(wait)?, &admitted, out, read)
        };
        answer(out)
            .inspect_err(|fault| self.note_damaged_record(key, fault))
            .map_err(|fault| fault.told(operation))
    }
}

impl Library {
    fn read(
        &self,
        key: Key,
        version: &StoredVersion,
        wanted: &Wanted,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        if wait == Wait::Yes && VerifiedTree::memory_used() > MAX_TREE_MEMORY {
            FILES.clear();
        }
        let name = (key, wanted.path.clone());
        if let Some(file) = FILES.get(&name) {
            match file.read(&wanted.blocks, wait, out) {
                // It may only have been replaced, by a file that is just as good.
                Err(Fault::Damaged(_) | Fault::Unreadable(_)) => drop(FILES.remove(&name)),
                done => return done,
            }
        }
        if wait == Wait::No {
            return Ok(quick_open::read(key, version, wanted, out)?);
        }
        version.share_dir.refresh()?;
        quick_open::prepare(key, version, wanted);
        let opened = self.open_and_read(key.share, version, wanted, out);
        FILES.insert(name, Arc::new(opened.inspect_err(|_| quick_open::forget(key))?));
        Ok(())
    }

    /// Damage to a shared file is dealt with in `read`, so any that is left is the library's own.
    fn note_damaged_record(&self, key: Key, fault: &Fault) {
        if !matches!(fault, Fault::Unserved(_))
            && let Ok(Some(share_dir)) = self.layout.bound(key.share, key.root)
            && problems::find(&share_dir, key.root, &SharePath::root()).is_none()
        {
            problems::withdraw(&share_dir, key.root, &SharePath::root(), (0, 0), fault);
        }
    }
}

/// The usual read: of a file that is open, by a holder who knows its entry. It needs no manifest.
/// Anything else, and any fault, is left to the full path.
fn answer_again(key: Key, admitted: &Admitted, out: &mut Vec<u8>) -> Option<Result<(), Unserved>> {
    let (path, offset, length) = admitted.bare_read()?;
    let file = FILES.get(&(key, path.clone()))?;
    match file.read_again(&Blocks::touched_by(file.entry(), offset, length)?, out) {
        Ok(()) => Some(Ok(())),
        Err(Fault::Unserved(Unserved::Loading)) => Some(Err(Unserved::Loading)),
        Err(_) => None,
    }
}

impl Drop for Library {
    fn drop(&mut self) {
        self.close_versions();
    }
}

/// The details name this device's folders, so they go to its log and not to the holder.
impl From<LibraryError> for Fault {
    fn from(error: LibraryError) -> Self {
        tracing::warn!("{error}");
        Refusal::Unavailable("the peer cannot read its library; see its log".into()).into()
    }
}
