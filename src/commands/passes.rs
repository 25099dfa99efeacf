//! The count that `--passes` stands for. Pure. See `journal/what-a-pass-pays-for.md`.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::iter::successors;

use countdown_client::count_with_parts;
use countdown_content::Kind;
use countdown_model::SharePath;
use countdown_model::limits::most_forfeited;
use countdown_model::portal::{MAX_LINKS_TO_A_FOLDER, pass_with_seeks};

/// A portal lists a folder for its page, and again for its checksums.
const LISTINGS: u64 = 2;

/// What pays for `reads` that so many `devices` divide. A crash can cost each its own window.
pub fn count_for(reads: u64, devices: u64) -> u64 {
    let devices = devices.clamp(1, reads.max(1));
    let forfeited = most_forfeited(reads.div_ceil(devices)).saturating_mul(devices);
    reads.saturating_add(forfeited).max(count_with_parts(reads))
}

/// One pass through a portal, over `entries` that take `pages` to list. A symbolic link is fetched as
/// a copy of what it leads to.
pub fn pass_of_link(entries: &BTreeMap<SharePath, Kind>, pages: u64) -> u64 {
    let tree = Tree::of(entries);
    let folders = (0..=MAX_LINKS_TO_A_FOLDER).fold(Folders::new(), |linked, _| tree.costs(&linked));
    let below = folders.get(&SharePath::root()).map_or(0, |it| it.units);
    // That counts the first page of each folder below the top.
    let counted = entries.iter().filter(|(path, kind)| kind.is_folder() && !path.is_root()).count();
    pass_with_seeks(below.saturating_add(LISTINGS * pages.saturating_sub(counted as u64)))
}

/// What it takes to copy a path, with all that is below it.
#[derive(Clone, Copy, Default)]
struct Cost {
    units: u64,
    requests: u64,
}

type Folders = HashMap<SharePath, Cost>;

struct Tree<'a> {
    entries: &'a BTreeMap<SharePath, Kind>,
    /// The folder of each link, and where the link leads.
    leads: HashSet<(SharePath, SharePath)>,
}

impl Cost {
    const fn of_request(units: u64) -> Self {
        Self { units, requests: 1 }
    }

    fn plus(self, other: Self) -> Self {
        let requests = self.requests.saturating_add(other.requests);
        Self { units: self.units.saturating_add(other.units), requests }
    }
}

impl<'a> Tree<'a> {
    fn of(entries: &'a BTreeMap<SharePath, Kind>) -> Self {
        let links = entries.iter().filter(|it| matches!(it.1, Kind::Link(_)));
        let lead = |(link, _): (&SharePath, _)| link.parent().zip(follow(link, entries).0);
        Self { entries, leads: links.filter_map(lead).collect() }
    }

    /// Those of all folders, if one that a link leads to costs what `linked` says.
    fn costs(&self, linked: &Folders) -> Folders {
        let mut all = Folders::new();
        for (path, kind) in self.entries.iter().filter(|it| !it.0.is_root()) {
            let cost = match kind {
                Kind::File(file) => Cost::of_request(file.reads().max(1)),
                Kind::Folder(_) => Cost { units: LISTINGS, requests: LISTINGS },
                Kind::Link(_) => self.cost_of_link(path, linked),
            };
            for folder in upward(path).skip(usize::from(!kind.is_folder())) {
                all.entry(folder).and_modify(|sum| *sum = sum.plus(cost)).or_insert(cost);
            }
        }
        all
    }

    /// Each request looks up every link on its way.
    fn cost_of_link(&self, link: &SharePath, linked: &Folders) -> Cost {
        const LOOK_UP: Cost = Cost::of_request(1);
        let (target, hops) = follow(link, self.entries);
        let copy = match target.and_then(|it| self.entries.get_key_value(&it)) {
            Some((_, Kind::File(file))) => Cost::of_request(file.reads().max(1)),
            // The first request for a folder is only redirected.
            Some((folder, _)) if !self.is_circle(link, folder) => {
                LOOK_UP.plus(linked.get(folder).copied().unwrap_or_default())
            }
            _ => LOOK_UP,
        };
        let way = Cost { units: copy.requests.saturating_mul(hops), requests: 0 };
        let checksum = Cost::of_request(hops);
        copy.plus(way).plus(checksum)
    }

    /// A portal lets no tool copy a `folder` that is above `link`, or that has a link back to there.
    fn is_circle(&self, link: &SharePath, folder: &SharePath) -> bool {
        let mut apart = upward(link).take_while(|above| !folder.is_within(above));
        link.is_within(folder) || apart.any(|above| self.leads.contains(&(folder.clone(), above)))
    }
}

fn upward(path: &SharePath) -> impl Iterator<Item = SharePath> {
    successors(Some(path.clone()), SharePath::parent)
}

/// Where the link at `path` leads, and through how many links, itself included.
fn follow(path: &SharePath, entries: &BTreeMap<SharePath, Kind>) -> (Option<SharePath>, u64) {
    let hops = std::cell::Cell::new(1);
    let link_at = |path: &SharePath| match entries.get(path)? {
        Kind::Link(link) => Some(link),
        _ => None,
    };
    let further = |path: &str| {
        let target = link_at(&path.parse().ok()?)?.target().to_owned();
        hops.set(hops.get() + 1);
        Some(target)
    };
    let target = link_at(path).and_then(|link| link.followed(path, further)?.parse().ok());
    (target, hops.get())
}
