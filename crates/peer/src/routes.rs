//! Asks a grantor for a new reader's routes, which saves the reader a dial over a long link.

use countdown_model::CapId;
use countdown_model::group::{Call, Errand, Reply};
use countdown_wire::{Connection, Group};
use tokio::sync::Semaphore;

/// They share a connection with refills. A reader that is turned away has asked the grantors too.
const AT_ONCE: usize = 32;

pub struct Errands(Semaphore);

impl Default for Errands {
    fn default() -> Self {
        Self(Semaphore::new(AT_ONCE))
    }
}

impl Errands {
    pub async fn run(&self, group: &Group, mut connection: Connection, cap: CapId, nonce: u64) {
        let Ok(place) = self.0.try_acquire() else { return };
        let errand = Errand { reader: connection.remote, cap, nonce };
        if let Ok(Reply::Signed(routes)) = group.call(Call::RoutesFor(errand)).await {
            // A reader that does not read must not keep it.
            drop(place);
            connection.writer.send(&routes).await.ok();
        }
    }
}
