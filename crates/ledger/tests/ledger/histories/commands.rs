//! The commands of a history, and what their issuers learn once those have committed.

use std::collections::BTreeSet;
use std::iter::successors;

use countdown_ledger::{Admission, Ledger, unfinished};
use countdown_model::CapId;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::query::AuditAction;

use super::History;
use super::events::{Order, Role};
use crate::on_demand::take_leaves;
use crate::world::*;

/// What the issuers and the peers know of a capability.
pub struct Known {
    pub id: CapId,
    pub parent: Option<usize>,
    pub count: u64,
    /// Under it and all derived from it.
    pub served: u64,
    /// The most that `served` may reach, by the receipt of its revocation.
    pub bound: Option<u64>,
}

/// A command's result, which waits for the entry `serial`.
pub struct Pending {
    pub serial: u64,
    order: Order,
    /// The capability that the order names.
    at: usize,
    /// The receipt's units that are under that id itself, and not under its other ids.
    own_part: u64,
    done: Done,
}

impl History {
    pub(super) fn grant(&self, issue: Issue) -> Command {
        if self.edits { crate::edits::grant_edit(issue, 100) } else { grant(issue) }
    }

    pub(super) fn submit(&mut self, order: Order) {
        let at = match order {
            Order::Delegate { parent: cap, .. }
            | Order::TopUp { cap, .. }
            | Order::Renew { cap }
            | Order::Revoke { cap } => cap % self.caps.len(),
            Order::Grant { .. } | Order::Reappoint { .. } => 0,
        };
        let cap = self.caps.get(at).map(|known| known.id).unwrap_or_default();
        let (by, command) = match order {
            Order::Grant { reads } => {
                ("owner", self.grant(Issue { leaves: Some(6), ..issue(&["ann"], reads) }))
            }
            Order::Delegate { reads, pooled, .. } => {
                let issue = Issue { scope: Some(scope(&["a"])), ..issue(&["ann"], reads) };
                match self.edits && self.world.show(cap).other_half.is_some() {
                    true => {
                        ("ann", Command::DelegateEdit { parent: cap, issue, writes: 1, pooled })
                    }
                    false => ("ann", Command::Delegate { parent: cap, issue, pooled }),
                }
            }
            Order::TopUp { reads, .. } => ("owner", Command::TopUp { cap, reads }),
            Order::Renew { .. } => ("owner", Command::Renew { cap }),
            Order::Revoke { .. } => ("owner", Command::Revoke { cap }),
            Order::Reappoint { peer, folder, role } => {
                let (share, peer) = (name("reel"), name(PEERS[peer.index(PEERS.len())]));
                let dismiss = Command::Dismiss { share: share.clone(), peer: peer.clone() };
                if folder.is_empty() {
                    self.world.submit("owner", self.world.next_request(), dismiss).1.ok();
                }
                for is_owner in [true, false].into_iter().filter(|_| role == Role::FormerOwner) {
                    let (add, remove) = [peer.clone()].into_iter().partition(|_| is_owner);
                    let change = Command::ChangeOwners { share: share.clone(), add, remove };
                    self.world.submit("owner", self.world.next_request(), change).1.ok();
                }
                let scope = scope(&[folder]);
                match role {
                    Role::Copy => ("owner", Command::Appoint { share, peer, scope }),
                    _ => ("owner", Command::AppointOnDemand { share, peer, scope }),
                }
            }
        };
        let ledger = self.world.leader.ledger();
        let leak = (at < self.caps.len() && matches!(command, Command::Revoke { .. }))
            .then(|| same_access(ledger, cap).iter().map(|it| view(ledger, *it).worst_leak).sum());
        let (serial, result) = self.world.submit(by, self.world.next_request(), command);
        let done = match (&order, result) {
            (Order::Delegate { .. } | Order::TopUp { .. } | Order::Renew { .. }, Err(_)) => return,
            (Order::Grant { .. }, Err(_))
                if self.world.ledger.admission(key("ann")) == Admission::Removed =>
            {
                return;
            }
            (_, Err(refusal)) if refusal == unfinished() => return,
            (_, result) => result.unwrap(),
        };
        let mut own_part = 0;
        if let Done::Revoked(receipt) = &done {
            assert!(Some(receipt.outstanding) <= leak);
            own_part =
                receipt.outstanding.min(view(self.world.leader.ledger(), cap).subtree_outstanding);
        }
        if let Order::Reappoint { peer, .. } = order {
            let (peer, leaves) = (PEERS[peer.index(PEERS.len())], take_leaves(2));
            self.world.submit(peer, self.world.next_request(), leaves).1.unwrap();
        }
        self.pending.push_back(Pending { serial, order, at, own_part, done });
    }

