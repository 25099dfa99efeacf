//! Divides a mirror's disk among the owners that it copies for.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use countdown_client::Client;
use countdown_content::{Files, Library, Manifest, object_path};
use countdown_model::consent::Sponsor;
use countdown_model::mirror::Appointment;
use countdown_model::{DeviceId, Hash, Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::own_names::OwnNames;
use crate::store::Store;
use crate::withdrawn::{Room, WithdrawnList};
use crate::{blocking, local};

/// A file takes whole blocks, so many tiny ones are not free.
const BLOCK_BYTES: u64 = 4 << 10;
/// The library keeps a tree of hashes for each file.
const BYTES_PER_HASH_BYTE: u64 = 256;
/// What a folder stores with each name.
const NAME_OVERHEAD: u64 = 16;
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
pub(crate) struct Allowance {
    pub home: Home,
    pub share: Name,
    pub peer: Name,
    pub sponsor: Sponsor,
}

impl Allowance {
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

    /// Refuses unless `files` fit among the `objects`, where a download that was cut off has taken
    /// room for some. It waits for the disk.
    pub fn require_to_fetch(&self, objects: &Path, files: &Files) -> Result<(), Refusal> {
        let bytes = |(hash, size): (Hash, u64)| {
            let partial = objects.join(object_path(hash).as_str()).with_extension("part");
            let there = partial.metadata().map_or(0, |it| it.blocks() * 512);
            on_disk(size).saturating_sub(there).saturating_add(size / BYTES_PER_HASH_BYTE)
        };
        self.require(|| {
            let sizes = BTreeMap::from_iter(files.iter().map(|(_, it)| (it.hash, it.size)));
            let folders =
                HashSet::<_>::from_iter(sizes.keys().filter_map(|it| object_path(*it).parent()));
            let new =
                folders.iter().filter(|it| !objects.join(it.as_str()).exists()).count() as u64;
            sizes.into_iter().map(bytes).fold(new * BLOCK_BYTES, u64::saturating_add)
        })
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
        let Self { home, share, peer, sponsor: Sponsor { name, key, bytes } } = self;
        let Some(limit) = *bytes else { return Ok(()) };
        let wanted @ 1.. = wanted() else { return Ok(()) };
        let mut sponsors = load(home).map_err(local)?.unwrap_or_default().sponsors;
        sponsors.insert(share.clone(), *key);
        let (library, mut seen, mut used) = (Library::open(home.library_dir())?, HashSet::new(), 0);
        for (share, _) in sponsors.iter().filter(|(_, sponsor)| *sponsor == key) {
            used += bytes_in(&Store(home).own_names(share), &mut seen).map_err(local)?;
            used += library.record_bytes(share);
            used += WithdrawnList::bytes_of(home, share);
        }
        if used.saturating_add(wanted) <= limit {
            return Ok(());
        }
        Err(Refusal::LocalFault(format!(
            "`{peer}` allows `{name}` {limit} bytes, {used} are used and this needs {wanted} more; \
             prune, or ask for a higher `countdown mirror allow {name} --bytes`"
        )))
    }
}

/// What a file of `size` takes.
pub(crate) fn on_disk(size: u64) -> u64 {
    size.div_ceil(BLOCK_BYTES).max(1).saturating_mul(BLOCK_BYTES)
}

/// About what a new name takes. A folder or a link has a block of its own.
pub(crate) fn name_bytes(name: &str, is_file: bool) -> u64 {
    name.len() as u64 + NAME_OVERHEAD + if is_file { 0 } else { BLOCK_BYTES }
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
