//! Divides a mirror's disk among the owners that it copies for.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_content::{FileEntry, Files, Library, Manifest, object_path};
use countdown_model::consent::Sponsor;
use countdown_model::mirror::Appointment;
use countdown_model::{DeviceId, Hash, Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::names::Names;
use crate::own_names::OwnNames;
use crate::store::Store;
use crate::withdrawn::{Room, WithdrawnList};
use crate::{blocking, local};

/// A file takes whole blocks, so many tiny ones are not free.
const BLOCK_BYTES: u64 = 4 << 10;
/// The library keeps a tree of hashes for each file.
const BYTES_PER_HASH_BYTE: u64 = 256;
/// Whom each share was last fetched for. It outlasts the appointment, as the copy does.
const SPONSORS_FILE: &str = "sponsors.json";

/// Held while that file is changed.
static RECORDING: Mutex<()> = Mutex::new(());

#[derive(Default, Serialize, Deserialize)]
struct Record {
    sponsors: BTreeMap<Name, DeviceId>,
}

/// The disk that an appointment's owner may take. All that adds to a store or to the library asks it first.
#[derive(Clone)]
pub(crate) struct DiskLimit {
    pub home: Home,
    pub share: Name,
    pub peer: Name,
    pub sponsor: Sponsor,
}

impl DiskLimit {
    pub fn new(home: &Home, appointment: &Appointment) -> Self {
        let Appointment { share, peer, sponsor, .. } = appointment;
        Self {
            home: home.clone(),
            share: share.clone(),
            peer: peer.clone(),
            sponsor: sponsor.clone(),
        }
    }

    /// Refuses unless the library's record of a version that it lacks would fit.
    pub async fn require_to_record(
        self,
        client: &Client,
        manifest: &Manifest,
    ) -> Result<(), Refusal> {
        self.charge(client).await?;
        let manifest = manifest.clone();
        blocking(move || self.require(|| manifest.record_bytes())).await
    }

    /// Refuses unless `files` fit among the `objects`. It waits for the disk.
    pub fn require_to_fetch(&self, objects: &Path, files: &Files) -> Result<(), Refusal> {
        self.require(|| bytes_to_fetch(objects, files))
    }

    /// A guard for the download of `files`, unless they would fit even with no holes. It waits for the disk.
    pub fn guard_holes(&self, objects: &Path, files: &Files) -> Result<Option<HoleGuard>, Refusal> {
        let sparse =
            Vec::from_iter(files.iter().map(|it| it.1).filter(|it| it.attributes.holes > 0));
        let Some(limit) = self.sponsor.bytes.filter(|_| !sparse.is_empty()) else {
            return Ok(None);
        };
        let planned = self.used()?.saturating_add(bytes_to_fetch(objects, files));
        let at_worst =
            sparse.iter().map(|it| it.attributes.holes).fold(planned, u64::saturating_add);
        Ok((at_worst > limit).then(|| HoleGuard {
            disk_limit: self.clone(),
            objects: objects.into(),
            sparse,
            planned,
        }))
    }

    /// [`Self::require`], for the list of withdrawn files.
    pub fn room(self) -> impl Room {
        move |bytes| self.require(|| bytes)
    }

    /// Charges the share to its owner.
    pub async fn charge(&self, client: &Client) -> Result<(), Refusal> {
        let (home, own) = (self.home.clone(), (self.share.clone(), self.sponsor.key));
        if !blocking(move || note(&home, own, None)).await.map_err(local)? {
            let all = client.appointments().await?.into_iter();
            let sponsors = all.map(|it| (it.share, it.sponsor.key)).collect();
            let (home, own) = (self.home.clone(), (self.share.clone(), self.sponsor.key));
            blocking(move || note(&home, own, Some(Record { sponsors }))).await.map_err(local)?;
        }
        Ok(())
    }

    /// Refuses if `wanted` more bytes would pass the limit. It waits for the disk.
    pub fn require(&self, wanted: impl FnOnce() -> u64) -> Result<(), Refusal> {
        let Some(wanted @ 1..) = self.sponsor.bytes.map(|_| wanted()) else { return Ok(()) };
        self.require_within_limit(self.used()?, wanted)
    }

    fn used(&self) -> Result<u64, Refusal> {
        let Self { home, share, sponsor: Sponsor { key, .. }, .. } = self;
        let mut sponsors = load(home).map_err(local)?.unwrap_or_default().sponsors;
        sponsors.insert(share.clone(), *key);
        let (library, mut seen, mut used) = (Library::open(home.library_dir())?, HashSet::new(), 0);
        for (share, _) in sponsors.iter().filter(|(_, sponsor)| *sponsor == key) {
            let store = Store(home).own_names(share);
            used += bytes_in(&store, &mut seen).map_err(local)?;
            used += library.record_bytes(share) + Names(&store).bytes(share);
            used += WithdrawnList::bytes_of(home, share);
        }
        Ok(used)
    }

    fn require_within_limit(&self, used: u64, wanted: u64) -> Result<(), Refusal> {
        let Self { peer, sponsor: Sponsor { name, bytes, .. }, .. } = self;
        let Some(limit) = bytes.filter(|it| used.saturating_add(wanted) > *it) else {
            return Ok(());
        };
        Err(Refusal::LocalFault(format!(
            "`{peer}` allows `{name}` {limit} bytes, {used} are used and this needs {wanted} more; \
             prune, or ask for a higher `countdown mirror allow {name} --bytes`"
        )))
    }
}

/// Only its owner says that a file has holes, and one on a disk that compresses may have none.
pub(crate) struct HoleGuard {
    disk_limit: DiskLimit,
    objects: PathBuf,
    sparse: Vec<FileEntry>,
    /// What the owner's copies will take if all the holes are real.
    planned: u64,
}

impl HoleGuard {
    /// Refuses once the files have taken so much more than they said that the limit cannot hold.
    pub fn check(&self) -> Result<(), Refusal> {
        let excess = |it: &FileEntry| {
            let object = self.objects.join(object_path(it.hash).as_str());
            taken_by(&object.with_extension("part"))
                .max(taken_by(&object))
                .saturating_sub(without_holes(it))
        };
        self.disk_limit.require_within_limit(self.planned, self.sparse.iter().map(excess).sum())
    }
}

/// The disk that `files` need among the `objects`, where a download that was cut off has taken some.
pub(crate) fn bytes_to_fetch(objects: &Path, files: &Files) -> u64 {
    let bytes = |it: &FileEntry| {
        let partial = objects.join(object_path(it.hash).as_str()).with_extension("part");
        without_holes(it)
            .saturating_sub(taken_by(&partial))
            .saturating_add(it.size / BYTES_PER_HASH_BYTE)
    };
    let entries = densest_by_hash(files.iter().map(|(_, it)| it));
    let folders =
        HashSet::<_>::from_iter(entries.keys().filter_map(|it| object_path(*it).parent()));
    let new = folders.iter().filter(|name| !objects.join(name.as_str()).exists()).count() as u64;
    entries.into_values().map(bytes).fold(new * BLOCK_BYTES, u64::saturating_add)
}

/// Equal bytes are stored once, and may be stored as whichever of their names has the fewest holes.
pub(crate) fn densest_by_hash<'a>(
    files: impl Iterator<Item = &'a FileEntry>,
) -> BTreeMap<Hash, &'a FileEntry> {
    let mut densest = BTreeMap::new();
    for file in files {
        let so_far = densest.entry(file.hash).or_insert(file);
        if file.attributes.holes < so_far.attributes.holes {
            *so_far = file;
        }
    }
    densest
}

