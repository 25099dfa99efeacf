//! From the secret in a URL to its capability.

use std::num::NonZeroUsize;
use std::sync::Arc;

use countdown_client::{Capability, Client, LeafStatus, LinkSecret};
use countdown_model::query::CapView;
use countdown_model::{Hash, Refusal};
use countdown_wire::file_limit;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::downloads::Downloads;
use crate::room::{Budget, Room};

const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Connections that have shown a link. Each may hold a block. One link gets at most half of them.
const MAX_SEATS: u64 = 2_048;

pub struct Links {
    client: Client,
    check_key: Hash,
    recent: Mutex<LruCache<Hash, Arc<Link>>>,
    seats: Arc<Semaphore>,
    budget: Budget,
}

pub struct Link {
    client: Client,
    pub secret_hash: Hash,
    pub status: LeafStatus,
    pub room: Room,
    pub downloads: Downloads,
    /// Its own, and the portal's.
    seats: [Arc<Semaphore>; 2],
}

/// One connection's place among the viewers.
pub struct Seat {
    pub link: Arc<Link>,
    /// What the link stood for when the seat was taken.
    pub view: Arc<CapView>,
    _places: [OwnedSemaphorePermit; 2],
}

impl Links {
    pub fn new(client: Client, check_key: Hash) -> Self {
        let recent = Mutex::new(LruCache::sparse(MAX_REMEMBERED));
        Self {
            client,
            check_key,
            recent,
            seats: Arc::new(Semaphore::new(seats())),
            budget: Budget::new(),
        }
    }

    /// It asks nobody, and remembers nothing of a secret whose check digits are wrong.
    pub fn find(&self, secret: &str) -> Result<Arc<Link>, Refusal> {
        let secret = LinkSecret::checked(secret, self.check_key);
        let secret_hash = secret.ok_or(Refusal::UnknownCapability)?.hash();
        let new = || {
            Arc::new(Link {
                client: self.client.clone(),
                secret_hash,
                status: self.client.link_status(secret_hash),
                room: self.budget.room_for_a_link(),
                downloads: Downloads::new(),
                seats: [Arc::new(Semaphore::new(seats() / 2)), self.seats.clone()],
            })
        };
        Ok(self.recent.lock().get_or_insert(secret_hash, new).clone())
    }
}

fn seats() -> usize {
    MAX_SEATS.min(file_limit() / 2) as usize
}

impl Link {
    /// Runs `work` for the capability that the link stands for, and again for each renewal that it meets.
    pub async fn through_renewals<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        work: impl Fn(Arc<CapView>) -> F,
    ) -> Result<T, Refusal> {
        let mut view = self.status.known().await?;
        loop {
            match work(view.clone()).await {
                Err(Refusal::Revoked) => {}
                result => return result,
            }
            view = self.status.successor_of(view.id).await?;
        }
    }

    /// Completes within about a second of the link's revocation.
    pub async fn until_revoked(&self, mut view: Arc<CapView>) {
        while !self.status.has_ended() {
            view = self.status.poll(&self.capability(&view)).await.unwrap_or(view);
        }
    }

    /// One viewer's page must not be free because another has seen it.
    pub fn capability(&self, view: &CapView) -> Capability {
        self.client.capability(view.id).patient().without_earlier_listings()
    }

    pub fn seat(self: &Arc<Self>, view: Arc<CapView>) -> Result<Seat, Refusal> {
        match self.seats.clone().map(Semaphore::try_acquire_owned) {
            [Ok(own), Ok(common)] => Ok(Seat { link: self.clone(), view, _places: [own, common] }),
            _ => Err(Refusal::Unavailable("the portal has too many viewers".into())),
        }
    }
}
