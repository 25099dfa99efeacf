//! Histories that the ledgers of formats 4 to 9 recorded, from the tests that they had. Never record
//! them again: a rule that changes needs a branch for them, as `snapshot.rs` describes.
//! `record-histories.patch` is the recorder, for the next format.

use countdown_allocator::Allocator;
use countdown_ledger::{Format, Ledger, Request, Steps};
use countdown_model::command::{Command, Issue, RequestId, Version};
use countdown_model::query::{Answer, Query};
use countdown_model::{Hash, Name, Position};
use serde::Deserialize;

#[derive(Deserialize)]
enum Recorded {
    Epoch(Position),
    Steps(Steps),
    /// What that release wrote at this point.
    Snapshot(Vec<u8>),
}

const FORMAT4: &[u8] = include_bytes!("format4.histories");
const FORMAT5: &[u8] = include_bytes!("format5.histories");
const FORMAT6: &[u8] = include_bytes!("format6.histories");
const FORMAT7: &[u8] = include_bytes!("format7.histories");
const FORMAT8: &[u8] = include_bytes!("format8.histories");
const FORMAT9: &[u8] = include_bytes!("format9.histories");

fn histories(format: &[u8]) -> Vec<Vec<Recorded>> {
    let histories: Vec<_> = postcard::from_bytes(format).unwrap();
    assert!(!histories.is_empty());
    histories
}

fn bytes(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).unwrap();
    bytes
}

/// The ledger as this release's first leader would find it.
fn upgraded(mut ledger: Ledger) -> Vec<u8> {
    assert!(!ledger.replays_format3());
    ledger.begin_epoch(Position::MAX);
    assert!(!ledger.replays_format6());
    bytes(&Ledger::read_from(&bytes(&ledger)[..]).unwrap())
}

#[test]
fn format_4_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT4, 4);
}

#[test]
fn format_5_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT5, 5);
}

#[test]
fn format_6_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT6, 6);
}

#[test]
fn format_7_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT7, 7);
}

#[test]
fn format_8_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT8, 8);
}

#[test]
fn format_9_replays_from_any_snapshot_to_each_later_one() {
    replay_from_each_snapshot(FORMAT9, 9);
}

/// A grantor can go back until the upgrade is finished, and grantors of both releases compare digests.
#[test]
fn a_ledger_of_format_9_is_written_as_release_0_8_wrote_it() {
    for (number, history) in histories(FORMAT9).iter().enumerate() {
        let Recorded::Snapshot(first) = &history[0] else { panic!("a history has a start") };
        let mut ledger = Ledger::read_from(&first[..]).unwrap();
        for recorded in history {
            match recorded {
                Recorded::Epoch(position) => ledger.begin_epoch_of(9, *position),
                Recorded::Steps(steps) => ledger.replay(steps).unwrap(),
                Recorded::Snapshot(stored) => {
                    assert!(bytes(&ledger) == *stored, "history {number}")
                }
            }
        }
    }
}

fn replay_from_each_snapshot(recording: &[u8], format: Format) {
    for (number, history) in histories(recording).iter().enumerate() {
        let mut replicas = Vec::<Ledger>::new();
        for (at, recorded) in history.iter().enumerate() {
            match recorded {
                Recorded::Epoch(position) => {
                    replicas.iter_mut().for_each(|ledger| ledger.begin_epoch_of(format, *position));
                }
                Recorded::Steps(steps) => {
                    replicas.iter_mut().for_each(|ledger| ledger.replay(steps).unwrap());
                }
                Recorded::Snapshot(snapshot) => {
                    let stored = Ledger::read_from(&snapshot[..]).unwrap();
                    assert_eq!(stored.replays_format6(), format <= 6);
                    let wanted = upgraded(stored.clone());
                    for ledger in &replicas {
                        assert!(upgraded(ledger.clone()) == wanted, "history {number} at {at}");
                        assert_eq!(ledger.replays_format6(), format <= 6);
                        // This also compares the remembered results, which the upgrade drops.
                        let old = |it: &Ledger| bytes(&it.clone().rolled_back_to(format));
                        assert!(format < 6 || old(ledger) == old(&stored), "{number} at {at}");
                    }
                    replicas.push(stored);
                }
            }
        }
        assert!(replicas.len() > 1);
    }
}

