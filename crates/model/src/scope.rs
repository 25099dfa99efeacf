//! The paths that a capability or an appointment covers.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::frames::{FrameKind, Frames};
use crate::sorted_frames::{self, Among, common_bytes, in_folder};
use crate::{Effort, Refusal, SharePath, limits, notation};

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
    #[serde(skip)]
    encoded_bytes: usize,
    /// Those of `frames`, each once.
    #[serde(skip)]
    kinds: Box<[FrameKind]>,
}

impl Scope {
    /// The whole share.
    pub fn everything() -> Self {
        Self::of_sorted([SharePath::root()].into(), [].into())
    }

    /// The union of the `listed` paths and `frames`. Refused if empty or past the limits.
    pub fn new(listed: Vec<SharePath>, mut frames: Vec<Frames>) -> Result<Self, Refusal> {
        let (paths, effort) = (outermost(listed), &Effort::unlimited());
        frames.iter().try_for_each(Frames::check)?;
        frames.retain(|range| !any_covers(&paths, &range.folder, effort));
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
            _ => Ok(Self::of_sorted(paths.into(), frames.into())),
        }
    }

    /// For a device's own use, as no other would take one that is past the limits. `None` if it is empty.
    pub fn of_any_size(listed: Vec<SharePath>) -> Option<Self> {
        (!listed.is_empty()).then(|| Self::of_sorted(outermost(listed).into(), [].into()))
    }

    fn of_sorted(paths: Box<[SharePath]>, frames: Box<[Frames]>) -> Self {
        let counter = postcard::ser_flavors::Size::default();
        let size = postcard::serialize_with_flavor(&(&paths, &frames), counter);
        let is_there = |kind: &FrameKind| frames.iter().any(|range| range.kind == *kind);
        let kinds = FrameKind::ALL.into_iter().filter(is_there).collect();
        Self(Arc::new(Items {
            paths,
            frames,
            encoded_bytes: size.expect("a scope encodes"),
            kinds,
        }))
    }

    /// Reads typed items: each a file, a folder, or frames such as `p.####.exr@1-9x2,20`. A slash
    /// after frames makes them [folders](FrameKind::Folders).
    pub fn parse<S: AsRef<str>>(items: impl IntoIterator<Item = S>) -> Result<Self, Refusal> {
        let (mut paths, mut frames) = (Vec::new(), Vec::new());
        for item in items {
            let path: SharePath = item.as_ref().parse()?;
            match notation::listed_frames(&path) {
                Some(ranges) if item.as_ref().ends_with('/') => {
                    frames.extend(ranges?.iter().map(|it| it.stated_as(FrameKind::Folders)));
                }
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

    pub(crate) fn kinds(&self) -> &[FrameKind] {
        &self.0.kinds
    }

    /// The same names, with `kind` for the sequences that have none.
    pub fn stated_as(&self, kind: FrameKind) -> Result<Self, Refusal> {
        if !self.kinds().contains(&FrameKind::Unstated) {
            return Ok(self.clone());
        }
        Self::new(self.paths().into(), self.frames().iter().map(|it| it.stated_as(kind)).collect())
    }

    /// How many paths and frame ranges it has.
    pub fn size(&self) -> usize {
        self.paths().len() + self.frames().len()
    }

    /// What it takes in a message.
    pub fn encoded_bytes(&self) -> usize {
        self.0.encoded_bytes
    }

    /// The frame ranges, grouped by sequence. A step or a list may well name frames that are missing,
    /// so it is a whole sequence that must match something.
    pub fn sequences(&self) -> impl Iterator<Item = Vec<&Frames>> {
        let mut sequences = BTreeMap::<_, Vec<_>>::new();
        self.frames().iter().for_each(|it| sequences.entry(it.family()).or_default().push(it));
        sequences.into_values()
    }

    /// Each path and each sequence, as a scope of its own.
    pub fn apart(&self) -> impl Iterator<Item = Self> {
        let paths =
            self.paths().iter().map(|path| Self::of_sorted([path.clone()].into(), [].into()));
        let of_ranges =
            |all: Vec<&Frames>| Self::of_sorted([].into(), all.into_iter().cloned().collect());
        paths.chain(self.sequences().map(of_ranges))
    }

    /// How many frames the ranges name.
    pub fn frame_count(&self) -> u64 {
        let is_new = |range: &&Frames| !self.frames().iter().any(|other| range.respells(other));
        self.frames().iter().filter(is_new).map(|it| u64::from(it.last - it.first) + 1).sum()
    }

    /// Each item as a person would type it, escaped.
    pub fn items(&self) -> impl Iterator<Item = String> {
        let paths = self.paths().iter().map(SharePath::to_string);
        paths.chain(self.frames().iter().map(Frames::to_string))
    }

    /// Whether a file or link at `path` may be read.
    pub fn covers(&self, path: &SharePath) -> bool {
        self.covers_counting(path, &Effort::unlimited())
    }

    /// Whether `path`, and everything below it, may be read.
    pub fn covers_all(&self, path: &SharePath) -> bool {
        self.covers_all_counting(path, &Effort::unlimited())
    }

    /// Whether a listing shows the entry at `path`.
    pub fn shows(&self, path: &SharePath, is_folder: bool) -> bool {
        if is_folder {
            self.covers_all(path) || self.leads_through(path)
        } else {
            self.covers(path)
        }
    }

    /// Whether the answer about `path` depends on the share. It is covered, is a folder on the way to
    /// something covered, or lies behind a frame, which may be a link.
    pub fn reveals(&self, path: &SharePath) -> bool {
        self.reveals_counting(path, &Effort::unlimited())
    }

    /// A range with the frame that `path` is, or lies behind.
    pub fn range_with(&self, path: &SharePath) -> Option<&Frames> {
        let (among, effort) = ((Among::All, Among::All), &Effort::unlimited());
        sorted_frames::covering(self.frames(), path.as_str(), among, effort)
    }

    /// The frame that `path` lies behind.
    pub fn frame_above(&self, path: &SharePath) -> Option<SharePath> {
        let range = self.range_with(path)?;
        let frame = path.lineage().nth(range.folder.parts().count() + 1)?;
        SharePath::in_any_form(frame).ok().filter(|frame| frame != path)
    }

    /// Whether `folder` is the top one, or some item lies below it.
    pub fn leads_through(&self, folder: &SharePath) -> bool {
        self.leads_through_counting(folder, &Effort::unlimited())
    }

    /// [`Self::covers`]. Its steps, at most a few searches for each item, are added to `effort`.
    pub fn covers_counting(&self, path: &SharePath, effort: &Effort) -> bool {
        self.has(path, (Among::All, Among::Folders), effort)
    }

    /// [`Self::covers_all`], with its steps added to `effort`.
    pub fn covers_all_counting(&self, path: &SharePath, effort: &Effort) -> bool {
        match self.kinds() {
            [FrameKind::Files] => any_covers(self.paths(), path, effort),
            _ => self.has(path, (Among::Folders, Among::Folders), effort),
        }
    }

    /// [`Self::reveals`], with its steps added to `effort`.
    pub fn reveals_counting(&self, path: &SharePath, effort: &Effort) -> bool {
        self.has(path, (Among::All, Among::All), effort)
            || self.leads_through_counting(path, effort)
    }

    fn has(&self, path: &SharePath, among: (Among, Among), effort: &Effort) -> bool {
        any_covers(self.paths(), path, effort)
            || (!self.frames().is_empty()
                && sorted_frames::covering(self.frames(), path.as_str(), among, effort).is_some())
    }

    pub(crate) fn leads_through_counting(&self, folder: &SharePath, effort: &Effort) -> bool {
        folder.is_root()
            || !inside(self.paths(), |path| path, folder, effort).is_empty()
            || !in_folder(self.frames(), folder.as_str(), effort).is_empty()
            || !inside(self.frames(), |range| &range.folder, folder, effort).is_empty()
    }
}

/// Sorted, without those that lie below another.
fn outermost(mut listed: Vec<SharePath>) -> Vec<SharePath> {
    listed.sort_unstable();
    let (mut paths, effort) = (Vec::with_capacity(listed.len()), &Effort::unlimited());
    for path in listed {
        if !earlier_cover(&paths, &path, effort) {
            paths.push(path);
        }
    }
    paths
}

/// Whether `path` is or lies below one of `items`, which are sorted and of which none covers another.
fn any_covers(items: &[SharePath], path: &SharePath, effort: &Effort) -> bool {
    earlier_cover(effort.split(items, path.as_str().len(), |item| item <= path).0, path, effort)
}

/// Like [`any_covers`], if no item sorts after `path`.
///
/// Only lookalikes sort between a folder and what is in it: `a`, `a.txt`, `a/b`. So the one item that
/// could cover `path` is the text that it has in common with the last.
fn earlier_cover(items: &[SharePath], path: &SharePath, effort: &Effort) -> bool {
    let Some(last) = items.last() else { return false };
    let (text, last_text) = (path.as_str(), last.as_str());
    let common = common_bytes(text.as_bytes(), last_text.as_bytes());
    match text.as_bytes().get(common) {
        None | Some(b'/') if common == last_text.len() => true,
        Some(b'/') => !effort.find(items, common, |it| it.as_str().cmp(&text[..common])).is_empty(),
        _ => last.is_root(),
    }
}

/// The `sorted` items whose `path` lies below `folder`.
pub(crate) fn inside<'a, T>(
    sorted: &'a [T],
    path: impl Fn(&T) -> &SharePath,
    folder: &SharePath,
    effort: &Effort,
) -> &'a [T] {
    effort.find(sorted, folder.as_str().len(), |item| {
        match path(item).as_str().strip_prefix(folder.as_str()) {
            Some("") => Ordering::Less,
            Some(_) if folder.is_root() => Ordering::Equal,
            Some(rest) => rest.as_bytes()[0].cmp(&b'/'),
            None => path(item).cmp(folder),
        }
    })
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
