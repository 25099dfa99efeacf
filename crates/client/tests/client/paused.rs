//! This process is stopped, as by Ctrl-Z, and goes on much later.

use std::pin::pin;
use std::time::Duration;

use countdown_client::Options;
use countdown_model::Refusal;
use countdown_model::query::Query;

use crate::world::{CAP, Mood, World, endpoint};

async fn with_a_pause<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    assert!(futures::poll!(&mut work).is_pending());
    tokio::time::advance(Duration::from_secs(25)).await;
    work.await
}

#[tokio::test(start_paused = true)]
async fn a_pause_does_not_make_a_peer_pass_for_absent() {
    for (mood, wanted) in [(Mood::Well, Ok(())), (Mood::Paused, Err(Refusal::NoPeer))] {
        let world = World::new(1, &[("f", 10)]);
        world.set(0, mood);
        world.state().peers[0].distance = Duration::from_millis(10);
        let client = world.client(Options::default());
        assert_eq!(with_a_pause(client.nudge(&endpoint(0))).await, wanted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_before_a_call_has_left_does_not_use_up_its_time() {
    let world = World::new(1, &[("f", 10)]);
    let client = world.client(Options::default());
    with_a_pause(client.group().query(Query::Capability(CAP))).await.unwrap();
}
