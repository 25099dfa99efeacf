//! The tree of capabilities, and where each one's units are. Promises 2 and 3 rest on it.
//!
//! Only `counts.rs` changes a count, a window, a line or a leaf's credit, and it clamps every amount.
//! This crate knows devices, shares and scopes only by their numbers, and nothing of commands.

mod caps;
mod counts;
mod ids;
mod selection;
mod tree;

pub use caps::Caps;
pub use counts::{Cap, CountedTree, Counts, Credit, Line, LineRef, Reserves, Settlement, Subtree};
pub use ids::Scramble;
pub use selection::{Authority, Selection, Source};
pub use tree::{Record, Tree};
