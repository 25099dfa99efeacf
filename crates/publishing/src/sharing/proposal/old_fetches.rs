//! Marks the fetched files in a record of release 0.6 or of a mirror's tree, which had no such mark.

use std::collections::HashSet;
use std::io;

use countdown_model::GroupId;

use super::Publishing;
use crate::base::{Edits, Head, Record, Recorded, Standing, State};

/// Who has published the share's versions.
pub(super) struct Publishers {
    /// The numbers of those that this device is known to have published.
    own: HashSet<u64>,
    has_others: bool,
}

impl Publishers {
    pub fn of(Publishing { numbered, by_others, is_by_another, .. }: &Publishing) -> Self {
        let own = numbered.iter().map(|it| it.0).filter(|it| !by_others.contains(it));
        Self { own: own.collect(), has_others: *is_by_another || !by_others.is_empty() }
    }
}

/// The rows to correct, in all of the record. The next publication ends the record's old form.
pub(super) fn marked(
    record: &Record,
    head: &Head,
    group: GroupId,
    publishers: Publishers,
) -> io::Result<Edits> {
    let (mut marked, has_published) = (Edits::new(), head.last.is_some());
    if head.identity.is_some()
        || head.group != Some(group)
        || (has_published && !publishers.has_others)
    {
        return Ok(marked);
    }
    let own = if has_published { publishers.own } else { HashSet::new() };
    record.any(|path, row| {
        let is_a_file = State::content(row.had).is_some();
        if is_a_file && row.standing == Standing::Sure && !own.contains(&row.seen_in) {
            marked.insert(path.clone(), Recorded { standing: Standing::Fetched, ..*row });
        }
        false
    })?;
    Ok(marked)
}

#[cfg(test)]
mod tests {
    use countdown_model::Hash;

    use super::*;
    use crate::base::Others;

    const GROUP: GroupId = GroupId([1; 16]);

    /// The record has a file from each of the versions 1 and 2, and one from a forgotten version.
    fn marked_paths(by_others: &[u64], set: impl Fn(&mut Head)) -> String {
        let folder = tempfile::tempdir().unwrap();
        let record = Record::in_folder(folder.path(), &"reel".parse().unwrap(), GROUP);
        let row = |seen_in| Recorded { seen_in, ..Recorded::settled(Some(State::Leaf([0; 16]))) };
        let rows = [0, 1, 2].map(|it: u64| (it.to_string().parse().unwrap(), row(it)));
        record.change(Others::Dropped, &rows.into(), set).unwrap();
        let publishers = Publishers {
            own: [1, 2].into_iter().filter(|it| !by_others.contains(it)).collect(),
            has_others: !by_others.is_empty(),
        };
        let marked = marked(&record, &record.head().unwrap(), GROUP, publishers).unwrap();
        marked.keys().map(|it| it.as_str()).collect()
    }

    #[test]
    fn only_what_another_device_may_have_published_counts_as_fetched_and_only_once() {
        let shared = |head: &mut Head| head.last = Some(Hash::default());
        assert_eq!(marked_paths(&[2], shared), "02");
        assert_eq!(marked_paths(&[], shared), "");
        assert_eq!(marked_paths(&[], |_| ()), "012");
        assert_eq!(marked_paths(&[2], |head| head.identity = Some("of 0.7".into())), "");
    }
}
