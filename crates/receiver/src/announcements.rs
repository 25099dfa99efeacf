//! A home's record of the request in which it last announced deliveries to each share.

use countdown_client::Client;
use countdown_model::command::RequestName;
use countdown_model::{Name, Refusal};
use countdown_wire::Home;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::disk;

#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    pub request: RequestName,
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

pub(crate) fn file_of(share: &Name) -> String {
    format!("announcing-{share}.json")
}
