//! The tasks that all deliveries to one share have in common.

use std::sync::Arc;

use countdown_model::upkeep::AwaitedFile;
use countdown_model::{Refusal, SharePath};
use countdown_publishing::Excludes;
use tokio::sync::mpsc;

use crate::batches::Batches;
use crate::catching_up;
use crate::delivery::Ready;
use crate::owner::{Hashes, Owner, Unmirrored};
use crate::store::Store;

pub struct Inbox {
    pub store: Arc<Store>,
    pub excludes: Batches<(), Arc<Excludes>>,
    /// What the newest version has at a path.
    pub hashes: Batches<SharePath, Arc<Hashes>>,
    /// Brings the folder up to date at a path, and gives what the share has there if the folder is still behind.
    pub catching_up: Arc<Batches<SharePath, Arc<Hashes>>>,
    mirrors: Batches<Vec<AwaitedFile>, Arc<Unmirrored>>,
    pub publishing: mpsc::UnboundedSender<Ready>,
}

impl Inbox {
    pub fn start(
        store: Arc<Store>,
        owner: Arc<dyn Owner>,
        publishing: mpsc::UnboundedSender<Ready>,
    ) -> Self {
        let both = (store.clone(), owner.clone());
        let excludes = Batches::start(move |_| excludes(both.0.clone(), both.1.clone()));
        let both = (store.clone(), owner.clone());
        let hashes = Batches::start(move |paths| hashes(both.0.clone(), both.1.clone(), paths));
        let both = (store.clone(), owner.clone());
        let catching_up =
            Batches::start(move |paths| catch_up(both.0.clone(), both.1.clone(), paths));
        let both = (store.clone(), owner.clone());
        let mirrors = Batches::start(move |all| await_mirrors(both.0.clone(), both.1.clone(), all));
        Self { store, excludes, hashes, catching_up: catching_up.into(), mirrors, publishing }
    }

    /// Writers wait together, and each is answered for its own files. Those that fail wait once more, so that a
    /// mirror's short pause fails no job.
    pub async fn await_mirrors(&self, files: Vec<AwaitedFile>) -> Result<(), Refusal> {
        let wait = async || match &*self.mirrors.submit(files.clone()).await? {
            Some((lacking, why)) if files.iter().any(|it| lacking.contains(it)) => Err(why.clone()),
            _ => Ok(()),
        };
        let waited = if wait().await.is_ok() { Ok(()) } else { wait().await };
        let what = "it is published, but not every mirror has it, or it has no mirror";
        waited.map_err(|why| discreetly(&self.store, why, what))
    }
}

async fn excludes(store: Arc<Store>, owner: Arc<dyn Owner>) -> Result<Arc<Excludes>, Refusal> {
    let own = store.clone();
    let catch_up = move || {
        own.layout.places.forget();
        own.require_disk().map(|()| own.log.catch_up())
    };
    store.disk().wait_for(catch_up).await?;
    let excludes = owner.excludes(&store.area.share, &store.area.top).await;
    excludes.map_err(|why| discreetly(&store, why, "the receiver cannot publish the share now"))
}

async fn hashes(
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    paths: Vec<SharePath>,
) -> Result<Arc<Hashes>, Refusal> {
    let hashes = owner.hashes(&store.area.share, paths).await.map(Arc::new);
    hashes.map_err(|why| discreetly(&store, why, "the receiver cannot publish the share now"))
}

async fn catch_up(
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    paths: Vec<SharePath>,
) -> Result<Arc<Hashes>, Refusal> {
    let shared = catching_up::at(&store, &owner, paths).await.map(Arc::new);
    shared.map_err(|why| discreetly(&store, why, "the receiver cannot publish the share now"))
}

async fn await_mirrors(
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    all: Vec<Vec<AwaitedFile>>,
) -> Result<Arc<Unmirrored>, Refusal> {
    owner.await_mirrors(&store.area.share, &store.area.top, all.concat()).await.map(Arc::new)
}

/// The owner's reason may name paths and devices, so only its log has that.
fn discreetly(store: &Store, why: Refusal, what: &str) -> Refusal {
    tracing::warn!("a writer to `{}` is told that {what}: {why}", store.area.share);
    match why {
        Refusal::NoMajority | Refusal::Overloaded => why,
        _ => Refusal::Unavailable(format!("{what}; try later, or ask its owner to see the log")),
    }
}
