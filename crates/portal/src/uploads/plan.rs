//! What one upload will hold: its names, its pieces and its price.

use std::collections::BTreeMap;
use std::iter::successors;

use countdown_model::delivery::{PIECE_BYTES, Spelled, require_writable};
use countdown_model::{Refusal, Scope, SharePath};
use serde::{Deserialize, Serialize};

/// A file with its size, or an empty folder. The path is within the upload.
#[derive(Serialize, Deserialize)]
pub struct Item(pub Spelled, pub Option<u64>);

/// The pieces of all files are numbered in one row, in the order of `items`.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The upload's own folder in the share.
    pub folder: Spelled,
    pub items: Vec<Item>,
    /// For each item, the number that follows its last piece.
    ends: Vec<u64>,
    /// The units that its delivery takes, if the link's folder exists.
    pub price: u64,
}

/// Where a piece belongs.
#[derive(Debug, PartialEq)]
pub struct Place<'a> {
    pub file: &'a str,
    pub offset: u64,
    pub length: u64,
}

impl Plan {
    pub fn new(folder: Spelled, items: Vec<Item>) -> Result<Self, Refusal> {
        // For each name, whether it is a file.
        let mut names = BTreeMap::new();
        for Item(name, size) in &items {
            let folders = successors(name.path().parent(), SharePath::parent).map(|it| (it, false));
            for (path, is_file) in folders.chain([(name.path().clone(), size.is_some())]) {
                if names.insert(path, is_file).is_some_and(|was_file| was_file || is_file) {
                    let why = format!("`{name}` clashes with another name; rename one of them");
                    return Err(Refusal::BadInput(why));
                }
            }
        }
        if items.is_empty() || items.iter().any(|it| it.0.path().is_root()) {
            return Err(Refusal::BadInput("there is no file to send".into()));
        }
        let mut pieces = 0_u64;
        let ends = Vec::from_iter(items.iter().map(|Item(_, size)| {
            pieces = pieces.saturating_add(size.unwrap_or(0).div_ceil(PIECE_BYTES));
            pieces
        }));
        // `names` has the upload's own folder too.
        let price = pieces.saturating_add(names.len() as u64);
        Ok(Self { folder, items, ends, price })
    }

    /// Each item's path in the share, and whether it is a folder. `None` if no writer may make it.
    pub fn targets(&self, scope: &Scope) -> Vec<Option<(SharePath, bool)>> {
        let target = |Item(name, size): &Item| {
            let target = self.folder.join(name.text()).ok()?;
            require_writable(&target, scope).ok()?;
            Some((target.path().clone(), size.is_none()))
        };
        self.items.iter().map(target).collect()
    }

    pub fn pieces(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    pub fn place_of(&self, piece: u64) -> Option<Place<'_>> {
        let index = self.ends.partition_point(|end| *end <= piece);
        let Item(name, size) = self.items.get(index)?;
        let first = self.ends[..index].last().unwrap_or(&0);
        let offset = (piece - first) * PIECE_BYTES;
        Some(Place {
            file: name.text(),
            offset,
            length: (*size)?.min(offset + PIECE_BYTES) - offset,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(items: &[(&str, Option<u64>)]) -> Result<Plan, Refusal> {
        let items = items.iter().map(|(name, size)| Item(name.parse().unwrap(), *size));
        Plan::new("inbox/one".parse().unwrap(), items.collect())
    }

    #[test]
    fn pieces_pass_over_empty_files_and_folders() {
        let items = [("a/b", Some(PIECE_BYTES + 5)), ("a/c", Some(0)), ("d", None), ("e", Some(1))];
        let plan = plan(&items).unwrap();
        let place = |file, offset, length| Some(Place { file, offset, length });
        let places = [place("a/b", 0, PIECE_BYTES), place("a/b", PIECE_BYTES, 5), place("e", 0, 1)];
        assert_eq!([0, 1, 2].map(|piece| plan.place_of(piece)), places);
        assert_eq!([3, u64::MAX].map(|piece| plan.place_of(piece)), [None, None]);
        assert_eq!(plan.price, 3 + 3 + 3, "pieces, files and folders");
    }

    #[test]
    fn no_name_is_there_twice() {
        for [one, other] in [["a", "a"], ["a", "a/b"], ["a/b", "a"], ["\u{e9}", "e\u{301}"]] {
            assert!(plan(&[(one, Some(1)), (other, Some(1))]).is_err(), "{one} {other}");
        }
        assert!(plan(&[]).is_err() && plan(&[("", None)]).is_err());
    }
}
