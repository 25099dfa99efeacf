//! Tells whether all that a mount has delivered belongs to one version of its share.

use std::collections::{BTreeMap, HashMap};

use countdown_client::{Capability, Kind};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::dates::content;

/// The extended attribute of a mount's top folder that holds [`Delivered::check`]'s result, as JSON.
pub const ATTRIBUTE: &str = "user.countdown.mixed";
/// Past this many, the check tries the first version that was read and the latest.
const MAX_VERSIONS: usize = 64;

/// The files that were opened and the links that were followed, in a mount that follows.
#[derive(Default)]
pub struct Delivered(Mutex<Record>);

#[derive(Clone, Default)]
struct Record {
    /// Each one's content, and a version that has it.
    names: HashMap<SharePath, (u64, Option<u64>)>,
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
        let before = record.names.insert(path.clone(), (content, version.version()));
        if before.is_some_and(|(before, _)| before != content) {
            *record = Record { mixed: Some(path.clone()), ..Record::default() };
        }
    }

    /// Succeeds if one of those versions has it all. This lists the folders that were read in
    /// another, so a change to a file that nobody read does no harm.
    pub async fn check(&self) -> Result<(), Refusal> {
        let Record { names, versions, mixed } = self.0.lock().clone();
        let mut changed = mixed;
        let mut versions = versions.into_values();
        if let Some(last) = versions.next_back() {
            changed = missing_from(&last, &names, None).await?;
        }
        // What one version lacks, its neighbour mostly lacks too, and then one listing rules it out.
        let mut suspect = changed.clone();
        for version in versions.rev() {
            if changed.is_none() {
                break;
            }
            match missing_from(&version, &names, suspect.as_ref()).await {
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
}

/// One of `names` that `version` does not have as it was delivered. `suspect` is tried first.
async fn missing_from(
    version: &Capability,
    names: &HashMap<SharePath, (u64, Option<u64>)>,
    suspect: Option<&SharePath>,
) -> Result<Option<SharePath>, Refusal> {
    let names = suspect.and_then(|path| names.get_key_value(path)).into_iter().chain(names);
    for (path, (delivered, _)) in names.filter(|(_, (_, of))| *of != version.version()) {
        let kind = match version.cached_kind(path) {
            Some(kind) => kind.ok(),
            None => match version.list(&path.parent().unwrap_or_default()).await {
                Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => None,
                listed => listed?.find(path.name()),
            },
        };
        if kind.is_none_or(|kind| content(&kind) != *delivered) {
            return Ok(Some(path.clone()));
        }
    }
    Ok(None)
}
