//! Copies files out of a share: in parallel, resumably, and never over something of the user's.

use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use countdown_model::{Refusal, SharePath};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::changed_pieces;
use super::destination::{Destination, Found, LastFolder, StatusTime};
use super::disk::{blocking, sync_all};
use super::first_names::FirstNames;
use super::options::{Existing, Progress};
use super::partial::{Opened, Partial};
use super::shortfall::folders_of;
use super::transfer::Transfer;
use super::wanted::{Files, Wanted};
use crate::{Inventory, Remote};

/// Batches of files or folders that are examined or made at once.
const BATCHES_AT_ONCE: usize = 8;
/// Batches of working files that are made ahead of their turn. More would fight over their folder.
const BATCHES_AHEAD: usize = 2;
const BATCH_BLOCKS: u64 = 64;
const BATCH_FOLDERS: usize = 64;
/// A larger file leaves the page cache as it is synced. It then goes through the same few pages,
/// which is faster than finding new ones and evicts nothing.
pub(crate) const MAX_CACHED_BYTES: u64 = 256 << 20;
/// How often a download looks again at the files that another is writing.
const BUSY_POLL: Duration = Duration::from_millis(100);
/// How often a download shows that it still works on the files that it holds, and how long another
/// waits for that.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
const BUSY_PATIENCE: Duration = Duration::from_secs(10);

/// Files that another download holds, each with its last sign of life.
type Busy = Vec<(Wanted, StatusTime)>;
/// The working files that this download has locked.
type Held = Arc<Mutex<Vec<Weak<Partial>>>>;

pub(crate) async fn open_destination(
    version: &impl Remote,
    folder: &Path,
    existing: Existing,
    max_cached: u64,
) -> Result<Destination, Refusal> {
    let (folder, root) = (folder.to_owned(), version.terms().await?.root);
    blocking(move || Destination::open(folder, root, existing, max_cached)).await
}

pub(crate) async fn download_to(
    version: &impl Remote,
    destination: Destination,
    inventory: Inventory,
    mut report: impl FnMut(&Progress),
    stop: impl Future<Output = ()>,
) -> Result<Progress, Refusal> {
    let mut stop = pin!(stop);
    let (files, bytes) = (inventory.files.len() as u64, inventory.bytes());
    let folders = folders_of(&inventory);
    let (links, dates) = (inventory.links.clone(), inventory.dates.clone());
    let unlisted = inventory.unlisted.clone();
    let mut progress = Progress { files, bytes, ..Progress::default() };
    report(&progress);
    let (missing, first_names, further) = tokio::select! {
        biased;
        () = &mut stop => return Err(stopped()),
        found = survey(&destination, inventory, &mut progress, &mut report) => found?,
    };

    let blocks = missing.iter().map(|it| it.entry.reads()).fold(0, u64::saturating_add);
    let mut transfer = Transfer::new(version, destination.clone(), blocks, progress, report);
    fetch_all(&destination, missing, &FirstNames::default(), &mut transfer, stop.as_mut()).await?;
    if !further.is_empty() {
        fetch_all(&destination, further, &first_names, &mut transfer, stop).await?;
    }
    let to = destination.clone();
    blocking(move || {
        to.make_links(&links)?;
        dates.iter().try_for_each(|(path, time)| to.excuse(to.date_folder(path, *time)).map(drop))
    })
    .await?;
    let finished = transfer.outcome().await?;
    destination.outcome()?;
    unlisted.map_or(Ok(()), Err)?;
    // Without this a power cut could take back names, after the caller was told of them.
    let synced = sync_all(folders, move |folder| destination.sync_folder(&folder)).await?;
    synced.into_iter().collect::<Result<(), _>>().map(|()| finished)
}

