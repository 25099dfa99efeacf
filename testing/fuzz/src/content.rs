//! What holders send to a serving peer, and what they get back.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use countdown_content::{Listing, Manifest, MemorySource, Source, Wait, verify_page, verify_read};
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::refill::Terms;
use countdown_model::{CapId, DeviceId, Hash, Scope, SharePath};

use crate::input::{encode, take};

const FILES: [(&str, usize); 6] = [
    ("empty", 0),
    ("a/one", 1),
    ("a/b/block", 16_384),
    ("a/b/long", 70_001),
    ("sh/p.0001.exr", 9),
    ("sh/p.0002.exr", 9),
];

struct Share {
    source: MemorySource,
    root: Hash,
    files: BTreeMap<SharePath, Bytes>,
}

static SHARE: LazyLock<Share> = LazyLock::new(|| {
    let file = |(name, size)| (path(name), (0..size).map(|at| (at % 251) as u8).collect());
    let (files, source) = (BTreeMap::from(FILES.map(file)), MemorySource::new());
    let root = source.add(0, files.clone()).expect("the files make a share").root;
    Share { source, root, files }
});

/// A scope and a request. What is served is in scope, and is accepted by the holder's verifier.
pub fn to_peer(mut input: &[u8]) -> bool {
    let Some((scope, message)) = take::<(Scope, ToPeer)>(&mut input) else { return false };
    let ToPeer::Request { operation, .. } = message else { return true };
    let Some(body) = answer(&scope, &operation) else { return true };
    match operation {
        Operation::Read { path, offset, length, known_entry } => {
            assert!(scope.covers(&path), "a file outside the scope is served");
            assert!(accepts_read(&path, offset, length, known_entry, &body));
        }
        Operation::List { path, cursor, .. } => assert!(accepts_page(&scope, &path, cursor, &body)),
        Operation::Missing { .. } => panic!("a proof for the grantors was served"),
        Operation::Manifest { .. } => assert!(true_manifest().encoded().ends_with(&body)),
    }
    true
}

pub fn to_peer_seeds() -> Vec<Vec<u8>> {
    let cap = CapId::default();
    let operations = reads().chain(lists()).chain([Operation::Manifest { offset: 0 }]);
    let requests = operations.map(|operation| ToPeer::Request { id: 1, cap, operation });
    let others = [ToPeer::Announce { cap, reads: 3 }, ToPeer::Cancel { id: 1 }, ToPeer::Ping];
    let messages = requests.chain(others).chain([ToPeer::Nudge]);
    messages.flat_map(|message| scopes().map(|scope| encode(&(scope, &message)))).collect()
}

/// A read and the frame that answers it. Accepted bytes are the file's own.
pub fn read_proof(mut input: &[u8]) -> bool {
    let Some((Operation::Read { path, offset, length, known_entry }, FromPeer::Served { .. })) =
        take(&mut input)
    else {
        return false;
    };
    accepts_read(&path, offset, length, known_entry, input)
}

pub fn read_proof_seeds() -> Vec<Vec<u8>> {
    reads().filter_map(|read| exchange(&Scope::everything(), &read)).collect()
}

/// A scope, a listing request and the frame that answers it. Accepted entries are the share's own.
pub fn page_proof(mut input: &[u8]) -> bool {
    let Some((scope, Operation::List { path, cursor, .. }, FromPeer::Served { .. })) =
        take(&mut input)
    else {
        return false;
    };
    accepts_page(&scope, &path, cursor, input)
}

pub fn page_proof_seeds() -> Vec<Vec<u8>> {
    let seed = |scope: Scope, list| Some([encode(&scope), exchange(&scope, &list)?].concat());
    lists().flat_map(|list| scopes().map(|scope| seed(scope, list.clone()))).flatten().collect()
}

/// Only the true manifest is accepted. Every input is parsed and hashed on the way.
pub fn manifest(input: &[u8]) -> bool {
    let Ok(manifest) = Manifest::decode(SHARE.root, input) else { return false };
    let everything = Scope::everything();
    assert!(manifest.entries(&everything).eq(true_manifest().entries(&everything)));
    true
}

pub fn manifest_seeds() -> Vec<Vec<u8>> {
    vec![true_manifest().encoded()]
}

fn accepts_read(path: &SharePath, offset: u64, length: u32, known: bool, body: &[u8]) -> bool {
    let entry = match true_manifest().get(path) {
        Some(countdown_content::Kind::File(entry)) if known => Some(entry),
        _ => None,
    };
    let body = Bytes::copy_from_slice(body);
    let Ok(verified) = verify_read(SHARE.root, path, offset, length, entry.as_ref(), body) else {
        return false;
    };
    let rest = &SHARE.files[path][offset as usize..];
    assert_eq!(verified.bytes, rest[..rest.len().min(length as usize)]);
    true
}

fn accepts_page(scope: &Scope, path: &SharePath, cursor: u64, body: &[u8]) -> bool {
    let manifest = true_manifest();
    match verify_page(SHARE.root, scope, path, cursor, body).map(|proven| proven.listing) {
        Err(_) => return false,
        Ok(Listing::File(entry)) => {
            assert_eq!(manifest.get(path), Some(countdown_content::Kind::File(entry)));
        }
        Ok(Listing::Link(_)) => panic!("the share has no link"),
        Ok(Listing::Page { entries, .. }) => {
            for entry in entries {
                let path = path.join(&entry.name).expect("a proven name is sound");
                assert_eq!(manifest.get(&path), Some(entry.kind));
                assert!(scope.reveals(&path), "a name outside the scope is shown");
            }
        }
    }
    true
}

fn answer(scope: &Scope, operation: &Operation) -> Option<Vec<u8>> {
    let (holder, scope, mut body) = (DeviceId::default(), scope.clone(), Vec::new());
    let terms = Terms { holder, share: 0, root: SHARE.root, scope, for_mirror: true };
    let served = SHARE.source.answer(&terms, operation, Wait::Yes, &mut body).is_ok();
    assert!(served || body.is_empty(), "a refusal leaves bytes behind");
    served.then_some(body)
}

fn exchange(scope: &Scope, operation: &Operation) -> Option<Vec<u8>> {
    Some(
        [
            encode(&(
                operation,
                FromPeer::Served { id: 1, units: Default::default(), waits: Default::default() },
            )),
            answer(scope, operation)?,
        ]
        .concat(),
    )
}

fn true_manifest() -> Manifest {
    SHARE.source.manifest(0, SHARE.root).expect("the share was added")
}

fn reads() -> impl Iterator<Item = Operation> {
    let read = |name, (offset, known_entry)| Operation::Read {
        path: path(name),
        offset,
        length: 100,
        known_entry,
    };
    FILES.into_iter().flat_map(move |(name, size)| {
        [(0, false), (size as u64 * 99 / 100, true)].map(|range| read(name, range))
    })
}

fn lists() -> impl Iterator<Item = Operation> {
    let folders = [SharePath::root(), path("a"), path("a/b"), path("sh"), path("a/one")];
    folders.into_iter().map(|path| Operation::list(path, 0))
}

fn scopes() -> [Scope; 2] {
    [Scope::everything(), Scope::parse(["a/b/long", "sh/p.%04d.exr@2-5"]).expect("a scope")]
}

fn path(text: &str) -> SharePath {
    text.parse().expect("a path")
}
