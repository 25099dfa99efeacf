//! Addresses, and the slow or broken links between devices.

pub mod addresses;
pub mod fabric;
pub mod meeting;
pub mod probe;
pub mod roll;
pub mod shaped;
pub mod warming;
