//! Random histories that the ledger of format 3 recorded. They hold every kind of step, and every
//! command both accepted and refused. Never record them again: a rule that changes needs a branch
//! for format 3, as `snapshot.rs` describes.

use countdown_ledger::{Ledger, Steps};
use countdown_model::Position;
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
