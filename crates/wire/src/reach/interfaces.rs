//! This machine's addresses, and word of changes to its network.

use std::io;
use std::net::IpAddr;

use countdown_model::relay::is_dialable;
use countdown_model::ways::MAX_ADDRESSES;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with};
use tokio::net::UdpSocket;

/// The `RTMGRP_` bits for links, and for the addresses and routes of IPv4 and IPv6.
const GROUPS: u32 = 0x1 | 0x10 | 0x40 | 0x100 | 0x400;

/// The kernel's news of links, addresses and routes. There is some when a laptop wakes or roams.
pub struct Changes(Option<UdpSocket>);

/// The first few addresses that another machine might dial.
pub fn addresses() -> Vec<IpAddr> {
    let all = getifaddrs().into_iter().flatten();
    let running = all.filter(|it| it.flags.contains(InterfaceFlags::IFF_RUNNING));
    let ips = running.filter_map(|it| {
        let address = it.address?;
        let v4 = address.as_sockaddr_in().map(|at| at.ip().into());
        v4.or_else(|| address.as_sockaddr_in6().map(|at| at.ip().into()))
    });
    ips.filter(is_dialable).take(MAX_ADDRESSES).collect()
}

impl Changes {
    /// Where the kernel tells nothing, heartbeats find the changes.
    pub fn watch() -> Self {
        let open = || -> io::Result<_> {
            let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
            let socket = socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
            bind(&socket, &SocketAddrNetlink::new(0, GROUPS))?;
            // Any socket of datagrams will do for that type.
            UdpSocket::from_std(socket.into())
        };
        Self(open().inspect_err(|error| tracing::debug!(%error, "cannot watch the network")).ok())
    }

    /// Returns when there has been news since the last call. Cancel-safe.
    pub async fn next(&self) {
        let Some(socket) = &self.0 else { return std::future::pending().await };
        // An error says that news was lost, which is news too.
        let _ = socket.recv(&mut [0]).await;
        while socket.try_recv(&mut [0]).is_ok() {}
    }
}
