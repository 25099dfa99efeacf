//! Pages of a folder, and their proofs.
//!
//! A page is the folder's tree in preorder, with every subtree that shows nothing cut down to its
//! hash. If the scope covers the folder, the page opens the summary. That gives the holder the
//! salts and the number of entries, so it can tell that none was skipped. Otherwise each shown
//! entry brings its own salt, and only what is shown is proven. Its first page then ends in a mark
//! if it hides a folder that has the name of a granted frame.

use std::collections::BTreeMap;

use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::RECOUNT;
use countdown_model::{Hash, Refusal, Scope, SharePath};

use crate::codec::Reader;
use crate::fault::Fault;
use crate::folder::{Folder, FolderKey, NO_ROWS};
use crate::folder_ref::{FolderRef, Salt, branch, read_time, write_time};
use crate::row::{FOLDER, Row, Target};
use crate::shape::{Span, Value};
use crate::tree::{At, Found, Node};
use crate::{BadProof, Entry, FileEntry, Link, Modified, path_proof};

// Tags of the nodes in a page.
pub(crate) const HIDDEN: u8 = 0;
pub(crate) const BRANCH: u8 = 1;
pub(crate) const ROW: u8 = 2;

/// Follows the way to the folder.
const HIDES_FOLDERS: u8 = 0xf0;

/// What a hidden subtree adds to a page, with the branch above it.
const HIDDEN_BYTES: usize = 2 + 32;
/// No folder's tree is deeper.
const DEPTH: usize = 32;
/// Room for a page's head, and for the hidden subtrees after its last entry.
const FRAME_BYTES: usize = 96 + DEPTH * HIDDEN_BYTES;

/// Appends the reply to a `List` of `found`, and returns the cursor of the next page.
pub(crate) fn write<'a, N: Node<'a>>(
    scope: &Scope,
    path: &SharePath,
    found: &Found<'a, N>,
    cursor: u64,
    out: &mut Vec<u8>,
) -> Result<Option<u32>, Fault> {
    let mut way = Vec::new();
    path_proof::write(&found.trail, &mut way)?;
    let next = match found.at {
        At::Leaf(target) => {
            target.write(out);
            None
        }
        At::Folder(node) => {
            let page = Page { folder: node.hashed()?, whole: scope.covers_all(path) };
            let room = (OPERATION_BYTES as usize).saturating_sub(FRAME_BYTES + way.len());
            let (shown, next) = match cursor.checked_sub(RECOUNT).filter(|_| !page.whole) {
                Some(count) => {
                    let mut shown = page.shown(scope, path, 0);
                    (Vec::from_iter(shown.nth(count.try_into().unwrap_or(usize::MAX))), None)
                }
                None => page.select(scope, path, cursor, room),
            };
            if shown.is_empty() && cursor > 0 {
                let fault =
                    format!("the listing of `{path}` has no page at {cursor}; start from 0");
                return Err(Refusal::BadInput(fault).into());
            }
            page.write(&shown, next, out);
            if cursor == 0 && hidden_folders(scope, path, page.folder).next().is_some() {
                way.push(HIDES_FOLDERS);
            }
            next
        }
    };
    out.extend(way);
    Ok(next)
}

/// Denies the folder at `path` if one of its sequences is granted as files, but names only folders. Its
/// issuer forgot the slash, and a listing without them would pass for the whole truth.
pub(crate) fn require_files_in_sequences(
    scope: &Scope,
    path: &SharePath,
    folder: &Folder,
) -> Result<(), Refusal> {
    let mut hidden = BTreeMap::from_iter(hidden_folders(scope, path, folder).rev());
    let mut shown = frames_in(scope, path, folder, false);
    while let Some((_, child)) = hidden.first_key_value() {
        let (sequence, _) = shown.next().ok_or_else(|| Refusal::no_frame(child))?;
        hidden.remove(&sequence);
    }
    Ok(())
}

/// The prefix and suffix of a sequence, and the path of one of its frames.
type Frame<'a> = ((&'a str, &'a str), SharePath);

/// The folders in `folder` that `scope` has only as the names of files.
fn hidden_folders<'a>(
    scope: &'a Scope,
    path: &'a SharePath,
    folder: &'a Folder,
) -> impl DoubleEndedIterator<Item = Frame<'a>> {
    frames_in(scope, path, folder, true).filter(|(_, child)| !scope.shows(child, true))
}

/// The folders, or else the other entries, that have a frame's name. None if `scope` has all of `folder`.
fn frames_in<'a>(
    scope: &'a Scope,
    path: &'a SharePath,
    folder: &'a Folder,
    are_folders: bool,
) -> impl DoubleEndedIterator<Item = Frame<'a>> {
    let rows = if has_only_parts(scope, path) { &folder.rows[..] } else { &[] };
    rows.iter().filter(move |row| row.target.is_folder() == are_folders).filter_map(|row| {
        let child = path.join(&row.name).ok()?;
        let range = scope.range_with(&child)?;
        // Negative frames have the sign in their prefix.
        Some(((range.prefix.trim_end_matches('-'), range.suffix.as_str()), child))
    })
}

