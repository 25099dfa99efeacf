//! Answers that have to wait for a disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_content::{Source, Unserved, Wait};
use countdown_host::blocking::{Place, Places};
use countdown_host::disk_queue::Queued;
use countdown_host::probes;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{CapId, ShareId};
use countdown_scheduler::timing::OVERDUE;
use parking_lot::Mutex;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::Instant;

/// One for the file's stored tree, one for its bytes, and one to spare.
const RETRIES: usize = 3;
/// The threads that any share may take.
const COMMON_THREADS: usize = 256;
/// Those that each share has beside them.
const OWN_THREADS: usize = 8;

/// Once a read has been at its disk for this long, the share's readers are better off at another copy.
const STALL: Duration = Duration::from_millis(500);

/// Shares out the threads that wait for disks, so that a share whose disk hangs leaves some to the
/// others. It also sees how long they have waited.
pub struct Threads {
    places: Places<ShareId>,
    calls: Arc<Mutex<Calls>>,
}

/// The calls that have a thread, by their numbers, so that the oldest is first.
#[derive(Default)]
struct Calls {
    open: BTreeMap<u64, (Instant, ShareId)>,
    count: u64,
}

/// One call's hold on a thread.
struct Thread {
    calls: Arc<Mutex<Calls>>,
    number: u64,
    _place: Place,
}

impl Threads {
    pub fn new() -> Self {
        Self { places: Places::new(OWN_THREADS, COMMON_THREADS), calls: Arc::default() }
    }

    pub fn is_stalled(&self, share: ShareId) -> bool {
        let calls = self.calls.lock();
        calls.open.values().take_while(|it| it.0.elapsed() >= STALL).any(|it| it.1 == share)
    }

    /// How long the oldest read of any share, or the oldest probe, has been at its disk.
    pub fn longest_wait(&self) -> Duration {
        let read = self.calls.lock().open.values().next().map(|it| it.0.elapsed());
        read.unwrap_or_default().max(probes::longest_wait())
    }

    /// Whether operators should hear of it, as readers have given that read up.
    pub fn hangs(&self) -> bool {
        self.longest_wait() >= OVERDUE
    }

    async fn take(&self, share: ShareId) -> Thread {
        let _place = self.places.take(share).await;
        let Calls { open, count } = &mut *self.calls.lock();
        *count += 1;
        open.insert(*count, (Instant::now(), share));
        Thread { calls: self.calls.clone(), number: *count, _place }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.calls.lock().open.remove(&self.number);
    }
}

