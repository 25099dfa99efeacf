//! Jobs and refills, and the probes that are timed beside them.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use countdown_model::check::Check;
use countdown_model::command::{Command, Done, Issue, RunLocation};
use countdown_model::group::{Endpoint, FromGrantor, Hello, ToGrantor};
use countdown_model::refill::{Batch, LineTotals, Report};
use countdown_model::{CapId, Hash, Release, Scope, limits};
use countdown_wire::{Connection, Group};
use futures::future::join_all;
use tokio::time::{Instant, interval, sleep};

use crate::site::{Site, name};

const JOBS_AT_ONCE: u64 = 2_000;
/// A farm starts 10 jobs and refills 500 leaves this often.
const TICK: Duration = Duration::from_millis(10);

pub struct Load {
    scheduler: Scheduler,
    peer: Peer,
    live_file: PathBuf,
    probes: Probes,
}

struct Scheduler {
    group: Group,
    root: CapId,
}

/// A run, and its connection to one grantor.
struct Peer {
    connection: Connection,
    last: Batch,
    lines: u64,
}

struct Probes {
    scheduler: Scheduler,
    peer: Peer,
    /// Of logged refills, checks and revocations, each with the time since the probes began.
    waits: [Vec<(Duration, Duration)>; 3],
}

impl Load {
    /// Its peers use the grantor `index`.
    pub async fn new(site: &Site, index: usize) -> Self {
        let scheduler = || Scheduler { group: site.group("admin"), root: site.root() };
        let peer = async |device| Peer::start(site, device, &site.members[index]).await;
        let probes =
            Probes { scheduler: scheduler(), peer: peer("admin").await, waits: Default::default() };
        let live_file = site.folder.join("live");
        Self { scheduler: scheduler(), peer: peer("peer").await, live_file, probes }
    }

    pub async fn add_live(&mut self, count: u64) {
        let mut ids = fs::read(&self.live_file).unwrap_or_default();
        let work = async {
            for _ in 0..count.div_ceil(JOBS_AT_ONCE) {
                ids.extend(self.scheduler.delegate(JOBS_AT_ONCE).await.iter().flat_map(|it| it.0));
            }
        };
        self.probes.during(work).await;
        fs::write(&self.live_file, ids).unwrap();
    }

    pub async fn rush(&mut self, jobs: u64) {
        let work = async {
            for _ in 0..jobs.div_ceil(JOBS_AT_ONCE) {
                let caps = self.scheduler.delegate(JOBS_AT_ONCE).await;
                self.peer.serve(&caps).await;
                self.scheduler.revoke(&caps).await;
            }
        };
        self.probes.during(work).await;
    }

    /// Plays a farm until `work` is done.
    pub async fn during(&mut self, work: impl Future<Output = ()>) {
        let live = fs::read(&self.live_file).unwrap_or_default();
        let live = live.as_chunks().0;
        let farm = async {
            let (mut ticks, mut started, mut served) = (interval(TICK), Vec::new(), Vec::new());
            // Scattered, so that a copy of the ledger has every page copied.
            let mut places = (0_usize..).map(|turn| turn * 7_919);
            loop {
                ticks.tick().await;
                let leaves = places.by_ref().take(live.len().min(500));
                let leaves = leaves.map(|place| CapId(live[place % live.len()]));
                let leaves = Vec::from_iter(leaves.chain(started.iter().copied()));
                let Self { scheduler, peer, .. } = self;
                let (new, (), ()) = tokio::join!(
                    scheduler.delegate(10),
                    peer.serve(&leaves),
                    scheduler.revoke(&served)
                );
                served = std::mem::replace(&mut started, new);
            }
        };
        let both = async {
            tokio::select! {
                () = farm => {}
                () = work => {}
            }
        };
        self.probes.during(both).await;
    }

    pub fn waits(&mut self) -> String {
        let kinds = ["refills", "checks", "revocations"].into_iter().zip(&mut self.probes.waits);
        let lines = kinds.filter_map(|(kind, waits)| {
            waits.sort();
            let (longest, when) = waits.last()?;
            let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].0);
            Some(format!("{kind}: p50 {p50:.1?}, p99 {p99:.1?}, {longest:.0?} at {when:.1?}"))
        });
        Vec::from_iter(lines).join("; ")
    }
}

