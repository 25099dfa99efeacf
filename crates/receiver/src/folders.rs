//! A home's record of the folder into which it receives each share.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_model::{Name, Refusal, Scope};
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use crate::area::Area;
use crate::store::Store;

const FILE: &str = "receiving.json";

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    folders: BTreeMap<Name, PathBuf>,
}

/// Makes this device, an owner, the receiver of `scope`. Its `serve` then takes deliveries into `folder`.
/// Call it in the turn that deliveries take, so that none goes to an earlier folder afterwards. If the
/// group refuses, the earlier folder stays.
pub async fn receive(
    client: &Client,
    home: &Home,
    share: &Name,
    folder: &Path,
    scope: Scope,
) -> Result<(), Refusal> {
    let failed = |error: io::Error| {
        let folder = countdown_model::escape(&folder.to_string_lossy()).into_owned();
        Refusal::LocalFault(format!("cannot receive into `{folder}`: {error}"))
    };
    let folder = folder.canonicalize().map_err(failed)?;
    Area::of(&folder, share, client.group().network().device()).create().map_err(failed)?;
    client.receive(share.clone(), Some(scope)).await?;
    let save = || {
        let alone = std::fs::File::create(home.path().join("receiving.lock"))?;
        alone.lock()?;
        let mut all = folders(home)?;
        all.insert(share.clone(), folder);
        home.save(FILE, &Stored { folders: all })
    };
    save().map_err(failed)
}

/// The paths that this device now receives into the folder of `store`.
pub(crate) async fn received_into(
    client: &Client,
    home: &Home,
    store: &Store,
) -> Result<Option<Scope>, Refusal> {
    let home = home.clone();
    let (receiving, folders) =
        tokio::try_join!(client.receiving(), crate::disk::wait_for(move || folders(&home)))?;
    let scope = receiving.into_iter().find(|it| it.share == store.share).map(|it| it.scope);
    Ok(scope.filter(|_| folders.get(&store.share) == Some(&store.area.top)))
}

/// The area of each share that this home receives, or did.
pub fn areas(client: &Client, home: &Home) -> io::Result<BTreeMap<Name, Area>> {
    let device = client.group().network().device();
    let area =
        |(share, folder): (Name, PathBuf)| (share.clone(), Area::of(&folder, &share, device));
    Ok(folders(home)?.into_iter().map(area).collect())
}

pub(crate) fn folders(home: &Home) -> io::Result<BTreeMap<Name, PathBuf>> {
    Ok(home.load::<Stored>(FILE)?.unwrap_or_default().folders)
}
