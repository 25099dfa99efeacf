//! What a working replica does about the group's members without being asked.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use countdown_model::DeviceId;
use futures::future::join_all;
use tokio::time::sleep;

use super::protocol::{self, Change, Opening};
use crate::node::Node;
use crate::raft;
use crate::recovery::end_of;
use crate::removals::Stage;
use crate::replica::Replica;

const CHECK_EVERY: Duration = Duration::from_millis(500);

impl Replica {
    /// Never returns.
    pub async fn tend_members(&self, node: &Node) -> io::Error {
        tokio::join!(self.store_rosters(node), self.find_members(), self.see_off_removed()).0
    }

    /// Stores each roster at once: after the loss of the data folder, nothing else here names the
    /// newest member.
    async fn store_rosters(&self, node: &Node) -> io::Error {
        let mut rosters = self.core.roster.subscribe();
        loop {
            let roster = rosters.borrow_and_update().clone();
            node.keep_roster(&roster);
            let _ = tokio::time::timeout(CHECK_EVERY, rosters.changed()).await;
        }
    }

    /// The leader may be a member that was added while this replica was away, or this replica may
    /// have been removed. A survey shows either.
    async fn find_members(&self) {
        loop {
            sleep(CHECK_EVERY).await;
            if self.in_majority() {
                self.end_vouching();
            } else {
                self.members.survey(self.log.last().map(end_of)).await;
            }
        }
    }

    /// On the leader: gives former members their tombstones, and tells those that have one. It
    /// never stops telling them, since a home that was told may be replaced by an older copy.
    async fn see_off_removed(&self) {
        loop {
            sleep(CHECK_EVERY).await;
            if !(self.is_leader() && self.in_majority()) {
                continue;
            }
            for device in self.without_tombstones() {
                let _ = self.patiently(self.lead_change(Change::Entomb(device))).await;
            }
            let removed = self.core.state.read().head.removals.last_addresses();
            let (network, word) = (&*self.members.network, Opening::Removed(self.members.group));
            join_all(removed.iter().map(|to| protocol::open(network, to, word.clone()))).await;
        }
    }

    /// Former members whose removal was interrupted, or was made by a release without tombstones.
    fn without_tombstones(&self) -> BTreeSet<DeviceId> {
        let logged = self.log.outline().map(|outline| outline.memberships).unwrap_or_default();
        let Some(latest) = logged.last() else { return BTreeSet::new() };
        let removals = &self.core.state.read().head.removals;
        (logged.iter().flat_map(raft::nodes).map(|node| node.device))
            .chain(removals.at(Stage::Barred))
            .filter(|device| latest.get_node(device).is_none() && !removals.has_tombstone(*device))
            .collect()
    }
}
