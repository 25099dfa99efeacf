//! From the secret in a URL to its capability, and what the group last said of that.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{Capability, Client, LinkSecret};
use countdown_model::query::{CapState, CapView};
use countdown_model::{Hash, Outcome, Refusal};
use countdown_wire::file_limit;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// The group is asked about a link at most this often, however many viewers it has.
pub const STATUS_AGE: Duration = Duration::from_secs(1);
const MAX_REMEMBERED: NonZeroUsize = NonZeroUsize::new(16_384).unwrap();
/// Connections that have shown a link. Each may hold a block. One link gets at most half of them.
const MAX_SEATS: u64 = 2_048;

pub struct Links {
    client: Client,
    check_key: Hash,
    recent: Mutex<LruCache<Hash, Arc<Link>>>,
    seats: Arc<Semaphore>,
}

pub struct Link {
    client: Client,
    pub secret_hash: Hash,
    status: Mutex<Option<(Instant, Status)>>,
    /// Held while the group is asked.
    asking: tokio::sync::Mutex<()>,
    /// Its own, and the portal's.
    seats: [Arc<Semaphore>; 2],
}

/// A link's capability, unless it is revoked.
pub type Status = Result<Arc<CapView>, Refusal>;

/// One connection's place among the viewers.
pub type Seat = [OwnedSemaphorePermit; 2];

impl Links {
    pub fn new(client: Client, check_key: Hash) -> Self {
        let recent = Mutex::new(LruCache::sparse(MAX_REMEMBERED));
        Self { client, check_key, recent, seats: Arc::new(Semaphore::new(seats())) }
    }

    /// It asks nobody, and remembers nothing of a secret whose check digits are wrong.
    pub fn find(&self, secret: &str) -> Result<Arc<Link>, Refusal> {
        let secret = LinkSecret::checked(secret, self.check_key);
        let secret_hash = secret.ok_or(Refusal::UnknownCapability)?.hash();
        let new = || {
            Arc::new(Link {
                client: self.client.clone(),
                secret_hash,
                status: Mutex::default(),
                asking: Default::default(),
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
    /// The last answer, however old. That will do to read by, as a peer judges each read.
    pub async fn known(&self) -> Status {
        match self.last() {
            Some((_, Ok(view))) => Ok(view),
            _ => self.recent().await,
        }
    }

    pub async fn recent(&self) -> Status {
        self.ask_unless(|at, _| at.elapsed() < STATUS_AGE).await
    }

    /// A peer has said that `capability` is revoked. The link goes on if that was a renewal.
    pub async fn after_end_of(&self, capability: &Capability) -> Status {
        let heard = Instant::now();
        let is_other = |view: &Arc<CapView>| view.id != capability.id();
        let view = self.ask_unless(|at, status| at > heard || status.as_ref().is_ok_and(is_other));
        Some(view.await?).filter(is_other).ok_or(Refusal::Revoked)
    }

    /// Whether the group has said so. It is not asked for this.
    pub fn is_revoked(&self) -> bool {
        matches!(*self.status.lock(), Some((_, Err(Refusal::Revoked))))
    }

    pub fn capability(&self, view: &CapView) -> Capability {
        self.client.capability(view.id).patient()
    }

    pub fn seat(&self) -> Result<Seat, Refusal> {
        match self.seats.clone().map(Semaphore::try_acquire_owned) {
            [Ok(own), Ok(common)] => Ok([own, common]),
            _ => Err(Refusal::Unavailable("the portal has too many viewers".into())),
        }
    }

    fn last(&self) -> Option<(Instant, Status)> {
        self.status.lock().clone()
    }

    /// A revocation is final, and an outage leaves the last answer standing.
    async fn ask_unless(&self, will_do: impl Fn(Instant, &Status) -> bool) -> Status {
        let _turn = self.asking.lock().await;
        let last = self.last();
        if let Some((at, status)) = &last
            && (self.is_revoked() || will_do(*at, status))
        {
            return status.clone();
        }
        let patience = if let Some((_, Ok(_))) = last { STATUS_AGE } else { Duration::MAX };
        let answer = timeout(patience, self.client.link(self.secret_hash)).await;
        let status = match (answer.unwrap_or(Err(Refusal::Overloaded)), last) {
            (Ok(CapView { state: CapState::Revoked, .. }) | Err(Refusal::Removed), _) => {
                Err(Refusal::Revoked)
            }
            (Err(refusal), Some((_, last))) if refusal.outcome() == Outcome::Unavailable => last,
            (answer, _) => answer.map(Arc::new),
        };
        *self.status.lock() = Some((Instant::now(), status.clone()));
        status
    }
}