fn taken_by(file: &Path) -> u64 {
    file.metadata().map_or(0, |it| it.blocks() * 512)
}

/// What a file takes if it has the holes that its owner says.
pub(crate) fn without_holes(entry: &FileEntry) -> u64 {
    on_disk(entry.size.saturating_sub(entry.attributes.holes))
}

/// What a file of `size` takes.
fn on_disk(size: u64) -> u64 {
    size.div_ceil(BLOCK_BYTES).max(1).saturating_mul(BLOCK_BYTES)
}

/// Notes whom a share is fetched for. If the record is damaged it starts from `anew`, or else is false.
fn note(home: &Home, (share, sponsor): (Name, DeviceId), anew: Option<Record>) -> io::Result<bool> {
    let _alone = RECORDING.lock();
    let is_anew = anew.is_some();
    let Some(mut record) = load(home)?.or(anew) else { return Ok(false) };
    if record.sponsors.insert(share, sponsor) != Some(sponsor) || is_anew {
        home.save(SPONSORS_FILE, &record)?;
    }
    Ok(true)
}

/// `None` if it is damaged.
fn load(home: &Home) -> io::Result<Option<Record>> {
    match home.load(SPONSORS_FILE) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
        record => Ok(Some(record?.unwrap_or_default())),
    }
}

/// The disk that a store takes. A file with several names counts unless it was `seen`.
fn bytes_in(store: &OwnNames, seen: &mut HashSet<u64>) -> io::Result<u64> {
    let mut bytes = 0;
    store.walk(|_, found| {
        if found.is_dir() || found.nlink() == 1 || seen.insert(found.ino()) {
            bytes += (found.blocks() * 512).max(if found.is_file() { 0 } else { BLOCK_BYTES });
        }
        Ok(true)
    })?;
    Ok(bytes)
}