    pub(super) fn acknowledge(&mut self, Pending { order, at, own_part, done, .. }: Pending) {
        match (order, done) {
            (Order::Grant { reads }, Done::Issued(ids)) => self.note(ids[0], None, reads),
            (Order::Delegate { reads, .. }, Done::Issued(ids)) => {
                // A member that names its team's capability delegates from its own leaf.
                let parent = self.world.show(ids[0]).parent;
                let leaf = |it: &Known| Some(it.id) == parent && it.parent == Some(at);
                self.note(ids[0], Some(self.caps.iter().position(leaf).unwrap_or(at)), reads)
            }
            (Order::TopUp { reads, .. }, _) => self.caps[at].count += reads,
            (_, Done::Renewed { cap, receipt }) => {
                let paid_by_team = self.served_on_the_teams_count(at);
                let old = &mut self.caps[at];
                old.bound = Some(old.served + receipt.outstanding);
                let (parent, count) = (old.parent, self.world.show(cap).units.granted);
                assert!(old.served - paid_by_team + count <= old.count);
                self.note(cap, parent, count);
            }
            (_, Done::Revoked(_)) => {
                let known = &mut self.caps[at];
                known.bound.get_or_insert(known.served + own_part);
            }
            (_, done) => assert_eq!(done, Done::Ok),
        }
    }

    /// If `at` is a member's leaf: the reads under what it has delegated. Those units come from the
    /// team's count, which is held to promise 3 like any other.
    fn served_on_the_teams_count(&self, at: usize) -> u64 {
        let is_teams = |parent: usize| self.world.show(self.caps[parent].id).holder.is_team();
        if !self.caps[at].parent.is_some_and(is_teams) {
            return 0;
        }
        let children = self.caps.iter().filter(|it| it.parent == Some(at));
        children.filter(|it| !self.world.show(it.id).pooled).map(|it| it.served).sum()
    }

    pub(super) fn note(&mut self, id: CapId, parent: Option<usize>, count: u64) {
        self.caps.push(Known { id, parent, count, served: 0, bound: None });
    }
}

/// By the audit trail, where one command revokes `old` and issues the other.
fn replacement(ledger: &Ledger, old: CapId) -> Option<CapId> {
    let rows = |action| ledger.trail().rows_from(0).filter(move |(_, row)| row.action == action);
    let (_, revoked) =
        rows(AuditAction::Revoked).find(|it| it.1.cap.is_some_and(|it| it.0 == old))?;
    let (_, renewed) = rows(AuditAction::Renewed).find(|it| it.1.position == revoked.position)?;
    renewed.cap.map(|(id, _)| id)
}

/// The ids of `cap` before and after its renewals. For a member's leaf, also those that the member drew
/// under the other ids of its team's grant.
fn same_access(ledger: &Ledger, cap: CapId) -> BTreeSet<CapId> {
    let chain = |first| Vec::from_iter(successors(Some(first), |old| replacement(ledger, *old)));
    let ids = |action| {
        let rows = ledger.trail().rows_from(0).filter(move |(_, row)| row.action == action);
        rows.filter_map(|(_, row)| Some(row.cap?.0))
    };
    let whole =
        |id| ids(AuditAction::Revoked).map(chain).find(|it| it.contains(&id)).unwrap_or(vec![id]);
    let own = view(ledger, cap);
    let others = |pool| whole(pool).into_iter().filter(move |it| *it != pool).map(Some);
    let pools = Vec::from_iter(own.parent.into_iter().flat_map(others));
    let drawn = ids(AuditAction::Drew).map(|id| view(ledger, id));
    let drawn = drawn.filter(|it| it.holder == own.holder && pools.contains(&it.parent));
    drawn.flat_map(|it| chain(it.id)).chain(whole(cap)).collect()
}
