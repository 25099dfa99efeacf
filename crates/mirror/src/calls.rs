//! One question to a mirror, and its answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Name, Refusal};
use countdown_wire::Connection;
use tokio::time::{Instant, sleep, timeout};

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

/// [`exchange_while_at_work`], for at most [`LONGEST_EXCHANGE`].
pub(crate) async fn exchange(connection: &mut Connection) -> Result<FromMirror, Refusal> {
    timeout(LONGEST_EXCHANGE, exchange_while_at_work(connection)).await.map_err(late)?
}

/// Sends what has been pushed, and waits for the answer while the other side says that it is at work.
/// Only that side can tell whether bytes still arrive.
pub(crate) async fn exchange_while_at_work(
    connection: &mut Connection,
) -> Result<FromMirror, Refusal> {
    let Connection { reader, writer, .. } = connection;
    let answer = async {
        loop {
            match timeout(ANSWER_LIMIT, reader.message()).await.map_err(late)?.map_err(lost)? {
                FromMirror::Checking => {}
                answer => return Ok(answer),
            }
        }
    };
    tokio::try_join!(async { writer.flush().await.map_err(lost) }, answer).map(|((), it)| it)
}

pub(crate) fn late<E>(_: E) -> Refusal {
    Refusal::Unavailable("it has not answered in time".into())
}

pub(crate) fn lost<E>(_: E) -> Refusal {
    Refusal::NoPeer
}

/// Whether long work has gone further. The asker waits for as long as it hears so.
#[derive(Clone, Default)]
pub(crate) struct Gains(Arc<AtomicBool>);

impl Gains {
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }

    /// A gain counts for `patience` longer.
    pub async fn tell<T>(
        &self,
        connection: &mut Connection,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Refusal> {
        let (mut work, mut until) = (std::pin::pin!(work), Instant::now() + patience);
        loop {
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                () = sleep(SIGN_OF_LIFE) => {}
            }
            let has_gained = self.0.swap(false, Relaxed);
            if has_gained {
                until = Instant::now() + patience;
            }
            if has_gained || Instant::now() < until {
                connection.writer.send(&FromMirror::Checking).await.map_err(lost)?;
            }
        }
    }
}
