//! Whether the paths of `revoke` or `access` are the ones that were meant.
//!
//! A mistyped path meets only the grants of folders above it, so the answer for it looks like one for
//! the right path. A path is right if a grant names it, or if a recent version has it.

use std::cmp::Reverse;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::limits::{PATH_BYTES, SCOPE_BYTES};
use countdown_model::{Name, Refusal, Scope, escape};

use super::scope::as_owner;
use crate::context::Context;
use crate::input::Selection;

/// A path is looked for in this many of the latest versions, since grants of each may be live.
const VERSIONS_SEARCHED: usize = 16;

/// A path that no grant names, and that could not be looked for.
pub struct Doubt {
    pub item: String,
    pub why: anyhow::Error,
    /// Without live grants, no spelling could have found more.
    pub has_live_grants: bool,
}

/// Fails if an item of `typed` is known to match nothing.
pub async fn check_spelling(
    context: &Context,
    client: &Client,
    share: &Name,
    typed: Option<Scope>,
) -> Result<Option<Doubt>> {
    let Some(typed) = typed.filter(|it| *it != Scope::everything()) else { return Ok(None) };
    let (mut items, has_live_grants) = client.not_granted(share.clone(), typed.clone()).await?;
    let searched = drop_found(context, client, share, typed, &mut items).await;
    let Some(item) = items.first().and_then(|it| it.items().next()) else { return Ok(None) };
    match searched {
        Err(why) => Ok(Some(Doubt { item, why, has_live_grants })),
        Ok(()) => bail!(Refusal::NoSuchName(format!(
            "`{item}` matches nothing in `{share}`, so grants of the path that you meant were not \
             found; check its spelling, and give it from the top of the share"
        ))),
    }
}

/// Fails if a grant names a line of the list with its spaces, since a revocation leaves those out.
pub async fn check_spaces(client: &Client, share: &Name, asked: &Selection) -> Result<()> {
    for items in Vec::from_iter(asked.padded_items()).chunks(SCOPE_BYTES / PATH_BYTES / 2) {
        let scope = Scope::parse(items)?;
        let (unnamed, _) = client.not_granted(share.clone(), scope.clone()).await?;
        let named = scope.apart().find(|item| !unnamed.contains(item));
        if let Some(item) = named.and_then(|it| it.items().next()) {
            bail!(Refusal::BadInput(format!(
                "the revocation stands for the list's lines without their spaces, but a grant names \
                 `{}`; revoke that with --path, or remove the spaces from the list",
                escape(&item)
            )));
        }
    }
    Ok(())
}

/// Takes out the items that one of the latest versions has. Each version is listed at most once.
async fn drop_found(
    context: &Context,
    client: &Client,
    name: &Name,
    typed: Scope,
    items: &mut Vec<Scope>,
) -> Result<()> {
    if items.is_empty() {
        return Ok(());
    }
    let (share, mut versions) =
        tokio::try_join!(client.share(name.clone()), client.kept_versions(name.clone()))?;
    versions.sort_by_key(|it| Reverse(it.view.map(|view| view.number)));
    let (library, asked) = (context.library()?, Selection::of(typed));
    let listable = versions.iter().filter(|it| {
        it.root == share.newest.root || it.mirrors > 0 || library.catalog(share.id, it.root).is_ok()
    });
    for version in listable.take(VERSIONS_SEARCHED) {
        let missing =
            as_owner(context, client, name, Some(version.root), &asked, async |contents| {
                let mut missing = Vec::new();
                for item in items.iter() {
                    missing.extend((!contents.has(item).await?).then(|| item.clone()));
                }
                Ok(missing)
            });
        *items = missing.await?;
        if items.is_empty() {
            break;
        }
    }
    Ok(())
}
