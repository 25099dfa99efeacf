//! Tests that drive the real `countdown` binary. They are one program, so that it is linked once.

mod common;

mod awkward_inputs;
mod busy_mirrors;
mod capabilities;
mod damage;
mod divergence;
mod faults;
mod folder_in_use;
mod following;
mod frames;
mod full_disk;
mod gateway;
mod guides;
mod hosts;
mod living;
mod mirror_upkeep;
mod mirrors;
mod mount;
mod operating;
mod own_work;
mod owners;
mod pruning;
mod publishing;
mod receipts;
mod relays;
mod render_jobs;
mod restore;
mod rival_groups;
mod routers;
mod slow_disk;
mod strangers;
mod thin_disk;
mod true_copies;
mod usage;
mod watching;
