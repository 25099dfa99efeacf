//! 30,000 devices dial grantors whose machines pass few packets, on a paused clock.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use countdown_grantor::Merging;
use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use countdown_model::query::Query;
use countdown_wire::{Connection, Group, Listener, Network, Rank, async_trait};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::card::Card;
use crate::link::key;
use crate::paused::{Bed, Port};

const MS: Duration = Duration::from_millis(1);
const DEVICES: u32 = 1_000;
/// How many devices each one stands for.
const WEIGHT: u32 = 30;

/// A network whose dials pass the cards: two round trips, for TCP and for TLS.
struct Dialing(Port, Arc<Mutex<Card>>);

#[async_trait]
impl Network for Dialing {
    fn device(&self) -> DeviceId {
        self.0.device()
    }

    async fn dial(&self, to: &Endpoint) -> io::Result<Connection> {
        self.0.dial(to).await
    }

    async fn dial_watched(
        &self,
        to: &Endpoint,
        _: Rank,
        has_socket: &AtomicBool,
    ) -> io::Result<Connection> {
        for trip in 1..=4 {
            let arrives = self.1.lock().pass([self.device(), to.device]);
            sleep_until(arrives).await;
            has_socket.store(trip >= 2, Relaxed);
        }
        self.0.dial(to).await
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.0.listen(address).await
    }

    fn random(&self) -> u64 {
        self.0.random()
    }
}

/// Has all devices ask a question within `spread`. Returns how many elections that caused.
async fn rush(packets_a_second: u32, spread: Duration, know_leader: bool) -> u64 {
    let card = Arc::<Mutex<Card>>::default();
    let bed = Bed::with_card(Merging::Never, card.clone()).await;
    {
        let mut card = card.lock();
        card.grantors = (0..3).map(|index| key(&bed, index)).collect();
        (card.owners, card.weight) = (card.grantors.clone(), WEIGHT);
        card.cost = 1_000 * MS / packets_a_second;
    }
    sleep(5_000 * MS).await;
    let term = || bed.grantors.iter().map(|it| it.0.status().term).max().unwrap();
    let (before, started) = (term(), Instant::now());
    let network = Arc::new(Dialing(bed.admin.clone(), card.clone()));
    let ask = async |turn| {
        sleep(spread * turn / DEVICES).await;
        let group = Group::new(network.clone(), bed.group.roster());
        let group = group.led_by(know_leader.then(|| key(&bed, 0)));
        let mut tries = 0;
        while group.query(Query::Myself).await.is_err() {
            tries += 1;
            assert!(tries < 4, "a device does not get through");
        }
    };
    join_all((0..DEVICES).map(ask)).await;
    let (took, packets, elections) = (started.elapsed(), card.lock().packets, term() - before);
    println!(
        "{packets_a_second}/s, within {spread:?}, know the leader: {know_leader}: \
         {took:?}, {packets} packets, {elections} elections"
    );
    elections
}

#[tokio::test(start_paused = true)]
async fn a_crowd_gets_through_and_causes_no_election() {
    for packets_a_second in [75_000, 30_000] {
        for spread in [0, 300, 700, 1_000, 1_600, 3_000].map(|ms| ms * MS) {
            for know_leader in [false, true] {
                assert_eq!(rush(packets_a_second, spread, know_leader).await, 0);
            }
        }
    }
}
