//! The protocol between a device and a relay.
//!
//! A connection to a relay is a *leg*. It starts as TLS frames, and carries one call. After
//! [`FromRelay::Calling`] or [`ToRelay::Accept`] it carries bare bytes, which the relay passes to the
//! other leg: the two devices' own TLS.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::group::Endpoint;
use crate::ways::MAX_ADDRESSES;
use crate::{DeviceId, Name};

/// Most bytes in a frame on a leg.
pub const FRAME_BYTES: usize = 512;
/// The time between the pings of a device that stands by. They keep its router's mapping alive.
pub const HEARTBEAT: Duration = Duration::from_millis(7_500);
/// How long either end of a leg waits for the other's answer.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(2);

/// One frame from a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// The device waits for a call, here and no longer on its earlier leg.
    StandBy(Local),
    Call(DeviceId, Local),
    /// Only while standing by.
    Ping,
    /// The answer to [`FromRelay::Ring`].
    Accept,
}

/// One frame from a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromRelay {
    /// The answer to [`ToRelay::StandBy`] and [`ToRelay::Ping`], unless a call comes first.
    StandingBy,
    /// This leg now belongs to `caller`. Further callers are `waiting` for legs of their own.
    Ring { caller: DeviceId, at: Whereabouts, waiting: u32 },
    /// The answer to [`ToRelay::Call`]: the other device is being rung.
    Calling(Whereabouts),
    /// The relay is about to close this leg.
    Closing(Reason),
    /// The device that was called has no leg free, but is sending on its other calls. The caller waits.
    Busy,
}

/// Why a relay closes a leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Reason {
    #[error("the relay admits only members of its group")]
    NoMember,
    #[error("the device does not stand by at the relay")]
    Absent,
    #[error("the relay has too many connections; try later")]
    Full,
    #[error("the device has a newer connection to the relay")]
    Replaced,
    #[error("the group's relays have changed")]
    NotOwnRelay,
}

/// Where a device takes a direct connection for one call: at the port of its leg.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Local {
    pub port: u16,
    pub addresses: Vec<IpAddr>,
}

/// Where a leg comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// As the relay sees it, which is the outside of any router.
    pub seen: SocketAddr,
    pub local: Local,
}

/// A relay that has started, and was not removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayView {
    pub name: Name,
    pub endpoint: Endpoint,
}

impl Whereabouts {
    /// Bounded, so that it fits a frame to the other device.
    pub fn new(seen: SocketAddr, mut local: Local) -> Self {
        local.addresses.truncate(MAX_ADDRESSES);
        Self { seen, local }
    }

    /// What is worth dialling. The other device's word never leads to this machine's loopback.
    pub fn candidates(&self) -> Vec<SocketAddr> {
        let local = self.local.addresses.iter().map(IpAddr::to_canonical);
        let local = local.filter(is_dialable).take(MAX_ADDRESSES);
        let local = local.map(|ip| SocketAddr::new(ip, self.local.port));
        let seen = SocketAddr::new(self.seen.ip().to_canonical(), self.seen.port());
        let mut all: Vec<_> = local.chain(is_dialable(&seen.ip()).then_some(seen)).collect();
        all.sort_unstable();
        all.dedup();
        all
    }
}

/// Whether another machine could have `ip`, beyond one link.
pub fn is_dialable(ip: &IpAddr) -> bool {
    let is_link_local = match ip {
        IpAddr::V4(ip) => ip.is_link_local() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    !(is_link_local || ip.is_loopback() || ip.is_unspecified() || ip.is_multicast())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_that_another_machine_could_have_are_dialled() {
        let claimed = "127.0.0.1 ::ffff:127.0.0.1 0.0.0.0 ::1 169.254.0.9 fe80::1 224.0.0.1 \
                       192.168.1.5 192.0.2.1 192.168.1.5 2001:db8::5";
        let addresses = claimed.split(' ').map(|ip| ip.parse().unwrap()).collect();
        let seen = "[::ffff:192.0.2.1]:7".parse().unwrap();
        let at = Whereabouts { seen, local: Local { port: 7, addresses } };
        let dialled: Vec<_> = at.candidates().iter().map(SocketAddr::to_string).collect();
        assert_eq!(dialled, ["192.0.2.1:7", "192.168.1.5:7", "[2001:db8::5]:7"]);
    }
}
