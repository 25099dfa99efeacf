//! Lists a share's newest version, for a publication that cannot do with the library's record of it.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::{Client, Inventory};
use countdown_content::{Kind, Library};
use countdown_mirror::{WithdrawnList, has_names_of_later_work};
use countdown_model::query::ShareView;
use countdown_model::{Hash, Refusal, Scope, SharePath};
use countdown_publishing::{Allowed, Excludes, Listed};

use super::Share;
use super::later_work::holders_of_later_work;
use super::start::Start;
use crate::contents::{Contents, as_owner, held_in_parts};
use crate::context::Context;

/// One that cannot be listed is given up only if that is `allowed` for all of the folder.
pub(super) async fn list(
    context: &Context,
    client: &Client,
    share: &ShareView,
    allowed: Allowed,
) -> Result<Listed> {
    let ShareView { name, publisher, newest, .. } = share;
    let list = async |part: Option<Scope>| {
        as_owner(context, client, name, Some(newest.root), part.as_slice(), all_of).await
    };
    let listed = async {
        let listed = match list(None).await {
            Ok(listed) => listed,
            Err(error) => {
                let parts = held_in_parts(context, client, name, Some(newest.root)).await;
                list(Some(parts.ok_or(error)?.1)).await?
            }
        };
        WithdrawnList::of(&context.home, name, &share.creator).copy_newest(client, share).await?;
        anyhow::Ok(listed)
    };
    let error = match listed.await {
        Ok(listed) => return Ok(listed),
        Err(_) if allowed.revert && allowed.delete_unseen => return Ok(Listed::Gone),
        Err(error) => error,
    };
    // It was pruned after the backup. The mirror sets its later work aside if the folder lacks any.
    let holders = holders_of_later_work(client, share).await?;
    if let Some(peer) = holders.first() {
        let is_full = |it: &(_, Scope)| holders.contains(&it.0) && it.1 == Scope::everything();
        if allowed.revert && share.appointments.iter().any(is_full) {
            return Ok(Listed::Gone);
        }
        bail!(Refusal::Unavailable(format!(
            "cannot list the backup's version of `{name}` ({error}), and `{peer}` holds later work; \
             share what `countdown mirror export` writes there with --allow-revert --delete-unseen"
        )));
    }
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
        if doubts.is_empty()
            || start.live().is_some_and(|it| self.is_delivery && doubts.are_of_former_owners(it))
        {
            return Ok(());
        }
        let (version, mut newest) = (library.unbound_catalog(&self.name, root)?, BTreeMap::new());
        if let Some(share) = start.live() {
            // A copy of a mirror's tree has only names that were published.
            if self.allow_revert
                && share.unconfirmed.is_some()
                && !doubts.await_an_owner(share)
                && has_names_of_later_work(client, &self.name, &version).await?
            {
                return Ok(());
            }
            let list = async |newest: &Contents| newest.entries(scope).await;
            let root = Some(share.newest.root);
            // If that cannot be listed, every name is new.
            let listed = as_owner(context, client, &self.name, root, &[], list).await;
            newest = listed.unwrap_or_default();
        }
        Ok(doubts.require_no_exposure(
            &self.name,
            &self.folder,
            &version.entries(scope)?,
            &newest,
        )?)
    }
}
