//! Lets a follower in a group of three apply an entry as soon as the leader can, as [`rule`] allows.

pub mod rule;

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_model::DeviceId;
use openraft::raft::{AppendEntriesRequest, StreamAppendResult};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::{LogId, Types};
use crate::replica::Replica;
use rule::{Evidence, Ticket};

/// On a leader, the ticket of each follower that takes the shortcut.
pub type Tickets = Arc<Mutex<BTreeMap<DeviceId, Ticket>>>;

pub struct Shortcut {
    evidence: Mutex<Evidence>,
    wake: Notify,
    tickets: Tickets,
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
    pub async fn append(&self, append: AppendEntriesRequest<Types>) -> Option<Response> {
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
                let word = AppendEntriesRequest { vote, prev_log_id, leader_commit, entries };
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
            for (&follower, &ticket) in self.shortcut.tickets.lock().iter() {
                if let Some(link) = self.members.link(follower, Channel::Log) {
                    link.tell(Request::Stored { ticket, id });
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
