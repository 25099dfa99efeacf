//! Looks up paths in a share's newest version, wherever that is.

use anyhow::Result;
use countdown_client::Client;
use countdown_content::Kind;
use countdown_model::{Name, Refusal, SharePath};
use countdown_receiver::Hashes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::commands::scope::{Contents, with_contents};
use crate::context::Context;

/// How many names are looked up at once in a version that only peers have.
const LOOKUPS: usize = 16;
/// How many versions may replace the one that is being looked at.
const TRIES: usize = 64;

/// The files and folders that it has at `paths`. It blocks between its awaits.
pub(super) async fn newest_hashes(
    context: &Context,
    client: &Client,
    name: &Name,
    paths: &[SharePath],
) -> Result<Hashes> {
    let mut share = client.share(name.clone()).await?;
    let mut tries = 1..TRIES;
    loop {
        if share.ended {
            return Ok(Hashes::new());
        }
        let (root, look_up) =
            (share.newest.root, async |newest: &Contents| hashes_in(newest, paths).await);
        let found = with_contents(context, client, &share, root, &[], look_up).await;
        if found.is_err() {
            share = client.share(name.clone()).await?;
        }
        // Peers may let go of a version as soon as another owner has replaced it.
        if share.newest.root == root || tries.next().is_none() {
            return found;
        }
    }
}

async fn hashes_in(version: &Contents, paths: &[SharePath]) -> Result<Hashes, Refusal> {
    let look_up = async |path: SharePath| {
        let kind = match version {
            Contents::Local(catalog) => catalog.kind_of(&path)?,
            Contents::Listed(capability) => match capability.stat(&path).await {
                Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => None,
                kind => Some(kind?),
            },
        };
        let kind = kind.filter(|it| !matches!(it, Kind::Link(_)));
        Ok::<_, Refusal>(kind.map(|kind| (path, kind.file().map(|it| it.hash))))
    };
    let found = stream::iter(paths.iter().cloned()).map(look_up).buffer_unordered(LOOKUPS);
    let mut found: Hashes = found.try_filter_map(async |it| Ok(it)).try_collect().await?;
    found.insert(SharePath::root(), None);
    Ok(found)
}
