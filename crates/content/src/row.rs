//! One entry of a folder, as it is hashed, sent and stored.
//!
//! ```text
//! leaf = hash(salt, what the name stands for, the name as it is spelled)
//! ```
//!
//! A file without attributes and a folder without a time hash as they did before release 0.3, so
//! older versions keep their roots.

use std::borrow::Cow;

use compact_str::CompactString;
use countdown_model::{Hash, SharePath};
use unicode_normalization::UnicodeNormalization;

use crate::codec::{Reader, write_text};
use crate::folder_ref::{FolderRef, Salt};
use crate::shape::Value;
use crate::{Attributes, BadProof, Entry, FileEntry, Kind, Link, Modified};

// The first byte of a target. Pages use the lower numbers for their own nodes.
const FILE: u8 = 2;
pub(crate) const FOLDER: u8 = 3;
const LINK: u8 = 4;

// Flags of a file.
const DATED: u8 = 1;
const EXECUTABLE: u8 = 2;
const HARD_LINKED: u8 = 4;
const SPARSE: u8 = 8;

/// A peer keeps a million of these, so whatever few rows have is boxed.
#[derive(Clone)]
pub struct Row {
    /// Canonical. A folder's rows are sorted by it.
    pub name: CompactString,
    spelling: Option<Box<Box<str>>>,
    pub target: Target,
}

/// What a leaf commits to besides its name.
#[derive(Clone)]
pub enum Target {
    File(FileEntry),
    Folder(Box<FolderRef>),
    Link(Link),
}

impl Row {
    /// The row whose canonical `name` its owner has `spelled` so.
    pub fn new(name: &str, spelled: &str, target: Target) -> Self {
        let spelling = (spelled != name).then(|| Box::new(spelled.into()));
        Self { name: name.into(), spelling, target }
    }

    /// The name at its owner's, if that is in another Unicode form.
    pub fn spelling(&self) -> Option<&str> {
        self.spelling.as_deref().map(|spelling| &**spelling)
    }

    /// About what it keeps in memory apart from itself.
    pub fn boxed_bytes(&self) -> usize {
        let name = if self.name.is_heap_allocated() { self.name.len() } else { 0 };
        let target = match &self.target {
            Target::File(_) => 0,
            Target::Folder(_) => size_of::<FolderRef>(),
            Target::Link(link) => link.target().len(),
        };
        name + self.spelling().map_or(0, str::len) + target
    }

    pub fn spelled(&self) -> &str {
        self.spelling().unwrap_or(&self.name)
    }

    pub fn entry(&self) -> Entry {
        let (name, spelling) = (self.name.to_string(), self.spelling().map(Box::from));
        Entry {
            name,
            spelling,
            kind: self.target.kind(),
            digest: self.target.digest().map(Box::new),
        }
    }

    pub fn leaf(&self, salt: &Salt) -> Value {
        self.target.leaf(salt, self.spelled())
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        write_text(self.spelled().as_bytes(), out);
        self.target.write(out);
    }

    /// Reads a row of `folder`, and gives its path too. A share's owner puts whatever it likes
    /// into a root, so names and links are checked even when they are proven.
    pub fn read(folder: &SharePath, reader: &mut Reader) -> Result<(Self, SharePath), BadProof> {
        let unsafe_name = BadProof("it lists something that is not a name");
        let spelled = str::from_utf8(reader.text()?).map_err(|_| unsafe_name)?;
        let name = canonical(spelled);
        if name.is_empty() || name.contains('/') {
            return Err(unsafe_name);
        }
        let path = folder.join(&name).map_err(|_| unsafe_name)?;
        Ok((Self::new(&name, spelled, Target::read(&path, reader)?), path))
    }
}

/// The canonical form of a name.
pub fn canonical(spelled: &str) -> Cow<'_, str> {
    if spelled.is_ascii() { spelled.into() } else { spelled.nfc().collect() }
}

impl Target {
    pub fn kind(&self) -> Kind {
        match self {
            Self::File(entry) => Kind::File(*entry),
            Self::Folder(folder) => Kind::Folder(folder.modified()),
            Self::Link(link) => Kind::Link(link.clone()),
        }
    }

