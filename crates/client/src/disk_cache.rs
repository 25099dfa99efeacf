//! Pages of listings on disk, so that a second `ls` costs nothing.
//!
//! A page is kept as the peer sent it, proof and all, and is verified again when it is loaded. So
//! the cache needs no fsync, and a page that is torn, tampered with or of another format is simply
//! fetched again.

use std::collections::HashSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use countdown_content::upgrade_page;
use countdown_host::errands::Errands;
use countdown_host::{Patience, files};
use countdown_model::{CapId, GroupId, Scope, ShareId, SharePath};

use crate::timing::CACHE_WAIT;

const HEADER: &[u8] = b"countdown listing 2\n";
const HEADER_1: &[u8] = b"countdown listing 1\n";
/// The pages of capabilities older than the latest this many are deleted.
const MAX_CAPABILITIES: usize = 256;

static PAGES: Patience = Patience::new(CACHE_WAIT);
/// The small files in the cache by which a device's processes keep in step.
pub(crate) static ERRANDS: Errands = Errands::new();

/// A share's number, the group that gave that number out, and what a capability covers of the share.
pub(crate) type Label = (ShareId, GroupId, Scope);

/// One capability's pages.
pub(crate) struct DiskCache {
    folder: PathBuf,
    /// The file that says what they are of.
    label: PathBuf,
}

impl DiskCache {
    pub fn new(cache_dir: &Path, cap: CapId) -> Self {
        let [folder, label] =
            ["listings", "labels"].map(|it| cache_dir.join(it).join(cap.to_string()));
        Self { folder, label }
    }

    /// The capabilities that have pages here.
    pub fn capabilities(cache_dir: &Path) -> Vec<CapId> {
        let folders = fs::read_dir(cache_dir.join("listings")).into_iter().flatten().flatten();
        folders.filter_map(|folder| folder.file_name().to_str()?.parse().ok()).collect()
    }

    /// The unverified body of a page.
    pub async fn load(&self, scope: &Scope, path: &SharePath, cursor: u64) -> Option<Bytes> {
        let file = self.file(path, cursor);
        let page = Bytes::from(PAGES.run(|| fs::read(file)).await.ok()?);
        if let Some(page) = page.strip_prefix(HEADER_1) {
            return upgrade_page(page, scope.covers(path)).map(Bytes::from);
        }
        page.starts_with(HEADER).then(|| page.slice(HEADER.len()..))
    }

    /// When a page was stored. It waits for the disk.
    pub fn stored_at(&self, path: &SharePath, cursor: u64) -> Option<SystemTime> {
        self.file(path, cursor).metadata().and_then(|it| it.modified()).ok()
    }

    /// A failure costs only a unit next time, so it is logged and no more.
    pub async fn store(&self, path: &SharePath, cursor: u64, body: Bytes) {
        let (folder, file) = (self.folder.clone(), self.file(path, cursor));
        let write = PAGES.run(move || {
            if !folder.exists() {
                files::private_folder(&folder)?;
                folder.parent().map_or(Ok(()), prune)?;
            }
            fs::write(file, [HEADER, &body].concat())
        });
        if let Err(error) = write.await {
            tracing::warn!(folder = %self.folder.display(), %error, "a listing was not cached");
        }
    }

    /// Notes what the pages are of, since a restored group cannot say. It waits for the disk.
    pub fn set_label(&self, label: &Label) {
        if self.label().as_ref() != Some(label)
            && let Ok(bytes) = postcard::to_stdvec(label)
            && let Some(labels) = self.label.parent()
        {
            let written =
                files::private_folder(labels).and_then(|()| fs::write(&self.label, bytes));
            written.and_then(|()| prune(labels)).ok();
        }
    }

    pub fn label(&self) -> Option<Label> {
        postcard::from_bytes(&fs::read(&self.label).ok()?).ok()
    }

    pub async fn clear(&self) {
        let (folder, label) = (self.folder.clone(), self.label.clone());
        PAGES.run(|| fs::remove_dir_all(folder).and(fs::remove_file(label))).await.ok();
    }

    /// Deletes the pages of `paths`, or with `keep` those of all other paths. It waits for the disk.
    pub fn thin<'a>(&self, paths: impl Iterator<Item = &'a SharePath>, keep: bool) {
        let stems: HashSet<String> = paths.map(stem).collect();
        for page in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let name = page.file_name();
            let its = name.to_str().and_then(|name| name.split_once('-'));
            if its.is_some_and(|(stem, _)| stems.contains(stem) != keep) {
                fs::remove_file(page.path()).ok();
            }
        }
    }

    fn file(&self, path: &SharePath, cursor: u64) -> PathBuf {
        self.folder.join(format!("{}-{cursor}", stem(path)))
    }
}

fn stem(path: &SharePath) -> String {
    blake3::hash(path.as_str().as_bytes()).to_string()
}

/// Deletes all but the latest entries of `folder`, which has one for each capability.
pub(crate) fn prune(folder: &Path) -> io::Result<()> {
    prune_among(folder, "")
}

/// The same, for just the entries that have `mark` in their names.
pub(crate) fn prune_among(folder: &Path, mark: &str) -> io::Result<()> {
    let is_marked = |it: &fs::DirEntry| it.file_name().to_string_lossy().contains(mark);
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut all: Vec<_> =
        fs::read_dir(folder)?.flatten().filter(is_marked).filter_map(dated).collect();
    all.sort();
    for (_, path) in all.iter().rev().skip(MAX_CAPABILITIES) {
        fs::remove_file(path).or_else(|_| fs::remove_dir_all(path)).ok();
    }
    Ok(())
}
