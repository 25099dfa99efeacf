//! A render farm behind on-demand mirrors, on the simulated clock: how long its reads wait when it
//! starts cold, when the grantors are slow, and when mirrors die. No other work can disturb the figures.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_client::{Capability, Client};
use countdown_content::MemorySource;
use countdown_grantor::Merging;
use countdown_ledger::Ledger;
use countdown_model::command::Issue;
use countdown_model::{DeviceId, Refusal, Scope, SharePath};
use countdown_storage::SimDrive;
use countdown_wire::Group;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::dice::Dice;
use crate::holders::{name, share};
use crate::machine::{Enlistment, GrantorJob, Job, Machine, PeerJob};
use crate::net::{HostId, Kind, Net, Trouble};
use crate::process::Process;

const GRANTORS: Range<HostId> = 0..3;
const MIRRORS: Range<HostId> = 3..33;
const ADMIN: HostId = 33;
const FILES_IN_A_SHOT: usize = 4;
const SHOTS_OF_A_JOB: usize = 20;
const READ_BYTES: usize = 1 << 10;
/// They make 500 and 1,000 reads a second.
const RENDERER: Habit = Habit { burst: 4, burst_gap_ms: 8, bursts_on_a_file: 5 };
const TRANSCODER: Habit = Habit { burst: 4, burst_gap_ms: 4, bursts_on_a_file: 50 };
/// It makes 5, and so has one home. The first job keeps to a file that every mirror has.
const VIEWER: Habit = Habit { burst: 1, burst_gap_ms: 200, bursts_on_a_file: 1 << 30 };
const LATE: Duration = Duration::from_millis(200);

type File = (SharePath, Bytes);

/// How a job reads, on average.
#[derive(Clone, Copy)]
struct Habit {
    burst: usize,
    burst_gap_ms: usize,
    bursts_on_a_file: usize,
}

struct Farm {
    /// In milliseconds.
    now: u64,
    net: Net,
    dice: Dice,
    /// By host.
    machines: Vec<Machine>,
    /// Runs the jobs and the administrator.
    readers: Process,
    /// The two mirrors that have a full copy of each shot.
    copies: Vec<[HostId; 2]>,
    /// What a packet costs a mirror's processor.
    packet_us: u64,
    /// For each machine, the processor time that it owes, and the milliseconds that its clock is behind.
    debts: Vec<(u64, u64)>,
    reads: Arc<Mutex<Vec<EndedRead>>>,
}

struct EndedRead {
    /// Since the jobs began.
    began_ms: u64,
    shot: usize,
    wait: Result<Duration, Refusal>,
}

impl Farm {
    /// Every cache is empty when the jobs begin. A round trip to a grantor takes about 5 ms.
    fn start(jobs: usize, seed: u64) -> Self {
        Self::start_with(jobs, RENDERER, seed)
    }

    fn start_with(jobs: usize, habit: Habit, seed: u64) -> Self {
        let dice = Dice::new(seed);
        let net = Net::new(dice.clone(), 1, Arc::default());
        net.set_reply_buffer(4 << 20);
        for _ in 0..=ADMIN + jobs {
            net.add_host(Kind::Unwatched, DeviceId(std::array::from_fn(|_| dice.any() as u8)));
        }
        GRANTORS.for_each(|host| net.begin(Trouble::Delay(host, 4)));
        let source = Arc::new(MemorySource::new());
        let machine = |host| Machine::new(host, job_of(host, &net, &source), &net, &dice);
        let pair = |_| {
            let (first, step) = (dice.below(MIRRORS.len()), 1 + dice.below(MIRRORS.len() - 1));
            [first, (first + step) % MIRRORS.len()].map(|it| MIRRORS.start + it)
        };
        let mut farm = Self {
            now: 0,
            machines: (0..ADMIN).map(machine).collect(),
            readers: Process::new("readers", dice.any()),
            copies: (0..jobs * SHOTS_OF_A_JOB).map(pair).collect(),
            packet_us: 0,
            debts: vec![(0, 0); ADMIN],
            reads: Arc::default(),
            net,
            dice,
        };
        farm.machines[GRANTORS].iter_mut().for_each(Machine::start);
        let files = files(farm.copies.len(), &farm.dice);
        let founding = found(farm.net.clone(), source, files.clone(), farm.copies.clone());
        let founding = farm.readers.runtime.spawn(founding);
        while !founding.is_finished() {
            farm.pass(1);
        }
        let (admin, capabilities) = founding.now_or_never().unwrap().unwrap().unwrap();
        for mirror in &mut farm.machines[MIRRORS] {
            *mirror.home.roster.lock() = Some(admin.group().roster());
            mirror.start();
        }
        farm.pass(1_000);
        for (job, capability) in capabilities.into_iter().enumerate() {
            let (files, dice, reads) = (files.clone(), farm.dice.clone(), farm.reads.clone());
            farm.readers.runtime.spawn(render(job, habit, capability, files, dice, reads));
        }
        farm
    }

