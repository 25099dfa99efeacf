//! What a group knows besides its counts: devices, shares, versions, mirrors and the audit trail.
//!
//! These are the stored records and their indexes. They know nothing of commands, and hold no unit.
//! The ledger decides who may change them. Their layout is stored: see `ledger/src/snapshot.rs`.

pub mod ancestors;
pub mod audit;
pub mod authors;
pub mod changes;
pub mod consents;
pub mod copies;
pub mod delivery_names;
pub mod devices;
pub mod editions;
pub mod excludes;
pub mod fair;
pub mod fates;
pub mod following;
pub mod held;
pub mod issuers;
pub mod lookalikes;
pub mod mirrors;
pub mod on_demand;
pub mod origins;
pub mod packed;
pub mod pages;
pub mod portals;
pub mod pruning;
pub mod publications;
pub mod quotas;
pub mod receivers;
pub mod relays;
pub mod renewals;
pub mod replacements;
pub mod requests;
pub mod role_chains;
pub mod roles;
pub mod scopes;
pub mod shares;
pub mod tags;
pub mod teams;
pub mod top_ups;
pub mod trail_index;
pub mod turnover;
pub mod unconfirmed;
pub mod unlogged;
pub mod usage;
pub mod watches;
