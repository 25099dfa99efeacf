//! One question to a mirror, and its answer.

use countdown_client::ANSWER_LIMIT;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Name, Refusal};
use countdown_wire::Connection;
use tokio::time::timeout;

/// Sends a request on a new connection, and returns the first answer.
pub(crate) async fn call(
    connection: &mut Connection,
    share: &Name,
    request: Upkeep,
) -> Result<FromMirror, Refusal> {
    let exchange = async {
        connection.writer.send(&ToPeer::Upkeep { share: share.clone(), request }).await?;
        connection.reader.message().await
    };
    timeout(ANSWER_LIMIT, exchange).await.map_err(late)?.map_err(lost)
}

pub(crate) fn late<E>(_: E) -> Refusal {
    Refusal::Unavailable("it has not answered in time".into())
}

pub(crate) fn lost<E>(_: E) -> Refusal {
    Refusal::NoPeer
}
