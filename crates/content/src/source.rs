//! What a serving peer answers from, and the rules that every source applies.

use std::sync::Arc;

use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, Scope, SharePath};

use crate::fault::{Fault, Fetching, Unserved};
use crate::fingerprint::require_same;
use crate::range::Blocks;
use crate::row::Target;
use crate::tree::{At, Found, Node};
use crate::{FileEntry, absence, gaps, listing, manifest_copy, path_proof};

/// Content that can be served.
pub trait Source: Send + Sync {
    /// Appends the reply to `operation`: a proof, and only bytes that match it.
    ///
    /// What lies outside `terms.scope` is refused exactly as if it were absent, but a folder that has
    /// the name of a frame is denied. On any error `out` is left as it was.
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved>;

    /// [`Self::answer`], for a reply that a peer is about to send under `cap`.
    fn answer_under(
        &self,
        _cap: CapId,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        self.answer(terms, operation, wait, out)
    }

    /// Gets what was [missing](Unserved::Missing) from other peers, for a read under `cap`. The read
    /// should then be answered again.
    fn fetch(&self, _cap: CapId, _terms: Terms, _operation: Operation, _need: Need) -> Fetching {
        Box::pin(std::future::ready(Err(Refusal::NotHere)))
    }

    /// A unit of `cap` has been spent on `operation`.
    fn on_served(&self, _cap: CapId, _terms: &Terms, _operation: &Operation) {}
}

/// How much a read depends on one fetch.
#[derive(Clone, Copy)]
pub struct Need {
    /// It will not be fetched for again, so it must not be missing afterwards.
    pub is_last_try: bool,
    /// Its reader will ask no other peer.
    pub insists: bool,
}

/// Whether an answer may wait for a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    No,
    Yes,
}

/// A device that holds only some files of a source, so that many simulated devices can share one.
/// Like a mirror of some folders, it can list everything, and refuses other files as not here.
pub struct Partial {
    source: Arc<dyn Source>,
    held: Scope,
}

impl Partial {
    /// The files of `source` that `held` covers, in every share.
    pub fn new(source: Arc<dyn Source>, held: Scope) -> Self {
        Self { source, held }
    }
}

impl Source for Partial {
    fn answer(
        &self,
        terms: &Terms,
        operation: &Operation,
        wait: Wait,
        out: &mut Vec<u8>,
    ) -> Result<(), Unserved> {
        let start = out.len();
        self.source.answer(terms, operation, wait, out)?;
        if matches!(operation, Operation::Read { path, .. } if !self.held.covers(path)) {
            out.truncate(start);
            return Err(Refusal::NotHere.into());
        }
        Ok(())
    }
}

/// The bytes that a read needs, for its source to append with their proof.
pub(crate) struct Wanted<'a> {
    pub path: &'a SharePath,
    pub file: FileEntry,
    pub blocks: Blocks,
}

/// An operation that is within the limits, and how it stands to its capability's scope.
pub(crate) struct Admitted<'a> {
    terms: &'a Terms,
    operation: &'a Operation,
    /// Whether the scope covers the path that it names.
    covered: bool,
}

impl<'a> Admitted<'a> {
    pub fn new(terms: &'a Terms, operation: &'a Operation) -> Result<Self, Refusal> {
        let covered = match operation {
            Operation::Read { length, .. } if *length > OPERATION_BYTES => {
                return Err(Refusal::over_limit("bytes in one read", OPERATION_BYTES as usize));
            }
            Operation::Read { path, .. } | Operation::List { path, .. } => terms.scope.covers(path),
            Operation::Manifest { .. } | Operation::Missing { .. } => false,
        };
        Ok(Self { terms, operation, covered })
    }

    /// The path, offset and length of a read in scope that needs no proof of its file's entry.
    pub fn bare_read(&self) -> Option<(&'a SharePath, u64, u32)> {
        match self.operation {
            Operation::Read { path, offset, length, known_entry: true } if self.covered => {
                Some((path, *offset, *length))
            }
            _ => None,
        }
    }

