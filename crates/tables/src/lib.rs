//! The containers of which the ledger is built. A clone shares their pages until either side writes.

mod paged;
mod refs;
mod sparse;
mod stored;
mod table;

pub use paged::Paged;
#[cfg(debug_assertions)]
pub use paged::records_touched;
pub use refs::{DeviceRef, ScopeRef};
pub use sparse::Sparse;
pub use stored::map;
pub use table::{Found, SERIAL_BITS, Slot, Table, slot_of};
