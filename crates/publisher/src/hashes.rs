//! Looks up paths in a share's newest version, wherever that is.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_client::{Client, Listed};
use countdown_content::{FileEntry, Kind};
use countdown_model::delivery::{Content, link_hash};
use countdown_model::query::ShareView;
use countdown_model::{Name, Refusal, Scope, SharePath};
use countdown_receiver::{Found, Hashes};
use futures::{StreamExt, TryStreamExt, stream};

use crate::contents::{Contents, with_contents};
use crate::context::Context;

/// How many names are looked up at once in a version that only peers have.
const LOOKUPS: usize = 16;
/// How many versions may replace the one that is being looked at.
const TRIES: usize = 64;

/// What it has at `paths`. It blocks between its awaits.
pub(super) async fn newest_hashes(
    context: &Context,
    client: &Client,
    name: &Name,
    paths: &[SharePath],
) -> Result<Hashes> {
    let kinds = newest_kinds(context, client, client.share(name.clone()).await?, paths).await?;
    let top = || (SharePath::root(), Kind::Folder(None));
    let with_top = kinds.into_iter().flat_map(|it| it.into_iter().chain([top()]));
    Ok(with_top.map(|(path, kind)| (path, found_of(kind))).collect())
}

/// The same in full. `None` if the share has ended.
pub(super) async fn newest_kinds(
    context: &Context,
    client: &Client,
    share: ShareView,
    paths: &[SharePath],
) -> Result<Option<BTreeMap<SharePath, Kind>>> {
    in_newest(context, client, share, async |newest| kinds_in(newest, paths).await.map(Some)).await
}

/// The files that it has among the `frames`. It blocks between its awaits.
pub(super) async fn newest_frames(
    context: &Context,
    client: &Client,
    name: &Name,
    frames: &Scope,
) -> Result<Vec<SharePath>> {
    let share = client.share(name.clone()).await?;
    in_newest(context, client, share, async |newest| frames_in(newest, frames).await).await
}

/// A share that has ended has nothing.
async fn in_newest<T: Default>(
    context: &Context,
    client: &Client,
    mut share: ShareView,
    look_up: impl AsyncFn(&Contents) -> Result<T, Refusal>,
) -> Result<T> {
    let mut tries = 1..TRIES;
    loop {
        if share.ended {
            return Ok(T::default());
        }
        let root = share.newest.root;
        let found = with_contents(context, client, &share, root, &[], &look_up).await;
        if found.is_err() {
            share = client.share(share.name.clone()).await?;
        }
        // Peers may let go of a version as soon as another owner has replaced it.
        if share.newest.root == root || tries.next().is_none() {
            return found;
        }
    }
}

async fn kinds_in(
    version: &Contents,
    paths: &[SharePath],
) -> Result<BTreeMap<SharePath, Kind>, Refusal> {
    let look_up = async |path: SharePath| {
        let kind = match version {
            Contents::Local(catalog) => catalog.kind_of(&path)?,
            Contents::Listed(capability) => match capability.stat(&path).await {
                Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => None,
                kind => Some(kind?),
            },
        };
        Ok::<_, Refusal>(kind.map(|it| (path, it)))
    };
    let found = stream::iter(paths.iter().cloned()).map(look_up).buffer_unordered(LOOKUPS);
    found.try_filter_map(async |it| Ok(it)).try_collect().await
}

/// All of `kind` but its time.
pub(super) fn found_of(kind: Kind) -> Found {
    match kind {
        Kind::Folder(_) => Found::Folder,
        Kind::Link(link) => Found::Link(link_hash(link.target().as_bytes())),
        Kind::File(FileEntry { size, hash, attributes, .. }) => {
            Found::File(Some(Content { size, hash, executable: attributes.executable }))
        }
    }
}

async fn frames_in(version: &Contents, frames: &Scope) -> Result<Vec<SharePath>, Refusal> {
    let capability = match version {
        Contents::Local(catalog) => return Ok(catalog.files(frames, |path, _| path)?),
        Contents::Listed(capability) => capability,
    };
    let mut found = Vec::new();
    for folder in BTreeSet::from_iter(frames.frames().iter().map(|it| &it.folder)) {
        let entries = match capability.list(folder).await {
            Ok(Listed::Folder { entries, .. }) => entries,
            Ok(_) | Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => continue,
            Err(refusal) => return Err(refusal),
        };
        let files = entries.iter().filter(|it| it.kind.file().is_some());
        let paths = files.filter_map(|it| folder.join(&it.name).ok());
        found.extend(paths.filter(|it| frames.covers(it)));
    }
    Ok(found)
}
