//! Linearizable reads: all queries that wait share one ReadIndex round. No lease is trusted.

use countdown_model::Position;
use openraft::{LinearizerOption, ReadPolicy};
use tokio::time::sleep;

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
        let (mut asked, mut leaders) = (self.rounds.asked.subscribe(), self.leader.subscribe());
        let mut last = 0;
        loop {
            let Ok(request) = asked.wait_for(|asked| *asked > last).await.map(|asked| *asked)
            else {
                return;
            };
            let leader = leaders.borrow_and_update().map(|leader| leader.device);
            let round = async {
                match leader? {
                    leader if leader == self.members.me() => self.read_index().await,
                    leader => {
                        match self.members.call(leader, Channel::Control, Request::ReadIndex).await
                        {
                            Some(Response::Position(position)) => Some(position),
                            _ => None,
                        }
                    }
                }
            };
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                position = round => match position {
                    Some(position) => {
                        last = request;
                        self.rounds.answered.send_replace((request, position));
                    }
                    None => sleep(self.retry_pause()).await,
                }
            }
        }
    }

    /// On the leader: a committed position that no replica had passed at the call.
    pub async fn read_index(&self) -> Option<Position> {
        let option = LinearizerOption::from(ReadPolicy::ReadIndex);
        Some(self.raft.get_read_log_id(option).await.ok()?.0.index())
    }
}
