//! The roll, which the last machine keeps: who is set up, and how the load is going.
//!
//! Its datagrams decide nothing but whether a run is called off before it begins.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use countdown_check::Histogram;
use countdown_model::escape;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

use crate::host::clock::uptime_us;

/// How often a machine reports during set-up, and how long a second's tallies are waited for.
const BEAT: Duration = Duration::from_millis(500);
/// How often the keeper says who is still setting up.
const REMINDER: Duration = Duration::from_secs(5);
/// How long the news of a failure is offered to a machine that does not answer.
const LINGER: Duration = Duration::from_secs(30);
/// How long after the start a machine still waits to hear that all the others are set up.
const GRACE_US: i64 = 3_000_000;
/// A machine that falls silent for this long during the set-up is lost, and the run with it.
const SILENCE: Duration = Duration::from_secs(30);
const REASON_CHARS: usize = 600;
const DATAGRAM_BYTES: usize = 4_096;

/// The reads of one lab process in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub sent: u64,
    /// Refused or failed, though neither revoked nor exhausted; or served too late.
    pub missed: u64,
    /// Of those that were served in time.
    pub waits: Histogram,
    /// The grantor that has just said that it leads.
    pub leader: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    SettingUp,
    Ready,
    Failed(String),
}

#[derive(Serialize, Deserialize)]
enum Note {
    /// Answered with the [`Stage`] of the whole run.
    Stage {
        machine: usize,
        stage: Stage,
    },
    Tally {
        second: u64,
        tally: Tally,
    },
}

/// The last machine's side. It prints what it hears.
pub struct Keeper {
    roll: Arc<Mutex<Roll>>,
}

struct Roll {
    /// When the load begins, by [`uptime_us`].
    origin_us: i64,
    stage: Stage,
    machines: usize,
    /// Machines that are not set up, or once the run has failed, that have not been told.
    awaited: BTreeSet<usize>,
    /// When each machine last reported, until all are set up.
    heard: BTreeMap<usize, Instant>,
    reminded: Instant,
    /// For each second not yet printed: when it was first heard of, from how many, and their sum.
    seconds: BTreeMap<u64, (Instant, usize, Tally)>,
    printed: u64,
    /// Tallies of seconds already printed, which are counted with the next.
    late: Tally,
}

/// Every machine's side.
pub struct Member {
    own: Arc<Mutex<Stage>>,
    /// `Err` if the run is called off.
    outcome: Arc<SetOnce<Result<(), String>>>,
    reporter: JoinHandle<()>,
}

/// Sends a lab process's tallies.
pub struct Teller(UdpSocket);

impl Keeper {
    /// Expects `machines` to be set up by `origin_us`. Returns the address that it has bound.
    pub fn start(
        address: SocketAddr,
        machines: usize,
        origin_us: i64,
    ) -> io::Result<(Self, SocketAddr)> {
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(BEAT / 5))?;
        let roll = Arc::new(Mutex::new(Roll {
            origin_us,
            stage: if machines == 0 { Stage::Ready } else { Stage::SettingUp },
            machines,
            awaited: (0..machines).collect(),
            heard: BTreeMap::new(),
            reminded: Instant::now(),
            seconds: BTreeMap::new(),
            printed: 0,
            late: Tally::default(),
        }));
        let (bound, shared) = (socket.local_addr()?, roll.clone());
        thread::spawn(move || {
            let mut buffer = [0; DATAGRAM_BYTES];
            loop {
                let heard = socket.recv_from(&mut buffer).ok();
                let mut roll = shared.lock();
                if let Some((length, sender)) = heard
                    && let Ok(note) = postcard::from_bytes(&buffer[..length])
                    && let Some(answer) = roll.hear(note)
                {
                    // The sender asks again if this is lost.
                    let _ = socket.send_to(&encode(&answer), sender);
                }
                roll.pass_time().iter().for_each(|line| eprintln!("{line}"));
            }
        });
        Ok((Self { roll }, bound))
    }

    /// If the run was called off, waits until every machine has heard so, or has stopped by itself.
    pub fn linger(&self) {
        let began = Instant::now();
        let untold = |roll: &Roll| {
            matches!(roll.stage, Stage::Failed(_))
                && !roll.awaited.is_empty()
                && uptime_us() < roll.origin_us + GRACE_US
        };
        while untold(&self.roll.lock()) && began.elapsed() < LINGER {
            thread::sleep(BEAT / 5);
        }
    }
}

