//! A home's record of the folder into which it receives each share.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_model::{CapId, Name, Refusal, Scope};
use countdown_publishing::folder_identity;
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use crate::area::Area;
use crate::disk::Disk;
use crate::fitness::{UNFIT_DISK, require_fit};
use crate::store::Store;

const FILE: &str = "receiving.json";

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    folders: BTreeMap<Name, PathBuf>,
    /// The identity of each of those whose area is in the home.
    #[serde(default)]
    locked: BTreeMap<Name, String>,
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
    let area = Area::in_folder(&folder, share, client.group().network().device());
    let locked = match area.make(&[]) {
        Ok(_) => match File::open(&area.dir).and_then(|it| require_fit(&it, CapId::default())) {
            Err(error) if error.kind() == UNFIT_DISK => return Err(unfit(&folder, &error)),
            tried => tried.map(|()| None).map_err(failed)?,
        },
        // Each disk is tried again where its first file goes.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            let identity = folder_identity(&folder);
            Area::in_home(home.path(), &folder, share, identity.clone())
                .make(&[])
                .map_err(failed)?;
            Some(identity)
        }
        Err(error) => return Err(failed(error)),
    };
    client.receive(share.clone(), Some(scope)).await?;
    let save = || {
        let alone = File::create(home.path().join("receiving.lock"))?;
        alone.lock()?;
        let mut stored = load(home)?;
        stored.folders.insert(share.clone(), folder);
        stored.locked.remove(share);
        stored.locked.extend(locked.map(|identity| (share.clone(), identity)));
        home.save(FILE, &stored)
    };
    save().map_err(failed)
}

fn unfit(folder: &Path, why: &io::Error) -> Refusal {
    Refusal::BadInput(format!(
        "`{}` cannot take deliveries, as {why}; receive into a folder on another disk",
        countdown_model::escape(&folder.to_string_lossy())
    ))
}

/// The paths that this device now receives into the folder of `store`.
pub(crate) async fn received_into(
    client: &Client,
    home: &Home,
    store: &Store,
) -> Result<Option<Scope>, Refusal> {
    let (own, home, area) = (client.clone(), home.clone(), &store.area);
    let (receiving, areas) = tokio::try_join!(
        client.receiving(),
        Disk::of(home.path()).wait_for(move || areas(&own, &home))
    )?;
    let scope = receiving.into_iter().find(|it| it.share == area.share).map(|it| it.scope);
    Ok(scope.filter(|_| {
        areas.get(&area.share).is_some_and(|it| (&it.top, &it.dir) == (&area.top, &area.dir))
    }))
}

/// The area of each share that this home receives, or did. It touches none of their disks.
pub fn areas(client: &Client, home: &Home) -> io::Result<BTreeMap<Name, Area>> {
    let (Stored { folders, mut locked }, device) = (load(home)?, client.group().network().device());
    let area = |(share, folder): (Name, PathBuf)| {
        let area = match locked.remove(&share) {
            Some(identity) => Area::in_home(home.path(), &folder, &share, identity),
            None => Area::in_folder(&folder, &share, device),
        };
        (share, area)
    };
    Ok(folders.into_iter().map(area).collect())
}

fn load(home: &Home) -> io::Result<Stored> {
    Ok(home.load(FILE)?.unwrap_or_default())
}
