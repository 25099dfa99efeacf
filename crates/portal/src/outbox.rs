//! Gets each delivery into the audit trail once, across outages and restarts.
//!
//! A delivery is a file in a folder until the group has it. The group ignores one that it has had.

use std::convert::Infallible;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use countdown_client::Client;
use countdown_host::files;
use countdown_model::portal::{FILES_PER_CALL, SentFile};
use countdown_model::{Outcome, Refusal};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::spawn_blocking;

const RETRY: Duration = Duration::from_secs(1);

/// A file for the audit trail.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub file: SentFile,
    /// Whether it is whole only with bytes that may not have left.
    #[serde(default)]
    pub is_unconfirmed: bool,
}

/// Its queue needs no bound: while the group takes no report, it gives peers no units either.
pub struct Outbox {
    folder: PathBuf,
    queue: UnboundedSender<Report>,
}

pub struct Reporter {
    folder: PathBuf,
    queue: UnboundedReceiver<Report>,
    client: Client,
}

impl Outbox {
    /// It begins with what an earlier run has left in `folder`.
    pub fn open(folder: PathBuf, client: Client) -> (Self, Reporter) {
        let (sender, queue) = unbounded_channel();
        let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
        let left = entries.filter_map(|it| serde_json::from_slice(&fs::read(it.path()).ok()?).ok());
        left.for_each(|sent| _ = sender.send(sent));
        (Self { folder: folder.clone(), queue: sender }, Reporter { folder, queue, client })
    }

    /// The file is written in place and not synced, so that it takes microseconds and outlasts a kill.
    pub fn post(&self, sent: Report) {
        let kept = files::private_folder(&self.folder)
            .and_then(|()| fs::write(place(&self.folder, &sent), serde_json::to_vec(&sent)?));
        if let Err(error) = kept {
            tracing::warn!("a delivery is only in memory until the group has it: {error}");
        }
        _ = self.queue.send(sent);
    }
}

impl Reporter {
    pub async fn run(mut self) -> Infallible {
        let mut batch = Vec::new();
        while self.queue.recv_many(&mut batch, FILES_PER_CALL).await > 0 {
            for alike in batch.chunk_by(|one, next| one.is_unconfirmed == next.is_unconfirmed) {
                self.report(alike).await;
            }
            batch.clear();
        }
        std::future::pending().await
    }

    async fn report(&self, alike: &[Report]) {
        let record = || async {
            let files = alike.iter().map(|it| it.file.clone()).collect();
            match alike[0].is_unconfirmed {
                true => self.client.record_unconfirmed(files).await,
                false => self.client.record_sent(files).await,
            }
        };
        let places = Vec::from_iter(alike.iter().map(|sent| place(&self.folder, sent)));
        match until_available(record).await {
            Ok(()) => {
                _ = spawn_blocking(move || places.iter().for_each(|it| _ = fs::remove_file(it)))
            }
            Err(refusal) => tracing::warn!("deliveries are kept for the next start: {refusal}"),
        }
    }
}

fn place(folder: &Path, sent: &Report) -> PathBuf {
    folder.join(format!("{:016x}.json", sent.file.id))
}

/// Repeats `call` for as long as the group is unavailable.
pub async fn until_available<T, F: Future<Output = Result<T, Refusal>>>(
    call: impl Fn() -> F,
) -> Result<T, Refusal> {
    loop {
        match call().await {
            Err(refusal) if refusal.outcome() == Outcome::Unavailable => {
                tracing::warn!("waiting for the grantors: {refusal}");
                tokio::time::sleep(RETRY).await;
            }
            result => return result,
        }
    }
}
