//! Tells long work from a disk that hangs, by asking that disk a question that costs it nothing.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_secs(1);

/// When each unanswered question was put. A folder has one at a time.
static OPEN: Mutex<BTreeMap<PathBuf, Instant>> = Mutex::new(BTreeMap::new());

/// Does `work`. While it lasts, probes the disk of `folder` each second, and calls `on_silence` if
/// the last probe has no answer yet.
pub async fn beside<T>(
    folder: &Path,
    mut on_silence: impl FnMut(),
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(INTERVAL, &mut work).await {
            Ok(done) => return done,
            Err(_) if probe(folder) >= INTERVAL / 2 => on_silence(),
            Err(_) => {}
        }
    }
}

/// How long the oldest unanswered probe of this process has waited.
pub fn longest_wait() -> Duration {
    OPEN.lock().values().min().map_or(Duration::ZERO, Instant::elapsed)
}

/// Starts a probe, unless one is open. Returns its age.
fn probe(folder: &Path) -> Duration {
    let (mut open, folder) = (OPEN.lock(), folder.to_owned());
    if let Some(since) = open.get(&folder) {
        return since.elapsed();
    }
    open.insert(folder.clone(), Instant::now());
    tokio::task::spawn_blocking(move || {
        // No kernel answers this from its cache for NFS or FUSE. The folder may not have been made yet.
        _ = folder.ancestors().any(|it| rustix::fs::statfs(it).is_ok());
        OPEN.lock().remove(&folder);
    });
    Duration::ZERO
}
