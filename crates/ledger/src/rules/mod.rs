//! Who may do what, and what every command records.

pub(crate) mod appointments;
pub(crate) mod audit;
pub(crate) mod backing;
pub(crate) mod effort;
pub(crate) mod fates;
pub(crate) mod halves;
pub(crate) mod liveness;
pub(crate) mod managers;
pub(crate) mod member_rights;
pub(crate) mod meters;
pub(crate) mod pins;
pub(crate) mod quotas;
pub(crate) mod rights;
pub(crate) mod team_rights;
pub(crate) mod usage;
pub(crate) mod windows;
