//! Which connection gets each run's notices.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::group::FromGrantor;
use countdown_model::refill::{Epoch, Notice};
use countdown_model::{DeviceId, RunId};
use parking_lot::Mutex;

use super::outbox::{self, Wakeups};

type Outbox = outbox::Outbox<FromGrantor>;

/// The runs that are connected to this replica. The key names the device, so that no other can
/// claim a run's notices.
#[derive(Default)]
pub struct Attached(Mutex<BTreeMap<(RunId, DeviceId), Arc<Outbox>>>);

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

    /// Passes a message on, if its run is attached here.
    pub fn deliver(
        &self,
        device: DeviceId,
        run: RunId,
        message: FromGrantor,
        wakeups: &mut Wakeups,
    ) {
        let (mut runs, key) = (self.0.lock(), (run, device));
        if runs.get(&key).is_some_and(|outbox| !outbox.push(message, wakeups)) {
            runs.remove(&key);
        }
    }

    /// Tells every run that a leader has taken office, so that it reports to that one.
    pub fn announce(&self, epoch: Epoch) {
        let runs: Vec<_> = self.0.lock().keys().copied().collect();
        for (run, device) in runs {
            let notice = Notice { run, epoch, ..Notice::default() };
            self.deliver(
                device,
                run,
                FromGrantor::Notice { position: epoch, notice },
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
        (0..count)
            .for_each(|_| attached.deliver(PEER, 5, FromGrantor::Evicted, &mut Wakeups::default()));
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
        deliver(&attached, outbox::UNSENT_MESSAGES);
        assert!(outbox.broken.notified().now_or_never().is_none());
        deliver(&attached, 1);
        assert!(outbox.broken.notified().now_or_never().is_some());
    }
}
