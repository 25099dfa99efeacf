//! Works out from the devices' answers which version a restored share goes on from. It does no I/O.

use std::collections::{BTreeMap, HashSet};

use countdown_model::excludes::{Basis, ShareExcludes, is_mark};
use countdown_model::lineage::{Published, Recorded, descends};
use countdown_model::query::ShareView;
use countdown_model::upkeep::LastWork;
use countdown_model::{Hash, Name, Refusal};

pub(super) struct Answers<'a> {
    /// As it was when they were asked.
    pub share: &'a ShareView,
    pub work: BTreeMap<Name, LastWork>,
}

/// What is left of the answers once the group has taken up the owners' versions.
#[derive(Default)]
pub(super) struct Heard {
    /// The owners whose homes have published nothing, and no exclude, that the group lacks.
    pub complete: Vec<Name>,
    /// Those of them that can show that their homes are not from a snapshot. Only these answer for their excludes.
    pub witnessed: Vec<Name>,
    /// Each device whose last version no owner accounts for, with its root.
    pub unexplained: Vec<(Name, Hash)>,
}

impl Answers<'_> {
    /// The owners' versions that are later than the group's, oldest first. Each owner stays a mirror of the
    /// next one's version, and so still serves the files that only it has.
    pub fn to_take_up(&self) -> Result<Vec<(&Name, &Published)>, Refusal> {
        let mut later = Vec::from_iter(self.of_owners().filter_map(|(owner, work)| {
            let published = work.published.as_ref()?;
            (work.is_served && published.follows(&self.share.ancestors))
                .then_some((owner, published))
        }));
        later.sort_by_key(|(_, it)| (it.number(), it.history.len()));
        for ((one, earlier), (other, next)) in later.iter().zip(later.iter().skip(1)) {
            if !descends(&next.history, &earlier.history) {
                return Err(Refusal::BadInput(format!(
                    "nothing was published, as `{one}` and `{other}` went on with `{}` in different groups, \
                     and neither has the other's work; add --without for one of them, and share its folder \
                     afterwards",
                    self.share.name
                )));
            }
        }
        later.dedup_by_key(|(_, it)| it.number());
        Ok(later)
    }

    /// The share is `now` as they have left it, and the group lists the versions `kept`.
    pub fn heard(&self, now: &ShareView, basis: &Basis, kept: &[Hash]) -> Heard {
        let is_known = |it: &Published| descends(&now.ancestors, &it.history);
        let patterns = Vec::from_iter(basis.excludes.iter().flat_map(|it| &it.patterns));
        let is_news = |folder: &Recorded| {
            let is_newest = folder.history.last().is_some_and(|it| it.1 == now.number);
            !descends(&now.ancestors, &folder.history)
                || (is_newest && folder.patterns.iter().any(|it| !patterns.contains(&it)))
        };
        let has_no_more = |(owner, work): &(&Name, &LastWork)| match &work.published {
            // A home that was put back from a copy cannot tell what its device did afterwards. One from a
            // snapshot passes for the original, but its folders may know better.
            Some(_) if !work.is_original || work.folders.iter().any(is_news) => false,
            // The excludes can change without a new version.
            Some(last) if last.number() == now.number => {
                is_known(last) && basis.excludes.iter().any(|it| are_same(it, &last.excludes))
            }
            Some(last) => is_known(last),
            // Earlier releases noted nothing, and whoever has published stays appointed.
            None => {
                work.newest.is_none() && self.share.appointments.iter().all(|it| it.0 != **owner)
            }
        };
        let mut explained = HashSet::from([LastWork::short(now.newest.root)]);
        explained.extend(kept.iter().copied().map(LastWork::short));
        for (_, work) in self.of_owners().filter(|it| it.1.published.iter().any(is_known)) {
            explained.extend(&work.made);
        }
        let unexplained = self.work.iter().filter_map(|(device, work)| {
            let root = work.newest.filter(|it| !explained.contains(&LastWork::short(*it)))?;
            let is_old = work.published.iter().any(|it| it.version.root == root && is_known(it));
            (!is_old).then(|| (device.clone(), root))
        });
        let complete = Vec::from_iter(self.of_owners().filter(has_no_more).map(|it| it.0.clone()));
        Heard {
            witnessed: complete.iter().filter(|it| self.work[*it].is_witnessed).cloned().collect(),
            complete,
            unexplained: unexplained.collect(),
        }
    }

    fn of_owners(&self) -> impl Iterator<Item = (&Name, &LastWork)> {
        self.work.iter().filter(|(device, _)| self.share.owners.contains(device))
    }
}

fn are_same(one: &ShareExcludes, other: &ShareExcludes) -> bool {
    let texts = |it: &ShareExcludes| {
        Vec::from_iter(it.ignore_texts.iter().filter(|it| !is_mark(it)).copied())
    };
    one.patterns == other.patterns && texts(one) == texts(other)
}
