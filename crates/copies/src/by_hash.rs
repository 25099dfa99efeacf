//! Downloads into a mirror's store, where a file is named after its hash.

use std::collections::HashMap;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_content::FileEntry;
use countdown_model::{Hash, Refusal, SharePath};

use super::download::{download_to, open_destination};
use super::{Existing, Progress};
use crate::{Inventory, Remote};

/// Downloads `files` for a mirror. Each has another hash, and goes
/// to the path in `store` that `place` gives for that hash. Its working files have that name
/// with an extension, so a download of any version resumes them. Unchanged pieces come from
/// the local file that `earlier_takes` has for a hash.
///
/// It replaces files that differ, and leaves all in the page cache, as they are about to be read.
pub async fn download_by_hash(
    version: &impl Remote,
    store: &Path,
    files: &[(SharePath, FileEntry)],
    earlier_takes: HashMap<Hash, PathBuf>,
    place: fn(Hash) -> SharePath,
    report: impl FnMut(&Progress),
) -> Result<Progress, Refusal> {
    let mut to = open_destination(version, store, Existing::Replace, u64::MAX).await?;
    let sources = files.iter().map(|(path, entry)| (entry.hash, path.clone()));
    to.sources = Arc::new(HashMap::from_iter(sources));
    to.earlier_takes = earlier_takes.into();
    let files = files.iter().map(|(_, entry)| (place(entry.hash), *entry)).collect();
    download_to(version, to, Inventory { files, ..Inventory::default() }, report, pending()).await
}
