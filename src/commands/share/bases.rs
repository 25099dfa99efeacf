//! Brings the library's record of what this device has published up to date with the group.

use std::fs;

use anyhow::Result;
use countdown_client::Client;
use countdown_content::{Bases, Library};
use countdown_model::query::{DeviceView, KeptVersion, ShareView};
use countdown_model::{Hash, Name, Scope};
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

impl Seen {
    fn load(home: &Home, name: &Name) -> Result<Self> {
        Ok(home.load(&format!("published-{name}.json"))?.unwrap_or_default())
    }
}

/// Turns what release 0.4 kept into bases. Do it before this device's mirror starts, as that moves
/// the versions into its store, and they then no longer tell which folder they came from.
pub fn import_earlier_bases(home: &Home, library: &Library) {
    let share_of = |entry: fs::DirEntry| {
        let file = entry.file_name().into_string().ok()?;
        file.strip_prefix("published-")?.strip_suffix(".json")?.parse().ok()
    };
    let import = |name: &Name| -> Result<()> {
        let (Seen { parts, .. }, bases) = (Seen::load(home, name)?, library.bases(name));
        let has_any = || parts.iter().any(|(_, root)| library.unbound_catalog(name, *root).is_ok());
        if bases.is_empty() && !bases.is_damaged() && has_any() {
            library.import_bases(name, &parts)?;
        }
        Ok(())
    };
    for name in fs::read_dir(home.path()).into_iter().flatten().flatten().filter_map(share_of) {
        if let Err(error) = import(&name) {
            tracing::warn!(share = %name, "cannot note which folder it was shared from: {error:#}");
        }
    }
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
    let is_alone = share.owners.len() == 1;
    if let Some(root) = published_unawares(client, share, &bases).await? {
        block_in_place(|| library.confirm_bases(name, root))?;
    } else if bases.is_imported() || (bases.is_empty() && (!bases.is_damaged() || is_alone)) {
        let Seen { mut parts, is_behind } = Seen::load(home, name)?;
        // A home that was put back may be older than its device's last version.
        let made_it = is_alone || library.catalog(share.id, share.newest.root).is_ok();
        let has_newest = share.publisher == myself.name && made_it && !is_behind;
        if has_newest {
            parts = vec![(Scope::everything(), share.newest.root)];
        }
        if bases.last().is_none_or(|(root, _)| has_newest && root != share.newest.root) {
            block_in_place(|| library.import_bases(name, &parts))?;
        }
        if is_alone {
            block_in_place(|| library.give_base_to_strangers(name))?;
        }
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
