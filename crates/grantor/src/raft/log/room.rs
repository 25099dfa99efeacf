//! A disk that takes the log, and no snapshot. The log has everything, so the store stays open.

use std::io::{self, ErrorKind};
use std::time::Duration;

use countdown_model::Backoff;
use tokio::time::sleep;

use super::{Log, SnapshotFailure};

/// Each try may fill the disk for a moment.
const RETRY: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(16));

/// Tells a full disk from the other ways in which a copy from a member can fail.
pub fn lacks_room(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
    )
}

impl Log {
    /// Notes the trouble, and waits until another try is due.
    pub async fn pause_after_failed_snapshot(&self, error: &io::Error) {
        let cure = match error.kind() {
            ErrorKind::InvalidData => "its ledger fails a check, so take a backup and report this",
            _ => "make room on its disk or repair it, and it tries again by itself",
        };
        let trouble = format!("it cannot store a snapshot ({error}); {cure}");
        let delay = {
            let failure = &mut self.disk.lock().snapshot_failure;
            if failure.is_none() {
                tracing::error!("this grantor is in trouble: {trouble}");
            }
            let retry = failure.take().map_or(RETRY, |earlier| earlier.retry);
            failure.insert(SnapshotFailure { trouble, retry }).retry.next_delay()
        };
        sleep(delay).await;
    }

    /// What an operator should hear, if the last snapshot could not be stored.
    pub fn snapshot_trouble(&self) -> Option<String> {
        Some(self.disk.lock().snapshot_failure.as_ref()?.trouble.clone())
    }
}
