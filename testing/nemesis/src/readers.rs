//! The kinds of reader. Each ends when it is stopped, or by itself after `seconds`.

use std::sync::Arc;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use countdown_client::{Capability, Client, RawPeer};
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::{CapId, Refusal, SharePath};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::record::{log, now, outcome};

/// The number of the living share's newest version.
pub static NEWEST: AtomicU64 = AtomicU64::new(1);
/// Each file of the living share has the number of the version that wrote it at every multiple of this.
const STAMPED: u64 = 1024;

#[derive(Deserialize)]
pub struct Plan {
    reader: u64,
    cap: CapId,
    mode: Mode,
    /// Reads a second, sent on schedule. 0 is as fast as `depth` allows.
    rate: u64,
    /// Most reads in flight.
    depth: u32,
    /// Reads in a row from one folder.
    stay: u64,
    /// Each folder with the peers that mirror it.
    folders: Vec<(u32, Vec<Endpoint>)>,
    sizes: Vec<u64>,
    seconds: f64,
    /// Whether the capability is for the living share, whose folders are named `v0` and so on.
    living: bool,
}

impl Plan {
    fn path(&self, folder: u32, file: usize) -> SharePath {
        format!("{}{folder}/{file}", if self.living { 'v' } else { 'f' }).parse().unwrap()
    }
}

#[derive(Deserialize, Clone, Copy, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Mode {
    /// `read`, which chooses peers and releases the last.
    Library,
    /// `read_from` a random mirror.
    Direct,
    /// As `Library`, until it is refused as exhausted.
    Drain,
    /// Asks every peer until it refuses.
    Sweep,
    /// Speaks the peer protocol itself, and announces, cancels and releases wrongly or never.
    Sloppy,
    /// As `Library`, but also opens files, reads on in those that it opened earlier, and reads some whole.
    Follow,
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, n: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % n
    }
}

/// Returns whether the reader was stopped or finished, rather than out of time.
pub async fn run(client: Client, plan: Plan, stop: Arc<AtomicBool>) -> bool {
    let end = Instant::now() + Duration::from_secs_f64(plan.seconds);
    match plan.mode {
        Mode::Sweep => sweep(&client, &plan).await,
        Mode::Sloppy => {
            sloppy(&client, &plan, || !stop.load(Relaxed) && Instant::now() < end).await
        }
        _ => paced(&client, &plan, &stop, end).await,
    }
    stop.load(Relaxed)
}

async fn paced(client: &Client, plan: &Plan, stop: &Arc<AtomicBool>, end: Instant) {
    let (mut dice, mode, reader) = (Dice(plan.reader), plan.mode, plan.reader);
    let cap = client.capability(plan.cap);
    let slots = Arc::new(Semaphore::new(plan.depth as usize));
    let (mut due, mut at, mut peer) = (Instant::now(), 0, 0);
    let opened = Arc::new(Mutex::new(Vec::<(Capability, u32, usize)>::new()));
    for turn in 0.. {
        if plan.rate > 0 {
            sleep_until(due).await;
            due = due.max(Instant::now() - Duration::from_millis(20))
                + Duration::from_secs(1) / plan.rate as u32;
        }
        let slot = slots.clone().acquire_owned().await.unwrap();
        if stop.load(Relaxed) || Instant::now() >= end {
            break;
        }
        if turn % plan.stay == 0 {
            at = dice.below(plan.folders.len());
            peer = dice.below(plan.folders[at].1.len());
        }
        let (mut folder, peer) = (plan.folders[at].0, plan.folders[at].1[peer].clone());
        let (mut file, mut cap) = (dice.below(plan.sizes.len()), cap.clone());
        let mut way = match if mode == Mode::Follow { dice.below(100) } else { 99 } {
            0 => "whole",
            1..15 => "open",
            15..40 => "again",
            _ => "plain",
        };
        if way == "again" {
            let opened = opened.lock().unwrap();
            match opened.get(dice.below(opened.len().max(1))) {
                Some(it) => (cap, folder, file) = it.clone(),
                None => way = "open",
            }
        }
        let mut offset = dice.below(plan.sizes[file] as usize) as u64;
        let mut length =
            1 + if dice.below(400) == 0 { dice.below(1 << 20) } else { dice.below(2048) } as u64;
        if plan.living {
            (offset, length) = if way == "whole" {
                (0, plan.sizes[file])
            } else {
                (offset - offset % STAMPED, length.max(4))
            };
        }
        // Each place is taken less often than the one before, so some files stay open for long.
        let place = (0..11).take_while(|_| dice.below(5) < 3).count();
        let (path, stop, opened) = (plan.path(folder, file), stop.clone(), opened.clone());
        let fixes = plan.living && (way == "open" || mode == Mode::Direct);
        tokio::spawn(async move {
            let start = now();
            let read = async {
                if fixes {
                    cap = cap.fixed().await?;
                }
                match mode {
                    Mode::Direct => cap.read_from(&peer, &path, offset, length).await,
                    _ => cap.read(&path, offset, length).await,
                }
            };
            let result = read.await;
            let (end, outcome) = (now(), outcome(result.as_ref().err()));
            let (got, crc) =
                result.as_ref().map_or((0, 0), |bytes| (bytes.len(), crc32fast::hash(bytes)));
            let stamp = result
                .as_ref()
                .ok()
                .and_then(|bytes| bytes.first_chunk())
                .map_or(0, |it| u32::from_le_bytes(*it));
            let (id, version) = (cap.id(), cap.version().unwrap_or(0));
            log(format!(
                "R {reader} {id} {start} {end} {outcome} {folder} {file} {offset} {length} {got} {crc} {stamp} {version} {way}"
            ));
            if let (Err(Refusal::WindowHeld(peers)), false) = (&result, mode == Mode::Direct) {
                log(format!(
                    "W {id} {start} {end} {}",
                    Vec::from_iter(peers.iter().map(|it| it.as_str())).join(" ")
                ));
            }
            if way == "open" && result.is_ok() {
                let mut opened = opened.lock().unwrap();
                match opened.get_mut(place) {
                    Some(it) => *it = (cap, folder, file),
                    None => opened.push((cap, folder, file)),
                }
            }
            match result {
                Err(Refusal::Exhausted | Refusal::Revoked) if mode == Mode::Drain => {
                    stop.store(true, Relaxed)
                }
                Err(_) => sleep(Duration::from_millis(40)).await,
                Ok(_) => {}
            }
            drop(slot);
        });
    }
    drop(slots.acquire_many(plan.depth).await);
}