impl Roll {
    fn hear(&mut self, note: Note) -> Option<Stage> {
        match note {
            Note::Tally { second, tally } if second <= self.printed => {
                self.late.merge(&tally);
                None
            }
            Note::Tally { second, tally } => {
                let second = self.seconds.entry(second);
                let (_, tellers, sum) = second.or_insert((Instant::now(), 0, Tally::default()));
                *tellers += 1;
                sum.merge(&tally);
                None
            }
            Note::Stage { machine, stage } => {
                self.heard.insert(machine, Instant::now());
                if let (Stage::SettingUp, Stage::Failed(why)) = (&self.stage, &stage) {
                    self.call_off(format!("machine {machine} failed: {why}"));
                }
                if stage == Stage::Ready || matches!(self.stage, Stage::Failed(_)) {
                    self.awaited.remove(&machine);
                }
                Some(self.stage.clone())
            }
        }
    }

    /// Returns what is to be printed.
    fn pass_time(&mut self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.follow_set_up());
        while let Some(first) = self.seconds.first_entry().filter(|it| it.get().0.elapsed() >= BEAT)
        {
            let (second, (_, tellers, tally)) = first.remove_entry();
            self.late.merge(&tally);
            let Tally { sent, missed, waits, leader } = std::mem::take(&mut self.late);
            let (served, p99) = (waits.count(), waits.quantile_ms(0.99));
            let leader = leader.map_or("no leader".into(), |it| format!("grantor-{it} leads"));
            lines.push(format!(
                "{second} s: sent {sent}, served {served}, missed {missed}, p99 {p99:.1} ms; \
                 {tellers} reporting; {leader}"
            ));
            self.printed = second;
        }
        lines
    }

    fn follow_set_up(&mut self) -> Option<String> {
        let left = (self.origin_us - uptime_us()) as f64 / 1e6;
        let unready = || {
            let some = Vec::from_iter(self.awaited.iter().take(8));
            format!("{} of {} machines, among them {some:?},", self.awaited.len(), self.machines)
        };
        let lost = self.heard.iter().filter(|(_, at)| at.elapsed() >= SILENCE);
        let lost = Vec::from_iter(lost.map(|(machine, _)| *machine));
        if self.stage != Stage::SettingUp {
            None
        } else if let Some(first) = lost.first() {
            self.call_off(format!("machine {first} has been silent for {} s", SILENCE.as_secs()));
            self.awaited.retain(|machine| !lost.contains(machine));
            None
        } else if self.awaited.is_empty() {
            self.stage = Stage::Ready;
            Some(format!("all {} machines are set up, with {left:.1} s to spare", self.machines))
        } else if left <= 0.0 {
            self.call_off(format!("{} were not set up in time", unready()));
            None
        } else if self.reminded.elapsed() >= REMINDER {
            let line = format!("{left:.0} s left: {} are not yet set up", unready());
            self.reminded = Instant::now();
            Some(line)
        } else {
            None
        }
    }

    fn call_off(&mut self, why: String) {
        (self.stage, self.awaited) = (Stage::Failed(why), (0..self.machines).collect());
    }
}

impl Member {
    /// Reports to the keeper until it has decided.
    pub fn join(keeper: SocketAddr, machine: usize, origin_us: i64) -> io::Result<Self> {
        let socket = connect(keeper)?;
        socket.set_read_timeout(Some(BEAT))?;
        let (own, outcome) = (Arc::new(Mutex::new(Stage::SettingUp)), Arc::new(SetOnce::new()));
        let (stage, decided) = (own.clone(), outcome.clone());
        let reporter = thread::spawn(move || {
            let _ = decided.set(report(&socket, machine, &stage, origin_us));
        });
        Ok(Self { own, outcome, reporter })
    }

    pub fn ready(&self) {
        *self.own.lock() = Stage::Ready;
    }

    /// Returns only if the run is called off.
    pub async fn called_off(&self) -> anyhow::Error {
        match self.outcome.wait().await {
            Ok(()) => std::future::pending().await,
            Err(why) => anyhow!("the run was called off: {}", escape(why)),
        }
    }

    /// Calls the run off, unless every machine was set up already.
    pub fn fail(self, why: &anyhow::Error) {
        *self.own.lock() = Stage::Failed(format!("{why:#}").chars().take(REASON_CHARS).collect());
        let began = Instant::now();
        while !self.reporter.is_finished() && began.elapsed() < LINGER {
            thread::sleep(BEAT / 5);
        }
    }
}

