//! Every comparison of scopes agrees with one of plain lists of names.

use std::collections::BTreeSet;

use countdown_model::{Effort, FrameKind, Frames, Scope, SharePath};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

/// Each file or folder that some items name, and those of them that cover what is below.
#[derive(Debug)]
struct Names(BTreeSet<SharePath>, BTreeSet<SharePath>);

impl Names {
    fn new(paths: &[SharePath], frames: &[Frames]) -> Self {
        let names = |is_wanted: fn(&&Frames) -> bool| {
            let frames = frames.iter().filter(is_wanted);
            let frames = frames.flat_map(|it| (it.first..=it.last).map(|n| it.path(n).unwrap()));
            paths.iter().cloned().chain(frames).collect()
        };
        Self(names(|_| true), names(|it| it.kind != FrameKind::Files))
    }

    fn covers_all(&self, path: &SharePath) -> bool {
        path.lineage().any(|folder| self.1.contains(folder))
    }

    fn covers(&self, path: &SharePath) -> bool {
        self.0.contains(path) || self.covers_all(path)
    }

    fn covered_by(&self, other: &Self) -> BTreeSet<SharePath> {
        self.0.iter().filter(|path| other.covers(path)).cloned().collect()
    }

    fn is_inside(&self, other: &Self) -> bool {
        self.covered_by(other) == self.0 && self.1.iter().all(|path| other.covers_all(path))
    }
}

type Items = (Vec<SharePath>, Vec<Frames>);

/// Few letters and many digits, so that different patterns often spell one name.
fn text() -> impl Strategy<Value = String> {
    select(&["", "", "", "0", "1", "00", "01", "10", "11", ".", "1.", ".1", "1.1", "\u{e9}"][..])
        .prop_map(String::from)
}

fn folder() -> impl Strategy<Value = SharePath> {
    select(&["", "", "", "", "", "1", "10", "1/1", "1.1"][..]).prop_map(|it| it.parse().unwrap())
}

fn range() -> impl Strategy<Value = Frames> {
    let first =
        prop_oneof![4 => 0..12u32, 2 => 90..120u32, 1 => 990..1_120u32, 1 => Just(u32::MAX - 3)];
    let more = prop_oneof![0..3u32, 0..130u32];
    let width = prop_oneof![6 => 0..5u8, 1 => 9..14u8];
    let kind = select(&[FrameKind::Unstated, FrameKind::Files, FrameKind::Folders][..]);
    (folder(), text(), text(), width, kind, first, more).prop_map(
        |(folder, prefix, suffix, width, kind, first, more)| Frames {
            folder,
            prefix,
            suffix,
            width,
            kind,
            first,
            last: first.saturating_add(more),
        },
    )
}

fn items() -> impl Strategy<Value = Items> {
    let path = range().prop_map(|it| it.path(it.first).unwrap());
    // A sequence with gaps, as a step gives.
    let sequence = (range(), 1..5u32, 2..12u32).prop_map(|(range, count, gap)| {
        let shift = |by: u32| {
            let [first, last] = [range.first, range.last].map(|it| it.saturating_add(by));
            Frames { first, last, ..range.clone() }
        };
        Vec::from_iter((0..count).map(|at| shift(at * (range.last - range.first + gap))))
    });
    let frames = prop::collection::vec(sequence, 1..5).prop_map(|all| all.concat());
    (prop::collection::vec(path, 0..3), frames)
}

