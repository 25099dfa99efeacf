//! Keeps the paths between machines in use, for networks that set each one up on demand.

use std::io;
use std::net::{IpAddr, Ipv4Addr, UdpSocket};
use std::time::Duration;

/// Each path carries one datagram in this time.
const ROUND: Duration = Duration::from_secs(15);

/// Sends one byte to `port` of each host in turn, from the one after `own`, until the process ends.
pub fn keep_warm(hosts: Vec<IpAddr>, own: usize, port: u16) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    std::thread::spawn(move || {
        for host in hosts.iter().cycle().skip(own + 1) {
            // Nothing needs to arrive.
            let _ = socket.send_to(&[0xff], (*host, port));
            std::thread::sleep(ROUND / hosts.len() as u32);
        }
    });
    Ok(())
}
