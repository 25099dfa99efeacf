//! The library's own files. Each starts with a magic and a format version, and appears whole or not at all.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use tempfile::NamedTempFile;

use super::LibraryError;
use crate::codec::Format;

const DRAFT_PREFIX: &str = ".draft-";

pub(super) type Checksum = [u8; 16];

pub(super) fn checksum(bytes: &[u8]) -> Checksum {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|byte| hash.as_bytes()[byte])
}

/// A private file beside `path` that starts with `format`, and vanishes unless it is given a name.
pub(super) fn draft(path: &Path, format: &Format) -> io::Result<NamedTempFile> {
    let mut draft = empty_draft(path)?;
    draft.write_all(&format.header()).map(|()| draft)
}

/// The same, which takes no block until it is written.
pub(super) fn empty_draft(path: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::with_prefix_in(DRAFT_PREFIX, path.with_file_name(""))
}

pub(super) fn is_draft(name: &str) -> bool {
    name.starts_with(DRAFT_PREFIX)
}

/// Makes `draft` the file at `path`, durably.
pub(super) fn commit(draft: NamedTempFile, path: &Path) -> io::Result<()> {
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(path.with_file_name(""))?.sync_all()
}

/// Opens a file, and checks that it is in `format`.
pub(super) fn open(path: &Path, format: &Format) -> io::Result<File> {
    let (mut file, mut header) = (File::open(path)?, [0; Format::BYTES]);
    file.read_exact(&mut header)?;
    format.body(&header).map_err(io::Error::other)?;
    Ok(file)
}

/// A small file as `parse` reads it, or `None` if there is no such file.
pub fn read<T>(
    path: &Path,
    format: &Format,
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<Option<T>, LibraryError> {
    let mut body = Vec::new();
    let parsed = match open(path, format).and_then(|mut file| file.read_to_end(&mut body)) {
        Ok(_) => parse(&body).map(Some).ok_or_else(|| io::Error::other("it is damaged")),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    };
    parsed.map_err(LibraryError::store(path))
}

pub(super) fn names_in(dir: &Path) -> Result<Vec<String>, LibraryError> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
    match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => {
            entries.and_then(|all| all.map(name).collect()).map_err(LibraryError::store(dir))
        }
    }
}

pub fn write(path: &Path, format: &Format, body: &[u8]) -> Result<(), LibraryError> {
    let written = draft(path, format).and_then(|mut draft| {
        draft.write_all(body)?;
        commit(draft, path)
    });
    let is_there = || matches!(read(path, format, |it| Some(it == body)), Ok(Some(true)));
    let written = written.or_else(|error| match error.kind() {
        // A full disk must not fail a look that has found nothing to change.
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded if is_there() => {
            File::open(path.with_file_name(""))?.sync_all()
        }
        _ => Err(error),
    });
    written.map_err(LibraryError::store(path))
}

pub(super) fn remove(path: &Path) -> Result<(), LibraryError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(LibraryError::store(path)),
    }
}
