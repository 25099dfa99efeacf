//! Which connection gets each run's notices.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::group::FromGrantor;
use countdown_model::refill::{Epoch, Notice};
use countdown_model::{DeviceId, Position, RunId};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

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
    notices: mpsc::Sender<FromGrantor>,
    /// The connection has missed a notice. It must close, so that its peer reports every line anew.
    pub broken: Notify,
}

impl Outbox {
    pub fn new(serial: u64) -> (Arc<Self>, mpsc::Receiver<FromGrantor>) {
        let (notices, unsent) = mpsc::channel(UNSENT_NOTICES);
        (Arc::new(Self { serial, notices, broken: Notify::new() }), unsent)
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
    pub fn deliver(&self, device: DeviceId, position: Position, notice: Notice) {
        let (mut runs, key) = (self.0.lock(), (notice.run, device));
        let Some(outbox) = runs.get(&key) else { return };
        if outbox.notices.try_send(FromGrantor::Notice { position, notice }).is_err() {
            outbox.broken.notify_one();
            runs.remove(&key);
        }
    }

    /// Tells every run that a leader has taken office, so that it reports to that one.
    pub fn announce(&self, epoch: Epoch) {
        let runs: Vec<_> = self.0.lock().keys().copied().collect();
        for (run, device) in runs {
            self.deliver(device, epoch, Notice { run, epoch, ..Notice::default() });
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

    fn deliver(attached: &Attached, count: usize) {
        (0..count).for_each(|_| attached.deliver(PEER, 1, Notice { run: 5, ..Notice::default() }));
    }

    #[test]
    fn another_device_cannot_claim_a_runs_notices() {
        let attached = Attached::default();
        let ((own, own_notices), (thief, stolen)) = (Outbox::new(1), Outbox::new(2));
        attached.attach(PEER, 5, &own);
        attached.attach(DeviceId([2; 32]), 5, &thief);
        deliver(&attached, 1);
        assert_eq!((own_notices.len(), stolen.len()), (1, 0));
    }

    #[test]
    fn a_late_frame_on_an_old_connection_does_not_take_the_run_back() {
        let attached = Attached::default();
        let ((old, _), (new, new_notices)) = (Outbox::new(1), Outbox::new(2));
        attached.attach(PEER, 5, &new);
        attached.attach(PEER, 5, &old);
        attached.detach(PEER, 5, &old);
        deliver(&attached, 1);
        assert_eq!(new_notices.len(), 1);
    }

    #[test]
    fn a_connection_that_overflows_is_broken() {
        let attached = Attached::default();
        let (outbox, _unread) = Outbox::new(1);
        attached.attach(PEER, 5, &outbox);
        deliver(&attached, UNSENT_NOTICES);
        assert!(outbox.broken.notified().now_or_never().is_none());
        deliver(&attached, 1);
        assert!(outbox.broken.notified().now_or_never().is_some());
    }
}
