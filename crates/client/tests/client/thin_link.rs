//! Long replies from several peers over one slow link, where each connection stalls while the
//! others' bytes pass.

use countdown_model::Scope;
use futures::future::try_join_all;

use crate::world::{MIB, World, contents, path};

#[tokio::test(start_paused = true)]
async fn replies_that_queue_behind_those_of_other_peers_are_paid_for_once() {
    // From 1 to 20 Mbit/s.
    for speed in [125, 500, 2_500] {
        let files = ["0", "1", "2", "3"];
        let world = World::new(4, &files.map(|file| (file, 3 * MIB)));
        for (index, peer) in world.state().peers.iter_mut().enumerate() {
            peer.appointed = Scope::parse([files[index], files[(index + 1) % 4]]).ok();
        }
        world.state().downlink_speed = Some(speed);
        let (capability, files) = (world.capability(), files.map(path));
        let reads = files.iter().map(|file| capability.read(file, 0, u64::MAX));
        assert!(try_join_all(reads).await.unwrap().iter().all(|it| *it == contents(3 * MIB)));
        assert_eq!(world.spent(), 12, "at {speed} bytes a millisecond");
    }
}
