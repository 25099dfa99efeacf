//! The count that `--passes` stands for. Pure. See `journal/what-a-pass-pays-for.md`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::iter::successors;

use countdown_client::count_with_parts;
use countdown_content::Kind;
use countdown_gateway::http::Route;
use countdown_model::limits::most_forfeited;
use countdown_model::portal::pass_with_seeks;
use countdown_model::{Refusal, SharePath};

/// A portal lists a folder for its page, and again for its checksums.
const LISTINGS: u64 = 2;
/// The folders and links that one price may visit. That takes about a second.
const MAX_STEPS: usize = 1_000_000;

/// What pays for `reads` that so many `devices` divide. A crash can cost each its own window.
pub fn count_for(reads: u64, devices: u64) -> u64 {
    let devices = devices.clamp(1, reads.max(1));
    let forfeited = most_forfeited(reads.div_ceil(devices)).saturating_mul(devices);
    reads.saturating_add(forfeited).max(count_with_parts(reads))
}

/// One pass through a portal, over `entries` that take `pages` to list. A symbolic link is fetched as
/// a copy of what it leads to, by each [`Route`] that the portal serves.
pub fn pass_of_link(entries: &BTreeMap<SharePath, Kind>, pages: u64) -> Result<u64, Refusal> {
    let tree = Tree::of(entries);
    let mut walk = Walk { tree: &tree, known: HashMap::new(), steps: 0 };
    let below = walk.units(&SharePath::root(), Vec::new())?;
    // That counts the first page of each folder below the top.
    let counted = entries.iter().filter(|(path, kind)| kind.is_folder() && !path.is_root()).count();
    Ok(pass_with_seeks(below.saturating_add(LISTINGS * pages.saturating_sub(counted as u64))))
}

/// What it takes to fetch something by its own path.
#[derive(Clone, Copy, Default)]
struct Cost {
    units: u64,
    requests: u64,
}

impl Cost {
    const fn of_request(units: u64) -> Self {
        Self { units, requests: 1 }
    }

    fn add(&mut self, other: Self) {
        self.units = self.units.saturating_add(other.units);
        self.requests = self.requests.saturating_add(other.requests);
    }

    /// The units that it takes behind so many links. Each request looks up every link on its way.
    fn behind(self, links: usize) -> u64 {
        self.units.saturating_add(self.requests.saturating_mul(links as u64))
    }
}

struct Tree {
    folders: HashMap<SharePath, Folder>,
    /// All that links to folders name or lead to.
    targets: HashSet<SharePath>,
}

#[derive(Default)]
struct Folder {
    /// Of all in it that costs the same by any route.
    plain: Cost,
    /// Its subfolders that have a link to a folder somewhere below them.
    linking: BTreeSet<SharePath>,
    links: Vec<FolderLink>,
}

struct FolderLink {
    /// The path in the link, which may lead through further links.
    named: Option<SharePath>,
    target: SharePath,
    /// Each link on the way, itself included.
    hops: Vec<SharePath>,
}

impl Tree {
    fn of(entries: &BTreeMap<SharePath, Kind>) -> Self {
        let mut tree = Self { folders: HashMap::new(), targets: HashSet::new() };
        let mut costs = Vec::new();
        for (path, kind) in entries {
            let Some(parent) = path.parent() else { continue };
            costs.push(match kind {
                Kind::File(file) => (parent, Cost::of_request(file.reads().max(1))),
                Kind::Folder(_) => (path.clone(), Cost { units: LISTINGS, requests: LISTINGS }),
                Kind::Link(link) => {
                    let (target, hops) = follow(path, entries);
                    let found = target.as_ref().and_then(|it| entries.get(it));
                    let reads = found.and_then(Kind::file).map_or(1, |it| it.reads().max(1));
                    // The first request for a folder is only redirected.
                    let mut cost = Cost::of_request(Cost::of_request(reads).behind(hops.len()));
                    // The checksums look its target up.
                    cost.units += hops.len() as u64;
                    if let Some(target) = target.filter(|_| found.is_none_or(Kind::is_folder)) {
                        let named = link.resolved(path).parse().ok();
                        tree.add_link(&parent, FolderLink { named, target, hops });
                    }
                    (parent, cost)
                }
            });
        }
        // Each is added to its folder and those above, up to the first that the walk visits anyway.
        for (folder, cost) in costs {
            for above in upward(&folder) {
                let above = tree.folders.entry(above).or_default();
                above.plain.add(cost);
                if !above.links.is_empty() || !above.linking.is_empty() {
                    break;
                }
            }
        }
        tree
    }

