//! What a folder's name stands for at present. No event says when that changes.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_content::Excludes;

/// Differs once the folder is swapped, a disk in it is mounted or unmounted, or its ignore file
/// changes. That may be a link to where no watch sees it.
#[derive(PartialEq, Eq)]
pub struct Anchor {
    /// Canonical.
    pub top: PathBuf,
    device_and_inode: (u64, u64),
    /// The lines of the mount table for mounts on or in `top`.
    mounts: Vec<Vec<u8>>,
    /// The ignore file's inode, size and time of change.
    ignore_file: Option<(u64, u64, i64, i64)>,
}

impl Anchor {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let top = folder.canonicalize()?;
        let metadata = top.metadata()?;
        // Without `/proc`, the next walk finds a new disk.
        let table = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
        let mounts = mounts_within(&table, &top).map(Vec::from).collect();
        let ignore_file = top.join(Excludes::FILE).metadata().ok();
        let ignore_file = ignore_file.map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        Ok(Self { top, device_and_inode: (metadata.dev(), metadata.ino()), mounts, ignore_file })
    }
}

fn mounts_within<'a>(table: &'a [u8], top: &Path) -> impl Iterator<Item = &'a [u8]> {
    let escape = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    let top: Vec<u8> = top.as_os_str().as_bytes().iter().flat_map(escape).collect();
    table.split(|byte| *byte == b'\n').filter(move |line| {
        let mount_point = line.split(|byte| *byte == b' ').nth(4).unwrap_or_default();
        matches!(mount_point.strip_prefix(&top[..]), Some([] | [b'/', ..]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_mounts_on_or_in_the_folder_count() {
        let table = b"1 0 8:1 / / rw\n2 1 8:2 / /my\\040show rw\n3 2 8:3 / /my\\040show/a rw\n\
            4 1 8:4 / /my\\040shows rw\n";
        let ids: Vec<_> = mounts_within(table, Path::new("/my show")).map(|it| it[0]).collect();
        assert_eq!(ids, b"23");
    }
}
