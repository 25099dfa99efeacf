//! The folder that makes a device what it is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_host::errands::{Errands, LAST_WAIT};
use countdown_host::files;
use countdown_link::Distances;
use countdown_model::distance::Millis;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::{DeviceId, GroupId, Position, Refusal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::tls::{KnownNames, NameStore, Tls};
use crate::{Group, GroupStore, Identity, Network};

const FORMAT: u32 = 1;
const KEY_FILE: &str = "device.key";
const ROSTER_FILE: &str = "group.json";
const SEEN_FILE: &str = "seen.json";
const LEADER_FILE: &str = "leader.json";
const NEIGHBOUR_FILE: &str = "neighbour.json";
const DISTANCES_FILE: &str = "distances.json";
/// A grantor that was far, or only down, is tried again after this long.
const DISTANCES_LAST: Duration = Duration::from_secs(3_600);
const NAMES_FILE: &str = "names.json";

/// What links keep in a home. They carry refills and revocations, which must not stop with its disk.
static ERRANDS: Errands = Errands::new();

/// A device's key, its group, and the folders of its roles.
#[derive(Clone, Debug)]
pub struct Home(PathBuf);

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: u32,
    #[serde(flatten)]
    contents: T,
}

#[derive(Serialize, Deserialize)]
struct Key {
    #[serde(with = "hex")]
    ed25519_seed: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct Seen {
    group: GroupId,
    position: Position,
}

#[derive(Serialize, Deserialize)]
struct Led {
    leader: DeviceId,
}

#[derive(Serialize, Deserialize)]
struct Surveyed {
    at: SystemTime,
    measured: BTreeMap<DeviceId, Millis>,
    outrun: BTreeSet<DeviceId>,
}

#[derive(Serialize, Deserialize)]
struct Names {
    names: KnownNames,
}

impl Home {
    /// The home at `folder`, which is created when something is first stored.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The user whose home this is: who owns the key, or else the folder.
    pub fn owner(&self) -> Option<u32> {
        self.key_file().metadata().or_else(|_| self.0.metadata()).ok().map(|it| it.uid())
    }

    /// The file that holds the device's private key.
    pub fn key_file(&self) -> PathBuf {
        self.0.join(KEY_FILE)
    }

    /// Where a serving peer keeps manifests and hash trees.
    pub fn library_dir(&self) -> PathBuf {
        self.0.join("library")
    }

    /// Where a grantor keeps its log and snapshots.
    pub fn grantor_dir(&self) -> PathBuf {
        self.0.join("grantor")
    }

    /// Where a holder keeps what it could fetch again.
    pub fn cache_dir(&self) -> PathBuf {
        self.0.join("cache")
    }

    /// Where the grants and delegations that have no answer yet are named.
    pub fn requests_dir(&self) -> PathBuf {
        self.0.join("requests")
    }

    /// The device's key, which is made on first use.
    pub fn identity(&self) -> io::Result<Identity> {
        if let Some(Key { ed25519_seed }) = self.load(KEY_FILE)? {
            return Ok(Identity::from_seed(ed25519_seed));
        }
        let identity = Identity::generate();
        match self.save_identity(&identity) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => self.identity(),
            saved => saved.map(|()| identity),
        }
    }

    /// The device's transport, which remembers here what host names stand for.
    pub fn tls(&self) -> io::Result<Tls> {
        Ok(Tls::new(&self.identity()?).keeping_names_in(Box::new(self.clone())))
    }

    /// Gives a home that has no key this one.
    pub fn save_identity(&self, identity: &Identity) -> io::Result<()> {
        files::create(&self.key_file(), &encode(&Key { ed25519_seed: *identity.seed() })?)
    }

    /// The group that the device belongs to, if any.
    pub fn roster(&self) -> io::Result<Option<Roster>> {
        self.load(ROSTER_FILE)
    }

    /// Durably records the device's group.
    pub fn save_roster(&self, roster: &Roster) -> io::Result<()> {
        self.save(ROSTER_FILE, roster)
    }

    /// The group that the device belongs to, or a refusal. It makes nothing in the folder.
    pub fn joined(&self) -> Result<Roster, Refusal> {
        let roster = self.roster().map_err(|error| Refusal::BadInput(error.to_string()))?;
        roster.ok_or_else(|| {
            let home = self.0.display();
            Refusal::BadInput(format!("{home} has joined no group; run `countdown join` first"))
        })
    }

    /// A link to the device's group that keeps what it learns here.
    pub fn group(&self, network: Arc<dyn Network>) -> Result<Group, Refusal> {
        let roster = self.joined()?;
        // Written without fsync, so a crash may leave it empty. That only weakens a second defence.
        let seen = self.load::<Seen>(SEEN_FILE).ok().flatten().filter(|s| s.group == roster.group);
        let seen = seen.map_or(0, |seen| seen.position);
        let leader = self.load::<Led>(LEADER_FILE).ok().flatten().map(|it| it.leader);
        let group =
            Group::remembering(self.with_hints(network), roster, seen, Box::new(self.clone()));
        Ok(group.led_by(leader))
    }

