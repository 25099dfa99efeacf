//! Random histories that the ledger of format 3 recorded. They hold every kind of step, and every
//! command both accepted and refused. Never record them again: a rule that changes needs a branch
//! for format 3, as `snapshot.rs` describes.

use std::collections::BTreeMap;

use countdown_ledger::{Ledger, Request, Steps};
use countdown_model::Position;
use countdown_model::command::{Command, RequestId};
use countdown_model::query::{Answer, AuditAction, AuditFilter, CapState, Query};
use serde::Deserialize;

#[derive(Deserialize)]
enum Recorded {
    Epoch(Position, [u8; 32]),
    Steps(Steps),
    /// What that release wrote at this point.
    Snapshot(Vec<u8>),
}

fn histories() -> Vec<Vec<Recorded>> {
    let histories: Vec<_> = postcard::from_bytes(include_bytes!("format3.histories")).unwrap();
    assert!(!histories.is_empty());
    histories
}

/// The ledger as this release's first leader would find it.
fn upgraded(mut ledger: Ledger) -> Vec<u8> {
    assert!(ledger.replays_format3());
    ledger.begin_epoch(Position::MAX);
    assert!(!ledger.replays_format3());
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).unwrap();
    Ledger::read_from(&bytes[..]).unwrap();
    bytes
}

/// Grantors compare such digests, so two builds of one format must get the same from one log.
#[test]
fn the_same_entries_under_each_formats_rules_give_the_pinned_digest() {
    assert_eq!(digest_under(9), "d6bd1dc64058e8ba66005864491bb24b9c196c911d6c06f46adc27eb3b032ebb");
    assert_eq!(
        digest_under(countdown_ledger::FORMAT),
        "48bb414107fca5055fff4d750c907c399314ec20225115a6fd6f8f91af3a9e21",
        "the state or a replayed rule has changed. While format 10 is unreleased, pin the new \
         digest. After that, the change needs a new format"
    );
}

fn digest_under(format: countdown_ledger::Format) -> String {
    let mut digest = blake3::Hasher::new();
    for history in histories() {
        let Recorded::Snapshot(first) = &history[0] else { panic!("a history has a start") };
        let mut ledger = Ledger::read_from(&first[..]).unwrap();
        for recorded in &history {
            match recorded {
                Recorded::Epoch(position, _) => ledger.begin_epoch_of(format, *position),
                Recorded::Steps(steps) => ledger.replay(steps).unwrap(),
                Recorded::Snapshot(_) => ledger.write_to(&mut digest).unwrap(),
            }
        }
        ledger.check().unwrap();
    }
    digest.finalize().to_string()
}

#[test]
fn replay_from_any_snapshot_reaches_each_later_one() {
    for (number, history) in histories().iter().enumerate() {
        let mut replicas = Vec::<Ledger>::new();
        for (at, recorded) in history.iter().enumerate() {
            match recorded {
                Recorded::Epoch(position, key) => {
                    replicas.iter_mut().for_each(|ledger| ledger.replay_epoch(*position, *key));
                }
                Recorded::Steps(steps) => {
                    replicas.iter_mut().for_each(|ledger| ledger.replay(steps).unwrap());
                }
                Recorded::Snapshot(bytes) => {
                    let stored = Ledger::read_from(&bytes[..]).unwrap();
                    let wanted = upgraded(stored.clone());
                    for ledger in &replicas {
                        assert!(upgraded(ledger.clone()) == wanted, "history {number} at {at}");
                    }
                    replicas.push(stored);
                }
            }
        }
        assert!(replicas.len() > 2);
    }
}

#[test]
fn an_upgraded_ledger_knows_who_granted_what_and_who_forfeited_what() {
    let (mut grants, mut forfeits) = (0, 0);
    for recorded in histories().iter().flatten() {
        let Recorded::Snapshot(bytes) = recorded else { continue };
        let upgraded = upgraded(Ledger::read_from(&bytes[..]).unwrap());
        let ledger = Ledger::read_from(&upgraded[..]).unwrap();
        let members = ledger.member_rights();
        let admin = members.iter().find(|member| member.admin).unwrap().key;
        let (mut trail, mut next) = (Vec::new(), Some(0));
        while let Some(cursor) = next {
            let query = Query::Audit { filter: AuditFilter::default(), cursor };
            let Ok(Answer::Audit(page)) = ledger.query(admin, &query) else { panic!("no trail") };
            trail.extend(page.rows);
            next = page.next;
        }
        let lost: BTreeMap<_, _> = trail.iter().map(|row| (row.cap, row.forfeited)).collect();
        assert_eq!(lost.values().sum::<u64>(), ledger.totals().forfeited);
        forfeits += ledger.totals().forfeited;

        for leaver in members.iter().filter(|member| member.key != admin) {
            let mut ledger = ledger.clone();
            let name = leaver.name.clone();
            let command = Command::RemoveDevice { name, destroyed: false, heir: None };
            let id = RequestId { floor: Position::MAX, nonce: 1 };
            let request =
                Request { position: Position::MAX, at_unix_ms: 0, by: admin, id, command };
            ledger.command(&request).unwrap();
            for row in trail.iter().filter(|row| row.action == AuditAction::Granted) {
                let view = ledger.query(admin, &Query::Capability(row.cap.unwrap()));
                let Ok(Answer::Capability(view)) = view else { panic!("{view:?}") };
                assert!(row.by.as_ref() != Some(&leaver.name) || view.state == CapState::Revoked);
                grants += u64::from(row.by.as_ref() == Some(&leaver.name));
            }
        }
    }
    assert!(grants > 0 && forfeits > 0);
}
