//! Keeps new names out of a share while some of its excludes may be unknown.
//!
//! Release 0.3 kept each owner's patterns in that owner's home, and a restored group lacks those
//! that came after its backup. Each owner hands its own in by publishing, or by its answer to the
//! first `share` after the restore. Until then the share's excludes
//! have a mark for that owner, among the hashes of the ignore file's texts.

use std::fs::Metadata;
use std::path::Path;
use std::time::SystemTime;

use countdown_content::Places;
use countdown_model::excludes::{Basis, is_mark};
use countdown_model::query::{Confirmer, ShareView};
use countdown_model::{Hash, Name, Refusal, SharePath};

use super::answers::Heard;
use super::since_backup::{SinceBackup, mark, owners_number};
use super::wording::{Entries, deepest, named};

/// The mark of owners that are not known, or too many. Only `--allow-exposure` ends it.
const ANYONE: Hash = Hash([0; 32]);
const MAX_MARKS: usize = 32;

/// Whose excludes one publication cannot be sure of.
#[derive(Default)]
pub(super) struct Doubts {
    others: Vec<Hash>,
    /// This device's own mark. Its patterns are of a release that read them in another way.
    own: Option<Hash>,
}

impl Doubts {
    /// `knows_its_own` is whether this home has patterns that an earlier group was told. It or the folder
    /// knows this device's excludes up to the version `known_until`.
    pub fn of(
        (share, since, heard): (&ShareView, &SinceBackup, &Heard),
        basis: &Basis,
        myself: &Name,
        (knows_its_own, known_until): (bool, u64),
    ) -> Self {
        let published = basis.excludes.iter().flat_map(|it| &it.ignore_texts);
        let mut marks: Vec<_> = published.copied().filter(is_mark).collect();
        // A restore makes the marks itself, unless the share had no excludes or release 0.4 did it.
        let had_several = share.unconfirmed == Some(Confirmer::AnyOwner);
        if basis.excludes.is_none() || (had_several && marks.is_empty()) {
            marks.extend(share.owners.iter().map(mark));
            marks.extend((had_several && share.owners.len() == 1).then_some(ANYONE));
        }
        marks.retain(|it| heard.witnessed.iter().all(|owner| mark(owner) != *it));
        // The backup lacks the owners that came later, and a device may have lost its home with the group.
        marks.extend(since.excluders.keys().copied().map(mark_of));
        let last_own = since.excluders.get(&owners_number(myself)).copied();
        let is_publisher = share.unconfirmed.is_some() && share.publisher == *myself;
        let last_own = last_own.or(basis.excludes.as_ref().filter(|_| is_publisher).map(|_| 1));
        marks.extend(last_own.filter(|it| *it > known_until).map(|_| ANYONE));
        marks.sort_unstable();
        marks.dedup();
        let own = marks.extract_if(.., |it| *it == mark(myself)).next();
        let others = if marks.len() > MAX_MARKS { vec![ANYONE] } else { marks };
        Self { others, own: own.filter(|_| !knows_its_own) }
    }

    /// For a share that was made, or shared again, after the backup. The home or the folder knows all its
    /// excludes up to the version `known_until`.
    pub fn of_a_lost_share(since: &SinceBackup, known_until: u64) -> Self {
        let has_missed_some = since.excluders.values().any(|number| *number > known_until);
        Self { others: Vec::from_iter(has_missed_some.then_some(ANYONE)), own: None }
    }

    /// Whether another owner can still end some of them, by sharing again.
    pub fn await_an_owner(&self, share: &ShareView) -> bool {
        share.owners.iter().any(|it| self.others.contains(&mark(it)))
    }

    pub fn is_empty(&self) -> bool {
        self.others.is_empty() && self.own.is_none()
    }

    /// Whether they are all about devices that own the share no longer. Those can never hand their excludes
    /// in, so writers are not kept waiting for them. The files in an owner's folder stay in doubt.
    pub fn are_of_former_owners(&self, share: &ShareView) -> bool {
        self.own.is_none() && !self.others.contains(&ANYONE) && !self.await_an_owner(share)
    }

    /// What is left of them after a publication, which `is_whole` if it looks at all of the folder.
    pub fn marks(&self, is_whole: bool) -> impl Iterator<Item = Hash> {
        self.others.iter().copied().chain(self.own.filter(|_| !is_whole))
    }

    /// Refuses the names of `mine` that may have been left out of `newest` on purpose.
    pub fn require_no_exposure(
        &self,
        share: &Name,
        folder: &Path,
        mine: &Entries,
        newest: &Entries,
    ) -> Result<(), Refusal> {
        let added = mine.keys().filter(|path| !path.is_root() && !newest.contains_key(*path));
        let places = Places::of(folder);
        let is_in_doubt =
            |path: &&SharePath| !self.others.is_empty() || was_there_already(&places, path, newest);
        let doubtful = deepest(added.filter(is_in_doubt).cloned().collect());
        if doubtful.is_empty() {
            return Ok(());
        }
        let cause = match self.others.is_empty() {
            true => "it was there when an earlier release made the newest version",
            false => "some owner has not shared it since the upgrade or the restore",
        };
        Err(Refusal::BadInput(format!(
            "nothing was published, as `{share}` may have left out {} on purpose: {cause}; --exclude what \
             must stay out, and add --allow-exposure once",
            named(&doubtful)
        )))
    }
}

fn mark_of(owners_number: u64) -> Hash {
    let mut mark = ANYONE;
    *mark.0.last_chunk_mut().expect("a hash has 32 bytes") = owners_number.to_le_bytes();
    mark
}

/// Whether `path` is no later than the folder above it is in `newest`. Making a name dates its folder.
fn was_there_already(places: &Places, path: &SharePath, newest: &Entries) -> bool {
    let Some(then) = path.parent().and_then(|above| newest.get(&above)?.modified()) else {
        return false;
    };
    let earliest = |it: Metadata| it.created().into_iter().chain(it.modified()).min();
    let since = places.status(path).ok().and_then(earliest);
    since.is_none_or(|since| since <= SystemTime::from(then))
}
