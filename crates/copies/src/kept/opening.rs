//! Opens a copy's folder and its record, for one visit.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;

use countdown_content::RECORD_FOLDER;
use countdown_model::{Origin, Refusal, ShareId, SharePath};
use parking_lot::Mutex;

use super::KeptCopy;
use crate::Existing;
use crate::disk::{blocking, disk_refusal};
use crate::download::{MAX_CACHED_BYTES, open_destination};
use crate::folding::ignores_case;
use crate::guard::{Guard, Rules};
use crate::later::LaterCheck;
use crate::marks::{Identity, Mark};
use crate::options::Changes;
use crate::record::{Place, Record};
use crate::shelf::Shelf;
use crate::shortfall::Scopes;
use crate::visit::Visit;
use crate::{Inventory, Remote};

/// What a visit to the copy is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Look,
    Download,
    Update,
}

impl KeptCopy {
    /// Opens the destination to write to it, and makes it if need be.
    pub(super) async fn visit(
        &mut self,
        version: &impl Remote,
        purpose: Purpose,
        inventory: &Inventory,
    ) -> Result<Visit, Refusal> {
        if !self.destination.exists() {
            let top = self.destination.clone();
            blocking(move || fs::create_dir_all(&top).map_err(|it| disk_refusal(&top, &it)))
                .await?;
            let record = self.record(version).await?;
            record.lock().add(Place::of(&SharePath::root(), false), Mark::SEARCHED);
            (self.record, self.chosen_at) = (Some(record), None);
        }
        let record = self.record(version).await?;
        if self.record.replace(record.clone()).is_some_and(|last| !Arc::ptr_eq(&last, &record)) {
            self.chosen_at = None;
        }
        let visit = self.look(version, purpose, inventory, self.changes.clone()).await?;
        (self.writing, self.chosen_at) = (Some(visit.to.clone()), None);
        Ok(visit)
    }

    pub(super) async fn look(
        &self,
        version: &impl Remote,
        purpose: Purpose,
        inventory: &Inventory,
        changes: Arc<Mutex<Changes>>,
    ) -> Result<Visit, Refusal> {
        let (overwrites, adopts) = (self.edits == Existing::Replace, self.adopts);
        let replaces = purpose == Purpose::Update || overwrites || adopts;
        let existing = if replaces { Existing::Replace } else { Existing::Refuse };
        let mut to =
            open_destination(version, &self.destination, existing, MAX_CACHED_BYTES).await?;
        to.adapt_to(inventory, version.version().is_some());
        let (record, scopes) = (self.record(version).await?, self.scopes(version).await?);
        let spared = self.spared.clone();
        let is_the_same = self.record.as_ref().is_some_and(|it| Arc::ptr_eq(it, &record));
        let chosen_at = self.chosen_at.filter(|_| is_the_same);
        if version.cache_dir().is_some() {
            let (version, (share, origin)) = (version.clone(), self.share(version).await?);
            let held = scopes.held.clone();
            blocking(move || {
                version.label_listings(share, origin.group, held);
                Ok(())
            })
            .await?;
        }
        let base = match self.base.clone() {
            // The folder may have begun to publish since a watch began.
            None if self.destination.join(RECORD_FOLDER).is_dir() => {
                version.base_record(&self.destination).await?
            }
            base => base,
        };
        if let Some(record) = base.clone().filter(|_| purpose != Purpose::Look) {
            // A record that cannot be written is reported after the download.
            blocking(move || Ok(record.leave_other_groups().ok())).await?;
        }
        let is_shared = self.has_published && base.as_ref().is_some_and(|it| it.has_been_shared());
        let later = match base {
            Some(record) => Some(version.later_work(record, overwrites).await?),
            None => None,
        };
        blocking(move || {
            let ignores_case = ignores_case(&to.top, purpose != Purpose::Look).unwrap_or(false);
            if adopts {
                record.lock().recall_other_copies();
            }
            if purpose != Purpose::Look {
                record.lock().note_covered([&scopes.asked, &scopes.held]);
            }
            let needs_record = purpose == Purpose::Update || adopts;
            let rules = Rules { overwrites, adopts, needs_record, is_shared, ignores_case };
            let mut guard = Guard::new(record, rules, changes).sparing(spared).chosen_at(chosen_at);
            guard.shelf = Some(Shelf::at(to.top.clone()));
            guard.later = LaterCheck(later.map(Mutex::new));
            Ok(Visit::new(to, guard, scopes))
        })
        .await
    }

    /// The share that this is a copy of. Only the first call asks the group, so one that is made beside
    /// the listing saves a round trip.
    pub async fn share(&self, version: &impl Remote) -> Result<(ShareId, Origin), Refusal> {
        self.share.get_or_try_init(|| version.share()).await.copied()
    }

    /// The destination must exist.
    pub(super) async fn record(
        &self,
        version: &impl Remote,
    ) -> Result<Arc<Mutex<Record>>, Refusal> {
        let (top, last) = (self.destination.clone(), self.record.clone());
        let Some(cache_dir) = version.cache_dir().map(PathBuf::from) else {
            return Ok(last.unwrap_or_default());
        };
        let share = self.share(version).await?;
        blocking(move || {
            let failed = |error| disk_refusal(&top, &error);
            let identity =
                File::open(&top).and_then(|it| Identity::of_copy(&it)).map_err(failed)?;
            if let Some(last) = last.filter(|it| it.lock().is_of(identity)) {
                return Ok(last);
            }
            let top = top.canonicalize().map_err(failed)?;
            let mut record = Record::open(&cache_dir, &top, identity, share);
            record.begin();
            Ok(Arc::new(Mutex::new(record)))
        })
        .await
    }

    pub(super) async fn scopes(&self, version: &impl Remote) -> Result<Scopes, Refusal> {
        Ok(Scopes { asked: self.known.scope.clone(), held: version.terms().await?.scope })
    }
}
