//! The paths that a capability or an appointment covers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::frames::Frames;
use crate::{Refusal, SharePath, limits, notation};

/// About the most work that [`Scope::meets`] does for frame ranges.
const FRAME_COMPARISONS: usize = 1 << 16;
/// The most items that [`Scope::parse`] holds before it merges them and checks the limits.
const UNMERGED_ITEMS: usize = 16 * limits::SCOPE_ITEMS;

/// Files, folders and frame ranges of one share. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Items")]
pub struct Scope(Arc<Items>);

/// Sorted, with nothing that another item already covers, and touching ranges merged.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Items {
    paths: Box<[SharePath]>,
    frames: Box<[Frames]>,
}

impl Scope {
    /// The whole share.
    pub fn everything() -> Self {
        Self(Arc::new(Items { paths: [SharePath::root()].into(), frames: [].into() }))
    }

    /// The union of the `listed` paths and `frames`. Refused if empty or past the limits.
    pub fn new(mut listed: Vec<SharePath>, mut frames: Vec<Frames>) -> Result<Self, Refusal> {
        listed.sort_unstable();
        let mut paths = Vec::with_capacity(listed.len());
        for path in listed {
            if !earlier_cover(&paths, &path) {
                paths.push(path);
            }
        }
        frames.iter().try_for_each(Frames::check)?;
        frames.retain(|range| !any_covers(&paths, &range.folder));
        frames.sort();
        frames.dedup_by(|next, kept| {
            let touches = kept.same_sequence(next) && next.first <= kept.last.saturating_add(1);
            if touches {
                kept.last = kept.last.max(next.last);
            }
            touches
        });
        let bytes = paths.iter().map(|path| path.as_str().len());
        let bytes: usize = bytes.chain(frames.iter().map(|range| range.to_string().len())).sum();
        match paths.len() + frames.len() {
            0 => Err(Refusal::BadInput("a scope needs at least one path".into())),
            items if items > limits::SCOPE_ITEMS => {
                Err(Refusal::over_limit("paths in a scope", limits::SCOPE_ITEMS))
            }
            _ if bytes > limits::SCOPE_BYTES => {
                Err(Refusal::over_limit("bytes in a scope", limits::SCOPE_BYTES))
            }
            _ => Ok(Self(Arc::new(Items { paths: paths.into(), frames: frames.into() }))),
        }
    }

    /// Reads typed items: each a file, a folder, or frames such as `p.####.exr@1-9x2,20`.
    pub fn parse<S: AsRef<str>>(items: impl IntoIterator<Item = S>) -> Result<Self, Refusal> {
        let (mut paths, mut frames) = (Vec::new(), Vec::new());
        for item in items {
            let path: SharePath = item.as_ref().parse()?;
            match notation::listed_frames(&path) {
                Some(ranges) => frames.extend(ranges?),
                None => paths.push(path),
            }
            // One item can stand for thousands of frames, so the limit must not wait for the end.
            if paths.len() + frames.len() > UNMERGED_ITEMS {
                let so_far = Self::new(paths, frames)?;
                (paths, frames) = (so_far.paths().to_vec(), so_far.frames().to_vec());
            }
        }
        Self::new(paths, frames)
    }

    /// The files and folders, sorted.
    pub fn paths(&self) -> &[SharePath] {
        &self.0.paths
    }

    /// The frame ranges, sorted by folder.
    pub fn frames(&self) -> &[Frames] {
        &self.0.frames
    }

    /// The frame ranges, grouped by sequence. A step or a list may well name frames that are missing,
    /// so it is a whole sequence that must match something.
    pub fn sequences(&self) -> impl Iterator<Item = Vec<&Frames>> {
        let mut sequences = BTreeMap::<_, Vec<_>>::new();
        self.frames().iter().for_each(|it| sequences.entry(it.family()).or_default().push(it));
        sequences.into_values()
    }

