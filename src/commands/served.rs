//! Finds the files that this device serves from the destination of a `get`.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, LibraryError};
use countdown_model::{Hash, Refusal, ShareId, SharePath};
use tokio::runtime::Handle;

/// The files in `dest` that this device serves, as paths in `dest`: those of every version that a
/// holder's capability names, and of the newest version of any share but `own`. It blocks.
pub(super) fn files_in(
    dest: &Path,
    library: &Path,
    (client, runtime): (&Client, &Handle),
    own: ShareId,
) -> Result<Vec<SharePath>, LibraryError> {
    if !library.is_dir() {
        return Ok(Vec::new());
    }
    let library = Library::open(library)?;
    let shares = library.bound_shares()?;
    let ask = || runtime.block_on(granted_versions(client, &shares));
    let granted = std::thread::scope(|it| it.spawn(ask).join()).ok().and_then(Result::ok);
    let (mut ways, mut files) = (BTreeMap::new(), Vec::new());
    let mut in_dest = |top: &Arc<Path>, path: &Path| {
        let find = || (way_from(top, dest), way_from(dest, top));
        let path = match ways.entry(top.clone()).or_insert_with(find) {
            (Some(to_dest), _) => path.strip_prefix(to_dest).ok()?.into(),
            (None, to_top) => to_top.as_ref()?.join(path),
        };
        path.to_str()?.parse().ok()
    };
    for share in shares {
        let mut roots = match granted.as_ref().map(|it| it.get(&share)) {
            Some(Some(roots)) => roots.clone(),
            // The library outlasts a share that has ended.
            Some(None) => continue,
            // With no answer from the group, any version may be granted.
            None => library.versions(share)?,
        };
        let newest = library.newest(share).ok().flatten().filter(|_| share != own);
        roots.extend(newest.map(|version| version.root));
        files.extend(library.served_files(share, &roots, &mut in_dest));
    }
    Ok(files)
}

/// The versions that holders' capabilities name, for each of the `shares` that this device still serves.
async fn granted_versions(
    client: &Client,
    shares: &BTreeSet<ShareId>,
) -> Result<BTreeMap<ShareId, Vec<Hash>>, Refusal> {
    let mut granted = BTreeMap::new();
    let views = if shares.is_empty() { Vec::new() } else { client.shares().await? };
    for share in views.into_iter().filter(|it| !it.ended && shares.contains(&it.id)) {
        let kept = client.kept_versions(share.name).await?;
        granted
            .insert(share.id, kept.iter().filter(|it| it.has_holders).map(|it| it.root).collect());
    }
    Ok(granted)
}

/// The path of `inner` in `outer`, if it is there, also if one is seen through another mount.
pub(super) fn way_from(outer: &Path, inner: &Path) -> Option<PathBuf> {
    let inode = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let (outer, inner) = (inode(&resolved(outer))?, resolved(inner));
    let top = inner.ancestors().find(|folder| inode(folder) == Some(outer))?;
    Some(inner.strip_prefix(top).ok()?.into())
}

/// Where `path` leads once the folders that it lacks are made.
pub(super) fn resolved(path: &Path) -> PathBuf {
    let mut real = Path::new(".").canonicalize().unwrap_or_default();
    for part in path.components() {
        match part {
            Component::ParentDir => _ = real.pop(),
            part => real.push(part),
        }
        real = real.canonicalize().unwrap_or(real);
    }
    real
}
