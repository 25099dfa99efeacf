//! Carrying out a `prune` or an `unshare`.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;

use countdown_client::Client;
use countdown_content::{FileEntry, Hashes, Manifest};
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::{Check, FileMarks, Leave};
use countdown_model::{Hash, Refusal, Scope};

use super::pruning::{Pruning, find_granted};
use super::sweep::{Freed, Granted};
use crate::disk_limit::{DiskLimit, densest_by_hash, without_holes};
use crate::holding::{Holding, LocalShare};
use crate::names::Names;
use crate::permits::Permits;
use crate::store::Store;
use crate::{local, while_awaited};

/// A mirror that has been asked to delete.
pub(crate) struct Freeing<'a> {
    client: &'a Client,
    share: &'a LocalShare,
    permits: &'a Permits,
    appointment: &'a Appointment,
    granted: Granted,
}

impl<'a> Freeing<'a> {
    pub async fn new(
        client: &'a Client,
        share: &'a LocalShare,
        permits: &'a Permits,
        appointment: &'a Appointment,
    ) -> Result<Self, Refusal> {
        Ok(Self {
            client,
            share,
            permits,
            appointment,
            granted: find_granted(client, share).await?,
        })
    }

    /// Asks the publisher only if something may be the last copy.
    pub async fn prune(&self) -> Result<Freed, Refusal> {
        let given = self.permits.given(self.appointment);
        let mut freed = self.prune_with(given, None).await?;
        let may_be_freed = freed.has_withheld && freed.missing_manifests.is_empty();
        if may_be_freed && !matches!(given, Leave::LastCopy | Leave::Everything) {
            let found = self.find_leave().await;
            if ![Leave::None, given].contains(&found) {
                let more = self.prune_with(found, None).await?;
                freed = Freed { bytes: freed.bytes + more.bytes, ..more };
            }
        }
        let Appointment { share, share_id, .. } = self.appointment;
        self.permits.note_missing_manifests(*share_id, &freed.missing_manifests);
        tracing::info!(%share, bytes = freed.bytes, "pruned");
        if freed.has_withheld {
            tracing::warn!(%share, "keeps files that may be the last copy; --last-copy frees them");
        }
        Ok(freed)
    }

    /// Keeps the latest whole version, though the publisher has the newest. That may be lost before it is copied.
    pub async fn prune_before_copying(&self) -> Result<(), Refusal> {
        let given = Some(self.permits.given(self.appointment)).filter(|it| *it == Leave::LastCopy);
        let freed = self.prune_with(given.unwrap_or(Leave::None), None).await?;
        self.permits.note_missing_manifests(self.appointment.share_id, &freed.missing_manifests);
        Ok(())
    }

    /// For a disk that has no room for both the newest version, whose `manifest` this is, and one that
    /// was pruned. False if nothing went.
    ///
    /// A copy that nobody appointed need never become whole, so this finishes its prune.
    pub async fn make_room(&self, manifest: Manifest, is_stored: bool) -> Result<bool, Refusal> {
        let Appointment { share, newest, scope, is_deliberate, .. } = self.appointment;
        let leave = match self.permits.given(self.appointment) {
            Leave::LastCopy => Leave::LastCopy,
            Leave::Elsewhere(root) if root == newest.root => Leave::Elsewhere(root),
            _ => self.find_leave().await,
        };
        let files = Vec::from_iter(manifest.entries(scope).filter_map(|(_, it)| it.kind.file()));
        let (appointment, mut coming) = (self.appointment.clone(), Hashes::default());
        coming.extend(files.iter().map(|it| it.hash));
        let kept = self.client.kept_versions(share.clone()).await?;
        let kept = Vec::from_iter(kept.iter().map(|it| it.root));
        if matches!(leave, Leave::Elsewhere(_))
            && *is_deliberate
            && !self
                .share
                .work(drop, move |it| could_fit(it, &appointment, (&files, &kept), is_stored))
                .await?
        {
            tracing::warn!(%share, "keeps its copy, as the newest version would not fit without it");
            return Ok(false);
        }
        let coming = (!is_stored && leave != Leave::None).then_some(coming);
        let freed = self.prune_with(leave, coming).await?;
        if !freed.has_deleted && !is_deliberate && !freed.has_withheld {
            self.permits.note_pruned(self.appointment);
        }
        Ok(freed.has_deleted)
    }

