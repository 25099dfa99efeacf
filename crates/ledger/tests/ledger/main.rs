//! Stories for each rule of the ledger, and random histories.

mod advances;
mod answers;
mod backlogs;
#[cfg(debug_assertions)]
mod bounds;
mod capabilities;
mod copies;
mod devices;
mod endings;
mod excludes;
mod fairness;
mod floods;
mod following;
mod held;
mod histories;
mod homes;
mod late_claims;
mod liars;
mod on_demand;
mod oversight;
mod owners;
mod partial_mirrors;
mod peer;
mod policies;
mod portals;
mod pruning;
mod quotas;
mod refills;
mod relays;
mod replacements;
mod replay;
mod reserves;
mod restores;
mod returning;
mod routes;
mod runs;
mod seals;
mod state;
mod sweeps;
mod teams;
mod trail;
mod versions;
#[cfg(debug_assertions)]
mod work;
mod world;
mod writes;
