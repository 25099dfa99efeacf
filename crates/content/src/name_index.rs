//! A folder's names as keyed hashes in buckets, so that one bucket shows a name to be absent.
//!
//! ```text
//! tag    = hash(folder key, canonical name), and whether the name is a file's
//! bucket = hash(the tags that fall into it)
//! root   = the top of a full binary tree over the buckets
//! ```
//!
//! A bucket shows no name, size or hash. With the key it confirms guesses at names, so it is only for
//! a holder who may list the whole folder.

use crate::BadProof;
use crate::codec::Reader;
use crate::folder_ref::branch;
use crate::row::{Row, Target};
use crate::shape::Value;

/// A bucket holds between half as many rows and this many, on average.
const BUCKET_ROWS: u32 = 16;
/// Those of the name's hash, and then one that is set for a file.
const TAG_BYTES: usize = 17;

/// Hashes the names of one folder.
#[derive(Clone, Copy)]
pub struct Tags {
    key: [u8; 32],
    buckets: u32,
}

/// It is never stored, but its root is.
#[derive(Clone)]
pub(crate) struct NameIndex {
    /// The rows' positions, by bucket.
    positions: Box<[u32]>,
    /// Where each bucket starts in `positions`, and where the last one ends.
    starts: Box<[u32]>,
    /// Node 1 is the root, node `n` has the children `2n` and `2n + 1`, and the buckets come last.
    tree: Box<[Value]>,
}

/// What a bucket shows of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Named {
    Nothing,
    File,
    FolderOrLink,
}

impl Tags {
    pub fn new(folder_key: &[u8; 32], rows: u32) -> Self {
        let key = blake3::keyed_hash(folder_key, b"names").into();
        Self { key, buckets: rows.div_ceil(BUCKET_ROWS).next_power_of_two() }
    }

    fn of(&self, name: &str, is_file: bool) -> [u8; TAG_BYTES] {
        let hash = blake3::keyed_hash(&self.key, name.as_bytes());
        let mut tag: [u8; TAG_BYTES] = std::array::from_fn(|byte| hash.as_bytes()[byte]);
        tag[TAG_BYTES - 1] = is_file.into();
        tag
    }

    fn of_row(&self, row: &Row) -> [u8; TAG_BYTES] {
        self.of(&row.name, matches!(row.target, Target::File(_)))
    }

    fn bucket(&self, [a, b, c, d, ..]: [u8; TAG_BYTES]) -> usize {
        (u32::from_le_bytes([a, b, c, d]) % self.buckets) as usize
    }

    /// Reads what [`NameIndex::write_bucket`] appended for `name`, and checks it against `root`.
    pub fn check(&self, root: Value, name: &str, proof: &mut Reader) -> Result<Named, BadProof> {
        let count = proof.u32()? as usize;
        let bucket = proof.take(count.saturating_mul(TAG_BYTES))?;
        let (file, other) = (self.of(name, true), self.of(name, false));
        let (mut node, mut value) = (self.buckets as usize + self.bucket(file), hash(bucket));
        while node > 1 {
            let sibling = proof.array()?;
            value = if node % 2 == 1 { branch(&sibling, &value) } else { branch(&value, &sibling) };
            node /= 2;
        }
        if value != root {
            return Err(BadProof("it shows names that are not the folder's"));
        }
        Ok(match bucket.as_chunks().0.iter().find(|tag| [file, other].contains(tag)) {
            None => Named::Nothing,
            Some(tag) if *tag == file => Named::File,
            Some(_) => Named::FolderOrLink,
        })
    }
}

impl NameIndex {
    /// About what it takes in memory for each row.
    pub const BYTES_A_ROW: usize = size_of::<u32>() + 4 * size_of::<Value>() / BUCKET_ROWS as usize;

    pub fn new(tags: Tags, rows: &[Row]) -> Self {
        let buckets = tags.buckets as usize;
        let tag_of: Vec<_> = rows.iter().map(|row| tags.of_row(row)).collect();
        let mut starts = vec![0; buckets + 1];
        tag_of.iter().for_each(|tag| starts[tags.bucket(*tag) + 1] += 1);
        (0..buckets).for_each(|bucket| starts[bucket + 1] += starts[bucket]);

        let (mut next, mut positions) = (starts.clone(), vec![0; rows.len()]);
        for (position, tag) in (0..).zip(&tag_of) {
            let place = &mut next[tags.bucket(*tag)];
            positions[*place as usize] = position;
            *place += 1;
        }
        let tree = vec![[0; 32]; 2 * buckets].into();
        let mut index = Self { positions: positions.into(), starts: starts.into(), tree };
        let mut bytes = Vec::new();
        for bucket in 0..buckets {
            bytes.clear();
            bytes.extend(index.rows_in(bucket).iter().flat_map(|row| tag_of[*row as usize]));
            index.tree[buckets + bucket] = hash(&bytes);
        }
        for node in (1..buckets).rev() {
            index.tree[node] = branch(&index.tree[2 * node], &index.tree[2 * node + 1]);
        }
        index
    }

    pub fn root(&self) -> Value {
        self.tree[1]
    }

    /// Appends the bucket that `name` falls into, and the siblings on its way to the root.
    pub fn write_bucket(&self, tags: Tags, rows: &[Row], name: &str, out: &mut Vec<u8>) {
        let bucket = tags.bucket(tags.of(name, false));
        let positions = self.rows_in(bucket);
        out.extend((positions.len() as u32).to_le_bytes());
        out.extend(positions.iter().flat_map(|row| tags.of_row(&rows[*row as usize])));
        let mut node = tags.buckets as usize + bucket;
        while node > 1 {
            out.extend(self.tree[node ^ 1]);
            node /= 2;
        }
    }

    fn rows_in(&self, bucket: usize) -> &[u32] {
        &self.positions[self.starts[bucket] as usize..self.starts[bucket + 1] as usize]
    }
}

fn hash(bucket: &[u8]) -> Value {
    blake3::keyed_hash(b"countdown 1 folder tree: bucket ", bucket).into()
}
