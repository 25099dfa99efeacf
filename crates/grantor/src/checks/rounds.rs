//! Takes checks in, runs their rounds, and replies in other grantors' rounds.

use std::time::Duration;

use countdown_model::check::{Check, Checked};
use countdown_model::group::FromGrantor;
use countdown_model::{DeviceId, LineId, Position};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout};

use super::applied::Applied;
use super::rule::{MajorityStops, Round, StoredStops};
use super::waiting::Asked;
use crate::members::Channel;
use crate::members::protocol::{Request, Response};
use crate::office::Wakeups;
use crate::replica::Replica;

/// Rounds overlap, so that a check waits for only one round trip between distant grantors.
const OPEN_ROUNDS: usize = 64;
/// A round that is this late gives its place up. It is all that a refill is promised to take.
const LATE: Duration = Duration::from_millis(200);

impl Replica {
    /// Answers a check after the next round. Only a serving run's check takes up room meanwhile.
    pub fn check(&self, asked: Asked) {
        if self.core.applied().is_serving(asked.device, asked.check.run) {
            self.checks.add(asked);
        } else {
            self.send_answer(&asked, None, self.checks.gap(), &mut Wakeups::default());
        }
    }

    pub async fn run_check_rounds(&self) {
        let mut rounds = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = rounds.next() => {}
                checks = self.checks.take(), if rounds.len() < OPEN_ROUNDS => {
                    rounds.push(self.answer_after_round(checks));
                }
            }
        }
    }

    async fn answer_after_round(&self, checks: Vec<Asked>) {
        self.core.counters.check_rounds.add(1);
        let base = self.core.applied();
        let later = self.round(&base).await;
        let (gap, mut wakeups) = (self.checks.gap(), Wakeups::default());
        for asked in &checks {
            let answer = |later| base.answer(asked.device, asked.check.run, later);
            self.send_answer(asked, later.as_ref().and_then(answer), gap, &mut wakeups);
        }
    }

    pub(super) async fn round(&self, base: &Applied) -> Option<MajorityStops> {
        timeout(self.members.round_trip() + LATE, self.ask_voters(base)).await.ok().flatten()
    }

    async fn ask_voters(&self, base: &Applied) -> Option<MajorityStops> {
        let me = self.members.me();
        let others = base.voters.iter().filter(|voter| **voter != me);
        let mut replies: FuturesUnordered<_> =
            others.map(|voter| self.ask_voter(*voter, base.position)).collect();
        let mut round = Round::new(&base.voters);
        round.hear(me, self.log.stops_beyond(base.position)?);
        loop {
            if let Some(stops) = round.outcome() {
                return Some(stops);
            }
            if let Some((voter, reply)) = replies.next().await? {
                round.hear(voter, reply);
            }
        }
    }

    /// A silent voter is not asked, or it would return to thousands of questions ahead of its beacons.
    async fn ask_voter(&self, voter: DeviceId, base: Position) -> Option<(DeviceId, StoredStops)> {
        let link = self.members.link(voter, Channel::Beacons)?;
        let least = link.least_round_trip()?;
        let asked = Instant::now();
        let Response::Stops(reply) = link.call(Request::Stops { base }).await? else { return None };
        self.checks.on_reply(asked.elapsed().saturating_sub(least));
        Some((voter, reply))
    }

    fn send_answer(
        &self,
        asked: &Asked,
        stopped: Option<Vec<LineId>>,
        gap: Duration,
        wakeups: &mut Wakeups,
    ) {
        let (Check { run, number }, counters) = (asked.check, &self.core.counters);
        if stopped.is_some() { &counters.checks } else { &counters.declined_checks }.add(1);
        let checked = Checked { run, number, gap_us: gap.as_micros() as u32, stopped };
        asked.outbox.push(FromGrantor::Checked(checked), wakeups);
    }
}
