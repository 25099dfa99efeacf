//! Copies files out of a share: in parallel, resumably, and never over something of the user's.

mod alongside;
mod attributes;
mod destination;
mod disk;
mod drift;
mod earlier;
mod guard;
mod kept;
mod known;
mod lanes;
mod names;
mod options;
mod partial;
mod record;
mod reuse;
mod shortfall;
mod sweep;
mod wanted;
mod working;

pub use alongside::{Alongside, Reply};
use std::collections::BTreeMap;
use std::future::pending;
use std::path::Path;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use countdown_model::{Refusal, Scope, SharePath};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

pub use self::attributes::{has_attributes, set_attributes, timestamps, write_sparsely};
use self::destination::{Destination, Found, LastFolder};
use self::disk::{blocking, sync_all};
pub use self::kept::{Extras, KeptCopy, Updated};
use self::lanes::Lanes;
use self::names::HardLinks;
pub use self::options::{Existing, Progress};
use self::partial::{Opened, Partial};
pub use self::shortfall::Shortfall;
use self::shortfall::folders_of;
use self::wanted::{Files, Wanted};
use crate::{Capability, Inventory};

/// Batches of files or folders that are examined or made at once.
const BATCHES_AT_ONCE: usize = 8;
/// Batches of working files that are made ahead of their turn. More would fight over their folder.
const BATCHES_AHEAD: usize = 2;
const BATCH_BLOCKS: u64 = 64;
const BATCH_FOLDERS: usize = 64;
/// A larger file leaves the page cache as it is synced. It then goes through the same few pages,
/// which is faster than finding new ones and evicts nothing.
const MAX_CACHED_BYTES: u64 = 256 << 20;
/// How often a download looks again at the files that another is writing.
const BUSY_POLL: Duration = Duration::from_millis(100);

/// How many blocks are in flight.
fn lanes(blocks: u64) -> u64 {
    (blocks / 8).clamp(4, 16)
}

impl Capability {
    /// Copies `scope`, or all that the capability covers, to the same paths under `destination`.
    ///
    /// It costs the listings that are not cached and one unit for each MiB that is missing, so it
    /// may be run again after any failure. A file gets its name only when it is verified and on
    /// disk. A file with no good copy fails the download only after the others are done. Downloads
    /// that run side by side into one folder divide the files that they have in common.
    ///
    /// ```no_run
    /// # async fn example(cap: countdown_client::Capability) -> Result<(), countdown_model::Refusal> {
    /// let shot = countdown_model::Scope::parse(["sh010"])?;
    /// cap.download("plates".as_ref(), Some(&shot), |so_far| {
    ///     eprintln!("{} of {} bytes", so_far.bytes_done, so_far.bytes);
    /// })
    /// .await?;
    /// # Ok(()) }
    /// ```
    pub async fn download(
        &self,
        destination: &Path,
        scope: Option<&Scope>,
        progress: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        let fixed = self.fixed().await?;
        let inventory = fixed.walk(scope).await?;
        fixed.download_inventory(destination, inventory, Existing::Refuse, progress).await
    }

    /// Like [`Self::download`], for files whose entries came from [`Self::walk`] or a manifest.
    /// A following capability must use one [fixed](Self::fixed) handle for both.
    pub async fn download_inventory(
        &self,
        destination: &Path,
        inventory: Inventory,
        existing: Existing,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        self.download_until(destination, inventory, existing, report, pending()).await
    }

