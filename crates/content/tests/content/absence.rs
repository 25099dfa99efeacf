//! Proofs that nothing lies at a path.

use countdown_content::*;
use proptest::prelude::*;

use crate::support::*;

/// What comes with the refusal of `absent`.
fn proof(holder: &Holder, absent: &str) -> Vec<u8> {
    let answer = holder.source.answer(&holder.terms, &read(absent, 0, 1), Wait::Yes, &mut vec![]);
    let (refusal, proof) = answer.unwrap_err().into_refusal();
    assert_eq!(refusal, countdown_model::Refusal::NoSuchPath(path(absent)));
    proof
}

fn verify(holder: &Holder, absent: &str, proof: &[u8]) -> Result<Absence, BadProof> {
    verify_absence(holder.terms.root, &path(absent), proof)
}

fn show() -> Holder {
    let frames = (0..500).map(|frame| format!("sh010/plate.{frame:04}.exr"));
    Holder::of_names(frames.chain(["sh020/comp/a", "notes"].map(String::from)))
}

#[test]
fn a_missing_name_a_missing_folder_and_a_path_through_a_file_are_proven_absent() {
    let holder = show();
    for absent in ["x", "sh010/plate.0500.exr", "sh020/comp/b", "sh030/a/b", "notes/a"] {
        let proof = proof(&holder, absent);
        assert_eq!(verify(&holder, absent, &proof), Ok(Absence::Proven), "{absent}");
        assert!(proof.len() < 1_200, "{absent} takes {} bytes", proof.len());
    }
}

#[test]
fn no_proof_hides_a_path_that_exists() {
    let holder = show();
    let absent = (500..900).map(|frame| format!("sh010/plate.{frame:04}.exr"));
    let absent = absent.chain(["x", "notes/a", "sh020/x", "sh020/comp/a/b"].map(String::from));
    for proof in absent.map(|absent| proof(&holder, &absent)) {
        for present in ["", "notes", "sh010", "sh010/plate.0007.exr", "sh020/comp", "sh020/comp/a"]
        {
            assert!(verify(&holder, present, &proof).is_err(), "{present}");
        }
    }
}

#[test]
fn a_proof_fails_if_any_byte_is_changed_or_it_is_cut() {
    let (holder, absent) = (show(), "sh010/plate.0500.exr");
    let proof = proof(&holder, absent);
    for at in 0..proof.len() {
        assert!(verify(&holder, absent, &proof[..at]).is_err(), "cut at {at}");
        for flipped in [0x01, 0x80] {
            let mut changed = proof.clone();
            changed[at] ^= flipped;
            assert!(verify(&holder, absent, &changed).is_err(), "changed at {at}");
        }
    }
}

#[test]
fn a_proof_shows_no_name_and_comes_only_for_a_folder_that_is_wholly_in_scope() {
    let holder = show().within(&["sh010", "sh020/comp/b", "sh030"]);
    let shown = proof(&holder, "sh010/x");
    assert!(!shown.windows(5).any(|bytes| bytes == b"plate"));
    for absent in ["x", "notes", "sh020/comp/a", "sh020/comp/b", "sh030", "sh030/a"] {
        assert_eq!(proof(&holder, absent), [0u8; 0], "{absent}");
    }
}

proptest! {
    #[test]
    fn every_name_is_served_or_proven_absent(rows in 0..300usize, sought in 0..400usize) {
        let (holder, name) = (Holder::of_names((0..rows).map(|it| it.to_string())), sought.to_string());
        if sought < rows {
            prop_assert!(holder.ask(&read(&name, 0, 1)).is_ok());
            prop_assert!(verify(&holder, &name, &proof(&holder, "other")).is_err());
        } else {
            prop_assert_eq!(verify(&holder, &name, &proof(&holder, &name)), Ok(Absence::Proven));
        }
    }
}
