//! One version as this device holds it.
//!
//! ```text
//! image     the manifest, with its hashes
//! copies    36 bytes a node: the folder that has the file, if any, its stamp, and where its tree is
//! texts     those folders, and each path that the disk spells in another Unicode form
//! ```

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use countdown_model::{Hash, SharePath};
use parking_lot::Mutex;
use rustix::fs::FileType;
use rustix::io::Errno;

use super::disk::{OpenFile, Status, Tree};
use super::layout::{self, ShareDir};
use super::paged::{Paged, Pages};
use crate::codec::{Format, Reader};
use crate::file_tree::FileTree;
use crate::index::{Body, HEADER_BYTES, Header, Image, Index};
use crate::source::Fault;
use crate::{FileEntry, Manifest, Wait};

const FORMAT: Format = Format { magic: *b"CNTDNVER", version: 1 };
pub(super) const PACK: Format = Format { magic: *b"CNTDNTRE", version: 1 };
const COPY_BYTES: usize = 36;

pub(super) struct StoredVersion {
    pub share_dir: ShareDir,
    pub root: Hash,
    header: Header,
    file: Paged,
    /// Kept open by the open files that use them.
    packs: Mutex<BTreeMap<u32, Weak<OpenFile>>>,
}

/// This device's copy of one file.
#[derive(Clone, PartialEq)]
pub(super) struct FileCopy {
    pub entry: FileEntry,
    /// The top of the folder that it is in. Canonical when it was hashed.
    pub folder: Arc<Path>,
    pub stamp: u64,
    pub pack: u32,
    pub tree_at: u64,
    /// Its path on disk, if that is not its path in the share.
    pub spelling: Option<Box<str>>,
}

impl StoredVersion {
    /// Records where `copies` of `manifest`'s files are.
    pub fn write(
        share_dir: &ShareDir,
        manifest: &Manifest,
        copies: &[(SharePath, FileCopy)],
    ) -> io::Result<()> {
        let index = manifest.index();
        let mut records = vec![0; index.header.nodes as usize * COPY_BYTES];
        let (mut texts, mut folders) = (Texts::default(), BTreeMap::new());
        for (path, copy) in copies {
            let Some(found) = index.find(path).map_err(io::Error::other)? else { continue };
            let folder = copy.folder.as_os_str();
            let fields: [&[u8]; 5] = [
                &folders
                    .entry(folder)
                    .or_insert_with(|| texts.add(folder.as_bytes()))
                    .to_le_bytes(),
                &copy
                    .spelling
                    .as_ref()
                    .map_or(NO_TEXT, |path| texts.add(path.as_bytes()))
                    .to_le_bytes(),
                &copy.stamp.to_le_bytes(),
                &copy.pack.to_le_bytes(),
                &copy.tree_at.to_le_bytes(),
            ];
            records[found.node.number as usize * COPY_BYTES..][..COPY_BYTES]
                .copy_from_slice(&fields.concat());
        }
        let content = manifest.image().chain(&records[..]).chain(&texts.0[..]);
        Paged::write(&share_dir.version(manifest.root()), &FORMAT, content)
    }

    /// Reads a few pages, however large the version is.
    pub fn open(share_dir: ShareDir, root: Hash) -> Result<Self, Fault> {
        let file = Paged::open(&share_dir.version(root), &FORMAT)?;
        let image = Pages(&file, Wait::Yes);
        let header = Header::read(&image.at(0, HEADER_BYTES)?)?;
        if (Index { header: &header, image }).root()? != root {
            return Err(Fault::damaged("the library's record is of another version"));
        }
        Ok(Self { share_dir, root, header, file, packs: Mutex::default() })
    }

    /// False once the version has been shared or adopted again.
    pub fn is_current(&self) -> bool {
        self.file.is_at(&self.share_dir.version(self.root))
    }

    pub fn index(&self, wait: Wait) -> Index<'_, Pages<'_>> {
        Index { header: &self.header, image: Pages(&self.file, wait) }
    }

    /// Reads the whole record, to see that none of it is damaged.
    pub fn check_record(&self) -> Result<(), Fault> {
        self.file.load_all()
    }

