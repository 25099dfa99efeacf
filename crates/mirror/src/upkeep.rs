//! What owners ask of a mirror directly. See [`countdown_model::upkeep`].

use countdown_client::Client;
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::{Authority, FromMirror, Held, Upkeep};
use countdown_model::{Name, Refusal, Scope};
use countdown_wire::Connection;
use tokio::time::timeout;

use crate::calls::{ANSWER_LIMIT, call, lost};
use crate::{Replicator, blocking};

/// What `mirror` holds of `share` on demand. With `refresh`, it first reads its appointments and
/// deletes what they no longer cover. Fails with [`Refusal::NoPeer`] if it is not serving.
pub async fn ask_what_is_held(
    client: &Client,
    mirror: &Endpoint,
    share: &Name,
    refresh: bool,
) -> Result<Held, Refusal> {
    let request = if refresh { Upkeep::Refresh } else { Upkeep::Report };
    match ask(client, mirror, share, request).await? {
        FromMirror::Holds(held) => Ok(held),
        _ => Err(Refusal::NoPeer),
    }
}

/// Whether the publisher of `mirror`'s share still has every file of the newest version. Only an
/// owner may ask. Fails with [`Refusal::NoPeer`] if the publisher is not serving.
pub async fn publisher_has_newest(client: &Client, mirror: &Appointment) -> Result<bool, Refusal> {
    let publisher = mirror.publisher.as_ref().ok_or(Refusal::NoPeer)?;
    let answer = ask(client, publisher, &mirror.share, Upkeep::Check(mirror.newest.root)).await?;
    Ok(answer == FromMirror::Checked(true))
}

async fn ask(
    client: &Client,
    peer: &Endpoint,
    share: &Name,
    request: Upkeep,
) -> Result<FromMirror, Refusal> {
    let dialled = timeout(ANSWER_LIMIT, client.group().network().dial(peer)).await;
    match call(&mut dialled.map_err(lost)?.map_err(lost)?, share, request).await? {
        FromMirror::Refused(refusal) => Err(refusal),
        answer => Ok(answer),
    }
}

impl Replicator {
    /// Answers one request, if the grantors say that its sender may make it.
    pub async fn answer(&self, mut connection: Connection, share: Name, request: Upkeep) {
        let answer = self.carry_out(&mut connection, share, request).await;
        let answer = answer.unwrap_or_else(FromMirror::Refused);
        timeout(ANSWER_LIMIT, connection.writer.send(&answer)).await.ok();
    }

    async fn carry_out(
        &self,
        connection: &mut Connection,
        name: Name,
        request: Upkeep,
    ) -> Result<FromMirror, Refusal> {
        let Authority { share, is_owner, is_admin } =
            self.client.authority(name.clone(), connection.remote).await?;
        let is_itself = connection.remote == self.client.group().network().device();
        match request {
            Upkeep::Offer(root) if is_owner => {
                self.take_offer(connection, name, root).await.map(|()| FromMirror::Stored)
            }
            Upkeep::Check(root) if is_owner => {
                let library = self.library.clone();
                let holds = move || Ok(library.holds(share, root, &Scope::everything()));
                blocking(holds).await.map(FromMirror::Checked)
            }
            Upkeep::Report | Upkeep::Refresh if is_owner || is_admin || is_itself => {
                let cache = self.stand_in.as_ref().ok_or(Refusal::NotHere)?;
                if request == Upkeep::Refresh {
                    cache.refresh().await?;
                }
                Ok(FromMirror::Holds(cache.held(share)))
            }
            _ => Err(Refusal::Denied(format!("only the owners of `{name}` may ask that"))),
        }
    }
}
