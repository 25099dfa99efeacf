//! Tells whether all that a mount has delivered belongs to one version of its share.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use countdown_client::{Capability, Entry, Kind, Listed};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::dates::content;

/// The extended attribute of a mount's top folder that holds [`Delivered::check`]'s result, as JSON.
pub const ATTRIBUTE: &str = "user.countdown.mixed";
/// Past this many, the check tries the first version that was read and the latest.
const MAX_VERSIONS: usize = 64;

/// The files that were opened and the links that were followed, in a mount that follows.
///
/// A job also learns how long a sequence is, from a listing or from a missing frame. That counts for
/// the sequences of which it opened a file. Tools list and seek much else that they never use.
#[derive(Default)]
pub struct Delivered(Mutex<Record>);

/// A digest of the names in each of a folder's sequences.
type Frames = HashMap<u64, u64>;

#[derive(Clone, Default)]
struct Record {
    /// Each one's content, and a version that has it.
    names: HashMap<SharePath, (u64, Option<u64>)>,
    /// Each numbered name that was missing when it was last sought, and in which version.
    absent: HashMap<SharePath, Option<u64>>,
    /// The latest listing of each folder that has shown a sequence, and its version.
    listed: HashMap<SharePath, (Frames, Option<u64>)>,
    /// Those in which anything was delivered. Only the first and the last keep their caches.
    versions: BTreeMap<Option<u64>, Capability>,
    /// A name that was delivered with two contents. Nothing more needs recording then.
    mixed: Option<SharePath>,
}

impl Delivered {
    pub fn note(&self, version: &Capability, path: &SharePath, kind: &Kind) {
        let (record, content) = (&mut *self.0.lock(), content(kind));
        if record.mixed.is_some() {
            return;
        }
        record.add(version);
        record.absent.remove(path);
        let before = record.names.insert(path.clone(), (content, version.version()));
        if before.is_some_and(|(before, _)| before != content) {
            *record = Record { mixed: Some(path.clone()), ..Record::default() };
        }
    }

    pub fn note_sought(&self, version: &Capability, path: &SharePath, is_there: bool) {
        let record = &mut *self.0.lock();
        if is_there {
            record.absent.remove(path);
        } else if record.mixed.is_none() && sequence_of(path).is_some() {
            record.add(version);
            record.absent.insert(path.clone(), version.version());
        }
    }

    pub fn note_listed(&self, version: &Capability, folder: &SharePath, entries: &[Entry]) {
        let frames = frames(folder, entries);
        let record = &mut *self.0.lock();
        if frames.is_empty() {
            record.listed.remove(folder);
        } else if record.mixed.is_none() {
            record.add(version);
            record.listed.insert(folder.clone(), (frames, version.version()));
        }
    }

    /// Succeeds if one of those versions has it all. This lists the folders that were read in
    /// another, so a change to a file that nobody read does no harm.
    pub async fn check(&self) -> Result<(), Refusal> {
        let record = self.0.lock().clone().without_unused_sequences();
        let mut changed = record.mixed.clone();
        let mut versions = record.versions.values();
        if let Some(last) = versions.next_back() {
            changed = record.differs_from(last, None).await?;
        }
        // What one version lacks, its neighbour mostly lacks too, and then one listing rules it out.
        let mut suspect = changed.clone();
        for version in versions.rev() {
            if changed.is_none() {
                break;
            }
            match record.differs_from(version, suspect.as_ref()).await {
                Ok(None) => changed = None,
                Ok(missing) => suspect = missing,
                Err(_) => {}
            }
        }
        changed.map_or(Ok(()), |path| {
            Err(Refusal::Mixed(format!(
                "`{path}` changed after it was read, and no one version that the mount read in \
                 has all that it delivered; run the job again on `mount --pin`"
            )))
        })
    }
}

impl Record {
    fn add(&mut self, version: &Capability) {
        if self.versions.contains_key(&version.version()) {
            return;
        }
        if let Some(last) = self.versions.values_mut().skip(1).next_back() {
            *last = last.with_empty_caches();
        }
        if self.versions.len() >= MAX_VERSIONS {
            let second = self.versions.keys().nth(1).copied();
            second.map(|number| self.versions.remove(&number));
        }
        self.versions.insert(version.version(), version.clone());
    }

