//! The commands that publish, own and prune shares.

pub(crate) mod changing_owners;
pub(crate) mod closing;
pub(crate) mod commits;
pub(crate) mod excludes;
pub(crate) mod owners;
pub(crate) mod pruning;
pub(crate) mod publications;
pub(crate) mod replacements;
pub(crate) mod shares;
pub(crate) mod tags;
pub(crate) mod taking_up;
pub(crate) mod versions;
pub(crate) mod watches;
