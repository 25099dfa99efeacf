//! One question to a mirror, and its answer.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Name, Refusal};
use countdown_wire::Connection;
use tokio::time::timeout;

/// How often a peer that has no answer yet says that it is at work.
pub(crate) const SIGN_OF_LIFE: Duration = ANSWER_LIMIT.checked_div(4).unwrap();
/// The longest that one exchange may take on such signs. A piece of a manifest needs 28 kbit/s for that.
pub(crate) const LONGEST_EXCHANGE: Duration = Duration::from_secs(300);

/// Where each device listens that is serving.
pub(crate) async fn serving(client: &Client) -> Result<BTreeMap<Name, Endpoint>, Refusal> {
    let devices = client.devices(true).await?.into_iter();
    Ok(devices
        .filter_map(|it| Some((it.name, Endpoint { device: it.id, address: it.ways? })))
        .collect())
}

/// Sends a request on a new connection, and returns the first answer.
pub(crate) async fn call(
    connection: &mut Connection,
    share: &Name,
    request: Upkeep,
) -> Result<FromMirror, Refusal> {
    connection.writer.push(&ToPeer::Upkeep { share: share.clone(), request }).map_err(lost)?;
    exchange(connection).await
}

/// Sends what has been pushed, and waits for the answer while the other side says that it is at work.
/// Only that side can tell whether bytes still arrive.
pub(crate) async fn exchange(connection: &mut Connection) -> Result<FromMirror, Refusal> {
    let Connection { reader, writer, .. } = connection;
    let answer = async {
        loop {
            match timeout(ANSWER_LIMIT, reader.message()).await.map_err(late)?.map_err(lost)? {
                FromMirror::Checking => {}
                answer => return Ok(answer),
            }
        }
    };
    let both = async { tokio::try_join!(async { writer.flush().await.map_err(lost) }, answer) };
    timeout(LONGEST_EXCHANGE, both).await.map_err(late)?.map(|((), answer)| answer)
}

pub(crate) fn late<E>(_: E) -> Refusal {
    Refusal::Unavailable("it has not answered in time".into())
}

pub(crate) fn lost<E>(_: E) -> Refusal {
    Refusal::NoPeer
}