    fn without_unused_sequences(mut self) -> Self {
        let mut used: HashSet<u64> = self.names.keys().filter_map(sequence_of).collect();
        self.listed.retain(|_, (frames, _)| {
            frames.retain(|sequence, _| used.contains(sequence));
            !frames.is_empty()
        });
        // Each frame may have a folder of its own.
        let above = |path: &SharePath| std::iter::successors(path.parent(), SharePath::parent);
        used.extend(self.names.keys().flat_map(above).filter_map(|it| sequence_of(&it)));
        self.absent.retain(|path, _| sequence_of(path).is_some_and(|it| used.contains(&it)));
        // To check any other version would cost units, and may need a peer that is off.
        let opened = self.names.values().map(|it| it.1);
        let seen = self.listed.values().map(|it| it.1).chain(self.absent.values().copied());
        let last = opened.chain(seen).max();
        self.versions.retain(|number, _| Some(*number) <= last);
        self
    }

    /// A path that `version` does not have as it was delivered. `suspect` is tried first.
    async fn differs_from(
        &self,
        version: &Capability,
        suspect: Option<&SharePath>,
    ) -> Result<Option<SharePath>, Refusal> {
        let suspect = suspect.and_then(|path| self.names.get_key_value(path));
        let opened = suspect.into_iter().chain(&self.names);
        let opened = opened.map(|(path, (content, of))| (path, Some(*content), *of));
        let absent = self.absent.iter().map(|(path, of)| (path, None, *of));
        for (path, delivered, of) in Vec::from_iter(opened.chain(absent)) {
            if of != version.version() && content_in(version, path).await? != delivered {
                return Ok(Some(path.clone()));
            }
        }
        for (folder, (shown, of)) in &self.listed {
            if *of == version.version() {
                continue;
            }
            let there = match list(version, folder).await? {
                Some(Listed::Folder { entries, .. }) => {
                    self.frames_before_growth(folder, &entries, shown)
                }
                _ => Frames::new(),
            };
            if shown.iter().any(|(sequence, names)| there.get(sequence) != Some(names)) {
                return Ok(Some(folder.clone()));
            }
        }
        Ok(None)
    }

    /// The sequences of `entries`, without the last frames that were opened though not `shown`.
    /// A job that has read those knows that the sequence grew.
    fn frames_before_growth(
        &self,
        folder: &SharePath,
        entries: &[Entry],
        shown: &Frames,
    ) -> Frames {
        let mut frames = frames(folder, entries);
        for Entry { name, .. } in entries.iter().rev() {
            if let Some(sequence) = sequence(folder, name)
                && frames.get(&sequence) != shown.get(&sequence)
                && folder.join(name).is_ok_and(|path| self.names.contains_key(&path))
            {
                *frames.entry(sequence).or_default() ^= digest(name);
            }
        }
        frames
    }
}

async fn content_in(version: &Capability, path: &SharePath) -> Result<Option<u64>, Refusal> {
    let kind = match version.cached_kind(path) {
        Some(kind) => kind.ok(),
        None => list(version, &path.parent().unwrap_or_default())
            .await?
            .and_then(|it| it.find(path.name())),
    };
    Ok(kind.as_ref().map(content))
}

async fn list(version: &Capability, folder: &SharePath) -> Result<Option<Listed>, Refusal> {
    match version.list(folder).await {
        Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => Ok(None),
        listed => listed.map(Some),
    }
}

fn frames(folder: &SharePath, entries: &[Entry]) -> Frames {
    let mut frames = Frames::new();
    for Entry { name, .. } in entries {
        if let Some(sequence) = sequence(folder, name) {
            *frames.entry(sequence).or_default() ^= digest(name);
        }
    }
    frames
}

fn sequence_of(path: &SharePath) -> Option<u64> {
    sequence(&path.parent()?, path.name())
}

/// The same for all names in `folder` that differ only in their digits. `None` if `name` has none.
fn sequence(folder: &SharePath, name: &str) -> Option<u64> {
    let shape = name.replace(|it: char| it.is_ascii_digit(), "");
    (shape.len() < name.len()).then(|| digest((folder, shape)))
}

fn digest(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
