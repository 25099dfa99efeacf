//! Lists a share's newest version, for a publication that cannot do with the library's record of it.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::{Client, Inventory};
use countdown_content::{Kind, Library, Listed};
use countdown_mirror::WithdrawnList;
use countdown_model::query::ShareView;
use countdown_model::{Hash, Refusal, Scope};

use super::Share;
use super::start::Start;
use crate::commands::scope::{Contents, as_owner};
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
    let everything = Selection::default();
    let listed = async {
        let listed =
            as_owner(context, client, name, Some(newest.root), &everything, all_of).await?;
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
        let list = async |newest: &Contents| newest.entries(scope).await;
        let (newest, everything) = (Some(share.newest.root), Selection::default());
        // If that cannot be listed, every name is new.
        let newest = as_owner(context, client, &share.name, newest, &everything, list).await;
        let mine = library.unbound_catalog(&share.name, root)?.entries(scope)?;
        Ok(doubts.require_no_exposure(share, &self.folder, &mine, &newest.unwrap_or_default())?)
    }
}
