//! A home's record of the folder into which it receives each share.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_model::{Name, Refusal, Scope};
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use crate::area::Area;

const FILE: &str = "receiving.json";

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    folders: BTreeMap<Name, PathBuf>,
}

/// Makes this device, an owner, the receiver of `scope`. Its `serve` then takes deliveries into `folder`.
pub async fn receive(
    client: &Client,
    home: &Home,
    share: &Name,
    folder: &Path,
    scope: Scope,
) -> Result<(), Refusal> {
    let prepare = || {
        let folder = folder.canonicalize()?;
        Area::of(&folder, share, client.group().network().device()).create()?;
        let alone = std::fs::File::create(home.path().join("receiving.lock"))?;
        alone.lock()?;
        let mut all = folders(home)?;
        all.insert(share.clone(), folder);
        home.save(FILE, &Stored { folders: all })
    };
    prepare().map_err(|error| {
        let folder = countdown_model::escape(&folder.to_string_lossy()).into_owned();
        Refusal::LocalFault(format!("cannot receive into `{folder}`: {error}"))
    })?;
    client.receive(share.clone(), Some(scope)).await
}

/// The area of each share that this home receives, or did.
pub fn areas(client: &Client, home: &Home) -> io::Result<BTreeMap<Name, Area>> {
    let device = client.group().network().device();
    let area =
        |(share, folder): (Name, PathBuf)| (share.clone(), Area::of(&folder, &share, device));
    Ok(folders(home)?.into_iter().map(area).collect())
}

fn folders(home: &Home) -> io::Result<BTreeMap<Name, PathBuf>> {
    Ok(home.load::<Stored>(FILE)?.unwrap_or_default().folders)
}