    fn pass(&mut self, millis: u64) {
        let tick = Duration::from_millis(1);
        for _ in 0..millis {
            self.now += 1;
            self.net.step(self.now);
            for (machine, (owed_us, behind_ms)) in self.machines.iter().zip(&mut self.debts) {
                let packets = self.net.take_packets(machine.host);
                *owed_us += packets * self.packet_us * u64::from(MIRRORS.contains(&machine.host));
                if let Some(rest) = owed_us.checked_sub(1_000) {
                    (*owed_us, *behind_ms) = (rest, *behind_ms + 1);
                    continue;
                }
                if *behind_ms > 0 {
                    machine.jump(Duration::from_millis(*behind_ms));
                }
                (*owed_us, *behind_ms) = (0, 0);
                machine.step(tick);
            }
            self.readers.step(tick);
        }
    }

    fn set_sync_ms(&self, millis: u64) {
        let drives = self.machines.iter().filter_map(Machine::grantor).map(|it| &it.drive);
        drives.for_each(|drive| drive.set_exact_latency(Duration::from_millis(millis)));
    }

    /// The sorted waits of the reads that began `during` these milliseconds, and whose shot has a
    /// living copy. That of a refused read is endless.
    fn waits(&self, during: Range<u64>) -> Vec<Duration> {
        let lives = |shot: usize| self.copies[shot].iter().any(|it| self.machines[*it].is_awake());
        let reads = self.reads.lock();
        let entitled = reads.iter().filter(|it| during.contains(&it.began_ms) && lives(it.shot));
        let mut waits = Vec::from_iter(entitled.map(|it| it.wait.clone().unwrap_or(Duration::MAX)));
        waits.sort();
        waits
    }

    fn refused(&self) -> usize {
        self.waits(0..self.now).iter().filter(|it| **it == Duration::MAX).count()
    }

    fn late_pct(&self, during: Range<u64>) -> f64 {
        let waits = self.waits(during);
        100.0 * waits.iter().filter(|it| **it >= LATE).count() as f64 / waits.len() as f64
    }
}

fn job_of(host: HostId, net: &Net, source: &Arc<MemorySource>) -> Job {
    if MIRRORS.contains(&host) {
        let (source, cache_bytes) = (source.clone(), Some(1 << 30));
        return Job::Peer(PeerJob { source, cache_bytes, copy_of: None, same_machine: false });
    }
    Job::Grantor(GrantorJob {
        drive: SimDrive::new(host as u64),
        identity: None,
        founder: net.endpoint(ADMIN).device,
        snapshot_bytes: 1 << 20,
        merging: Merging::WhenCrowded,
        enlistment: Enlistment::Member,
        backups: Vec::new(),
        forgetful: false,
        left_behind: None,
        on_old_machine: false,
        grantor: Arc::default(),
    })
}

/// By shot. Each is another stretch of the same noise.
fn files(shots: usize, dice: &Dice) -> Arc<[File]> {
    let noise = Bytes::from_iter((0..1 << 18).flat_map(|_| dice.any().to_le_bytes()));
    let file = |at: usize| {
        let path = format!("sh{}/{at}", at / FILES_IN_A_SHOT).parse().unwrap();
        (path, noise.slice(at..at + if dice.one_in(5) { 1_500_000 } else { 300_000 }))
    };
    (0..shots * FILES_IN_A_SHOT).map(file).collect()
}

