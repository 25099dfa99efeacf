//! Linearizable reads: all queries that wait share one ReadIndex round. No lease is trusted.

use countdown_model::{DeviceId, MIN_SILENCE, Position};
use openraft::{LinearizerOption, ReadPolicy};
use tokio::time::Instant;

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
        self.apply_up_to(position).await;
    }

    /// Waits until this replica has applied `position`, which the leader has committed.
    pub async fn apply_up_to(&self, position: Position) {
        self.note_committed(position);
        let _ = self.core.position.subscribe().wait_for(|applied| *applied >= position).await;
    }

    /// The leader has committed `position`.
    pub fn note_committed(&self, position: Position) {
        if self.behind_since().is_none() {
            *self.rounds.awaited.lock() = Some((position, Instant::now()));
        }
    }

    /// Whether it soon applies what the leader commits. One whose disk hangs does not.
    pub fn keeps_up(&self) -> bool {
        self.behind_since().is_none_or(|since| since.elapsed() < MIN_SILENCE)
    }

    /// Whether it is a follower whose calls wait for nothing but the leader.
    pub fn is_in_step(&self) -> bool {
        let leader = self.detector.lock().heard_leader(Instant::now());
        let leader = leader.filter(|leader| *leader != self.members.me());
        leader.and_then(|it| self.members.link(it, Channel::Control)?.round_trip()).is_some()
            && self.keeps_up()
    }

    fn behind_since(&self) -> Option<Instant> {
        let (position, since) = (*self.rounds.awaited.lock())?;
        (*self.core.position.borrow() < position).then_some(since)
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
