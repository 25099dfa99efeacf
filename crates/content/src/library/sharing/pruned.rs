//! Remembers the files in other owners' folders that an owner's mirror has deleted, in 8 bytes each.
//!
//! Another owner may have taken one of them back, and nothing else would then tell a copy of it from
//! new work.

use std::collections::HashSet;
use std::path::PathBuf;

use countdown_model::SharePath;

use crate::FileEntry;
use crate::codec::Format;
use crate::library::LibraryError;
use crate::library::layout::{self, ShareDir};

const FORMAT: Format = Format { magic: *b"CNTDNPRN", version: 1 };
/// The oldest go first.
const MOST: usize = 1 << 20;

/// Stands for a file's path, bytes and executable bit.
pub(in crate::library) type Trace = [u8; 8];

pub(in crate::library) fn trace(path: &SharePath, file: &FileEntry) -> Trace {
    let mode = [u8::from(file.attributes.executable)];
    let hash = blake3::hash(&[&file.hash.0, &mode[..], path.as_str().as_bytes()].concat());
    std::array::from_fn(|byte| hash.as_bytes()[byte])
}

pub(in crate::library) fn note(
    share_dir: &ShareDir,
    traces: &HashSet<Trace>,
) -> Result<(), LibraryError> {
    if traces.is_empty() {
        return Ok(());
    }
    let mut all = load(share_dir);
    all.retain(|it| !traces.contains(it));
    all.extend(traces);
    layout::write(&file(share_dir), &FORMAT, all[all.len().saturating_sub(MOST)..].as_flattened())
}

/// A record that cannot be read has none.
pub(super) fn load(share_dir: &ShareDir) -> Vec<Trace> {
    let read = layout::read(&file(share_dir), &FORMAT, |it| Some(it.as_chunks().0.to_vec()));
    read.ok().flatten().unwrap_or_default()
}

pub(super) fn file(share_dir: &ShareDir) -> PathBuf {
    share_dir.dir.join("pruned")
}
