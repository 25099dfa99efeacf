//! Stories for each rule of the ledger, and random histories.

mod backlogs;
mod capabilities;
mod devices;
mod floods;
mod forgers;
mod histories;
mod quotas;
mod refills;
mod rings;
mod routes;
mod runs;
mod state;
mod world;
