//! A count must suffice for the blocks that are read, whatever else is fetched.

use std::path::Path;

use countdown_client::{BlockReader, Options, count_with_parts};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::read_ahead::{frames, read, spent, world_of};
use crate::world::{CAP, MIB, World, contents, path};

/// A new process of the device whose home is `home`.
async fn process(world: &World, home: &Path, cache_mib: usize) -> BlockReader {
    let client = world.client(Options { cache_dir: Some(home.into()), ..Options::default() });
    BlockReader::start(client.capability(CAP), cache_mib << 20).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_exact_count_reads_frames_of_differing_length_and_they_are_read_ahead() {
    // In the last two, the sequence goes on past the frames that the count is for.
    for (seed, wanted) in [(1, 60), (2, 60), (3, 50), (4, 45)] {
        let (names, mut random) = (frames(60), StdRng::seed_from_u64(seed));
        let files = Vec::from_iter(names.iter().map(|it| (&**it, random.random_range(1..5 * MIB))));
        let (world, home) = (World::new(1, &files), tempfile::tempdir().unwrap());
        world.state().units = files[..wanted].iter().map(|(_, size)| size.div_ceil(MIB)).sum();
        let (blocks, mut ready) = (process(&world, home.path(), 256).await, 0);
        for (name, size) in &files[..wanted] {
            spent(&world).await;
            ready += usize::from(blocks.has(&path(name), 0));
            read(&blocks, name, 0..*size).await;
        }
        assert!(ready > wanted / 2, "seed {seed}: only {ready} frames had come unasked");
    }
}

#[tokio::test(start_paused = true)]
async fn processes_that_stop_within_a_file_together_waste_at_most_a_sixteenth() {
    let (world, home) = (world_of(&["f".into()], 32 * MIB, 192), tempfile::tempdir().unwrap());
    for _ in 0..6 {
        let blocks = process(&world, home.path(), 256).await;
        read(&blocks, "f", 0..10 * MIB).await;
        spent(&world).await;
        // As if it were killed.
        std::mem::forget(blocks);
    }
    let wasted = spent(&world).await - 60;
    assert!((1..=192 / 16).contains(&wasted), "{wasted}");
}

#[tokio::test(start_paused = true)]
async fn processes_with_one_home_read_ahead_from_their_second_file_and_one_pass_suffices() {
    for each in [3, 20, 300] {
        let (names, home) = (frames(900), tempfile::tempdir().unwrap());
        let world = world_of(&names, 10, count_with_parts(900));
        for task in names.chunks(each) {
            let blocks = process(&world, home.path(), 256).await;
            for name in task {
                read(&blocks, name, 0..10).await;
                assert!(*name != names[1] || spent(&world).await >= 2 + 4);
            }
            spent(&world).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_read_all_its_guesses_leaves_the_next_as_many() {
    let (world, home) = (world_of(&["f".into()], 24 * MIB, 400), tempfile::tempdir().unwrap());
    for round in 0..10 {
        let blocks = process(&world, home.path(), 256).await;
        read(&blocks, "f", 0..12 * MIB).await;
        assert!(spent(&world).await >= round * 24 + 12 + 7, "round {round}");
        read(&blocks, "f", 12 * MIB..24 * MIB).await;
        std::mem::forget(blocks);
    }
}

#[tokio::test(start_paused = true)]
async fn one_pass_suffices_for_more_slow_replies_than_the_caches_have_blocks() {
    const SIP: u64 = 64 << 10;
    for disk_mib in [0, 4, 64] {
        let names = Vec::from_iter((0..24).map(|number| format!("{number}-clip")));
        let (size, home) = (4 * MIB, tempfile::tempdir().unwrap());
        let (world, all) = (world_of(&names, size, count_with_parts(24 * 4)), contents(size));
        let blocks = &process(&world, home.path(), 8).await;
        if disk_mib > 0 {
            blocks.spill_to(home.path(), disk_mib * MIB).unwrap();
        }
        let open = async |name: &String| blocks.open_to_read(&path(name), 0..size).await;
        let mut replies = try_join_all(names.iter().map(open)).await.unwrap();
        for offset in (0..size).step_by(SIP as usize) {
            for reply in &mut replies {
                reply.will_read_to(size);
                let sip = reply.read(offset, SIP).await.unwrap();
                assert!(sip == all[offset as usize..][..SIP as usize]);
            }
        }
    }
}
