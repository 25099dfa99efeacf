//! Looks names up in a version, on this device or at the peers.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::{Capability, Client, Inventory};
use countdown_content::{Catalog, Kind};
use countdown_model::query::ShareView;
use countdown_model::upkeep::Check;
use countdown_model::{FrameKind, Hash, Name, Refusal, Scope, SharePath};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::context::Context;

/// Where to look names up.
pub enum Contents {
    /// This device has the version's catalog.
    Local(Catalog),
    /// Peers list it, at a unit a page. A name that does not exist costs nothing.
    Listed(Capability),
}

impl Contents {
    /// At least all that `scope` shows.
    pub async fn entries(&self, scope: &Scope) -> Result<BTreeMap<SharePath, Kind>, Refusal> {
        Ok(match self {
            Self::Local(catalog) => catalog.entries(scope)?,
            Self::Listed(capability) => entries_of(capability.walk(None).await?),
        })
    }
}

/// The paths of the share's mirrors, if they are all that there is in the version `root`, or else in
/// the newest, which is then named. Only its manifest can tell: the ledger sees no names, and a
/// listing of those paths shows nothing beside them.
pub async fn held_in_parts(
    context: &Context,
    client: &Client,
    name: &Name,
    root: Option<Hash>,
) -> Option<(Hash, Scope)> {
    let (share, mirrors) =
        tokio::try_join!(client.share(name.clone()), client.mirrors(name.clone())).ok()?;
    let version = match root {
        None => Some(share.newest).filter(|_| share.unconfirmed.is_none())?,
        Some(root) => {
            let kept = client.kept_versions(name.clone()).await.ok()?;
            kept.iter().find(|it| it.root == root)?.view?.version
        }
    };
    let parts = || mirrors.iter().map(|it| &it.scope).filter(|it| **it != Scope::everything());
    let paths = parts().flat_map(Scope::paths).cloned().collect();
    let all = Scope::new(paths, parts().flat_map(Scope::frames).cloned().collect()).ok()?;
    let root = version.root;
    let is_all = match context.library().ok()?.catalog(share.id, root) {
        Ok(catalog) => catalog.is_within(&all).ok()?,
        Err(_) => {
            let check = || Check::Within { root, scope: all.clone() };
            let asked =
                mirrors.iter().map(|it| client.check_copy(it.endpoint.as_ref(), name, check()));
            FuturesUnordered::from_iter(asked).any(async |it| matches!(it, Ok(Some(_)))).await
        }
    };
    Some((root, all.stated_as(FrameKind::Folders).ok()?)).filter(|_| is_all)
}

/// For an owner: runs `work` on the version `root`, or else on the newest. See [`with_contents`].
pub async fn as_owner<T>(
    context: &Context,
    client: &Client,
    name: &Name,
    root: Option<Hash>,
    parts: &[Scope],
    work: impl AsyncFnOnce(&Contents) -> Result<T, Refusal>,
) -> Result<T> {
    let (share, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    if !share.owners.contains(&myself.name) {
        bail!(not_an_owner(name));
    }
    let root = root.unwrap_or(share.newest.root);
    with_contents(context, client, &share, root, parts, work).await
}

/// For owners and administrators. A device that has no copy of the version lists it, under a capability
/// that lasts as long as `work`. If peers do not hold all of it, that has the first of `parts` that they hold.
pub async fn with_contents<T>(
    context: &Context,
    client: &Client,
    share: &ShareView,
    root: Hash,
    parts: &[Scope],
    work: impl AsyncFnOnce(&Contents) -> Result<T, Refusal>,
) -> Result<T> {
    if let Ok(catalog) = context.library()?.catalog(share.id, root) {
        return Ok(work(&Contents::Local(catalog)).await?);
    }
    let _listing = context.out.waiting("listing");
    let grant = |scope| client.grant_lookup(share.name.clone(), root, scope);
    let look = async {
        let mut issued = grant(None).await;
        for part in parts {
            if matches!(issued, Err(Refusal::Unheld(_))) {
                issued = grant(Some(part.clone())).await;
            }
        }
        let cap = issued?;
        let result = work(&Contents::Listed(client.capability(cap))).await;
        match client.revoke(cap).await {
            Ok(_) => Ok(result),
            Err(refusal) => Err(result.err().unwrap_or(refusal)),
        }
    };
    Ok(Client::provisionally(look).await??)
}

pub fn not_an_owner(share: &Name) -> Refusal {
    Refusal::Denied(format!(
        "the share `{share}` belongs to other devices; `countdown owners {share}` lists them"
    ))
}

/// What each path of a walk is.
pub fn entries_of(Inventory { files, links, dates, .. }: Inventory) -> BTreeMap<SharePath, Kind> {
    let files = files.into_iter().map(|(path, entry)| (path, Kind::File(entry)));
    let links = links.into_iter().map(|(path, link)| (path, Kind::Link(link)));
    let folders = dates.into_iter().map(|(path, date)| (path, Kind::Folder(Some(date))));
    files.chain(links).chain(folders).collect()
}