    /// How many frames the ranges name.
    pub fn frame_count(&self) -> u64 {
        let is_new = |range: &&Frames| !self.frames().iter().any(|other| range.respells(other));
        self.frames().iter().filter(is_new).map(|it| u64::from(it.last - it.first) + 1).sum()
    }

    /// The parts of `range` that this scope covers.
    pub fn clip(&self, range: &Frames) -> Vec<Frames> {
        if self.covers(&range.folder) {
            return vec![range.clone()];
        }
        let beside = self.paths().iter().filter(|it| it.parent().as_ref() == Some(&range.folder));
        let named = beside.filter_map(|path| range.number_of(path.name()));
        let named = named.map(|number| Frames { first: number, last: number, ..range.clone() });
        self.frames_in(range.folder.as_str())
            .filter_map(|own| own.overlap(range))
            .chain(named)
            .collect()
    }

    /// Each item as a person would type it, escaped.
    pub fn items(&self) -> impl Iterator<Item = String> {
        let paths = self.paths().iter().map(SharePath::to_string);
        paths.chain(self.frames().iter().map(Frames::to_string))
    }

    /// Whether `path`, and everything below it, may be read.
    pub fn covers(&self, path: &SharePath) -> bool {
        any_covers(self.paths(), path)
            || (!self.frames().is_empty() && path.lineage().any(|up| self.has_frame(up)))
    }

    /// Whether `path` may be named: it is covered, or is a folder on the way to something covered.
    pub fn reveals(&self, path: &SharePath) -> bool {
        self.covers(path) || self.leads_through(path)
    }

    /// Whether `folder` is the top one, or some item lies below it.
    pub fn leads_through(&self, folder: &SharePath) -> bool {
        // Whether `path` sorts before the folder's name and a slash.
        let is_before = |path: &SharePath| match path.as_str().strip_prefix(folder.as_str()) {
            Some(rest) => rest.as_bytes().first() < Some(&b'/'),
            None => path < folder,
        };
        let next_path = self.paths().partition_point(is_before);
        let next_range = self.frames().partition_point(|range| is_before(&range.folder));
        folder.is_root()
            || self.frames_in(folder.as_str()).next().is_some()
            || self.paths().get(next_path).is_some_and(|listed| listed.is_within(folder))
            || self.frames().get(next_range).is_some_and(|range| range.folder.is_within(folder))
    }

    /// The first item of `other` that this scope does not cover, if there is one.
    ///
    /// A range that no one item holds is compared frame by frame. Past [`limits::SCOPE_ITEMS`] such
    /// frames in all it counts as outside, which bounds the work that one delegation can cause.
    pub fn first_outside(&self, other: &Self) -> Option<String> {
        let mut allowance = 0..limits::SCOPE_ITEMS;
        let mut holds = |range: &Frames| {
            let named = |number| range.path(number).is_ok_and(|path| self.names(path.as_str()));
            self.covers(&range.folder)
                || self.has_range_around(range)
                || (range.first..=range.last).all(|n| allowance.next().is_some() && named(n))
        };
        let path = other.paths().iter().find(|path| !self.covers(path)).map(SharePath::to_string);
        path.or_else(|| other.frames().iter().find(|range| !holds(range)).map(Frames::to_string))
    }

    /// Whether both scopes cover some path. Scopes with too many frame ranges to compare count as
    /// meeting.
    pub fn meets(&self, other: &Self) -> bool {
        let size = |scope: &Self| scope.paths().len() + scope.frames().len();
        let (few, many) = if size(self) <= size(other) { (self, other) } else { (other, self) };
        if size(few) * many.frames().len() + few.frames().len() * size(many) > FRAME_COMPARISONS {
            return true;
        }
        let in_range = |range: &Frames| {
            let holds = |path: &SharePath| path.is_within(&range.folder) && few.covers(path);
            let overlaps = |own: &Frames| {
                few.covers(&own.folder)
                    || (own.folder == range.folder && own.overlap(range).is_some())
            };
            many.reveals(&range.folder)
                && (many.covers(&range.folder)
                    || many.paths().iter().any(holds)
                    || many.frames().iter().any(overlaps))
        };
        few.paths().iter().any(|path| many.reveals(path)) || few.frames().iter().any(in_range)
    }

