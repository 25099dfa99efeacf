//! Deletes from a device the versions that the ledger no longer keeps.

use std::collections::HashSet;
use std::fs::File;
use std::io::ErrorKind::{QuotaExceeded, StorageFull, TimedOut};
use std::sync::Arc;

use countdown_client::{Cleared, Client};
use countdown_content::{Hashes, Library, Manifest};
use countdown_host::{Turn, files};
use countdown_model::upkeep::Leave;
use countdown_model::{DeviceId, Hash, Name, Refusal, Scope, ShareId, SharePath};
use countdown_publishing::Sharing;
use countdown_wire::Home;

use super::staying::unpruned;
use super::sweep::{Freed, Granted, Wants};
use crate::holding::LocalShare;
use crate::manifests::MAX_MANIFEST_READS;
use crate::store::Store;
use crate::{ShareRecords, blocking, local, plan};

const LOCKS: &str = "publishing";

/// Deletes what this device has only for versions of the share that are not kept, as far as
/// the deletion is `cleared`. Safe to kill and to repeat.
/// [`ShareRecords::record`] comes first.
pub async fn prune(
    client: &Client,
    home: &Home,
    library: Arc<Library>,
    (name, id): (&Name, ShareId),
    cleared: &Cleared,
) -> Result<Freed, Refusal> {
    // A `prune` that was killed may have left one, which would keep its version for ever.
    for cap in client.copy_holdings(id).await? {
        client.revoke(cap.id).await?;
    }
    ShareRecords::new(home).follow_group(name).await?;
    let share = &LocalShare { home: home.clone(), library, name: name.clone(), id };
    let granted = find_granted(client, share).await?;
    let (owner, scope) = (client.group().network().device(), Scope::everything());
    Pruning { client, share, owner, scope, coming: None, granted }
        .run(cleared.leave(), || None)
        .await
}

/// One [`prune`].
pub(super) struct Pruning<'a> {
    pub client: &'a Client,
    pub share: &'a LocalShare,
    /// The owner in whose name the share's history is read.
    pub owner: DeviceId,
    pub scope: Scope,
    /// The files of the newest version, which must be safe elsewhere. With them the last version that
    /// was fetched goes too, but for those files.
    pub coming: Option<Hashes>,
    pub granted: Granted,
}

impl Pruning<'_> {
    /// `offered` names a version that may be about to be published. It is asked after the library.
    pub async fn run(
        self,
        leave: Leave,
        offered: impl FnOnce() -> Option<Hash> + Send + 'static,
    ) -> Result<Freed, Refusal> {
        let Self { client, share, owner, scope, coming, granted } = self;
        let LocalShare { home, name, .. } = share;
        let alone = match take_turn(home, name).await {
            // A `share` that was under way would have made the file.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => None,
            alone => Some(alone.map_err(no_turn)?),
        };
        let versions = client.kept_versions(name.clone()).await?;
        let kept = Vec::from_iter(versions.iter().map(|version| version.root));
        let (view, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
        let pinned = versions.iter().filter(|it| it.has_holders).map(|it| it.root).collect();
        let newest = view.newest.root;
        let leave = leave.as_of(&kept, newest);
        let is_awaited = kept.is_empty()
            && view.publisher == myself.name
            && !client.mirrors(name.clone()).await?.is_empty();
        let claims = match kept.is_empty() || !Store(home).share(name).exists() {
            true => Vec::new(),
            false => match client.claims(name.clone()).await {
                // It has never been a mirror.
                Err(Refusal::Denied(_) | Refusal::Removed) => Vec::new(),
                claims => claims?,
            },
        };
        let unpruned = match kept.is_empty() {
            true => Vec::new(),
            false => match unpruned(client, (name, owner), &[SharePath::root()], u32::MAX).await {
                // The device that appointed this mirror is an owner no more, or was removed.
                Err(Refusal::Denied(_) | Refusal::Removed) => Vec::new(),
                unpruned => unpruned?,
            },
        };
        let share = share.clone();
        blocking(move || {
            let LocalShare { home, library, name, id } = &share;
            let (_alone, mut staying) = (alone, HashSet::<Hash>::from_iter(kept.clone()));
            staying.extend(unpruned);
            if kept.is_empty() {
                Sharing::new(library).clear_bases(name)?;
            }
            // The next version builds on this one, and a killed `share` may yet have published it. After
            // an unshare, it shows the mirrors that have yet to delete theirs that a copy is left.
            if !kept.is_empty() || is_awaited {
                let is_fetched = |root: &Hash| Store(home).own_names(name).has_version(*root);
                let last = library.newest(*id)?.map(|version| version.root);
                staying.extend(last.filter(|root| coming.is_none() || !is_fetched(root)));
            }
            let mut roots = library.versions(*id)?;
            let offered = offered().filter(|_| !kept.is_empty() && coming.is_none());
            roots.retain(|root| !staying.contains(root) && Some(*root) != offered);
            Wants { scope, kept, pinned, newest, claims, coming, granted }
                .delete(&share, &roots, leave)
        })
        .await
    }
}

/// Reads the manifests of the granted and the recent versions that have no record. It stores none, as the disk may be full.
pub(super) async fn find_granted(client: &Client, share: &LocalShare) -> Result<Granted, Refusal> {
    let kept = client.kept_versions(share.name.clone()).await?;
    let roots = share.work(drop, move |it| {
        let is_recorded = |root| it.share.library.catalog(it.share.id, root).is_ok();
        let roots = plan::manifests_to_read(&kept, is_recorded);
        Ok(if roots.is_empty() || it.own.has_files().map_err(local)? { roots } else { Vec::new() })
    });
    let (mut found, everything) = (Granted::default(), Scope::everything());
    for (root, is_required) in roots.await? {
        match read_manifest(client, &share.name, root).await {
            // Also beyond the mirror's paths, which may once have been wider.
            Ok(manifest) => {
                let files = manifest.entries(&everything).filter_map(|(_, it)| it.kind.file());
                found.files.extend(files.map(|it| it.hash));
            }
            Err(_) if !is_required => {}
            Err(why) => {
                tracing::warn!(share = %share.name, version = %root, "cannot get its manifest: {why}");
                found.missing_manifests.push(root);
            }
        }
    }
    Ok(found)
}

/// Leaves no capability, as that would keep the version from a later `prune`.
async fn read_manifest(client: &Client, share: &Name, root: Hash) -> Result<Manifest, Refusal> {
    let id = client.grant_copy(share.clone(), root, MAX_MANIFEST_READS).await?;
    let manifest = client.capability(id).manifest(None).await;
    client.revoke(id).await.and(manifest)
}

/// Keeps [`prune`] waiting until the turn is dropped. Hold it from hashing a version until that is
/// published, since the ledger keeps it only from then on.
pub async fn hold_off_pruning(home: &Home, name: &Name) -> Result<Turn, Refusal> {
    take_turn(home, name).await.map_err(no_turn)
}

async fn take_turn(home: &Home, name: &Name) -> std::io::Result<Turn> {
    let (folder, name) = (home.path().join(LOCKS), format!("{name}.lock"));
    let take = move || {
        files::private_folder(&folder)?;
        Turn::take(File::options().append(true).create(true).open(folder.join(name))?)
    };
    countdown_host::blocking::behind_lock(take).await?
}

fn no_turn(error: std::io::Error) -> Refusal {
    if error.kind() != TimedOut {
        return local(error);
    }
    let why =
        "a `prune` or `share` in this device's home is suspended or stuck; resume or end that";
    Refusal::Unavailable(why.into())
}
