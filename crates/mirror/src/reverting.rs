//! What an owner that has no folder needs of the mirrors, to put files back.

use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{Library, mark_of_path};
use countdown_model::history::cover;
use countdown_model::query::ShareView;
use countdown_model::upkeep::Check;
use countdown_model::{Hash, Refusal, Scope, SharePath};
use countdown_wire::Home;
use futures::stream::{FuturesUnordered, StreamExt};

use crate::manifests::ask_peers;
use crate::{ShareRecords, blocking};

/// Has `library` store the manifest of the version `root`, from any peer. False if none gives it.
pub async fn fetch_manifest(
    (client, home): (&Client, &Home),
    library: Arc<Library>,
    share: &ShareView,
    root: Hash,
) -> Result<bool, Refusal> {
    let (name, id) = (share.name.clone(), share.id);
    let own = library.clone();
    let (is_here, earlier) =
        blocking(move || (own.catalog(id, root).is_ok(), own.earlier(id, None))).await;
    if is_here {
        return Ok(true);
    }
    let mut peers = client.mirrors_and_publisher(name.clone()).await?;
    peers.sort_by_key(|it| (!it.is_deliberate, it.versions_behind));
    let peers = peers.into_iter().filter_map(|it| it.endpoint).collect();
    let is_first = earlier.is_none();
    let Some(manifest) = ask_peers(client, peers, (&name, root), earlier).await else {
        return Ok(false);
    };
    ShareRecords::new(home).record(client, &name, id, &share.creator).await?;
    blocking(move || {
        let mirrored = library.mirrored(&name, id, Vec::new())?;
        mirrored.record(&manifest)?;
        // The next manifest then comes without the folders that it shares with this one.
        if is_first {
            mirrored.set_newest(root)?;
        }
        Ok(true)
    })
    .await
}

/// Those of the `files` of the version `root` that no serving peer has together with that manifest.
pub async fn held_by_no_peer(
    client: &Client,
    share: &ShareView,
    root: Hash,
    mut files: Vec<SharePath>,
) -> Result<Vec<SharePath>, Refusal> {
    if files.is_empty() {
        return Ok(files);
    }
    let scope = Scope::new(cover(files.iter().cloned()), Vec::new())?;
    let peers = client.mirrors_and_publisher(share.name.clone()).await?;
    let mut answers = FuturesUnordered::from_iter(peers.iter().map(async |peer| {
        let check = Check::Lacking { root, scope: scope.clone(), except: None };
        (&peer.scope, client.check_copy(peer.endpoint.as_ref(), &share.name, check).await)
    }));
    while !files.is_empty()
        && let Some((served, answer)) = answers.next().await
    {
        if let Ok(Some(lacking)) = answer {
            files.retain(|it| !served.covers(it) || lacking.contains(&mark_of_path(it)));
        }
    }
    Ok(files)
}
