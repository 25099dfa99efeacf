//! Reads the previews of release 0.8. Nothing writes them any more: see `journal/taking-previews-out.md`.
//!
//! A *preview* is the log's next frame as far as it was known, with its entries and without its hints.
//! That release acknowledged entries from one while the log was busy. Each file has two halves, and
//! either may start with a preview.

use std::io;

use crate::Disk;
pub(crate) use crate::format::PREVIEW_FILES as FILES;
use crate::format::{FRAME_HEADER, Frame, Mark};

pub(crate) struct Preview {
    pub previous: Mark,
    pub mark: Mark,
    /// The frame, header included.
    pub bytes: Vec<u8>,
}

/// Whether a copy of a folder has all the files that may hold previews.
pub fn has_previews(disk: &dyn Disk) -> io::Result<bool> {
    let names = disk.list()?;
    Ok(FILES.iter().all(|file| names.iter().any(|name| name == file)))
}

/// Every whole preview in a folder.
pub(crate) fn read_all(disk: &dyn Disk, names: &[String]) -> io::Result<Vec<Preview>> {
    let mut found = Vec::new();
    for name in names.iter().filter(|name| FILES.contains(&name.as_str())) {
        let bytes = disk.open(name)?.read_all()?;
        for half in [&bytes[..], &bytes[bytes.len() / 2..]] {
            if let Some(Frame { previous, mark, records, .. }) = Frame::parse(half) {
                let bytes = half[..FRAME_HEADER + records.len()].to_vec();
                found.push(Preview { previous, mark, bytes });
            }
        }
    }
    Ok(found)
}

/// Leaves the files empty. Only their presence tells a whole copy from one of release 0.8 that lacks them.
pub(crate) fn clear(disk: &dyn Disk) -> io::Result<()> {
    FILES.iter().try_for_each(|name| disk.create(name).map(drop))
}
