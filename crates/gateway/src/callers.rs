//! Admits only the gateway's own user, and root. The secret URL cannot do that alone, as it shows in
//! a tool's arguments and is sent to any proxy that the tool is set to use.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use axum::extract::connect_info::Connected;
use axum::serve::{IncomingStream, Listener};
use countdown_model::Refusal;
use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};
use tokio::net::{TcpListener, TcpStream};

// The messages are those of sock_diag(7).
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// It finds the sockets that are bound to that device too.
const LOOPBACK_DEVICE: u32 = 1;
const STATE_AT: usize = HEADER_BYTES + 1;
const USER_AT: usize = HEADER_BYTES + 64;
const INODE_AT: usize = HEADER_BYTES + 68;

/// How the kernel shows every user that a user namespace does not map.
const UNMAPPED: u32 = 65_534;

/// A listener that judges each connection by the user whose socket is at its other end.
pub struct Door {
    listener: TcpListener,
    /// Where to ask the kernel.
    kernel: rustix::io::Result<OwnedFd>,
    allows_other: bool,
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug)]
pub struct Caller {
    /// Whether it may be served.
    pub verdict: Result<(), Refusal>,
    /// The inode of its socket, by which its process can be found.
    pub socket: Option<u32>,
}

impl Door {
    pub fn new(listener: TcpListener, allows_other: bool) -> Self {
        let (family, kind) = (AddressFamily::NETLINK, SocketType::DGRAM);
        let kernel = socket_with(family, kind, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG));
        Self { listener, kernel, allows_other }
    }

    fn caller(&self, stream: &TcpStream, from: SocketAddr) -> Caller {
        let ask = || owner_of(self.kernel.as_ref().map_err(|it| *it)?, from, stream.local_addr()?);
        let owner = ask();
        let socket = owner.as_ref().ok().map(|(_, inode)| *inode);
        let verdict = if self.allows_other { Ok(()) } else { judge(owner.map(|(user, _)| user)) };
        Caller { verdict, socket }
    }
}

fn judge(user: io::Result<u32>) -> Result<(), Refusal> {
    let why = match user {
        Ok(UNMAPPED) if !maps_every_user() => {
            "this gateway's user namespace hides which user is calling".into()
        }
        Ok(user) if user == 0 || user == rustix::process::geteuid().as_raw() => return Ok(()),
        Ok(user) => format!("this gateway is not that of user {user}"),
        Err(error) => format!("the kernel does not say which user is calling: {error}"),
    };
    Err(Refusal::Denied(format!("{why}; to serve every user, start it with --allow-other")))
}

impl Listener for Door {
    type Io = TcpStream;
    type Addr = Caller;

    async fn accept(&mut self) -> (TcpStream, Caller) {
        let (stream, from) = Listener::accept(&mut self.listener).await;
        let caller = self.caller(&stream, from);
        (stream, caller)
    }

    fn local_addr(&self) -> io::Result<Caller> {
        Ok(Caller { verdict: Ok(()), socket: None })
    }
}

impl Connected<IncomingStream<'_, Door>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Door>) -> Self {
        stream.remote_addr().clone()
    }
}

fn maps_every_user() -> bool {
    let map = std::fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    map.split_whitespace().eq(["0", "0", "4294967295"])
}

/// The user and the inode of the socket at `from` that is connected to `to`. The kernel answers
/// within `send`.
fn owner_of(kernel: &OwnedFd, from: SocketAddr, to: SocketAddr) -> io::Result<(u32, u32)> {
    let family = if from.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let address = |of: SocketAddr| match of.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    let (sequence_and_sender, any_state, no_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &address(from),
        &address(to),
        &LOOPBACK_DEVICE.to_ne_bytes(),
        &no_cookie,
    ];
    send(kernel, &request.concat(), SendFlags::empty())?;
    let mut reply = [0; 512];
    recv(kernel, &mut reply, RecvFlags::DONTWAIT)?;
    let word = |at: usize| u32::from_ne_bytes(*reply[at..].first_chunk().expect("it is inside"));
    if reply[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error((word(HEADER_BYTES) as i32).wrapping_neg()));
    }
    // A socket that was closed is nobody's, and shows as root's. For one that is gone, the kernel
    // gives whatever listens on its port.
    if word(INODE_AT) == 0 || reply[STATE_AT] == TCP_LISTEN {
        return Err(io::ErrorKind::NotConnected.into());
    }
    Ok((word(USER_AT), word(INODE_AT)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn its_own_user_comes_in_and_a_caller_that_has_left_does_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, mut door) = (listener.local_addr().unwrap(), Door::new(listener, false));
        let _stays = TcpStream::connect(address).await.unwrap();
        assert_eq!(door.accept().await.1.verdict, Ok(()));
        drop(TcpStream::connect(address).await.unwrap());
        assert!(door.accept().await.1.verdict.is_err());
    }
}
