//! Who gave each role, so that the giver's removal can end it, and the grants that end with one.

use std::ops::Bound::{Excluded, Included};

use countdown_model::ShareId;
use countdown_model::query::RoleFate;
use countdown_tables::DeviceRef;
use serde::{Deserialize, Serialize};

use crate::issuers::Grants;

/// A way to reach a share, or any, without a grant. A removal judges them in the order of their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[repr(u8)]
pub enum Role {
    Administrator = 0,
    Owner(ShareId) = 1,
    Mirror(ShareId) = 3,
    OnDemand(ShareId) = 4,
    /// The earlier ownerships of a device that was made an owner again. It gives no right, but the roles
    /// that the device gave at that time rest on it.
    FormerOwner(ShareId) = 2,
    /// Of the team with this record.
    Manager(DeviceRef) = 5,
}

impl Role {
    pub fn share(self) -> Option<ShareId> {
        match self {
            Self::Administrator | Self::Manager(_) => None,
            Self::Owner(it) | Self::FormerOwner(it) | Self::Mirror(it) | Self::OnDemand(it) => {
                Some(it)
            }
        }
    }

    pub fn is_mirror(self) -> bool {
        matches!(self, Self::Mirror(_) | Self::OnDemand(_))
    }
}

/// A role, and the device that has it.
pub type Post = (Role, DeviceRef);

/// An entry may outlast its role. It is replaced when the role is next given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roles {
    /// A role has several if others asked for it again just as it was. A former publisher is a mirror
    /// by its own word.
    givers: imbl::OrdSet<(Post, DeviceRef)>,
    /// By giver: those that no removal has judged yet.
    open: imbl::OrdSet<(DeviceRef, Post)>,
    /// Those whose one giver is no owner any more, and stays only so that they are judged again.
    reprieved: imbl::OrdSet<Post>,
    /// What the removal of each device made of the roles that it had given.
    #[serde(deserialize_with = "countdown_tables::map")]
    pub judged: imbl::OrdMap<DeviceRef, imbl::Vector<(Post, RoleFate)>>,
}

impl Roles {
    /// `giver` alone now answers for it.
    pub fn give(&mut self, post: Post, giver: DeviceRef) {
        self.forget(post);
        self.give_too(post, giver);
    }

    /// Asking again for an appointment just as it is takes it from nobody.
    pub fn ask_for(&mut self, post: Post, giver: DeviceRef, is_repeat: bool) {
        if is_repeat { self.give_too(post, giver) } else { self.give(post, giver) }
    }

    /// It then lasts until each of its givers has left.
    pub fn give_too(&mut self, post: Post, giver: DeviceRef) {
        if self.reprieved.contains(&post) {
            self.forget(post);
        }
        self.givers.insert((post, giver));
        self.open.insert((giver, post));
    }

    /// It was kept though its last giver has left, who answers for it only until another asks for it.
    pub fn reprieve(&mut self, post: Post, giver: DeviceRef) {
        self.give_too(post, giver);
        self.reprieved.insert(post);
    }

    pub fn forget(&mut self, post: Post) {
        self.reprieved.remove(&post);
        for giver in Vec::from_iter(self.givers(post)) {
            self.givers.remove(&(post, giver));
            self.open.remove(&(giver, post));
        }
    }

    pub fn givers(&self, post: Post) -> impl Iterator<Item = DeviceRef> {
        self.givers.range((post, 0)..=(post, DeviceRef::MAX)).map(|(_, giver)| *giver)
    }

    /// Keeps what a removal made of a role that `giver` answered for, if that was in force.
    pub fn note_fate(&mut self, giver: DeviceRef, post: Post, fate: Option<RoleFate>) {
        if let Some(fate) = fate {
            self.judged.entry(giver).or_default().push_back((post, fate));
        }
    }

    /// Those of its givers that no removal has judged.
    pub fn open_givers(&self, post: Post) -> impl Iterator<Item = DeviceRef> {
        self.givers(post).filter(move |giver| self.is_open(post, *giver))
    }

    pub fn is_open(&self, post: Post, giver: DeviceRef) -> bool {
        self.open.contains(&(giver, post))
    }

    /// Those that `giver` gave, and no removal has judged.
    pub fn open(&self, giver: DeviceRef) -> impl Iterator<Item = Post> {
        let first = |giver| (giver, (Role::Administrator, 0));
        self.open.range(first(giver)..first(giver + 1)).map(|(_, post)| *post)
    }

    /// Those of them that are `role`.
    pub fn open_as(&self, giver: DeviceRef, role: Role) -> impl Iterator<Item = Post> {
        let all = (giver, (role, 0))..=(giver, (role, DeviceRef::MAX));
        self.open.range(all).map(|(_, post)| *post)
    }

    /// Those of them that come after `last`, in one share or in all.
    pub fn open_in(
        &self,
        giver: DeviceRef,
        share: Option<ShareId>,
        last: Option<Post>,
    ) -> impl Iterator<Item = Post> {
        let spans = match share {
            None => vec![(Role::Administrator, Role::Manager(DeviceRef::MAX))],
            Some(share) => [Role::Owner, Role::FormerOwner, Role::Mirror, Role::OnDemand]
                .map(|role| (role(share), role(share)))
                .into(),
        };
        let spans = spans.into_iter().filter(move |(_, to)| last.is_none_or(|it| it.0 <= *to));
        spans.flat_map(move |(from, to)| {
            let start = match last.filter(|last| last.0 >= from) {
                Some(last) => Excluded((giver, last)),
                None => Included((giver, (from, 0))),
            };
            self.open.range((start, Included((giver, (to, DeviceRef::MAX))))).map(|(_, it)| *it)
        })
    }

    /// `giver` no longer answers for it. Returns another that does. With none, no removal judges it
    /// again until it is given anew.
    pub fn withdraw(&mut self, post: Post, giver: DeviceRef) -> Option<DeviceRef> {
        self.open.remove(&(giver, post));
        let other = self.open_givers(post).next()?;
        self.givers.remove(&(post, giver));
        Some(other)
    }
}

/// Why a grant ends when its issuer stops being an owner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tie {
    /// The issuer holds it.
    Own,
    Follows,
    /// Any other. It ends only if the ownership rested on a removed device.
    Pinned,
}

/// By issuer and share. Each set can be handed to a revocation as it is.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TiedGrants(
    #[serde(deserialize_with = "countdown_tables::map")]
    pub  imbl::OrdMap<(DeviceRef, ShareId, Tie), Grants>,
);
