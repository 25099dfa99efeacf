//! The disks that are mounted in a folder.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// One line of the mount table.
#[derive(Debug, PartialEq, Eq)]
pub struct Mount {
    /// The mount point, relative to the folder. Empty for the folder itself.
    pub place: PathBuf,
    line: Vec<u8>,
}

/// The mounts on or in the canonical path `top`. There are none without `/proc`.
pub fn within(top: &Path) -> Vec<Mount> {
    in_table(&std::fs::read("/proc/self/mountinfo").unwrap_or_default(), top)
}

fn in_table(table: &[u8], top: &Path) -> Vec<Mount> {
    let mount = |line: &[u8]| {
        let point = unescaped(line.split(|byte| *byte == b' ').nth(4)?)?;
        let place = Path::new(OsStr::from_bytes(&point)).strip_prefix(top).ok()?.into();
        Some(Mount { place, line: line.into() })
    };
    table.split(|byte| *byte == b'\n').filter_map(mount).collect()
}

/// The table writes white space and backslashes as a backslash and three octal digits.
fn unescaped(field: &[u8]) -> Option<Vec<u8>> {
    let mut parts = field.split(|byte| *byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend(rest);
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_mounts_on_or_in_the_folder_count() {
        let table =
            b"1 0 8:1 / / rw\n2 1 8:2 / /my\\040show rw\n3 2 8:3 / /my\\040show/a\\134b rw\n\
            4 1 8:4 / /my\\040shows rw\n";
        let places = in_table(table, Path::new("/my show")).into_iter().map(|it| it.place);
        assert_eq!(Vec::from_iter(places), ["", "a\\b"].map(PathBuf::from));
    }
}