#[test]
fn a_sweep_that_the_upgrade_finds_under_way_is_finished() {
    [FORMAT4, FORMAT5, FORMAT6, FORMAT8, FORMAT9].into_iter().for_each(finish_sweeps);
}

fn finish_sweeps(format: &[u8]) {
    let mut found = 0;
    for recorded in histories(format).iter().flatten() {
        let Recorded::Snapshot(stored) = recorded else { continue };
        let mut ledger = Ledger::read_from(&stored[..]).unwrap();
        found += ledger.sweeps();
        ledger.begin_epoch(1 << 40);
        let mut leader = Allocator::new(ledger.clone(), [0; 32]);
        while let Some((_, steps)) = leader.take_entry() {
            ledger.replay(&steps).unwrap();
            leader.on_commit(&mut Vec::new());
        }
        assert_eq!((ledger.sweeps(), ledger.check()), (0, Ok(())));
    }
    assert!(found > 0);
}

/// Under format 4, a replica that started from a snapshot among two sweeps counted differently.
#[test]
fn replicas_whose_sweeps_counted_differently_agree_after_the_upgrade() {
    let Recorded::Snapshot(first) = &histories(FORMAT4)[0][0] else {
        panic!("a history has a start")
    };
    let mut steady = Ledger::read_from(&first[..]).unwrap();
    steady.set_slice(1);
    let admin = steady.member_rights().remove(0);
    let (share, holder): (Name, _) = ("upgraded".parse().unwrap(), admin.name);
    let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
    let issue = Issue { to: vec![holder.clone()], reads: 1, scope: None, leaves: None };
    let publish = Command::Publish { share: share.clone(), version };
    let (grant, revoke) =
        (Command::Grant { share, issue, for_mirror: false }, Command::RevokeHolder { holder });
    for (command, position) in
        [vec![publish], vec![grant; 40], vec![revoke; 2]].concat().into_iter().zip(1 << 30..)
    {
        let id = RequestId { floor: position, nonce: position };
        steady.command(&Request { position, at_unix_ms: 0, by: admin.key, id, command }).ok();
    }
    assert_eq!(steady.sweeps(), 2);

    let (mut leader, mut restarted) =
        (Allocator::new(steady.clone(), [0; 32]), Vec::<Ledger>::new());
    let mut differed = false;
    while let Some((_, steps)) = leader.take_entry() {
        restarted.iter_mut().chain([&mut steady]).for_each(|it| it.replay(&steps).unwrap());
        leader.on_commit(&mut Vec::new());
        differed |= restarted.iter().any(|it| bytes(it) != bytes(&steady));
        assert!(restarted.iter().all(|it| upgraded(it.clone()) == upgraded(steady.clone())));
        if restarted.len() < 4 {
            restarted.push(Ledger::read_from(&bytes(&steady)[..]).unwrap());
        }
    }
    assert!(differed);
}

#[test]
fn an_upgraded_mirror_keeps_its_appointments_with_no_limit_on_their_size() {
    let mut kept = 0;
    for recorded in histories(FORMAT4).iter().flatten() {
        let Recorded::Snapshot(bytes) = recorded else { continue };
        let old = Ledger::read_from(&bytes[..]).unwrap();
        let new = Ledger::read_from(&upgraded(old.clone())[..]).unwrap();
        // That format asked no peer, so the upgrade adds the allowances.
        let mut rights = new.member_rights();
        rights.iter_mut().for_each(|it| it.appoints.clear());
        assert_eq!(rights, old.member_rights());
        for member in new.member_rights() {
            let answer = new.query(member.key, &Query::Appointments { cursor: 0 });
            let Ok(Answer::Appointments(page)) = answer else { panic!("{answer:?}") };
            let mut sponsors = page.rows.iter().map(|it| &it.sponsor);
            assert!(sponsors.all(|it| it.bytes.is_none() && it.key != member.key));
            kept += page.rows.len();
        }
    }
    assert!(kept > 0);
}
