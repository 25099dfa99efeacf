//! The commands of a history in which a team holds the grants.

use countdown_model::command::{Done, Receipt};
use countdown_model::limits::{COUNT, WINDOW};
use countdown_model::query::CapState;

use super::History;
use super::events::TeamOrder;
use crate::teams::{draw, remove_crew, take_out, to_crew};
use crate::world::*;

impl History {
    /// Each order commits at once, with all before it.
    pub(super) fn order_team(&mut self, order: TeamOrder) {
        self.commit(usize::MAX);
        let ending = match order {
            TeamOrder::Grant { reads } => {
                let grant = self.grant(to_crew(reads, 3));
                if let Ok(Done::Issued(ids)) = self.world.ask("owner", grant) {
                    let cap = self.caps.len();
                    self.note(ids[0], None, reads);
                    self.order_team(TeamOrder::Draw { cap, member: "ann" });
                }
                return;
            }
            TeamOrder::Draw { cap, member } => {
                let at = cap % self.caps.len();
                if let Ok(Done::Issued(ids)) = self.world.ask(member, draw(self.caps[at].id))
                    && self.caps.iter().all(|known| known.id != ids[0])
                {
                    self.note(ids[0], Some(at), COUNT);
                }
                return;
            }
            TeamOrder::TakeOut { member } => take_out(member),
            TeamOrder::Remove { member } => remove(member, false),
            TeamOrder::RemoveAll => remove_crew(),
        };
        let was_revoked = self.which_are_revoked();
        match self.world.ask("admin", ending) {
            Ok(Done::Revoked(receipt) | Done::Removed { receipt, .. }) => {
                self.bound(&was_revoked, &receipt)
            }
            Ok(Done::TeamRemoved(ended)) => self.bound(&was_revoked, &ended.receipt),
            _ => {}
        }
    }

    fn which_are_revoked(&self) -> Vec<bool> {
        self.caps.iter().map(|it| self.world.show(it.id).state == CapState::Revoked).collect()
    }

    /// The receipt covers all that has just ended, and each leaf of that leaks at most a window.
    fn bound(&mut self, was_revoked: &[bool], receipt: &Receipt) {
        let is_revoked = self.which_are_revoked();
        let mut spendable = 0;
        for at in (0..self.caps.len()).filter(|at| is_revoked[*at] && !was_revoked[*at]) {
            let leaves = (0..self.caps.len()).filter(|it| self.lineage(*it).contains(&at)).count();
            let known = &mut self.caps[at];
            known
                .bound
                .get_or_insert(known.served + receipt.outstanding.min(WINDOW * leaves as u64));
            spendable += self.runs.iter().map(|(peer, _)| peer.spendable(known.id)).sum::<u64>();
        }
        assert!(spendable <= receipt.outstanding, "the receipt is too low");
    }
}