impl Teller {
    pub fn new(keeper: SocketAddr) -> Result<Self> {
        connect(keeper).map(Self).context("cannot report progress")
    }

    /// Tells of the second that ends at `second`. A tally that is lost only thins what is printed.
    pub fn tell(&self, second: u64, mut tally: Tally) {
        tally.waits = tally.waits.coarse();
        let _ = self.0.send(&encode(&Note::Tally { second, tally }));
    }
}

impl Tally {
    pub fn merge(&mut self, other: &Self) {
        self.sent += other.sent;
        self.missed += other.missed;
        self.waits.merge(&other.waits);
        self.leader = other.leader.or(self.leader);
    }
}

fn report(
    socket: &UdpSocket,
    machine: usize,
    own: &Mutex<Stage>,
    origin_us: i64,
) -> Result<(), String> {
    let (mut buffer, mut heard) = ([0; DATAGRAM_BYTES], None::<Instant>);
    while uptime_us() < origin_us + GRACE_US && heard.is_none_or(|at| at.elapsed() < SILENCE) {
        let (stage, next) = (own.lock().clone(), Instant::now() + BEAT);
        let answer = socket.send(&encode(&Note::Stage { machine, stage }));
        let answer = answer.and_then(|_| socket.recv(&mut buffer)).ok();
        heard = answer.map(|_| Instant::now()).or(heard);
        match answer.and_then(|length| postcard::from_bytes(&buffer[..length]).ok()) {
            Some(Stage::Ready) => return Ok(()),
            Some(Stage::Failed(why)) => return Err(why),
            _ => thread::sleep(next.saturating_duration_since(Instant::now())),
        }
    }
    Err("the last machine does not answer".into())
}

fn connect(keeper: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    socket.connect(keeper).map(|()| socket)
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gather(machines: usize, present: usize, lead_s: i64) -> (Keeper, Vec<Member>) {
        let origin_us = uptime_us() + lead_s * 1_000_000;
        let any_port = (Ipv4Addr::LOCALHOST, 0).into();
        let (keeper, address) = Keeper::start(any_port, machines, origin_us).unwrap();
        let members = (0..present).map(|it| Member::join(address, it, origin_us).unwrap());
        (keeper, members.collect())
    }

    #[test]
    fn a_late_tally_counts_with_the_next_second_and_does_not_begin_it() {
        let (keeper, _) = gather(0, 0, 0);
        let mut roll = keeper.roll.lock();
        let mut lines_after = |second, sent| {
            roll.hear(Note::Tally { second, tally: Tally { sent, ..Tally::default() } });
            thread::sleep(BEAT);
            roll.pass_time().concat()
        };
        assert!(lines_after(1, 10).starts_with("1 s: sent 10,"));
        assert_eq!(lines_after(1, 5), "");
        assert!(lines_after(2, 20).starts_with("2 s: sent 25,"));
    }

    #[tokio::test]
    async fn one_failure_ends_the_others_whether_or_not_they_are_set_up() {
        let (keeper, mut members) = gather(3, 3, 600);
        members[0].ready();
        members.pop().unwrap().fail(&anyhow!("no room"));
        for member in members {
            assert!(member.called_off().await.to_string().contains("machine 2 failed: no room"));
        }
        assert!(keeper.roll.lock().awaited.is_empty());
    }

    #[tokio::test]
    async fn a_machine_that_never_reports_ends_the_others_at_the_start() {
        let (_keeper, members) = gather(2, 1, 1);
        members[0].ready();
        assert!(members[0].outcome.wait().await.is_err());
    }

    #[tokio::test]
    async fn a_machine_that_falls_silent_ends_the_others_long_before_the_start() {
        let (keeper, members) = gather(2, 1, 600);
        keeper.roll.lock().heard.insert(1, Instant::now() - SILENCE);
        assert!(members[0].called_off().await.to_string().contains("machine 1 has been silent"));
    }

    #[tokio::test]
    async fn a_failure_after_all_were_set_up_ends_nobody_else() {
        let (keeper, mut members) = gather(2, 2, 600);
        members.iter().for_each(Member::ready);
        assert_eq!(members[1].outcome.wait().await, &Ok(()));
        members.pop().unwrap().fail(&anyhow!("no power"));
        assert_eq!(members[0].outcome.wait().await, &Ok(()));
        assert_eq!(keeper.roll.lock().stage, Stage::Ready);
    }
}
