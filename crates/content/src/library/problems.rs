//! Withdrawn files. Each is a note on disk, so that `status` in another process can list it, a
//! restart does not forget it, and sharing again knows to rehash it whatever its stamp says.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use countdown_model::{Hash, Name, SharePath};

use super::LibraryError;
use super::layout::ShareDir;
use super::small_files;
use crate::codec::{Format, Reader};
use crate::fault::Fault;

const FORMAT: Format = Format { magic: *b"CNTDNBAD", version: 2 };
/// Has no range, so the file's first byte stands for it.
const FORMAT_1: Format = Format { version: 1, ..FORMAT };

/// A file that is not served for now, because it cannot be read or does not match its hash.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct Problem {
    pub share: Name,
    /// The top folder, if it is the library's own record that is damaged.
    pub path: SharePath,
    /// The version that it was read under.
    pub root: Hash,
    pub reason: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { share, path, reason, .. } = self;
        write!(f, "`{path}` of {share} is withdrawn: {reason}; put it back, or share again")
    }
}

/// A problem as it is stored.
pub(super) struct Note {
    pub problem: Problem,
    /// The offset and length of the read that failed.
    pub range: (u64, u32),
}

/// The note that withdraws `path`. One that cannot be read withdraws nothing, which is safe, as
/// every read is checked.
pub(super) fn find(share_dir: &ShareDir, root: Hash, path: &SharePath) -> Option<Note> {
    read(share_dir, &note(share_dir, root, path)).ok()?
}

pub(super) fn has_none(share_dir: &ShareDir) -> bool {
    notes(share_dir).is_ok_and(|mut notes| notes.next().is_none())
}

/// Notes and logs a problem, unless it is already noted.
pub(super) fn withdraw(
    share_dir: &ShareDir,
    root: Hash,
    path: &SharePath,
    range: (u64, u32),
    fault: &Fault,
) {
    if let Err(error) = record(share_dir, root, path, range, fault) {
        let share = &share_dir.name;
        tracing::warn!(
            "`{path}` of {share} is refused: {fault} (this could not be recorded: {error})"
        );
    }
}

/// Like [`withdraw`], for a caller that relies on the note.
pub(super) fn record(
    share_dir: &ShareDir,
    root: Hash,
    path: &SharePath,
    (offset, length): (u64, u32),
    fault: &Fault,
) -> io::Result<()> {
    let (note, reason) = (note(share_dir, root, path), fault.to_string());
    let fields: [&[u8]; 6] = [
        &offset.to_le_bytes(),
        &length.to_le_bytes(),
        &root.0,
        &(path.as_str().len() as u16).to_le_bytes(),
        path.as_str().as_bytes(),
        reason.as_bytes(),
    ];
    // Not synced: if a power cut loses the note, the next read finds the damage again.
    let write = || -> io::Result<()> {
        let mut draft = small_files::draft(&note, &FORMAT)?;
        draft.write_all(&fields.concat())?;
        // A power cut may have left a note that cannot be read.
        let is_garbled = read(share_dir, &note).is_err();
        let named = if is_garbled { draft.persist(&note) } else { draft.persist_noclobber(&note) };
        Ok(named.map(drop)?)
    };
    let written = write();
    let problem = Problem { share: share_dir.name.clone(), path: path.clone(), root, reason };
    match written {
        Ok(()) => tracing::warn!("{problem}"),
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

/// Removes the note of a problem that is over.
pub(super) fn restore(share_dir: &ShareDir, Problem { share, path, root, .. }: &Problem) {
    if fs::remove_file(note(share_dir, *root, path)).is_ok() {
        tracing::info!("`{path}` of {share} is no longer withdrawn");
    }
}

pub(super) fn list(share_dir: &ShareDir) -> Result<Vec<Note>, LibraryError> {
    let unreadable = |error: LibraryError| {
        let (path, root, reason) = (SharePath::root(), Hash::default(), error.to_string());
        let problem = Problem { share: share_dir.name.clone(), path, root, reason };
        Some(Note { problem, range: (0, 0) })
    };
    Ok(notes(share_dir)?
        .filter_map(|note| read(share_dir, &note).unwrap_or_else(unreadable))
        .collect())
}

fn read(share_dir: &ShareDir, note: &Path) -> Result<Option<Note>, LibraryError> {
    let parse = |mut body: Reader, range| {
        let (root, length) = (Hash(body.array().ok()?), body.u16().ok()?);
        let path =
            SharePath::canonical(str::from_utf8(body.take(length.into()).ok()?).ok()?).ok()?;
        let (share, reason) = (share_dir.name.clone(), String::from_utf8_lossy(body.0).into());
        Some(Note { problem: Problem { share, path, root, reason }, range })
    };
    let parse_with_range = |body: &[u8]| {
        let mut body = Reader(body);
        let range = (body.u64().ok()?, body.u32().ok()?);
        parse(body, range)
    };
    small_files::read(note, &FORMAT, parse_with_range).or_else(|error| {
        small_files::read(note, &FORMAT_1, |body| parse(Reader(body), (0, 1))).map_err(|_| error)
    })
}

/// Gives every file another chance. One that is still damaged is withdrawn at its next read.
pub(super) fn clear(share_dir: &ShareDir) -> Result<(), LibraryError> {
    notes(share_dir)?.try_for_each(|note| match fs::remove_file(&note) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(LibraryError::store(&note)),
    })
}

fn notes(share_dir: &ShareDir) -> Result<impl Iterator<Item = PathBuf>, LibraryError> {
    let dir = share_dir.withdrawn();
    let names =
        small_files::names_in(&dir)?.into_iter().filter(|name| !small_files::is_draft(name));
    Ok(names.map(move |name| dir.join(name)))
}

fn note(share_dir: &ShareDir, root: Hash, path: &SharePath) -> PathBuf {
    share_dir.withdrawn().join(blake3::keyed_hash(&root.0, path.as_str().as_bytes()).to_string())
}
