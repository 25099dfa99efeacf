//! One folder of a version, and the hashes that make folders a tree.
//!
//! ```text
//! folder  = branch(hash(summary, its time), top of the tree over its rows' leaves)
//! summary = hash(folder key, number of rows, root of its name index)
//! salt    = hash(folder key, position)
//! ```
//!
//! Each kind of node is hashed under a key of its own, so none can pose as another. A folder's key
//! is shown only to a holder who may see the whole folder. It follows from the folder's rows, so
//! versions share the folders that did not change, and a folder that did has all new salts.
//!
//! A folder from before release 0.8 has no [name index](crate::name_index), and keeps its hash.

use std::sync::OnceLock;

use countdown_model::SharePath;

use crate::codec::{Reader, Truncated};
use crate::folder_ref::{FolderRef, Salt, branch, read_time, write_time};
use crate::name_index::{NameIndex, Tags};
use crate::row::{Row, Target};
use crate::shape::{Span, Value};
use crate::{BadProof, FileEntry, Modified};

/// Stands for the top of the tree over no rows.
pub(crate) const NO_ROWS: Value = [0; 32];

/// The rows below the smallest nodes that are kept in memory. Keeping all would take 64 bytes a
/// row, where this takes 16 and a proof hashes three rows again.
const RUN: u64 = 4;
/// An index of so few rows takes microseconds to make.
const QUICKLY_INDEXED: usize = 64;
/// Starts the root of a name index, in a stored folder. No time starts so.
const INDEXED: u8 = 0x80;
/// Set in a proof's count of rows if such a root follows.
const INDEXED_COUNT: u32 = 1 << 31;

#[derive(Clone)]
pub struct Folder {
    pub key: FolderKey,
    pub modified: Option<Modified>,
    pub rows: Vec<Row>,
    /// The tree over runs of [`RUN`] rows, in order. It is never stored.
    places: OnceLock<Box<[Value]>>,
    index: OnceLock<Box<NameIndex>>,
}

/// What opens the summary of one state of one folder.
#[derive(Clone, Copy)]
pub struct FolderKey {
    pub secret: [u8; 32],
    /// The root of its name index.
    pub names: Option<Value>,
}

/// The size of a folder with all that lies below it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
    /// What it takes in an encoded manifest.
    pub encoded: u64,
    /// The files of which this device has a copy. Counted only in a library.
    pub copies: u64,
}

impl Folder {
    pub fn new(key: FolderKey, modified: Option<Modified>, rows: Vec<Row>) -> Self {
        Self { key, modified, rows, places: OnceLock::new(), index: OnceLock::new() }
    }

    /// The folder at `path` in a share whose owner has `secret`.
    pub fn keyed(
        secret: &[u8; 32],
        path: &SharePath,
        modified: Option<Modified>,
        rows: Vec<Row>,
    ) -> Self {
        let unkeyed = Self::new(FolderKey::unindexed([0; 32]), modified, rows);
        let mut bytes = Vec::new();
        unkeyed.write(&mut bytes);
        bytes.extend(path.as_str().as_bytes());
        let secret = blake3::keyed_hash(secret, &bytes).into();
        let index = NameIndex::new(Tags::new(&secret, unkeyed.rows.len() as u32), &unkeyed.rows);
        Self { key: FolderKey { secret, names: Some(index.root()) }, ..unkeyed }
    }

    /// Drops its name index if an earlier release made this very folder, so that its hash stays.
    pub fn unindexed_if(self, was_made: impl FnOnce(&FolderRef) -> bool) -> Self {
        let key = FolderKey::unindexed(self.key.secret);
        let summary = key.summary(self.rows.len() as u32);
        match was_made(&FolderRef::new(summary, self.top_value(), self.modified)) {
            true => Self { key, ..self },
            false => self,
        }
    }

