//! One writer's connection, as each of its changes sees it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use countdown_model::{CapId, Refusal, SharePath};
use countdown_peer::{Permit, Writer};

use crate::arrivals::Arrival;
use crate::other_receivers::OtherReceivers;
use crate::owner::Owner;
use crate::store::Store;

/// Why a request ends unconfirmed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Stop {
    #[error("another delivery is at work there")]
    Busy,
    #[error(transparent)]
    Refused(#[from] Refusal),
}

pub struct Sender {
    pub store: Arc<Store>,
    pub owner: Arc<dyn Owner>,
    pub writer: Arc<Writer>,
    /// Whose own the files become. For a team's member that is the team's capability, so that one node
    /// can redo the frame of another.
    pub author: CapId,
    pub arrival: Arrival,
    pub other_receivers: OtherReceivers,
    /// Whether it has spent a unit since it last learned anything for nothing.
    pub has_paid: AtomicBool,
}

impl Sender {
    pub fn spend(&self, permit: Permit) {
        permit.spend();
        self.has_paid.store(true, Relaxed);
    }

    /// Before an answer that tells of the folder. Staged files are resumed for nothing, and must buy no look at it.
    pub async fn pay_for_an_answer(&self) -> Result<(), Refusal> {
        if !self.has_paid.swap(false, Relaxed) {
            self.writer.permit().await?.spend();
        }
        Ok(())
    }

    /// Spends a unit on a new folder, unless an earlier try or another connection has.
    pub async fn pay_for_folder(&self, folder: &str) -> Result<(), Refusal> {
        if self.store.has_paid_for(self.writer.cap, folder) {
            return Ok(());
        }
        self.spend_on_folder(folder, self.writer.permit().await)
    }

    pub fn spend_on_folder(
        &self,
        folder: &str,
        permit: Result<Permit, Refusal>,
    ) -> Result<(), Refusal> {
        let mut paid = self.store.paid_folders.lock();
        let paid = paid.entry(self.writer.cap).or_default();
        if !paid.contains(folder) {
            self.spend(permit?);
            paid.insert(folder.into());
        }
        Ok(())
    }

    /// For the receiver's log.
    pub fn with_path(&self, path: &SharePath, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("`{path}` of `{}`: {error}", self.store.area.share))
    }
}
