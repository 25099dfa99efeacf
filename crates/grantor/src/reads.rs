//! Linearizable reads: all queries that wait share one ReadIndex round. No lease is trusted.

use countdown_model::{DeviceId, Position};
use openraft::{LinearizerOption, ReadPolicy};

use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::replica::Replica;

impl Replica {
    /// Waits until this replica has applied everything that was acknowledged before the call.
    pub async fn catch_up(&self) {
        let mut request = 0;
        self.rounds.asked.send_modify(|asked| {
            *asked += 1;
            request = *asked;
        });
        let mut answered = self.rounds.answered.subscribe();
        let answer = answered.wait_for(|(last, _)| *last >= request).await.map(|answer| answer.1);
        let position = answer.expect("the replica holds the sender");
        let _ = self.core.position.subscribe().wait_for(|applied| *applied >= position).await;
    }

    pub async fn run_read_rounds(&self) {
        let (mut asked, mut last) = (self.rounds.asked.subscribe(), 0);
        loop {
            let Ok(request) = asked.wait_for(|asked| *asked > last).await.map(|asked| *asked)
            else {
                return;
            };
            let position = self.ask_leader(|leader| self.read_index_at(leader)).await;
            self.rounds.answered.send_replace((request, position));
            last = request;
        }
    }

    async fn read_index_at(&self, leader: DeviceId) -> Option<Position> {
        if leader == self.members.me() {
            return self.read_index().await;
        }
        match self.members.call(leader, Channel::Control, Request::ReadIndex).await? {
            Response::Position(position) => Some(position),
            _ => None,
        }
    }

    /// On the leader: a committed position that no replica had passed at the call.
    pub async fn read_index(&self) -> Option<Position> {
        let option = LinearizerOption::from(ReadPolicy::ReadIndex);
        Some(self.raft.get_read_log_id(option).await.ok()?.0.index())
    }
}
