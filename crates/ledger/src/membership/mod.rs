//! The commands that admit and remove devices and teams.

pub(crate) mod devices;
pub(crate) mod invitations;
pub(crate) mod issuers;
pub(crate) mod limits;
pub(crate) mod relays;
mod releases;
pub(crate) mod removal;
pub(crate) mod removal_slices;
pub(crate) mod role_reviews;
pub(crate) mod roles;
pub(crate) mod team_invitations;
pub(crate) mod team_leaves;
pub(crate) mod team_removal;
pub(crate) mod teams;
pub(crate) mod turnover;
