//! A killed receiver's announcement may still be on its way. Its writers' units hold up `revoke --wait` only
//! until the peer registers again, so the request is revoked before that, and with no need of the folder.

use countdown_client::Client;
use countdown_wire::Home;
use tokio::time::sleep;

use crate::announcements::{Stored, file_of};
use crate::publishing::RETRIES;
use crate::{disk, folders};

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
