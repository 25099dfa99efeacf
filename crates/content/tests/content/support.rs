//! A holder, made-up bytes, and a folder on disk.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use countdown_content::*;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{DeviceId, Hash, Name, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::{Shared, Sharing};

pub const SHARE: ShareId = 7;
pub const MIB: usize = 1 << 20;
const BLOCK: usize = BLOCK_BYTES as usize;
const SECTOR: usize = 4 * BLOCK;

/// Nothing, and a byte either side of a block, a sector, a stored leaf, a hashing buffer, a tile (and
/// an operation), a hashing task and a tile of the second tier; also trees ragged at each tier.
pub fn awkward_sizes() -> Vec<usize> {
    let edges = [
        1,
        BLOCK,
        2 * BLOCK,
        3 * BLOCK,
        SECTOR,
        3 * SECTOR,
        4 * SECTOR,
        9 * SECTOR,
        128 << 10,
        MIB,
        MIB + 9 * SECTOR,
        4 * MIB,
        64 * MIB,
        65 * MIB + 9 * SECTOR,
    ];
    edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]).collect()
}

pub fn noise(seed: usize, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub fn path(text: &str) -> SharePath {
    text.parse().unwrap()
}

pub fn scope(items: &[&str]) -> Scope {
    Scope::parse(items).unwrap()
}

pub fn reel() -> Name {
    "reel".parse().unwrap()
}

pub fn read(text: &str, offset: usize, length: usize) -> Operation {
    Operation::Read {
        path: path(text),
        offset: offset as u64,
        length: length as u32,
        known_entry: false,
    }
}

pub fn list(text: &str, cursor: u64) -> Operation {
    Operation::list(path(text), cursor)
}

/// Asks as a peer does, and verifies as a client does.
#[derive(Clone)]
pub struct Holder {
    pub source: Arc<dyn Source>,
    pub terms: Terms,
}

impl Holder {
    pub fn new(source: Arc<dyn Source>, root: Hash) -> Self {
        let (holder, scope) = (DeviceId::default(), Scope::everything());
        Self { source, terms: Terms { holder, share: SHARE, root, scope, for_mirror: false } }
    }

    pub fn of_memory<S: AsRef<str>>(files: impl IntoIterator<Item = (S, Bytes)>) -> Self {
        let source = MemorySource::new();
        let files = files.into_iter().map(|(name, bytes)| (path(name.as_ref()), bytes));
        let root = source.add(SHARE, files).unwrap().root;
        Self::new(Arc::new(source), root)
    }

    /// Files that each hold their own path.
    pub fn of_names<S: AsRef<str>>(names: impl IntoIterator<Item = S>) -> Self {
        Self::of_memory(
            names
                .into_iter()
                .map(|name| name.as_ref().to_owned())
                .map(|name| (name.clone(), name.into())),
        )
    }

    pub fn within(&self, items: &[&str]) -> Self {
        Self { terms: Terms { scope: scope(items), ..self.terms.clone() }, ..self.clone() }
    }

    pub fn ask(&self, operation: &Operation) -> Result<Bytes, Refusal> {
        const EARLIER: &[u8] = b"an earlier reply";
        for wait in [Wait::No, Wait::Yes] {
            let mut out = EARLIER.to_vec();
            let Err(unserved) = self.source.answer(&self.terms, operation, wait, &mut out) else {
                assert!(out.starts_with(EARLIER));
                return Ok(Bytes::from(out).slice(EARLIER.len()..));
            };
            assert_eq!(out, EARLIER);
            if matches!(unserved, Unserved::Refused(_) | Unserved::Absent(..)) {
                return Err(unserved.into_refusal().0);
            }
        }
        panic!("the source would not wait");
    }

    pub fn read(&self, text: &str, offset: usize, length: usize) -> Result<Verified, Refusal> {
        let body = self.ask(&read(text, offset, length))?;
        Ok(verify_read(self.terms.root, &path(text), offset as u64, length as u32, None, body)
            .unwrap())
    }

    /// Up to the first MiB.
    pub fn cat(&self, text: &str) -> Result<Bytes, Refusal> {
        self.read(text, 0, MIB).map(|verified| verified.bytes)
    }

    pub fn verify_page(&self, text: &str, cursor: u64, body: &[u8]) -> Result<Listing, BadProof> {
        verify_page(self.terms.root, &self.terms.scope, &path(text), cursor, body)
            .map(|it| it.listing)
    }

    pub fn pages(&self, text: &str) -> Result<Vec<Vec<Entry>>, Refusal> {
        let (mut pages, mut cursor) = (Vec::new(), Some(0));
        while let Some(at) = cursor {
            let body = self.ask(&list(text, at))?;
            assert!(body.len() <= MIB);
            let Listing::Page { entries, next, .. } = self.verify_page(text, at, &body).unwrap()
            else {
                panic!("{text} is a file");
            };
            pages.push(entries);
            cursor = next;
        }
        Ok(pages)
    }

    pub fn names(&self, text: &str) -> Vec<String> {
        self.pages(text).unwrap().into_iter().flatten().map(|entry| entry.name).collect()
    }

    /// Reads across every edge of the file at `text`, which must hold `bytes`.
    pub fn check_edges(&self, text: &str, bytes: &Bytes) {
        let size = bytes.len();
        let offsets = awkward_sizes().into_iter().chain([size / 2, size.saturating_sub(1), size]);
        for offset in offsets.filter(|offset| *offset <= size) {
            for length in [0, 1, BLOCK, SECTOR, 5 * SECTOR + 3, MIB] {
                let verified = self.read(text, offset, length).unwrap();
                assert!(
                    verified.bytes == bytes[offset..size.min(offset + length)],
                    "{size} {offset} {length}"
                );
            }
        }
        let hash = Hash(blake3::hash(bytes).into());
        assert_eq!(self.read(text, 0, 0).unwrap().entry.content(), (size as u64, hash));
    }
}

/// A folder and a library. It shares through one [`Library`] and serves through another, as the
/// `share` and `serve` processes do.
pub struct Device {
    pub dir: tempfile::TempDir,
    pub folder: PathBuf,
    pub library: Library,
    pub server: Arc<Library>,
}

impl Device {
    pub fn with(files: &[(&str, &[u8])]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let open = || Library::open(dir.path().join("library")).unwrap();
        let device = Self {
            folder: dir.path().join("folder"),
            library: open(),
            server: Arc::new(open()),
            dir,
        };
        fs::create_dir(&device.folder).unwrap();
        files.iter().for_each(|(name, bytes)| device.write(name, bytes));
        device
    }

    pub fn write(&self, name: &str, bytes: &[u8]) {
        let file = self.folder.join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, bytes).unwrap();
    }

    pub fn try_share(&self) -> Result<Shared, LibraryError> {
        Sharing::new(&self.library).share(&reel(), &self.folder, |_| {})
    }

    pub fn publish(&self) -> (Shared, Holder) {
        let shared = self.try_share().unwrap();
        let root = shared.version.root;
        self.library.bind(&reel(), root, SHARE).unwrap();
        (shared, Holder::new(self.server.clone(), root))
    }

    /// The holder of the same version after the serving process has restarted.
    pub fn restarted(&self, holder: &Holder) -> Holder {
        Holder {
            source: Arc::new(Library::open(self.dir.path().join("library")).unwrap()),
            ..holder.clone()
        }
    }

    pub fn withdrawn(&self) -> Vec<String> {
        self.library.problems().unwrap().iter().map(|problem| problem.path.to_string()).collect()
    }

    /// A file of the library's own.
    pub fn stored(&self, name: &str) -> PathBuf {
        self.dir.path().join("library/shares/reel").join(name)
    }
}

/// `bytes` cut short at each length, with a byte added, and with each bit flipped.
pub fn mutations(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flipped = (0..bytes.len() * 8).map(|bit| {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    (0..bytes.len())
        .map(|length| bytes[..length].to_vec())
        .chain([[bytes, &[0]].concat()])
        .chain(flipped)
}

pub fn contains(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}
