//! Which connection gets each run's notices.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use countdown_model::group::FromGrantor;
use countdown_model::refill::{Epoch, Notice};
use countdown_model::{DeviceId, Position, RunId};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A peer that is this far behind has stopped reading.
const UNSENT_NOTICES: usize = 2_048;

/// The runs that are connected to this replica. The key names the device, so that no other can
/// claim a run's notices.
#[derive(Default)]
pub struct Attached(Mutex<BTreeMap<(RunId, DeviceId), Arc<Outbox>>>);

/// The way to one connection.
pub struct Outbox {
    /// Rises with each connection.
    serial: u64,
    unsent: Mutex<Unsent>,
    /// The connection has missed a notice. It must close, so that its peer reports every line anew.
    pub broken: Notify,
}

#[derive(Default)]
struct Unsent {
    notices: VecDeque<FromGrantor>,
    waker: Option<Waker>,
}

/// Wakes its tasks when it is dropped. A thread that is woken under a lock may take the core from
/// the lock's holder, only to wait for that lock.
#[derive(Default)]
pub struct Wakeups(Vec<Waker>);

impl Drop for Wakeups {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Waker::wake);
    }
}

impl Outbox {
    pub fn new(serial: u64) -> Arc<Self> {
        Arc::new(Self { serial, unsent: Mutex::default(), broken: Notify::new() })
    }

    /// Waits for the next notice. Cancel-safe.
    pub async fn next(&self) -> FromGrantor {
        poll_fn(|context| {
            let mut unsent = self.unsent.lock();
            unsent.notices.pop_front().map(Poll::Ready).unwrap_or_else(|| {
                unsent.waker.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            })
        })
        .await
    }

    /// The connection's task is about to cause a notice, and will then call [`Self::next`]. A task
    /// that wakes itself would be run once more, and would rouse another thread to do that.
    pub fn expect_notice(&self) {
        self.unsent.lock().waker = None;
    }

    /// Returns whether there was room.
    fn push(&self, notice: FromGrantor, wakeups: &mut Wakeups) -> bool {
        let mut unsent = self.unsent.lock();
        if unsent.notices.len() >= UNSENT_NOTICES {
            return false;
        }
        unsent.notices.push_back(notice);
        wakeups.0.extend(unsent.waker.take());
        true
    }
}

impl Attached {
    /// Of two connections that claim a run, the newer keeps it.
    pub fn attach(&self, device: DeviceId, run: RunId, outbox: &Arc<Outbox>) {
        let mut runs = self.0.lock();
        let holder = runs.entry((run, device)).or_insert_with(|| outbox.clone());
        if holder.serial < outbox.serial {
            std::mem::replace(holder, outbox.clone()).broken.notify_one();
        } else if holder.serial > outbox.serial {
            outbox.broken.notify_one();
        }
    }

    pub fn detach(&self, device: DeviceId, run: RunId, outbox: &Outbox) {
        let mut runs = self.0.lock();
        if runs.get(&(run, device)).is_some_and(|holder| holder.serial == outbox.serial) {
            runs.remove(&(run, device));
        }
    }

    /// Passes a notice on, if its run is attached here.
    pub fn deliver(
        &self,
        device: DeviceId,
        position: Position,
        notice: Notice,
        wakeups: &mut Wakeups,
    ) {
        let (mut runs, key) = (self.0.lock(), (notice.run, device));
        let Some(outbox) = runs.get(&key) else { return };
        if !outbox.push(FromGrantor::Notice { position, notice }, wakeups) {
            outbox.broken.notify_one();
            runs.remove(&key);
        }
    }

    /// Tells every run that a leader has taken office, so that it reports to that one.
    pub fn announce(&self, epoch: Epoch) {
        let runs: Vec<_> = self.0.lock().keys().copied().collect();
        for (run, device) in runs {
            self.deliver(
                device,
                epoch,
                Notice { run, epoch, ..Notice::default() },
                &mut Wakeups::default(),
            );
        }
    }

    /// For when this replica has skipped entries, and so perhaps an epoch.
    pub fn break_all(&self) {
        std::mem::take(&mut *self.0.lock()).values().for_each(|outbox| outbox.broken.notify_one());
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const PEER: DeviceId = DeviceId([1; 32]);

    fn unsent(outbox: &Outbox) -> usize {
        std::iter::from_fn(|| outbox.next().now_or_never()).count()
    }

    fn deliver(attached: &Attached, count: usize) {
        (0..count).for_each(|_| {
            attached.deliver(
                PEER,
                1,
                Notice { run: 5, ..Notice::default() },
                &mut Wakeups::default(),
            )
        });
    }

    #[test]
    fn another_device_cannot_claim_a_runs_notices() {
        let attached = Attached::default();
        let (own, thief) = (Outbox::new(1), Outbox::new(2));
        attached.attach(PEER, 5, &own);
        attached.attach(DeviceId([2; 32]), 5, &thief);
        deliver(&attached, 1);
        assert_eq!((unsent(&own), unsent(&thief)), (1, 0));
    }

    #[test]
    fn a_late_frame_on_an_old_connection_does_not_take_the_run_back() {
        let attached = Attached::default();
        let (old, new) = (Outbox::new(1), Outbox::new(2));
        attached.attach(PEER, 5, &new);
        attached.attach(PEER, 5, &old);
        attached.detach(PEER, 5, &old);
        deliver(&attached, 1);
        assert_eq!(unsent(&new), 1);
    }

    #[test]
    fn a_connection_that_overflows_is_broken() {
        let attached = Attached::default();
        let outbox = Outbox::new(1);
        attached.attach(PEER, 5, &outbox);
        deliver(&attached, UNSENT_NOTICES);
        assert!(outbox.broken.notified().now_or_never().is_none());
        deliver(&attached, 1);
        assert!(outbox.broken.notified().now_or_never().is_some());
    }
}
