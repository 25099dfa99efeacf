//! Reads that have piled up on many peers.

use crate::nearby;
use crate::world::MS;

#[test]
fn a_backlog_on_many_peers_drains_in_large_grants() {
    let mut world = nearby(16, 100_000);
    for peer in 0..16 {
        (0..60 + peer).for_each(|_| world.read(peer));
        world.pass(MS / 4);
    }
    world.pass(500 * MS);
    assert_eq!(world.served(), (60..76).sum());
    let refills: u64 = world.peers.iter().map(|peer| peer.budget.stats().refills).sum();
    assert!(refills < world.served() as u64 / 8, "{refills}");
}