    pub fn digest(&self) -> Option<Hash> {
        if let Self::Folder(folder) = self { Some(Hash(folder.value())) } else { None }
    }

    pub fn is_folder(&self) -> bool {
        matches!(self, Self::Folder(_))
    }

    pub fn leaf(&self, salt: &Salt, spelled: &str) -> Value {
        let fields = |out: &mut Vec<u8>| match self {
            Self::File(file) if file.attributes == Attributes::default() => {
                out.push(b'f');
                out.extend(file.size.to_le_bytes());
                out.extend(file.hash.0);
            }
            Self::Folder(folder) => write_folder_value(&folder.value(), out),
            Self::File(_) | Self::Link(_) => self.write(out),
        };
        leaf(salt, fields, spelled)
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::File(file) => {
                out.push(FILE);
                file.write(out);
            }
            Self::Folder(folder) => {
                out.push(FOLDER);
                folder.write(out);
            }
            Self::Link(link) => {
                out.push(LINK);
                out.extend(link.modified.0.to_le_bytes());
                write_text(link.target().as_bytes(), out);
            }
        }
    }

    pub fn read(path: &SharePath, reader: &mut Reader) -> Result<Self, BadProof> {
        Ok(match reader.u8()? {
            FILE => Self::File(FileEntry::read(reader)?),
            FOLDER => Self::Folder(FolderRef::read(reader)?.into()),
            LINK => {
                let (modified, target) = (Modified(reader.i64()?), str::from_utf8(reader.text()?));
                let link = target.ok().and_then(|target| Link::new(path, target, modified).ok());
                Self::Link(link.ok_or(BadProof("it lists a link that could lead out"))?)
            }
            _ => return Err(BadProof("it lists neither a file, a folder nor a link")),
        })
    }
}

/// The leaf of a folder of which only the value is known.
pub(crate) fn folder_leaf(value: &Value, salt: &Salt, spelled: &str) -> Value {
    leaf(salt, |out| write_folder_value(value, out), spelled)
}

fn write_folder_value(value: &Value, out: &mut Vec<u8>) {
    out.push(b'd');
    out.extend(value);
}

/// The first byte of `fields` fixes where they end, so no name can pose as a part of them.
fn leaf(salt: &Salt, fields: impl FnOnce(&mut Vec<u8>), spelled: &str) -> Value {
    let mut bytes = Vec::with_capacity(128);
    bytes.extend(salt);
    fields(&mut bytes);
    bytes.extend(spelled.as_bytes());
    blake3::keyed_hash(b"countdown 1 folder tree: leaf   ", &bytes).into()
}

impl FileEntry {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let Attributes { modified, executable, hard_linked, holes } = self.attributes;
        let flag = |is_set: bool, flag: u8| u8::from(is_set) * flag;
        out.extend(self.size.to_le_bytes());
        out.extend(self.hash.0);
        out.push(
            flag(modified.is_some(), DATED)
                | flag(executable, EXECUTABLE)
                | flag(hard_linked, HARD_LINKED)
                | flag(holes > 0, SPARSE),
        );
        if let Some(Modified(modified)) = modified {
            out.extend(modified.to_le_bytes());
        }
        if holes > 0 {
            out.extend(holes.to_le_bytes());
        }
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, BadProof> {
        let (size, hash, flags) = (reader.u64()?, Hash(reader.array()?), reader.u8()?);
        let has = |flag: u8| flags & flag != 0;
        let attributes = Attributes {
            modified: has(DATED).then(|| reader.i64().map(Modified)).transpose()?,
            holes: if has(SPARSE) { reader.u64()? } else { 0 },
            executable: has(EXECUTABLE),
            hard_linked: has(HARD_LINKED),
        };
        if flags >= 2 * SPARSE || size > Self::MAX_SIZE || attributes.holes > size {
            return Err(BadProof("it describes a file that cannot be"));
        }
        Ok(Self { size, hash, attributes })
    }
}