    /// Looks for a whole copy of the newest version that the deletion will leave. It never counts on
    /// what another mirror has fetched, as that one may be counting on this.
    async fn find_leave(&self) -> Leave {
        let Appointment { share, publisher, newest, ended, .. } = self.appointment;
        let root = newest.root;
        let (check, leave) = match ended {
            true => (Check::Outside { root }, Leave::Outside(root)),
            false => (Check::Held { root, scope: Scope::everything() }, Leave::Elsewhere(root)),
        };
        let at_publisher = self.client.check_copy(publisher.as_ref(), share, check).await;
        let at_publisher = matches!(at_publisher, Ok(Some(_)));
        let is_found =
            at_publisher || (*ended && self.own(Check::Outside { root }).await.is_some());
        if is_found { leave } else { Leave::None }
    }

    async fn own(&self, check: Check) -> Option<FileMarks> {
        let LocalShare { library, name, id, .. } = self.share.clone();
        while_awaited(move |awaited| library.confirms((&name, id), &check, awaited)).await
    }

    async fn prune_with(&self, leave: Leave, coming: Option<Hashes>) -> Result<Freed, Refusal> {
        let Appointment { share_id, scope, target, .. } = self.appointment.clone();
        let (permits, granted) = (self.permits.clone(), self.granted.clone());
        let (client, share, owner) = (self.client, self.share, self.appointment.sponsor.key);
        let pruning = Pruning { client, share, owner, scope, coming, granted };
        pruning.run(leave, move || permits.offered(share_id, target.version_number)).await
    }
}

/// A mirror is not done, and tries again, while it has withheld anything.
pub(crate) fn require_all_gone(appointment: &Appointment, freed: Freed) -> Result<(), Refusal> {
    let Appointment { share, ended, .. } = appointment;
    let why = match ended {
        _ if !freed.has_withheld => return Ok(()),
        _ if !freed.missing_manifests.is_empty() => "its files may be the last copy of a granted \
            version, whose manifest no serving peer has; `countdown prune` names the capabilities to revoke"
            .into(),
        true => format!(
            "it keeps `mirrors/{share}` in its home, which may now be the last copy; run `countdown \
             unshare {share}` again, with --last-copy if no other is left"
        ),
        false => "it keeps files that may be the last copy of a version that stays; start the \
                  publisher, or prune again with --last-copy"
            .into(),
    };
    Err(Refusal::Unavailable(why))
}

/// False if those of the newest version's `files` that the mirror lacks pass the disk or the owner's
/// limit, even with all gone that the `kept` versions do not have.
fn could_fit(
    Holding { share, mirrored, own, .. }: &Holding,
    appointment: &Appointment,
    (files, kept): (&[FileEntry], &[Hash]),
    is_stored: bool,
) -> Result<bool, Refusal> {
    // It has yet to see what it would take from such a folder.
    if !own.store.exists() || (!is_stored && Store(&share.home).adopted(&share.name)?.is_some()) {
        return Ok(true);
    }
    // Without a record every object may go, so the files that it would reuse count as lacking and as room.
    let lacking =
        files.iter().filter(|it| !is_stored || !mirrored.place_of(**it).is_some_and(|it| it.1));
    let wanted =
        densest_by_hash(lacking).into_values().map(without_holes).fold(0, u64::saturating_add);
    let (mut needed, mut spare) = (Hashes::default(), HashMap::new());
    let is_recorded = |root: &Hash| share.library.catalog(share.id, *root).is_ok();
    let kept = Vec::from_iter(kept.iter().copied().filter(is_recorded));
    share.library.add_hashes(&share.name, &kept, &appointment.scope, &mut needed)?;
    own.walk(|path, found| {
        let bytes = spare.entry(found.ino()).or_insert(found.blocks() * 512);
        let hash = path.file_name().and_then(|it| it.to_str()?.parse().ok());
        if is_stored && hash.is_some_and(|it| needed.contains(it)) {
            *bytes = 0;
        }
        Ok(true)
    })
    .map_err(local)?;
    let records = share.library.record_bytes(&share.name) + Names(own).bytes(&share.name);
    let wanted = wanted.saturating_sub(spare.into_values().sum()).saturating_sub(records);
    let disk = rustix::fs::statvfs(&own.store).map_err(|error| local(error.into()))?;
    Ok(wanted <= disk.f_bavail.saturating_mul(disk.f_frsize)
        && DiskLimit::new(&share.home, appointment).require(|| wanted).is_ok())
}
