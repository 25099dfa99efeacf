//! The store on a simulated drive: what survives, and what it says about what it finds.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use countdown_storage::{Condition, Image, LogEnding, Register, SimDrive, Store, log_ending};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Zero, one, and either side of the simulated burst, cache and segment.
const SIZES: [usize; 11] = [0, 1, 511, 512, 513, 1023, 1024, 1025, 4095, 4096, 4097];

async fn open(drive: &SimDrive) -> (Store, Condition) {
    drive.crash();
    Store::open(drive.mount()).await.unwrap()
}

/// A store that has caught up and holds the entries below `count`, one to a frame.
async fn filled(count: u64) -> (SimDrive, Store) {
    let drive = SimDrive::new(1);
    let (store, _) = open(&drive).await;
    store.caught_up().await.unwrap();
    for index in 0..count {
        append(&store, index).await.unwrap();
    }
    (drive, store)
}

fn entry(index: u64) -> Bytes {
    format!("entry {index:094}").into()
}

async fn append(store: &Store, index: u64) -> io::Result<()> {
    store.append([(index, entry(index))], drop);
    store.flush().await
}

async fn install(store: &Store, index: u64, bytes: Vec<u8>) -> io::Result<()> {
    let snapshot = store.write_snapshot(index, vec![], move |out| out.write_all(&bytes)).await?;
    store.install(&snapshot).await
}

async fn snapshot_bytes(store: &Store) -> Option<Vec<u8>> {
    let read = |from: &mut dyn io::BufRead| {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes).map(|_| bytes)
    };
    Some(store.snapshot()?.read(read).await.unwrap())
}

fn files_with_data(image: &Image) -> Vec<String> {
    let files = image.0.iter().filter(|(name, bytes)| {
        *name != "spare" && !(name.starts_with("preview-") && bytes.is_empty())
    });
    files.map(|(name, _)| name.clone()).collect()
}

async fn condition_of(drive: &SimDrive, image: Image) -> Condition {
    drive.restore(image);
    open(drive).await.1
}

