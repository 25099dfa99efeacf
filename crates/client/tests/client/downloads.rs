use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use countdown_client::{Existing, FileEntry, Inventory, Progress};
use countdown_model::{Hash, Outcome, Refusal};
use tempfile::tempdir;

use crate::world::{MIB, Mood, World, contents, path};

async fn get(world: &World, folder: &Path) -> Result<Progress, Refusal> {
    world.capability().download(folder, None, |_| {}).await
}

fn children(folder: &Path) -> Vec<PathBuf> {
    let mut all: Vec<_> = fs::read_dir(folder).unwrap().map(|e| e.unwrap().path()).collect();
    all.sort();
    all
}

#[tokio::test]
async fn a_download_copies_every_size_from_several_peers_and_a_repeat_fetches_nothing() {
    let files =
        [("a/0", 0), ("a/1", 1), ("b", MIB - 1), ("c", MIB), ("d", MIB + 1), ("e", 9 * MIB)];
    let (world, folder) = (World::new(3, &files), tempdir().unwrap());
    let done = get(&world, folder.path()).await.unwrap();
    for (name, size) in files {
        assert!(fs::read(folder.path().join(name)).unwrap() == contents(size), "{name}");
    }
    assert_eq!(children(folder.path()).len(), 5);
    assert_eq!((done.files_done, done.bytes_done, done.bytes_fetched), (6, done.bytes, done.bytes));
    assert_eq!(world.spent(), 2 + 14);
    assert!(world.state().peers.iter().filter(|peer| peer.served > 0).count() > 1);

    let again = get(&world, folder.path()).await.unwrap();
    assert_eq!((again.files_done, again.bytes_fetched, world.spent()), (6, 0, 2 + 14 + 2));
}

#[tokio::test(start_paused = true)]
async fn one_mirror_on_a_thin_link_holds_up_no_download_that_has_units_to_spare() {
    for slow in 0..3 {
        let (world, folder) = (World::new(3, &[("cut", 64 * MIB)]), tempdir().unwrap());
        // 2 Mbit/s, at which one block takes over 4 s.
        world.state().peers[slow].speed = Some(250);
        world.state().units = 65 + 64;
        let began = tokio::time::Instant::now();
        get(&world, folder.path()).await.unwrap();
        assert!(began.elapsed().as_secs() < 4, "peer {slow}: {:?}", began.elapsed());
        assert!(fs::read(folder.path().join("cut")).unwrap() == contents(64 * MIB));
    }
}

#[tokio::test]
async fn a_resumed_download_pays_only_for_blocks_that_are_missing_or_damaged() {
    let (world, folder) = (World::new(1, &[("f", 20 * MIB)]), tempdir().unwrap());
    world.state().units = 1 + 19;
    assert_eq!(get(&world, folder.path()).await, Err(Refusal::Exhausted));
    assert!(!folder.path().join("f").exists());

    // As after a power cut: the list has a block that the file lost.
    let part = children(folder.path()).pop().unwrap();
    fs::File::options().write(true).open(part).unwrap().write_all_at(&[0; 99], 5).unwrap();
    world.state().units = 1 + 2;
    let done = get(&world, folder.path()).await.unwrap();
    assert_eq!((done.bytes_done, done.bytes_fetched), (20 * MIB, 2 * MIB));
    assert!(fs::read(folder.path().join("f")).unwrap() == contents(20 * MIB));
    assert_eq!(children(folder.path()).len(), 1);
}

#[tokio::test]
async fn a_stopped_download_stores_every_block_that_it_paid_for() {
    let (world, folder) = (World::new(1, &[("f", 64 * MIB)]), tempdir().unwrap());
    let (capability, begun) = (world.capability(), tokio::sync::Notify::new());
    let all = capability.walk(None).await.unwrap();
    let report = |so_far: &Progress| _ = (so_far.bytes_fetched > 0).then(|| begun.notify_one());
    let stopped =
        capability.download_until(folder.path(), all, Existing::Refuse, report, begun.notified());
    assert_eq!(stopped.await.unwrap_err().outcome(), Outcome::Unavailable);
    assert!(world.spent() > 1 && !folder.path().join("f").exists());

    capability.download(folder.path(), None, |_| {}).await.unwrap();
    assert_eq!(world.spent(), 1 + 64);
}

#[tokio::test]
async fn a_differing_file_stops_the_download_before_it_spends_unless_it_may_be_replaced() {
    let (world, folder) = (World::new(1, &[("a", 4), ("z", 4)]), tempdir().unwrap());
    let mine = folder.path().join("z");
    fs::write(&mine, "mine").unwrap();
    assert_eq!(get(&world, folder.path()).await.unwrap_err().outcome(), Outcome::BadInput);
    assert_eq!((fs::read_to_string(&mine).unwrap().as_str(), world.spent()), ("mine", 1));

    let capability = world.capability();
    let all = capability.walk(None).await.unwrap();
    capability.download_inventory(folder.path(), all, Existing::Replace, |_| {}).await.unwrap();
    assert_eq!(fs::read(&mine).unwrap(), contents(4));
}

#[tokio::test]
async fn nothing_is_written_through_a_link() {
    let world = World::new(1, &[("a/b/f", 4)]);
    for (link, target) in [("a", ""), ("a/b", ""), ("a/b/f", "f")] {
        let (folder, outside) = (tempdir().unwrap(), tempdir().unwrap());
        let link = folder.path().join(link);
        fs::create_dir_all(link.parent().unwrap()).unwrap();
        symlink(outside.path().join(target), link).unwrap();
        assert_eq!(get(&world, folder.path()).await.unwrap_err().outcome(), Outcome::BadInput);
        assert!(children(outside.path()).is_empty());
    }
}

#[tokio::test]
async fn wrong_bytes_never_get_a_name() {
    let (world, folder) = (World::new(1, &[("empty", 0), ("f", 99)]), tempdir().unwrap());
    let capability = world.capability();
    let mut all = capability.walk(None).await.unwrap();
    all.folders.push(path("bare/folder"));
    world.set(0, Mood::Lying);
    let result = capability.download_inventory(folder.path(), all, Existing::Refuse, |_| {}).await;
    assert_eq!(result, Err(Refusal::Corrupt(path("f"))));
    let exists = ["f", "empty", "bare/folder"].map(|name| folder.path().join(name).exists());
    assert_eq!(exists, [false, true, true]);
}

#[tokio::test]
async fn a_file_that_cannot_fit_is_refused_before_a_unit_is_spent() {
    let (world, folder) = (World::new(1, &[("f", 1)]), tempdir().unwrap());
    let files = vec![(path("f"), FileEntry::new(1 << 62, Hash::default()))];
    let huge = Inventory { files, ..Inventory::default() };
    let capability = world.capability();
    let result = capability.download_inventory(folder.path(), huge, Existing::Refuse, |_| {}).await;
    assert!(result.unwrap_err().to_string().contains("the disk is full"));
    assert_eq!((world.spent(), children(folder.path()).len()), (0, 0));
}