/// Gives the administrator, and each job's capability for its own shots.
async fn found(
    net: Net,
    source: Arc<MemorySource>,
    files: Arc<[File]>,
    copies: Vec<[HostId; 2]>,
) -> Result<(Client, Vec<Capability>), Refusal> {
    let members = GRANTORS.map(|host| net.endpoint(host)).collect();
    let ledger = |group| Ok(Ledger::found(group, net.endpoint(ADMIN).device, name(ADMIN)));
    let roster = countdown_grantor::establish(&*net.port(ADMIN), members, ledger).await?;
    let client = |host| Client::new(Group::new(net.port(host), roster.clone()));
    let admin = client(ADMIN);
    let admit = async |host| client(host).accept(&admin.invite(name(host), false).await?).await;
    try_join_all(MIRRORS.chain(ADMIN + 1..net.hosts()).map(admit)).await?;
    let id = admin.publish(share(), MemorySource::new().add(0, files.to_vec())?).await?;
    source.add(id, files.to_vec())?;

    let scope = |has: &dyn Fn(&usize) -> bool| {
        Scope::parse((0..copies.len()).filter(has).map(|shot| format!("sh{shot}"))).unwrap()
    };
    for host in MIRRORS {
        let own = scope(&|shot| copies[*shot].contains(&host) || *shot == 0);
        admin.appoint(share(), name(host), own).await?;
        admin.appoint_on_demand(share(), name(host), Scope::everything()).await?;
    }
    let mut capabilities = Vec::new();
    for (job, host) in (ADMIN + 1..net.hosts()).enumerate() {
        let scope = Some(scope(&|shot| shot / SHOTS_OF_A_JOB == job));
        let issue = Issue { to: vec![name(host)], reads: 1 << 20, scope, leaves: None };
        let ids = admin.grant(share(), issue).await?;
        capabilities.push(client(host).capability(ids[0]));
    }
    Ok((admin, capabilities))
}

/// Reads for ever, and never waits for an answer.
async fn render(
    job: usize,
    habit: Habit,
    capability: Capability,
    files: Arc<[File]>,
    dice: Dice,
    reads: Arc<Mutex<Vec<EndedRead>>>,
) {
    // Its own dice keep the load the same, whatever the product does.
    let (dice, start, count) =
        (Dice::new(dice.any()), Instant::now(), SHOTS_OF_A_JOB * FILES_IN_A_SHOT);
    let mut at = job * count;
    loop {
        sleep(Duration::from_millis(dice.below(2 * habit.burst_gap_ms + 1) as u64)).await;
        if dice.one_in(habit.bursts_on_a_file) {
            // Some files are read far more than others.
            at = job * count + dice.below(count).min(dice.below(count));
        }
        for _ in 0..habit.burst {
            let ((path, bytes), began) = (files[at].clone(), Instant::now());
            let (capability, reads) = (capability.clone(), reads.clone());
            let offset = dice.below(bytes.len() - READ_BYTES);
            tokio::spawn(async move {
                let read = capability.read(&path, offset as u64, READ_BYTES as u64).await;
                let wait = read.and_then(|read| {
                    let is_right = read == bytes[offset..][..READ_BYTES];
                    is_right.then(|| began.elapsed()).ok_or(Refusal::Corrupt(path))
                });
                let began_ms = (began - start).as_millis() as u64;
                reads.lock().push(EndedRead { began_ms, shot: at / FILES_IN_A_SHOT, wait });
            });
        }
    }
}

#[test]
fn a_cold_farm_catches_up_within_two_seconds_although_each_sync_takes_100_ms() {
    let mut farm = Farm::start(6, 1);
    farm.set_sync_ms(100);
    farm.pass(6_200);
    assert_eq!(farm.refused(), 0);
    assert!(farm.late_pct(2_000..4_000) < 2.0, "{}", farm.late_pct(2_000..4_000));
}

