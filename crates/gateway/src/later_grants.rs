//! Says whether a share's name has come to stand for more than the gateway reads under.
//!
//! The Python package hides its gateways from its user, so it asks this before it believes that a path
//! is absent or used up, or that a listing is whole. It then starts another gateway.

use std::time::Duration;

use countdown_client::{Capability, Client, Meant};
use countdown_model::query::{CapState, CapView};
use countdown_model::{Refusal, SharePath};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// The grantors are asked at most this often, and waited for this long. An outage leaves their last answer standing.
const INTERVAL: Duration = Duration::from_secs(1);

pub struct LaterGrants {
    client: Client,
    name: String,
    /// What the name stood for, and when that was last asked.
    held: Mutex<(Vec<CapView>, Option<Instant>)>,
}

impl LaterGrants {
    pub fn new(client: Client, name: String) -> Self {
        Self { client, name, held: Mutex::default() }
    }

    /// Whether a capability that `own` lacks shows more of `path`, or has units for it if those `are_used_up`.
    pub async fn have(
        &self,
        own: &Capability,
        path: &SharePath,
        are_used_up: bool,
    ) -> Result<bool, Refusal> {
        let scope = own.terms().await?.scope;
        if !are_used_up && scope.covers(path) {
            return Ok(false);
        }
        let (held, asked_at) = &mut *self.held.lock().await;
        if asked_at.is_none_or(|at| at.elapsed() >= INTERVAL) {
            let meant = timeout(INTERVAL, self.client.meant_by(&self.name, false)).await;
            if let Ok(Ok(Meant::Held(now))) = meant {
                *held = now;
            }
            *asked_at = Some(Instant::now());
        }
        let ids = own.ids();
        let mut later = held.iter().filter(|it| !ids.contains(&it.id));
        Ok(later.any(|it| match are_used_up {
            true => it.state == CapState::Live && it.terms.scope.reveals(path),
            false => {
                let mut items = it.terms.scope.apart();
                items.any(|item| item.reveals(path) && scope.first_outside(&item).is_some())
            }
        }))
    }
}
