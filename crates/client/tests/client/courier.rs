use std::time::Duration;

use countdown_client::Capability;
use countdown_model::Scope;
use countdown_model::read::ToPeer::{Arrive, Deposit, Leave};
use tokio::time::{Instant, sleep};

use crate::world::{CAP, Mood, World, path, slip_of, voucher};

/// Only peer 0 serves the file `0`, and only peer 1 the file `1`.
fn apart() -> (World, Capability) {
    let world = World::new(2, &[("0", 1), ("1", 1)]);
    for (peer, file) in world.state().peers.iter_mut().zip(["0", "1"]) {
        peer.appointed = Some(Scope::parse([file]).unwrap());
    }
    let capability = world.capability();
    (world, capability)
}

async fn read_in_turn(capability: &Capability, files: &[&str]) {
    for file in files {
        capability.read(&path(file), 0, 1).await.unwrap();
        sleep(Duration::from_millis(3)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slip_goes_to_the_last_peer_and_its_voucher_to_the_next() {
    let (world, capability) = apart();
    read_in_turn(&capability, &["0", "0", "1", "1", "0"]).await;
    let (cap, slip, state) = (CAP, Some(slip_of(0)), world.state());
    let back = Deposit { cap, voucher: slip.map(voucher) };
    assert_eq!(
        state.peers[0].moves,
        [Leave { cap, slip: None }, Arrive { cap, bringing: true }, back]
    );
    let there = Deposit { cap, voucher: None };
    assert_eq!(state.peers[1].moves, [Arrive { cap, bringing: false }, there, Leave { cap, slip }]);
}

#[tokio::test(start_paused = true)]
async fn no_read_waits_for_the_peer_that_it_has_left() {
    let (world, capability) = apart();
    read_in_turn(&capability, &["0", "1"]).await;
    world.set(1, Mood::Paused);
    let asked = Instant::now();
    capability.read(&path("0"), 0, 1).await.unwrap();
    assert!(asked.elapsed() < Duration::from_millis(5));
}

#[tokio::test(start_paused = true)]
async fn no_units_are_carried_to_or_from_a_distant_peer() {
    let (world, capability) = apart();
    world.state().peers[1].distance = Duration::from_millis(30);
    read_in_turn(&capability, &["0", "1", "0", "1", "0"]).await;
    let state = world.state();
    assert_eq!((state.peers[1].served, &state.peers[1].moves), (2, &Vec::new()));
}
