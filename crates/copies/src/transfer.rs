//! Takes a download's blocks from the network to the disk.
//!
//! A block leaves the window once it is written, from when a kill cannot lose it.
//!
//! Only a few blocks may be written and not yet synced. Whoever else syncs on that disk, such as a
//! grantor, waits behind all of them, and a network is often faster than a disk.
//!
//! Small files are finished in groups: all are synced at once, and then one thread names them.
//! Threads that each sync and name a file spend most of their time waiting for its folder. A user's
//! copy has a few groups under way, so that the disk is busy while one is named.

use std::collections::HashSet;
use std::sync::Arc;

use countdown_content::FileEntry;
use countdown_host::room::descriptors;
use countdown_model::{Outcome, Refusal, SharePath};
use countdown_scheduler::{Depth, InFlight};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinError, JoinSet};
use tokio::time::Instant;

use super::Progress;
use super::destination::Destination;
use super::disk::{blocking, interrupted, out_of_descriptors, sync_all};
use super::partial::{Partial, Written};
use crate::{BLOCK_BYTES, Remote};

const MAX_GROUP: usize = 64;
/// With these, 100,000 files take as long as `rsync` and `sync`. See `journal/tools-beside-their-floor.md`.
const MAX_GROUPS: u64 = 4;
/// A file holds up to three, and as many files gather as are being finished. Most are left for others.
const DESCRIPTORS_FOR_A_GROUP: u64 = 16 * MAX_GROUP as u64;
/// A disk of 100 MB/s takes 80 ms to write this, and it is enough to keep the fastest busy.
pub(super) const MAX_UNSYNCED_BYTES: usize = 8 << 20;

pub(super) struct Transfer<V, R> {
    destination: Destination,
    version: V,
    window: InFlight,
    /// A kill loses the blocks in flight.
    most_in_flight: usize,
    /// Tells the scheduler what it may spend beyond the download's own units.
    _spare_units: JoinSet<()>,
    tasks: JoinSet<Event>,
    /// Complete files that are waiting for the disk.
    unnamed: usize,
    /// Small files that wait for the group before theirs.
    next_group: Vec<Complete>,
    /// Groups that are being finished.
    groups: usize,
    most_groups: usize,
    /// A permit for each byte that may yet be written before a sync ends.
    disk: Arc<Semaphore>,
    progress: Progress,
    report: R,
    /// Stops all spending.
    failure: Option<Refusal>,
    /// The first file with no good copy.
    skipped: Option<Refusal>,
    /// The first file that every running peer lacks. Their refusal does not name it.
    first_lost: Option<SharePath>,
    /// Since when no block has come, while files were refused for want of a peer that has them.
    unserved_since: Option<Instant>,
    /// The files of which a block was refused. Their other blocks would only hold up other files.
    given_up: HashSet<SharePath>,
}

enum Event {
    /// With the block's length.
    Stored(u64, SharePath, Result<Stored, Refusal>),
    Done(Result<(), Refusal>),
    /// What became of each file of a group. `None` if its failure was put off.
    Named(Vec<Result<Option<()>, Refusal>>),
}

/// A file that has all its blocks, and the room that its last takes until it is synced.
type Complete = (Arc<Partial>, Option<OwnedSemaphorePermit>);

struct Stored {
    file: Arc<Partial>,
    written: Written,
    room: OwnedSemaphorePermit,
}