/// Whether `scope` has frames, and not all of `path`.
fn has_only_parts(scope: &Scope, path: &SharePath) -> bool {
    !scope.frames().is_empty() && !scope.covers_all(path)
}

/// The units that listing `path` to its end costs.
pub(crate) fn count_pages<'a>(
    top: impl Node<'a>,
    scope: &Scope,
    path: &SharePath,
) -> Result<u64, Fault> {
    let found = top.get(path)?.ok_or_else(|| Refusal::NoSuchPath(path.clone()))?;
    let (mut pages, mut next) = (0, Some(0));
    while let Some(cursor) = next {
        next = write(scope, path, &found, cursor.into(), &mut Vec::new())?;
        pages += 1;
    }
    Ok(pages)
}

/// Reads what [`write`] appended, and gives the root that it leads to. The caller must check that.
pub(crate) fn read(
    scope: &Scope,
    path: &SharePath,
    cursor: u64,
    mut body: Reader,
) -> Result<(Option<Hash>, Proven), BadProof> {
    let (target, mut listing) = if let Some(page) = body.0.strip_prefix(&[FOLDER]) {
        body.0 = page;
        let (modified, entries) = (read_time(&mut body)?, Vec::new());
        let page = Checker {
            body: &mut body,
            scope,
            path,
            modified,
            key: None,
            position: cursor,
            entries,
        };
        if scope.covers_all(path) { page.whole()? } else { page.filtered()? }
    } else {
        match Target::read(path, &mut body)? {
            Target::File(file) => (Target::File(file), Listing::File(file)),
            Target::Link(link) => (Target::Link(link.clone()), Listing::Link(link)),
            Target::Folder(_) => unreachable!("a folder starts with its tag"),
        }
    };
    let mut spelled = Vec::new();
    let root = path_proof::root_of(path, &target, &mut body, |name| spelled.push(name.into()))?;
    if let Listing::Page { hides_folders, .. } = &mut listing
        && cursor == 0
        && body.0 == [HIDES_FOLDERS]
        && has_only_parts(scope, path)
    {
        (*hides_folders, body.0) = (true, &[]);
    }
    body.finish()?;
    spelled.reverse();
    Ok((root, Proven { listing, spelled, digest: target.digest() }))
}

/// Appends the tree of `folder` down to the rows `shown`, for a reader who has its key.
pub(crate) fn write_opened_tree(folder: &Folder, shown: &[u32], out: &mut Vec<u8>) {
    Page { folder, whole: true }.write_tree(shown, out)
}

struct Page<'a> {
    folder: &'a Folder,
    whole: bool,
}

impl Page<'_> {
    /// The positions from `cursor` on that `scope` shows.
    fn shown(&self, scope: &Scope, path: &SharePath, cursor: u64) -> impl Iterator<Item = u32> {
        let rows = self.folder.rows.len() as u32;
        (cursor.min(rows.into()) as u32..rows).filter(move |position| {
            let row = &self.folder.rows[*position as usize];
            self.whole
                || path.join(&row.name).is_ok_and(|it| scope.shows(&it, row.target.is_folder()))
        })
    }

    /// The positions from `cursor` on that fit in `room`, and the first that does not.
    fn select(
        &self,
        scope: &Scope,
        path: &SharePath,
        cursor: u64,
        room: usize,
    ) -> (Vec<u32>, Option<u32>) {
        let (mut shown, mut used, mut encoded) = (Vec::new(), 0, Vec::new());
        for position in self.shown(scope, path, cursor) {
            let row = &self.folder.rows[position as usize];
            if !self.whole {
                used += size_of::<Salt>();
            }
            // A hole is made of at most two hidden subtrees of each size that fits in it.
            let hole = position - shown.last().map_or(0, |last| last + 1);
            let hidden = hole.min(2 * (u32::BITS - hole.leading_zeros())) as usize;
            encoded.clear();
            encoded.extend([BRANCH, ROW]);
            row.write(&mut encoded);
            used += hidden * HIDDEN_BYTES + encoded.len();
            if used > room && !shown.is_empty() {
                return (shown, Some(position));
            }
            shown.push(position);
        }
        (shown, None)
    }

    fn write(&self, shown: &[u32], next: Option<u32>, out: &mut Vec<u8>) {
        out.push(FOLDER);
        write_time(self.folder.modified, out);
        if self.whole {
            self.folder.key.write_with_count(self.folder.rows.len() as u32, out);
        } else {
            out.extend(self.folder.summary());
            out.extend(next.unwrap_or(0).to_le_bytes());
        }
        self.write_tree(shown, out)
    }

    fn write_tree(&self, shown: &[u32], out: &mut Vec<u8>) {
        let Some(top) = self.folder.top() else {
            out.push(HIDDEN);
            return out.extend(NO_ROWS);
        };
        self.write_subtree(top, shown, out)
    }

    fn write_subtree(&self, span: Span, shown: &[u32], out: &mut Vec<u8>) {
        if shown.is_empty() {
            out.push(HIDDEN);
            return out.extend(self.folder.value(span));
        }
        if let Some((left, right)) = span.children() {
            let split = shown.partition_point(|position| u64::from(*position) < left.end);
            out.push(BRANCH);
            self.write_subtree(left, &shown[..split], out);
            return self.write_subtree(right, &shown[split..], out);
        }
        out.push(ROW);
        self.folder.rows[span.start as usize].write(out);
        if !self.whole {
            out.extend(self.folder.key.salt(span.start));
        }
    }
}

