//! Finds out which files a writer delivered to an earlier receiver, so that they stay its own here.
//!
//! It reads the other devices' logs in this folder, and asks the share's other owners. What they say counts
//! only for a file that still has those very bytes and that time.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::Upkeep;
use countdown_model::{CapId, Name, Refusal, SharePath, limits};
use countdown_wire::Connection;
use futures::future::join_all;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::area::Area;
use crate::disowned;
use crate::log::Log;
use crate::notes::Written;
use crate::store::Store;

/// So many fit a frame, however long their paths.
const FILES_PER_FRAME: usize = limits::FRAME_BYTES / (limits::PATH_BYTES + 128);

pub type WrittenFiles = Vec<(SharePath, Written)>;
type ByPath = HashMap<SharePath, Vec<Written>>;

/// What they know of one connection's `author`. It asks once for each folder, and only when a name is taken.
pub struct OtherReceivers {
    client: Client,
    store: Arc<Store>,
    author: CapId,
    by_folder: Mutex<HashMap<SharePath, ByPath>>,
}

impl OtherReceivers {
    pub fn new(client: Client, store: Arc<Store>, author: CapId) -> Self {
        Self { client, store, author, by_folder: Mutex::default() }
    }

    /// What the author last wrote at `path`, by the word of each receiver that can be reached.
    pub async fn written_at(&self, path: &SharePath) -> Vec<Written> {
        let (mut known, folder) = (self.by_folder.lock().await, path.parent().unwrap_or_default());
        if !known.contains_key(&folder) {
            let (logged, told) = tokio::join!(self.read_logs(&folder), self.ask_owners(&folder));
            let files = known.entry(folder.clone()).or_default();
            for (path, written) in [logged, told].into_iter().flatten().flatten() {
                files.entry(path).or_default().push(written);
            }
        }
        known[&folder].get(path).cloned().unwrap_or_default()
    }

    async fn read_logs(&self, folder: &SharePath) -> Result<WrittenFiles, Refusal> {
        let (store, author, folder) = (self.store.clone(), self.author, folder.clone());
        store
            .disk()
            .wait_for(move || {
                let Area { top, share, dir, .. } = &store.area;
                let others = Area::all_in(top, share).filter(|it| it.dir != *dir);
                let own_files = |area: Area| {
                    Some(disowned::own_files_in(
                        &area,
                        &Log::open(&area.dir).ok()?,
                        author,
                        &folder,
                    ))
                };
                Ok(others.filter_map(own_files).flatten().collect())
            })
            .await
    }

    async fn ask_owners(&self, folder: &SharePath) -> Result<WrittenFiles, Refusal> {
        let (client, name) = (&self.client, &self.store.area.share);
        let (share, peers) = tokio::try_join!(client.share(name.clone()), client.devices(true))?;
        let myself = client.group().network().device();
        let owners =
            peers.into_iter().filter(|it| it.id != myself && share.owners.contains(&it.name));
        let owners = owners.filter_map(|it| Some(Endpoint { device: it.id, address: it.ways? }));
        let request = Upkeep::Written { author: self.author, folder: folder.clone() };
        let answers = join_all(owners.map(|it| ask(client, it, name, request.clone()))).await;
        Ok(answers.into_iter().flatten().flatten().collect())
    }
}

async fn ask(
    client: &Client,
    owner: Endpoint,
    share: &Name,
    request: Upkeep,
) -> io::Result<WrittenFiles> {
    let mut connection = timeout(ANSWER_LIMIT, client.group().network().dial(&owner)).await??;
    connection.reader.set_limit(limits::FRAME_BYTES);
    connection.writer.send(&ToPeer::Upkeep { share: share.clone(), request }).await?;
    let mut files = Vec::new();
    loop {
        let page: WrittenFiles = timeout(ANSWER_LIMIT, connection.reader.message()).await??;
        if page.is_empty() {
            return Ok(files);
        }
        files.extend(page);
    }
}

/// Answers an [`Upkeep::Written`].
pub async fn tell(mut connection: Connection, files: &[(SharePath, Written)]) -> io::Result<()> {
    for page in files.chunks(FILES_PER_FRAME).chain([&[][..]]) {
        timeout(ANSWER_LIMIT, connection.writer.send(&page)).await??;
    }
    Ok(())
}
