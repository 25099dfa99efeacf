//! The numbers by which the counts name what the catalogue holds.

use crate::table::Slot;

/// A device's place in the order of joining. Never reused.
pub type DeviceRef = u32;
/// A scope's place among those that are stored.
pub type ScopeRef = Slot;