async fn fetch_all(
    destination: &Destination,
    mut files: Files,
    first_names: &FirstNames,
    transfer: &mut Transfer<impl Remote, impl FnMut(&Progress)>,
    mut stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<(), Refusal> {
    let (mut last_signs, mut since) = (Vec::new(), Instant::now());
    loop {
        let held = Held::default();
        let busy = tokio::select! {
            busy = fetch(destination, files, first_names, transfer, &held, stop.as_mut()) => busy?,
            never = show_life(&held) => match never {},
        };
        let signs: Vec<_>;
        (files, signs) = busy.into_iter().unzip();
        let Some(Wanted { path, .. }) = files.first() else { return Ok(()) };
        if signs != last_signs {
            (last_signs, since) = (signs, Instant::now());
        } else if since.elapsed() > BUSY_PATIENCE {
            return Err(Refusal::Unavailable(format!(
                "another download into this folder holds `{path}`, and has stopped; let it go on \
                 or end it, then try again"
            )));
        }
        sleep(BUSY_POLL).await;
    }
}

async fn show_life(held: &Held) -> std::convert::Infallible {
    loop {
        sleep(SIGN_OF_LIFE).await;
        held.lock().retain(|file| file.strong_count() > 0);
        let files = held.lock().clone();
        let show = move || files.iter().filter_map(Weak::upgrade).for_each(|file| file.show_life());
        tokio::task::spawn_blocking(show).await.ok();
    }
}

/// Fetches `files`, and returns those that another download is writing. It waits for none of them
/// while it holds a file itself, so two downloads never wait for each other.
async fn fetch(
    destination: &Destination,
    files: Files,
    first_names: &FirstNames,
    transfer: &mut Transfer<impl Remote, impl FnMut(&Progress)>,
    held: &Held,
    stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<Busy, Refusal> {
    let wanted = AtomicBool::new(true);
    let files = batches(files).take_while(|_| wanted.load(Ordering::Relaxed));
    let mut prepared = stream::iter(files)
        .map(|batch| {
            let (destination, held) = (destination.clone(), held.clone());
            blocking(move || Ok(prepare(&destination, batch, &held)))
        })
        .buffered(BATCHES_AHEAD);
    let hand_out = async {
        let mut busy = Vec::new();
        while let Some(batch) = prepared.try_next().await? {
            for file in batch {
                match file? {
                    Opened::Partial(file, mut blocks) => {
                        if let Some(first) = first_names.of(file.entry) {
                            let file = file.clone();
                            blocks = blocking(move || file.copy_from(&first, blocks)).await?;
                        }
                        let blocks = changed_pieces::reuse(transfer, &file, blocks).await?;
                        transfer.fetch(file, blocks).await?;
                    }
                    Opened::Busy(file, sign) => busy.push((file, sign)),
                    Opened::Done(entry) => transfer.count(entry),
                }
            }
        }
        Ok(busy)
    };
    let handed_out = tokio::select! {
        biased;
        () = stop => Err(stopped()),
        result = hand_out => result,
    };
    // Dropping a file that is being prepared could leave it behind when the process ends.
    wanted.store(false, Ordering::Relaxed);
    while prepared.next().await.is_some() {}
    let drained = transfer.drain().await;
    handed_out.and_then(|busy| drained.map(|()| busy))
}

pub(crate) fn stopped() -> Refusal {
    Refusal::Unavailable("the download was stopped; run it again".into())
}

/// Makes the folders. Returns the files that are not there yet, and the further names of files
/// that have several. Spends nothing.
async fn survey(
    destination: &Destination,
    inventory: Inventory,
    progress: &mut Progress,
    report: &mut impl FnMut(&Progress),
) -> Result<(Files, FirstNames, Files), Refusal> {
    let inventory = check_links(destination.clone(), inventory).await?;
    let make = |run: Vec<SharePath>| {
        let destination = destination.clone();
        blocking(move || {
            run.iter().try_for_each(|path| {
                destination.excuse_early(path, destination.folder(path)).map(drop)
            })
        })
    };
    let runs = stream::iter(inventory.folders).chunks(BATCH_FOLDERS);
    runs.map(make).buffered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    let unseen = |(path, entry)| Wanted { path, entry, found: Found::Nothing };
    let mut examined = stream::iter(batches(inventory.files.into_iter().map(unseen).collect()))
        .map(|batch| {
            let destination = destination.clone();
            let mut last = LastFolder::default();
            let examine = move |file: Wanted| {
                let parent = file.path.parent().unwrap_or_default();
                let folder = destination.folder_of(&file.path, &mut last);
                let found = folder
                    .and_then(|at| destination.examine(&at, &file.path, file.entry, file.found));
                Ok(Wanted {
                    found: destination.excuse_early(&parent, found)?.unwrap_or(Found::Foreign),
                    ..file
                })
            };
            blocking(move || batch.into_iter().map(examine).collect::<Result<Vec<_>, _>>())
        })
        .buffered(BATCHES_AT_ONCE);
    let (mut missing, mut linked) = (Vec::new(), Vec::new());
    let is_missing = |file: &Wanted, progress: &mut Progress| {
        if file.found == Found::Identical {
            progress.files_done += 1;
            progress.bytes_done += file.entry.size;
        }
        file.found != Found::Identical
    };
    while let Some(batch) = examined.try_next().await? {
        for file in batch.into_iter().filter(|file| file.found != Found::Foreign) {
            if file.entry.attributes.hard_linked {
                linked.push(file);
            } else if is_missing(&file, progress) {
                missing.push(file);
            }
        }
        report(progress);
    }
    let (first_names, mut further) = FirstNames::split(&mut linked);
    missing.extend(linked.into_iter().filter(|file| is_missing(file, progress)));
    further.retain(|file| is_missing(file, progress));
    report(progress);
    let to = destination.clone();
    blocking(move || to.save_marks()).await?;
    Ok((missing, first_names, further))
}

/// Fails if a link's name is taken, and nothing may be replaced.
async fn check_links(to: Destination, inventory: Inventory) -> Result<Inventory, Refusal> {
    blocking(move || {
        let mut last = LastFolder::default();
        for (path, link) in inventory.links.iter().filter(|_| to.existing == Existing::Refuse) {
            to.excuse_early(
                &path.parent().unwrap_or_default(),
                to.has_link(path, link, &mut last),
            )?;
        }
        Ok(inventory)
    })
    .await
}

/// Opens the working files of `batch`, up to and including the first whose failure stops the rest.
fn prepare(to: &Destination, batch: Files, held: &Held) -> Vec<Result<Opened, Refusal>> {
    let (mut prepared, mut last) = (Vec::new(), LastFolder::default());
    for file in batch {
        prepared.extend(to.excuse(Partial::open(to.clone(), file, &mut last)).transpose());
        match prepared.last() {
            Some(Ok(Opened::Partial(file, _))) => held.lock().push(Arc::downgrade(file)),
            Some(Err(_)) => break,
            _ => {}
        }
    }
    prepared
}

/// Runs of files that are worth waking a thread for.
fn batches(files: Files) -> impl Iterator<Item = Files> {
    let mut files = files.into_iter();
    std::iter::from_fn(move || {
        let (mut batch, mut blocks) = (Vec::new(), 0);
        while blocks < BATCH_BLOCKS
            && let Some(file) = files.next()
        {
            blocks += file.entry.reads().max(1);
            batch.push(file);
        }
        (blocks > 0).then_some(batch)
    })
}