    /// The path of every file. `start` picks the entry with which each folder begins.
    pub fn files(&self, start: u64) -> impl Iterator<Item = Result<SharePath, Fault>> + Send {
        let mut waiting = vec![(0, Arc::new(SharePath::root()))];
        let mut next = move || {
            let index = self.index(Wait::Yes);
            while let Some((number, parent)) = waiting.pop() {
                let node = index.node(number)?;
                let name = index.name(&node)?;
                let path = match str::from_utf8(&name).map_err(Fault::damaged)? {
                    _ if number == 0 => SharePath::root(),
                    name => parent.join(name).map_err(Fault::damaged)?,
                };
                let Body::Folder(folder) = node.body else { return Ok(Some(path)) };
                let (path, entries) = (Arc::new(path), u64::from(folder.entries));
                let entry = |at| folder.first + ((start % entries + at) % entries) as u32;
                waiting.extend((0..entries).rev().map(|at| (entry(at), path.clone())));
            }
            Ok(None)
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The file at `path`, whether or not this device has a copy.
    pub fn entry_of(&self, path: &SharePath) -> Result<Option<FileEntry>, Fault> {
        Ok(match self.index(Wait::Yes).find(path)?.map(|found| found.node.body) {
            Some(Body::File(entry)) => Some(entry),
            _ => None,
        })
    }

    /// The copy of the file at `path`, if this device was found to have one.
    pub fn copy_of(&self, path: &SharePath) -> Result<Option<FileCopy>, Fault> {
        let index = self.index(Wait::Yes);
        let Some(found) = index.find(path)? else { return Ok(None) };
        let Body::File(entry) = found.node.body else { return Ok(None) };
        let offset = self.header.image_bytes() + u64::from(found.node.number) * COPY_BYTES as u64;
        let record = index.image.at(offset, COPY_BYTES)?;
        let mut record = Reader(&record);
        let Some(folder) = self.text(record.u64()?)? else { return Ok(None) };
        let spelling = self.text(record.u64()?)?.map(|path| String::from_utf8(path.into()));
        Ok(Some(FileCopy {
            entry,
            folder: Path::new(OsStr::from_bytes(&folder)).into(),
            spelling: spelling.transpose().map_err(Fault::damaged)?.map(Box::from),
            stamp: record.u64()?,
            pack: record.u32()?,
            tree_at: record.u64()?,
        }))
    }

    pub fn pack(&self, number: u32) -> io::Result<Arc<OpenFile>> {
        let mut packs = self.packs.lock();
        if let Some(pack) = packs.get(&number).and_then(Weak::upgrade) {
            return Ok(pack);
        }
        let pack = Arc::new(OpenFile::new(layout::open(&self.share_dir.pack(number), &PACK)?)?);
        packs.insert(number, Arc::downgrade(&pack));
        Ok(pack)
    }

    fn text(&self, text: u64) -> Result<Option<Cow<'_, [u8]>>, Fault> {
        let start = self.header.image_bytes() + u64::from(self.header.nodes) * COPY_BYTES as u64;
        let read = || self.file.at(start + (text >> 16), usize::from(text as u16), Wait::Yes);
        (text != NO_TEXT).then(read).transpose()
    }
}

impl FileCopy {
    /// Opens the copy of the file that the share calls `path`.
    pub fn open(&self, path: &SharePath) -> io::Result<File> {
        Tree::open(&self.folder)?.entry(self.spelling.as_deref().unwrap_or(path.as_str()))
    }

    /// Whether its file is on disk as it was when it was hashed.
    pub fn is_untouched(&self, path: &SharePath) -> bool {
        self.open(path).and_then(|file| Status::of(&file)).is_ok_and(|it| it.stamp == self.stamp)
    }

    /// Whether its tree, if it needs one, is among the sorted `packs`.
    pub fn has_tree(&self, packs: &[u32]) -> bool {
        FileTree::of(self.entry.size).stored_bytes() == 0 || packs.binary_search(&self.pack).is_ok()
    }

    /// Whether no file has its name any more.
    pub fn is_gone(&self, path: &SharePath) -> bool {
        match self.open(path).and_then(|file| Status::of(&file)) {
            Ok(status) => status.kind != FileType::RegularFile,
            Err(error) => matches!(
                Errno::from_io_error(&error),
                Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NXIO)
            ),
        }
    }
}

/// Paths, each named by its offset and, in the low 16 bits, its length.
#[derive(Default)]
struct Texts(Vec<u8>);

const NO_TEXT: u64 = 0;

impl Texts {
    /// The kernel has accepted `path`, so it is at most 4 KiB long.
    fn add(&mut self, path: &[u8]) -> u64 {
        let text = (self.0.len() as u64) << 16 | path.len() as u64;
        self.0.extend(path);
        text
    }
}
