//! Lets a follower in a group of three apply an entry as soon as the leader can, as [`rule`] allows.

pub mod rule;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::DeviceId;
use futures::stream::{self, Stream, StreamExt};
use openraft::raft::{AppendEntriesRequest, StreamAppendResult};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::{LogId, Types};
use crate::replica::Replica;
use rule::{Evidence, Ticket};

/// How long the leader's word of a commit is kept from a follower that should not need it.
const HOLD: Duration = Duration::from_millis(10);

type Append = AppendEntriesRequest<Types>;

/// On a leader, the followers that take the shortcut.
#[derive(Clone, Default)]
pub struct Tickets(Arc<Mutex<BTreeMap<DeviceId, Told>>>);

/// A follower's ticket, and the latest entry that it was told of with that ticket.
type Told = (Ticket, Option<LogId>);

pub struct Shortcut {
    evidence: Mutex<Evidence>,
    wake: Notify,
    tickets: Tickets,
}

impl Tickets {
    /// What `follower` said in its latest answer to an append.
    pub fn set(&self, follower: DeviceId, ticket: Option<Ticket>) {
        let mut all = self.0.lock();
        match ticket {
            Some(ticket) if all.get(&follower).is_some_and(|told| told.0 == ticket) => {}
            Some(ticket) => drop(all.insert(follower, (ticket, None))),
            None => drop(all.remove(&follower)),
        }
    }

    /// Leaves out each append that only names a commit which `follower` sees for itself, if another
    /// follows soon. Under load those are half of all appends.
    pub fn thin<S: Stream<Item = Append> + Unpin>(
        &self,
        follower: DeviceId,
        appends: S,
    ) -> impl Stream<Item = Append> + use<S> {
        stream::unfold((self.clone(), appends.fuse()), move |(this, mut appends)| async move {
            let (mut append, until) = (appends.next().await?, Instant::now() + HOLD);
            while this.is_known(follower, &append)
                && let Ok(Some(next)) = timeout_at(until, appends.next()).await
            {
                append = next;
            }
            Some((append, (this, appends)))
        })
    }

    fn is_known(&self, follower: DeviceId, append: &Append) -> bool {
        let told = self.0.lock().get(&follower).and_then(|told| told.1);
        append.entries.is_empty() && told.is_some() && told >= append.leader_commit
    }
}

impl Shortcut {
    pub fn new(random: u64, tickets: Tickets) -> Self {
        Self { evidence: Mutex::new(Evidence::new(random)), wake: Notify::new(), tickets }
    }

    /// Must come before the log is read for a report.
    pub fn on_report(&self) {
        self.evidence.lock().on_report();
    }

    pub fn on_leader_stored(&self, leader: DeviceId, ticket: Ticket, id: LogId) {
        self.evidence.lock().on_leader_stored(leader, ticket, id);
        self.wake.notify_one();
    }
}

impl Replica {
    /// Answers an append, once it is stored.
    pub async fn append(&self, append: Append) -> Option<Response> {
        let vote = append.vote;
        let result: StreamAppendResult<Types> =
            self.raft.append_entries(append).await.ok()?.map_err(Into::into);
        let offer = self.is_majority_with(vote.leader_id.voted_for);
        let mut evidence = self.shortcut.evidence.lock();
        if let Ok(Some(stored)) = result {
            evidence.on_stored(vote, stored);
            self.shortcut.wake.notify_one();
        }
        Some(Response::Appended(result, offer.then(|| evidence.ticket())))
    }

    /// On a follower: tells Raft of each commit that it can see for itself.
    pub async fn commit_early(&self) {
        loop {
            self.shortcut.wake.notified().await;
            let both = self.shortcut.evidence.lock().take_stored_by_both();
            let Some((vote, id)) = both else { continue };
            if self.is_majority_with(vote.leader_id.voted_for) {
                // What the leader would send, had it heard from this follower.
                let (prev_log_id, leader_commit, entries) = (Some(id), Some(id), Vec::new());
                let word = Append { vote, prev_log_id, leader_commit, entries };
                let _ = self.raft.append_entries(word).await;
            }
        }
    }

    /// On a leader: tells the followers of each entry of its own that it has stored.
    pub async fn announce_stored(&self) {
        let (mut leaders, mut stored) = (self.leader.subscribe(), self.log.stored());
        loop {
            let leader = *leaders.borrow_and_update();
            let term = leader.filter(|l| l.device == self.members.me()).map(|leader| leader.term);
            tokio::select! {
                biased;
                _ = leaders.changed() => continue,
                _ = stored.changed(), if term.is_some() => {}
            }
            let id = *stored.borrow_and_update();
            let Some(id) = id.filter(|id| Some(id.leader_id.term) == term) else { continue };
            for (&follower, told) in self.shortcut.tickets.0.lock().iter_mut() {
                if let Some(link) = self.members.link(follower, Channel::Log) {
                    link.tell(Request::Stored { ticket: told.0, id });
                    told.1 = Some(id);
                }
            }
        }
    }

    /// Whether this replica and `leader` are a majority for every entry that is not yet applied.
    fn is_majority_with(&self, leader: DeviceId) -> bool {
        let head = &self.core.state.read().head;
        rule::is_majority(head.membership.membership(), [leader, self.members.me()])
            && self.log.keeps_members_after(head.applied.index)
    }
}
