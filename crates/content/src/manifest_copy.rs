//! A manifest on its way to a mirror: its folders, each followed by those in it.
//!
//! Each folder is checked against the one above as it arrives. One that the mirror has from an
//! earlier version is skipped with all below it, so a version costs the folders that changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::{Hash, Refusal, SharePath};

use crate::Manifest;
use crate::codec::Reader;
use crate::fault::Fault;
use crate::folder::Folder;
use crate::folder_ref::FolderRef;
use crate::manifest::{Subtree, WHOLE, refused};
use crate::row::Target;
use crate::tree::Node;

/// Puts a manifest together from pieces of its encoded form.
pub struct ManifestCopy {
    root: Hash,
    earlier: Option<Earlier>,
    /// The folders from the top down to the one whose turn it is.
    open: Vec<Open>,
    /// Bytes that have arrived and are not yet parsed, and the offset of the next.
    pending: Vec<u8>,
    offset: u64,
}

/// The folders that a mirror has from an earlier version. See [`crate::Library::earlier`].
#[derive(Clone)]
pub struct Earlier(pub(crate) Arc<FindFolder>);

/// Gives the folder at a path, if it is the one that is wanted. It may wait for a disk.
type FindFolder = dyn Fn(&SharePath, &FolderRef) -> Option<Arc<Subtree>> + Send + Sync;

struct Open {
    path: SharePath,
    folder: Folder,
    below: BTreeMap<usize, Arc<Subtree>>,
}

impl ManifestCopy {
    /// Starts on the version `root`, which may have folders in common with `earlier`.
    pub fn new(root: Hash, earlier: Option<Earlier>) -> Self {
        Self { root, earlier, open: Vec::new(), pending: Vec::new(), offset: 0 }
    }

    /// Where the next piece must start.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Takes the next piece, and gives the manifest once it is whole. After an error, start anew.
    pub fn add(&mut self, piece: &[u8]) -> Result<Option<Manifest>, Refusal> {
        let mut pending = std::mem::take(&mut self.pending);
        pending.extend_from_slice(piece);
        self.offset += piece.len() as u64;
        let mut rest = &pending[..];
        loop {
            let (path, value) = match self.open.last_mut() {
                None => (SharePath::root(), self.root.0),
                Some(open) => {
                    let Some((position, wanted)) = open.next_folder() else {
                        match self.close() {
                            Some(top) => return Manifest::new(top).map(Some),
                            None => continue,
                        }
                    };
                    let path = open.path.join(&open.folder.rows[position].name)?;
                    if let Some(same) = self.earlier.as_ref().and_then(|it| it.0(&path, &wanted)) {
                        let arrived = same.totals.encoded.min(rest.len() as u64);
                        self.offset += same.totals.encoded - arrived;
                        rest = &rest[arrived as usize..];
                        open.below.insert(position, same);
                        continue;
                    }
                    (path, wanted.value())
                }
            };
            let mut reader = Reader(rest);
            let Ok(body) = reader.u64().and_then(|length| reader.take(length as usize)) else {
                let parsed = pending.len() - rest.len();
                pending.drain(..parsed);
                self.pending = pending;
                return Ok(None);
            };
            let folder = Folder::read(&path, Reader(body))
                .map_err(|fault| refused(format_args!("in `{path}` {}", fault.0)))?;
            if folder.reference().value() != value {
                return Err(Refusal::Corrupt(SharePath::root()));
            }
            self.open.push(Open { path, folder: folder.unhashed(), below: BTreeMap::new() });
            rest = reader.0;
        }
    }

    /// Ends the deepest open folder, and gives it if it is the top.
    fn close(&mut self) -> Option<Arc<Subtree>> {
        let Open { folder, below, .. } = self.open.pop()?;
        let done = Subtree::new(folder, below);
        let Some(above) = self.open.last_mut() else { return Some(done) };
        let (position, _) = above.next_folder().expect("it was opened for this row");
        above.below.insert(position, done);
        None
    }
}

impl Open {
    /// The position and reference of the first folder in it that is still to come.
    fn next_folder(&self) -> Option<(usize, FolderRef)> {
        let first = self.below.last_key_value().map_or(0, |(last, _)| last + 1);
        (first..self.folder.rows.len()).find_map(|at| match &self.folder.rows[at].target {
            Target::Folder(folder) => Some((at, **folder)),
            _ => None,
        })
    }
}

/// Appends at most `length` bytes of the encoded form, from `offset` on. Of the folders before
/// those, it loads only the ones on the way.
pub(crate) fn write<'a>(
    top: impl Node<'a>,
    mut offset: u64,
    length: usize,
    out: &mut Vec<u8>,
) -> Result<(), Fault> {
    let end = out.len().saturating_add(length);
    let (mut waiting, mut encoded) = (vec![None], Vec::new());
    while out.len() < end
        && let Some(above) = waiting.pop()
    {
        let node = match above {
            None => top,
            Some((above, position)) => {
                let skipped =
                    if offset > 0 { Node::totals_below(above, position)?.encoded } else { 1 };
                if let Some(further) = offset.checked_sub(skipped) {
                    offset = further;
                    continue;
                }
                Node::below(above, position)?
            }
        };
        encoded.clear();
        node.folder().write(&mut encoded);
        let wanted = encoded.get(offset as usize..).unwrap_or_default();
        out.extend_from_slice(&wanted[..wanted.len().min(end - out.len())]);
        offset = offset.saturating_sub(encoded.len() as u64);
        let rows = node.folder().rows.iter().enumerate().rev();
        waiting
            .extend(rows.filter(|(_, row)| row.target.is_folder()).map(|(at, _)| Some((node, at))));
    }
    Ok(())
}

impl Manifest {
    /// Reads what [`Self::encoded`] gave, and accepts it only if it is the version named `root`.
    pub fn decode(root: Hash, encoded: &[u8]) -> Result<Self, Refusal> {
        ManifestCopy::new(root, None).add(encoded)?.ok_or_else(|| refused("it is cut short"))
    }

    /// The form that mirrors copy.
    pub fn encoded(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        write(&*self.top, 0, usize::MAX, &mut encoded).expect(WHOLE);
        encoded
    }
}
