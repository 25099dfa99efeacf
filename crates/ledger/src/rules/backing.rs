//! What each role rests on.
//!
//! A device gives a role by a role of its own, the *basis*. A role is *backed* if a chain of givers,
//! none of them removed, leads from it to a root. An ownership that was given up stays in those chains,
//! or a leaver could cut the link to its second device by having the one between them resign.

use std::collections::BTreeSet;

use countdown_catalogue::roles::{Post, Role};
use countdown_model::ShareId;
use countdown_tables::DeviceRef;

use crate::state::Ledger;

/// One search for a root.
#[derive(Default)]
pub struct Search {
    /// Its roles count as roots, since its own command never ends them.
    pub remover: Option<DeviceRef>,
    /// It counts as removed already.
    pub leaving: Option<DeviceRef>,
    pub looked_at: usize,
}

impl Ledger {
    /// Records that `giver` gives a role. With `is_repeat` the role is in force just as it is asked
    /// for, and keeps its other givers.
    pub(crate) fn give_role(&mut self, post: Post, giver: DeviceRef, is_repeat: bool) {
        if let (Role::Owner(share), holder) = post
            && !self.replays_format6()
        {
            if !is_repeat {
                self.set_ownership_aside(share, holder);
            }
            // It acts as an administrator, so this gift must not rest on an ownership that it once had.
            if !self.shares[share].is_owner(giver) {
                self.set_ownership_aside(share, giver);
            }
        }
        if !is_repeat || !self.roles.is_open(post, giver) {
            self.role_chains.from_former.remove(&(giver, post));
        }
        self.roles.ask_for(post, giver, is_repeat);
    }

    /// Takes a role out of every chain.
    pub(crate) fn forget_role(&mut self, post: Post) {
        for giver in self.roles.givers(post) {
            self.role_chains.from_former.remove(&(giver, post));
        }
        self.role_chains.roots.remove(&post);
        self.roles.forget(post);
    }

    /// Whether any of `posts` is backed.
    pub(crate) fn is_any_backed(&self, mut posts: Vec<Post>, search: &mut Search) -> bool {
        let mut seen = BTreeSet::from_iter(posts.iter().copied());
        while let Some(post @ (_, holder)) = posts.pop() {
            let is_removers = Some(holder) == search.remover && self.has_role(post);
            if is_removers || self.role_chains.roots.contains(&post) {
                return true;
            }
            for giver in self.roles.open_givers(post) {
                search.looked_at += 1;
                if search.leaving.is_some_and(|it| it == self.issuers.answering_for(giver)) {
                    continue;
                }
                if self.has_living_heir(giver) {
                    return true;
                }
                posts.extend(self.bases(post, giver).filter(|basis| seen.insert(*basis)));
            }
        }
        false
    }

    /// The oldest administrator that is backed without `leaving`.
    pub(crate) fn backed_admin(&self, leaving: Option<DeviceRef>) -> Option<DeviceRef> {
        let search = &mut Search { leaving, ..Search::default() };
        self.devices.numbers(0).filter(|it| Some(*it) != leaving).find(|device| {
            let post = (Role::Administrator, *device);
            self.has_role(post) && self.is_any_backed(vec![post], search)
        })
    }

    /// Whether `post` would be backed with `giver` as its only giver.
    pub(crate) fn is_backed_by(&self, post: Post, giver: DeviceRef, search: &mut Search) -> bool {
        self.has_living_heir(giver) || self.is_any_backed(self.bases(post, giver).collect(), search)
    }

