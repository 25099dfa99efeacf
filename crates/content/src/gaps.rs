//! The proof that a folder lacks names which a scope allows. It is for a grantor, and never for a holder.
//!
//! A folder's rows are sorted, so two adjacent ones show that no name lies between them. But they may be
//! outside the scope. So a peer shows them to a grantor, and the holder gets only the grantor's count.
//!
//! *Slot* `n` is the gap before row `n`, and that row. A proof covers the slots from where it was asked
//! to start until its `next`. It has the folder's depth, that `next`, the folder's time and opened
//! summary, its tree cut down to the rows around each slot that lacks a name, and its path proof.

use std::collections::BTreeSet;
use std::ops::Range;

use countdown_model::absence::{Finding, Sought};
use countdown_model::{Frames, Hash, Refusal, Scope, SharePath};

use crate::codec::Reader;
use crate::fault::Fault;
use crate::folder::FolderKey;
use crate::folder_ref::{FolderRef, branch, read_time, write_time};
use crate::listing::{self, BRANCH, HIDDEN, ROW};
use crate::row::{Row, Target, canonical};
use crate::shape::{Span, Value};
use crate::tree::Node;
use crate::{BadProof, Entry, Kind, path_proof};

/// The slots of one proof. With the longest links and the largest scope it still fits into a frame.
const MOST_SLOTS: usize = 256;
/// Bounds a proof's slots times the runs of frames that a grantor must seek among them.
const MOST_WORK: usize = 8_192;

/// Names that a scope allows in one folder, in the order of rows.
enum Run<'a> {
    One(&'a str),
    /// Numbers with as many digits.
    Frames(&'a Frames, Range<u64>),
}

/// What is sought in one folder.
struct Search<'a> {
    scope: &'a Scope,
    path: &'a SharePath,
    sought: Sought,
    folder: SharePath,
    runs: Vec<Run<'a>>,
}

impl Run<'_> {
    fn numbers(&self) -> Range<u64> {
        if let Self::Frames(_, numbers) = self { numbers.clone() } else { 0..1 }
    }

    fn name(&self, number: u64) -> String {
        match self {
            Self::One(name) => (*name).into(),
            Self::Frames(range, _) => canonical(&range.name(number as u32)).into_owned(),
        }
    }

    /// The first of `numbers` whose name is not `is_before`, or else their end.
    fn skip(&self, mut numbers: Range<u64>, is_before: impl Fn(&str) -> bool) -> u64 {
        // Frames on twos have gaps of one.
        if !numbers.is_empty() && !is_before(&self.name(numbers.start)) {
            return numbers.start;
        }
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match is_before(&self.name(middle)) {
                true => numbers.start = middle + 1,
                false => numbers.end = middle,
            }
        }
        numbers.start
    }

    /// The slots of `rows` from `first` on that lack some of its names, and how many each lacks. A row
    /// with such a name counts as lacking unless it `is_there`. A slot may come twice in a row.
    fn lacking_in<T>(
        &self,
        rows: &[T],
        first: usize,
        name_of: impl Fn(&T) -> &str,
        is_there: impl Fn(&T) -> bool,
    ) -> impl Iterator<Item = (usize, u64)> {
        let mut left = self.numbers();
        if let Some(passed) = first.checked_sub(1).and_then(|row| rows.get(row)) {
            left.start = self.skip(left.clone(), |name| name <= name_of(passed));
        }
        std::iter::from_fn(move || {
            loop {
                let (number, name) = left.next().map(|number| (number, self.name(number)))?;
                let slot = rows.partition_point(|row| name_of(row) < name.as_str());
                match rows.get(slot) {
                    Some(row) if name_of(row) == name && is_there(row) => continue,
                    Some(row) if name_of(row) == name => {}
                    Some(row) => left.start = self.skip(left.clone(), |name| name < name_of(row)),
                    None => left.start = left.end,
                }
                return Some((slot, left.start - number));
            }
        })
    }
}

/// The names that `scope` allows in `folder`, if it does not cover all of that. Two items that allow one
/// name both count, at every party alike.
fn runs_in<'a>(scope: &'a Scope, folder: &SharePath) -> Vec<Run<'a>> {
    let depth = folder.parts().count();
    let (own, others): (Vec<_>, _) = scope.frames().iter().partition(|it| it.folder == *folder);
    let paths = scope.paths().iter().chain(others.into_iter().map(|range| &range.folder));
    let names = paths.filter(|path| path.is_within(folder)).filter_map(|it| it.parts().nth(depth));
    let mut runs = Vec::from_iter(BTreeSet::from_iter(names).into_iter().map(Run::One));
    for range in own {
        let (mut start, end) = (u64::from(range.first), u64::from(range.last) + 1);
        while start < end {
            let longer = 10u64.saturating_pow(range.digits(start as u32) as u32).min(end);
            runs.push(Run::Frames(range, start..longer));
            start = longer;
        }
    }
    runs
}

