//! Ends every role that rested only on a removed device. See [`crate::rules::backing`].
//!
//! A role that is no longer backed ends, and then the roles that its holder gave are reviewed in turn.
//! One entry judges a slice of them. See [`crate::membership::removal_slices`] for the rest.

use countdown_catalogue::role_chains::Review;
use countdown_catalogue::roles::{Post, Role};
use countdown_model::ShareId;
use countdown_model::query::RoleFate;
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::capabilities::reach::Reach;
use crate::membership::roles::{Judging, LOOKS_PER_RECORD, RECORDS_PER_ROLE};
use crate::rules::backing::Search;
use crate::sharing::owners::Kept;
use crate::state::Ledger;

/// What one entry of a removal works with.
struct Removal<'a> {
    leaver: DeviceRef,
    search: Search,
    judging: Judging,
    lapsed: &'a mut Reach,
}

impl Ledger {
    /// Judges the next roles that rest on `leaver`, and adds what lapses to `lapsed`.
    pub(crate) fn review_roles(
        &mut self,
        call: &mut Call,
        leaver: DeviceRef,
        remover: Option<DeviceRef>,
        lapsed: &mut Reach,
    ) {
        for giver in self.issuers.answered_for_by(leaver) {
            self.queue_review(leaver, giver, None, None);
        }
        let search = Search { remover, ..Search::default() };
        let mut removal = Removal { leaver, search, judging: Judging::by(remover), lapsed };
        let mut work = 0;
        while work + removal.looked_at() / LOOKS_PER_RECORD < self.slice() {
            let Some(review) = self.role_chains.reviews_of(leaver).next() else { break };
            let Review { next: post, giver, share } = review;
            self.role_chains.reviews.remove(&(leaver, review));
            if self.roles.is_open(post, giver)
                && !self.is_backed_by(post, giver, &mut removal.search)
                && let Some(fate) = self.take_from_giver(call, post, giver, &mut removal)
            {
                let place = self.roles.judged.get(&leaver).map_or(0, |all| all.len());
                self.role_chains.judged_givers.insert((leaver, place), giver);
                self.roles.note_fate(leaver, post, Some(fate));
            }
            self.queue_review(leaver, giver, share, Some(post));
            work += RECORDS_PER_ROLE;
        }
    }

    /// Has the removal of `leaver` review what `giver` gave after `last`, in one share or in all.
    fn queue_review(
        &mut self,
        leaver: DeviceRef,
        giver: DeviceRef,
        share: Option<ShareId>,
        last: Option<Post>,
    ) {
        if let Some(next) = self.roles.open_in(giver, share, last).next() {
            self.role_chains.reviews.insert((leaver, Review { next, giver, share }));
        }
    }

    /// `giver` backs `post` no more. Returns the role's fate, if it was in force and that is decided.
    fn take_from_giver(
        &mut self,
        call: &mut Call,
        post @ (role, holder): Post,
        giver: DeviceRef,
        removal: &mut Removal,
    ) -> Option<RoleFate> {
        self.role_chains.from_former.remove(&(giver, post));
        if role.is_mirror() {
            let fate = self.withdraw(call, post, giver, &mut removal.judging, removal.lapsed)?;
            // Otherwise the reviews of its other givers are still to come.
            let is_decided = fate != RoleFate::OtherGiver
                || self.is_any_backed(vec![post], &mut Search::default());
            return is_decided.then_some(fate);
        }
        self.roles.withdraw(post, giver);
        let (is_held, search) = (self.has_role(post), &mut removal.search);
        if is_held && Some(holder) == search.remover {
            return Some(self.keep_for_remover(post, removal.leaver));
        }
        if self.is_any_backed(vec![post], search) {
            return is_held.then_some(RoleFate::OtherGiver);
        }
        if let (Role::Owner(share), true) = (role, is_held) {
            let owners = self.shares[share].owners.iter().map(|owner| (role, *owner));
            if !self.is_any_backed(owners.collect(), search) {
                self.role_chains.roots.insert(post);
                return Some(RoleFate::LastOwner);
            }
        }
        if let Role::Manager(team) = role {
            self.dismiss_manager(call, team, holder);
            return is_held.then_some(RoleFate::Ended);
        }
        self.forget_role(post);
        self.queue_review(removal.leaver, holder, role.share(), None);
        search.looked_at += match role {
            Role::Administrator if is_held => self.demote(call, holder, removal.lapsed),
            // An owner that has resigned may have left grants behind.
            Role::Owner(share) if !self.devices[holder].removed => {
                let kept = if self.replays_format7() { Kept::Pinned } else { Kept::Nothing };
                self.end_ownership(call, share, holder, kept, removal.lapsed)
            }
            _ => 0,
        };
        is_held.then_some(RoleFate::Ended)
    }

    /// The remover takes the leaver's place, so that removing one's own giver cuts no link to those above.
    fn keep_for_remover(&mut self, post @ (role, remover): Post, leaver: DeviceRef) -> RoleFate {
        let is_backed = |ledger: &Self| ledger.is_any_backed(vec![post], &mut Search::default());
        if is_backed(self) {
            return RoleFate::OtherGiver;
        }
        let givers = match role {
            Role::Administrator => Vec::from_iter(self.roles.open_givers((role, leaver))),
            _ => vec![remover],
        };
        givers.into_iter().for_each(|giver| self.roles.give_too(post, giver));
        if !is_backed(self) {
            self.forget_role(post);
            self.role_chains.roots.insert(post);
        }
        RoleFate::Remover
    }
}

impl Removal<'_> {
    fn looked_at(&self) -> usize {
        self.search.looked_at + self.judging.looked_at
    }
}
