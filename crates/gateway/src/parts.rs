//! The record of what a device's gateways and its portal have sent, by share and path.
//!
//! A reader's part outlasts the server that sent it, so this record does too. It only grows.
//! A row is synced before its file is sent.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use countdown_model::{ShareId, SharePath};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::resuming::{History, Part, Sent};

const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// No file has a later time, so a later date is the end of a torn row.
const MAX_DATE: u64 = 1 << 34;
const PART_TAGS: [(Part, Field); 3] =
    [(Part::Headers, *b"headers:"), (Part::Bytes, *b"bytes:::"), (Part::LaterBytes, *b"later:::")];

type Field = [u8; 8];
/// A path's key, the content, the part's tag, the date and the size. Release 0.6 wrote only the first two.
type Row = [Field; 5];

/// The record, which is spread over 256 files. Release 0.6 put some of a path's rows in its folder's file.
pub struct PartsRecord {
    folder: Option<PathBuf>,
    /// Rows that this process has synced.
    synced: Mutex<LruCache<Row, ()>>,
    /// What the disk has yet to take, by each path's key.
    unwritten: Mutex<HashMap<Field, HashSet<Sent>>>,
}

impl PartsRecord {
    /// With no folder, the record ends with the process.
    pub fn new(folder: Option<PathBuf>) -> Self {
        let synced = Mutex::new(LruCache::sparse(MAX_REMEMBERED));
        Self { folder, synced, unwritten: Mutex::default() }
    }

    /// Moves the rows of the record in the folder `other` into this one. Safe to repeat.
    pub fn absorb(&self, other: &Path) -> io::Result<()> {
        let Some(top) = &self.folder else { return Ok(()) };
        for file in fs::read_dir(other)? {
            let file = file?;
            append(&top.join(file.file_name()), &fs::read(file.path())?)?;
        }
        fs::remove_dir_all(other)
    }

    /// It reads the disk each time, as other processes add to the record too.
    pub(crate) async fn history(&self, share: ShareId, path: &SharePath) -> History {
        let keys @ [own, _] = keys(share, path);
        let mut all =
            Vec::from_iter(self.unwritten.lock().get(&own).into_iter().flatten().copied());
        if let Some(top) = &self.folder {
            let files = keys.map(|key| file_for(top, key));
            let rows = move |file: &PathBuf| {
                read(file).map_or(vec![Sent::UNKNOWN], |bytes| decode(&bytes, own))
            };
            let stored = spawn_blocking(move || files.iter().flat_map(rows).collect()).await;
            all.extend(stored.unwrap_or(vec![Sent::UNKNOWN]));
        }
        History(all)
    }

    /// Makes it durable that `sent` goes to a reader of `path`.
    pub(crate) async fn write(
        &self,
        share: ShareId,
        path: &SharePath,
        sent: Sent,
    ) -> io::Result<()> {
        let Some(top) = self.folder.clone() else {
            self.remember(share, path, sent);
            return Ok(());
        };
        let own = key(share, path);
        if self.synced.lock().contains(&encode(own, sent)) && self.unwritten.lock().is_empty() {
            return Ok(());
        }
        self.add(file_for(&top, own), encode(own, sent)).await?;
        // The disk works, so it can take what it has refused.
        while let Some((key, sent)) = self.any_unwritten()
            && self.add(file_for(&top, key), encode(key, sent)).await.is_ok()
        {
            let mut unwritten = self.unwritten.lock();
            if unwritten.get_mut(&key).is_some_and(|all| all.remove(&sent) && all.is_empty()) {
                unwritten.remove(&key);
            }
        }
        Ok(())
    }

    /// Keeps `sent` in memory until a write succeeds.
    pub(crate) fn remember(&self, share: ShareId, path: &SharePath, sent: Sent) {
        self.unwritten.lock().entry(key(share, path)).or_default().insert(sent);
    }

    fn any_unwritten(&self) -> Option<(Field, Sent)> {
        self.unwritten.lock().iter().find_map(|(key, all)| Some((*key, *all.iter().next()?)))
    }

    /// Syncs also if the file has the `row`, as the process that wrote it may have yet to.
    async fn add(&self, file: PathBuf, row: Row) -> io::Result<()> {
        let write = move || {
            let row = row.as_flattened();
            let is_stored = read(&file)?.rchunks(row.len()).any(|stored| stored == row);
            append(&file, if is_stored { &[] } else { row })
        };
        spawn_blocking(write).await??;
        self.synced.lock().put(row, ());
        Ok(())
    }
}

fn key(share: ShareId, path: &SharePath) -> Field {
    let hash = blake3::hash(format!("{share}/{path}").as_bytes());
    std::array::from_fn(|place| hash.as_bytes()[place])
}

/// Of `path`, and of its folder.
fn keys(share: ShareId, path: &SharePath) -> [Field; 2] {
    [path, &path.parent().unwrap_or_default()].map(|it| key(share, it))
}

fn file_for(top: &Path, key: Field) -> PathBuf {
    top.join(format!("{:02x}", key[0]))
}

fn encode(key: Field, Sent { content, date, part, size }: Sent) -> Row {
    let tag = PART_TAGS.iter().find(|it| it.0 == part && date.is_some());
    [
        key,
        content,
        tag.map_or(Field::default(), |it| it.1),
        date.unwrap_or(0).to_le_bytes(),
        size.to_le_bytes(),
    ]
}

/// The rows that have `key`. They may start at any byte, as a torn write shifts those after it.
fn decode(bytes: &[u8], key: Field) -> Vec<Sent> {
    let starts = bytes.windows(key.len()).enumerate().filter(|(_, field)| *field == key);
    let rows = starts.filter_map(|(start, _)| {
        let [_, content, rest @ ..] = bytes[start..].as_chunks().0 else { return None };
        Some(match rest {
            [tag, date, size, ..] if let Some(tag) = PART_TAGS.iter().find(|it| it.1 == *tag) => {
                let date = Some(u64::from_le_bytes(*date)).filter(|date| *date <= MAX_DATE);
                Sent { content: *content, date, part: tag.0, size: u64::from_le_bytes(*size) }
            }
            _ => Sent { content: *content, ..Sent::UNKNOWN },
        })
    });
    rows.collect()
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        all => all,
    }
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().unwrap_or(path);
    countdown_host::files::private_folder(folder)?;
    let mut file = File::options().append(true).create(true).open(path)?;
    let is_new = file.metadata()?.len() == 0;
    file.write_all(bytes)?;
    file.sync_data()?;
    if is_new { File::open(folder)?.sync_all() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_found_among_those_of_release_0_6_and_after_a_write_torn_at_any_byte() {
        let sent =
            |byte| Sent { content: [byte; 8], date: Some(77), part: Part::LaterBytes, size: 5 };
        let (key, old) = ([9; 8], Sent { content: [1; 8], ..Sent::UNKNOWN });
        let [first, torn, last] = [1, 2, 3].map(|byte| encode(key, sent(byte)).concat());
        for length in 0..torn.len() {
            let found = decode(&[&first[..16], &torn[..length], &last].concat(), key);
            assert!(found.contains(&old) && found.contains(&sent(3)), "{length}");
        }
    }
}
