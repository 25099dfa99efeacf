//! A home's record of the request in which it last announced deliveries to each share.
//!
//! A killed receiver's announcement may still be on its way. Its writers' units hold up `revoke --wait` only
//! until the peer registers again, so the request is revoked before that, and with no need of the folder.

use countdown_client::Client;
use countdown_model::command::RequestName;
use countdown_model::{Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::publishing::RETRIES;
use crate::{disk, folders};

#[derive(Serialize, Deserialize)]
struct Stored {
    request: RequestName,
}

/// Names one receiver's announcements to a share. At most one is in doubt at a time.
pub struct Announcements {
    client: Client,
    home: Home,
    share: Name,
    /// The last one, while the grantors may yet accept it.
    in_doubt: Mutex<Option<RequestName>>,
}

impl Announcements {
    pub(crate) fn new(client: Client, home: Home, share: Name) -> Self {
        Self { client, home, share, in_doubt: Mutex::default() }
    }

    /// The name for one try. The grantors would answer a second try under that name as they did the first.
    pub async fn next(&self) -> Result<RequestName, Refusal> {
        self.end_doubt().await?;
        let (home, file) = (self.home.clone(), file_of(&self.share));
        let request = RequestName::from_random(rand::random());
        disk::wait_for(move || home.save(&file, &Stored { request })).await?;
        *self.in_doubt.lock() = Some(request);
        Ok(request)
    }

    pub(crate) fn note_success(&self) {
        *self.in_doubt.lock() = None;
    }

    /// After this, no earlier announcement takes effect unless it already has.
    pub(crate) async fn end_doubt(&self) -> Result<(), Refusal> {
        let Some(request) = *self.in_doubt.lock() else { return Ok(()) };
        self.client.revoke_request(request).await?;
        *self.in_doubt.lock() = None;
        Ok(())
    }
}

/// After this, no delivery of an earlier run is published unless it already has been. Call it before the
/// peer starts. It waits for a majority.
pub async fn revoke_announcements(client: &Client, home: &Home) {
    let own = home.clone();
    let shares = disk::wait_for(move || folders::folders(&own)).await.unwrap_or_default();
    for file in shares.keys().map(file_of) {
        let (home, mut retries) = (home.clone(), RETRIES);
        let stored = disk::wait_for(move || home.load(&file)).await;
        let Ok(Some(Stored { request })) = stored else { continue };
        while client.revoke_request(request).await.is_err_and(|it| it.is_undecided()) {
            sleep(retries.next_delay()).await;
        }
    }
}

fn file_of(share: &Name) -> String {
    format!("announcing-{share}.json")
}
