//! The commands that appoint mirrors, and the record of what each holds.

pub(crate) mod claims;
pub(crate) mod consent;
pub(crate) mod copies;
pub(crate) mod held;
pub(crate) mod holdings;
pub(crate) mod last_versions;
pub(crate) mod mirrors;
