//! A list of patterns that mean what they do in `.gitignore`, in either Unicode form.

use std::collections::{BTreeSet, HashMap};

use countdown_content::store::canonical;
use gix_ignore::glob::Pattern;
use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::wildmatch::Mode;

/// Each pattern is filed under the plain text that it starts or ends with, so that a path is tried
/// against few of a long list.
#[derive(Debug, Default)]
pub(super) struct Patterns {
    all: Vec<Pattern>,
    /// Places in `all`, in rising order. A pattern with wildcards at both ends has the empty key.
    by_end: HashMap<Box<[u8]>, Vec<usize>>,
    key_lengths: BTreeSet<usize>,
}

impl Patterns {
    /// One pattern for each line.
    pub fn new(text: &str) -> Self {
        let mut patterns = Self::default();
        for (pattern, ..) in gix_ignore::parse(canonical(text).as_bytes(), false) {
            let filed = |key: &&[u8]| patterns.by_end.get(*key).map_or(0, Vec::len);
            let ends = plain_ends(&pattern.text).into_iter().filter(|end| !end.is_empty());
            let key = ends.min_by_key(filed).unwrap_or_default();
            patterns.key_lengths.insert(key.len());
            patterns.by_end.entry(key.into()).or_default().push(patterns.all.len());
            patterns.all.push(pattern);
        }
        patterns
    }

    /// The text of each pattern that leaves something out, without a slash at either end.
    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.all
            .iter()
            .filter(|it| !it.is_negative())
            .filter_map(|it| str::from_utf8(&it.text).ok())
    }

    /// What the last pattern that matches `path` says. `Some(false)` if that starts with `!`.
    pub fn leaves_out(&self, path: &[u8], is_folder: bool) -> Option<bool> {
        self.last_match(path, is_folder).map(|(_, leaves_out)| leaves_out)
    }

    /// The same, with that pattern's place in the list.
    pub fn last_match(&self, path: &[u8], is_folder: bool) -> Option<(usize, bool)> {
        let name_at = path.iter().rposition(|byte| *byte == b'/').map(|slash| slash + 1);
        let name = &path[name_at.unwrap_or(0)..];
        let keys = self.key_lengths.range(..=path.len()).flat_map(|&length| match length {
            0 => [Some(&path[..0]), None, None],
            _ => [path.get(..length), name.get(..length), path.get(path.len() - length..)],
        });
        let matches = |place: &&usize| {
            let (case, mode) = (Case::Sensitive, Mode::NO_MATCH_SLASH_LITERAL);
            let pattern = &self.all[**place];
            pattern.matches_repo_relative_path(path.into(), name_at, Some(is_folder), case, mode)
        };
        let last = keys.filter_map(|key| self.by_end.get(key?)?.iter().rfind(matches)).max();
        last.map(|place| (*place, !self.all[*place].is_negative()))
    }
}

/// The text before the first wildcard, and that after the last.
fn plain_ends(pattern: &[u8]) -> [&[u8]; 2] {
    let mut pieces = pattern.split(|byte| br"*?[]\".contains(byte));
    let (start, end) = (pieces.next().unwrap_or_default(), pieces.next_back().unwrap_or_default());
    // `**/` may stand for no folder at all.
    [start, end.strip_prefix(b"/").unwrap_or(end)]
}
