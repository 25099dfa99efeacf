//! The commands that issue capabilities.

pub(crate) mod bulk;
pub(crate) mod edits;
pub(crate) mod grants;
pub(crate) mod issue;
pub(crate) mod portals;
pub(crate) mod receivers;
pub(crate) mod renewing;
pub(crate) mod windows;
