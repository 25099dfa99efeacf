//! Where openraft meets this project's disk, network and ledger.

pub mod backlog;
pub mod log;
pub mod machine;
pub mod network;
pub mod retention;

use std::sync::Arc;

use countdown_model::DeviceId;
use countdown_model::group::Endpoint;
use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias;
use openraft::{Config, SnapshotPolicy};

use crate::entry::Proposal;

openraft::declare_raft_types!(
    /// A node is known by its key, and carries its address.
    pub Types: D = Proposal, R = (), NodeId = DeviceId, Node = String, LeaderId = LeaderId<u64, DeviceId>
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Membership = openraft::Membership<DeviceId, String>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Snapshot = alias::SnapshotOf<Types, SnapshotFile>;
/// Holds a ledger, with a [`crate::state::Head`] as its description.
pub type SnapshotFile = countdown_storage::Snapshot;

/// openraft's settings. [`crate::election`] decides when to campaign, and the state machine when to
/// take a snapshot.
pub fn config() -> Arc<Config> {
    Arc::new(Config {
        cluster_name: "countdown".into(),
        enable_elect: false,
        enable_pre_vote: Some(true),
        heartbeat_interval: 100,
        // With its elections off, this is only how long a leader goes on proposing without hearing
        // from a majority. A range of one value keeps openraft's own randomness out of a simulation.
        election_timeout_min: 1_999,
        election_timeout_max: 2_000,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Flat. A single value would double up to a second, and a replica that is back would lag so.
        backoff: Some("25ms 25ms 25ms".into()),
        broadcast_submitted_on_append: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        install_snapshot_timeout: 600_000,
        max_in_snapshot_log_to_keep: u64::MAX,
        ..Config::default()
    })
}

/// The members of `membership` that vote, in either half of a joint one.
pub fn voters(membership: &Membership) -> Vec<Endpoint> {
    let mut voters = nodes(membership);
    voters.retain(|node| membership.voter_ids().any(|voter| voter == node.device));
    voters
}

/// The voters and learners of `membership`.
pub fn nodes(membership: &Membership) -> Vec<Endpoint> {
    let endpoint = |(&device, address): (_, &String)| Endpoint { device, address: address.clone() };
    membership.nodes().map(endpoint).collect()
}

/// On the leader: the last entry that `device` has stored.
pub fn matched(metrics: &openraft::RaftMetrics<Types>, device: DeviceId) -> Option<u64> {
    Some(metrics.replication.as_ref()?.get(&device)?.as_ref()?.index)
}
