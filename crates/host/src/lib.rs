//! What Countdown needs from the machine that it runs on: durable small files, the machine's and the
//! boot's identity, locks in the runtime folder, dedicated threads, bounded waits for a disk, the
//! settings of the allocator and of descriptors, and who is writing to a file.

pub mod blocking;
pub mod deep;
pub mod descriptors;
pub mod disk_queue;
pub mod durable;
pub mod endings;
pub mod errands;
pub mod files;
pub mod heap;
pub mod machine;
pub mod mounts;
pub mod private_view;
pub mod probes;
pub mod process;
pub mod room;
pub mod stalls;
pub mod tcp;
pub mod writers;

mod patience;
mod runtime_file;
mod thread;
mod turn;

pub use patience::{Need, Patience};
pub use runtime_file::RuntimeFile;
pub use thread::{BULK_BYTES, OwnThread, give_way};
pub use turn::Turn;
