//! What a folder's parent knows of it, and how that is hashed.

use crate::codec::Reader;
use crate::shape::Value;
use crate::{BadProof, Modified};

/// Blinds one row, so that its leaf confirms no guess at its name or content.
pub(crate) type Salt = [u8; 16];

/// What the folder above knows of a folder: enough to prove its time, and no name in it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FolderRef {
    Dated { summary: Value, top: Value, modified: Modified },
    Undated(Value),
}

impl FolderRef {
    pub fn new(summary: Value, top: Value, modified: Option<Modified>) -> Self {
        match modified {
            Some(modified) => Self::Dated { summary, top, modified },
            None => Self::Undated(branch(&summary, &top)),
        }
    }

    pub fn value(&self) -> Value {
        match *self {
            Self::Dated { summary, top, modified } => branch(&dated(summary, Some(modified)), &top),
            Self::Undated(value) => value,
        }
    }

    pub fn modified(&self) -> Option<Modified> {
        if let Self::Dated { modified, .. } = self { Some(*modified) } else { None }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        write_time(self.modified(), out);
        match self {
            Self::Dated { summary, top, .. } => out.extend([*summary, *top].as_flattened()),
            Self::Undated(value) => out.extend(value),
        }
    }

    pub fn read(reader: &mut Reader) -> Result<Self, BadProof> {
        Ok(match read_time(reader)? {
            Some(modified) => {
                Self::Dated { summary: reader.array()?, top: reader.array()?, modified }
            }
            None => Self::Undated(reader.array()?),
        })
    }
}

/// What stands beside the top of a folder's tree.
pub(crate) fn dated(summary: Value, modified: Option<Modified>) -> Value {
    let Some(Modified(modified)) = modified else { return summary };
    let mut hasher = blake3::Hasher::new_keyed(b"countdown 1 folder tree: dated  ");
    hasher.update(&summary).update(&modified.to_le_bytes()).finalize().into()
}

pub(crate) fn branch(left: &Value, right: &Value) -> Value {
    blake3::keyed_hash(b"countdown 1 folder tree: branch ", [*left, *right].as_flattened()).into()
}

pub(crate) fn write_time(modified: Option<Modified>, out: &mut Vec<u8>) {
    out.push(modified.is_some().into());
    out.extend(modified.iter().flat_map(|time| time.0.to_le_bytes()));
}

pub(crate) fn read_time(reader: &mut Reader) -> Result<Option<Modified>, BadProof> {
    match reader.u8()? {
        0 => Ok(None),
        1 => Ok(Some(Modified(reader.i64()?))),
        _ => Err(BadProof("it has a malformed time")),
    }
}
