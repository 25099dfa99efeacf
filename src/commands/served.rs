//! Finds the files that this device serves from the destination of a `get`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use countdown_client::Client;
use countdown_content::Library;
use countdown_model::{ShareId, SharePath};
use tokio::runtime::Handle;

/// The files in `dest` that belong to the newest version of any share but `own`, as paths in `dest`.
/// The library outlasts a share that another owner has ended, so the group is asked too. It blocks.
pub(super) fn of_other_shares(
    library: &Path,
    (client, runtime): (&Client, &Handle),
    own: ShareId,
    dest: &Path,
) -> io::Result<Vec<SharePath>> {
    if !library.is_dir() {
        return Ok(Vec::new());
    }
    let catalogs = Library::open(library).and_then(|it| it.newest_catalogs());
    let catalogs = catalogs.map_err(io::Error::other)?;
    let mut ways = BTreeMap::new();
    let mut in_dest = |(top, path): (Arc<Path>, PathBuf)| {
        let find = || (way_from(&top, dest), way_from(dest, &top));
        let path = match ways.entry(top.clone()).or_insert_with(find) {
            (Some(to_dest), _) => path.strip_prefix(to_dest).ok()?.into(),
            (None, to_top) => to_top.as_ref()?.join(path),
        };
        path.to_str()?.parse().ok()
    };
    let others = catalogs.iter().filter(|(share, _)| *share != own);
    let files = others.flat_map(|(share, catalog)| catalog.copies().map(move |it| (*share, it)));
    let mut files = Vec::from_iter(files.filter_map(|(share, it)| Some((share, in_dest(it)?))));
    let ask = || std::thread::scope(|it| it.spawn(|| runtime.block_on(client.shares())).join());
    if !files.is_empty()
        && let Ok(Ok(shares)) = ask()
    {
        let live = BTreeSet::from_iter(shares.iter().filter(|it| !it.ended).map(|it| it.id));
        files.retain(|(share, _)| live.contains(share));
    }
    Ok(files.into_iter().map(|(_, path)| path).collect())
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
