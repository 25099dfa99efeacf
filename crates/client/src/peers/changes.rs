//! Wakes the reads that lack a peer when one of their own peers changes.
//!
//! In an outage a client has a thousand such reads, and as many answers to probes each second. If
//! each answer woke them all, it would fall behind for good.

use std::future::poll_fn;
use std::task::Poll;

use countdown_model::DeviceId;
use futures::future::BoxFuture;
use tokio::sync::Notify;

/// Peers share this many signals, which bounds the work of a read whose route is long.
const SIGNALS: usize = u64::BITS as usize;

pub struct Changes([Notify; SIGNALS]);

impl Changes {
    /// Ends at the first change to any of `peers` after this call, and now and then at another's.
    pub fn of(&self, peers: impl Iterator<Item = DeviceId>) -> BoxFuture<'_, ()> {
        let wanted = peers.map(|peer| 1u64 << signal_of(peer)).reduce(|all, one| all | one);
        // A read with no peer still needs to hear of new routes.
        let wanted = wanted.unwrap_or(1);
        let signals = self.0.iter().enumerate().filter(|(at, _)| wanted >> at & 1 == 1);
        let mut waits = Vec::from_iter(signals.map(|(_, signal)| Box::pin(signal.notified())));
        Box::pin(poll_fn(move |context| {
            let changed = waits.iter_mut().any(|wait| wait.as_mut().poll(context).is_ready());
            if changed { Poll::Ready(()) } else { Poll::Pending }
        }))
    }

    /// `peer` has come up, failed, answered a probe or begun to serve again.
    pub fn on_peer(&self, peer: DeviceId) {
        self.0[signal_of(peer)].notify_waiters();
    }

    /// Routes have changed, which may concern any read.
    pub fn on_routes(&self) {
        self.0.iter().for_each(Notify::notify_waiters);
    }
}

impl Default for Changes {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Notify::new()))
    }
}

fn signal_of(peer: DeviceId) -> usize {
    usize::from(peer.0[0]) % SIGNALS
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_read_is_woken_by_its_own_peers_and_by_new_routes_only() {
        let [own, also, other] = [1, 2, 3].map(|key| DeviceId([key; 32]));
        let wakes = |peers: &[DeviceId], change: &dyn Fn(&Changes)| {
            let changes = Changes::default();
            let changed = changes.of(peers.iter().copied());
            change(&changes);
            changed.now_or_never().is_some()
        };
        assert!(wakes(&[own, also], &|changes| changes.on_peer(also)));
        assert!(!wakes(&[own, also], &|changes| changes.on_peer(other)));
        assert!(wakes(&[own], &Changes::on_routes) && wakes(&[], &Changes::on_routes));
    }
}
