//! A network whose connections can be delayed or held up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_model::group::Endpoint;
use countdown_model::{Backoff, DeviceId};
use countdown_wire::{
    Connection, FrameReader, FrameWriter, Identity, Listener, Network, Tls, async_trait,
};
use futures::future::{FusedFuture, FutureExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

#[derive(Clone, Default)]
pub struct Conditions {
    /// Each way.
    pub delay: Duration,
    /// What these send takes so much longer.
    pub slow: BTreeMap<DeviceId, Duration>,
    /// Frames to and from these wait, as if their processes were paused.
    pub held: BTreeSet<DeviceId>,
    /// Only the frames that these send wait.
    pub muted: BTreeSet<DeviceId>,
    /// Packets from the first of each pair to the second are dropped. A frame is then sent again
    /// when TCP would do so.
    pub cut: BTreeSet<[DeviceId; 2]>,
    /// These have no power, so no connection of theirs is seen to close.
    pub dark: BTreeSet<DeviceId>,
    /// A frame that passes this test is lost, with all that follow it on its connection.
    pub lost: Option<FrameTest>,
    pub tamper: Option<Tamper>,
}

/// Is given a frame's sender and receiver, and its bytes.
pub type FrameTest = Arc<dyn Fn([DeviceId; 2], &[u8]) -> bool + Send + Sync>;

/// Is given the same, and returns the frames that arrive instead.
pub type Tamper = Arc<dyn Fn([DeviceId; 2], Bytes) -> Vec<Bytes> + Send + Sync>;

pub struct Switched {
    tls: Arc<dyn Network>,
    conditions: watch::Receiver<Conditions>,
}

pub fn plain(identity: &Identity) -> Arc<dyn Network> {
    Arc::new(Tls::new(identity))
}

pub fn switched(identity: &Identity, conditions: watch::Receiver<Conditions>) -> Arc<dyn Network> {
    Arc::new(Switched { tls: plain(identity), conditions })
}

#[async_trait]
impl Network for Switched {
    fn device(&self) -> DeviceId {
        self.tls.device()
    }

    async fn dial(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        let handshake = 4 * self.conditions.borrow().delay;
        sleep(handshake).await;
        Ok(through_switch(self.device(), self.tls.dial(endpoint).await?, self.conditions.clone()))
    }

    async fn listen(&self, address: &str) -> io::Result<Listener> {
        self.tls.listen(address).await
    }
}

/// `from`'s connection `far`, put under `conditions`.
pub fn through_switch(
    from: DeviceId,
    far: Connection,
    conditions: watch::Receiver<Conditions>,
) -> Connection {
    let (ours, theirs) = tokio::io::duplex(1 << 16);
    let near = Connection::new(from, theirs);
    let ends = [from, far.remote];
    let out = pass_on(near.reader, far.writer, ends, conditions.clone());
    let back = pass_on(far.reader, near.writer, [ends[1], ends[0]], conditions);
    tokio::spawn(futures::future::select(Box::pin(out), Box::pin(back)));
    Connection::new(far.remote, ours)
}

/// Carries frames from `ends[0]` to `ends[1]`.
async fn pass_on(
    mut reader: FrameReader,
    mut writer: FrameWriter,
    ends: [DeviceId; 2],
    mut conditions: watch::Receiver<Conditions>,
) {
    let (queue, mut queued) = mpsc::channel(1_024);
    let delays = conditions.clone();
    let take = async move {
        while let Ok(frame) = reader.frame().await {
            let (due, frames) = {
                let now = delays.borrow();
                let delay = now.delay + now.slow.get(&ends[0]).copied().unwrap_or_default();
                let tampered = now.tamper.as_ref().map(|tamper| tamper(ends, frame.clone()));
                (Instant::now() + delay, tampered.unwrap_or(vec![frame]))
            };
            for frame in frames {
                queue.send((due, frame)).await.ok()?;
            }
        }
        Some(())
    };
    let give = async move {
        while let Some((due, frame)) = queued.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let mut retransmit = Backoff::new(Duration::from_millis(200), Duration::from_secs(120));
            while conditions.borrow().cut.contains(&ends) {
                sleep(retransmit.next_delay()).await;
            }
            let free = |now: &Conditions| {
                !now.muted.contains(&ends[0]) && ends.iter().all(|end| !now.held.contains(end))
            };
            let lost = conditions.wait_for(free).await.ok()?.lost.clone();
            if lost.is_some_and(|test| test(ends, &frame)) {
                return None;
            }
            writer.push_with(&(), |out| io::Write::write_all(out, &frame)).ok()?.ok()?;
            if writer.flush().await.is_err() {
                return Some(());
            }
        }
        // Nothing says that a machine has lost power, until a packet reaches it after its return.
        if conditions.borrow().dark.contains(&ends[0]) {
            std::future::pending::<()>().await;
        }
        None
    };
    let (mut take, mut give) = (Box::pin(take.fuse()), Box::pin(give));
    let is_reset = tokio::select! {
        biased;
        _ = &mut take => give.as_mut().await.is_some(),
        reset = &mut give => reset.is_some(),
    };
    drop(give);
    if !is_reset && !take.is_terminated() {
        take.await;
    }
}