/// Answers an operation whose `first` attempt could not wait, without holding up other reads.
///
/// On a busy peer, bytes that are loading are often there once the other connections have had a
/// turn. A thread would cost as much as the rest of the read, so it is the last resort.
pub async fn answer(
    threads: &Threads,
    source: Arc<dyn Source>,
    cap: CapId,
    terms: &Terms,
    operation: Operation,
    first: Unserved,
    queued: Queued,
) -> Result<Vec<u8>, Unserved> {
    let attempt = move |terms: &Terms, wait| {
        let mut body = Vec::new();
        source.answer_under(cap, terms, &operation, wait, &mut body).map(|()| body)
    };
    let (mut latest, mut retries) = (first, 0..RETRIES);
    while latest == Unserved::Loading && retries.next().is_some() {
        yield_now().await;
        match attempt(terms, Wait::No) {
            Err(unserved @ (Unserved::Loading | Unserved::WouldBlock)) => latest = unserved,
            answered => return answered,
        }
    }
    let (thread, terms) = (threads.take(terms.share).await, terms.clone());
    let blocking = spawn_blocking(move || {
        // The call goes on when nobody waits for it any more.
        let _held = (thread, queued);
        attempt(&terms, Wait::Yes)
    });
    blocking.await.unwrap_or(Err(Unserved::WouldBlock))
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};

    use countdown_model::Scope;

    use super::*;

    /// Is loading for some attempts. A read that may wait ends only when the test lets it.
    struct Disk {
        loading: Mutex<std::ops::Range<usize>>,
        stuck: Barrier,
    }

    impl Source for Disk {
        fn answer(
            &self,
            _: &Terms,
            _: &Operation,
            wait: Wait,
            out: &mut Vec<u8>,
        ) -> Result<(), Unserved> {
            match wait {
                Wait::No if self.loading.lock().unwrap().next().is_some() => {
                    return Err(Unserved::Loading);
                }
                Wait::No => out.extend(b"cached"),
                Wait::Yes => {
                    self.stuck.wait();
                    out.extend(b"waited");
                }
            }
            Ok(())
        }
    }

    fn disk(loading: usize) -> Arc<Disk> {
        Arc::new(Disk { loading: Mutex::new(0..loading), stuck: Barrier::new(2) })
    }

    async fn read(disk: Arc<Disk>) -> Vec<u8> {
        read_share(&Threads::new(), 0, disk).await
    }

    async fn read_share(threads: &Threads, share: ShareId, source: Arc<dyn Source>) -> Vec<u8> {
        let (holder, root, scope) = (Default::default(), Default::default(), Scope::everything());
        let terms = Terms { holder, share, root, scope, for_mirror: false };
        answer(
            threads,
            source,
            CapId([0; 8]),
            &terms,
            Operation::Manifest { offset: 0 },
            Unserved::Loading,
            Queued::new(0),
        )
        .await
        .unwrap()
    }

    /// Has nothing cached, and hangs while its lock is held for writing.
    #[derive(Default)]
    struct ColdDisk(tokio::sync::RwLock<()>);

    impl Source for ColdDisk {
        fn answer(
            &self,
            _: &Terms,
            _: &Operation,
            wait: Wait,
            _: &mut Vec<u8>,
        ) -> Result<(), Unserved> {
            if wait == Wait::No {
                return Err(Unserved::WouldBlock);
            }
            drop(self.0.blocking_read());
            Ok(())
        }
    }

    #[tokio::test]
    async fn shares_whose_disk_hangs_leave_threads_to_another() {
        let (threads, hung) = (Arc::new(Threads::new()), Arc::new(ColdDisk::default()));
        let _hanging = hung.0.write().await;
        let mut started = Vec::new();
        for share in (1..=20).cycle().take(2_000) {
            let (threads, hung) = (threads.clone(), hung.clone());
            started.push(tokio::spawn(async move { read_share(&threads, share, hung).await }));
            // Once to try without waiting, and once to take a thread.
            yield_now().await;
            yield_now().await;
        }
        let sound = read_share(&threads, 0, Arc::new(ColdDisk::default()));
        tokio::time::timeout(std::time::Duration::from_secs(60), sound).await.unwrap();
        assert!(!started.iter().any(|read| read.is_finished()));
    }

    #[tokio::test]
    async fn a_share_is_stalled_for_as_long_as_its_disk_hangs_also_if_the_reader_has_left() {
        let (threads, hung) = (Arc::new(Threads::new()), Arc::new(ColdDisk::default()));
        let hanging = hung.0.write().await;
        let (shared, disk) = (threads.clone(), hung.clone());
        let read = tokio::spawn(async move { read_share(&shared, 1, disk).await });
        let until = async |is_stalled| {
            while threads.is_stalled(1) != is_stalled {
                tokio::time::sleep(STALL / 50).await;
            }
        };
        until(true).await;
        read.abort();
        assert!(read.await.is_err() && threads.longest_wait() >= STALL && !threads.is_stalled(0));
        drop(hanging);
        until(false).await;
    }

    #[tokio::test]
    async fn bytes_that_arrive_soon_take_no_thread_and_do_not_wait_for_a_stuck_read() {
        let stuck = disk(RETRIES);
        let slow = tokio::spawn(read(stuck.clone()));
        while !stuck.loading.lock().unwrap().is_empty() {
            yield_now().await;
        }
        assert_eq!(read(disk(RETRIES - 1)).await, b"cached");
        stuck.stuck.wait();
        assert_eq!(slow.await.unwrap(), b"waited");
    }
}
