//! Proofs, for a grantor, that granted names are missing.

use std::collections::BTreeSet;

use countdown_content::*;
use countdown_model::Refusal;
use countdown_model::absence::{Finding, Sought};
use countdown_model::read::Operation;
use proptest::prelude::*;

use crate::support::*;

const ENTRIES: Sought = Sought::Entries { from: 0 };

fn proof(holder: &Holder, at: &str, sought: Sought) -> Result<Vec<u8>, Refusal> {
    let (operation, mut reply) = (Operation::Missing { path: path(at), sought }, Vec::new());
    let unserved =
        holder.source.answer(&holder.terms, &operation, Wait::Yes, &mut reply).unwrap_err();
    assert!(reply.is_empty() && unserved.clone().into_refusal().1.is_empty());
    if let Unserved::Unwitnessed(proof) = unserved {
        Ok(proof)
    } else {
        Err(unserved.into_refusal().0)
    }
}

fn check(holder: &Holder, at: &str, sought: Sought, proof: &[u8]) -> Option<Finding> {
    let (root, finding) = check_gaps(&holder.terms.scope, &path(at), sought, proof).ok()?;
    (root == holder.terms.root).then_some(finding)
}

/// The names that are proven missing from the top folder, and the proofs that it took.
fn missing(holder: &Holder) -> (u64, usize) {
    let (mut next, mut missing, mut proofs) = (Some(0), 0, 0);
    while let Some(from) = next {
        let sought = Sought::Entries { from };
        let finding = check(holder, "", sought, &proof(holder, "", sought).unwrap()).unwrap();
        (next, missing, proofs) = (finding.next, missing + finding.missing, proofs + 1);
    }
    (missing, proofs)
}

fn lacking(holder: &Holder) -> u64 {
    let page = holder.verify_page("", 0, &holder.ask(&list("", 0)).unwrap()).unwrap();
    let Listing::Page { entries, next: None, .. } = page else { panic!("not one page") };
    count_lacking(&holder.terms.scope, &path(""), &entries)
}

#[test]
fn a_path_is_proven_missing_exactly_if_a_read_finds_none() {
    let all = Holder::of_names(["a/f.1", "a/f.3/x", "a/g", "b", "c/d/e", "hidden"]);
    let paths = [
        "a", "a/f.1", "a/f.1/x", "a/f.2", "a/f.2/x", "a/f.3", "a/f.3/y", "b", "b/x", "c/d/e",
        "c/d/f", "z",
    ];
    for items in [&[""][..], &["a/f.%d@1-4", "b/x", "c/d/f", "z"], &["a/f.%d@1-4/", "b", "c"]] {
        let holder = all.within(items);
        let revealed = paths.into_iter().filter(|it| holder.terms.scope.reveals(&path(it)));
        let revealed = Vec::from_iter(revealed);
        for sought in &revealed {
            let proof = proof(&holder, sought, Sought::Path).unwrap_or_default();
            for claimed in &revealed {
                let is_absent = matches!(holder.cat(claimed), Err(Refusal::NoSuchPath(_)));
                let is_proven =
                    check(&holder, claimed, Sought::Path, &proof).is_some_and(|it| it.missing == 1);
                assert!(
                    is_proven == is_absent || (is_absent && claimed != sought),
                    "{items:?} {sought} {claimed}"
                );
            }
        }
    }
}

#[test]
fn nothing_is_proven_outside_the_scope_or_from_a_cursor_that_the_holder_has_made_up() {
    let holder = Holder::of_names(["f.1", "hidden/a", "secret"]).within(&["f.%d@1-4"]);
    let outside =
        ["secret", "hidden", "hidden/b", "none"].map(|it| [(it, Sought::Path), (it, ENTRIES)]);
    let made_up = (1..5).map(|from| ("", Sought::Entries { from }));
    for (at, sought) in outside.concat().into_iter().chain(made_up) {
        let refusal =
            Refusal::BadInput(format!("nothing can be shown to be missing at `{}`", path(at)));
        assert_eq!(proof(&holder, at, sought), Err(refusal));
    }
}

#[test]
fn a_long_tail_takes_one_short_proof_and_many_gaps_take_several() {
    let frames = |step| Holder::of_names((1..=2_000).step_by(step).map(|it| format!("f.{it:07}")));
    let widest = frames(1).within(&["f.%07d@1-4294967295"]);
    assert_eq!([missing(&widest).0, lacking(&widest)], [u64::from(u32::MAX) - 2_000; 2]);
    let unfinished = frames(1).within(&["f.%07d@1-9000000"]);
    assert_eq!((missing(&unfinished), lacking(&unfinished)), ((8_998_000, 1), 8_998_000));
    assert!(proof(&unfinished, "", ENTRIES).unwrap().len() < 1_000);
    assert_eq!(missing(&frames(2).within(&["f.%07d@1-2000"])), (1_000, 4));
}

#[test]
fn no_changed_byte_makes_a_proof_count_more() {
    let holder = Holder::of_names(["f.1", "f.2x", "f.3", "f.4", "f.5", "f.6", "f.8", "g"])
        .within(&["f.%d@1-9"]);
    let proof = proof(&holder, "", ENTRIES).unwrap();
    assert_eq!(check(&holder, "", ENTRIES, &proof).unwrap().missing, 3);
    for at in 0..proof.len() {
        assert_eq!(check(&holder, "", ENTRIES, &proof[..at]), None, "cut at {at}");
        for flipped in [0x01, 0x04, 0x80] {
            let mut changed = proof.clone();
            changed[at] ^= flipped;
            assert!(
                check(&holder, "", ENTRIES, &changed).is_none_or(|it| it.missing <= 3),
                "at {at}"
            );
        }
    }
}

proptest! {
    #[test]
    fn a_proof_counts_the_missing_frames_and_one_made_for_another_scope_counts_no_more(
        present in proptest::collection::btree_set(0..150u32, 0..80),
        strays in proptest::collection::btree_set(0..150u32, 0..10),
        (first, length, width) in (0..120u32, 0..60u32, 1..4usize),
        other in 0..150u32,
    ) {
        let name = |frame: &u32| format!("f.{frame:0width$}.x");
        let names = present.iter().map(name).chain(strays.iter().map(|it| name(it) + "~"));
        let all = Holder::of_names(names.chain(["other".into()]));
        let within = |first| all.within(&[&format!("f.%0{width}d.x@{first}-{}", first + length)]);
        let holder = within(first);
        let absent = BTreeSet::from_iter(first..=first + length).difference(&present).count() as u64;
        prop_assert_eq!((missing(&holder).0, lacking(&holder)), (absent, absent));
        let foreign = check(&holder, "", ENTRIES, &proof(&within(other), "", ENTRIES).unwrap());
        prop_assert!(foreign.unwrap().missing <= absent);
    }
}
