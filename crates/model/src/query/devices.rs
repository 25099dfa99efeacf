//! What answers say of a device.

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Name, RunId};

/// What an [`super::Appointee`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceRole {
    Administrator,
    Owner,
    Mirror,
    Manager,
}

/// A device as it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceView {
    pub name: Name,
    pub id: DeviceId,
    pub admin: bool,
    pub removed: bool,
    /// The team that it is in, or was in when it was removed.
    pub team: Option<Name>,
    /// Whether it has none of that team's rights, as a restore did not trust it.
    pub suspended: bool,
    /// Its latest run as a serving peer, ended or not.
    pub run: Option<RunId>,
    /// Where that run listens, unless it has ended.
    pub address: Option<String>,
    /// All the [`crate::ways::Ways`] to it, of which `address` is the first.
    pub ways: Option<String>,
    /// Units that its runs hold.
    pub holding: u64,
    /// Operations reported served under capabilities that it holds or held. Only the device itself
    /// and administrators are told.
    pub reads: Option<u64>,
}
