//! Finds what a version holds although a pattern names it through a link. A scan follows no link,
//! so it meets each file only under its own path. A holder does follow them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use countdown_content::store::canonical;
use countdown_content::{Catalog, Kind, LibraryError, Link, Places};
use countdown_model::SharePath;

use crate::Excludes;
use crate::patterns::Patterns;

/// In one path. Folders that link to each other would give paths without end.
const MOST_LINKS: usize = 4;

/// The leading parts of the patterns.
struct Ways {
    /// Those that may name a link. As in a shell, `**` leads through none.
    links: Patterns,
    /// Those that may name a folder which holds such a link.
    above: Patterns,
    /// Likewise, but they end in `**`. Such folders are too many to list on disk.
    far_above: Patterns,
}

/// A folder of the version, and a path by which it is reached.
struct Reached {
    folder: SharePath,
    by: SharePath,
    links: usize,
}

/// Paths that the patterns leave out under another path, each with that one. None is below another.
pub type Sightings = BTreeMap<SharePath, SharePath>;

/// One name in a folder, and what a version has under it.
struct Named {
    name: String,
    is_folder: bool,
    link: Option<Link>,
}

struct Search<'a> {
    excludes: &'a Excludes,
    /// The shared folder.
    places: Places,
    /// With the files that it has left unfinished. Without a version, the folder itself is searched.
    version: Option<(&'a Catalog, &'a BTreeSet<SharePath>)>,
}

impl Excludes {
    /// What they name through a link in `version`, or among its `unfinished` files. A later
    /// exception for the path itself lets it stay. A link counts if the version has it, or the shared
    /// `folder`.
    pub fn behind_links(
        &self,
        version: &Catalog,
        folder: &Path,
        unfinished: &BTreeSet<SharePath>,
    ) -> Result<Sightings, LibraryError> {
        Search { excludes: self, places: Places::of(folder), version: Some((version, unfinished)) }
            .run()
    }

    /// [`Self::behind_links`] for when no version can be made. It may list all of the `folder`.
    pub fn behind_links_in(&self, folder: &Path) -> Result<Sightings, LibraryError> {
        Search { excludes: self, places: Places::of(folder), version: None }.run()
    }
}

fn link_at(version: &Catalog, path: &str) -> Option<String> {
    match version.kind_of(&path.parse().ok()?).ok()?? {
        Kind::Link(link) => Some(link.target().into()),
        _ => None,
    }
}

