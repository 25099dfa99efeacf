//! Lets the machines of a queued run wait for each other between its steps.
//!
//! Each tells the last machine which step it has reached. Once all have, the answer says when that was.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::host::clock::uptime_us;

/// How often a machine that waits asks again.
const BEAT: Duration = Duration::from_millis(100);
/// How long the last machine goes on answering once it has nothing else to do.
pub const FAREWELL: Duration = Duration::from_secs(1);
/// The most machines that an answer names.
const NAMED: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Arrival {
    run: u32,
    machine: usize,
    step: u32,
    /// Those that have not come are to be waited for no more, at this step or a later one.
    gives_up: bool,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Met { ago_us: i64 },
    Missing { count: usize, first: Vec<usize> },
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
        let mut expected = BTreeSet::from_iter(0..machines);
        let mut steps: BTreeMap<u32, (BTreeSet<usize>, Option<i64>)> = BTreeMap::new();
        let mut buffer = [0; 64];
        loop {
            let Ok((length, sender)) = socket.recv_from(&mut buffer) else { continue };
            let arrival = postcard::from_bytes::<Arrival>(&buffer[..length]).ok();
            let Some(arrival) = arrival.filter(|it| it.run == run) else { continue };
            let (missing, met) = steps.entry(arrival.step).or_insert((expected.clone(), None));
            missing.remove(&arrival.machine);
            if arrival.gives_up && !missing.is_empty() {
                eprintln!("going on without the machines {missing:?}");
                expected = &expected - &std::mem::take(missing);
            }
            let now = uptime_us();
            let answer = match missing.len() {
                0 => Answer::Met { ago_us: now - *met.get_or_insert(now) },
                count => {
                    Answer::Missing { count, first: missing.iter().copied().take(NAMED).collect() }
                }
            };
            // The sender asks again if this is lost.
            let _ = socket.send_to(&encode(&(arrival.step, answer)), sender);
        }
    });
    Ok(bound)
}

impl Meeting {
    /// [`Self::meet`] waits at most `limit`.
    pub async fn at(last: SocketAddr, run: u32, machine: usize, limit: Duration) -> Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        Ok(Self { socket, last, next: Arrival { run, machine, step: 0, gives_up: false }, limit })
    }

    /// Waits until every machine has come to this step. Returns the uptime when the last did.
    pub async fn meet(&mut self) -> Result<i64> {
        let arrival = self.arrive();
        self.wait(arrival, self.limit).await
    }

    /// The same, but after `limit` the run goes on without the others.
    pub async fn meet_those_left(&mut self, limit: Duration) -> i64 {
        let arrival = self.arrive();
        if let Ok(at) = self.wait(arrival, limit).await {
            return at;
        }
        let met = self.wait(Arrival { gives_up: true, ..arrival }, FAREWELL).await;
        met.unwrap_or_else(|_| uptime_us())
    }

    fn arrive(&mut self) -> Arrival {
        self.next.step += 1;
        self.next
    }

    async fn wait(&self, arrival: Arrival, limit: Duration) -> Result<i64> {
        let mut awaited = format!("the last machine, {}", self.last.ip());
        let ask = async {
            loop {
                // Whatever fails is tried again.
                let _ = self.socket.send_to(&encode(&arrival), self.last).await;
                sleep(BEAT).await;
            }
        };
        let hear = async {
            let mut buffer = [0; 128];
            loop {
                let length = self.socket.recv(&mut buffer).await.unwrap_or(0);
                let answer = postcard::from_bytes::<(u32, Answer)>(&buffer[..length]).ok();
                match answer.filter(|(step, _)| *step == arrival.step) {
                    Some((_, Answer::Met { ago_us })) => return uptime_us() - ago_us,
                    Some((_, Answer::Missing { count, first })) => {
                        awaited = format!("{count} machines, among them {first:?}");
                    }
                    None => {}
                }
            }
        };
        let met = async {
            tokio::select! { at = ask => at, at = hear => at }
        };
        match timeout(limit, met).await {
            Ok(at) => Ok(at),
            Err(_) => bail!("waited {} s for {awaited}", limit.as_secs()),
        }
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

    #[tokio::test]
    async fn a_machine_that_was_given_up_holds_up_no_later_step() {
        let last = host((Ipv4Addr::LOCALHOST, 0).into(), 7, 2).unwrap();
        let mut left = Meeting::at(last, 7, 0, 600 * BEAT).await.unwrap();
        left.meet_those_left(BEAT).await;
        left.meet().await.unwrap();
    }
}
