//! Lets the machines of a queued run wait for each other between its steps.
//!
//! Each tells the last machine which step it has reached. Once all have, the answer says when that was.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::host::clock::uptime_us;

/// How often a machine that waits asks again.
const BEAT: Duration = Duration::from_millis(100);
/// How long the last machine goes on answering once it has nothing else to do.
pub const FAREWELL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Arrival {
    run: u32,
    machine: usize,
    step: u32,
}

/// One machine's side.
pub struct Meeting {
    socket: UdpSocket,
    last: SocketAddr,
    next: Arrival,
    limit: Duration,
}

/// The last machine's side, until the process ends. Returns the address that it has bound.
pub fn host(address: SocketAddr, run: u32, machines: usize) -> io::Result<SocketAddr> {
    let socket = std::net::UdpSocket::bind(address)?;
    let bound = socket.local_addr()?;
    std::thread::spawn(move || {
        let mut steps: BTreeMap<u32, (BTreeSet<usize>, i64)> = BTreeMap::new();
        let mut buffer = [0; 64];
        loop {
            let Ok((length, sender)) = socket.recv_from(&mut buffer) else { continue };
            let arrival = postcard::from_bytes::<Arrival>(&buffer[..length]).ok();
            let Some(Arrival { machine, step, .. }) = arrival.filter(|it| it.run == run) else {
                continue;
            };
            let (arrived, latest) = steps.entry(step).or_default();
            if arrived.insert(machine) {
                *latest = uptime_us();
            }
            if arrived.len() == machines {
                // The sender asks again if this is lost.
                let _ = socket.send_to(&encode(&(step, uptime_us() - *latest)), sender);
            }
        }
    });
    Ok(bound)
}

impl Meeting {
    /// Each wait lasts at most `limit`.
    pub async fn at(last: SocketAddr, run: u32, machine: usize, limit: Duration) -> Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        Ok(Self { socket, last, next: Arrival { run, machine, step: 0 }, limit })
    }

    /// Waits until every machine has called this as often. Returns the uptime when the last did.
    pub async fn meet(&mut self) -> Result<i64> {
        let arrival = self.next;
        self.next.step += 1;
        let ask = async {
            loop {
                // Whatever fails is tried again.
                let _ = self.socket.send_to(&encode(&arrival), self.last).await;
                sleep(BEAT).await;
            }
        };
        let hear = async {
            let mut buffer = [0; 64];
            loop {
                let length = self.socket.recv(&mut buffer).await.unwrap_or(0);
                match postcard::from_bytes::<(u32, i64)>(&buffer[..length]) {
                    Ok((step, ago)) if step == arrival.step => return uptime_us() - ago,
                    _ => {}
                }
            }
        };
        let met = async {
            tokio::select! { at = ask => at, at = hear => at }
        };
        timeout(self.limit, met).await.ok().context("another machine has failed, or is late")
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn machines_meet_only_when_all_of_the_same_run_have_come() {
        let last = host((Ipv4Addr::LOCALHOST, 0).into(), 7, 2).unwrap();
        let at = async |run, machine, limit| Meeting::at(last, run, machine, limit).await.unwrap();
        let (mut early, mut foreign) = (at(7, 0, 3 * BEAT).await, at(8, 1, 3 * BEAT).await);
        let (early, foreign) = tokio::join!(early.meet(), foreign.meet());
        assert!(early.is_err() && foreign.is_err());

        let (mut first, mut second) = (at(7, 0, 600 * BEAT).await, at(7, 1, 600 * BEAT).await);
        for _ in 0..2 {
            let before = uptime_us();
            let (first, second) = tokio::join!(first.meet(), second.meet());
            assert!(first.unwrap() >= before && second.unwrap() >= before);
        }
    }
}