impl<V: Remote, R: FnMut(&Progress)> Transfer<V, R> {
    /// For a download that lacks this many `blocks`.
    pub fn new(
        version: &V,
        destination: Destination,
        blocks: u64,
        progress: Progress,
        report: R,
    ) -> Self {
        let (version, mut spare_units) = (version.for_download(), JoinSet::new());
        if progress.bytes - progress.bytes_done > BLOCK_BYTES {
            spare_units.spawn(version.clone().offer_spare_units(blocks));
        }
        let (tasks, disk) = (JoinSet::new(), Arc::new(Semaphore::new(MAX_UNSYNCED_BYTES)));
        // A mirror's disk may be a grantor's too, whose syncs would queue behind these.
        let most_groups = if destination.guard.is_some() { MAX_GROUPS } else { 1 };
        Self {
            most_groups: (descriptors() / DESCRIPTORS_FOR_A_GROUP).clamp(1, most_groups) as usize,
            destination,
            version,
            window: InFlight::default(),
            most_in_flight: (blocks / 8).clamp(4, 16).max(V::may_waste(blocks)) as usize,
            _spare_units: spare_units,
            tasks,
            unnamed: 0,
            next_group: Vec::new(),
            groups: 0,
            disk,
            progress,
            report,
            failure: None,
            skipped: None,
            first_lost: None,
            unserved_since: None,
            given_up: HashSet::new(),
        }
    }

    /// Hands out the missing `blocks` of one file. Fails once nothing more should be spent.
    pub async fn fetch(&mut self, file: Arc<Partial>, blocks: Vec<u64>) -> Result<(), Refusal> {
        let missing: u64 = blocks.iter().map(|index| file.block_length(*index)).sum();
        self.progress.bytes_done += file.entry.size - missing;
        if blocks.is_empty() {
            self.await_room().await?;
            self.name(file.clone(), None);
        }
        for index in blocks {
            self.await_room().await?;
            if self.given_up.contains(&file.path) {
                break;
            }
            let (version, file) = (self.version.clone(), file.clone());
            let length = file.block_length(index);
            self.window.add(length);
            // A mirror takes any fault of its own machine for a lack of room, and tries again anyway.
            let (disk, is_users) = (self.disk.clone(), self.destination.guard.is_some());
            self.tasks.spawn(async move {
                let (path, start) = (file.path.clone(), Instant::now());
                let stored = store(&version, file, index, disk).await.map_err(|refusal| {
                    let is_starved = refusal.outcome() == Outcome::Unavailable
                        && version.was_starved_since(start);
                    if is_starved && is_users { out_of_descriptors() } else { refusal }
                });
                Event::Stored(length, path, stored)
            });
        }
        Ok(())
    }

    /// Starts other `work` that spends units. [`Self::drain`] lets that land too.
    pub fn spawn<Work>(&mut self, work: impl FnOnce(V) -> Work)
    where
        Work: Future<Output = Result<(), Refusal>> + Send + 'static,
    {
        let work = work(self.version.clone());
        self.tasks.spawn(async { Event::Done(work.await) });
    }

    /// Reports that such work has gone further, and has fetched these `bytes`.
    pub fn on_fetched(&mut self, bytes: u64) {
        self.progress.bytes_fetched += bytes;
        (self.report)(&self.progress);
    }

    /// Counts a file that needed no fetching.
    pub fn count(&mut self, entry: FileEntry) {
        self.progress.files_done += 1;
        self.progress.bytes_done += entry.size;
        (self.report)(&self.progress);
    }

