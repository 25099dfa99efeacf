//! What a working replica does about the group's members without being asked.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use countdown_model::DeviceId;
use futures::future::join_all;
use tokio::time::sleep;

use super::Channel;
use super::protocol::{self, Change, Opening};
use crate::raft;
use crate::raft::log::end_of;
use crate::removals::Stage;
use crate::replica::Replica;

const CHECK_EVERY: Duration = Duration::from_millis(500);

impl Replica {
    /// Never returns.
    pub async fn keep_up_members(&self) -> io::Error {
        tokio::join!(self.find_members(), self.introduce_itself(), self.notify_removed()).0
    }

    /// The leader may be a member that was added while this replica was away, or this replica may
    /// have been removed, or its home may have moved on. A survey shows each.
    async fn find_members(&self) -> io::Error {
        loop {
            sleep(CHECK_EVERY).await;
            if self.in_majority() {
                self.end_vouching();
            } else {
                let reports = self.members.survey(self.log.last().map(end_of), None).await;
                reports.values().for_each(|report| self.log.learn_starts(&report.starts));
            }
        }
    }

    /// A member that cannot be reached may be running, and not know that this replica was added.
    async fn introduce_itself(&self) {
        let members = &self.members;
        let is_silent = |it: &DeviceId| {
            members.link(*it, Channel::Beacons).is_some_and(|link| link.round_trip().is_none())
        };
        loop {
            sleep(CHECK_EVERY).await;
            if let Ok(history) = self.log.member_history()
                && let Some(chain) = history.introductions.chain_of(members.me())
                && let Some(own) = members.endpoint(members.me())
            {
                let word = Opening::Introduce(members.group, own.address, chain);
                let tell = async |to| protocol::open(&*members.network, &to, word.clone()).await;
                let silent = members.others().into_iter().filter(is_silent);
                join_all(silent.filter_map(|it| members.endpoint(it)).map(tell)).await;
            }
        }
    }

    /// On the leader: gives former members their tombstones, and tells those that have one. It
    /// never stops telling them, since a home that was told may be replaced by an older copy.
    async fn notify_removed(&self) {
        loop {
            sleep(CHECK_EVERY).await;
            if !(self.is_leader() && self.in_majority()) {
                continue;
            }
            for device in self.without_tombstones() {
                let _ =
                    self.while_in_majority(self.lead_change(Change::FinishRemoval(device))).await;
            }
            let removed = self.core.state.read().head.removals.last_addresses();
            let (network, word) = (&*self.members.network, Opening::Removed(self.members.group));
            join_all(removed.iter().map(|to| protocol::open(network, to, word.clone()))).await;
        }
    }

    /// Former members whose removal was interrupted, or was made by a release without tombstones.
    fn without_tombstones(&self) -> BTreeSet<DeviceId> {
        let logged =
            self.log.member_history().map(|history| history.memberships).unwrap_or_default();
        let Some(latest) = logged.last() else { return BTreeSet::new() };
        let removals = &self.core.state.read().head.removals;
        (logged.iter().flat_map(raft::nodes).map(|node| node.device))
            .chain(removals.at(Stage::Barred))
            .filter(|device| latest.get_node(device).is_none() && !removals.has_tombstone(*device))
            .collect()
    }
}
