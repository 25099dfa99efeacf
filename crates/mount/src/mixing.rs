//! Tells whether all that a mount has delivered belongs to one version of its share.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use countdown_client::{Capability, Entry, Kind, Listed};
use countdown_host::room::within_memory;
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::dates::content;
use crate::sequences::{self, Counted, Listings, Sequence, Shown, digest, frame, frame_in};

/// The extended attribute of a mount's top folder that holds [`Delivered::check`]'s result, as JSON.
pub const ATTRIBUTE: &str = "user.countdown.mixed";
/// Past this many, the check tries the first version that was read and the latest.
const MAX_VERSIONS: usize = 64;
/// About 100 MiB. Past this many names, the check passes only if all came from one version.
const MAX_NAMES: u64 = 1 << 20;

/// The files that were opened and the links that were followed, in a mount that follows.
///
/// A job also learns how long a sequence is, from a listing or from a missing frame. That counts for
/// the sequences of which it opened a file. Tools list and seek much else that they never use.
#[derive(Default)]
pub struct Delivered(Mutex<Record>);

/// A name that was sought in vain.
#[derive(Clone, Copy)]
struct Absence {
    version: Option<u64>,
    /// Some program has seen it since, but none has opened it.
    is_over: bool,
}

/// A [`Record`] of just what the job went by, and those listings by their folder.
struct Used(Record, Vec<(SharePath, Vec<(Sequence, Shown)>)>);

#[derive(Clone, Default)]
struct Record {
    /// Each one's content, and a version that has it.
    names: HashMap<SharePath, (u64, Option<u64>)>,
    /// The folders above the numbered ones, and the links. Without one, all its frames are missing.
    ways: HashSet<SharePath>,
    /// Each numbered name or way that was missing.
    absent: HashMap<SharePath, Absence>,
    /// The sequences that each folder has shown.
    listed: HashMap<SharePath, HashMap<Sequence, Listings>>,
    /// Those in which anything was delivered. Only the first and the last keep their caches.
    versions: BTreeMap<Option<u64>, Capability>,
    /// A name that was delivered with two contents. Nothing more needs recording then.
    mixed: Option<SharePath>,
    /// The sum over `listed`.
    sequences: usize,
    /// Names were forgotten, so only `versions` is whole.
    has_overflowed: bool,
}

impl Delivered {
    pub fn note(&self, version: &Capability, path: &SharePath, kind: &Kind) {
        let (record, content) = (&mut *self.0.lock(), content(kind));
        if record.mixed.is_some() {
            return;
        }
        record.add(version);
        record.absent.remove(path);
        record.ways.extend(matches!(kind, Kind::Link(_)).then(|| path.clone()));
        record.ways.extend(upward(path).skip_while(|it| frame(it).is_none()).skip(1));
        let before = record.names.insert(path.clone(), (content, version.version()));
        if before.is_some_and(|(before, _)| before != content) {
            *record = Record { mixed: Some(path.clone()), ..Record::default() };
        }
        record.trim();
    }

    pub fn note_sought(&self, version: &Capability, path: &SharePath, is_there: bool) {
        let record = &mut *self.0.lock();
        if is_there {
            record.absent.get_mut(path).into_iter().for_each(|it| it.is_over = true);
        } else if record.mixed.is_none() && (frame(path).is_some() || record.ways.contains(path)) {
            record.add(version);
            let absence = Absence { version: version.version(), is_over: false };
            record.absent.insert(path.clone(), absence);
            record.trim();
        }
    }

    pub fn note_listed(&self, version: &Capability, folder: &SharePath, entries: &[Entry]) {
        let shown = sequences::shown(folder, entries, version.version());
        let record = &mut *self.0.lock();
        if !shown.is_empty() && record.mixed.is_none() {
            record.add(version);
            let listed = record.listed.entry(folder.clone()).or_default();
            let known = listed.len();
            for (sequence, it) in shown {
                listed.entry(sequence).or_default().add(it);
            }
            record.sequences += listed.len() - known;
            record.trim();
        }
    }

    /// Succeeds if one of those versions has it all. This lists the folders that were read in
    /// another, so a change to a file that nobody read does no harm.
    pub async fn check(&self) -> Result<(), Refusal> {
        let record = self.0.lock().clone();
        if record.has_overflowed && record.versions.len() > 1 {
            let why = "the mount has read in several versions, and too many names to tell whether \
                       they were mixed; run the job again on `mount --pin`";
            return Err(Refusal::Mixed(why.into()));
        }
        for listed_in in record.versions_of_listing() {
            Self::check_one(record.clone().used(listed_in)).await?;
        }
        Ok(())
    }