impl Scheduler {
    async fn delegate(&self, count: u64) -> Vec<CapId> {
        let one = async |_| {
            let shot = format!("shots/{}/plates", self.group.network().random() % 1_000_000_000);
            let scope = Some(Scope::parse([shot]).unwrap());
            let issue = Issue { to: vec![name("admin")], reads: 1 << 20, scope, leaves: None };
            let command = Command::Delegate { parent: self.root, issue, pooled: true };
            match self.group.command(command).await {
                Ok(Done::Issued(caps)) => caps[0],
                other => panic!("a delegation ended as {other:?}"),
            }
        };
        join_all((0..count).map(one)).await
    }

    async fn revoke(&self, caps: &[CapId]) {
        let one = async |&cap: &CapId| self.group.command(Command::Revoke { cap }).await.unwrap();
        join_all(caps.iter().map(one)).await;
    }
}

impl Peer {
    async fn start(site: &Site, device: &str, grantor: &Endpoint) -> Self {
        let (group, run_file) = (site.group(device), site.folder.join(format!("{device}-run")));
        let previous = fs::read(&run_file).ok().map(|run| postcard::from_bytes(&run).unwrap());
        let (hash, address) = (Hash::default(), "127.0.0.1:1".into());
        let location = RunLocation { machine: hash, boot: hash, lock: hash };
        let started = group.command(Command::StartRun { previous, location, address }).await;
        let Ok(Done::Started(run)) = started else { panic!("a start ended as {started:?}") };
        fs::write(run_file, postcard::to_stdvec(&run).unwrap()).unwrap();
        let mut connection = group.network().dial(grantor).await.unwrap();
        connection.reader.set_limit(limits::FRAME_BYTES);
        let hello = Hello::Device { group: group.roster().group, seen: 0, release: Release::THIS };
        connection.writer.send(&hello).await.unwrap();
        Self { connection, last: Batch { run, ..Batch::default() }, lines: 1 }
    }

    /// Gets a unit for each leaf through the log, and reports it served.
    async fn serve(&mut self, leaves: &[CapId]) {
        let mut granted = vec![false; leaves.len()];
        self.report(leaves, 0).await;
        while granted.contains(&false) {
            let FromGrantor::Notice { notice, .. } = self.next().await else { continue };
            for update in notice.updates.iter().filter(|it| it.line >= self.lines) {
                granted[(update.line - self.lines) as usize] |= update.granted > 0;
            }
            if notice.epoch > std::mem::replace(&mut self.last.epoch, notice.epoch) {
                self.report(leaves, 0).await;
            }
        }
        self.report(leaves, 1).await;
        self.lines += leaves.len() as u64;
    }

    async fn report(&mut self, leaves: &[CapId], served: u64) {
        let totals = LineTotals { granted: served, served, returned: 0 };
        let report =
            |(&cap, line)| Report { cap, line, totals, need: 1, want: 1, ..<_>::default() };
        self.last.sequence += 1;
        let reports = leaves.iter().zip(self.lines..).map(report).collect();
        let batch = ToGrantor::Refill(Batch { reports, ..self.last.clone() });
        self.connection.writer.send(&batch).await.unwrap();
    }

    async fn check(&mut self) {
        let check = Check { run: self.last.run, number: self.last.sequence };
        self.connection.writer.send(&ToGrantor::Check(check)).await.unwrap();
        while !matches!(self.next().await, FromGrantor::Checked(_)) {}
    }

    async fn next(&mut self) -> FromGrantor {
        self.connection.reader.message().await.unwrap()
    }
}

impl Probes {
    async fn during(&mut self, work: impl Future<Output = ()>) {
        let Self { scheduler, peer, waits: [refills, checks, revocations] } = self;
        let (leaf, began) = (scheduler.delegate(1).await, Instant::now());
        let refill_and_check = async {
            loop {
                refills.push(timed(began, peer.serve(&leaf)).await);
                checks.push(timed(began, peer.check()).await);
                sleep(TICK / 2).await;
            }
        };
        let revoke = async {
            loop {
                for cap in scheduler.delegate(100).await {
                    revocations.push(timed(began, scheduler.revoke(&[cap])).await);
                    sleep(TICK / 2).await;
                }
            }
        };
        tokio::select! {
            () = refill_and_check => {}
            () = revoke => {}
            () = work => {}
        }
    }
}

async fn timed(began: Instant, work: impl Future<Output = ()>) -> (Duration, Duration) {
    let asked = Instant::now();
    work.await;
    (asked.elapsed(), asked - began)
}
