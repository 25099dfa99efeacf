//! Decides what a deletion takes. Every deletion of a version's content passes here. Nothing here does I/O.
//!
//! Without a [`Leave`], a device deletes only what it can see that nothing needs. It keeps the latest
//! version that it sees whole and all since, and each file that a remaining version has.

use std::borrow::Cow;
use std::collections::HashSet;

use countdown_content::Hashes;
use countdown_model::Hash;
use countdown_model::upkeep::Leave;

/// What a device knows of its copy before a deletion.
pub(super) struct Facts<'a> {
    /// Those that it has records of, the newest first, and then by when they were stored.
    pub versions: &'a [Hash],
    /// Those of them that it is asked to delete.
    pub unwanted: &'a [Hash],
    /// The last that it completed. An older one may have been stored since.
    pub completed: Option<Hash>,
    pub has_files: bool,
    /// Whether some version must stay whose manifest is not at hand, and which may use any file.
    pub has_unknown_version: bool,
    /// Whether it is making room for a version that is not yet recorded.
    pub makes_room: bool,
    pub leave: Leave,
}

#[derive(Debug, PartialEq)]
pub(super) enum Deletion {
    Withheld,
    /// The store, and then every version.
    Everything,
    /// These versions, and then the files that [`Marks::fate`] allows.
    Versions(Vec<Hash>),
}

/// `is_whole` is asked about as few versions as may be.
pub(super) fn deletion(facts: &Facts, is_whole: impl Fn(Hash) -> bool) -> Deletion {
    let Facts { versions, unwanted, completed, has_files, leave, .. } = *facts;
    let all = HashSet::<_>::from_iter(unwanted);
    let takes_all = !facts.makes_room && versions.iter().all(|root| all.contains(root));
    if has_files && facts.has_unknown_version && spares(leave) {
        return Deletion::Withheld;
    } else if takes_all && (leave == Leave::Everything || !has_files) {
        return Deletion::Everything;
    } else if !has_files || !(takes_all || matches!(leave, Leave::None | Leave::Outside(_))) {
        return Deletion::Versions(unwanted.to_vec());
    }
    // One that is not whole just now may lack only a file, or a disk that is not mounted.
    let Some(whole) = versions.iter().position(|it| is_whole(*it)) else {
        return Deletion::Withheld;
    };
    let completed = completed.filter(|_| whole > 0);
    let staying = HashSet::<_>::from_iter(versions[..=whole].iter().chain(&completed));
    Deletion::Versions(unwanted.iter().copied().filter(|it| !staying.contains(it)).collect())
}

/// The files that the remaining versions have.
pub(super) struct Marks<'a> {
    /// In the paths that this device holds them for.
    pub needed: Hashes,
    /// In any path of a recorded version, and of a kept one that has no record. Of the first kind,
    /// [`Leave::LastCopy`] leaves just those that a tag or a capability names.
    pub named: [Cow<'a, Hashes>; 2],
    /// In the version of which another copy has been found, or which the owner has answered for.
    pub elsewhere: Hashes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    Needed,
    /// This device need not hold it, but may have the last copy.
    Spared,
    Deleted,
}

impl Marks<'_> {
    pub fn fate(&self, hash: Hash) -> Fate {
        let is_named = || self.named.iter().any(|it| it.contains(hash));
        if self.needed.contains(hash) {
            Fate::Needed
        } else if is_named() && !self.elsewhere.contains(hash) {
            Fate::Spared
        } else {
            Fate::Deleted
        }
    }
}

fn spares(leave: Leave) -> bool {
    !matches!(leave, Leave::LastCopy | Leave::Everything)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roots(bits: u8) -> Vec<Hash> {
        (0..4).filter(|it| bits >> it & 1 == 1).map(|it| Hash([it; 32])).collect()
    }

    fn facts<'a>(versions: &'a [Hash], unwanted: &'a [Hash], leave: Leave) -> Facts<'a> {
        let (completed, has_unknown_version, makes_room) = Default::default();
        Facts {
            versions,
            unwanted,
            completed,
            has_files: true,
            has_unknown_version,
            makes_room,
            leave,
        }
    }

    #[test]
    fn without_leave_no_deletion_takes_the_latest_whole_version_or_one_since() {
        let versions = &roots(15);
        for (unwanted, whole) in (0..=255).map(|bits| (roots(bits & 15), roots(bits >> 4))) {
            let decided =
                deletion(&facts(versions, &unwanted, Leave::None), |it| whole.contains(&it));
            let older = |latest| unwanted.iter().copied().filter(|it| it > latest).collect();
            assert_eq!(
                decided,
                whole.first().map_or(Deletion::Withheld, |it| Deletion::Versions(older(it)))
            );
        }
    }

    #[test]
    fn an_old_version_that_came_late_does_not_stand_in_for_the_last_that_was_completed() {
        let (versions, unwanted) = (&roots(15), &roots(14));
        let facts =
            Facts { completed: Some(versions[2]), ..facts(versions, unwanted, Leave::None) };
        assert_eq!(deletion(&facts, |it| it != versions[0]), Deletion::Versions(roots(8)));
    }

    #[test]
    fn only_the_owners_word_takes_a_whole_store_or_passes_an_unknown_version() {
        let (all, root) = (&roots(3), Hash([0; 32]));
        for leave in [
            Leave::None,
            Leave::Elsewhere(root),
            Leave::Outside(root),
            Leave::LastCopy,
            Leave::Everything,
        ] {
            let takes_all = deletion(&facts(all, all, leave), |_| true) == Deletion::Everything;
            assert_eq!(takes_all, leave == Leave::Everything);
            let unknown = Facts { has_unknown_version: true, ..facts(all, &all[1..], leave) };
            let goes_on = deletion(&unknown, |_| true) != Deletion::Withheld;
            assert_eq!(goes_on, matches!(leave, Leave::LastCopy | Leave::Everything));
        }
    }
}
