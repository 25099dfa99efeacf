//! Deletes the versions that the ledger no longer keeps, and the files that only they have.

mod freeing;
mod hidden;
mod plan;
mod pruning;
mod staying;
mod sweep;

pub(crate) use self::freeing::{Freeing, require_all_gone};
pub use self::hidden::{HiddenFile, Past, Verdict};
pub use self::pruning::{hold_off_pruning, prune};
pub use self::staying::Reach;
pub use self::sweep::{Freed, forget};