    /// Reads the versioned JSON object in the file `name`, if there is one.
    pub fn load<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let path = self.0.join(name);
        let failed = |kind, why| io::Error::new(kind, format!("{}: {why}", path.display()));
        let unreadable =
            |error: serde_json::Error| failed(ErrorKind::InvalidData, error.to_string());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.map_err(|error| failed(error.kind(), error.to_string()))?,
        };
        let Versioned::<()> { format, .. } = serde_json::from_slice(&bytes).map_err(unreadable)?;
        if format != FORMAT {
            let why = format!("format {format} is not known to this release; upgrade Countdown");
            return Err(failed(ErrorKind::InvalidData, why));
        }
        serde_json::from_slice(&bytes).map_err(unreadable)
    }

    /// Durably stores a struct as a versioned JSON object in the file `name`.
    pub fn save<T: Serialize>(&self, name: &str, contents: &T) -> io::Result<()> {
        files::replace(&self.0.join(name), &encode(contents)?)
    }

    /// To be called before the process ends.
    pub fn finish_writes() {
        ERRANDS.finish(LAST_WAIT);
    }

    /// Like [`Self::load`], but `None` for any failure, and if the disk hangs.
    pub(crate) fn load_if_quick<T>(&self, name: &'static str) -> Option<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let home = self.clone();
        ERRANDS.ask(move || home.load(name)).ok().flatten()
    }

    /// Has `store` replace the file `name`. If the disk hangs, that fails for now and is done later.
    fn keep(
        &self,
        name: &'static str,
        store: impl FnOnce(&Self, &str) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let home = self.clone();
        ERRANDS.replace(self.0.join(name), move || store(&home, name))
    }

    /// Like [`Self::save`] with no fsync, so a power cut may leave the file older or damaged. `contents`
    /// gets the new file.
    pub fn save_unsynced<T: Serialize>(
        &self,
        name: &str,
        contents: impl FnOnce(&fs::File) -> io::Result<T>,
    ) -> io::Result<()> {
        files::replace_unsynced(&self.0.join(name), |file| encode(&contents(file)?))
    }

    /// Stores a short record without fsync. It is one write of a fixed length, so that processes
    /// that share a home never mix theirs.
    fn jot<T: Serialize>(&self, name: &str, contents: &T) -> io::Result<()> {
        let mut record = encode(contents)?;
        record.resize(128, b' ');
        let mut options = OpenOptions::new();
        options.write(true).create(true).open(self.0.join(name))?.write_all_at(&record, 0)
    }
}

impl GroupStore for Home {
    fn kept_roster(&self) -> Option<Roster> {
        self.load_if_quick(ROSTER_FILE)
    }

    fn keep_roster(&self, roster: &Roster) -> io::Result<()> {
        let roster = roster.clone();
        self.keep(ROSTER_FILE, move |home, name| match home.roster() {
            // A restore has moved the home, and this link is from before.
            Ok(Some(kept)) if kept.group != roster.group => Ok(()),
            _ => home.save(name, &roster),
        })
    }

    fn keep_seen(&self, group: GroupId, position: Position) -> io::Result<()> {
        self.keep(SEEN_FILE, move |home, name| home.jot(name, &Seen { group, position }))
    }

    fn keep_leader(&self, leader: DeviceId) -> io::Result<()> {
        self.keep(LEADER_FILE, move |home, name| home.jot(name, &Led { leader }))
    }

    fn kept_neighbour(&self) -> Option<Endpoint> {
        self.load_if_quick(NEIGHBOUR_FILE)
    }

    fn keep_neighbour(&self, peer: &Endpoint) -> io::Result<()> {
        let peer = peer.clone();
        self.keep(NEIGHBOUR_FILE, move |home, name| home.save_unsynced(name, |_| Ok(peer)))
    }

    fn kept_distances(&self) -> Distances {
        let is_recent = |it: &Surveyed| it.at.elapsed().is_ok_and(|age| age < DISTANCES_LAST);
        let kept = self.load(DISTANCES_FILE).ok().flatten().filter(is_recent);
        kept.map(|it| Distances { measured: it.measured, outrun: it.outrun }).unwrap_or_default()
    }

    fn keep_distances(&self, distances: &Distances) -> io::Result<()> {
        let Distances { measured, outrun } = distances.clone();
        let surveyed = Surveyed { at: SystemTime::now(), measured, outrun };
        self.keep(DISTANCES_FILE, move |home, name| home.save_unsynced(name, |_| Ok(surveyed)))
    }
}

impl NameStore for Home {
    fn kept_names(&self) -> KnownNames {
        self.load_if_quick::<Names>(NAMES_FILE).map(|it| it.names).unwrap_or_default()
    }

    fn keep_names(&self, names: &KnownNames) -> io::Result<()> {
        let names = Names { names: names.clone() };
        self.keep(NAMES_FILE, move |home, name| home.save(name, &names))
    }
}

fn encode<T: Serialize>(contents: &T) -> io::Result<Vec<u8>> {
    Ok(serde_json::to_vec_pretty(&Versioned { format: FORMAT, contents })?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_process_has_the_distances_of_five_grantors() {
        let folder = tempfile::tempdir().unwrap();
        let measured = (0..4).map(|it| (DeviceId([it; 32]), Millis(150))).collect();
        let distances = Distances { measured, outrun: [DeviceId([4; 32])].into() };
        // A slow disk fails the call, and gets the file later.
        let _ = Home::new(folder.path()).keep_distances(&distances);
        while !folder.path().join(DISTANCES_FILE).exists() {
            std::thread::yield_now();
        }
        assert_eq!(Home::new(folder.path()).kept_distances(), distances);
    }
}
