//! What a mirror does with work that is later than the backup from which its group was restored.
//!
//! The ledger cannot keep a version that it has never heard of, and the mirror may have its only
//! copy. So the mirror changes nothing until an owner shares again. If that version lacks any of
//! the later files, the mirror first sets its copy aside.

use std::collections::HashSet;

use countdown_content::{Library, LibraryError};
use countdown_model::mirror::Appointment;
use countdown_model::{Hash, Refusal};

use crate::store::Store;
use crate::{Replicator, ShareRecords, blocking, local};

impl Replicator {
    /// Refuses while the ledger's newest version may be older than this mirror's.
    pub(crate) async fn require_not_ahead(&self, appointment: &Appointment) -> Result<(), Refusal> {
        let share = &appointment.share;
        if appointment.ended
            || ShareRecords::new(&self.home).unknown_versions(share)?.is_empty()
            || self.client.share(share.clone()).await?.unconfirmed.is_none()
        {
            return Ok(());
        }
        Err(Refusal::Unavailable(format!(
            "it holds a version that the restored group does not know, which may be later work; \
             share the latest files again, or a copy of `mirrors/{share}/newest` from its home"
        )))
    }

    /// Call it before changing the tree or deleting anything. `is_whole` says whether this mirror
    /// has all of the ledger's newest version.
    pub(crate) async fn keep_later_work(
        &self,
        appointment: &Appointment,
        is_whole: bool,
    ) -> Result<(), Refusal> {
        let (records, share) = (ShareRecords::new(&self.home), &appointment.share);
        let unknown = records.unknown_versions(share)?;
        if unknown.is_empty() {
            return Ok(());
        }
        let (this, appointment) = (self.clone(), appointment.clone());
        let set_aside = move || {
            let is_taken_over = |root: &Hash| {
                (*root == appointment.newest.root && !appointment.ended)
                    || (is_whole && is_within(&this.library, &appointment, *root).unwrap_or(false))
            };
            let lost = unknown.into_iter().find(|root| !is_taken_over(root));
            lost.map(|root| Store(&this.home).link_aside(&appointment.share, root)).transpose()
        };
        if let Some(aside) = blocking(set_aside).await.map_err(local)? {
            let aside = aside.display();
            tracing::warn!(%share, "files that the restored group does not know are kept in {aside}");
        }
        records.clear_unknown_versions(share).await
    }
}

/// Whether the newest version has the bytes of every file in the version `root`.
fn is_within(library: &Library, of: &Appointment, root: Hash) -> Result<bool, LibraryError> {
    let contents = |root| -> Result<HashSet<_>, LibraryError> {
        let manifest = library.manifest_for(of.share_id, root, &of.scope, None)?;
        let files = manifest.entries(&of.scope).filter_map(|(_, entry)| entry.kind.file());
        Ok(files.map(|file| file.content()).collect())
    };
    Ok(contents(root)?.is_subset(&contents(of.newest.root)?))
}
