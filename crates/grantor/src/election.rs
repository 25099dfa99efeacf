//! Beacons and campaigns. Time decides only when to ask for votes; Raft decides who gets them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use countdown_model::{DeviceId, Position};
use futures::stream::{FuturesUnordered, StreamExt};
use futures::{FutureExt, poll};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{TransferLeaderRequest, VoteRequest, VoteResponse};
use tokio::time::{Instant, sleep, sleep_until};

use crate::detector::{BEACON_EVERY, Progress};
use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::{Types, matched};
use crate::replica::Replica;

/// How much later each replica campaigns than the one before it, beyond a round trip.
const STAGGER: Duration = Duration::from_millis(12);
/// A leader gives way if its own disk lacks an entry that the others committed this long ago.
const MAX_DISK_LAG: Duration = Duration::from_secs(2);

impl Replica {
    /// Sends beacons whenever this replica leads.
    pub async fn send_beacons(&self) {
        let mut leaders = self.leader.subscribe();
        loop {
            let leader = *leaders.borrow_and_update();
            let own = leader.filter(|leader| leader.device == self.members.me());
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                () = self.send_beacons_in(own.map_or(0, |own| own.term)), if own.is_some() => {}
            }
        }
    }

    /// Campaigns whenever no leader is heard.
    pub async fn campaign_when_leaderless(&self) {
        let mut spread = self.members.network.random();
        loop {
            let now = Instant::now();
            let committed = self.committed();
            let is_behind = *self.core.position.borrow() < committed;
            let stagger = self.stagger(spread, is_behind);
            let due = self.detector.lock().campaign_at() + stagger;
            if now < due {
                tokio::select! {
                    biased;
                    () = self.alarm.notified() => {}
                    () = self.until_applied(committed), if is_behind => {}
                    // If this process was stalled, beacons may be waiting unread in its sockets.
                    () = sleep_until(due) => sleep(due.elapsed().min(BEACON_EVERY)).await,
                }
                continue;
            }
            if let Some(silence) = self.detector.lock().take_silence(now) {
                let round_trip = self.members.round_trip();
                tracing::info!(?round_trip, "this grantor asks for votes: {silence}");
            }
            self.allow_for_campaign(self.term() + 1);
            if self.lift_lease().await {
                let _ = self.raft.trigger().elect(true).await;
            }
            spread = self.members.network.random();
        }
    }

    /// A leader works only once it has applied its log. One that was elected with much left to apply, as
    /// it had the longest log, passes the lead to a member that has applied it.
    pub async fn give_way_while_behind(&self) {
        let mut leaders = self.leader.subscribe();
        loop {
            leaders.mark_unchanged();
            let committed = self.committed();
            if self.is_leader() {
                tokio::select! {
                    biased;
                    _ = leaders.changed() => continue,
                    () = self.until_applied(committed) => {}
                    heir = self.voter_that_has_applied(committed) => self.hand_over(heir).await,
                }
            }
            let _ = leaders.changed().await;
        }
    }

    /// The followers commit without a leader whose disk hangs, but only until its unwritten entries
    /// fill their room. It passes the lead on while it still can.
    pub async fn give_way_while_disk_lags(&self) {
        let me = self.members.me();
        loop {
            let committed = Some(*self.core.position.borrow());
            sleep(MAX_DISK_LAG).await;
            if !self.is_leader() || self.log.write_owed_for() < MAX_DISK_LAG {
                continue;
            }
            let metrics = self.raft.metrics().borrow_watched().clone();
            let stored = |voter: &DeviceId| matched(&metrics, *voter);
            let heir = metrics.membership_config.voter_ids().max_by_key(stored);
            if let Some(heir) = heir.filter(|it| stored(&me) < committed && committed <= stored(it))
            {
                tracing::warn!(
                    "this grantor gives up the lead, as its disk lags behind the others"
                );
                self.hand_over(heir).await;
            }
        }
    }

    /// Waits for another voter that has applied `position`, and has stored all that this replica has.
    async fn voter_that_has_applied(&self, position: Position) -> DeviceId {
        loop {
            sleep(BEACON_EVERY).await;
            let link = |voter: &DeviceId| self.members.link(*voter, Channel::Beacons);
            let answers = |voter: &DeviceId| link(voter).is_some_and(|it| it.reaches_replica());
            let others = self.status().voters.into_iter().filter(|it| *it != self.members.me());
            for voter in Vec::from_iter(others.filter(answers)) {
                if let Some(theirs) = self.members.positions_of(voter).await
                    && theirs.applied >= position
                    && self.log.last().is_some_and(|last| theirs.stored >= last.index)
                {
                    return voter;
                }
            }
        }
    }

    /// The last entry here that is known to be committed.
    fn committed(&self) -> Position {
        self.log.committed().ok().flatten().map_or(0, |id| id.index)
    }

    async fn until_applied(&self, position: Position) {
        let _ = self.core.position.subscribe().wait_for(|applied| *applied >= position).await;
    }

    /// Asks `heir` to take the lead. From now on Raft takes no entry in this term, even if the
    /// request is lost, so this replica's beacons must no longer keep the others from campaigning.
    pub async fn hand_over(&self, heir: DeviceId) {
        *self.handing_over.lock() = Some(self.term());
        let _ = self.raft.trigger().transfer_leader(heir).await;
    }

    /// Answers a pre-vote, unless the leader seems alive from here.
    pub async fn pre_vote(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        if self.detector.lock().leader_seems_alive(Instant::now()) {
            return None;
        }
        if request.last_log_id < self.log.last() {
            self.detector.lock().on_shorter_log(request.vote.leader_id.voted_for);
            self.alarm.notify_one();
        }
        self.lift_lease().await;
        let term = request.vote.leader_id.term;
        self.yield_to(term, self.raft.pre_vote(request).await.ok()?)
    }

    pub async fn vote(&self, request: VoteRequest<Types>) -> Option<VoteResponse<Types>> {
        self.lift_lease().await;
        let term = request.vote.leader_id.term;
        let response = self.raft.vote(request).await.ok()?;
        if !response.vote_granted {
            self.detector.lock().on_candidate(term);
            self.alarm.notify_one();
        }
        self.yield_to(term, response)
    }

    fn yield_to(&self, term: u64, response: VoteResponse<Types>) -> Option<VoteResponse<Types>> {
        if response.vote_granted {
            self.allow_for_campaign(term);
        }
        Some(response)
    }

    /// Answers a beacon. Returns whether this replica knows of no later term.
    pub fn hear_beacon(&self, from: DeviceId, term: u64, has_majority: bool) -> bool {
        let is_current = self.term() <= term;
        // What answers at the leader's address may be another copy of its home.
        let link = || self.members.link(from, Channel::Beacons);
        let is_reached = from == self.members.me() || link().is_some_and(|it| it.reaches_replica());
        if has_majority && is_current && self.detector.lock().heeds(is_reached) {
            let mut detector = self.detector.lock();
            let due = detector.campaign_at();
            detector.on_beacon(Instant::now(), from, term);
            if detector.campaign_at() < due {
                self.alarm.notify_one();
            }
        }
        is_current
    }

    /// Each beacon says whether a majority still answers and commits. If not, it keeps nobody from
    /// campaigning, so a leader that cannot hear, or whose entries do not get through, is replaced.
    async fn send_beacons_in(&self, term: u64) {
        let (mut answers, mut declined) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut progress, ask_raft) = (Progress::default(), || self.raft.with_raft_state(|_| ()));
        let mut question = pin!(ask_raft());
        loop {
            while let Some(Some((member, answer))) = answers.next().now_or_never() {
                match answer {
                    Some(Response::Done) => declined.remove(&member),
                    _ => declined.insert(member),
                };
            }
            let mut answering = BTreeSet::from([self.members.me()]);
            let link = |member| Some((member, self.members.link(member, Channel::Beacons)?));
            let links: Vec<_> = self.members.others().into_iter().filter_map(link).collect();
            let heard = links.iter().filter(|(_, link)| link.round_trip().is_some());
            answering.extend(heard.map(|(member, _)| *member).filter(|it| !declined.contains(it)));
            let stays = *self.handing_over.lock() != Some(term);
            let (applied, last) = (*self.core.position.borrow(), self.log.last());
            let raft_answers = poll!(&mut question).is_ready();
            if raft_answers {
                question.set(ask_raft());
            }
            let is_stalled =
                progress.is_stalled(raft_answers, applied, last.map_or(0, |last| last.index));
            let is_heard = self.is_majority(&answering);
            self.note_stall((is_stalled && is_heard).then_some(term));
            let has_majority = stays && is_heard && !is_stalled;
            self.hear_beacon(self.members.me(), term, has_majority);
            for (member, link) in links.into_iter().filter(|(_, link)| link.has_room()) {
                let answer = link.call(Request::Beacon { term, has_majority, applied });
                answers.push(answer.map(move |answer| (member, answer)));
            }
            sleep(BEACON_EVERY).await;
        }
    }

    /// While the members change, it takes a majority of both the old and the new.
    pub fn is_majority(&self, members: &BTreeSet<DeviceId>) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let mut groups = metrics.membership_config.membership().get_joint_config().iter();
        groups.all(|voters| 2 * voters.intersection(members).count() > voters.len())
    }

    /// Lets a follower vote and campaign now. Returns false on a leader.
    ///
    /// openraft makes a follower sit out a lease of fixed length, which must be long for distant
    /// members and short for a quick failover. Nothing here reads under a lease, so it can be ended
    /// at will, and announcing a transfer of leadership to nobody does just that.
    async fn lift_lease(&self) -> bool {
        let look = |state: &openraft::RaftState<Types>| (*state.vote_ref(), state.server_state);
        match self.raft.with_raft_state(look).await {
            Ok((vote, role)) if !role.is_leader() => {
                let to_nobody = TransferLeaderRequest::new(vote, DeviceId::default(), None);
                !vote.is_committed() || self.raft.handle_transfer_leader(to_nobody).await.is_ok()
            }
            _ => false,
        }
    }

    fn allow_for_campaign(&self, term: u64) {
        let cost = self.election_cost();
        self.detector.lock().on_campaign(Instant::now(), term, cost);
    }

    /// A pre-vote, a vote and a first beacon; the candidate writes twice and the voter once.
    fn election_cost(&self) -> Duration {
        3 * (self.members.round_trip() + self.log.write_time())
    }

    /// Replicas take turns by key, so that votes seldom split. One with committed entries left to apply
    /// lets all others go first, unless none of them can win.
    fn stagger(&self, spread: u64, is_behind: bool) -> Duration {
        let mut rivals = self.members.others();
        rivals.retain(|other| self.detector.lock().may_win(*other));
        let ahead = rivals.iter().filter(|rival| **rival < self.members.me()).count();
        let turn = (ahead + if is_behind { 2 * rivals.len() } else { 0 }) as f64;
        (STAGGER + self.members.round_trip()).mul_f64(turn + (spread % 256) as f64 / 1024.0)
    }
}
