//! Whose each share on this device is.
//!
//! A device files a share's bytes under its name and its number. A restored group has forgotten the
//! shares made after its backup, and gives those names and numbers to whoever asks first. That
//! member could publish the old root, appoint this device, and be served another owner's files.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use countdown_client::Client;
use countdown_content::Library;
use countdown_host::{durable, files};
use countdown_model::query::{Confirmer, ShareView};
use countdown_model::{GroupId, Hash, Name, Refusal, ShareId};
use countdown_wire::Home;
use serde::{Deserialize, Serialize};

use crate::store::Store;
use crate::{blocking, local};

const FOLDER: &str = "titles";

/// A home's record of the owner and number of each share that it has files for.
pub struct ShareRecords<'a>(&'a Home);

#[derive(Serialize, Deserialize)]
struct Record {
    owner: Name,
    /// The group in which `id` was last found to be this share's.
    group: GroupId,
    /// Absent once nothing is served under it.
    id: Option<ShareId>,
    /// The versions that were this mirror's newest when a restored group did not know them as such.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unknown: Vec<Hash>,
}

impl<'a> ShareRecords<'a> {
    /// The records in `home`.
    pub fn new(home: &'a Home) -> Self {
        Self(home)
    }

    /// Stops serving each share that the device's group does not know as it was recorded, and
    /// confirms the others' versions. Call it before serving. It asks only if the group has changed.
    pub async fn review(&self, client: &Client) -> Result<(), Refusal> {
        if self.folder().exists() {
            let _alone = self.lock().await?;
            self.review_alone(client).await?;
        }
        Ok(())
    }

    /// Call it before binding a version of the share, or using this device's copy. A copy that was
    /// kept for another owner under this name is set aside.
    pub async fn record(
        &self,
        client: &Client,
        name: &Name,
        id: ShareId,
        owner: &Name,
    ) -> Result<(), Refusal> {
        let _alone = self.lock().await?;
        self.review_alone(client).await?;
        let group = client.group().roster().group;
        let record = Record { owner: owner.clone(), group, id: Some(id), unknown: Vec::new() };
        match self.load(name)? {
            Some(earlier) if earlier.owner != *owner => {
                Store(self.0).set_aside(name)?;
                self.save(name, &record)?;
            }
            Some(earlier) if (earlier.group, earlier.id) == (group, Some(id)) => {}
            Some(earlier) => self.save(name, &Record { unknown: earlier.unknown, ..record })?,
            None => self.save(name, &record)?,
        }
        // Also for a record that was there: the call that saved it may have failed after that.
        let folder = self.folder();
        blocking(move || durable::sync_path(&folder)).await.map_err(local)
    }

    /// The versions of this mirror's copy that may be later work than its restored group knows of.
    pub(crate) fn unknown_versions(&self, name: &Name) -> Result<Vec<Hash>, Refusal> {
        Ok(self.load(name)?.map(|record| record.unknown).unwrap_or_default())
    }

    /// Call it once nothing would be lost with those versions.
    pub(crate) async fn clear_unknown_versions(&self, name: &Name) -> Result<(), Refusal> {
        let _alone = self.lock().await?;
        let Some(record) = self.load(name)? else { return Ok(()) };
        self.save(name, &Record { unknown: Vec::new(), ..record })
    }

    async fn review_alone(&self, client: &Client) -> Result<(), Refusal> {
        let group = client.group().roster().group;
        let name = |file: &String| file.strip_suffix(".json")?.parse::<Name>().ok();
        for name in names_in(&self.folder()).map_err(local)?.iter().filter_map(name) {
            let Some(mut record) = self.load(&name)?.filter(|record| record.group != group) else {
                continue;
            };
            let Some(id) = record.id else { continue };
            let mut mirrored = self.newest_mirrored(&name, id).await;
            let stands = match client.share(name.clone()).await {
                Ok(share) if share.id == id && share.creator == record.owner => {
                    mirrored.take_if(|root| *root == share.newest.root);
                    self.confirm(client, share).await?;
                    true
                }
                Ok(_) | Err(Refusal::NoSuchName(_)) => false,
                Err(refusal) => return Err(refusal),
            };
            record.unknown.extend(mirrored);
            if !stands {
                tracing::warn!(share = %name, "this group does not know it; share it again");
                unbind(&self.0.library_dir(), id).map_err(local)?;
            }
            self.save(&name, &Record { group, id: stands.then_some(id), ..record })?;
        }
        Ok(())
    }

    /// The root of the last version that this device has fetched files for. If the library cannot
    /// say, it is one that no version has.
    async fn newest_mirrored(&self, name: &Name, id: ShareId) -> Option<Hash> {
        let library = Store(self.0).share(name).exists().then(|| self.0.library_dir())?;
        let newest = blocking(move || Library::open(library)?.newest(id)).await;
        Some(newest.ok().flatten().map_or(Hash([0; 32]), |version| version.root))
    }

    /// Tells a restored group the share's newest version, if only this device could have published one.
    async fn confirm(&self, client: &Client, share: ShareView) -> Result<(), Refusal> {
        if share.unconfirmed != Some(Confirmer::Publisher)
            || share.publisher != client.myself().await?.name
        {
            return Ok(());
        }
        let library = self.0.library_dir();
        match blocking(move || Library::open(library)?.newest(share.id)).await {
            Ok(Some(version)) => client.publish(share.name, version).await.map(drop),
            _ => {
                tracing::warn!(share = %share.name, "its newest version is unknown; share it again");
                Ok(())
            }
        }
    }

    async fn lock(&self) -> Result<File, Refusal> {
        let folder = self.folder();
        let lock = move || {
            files::private_folder(&folder)?;
            File::create(folder.join("lock")).and_then(|file| file.lock().map(|()| file))
        };
        blocking(lock).await.map_err(local)
    }

    fn load(&self, name: &Name) -> Result<Option<Record>, Refusal> {
        self.0.load(&format!("{FOLDER}/{name}.json")).map_err(local)
    }

    fn save(&self, name: &Name, record: &Record) -> Result<(), Refusal> {
        self.0.save(&format!("{FOLDER}/{name}.json"), record).map_err(local)
    }

    fn folder(&self) -> PathBuf {
        self.0.path().join(FOLDER)
    }
}

/// Durably removes a library's bindings of every version of the share `id`.
fn unbind(library: &Path, id: ShareId) -> io::Result<()> {
    let (bound, prefix) = (library.join("bound"), format!("{id}-"));
    let bindings = names_in(&bound)?;
    for binding in bindings.iter().filter(|binding| binding.starts_with(&prefix)) {
        fs::remove_file(bound.join(binding))?;
    }
    // Also if none was left: an earlier call may have removed them, and then failed here.
    if bound.exists() { durable::sync_path(&bound) } else { Ok(()) }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect(),
    }
}
