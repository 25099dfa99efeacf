//! The record of what a device's gateways and its portal have sent, by share and path.
//!
//! A reader's part outlasts the server that sent it, so this record does too. It only grows.
//! A row is synced before its file is sent.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use countdown_host::errands::{Stamp, known_stamp};
use countdown_host::{Need, Patience};
use countdown_model::{ShareId, SharePath};
use futures::{StreamExt, TryStreamExt, stream};
use lru::LruCache;
use parking_lot::Mutex;

use crate::resuming::{History, Part, Sent};

const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// The files that one listing syncs at a time.
const SYNCS_AT_ONCE: usize = 16;
/// No file has a later time, so a later date is the end of a torn row.
const MAX_DATE: u64 = 1 << 34;
const PART_TAGS: [(Part, Field); 3] =
    [(Part::Headers, *b"headers:"), (Part::Bytes, *b"bytes:::"), (Part::LaterBytes, *b"later:::")];

/// How long a request waits for the record if it can be answered without.
const PATIENCE: Duration = Duration::from_secs(5);
/// These are apart, as a disk that is busy or frozen still gives what the kernel has cached.
static READS: Patience = Patience::new(PATIENCE);
static WRITES: Patience = Patience::new(PATIENCE);

type Field = [u8; 8];
/// A path's key, the content, the part's tag, the date and the size. Release 0.6 wrote only the first two.
type Row = [Field; 5];

/// Of the two files that may have a path's rows.
type Stamps = [Stamp; 2];

/// The record, which is spread over 256 files. Release 0.6 put some of a path's rows in its folder's file.
pub struct PartsRecord {
    folder: Option<PathBuf>,
    /// Rows that this process has synced.
    synced: Mutex<LruCache<Row, ()>>,
    /// What was last read of each path, by its key, and how its files stood before that.
    known: Mutex<LruCache<Field, (Stamps, Vec<Sent>)>>,
    /// What the disk has yet to take, by each path's key.
    unwritten: Mutex<HashMap<Field, HashSet<Sent>>>,
    /// Held by the task that waits for the disk to take those.
    catching_up: Arc<tokio::sync::Mutex<()>>,
}