/// How many names `scope` allows in `folder` that are not among `entries`. A folder that it covers
/// whole has a proven listing, and so lacks none.
pub fn count_lacking(scope: &Scope, folder: &SharePath, entries: &[Entry]) -> u64 {
    let runs = if scope.covers_all(folder) { Vec::new() } else { runs_in(scope, folder) };
    let slots = runs.iter().flat_map(|run| run.lacking_in(entries, 0, |it| &it.name, |_| true));
    slots.map(|(_, names)| names).sum()
}

impl<'a> Search<'a> {
    /// In the folder of `path` that has `depth` names. `None` if nothing can be sought there.
    fn new(scope: &'a Scope, path: &'a SharePath, sought: Sought, depth: usize) -> Option<Self> {
        let folder: SharePath = path.lineage().nth(depth)?.parse().ok()?;
        let runs = match (sought, path.parts().nth(depth)) {
            (Sought::Path, Some(name)) if scope.reveals(path) => vec![Run::One(name)],
            (Sought::Entries { .. }, None) if !scope.covers_all(path) => runs_in(scope, path),
            _ => return None,
        };
        Some(Self { scope, path, sought, folder, runs })
    }

    /// `None` if the holder has made up its cursor.
    fn first_slot(&self, key: &FolderKey) -> Option<u32> {
        match self.sought {
            Sought::Path | Sought::Entries { from: 0 } => Some(0),
            Sought::Entries { from } => Some(from as u32).filter(|slot| cursor(key, *slot) == from),
        }
    }

    fn most_slots(&self) -> usize {
        let long = self.runs.iter().filter(|run| matches!(run, Run::Frames(..))).count();
        (MOST_WORK / long.max(1)).clamp(1, MOST_SLOTS)
    }

    /// Whether an honest peer would show the row, or answer the sought path by it.
    fn is_there(&self, row: &Row) -> bool {
        let Ok(child) = self.folder.join(&row.name) else { return false };
        match (self.sought, row.target.kind()) {
            (Sought::Entries { .. }, _) => self.scope.shows(&child, row.target.is_folder()),
            (Sought::Path, Kind::Folder(_)) => true,
            (Sought::Path, Kind::Link(_)) => self.scope.covers(&child),
            (Sought::Path, Kind::File(_)) => child == *self.path && self.scope.covers(&child),
        }
    }

    fn lacking_in(
        &self,
        run: &Run,
        rows: &[Row],
        first: usize,
    ) -> impl Iterator<Item = (usize, u64)> {
        run.lacking_in(rows, first, |row| &row.name, |row| self.is_there(row))
    }

    /// The rows to show, and the first slot that is left to another proof.
    fn select(&self, rows: &[Row], first: usize) -> (Vec<u32>, Option<u32>) {
        let most = self.most_slots();
        let of_run = |run| self.lacking_in(run, rows, first).take(2 * most + 1);
        let slots = BTreeSet::from_iter(self.runs.iter().flat_map(of_run).map(|it| it.0 as u32));
        let around = slots.iter().take(most).flat_map(|slot| slot.saturating_sub(1)..=*slot);
        let shown = BTreeSet::from_iter(around.filter(|row| (*row as usize) < rows.len()));
        (shown.into_iter().collect(), slots.into_iter().nth(most))
    }
}

/// A holder that could start at any slot would learn where hidden names lie among its own. So only
/// those who have the folder's key can make a cursor.
fn cursor(key: &FolderKey, slot: u32) -> u64 {
    let tag = blake3::keyed_hash(&key.secret, &[&b"gaps from"[..], &slot.to_le_bytes()].concat());
    let [a, b, c, d, ..] = *tag.as_bytes();
    u64::from(u32::from_le_bytes([a, b, c, d])) << 32 | u64::from(slot)
}