    /// Whether `path` itself is an item, or a frame of one.
    fn names(&self, path: &str) -> bool {
        lists(self.paths(), path) || self.has_frame(path)
    }

    fn has_frame(&self, path: &str) -> bool {
        let (folder, name) = path.rsplit_once('/').unwrap_or((&path[..0], path));
        self.frames_in(folder).any(|range| range.number_of(name).is_some())
    }

    /// The ranges of one sequence are apart, so only the last that starts in time can hold `range`.
    fn has_range_around(&self, range: &Frames) -> bool {
        let latest = Frames { last: u32::MAX, ..range.clone() };
        let before = &self.frames()[..self.frames().partition_point(|own| *own <= latest)];
        before.last().is_some_and(|own| own.same_sequence(range) && range.last <= own.last)
    }

    fn frames_in(&self, folder: &str) -> impl Iterator<Item = &Frames> + use<'_> {
        let start = self.frames().partition_point(|range| range.folder.as_str() < folder);
        let rest = &self.frames()[start..];
        rest[..rest.partition_point(|range| range.folder.as_str() == folder)].iter()
    }
}

/// Whether `path` is or lies below one of `items`, which are sorted and of which none covers another.
fn any_covers(items: &[SharePath], path: &SharePath) -> bool {
    earlier_cover(&items[..items.partition_point(|item| item <= path)], path)
}

/// Like [`any_covers`], if no item sorts after `path`.
///
/// Only lookalikes sort between a folder and what is in it: `a`, `a.txt`, `a/b`. So the one item that
/// could cover `path` is the text that it has in common with the last.
fn earlier_cover(items: &[SharePath], path: &SharePath) -> bool {
    let Some(last) = items.last() else { return false };
    let (text, last_text) = (path.as_str(), last.as_str());
    let common = text.bytes().zip(last_text.bytes()).take_while(|(a, b)| a == b).count();
    match text.as_bytes().get(common) {
        None | Some(b'/') if common == last_text.len() => true,
        Some(b'/') => lists(items, &text[..common]),
        _ => last.is_root(),
    }
}

fn lists(sorted: &[SharePath], path: &str) -> bool {
    sorted.binary_search_by(|item| item.as_str().cmp(path)).is_ok()
}

impl TryFrom<Items> for Scope {
    type Error = Refusal;

