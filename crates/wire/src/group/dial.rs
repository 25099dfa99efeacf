//! Finding a grantor that will talk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::group::{
    Call, Endpoint, FromGrantor, Hello, ReplicaStatus, Reply, Roster, ToGrantor,
};
use countdown_model::{DeviceId, GroupId, Position, Refusal};
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::manners::{Manners, scatter};
use crate::{Connection, Network, Rank};

/// How long one member may take to give its welcome, and to find a majority if that is asked.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(3);
const MAJORITY_POLL: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(1);

/// A connection that a grantor has welcomed.
pub struct Welcomed {
    pub connection: Connection,
    pub roster: Roster,
    pub position: Position,
    pub round_trip: Duration,
}

/// What to look for.
pub struct Search {
    pub network: Arc<dyn Network>,
    pub roster: Roster,
    pub seen: Position,
    /// The grantor that is being left, while its connection is still open.
    pub leaving: Option<DeviceId>,
    pub rank: Rank,
    /// Take only a grantor that is in touch with a majority.
    pub needs_majority: bool,
    /// How long each member has to itself before the next is tried too.
    pub head_start: Duration,
    /// Told why a member would not do.
    pub on_refusal: Box<dyn Fn(Refusal) + Send + Sync>,
}

impl Search {
    /// Tries the members, from a random one on, until one gives its welcome.
    pub async fn run(self) -> Welcomed {
        let mut members = self.roster.members.clone();
        members.retain(|member| Some(member.device) != self.leaving);
        if members.is_empty() {
            return std::future::pending().await;
        }
        let first = self.network.random() as usize % members.len();
        members.rotate_left(first);
        let manners = Mutex::new(Manners::new(self.rank));
        let court = |(member, turn)| Box::pin(self.court(member, turn, &manners));
        let tries = members.iter().zip(0..).map(court);
        let Ok((welcomed, _)) = select_ok(tries).await;
        welcomed
    }

    async fn court(
        &self,
        member: &Endpoint,
        turn: u32,
        manners: &Mutex<Manners>,
    ) -> Result<Welcomed, std::convert::Infallible> {
        if turn > 0 {
            sleep(self.head_start * turn).await;
        }
        let mut rest = Duration::from_millis(20);
        loop {
            let begun = manners.lock().begin(turn, Instant::now());
            let rank = match begun {
                Ok(rank) => rank,
                Err(later) => {
                    sleep_until(later + self.head_start * turn).await;
                    continue;
                }
            };
            let outcome = timeout(ATTEMPT_LIMIT, self.attempt(member, rank)).await;
            manners.lock().end(turn);
            match outcome {
                Ok(Ok(Ok(welcomed))) => return Ok(welcomed),
                Ok(Ok(Err(refusal))) => (self.on_refusal)(refusal),
                Ok(Err(error)) if error.kind() == io::ErrorKind::ResourceBusy => {
                    manners.lock().on_busy(Instant::now(), self.network.random());
                    (self.on_refusal)(unreachable(member, &error));
                }
                Ok(Err(error)) => tracing::debug!(%member, %error, "cannot reach a grantor"),
                Err(_) => {}
            }
            sleep(scatter(rest, self.network.random())).await;
            rest = (2 * rest).min(LONGEST_REST);
        }
    }

    async fn attempt(
        &self,
        member: &Endpoint,
        rank: Rank,
    ) -> io::Result<Result<Welcomed, Refusal>> {
        let mut connection = self.network.dial_as(member, rank).await?;
        let asked = Instant::now();
        let hello = Hello::Device { group: self.roster.group, seen: self.seen };
        connection.writer.send(&hello).await?;
        let (mut roster, mut position) = match connection.reader.message().await? {
            FromGrantor::Welcome { roster, position } => (roster, position),
            FromGrantor::Closing(refusal) => return Ok(Err(refusal)),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        let round_trip = asked.elapsed();
        if position < self.seen {
            return Ok(Err(Refusal::Unavailable(format!(
                "the group's log ends at {position}, but this device has seen {}: it was rolled \
                 back; bring its newest disks back, or use `countdown grantor restore`",
                self.seen
            ))));
        }
        let mut satisfied = !self.needs_majority;
        while !satisfied {
            connection.writer.send(&ToGrantor::Ping).await?;
            match connection.reader.message().await? {
                FromGrantor::Pong { in_majority: true, .. } => satisfied = true,
                // The members have changed, and this grantor will not say so again.
                FromGrantor::Welcome { roster: newer, position: at } => {
                    (roster, position) = (newer, at);
                }
                _ => sleep(MAJORITY_POLL).await,
            }
        }
        Ok(Ok(Welcomed { connection, roster, position, round_trip }))
    }
}

/// Asks `member` about itself.
pub async fn status(
    network: &dyn Network,
    member: &Endpoint,
    group: GroupId,
) -> Result<ReplicaStatus, Refusal> {
    let exchange = async {
        let Connection { mut reader, mut writer, .. } = network.dial(member).await?;
        writer.push(&Hello::Device { group, seen: 0 })?;
        writer.send(&ToGrantor::Call { id: 0, call: Call::Status }).await?;
        loop {
            match reader.message().await? {
                FromGrantor::Reply { result: Ok(Reply::Status(status)), .. } => {
                    return Ok(Ok(status));
                }
                FromGrantor::Reply { result: Err(refusal), .. } | FromGrantor::Closing(refusal) => {
                    return Ok(Err(refusal));
                }
                _ => {}
            }
        }
    };
    exchange.await.unwrap_or_else(|error| Err(unreachable(member, &error)))
}

/// The refusal for a grantor that gave no answer.
pub fn unreachable(member: &Endpoint, error: &io::Error) -> Refusal {
    let address = countdown_model::escape(&member.address);
    Refusal::Unavailable(format!("the grantor at {address} does not answer: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Listener;

    /// A grantor whose members change between its welcome and its first pong.
    struct Changing([Roster; 2]);

    #[async_trait::async_trait]
    impl Network for Changing {
        fn device(&self) -> DeviceId {
            DeviceId::default()
        }

        async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
            let (near, far) = tokio::io::duplex(4096);
            let mut grantor = Connection::new(self.device(), far);
            for (roster, position) in self.0.clone().into_iter().zip(1..) {
                grantor.writer.push(&FromGrantor::Welcome { roster, position })?;
            }
            grantor.writer.send(&FromGrantor::Pong { in_majority: true, is_leader: false }).await?;
            tokio::spawn(async move { while grantor.reader.frame().await.is_ok() {} });
            Ok(Connection::new(endpoint.device, near))
        }

        async fn listen(&self, _: &str) -> io::Result<Listener> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[tokio::test]
    async fn a_roster_that_arrives_during_the_wait_for_a_majority_is_kept() {
        let member = |number| Endpoint { device: DeviceId([number; 32]), address: String::new() };
        let roster =
            |size| Roster { group: GroupId::default(), members: (0..size).map(member).collect() };
        let search = Search {
            network: Arc::new(Changing([roster(4), roster(3)])),
            roster: roster(4),
            seen: 0,
            leaving: None,
            rank: Rank::Device,
            needs_majority: true,
            head_start: Duration::from_secs(1),
            on_refusal: Box::new(drop),
        };
        assert_eq!(search.run().await.roster, roster(3));
    }
}
