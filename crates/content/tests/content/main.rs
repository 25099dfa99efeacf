//! The crate as its callers use it.

mod absence;
mod adopting;
mod cache;
mod damage;
mod excludes;
mod listings;
mod loaded_folders;
mod manifests;
mod publishing;
mod reads;
mod sharing;
mod support;
mod versions;
