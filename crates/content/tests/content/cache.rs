//! The cache of fetched pieces answers exactly as the peer that it fetched from.

use std::fs;

use bytes::Bytes;
use countdown_content::{Arrived, MemorySource, PIECE_BYTES, PieceCache, Source, Unserved, Wait};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{DeviceId, Scope, SharePath};
use proptest::prelude::*;
use tempfile::TempDir;

const PIECE: usize = PIECE_BYTES as usize;

/// One version of a share with the one file `f`.
struct Origin {
    source: MemorySource,
    terms: Terms,
    size: usize,
}

fn path() -> SharePath {
    "f".parse().unwrap()
}

fn read(offset: usize, length: usize, known_entry: bool) -> Operation {
    Operation::Read { path: path(), offset: offset as u64, length: length as u32, known_entry }
}

impl Origin {
    fn new(seed: u8, size: usize) -> Self {
        let mut bytes = vec![0; size];
        blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
        let source = MemorySource::new();
        let root = source.add(1, [(path(), Bytes::from(bytes))]).unwrap().root;
        let (holder, scope) = (DeviceId::default(), Scope::everything());
        Self { source, terms: Terms { holder, share: 1, root, scope, for_mirror: false }, size }
    }

    fn reply(&self, operation: &Operation) -> Vec<u8> {
        let mut reply = Vec::new();
        self.source.answer(&self.terms, operation, Wait::Yes, &mut reply).unwrap();
        reply
    }

    /// Fetches the whole file, `at_once` pieces at a time.
    fn fill(&self, cache: &PieceCache, at_once: usize) {
        for offset in (0..self.size.max(1)).step_by(at_once * PIECE) {
            let operation = read(offset, at_once * PIECE, false);
            let body = self.reply(&operation).into();
            cache.keep(Arrived::verify((1, self.terms.root), &operation, None, body).unwrap());
        }
    }

    fn is_in(&self, cache: &PieceCache, operation: &Operation) -> bool {
        let mut reply = Vec::new();
        match cache.answer((1, self.terms.root), operation, Wait::Yes, &mut reply) {
            Ok(()) => assert!(reply == self.reply(operation), "{operation:?}"),
            Err(unserved) => assert_eq!((unserved, reply.len()), (Unserved::Missing, 0)),
        }
        !reply.is_empty() || self.reply(operation).is_empty()
    }
}

/// Once it has found its files.
fn open(folder: &TempDir, max_bytes: usize) -> PieceCache {
    let cache = PieceCache::open(folder.path().into(), Some(max_bytes as u64)).unwrap();
    cache.retain(|_, _, _| true).unwrap();
    cache
}

fn stored(folder: &TempDir) -> Vec<u8> {
    let files = fs::read_dir(folder.path()).unwrap();
    files.flat_map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}

proptest! {
    #[test]
    fn any_range_is_answered_as_its_source_would(
        size in prop_oneof![0..9_000usize, PIECE - 2..PIECE + 2, 0..20 * PIECE],
        at_once in 1..=16usize,
        reads in prop::collection::vec((0.0..=1.0, 0..5 * PIECE, any::<bool>()), 8),
    ) {
        let (origin, cache) = (Origin::new(0, size), PieceCache::in_memory(u64::MAX));
        origin.fill(&cache, at_once);
        for (place, length, known_entry) in reads {
            let offset = (size as f64 * place) as usize;
            prop_assert!(origin.is_in(&cache, &read(offset, length, known_entry)));
        }
    }

    #[test]
    fn a_reply_with_any_byte_changed_is_not_kept(place in 0.0..1.0, size in 1..5 * PIECE) {
        let (origin, operation) = (Origin::new(0, size), read(0, 2 * PIECE, false));
        let mut body = origin.reply(&operation);
        let at = (body.len() as f64 * place) as usize;
        body[at] ^= 1;
        prop_assert!(Arrived::verify((1, origin.terms.root), &operation, None, body.into()).is_err());
    }
}

#[test]
fn no_bit_of_a_proof_can_be_changed() {
    let (origin, operation) = (Origin::new(0, 9), read(0, PIECE, false));
    let reply = origin.reply(&operation);
    for bit in 0..8 * reply.len() {
        let mut body = reply.clone();
        body[bit / 8] ^= 1 << (bit % 8);
        let arrived = Arrived::verify((1, origin.terms.root), &operation, None, body.into());
        assert!(arrived.is_err(), "bit {} of byte {}", bit % 8, bit / 8);
    }
}

#[test]
fn damage_and_torn_files_cost_only_the_pieces_that_they_touch() {
    let (folder, origin) = (TempDir::new().unwrap(), Origin::new(0, 8 * PIECE));
    origin.fill(&open(&folder, 1 << 30), 1);
    let file = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    bytes[2 * PIECE + PIECE / 2] ^= 1;
    bytes.truncate(bytes.len() - 1);
    fs::write(file, bytes).unwrap();
    let cache = open(&folder, 1 << 30);
    let lost = (0..8).filter(|piece| !origin.is_in(&cache, &read(piece * PIECE, 9, false)));
    assert_eq!(Vec::from_iter(lost), [2, 7]);
}

#[test]
fn a_full_cache_keeps_to_its_size_and_keeps_what_is_read() {
    let (folder, max_bytes, used) = (TempDir::new().unwrap(), 512 * PIECE, Origin::new(0, PIECE));
    let unused = Origin::new(1, PIECE);
    [&used, &unused].iter().for_each(|origin| origin.fill(&open(&folder, max_bytes), 1));
    for seed in 2..12 {
        let cache = open(&folder, max_bytes);
        assert!(used.is_in(&cache, &read(0, 9, false)));
        Origin::new(seed, 128 * PIECE).fill(&cache, 16);
        drop(cache);
        assert!(stored(&folder).len() <= max_bytes);
    }
    assert!(!unused.is_in(&open(&folder, max_bytes), &read(0, 9, false)));
}

#[test]
fn a_version_that_is_not_retained_leaves_the_disk() {
    let folder = TempDir::new().unwrap();
    let [kept, ended] = [0, 1].map(|seed| Origin::new(seed, 2 * PIECE));
    let is_stored = |origin: &Origin| {
        let start = &origin.reply(&read(0, 32, true))[..32];
        stored(&folder).windows(32).any(|window| window == start)
    };
    [&kept, &ended].iter().for_each(|origin| origin.fill(&open(&folder, 1 << 30), 2));
    assert!(is_stored(&ended));
    let cache = open(&folder, 1 << 30);
    cache.retain(|_, root, _| root == kept.terms.root).unwrap();
    assert!(kept.is_in(&cache, &read(0, 2 * PIECE, false)) && is_stored(&kept));
    assert!(!ended.is_in(&cache, &read(0, 9, false)) && !is_stored(&ended));
}

#[test]
fn what_lies_behind_damage_leaves_the_disk() {
    let folder = TempDir::new().unwrap();
    let [kept, ended] = [0, 1].map(|seed| Origin::new(seed, 4 * PIECE));
    let cache = open(&folder, 1 << 30);
    [&kept, &ended].iter().for_each(|origin| origin.fill(&cache, 1));
    drop(cache);
    let file = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    bytes[3 * PIECE / 2..3 * PIECE].fill(0);
    fs::write(file, bytes).unwrap();

    let cache = open(&folder, 1 << 30);
    cache.retain(|_, root, _| root == kept.terms.root).unwrap();
    let start = &ended.reply(&read(0, 32, true))[..32];
    assert!(!stored(&folder).windows(32).any(|window| window == start));
    assert!(kept.is_in(&cache, &read(0, 9, false)));
}
