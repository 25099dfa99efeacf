//! A share's log, and the difference between two versions. See [`countdown_model::history`].
//!
//! | Where | Job |
//! |---|---|
//! | `asking` | The asker's side: which devices to ask, and how their pages join |
//! | `answering` | A peer's side: the unit, and the connection |
//! | `log`, `diff` | One page of each |
//! | `view` | What one asker may see of two manifests |
//! | `credit` | Who made a change. It does no I/O |

mod answering;
mod asking;
mod credit;
mod diff;
mod log;
mod view;

pub use answering::Historian;
pub use asking::{History, Log};
