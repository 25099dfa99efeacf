//! The holder's side: nothing in a reply is used until one of these has accepted it.

use bytes::Bytes;
use countdown_model::{Hash, Scope, SharePath};

use crate::codec::{BadProof, Reader};
use crate::listing::Proven;
use crate::range::Blocks;
use crate::row::Target;
use crate::{FileEntry, PieceTree, listing, path_proof};

/// Bytes that are proven to be the range that was asked for, clipped only by the end of the file.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Verified {
    pub entry: FileEntry,
    pub bytes: Bytes,
    /// If the read starts a piece of 1 MiB, and that is not short.
    pub piece: Option<PieceTree>,
}

/// Checks the reply to a `Read`, and copies nothing.
///
/// `known` is this path's entry from an earlier verified reply. Give it exactly when the request
/// said `known_entry`.
pub fn verify_read(
    root: Hash,
    path: &SharePath,
    offset: u64,
    length: u32,
    known: Option<&FileEntry>,
    body: Bytes,
) -> Result<Verified, BadProof> {
    let mut reader = Reader(&body);
    let entry = match known {
        Some(entry) => *entry,
        None => check_entry(root, path, &mut reader)?,
    };
    if offset > entry.size {
        return Err(BadProof("it serves a read past the end of the file"));
    }
    let first = body.len() - reader.0.len();
    let (mut bytes, mut piece) = (Bytes::new(), None);
    if let Some(blocks) = Blocks::touched_by(entry, offset, length) {
        piece = PieceTree::started_at(offset, entry.size);
        let visit = |height, _, known: &_| piece.iter_mut().for_each(|it| it.visit(height, known));
        blocks.check_visiting(&mut reader, visit)?;
        bytes = body.slice(first + blocks.wanted.start..first + blocks.wanted.end);
    }
    reader.finish()?;
    Ok(Verified { entry, bytes, piece })
}

/// Takes a file's entry and its proof off the front of a reply.
pub(crate) fn check_entry(
    root: Hash,
    path: &SharePath,
    reader: &mut Reader,
) -> Result<FileEntry, BadProof> {
    let entry = FileEntry::read(reader)?;
    path_proof::check(root, path, &Target::File(entry), reader, |_| {})?;
    Ok(entry)
}

/// Checks the reply to a `List` under a capability whose whole scope is `scope`.
///
/// Every entry is proven. If `scope` covers the folder, so is that the pages from cursor 0 skip and
/// repeat nothing. In a folder that it covers only in part, a lying peer could do either, and only
/// [a grantor's count](crate::check_gaps) tells.
pub fn verify_page(
    root: Hash,
    scope: &Scope,
    path: &SharePath,
    cursor: u64,
    body: impl AsRef<[u8]>,
) -> Result<Proven, BadProof> {
    let (found, page) = listing::read(scope, path, cursor, Reader(body.as_ref()))?;
    path_proof::require_root(found, root).map(|()| page)
}

/// Reads a page that this device verified and stored earlier, in a version that it no longer knows.
/// It proves nothing, so it is not for a peer's reply.
pub fn read_own_page(scope: &Scope, path: &SharePath, cursor: u64, body: &[u8]) -> Option<Proven> {
    listing::read(scope, path, cursor, Reader(body)).ok().map(|(_, page)| page)
}
