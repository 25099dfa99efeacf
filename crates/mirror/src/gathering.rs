//! Brings into a version's folder the bytes that are on this device already, but do not count there.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::{FileEntry, Library};
use countdown_model::{Hash, ShareId, SharePath};

use crate::deep;
use crate::own_names::OwnNames;
use crate::store::content_among;
use crate::tree::{self, Wanted};

/// The files that a version lacks, and the folder that they belong in.
pub(crate) struct Gathering {
    folder: PathBuf,
    lacking: HashMap<(u64, Hash), (SharePath, FileEntry)>,
    sizes: HashSet<u64>,
}

impl Gathering {
    pub fn new(folder: &Path, files: &[(SharePath, FileEntry)]) -> Self {
        let lacking = HashMap::from_iter(files.iter().map(|it| (it.1.content(), it.clone())));
        let sizes = lacking.keys().map(|(size, _)| *size).collect();
        Self { folder: folder.into(), lacking, sizes }
    }

    /// Links those that lie anywhere in the store with no version knowing of them. That is what a
    /// narrower appointment leaves, or a start without the store's disk. False if there are none.
    pub fn link_orphans(
        mut self,
        store: &OwnNames,
        library: &Library,
        share: ShareId,
    ) -> io::Result<bool> {
        let own = self.folder.canonicalize()?;
        let mut files = Vec::new();
        store.walk(|path, found| {
            if found.is_file() && self.sizes.contains(&found.len()) && !is_deleted(path) {
                files.push((path.to_owned(), found.ino(), found.len()));
            }
            // What cannot be read is fetched.
            Ok(found.is_dir() && path != own && deep::list(path).is_ok())
        })?;
        if files.is_empty() {
            return Ok(false);
        }
        let used = library.used_files(share).map_err(io::Error::other)?;
        let mut known: HashSet<u64> =
            files.iter().filter(|(path, ..)| used.contains(path)).map(|it| it.1).collect();
        let mut has_linked = false;
        for (path, _, size) in files.into_iter().filter(|(_, inode, _)| known.insert(*inode)) {
            let Some(Wanted { source, place, .. }) = self.claim(path, size) else { continue };
            // Whatever has the name lacks these bytes.
            deep::remove_file(&place).ok();
            has_linked |=
                deep::link(&source, &place).or_else(|_| deep::rename(&source, &place)).is_ok();
        }
        Ok(has_linked)
    }

    /// Those that lie in the folders that may be its user's, or may be its own from release 0.4.
    pub fn doubtful_strays(mut self, store: &OwnNames) -> Vec<(PathBuf, FileEntry)> {
        let mut strays = Vec::new();
        for folder in store.doubtful().unwrap_or_default() {
            // What cannot be read is fetched.
            let _ = deep::walk(&folder, |path, found| {
                let is_lacking = |content: &_| self.lacking.contains_key(content);
                if found.is_file()
                    && let Ok(Some(content)) =
                        content_among(path, found.len(), &self.sizes, is_lacking)
                {
                    strays
                        .extend(self.lacking.remove(&content).map(|(_, it)| (path.to_owned(), it)));
                }
                Ok(true)
            });
        }
        strays
    }

    /// Copies those that `strays` still have. They are the user's files, and may be edited in place.
    pub fn copy_strays(
        mut self,
        strays: Vec<(PathBuf, FileEntry)>,
        progress: &(dyn Fn(u64) + Sync),
    ) -> io::Result<()> {
        let claim = |(path, entry): (PathBuf, FileEntry)| {
            progress(entry.size.max(1));
            let is_there = deep::look(&path).is_ok_and(|found| found.is_file());
            (is_there && self.lacking.contains_key(&entry.content()))
                .then(|| self.claim(path, entry.size))?
        };
        let files: Vec<_> = strays.into_iter().filter_map(claim).collect();
        tree::copy_all(self.folder.parent().unwrap_or(&self.folder), &files, progress)
    }

    /// The lacking file whose bytes `source` has, with its folder made.
    fn claim(&mut self, source: PathBuf, size: u64) -> Option<Wanted> {
        let is_lacking = |content: &_| self.lacking.contains_key(content);
        let content = content_among(&source, size, &self.sizes, is_lacking).ok()??;
        let (path, entry) = self.lacking.remove(&content)?;
        let place = self.folder.join(path.as_str());
        deep::make_folders(place.parent()?).ok()?;
        Some(Wanted { source, place, entry })
    }
}

/// FUSE and NFS give such a name to a file that is deleted while it is open. It goes at its last
/// close, under whatever name it has then.
fn is_deleted(file: &Path) -> bool {
    let name = file.file_name().unwrap_or_default().as_encoded_bytes();
    let number = name.strip_prefix(b".fuse_hidden").or_else(|| name.strip_prefix(b".nfs"));
    number.is_some_and(|it| it.len() >= 16 && it.iter().all(u8::is_ascii_hexdigit))
}