/// See `journal/bugs/late-reads-beside-dead-shots.md`.
#[test]
fn shots_whose_copies_are_all_dead_hold_up_no_other_shot() {
    [1, 6].into_iter().for_each(kill_a_third_of_the_mirrors);
}

/// See `journal/bugs/dead-shots-keep-units.md`.
#[test]
fn mirrors_that_are_asked_only_for_dead_shots_leave_the_last_home_its_units() {
    kill_a_third_of_the_mirrors(8);
}

/// An open bug: see `journal/bugs/late-reads.md`. About one load in 16 shows it, and any change may
/// draw other loads, so this plays on until one does.
#[test]
#[should_panic(expected = "living shots are late")]
fn no_job_is_late_when_a_third_of_the_mirrors_die() {
    (75..300).for_each(kill_a_third_of_the_mirrors);
}

fn kill_a_third_of_the_mirrors(seed: u64) {
    let mut farm = Farm::start(12, seed);
    GRANTORS.for_each(|host| farm.net.begin(Trouble::Delay(host, 8)));
    farm.pass(4_000);
    farm.machines[MIRRORS][..10].iter_mut().for_each(|it| it.kill(true));
    farm.pass(6_200);
    assert_eq!(farm.refused(), 0);
    let late = farm.late_pct(4_000..8_000);
    assert!(late < 0.1, "living shots are late with seed {seed}: {late}%");
}

/// See `journal/waits-for-units.md`.
#[test]
fn misses_that_wait_for_units_do_not_keep_a_fast_job_to_one_home() {
    let mut farm = Farm::start_with(12, TRANSCODER, 1);
    GRANTORS.for_each(|host| farm.net.begin(Trouble::Delay(host, 12)));
    farm.pass(8_200);
    let late = farm.late_pct(2_000..6_000);
    assert!(late < 0.1, "{late}%");
}

/// An open bug: see `journal/bugs/cold-mirrors-fill-their-processors.md`.
#[test]
#[should_panic = "cold mirrors are late"]
fn cold_mirrors_carry_a_load_that_warm_ones_do() {
    let late_pct = |warm_up_ms| {
        let mut farm = Farm::start(6, 1);
        farm.pass(warm_up_ms);
        farm.packet_us = 1_500;
        farm.pass(5_200);
        farm.late_pct(warm_up_ms + 2_000..warm_up_ms + 3_000)
    };
    let (warm, cold) = (late_pct(6_000), late_pct(0));
    assert!(warm < 5.0, "warm mirrors are late: {warm}%");
    assert!(cold < 5.0, "cold mirrors are late: {cold}%, against {warm}%");
}

/// An open bug: see `journal/bugs/cold-farm-holds-single-jobs.md`.
#[test]
#[should_panic = "a cold start is late"]
fn fast_jobs_are_in_time_from_their_first_read() {
    let late = [1, 2, 3, 4].map(|seed| {
        let mut farm = Farm::start_with(12, TRANSCODER, seed);
        GRANTORS.for_each(|host| farm.net.begin(Trouble::Delay(host, 12)));
        farm.pass(3_000);
        farm.late_pct(0..2_000)
    });
    assert!(late.iter().all(|it| *it < 0.1), "a cold start is late: {late:?}%");
}

/// See `journal/an-orderly-stop.md`. Each move costs a refill, which here takes longer than a read may.
#[test]
fn mirrors_that_restart_in_turn_make_no_read_late_unless_they_are_killed() {
    let late_pct = |is_orderly: bool| {
        let mut farm = Farm::start_with(1, VIEWER, 1);
        farm.pass(2_000);
        farm.set_sync_ms(250);
        for host in MIRRORS {
            if is_orderly {
                farm.machines[host].stop();
                while !farm.machines[host].has_exited() {
                    farm.pass(1);
                }
            }
            farm.machines[host].kill(true);
            farm.machines[host].start();
            farm.pass(1_500);
        }
        farm.late_pct(2_000..farm.now)
    };
    assert_eq!(late_pct(true), 0.0);
    assert!(late_pct(false) > 0.0);
}
