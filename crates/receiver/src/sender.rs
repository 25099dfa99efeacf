//! One writer's connection, as each of its changes sees it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use countdown_client::Client;
use countdown_model::delivery::Replace;
use countdown_model::{CapId, Outcome, Refusal, SharePath};
use countdown_peer::{Permit, Writer};

use crate::arrivals::Arrival;
use crate::batches::Batches;
use crate::other_receivers::OtherReceivers;
use crate::owner::{Hashes, Owner};
use crate::store::Store;

/// Why a request ends unconfirmed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Stop {
    #[error("another delivery is at work there")]
    Busy,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{}", .0.refusal)]
    Overtaken(Box<Overtaken>),
}

/// A change that expected another file at its path than there is.
#[derive(Clone, Debug)]
pub struct Overtaken {
    pub path: SharePath,
    pub expected: Replace,
    /// The folder has neither a file there, nor room for one.
    pub is_obstructed: bool,
    /// It tells nothing of what is there, or who put it there.
    pub refusal: Refusal,
}

impl Stop {
    /// For a change at `path` that could not replace what it `expected`.
    pub fn conflict(
        path: &SharePath,
        expected: Replace,
        is_obstructed: bool,
        refusal: Refusal,
    ) -> Self {
        match expected {
            _ if expected.is_exact() || expected == Replace::NewToCopy => Self::Overtaken(
                Overtaken { path: path.clone(), expected, is_obstructed, refusal }.into(),
            ),
            _ => Self::Refused(refusal),
        }
    }

    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::Busy => false,
            Self::Refused(refusal) => refusal.outcome() == Outcome::BadInput,
            Self::Overtaken(_) => true,
        }
    }
}

pub struct Sender {
    pub store: Arc<Store>,
    pub owner: Arc<dyn Owner>,
    pub writer: Arc<Writer>,
    /// Whose own the files become. For a team's member that is the team's capability, so that one node
    /// can redo the frame of another. See [`Judged::author`](crate::change::Judged::author) for the exception.
    pub author: CapId,
    pub client: Client,
    /// Whether its capability is half of an edit capability.
    pub edits: bool,
    /// Whether other devices may receive other parts of its deliveries.
    pub has_other_parts: bool,
    pub arrival: Arrival,
    pub other_receivers: OtherReceivers,
    /// See [`Inbox::catching_up`](crate::inbox::Inbox::catching_up).
    pub catching_up: Arc<Batches<SharePath, Arc<Hashes>>>,
    /// Whether it has spent a unit since it last learned anything for nothing.
    pub has_paid: AtomicBool,
}

impl Sender {
    /// The capabilities whose files are the writer's own. They differ only for a team's member.
    pub fn authors(&self) -> [CapId; 2] {
        [self.writer.cap, self.author]
    }

    /// Whether the writer may read the paths that it writes.
    pub async fn may_read(&self) -> bool {
        let (share, holder) = (self.store.area.share.clone(), self.writer.terms.holder);
        self.edits || self.client.authority(share, holder).await.is_ok_and(|it| it.is_owner)
    }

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