    async fn check_one(record: Used) -> Result<(), Refusal> {
        let mut changed = record.0.mixed.clone();
        let mut versions = record.0.versions.values();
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

    /// A mount may follow its share for months, and names that have left it would pile up.
    fn trim(&mut self) {
        let count = self.names.len() + self.ways.len() + self.absent.len() + self.sequences;
        if count as u64 > within_memory(MAX_NAMES) {
            let versions = std::mem::take(&mut self.versions);
            *self = Self { versions, has_overflowed: true, ..Self::default() };
        }
    }

    /// The versions in which the job may have listed. Any one will do if that is not in doubt.
    fn versions_of_listing(&self) -> BTreeSet<Option<u64>> {
        let opened = sequences::among(self.names.keys());
        let in_doubt = self
            .listed
            .values()
            .flatten()
            .filter_map(|(sequence, all)| Some(all.in_doubt(*opened.get(sequence)?)));
        let versions = BTreeSet::from_iter(in_doubt.flatten());
        if versions.is_empty() { [None].into() } else { versions }
    }

    fn used(mut self, listed_in: Option<u64>) -> Used {
        let opened = sequences::among(self.names.keys());
        let used = |(sequence, all): (_, Listings)| {
            Some((sequence, all.used(*opened.get(&sequence)?, listed_in)?))
        };
        let in_folder = |(folder, all): (_, HashMap<_, _>)| {
            (folder, Vec::from_iter(all.into_iter().filter_map(used)))
        };
        let listed = Vec::from_iter(self.listed.drain().map(in_folder));
        // Each frame may have a folder of its own.
        let paths = HashSet::<_>::from_iter(self.names.keys().flat_map(upward));
        let (entered, counted) = (sequences::among(paths.iter()), Counted::through(paths.iter()));
        self.absent.retain(|path, absence| {
            let is_frame = frame(path).is_some_and(|(sequence, _)| entered.contains_key(&sequence));
            let is_way = !entered.is_empty() && self.ways.contains(path);
            counted.leads_to(path) || !absence.is_over && (is_way || is_frame)
        });
        // To check any other version would cost units, and may need a peer that is off.
        let shown = listed.iter().flat_map(|it| &it.1).map(|it| it.1.version);
        let sought = self.absent.values().map(|it| it.version);
        let last = self.names.values().map(|it| it.1).chain(shown).chain(sought).max();
        self.versions.retain(|number, _| Some(*number) <= last);
        Used(self, listed)
    }
}

impl Used {
    /// A path that `version` does not have as it was delivered. `suspect` is tried first.
    async fn differs_from(
        &self,
        version: &Capability,
        suspect: Option<&SharePath>,
    ) -> Result<Option<SharePath>, Refusal> {
        let Self(Record { names, absent, .. }, listed) = self;
        let suspect = suspect.and_then(|path| names.get_key_value(path));
        let opened = suspect.into_iter().chain(names);
        let opened = opened.map(|(path, (content, of))| (path, Some(*content), *of));
        let absent = absent.iter().map(|(path, absence)| (path, None, absence.version));
        for (path, delivered, of) in Vec::from_iter(opened.chain(absent)) {
            if of != version.version() && content_in(version, path).await? != delivered {
                return Ok(Some(path.clone()));
            }
        }
        for (folder, shown) in listed {
            if shown.iter().all(|(_, it)| it.version == version.version()) {
                continue;
            }
            let is_same = matches!(list(version, folder).await?,
                Some(Listed::Folder { entries, .. }) if self.has_frames(folder, &entries, shown));
            if !is_same {
                return Ok(Some(folder.clone()));
            }
        }
        Ok(None)
    }

    /// Whether `entries` has the sequences as they were `shown`, but for further last frames that were
    /// opened. A job that has read those knows that the sequence grew.
    fn has_frames(
        &self,
        folder: &SharePath,
        entries: &[Entry],
        shown: &[(Sequence, Shown)],
    ) -> bool {
        let there = sequences::shown(folder, entries, None);
        let difference = |(sequence, shown): &(Sequence, Shown)| {
            (*sequence, shown.names ^ there.get(sequence).map_or(0, |it| it.names))
        };
        let mut differences: HashMap<_, _> = shown.iter().map(difference).collect();
        for Entry { name, .. } in entries.iter().rev() {
            if let Some((sequence, _)) = frame_in(folder, name)
                && let Some(difference) = differences.get_mut(&sequence).filter(|it| **it != 0)
                && folder.join(name).is_ok_and(|path| self.0.names.contains_key(&path))
            {
                *difference ^= digest(name);
            }
        }
        differences.values().all(|it| *it == 0)
    }
}

/// `path`, and each folder above it.
fn upward(path: &SharePath) -> impl Iterator<Item = SharePath> + use<> {
    std::iter::successors(Some(path.clone()), SharePath::parent)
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
