//! Decides when a mirror works on which of its copies.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::Client;
use countdown_content::{Library, Progress};
use countdown_model::mirror::Appointment;
use countdown_model::{Backoff, Name, Refusal};
use countdown_wire::Home;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::attempt::Attempt;
use crate::store::Store;
use crate::{ShareRecords, blocking, nudge};

/// An idle peer asks the grantors one question after this long, in case a nudge was lost. It is
/// also the longest wait between two attempts at a copy that fails.
const ROUND: Duration = Duration::from_secs(60);
const FIRST_RETRY: Duration = Duration::from_secs(1);
/// The least time between two rounds, however many nudges come.
const MIN_PAUSE: Duration = Duration::from_millis(250);
/// How often a mirror looks in its own library for files that it has withdrawn.
const DAMAGE_POLL: Duration = Duration::from_secs(2);
/// Each read of a file that cannot be had again withdraws it anew, so repairs are spaced out.
const REPAIR_SPACING: Duration = Duration::from_secs(60);

/// Makes a device's library hold what the ledger says that it mirrors.
pub struct Replicator {
    pub(crate) client: Client,
    pub(crate) library: Arc<Library>,
    pub(crate) home: Home,
}

/// How many files of an appointment a peer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holdings {
    pub held: u64,
    pub missing: u64,
}

impl Replicator {
    /// The replicator of the device whose home is `home`.
    pub fn new(client: Client, library: Arc<Library>, home: Home) -> Self {
        Self { client, library, home }
    }

    /// Brings every copy up to date, for ever: now, each time that `nudged` returns, when the
    /// library withdraws a file, and now and then.
    pub async fn run(&self, nudged: impl AsyncFn()) {
        let mut backoff = Backoff::new(FIRST_RETRY, ROUND);
        let (mut mirrored, mut next_repair) = (BTreeSet::new(), Instant::now());
        let mut damaged = BTreeSet::new();
        loop {
            let done = match self.client.appointments().await {
                Ok(appointments) => {
                    mirrored = appointments.iter().map(|one| one.share.clone()).collect();
                    self.round(appointments, std::mem::take(&mut damaged)).await
                }
                Err(refusal) => {
                    tracing::warn!("cannot look for shares to mirror: {refusal}");
                    false
                }
            };
            let random = self.client.group().network().random();
            let pause = if done {
                backoff.reset();
                // Spread out, so that peers that started together do not ask together.
                ROUND + Duration::from_millis(random % 30_000)
            } else {
                backoff.next_jittered(random)
            };
            sleep(MIN_PAUSE).await;
            tokio::select! {
                biased;
                () = nudged() => {}
                shares = self.damage(&mirrored, next_repair) => {
                    (damaged, next_repair) = (shares, Instant::now() + REPAIR_SPACING);
                }
                () = sleep(pause) => {}
            }
        }
    }

    /// From now on, serves files of `share` from `folder` wherever their hashes match, and never
    /// writes there. If this device is appointed already, checks the folder at once.
    pub async fn adopt(
        &self,
        share: &Name,
        folder: PathBuf,
        progress: impl Fn(Progress) + Send + Sync + 'static,
    ) -> Result<Option<Holdings>, Refusal> {
        self.record_share(share).await?;
        Store(&self.home).set_adopted(share, Some(folder.clone()))?;
        let appointments = self.client.appointments().await?;
        let Some(appointment) = appointments.iter().find(|one| one.share == *share) else {
            return Ok(None);
        };
        let adopted = Attempt::new(self, appointment).adopt(folder, progress).await?;
        // A peer that is not serving fetches the rest when it starts.
        let _ = nudge(&self.client, appointment).await;
        Ok(Some(Holdings { held: adopted.files, missing: adopted.missing.len() as u64 }))
    }

    pub(crate) async fn record_share(&self, name: &Name) -> Result<(), Refusal> {
        let share = self.client.share(name.clone()).await?;
        ShareRecords::new(&self.home).record(&self.client, name, share.id, &share.creator).await
    }

    /// Makes one attempt at each copy that needs one, and returns whether all are complete.
    async fn round(&self, appointments: Vec<Appointment>, damaged: BTreeSet<Name>) -> bool {
        let mut done = true;
        for appointment in appointments {
            let (share, version) = (&appointment.share, appointment.newest.root);
            // A home that was restored from a backup has less than it once reported.
            let (library, id) = (self.library.clone(), appointment.share_id);
            let is_known = blocking(move || library.catalog(id, version).is_ok());
            if appointment.is_complete() && !damaged.contains(share) && is_known.await {
                continue;
            }
            match Attempt::new(self, &appointment).run().await {
                Ok(()) => tracing::info!(%share, %version, "mirrored"),
                Err(refusal) => {
                    tracing::warn!(%share, %version, "cannot mirror yet: {refusal}");
                    done = false;
                }
            }
        }
        done
    }

    /// Completes, no sooner than `from`, with those of `shares` that have withdrawn files.
    async fn damage(&self, shares: &BTreeSet<Name>, from: Instant) -> BTreeSet<Name> {
        if shares.is_empty() {
            return std::future::pending().await;
        }
        sleep_until(from).await;
        loop {
            let library = self.library.clone();
            let problems = blocking(move || library.problems()).await.unwrap_or_default();
            let damaged = problems.into_iter().map(|problem| problem.share);
            let damaged: BTreeSet<Name> = damaged.filter(|share| shares.contains(share)).collect();
            if !damaged.is_empty() {
                return damaged;
            }
            sleep(DAMAGE_POLL).await;
        }
    }
}
