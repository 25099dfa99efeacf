//! Copies on disk: downloads, and the folders that are kept up to date.
//!
//! [`KeptCopy`] is a user's copy, and [`download_by_hash`] fills a mirror's store. Both read through
//! a [`Remote`], so this crate has no connection of its own. `countdown-client` makes its
//! `Capability` one, and re-exports what a program needs from here.

mod attributes;
mod base;
mod by_hash;
mod changed_pieces;
mod clear;
mod cut;
mod dead_links;
mod destination;
mod disk;
mod disks;
mod displace;
mod download;
mod drift;
mod fetched;
mod first_names;
mod folding;
mod guard;
mod index;
mod inventory;
mod item;
mod kept;
mod known;
mod later;
mod lock;
mod marks;
mod names;
mod naming;
mod neighbours;
mod options;
mod own_past;
mod partial;
mod put_back;
mod readers;
mod record;
mod remote;
mod reuse;
mod sending;
mod shelf;
mod shortfall;
mod submitted;
mod survey;
mod sweep;
mod tidy;
mod transfer;
mod turns;
mod visit;
mod wanted;
mod working;

pub use attributes::{has_attributes, set_attributes, timestamps, write_sparsely};
pub use by_hash::download_by_hash;
pub use cut::without_cut;
pub use fetched::{Candidate, Fetched, Standing};
pub use index::Stamp;
pub use inventory::Inventory;
pub use item::{Item, ItemKind};
pub use kept::{Extras, KeptCopy, Updated};
pub use marks::Mark;
pub use options::{Changes, Existing, Kept, OwnWork, Progress};
pub use record::has_copies_of;
pub use remote::{Folder, Remote};
pub use sending::{Last, Sending};
pub use shortfall::Shortfall;
pub use survey::{Survey, is_never_shared};

/// The folders that one walk lists side by side.
pub const LISTINGS_AT_ONCE: usize = 8;

/// What one unit reads.
const BLOCK_BYTES: u64 = countdown_model::limits::OPERATION_BYTES as u64;
