//! What the kernel knows of a socket's distance, and the congestion control for a long one.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

use countdown_model::distance::SITE;
use nix::libc;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::TcpStream;

/// From here on a little loss holds CUBIC to a fraction of the link. At 0.1% it has 25 MB/s.
const LONG: Duration = Duration::from_millis(2);

/// The packets in flight at which loss may be random. A link that drops all above its rate has no queue
/// either, and further connections soon take each below this.
const LOSSY_WINDOWS: std::ops::Range<u32> = 16..512;

/// Tells the distance to the other end of one connection.
#[derive(Clone, Copy, Default)]
pub enum Gauge {
    #[default]
    None,
    /// The connection that has this gauge keeps the socket open.
    Socket(RawFd),
    Fixed(Duration),
}

impl Gauge {
    /// Only the end that dialed has a true reading. The other's includes the time that this end
    /// takes to answer, as it delays its acknowledgements.
    pub fn of(tcp: &TcpStream) -> Self {
        // Within one machine the kernel would time only its own pauses.
        let is_remote = tcp.peer_addr().is_ok_and(|it| !it.ip().to_canonical().is_loopback());
        if is_remote { Self::Socket(tcp.as_raw_fd()) } else { Self::None }
    }

    pub fn read(self) -> Option<Duration> {
        match self {
            Self::None => None,
            Self::Socket(socket) => least_round_trip(socket),
            Self::Fixed(distance) => Some(distance),
        }
    }

    /// Whether random loss, and no full link, keeps this end's sending slow. CUBIC and Reno cannot tell
    /// the two apart, but a full link has a queue. Further connections then each carry as much again.
    pub fn is_held_by_loss(self) -> bool {
        let Self::Socket(socket) = self else { return false };
        let Some(info) = tcp_info(socket) else { return false };
        let [least, usual] =
            [info.tcpi_min_rtt, info.tcpi_rtt].map(|it| Duration::from_micros(it.into()));
        info.tcpi_total_retrans > 0
            && least > SITE
            && usual < least + least / 4
            && LOSSY_WINDOWS.contains(&info.tcpi_snd_cwnd)
            && borrowed(socket, has_stock_control).unwrap_or(false)
    }

    /// Has the kernel space this end's packets, so that no more than so many bytes leave in a second.
    #[expect(unsafe_code, reason = "neither rustix, nix nor socket2 wraps SO_MAX_PACING_RATE")]
    pub fn limit_rate(self, bytes: Option<u32>) {
        let Self::Socket(socket) = self else { return };
        let (rate, option) =
            (bytes.map_or(u32::MAX, |it| it.max(1 << 16)), libc::SO_MAX_PACING_RATE);
        // SAFETY: the kernel reads the four bytes of `rate`. If it refuses, replies leave as before.
        unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, option, (&raw const rate).cast(), 4) };
    }
}

/// Has a long path use BBR in place of the kernel's own default, if that is allowed. Any other
/// congestion control was somebody's choice, and stays.
pub fn choose_congestion_control(tcp: &TcpStream) {
    if Gauge::of(tcp).read() >= Some(LONG)
        && let Err(error) = replace_stock_with_bbr(&SockRef::from(tcp))
    {
        tracing::debug!(%error, "a long path may not use BBR");
    }
}

/// Whether this user's long paths must make do with CUBIC or Reno.
pub fn lacks_bbr() -> bool {
    Socket::new(Domain::IPV4, Type::STREAM, None)
        .is_ok_and(|it| replace_stock_with_bbr(&it).is_err())
}

fn replace_stock_with_bbr(socket: &Socket) -> io::Result<()> {
    if has_stock_control(socket)? { socket.set_tcp_congestion(b"bbr") } else { Ok(()) }
}

fn has_stock_control(socket: &Socket) -> io::Result<bool> {
    let name = socket.tcp_congestion()?;
    Ok(name.starts_with(b"cubic") || name.starts_with(b"reno"))
}

#[expect(unsafe_code, reason = "the stream that owns the socket is behind TLS")]
fn borrowed<T>(socket: RawFd, call: impl FnOnce(&Socket) -> T) -> T {
    // SAFETY: the connection that has the gauge keeps the socket open.
    call(&SockRef::from(&unsafe { BorrowedFd::borrow_raw(socket) }))
}

/// The least of the last five minutes.
fn least_round_trip(socket: RawFd) -> Option<Duration> {
    // A handshake whose first packet was sent again gives no sample.
    let micros = Some(tcp_info(socket)?.tcpi_min_rtt).filter(|it| *it != u32::MAX)?;
    Some(Duration::from_micros(micros.into()))
}

#[expect(unsafe_code, reason = "neither rustix, nix nor socket2 wraps TCP_INFO")]
fn tcp_info(socket: RawFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `length` bytes of it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length), info)
    };
    (result == 0).then_some(info)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_kernel_has_timed_a_new_socket_and_one_machine_has_no_distance() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let began = std::time::Instant::now();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let timed = least_round_trip(tcp.as_raw_fd()).unwrap();
        assert!(Duration::ZERO < timed && timed <= began.elapsed(), "{timed:?}");
        assert_eq!(Gauge::of(&tcp).read(), None);
    }
}
