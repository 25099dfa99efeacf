//! The deliveries that one version is to have, as their owner's publication sees them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use countdown_content::{Catalog, Kind, LibraryError};
use countdown_model::command::RequestName;
use countdown_model::delivery::Action;
use countdown_model::writing::Delivery;
use countdown_model::{Refusal, SharePath};
use countdown_publishing::{Change, Overlay};

use crate::disk;
use crate::notes::{Entry, Intent, Step};
use crate::rules::Replaceable;
use crate::store::Store;

pub struct Batch {
    /// What to publish in place of what the folder has.
    pub overlay: Arc<Overlay>,
    /// For the group.
    pub deliveries: Vec<Delivery>,
    pub(crate) wanted: BTreeMap<SharePath, Terms>,
    pub(crate) store: Arc<Store>,
    /// That of its intent.
    pub(crate) id: u64,
    /// Each with whether its writer had written those very bytes there.
    pub(crate) steps: Vec<(Step, bool)>,
}

/// What the version must and may do at one path.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub action: Action,
    pub replaceable: Replaceable,
    /// For a deletion: it fails if the share has lost the file already.
    pub must_be_there: bool,
    /// The path has a folder afterwards, or may keep one that the share has others' files in.
    pub may_be_folder: bool,
    pub reverting: Reverting,
    /// The writer may replace the file only because it wrote it.
    pub needs_own: bool,
}

/// Whether a change may bring back what some version has replaced or deleted.
#[derive(Clone, Copy, PartialEq)]
pub enum Reverting {
    Refused,
    /// If a `share` of the receiver's folder could.
    AsForOwner,
    Allowed,
}

impl Batch {
    pub fn reverting(&self, path: &SharePath) -> Reverting {
        self.wanted.get(path).map_or(Reverting::AsForOwner, |it| it.reverting)
    }

    /// Whether the file at `path` may be replaced only if nobody has put it back since its writer delivered it.
    pub fn needs_own(&self, path: &SharePath) -> bool {
        self.wanted.get(path).is_some_and(|it| it.needs_own)
    }

    pub fn writes(&self, path: &SharePath) -> bool {
        self.wanted.get(path).is_some_and(|it| it.action.content().is_some())
    }

    /// The paths at which a `version` with these `changes` lacks what was delivered, or does what no writer
    /// may. Either comes of a folder that is behind, or has changes that its owner has not shared.
    pub fn faults(
        &self,
        version: &Catalog,
        changes: &[Change],
    ) -> Result<Vec<SharePath>, LibraryError> {
        let is_allowed = |change: &Change| match self.wanted.get(&change.path) {
            Some(terms) => terms.replaceable.allows(change, terms.may_be_folder),
            None => change.is_an_addition(),
        };
        let mut faults =
            Vec::from_iter(changes.iter().filter(|it| !is_allowed(it)).map(|it| it.path.clone()));
        let taken = changes.iter().filter(|it| !it.is_an_addition());
        let taken = HashSet::<_>::from_iter(taken.map(|it| &it.path));
        for (path, Terms { action, must_be_there, may_be_folder, .. }) in &self.wanted {
            let has_it = match (action, version.kind_of(path)?) {
                // A disk may set the executable bit as it likes.
                (Action::Write(it), Some(Kind::File(file))) => file.content() == (it.size, it.hash),
                (Action::MakeFolder, Some(Kind::Folder(_))) => true,
                (Action::Delete, Some(Kind::Folder(_))) if *may_be_folder => {
                    !must_be_there || taken.contains(path)
                }
                (Action::Delete, None) => !must_be_there || taken.contains(path),
                _ => false,
            };
            faults.extend((!has_it).then(|| path.clone()));
        }
        Ok(faults)
    }

    /// Logs what the folder needs if the group accepts a version with these `changes`. Returns the name under
    /// which to ask the group, once. It blocks.
    pub fn intend(&self, changes: &[Change]) -> Result<RequestName, Refusal> {
        let changes = HashMap::<_, _>::from_iter(changes.iter().map(|it| (&it.path, it)));
        let step = |(step, was_own): &(Step, bool)| {
            let (change, content) = (changes.get(step.path.path()), step.action.content());
            // Knowing the bytes that the share has gives no right to them.
            let is_known = change.zip(content).is_none_or(|(change, it)| change.replaces(it.hash));
            let author = step.author.filter(|_| *was_own || !is_known);
            Step {
                author,
                is_news: change.is_some(),
                is_a_chmod: is_known && change.and(content).is_some(),
                ..step.clone()
            }
        };
        let (request, steps) =
            (RequestName::from_random(rand::random()), self.steps.iter().map(step).collect());
        if !self.steps.is_empty() {
            let intent = Intent { id: self.id, group: self.store.group, request, steps };
            self.store.log.record(vec![Entry::Intended(intent.into())]).map_err(disk::refusal)?;
        }
        Ok(request)
    }
}
