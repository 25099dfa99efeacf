//! What a device does with work that is later than the backup from which its group was restored.
//!
//! The ledger cannot keep a version that it has never heard of, and this device's store may have its
//! only copy. So a mirror changes nothing until an owner shares again. Before anything in the store
//! is deleted or replaced, it is set aside, unless the newest version has all of the later files.

use std::collections::HashSet;
use std::path::PathBuf;

use countdown_client::Client;
use countdown_content::{Catalog, Library, LibraryError};
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::{FromMirror, KeptFolders, Upkeep};
use countdown_model::{Hash, Name, Refusal, Scope};
use countdown_wire::Home;
use futures::{StreamExt, stream};

use crate::aside::name_objects;
use crate::calls::serving;
use crate::holding::LocalShare;
use crate::other_groups::{in_stores, other_groups_folders};
use crate::records::UNLISTED;
use crate::store::Store;
use crate::{ShareRecords, blocking, local};

/// With more unknown versions than this, setting a store aside takes less than comparing them.
const MOST_COMPARED: usize = 16;
const PEERS_ASKED_AT_ONCE: usize = 64;

/// Each peer that answers, with each share of which it has later work. The backup may know of neither
/// the appointment nor the share, so all peers are asked. See [`Upkeep::LaterWork`] for `share`.
pub async fn find_later_work(client: &Client, share: &Name) -> Result<Vec<(Name, Name)>, Refusal> {
    let ask = async |(peer, at): (Name, Endpoint)| {
        let shares = ask_one_for_later_work(client, &at, share).await.unwrap_or_default();
        Vec::from_iter(shares.into_iter().map(|it| (peer.clone(), it)))
    };
    Ok(stream::iter(serving(client).await?).map(ask).buffered(PEERS_ASKED_AT_ONCE).concat().await)
}

/// The same for one peer. `None` if it does not answer.
pub async fn ask_one_for_later_work(
    client: &Client,
    peer: &Endpoint,
    share: &Name,
) -> Option<Vec<Name>> {
    match client.ask_peer(peer, share, Upkeep::LaterWork).await {
        Ok(FromMirror::Shares(shares)) => Some(shares),
        _ => None,
    }
}

/// Whether `version` has just the paths of the later work on `share`, for each peer that holds any and answers.
pub async fn has_names_of_later_work(
    client: &Client,
    share: &Name,
    version: &Catalog,
) -> Result<bool, Refusal> {
    let names = hash_of_names(version)?;
    let ask = async |(_, at): (Name, Endpoint)| {
        Vec::from_iter(client.ask_peer(&at, share, Upkeep::LaterNames(names)).await.ok())
    };
    let peers = stream::iter(serving(client).await?);
    let answers = peers.map(ask).buffered(PEERS_ASKED_AT_ONCE).concat().await;
    Ok(!answers.is_empty() && answers.iter().all(|it| *it == FromMirror::Checked(true)))
}

/// What this device compares that with. It waits for the disk.
pub(crate) fn later_names(share: &LocalShare) -> Result<Hash, Refusal> {
    let unknown = ShareRecords::new(&share.home).unknown_versions(&share.name)?;
    let latest = *unknown.first().ok_or(Refusal::NotHere)?;
    Ok(hash_of_names(&share.library.unbound_catalog(&share.name, latest)?)?)
}

fn hash_of_names(version: &Catalog) -> Result<Hash, LibraryError> {
    let mut hasher = blake3::Hasher::new();
    for path in version.entries(&Scope::everything())?.keys() {
        hasher.update(path.as_str().as_bytes()).update(&[0]);
    }
    Ok(Hash(hasher.finalize().into()))
}

/// What `mirror` keeps of `share`, and no command deletes.
pub async fn ask_what_is_set_aside(
    client: &Client,
    mirror: &Endpoint,
    share: &Name,
) -> Result<KeptFolders, Refusal> {
    match client.ask_peer(mirror, share, Upkeep::SetAside).await? {
        FromMirror::SetAside(folders) => Ok(folders),
        _ => Err(Refusal::NoPeer),
    }
}

/// This device's answer to that.
pub(crate) async fn folders_set_aside(home: &Home, share: Name) -> KeptFolders {
    let home = home.clone();
    blocking(move || {
        let named = |all: Vec<PathBuf>| Vec::from_iter(all.iter().map(|it| in_stores(&home, it)));
        let mut set_aside = named(ShareRecords::new(&home).set_aside(&share));
        set_aside.sort();
        KeptFolders { set_aside, of_other_groups: named(other_groups_folders(&home, &share)) }
    })
    .await
}

