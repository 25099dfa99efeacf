//! The disks that are mounted in a folder.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const TABLE: &str = "/proc/self/mountinfo";

/// One line of the mount table.
#[derive(Debug, PartialEq, Eq)]
pub struct Mount {
    /// The mount point, relative to the folder. Empty for the folder itself.
    pub place: PathBuf,
    line: Vec<u8>,
}

/// The mounts on or in the canonical path `top`. There are none without `/proc`.
/// A folder that is bound onto itself, as in a sandbox, shows the same files and does not count.
pub fn within(top: &Path) -> Vec<Mount> {
    in_table(&table(), top)
}

/// Whether [`within`] counts neither the mount with this `id`, nor any other at its place.
pub fn is_bound_onto_itself(id: u64) -> bool {
    has_no_disk(&rows_of(&table()), id)
}

/// Tells when anything is mounted or unmounted.
pub struct Changes(Option<AsyncFd<File>>);

impl Changes {
    #[expect(unsafe_code, reason = "tokio cannot know that a `File` keeps its descriptor")]
    pub fn from_now() -> Self {
        // SAFETY: it owns the file, whose descriptor stays open and the same.
        let register = |it| unsafe { AsyncFd::register_with_interest(it, Interest::PRIORITY) }.ok();
        Self(File::open(TABLE).ok().and_then(register))
    }

    /// Never returns without `/proc`.
    pub async fn next(&self) {
        if let Some(table) = &self.0
            && let Ok(mut change) = table.ready(Interest::PRIORITY).await
        {
            return change.clear_ready();
        }
        std::future::pending().await
    }
}

fn has_no_disk(rows: &[Row], id: u64) -> bool {
    let id = id.to_string();
    rows.iter().find(|row| row.id == id.as_bytes()).is_some_and(|top| {
        rows.iter().filter(|row| row.point == top.point).all(|row| row.is_onto_itself(rows))
    })
}

fn table() -> Vec<u8> {
    std::fs::read(TABLE).unwrap_or_default()
}

fn rows_of(table: &[u8]) -> Vec<Row<'_>> {
    table.split(|byte| *byte == b'\n').filter_map(Row::of).collect()
}

/// The FUSE mounts that name a local folder as their source, as those of bindfs do.
pub struct Fronts(Vec<(PathBuf, PathBuf)>);

impl Fronts {
    /// There are none without `/proc`.
    pub fn read() -> Self {
        let table = table();
        let rows = rows_of(&table).into_iter();
        Self(rows.filter_map(|it| Some((it.fuse_source()?, it.point))).collect())
    }

    /// Where the latest such mount says that the file at the canonical `path` really is.
    pub fn behind(&self, path: &Path) -> Option<PathBuf> {
        self.0
            .iter()
            .rev()
            .find_map(|(source, point)| Some(source.join(path.strip_prefix(point).ok()?)))
    }
}

/// The fields of a line that say what is mounted where.
struct Row<'a> {
    id: &'a [u8],
    parent: &'a [u8],
    device: &'a [u8],
    /// The folder of the device that is shown at `point`.
    root: PathBuf,
    point: PathBuf,
    line: &'a [u8],
}

impl<'a> Row<'a> {
    fn of(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.split(|byte| *byte == b' ');
        let (id, parent, device) = (fields.next()?, fields.next()?, fields.next()?);
        let mut path = || Some(PathBuf::from(OsStr::from_bytes(&unescaped(fields.next()?)?)));
        Some(Self { id, parent, device, root: path()?, point: path()?, line })
    }

    fn fuse_source(&self) -> Option<PathBuf> {
        let mut fields = self.line.split(|byte| *byte == b' ').skip_while(|it| *it != b"-");
        let (kind, source) = (fields.nth(1)?, unescaped(fields.next()?)?);
        let source = Path::new(OsStr::from_bytes(&source)).join(self.root.strip_prefix("/").ok()?);
        (kind.starts_with(b"fuse") && source.is_absolute()).then_some(source)
    }

    fn is_onto_itself(&self, all: &[Self]) -> bool {
        all.iter().any(|it| it.id == self.parent && it.id != self.id && self.shows_the_same_as(it))
    }

    fn shows_the_same_as(&self, parent: &Self) -> bool {
        let below = self.point.strip_prefix(&parent.point);
        self.device == parent.device && below.is_ok_and(|it| parent.root.join(it) == self.root)
    }
}

fn in_table(table: &[u8], top: &Path) -> Vec<Mount> {
    let rows = rows_of(table);
    let mount = |row: &Row| {
        let place = row.point.strip_prefix(top).ok()?.into();
        (!row.is_onto_itself(&rows)).then(|| Mount { place, line: row.line.into() })
    };
    rows.iter().filter_map(mount).collect()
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
    fn a_folder_that_is_bound_onto_itself_is_no_disk() {
        let table = b"1 0 8:1 /vol /srv rw\n2 1 8:1 /vol/show /srv/show rw\n\
            3 2 8:1 /vol/show/out /srv/show/out ro\n4 2 8:1 /vol/other /srv/show/in rw\n";
        let places = in_table(table, Path::new("/srv/show")).into_iter().map(|it| it.place);
        assert_eq!(Vec::from_iter(places), [PathBuf::from("in")]);
    }

    #[test]
    fn a_disk_that_is_also_bound_onto_itself_stays_a_disk() {
        let table = b"1 0 8:1 / / rw\n2 1 8:2 / /show/renders rw\n3 2 8:2 / /show/renders rw\n\
            4 1 8:1 /show/out /show/out rw\n5 4 8:1 /show/out /show/out ro\n";
        let found = [2, 3, 4, 5, 6].map(|id| has_no_disk(&rows_of(table), id));
        assert_eq!(found, [false, false, true, true, false]);
    }

    #[test]
    fn only_mounts_on_or_in_the_folder_count() {
        let table =
            b"1 0 8:1 / / rw\n2 1 8:2 / /my\\040show rw\n3 2 8:3 / /my\\040show/a\\134b rw\n\
            4 1 8:4 / /my\\040shows rw\n";
        let places = in_table(table, Path::new("/my show")).into_iter().map(|it| it.place);
        assert_eq!(Vec::from_iter(places), ["", "a\\b"].map(PathBuf::from));
    }
}
