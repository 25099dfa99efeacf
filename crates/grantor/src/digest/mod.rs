//! Checks that the replicas hold the same ledger.
//!
//! An empty entry in the middle of a term is a *mark*. There every replica clones its ledger, which
//! is cheap, and hashes the clone in the background. Each then asks the voters for their digests.

pub mod rule;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use countdown_ledger::format2::Upgradable;
use countdown_model::{Hash, Position};
use futures::future::join_all;
use openraft::EntryPayload;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use self::rule::{Finding, History};
use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::Entry;
use crate::replica::Replica;
use crate::state::State;

/// Replicas finish hashing at different times, so each keeps a few digests.
const KEPT_DIGESTS: usize = 4;
/// How often a replica asks the others, and how long it waits for them.
const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Digests {
    /// The ledger at the latest mark, until hashing takes it.
    marked: Mutex<Option<(Position, Upgradable)>>,
    wake: Notify,
    history: Mutex<History>,
    finding: Mutex<Finding>,
}

/// Why a replica has stopped: a majority holds another ledger at this position.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "its ledger differs from the majority's at position {0}, so it answers nobody; stop it, keep a \
     copy of `grantor/` in its home for a bug report, delete that folder, and start it again"
)]
pub struct Outvoted(pub Position);

impl Digests {
    /// Call before `entry` is applied to `state`. A mark does not change the ledger.
    pub fn on_entry(&self, entry: &Entry, state: &State) {
        // A term's first entry is empty too, but a new leader has more urgent work.
        let in_same_term = entry.log_id.leader_id == state.head.applied.leader_id;
        if matches!(entry.payload, EntryPayload::Blank) && in_same_term {
            *self.marked.lock() = Some((entry.log_id.index, state.ledger.clone()));
            self.wake.notify_one();
        }
    }

    pub fn history(&self) -> History {
        self.history.lock().clone()
    }

    /// What to tell an operator, while another voter's ledger differs from this one's.
    pub fn trouble(&self) -> Option<String> {
        let Finding::Differs(voter, position) = *self.finding.lock() else { return None };
        Some(format!(
            "its ledger differs from that of the grantor {voter:.16} at position {position}; start \
             every grantor, so that a majority can stop the wrong one"
        ))
    }

    /// The latest position at which the voters that answered all agreed with this replica, or 0.
    pub fn agreed_at(&self) -> Position {
        if let Finding::Agreed(position) = *self.finding.lock() { position } else { 0 }
    }
}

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
            let is_due = last.is_none_or(|(at, marked)| {
                self.is_leader() && at.elapsed() >= every && position > marked
            });
            if is_due && let Ok(Some(marked)) = timeout(ASK_EVERY, self.place_mark()).await {
                last = Some((Instant::now(), marked));
            }
        }
    }

    async fn place_mark(&self) -> Option<Position> {
        let leader = self.leader.borrow().filter(|_| self.in_majority())?.device;
        if leader == self.members.me() {
            return Some(self.raft.write_blank().await.ok()?.log_id.index);
        }
        match self.members.call(leader, Channel::Control, Request::Barrier).await? {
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
            let digest = match self.log.store.in_background(hash).await {
                Ok(digest) => digest,
                Err(error) => return error,
            };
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
