//! Promise 1 at the replicas: there is one group, with one history, and no revocation leaves it.
//!
//! A device may never talk to a second group, so this asks every running grantor for its status and
//! its ledger, removed ones included.

use std::collections::BTreeMap;

use countdown_grantor::Grantor;
use countdown_model::group::{ReplicaStatus, Role};
use countdown_model::query::{Answer, CapState, Query};
use countdown_model::refill::Epoch;
use countdown_model::{CapId, DeviceId, Position};
use xxhash_rust::xxh3::xxh3_64;

use crate::net::HostId;
use crate::{Checked, ensure};

#[derive(Default)]
pub struct History {
    /// The newest that any grantor has applied.
    pub epoch: Epoch,
    leaders: BTreeMap<u64, HostId>,
    /// The ledger's hash at a position, and the first host that had it.
    ledgers: BTreeMap<Position, (u64, HostId)>,
    /// Acknowledged removals, each with the newest term that had a leader by then.
    removals: Vec<(u64, DeviceId)>,
    /// Where each host stood at the last look.
    positions: BTreeMap<HostId, Position>,
}

impl History {
    pub fn on_removed(&mut self, device: DeviceId) {
        self.removals.push((self.leaders.keys().last().copied().unwrap_or(0), device));
    }

    /// Each of `revocations` is in the log at or before its position. `admin` may see them all.
    pub fn observe(
        &mut self,
        host: HostId,
        grantor: &Grantor,
        admin: DeviceId,
        revocations: &[(Position, CapId)],
    ) -> Checked {
        let status = grantor.status();
        ensure!(
            !status.ledger_differs,
            "host-{host} says that its ledger differs from the others'"
        );
        if status.role == Role::Leader {
            self.check_leader(host, &status)?;
        }
        let moved = self.positions.insert(host, status.applied) != Some(status.applied);
        let Some((position, ledger)) = moved.then(|| grantor.ledger()).flatten() else {
            return Ok(());
        };
        self.epoch = self.epoch.max(ledger.epoch());
        let mut bytes = Vec::new();
        ledger.write_to(&mut bytes).map_err(|error| error.to_string())?;
        let hash = xxh3_64(&bytes);
        let known = self.ledgers.get(&position).copied();
        if known.is_some_and(|(first, _)| first == hash) {
            return Ok(());
        }
        for &(_, id) in revocations.iter().filter(|(at, _)| *at <= position) {
            let answer = ledger.query(admin, &Query::Capability(id));
            let live =
                matches!(answer, Ok(Answer::Capability(it)) if it.state != CapState::Revoked);
            ensure!(!live, "promise 1: the revocation of {id} was undone at host-{host}");
        }
        if let Some((_, first)) = known {
            return Err(format!(
                "promise 1: a second group: host-{first} and host-{host} have different ledgers \
                 at position {position}"
            ));
        }
        self.ledgers.insert(position, (hash, host));
        Ok(())
    }

    fn check_leader(&mut self, host: HostId, status: &ReplicaStatus) -> Checked {
        let (term, first) = (status.term, *self.leaders.entry(status.term).or_insert(host));
        ensure!(
            first == host,
            "promise 1: a second group: host-{first} and host-{host} both lead in term {term}"
        );
        let undone = |(since, removed): &(u64, _)| term > *since && status.voters.contains(removed);
        ensure!(
            !self.removals.iter().any(undone),
            "promise 1: a second group: host-{host} leads in term {term} with a removed voter"
        );
        Ok(())
    }
}
