//! How a serving peer or a dispenser begins a run.

use std::time::Duration;

use countdown_model::command::{Command, Done};
use countdown_model::query::{Answer, Query};
use countdown_model::ways::Ways;
use countdown_model::{Outcome, Refusal, RunId, escape};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::Group;
use crate::Listener;

impl Group {
    /// Listens, and also returns the address to tell others. See [`crate::Network::listen_with`].
    pub async fn listen(
        &self,
        address: &str,
        advertise: Option<String>,
        refills: Option<Handle>,
    ) -> Result<(Listener, String), Refusal> {
        let listener = match refills {
            Some(refills) => self.network().listen_with(address, refills).await,
            None => self.network().listen(address).await,
        };
        let listener = listener.map_err(|error| {
            Refusal::BadInput(format!("cannot listen on {}: {error}", escape(address)))
        })?;
        let advertised = Ways::of(&advertise.unwrap_or_default()).or_at(listener.address())?;
        Ok((listener, advertised.to_string()))
    }

    /// Starts a run with the command that `start` makes of the device's latest. Waits for as long as
    /// the group has no majority. Also returns how long the commit took.
    pub async fn register(
        &self,
        mut start: impl FnMut(Option<RunId>) -> Command,
    ) -> Result<(RunId, Duration), Refusal> {
        loop {
            let attempt = async {
                let Answer::Device(myself) = self.query(Query::Myself).await? else {
                    return Err(Refusal::NoMajority);
                };
                let asked = Instant::now();
                match self.command(start(myself.run)).await? {
                    Done::Started(run) => Ok((run, asked.elapsed())),
                    _ => Err(Refusal::NoMajority),
                }
            };
            match attempt.await {
                Err(refusal) if refusal.outcome() == Outcome::Unavailable => {
                    tracing::warn!("waiting to register: {refusal}");
                    sleep(Duration::from_millis(100)).await;
                }
                outcome => return outcome,
            }
        }
    }
}
