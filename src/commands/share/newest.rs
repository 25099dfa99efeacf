//! Lists a share's newest version, for a publication that cannot do with the library's record of it.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::{Client, Inventory};
use countdown_content::{Excludes, Kind, Library, Listed};
use countdown_mirror::WithdrawnList;
use countdown_model::query::ShareView;
use countdown_model::{Hash, Refusal, Scope, SharePath};

use super::Share;
use super::start::Start;
use crate::commands::scope::{Contents, as_owner, held_in_parts};
use crate::context::Context;
use crate::input::Selection;

/// One that cannot be listed is given up only if the owner `may_replace` it.
pub(super) async fn list(
    context: &Context,
    client: &Client,
    share: &ShareView,
    may_replace: bool,
) -> Result<Listed> {
    let ShareView { name, publisher, newest, .. } = share;
    let list =
        async |asked| as_owner(context, client, name, Some(newest.root), &asked, all_of).await;
    let listed = async {
        let listed = match list(Selection::default()).await {
            Ok(listed) => listed,
            Err(error) => {
                let parts = held_in_parts(context, client, name, Some(newest.root)).await;
                list(Selection::of(parts.ok_or(error)?.1)).await?
            }
        };
        WithdrawnList::of(&context.home, name, &share.creator).copy_newest(client, share).await?;
        anyhow::Ok(listed)
    };
    let error = match listed.await {
        Ok(listed) => return Ok(listed),
        Err(_) if may_replace => return Ok(Listed::Gone),
        Err(error) => error,
    };
    let kept = client.kept_versions(name.clone()).await?;
    let mirrored = kept.iter().filter(|it| it.mirrors > 0).filter_map(|it| Some(it.view?.number));
    let rescue = mirrored.max().map_or(String::new(), |number| {
        format!(", once the folder has the work of version {number}, which a mirror holds")
    });
    bail!(Refusal::Unavailable(format!(
        "cannot list the newest version of `{name}`, which `{publisher}` published ({error}); try \
         again, or replace it with all of this folder by --allow-revert --delete-unseen{rescue}"
    )))
}

/// The text of the newest version's ignore file. `None` if it has none, or no peer serves that.
pub(super) async fn ignore_text(client: &Client, share: &ShareView) -> Option<String> {
    let path: SharePath = Excludes::FILE.parse().ok()?;
    let scope = Scope::new(vec![path.clone()], Vec::new()).ok()?;
    let fetch = async {
        let cap = client.grant_lookup(share.name.clone(), share.newest.root, Some(scope)).await?;
        let bytes = client.capability(cap).read(&path, 0, Excludes::MAX_BYTES).await;
        client.revoke(cap).await.and(bytes)
    };
    Excludes::text_of(&Client::provisionally(fetch).await.ok()?).ok()
}

async fn all_of(version: &Contents) -> Result<Listed, Refusal> {
    let Contents::Listed(capability) = version else {
        return Ok(Listed::Paths(version.entries(&Scope::everything()).await?, BTreeMap::new()));
    };
    let Inventory { files, folders, links, dates, spellings, .. } = capability.walk(None).await?;
    let files = files.into_iter().map(|(path, entry)| (path, Kind::File(entry)));
    let links = links.into_iter().map(|(path, link)| (path, Kind::Link(link)));
    let folders = folders.into_iter().map(|path| (path, Kind::Folder(None)));
    let dates = dates.into_iter().map(|(path, date)| (path, Kind::Folder(Some(date))));
    Ok(Listed::Paths(files.chain(links).chain(folders).chain(dates).collect(), spellings))
}

impl Share {
    /// Refuses the new names in `scope` of the version `root` while some owner's excludes are in doubt.
    pub(super) async fn require_no_exposure(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        start: &Start,
        (root, scope): (Hash, &Scope),
    ) -> Result<()> {
        let doubts = &start.rules.doubts;
        let Some(share) = start.live().filter(|_| !doubts.is_empty()) else { return Ok(()) };
        if self.is_delivery && doubts.are_of_former_owners(share) {
            return Ok(());
        }
        let list = async |newest: &Contents| newest.entries(scope).await;
        let (newest, everything) = (Some(share.newest.root), Selection::default());
        // If that cannot be listed, every name is new.
        let newest = as_owner(context, client, &share.name, newest, &everything, list).await;
        let mine = library.unbound_catalog(&share.name, root)?.entries(scope)?;
        Ok(doubts.require_no_exposure(share, &self.folder, &mine, &newest.unwrap_or_default())?)
    }
}
