//! What is fetched before its reader asks, and what that may cost.

use std::ops::Range;
use std::time::Duration;

use countdown_client::{BlockReader, count_with_parts};
use countdown_model::SharePath;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::world::{MIB, Mood, World, contents, path};

const PIECE: u64 = 128 << 10;

pub fn world_of(names: &[String], size: u64, units: u64) -> World {
    let world = World::new(1, &Vec::from_iter(names.iter().map(|name| (&**name, size))));
    world.state().units = units;
    world
}

pub fn frames(count: u64) -> Vec<String> {
    Vec::from_iter((0..count).map(|number| format!("p.{number}.exr")))
}

async fn start(world: &World) -> BlockReader {
    BlockReader::start(world.capability(), BlockReader::DEFAULT_BYTES).await.unwrap()
}

/// Reads as the kernel does from a mount, and checks the bytes.
pub async fn read(blocks: &BlockReader, name: &str, range: Range<u64>) {
    let file = blocks.open_at(&path(name), range.start).await.unwrap();
    let all = contents(file.entry().size);
    for offset in range.step_by(PIECE as usize) {
        let piece = file.read(offset, PIECE).await.unwrap();
        assert!(piece == all[offset as usize..all.len().min((offset + PIECE) as usize)]);
    }
}

pub async fn spent(world: &World) -> u64 {
    sleep(Duration::from_millis(100)).await;
    world.spent()
}

#[tokio::test(start_paused = true)]
async fn the_next_frames_come_unasked_and_none_is_paid_for_twice() {
    for version in [None, Some(1)] {
        let (names, size) = (frames(30), 2 * MIB + 1);
        let world = world_of(&names, size, 1_000);
        world.state().version = version;
        let blocks = start(&world).await;
        let blocks = blocks.over(blocks.capability().fixed().await.unwrap());
        for (number, name) in names.iter().enumerate() {
            spent(&world).await;
            assert!(number < 20 || blocks.has(&path(name), 2 * MIB), "{name}");
            read(&blocks, name, 0..size).await;
        }
        assert_eq!(spent(&world).await, 90);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listed_folder_is_read_ahead_only_for_a_reader_that_keeps_to_its_order() {
    let names = Vec::from_iter((100..400).map(|number| format!("{number}-note")));
    for (step, guessed) in [(1, 6), (2, 0)] {
        let world = world_of(&names, 900, 10_000);
        let blocks = start(&world).await;
        blocks.capability().list(&SharePath::root()).await.unwrap();
        for name in names.iter().step_by(step).take(100) {
            read(&blocks, name, 0..900).await;
        }
        assert_eq!(spent(&world).await, 1 + 100 + guessed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_headers_gets_no_read_ahead_even_after_whole_frames() {
    let names = frames(20);
    let world = world_of(&names, 3 * MIB, 10_000);
    let blocks = start(&world).await;
    read(&blocks, &names[0], 0..3 * MIB).await;
    for name in &names[1..] {
        read(&blocks, name, 0..1).await;
    }
    assert_eq!(spent(&world).await, 3 + 19);
}

#[tokio::test(start_paused = true)]
async fn read_ahead_goes_on_from_one_request_to_the_next() {
    let world = world_of(&["f".into()], 30 * MIB, 10_000);
    let file = start(&world).await.open(&path("f")).await.unwrap();
    for block in 0..6 {
        let mut request = file.reopen();
        request.will_read_to((block + 1) * MIB);
        request.read(block * MIB, MIB).await.unwrap();
    }
    assert_eq!(spent(&world).await, 6 + 4);
}

#[tokio::test(start_paused = true)]
async fn the_count_of_one_pass_suffices_however_many_processes_divide_it() {
    for (count, size, each) in [(900, 10, 3), (900, 10, 20), (900, 10, 300), (60, 2 * MIB, 12)] {
        let names = frames(count);
        let world = world_of(&names, size, count_with_parts(count * size.div_ceil(MIB)));
        for task in names.chunks(each) {
            let blocks = start(&world).await;
            for name in task {
                read(&blocks, name, 0..size).await;
            }
            spent(&world).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_keeps_breaking_off_wastes_at_most_a_sixteenth_of_the_count() {
    for (seed, count) in [(1, 130), (2, 160), (3, 320)] {
        let (names, mut random) = (frames(10), StdRng::seed_from_u64(seed));
        let world = world_of(&names, 12 * MIB, count);
        let (blocks, mut used) = (start(&world).await, 0);
        for name in &names {
            let length = if random.random_bool(0.3) { 12 } else { random.random_range(1..8) };
            read(&blocks, name, 0..length * MIB).await;
            used += length;
            assert!(spent(&world).await <= used + count / 16, "seed {seed}");
        }
        assert!(spent(&world).await > used, "seed {seed} guessed nothing");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_memory_do_not_each_sit_out_an_outage_in_turn() {
    let world = world_of(&["f".into()], 20 * MIB, 1_000);
    let blocks = BlockReader::start(world.capability(), 2 * MIB as usize).await.unwrap();
    let file = blocks.open(&path("f")).await.unwrap();
    world.set(0, Mood::Paused);
    let began = tokio::time::Instant::now();
    let reads = futures::future::join_all((1..20).map(|block| file.read(block * MIB, MIB))).await;
    assert!(reads.iter().all(Result::is_err));
    assert!(began.elapsed() < Duration::from_secs(30), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_long_sequence_is_read_as_far_ahead_as_a_short_one() {
    let names = frames(130);
    let world = world_of(&names, 2 * MIB, 10_000);
    let (blocks, mut ahead) = (start(&world).await, Vec::new());
    for (done, name) in (1..).zip(&names[..120]) {
        read(&blocks, name, 0..2 * MIB).await;
        ahead.push(spent(&world).await - 2 * done);
    }
    // With no cache folder, a reader earns its guesses slowly.
    assert!(ahead[70..].iter().all(|blocks| *blocks >= 6), "{ahead:?}");
}
