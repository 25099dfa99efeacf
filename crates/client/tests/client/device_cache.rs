//! The readers of one device fetch a block once between them, and each pays for it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use countdown_client::{BlockReader, purge_unused_blocks};
use countdown_model::Refusal;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::blocks::bytes_asked_for;
use crate::read_ahead::{read, spent};
use crate::world::{MIB, Mood, World, contents, path};

const SIZE: u64 = 6 * MIB + 50_000;
const BLOCKS: u64 = 7;

/// A new process, which has nothing but the disk in common with the others.
async fn job(world: &World, home: &Path, memory_mib: usize, disk_mib: u64) -> BlockReader {
    let blocks = BlockReader::start(world.capability(), memory_mib << 20).await.unwrap();
    blocks.spill_to(home, disk_mib * MIB).unwrap();
    blocks
}

/// A home whose cache has all of the file `f`.
async fn filled_home(world: &World) -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    read(&job(world, home.path(), 256, 64).await, "f", 0..SIZE).await;
    spent(world).await;
    assert_eq!(cached(home.path()).len() as u64, BLOCKS);
    home
}

fn cached(home: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(home.join("blocks")).unwrap().map(|it| it.unwrap().path());
    all.filter(|it| !it.ends_with("tally")).collect()
}

fn alter(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

#[tokio::test(start_paused = true)]
async fn jobs_that_start_together_fetch_each_block_once_and_each_pays_for_all() {
    let (world, home) = (World::new(1, &[("f", SIZE)]), tempfile::tempdir().unwrap());
    let jobs = join_all((0..5).map(|_| job(&world, home.path(), 256, 64))).await;
    join_all(jobs.iter().map(|it| read(it, "f", 0..SIZE))).await;
    assert_eq!(spent(&world).await, 5 * BLOCKS);
    assert_eq!(bytes_asked_for(&world), BLOCKS * MIB + 4 * BLOCKS);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_no_peer_serves_gets_nothing_from_the_cache() {
    let world = World::new(1, &[("f", SIZE)]);
    let home = filled_home(&world).await;
    let file = job(&world, home.path(), 256, 64).await.open(&path("f")).await.unwrap();
    world.state().units = 0;
    assert_eq!(file.read(3 * MIB, 9).await, Err(Refusal::Exhausted));
    let starts = Vec::from_iter(contents(SIZE).chunks(MIB as usize).map(|it| it[..16].to_vec()));
    for file in cached(home.path()) {
        let bytes = fs::read(file).unwrap();
        assert!(!starts.iter().any(|start| bytes.starts_with(start)), "a block is in the clear");
    }
    world.state().revoked = true;
    for offset in [4 * MIB, 0] {
        assert_eq!(file.read(offset, 9).await, Err(Refusal::Revoked));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_cache_costs_no_unit() {
    let world = World::new(1, &[("f", SIZE)]);
    let home = filled_home(&world).await;
    let files = cached(home.path());
    alter(&files[0], Vec::clear);
    alter(&files[1], |it| it.truncate(4_096));
    alter(&files[2], |it| it[8_192..12_288].fill(0));
    alter(&files[3], |it| it.insert(0, 0));
    fs::copy(&files[5], &files[4]).unwrap();
    fs::remove_file(&files[5]).unwrap();
    read(&job(&world, home.path(), 256, 64).await, "f", 0..SIZE).await;
    assert_eq!(spent(&world).await, 2 * BLOCKS);
    assert_eq!(bytes_asked_for(&world), (BLOCKS + 6) * MIB + 1);
}

#[tokio::test(start_paused = true)]
async fn a_forged_cache_gives_no_wrong_byte_and_is_believed_once() {
    let world = World::new(1, &[("f", SIZE)]);
    let home = filled_home(&world).await;
    for file in cached(home.path()) {
        alter(&file, |bytes| {
            let end = bytes.len() - 4;
            bytes[30_000] ^= 1;
            let checksum = crc32fast::hash(&bytes[..end - 32]);
            bytes[end..].copy_from_slice(&checksum.to_le_bytes());
        });
    }
    read(&job(&world, home.path(), 256, 64).await, "f", 0..SIZE).await;
    assert_eq!(spent(&world).await, 2 * BLOCKS + 1);
}

#[tokio::test(start_paused = true)]
async fn another_version_shares_an_unchanged_file_and_pays_once_for_a_changed_one() {
    for (size, fetched) in [(SIZE, 1), (SIZE + 1, BLOCKS)] {
        let home = filled_home(&World::new(1, &[("f", SIZE)])).await;
        let world = World::new(1, &[("f", size), ("new", 1)]);
        read(&job(&world, home.path(), 256, 64).await, "f", 0..size).await;
        assert_eq!(spent(&world).await, BLOCKS);
        assert_eq!(bytes_asked_for(&world) / MIB, fetched);
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_bounded_and_a_neighbours_stream_takes_nothing_that_a_job_has_paid_for() {
    let world = World::new(1, &[("f", SIZE), ("movie", 40 * MIB)]);
    let home = filled_home(&world).await;
    let mut file = job(&world, home.path(), 2, 16).await.open(&path("f")).await.unwrap();
    file.stop_at(SIZE);
    let (all, starts) = (contents(SIZE), [4, 2, 0, 5, 3].map(|block| block * MIB));
    for start in starts {
        file.read(start, 1).await.unwrap();
    }
    let neighbour = job(&world, home.path(), 256, 8).await;
    let movie = neighbour.open(&path("movie")).await.unwrap();
    for block in 0..40 {
        movie.read(block * MIB, MIB).await.unwrap();
        spent(&world).await;
    }
    assert!(cached(home.path()).len() <= 8);

    let before = spent(&world).await;
    for start in starts.map(|it| it as usize) {
        assert!(file.read(start as u64 + 9, 999).await.unwrap() == all[start + 9..][..999]);
    }
    assert_eq!(spent(&world).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_second_pass_is_free_even_if_the_cache_was_deleted() {
    let (world, home) = (World::new(1, &[("f", 20 * MIB)]), tempfile::tempdir().unwrap());
    let file = job(&world, home.path(), 64, 64).await.open(&path("f")).await.unwrap();
    for _ in 0..3 {
        for (offset, block) in (0..).step_by(MIB as usize).zip(contents(20 * MIB).chunks(1 << 20)) {
            assert!(file.read(offset, MIB).await.unwrap() == block);
            spent(&world).await;
        }
        cached(home.path()).into_iter().for_each(|file| fs::remove_file(file).unwrap());
    }
    assert_eq!(spent(&world).await, 20);
}

#[tokio::test(start_paused = true)]
async fn a_neighbour_that_is_stuck_on_a_block_delays_it_by_seconds() {
    let ([stuck, well], home) =
        ([(); 2].map(|()| World::new(1, &[("f", MIB)])), tempfile::tempdir().unwrap());
    let first = job(&stuck, home.path(), 256, 64).await;
    stuck.set(0, Mood::Slow(Duration::from_secs(600)));
    tokio::spawn(async move { first.open(&path("f")).await.map(drop) });
    sleep(Duration::from_millis(100)).await;
    let began = Instant::now();
    read(&job(&well, home.path(), 256, 64).await, "f", 0..MIB).await;
    assert!((2..=3).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_file_that_fits_the_memory_is_paid_for_once_though_the_disk_is_small_or_damaged() {
    for (units, disk_mib, is_damaged) in [(100_000, 8, false), (22, 64, true)] {
        let (world, home) = (World::new(1, &[("f", 20 * MIB)]), tempfile::tempdir().unwrap());
        world.state().units = units;
        let file = job(&world, home.path(), 64, disk_mib).await.open(&path("f")).await.unwrap();
        for _ in 0..3 {
            for block in 0..20 {
                file.read(block * MIB, MIB).await.unwrap();
                spent(&world).await;
            }
            let damaged = cached(home.path()).into_iter().filter(|_| is_damaged);
            damaged.for_each(|file| alter(&file, Vec::clear));
        }
        assert_eq!(spent(&world).await, 20);
    }
}

#[tokio::test(start_paused = true)]
async fn sharing_goes_on_after_its_folder_was_deleted() {
    let (world, home) = (World::new(1, &[("f", MIB), ("g", SIZE)]), tempfile::tempdir().unwrap());
    let blocks = job(&world, home.path(), 256, 64).await;
    read(&blocks, "f", 0..MIB).await;
    spent(&world).await;
    fs::remove_dir_all(home.path()).unwrap();
    read(&blocks, "g", 0..SIZE).await;
    spent(&world).await;
    assert_eq!(cached(home.path()).len() as u64, BLOCKS);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_purges_the_blocks_that_the_job_was_the_last_to_pay_for() {
    let [revoked, live] = [(); 2].map(|()| World::new(1, &[("f", SIZE), ("g", MIB)]));
    let home = tempfile::tempdir().unwrap();
    let job_of = |world| job(world, home.path(), 256, 64);
    let (first, second) = (job_of(&revoked).await, job_of(&live).await);
    read(&first, "f", 0..SIZE).await;
    read(&first, "g", 0..MIB).await;
    spent(&revoked).await;
    read(&second, "g", 0..MIB).await;
    spent(&live).await;
    revoked.state().revoked = true;
    first.revoked().await;
    spent(&revoked).await;
    assert_eq!(cached(home.path()).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn blocks_last_while_their_reader_runs_and_under_nine_minutes_longer() {
    let (world, home) = (World::new(1, &[("f", SIZE)]), tempfile::tempdir().unwrap());
    let left_after = |minutes: u64| {
        let readers = fs::read_dir(home.path().join("readers")).unwrap();
        for path in readers.map(|it| it.unwrap().path()).chain(cached(home.path())) {
            let date = path.metadata().unwrap().modified().unwrap();
            let file = fs::File::open(path).unwrap();
            file.set_modified(date - Duration::from_secs(60 * minutes)).unwrap();
        }
        let is_any_left = purge_unused_blocks(home.path());
        assert_eq!(is_any_left, !cached(home.path()).is_empty());
        cached(home.path()).len() as u64
    };
    let blocks = job(&world, home.path(), 256, 64).await;
    read(&blocks, "f", 0..SIZE).await;
    spent(&world).await;
    assert_eq!(left_after(600), BLOCKS);

    // A copy has no lock, like the file of a reader that was killed.
    let reader = fs::read_dir(home.path().join("readers")).unwrap().next().unwrap().unwrap().path();
    fs::remove_file(&reader).unwrap();
    fs::write(&reader, "").unwrap();
    assert_eq!(left_after(2), BLOCKS);
    assert_eq!(left_after(7), 0);
}
