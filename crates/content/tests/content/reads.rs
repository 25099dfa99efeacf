use std::sync::Arc;

use bytes::Bytes;
use countdown_content::*;
use countdown_model::Refusal;
use countdown_model::read::Operation;
use proptest::prelude::*;

use crate::support::*;

#[test]
fn files_of_awkward_sizes_are_read_across_every_edge() {
    for size in awkward_sizes() {
        let bytes = noise(size, size);
        Holder::of_memory([("a/file", bytes.clone())]).check_edges("a/file", &bytes);
    }
}

#[test]
fn every_run_of_blocks_is_proven_in_every_small_file() {
    let block = BLOCK_BYTES as usize;
    for blocks in 1..=37 {
        let bytes = noise(blocks, blocks * block - blocks % 3);
        let holder = Holder::of_memory([("f", bytes.clone())]);
        for (first, end) in (1..=blocks).flat_map(|end| (0..end).map(move |first| (first, end))) {
            let got = holder.read("f", first * block, (end - first) * block).unwrap();
            assert!(got.bytes == bytes[first * block..bytes.len().min(end * block)]);
            assert_eq!(got.entry.hash.0, *blake3::hash(&bytes).as_bytes());
        }
    }
}

#[test]
fn reads_that_make_no_sense_are_bad_input() {
    let holder = Holder::of_names(["a/b"]);
    let far = Operation::Read { path: path("a/b"), offset: u64::MAX, length: 9, known_entry: true };
    for operation in [
        read("a/b", 4, 1),
        read("a/b", 4, 0),
        read("a/b", 0, MIB + 1),
        read("a", 0, 1),
        read("", 0, 0),
        far,
    ] {
        assert_eq!(
            holder.ask(&operation).unwrap_err().outcome(),
            countdown_model::Outcome::BadInput,
            "{operation:?}"
        );
    }
}

#[test]
fn what_is_out_of_scope_is_refused_exactly_as_what_is_absent() {
    let holder = Holder::of_names(["in/a", "out/b", "top", "s/f.0001.exr", "s/f.0002.exr"]);
    let holder = holder.within(&["in", "top/below", "s/f.%04d.exr@2-9"]);
    for name in
        ["out", "out/b", "out/none", "in/none", "in/a/b", "top", "s/f.0001.exr", "s/f.0003.exr"]
    {
        for operation in [read(name, 0, 1), read(name, 999, 0), list(name, 0), list(name, 9)] {
            assert_eq!(holder.ask(&operation), Err(Refusal::NoSuchPath(path(name))));
        }
    }
    assert_eq!(holder.cat("s/f.0002.exr").unwrap(), "s/f.0002.exr");
}

#[test]
fn a_known_entry_leaves_only_blocks_and_siblings() {
    let bytes = noise(1, 16 * BLOCK_BYTES as usize);
    let holder = Holder::of_memory([("a/b", bytes.clone())]);
    let entry = holder.read("a/b", 0, 0).unwrap().entry;
    let operation =
        Operation::Read { path: path("a/b"), offset: 10, length: 20, known_entry: true };
    let body = holder.ask(&operation).unwrap();
    assert_eq!(body.len() as u64, BLOCK_BYTES + 4 * 32);
    let verified = verify_read(holder.terms.root, &path("a/b"), 10, 20, Some(&entry), body);
    assert_eq!(verified.unwrap().bytes, bytes[10..30]);
}

#[test]
fn an_honest_reply_to_another_question_is_rejected() {
    let holder = Holder::of_memory([("a", noise(1, 50_000)), ("b", noise(2, 50_000))]);
    let other_version = Holder::of_memory([("a", noise(3, 50_000)), ("b", noise(2, 50_000))]);
    let verify = |body| verify_read(holder.terms.root, &path("a"), 8192, 9000, None, body);
    assert!(verify(holder.ask(&read("a", 8192, 9000)).unwrap()).is_ok());
    assert!(verify(other_version.ask(&read("a", 8192, 9000)).unwrap()).is_err());
    for other in
        [read("b", 8192, 9000), read("a", 4096, 9000), read("a", 8192, 4096), read("a", 8192, 0)]
    {
        assert!(verify(holder.ask(&other).unwrap()).is_err(), "{other:?}");
    }
}

#[test]
fn no_flipped_bit_or_cut_in_a_reply_gives_a_wrong_answer() {
    let holder =
        Holder::of_memory([("d/a", noise(1, 20_000)), ("d/b", noise(2, 0)), ("e", noise(3, 9))]);
    for (name, offset, length) in
        [("d/a", 4000, 200), ("d/a", 20_000, 5), ("d/b", 0, 5), ("e", 2, 99)]
    {
        let right = holder.read(name, offset, length).unwrap();
        for body in mutations(&holder.ask(&read(name, offset, length)).unwrap()) {
            let got = verify_read(
                holder.terms.root,
                &path(name),
                offset as u64,
                length as u32,
                None,
                body.into(),
            );
            assert!(got.is_err() || got.unwrap() == right);
        }
    }
}

#[test]
fn a_partial_device_lists_everything_and_reads_only_what_it_holds() {
    let whole = Holder::of_names(["a/1", "b/2"]);
    let holder = Holder::new(Arc::new(Partial::new(whole.source, scope(&["a"]))), whole.terms.root);
    assert_eq!(holder.cat("a/1").unwrap(), "a/1");
    assert_eq!(holder.cat("b/2"), Err(Refusal::NotHere));
    assert_eq!(holder.within(&["a"]).cat("b/2"), Err(Refusal::NoSuchPath(path("b/2"))));
    assert_eq!(holder.names("b"), ["2"]);
}

proptest! {
    #[test]
    fn any_range_is_exact_and_no_change_to_its_reply_passes_for_other_bytes(
        size in 0..1_200_000usize,
        offset: prop::sample::Index,
        length in 0..100_000usize,
        spot: prop::sample::Index,
        bit in 0..8u8,
    ) {
        let (bytes, offset) = (noise(size, size), offset.index(size + 1));
        let holder = Holder::of_memory([("f", bytes.clone())]);
        let body = holder.ask(&read("f", offset, length)).unwrap();
        let verify = |body| verify_read(holder.terms.root, &path("f"), offset as u64, length as u32, None, body);
        let right = verify(body.clone()).unwrap();
        prop_assert_eq!(right.entry.hash.0, *blake3::hash(&bytes).as_bytes());
        prop_assert!(right.bytes == bytes[offset..size.min(offset + length)]);

        let (spot, mut flipped) = (spot.index(body.len()), body.to_vec());
        flipped[spot] ^= 1 << bit;
        prop_assert!(verify(flipped.into()).ok().is_none_or(|got| got == right));
        prop_assert!(verify(body.slice(..spot)).is_err());
    }

    #[test]
    fn arbitrary_bytes_prove_nothing(body in prop::collection::vec(0..5u8, 0..400), offset: u64, length: u32) {
        let holder = Holder::of_names(["a/b"]);
        let known = FileEntry { size: i64::MAX as u64, ..FileEntry::of(b"") };
        for known in [None, Some(&known)] {
            let body = Bytes::from(body.clone());
            prop_assert!(verify_read(holder.terms.root, &path("a/b"), offset, length | 1, known, body).is_err());
        }
        prop_assert!(holder.verify_page("a", offset, &body).is_err());
        prop_assert!(holder.within(&["a/b"]).verify_page("a", offset, &body).is_err());
    }
}
