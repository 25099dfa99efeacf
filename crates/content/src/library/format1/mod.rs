//! Reads the versions that releases before 0.3 stored, each whole in one file.
//!
//! ```text
//! header   magic, format version, nodes u32, bytes of names u64, the version's secret
//! records  48 bytes a node, breadth first; a folder's entries are adjacent and sorted by name
//! names    each node's last name
//! places   two hashes a node: each folder's tree in order, starting at its first entry's pair
//! copies   36 bytes a node: the folder that has the file, if any, its stamp, and where its tree is
//! texts    those folders, and each path that the disk spells in another Unicode form
//! ```

mod paged;

use std::collections::HashMap;
use std::fs::File;
use std::sync::OnceLock;

use countdown_model::{Hash, SharePath};

use self::paged::Paged;
use super::copy::Spot;
use super::layout::ShareDir;
use super::stored_folder::{Address, Below, Held, Sites, StoredFolder};
use crate::FileEntry;
use crate::codec::{Format, Reader};
use crate::fault::Fault;
use crate::folder::{Folder, FolderKey, NO_ROWS, Totals};
use crate::folder_ref::FolderRef;
use crate::row::{Row, Target};
use crate::shape::{Span, VALUE_BYTES};

pub(super) const FORMAT: Format = Format { magic: *b"CNTDNVER", version: 1 };
const MANIFEST: Format = Format { magic: *b"CNTDNMAN", version: 1 };
const HEADER_BYTES: u64 = Format::BYTES as u64 + 4 + 8 + 32;
const RECORD_BYTES: u64 = 48;
const COPY_BYTES: u64 = 36;

pub(super) struct Image {
    file: Paged,
    nodes: u32,
    name_bytes: u64,
    secret: [u8; 32],
    /// Of every folder, by its node. Finding them reads the whole file.
    totals: OnceLock<HashMap<u32, Totals>>,
}

/// The entries of the folder at node `number` are the nodes `first..first + entries`.
struct Extent {
    number: u32,
    first: u32,
    entries: u32,
}

impl Image {
    pub fn open(file: File) -> Result<Self, Fault> {
        let file = Paged::new(file)?;
        let header = file.at(0, HEADER_BYTES as usize)?;
        let mut body = MANIFEST.body(&header).map_err(Fault::damaged)?;
        let (nodes, name_bytes, secret) = (body.u32()?, body.u64()?, body.array()?);
        Ok(Self { file, nodes, name_bytes, secret, totals: OnceLock::new() })
    }

    pub fn root(&self) -> Result<Hash, Fault> {
        Ok(Hash(self.reference(&self.extent(0)?)?.value()))
    }

    /// The folder at node `number`.
    pub fn load(
        &self,
        share_dir: &ShareDir,
        number: u32,
        path: SharePath,
    ) -> Result<StoredFolder, Fault> {
        let extent = self.extent(number)?;
        let (mut rows, mut held, mut sites) = (Vec::new(), Vec::new(), Sites::new(share_dir));
        for number in extent.first..extent.first + extent.entries {
            let record = self.record(number)?;
            let mut record = Reader(&record);
            let name =
                self.file.at(self.names_at() + u64::from(record.u32()?), record.u16()?.into())?;
            let name = str::from_utf8(&name).map_err(Fault::damaged)?;
            let target = if record.u16()? == 0 {
                held.push(self.spot(number, &mut sites)?.map_or(Held::Nothing, Held::File));
                Target::File(FileEntry::new(record.u64()?, Hash(record.array()?)))
            } else {
                held.push(Held::Folder(Below::new(Address::Format1(number))));
                Target::Folder(self.reference(&self.extent(number)?)?.into())
            };
            rows.push(Row::new(name, name, target));
        }
        Ok(StoredFolder::new(path, Folder::new(self.key(number), None, rows), held, Vec::new()))
    }

    pub fn totals(&self, share_dir: &ShareDir, number: u32) -> Result<Totals, Fault> {
        if self.totals.get().is_none() {
            let mut all = HashMap::new();
            for number in (0..self.nodes).rev() {
                if self.record(number)?[6] == 0 {
                    continue;
                }
                let Extent { first, entries, .. } = self.extent(number)?;
                let mut totals =
                    self.load(share_dir, number, SharePath::root())?.folder.own_totals();
                (first..first + entries)
                    .filter_map(|it| all.get(&it))
                    .for_each(|it| totals.add(*it));
                all.insert(number, totals);
            }
            self.totals.get_or_init(|| all);
        }
        let totals = self.totals.get().and_then(|all| all.get(&number).copied());
        totals.ok_or_else(|| Fault::damaged("the library's record of this version is damaged"))
    }

    fn extent(&self, number: u32) -> Result<Extent, Fault> {
        let record = self.record(number)?;
        let mut body = Reader(&record[6..]);
        if body.u16()? != 1 {
            return Err(Fault::damaged("a file stands where a folder should"));
        }
        Ok(Extent { number, first: body.u32()?, entries: body.u32()? })
    }

    fn reference(&self, &Extent { number, first, entries }: &Extent) -> Result<FolderRef, Fault> {
        let mut top = NO_ROWS;
        if entries > 0 {
            let place = 2 * u64::from(first) + Span::top(entries.into()).place();
            let offset = self.names_at() + self.name_bytes + place * VALUE_BYTES;
            top = Reader(&self.file.at(offset, VALUE_BYTES as usize)?).array()?;
        }
        Ok(FolderRef::new(self.key(number).summary(entries), top, None))
    }

    fn spot(&self, number: u32, sites: &mut Sites) -> Result<Option<Spot>, Fault> {
        let offset = self.copies_at() + u64::from(number) * COPY_BYTES;
        let record = self.file.at(offset, COPY_BYTES as usize)?;
        let mut record = Reader(&record);
        let Some(folder) = self.text(record.u64()?)? else { return Ok(None) };
        let spelling = self.text(record.u64()?)?.map(String::from_utf8);
        let spelling = spelling.transpose().map_err(Fault::damaged)?;
        Ok(Some(Spot {
            site: sites.named(&folder).spelled(spelling.as_deref()),
            stamp: record.u64()?,
            inode: None,
            pack: record.u32()?,
            tree_at: record.u64()?,
        }))
    }

    /// A text is named by its offset and, in the low 16 bits, its length. 0 names none.
    fn text(&self, text: u64) -> Result<Option<Vec<u8>>, Fault> {
        let start = self.copies_at() + u64::from(self.nodes) * COPY_BYTES;
        (text != 0)
            .then(|| self.file.at(start + (text >> 16), usize::from(text as u16)))
            .transpose()
    }

    fn record(&self, number: u32) -> Result<Vec<u8>, Fault> {
        self.file.at(HEADER_BYTES + u64::from(number) * RECORD_BYTES, RECORD_BYTES as usize)
    }

    fn key(&self, number: u32) -> FolderKey {
        FolderKey::unindexed(blake3::keyed_hash(&self.secret, &number.to_le_bytes()).into())
    }

    fn names_at(&self) -> u64 {
        HEADER_BYTES + u64::from(self.nodes) * RECORD_BYTES
    }

    fn copies_at(&self) -> u64 {
        self.names_at() + self.name_bytes + 2 * VALUE_BYTES * u64::from(self.nodes)
    }
}