/// Each peer that answers and has another group's store of `share`, with its folders. The backup may not
/// know of the appointment, so all peers are asked.
pub async fn find_other_groups(
    client: &Client,
    share: &Name,
) -> Result<Vec<(Name, Vec<String>)>, Refusal> {
    let ask = async |(peer, at): (Name, Endpoint)| {
        let kept = ask_what_is_set_aside(client, &at, share).await.unwrap_or_default();
        Vec::from_iter(Some((peer, kept.of_other_groups)).filter(|it| !it.1.is_empty()))
    };
    Ok(stream::iter(serving(client).await?).map(ask).buffered(PEERS_ASKED_AT_ONCE).concat().await)
}

/// Refuses while the ledger's newest version may be older than this mirror's.
pub(crate) async fn require_not_ahead(
    client: &Client,
    LocalShare { home, library, .. }: &LocalShare,
    appointment: &Appointment,
) -> Result<(), Refusal> {
    let (share, id) = (&appointment.share, appointment.share_id);
    let unknown = ShareRecords::new(home).unknown_versions(share)?;
    if appointment.ended || unknown.is_empty() {
        return Ok(());
    }
    let library = library.clone();
    let own = blocking(move || library.newest(id)).await.ok().flatten();
    let is_known =
        own.is_some_and(|it| !unknown.contains(&it.root) && !unknown.contains(&UNLISTED));
    // The appointment may be from just before the publication that confirmed the share.
    let is_confirmed = |it: ShareView| it.unconfirmed.is_none() && it.newest == appointment.newest;
    if is_known || is_confirmed(client.share(share.clone()).await?) {
        return Ok(());
    }
    Err(Refusal::Unavailable(format!(
        "it holds a version that the restored group does not know, which may be later work; \
         have an owner repeat its usual `share` of `{share}`, which takes that work up or says what to do"
    )))
}

/// For an ended share. One that ended before the backup may have been shared since, so only a repeated `unshare`
/// has its copy deleted.
pub(crate) async fn require_unshared_since_restore(
    client: &Client,
    Appointment { share, must_prune, .. }: &Appointment,
) -> Result<(), Refusal> {
    if *must_prune || client.share(share.clone()).await?.unconfirmed.is_none() {
        return Ok(());
    }
    Err(Refusal::Unavailable(format!(
        "it keeps its copy, as `{share}` may have been shared again after the backup; run \
         `countdown unshare {share}` again to delete it"
    )))
}

/// Call it once this mirror has all of the ledger's newest version.
pub(crate) fn keep_later_work(
    share: &LocalShare,
    appointment: &Appointment,
) -> Result<(), Refusal> {
    set_aside_unless(share, |unknown| {
        are_within(&share.library, appointment, unknown).unwrap_or(false)
    })
}

/// Call it before deleting from the store of `share`. It waits for the disk.
pub(crate) fn set_later_work_aside(share: &LocalShare) -> Result<(), Refusal> {
    set_aside_unless(share, |_| false)
}

fn set_aside_unless(
    LocalShare { home, name: share, .. }: &LocalShare,
    are_safe: impl FnOnce(&[Hash]) -> bool,
) -> Result<(), Refusal> {
    let records = ShareRecords::new(home);
    let unknown = records.unknown_versions(share)?;
    let Some(&latest) = unknown.first() else { return Ok(()) };
    let own = Store(home).own_names(share);
    // Nothing is deleted from such a store, and this group's own will get its later work.
    if own.is_another_groups() {
        return Ok(());
    }
    if own.has_files().map_err(local)? && !are_safe(&unknown) {
        let aside = Store(home).link_aside(share, latest).map_err(local)?;
        let mut versions = records.versions_at_hand(share)?;
        versions.retain(|it| it.is_only_in_store || unknown.contains(&it.root));
        versions.sort_by_key(|it| unknown.iter().position(|root| *root == it.root));
        name_objects(&aside, &versions);
        let aside = aside.display();
        tracing::warn!(%share, "files that the restored group does not know are kept in {aside}");
    }
    records.clear_unknown_versions(share, &unknown)
}

/// Whether the appointed part of the newest version has the bytes of every file in the versions
/// `roots`. The device may hold more of those than it is now appointed to.
fn are_within(library: &Library, of: &Appointment, roots: &[Hash]) -> Result<bool, LibraryError> {
    let contents = |version: Catalog, scope| -> Result<HashSet<_>, LibraryError> {
        let entries = version.entries(scope)?;
        Ok(entries.values().filter_map(|kind| Some(kind.file()?.content())).collect())
    };
    if roots.len() > MOST_COMPARED {
        return Ok(false);
    }
    let everything = Scope::everything();
    let newest = contents(library.catalog(of.share_id, of.newest.root)?, &of.scope)?;
    for &root in roots.iter().filter(|root| **root != of.newest.root) {
        if !contents(library.unbound_catalog(&of.share, root)?, &everything)?.is_subset(&newest) {
            return Ok(false);
        }
    }
    Ok(true)
}
