//! Which group gave out each share's number. A restored group gives out again those that its backup lacks.

use countdown_model::{GroupId, Origin, ShareId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Origins {
    /// The groups that this one was restored from, oldest first, each with its backup's count of shares.
    forebears: Vec<(GroupId, ShareId)>,
    /// How many shares there were when format 6 came in force.
    inherited: ShareId,
}

impl Origins {
    /// For a ledger of an earlier format that has so many `shares`.
    pub fn inheriting(shares: ShareId) -> Self {
        Self { forebears: Vec::new(), inherited: shares }
    }

    /// The ledger of `group`, with so many `shares`, passes to another group.
    pub fn leave(&mut self, group: GroupId, shares: ShareId) {
        if self.forebears.last().map_or(0, |(_, count)| *count) < shares {
            self.forebears.push((group, shares));
        }
    }

    /// `own` is the group whose ledger this is.
    pub fn of(&self, share: ShareId, own: GroupId) -> Origin {
        let giver = self.forebears.get(self.forebears.partition_point(|it| it.1 <= share));
        Origin { group: giver.map_or(own, |it| it.0), is_inherited: share < self.inherited }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_keeps_its_group_through_every_restore_that_has_it() {
        let [first, second, third, fourth] = [1, 2, 3, 4].map(|it| GroupId([it; 16]));
        let mut origins = Origins::inheriting(1);
        origins.leave(first, 2);
        origins.leave(second, 2);
        origins.leave(third, 3);
        let all = [0, 1, 2, 3].map(|share| origins.of(share, fourth));
        assert_eq!(all.map(|it| it.group), [first, first, third, fourth]);
        assert_eq!(all.map(|it| it.is_inherited), [true, false, false, false]);
    }
}
