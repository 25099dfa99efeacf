//! What all connections to one relay use.

use countdown_model::DeviceId;

use crate::circuit::Pacer;
use crate::members::Members;
use crate::stats::Counters;

pub(crate) struct Shared {
    pub(crate) device: DeviceId,
    pub(crate) members: Members,
    pub(crate) pacer: Pacer,
    pub(crate) counters: Counters,
}