fn both_ways((paths, frames): Items) -> (Names, Scope) {
    (Names::new(&paths, &frames), Scope::new(paths, frames).unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_scope_covers_and_reveals_what_its_names_do(own in items(), asked in items()) {
        let ((names, scope), (asked, _)) = (both_ways(own), both_ways(asked));
        let ways = BTreeSet::from_iter(names.0.iter().flat_map(SharePath::lineage));
        for path in asked.0.iter().chain(&names.0) {
            let covered = names.covers(path);
            prop_assert_eq!(scope.covers(path), covered, "{}", path);
            prop_assert_eq!(scope.covers_all(path), names.covers_all(path), "{}", path);
            let is_behind = path.lineage().any(|it| names.0.contains(it));
            prop_assert_eq!(scope.reveals(path), is_behind || ways.contains(path.as_str()), "{}", path);
        }
    }

    #[test]
    fn scopes_meet_in_just_the_names_that_both_cover(one in items(), other in items()) {
        let ((names, scope), (other_names, other)) = (both_ways(one), both_ways(other));
        let common = &names.covered_by(&other_names) | &other_names.covered_by(&names);
        prop_assert_eq!([scope.meets(&other), other.meets(&scope)], [!common.is_empty(); 2]);
        let (paths, frames) = scope.common_within(&other, &Effort::unlimited()).unwrap();
        let found = Names::new(&paths, &frames);
        prop_assert!(found.0.iter().all(|it| names.covers(it) && other_names.covers(it)));
        prop_assert!(common.iter().all(|it| found.covers(it)));
    }

    #[test]
    fn a_clipped_range_has_just_the_covered_names(own in items(), range in range()) {
        let (names, scope) = both_ways(own);
        let clipped = Names::new(&[], &scope.clip(&range));
        prop_assert_eq!(clipped.0, Names::new(&[], &[range]).covered_by(&names));
    }

    #[test]
    fn a_scope_is_inside_another_if_all_its_names_are(own in items(), other in items()) {
        let ((names, scope), (other_names, other)) = (both_ways(own), both_ways(other));
        prop_assert_eq!(scope.first_outside(&other).is_none(), other_names.is_inside(&names));
        let [scope, other] = [scope, other].map(|it| {
            let frames = it.frames().iter().map(|it| Frames { kind: FrameKind::Unstated, ..it.clone() });
            Scope::new(it.paths().into(), frames.collect()).unwrap()
        });
        let (paths, frames) = scope.common_within(&other, &Effort::unlimited()).unwrap();
        if let Ok(common) = Scope::new(paths, frames) {
            prop_assert_eq!([scope.first_outside(&common), other.first_outside(&common)], [None, None]);
        }
    }

    #[test]
    fn a_delegation_has_the_names_asked_for_and_no_more_below_them_than_its_parent(
        own in items(),
        (mut paths, frames) in items(),
    ) {
        let (names, parent) = both_ways(own);
        paths.extend(parent.frames().iter().map(|it| it.path(it.last).unwrap()));
        paths.retain(|it| names.covers(it));
        let frames = Vec::from_iter(frames.iter().flat_map(|it| parent.clip(it)));
        let (asked_names, asked) = both_ways((paths, frames));
        let folders = asked.frames().iter().filter(|it| it.kind == FrameKind::Folders);
        let is_allowed = Names::new(&[], &Vec::from_iter(folders.cloned())).is_inside(&names);
        let child = parent.delegated(&asked, &Effort::unlimited());
        prop_assert_eq!(child.is_ok(), is_allowed);
        if let Ok(child) = child {
            let child = Names::new(child.paths(), child.frames());
            prop_assert!(child.is_inside(&names) && child.is_inside(&asked_names));
            prop_assert!(asked.paths().iter().all(|it| child.covers(it)));
        }
    }

    #[test]
    fn a_scope_is_read_as_it_was_stored(own in items()) {
        let (_, scope) = both_ways(own);
        let stored = postcard::to_stdvec(&scope).unwrap();
        prop_assert_eq!(stored.len(), scope.encoded_bytes());
        prop_assert_eq!(postcard::from_bytes::<Scope>(&stored).unwrap(), scope);
    }
}

#[test]
fn frames_that_an_earlier_release_stored_keep_their_bytes_and_their_folders() {
    let stored = b"\x00\x01\x01a\x02p.\x04.exr\x04\x01\x09";
    let scope: Scope = postcard::from_bytes(stored).unwrap();
    assert!(scope.covers(&"a/p.0002.exr/inside".parse().unwrap()));
    assert_eq!(postcard::to_stdvec(&scope).unwrap(), stored);
}

#[test]
fn patterns_meet_wherever_each_has_its_number() {
    let scope = |item| Scope::parse([item]).unwrap();
    for (one, other, common) in [
        ("s.<UDIM>.0001.tx@1001-1100", "s.1001.%04d.tx@1-3", &["s.1001.%04d.tx@1-1"][..]),
        ("s.<UDIM>.0004.tx@1001-1100", "s.1001.%04d.tx@1-3", &[]),
        ("p1%03d@0-499", "p%d@1400-1600", &["p%01d@1400-1499"]),
        ("p%d0@0-400000000", "p%04d@1001-1100", &["p%03d0@101-110"]),
        ("p%0200d@0-99", "p%0199d7@0-4000000000", &["p%0199d7@0-9"]),
    ] {
        let (one, other) = (scope(one), scope(other));
        let clipped = Vec::from_iter(one.clip(&other.frames()[0]).iter().map(Frames::to_string));
        assert_eq!(clipped, common);
        assert_eq!([one.meets(&other), other.meets(&one)], [!common.is_empty(); 2]);
    }
}

#[test]
fn the_largest_scopes_of_different_folders_or_frames_do_not_meet() {
    let odd = Scope::parse(["sh010/p.####@1001-9191x2"]).unwrap();
    for (item, meet) in [
        ("sh020/p.####@1001-9191x2", false),
        ("sh010/p.%d@1002-9192x2", false),
        ("sh010/p.%d@9191-17381x2", true),
    ] {
        assert_eq!(odd.meets(&Scope::parse([item]).unwrap()), meet, "{item}");
    }
}
