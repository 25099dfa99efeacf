//! Paths that a pattern has named through a link. They stay out when the link has moved on, until an
//! owner decides.

use std::collections::{BTreeMap, BTreeSet};

use countdown_content::{Catalog, Kind, LibraryError};
use countdown_model::{Scope, SharePath};

use crate::base::{Change, State};

/// How a path is withheld.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Withhold {
    /// A file that was published stays as it was.
    Changes,
    /// No version has this file or link.
    File,
    /// No version has this folder.
    Folder,
}

/// What a share withholds. It is stored among the share's patterns, so that every owner obeys it. Each
/// path is a comment there, which `--exclude` refuses to add.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Withheld(pub BTreeMap<SharePath, Withhold>);

const PREFIXES: [(Withhold, &str); 3] =
    [(Withhold::Changes, "#changes:"), (Withhold::File, "#file:"), (Withhold::Folder, "#folder:")];

impl Withheld {
    /// Parts a stored list into the owners' patterns, and what is withheld.
    pub fn split(stored: &[String]) -> (Vec<String>, Self) {
        let (mut patterns, mut withheld) = (Vec::new(), Self::default());
        for line in stored {
            let parse = |(how, prefix)| {
                Some((SharePath::canonical(line.strip_prefix::<&str>(prefix)?).ok()?, how))
            };
            match PREFIXES.into_iter().find_map(parse) {
                Some((path, how)) => _ = withheld.0.insert(path, how),
                None => patterns.push(line.clone()),
            }
        }
        (patterns, withheld)
    }

    /// Undoes [`Self::split`].
    pub fn stored_with(&self, patterns: &[String]) -> Vec<String> {
        let lines = self.0.iter().flat_map(|(path, how)| {
            let prefix = PREFIXES.iter().find(|(other, _)| other == how);
            prefix.map(|(_, prefix)| format!("{prefix}{}", path.as_str()))
        });
        patterns.iter().cloned().chain(lines).collect()
    }

    /// Returns whether more is withheld than before.
    pub fn add(&mut self, path: SharePath, how: Withhold) -> bool {
        let is_more = self.0.get(&path).is_none_or(|before| *before < how);
        if is_more {
            self.0.insert(path, how);
        }
        is_more
    }

    /// What must be withheld for `version` to show no more at and below `top` than the newest does.
    /// It differs from the newest by the sorted `changes`, and without them all counts as new. The
    /// files that it has left `unfinished` count as changed.
    pub fn news_at(
        version: &Catalog,
        top: &SharePath,
        changes: Option<&[Change]>,
        unfinished: &BTreeSet<SharePath>,
    ) -> Result<Vec<(SharePath, Withhold)>, LibraryError> {
        let mut all = BTreeMap::new();
        if let Some(kind) = version.kind_of(top)? {
            if kind.is_folder() {
                let below =
                    version.entries(&Scope::new(vec![top.clone()], Vec::new())?)?.into_iter();
                all.extend(below.filter(|it| it.0.is_within(top)).map(|it| (it.0, Some(it.1))));
            }
            all.insert(top.clone(), Some(kind));
        }
        all.extend(unfinished.iter().filter(|it| it.is_within(top)).map(|it| (it.clone(), None)));
        let mut news = BTreeMap::new();
        for (path, now) in all {
            if std::iter::successors(path.parent(), SharePath::parent)
                .any(|it| news.contains_key(&it))
            {
                continue;
            }
            let replaces_a_file = match (changes, &now) {
                (None, _) => false,
                (Some(_), None) => version.kind_of(&path)?.is_some_and(|it| !it.is_folder()),
                (Some(changes), _) => match changes.binary_search_by(|it| it.path.cmp(&path)) {
                    Ok(at) => matches!(changes[at].from, Some(State::Leaf(_))),
                    Err(_) => continue,
                },
            };
            let how = match now {
                None | Some(Kind::File(_)) if replaces_a_file => Withhold::Changes,
                Some(Kind::Folder(_)) => Withhold::Folder,
                _ => Withhold::File,
            };
            news.insert(path, how);
        }
        Ok(news.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_path_is_stored_beside_the_patterns_and_comes_back() {
        let (patterns, mut withheld) = (vec!["*.key".into(), "# old".into()], Withheld::default());
        let paths = ["v3/bids", "a\n*", "#file:x "].map(|it| it.parse::<SharePath>().unwrap());
        for (path, (how, _)) in paths.into_iter().zip(PREFIXES) {
            assert!(withheld.add(path.clone(), how) && !withheld.add(path, Withhold::Changes));
        }
        assert_eq!(Withheld::split(&withheld.stored_with(&patterns)), (patterns, withheld));
    }
}