#[tokio::test(start_paused = true)]
async fn entries_and_snapshots_of_awkward_sizes_come_back() {
    let (drive, store) = filled(0).await;
    let entries = SIZES.map(|size| Bytes::from_iter((0..size).map(|at| at as u8)));
    store.append((5..).zip(entries.clone()), drop);
    assert_eq!(store.read(0..99, usize::MAX).await.unwrap(), entries);
    store.flush().await.unwrap();
    for bytes in &entries {
        install(&open(&drive).await.0, 7, bytes.to_vec()).await.unwrap();
        let (store, condition) = open(&drive).await;
        assert_eq!((condition, store.range()), (Condition::Current, 5..16));
        assert_eq!(store.read(0..99, usize::MAX).await.unwrap(), entries);
        assert_eq!(store.read(7..99, 600).await.unwrap(), entries[2..4]);
        assert_eq!(snapshot_bytes(&store).await.unwrap(), *bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_is_current_but_a_reboot_is_unproven_until_caught_up() {
    let (drive, _) = filled(3).await;
    assert_eq!(open(&drive).await.1, Condition::Current);
    drive.power_loss();
    let (store, condition) = open(&drive).await;
    assert_eq!((condition, store.range()), (Condition::Unproven, 0..3));
    append(&store, 3).await.unwrap();
    let (store, condition) = open(&drive).await;
    assert_eq!(condition, Condition::Unproven);
    store.caught_up().await.unwrap();
    assert_eq!(open(&drive).await.1, Condition::Current);
    assert_eq!(condition_of(&drive, Image::default()).await, Condition::Empty);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_one_change_of_any_kind_is_unproven() {
    for change in 0..5 {
        let (drive, store) = filled(3).await;
        let old = drive.image();
        match change {
            0 => append(&store, 3).await.unwrap(),
            1 => store.save(Register::Vote, vec![2]).await.unwrap(),
            2 => install(&store, 1, vec![1]).await.unwrap(),
            3 => store.truncate(2),
            _ => store.purge(0, vec![]),
        }
        store.flush().await.unwrap();
        assert_eq!(condition_of(&drive, old).await, Condition::Unproven, "change {change}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_from_a_diverged_history_is_unproven_however_long_it_is() {
    for length in 1..5 {
        let (drive, _) = filled(1).await;
        let fork = drive.image();
        let mut branches = Vec::new();
        for length in [length, 2] {
            drive.restore(fork.clone());
            let (store, _) = open(&drive).await;
            store.caught_up().await.unwrap();
            for index in 1..=length {
                append(&store, index).await.unwrap();
            }
            branches.push(drive.image());
        }
        assert_eq!(condition_of(&drive, branches.remove(0)).await, Condition::Unproven);
    }
}

#[tokio::test(start_paused = true)]
async fn every_flipped_bit_is_damage_except_in_the_last_frame_after_a_reboot() {
    let (drive, store) = filled(30).await;
    install(&store, 3, vec![7; 100]).await.unwrap();
    append(&store, 30).await.unwrap();
    let used = |bytes: &Vec<u8>| bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
    let before_last = drive.image();
    append(&store, 31).await.unwrap();
    let (image, witness) = (drive.image(), drive.mount().witness().unwrap());
    assert!(image.0.keys().filter(|name| name.starts_with("log-")).count() > 1);
    for (name, bytes) in &image.0 {
        for (at, witness) in (0..used(bytes)).flat_map(|at| [(at, witness), (at, None)]) {
            let mut image = image.clone();
            image.0.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
            drive.mount().set_witness(witness).unwrap();
            drive.restore(image);
            let (store, condition) = open(&drive).await;
            if at < used(&before_last.0[name]) || witness.is_some() {
                assert!(matches!(condition, Condition::Damaged(_)), "{name} {at}: {condition:?}");
                assert!(store.range().is_empty() && store.snapshot().is_none());
                assert!(drive.image().0.contains_key(&format!("damaged-{name}")));
            } else {
                assert_eq!((condition, store.range()), (Condition::Unproven, 0..31));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_file_is_noticed() {
    let (drive, store) = filled(100).await;
    install(&store, 3, vec![7]).await.unwrap();
    append(&store, 100).await.unwrap();
    let (image, witness) = (drive.image(), drive.mount().witness().unwrap());
    let newest = image.0.keys().rfind(|name| name.starts_with("log-")).unwrap();
    for name in files_with_data(&image) {
        let mut image = image.clone();
        image.0.remove(&name);
        drive.mount().set_witness(witness).unwrap();
        match condition_of(&drive, image).await {
            Condition::Damaged(_) => {}
            other => assert_eq!((other, &name), (Condition::Unproven, newest)),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_acknowledges_nothing_and_loses_nothing() {
    let (drive, store) = filled(3).await;
    drive.set_full(true);
    assert_eq!(install(&store, 1, vec![1]).await.unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!(append(&store, 3).await.unwrap_err().kind(), ErrorKind::StorageFull);
    drive.set_full(false);
    assert!(store.save(Register::Vote, vec![1]).await.is_err());
    let (store, condition) = open(&drive).await;
    assert_eq!(condition, Condition::Current);
    assert_eq!(store.read(0..3, usize::MAX).await.unwrap(), [0, 1, 2].map(entry));
    assert_eq!(store.get(Register::Vote), None);
}

#[tokio::test(start_paused = true)]
async fn an_entry_that_is_found_after_its_sync_failed_is_made_durable() {
    let mut found = 0;
    for count in 1..40 {
        let (drive, store) = filled(count).await;
        drive.set_full(true);
        append(&store, count).await.unwrap_err();
        drive.set_full(false);
        let held = open(&drive).await.0.range();
        found += held.end - count;
        drive.power_loss();
        assert_eq!(open(&drive).await.0.range(), held);
    }
    assert!(found > 0);
}

#[tokio::test(start_paused = true)]
async fn a_stopped_store_never_gives_an_entry_that_it_was_told_to_replace() {
    let (drive, store) = filled(3).await;
    drive.set_full(true);
    append(&store, 3).await.unwrap_err();
    store.truncate(2);
    store.append([(2, entry(7))], drop);
    assert_eq!(store.read(2..3, usize::MAX).await.unwrap_err().kind(), ErrorKind::StorageFull);
}

#[tokio::test(start_paused = true)]
async fn purged_segments_and_replaced_snapshots_are_removed() {
    let (drive, store) = filled(200).await;
    for index in [150, 199, 100] {
        install(&store, index, vec![index as u8]).await.unwrap();
    }
    store.purge(199, vec![9]);
    store.close().await.unwrap();
    let names = files_with_data(&drive.image());
    assert_eq!(names.len(), 2, "{names:?}");
    let (store, _) = open(&drive).await;
    assert_eq!(snapshot_bytes(&store).await, Some(vec![199]));
    assert_eq!(store.get(Register::Purged), Some(vec![9]));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_travels_in_chunks_and_is_checked_on_arrival() {
    let (_, sender) = filled(0).await;
    install(&sender, 4, vec![3; 2000]).await.unwrap();
    let snapshot = sender.snapshot().unwrap();
    for (offsets, whole) in [(0..2000, true), (0..1400, false)] {
        let (_, receiver) = filled(0).await;
        let mut incoming = receiver.receive_snapshot().await.unwrap();
        for offset in offsets.step_by(700) {
            incoming.write(snapshot.chunk(offset, 700).await.unwrap()).await.unwrap();
        }
        assert_eq!(incoming.finish(snapshot.info().clone()).await.is_ok(), whole);
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    entries: BTreeMap<u64, Bytes>,
    vote: Option<Vec<u8>>,
    hint: Option<Vec<u8>>,
    snapshot: Option<Vec<u8>>,
}

impl Model {
    async fn of(store: &Store) -> Self {
        let entries = store.range().zip(store.read(0..u64::MAX, usize::MAX).await.unwrap());
        let snapshot = snapshot_bytes(store).await;
        let (vote, hint) = (store.get(Register::Vote), store.get(Register::Starts));
        Self { entries: entries.collect(), vote, hint, snapshot }
    }

    /// Makes one change to both, without waiting for it to be durable.
    async fn change(
        &mut self,
        store: &Store,
        step: u64,
        is_mostly_entries: bool,
        random: &mut Xoshiro256PlusPlus,
    ) {
        let range = store.range();
        let somewhere = random.random_range(range.start..=range.end + 1);
        let bytes =
            vec![step as u8; random.random_range(0..if is_mostly_entries { 200 } else { 700 })];
        match random.random_range(0..if is_mostly_entries { 100 } else { 12 }) {
            0 => {
                store.truncate(somewhere);
                self.entries.retain(|&index, _| index < somewhere);
            }
            1 => {
                store.purge(somewhere, vec![]);
                self.entries.retain(|&index, _| index > somewhere);
            }
            2 => {
                self.vote = Some(bytes.clone());
                begin(store.save(Register::Vote, bytes)).await;
            }
            3 => {
                self.snapshot = Some(bytes.clone());
                let write = move |out: &mut dyn io::Write| out.write_all(&bytes);
                begin(store.install(&store.write_snapshot(step, vec![], write).await.unwrap()))
                    .await;
            }
            _ => {
                let index = if range.is_empty() { step * 1000 } else { range.end };
                self.hint = Some(step.to_le_bytes().into());
                store.hint(Register::Starts, step.to_le_bytes().into());
                self.entries.insert(index, bytes.clone().into());
                store.append([(index, bytes.into())], drop);
            }
        }
    }
}

/// Polls a call once, which queues its change.
async fn begin(call: impl Future) {
    drop(tokio::time::timeout(Duration::ZERO, call).await);
}

#[tokio::test(start_paused = true)]
async fn any_crash_leaves_a_prefix_of_the_changes_that_has_all_acknowledged_ones() {
    crash_at_random(false).await;
}

#[tokio::test(start_paused = true)]
async fn so_does_any_crash_of_a_slow_disk_that_is_kept_busy_with_entries() {
    crash_at_random(true).await;
}

async fn crash_at_random(is_busy: bool) {
    for seed in 0..300 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let drive = SimDrive::new(seed);
        if is_busy {
            drive.set_latency(Duration::from_millis(4));
        }
        let (mut store, _) = open(&drive).await;
        let mut step = 0;
        for _ in 0..20 {
            store.caught_up().await.unwrap();
            let mut states = vec![Model::of(&store).await];
            let acknowledged = Arc::new(AtomicUsize::new(0));
            for count in 1..random.random_range(1..30) {
                step += 1;
                let mut model = states[count - 1].clone();
                model.change(&store, step, is_busy, &mut random).await;
                states.push(model);
                let acknowledged = acknowledged.clone();
                store.append([], move |result| {
                    result.into_iter().for_each(|()| {
                        assert_eq!(acknowledged.swap(count, Ordering::SeqCst), count - 1)
                    });
                });
                if random.random() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
            let reboot = random.random();
            let crash = || if reboot { drive.power_loss() } else { drive.crash() };
            crash();
            let possible = &states[acknowledged.load(Ordering::SeqCst)..];
            if random.random() {
                begin(Store::open(drive.mount())).await;
                crash();
            }
            let condition;
            (store, condition) = open(&drive).await;
            let found = Model::of(&store).await;
            assert!(possible.contains(&found), "seed {seed}: {condition:?}");
            let expected = if reboot { Condition::Unproven } else { Condition::Current };
            let empty = condition == Condition::Empty && found == Model::default();
            assert!(condition == expected || empty, "seed {seed}: {condition:?}");
        }
    }
}

/// Entries of 5,000 bytes make each segment outgrow its zeros.
#[tokio::test(start_paused = true)]
async fn a_copy_shows_whether_it_has_its_newest_segment() {
    let is_short = |image: &Image| {
        let copy = SimDrive::new(2);
        copy.restore(image.clone());
        log_ending(&*copy.mount()).unwrap() != LogEnding::Whole
    };
    for size in [100, 5000] {
        let (drive, mut store) = filled(0).await;
        let mut segments = 0;
        for index in 0..100 {
            if index % 40 == 39 {
                store = open(&drive).await.0;
            }
            store.append([(index, vec![1; size].into())], drop);
            store.flush().await.unwrap();
            let mut image = drive.image();
            assert!(!is_short(&image), "a whole copy, after entry {index} of {size} bytes");
            let names: Vec<_> =
                image.0.keys().filter(|it| it.starts_with("log-")).cloned().collect();
            segments = names.len();
            for name in names[1..].iter().rev() {
                image.0.remove(name);
                assert!(is_short(&image), "without {name}, after entry {index} of {size} bytes");
            }
        }
        assert!(segments > 3, "segments were filled, besides those that a start began");
    }
}

/// A folder as release 0.8 left it, with the entries below 3 in its log, and those below 5 in a preview
/// and a torn frame.
/// The witnesses are those before and after that preview was acknowledged.
async fn left_with_previews() -> (SimDrive, Image, [Option<[u8; 16]>; 2]) {
    const LOG: &str = "log-000000000000";
    let (mut image, mut witnesses) = (Image::default(), [None; 2]);
    for (name, end, at) in [("preview-2", 4, 0), ("preview-1", 5, 1024)] {
        let (drive, store) = filled(3).await;
        let before = drive.image();
        witnesses[0] = drive.mount().witness().unwrap();
        store.append((3..end).map(|index| (index, entry(index))), drop);
        store.flush().await.unwrap();
        witnesses[1] = drive.mount().witness().unwrap();
        let start = before.0[LOG].iter().rposition(|byte| *byte != 0).unwrap() + 1;
        let mut file = vec![0; 2048];
        file[at..][..1024].copy_from_slice(&drive.image().0[LOG][start..][..1024]);
        let mut torn = before.0[LOG].clone();
        torn[start..][..50].copy_from_slice(&file[at..][..50]);
        image.0.extend([(LOG.into(), torn), (name.into(), file)]);
    }
    (SimDrive::new(2), image, witnesses)
}

#[tokio::test(start_paused = true)]
async fn previews_of_release_0_8_are_logged_and_prove_nothing_as_they_lack_the_hints() {
    let (drive, image, witnesses) = left_with_previews().await;
    for (witness, expected) in witnesses.into_iter().zip([Condition::Current, Condition::Unproven])
    {
        for _ in 0..200 {
            drive.restore(image.clone());
            drive.mount().set_witness(witness).unwrap();
            let opening = tokio::spawn(Store::open(drive.mount()));
            tokio::time::sleep(Duration::from_millis(drive.mount().random() % 4)).await;
            opening.abort();
            let (store, condition) = open(&drive).await;
            assert_eq!(condition, expected);
            assert_eq!(store.read(0..9, usize::MAX).await.unwrap(), [0, 1, 2, 3, 4].map(entry));
            drive.power_loss();
            assert_eq!(open(&drive).await.0.range(), 0..5);
            assert!(files_with_data(&drive.image()).iter().all(|it| it.starts_with("log-")));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn previews_outlast_a_program_that_ignores_them_unless_that_changes_the_entries() {
    for (change, expected) in [(0, 0..5), (1, 0..4), (2, 0..2), (3, 3..3)] {
        let (drive, mut image, _) = left_with_previews().await;
        let previews = image.0.split_off("preview-");
        drive.restore(image);
        open(&drive).await;
        let (store, _) = open(&drive).await;
        match change {
            0 => store.save(Register::Vote, vec![2]).await.unwrap(),
            1 => append(&store, 3).await.unwrap(),
            2 => store.truncate(2),
            _ => store.purge(9, vec![]),
        }
        store.flush().await.unwrap();
        let mut image = drive.image();
        image.0.extend(previews);
        drive.restore(image);
        for _ in 0..2 {
            assert_eq!(open(&drive).await.0.range(), expected, "change {change}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_only_inspected_changes_neither_its_folder_nor_its_witness() {
    let (drive, image, [_, witness]) = left_with_previews().await;
    drive.restore(image.clone());
    drive.mount().set_witness(witness).unwrap();
    let inspected = Store::inspect(drive.mount()).await.unwrap();
    assert_eq!(inspected.store().read(4..9, usize::MAX).await.unwrap(), [entry(4)]);
    inspected.store().close().await.unwrap();
    assert_eq!((drive.image().0, drive.mount().witness().unwrap()), (image.0, witness));
}
