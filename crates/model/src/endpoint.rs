//! A device and where it listens.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Refusal, escape};

/// A device and where it listens. Typed `KEY@HOST:PORT`.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    pub device: DeviceId,
    /// A serving peer may have several [`crate::ways::Ways`].
    pub address: String,
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.device, escape(&self.address))
    }
}

impl FromStr for Endpoint {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let (device, address) = text.split_once('@').ok_or_else(|| {
            Refusal::BadInput(format!("`{}` is not of the form KEY@HOST:PORT", escape(text)))
        })?;
        Ok(Self { device: device.parse()?, address: address.into() })
    }
}
