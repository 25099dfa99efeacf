//! One attempt to reach one grantor.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_link::{Failure, GIVE_UP};
use countdown_model::group::{
    Call, Endpoint, FromGrantor, Hello, Leader, Reply, Roster, ToGrantor,
};
use countdown_model::{GroupId, Position, Refusal, Release};
use futures::future::select;
use tokio::time::{Instant, timeout};

use crate::{Connection, Network, Rank, decode};

/// A connection that a grantor has welcomed.
pub struct Welcomed {
    pub connection: Connection,
    pub roster: Roster,
    pub position: Position,
    pub leader: Option<Leader>,
    pub round_trip: Duration,
}

/// Connects to `member`, and shakes hands.
pub async fn connect(
    network: Arc<dyn Network>,
    member: Endpoint,
    rank: Rank,
    has_socket: Arc<AtomicBool>,
) -> Result<Connection, Failure> {
    wait_in_queue(&*network, &member, rank, &has_socket).await.map_err(|error| {
        tracing::debug!(grantor = %member, %error, "no connection to a grantor");
        match error.kind() {
            io::ErrorKind::ResourceBusy => Failure::NoRoom(unreachable(&member, &error)),
            io::ErrorKind::Unsupported => Failure::Refused(unreachable(&member, &error)),
            io::ErrorKind::TimedOut => Failure::TimedOut,
            io::ErrorKind::NotConnected => Failure::Unanswered,
            _ => Failure::Lost,
        }
    })
}

/// `TimedOut` means that the grantor's machine answered, as it does in a crowd, and `NotConnected`
/// that nothing did.
async fn wait_in_queue(
    network: &dyn Network,
    member: &Endpoint,
    rank: Rank,
    has_socket: &AtomicBool,
) -> io::Result<Connection> {
    let mut dialing = network.dial_watched(member, rank, has_socket);
    Ok(match timeout(GIVE_UP, &mut dialing).await {
        Err(_) if !has_socket.load(Relaxed) => return Err(io::ErrorKind::NotConnected.into()),
        // Its place in the listener's queue costs nothing to keep. The network bounds that wait.
        Err(_) if rank.is_of_crowd() => {
            dialing.await.map_err(|error| match error.kind() {
                io::ErrorKind::ResourceBusy | io::ErrorKind::Unsupported => error,
                // A crowded listener may just hang up on those that it had no time for.
                _ => io::Error::new(io::ErrorKind::TimedOut, error),
            })?
        }
        // It may be near the head of the listener's backlog, or a full one may be dropping its hello.
        Err(_) if rank == Rank::Command => {
            let both = select(dialing, network.dial_watched(member, rank, has_socket));
            timeout(GIVE_UP, both).await?.factor_first().0?
        }
        dialed => dialed??,
    })
}

/// Sends the hello and the calls that are queued on `connection`, and waits for the welcome. That has
/// a limit of its own, so that a long queue does not waste a finished handshake.
pub async fn greet(mut connection: Connection) -> Result<Welcomed, Failure> {
    let (asked, Connection { remote, reader, writer, .. }) = (Instant::now(), &mut connection);
    // A long command may still be leaving, or be cut short by a grantor that says why it hangs up.
    let first = poll_fn(|context| {
        let _ = writer.try_flush(context);
        reader.poll_frame(context)
    });
    let frame = timeout(GIVE_UP, first).await.map_err(|_| Failure::TimedOut)?;
    match frame.and_then(|frame| Ok(decode(&frame)?.0)) {
        Ok(FromGrantor::Welcome { roster, position, leader }) => {
            Ok(Welcomed { connection, roster, position, leader, round_trip: asked.elapsed() })
        }
        Ok(FromGrantor::Closing(refusal)) => Err(Failure::Refused(refusal)),
        other => {
            tracing::debug!(grantor = %remote, ?other, "no welcome from a grantor");
            Err(Failure::Lost)
        }
    }
}

/// Makes one call on `member`, over a connection of its own.
pub async fn call(
    network: &dyn Network,
    member: &Endpoint,
    group: GroupId,
    call: Call,
) -> Result<Reply, Refusal> {
    let exchange = async {
        let Connection { mut reader, mut writer, .. } = network.dial(member).await?;
        writer.push(&Hello::Device { group, seen: 0, release: Release::THIS })?;
        writer.send(&ToGrantor::Call { id: 0, call }).await?;
        loop {
            match reader.message().await? {
                FromGrantor::Reply { result, .. } => return Ok(result),
                FromGrantor::Closing(refusal) => return Ok(Err(refusal)),
                _ => {}
            }
        }
    };
    exchange.await.unwrap_or_else(|error| Err(unreachable(member, &error)))
}

/// The refusal for a grantor that gave no answer.
pub fn unreachable(member: &Endpoint, error: &io::Error) -> Refusal {
    let address = countdown_model::escape(&member.address);
    match error.kind() {
        io::ErrorKind::Unsupported => Refusal::Incompatible(format!(
            "this program is too new for the grantor at {address}: {error}"
        )),
        _ => Refusal::Unavailable(format!("the grantor at {address} does not answer: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::DeviceId;

    use super::*;
    use crate::Listener;

    /// Every dial waits long in a listener's backlog, and is then turned away.
    struct Backlog {
        takes_socket: bool,
    }

    #[async_trait::async_trait]
    impl Network for Backlog {
        fn device(&self) -> DeviceId {
            DeviceId::default()
        }

        async fn dial(&self, _: &Endpoint) -> io::Result<Connection> {
            tokio::time::sleep(GIVE_UP + Duration::from_secs(1)).await;
            Err(io::ErrorKind::ResourceBusy.into())
        }

        async fn dial_watched(
            &self,
            to: &Endpoint,
            _: Rank,
            has_socket: &AtomicBool,
        ) -> io::Result<Connection> {
            has_socket.store(self.takes_socket, Relaxed);
            self.dial(to).await
        }

        async fn listen(&self, _: &str) -> io::Result<Listener> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_command_keeps_its_place_in_a_backlog_but_gives_up_on_a_machine_that_is_silent() {
        let dial = |takes_socket| {
            let network = Arc::new(Backlog { takes_socket });
            connect(network, Endpoint::default(), Rank::Command, Arc::default())
        };
        assert!(matches!(dial(true).await, Err(Failure::NoRoom(_))));
        assert!(matches!(dial(false).await, Err(Failure::Unanswered)));
    }
}
