//! The crate as its callers use it.

mod absence;
mod adopting;
mod cache;
mod damage;
mod gaps;
mod listings;
mod loaded_folders;
mod manifests;
mod reads;
mod sharing;
mod support;
mod versions;