impl Search<'_> {
    fn run(&self) -> Result<Sightings, LibraryError> {
        let (mut found, excludes) = (Sightings::new(), self.excludes);
        let Some(ways) = Ways::of(excludes) else { return Ok(found) };
        let mut waiting =
            vec![Reached { folder: SharePath::root(), by: SharePath::root(), links: 0 }];
        while let Some(at) = waiting.pop() {
            let mut links = Vec::new();
            for Named { name, is_folder, link } in self.list(&at.folder)? {
                let (Ok(path), Ok(by)) = (at.folder.join(&name), at.by.join(&name)) else {
                    continue;
                };
                let says = |list: &Patterns, path: &SharePath| {
                    list.last_match(path.as_str().as_bytes(), is_folder)
                };
                let names_it = |list| {
                    let (named, own) = (says(list, &by), says(list, &path));
                    named.is_some_and(|(_, leaves_out)| leaves_out) && own < named
                };
                if at.links > 0 && excludes.lists().any(names_it) {
                    found.insert(path, by);
                } else if let Some(link) = link.filter(|_| matches(&ways.links, &by)) {
                    let link_at = |it: &str| link_at(self.version?.0, it);
                    links.extend(link.followed(&path, link_at).map(|to| (by, to)));
                } else if is_folder
                    && (at.links > 0 || matches(&ways.above, &by) || matches(&ways.far_above, &by))
                {
                    waiting.push(Reached { folder: path, by, links: at.links });
                }
            }
            if self.version.is_none() || at.by.is_root() || matches(&ways.above, &at.by) {
                let is_named = |by: &SharePath| {
                    matches(&ways.links, by) && !excludes.exclude(by.as_str(), false)
                };
                links.extend(links_on_disk(&self.places, &at, is_named));
                links.sort();
                links.dedup();
            }
            for (by, target) in links.into_iter().filter(|_| at.links < MOST_LINKS) {
                let target = target.parse().ok();
                waiting.extend(target.map(|folder| Reached { folder, by, links: at.links + 1 }));
            }
        }
        let all = BTreeSet::from_iter(found.keys().cloned());
        found.retain(|path, _| {
            !std::iter::successors(path.parent(), SharePath::parent).any(|it| all.contains(&it))
        });
        Ok(found)
    }

    fn list(&self, folder: &SharePath) -> Result<Vec<Named>, LibraryError> {
        let Some((version, unfinished)) = self.version else { return Ok(self.list_disk(folder)) };
        let Some(stored) = version.stored_folder(folder)? else { return Ok(Vec::new()) };
        let rows = stored.folder.rows.iter().map(|row| Named {
            name: row.name.to_string(),
            is_folder: row.target.is_folder(),
            link: match row.target.kind() {
                Kind::Link(link) => Some(link),
                _ => None,
            },
        });
        let here = unfinished
            .iter()
            .filter(|it| it.is_within(folder) && it.parent().as_ref() == Some(folder));
        let unfinished =
            here.map(|it| Named { name: it.name().into(), is_folder: false, link: None });
        Ok(rows.chain(unfinished).collect())
    }

    /// What cannot be listed cannot be published either.
    fn list_disk(&self, folder: &SharePath) -> Vec<Named> {
        let named = |entry: std::fs::DirEntry| {
            let path = folder.join(&canonical(entry.file_name().to_str()?)).ok()?;
            let is_folder = entry.file_type().ok()?.is_dir();
            let named = Named { name: path.name().into(), is_folder, link: None };
            (!self.excludes.exclude(path.as_str(), is_folder)).then_some(named)
        };
        let entries = self.places.find(folder).read_dir();
        entries.into_iter().flatten().flatten().filter_map(named).collect()
    }
}

impl Ways {
    /// `None` if no pattern can lead through a link.
    fn of(excludes: &Excludes) -> Option<Self> {
        let [mut links, mut above, mut far_above] = <[HashSet<&str>; 3]>::default();
        for text in excludes.lists().flat_map(Patterns::texts) {
            let mut is_above = false;
            for way in text.rmatch_indices('/').map(|(at, _)| &text[..at]) {
                let is_far = way.rsplit('/').next() == Some("**");
                if is_above {
                    if is_far { &mut far_above } else { &mut above }.insert(way);
                }
                if !is_far {
                    links.insert(way);
                    is_above = true;
                }
            }
        }
        let patterns = |ways: HashSet<&str>| {
            Patterns::new(&String::from_iter(ways.into_iter().flat_map(|way| ["/", way, "/\n"])))
        };
        (!links.is_empty()).then(|| Self {
            links: patterns(links),
            above: patterns(above),
            far_above: patterns(far_above),
        })
    }
}

fn matches(ways: &Patterns, path: &SharePath) -> bool {
    ways.leaves_out(path.as_str().as_bytes(), true).is_some()
}

/// The links in one folder on disk that lead to a place in the shared folder, with that place.
fn links_on_disk(
    places: &Places,
    at: &Reached,
    is_named: impl Fn(&SharePath) -> bool,
) -> Vec<(SharePath, String)> {
    let follow = |entry: std::fs::DirEntry| {
        entry.file_type().ok().filter(|it| it.is_symlink())?;
        let by = format!("{}/{}", at.by.as_str(), entry.file_name().to_str()?)
            .parse()
            .ok()
            .filter(&is_named)?;
        let target = entry.path().canonicalize().ok()?;
        Some((by, target.strip_prefix(places.top().canonicalize().ok()?).ok()?.to_str()?.into()))
    };
    let entries = places.find(&at.folder).read_dir();
    entries.into_iter().flatten().flatten().filter_map(follow).collect()
}
