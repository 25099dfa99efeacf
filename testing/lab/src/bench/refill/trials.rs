//! What is done to the group during the refills, and seen of it from outside.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use countdown_model::command::{Command, Done};
use countdown_model::group::{ReplicaStatus, Role};
use rustix::process::Signal;
use tokio::time::{sleep, sleep_until, timeout};

use super::Tree;
use crate::bench::{Bed, Span, Tally};
use crate::host::process::{Launch, Process};

const RESTART_LIMIT: Duration = Duration::from_secs(60);
const OUTAGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// Kill the leader halfway through
    Kill,
    /// Pause the leader from halfway through to the end
    Pause,
    /// Afterwards, kill a follower and time its return
    Restart,
    /// Kill every grantor once the crowd has joined, and start them 2 s later as it returns
    Outage,
}

/// Applies `fault`, and prints the elections and the first grantor's snapshots inside `span`.
pub async fn observe(bed: &Bed, span: Span, fault: Option<Fault>) -> Result<()> {
    sleep_until(span.from.into()).await;
    let (term, mut snapshots) = (leader(bed).await?.1.term, snapshot_files(bed));
    let before = snapshots.len();
    let strike = async {
        let signal = match fault {
            Some(Fault::Kill) => Signal::KILL,
            Some(Fault::Pause) => Signal::STOP,
            _ => return anyhow::Ok(()),
        };
        sleep_until((span.from + (span.until - span.from) / 2).into()).await;
        let victim = &bed.grantors[leader(bed).await?.0];
        victim.signal(signal);
        sleep_until(span.until.into()).await;
        victim.signal(Signal::CONT);
        Ok(())
    };
    let watch = async {
        while Instant::now() < span.until {
            snapshots.extend(snapshot_files(bed));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(strike, watch).0?;
    let elections = leader(bed).await?.1.term.saturating_sub(term);
    println!("elections={elections} snapshots={}", snapshots.len() - before);
    Ok(())
}

/// Revokes the trees at even intervals, and prints how long each took to be acknowledged.
pub async fn revoke(bed: &Bed, span: Span, trees: &[Tree]) -> Result<()> {
    let mut waits = Tally::new();
    for (tree, turn) in trees.iter().zip(0..) {
        sleep_until((span.from + (span.until - span.from) * turn / trees.len() as u32).into())
            .await;
        let asked = Instant::now();
        let Done::Revoked(receipt) = bed.admin.command(Command::Revoke { cap: tree.top }).await?
        else {
            bail!("the group gave the wrong kind of answer");
        };
        waits.record(asked.elapsed());
        let (leaves, revoked, out) =
            (tree.leaves.len() as u64, receipt.revoked, receipt.outstanding);
        ensure!((revoked, out) == (leaves + 1, leaves), "{revoked} revoked, with {out} units out");
    }
    if !trees.is_empty() {
        println!("{} revocations {}", waits.count(), waits.percentiles());
    }
    Ok(())
}

/// Revokes a tree that nobody reads a quarter of the way through, and prints how long that took.
pub async fn revoke_idle(bed: &Bed, span: Span, tree: Option<&Tree>) -> Result<()> {
    let Some(tree) = tree else { return Ok(()) };
    sleep_until((span.from + (span.until - span.from) / 4).into()).await;
    let asked = Instant::now();
    let done = bed.admin.command(Command::Revoke { cap: tree.top }).await?;
    let all = tree.leaves.len() as u64 + 1;
    ensure!(matches!(&done, Done::Revoked(receipt) if receipt.revoked == all), "{done:?}");
    println!("revoke_all_ms={:.1}", asked.elapsed().as_secs_f64() * 1e3);
    Ok(())
}

/// Prints the time from a follower's start until it follows again, with everything applied.
pub async fn restart(bed: &mut Bed) -> Result<()> {
    let (index, ahead) = leader(bed).await?;
    let index = (index + 1) % bed.grantors.len();
    bed.grantors.remove(index).kill().await?;
    let started = Instant::now();
    bed.grantors.insert(index, bed.launches[index].start()?);
    let back = |status: ReplicaStatus| status.trouble.is_none() && status.applied >= ahead.applied;
    let returning = async {
        while !bed.admin.status_of(&bed.roster.members[index]).await.is_ok_and(back) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(RESTART_LIMIT, returning).await.context("the grantor did not come back")?;
    let (seconds, memory) = (started.elapsed().as_secs_f64(), bed.grantors[index].peak_memory());
    println!("restart_s={seconds:.2} peak MiB {memory}");
    Ok(())
}

/// Kills every grantor, and sits out the outage.
pub async fn kill_all(bed: &Bed) {
    bed.grantors.iter().for_each(|grantor| grantor.signal(Signal::KILL));
    sleep(OUTAGE).await;
}

/// Prints the time from the grantors' start until each has a leader. Their logs tell, since a
/// question would queue with the crowd.
pub async fn start_all(bed: &Bed) -> Result<Vec<Process>> {
    let leaders = |launch: &Launch| {
        let log = launch.log.as_ref().and_then(|log| std::fs::read_to_string(log).ok());
        log.unwrap_or_default().matches("the group has a leader").count()
    };
    let (before, started): (Vec<_>, _) =
        (bed.launches.iter().map(leaders).collect(), Instant::now());
    let grantors = bed.launches.iter().map(Launch::start).collect::<Result<_>>()?;
    while bed.launches.iter().zip(&before).any(|(launch, before)| leaders(launch) == *before) {
        ensure!(started.elapsed() < RESTART_LIMIT, "the grantors did not find each other");
        sleep(Duration::from_millis(10)).await;
    }
    println!("leader_s={:.2}", started.elapsed().as_secs_f64());
    Ok(grantors)
}

async fn leader(bed: &Bed) -> Result<(usize, ReplicaStatus)> {
    for _ in 0..100 {
        let asked = bed.roster.members.iter().map(|member| bed.admin.status_of(member));
        let answers = futures::future::join_all(asked).await.into_iter().enumerate();
        let leaders = answers.filter_map(|(index, status)| {
            Some((index, status.ok().filter(|status| status.role == Role::Leader)?))
        });
        if let Some(latest) = leaders.max_by_key(|(_, status)| status.term) {
            return Ok(latest);
        }
        sleep(Duration::from_millis(20)).await;
    }
    bail!("the group has no leader")
}

fn snapshot_files(bed: &Bed) -> BTreeSet<OsString> {
    let entries = std::fs::read_dir(bed.cast.home("grantor-0").grantor_dir()).into_iter().flatten();
    let names = entries.flatten().map(|entry| entry.file_name());
    names.filter(|name| name.as_encoded_bytes().starts_with(b"snapshot-")).collect()
}
