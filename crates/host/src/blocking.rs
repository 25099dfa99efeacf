//! Where work may wait, so that what waits for one share holds up no other.
//!
//! | Work that waits for | Runs |
//! |---|---|
//! | A disk | In the runtime's pool, which has [no ceiling](POOL_THREADS) in `serve`. [`Places`] bound each share's part |
//! | Such work | [`on_own_thread`] |
//! | A lock whose holder may await anything | [`behind_lock`] |
//! | A disk, in a `drop` | [`InPlace`] |
//!
//! Nothing that all shares need may be held meanwhile. See `journal/waits-that-hold-up-one-share.md`.

use std::collections::HashMap;
use std::hash::Hash;
use std::io;
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::task::spawn_blocking;

/// More than any system gives a process. Enough hung shares would reach any real ceiling.
pub const POOL_THREADS: usize = 1 << 22;

/// Runs `work` on a new thread, where it may block between its awaits. Once begun, it runs to its end even
/// if the caller is dropped. Fails if `work` panics.
pub async fn on_own_thread<T: Send + 'static>(
    work: impl AsyncFnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    // If the system has no thread to give, the pool has them all. It can spare one.
    static BORROWED: Semaphore = Semaphore::const_new(1);
    let runtime = Handle::current();
    run_apart(move || runtime.block_on(work()), BORROWED.acquire()).await
}

/// The same, for `work` that awaits nothing.
pub async fn behind_lock<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    run_apart(work, async {}).await
}

/// With no new thread, `work` goes to the pool, and holds the result of `leave` meanwhile.
async fn run_apart<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    leave: impl Future<Output: Send + 'static>,
) -> io::Result<T> {
    let (sender, result) = oneshot::channel();
    let job = Arc::new(Mutex::new(Some(move || _ = sender.send(work()))));
    let run = move || _ = job.lock().take().map(|job| job());
    if std::thread::Builder::new().name("waiting".into()).spawn(run.clone()).is_err() {
        let leave = leave.await;
        spawn_blocking(move || (run(), leave).0);
    }
    result.await.map_err(|_| io::Error::other("a thread has panicked"))
}

/// Bounds work that may hang. Each key has some places of its own, and competes for the common ones.
pub struct Places<K> {
    common: Arc<Semaphore>,
    each: usize,
    own: Mutex<HashMap<K, Arc<Semaphore>>>,
}

/// One of the [`Places`], until it is dropped.
pub type Place = OwnedSemaphorePermit;

impl<K: Eq + Hash> Places<K> {
    pub fn new(each: usize, common: usize) -> Self {
        Self { common: Arc::new(Semaphore::new(common)), each, own: Mutex::default() }
    }

    /// One of the key's own places, or a common one if that is free sooner.
    pub async fn take(&self, key: K) -> Place {
        tokio::select! {
            biased;
            place = self.take_own(key) => place,
            Ok(place) = self.common.clone().acquire_owned() => place,
        }
    }

    pub async fn take_own(&self, key: K) -> Place {
        let new = || Arc::new(Semaphore::new(self.each));
        let own = {
            let mut all = self.own.lock();
            if all.len() == all.capacity() {
                all.retain(|_, it| Arc::strong_count(it) > 1);
            }
            all.entry(key).or_insert_with(new).clone()
        };
        own.acquire_owned().await.expect("it is never closed")
    }
}

/// A value whose drop may wait for a disk, as a file's does on a network. If one of the runtime's
/// workers drops it, another thread takes over that worker's other tasks first.
pub struct InPlace<T>(Option<T>);

impl<T> InPlace<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T> Deref for InPlace<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it is there until the drop")
    }
}

impl<T> Drop for InPlace<T> {
    fn drop(&mut self) {
        if Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread) {
            tokio::task::block_in_place(|| self.0 = None);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use tokio::runtime::Builder;
    use tokio::task::JoinSet;
    use tokio::time::timeout;

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    #[test]
    fn holders_and_waiters_of_a_lock_need_only_one_thread_of_the_pool() {
        let runtime = Builder::new_multi_thread().max_blocking_threads(1).enable_all().build();
        let lock = Arc::new(tokio::sync::Mutex::new(()));
        let work = |_| {
            let lock = lock.clone();
            on_own_thread(async move || {
                let _held = lock.lock().await;
                spawn_blocking(|| ()).await.unwrap();
            })
        };
        let all = async { timeout(LONG, JoinSet::from_iter((0..50).map(work)).join_all()).await };
        assert!(runtime.unwrap().block_on(all).unwrap().iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_keeps_its_own_places_while_others_hold_all_the_rest() {
        let (places, mut held) = (Places::new(2, 3), Vec::new());
        for (key, expected) in [(1, 5), (2, 2), (3, 2)] {
            let before = held.len();
            while let Ok(place) = timeout(LONG, places.take(key)).await {
                held.push(place);
            }
            assert_eq!(held.len() - before, expected);
        }
        drop(held.remove(4));
        assert!(timeout(LONG, places.take_own(2)).await.is_err());
        assert!(timeout(LONG, places.take(2)).await.is_ok());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_drop_that_hangs_leaves_the_only_worker_to_other_tasks() {
        struct Hangs(mpsc::Sender<()>);
        impl Drop for Hangs {
            fn drop(&mut self) {
                let (resume, resumed) = mpsc::channel();
                tokio::spawn(async move { resume.send(()) });
                resumed.recv_timeout(LONG).unwrap();
                self.0.send(()).unwrap();
            }
        }
        let (ended, has_ended) = mpsc::channel();
        tokio::spawn(async { drop(InPlace::new(Hangs(ended))) }).await.unwrap();
        has_ended.try_recv().unwrap();
    }
}
