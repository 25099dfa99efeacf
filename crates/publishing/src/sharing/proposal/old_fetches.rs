//! Marks the fetched files in a record of release 0.6 or of a mirror's tree, which had no such mark.
//! Release 0.7 carried such rows on as they were.

use std::collections::HashSet;
use std::io;

use countdown_model::GroupId;

use super::Publishing;
use crate::base::{Edits, Head, Record, Recorded, Standing, State};

/// Who has published the share's versions.
pub(super) struct Publishers {
    /// The numbers of those that this device is known to have published.
    own: HashSet<u64>,
    by_others: HashSet<u64>,
    has_others: bool,
}

impl Publishers {
    pub fn of(publishing: &Publishing) -> Self {
        let Publishing { numbered, by_others, is_by_another, has_other_owners, .. } = publishing;
        let own = numbered.iter().map(|it| it.0).filter(|it| !by_others.contains(it));
        Self {
            own: own.collect(),
            by_others: by_others.iter().copied().collect(),
            has_others: *is_by_another || *has_other_owners || !by_others.is_empty(),
        }
    }
}

/// The rows to correct, in all of the record. It also sets [`Head::unmarked_before`], and so the next publication
/// ends the record's old form.
pub(super) fn marked(
    record: &Record,
    head: &mut Head,
    group: GroupId,
    Publishers { own, by_others, has_others }: Publishers,
) -> io::Result<Edits> {
    let (mut marked, has_published) = (Edits::new(), head.last.is_some());
    if head.unmarked_before.is_some() || head.group != Some(group) || (has_published && !has_others)
    {
        return Ok(marked);
    }
    let mut unmarked_before = 0;
    record.any(|path, row| {
        let is_own = has_published && own.contains(&row.seen_in);
        if State::content(row.had).is_none() || row.standing != Standing::Sure || is_own {
            return false;
        }
        // Most rows of release 0.7 are the folder's own, and a mark would take their guard against `get`.
        if head.identity.is_none() || by_others.contains(&row.seen_in) {
            marked.insert(path.clone(), Recorded { standing: Standing::Fetched, ..*row });
        } else {
            unmarked_before = unmarked_before.max(row.seen_in + 1);
        }
        false
    })?;
    head.unmarked_before = Some(unmarked_before);
    Ok(marked)
}

/// Whether the file of this `row` may be another folder's work.
pub(super) fn may_be_fetched(row: &Recorded, head: &Head) -> bool {
    let is_unmarked = row.standing == Standing::Sure && Some(row.seen_in) < head.unmarked_before;
    row.standing == Standing::Fetched || is_unmarked
}

#[cfg(test)]
mod tests {
    use countdown_model::{Hash, SharePath};

    use super::*;
    use crate::base::Others;

    const GROUP: GroupId = GroupId([1; 16]);

    /// The record has a file from each of the versions 1 and 2, and one from a forgotten version. A `?`
    /// follows one that has no mark, and may be fetched.
    fn marked_paths(by_others: &[u64], set: impl Fn(&mut Head)) -> String {
        let folder = tempfile::tempdir().unwrap();
        let record = Record::in_folder(folder.path(), &"reel".parse().unwrap(), GROUP);
        let row = |seen_in| Recorded { seen_in, ..Recorded::settled(Some(State::Leaf([0; 16]))) };
        let rows = [0, 1, 2].map(|it: u64| (it.to_string().parse::<SharePath>().unwrap(), row(it)));
        record.change(Others::Dropped, &rows.clone().into(), set).unwrap();
        let publishers = Publishers {
            own: [1, 2].into_iter().filter(|it| !by_others.contains(it)).collect(),
            by_others: by_others.iter().copied().collect(),
            has_others: !by_others.is_empty(),
        };
        let mut head = record.head().unwrap();
        let marked = marked(&record, &mut head, GROUP, publishers).unwrap();
        let doubted = rows.iter().filter(|it| may_be_fetched(&it.1, &head));
        let marked = marked.keys().map(|it| it.to_string());
        marked.chain(doubted.map(|it| format!("{}?", it.0))).collect()
    }

    #[test]
    fn only_what_another_device_may_have_published_counts_as_fetched_and_only_once() {
        let shared = |head: &mut Head| head.last = Some(Hash::default());
        assert_eq!(marked_paths(&[2], shared), "02");
        assert_eq!(marked_paths(&[], shared), "");
        assert_eq!(marked_paths(&[], |_| ()), "012");
        let of_0_7 =
            |head: &mut Head| (head.last, head.identity) = (Some(Hash::default()), Some("".into()));
        assert_eq!(marked_paths(&[2], of_0_7), "20?");
        assert_eq!(marked_paths(&[], of_0_7), "");
        assert_eq!(marked_paths(&[2], |head| head.unmarked_before = Some(0)), "");
    }
}
