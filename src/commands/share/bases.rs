//! Brings the library's record of what this device has published up to date with the group.

use anyhow::Result;
use countdown_client::Client;
use countdown_content::{Bases, Library};
use countdown_model::query::{DeviceView, KeptVersion, ShareView};
use countdown_model::{Hash, Scope};
use countdown_wire::Home;
use serde::Deserialize;
use tokio::task::block_in_place;

/// What release 0.4 kept in the home.
#[derive(Default, Deserialize)]
struct Seen {
    /// For each path, the last of these versions whose scope covers it.
    parts: Vec<(Scope, Hash)>,
    /// Whether the newest version may have parts that the folder lacks, as after `--path`.
    is_behind: bool,
}

/// The bases that hold before the next version of `share`.
pub(super) async fn settle(
    home: &Home,
    client: &Client,
    library: &Library,
    share: &ShareView,
    myself: &DeviceView,
) -> Result<Bases> {
    let (name, bases) = (&share.name, library.bases(&share.name));
    if let Some(root) = published_unawares(client, share, &bases).await? {
        block_in_place(|| library.confirm_bases(name, root))?;
    } else if bases.is_empty() && (!bases.is_damaged() || share.owners.len() == 1) {
        let file = format!("published-{name}.json");
        let Seen { mut parts, is_behind } = home.load(&file)?.unwrap_or_default();
        // A home that was put back may be older than its device's last version.
        let made_it =
            share.owners.len() == 1 || library.catalog(share.id, share.newest.root).is_ok();
        if share.publisher == myself.name && made_it && !is_behind {
            parts = vec![(Scope::everything(), share.newest.root)];
        }
        block_in_place(|| library.import_bases(name, &parts, share.owners.len() == 1))?;
    } else {
        return Ok(bases);
    }
    Ok(library.bases(name))
}

/// The version of a run that ended before it heard that the version was published.
async fn published_unawares(
    client: &Client,
    share: &ShareView,
    bases: &Bases,
) -> Result<Option<Hash>> {
    if bases.pending().any(|(root, _)| root == share.newest.root) {
        return Ok(Some(share.newest.root));
    }
    if bases.pending().all(|(_, follows)| follows + 1 >= share.number) {
        return Ok(None);
    }
    let kept = client.kept_versions(share.name.clone()).await?;
    let was_published = |(root, follows): &(Hash, u64)| {
        let is_later = |it: &KeptVersion| it.view.is_some_and(|view| view.number > *follows);
        kept.iter().any(|it| it.root == *root && is_later(it))
    };
    Ok(bases.pending().find(was_published).map(|(root, _)| root))
}
