//! Measures how far a machine's clock is from the first machine's. The first machine answers any
//! probe with the time, and does nothing else with it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::host::clock::uptime_us;

const SAMPLES: usize = 32;
/// Once it has an answer, a machine stops sampling after this long.
const ENOUGH: Duration = Duration::from_secs(1);
const ANSWER_LIMIT: Duration = Duration::from_millis(200);
/// The asker's time, echoed, and then the answerer's.
type Packet = [[u8; 8]; 2];

/// When the load begins, by this machine's [`uptime_us`].
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub uptime_us: i64,
    pub error_us: u64,
}

/// Tells every asker the time since `origin_us`, until the process ends.
pub fn answer(address: SocketAddr, origin_us: i64) -> io::Result<SocketAddr> {
    let socket = UdpSocket::bind(address)?;
    let bound = socket.local_addr()?;
    std::thread::spawn(move || {
        let mut packet = Packet::default();
        loop {
            if let Ok((16, asker)) = socket.recv_from(packet.as_flattened_mut()) {
                packet[1] = (uptime_us() - origin_us).to_le_bytes();
                // The asker allows for lost answers.
                let _ = socket.send_to(packet.as_flattened(), asker);
            }
        }
    });
    Ok(bound)
}

/// The answer was made somewhere within its round trip, so the quickest one bounds the error best.
pub fn ask(first_machine: SocketAddr) -> Result<Origin> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(first_machine)?;
    socket.set_read_timeout(Some(ANSWER_LIMIT))?;
    let sample = || {
        let mut packet: Packet = [uptime_us().to_le_bytes(), [0; 8]];
        socket.send(packet.as_flattened()).ok()?;
        socket.recv(packet.as_flattened_mut()).ok().filter(|&length| length == 16)?;
        let ([asked, answer], heard) = (packet.map(i64::from_le_bytes), uptime_us());
        let error_us = heard.abs_diff(asked).div_ceil(2) + 1;
        Some(Origin { uptime_us: asked.midpoint(heard).saturating_sub(answer), error_us })
    };
    let (began, mut best) = (Instant::now(), None::<Origin>);
    for _ in 0..SAMPLES {
        best = best.into_iter().chain(sample()).min_by_key(|origin| origin.error_us);
        if best.is_some() && began.elapsed() > ENOUGH {
            break;
        }
    }
    best.with_context(|| format!("{first_machine} does not answer clock probes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_origin_lies_within_the_measured_error() {
        let origin_us = uptime_us() + 3_000_000;
        let address = answer((Ipv4Addr::LOCALHOST, 0).into(), origin_us).unwrap();
        let measured = ask(address).unwrap();
        assert!(measured.uptime_us.abs_diff(origin_us) <= measured.error_us, "{measured:?}");
    }
}
