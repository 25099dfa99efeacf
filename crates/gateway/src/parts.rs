//! What the device's gateways have given to the tools that keep a part and resume it later.
//!
//! The part outlasts the gateway that sent it, so this record does too. It only grows, by 16 bytes
//! for each content of each path. Without it, those tools resume nothing under a capability that
//! follows.
//!
//! A record is synced before its file is sent, which takes longer than sending a small file. So a
//! gateway that has sent one file records the small files of a listed folder together, in advance.
//! One that is never sent is at worst downloaded whole where it could have been resumed.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use axum::http::{HeaderMap, header};
use countdown_client::{BLOCK_BYTES, Capability};
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::resuming::{Reader, may_have_changed};

/// Of a path's key, and of a content's hash.
const HALF_BYTES: usize = 8;
/// The entries of a folder that are recorded together.
const BATCH: usize = 256;
const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();

/// A path's key, and a content's hash.
type Row = [u8; 2 * HALF_BYTES];

/// The record, which is spread over 256 files. A path's rows are in its own file or its folder's.
pub struct PartsRecord {
    pub folder: Option<PathBuf>,
    /// Rows that this gateway has synced.
    synced: Mutex<LruCache<Row, ()>>,
}

impl PartsRecord {
    pub fn new(folder: Option<PathBuf>) -> Self {
        Self { folder, synced: Mutex::new(LruCache::sparse(MAX_REMEMBERED)) }
    }

    /// Notes that `content` goes to such a tool, unless it may have a part of other bytes.
    ///
    /// Unless the capability `follows`, a path that the record lacks may be read from any byte.
    pub async fn admit(
        &self,
        capability: &Capability,
        follows: bool,
        (path, content): (&SharePath, Hash),
        reader: Reader,
        headers: &HeaderMap,
    ) -> Result<(), Refusal> {
        let Some(resumes) = resumes(reader, headers) else { return Ok(()) };
        let Some(top) = &self.folder else {
            return if resumes && follows { Err(may_have_changed(path)) } else { Ok(()) };
        };
        let (share, folder) = (capability.terms().await?.share, path.parent().unwrap_or_default());
        let own = row(share, path, content);
        if !resumes && self.synced.lock().contains(&own) {
            return Ok(());
        }
        let mut rows = HashSet::from([own]);
        if !self.synced.lock().is_empty() {
            rows.extend(small_neighbours(capability, share, path).unwrap_or_default());
        }
        let files = [path, &folder].map(|it| top.join(&key(share, it).to_hex()[..2]));
        let record = move || {
            let all = || io::Result::Ok([read(&files[0])?, read(&files[1])?].concat());
            let is_safe =
                !resumes || all().is_ok_and(|all| is_only(&all, &own).unwrap_or(!follows));
            is_safe.then(|| add(&files[usize::from(rows.len() > 1)], &rows).map(|()| rows))
        };
        match spawn_blocking(record).await.ok().flatten().ok_or_else(|| may_have_changed(path))? {
            Ok(rows) => rows.into_iter().for_each(|row| _ = self.synced.lock().put(row, ())),
            Err(error) => {
                tracing::warn!("a download was not recorded, so do not resume it: {error}")
            }
        }
        Ok(())
    }
}

fn key(share: ShareId, path: &SharePath) -> blake3::Hash {
    blake3::hash(format!("{share}/{path}").as_bytes())
}

fn row(share: ShareId, path: &SharePath, content: Hash) -> Row {
    let mut row = Row::default();
    row[..HALF_BYTES].copy_from_slice(&key(share, path).as_bytes()[..HALF_BYTES]);
    row[HALF_BYTES..].copy_from_slice(&content.0[..HALF_BYTES]);
    row
}

/// The rows of the small files in the batch of `path`, if its folder was listed.
fn small_neighbours(capability: &Capability, share: ShareId, path: &SharePath) -> Option<Vec<Row>> {
    let folder = path.parent()?;
    let entries = capability.cached_entries(&folder)?;
    let place = entries.partition_point(|entry| entry.name.as_str() < path.name());
    let rows = entries.chunks(BATCH).nth(place / BATCH)?.iter().filter_map(|entry| {
        let file = entry.kind.file().filter(|file| file.size <= BLOCK_BYTES)?;
        Some(row(share, &folder.join(&entry.name).ok()?, file.hash))
    });
    Some(rows.collect())
}

/// `None` for any other reader. A player seeks with the same ranges, so the tools are known by name.
fn resumes(reader: Reader, headers: &HeaderMap) -> Option<bool> {
    let tool = headers.get(header::USER_AGENT)?.to_str().ok()?.split('/').next()?;
    match (tool, reader) {
        _ if !["aria2", "Axel", "curl", "lftp", "Wget"].contains(&tool) => None,
        (_, Reader::Begins) => Some(false),
        // These fetch a file in several parts at once.
        (_, Reader::Resumes) | ("aria2" | "Axel" | "lftp", Reader::Seeks) => Some(true),
        _ => None,
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        all => all,
    }
}

/// Whether `record` is the one content of its path, if that has any. A torn write may have shifted
/// those after it.
fn is_only(all: &[u8], record: &[u8]) -> Option<bool> {
    let mut found =
        all.windows(record.len()).filter(|it| it.starts_with(&record[..HALF_BYTES])).peekable();
    found.peek().is_some().then(|| found.all(|it| it == record))
}

/// Syncs also if the file has all the `rows`, as the gateway that wrote them may have yet to.
fn add(path: &Path, rows: &HashSet<Row>) -> io::Result<()> {
    let (all, mut new) = (fs::read(path).unwrap_or_default(), rows.clone());
    all.as_rchunks().1.iter().for_each(|row: &Row| _ = new.remove(row));
    let folder = path.parent().unwrap_or(path);
    countdown_host::files::private_folder(folder)?;
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(Vec::from_iter(new).as_flattened())?;
    file.sync_data()?;
    if all.is_empty() { File::open(folder)?.sync_all() } else { Ok(()) }
}
