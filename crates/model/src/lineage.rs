//! Where a version stands in a share's history, which restores spread over several groups.

use serde::{Deserialize, Serialize};

use crate::GroupId;
use crate::command::Version;
use crate::excludes::ShareExcludes;

/// Each group that a share has been in, oldest first, with the number of its last version there.
pub type History = [(GroupId, u64)];

/// Whether the version at the end of `history` is the one at the end of `earlier`, or was built on it.
/// Numbers compare only within one group.
pub fn descends(history: &History, earlier: &History) -> bool {
    earlier.last().is_some_and(|last| history.iter().any(|it| it.0 == last.0 && it.1 >= last.1))
}

/// A version as its publisher remembers it, with all that a restored group needs to take it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// It ends with this version.
    pub history: Vec<(GroupId, u64)>,
    pub version: Version,
    pub excludes: ShareExcludes,
    /// See [`crate::query::ShareView::resumed`].
    pub resumed: u64,
}

/// What a folder records of the last version that was published from it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recorded {
    pub history: Vec<(GroupId, u64)>,
    /// The share's `--exclude` patterns.
    pub patterns: Vec<String>,
}

impl Published {
    pub fn number(&self) -> u64 {
        self.history.last().map_or(0, |it| it.1)
    }

    /// Whether it was built on the version at the end of `earlier`.
    pub fn follows(&self, earlier: &History) -> bool {
        descends(&self.history, earlier) && earlier.last().is_some_and(|it| self.number() > it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_higher_number_in_another_group_is_not_later() {
        let [first, second] = [1, 2].map(|it| GroupId([it; _]));
        let (went_on, left_behind) = ([(first, 5), (second, 6)], [(first, 7)]);
        assert!(descends(&went_on, &[(first, 5)]) && descends(&left_behind, &[(first, 5)]));
        assert!(!descends(&went_on, &left_behind) && !descends(&left_behind, &went_on));
        assert!(!descends(&went_on, &[]));
    }
}