impl PartsRecord {
    /// With no folder, the record ends with the process.
    pub fn new(folder: Option<PathBuf>) -> Self {
        let synced = Mutex::new(LruCache::sparse(MAX_REMEMBERED));
        let known = Mutex::new(LruCache::sparse(MAX_REMEMBERED));
        Self { folder, synced, known, unwritten: Mutex::default(), catching_up: Arc::default() }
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

    /// It reads the disk only if a file has changed, or the kernel cannot tell that from memory.
    pub(crate) async fn history(&self, share: ShareId, path: &SharePath, need: Need) -> History {
        let keys @ [own, _] = keys(share, path);
        // Before the stamps, as a row leaves here only once it has changed them.
        let is_unwritten = self.unwritten.lock().contains_key(&own);
        let stamp = |key| known_stamp(&file_for(self.folder.as_ref()?, key));
        let stamps = stamp(keys[0]).zip(stamp(keys[1])).map(Stamps::from);
        if let Some((then, rows)) = self.known.lock().get(&own)
            && Some(*then) == stamps
            && !is_unwritten
        {
            return History(rows.clone());
        }
        let history = self.histories(share, std::slice::from_ref(path), need).await.remove(0);
        if let Some(stamps) = stamps.filter(|_| !history.0.contains(&Sent::UNKNOWN)) {
            self.known.lock().put(own, (stamps, history.0.clone()));
        }
        history
    }

    /// It reads the disk each time, as other processes add to the record too.
    pub(crate) async fn histories(
        &self,
        share: ShareId,
        paths: &[SharePath],
        need: Need,
    ) -> Vec<History> {
        let keys = Vec::from_iter(paths.iter().map(|path| keys(share, path)));
        let mut stored = Some(HashMap::new());
        if let Some(top) = self.folder.clone() {
            let keys = keys.clone();
            stored = READS.run_as(need, move || Ok(read_rows(&top, &keys))).await.ok();
        }
        let unwritten = self.unwritten.lock();
        let history = |[own, _]: &[Field; 2]| {
            let mut all = stored
                .as_mut()
                .map_or(vec![Sent::UNKNOWN], |it| it.remove(own).unwrap_or_default());
            all.extend(unwritten.get(own).into_iter().flatten());
            History(all)
        };
        keys.iter().map(history).collect()
    }

    /// Makes it durable that each of `all` goes to a reader of its path.
    pub(crate) async fn write(
        &self,
        share: ShareId,
        all: impl IntoIterator<Item = (&SharePath, Sent)>,
        need: Need,
    ) -> io::Result<()> {
        let Some(top) = self.folder.clone() else {
            all.into_iter().for_each(|(path, sent)| self.remember(share, path, sent));
            return Ok(());
        };
        let mut by_file = BTreeMap::<PathBuf, Vec<Row>>::new();
        for row in all.into_iter().map(|(path, sent)| encode(key(share, path), sent)) {
            if !self.synced.lock().contains(&row) || !self.unwritten.lock().is_empty() {
                by_file.entry(file_for(&top, row[0])).or_default().push(row);
            }
        }
        let files = stream::iter(by_file).map(Ok);
        files
            .try_for_each_concurrent(SYNCS_AT_ONCE, |(file, rows)| self.add(file, rows, need))
            .await?;
        // The disk works, so it can take what it has refused.
        self.catch_up(Need::Optional).await;
        Ok(())
    }

    /// Has the disk take what is remembered as soon as it answers, even if no request follows.
    pub(crate) fn catch_up_later(self: &Arc<Self>) {
        let Ok(turn) = self.catching_up.clone().try_lock_owned() else { return };
        let record = self.clone();
        tokio::spawn(async move {
            record.catch_up(Need::Background).await;
            drop(turn);
        });
    }

    async fn catch_up(&self, need: Need) {
        while let Some((top, (key, sent))) = self.folder.as_ref().zip(self.any_unwritten())
            && self.add(file_for(top, key), vec![encode(key, sent)], need).await.is_ok()
        {
            let mut unwritten = self.unwritten.lock();
            if unwritten.get_mut(&key).is_some_and(|all| all.remove(&sent) && all.is_empty()) {
                unwritten.remove(&key);
            }
        }
    }

    /// Keeps `sent` in memory until a write succeeds.
    pub(crate) fn remember(&self, share: ShareId, path: &SharePath, sent: Sent) {
        self.unwritten.lock().entry(key(share, path)).or_default().insert(sent);
    }

    fn any_unwritten(&self) -> Option<(Field, Sent)> {
        self.unwritten.lock().iter().find_map(|(key, all)| Some((*key, *all.iter().next()?)))
    }

    /// Syncs also if the file has the `rows`, as the process that wrote them may have yet to.
    async fn add(&self, file: PathBuf, rows: Vec<Row>, need: Need) -> io::Result<()> {
        let write = move || {
            let mut lacking = BTreeSet::from_iter(rows.iter().map(|row| row.as_flattened()));
            read(&file)?.rchunks(size_of::<Row>()).for_each(|stored| _ = lacking.remove(stored));
            append(&file, &Vec::from_iter(lacking).concat()).map(|()| rows)
        };
        let rows = WRITES.run_as(need, write).await?;
        rows.into_iter().for_each(|row| _ = self.synced.lock().put(row, ()));
        Ok(())
    }
}

/// What the record in `top` has of the paths with these [`keys`]. It reads each file once.
fn read_rows(top: &Path, keys: &[[Field; 2]]) -> HashMap<Field, Vec<Sent>> {
    let mut by_file = BTreeMap::<PathBuf, BTreeSet<Field>>::new();
    for both @ [own, _] in keys {
        both.iter()
            .for_each(|key| _ = by_file.entry(file_for(top, *key)).or_default().insert(*own));
    }
    let mut all = HashMap::<Field, Vec<Sent>>::new();
    for (file, keys) in by_file {
        let keys = Vec::from_iter(keys);
        let rows = match read(&file) {
            Ok(bytes) => decode(&bytes, &keys),
            Err(_) => keys.into_iter().map(|key| (key, Sent::UNKNOWN)).collect(),
        };
        rows.into_iter().for_each(|(key, sent)| all.entry(key).or_default().push(sent));
    }
    all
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

/// The rows that have one of the sorted `keys`. They may start at any byte, as a torn write shifts
/// those after it.
fn decode(bytes: &[u8], keys: &[Field]) -> Vec<(Field, Sent)> {
    let keys = Vec::from_iter(keys.iter().copied().map(u64::from_be_bytes));
    let is_wanted = |field: &Field| keys.binary_search(&u64::from_be_bytes(*field)).is_ok();
    let starts = bytes.array_windows().enumerate().filter(|(_, field)| is_wanted(field));
    let rows = starts.filter_map(|(start, _)| {
        let [key, content, rest @ ..] = bytes[start..].as_chunks().0 else { return None };
        let sent = match rest {
            [tag, date, size, ..] if let Some(tag) = PART_TAGS.iter().find(|it| it.1 == *tag) => {
                let date = Some(u64::from_le_bytes(*date)).filter(|date| *date <= MAX_DATE);
                Sent { content: *content, date, part: tag.0, size: u64::from_le_bytes(*size) }
            }
            _ => Sent { content: *content, ..Sent::UNKNOWN },
        };
        Some((*key, sent))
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
            let found = decode(&[&first[..16], &torn[..length], &last].concat(), &[key]);
            assert!(found.contains(&(key, old)) && found.contains(&(key, sent(3))), "{length}");
        }
    }
}