    fn add_link(&mut self, folder: &SharePath, link: FolderLink) {
        self.targets.extend(link.named.iter().chain([&link.target]).cloned());
        self.folders.entry(folder.clone()).or_default().links.push(link);
        for (below, above) in upward(folder).zip(upward(folder).skip(1)) {
            self.folders.entry(above).or_default().linking.insert(below);
        }
    }

    /// Stands for `link` in a route, whose fate depends only on the targets that it has come out of.
    /// So the links of a thousand shots to one library share one walk.
    fn target_above(&self, link: &SharePath) -> SharePath {
        upward(link).skip(1).find(|above| self.targets.contains(above)).unwrap_or_default()
    }
}

struct Walk<'a> {
    tree: &'a Tree,
    /// The units for a folder, by the route to it.
    known: HashMap<(SharePath, Vec<SharePath>), u64>,
    steps: usize,
}

impl Walk<'_> {
    /// What it takes to copy `top` by `route`.
    fn units(&mut self, top: &SharePath, mut route: Vec<SharePath>) -> Result<u64, Refusal> {
        route.sort();
        let key = (top.clone(), route);
        if let Some(units) = self.known.get(&key) {
            return Ok(*units);
        }
        let (tree, route, mut units, mut waiting) = (self.tree, &key.1, 0_u64, vec![top]);
        while let Some(path) = waiting.pop() {
            let Some(folder) = tree.folders.get(path) else { continue };
            self.step()?;
            let named = folder.links.iter().filter_map(|it| it.named.as_ref());
            if !route.is_empty() && !Route(route).may_copy(path, named) {
                units = units.saturating_add(Cost::of_request(1).behind(route.len()));
                continue;
            }
            units = units.saturating_add(folder.plain.behind(route.len()));
            waiting.extend(&folder.linking);
            for link in &folder.links {
                self.step()?;
                let hops = link.hops.iter().map(|hop| tree.target_above(hop));
                let longer = route.iter().cloned().chain(hops).collect();
                units = units.saturating_add(self.units(&link.target, longer)?);
            }
        }
        self.known.insert(key, units);
        Ok(units)
    }

    fn step(&mut self) -> Result<(), Refusal> {
        self.steps += 1;
        if self.steps <= MAX_STEPS {
            return Ok(());
        }
        Err(Refusal::BadInput(
            "no link was made, as these folders link to each other by too many routes to price a \
             pass; give `--reads`, or a narrower `--path`"
                .into(),
        ))
    }
}

fn upward(path: &SharePath) -> impl Iterator<Item = SharePath> {
    successors(Some(path.clone()), SharePath::parent)
}

/// Where the link at `path` leads, and through which links, itself included.
fn follow(
    path: &SharePath,
    entries: &BTreeMap<SharePath, Kind>,
) -> (Option<SharePath>, Vec<SharePath>) {
    let hops = RefCell::new(vec![path.clone()]);
    let link_at = |path: &SharePath| match entries.get(path)? {
        Kind::Link(link) => Some(link),
        _ => None,
    };
    let further = |path: &str| {
        let path = path.parse().ok()?;
        let target = link_at(&path)?.target().to_owned();
        hops.borrow_mut().push(path);
        Some(target)
    };
    let target = link_at(path).and_then(|link| link.followed(path, further)?.parse().ok());
    (target, hops.into_inner())
}

#[cfg(test)]
mod tests {
    use countdown_content::{Link, Modified};

    use super::*;

    /// The price of folders that hold only these links, each a path and its target.
    fn price(links: impl Iterator<Item = (String, String)>) -> Result<u64, Refusal> {
        let mut entries = BTreeMap::new();
        for (path, target) in links {
            let path: SharePath = path.parse().unwrap();
            entries.extend(upward(&path).skip(1).map(|it| (it, Kind::Folder(None))));
            entries
                .insert(path.clone(), Kind::Link(Link::new(&path, &target, Modified(0)).unwrap()));
        }
        pass_of_link(&entries, 1)
    }

    #[test]
    fn thousands_of_shots_that_link_to_one_library_of_links_are_priced() {
        let shots = (0..3_000).map(|it| (format!("shot-{it}/assets"), "../assets".into()));
        let assets = (0..3_000).map(|it| (format!("assets/{it}/latest"), "v1".into()));
        assert!(price(shots.chain(assets)).unwrap() > 3_000 * 3_000);
    }

    #[test]
    fn folders_with_millions_of_routes_are_refused() {
        let to_earlier = |a| (0..a).map(move |b| (format!("{a}/see-{b}"), format!("../{b}")));
        assert!(matches!(price((0..200).flat_map(to_earlier)), Err(Refusal::BadInput(_))));
    }
}
