use std::time::Duration;

use countdown_client::BlockReader;
use countdown_model::Refusal;
use countdown_model::read::Operation;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use tokio::time::sleep;

use crate::world::{MIB, World, contents, path};

fn reader(world: &World, blocks: u64) -> BlockReader {
    BlockReader::new(world.capability(), (blocks * MIB) as usize)
}

async fn spent_in_the_end(world: &World) -> u64 {
    sleep(Duration::from_millis(100)).await;
    world.spent()
}

#[tokio::test(start_paused = true)]
async fn a_file_read_in_small_pieces_costs_one_unit_a_block() {
    for (size, units) in [(0, 1), (1, 1), (MIB, 1), (MIB + 1, 2), (30 * MIB + 5, 31)] {
        let world = World::new(2, &[("f", size)]);
        let file = reader(&world, 16).open(&path("f")).await.unwrap();
        let mut all = Vec::new();
        for offset in (0..=size).step_by(100_000) {
            all.extend_from_slice(&file.read(offset, 100_000).await.unwrap());
        }
        assert!(all == contents(size));
        assert_eq!(spent_in_the_end(&world).await, units, "{size} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_readers_of_a_block_share_one_fetch() {
    let (world, file) = (World::new(1, &[("f", 3 * MIB)]), path("f"));
    let blocks = reader(&world, 16);
    try_join_all((0..50).map(|at| blocks.open_at(&file, MIB + at))).await.unwrap();
    assert_eq!(spent_in_the_end(&world).await, 1);
}

#[tokio::test(start_paused = true)]
async fn only_a_sequential_reader_gets_read_ahead_and_not_past_where_it_stops() {
    let cost = async |blocks: &[u64], stop| {
        let world = World::new(1, &[("f", 40 * MIB)]);
        let mut file = reader(&world, 64).open(&path("f")).await.unwrap();
        file.stop_at(stop * MIB);
        for block in blocks {
            file.read(block * MIB, 10).await.unwrap();
        }
        spent_in_the_end(&world).await
    };
    assert_eq!(cost(&[0, 1, 39, 20, 21, 7], 40).await, 6);
    assert_eq!(cost(&[0, 1, 2, 3], 40).await, 4 + 2);
    assert_eq!(cost(&Vec::from_iter(0..20), 40).await, 20 + 8);
    assert_eq!(cost(&Vec::from_iter(0..20), 20).await, 20);
}

#[tokio::test(start_paused = true)]
async fn many_sequential_readers_of_a_small_cache_do_not_pay_twice() {
    let names = ["a", "b", "c", "d", "e", "f"];
    let world = World::new(1, &names.map(|name| (name, 15 * MIB)));
    let blocks = reader(&world, 24);
    let paths = names.map(path);
    let files = try_join_all(paths.iter().map(|path| blocks.open(path))).await.unwrap();
    for offset in (0..15 * MIB).step_by(MIB as usize / 2) {
        try_join_all(files.iter().map(|file| file.read(offset, MIB / 2))).await.unwrap();
    }
    assert_eq!(spent_in_the_end(&world).await, 6 * 15);
}

#[tokio::test(start_paused = true)]
async fn the_cache_is_bounded_and_carries_on_after_a_top_up() {
    let world = World::new(1, &[("f", 9 * MIB)]);
    world.state().units = 3;
    let file = reader(&world, 2).open(&path("f")).await.unwrap();
    for block in [4, 8, 4] {
        file.read(block * MIB, 1).await.unwrap();
    }
    assert_eq!(file.read(0, 1).await, Err(Refusal::Exhausted));
    world.state().units = 1;
    assert!(file.read(0, 1).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn cached_blocks_stop_once_a_peer_or_the_group_tells_of_a_revocation() {
    for told_by_a_peer in [true, false] {
        let world = World::new(1, &[("f", 2 * MIB)]);
        let blocks = reader(&world, 16);
        let file = blocks.open(&path("f")).await.unwrap();
        world.state().revoked = true;
        if told_by_a_peer {
            assert_eq!(file.read(MIB - 5, 10).await, Err(Refusal::Revoked));
        } else {
            blocks.revoked().await;
        }
        assert_eq!(file.read(0, 1).await, Err(Refusal::Revoked));
    }
}

const TILE: u64 = 16 << 10;

/// A reader that knows that it has `units`.
async fn counted_reader(world: &World, blocks: u64, units: u64) -> BlockReader {
    world.state().units = units;
    BlockReader::start(world.capability(), (blocks * MIB) as usize).await.unwrap()
}

/// Reads and checks `count` tiles at random places, each through an open file of its own if `reopens`.
async fn read_tiles(blocks: &BlockReader, size: u64, count: usize, reopens: bool) {
    let (all, mut file) = (contents(size), blocks.open(&path("f")).await.unwrap());
    for tile in sample(&mut StdRng::seed_from_u64(1), (size / TILE) as usize, count) {
        let start = tile * TILE as usize;
        assert!(file.read(start as u64, TILE).await.unwrap() == all[start..][..TILE as usize]);
        file = if reopens { file.reopen() } else { file };
    }
}

pub fn bytes_asked_for(world: &World) -> u64 {
    let length = |request: &Operation| match request {
        Operation::Read { length, .. } => u64::from(*length),
        _ => 0,
    };
    world.state().peers.iter().flat_map(|peer| &peer.requests).map(length).sum()
}

#[tokio::test(start_paused = true)]
async fn scattered_tiles_take_at_most_five_times_their_bytes_however_many_are_read() {
    for (count, reopens) in [(64, false), (500, true), (1_100, false), (4_000, true)] {
        let world = World::new(1, &[("f", 64 * MIB)]);
        read_tiles(&counted_reader(&world, 64, 100_000).await, 64 * MIB, count, reopens).await;
        let bytes = bytes_asked_for(&world);
        assert!(bytes <= 5 * TILE * count as u64, "{bytes} bytes for {count} tiles");
    }
}

#[tokio::test(start_paused = true)]
async fn tiles_of_a_file_that_outgrows_the_memory_cost_a_pass_and_a_sixteenth_of_the_count() {
    let (world, folder) = (World::new(1, &[("f", 32 * MIB)]), tempfile::tempdir().unwrap());
    let blocks = counted_reader(&world, 4, 64).await;
    blocks.spill_to(folder.path(), 32 * MIB).unwrap();
    read_tiles(&blocks, 32 * MIB, 1_500, false).await;
    assert_eq!(spent_in_the_end(&world).await, 32 + 64 / 16 / 2, "half is kept for streams");
    world.state().revoked = true;
    blocks.revoked().await;
    assert!((0..32).all(|block| !blocks.has(&path("f"), block * MIB)));
}

#[tokio::test(start_paused = true)]
async fn a_stream_fetches_no_part_but_after_a_seek_and_never_uses_the_disk() {
    for (from, reopens, units) in [(0, false, 12), (0, true, 12), (MIB + 5, true, 12 + 2)] {
        let (world, folder) = (World::new(1, &[("f", 12 * MIB)]), tempfile::tempdir().unwrap());
        let blocks = counted_reader(&world, 4, 100_000).await;
        blocks.spill_to(folder.path(), 32 * MIB).unwrap();
        let mut file = blocks.open(&path("f")).await.unwrap();
        for offset in (from..12 * MIB).step_by(TILE as usize) {
            file.read(offset, TILE).await.unwrap();
            file = if reopens { file.reopen() } else { file };
        }
        assert_eq!(spent_in_the_end(&world).await, units, "from {from}");
        assert!((2..6).all(|block| !blocks.has(&path("f"), block * MIB)));
    }
}

#[tokio::test(start_paused = true)]
async fn reads_that_do_not_go_on_from_each_other_fetch_only_their_own_ranges() {
    let world = World::new(1, &[("f", 32 * MIB)]);
    let file = counted_reader(&world, 64, 100_000).await.open(&path("f")).await.unwrap();
    // Neighbouring blocks, one block twice, across a block's end, and as long as a block.
    let tiles =
        [(4, 9, 1), (5, 9, 1), (6, 9, 20), (6, 50, 1), (7, 63, 2), (20, 30, 64), (9, 0, 40)];
    let (all, mut wanted) = (contents(32 * MIB), MIB);
    for (block, tile, count) in tiles {
        let (start, length) = (block * MIB + tile * TILE, count * TILE);
        for is_request in [false, true] {
            let (mut request, start) = (file.reopen(), start + u64::from(is_request) * 10 * MIB);
            request.will_read_to(start + length);
            let read = if is_request { &request } else { &file }.read(start, length).await;
            assert!(read.unwrap() == all[start as usize..][..length as usize]);
            wanted += length;
        }
    }
    spent_in_the_end(&world).await;
    assert_eq!(bytes_asked_for(&world), wanted);
}

#[tokio::test(start_paused = true)]
async fn a_long_read_in_the_kernels_pieces_fetches_no_block_but_a_stream_of_them_does() {
    const PIECE: u64 = 128 << 10;
    for (pieces, units) in [(3, 1 + 3), (11, 1 + 12), (60, 1 + 12 + 7)] {
        let world = World::new(1, &[("f", 12 * MIB)]);
        let file = counted_reader(&world, 64, 100_000).await.open(&path("f")).await.unwrap();
        for piece in 0..pieces {
            file.read(4 * MIB + TILE + piece * PIECE, PIECE).await.unwrap();
        }
        assert_eq!(spent_in_the_end(&world).await, units, "{pieces} pieces");
        assert!(pieces > 11 || bytes_asked_for(&world) == MIB + pieces * PIECE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_has_broken_off_goes_on_only_from_its_end() {
    for (others, offset, fetched) in [(0, 40 * TILE, MIB), (80, 0, MIB), (80, 40 * TILE, TILE)] {
        let world = World::new(1, &[("f", 2 * MIB), ("texture", 24 * MIB)]);
        let blocks = counted_reader(&world, 64, 100_000).await;
        let stream = blocks.open(&path("f")).await.unwrap();
        let texture = blocks.open(&path("texture")).await.unwrap();
        stream.read(0, MIB).await.unwrap();
        for tile in 0..others {
            texture.reopen().read(MIB + (1 + 17 * tile) * TILE, TILE).await.unwrap();
        }
        let before = bytes_asked_for(&world);
        stream.read(MIB + offset, TILE).await.unwrap();
        assert_eq!(bytes_asked_for(&world) - before, fetched, "{others} reads, then {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_from_a_files_start_fetches_no_part_though_its_pieces_are_out_of_order() {
    const PIECE: u64 = 128 << 10;
    let world = World::new(1, &[("f", 2 * MIB)]);
    let file = counted_reader(&world, 64, 100_000).await.open(&path("f")).await.unwrap();
    for piece in [0, 1, 2, 3, 4, 5, 6, 7, 9, 8, 10, 11, 12, 13, 14, 15] {
        file.read(piece * PIECE, PIECE).await.unwrap();
    }
    assert_eq!(spent_in_the_end(&world).await, 2);
}