/// Each peer of the plan once, with a folder that it mirrors.
fn peers(plan: &Plan) -> Vec<(Endpoint, u32)> {
    let mut all: Vec<_> =
        plan.folders.iter().flat_map(|(f, peers)| peers.iter().map(|p| (p.clone(), *f))).collect();
    all.sort();
    all.dedup_by(|a, b| a.0 == b.0);
    all
}

async fn sweep(client: &Client, plan: &Plan) {
    let cap = client.capability(plan.cap);
    let cap = if plan.living { cap.fixed().await.unwrap_or(cap) } else { cap };
    let mut visits = tokio::task::JoinSet::new();
    for (peer, folder) in peers(plan) {
        let (cap, path) = (cap.clone(), plan.path(folder, 0));
        visits.spawn(async move {
            for _ in 0..100 {
                if cap.read_from(&peer, &path, 0, 16).await.is_err() {
                    break;
                }
            }
        });
    }
    visits.join_all().await;
}

async fn sloppy(client: &Client, plan: &Plan, going: impl Fn() -> bool) {
    let (peers, mut dice, cap) = (peers(plan), Dice(plan.reader), plan.cap);
    let mut links: Vec<Option<RawPeer>> = peers.iter().map(|_| None).collect();
    while going() {
        sleep(Duration::from_secs(plan.stay) / plan.rate as u32).await;
        let here = dice.below(peers.len());
        let ((peer, folder), kept) = (&peers[here], links[here].take());
        let mut unanswered = 0;
        let visit = async {
            let mut link = match kept {
                Some(link) => link,
                None => RawPeer::dial(&**client.group().network(), peer).await?,
            };
            if dice.below(2) == 0 {
                link.send(&ToPeer::Announce { cap, reads: dice.below(256) as u8 }).await?;
            }
            // In the living share it asks for a recent version, or the next, whether the capability has named it or not.
            let version = if plan.living {
                (NEWEST.load(Relaxed) + 1).saturating_sub([0, 1, 1, 1, 2, 3, 5, 9][dice.below(8)])
            } else {
                0
            };
            let sent = now();
            for id in 0..plan.stay {
                let operation = Operation::Read {
                    path: plan.path(*folder, 0),
                    offset: 0,
                    length: 16,
                    known_entry: true,
                };
                unanswered += 1;
                link.send(&match version {
                    0 => ToPeer::Request { id, cap, operation },
                    _ => ToPeer::RequestIn { id, cap, operation, version },
                })
                .await?;
                match dice.below(12) {
                    0 => link.send(&ToPeer::Cancel { id }).await?,
                    1 => link.send(&ToPeer::Release { cap }).await?,
                    _ => {}
                }
            }
            while unanswered > 0 {
                let refusal = match link.next().await?.0 {
                    FromPeer::Served { .. } => None,
                    FromPeer::Refused { refusal, .. } => Some(refusal),
                    _ => continue,
                };
                unanswered -= 1;
                log(format!(
                    "X {cap} {:.8} {sent} {} {} {version}",
                    peer.device,
                    now(),
                    outcome(refusal.as_ref())
                ));
            }
            for _ in 0..dice.below(3) {
                link.send(&ToPeer::Release { cap }).await?;
            }
            std::io::Result::Ok(link)
        };
        links[here] = timeout(Duration::from_millis(1500), visit).await.ok().and_then(Result::ok);
        for _ in 0..unanswered {
            log(format!("X {cap} {:.8} {1} {1} Unknown", peer.device, now()));
        }
    }
}
