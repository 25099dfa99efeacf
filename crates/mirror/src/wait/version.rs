//! The wait of `tag`, after which the owner may overwrite the files of a version.

use std::sync::Arc;

use countdown_client::Client;
use countdown_content::{FileEntry, Library};
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::AwaitedFile;
use countdown_model::words::some_of;
use countdown_model::{Hash, Name, Refusal, Scope};
use countdown_wire::Home;

use super::originals::{Adoption, adoption};
use super::{Wanted, wait_for_copies};
use crate::blocking;
use crate::manifests::ask_any_peer;
use crate::second_copy::{Apart, lacking_second_copy};

/// Returns once each file of the version `root` has a second copy on some mirror. If only parts of the share have
/// mirrors, that goes for those parts. The mirrors copy it only if a tag or a capability names it.
pub async fn wait_for_version(
    client: &Client,
    home: &Home,
    share: &Name,
    root: Hash,
) -> Result<(), Refusal> {
    let (view, mirrors) =
        tokio::try_join!(client.share(share.clone()), client.mirrors_and_publisher(share.clone()))?;
    let files = files_of(client, home, &view, root).await?;
    let appointed = Vec::from_iter(mirrors.iter().filter(|it| it.is_deliberate));
    let is_mirrored = |file: &&AwaitedFile| {
        appointed.is_empty() || appointed.iter().any(|it| it.scope.covers(&file.path))
    };
    let all = Vec::from_iter(files.iter().filter(is_mirrored));
    let mut rest = lacking(client, home, &mirrors, all, false).await;
    while !rest.is_empty() {
        let may_copy = |it: &&Appointment| {
            !it.is_publisher && rest.iter().any(|file| it.scope.covers(&file.path))
        };
        let peers = Vec::from_iter(mirrors.iter().filter(may_copy).map(|it| it.peer.clone()));
        // A mirror that has reported the version may have lost it since.
        client.check_copies(share.clone()).await?;
        let waited = wait_for_copies(client, share, Wanted::Peers(&peers), |_| ()).await;
        let (now, before) = (client.mirrors_and_publisher(share.clone()).await?, rest.len());
        rest = lacking(client, home, &now, rest, false).await;
        rest = lacking(client, home, &now, rest, true).await;
        if rest.len() == before {
            let why = waited.err().map_or(String::new(), |it| format!(" ({it})"));
            let paths = some_of(rest.iter().map(|it| &it.path));
            return Err(Refusal::Unavailable(format!("no mirror has a copy of {paths}{why}")));
        }
    }
    Ok(())
}

/// Those of `files` that none of the `mirrors` confirms. See [`lacking_second_copy`] for `stores`.
async fn lacking<'a>(
    client: &Client,
    home: &Home,
    mirrors: &[Appointment],
    mut files: Vec<&'a AwaitedFile>,
    stores: bool,
) -> Vec<&'a AwaitedFile> {
    let mut mirrors = Vec::from_iter(mirrors);
    mirrors.sort_by_key(|it| (!it.is_deliberate, it.is_publisher, it.versions_behind));
    for mirror in mirrors {
        if files.is_empty() {
            break;
        }
        let apart = match adoption(client, home, mirror).await {
            Ok(Adoption::Apart | Adoption::Uncompared) => None,
            Ok(_) => Some(Apart::InStore),
            Err(_) => continue,
        };
        files = lacking_second_copy(client, mirror, apart, stores, &files).await.unwrap_or(files);
    }
    files
}

async fn files_of(
    client: &Client,
    home: &Home,
    share: &ShareView,
    root: Hash,
) -> Result<Vec<AwaitedFile>, Refusal> {
    let awaited = |path, it: FileEntry| AwaitedFile::new(path, it.size, it.hash);
    let library = Arc::new(Library::open(home.library_dir())?);
    let (own, id, all) = (library.clone(), share.id, Scope::everything());
    let recorded = move || own.catalog(id, root)?.files(&Scope::everything(), awaited);
    if let Ok(files) = blocking(recorded).await {
        return Ok(files);
    }
    let manifest = ask_any_peer(client, &library, share, root, &all).await?;
    let manifest = manifest
        .ok_or_else(|| Refusal::Unavailable("no serving peer can list its files".into()))?;
    Ok(manifest
        .entries(&all)
        .filter_map(|(path, it)| Some(awaited(path, it.kind.file()?)))
        .collect())
}