    /// The position of the row whose canonical name is `name`.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.rows.binary_search_by(|row| (*row.name).cmp(name)).ok()
    }

    /// The top of the tree over its rows, if it has any.
    pub fn top(&self) -> Option<Span> {
        (!self.rows.is_empty()).then(|| Span::top(self.rows.len() as u64))
    }

    pub fn summary(&self) -> Value {
        self.key.summary(self.rows.len() as u32)
    }

    pub fn reference(&self) -> FolderRef {
        FolderRef::new(self.summary(), self.top_value(), self.modified)
    }

    pub fn top_value(&self) -> Value {
        self.top().map_or(NO_ROWS, |top| self.value(top))
    }

    /// Appends the bucket of `name`, if it has a name index. The first call hashes every name.
    pub fn write_bucket(&self, name: &str, out: &mut Vec<u8>) {
        if self.key.names.is_some() {
            let tags = self.key.tags(self.rows.len() as u32);
            let index = self.index.get_or_init(|| NameIndex::new(tags, &self.rows).into());
            index.write_bucket(tags, &self.rows, name, out);
        }
    }

    pub fn is_indexed(&self) -> bool {
        self.key.names.is_none() || self.rows.len() <= QUICKLY_INDEXED || self.index.get().is_some()
    }

    /// The value of a node in the tree over its rows. The first call hashes them all.
    pub fn value(&self, span: Span) -> Value {
        let rows = self.rows.len() as u64;
        if !span.start.is_multiple_of(RUN) || (!span.end.is_multiple_of(RUN) && span.end < rows) {
            return self.hash(span);
        }
        let hash = || {
            let top = Span::top(rows).in_units_of(RUN);
            let mut places = vec![[0; 32]; 2 * top.end as usize];
            for run in 0..top.end {
                let span = Span { start: run * RUN, end: rows.min((run + 1) * RUN) };
                places[2 * run as usize] = self.hash(span);
            }
            top.fill(&mut places, &|_, left, right| branch(left, right));
            places.into()
        };
        self.places.get_or_init(hash)[span.in_units_of(RUN).place() as usize]
    }

    fn hash(&self, span: Span) -> Value {
        match span.children() {
            Some((left, right)) => branch(&self.hash(left), &self.hash(right)),
            None => self.rows[span.start as usize].leaf(&self.key.salt(span.start)),
        }
    }

    /// About what it takes in memory, with its tree and its index.
    pub fn memory(&self) -> usize {
        let index = self.key.names.map_or(0, |_| NameIndex::BYTES_A_ROW);
        let each = size_of::<Row>() + 2 * size_of::<Value>() / RUN as usize + index;
        self.rows.iter().map(|row| each + row.boxed_bytes()).sum()
    }

    /// Frees its tree and its index, which are made again if they are needed.
    pub fn unhashed(self) -> Self {
        Self::new(self.key, self.modified, self.rows)
    }

    pub fn is_hashed(&self) -> bool {
        self.rows.len() as u64 <= RUN || self.places.get().is_some()
    }

    /// Its own share of the totals, without that of the folders in it.
    pub fn own_totals(&self) -> Totals {
        let mut encoded = Vec::new();
        self.write(&mut encoded);
        let mut totals = Totals { encoded: encoded.len() as u64, ..Totals::default() };
        for row in &self.rows {
            if let Target::File(file) = row.target {
                totals.add(Totals::of_file(file));
            }
        }
        totals
    }

    /// Appends its length, and then what [`Self::read`] takes.
    pub fn write(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; 8]);
        self.key.write_with_time(self.modified, out);
        self.rows.iter().for_each(|row| row.write(out));
        let length = (out.len() - start - 8) as u64;
        out[start..start + 8].copy_from_slice(&length.to_le_bytes());
    }

    pub fn read(path: &SharePath, mut body: Reader) -> Result<Self, BadProof> {
        let (key, modified) = FolderKey::read_with_time(&mut body)?;
        let mut rows = Vec::<Row>::new();
        while !body.0.is_empty() {
            let (row, _) = Row::read(path, &mut body)?;
            if rows.last().is_some_and(|last| last.name >= row.name) {
                return Err(BadProof("it lists a name twice, or out of order"));
            }
            rows.push(row);
        }
        Ok(Self::new(key, modified, rows))
    }
}

impl FolderKey {
    pub fn unindexed(secret: [u8; 32]) -> Self {
        Self { secret, names: None }
    }

    pub fn tags(&self, rows: u32) -> Tags {
        Tags::new(&self.secret, rows)
    }

    pub fn salt(&self, position: u64) -> Salt {
        let hash = blake3::keyed_hash(&self.secret, &position.to_le_bytes());
        std::array::from_fn(|byte| hash.as_bytes()[byte])
    }

    pub fn summary(&self, rows: u32) -> Value {
        let mut hasher = blake3::Hasher::new_keyed(b"countdown 1 folder tree: summary");
        hasher.update(&self.secret).update(&rows.to_le_bytes());
        hasher.update(self.names.as_slice().as_flattened()).finalize().into()
    }

    /// As a stored folder starts.
    pub fn write_with_time(&self, modified: Option<Modified>, out: &mut Vec<u8>) {
        out.extend(self.secret);
        out.extend(self.names.iter().flat_map(|names| [INDEXED].iter().chain(names)));
        write_time(modified, out);
    }

    pub fn read_with_time(reader: &mut Reader) -> Result<(Self, Option<Modified>), BadProof> {
        let mut key = Self::unindexed(reader.array()?);
        if let Some(rest) = reader.0.strip_prefix(&[INDEXED]) {
            reader.0 = rest;
            key.names = Some(reader.array()?);
        }
        Ok((key, read_time(reader)?))
    }

    /// As a proof opens a summary.
    pub fn write_with_count(&self, rows: u32, out: &mut Vec<u8>) {
        out.extend(self.secret);
        out.extend((rows | self.names.map_or(0, |_| INDEXED_COUNT)).to_le_bytes());
        out.extend(self.names.iter().flatten());
    }

    pub fn read_with_count(reader: &mut Reader) -> Result<(Self, u32), Truncated> {
        let (secret, count) = (reader.array()?, reader.u32()?);
        let names = if count & INDEXED_COUNT == 0 { None } else { Some(reader.array()?) };
        Ok((Self { secret, names }, count & !INDEXED_COUNT))
    }
}

impl Totals {
    pub fn of_file(file: FileEntry) -> Self {
        Self { files: 1, bytes: file.size, ..Self::default() }
    }

    pub fn add(&mut self, more: Self) {
        self.files = self.files.saturating_add(more.files);
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.encoded = self.encoded.saturating_add(more.encoded);
        self.copies += more.copies;
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(
            [self.files, self.bytes, self.encoded, self.copies]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Truncated> {
        let [files, bytes, encoded, copies] = [(); 4].map(|()| reader.u64());
        Ok(Self { files: files?, bytes: bytes?, encoded: encoded?, copies: copies? })
    }
}
