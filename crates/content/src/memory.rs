//! Files in memory, served with the same proofs as files on disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use countdown_model::command::Version;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use parking_lot::RwLock;

use crate::codec::{Reader, Truncated};
use crate::file_tree::{FileTree, ReadAt};
use crate::source::{self, Admitted};
use crate::verified_tree::VerifiedTree;
use crate::{FileEntry, Manifest, Source, Unserved, Wait};

/// A source for tests and simulation. It never blocks, starts no thread and draws no randomness:
/// the same files always have the same root, so its salts are no secret.
#[derive(Default)]
pub struct MemorySource {
    versions: RwLock<BTreeMap<(ShareId, Hash), Stored>>,
}

struct Stored {
    manifest: Manifest,
    files: BTreeMap<SharePath, File>,
}

struct File {
    checked: VerifiedTree,
    bytes: Bytes,
    tree: Vec<u8>,
}

impl MemorySource {
    /// A source that holds nothing yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves `files` as a version of `share`. The root does not depend on `share`.
    pub fn add(
        &self,
        share: ShareId,
        files: impl IntoIterator<Item = (SharePath, Bytes)>,
    ) -> Result<Version, Refusal> {
        let files: Vec<_> =
            files.into_iter().map(|(path, bytes)| (path, File::new(bytes))).collect();
        let rows = files.iter().map(|(path, file)| (path.clone(), file.checked.file()));
        let manifest = Manifest::build(&[0; 32], rows, [])?;
        let version = manifest.version();
        let stored = Stored { manifest, files: files.into_iter().collect() };
        self.versions.write().insert((share, version.root), stored);
        Ok(version)
    }

    /// The manifest of a version that was added.
    pub fn manifest(&self, share: ShareId, root: Hash) -> Option<Manifest> {
        self.versions.read().get(&(share, root)).map(|stored| stored.manifest.clone())
    }
}

impl Source for MemorySource {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        _: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let admitted = Admitted::new(terms, operation)?;
        let versions = self.versions.read();
        let stored = versions.get(&(terms.share, terms.root)).ok_or(Refusal::NotHere)?;
        let answered = source::answer(&*stored.manifest.top, &admitted, out, |wanted, out| {
            let file = &stored.files[wanted.path];
            file.checked.write(&wanted.blocks, copy_from(&file.bytes), copy_from(&file.tree), out)
        });
        answered.map_err(|fault| fault.told(operation))
    }
}

impl File {
    fn new(bytes: Bytes) -> Self {
        let (size, mut tree) = (bytes.len() as u64, Vec::new());
        let leaves: Vec<_> = FileTree::of(size).hash_leaves(0, &bytes).collect();
        let hash = FileTree::finish(FileTree::of(size).write_groups(&leaves, &mut tree), &mut tree);
        Self { checked: VerifiedTree::new(FileEntry::new(size, hash)), bytes, tree }
    }
}

fn copy_from(bytes: &[u8]) -> impl ReadAt {
    move |offset, buffer| {
        let rest = bytes.get(offset as usize..).ok_or(Truncated)?;
        buffer.copy_from_slice(Reader(rest).take(buffer.len())?);
        Ok(())
    }
}