    /// Lets the blocks in flight land even after a failure, as they are paid for. Then no file is
    /// held any more. Fails if nothing more should be spent.
    pub async fn drain(&mut self) -> Result<(), Refusal> {
        while let Some(joined) = self.tasks.join_next().await {
            self.settle(joined);
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// The result, once drained.
    pub async fn outcome(self) -> Result<Progress, Refusal> {
        match (self.skipped, self.first_lost) {
            (None, _) => Ok(self.progress),
            // A mirror asks that by itself, for the whole version.
            (Some(Refusal::NotHere), Some(path)) if self.destination.guard.is_some() => {
                Err(self.version.why_no_copy(&path).await)
            }
            (Some(refusal), _) => Err(refusal),
        }
    }

    async fn await_room(&mut self) -> Result<(), Refusal> {
        while let Some(joined) = self.tasks.try_join_next() {
            self.settle(joined);
        }
        let depth = self.version.depth();
        let depth = Depth { reads: depth.reads.min(self.most_in_flight), ..depth };
        while (!self.window.has_room(depth) || self.unnamed >= 2 * MAX_GROUP * self.most_groups)
            && let Some(joined) = self.tasks.join_next().await
        {
            self.settle(joined);
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn name(&mut self, file: Arc<Partial>, room: Option<OwnedSemaphorePermit>) {
        self.unnamed += 1;
        // A resumed file is hashed again, which the others should not wait for.
        if file.entry.size > BLOCK_BYTES {
            return self.start_group(vec![(file, room)]);
        }
        self.next_group.push((file, room));
        self.start_next_group();
    }

    fn start_next_group(&mut self) {
        let is_full = self.next_group.len() >= MAX_GROUP && self.groups < self.most_groups;
        if is_full || (self.groups == 0 && !self.next_group.is_empty()) {
            let size = self.next_group.len().min(MAX_GROUP);
            let group = self.next_group.drain(..size).collect();
            self.start_group(group);
        }
    }

    fn start_group(&mut self, group: Vec<Complete>) {
        self.groups += 1;
        let to = self.destination.clone();
        self.tasks.spawn(async { Event::Named(seal_and_name(to, group).await) });
    }

    fn sync(&mut self, Stored { file, written, room }: Stored) {
        if written.completes {
            return self.name(file, Some(room));
        }
        self.tasks.spawn_blocking(move || {
            let _until_synced = room;
            Event::Done(file.sync(written.count))
        });
    }

    fn settle(&mut self, joined: Result<Event, JoinError>) {
        match joined.map_err(interrupted).and_then(|event| self.record(event)) {
            Ok(()) => (self.report)(&self.progress),
            Err(refusal) if self.may_skip(&refusal) => _ = self.skipped.get_or_insert(refusal),
            Err(refusal) => _ = self.failure.get_or_insert(refusal),
        }
    }

    /// Whether to go on to the other files. Peers that lack one file may lack them all, and do not
    /// say which it is. So the download goes on for as long as it makes progress.
    fn may_skip(&mut self, refusal: &Refusal) -> bool {
        if matches!(refusal, Refusal::NotHere | Refusal::OtherCopiesStopped(..)) {
            return self.unserved_since.get_or_insert_with(Instant::now).elapsed()
                < V::PROGRESS_LIMIT;
        }
        refusal.concerns_one_file()
    }

    fn record(&mut self, event: Event) -> Result<(), Refusal> {
        match event {
            Event::Stored(length, path, stored) => {
                self.window.remove(length);
                if let Err(Refusal::NotHere) = stored {
                    self.first_lost.get_or_insert_with(|| path.clone());
                }
                let stored = stored.inspect_err(|_| _ = self.given_up.insert(path))?;
                self.unserved_since = None;
                let bytes = stored.room.num_permits() as u64;
                self.progress.bytes_fetched += bytes;
                self.progress.bytes_done += bytes;
                self.sync(stored);
            }
            Event::Done(done) => done?,
            Event::Named(files) => {
                (self.unnamed, self.groups) = (self.unnamed - files.len(), self.groups - 1);
                self.start_next_group();
                self.progress.files_done += files.iter().flatten().flatten().count() as u64;
                files.into_iter().try_for_each(|named| named.map(drop))?;
            }
        }
        Ok(())
    }
}

async fn seal_and_name(to: Destination, group: Vec<Complete>) -> Vec<Result<Option<()>, Refusal>> {
    let count = group.len();
    let named = async {
        let sealed = sync_all(group, |(file, _room)| file.seal()).await?;
        blocking(move || {
            to.save_marks()?;
            Ok(sealed.into_iter().map(|file| to.excuse(file?.name())).collect())
        })
        .await
    };
    named.await.unwrap_or_else(|refusal| vec![Err(refusal); count])
}

async fn store(
    version: &impl Remote,
    file: Arc<Partial>,
    index: u64,
    disk: Arc<Semaphore>,
) -> Result<Stored, Refusal> {
    let block = version.block(file.source(), file.entry, index * BLOCK_BYTES).await?;
    let room = disk.acquire_many_owned(block.len() as u32).await.expect("it is never closed");
    blocking(move || Ok(Stored { written: file.store(index, &block)?, file, room })).await
}
