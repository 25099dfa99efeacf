//! The containers of which the ledger is built. A clone shares their pages until either side writes.

mod refs;
mod stored;
mod table;

pub use refs::{DeviceRef, ScopeRef};
pub use stored::map;
#[cfg(debug_assertions)]
pub use table::records_touched;
pub use table::{Found, Paged, SERIAL_BITS, Slot, Table, slot_of};
