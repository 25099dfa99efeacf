//! What [`Roles`](crate::roles::Roles) lacks to follow a role back through its givers, at any depth.

use countdown_model::ShareId;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::roles::{Post, Role};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RoleChains {
    /// The roles that need no giver: the founder's, that of a share's creator, and those that a
    /// removal had to keep.
    pub roots: imbl::OrdSet<Post>,
    /// By giver: the roles that it gave as a [`Role::FormerOwner`].
    pub from_former: imbl::OrdSet<(DeviceRef, Post)>,
    /// By removed device: what its removal has yet to judge.
    pub reviews: imbl::OrdSet<(DeviceRef, Review)>,
    /// Who gave each role that a removal has judged, by the removed device and the place in its list.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub judged_givers: imbl::OrdMap<(DeviceRef, usize), DeviceRef>,
}

/// The roles that `giver` gave, from `next` on. Reviews sort by `next`, so that every administrator is
/// judged before any owner, and every owner before any mirror.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Review {
    pub next: Post,
    pub giver: DeviceRef,
    /// Only the roles in this share.
    pub share: Option<ShareId>,
}

impl RoleChains {
    pub fn reviews_of(&self, leaver: DeviceRef) -> impl Iterator<Item = Review> {
        let first = Review { next: (Role::Administrator, 0), giver: 0, share: None };
        self.reviews.range((leaver, first)..(leaver + 1, first)).map(|(_, review)| *review)
    }
}