struct Checker<'a, 'b> {
    body: &'a mut Reader<'b>,
    scope: &'a Scope,
    path: &'a SharePath,
    modified: Option<Modified>,
    /// Known only for a folder that is wholly in scope.
    key: Option<FolderKey>,
    /// The cursor, and then in a whole folder the position that the next entry must have.
    position: u64,
    entries: Vec<Entry>,
}

impl Checker<'_, '_> {
    fn whole(mut self) -> Result<(Target, Listing), BadProof> {
        let (key, count) = FolderKey::read_with_count(self.body)?;
        self.key = Some(key);
        let top = self.subtree((count > 0).then(|| Span::top(count.into())), 0)?;
        if self.entries.is_empty() && count > 0 {
            return Err(BadProof("it leaves entries out"));
        }
        let next = (self.position < count.into()).then_some(self.position);
        Ok(self.finish(key.summary(count), top, next))
    }

    fn filtered(mut self) -> Result<(Target, Listing), BadProof> {
        let (summary, next) = (self.body.array()?, u64::from(self.body.u32()?));
        let top = self.subtree(None, 0)?;
        if next != 0 && (next <= self.position || self.entries.is_empty()) {
            return Err(BadProof("its pages do not advance"));
        }
        Ok(self.finish(summary, top, (next != 0).then_some(next)))
    }

    fn finish(self, summary: Value, top: Value, next: Option<u64>) -> (Target, Listing) {
        let Self { modified, entries, .. } = self;
        (
            Target::Folder(FolderRef::new(summary, top, modified).into()),
            Listing::Page { entries, next, modified, hides_folders: false },
        )
    }

    /// Reads one subtree. `span` says which it must be, where the number of entries is known.
    fn subtree(&mut self, span: Option<Span>, depth: usize) -> Result<Value, BadProof> {
        match self.body.u8()? {
            HIDDEN => Ok(self.body.array()?),
            BRANCH if depth < DEPTH => {
                let (left, right) = span.and_then(Span::children).unzip();
                Ok(branch(&self.subtree(left, depth + 1)?, &self.subtree(right, depth + 1)?))
            }
            ROW => self.row(span),
            _ => Err(BadProof("its tree is malformed")),
        }
    }

    fn row(&mut self, span: Option<Span>) -> Result<Value, BadProof> {
        let (row, path) = Row::read(self.path, self.body)?;
        if self.entries.last().is_some_and(|last| *last.name >= *row.name) {
            return Err(BadProof("its names are out of order"));
        }
        let salt = match (self.key, span) {
            (Some(key), Some(span)) if span.start == self.position && span.children().is_none() => {
                self.position += 1;
                key.salt(span.start)
            }
            (Some(_), _) => return Err(BadProof("it leaves entries out")),
            (None, _) if self.scope.shows(&path, row.target.is_folder()) => self.body.array()?,
            (None, _) => return Err(BadProof("it lists a name outside the scope")),
        };
        self.entries.push(row.entry());
        Ok(row.leaf(&salt))
    }
}

/// A proven reply to a `List`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven {
    pub listing: Listing,
    /// Each name of the path that was listed, as its owner spells it.
    pub spelled: Vec<Box<str>>,
    /// See [`Entry::digest`].
    pub digest: Option<Hash>,
}

/// What a path holds, or one page of that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listing {
    /// The path is a file.
    File(FileEntry),
    /// The path is a symbolic link.
    Link(Link),
    /// Entries of a folder, sorted by the bytes of their names, the cursor of the next page, and
    /// the folder's own time.
    Page {
        entries: Vec<Entry>,
        next: Option<u64>,
        modified: Option<Modified>,
        /// On the first page, whether a folder with a granted frame's name is left out. That is only the
        /// peer's word, and only a reason to ask.
        hides_folders: bool,
    },
}
