//! Answers to questions. Nothing here changes the ledger.

pub(crate) mod admissions;
pub(crate) mod cap_views;
pub(crate) mod history;
pub(crate) mod listings;
pub(crate) mod on_demand;
pub(crate) mod routes;
pub(crate) mod spelling;
pub(crate) mod team_views;
pub(crate) mod trail_query;
