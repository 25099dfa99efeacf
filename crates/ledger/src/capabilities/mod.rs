//! Making, finding and revoking the records of capabilities.

pub(crate) mod access;
pub(crate) mod following;
pub(crate) mod marking;
pub(crate) mod overdrafts;
pub(crate) mod reach;
pub(crate) mod records;
pub(crate) mod renewals;
pub(crate) mod requests;
pub(crate) mod revoke;
pub(crate) mod sweep;
pub(crate) mod sweep_results;
pub(crate) mod top_ups;