/// The proof of what is missing at `path`, or in it.
pub(crate) fn prove<'a>(
    top: impl Node<'a>,
    scope: &Scope,
    path: &SharePath,
    sought: Sought,
) -> Result<Vec<u8>, Fault> {
    let pointless = || Refusal::BadInput(format!("nothing can be shown to be missing at `{path}`"));
    // The scope comes first, so that nothing depends on what lies outside it.
    if !scope.reveals(path) {
        return Err(pointless().into());
    }
    let (mut node, mut trail) = (top, Vec::new());
    for (name, child) in path.parts().zip(path.lineage().skip(1)) {
        let (folder, child) = (node.folder(), child.parse::<SharePath>()?);
        let is_entered =
            |row: &usize| folder.rows[*row].target.is_folder() && scope.shows(&child, true);
        let Some(row) = folder.position(name).filter(is_entered) else { break };
        trail.push((node, row));
        node = node.below(row)?;
    }
    let search = Search::new(scope, path, sought, trail.len()).ok_or_else(pointless)?;
    let folder = node.hashed()?;
    let first = search.first_slot(&folder.key).ok_or_else(pointless)?;
    let (shown, next) = search.select(&folder.rows, first as usize);
    let mut proof = [trail.len() as u32, next.unwrap_or(0)].map(u32::to_le_bytes).concat();
    write_time(folder.modified, &mut proof);
    folder.key.write_with_count(folder.rows.len() as u32, &mut proof);
    listing::write_opened_tree(folder, &shown, &mut proof);
    path_proof::write(&trail, &mut proof)?;
    Ok(proof)
}

/// Checks a peer's proof, and gives the root that it leads to and what it shows there. A peer can make
/// that count too low, but never too high.
pub fn check_gaps(
    scope: &Scope,
    path: &SharePath,
    sought: Sought,
    proof: &[u8],
) -> Result<(Hash, Finding), BadProof> {
    let mut reader = Reader(proof);
    let (depth, next, modified) = (reader.u32()?, reader.u32()?, read_time(&mut reader)?);
    let search = Search::new(scope, path, sought, depth as usize);
    let search = search.ok_or(BadProof("it is about another path"))?;
    let (key, count) = FolderKey::read_with_count(&mut reader)?;
    let first = search.first_slot(&key).ok_or(BadProof("it has a cursor of another folder"))?;
    let next = (next != 0).then_some(next);
    let mut shown = Shown { folder: &search.folder, key, rows: Vec::new(), positions: Vec::new() };
    let top = shown.read(&mut reader, (count > 0).then(|| Span::top(count.into())))?;
    let target = Target::Folder(FolderRef::new(key.summary(count), top, modified).into());
    let root = path_proof::root_of(&search.folder, &target, &mut reader, |_| {})?;
    reader.finish()?;
    if next.is_some_and(|next| next <= first || next > count) {
        return Err(BadProof("its pages do not advance"));
    }
    if shown.rows.len() > 2 * search.most_slots() {
        return Err(BadProof("it shows too many rows"));
    }
    let Shown { rows, positions, .. } = shown;
    let is_proven = |index: usize| {
        let slot = positions.get(index).copied().unwrap_or(count);
        let after_previous = index.checked_sub(1).map_or(0, |before| positions[before] + 1);
        slot == after_previous && slot >= first && next.is_none_or(|next| slot < next)
    };
    let slots = search.runs.iter().flat_map(|run| search.lacking_in(run, &rows, 0));
    let missing = slots.filter(|(index, _)| is_proven(*index)).map(|(_, names)| names).sum();
    let next = next.map(|slot| cursor(&key, slot));
    Ok((root.ok_or(BadProof("it leads to no root"))?, Finding { missing, next }))
}

/// The rows of a proof, and where the folder has them.
struct Shown<'a> {
    folder: &'a SharePath,
    key: FolderKey,
    rows: Vec<Row>,
    positions: Vec<u32>,
}

impl Shown<'_> {
    /// Reads the subtree `span`, and gives its value.
    fn read(&mut self, proof: &mut Reader, span: Option<Span>) -> Result<Value, BadProof> {
        match (proof.u8()?, span, span.and_then(Span::children)) {
            (HIDDEN, ..) => Ok(proof.array()?),
            (BRANCH, _, Some((left, right))) => {
                Ok(branch(&self.read(proof, Some(left))?, &self.read(proof, Some(right))?))
            }
            (ROW, Some(Span { start, .. }), None) => {
                let (row, _) = Row::read(self.folder, proof)?;
                if self.rows.last().is_some_and(|last| last.name >= row.name) {
                    return Err(BadProof("its names are out of order"));
                }
                let leaf = row.leaf(&self.key.salt(start));
                self.rows.push(row);
                self.positions.push(start as u32);
                Ok(leaf)
            }
            _ => Err(BadProof("its tree is malformed")),
        }
    }
}
