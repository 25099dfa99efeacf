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

use crate::forget::Gate;
use crate::granted::GrantedFiles;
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
    share: (&Name, ShareId),
    scope: Scope,
    leave: Leave,
) -> Result<Freed, Refusal> {
    // A `prune` that was killed may have left one, which would keep its version for ever.
    for cap in client.copy_holdings(share.1).await? {
        client.revoke(cap.id).await?;
    }
    let granted = GrantedFiles::find((client, home, &library), share).await?;
    Pruning { client, home, library, share, scope, coming: None, granted }.run(leave, || None).await
}

/// One [`prune`].
pub(crate) struct Pruning<'a> {
    pub client: &'a Client,
    pub home: &'a Home,
    pub library: Arc<Library>,
    pub share: (&'a Name, ShareId),
    pub scope: Scope,
    /// The sizes and hashes in the newest version, which must be safe elsewhere. With them the last
    /// version that was fetched goes too, but for those bytes.
    pub coming: Option<HashSet<(u64, Hash)>>,
    pub granted: GrantedFiles,
}

impl Pruning<'_> {
    /// `offered` names a version that may be about to be published. It is asked after the library.
    pub async fn run(
        self,
        leave: Leave,
        offered: impl FnOnce() -> Option<Hash> + Send + 'static,
    ) -> Result<Freed, Refusal> {
        let Self { client, home, library, share: (name, share), scope, coming, granted } = self;
        let alone = match lock(home, name, File::lock).await {
            // A `share` that was under way would have made the file.
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => None,
            alone => Some(alone.map_err(local)?),
        };
        let versions = client.kept_versions(name.clone()).await?;
        let kept = Vec::from_iter(versions.iter().map(|version| version.root));
        let (view, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
        let leave = leave.as_of(&kept, view.newest.root);
        let published = Some(view.newest.root).filter(|_| view.publisher == myself.name);
        let is_awaited = kept.is_empty()
            && published.is_some()
            && !client.mirrors(name.clone()).await?.is_empty();
        let (home, name) = (home.clone(), name.clone());
        blocking(move || {
            let (_alone, mut staying) = (alone, HashSet::<Hash>::from_iter(kept.clone()));
            if kept.is_empty() {
                library.clear_bases(&name)?;
            }
            // The next version builds on this one, and a killed `share` may yet have published it. After
            // an unshare, it shows the mirrors that have yet to delete theirs that a copy is left.
            if !kept.is_empty() || is_awaited {
                let is_fetched =
                    |root: &Hash| Store(&home).share(&name).join(root.to_string()).exists();
                let last = library.newest(share)?.map(|version| version.root);
                staying.extend(last.filter(|root| coming.is_none() || !is_fetched(root)));
            }
            let mut roots = library.versions(share)?;
            let offered = offered().filter(|_| !kept.is_empty() && coming.is_none());
            roots.retain(|root| !staying.contains(root) && Some(*root) != offered);
            let (home, library, share, scope) = (&home, &*library, (&name, share), &scope);
            let (kept, coming, granted) = (&kept, coming.as_ref(), &granted);
            Gate { home, library, share, scope, kept, coming, granted, published }
                .pass(&roots, leave)
        })
        .await
    }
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
