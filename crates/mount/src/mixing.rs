//! Tells whether all that a mount has delivered belongs to one version of its share.

use std::collections::HashMap;

use countdown_client::{Capability, Kind};
use countdown_model::{Refusal, SharePath};
use parking_lot::Mutex;

use crate::dates::content;

/// The extended attribute of a mount's top folder that holds [`Delivered::check`]'s result, as JSON.
pub const ATTRIBUTE: &str = "user.countdown.mixed";

/// The files that were opened and the links that were followed, in a mount that follows.
#[derive(Default)]
pub struct Delivered(Mutex<Record>);

#[derive(Clone, Default)]
struct Record {
    /// Each one's content, and a version that has it.
    names: HashMap<SharePath, (u64, Option<u64>)>,
    /// The first and the last version in which anything was delivered.
    versions: Option<[Capability; 2]>,
    /// A name that was delivered with two contents. Nothing more needs recording then.
    mixed: Option<SharePath>,
}

impl Delivered {
    pub fn note(&self, version: &Capability, path: &SharePath, kind: &Kind) {
        let (record, content) = (&mut *self.0.lock(), content(kind));
        if record.mixed.is_some() {
            return;
        }
        let [_, last] = record.versions.get_or_insert_with(|| [version.clone(), version.clone()]);
        if last.version() < version.version() {
            *last = version.clone();
        }
        let before = record.names.insert(path.clone(), (content, version.version()));
        if before.is_some_and(|(before, _)| before != content) {
            *record = Record { mixed: Some(path.clone()), ..Record::default() };
        }
    }

    /// Succeeds if the first or the last of those versions has it all. If they are two, this lists
    /// the folders that were read in the other, so a change to a file that nobody read does no harm.
    pub async fn check(&self) -> Result<(), Refusal> {
        let Record { names, versions, mixed } = self.0.lock().clone();
        let mut changed = mixed;
        if let Some([first, last]) = versions {
            changed = missing_from(&last, &names).await?;
            if changed.is_some() && missing_from(&first, &names).await == Ok(None) {
                changed = None;
            }
        }
        changed.map_or(Ok(()), |path| {
            Err(Refusal::Mixed(format!(
                "`{path}` changed after it was read, and what the mount delivered belongs to no \
                 one version; run the job again on `mount --pin`"
            )))
        })
    }
}

/// One of `names` that `version` does not have as it was delivered.
async fn missing_from(
    version: &Capability,
    names: &HashMap<SharePath, (u64, Option<u64>)>,
) -> Result<Option<SharePath>, Refusal> {
    for (path, (delivered, _)) in names.iter().filter(|(_, (_, of))| *of != version.version()) {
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