    fn try_from(items: Items) -> Result<Self, Refusal> {
        Self::new(items.paths.into(), items.frames.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn path(text: &str) -> SharePath {
        text.parse().unwrap()
    }

    #[test]
    fn a_folder_covers_what_is_below_it_and_no_lookalike() {
        let scope = Scope::parse(["reel/sh01", "reel/sh01/a", "reel.txt"]).unwrap();
        assert_eq!(scope.paths().len(), 2);
        assert!(scope.covers(&path("reel/sh01/b/c")));
        assert!(!scope.covers(&path("reel/sh010")) && !scope.covers(&path("reel")));
        assert!(scope.reveals(&path("reel")) && !scope.reveals(&path("reel/sh02")));
    }

    /// The names are those that sort around a slash.
    #[test]
    fn every_small_scope_agrees_with_comparing_each_item() {
        let names = ["a", "a.", "a0", "\u{e9}"];
        let mut all = vec![SharePath::root()];
        for depth in 0..3 {
            let folders = all.iter().filter(|it| it.parts().count() == depth);
            let names = &names[..4 - depth];
            let below = folders.flat_map(|it| names.iter().map(|name| it.join(name).unwrap()));
            all.extend(below.collect::<Vec<_>>());
        }
        for pick in 0..all.len().pow(3) {
            let items = [0, 1, 2].map(|place| all[pick / all.len().pow(place) % all.len()].clone());
            let scope = Scope::new(items.to_vec(), vec![]).unwrap();
            for path in &all {
                let above = items.iter().any(|item| item != path && path.is_within(item));
                let covered = above || items.contains(path);
                let revealed = covered || items.iter().any(|item| item.is_within(path));
                let listed = scope.paths().iter().filter(|it| *it == path).count();
                assert_eq!(
                    (scope.covers(path), scope.reveals(path), listed),
                    (covered, revealed, usize::from(covered && !above)),
                    "{path} in {items:?}"
                );
            }
            assert!(scope.paths().is_sorted());
        }
    }

    #[test]
    fn frames_cover_exactly_their_padded_range() {
        let scope = Scope::parse(["a/b/p.%04d.exr@998-1001"]).unwrap();
        for (name, covered) in
            [("0998", true), ("1001", true), ("998", false), ("+998", false), ("1002", false)]
        {
            assert_eq!(scope.covers(&path(&format!("a/b/p.{name}.exr"))), covered, "{name}");
        }
        assert!(scope.reveals(&path("a")) && scope.reveals(&path("a/b")));
    }

    #[test]
    fn a_scope_can_only_narrow() {
        let parent = Scope::parse(["s/p.%04d.exr@1-5", "s/p.%04d.exr@6-9", "t"]).unwrap();
        let outside = |item: &str| parent.first_outside(&Scope::parse([item]).unwrap());
        assert_eq!(outside("s/p.%04d.exr@4-8"), None);
        assert_eq!(outside("t/q%d@1-4000000000"), None);
        assert_eq!(outside("s/p.%04d.exr@4-10").unwrap(), "s/p.%04d.exr@4-10");
        assert_eq!(outside("s").unwrap(), "s");
    }

    #[test]
    fn scopes_meet_if_they_share_a_path() {
        let cases = [
            ("a", "a/b", true),
            ("a", "ab", false),
            ("a/b", "a/c", false),
            ("a", "a/b/p%d@1-5", true),
            ("a/p3", "a/p%d@1-5", true),
            ("a/p3/x", "a/p%d@1-5", true),
            ("a/p6", "a/p%d@1-5", false),
            ("a/p%02d@5-10", "a/p%d@10-20", true),
            ("a/p%02d@5-9", "a/p%d@5-9", false),
            ("a/p%d@1-5", "a/p%d@6-9", false),
            ("a/p%d@1-5", "b/p%d@1-5", false),
            ("a/p%d@1-5", "a/p3/q%d@7-9", true),
            ("a/p%d@1-5", "a/p6/q%d@7-9", false),
        ];
        for (one, other, meet) in cases {
            for (one, other) in [(one, other), (other, one)] {
                let (few, many) = (Scope::parse([one]), Scope::parse([other, "z"]));
                let (few, many) = (few.unwrap(), many.unwrap());
                assert_eq!([few.meets(&many), many.meets(&few)], [meet; 2], "{one} and {other}");
                assert!(few.meets(&Scope::everything()));
            }
        }
    }

    /// Every grantor runs this comparison for a delegation, and again when it replays its log.
    #[test]
    fn only_a_bounded_number_of_frames_is_compared_one_by_one() {
        let parent = Scope::parse(["a%04d@0-99999", "b%04d@0-99999"]).unwrap();
        let outside = |items: &[&str]| parent.first_outside(&Scope::parse(items).unwrap());
        assert_eq!(outside(&["a%d@1000-3047", "b%d@1000-3047"]), None);
        assert_eq!(outside(&["a%d@1000-3047", "b%d@1000-3048"]).unwrap(), "b%01d@1000-3048");
        assert_eq!(outside(&["a%04d@0-99999", "b%d@1000-5095"]), None);
    }
}
