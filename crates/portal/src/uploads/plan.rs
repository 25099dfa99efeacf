//! What one upload will hold: its names, its pieces and its price.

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
        let names = count_names(&items)?;
        if items.is_empty() || items.iter().any(|it| it.0.path().is_root()) {
            return Err(Refusal::BadInput("there is no file to send".into()));
        }
        let mut pieces = 0_u64;
        let ends = Vec::from_iter(items.iter().map(|Item(_, size)| {
            pieces = pieces.saturating_add(size.unwrap_or(0).div_ceil(PIECE_BYTES));
            pieces
        }));
        let price = pieces.saturating_add(names);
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

    pub fn bytes(&self) -> u64 {
        self.items.iter().filter_map(|it| it.1).fold(0, u64::saturating_add)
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

/// The files and folders that `items` make, with the upload's own folder. It keeps no path of a folder, as
/// those can take a thousand times the bytes of the list.
fn count_names(items: &[Item]) -> Result<u64, Refusal> {
    let mut sorted = Vec::from_iter(items);
    sorted.sort_by(|one, other| one.0.path().parts().cmp(other.0.path().parts()));
    let (top, mut names) = (Item(Spelled::default(), None), 1);
    let mut last = &top;
    for item in sorted {
        let (before, path) = (last.0.path(), item.0.path());
        if (last.1.is_some() && path.is_within(before)) || (item.1.is_some() && path == before) {
            let why = format!("`{}` clashes with another name; rename one of them", item.0);
            return Err(Refusal::BadInput(why));
        }
        let common = before.parts().zip(path.parts()).take_while(|(one, other)| one == other);
        names += (path.parts().count() - common.count()) as u64;
        last = item;
    }
    Ok(names)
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
        assert!(plan(&[("a", Some(1)), ("a.b", Some(1)), ("a/b", Some(1))]).is_err());
        assert!(plan(&[("a", None), ("a", Some(1))]).is_err());
        assert_eq!(
            plan(&[("a/b", None), ("a.b", None), ("a", None), ("a", None)]).unwrap().price,
            4
        );
        assert!(plan(&[]).is_err() && plan(&[("", None)]).is_err());
    }
}
