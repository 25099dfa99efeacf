//! Grantors that were killed with a log past their last snapshot. `ledger.txt` is what their release
//! showed when it opened them again. `format3` to `format9` are from `write.rs`.
//!
//! `previews` is from the programs of release 0.8, whose logs were slowed. Its last acknowledged
//! revocations are only in the previews.
//!
//! `alone` and `three` are of format 2, with rings in use and units in transit.
//! In `three`, the snapshots are at positions 52, 103 and 0. Only `grantor-2` holds the last two
//! entries, a revocation and a seat's report, which were never committed.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use countdown_grantor::Grantor;
use countdown_model::command::{Command, RunLocation};
use countdown_model::query::AuditAction;
use countdown_model::{CapId, Hash};

use crate::copy_of;
use crate::stage::{Stage, name};

/// Only a test that has hung gets this far.
const HANG: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_grantor_that_was_killed_opens_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/alone", 1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_commit_their_old_tail_and_agree() -> Result<()> {
    opens_whole_and_carries_on("killed/three", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_3_that_died_with_credit_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format3", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_4_that_died_with_credit_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format4", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_5_that_died_with_credit_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format5", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_6_that_died_with_credit_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format6", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_7_that_died_with_reserves_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format7", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_8_that_died_with_reserves_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format8", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_of_format_9_that_died_with_reserves_out_open_whole() -> Result<()> {
    opens_whole_and_carries_on("killed/format9", 3).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_grantors_that_died_with_revocations_only_in_their_previews_open_whole() -> Result<()>
{
    opens_whole_and_carries_on("killed/previews", 3).await
}

async fn opens_whole_and_carries_on(fixture: &str, size: usize) -> Result<()> {
    let copy = copy_of(fixture)?;
    let (stage, stored) =
        (Stage::new(copy.path())?, fs::read_to_string(copy.path().join("ledger.txt"))?);
    // Each wants a snapshot at once, but must wait for the new leader's first entry.
    let grantors = start(&stage, size, 1).await?;
    assert_eq!(stage.ledger_text().await?, stored);
    agree(&grantors).await;

    let invitation = async || {
        stage.client("owner")?.invite(name("guest"), false).await.map_err(anyhow::Error::from)
    };
    while grantors.iter().any(|grantor| grantor.stats().snapshots_taken_total == 0) {
        invitation().await?;
    }
    agree(&grantors).await;
    let upgraded = stage.ledger_text().await?;
    assert!(upgraded.starts_with(&stored));
    for grantor in grantors {
        grantor.stop().await;
    }

    let grantors = start(&stage, size, u64::MAX).await?;
    assert_eq!(stage.ledger_text().await?, upgraded);
    agree(&grantors).await;
    Ok(())
}

/// `late-seat-0` has passed 30 of its 40 units, and `late-seat-1` has reported taking in 20. For all
/// that the ledger knows, either may hold all 40.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_units_of_a_ring_stay_in_the_window_until_every_seat_is_proven_dead() -> Result<()> {
    let copy = copy_of("killed/alone")?;
    let stage = Stage::new(copy.path())?;
    let _grantors = start(&stage, 1, u64::MAX).await?;
    let (owner, seat) = (stage.client("owner")?, stage.client("late-seat-0")?);
    let rows = owner.audit(None, Some(name("late-agent"))).await?;
    let grants = rows.iter().filter(|row| row.action == AuditAction::Granted);
    let cap: CapId = grants.filter_map(|row| row.cap).nth(1).expect("the first ring's leaf");
    let standing = async || -> Result<_> {
        let view = owner.show(cap).await?;
        let held_by: Vec<_> =
            view.held_by.into_iter().map(|held| (held.peer, held.units)).collect();
        Ok((view.units.free, view.units.forfeited, held_by))
    };
    let restart = async |place: u8| -> Result<()> {
        let devices = owner.devices(false).await?;
        let previous =
            devices.iter().find(|it| it.name == name("late-seat-0")).and_then(|it| it.run);
        let here = Hash([place; 32]);
        let location = RunLocation { machine: here, boot: here, lock: here };
        let start = Command::StartRun { previous, location, address: "seat:7401".into() };
        Ok(seat.group().command(start).await.map(drop)?)
    };

    // A start on another machine proves nothing.
    restart(9).await?;
    assert_eq!(standing().await?, (460, 0, vec![(name("late-seat-0"), 40)]));
    restart(2).await?;
    assert_eq!(standing().await?, (460, 0, vec![(name("late-seat-1"), 40)]));
    assert_eq!(owner.revoke(cap).await?.outstanding, 40);
    owner.remove_device(name("late-seat-1"), true).await?;
    assert_eq!(standing().await?, (0, 40, vec![]));
    Ok(())
}

async fn start(stage: &Stage, size: usize, snapshot_bytes: u64) -> Result<Vec<Grantor>> {
    let mut grantors = Vec::new();
    for index in 0..size {
        grantors.push(stage.grantor_named(&format!("grantor-{index}"), snapshot_bytes).await?);
    }
    until(|| grantors.iter().all(|grantor| grantor.stats().in_majority)).await;
    Ok(grantors)
}

async fn agree(grantors: &[Grantor]) {
    let encoded = |grantor: &Grantor| {
        let ((position, ledger), mut bytes) = (grantor.ledger()?, Vec::new());
        ledger.check().unwrap();
        ledger.write_to(&mut bytes).unwrap();
        Some((position, bytes))
    };
    until(|| {
        let ledgers: Vec<_> = grantors.iter().map(encoded).collect();
        ledgers.iter().all(|ledger| ledger.is_some() && *ledger == ledgers[0])
    })
    .await;
}

async fn until(holds: impl Fn() -> bool) {
    let poll = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(HANG, poll).await.expect("the grantors get there");
}
