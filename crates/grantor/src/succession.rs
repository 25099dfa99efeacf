//! Passing the lead on purpose, and moving it to where commits are quickest.

use std::time::Duration;

use countdown_model::Backoff;
use countdown_model::DeviceId;
use countdown_model::distance::{SITE, is_further};
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::raft::matched;
use crate::replica::Replica;

/// How long an heir has to catch up, and then to be elected.
const STEP_LIMIT: Duration = Duration::from_secs(2);
/// For how long another voter must have been better placed. It doubles with each move that this
/// grantor makes, so a voter that keeps losing the lead is seldom given it.
const SETTLING: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(512));
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Replica {
    /// Passes the lead to the voter `heir`, and says whether that leads now. Nothing changes unless
    /// this replica leads, and `heir` soon stores and applies all that it had. Checks go on
    /// meanwhile, and commands are seen through, as in any change of leader.
    pub async fn pass_lead_to(&self, heir: DeviceId) -> bool {
        let mut leaders = self.leader.subscribe();
        let own = *leaders.borrow_and_update();
        if !self.is_leader() || timeout(STEP_LIMIT, self.until_fit(heir)).await != Ok(true) {
            return false;
        }
        if *leaders.borrow_and_update() != own {
            return false;
        }
        self.hand_over(heir).await;
        let next = timeout(STEP_LIMIT, leaders.wait_for(|it| it.is_some() && *it != own)).await;
        matches!(next, Ok(Ok(leader)) if leader.is_some_and(|it| it.device == heir))
    }

    /// Passes the lead to the working voter that has stored the most, if there is one.
    pub async fn step_down(&self) {
        let works = |voter: &DeviceId| {
            self.members.link(*voter, Channel::Beacons).is_some_and(|it| it.reaches_replica())
        };
        let metrics = self.raft.metrics().borrow_watched().clone();
        let others = metrics.membership_config.voter_ids().filter(|it| *it != self.members.me());
        if let Some(heir) = others.filter(works).max_by_key(|voter| matched(&metrics, *voter)) {
            self.pass_lead_to(heir).await;
        }
    }

    /// Gives way to a voter that is much nearer to a majority, as every commit waits for that.
    pub async fn give_way_while_far(&self) {
        let mut settling = SETTLING;
        let (mut needed, mut seen_for) = (settling.next_delay(), Duration::ZERO);
        loop {
            sleep(LOOK_EVERY).await;
            let heir = self.better_placed_voter().await;
            seen_for = if heir.is_some() { seen_for + LOOK_EVERY } else { Duration::ZERO };
            if let Some(heir) = heir.filter(|_| seen_for >= needed) {
                tracing::info!(%heir, "this grantor offers the lead to one that is nearer to a majority");
                seen_for = Duration::ZERO;
                if self.pass_lead_to(heir).await || !self.is_leader() {
                    needed = settling.next_delay();
                }
            }
        }
    }

    /// The distance within which this grantor has a majority of working voters, if it has one.
    pub fn majority_distance(&self) -> Option<Duration> {
        let distance = |voter: &DeviceId| match *voter == self.members.me() {
            true => Some(Duration::ZERO),
            false => self.members.link(*voter, Channel::Beacons)?.distance(),
        };
        let applied = self.core.applied();
        let mut distances = Vec::from_iter(applied.voters.iter().filter_map(distance));
        distances.sort_unstable();
        distances.get(applied.voters.len() / 2).copied()
    }

    async fn better_placed_voter(&self) -> Option<DeviceId> {
        let own = self.majority_distance().filter(|own| self.is_leader() && *own > SITE)?;
        let ask = async |member| {
            let asked = self.members.call(member, Channel::Control, Request::MajorityDistance);
            match timeout(LOOK_EVERY, asked).await {
                Ok(Some(Response::MajorityDistance(theirs))) => Some((theirs, member)),
                _ => None,
            }
        };
        let answers = join_all(self.members.others().into_iter().map(ask)).await;
        let (least, heir) = answers.into_iter().flatten().min()?;
        // The distances of long paths vary by more than those of a site do.
        is_further(own, Duration::from(least) * 5 / 4).then_some(heir)
    }

    /// Waits until `heir` has stored and applied all that this replica has now. False if it is no voter.
    async fn until_fit(&self, heir: DeviceId) -> bool {
        let (last, applied) = (self.log.last().map(|it| it.index), *self.core.position.borrow());
        let is_voter = || {
            let metrics = self.raft.metrics().borrow_watched().clone();
            heir != self.members.me() && metrics.membership_config.voter_ids().any(|it| it == heir)
        };
        while is_voter() {
            let has_stored = matched(&self.raft.metrics().borrow_watched(), heir) >= last;
            if has_stored
                && self.members.positions_of(heir).await.is_some_and(|it| it.applied >= applied)
            {
                return is_voter();
            }
            sleep(crate::detector::BEACON_EVERY).await;
        }
        false
    }
}
