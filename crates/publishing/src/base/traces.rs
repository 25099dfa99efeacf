//! Finds the changes that put back what a version has replaced. It does no I/O.
//!
//! Three sides cannot show that. If a path went from A to B and back to A, a folder that was given B
//! by hand seems to have made B itself. So the group keeps a trace of each file that a version
//! replaces or deletes, and of each deletion that a version takes back.

use std::collections::HashMap;

use countdown_model::SharePath;
use countdown_model::query::Replacement;

use super::{Change, Merge, State, short};

impl Merge {
    /// The traces to ask the group about.
    pub fn traces(&self) -> Vec<u64> {
        self.changes.iter().flat_map(Change::traces).collect()
    }

    /// The changes that would undo one of those `found` that the folder has not seen.
    pub fn undoing(&self, found: &[Replacement]) -> Vec<SharePath> {
        let undoes = |(change, found): (&Change, Option<&Replacement>)| {
            let is_unseen = found.is_some_and(|it| !change.has_seen(it));
            (is_unseen && !change.is_forced).then(|| change.path.clone())
        };
        self.beside(found).filter_map(undoes).collect()
    }

    /// The changes that give a path a file which one of those `found` took from it, whoever has seen that.
    pub fn bringing_back(&self, found: &[Replacement]) -> Vec<SharePath> {
        let all =
            self.beside(found).filter(|(change, found)| change.to.is_some() && found.is_some());
        all.map(|(change, _)| change.path.clone()).collect()
    }

    /// The traces for the group to keep. Those of withdrawn files come first, as it may not take all.
    pub fn replaced(&self, found: &[Replacement]) -> Vec<u64> {
        // Anybody may delete a new file, so only one that comes back leaves a trace of its absence.
        let all =
            self.beside(found).filter(|(change, found)| change.from.is_some() || found.is_some());
        let others = all.map(|(change, _)| change).filter(|it| !it.withdraws());
        let others = others.filter_map(|it| trace(&it.path, it.to, it.from));
        self.withdrawn().into_iter().chain(others).collect()
    }

    /// The first of [`Self::replaced`]: the traces of the files and links that the version withdraws.
    pub fn withdrawn(&self) -> Vec<u64> {
        let withdrawals = self.changes.iter().filter(|it| it.withdraws());
        let abandoned = self.abandoned.iter().filter_map(|(path, had)| trace_of(path, *had));
        withdrawals.filter_map(|it| trace_of(&it.path, it.from?)).chain(abandoned).collect()
    }

    fn beside<'a>(
        &'a self,
        found: &'a [Replacement],
    ) -> impl Iterator<Item = (&'a Change, Option<&'a Replacement>)> {
        let found = HashMap::<_, _>::from_iter(found.iter().map(|it| (it.trace, it)));
        self.changes.iter().map(move |change| {
            let found = change.traces().filter_map(|it| found.get(&it).copied());
            (change, found.max_by_key(|it| it.number))
        })
    }
}

impl Change {
    /// The trace that the group keeps if an earlier version has replaced or deleted the file that this replaces.
    pub fn trace_of_replaced(&self) -> Option<u64> {
        trace_of(&self.path, self.from?)
    }

    /// Whether the folder has had the path as it is since before the version with this `number`.
    pub fn predates(&self, number: u64) -> bool {
        self.seen_in < number
    }

    /// A copy that came by exFAT or SMB has another executable bit, and is the same file.
    fn traces(&self) -> impl Iterator<Item = u64> {
        let other_mode = self.other_mode.filter(|it| Some(*it) != self.from);
        let other_mode = other_mode.and_then(|it| trace_of(&self.path, it));
        trace(&self.path, self.from, self.to).into_iter().chain(other_mode).chain(self.former_trace)
    }

    fn has_seen(&self, replacement: &Replacement) -> bool {
        // `rsync` without `--delete` brings another owner's record, and leaves the files that it lacks.
        let may_be_left_over = !replacement.is_own && !self.is_a_deletion() && !self.is_resumed;
        // A row cannot have a file from the version that took it away. Release 0.6 wrote such rows after an
        // `unshare`, with a number that then went to another folder's version.
        let is_misnumbered = self.is_resumed
            && self.seen_in == replacement.number
            && trace(&self.path, self.from, self.to) == Some(replacement.trace);
        self.seen_in >= replacement.number && !may_be_left_over && !is_misnumbered
    }
}

/// A trace of some other `kind` of fact, which the group keeps beside those of replaced files.
pub(crate) fn fact(kind: &str, parts: &[&[u8]]) -> u64 {
    let hash = blake3::Hasher::new_derive_key(kind).update(&parts.join(&0)).finalize();
    u64::from_le_bytes(short(hash))
}

/// Stands for `path` having this file or link.
pub(crate) fn trace_of(path: &SharePath, state: State) -> Option<u64> {
    trace(path, None, Some(state))
}

/// Stands for `path` having the file or link `to`, or else for its having lost the one `from`. A folder
/// has no trace, as anybody may make one again.
fn trace(path: &SharePath, from: Option<State>, to: Option<State>) -> Option<u64> {
    let State::Leaf(content) = to.or(from)? else { return None };
    let bytes = [&content, &[u8::from(to.is_some())][..], path.as_str().as_bytes()].concat();
    Some(u64::from_le_bytes(short(blake3::hash(&bytes))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lapsed_file_was_never_seen_in_the_version_that_withdrew_it() {
        let (path, file, other_mode) =
            ("bid".parse::<SharePath>().unwrap(), State::Leaf([1; 16]), State::Leaf([2; 16]));
        for (withdrawn, seen_in, is_refused) in
            [(file, 1, true), (file, 2, true), (file, 3, false), (other_mode, 2, false)]
        {
            let change = Change {
                path: path.clone(),
                from: None,
                to: Some(file),
                seen_in,
                other_mode: Some(other_mode),
                former_trace: None,
                is_resumed: true,
                is_forced: false,
            };
            let trace = trace_of(&path, withdrawn).unwrap();
            let merge = Merge { changes: vec![change], ..Merge::default() };
            let undone = merge.undoing(&[Replacement { trace, number: 2, is_own: false }]);
            assert_eq!(!undone.is_empty(), is_refused, "{withdrawn:?} at {seen_in}");
        }
    }
}
