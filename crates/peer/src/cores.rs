//! A thread for each core, with its own scheduler, poller and listener.

use std::io;
use std::sync::Arc;

use countdown_wire::{Listener, Network, OwnThread};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::Handle;

/// Dropping it ends the threads' tasks.
pub struct CoreThreads(Vec<OwnThread>);

impl CoreThreads {
    /// Pins a thread to each core that this process may use.
    pub async fn start() -> io::Result<Self> {
        let (allowed, mut threads) = (sched_getaffinity(None)?, Vec::new());
        for core in (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)) {
            let (thread, mut only) = (OwnThread::start(&format!("core-{core}"))?, CpuSet::new());
            only.set(core);
            thread.handle().spawn(async move { sched_setaffinity(None, &only) }).await??;
            threads.push(thread);
        }
        Ok(Self(threads))
    }

    /// For [`crate::Peer::start_across`].
    pub fn handles(&self) -> Vec<Handle> {
        self.0.iter().map(OwnThread::handle).collect()
    }
}

/// One listener for each of `servers`, all on one address. The kernel deals out the connections.
pub async fn listen(
    network: &Arc<dyn Network>,
    address: &str,
    servers: &[Handle],
) -> io::Result<Vec<Listener>> {
    if servers.len() <= 1 {
        return Ok(vec![network.listen(address).await?]);
    }
    let mut listeners: Vec<Listener> = Vec::new();
    for server in servers {
        let address = listeners.first().map_or(address, Listener::address).to_owned();
        let network = network.clone();
        listeners.push(server.spawn(async move { network.listen_shared(&address).await }).await??);
    }
    Ok(listeners)
}