    /// Like [`Self::download_inventory`], but fails once `stop` has completed and the blocks in
    /// flight are stored. That loses no unit, whereas dropping the future loses those blocks.
    pub async fn download_until(
        &self,
        destination: &Path,
        inventory: Inventory,
        existing: Existing,
        report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Progress, Refusal> {
        let destination = self.destination(destination, existing, MAX_CACHED_BYTES).await?;
        self.download_to(destination, inventory, report, stop).await
    }

    /// Like [`Self::download_inventory`], for a mirror: it replaces files that differ, and leaves
    /// all of them in the page cache, as they are about to be read.
    pub async fn download_to_serve(
        &self,
        destination: &Path,
        inventory: Inventory,
        report: impl FnMut(&Progress),
    ) -> Result<Progress, Refusal> {
        let destination = self.destination(destination, Existing::Replace, u64::MAX).await?;
        self.download_to(destination, inventory, report, pending()).await
    }

    async fn destination(
        &self,
        folder: &Path,
        existing: Existing,
        max_cached: u64,
    ) -> Result<Destination, Refusal> {
        let (folder, root) = (folder.to_owned(), self.terms().await?.root);
        blocking(move || Destination::open(folder, root, existing, max_cached)).await
    }

    async fn download_to(
        &self,
        mut destination: Destination,
        inventory: Inventory,
        mut report: impl FnMut(&Progress),
        stop: impl Future<Output = ()>,
    ) -> Result<Progress, Refusal> {
        let mut stop = pin!(stop);
        let (files, bytes) = (inventory.files.len() as u64, inventory.bytes());
        let (width, folders) = (lanes(inventory.blocks()), folders_of(&inventory));
        destination.adapt_to(&inventory, self.version().is_some());
        let (links, dates) = (inventory.links.clone(), inventory.dates.clone());
        let mut hard_links = HardLinks::default();
        let mut progress = Progress { files, bytes, ..Progress::default() };
        report(&progress);
        let (missing, further) = tokio::select! {
            biased;
            () = &mut stop => return Err(stopped()),
            found = survey(&destination, inventory, &mut hard_links, &mut progress, &mut report) => found?,
        };

        let mut lanes = Lanes::new(self, width as usize, progress, report);
        fetch_all(&destination, missing, &mut lanes, stop.as_mut()).await?;
        // A name that was skipped may hold other bytes.
        if lanes.outcome().is_ok() && !further.is_empty() {
            let mut linked: BTreeMap<_, _> =
                further.iter().map(|it| (it.path.clone(), it.entry)).collect();
            let to = destination.clone();
            let unlinked = blocking(move || hard_links.make(&to, further)).await?;
            unlinked.iter().for_each(|file| _ = linked.remove(&file.path));
            linked.into_values().for_each(|entry| lanes.count(entry));
            fetch_all(&destination, unlinked, &mut lanes, stop).await?;
        }
        let to = destination.clone();
        blocking(move || {
            let mut last = LastFolder::default();
            links.iter().try_for_each(|(path, link)| to.make_link(path, link, &mut last))?;
            dates.iter().try_for_each(|(path, modified)| to.date_folder(path, *modified))
        })
        .await?;
        let finished = lanes.outcome()?;
        // Without this a power cut could take back names, after the caller was told of them.
        let synced = sync_all(folders, move |folder| destination.sync_folder(&folder)).await?;
        synced.into_iter().collect::<Result<(), _>>().map(|()| finished)
    }
}

async fn fetch_all(
    destination: &Destination,
    mut files: Files,
    lanes: &mut Lanes<impl FnMut(&Progress)>,
    mut stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<(), Refusal> {
    while !files.is_empty() {
        files = fetch(destination, files, lanes, stop.as_mut()).await?;
        if !files.is_empty() {
            sleep(BUSY_POLL).await;
        }
    }
    Ok(())
}

/// Fetches `files`, and returns those that another download is writing. It waits for none of them
/// while it holds a file itself, so two downloads never wait for each other.
async fn fetch(
    destination: &Destination,
    files: Files,
    lanes: &mut Lanes<impl FnMut(&Progress)>,
    stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<Files, Refusal> {
    let wanted = AtomicBool::new(true);
    let files = batches(files).take_while(|_| wanted.load(Ordering::Relaxed));
    let mut prepared = stream::iter(files)
        .map(|batch| {
            let destination = destination.clone();
            blocking(move || Ok(prepare(&destination, batch)))
        })
        .buffered(BATCHES_AHEAD);
    let hand_out = async {
        let mut busy = Vec::new();
        while let Some(batch) = prepared.try_next().await? {
            for file in batch {
                match file? {
                    Opened::Partial(file, blocks) => lanes.fetch(file, blocks).await?,
                    Opened::Busy(file) => busy.push(file),
                    Opened::Done(entry) => lanes.count(entry),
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
    let drained = lanes.drain().await;
    handed_out.and_then(|busy| drained.map(|()| busy))
}

fn stopped() -> Refusal {
    Refusal::Unavailable("the download was stopped; run it again".into())
}

/// Makes the folders. Returns the files that are not there yet, and the further names of files
/// that have several. Spends nothing.
async fn survey(
    destination: &Destination,
    inventory: Inventory,
    hard_links: &mut HardLinks,
    progress: &mut Progress,
    report: &mut impl FnMut(&Progress),
) -> Result<(Files, Files), Refusal> {
    let inventory = check_names(destination.clone(), inventory).await?;
    let make = |run: Vec<SharePath>| {
        let destination = destination.clone();
        blocking(move || run.iter().try_for_each(|path| destination.folder(path).map(drop)))
    };
    let runs = stream::iter(inventory.folders).chunks(BATCH_FOLDERS);
    runs.map(make).buffered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    let unseen = |(path, entry)| Wanted { path, entry, found: Found::Nothing };
    let mut examined = stream::iter(batches(inventory.files.into_iter().map(unseen).collect()))
        .map(|batch| {
            let destination = destination.clone();
            let mut last = LastFolder::default();
            let examine = move |file: Wanted| {
                let folder = destination.folder_of(&file.path, &mut last)?;
                let found = destination.examine(&folder, &file.path, file.entry, file.found)?;
                Ok(Wanted { found, ..file })
            };
            blocking(move || batch.into_iter().map(examine).collect::<Result<Vec<_>, _>>())
        })
        .buffered(BATCHES_AT_ONCE);
    let (mut missing, mut further) = (Vec::new(), Vec::new());
    while let Some(batch) = examined.try_next().await? {
        for file in batch.into_iter().filter(|file| file.found != Found::Foreign) {
            if hard_links.is_further_name(&file) {
                further.push(file);
                continue;
            }
            if file.found != Found::Identical {
                missing.push(file);
                continue;
            }
            progress.files_done += 1;
            progress.bytes_done += file.entry.size;
        }
        report(progress);
    }
    Ok((missing, further))
}

async fn check_names(destination: Destination, inventory: Inventory) -> Result<Inventory, Refusal> {
    blocking(move || {
        // A version without times keeps no spellings either.
        if destination.existing == Existing::Replace && inventory.is_dated() {
            destination.respell(inventory.paths().chain(inventory.spellings.keys()))?;
        }
        let (links, mut last) = (&inventory.links, LastFolder::default());
        links
            .iter()
            .try_for_each(|(path, link)| destination.has_link(path, link, &mut last).map(drop))?;
        Ok(inventory)
    })
    .await
}

/// Opens the working files of `batch`, up to and including the first that fails.
fn prepare(destination: &Destination, batch: Files) -> Vec<Result<Opened, Refusal>> {
    let (mut prepared, mut last) = (Vec::new(), LastFolder::default());
    for file in batch {
        prepared.push(Partial::open(destination.clone(), file, &mut last));
        if prepared.last().is_some_and(Result::is_err) {
            break;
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
