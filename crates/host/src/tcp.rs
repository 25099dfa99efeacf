//! What the kernel has yet to send of a TCP connection's bytes.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The bytes that were written to `socket` and have never been sent. A reset does not change that number.
#[expect(unsafe_code, reason = "neither rustix nor nix wraps SIOCOUTQNSD")]
pub fn unsent_bytes(socket: impl AsFd) -> io::Result<u64> {
    let mut bytes: libc::c_uint = 0;
    // SAFETY: the descriptor is open, and the request writes one `int`.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::SIOCOUTQNSD as _, &raw mut bytes) }
    {
        0 => Ok(bytes.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Whether a write would have to wait. If so, the kernel reports to `epoll` when that ends.
pub fn is_full(socket: impl AsFd) -> io::Result<bool> {
    let at_once = Timespec::default();
    let ask = || poll(&mut [PollFd::new(&socket, PollFlags::OUT)], Some(&at_once));
    Ok(rustix::io::retry_on_intr(ask)? == 0)
}
