//! What an attempt tells the ledger of the newest version.

use std::sync::atomic::Ordering;
use std::time::Duration;

use countdown_content::Files;
use countdown_model::mirror::{Appointment, CopyReport, CopyState, Missing};
use countdown_model::{Hash, Refusal};
use tokio::time::sleep;

use super::Attempt;

/// How often a mirror that is at work tells the ledger how far it has come.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

impl Attempt<'_> {
    pub(super) async fn note_lacking(&self, root: Hash, files: &Files) -> Result<(), Refusal> {
        let bytes = files.iter().map(|(_, entry)| entry.size).sum();
        self.set_missing(root, Missing { files: files.len() as u64, bytes });
        if root == self.appointment.newest.root && !files.is_empty() {
            self.retract_complete().await?;
        }
        Ok(())
    }

    pub(super) fn set_missing(&self, root: Hash, missing: Missing) {
        if root == self.appointment.newest.root {
            *self.missing.lock() = Some(missing);
        }
    }

    pub(super) async fn retract_complete(&self) -> Result<(), Refusal> {
        if self.is_said_to_be_complete() { self.report_progress().await } else { Ok(()) }
    }

    /// Such a copy stays complete while it is checked, until something is found missing.
    fn is_said_to_be_complete(&self) -> bool {
        self.appointment.is_complete() && *self.reported.lock() == self.appointment.report
    }

    /// Does `work`, and reports now and then while it lasts.
    pub(super) async fn with_reports<T>(&self, work: impl Future<Output = T>) -> T {
        let reports = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                // The next report makes up for one that is lost.
                if !self.is_said_to_be_complete() {
                    self.report_progress().await.ok();
                }
            }
        };
        tokio::select! {
            biased;
            result = work => result,
            never = reports => never,
        }
    }

    async fn report_progress(&self) -> Result<(), Refusal> {
        self.report(CopyState::Copying { bytes_done: self.bytes_done.load(Ordering::Relaxed) })
            .await
    }

    /// Sends nothing if the ledger knows it already, so a failure that repeats fills no log.
    pub(super) async fn report(&self, state: CopyState) -> Result<(), Refusal> {
        let Appointment { share, target, .. } = self.appointment;
        let report = CopyReport { target: *target, state, missing: *self.missing.lock() };
        if self.reported.lock().take().as_ref() != Some(&report) {
            self.replicator.client.report_copy(share.clone(), report.clone()).await?;
        }
        *self.reported.lock() = Some(report);
        Ok(())
    }
}
