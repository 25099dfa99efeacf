//! The loops that place marks, hash the ledger at each, and compare the digests.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use countdown_model::{DeviceId, Hash, Position};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Outvoted;
use super::rule::{self, Finding};
use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::log::log_if_long;
use crate::replica::Replica;

/// Replicas finish hashing at different times, so each keeps a few digests.
const KEPT_DIGESTS: usize = 4;
/// How often a replica asks the others, and how long it waits for them.
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns only if this replica is [`Outvoted`], or its disk has closed.
    pub async fn check_digests(&self, mark_every: Duration) -> io::Error {
        tokio::select! {
            biased;
            error = self.hash_marked() => error,
            outvoted = self.compare_digests() => io::Error::other(outvoted),
            never = self.place_marks(mark_every) => never,
        }
    }

    /// A replica asks for a mark when it starts, as its disk may hold a wrong ledger. After that
    /// the leader places one now and then, unless the log has stood still.
    async fn place_marks(&self, every: Duration) -> io::Error {
        let mut last: Option<(Instant, Position)> = None;
        loop {
            sleep(ASK_EVERY.min(every)).await;
            let position = *self.core.position.borrow();
            // A new leader has more urgent work, so the interval counts from its election.
            last = last
                .map(|(at, marked)| (if self.is_leader() { at } else { Instant::now() }, marked));
            let is_due = last.is_none_or(|(at, marked)| {
                self.is_leader() && at.elapsed() >= every && position > marked
            });
            // However slow, a mark is waited for. Replicas hash only the latest one, so those that
            // kept getting new marks might never hash the same.
            if is_due {
                let marked = self.ask_leader(|leader| self.place_mark(leader)).await;
                last = Some((Instant::now(), marked));
            }
        }
    }

    async fn place_mark(&self, leader: DeviceId) -> Option<Position> {
        if !self.in_majority() {
            return None;
        }
        if leader == self.members.me() {
            return Some(self.raft.write_blank().await.ok()?.log_id.index);
        }
        match self.members.call(leader, Channel::Control, Request::Mark).await? {
            Response::Committed(mark) => Some(mark.index),
            _ => None,
        }
    }

    async fn hash_marked(&self) -> io::Error {
        let digests = &self.core.digests;
        loop {
            digests.wake.notified().await;
            let Some((position, ledger)) = digests.marked.lock().take() else { continue };
            let hash = move || {
                let mut hasher = blake3::Hasher::new();
                ledger.write_to(&mut hasher).map(|()| Hash(hasher.finalize().into()))
            };
            let started = Instant::now();
            let digest = match self.log.store.in_background(hash).await {
                Ok(digest) => digest,
                Err(error) => return error,
            };
            log_if_long("hashing the ledger", started);
            let mut history = digests.history.lock();
            history.insert(position, digest);
            if history.len() > KEPT_DIGESTS {
                history.pop_first();
            }
        }
    }

    async fn compare_digests(&self) -> Outvoted {
        let digests = &self.core.digests;
        loop {
            sleep(ASK_EVERY).await;
            let voters = self.core.roster.borrow().members.clone();
            let others = voters.iter().filter(|voter| voter.device != self.members.me());
            let asks = others.map(|voter| async move {
                let ask = self.members.call(voter.device, Channel::Control, Request::Digests);
                match timeout(ASK_EVERY, ask).await {
                    Ok(Some(Response::Digests(history))) => Some((voter.device, history)),
                    _ => None,
                }
            });
            let answers: BTreeMap<_, _> = join_all(asks).await.into_iter().flatten().collect();
            let finding = rule::judge(&digests.history(), &answers, voters.len());
            if let Finding::Outvoted(position) = finding {
                return Outvoted(position);
            }
            let is_new =
                std::mem::replace(&mut *digests.finding.lock(), finding.clone()) != finding;
            if is_new && let Some(trouble) = digests.trouble() {
                tracing::error!("this grantor may be wrong: {trouble}");
            }
        }
    }
}
