//! Deletes from a device the versions that the ledger no longer keeps.

use std::collections::HashSet;
use std::fs::File;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::Library;
use countdown_host::files;
use countdown_model::upkeep::Leave;
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_wire::Home;

use crate::forget::{Circumstances, forget_in};
use crate::store::Store;
use crate::{Freed, blocking, local};

const LOCKS: &str = "publishing";

/// Deletes what this device has only for versions of the share that are not kept, as far as
/// `leave` allows. `scope` is what it should hold. Safe to kill and to repeat.
/// [`crate::ShareRecords::record`] comes first.
pub async fn prune(
    client: &Client,
    home: &Home,
    library: Arc<Library>,
    (name, share): (&Name, ShareId),
    scope: Scope,
    leave: Leave,
) -> Result<Freed, Refusal> {
    prune_for(None, client, home, library, (name, share), scope, leave).await
}

/// With the sizes and hashes that are `coming` in the newest version, which must be safe elsewhere,
/// the last version that was fetched goes too, but for those bytes.
pub(crate) async fn prune_for(
    coming: Option<HashSet<(u64, Hash)>>,
    client: &Client,
    home: &Home,
    library: Arc<Library>,
    (name, share): (&Name, ShareId),
    scope: Scope,
    leave: Leave,
) -> Result<Freed, Refusal> {
    let alone = match lock(home, name, File::lock).await {
        // A `share` that was under way would have made the file.
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => None,
        alone => Some(alone.map_err(local)?),
    };
    let versions = client.kept_versions(name.clone()).await?;
    let mut kept: Vec<Hash> = versions.iter().map(|version| version.root).collect();
    // The share may have been published again since the leave was given.
    let leave = if leave == Leave::Everything && !kept.is_empty() { Leave::None } else { leave };
    let (view, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    let published = Some(view.newest.root).filter(|_| view.publisher == myself.name);
    let is_awaited =
        kept.is_empty() && published.is_some() && !client.mirrors(name.clone()).await?.is_empty();
    let known = Circumstances { kept: kept.clone(), coming, published };
    let (home, name) = (home.clone(), name.clone());
    blocking(move || {
        let _alone = alone;
        if kept.is_empty() {
            library.clear_bases(&name)?;
        }
        // The next version builds on this one, and a killed `share` may yet have published it.
        // After an unshare, it shows the mirrors that have yet to delete theirs that a copy is left.
        if !kept.is_empty() || is_awaited {
            let is_fetched =
                |root: &Hash| Store(&home).share(&name).join(root.to_string()).exists();
            let last = library.newest(share)?.map(|version| version.root);
            kept.extend(last.filter(|root| known.coming.is_none() || !is_fetched(root)));
        }
        kept.sort_unstable();
        let mut roots = library.versions(share)?;
        roots.retain(|root| kept.binary_search(root).is_err());
        forget_in(&known, &home, &library, (&name, share), &scope, &roots, leave)
    })
    .await
}

/// Keeps [`prune`] waiting until the file is dropped. Hold it from hashing a version until that is
/// published, since the ledger keeps it only from then on.
pub async fn hold_off_pruning(home: &Home, name: &Name) -> Result<File, Refusal> {
    lock(home, name, File::lock_shared).await.map_err(local)
}

async fn lock(
    home: &Home,
    name: &Name,
    take: fn(&File) -> std::io::Result<()>,
) -> std::io::Result<File> {
    let (folder, name) = (home.path().join(LOCKS), format!("{name}.lock"));
    let lock = move || {
        files::private_folder(&folder)?;
        // NFS gives a shared lock only to a reader.
        let mut options = File::options();
        let file = options.read(true).append(true).create(true).open(folder.join(name))?;
        take(&file).map(|()| file)
    };
    blocking(lock).await
}
