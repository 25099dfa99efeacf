//! Loopback addresses, so that every device on one machine has its own.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// Where a device listens on its own address. Its relay, if it has one, is one port up.
const PORT: u16 = 7400;

/// The addresses `127.N.*.*`.
#[derive(Clone, Copy, Debug)]
pub struct Block(pub u8);

/// A [`Block`] that no other lab on this machine is using.
pub struct Loopback {
    block: Block,
    _claim: UdpSocket,
}

impl Block {
    /// How many devices fit.
    pub const DEVICES: usize = 255 * 254;

    pub fn address(self, device: usize) -> SocketAddr {
        (Ipv4Addr::new(127, self.0, (device / 254) as u8, (device % 254 + 1) as u8), PORT).into()
    }
}

impl Loopback {
    pub fn claim() -> Result<Self> {
        let claim = |number| {
            let socket = UdpSocket::bind((Ipv4Addr::new(127, number, 255, 1), PORT)).ok()?;
            Some(Self { block: Block(number), _claim: socket })
        };
        // A killed lab's processes outlive its claim by a moment, so the next starts elsewhere.
        let first = rand::random_range(64..255);
        (first..255)
            .chain(64..first)
            .find_map(claim)
            .context("no block of loopback addresses is free")
    }

    pub fn block(&self) -> Block {
        self.block
    }
}

/// Waits up to a second for `address` to be free. A crashed run's tasks, and its listener with
/// them, end a moment after it is dropped.
pub async fn vacated(address: SocketAddr) {
    for _ in 0..100 {
        if probe(address).is_ok() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Binds but never listens. A child that another thread is starting keeps a copy of every socket
/// until it execs, and a listening copy would hold the address that was just found free.
fn probe(address: SocketAddr) -> std::io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map(|()| socket)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::process::Command;

    use super::*;

    #[tokio::test]
    async fn a_vacated_address_can_be_listened_on_while_children_start() {
        let loopback = Loopback::claim().unwrap();
        let starter = std::thread::spawn(|| {
            (0..300).for_each(|_| assert!(Command::new("true").status().unwrap().success()));
        });
        for device in (0..Block::DEVICES).cycle().take_while(|_| !starter.is_finished()) {
            let address = loopback.block().address(device);
            vacated(address).await;
            let _listener = TcpListener::bind(address).unwrap();
            assert!(probe(address).is_err());
        }
    }
}
