//! Keeps the link full for every tool, by asking for blocks before their reader needs them.
//!
//! | File | Job | Pure |
//! |---|---|---|
//! | `forecast` | Which blocks a reader will want next | Yes |
//! | `stakes`, `stake_log` | How many units may be risked on them, by all of a device's processes | |
//! | `accounts` | Whose stakes those are, under several capabilities | |
//! | `parts` | When a short read fetches less than a block | Yes |
//! | `store`, `spill` | The blocks that a reader has paid for, in memory and on disk | |
//! | `device_cache` | The blocks that any of the device's readers has fetched, for the next to pay for | |
//! | `purge` | When those are deleted | |
//! | `sealed` | One block on disk, for either | |
//! | `memory` | Room for the blocks that are outside the store | |
//! | `blocks`, `open_file` | Reads at any place, for the mount, the gateway and Python | |
//! | `stream` | One range in order, for `cat` | |

mod accounts;
mod blocks;
mod device_cache;
mod forecast;
mod memory;
mod open_file;
mod parts;
mod purge;
mod sealed;
mod spill;
mod stake_log;
mod stakes;
mod store;
mod stream;

pub use blocks::BlockReader;
pub use memory::Loan;
pub use open_file::OpenFile;
pub use purge::{PURGE_INTERVAL, purge_unused_blocks};
pub use stakes::count_with_parts;
pub(crate) use stakes::sixteenth;
pub use store::Evicted;