    /// Makes roots of the roles that stand although no chain backs them: those that an earlier release
    /// left at a removal or did not record, and those whose givers a restore has demoted. Otherwise
    /// anybody who gave one of them again could end it by leaving.
    pub(crate) fn root_orphans(&mut self) {
        let admins = self.devices.numbers(0).map(|device| (Role::Administrator, device));
        let owners = self.shares.all.iter().flat_map(|(id, share)| {
            share.owners.iter().map(move |owner| (Role::Owner(id), *owner))
        });
        let managers = self.teams.all.iter().flat_map(|(id, team)| {
            team.managers.iter().map(|manager| (Role::Manager(*id), *manager))
        });
        let posts = admins.chain(owners).chain(managers);
        for post in Vec::from_iter(posts.filter(|post| self.has_role(*post))) {
            if self.is_any_backed(vec![post], &mut Search::default()) {
                continue;
            }
            match self.top_of_chain(post) {
                (top, _) if self.awaits_removal(top) => {}
                // It was an owner before those that have made it one again.
                ((Role::Owner(share), holder), true) => {
                    self.mark_gifts_as_former(share, holder);
                    self.role_chains.roots.insert((Role::FormerOwner(share), holder));
                }
                (top, _) => _ = self.role_chains.roots.insert(top),
            }
        }
    }

    /// The roles by which `giver` may have given `post`.
    fn bases(&self, post @ (role, _): Post, giver: DeviceRef) -> impl Iterator<Item = Post> {
        let device = &self.devices[giver];
        let as_admin = role == Role::Administrator || (device.admin && !role.is_mirror());
        let is_former = self.role_chains.from_former.contains(&(giver, post));
        let roles = [
            role.share().filter(|_| is_former).map(Role::FormerOwner),
            role.share().map(Role::Owner),
            as_admin.then_some(Role::Administrator),
        ];
        roles.into_iter().flatten().filter(|_| !device.removed).map(move |role| (role, giver))
    }

    /// What `--transfer-to` has passed on rests on the heir's membership alone.
    fn has_living_heir(&self, giver: DeviceRef) -> bool {
        self.devices[giver].removed && !self.devices[self.issuers.answering_for(giver)].removed
    }

    /// Keeps what `device` gave under an ownership that has ended apart from what it gives next.
    fn set_ownership_aside(&mut self, share: ShareId, device: DeviceRef) {
        let (ended, former) = ((Role::Owner(share), device), (Role::FormerOwner(share), device));
        let givers = Vec::from_iter(self.roles.open_givers(ended));
        let is_root = self.role_chains.roots.contains(&ended);
        if givers.is_empty() && !is_root {
            return;
        }
        let is_former = |post| self.role_chains.from_former.contains(&(device, post));
        if !self.roles.open_in(device, Some(share), None).any(is_former) {
            self.forget_role(former);
        }
        if self.mark_gifts_as_former(share, device) {
            self.role_chains.roots.extend(is_root.then_some(former));
            for giver in givers {
                self.roles.give_too(former, giver);
                if self.role_chains.from_former.contains(&(giver, ended)) {
                    self.role_chains.from_former.insert((giver, former));
                }
            }
        }
        self.forget_role(ended);
    }

    /// Returns whether `giver` has given any role in `share` to another.
    fn mark_gifts_as_former(&mut self, share: ShareId, giver: DeviceRef) -> bool {
        let gifts = self.roles.open_in(giver, Some(share), None).filter(|post| post.1 != giver);
        let gifts = Vec::from_iter(gifts.map(|post| (giver, post)));
        self.role_chains.from_former.extend(gifts.iter().copied());
        !gifts.is_empty()
    }

    /// Follows one chain up from `post`. Returns where it ends, and whether that is in a cycle.
    fn top_of_chain(&self, mut post: Post) -> (Post, bool) {
        let mut seen = BTreeSet::new();
        while seen.insert(post) {
            let bases = self.roles.open_givers(post).flat_map(|giver| self.bases(post, giver));
            // The last of a giver's bases is its role as an administrator, if it has that.
            let Some(basis) = bases.filter(|basis| *basis != post).last() else {
                return (post, false);
            };
            post = basis;
        }
        (post, true)
    }

    /// Whether a removal that is not finished will judge `post`, or what its holder gave.
    fn awaits_removal(&self, post @ (_, holder): Post) -> bool {
        self.roles.open_givers(post).any(|giver| self.devices[giver].removed)
            || self.role_chains.reviews.iter().any(|(_, review)| review.giver == holder)
    }
}