    /// The scope is consulted first, so that not even the time taken depends on what lies outside it.
    ///
    /// A link on the way is named to a holder who may see it. Only the holder follows it, by asking
    /// for its target, so no link widens a scope.
    fn find<'t, N: Node<'t>>(&self, top: N, path: &SharePath) -> Result<Found<'t, N>, Fault> {
        let (scope, absent) = (&self.terms.scope, || Refusal::NoSuchPath(path.clone()));
        let frame = match self.covered || scope.leads_through(path) {
            true => None,
            false => Some(scope.frame_above(path).ok_or_else(absent)?),
        };
        let sought = frame.as_ref().unwrap_or(path);
        let found = top.find(sought)?.ok_or_else(absent)?;
        match found.at {
            At::Folder(_) if frame.is_none() && scope.shows(path, true) => Ok(found),
            At::Folder(_) => Err(Refusal::no_frame(sought).into()),
            At::Leaf(Target::Link(_)) => {
                let link = path.lineage().nth(found.trail.len()).and_then(|link| link.parse().ok());
                match link.filter(|link| scope.covers(link)) {
                    Some(link) if link == *path => Ok(found),
                    Some(link) => Err(Refusal::IsLink(link).into()),
                    None => Err(absent().into()),
                }
            }
            At::Leaf(_) if self.covered => Ok(found),
            At::Leaf(_) => Err(absent().into()),
        }
    }
}

/// [`Source::answer`] for the version below `top`, whose files `read` supplies.
pub(crate) fn answer<'a>(
    top: impl Node<'a>,
    admitted: &Admitted,
    out: &mut Vec<u8>,
    read: impl FnOnce(&Wanted, &mut Vec<u8>) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let start = out.len();
    let Err(fault) = append(top, admitted, out, read) else { return Ok(()) };
    out.truncate(start);
    if let Fault::Unserved(Unserved::Refused(Refusal::NoSuchPath(path))) = &fault
        && let Some(proof) = absence::prove(top, &admitted.terms.scope, path)?
    {
        return Err(Unserved::Absent(path.clone(), proof).into());
    }
    Err(fault)
}

fn append<'a>(
    top: impl Node<'a>,
    admitted: &Admitted,
    out: &mut Vec<u8>,
    read: impl FnOnce(&Wanted, &mut Vec<u8>) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let terms = admitted.terms;
    match *admitted.operation {
        Operation::Read { ref path, offset, length, known_entry } => {
            let found = admitted.find(top, path)?;
            let file = match found.at {
                At::Leaf(Target::File(file)) => *file,
                At::Leaf(_) => return Err(Refusal::IsLink(path.clone()).into()),
                At::Folder(node) => {
                    let modified = node.folder().modified.map(|time| time.0);
                    return Err(Refusal::IsFolder(path.clone(), modified).into());
                }
            };
            if offset > file.size {
                let fault =
                    format!("offset {offset} is past the end of `{path}` ({} bytes)", file.size);
                return Err(Refusal::BadInput(fault).into());
            }
            if !known_entry {
                file.write(out);
                path_proof::write(&found.trail, out)?;
            }
            let Some(blocks) = Blocks::touched_by(file, offset, length) else { return Ok(()) };
            read(&Wanted { path, file, blocks }, out)
        }
        Operation::List { ref path, cursor, same_as } => {
            let (found, start) = (admitted.find(top, path)?, out.len());
            if let (At::Folder(node), 0) = (&found.at, cursor) {
                listing::require_files_in_sequences(&terms.scope, path, node.folder())?;
            }
            listing::write(&terms.scope, path, &found, cursor, out)?;
            Ok(require_same(same_as, &terms.scope, path, cursor, &out[start..])?)
        }
        Operation::Missing { ref path, sought } => {
            Err(Unserved::Unwitnessed(gaps::prove(top, &terms.scope, path, sought)?).into())
        }
        Operation::Manifest { .. } if !terms.for_mirror => {
            Err(Refusal::Denied("only an appointed mirror may copy a share's manifest".into())
                .into())
        }
        Operation::Manifest { offset } => {
            let start = out.len();
            manifest_copy::write(top, offset, OPERATION_BYTES as usize, out)?;
            if out.len() == start {
                let fault = format!("offset {offset} is past the end of the manifest");
                return Err(Refusal::BadInput(fault).into());
            }
            Ok(())
        }
    }
}
